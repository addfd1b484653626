//! Entry points for the fuzz targets. Each panics only if it finds a bug.
#![cfg(any(test, fuzzing))]

use flatwire_crypto::{SessionKeys, SymmetricKey};
use flatwire_model::{
    Link, MIN_CELL_BYTES, NS_PER_MS, NS_PER_S, Network, PortIndex, RelayId, Schedule, SiteId,
};

use crate::key_exchange::{KeyAction, KeyRequest};
use crate::reassembly::Reassembler;
use crate::session::{KeyRole, OpenedCell, Session, SessionTable};
use crate::wire::Malformed;
use crate::wire::cell::{CellWriter, Stream, read_segment, read_send_delay_ns};
use crate::wire::link_message::{LinkMessage, Status};
use crate::wire::record::{Record, RecordBytes};
use crate::wire::timeline::Timeline;
use crate::{Forwarder, ForwarderCommand, ForwarderEvent, KeyExchangeCommand, KeyExchangeEvent};

const CELL_BYTES: usize = MIN_CELL_BYTES as usize;
const PORTS: [PortIndex; 2] = [PortIndex(0), PortIndex(1)];

/// Checks that whatever the record, link message and timeline decoders accept encodes to the same
/// value again.
pub fn fuzz_codecs(input: &[u8]) {
    if let Ok(Some(record)) = Record::read_from(&mut &*input) {
        let mut encoded = RecordBytes::new();
        record.encode_into(&mut encoded);
        assert!(input.starts_with(&encoded));
    }
    if let Ok(message) = LinkMessage::decode(input) {
        assert_eq!(*message.encode(), *input);
    }
    if let Ok(timeline) = Timeline::decode(input) {
        assert_eq!(*timeline.encode(), *input);
    }
}

/// Acts as two neighbors that hold valid keys and seal arbitrary plaintext. `input` is a sequence
/// of a selector byte (port, index step and elapsed time), a length byte and that much plaintext.
/// Checks that the relay keeps its schedule, and that it sends only well-formed cells.
pub fn fuzz_cells(mut input: &[u8]) {
    let mut now_ns = 1_000 * NS_PER_S;
    let mut relay = create_forwarder(now_ns);
    let mut decoders = PORTS.map(|_| CellDecoder::default());
    let mut sessions = SessionTable::new();
    sessions.replace_session(KeyRole::Current, Some(create_session()));
    let first_cell = create_first_cell(&sessions);
    PORTS.into_iter().for_each(|port| relay.handle_cell(now_ns, port, &first_cell));

    let (mut cell_index, mut cells) = (0_u64, Vec::new());
    while let Some(&[selector, length]) = input.split_off(..2) {
        let plaintext = input.split_off(..input.len().min(length.into())).unwrap_or_default();
        let selector = usize::from(selector);
        let index_step = [1, 1, 1, 2, 70_000, 1 << 59, 0, u64::MAX][selector >> 1 & 7];
        cell_index = cell_index.wrapping_add(index_step);
        now_ns += [0, 1, 5, 5_000][selector >> 4 & 3] * NS_PER_MS;
        let mut cell = [0; CELL_BYTES];
        let buffer = SessionTable::get_plaintext(&mut cell);
        buffer.iter_mut().zip(plaintext).for_each(|(output, byte)| *output = *byte);
        sessions.seal_cell(cell_index, &mut cell);
        relay.handle_cell(now_ns, PORTS[selector & 1], plaintext);
        relay.handle_cell(now_ns, PORTS[selector & 1], &cell);
        while let Some(slot) = relay.poll_slot().filter(|slot| slot.prepare_ns <= now_ns) {
            if relay.fill_slot(now_ns, slot.port, &mut cells).is_some() {
                assert_eq!(cells.len(), CELL_BYTES);
                let restarted_ports = renew_sessions(now_ns, &mut relay);
                let mut buffer = [0; _];
                match sessions.open_cell(&cells, &mut buffer) {
                    Some(OpenedCell::Session { cell_index, plaintext, .. }) => {
                        let decoder = &mut decoders[slot.port.to_index()];
                        decoder.decode_cell(cell_index, plaintext).expect("a well-formed cell");
                    }
                    _ => {
                        assert!(
                            restarted_ports.contains(&slot.port),
                            "the session key has changed"
                        );
                        decoders[slot.port.to_index()] = CellDecoder::default();
                    }
                }
            }
        }
        while relay.advance_rerouting(now_ns) {}
    }
}

/// Decodes the cells of one link. A forwarder would also act on their statuses, which refer to the
/// input's cell indices and not to its own.
#[derive(Default)]
struct CellDecoder {
    timeline: Option<Timeline>,
    reassemblers: [Reassembler; Stream::ALL.len()],
}

impl CellDecoder {
    fn decode_cell(&mut self, cell_index: u64, mut plaintext: &[u8]) -> Result<(), Malformed> {
        read_send_delay_ns(&mut plaintext)?;
        let mut next_segment = read_segment(&mut plaintext)?;
        if let Some(segment) = next_segment.take_if(|segment| segment.stream.is_none()) {
            self.timeline = Some(Timeline::decode(segment.content)?);
            next_segment = read_segment(&mut plaintext)?;
        }
        let slot_time_ns = self.timeline.ok_or(Malformed)?.compute_slot_time_ns(cell_index)?;
        while let Some(segment) = next_segment {
            let reassembler = &mut self.reassemblers[segment.stream.ok_or(Malformed)? as usize];
            reassembler.read_segment(&segment, slot_time_ns, |record, _| match record {
                Record::Link { body } => LinkMessage::decode(body).map(drop),
                _ => Ok(()),
            })?;
            next_segment = read_segment(&mut plaintext)?;
        }
        Ok(())
    }
}

/// Installs the session again, as a handshake would, on each link that an acknowledgement of an
/// unsent cell has restarted. Returns their ports.
fn renew_sessions(now_ns: u64, relay: &mut Forwarder) -> Vec<PortIndex> {
    let events = std::iter::from_fn(|| relay.poll_event());
    let ports = Vec::from_iter(events.filter_map(|event| match event {
        ForwarderEvent::KeyExchange(KeyExchangeEvent {
            port,
            request: KeyRequest::ReplaceBootId,
        }) => Some(port),
        _ => None,
    }));
    ports.iter().for_each(|&port| install_session(now_ns, relay, port));
    ports
}

fn install_session(now_ns: u64, relay: &mut Forwarder, port: PortIndex) {
    let action = KeyAction::Install(KeyRole::Current, create_session());
    relay
        .handle_command(now_ns, ForwarderCommand::KeyExchange(KeyExchangeCommand { port, action }));
}

fn create_session() -> Box<Session> {
    let key = SymmetricKey::from_bytes([0; 32]);
    Session::new(&SessionKeys { send: key.clone(), receive: key }, 0)
}

fn create_forwarder(now_ns: u64) -> Forwarder {
    let mut network = Network::default();
    let relays =
        ["a", "b", "c"].map(|name| network.add_relay(name, SiteId(0)).expect("a new name"));
    let schedules = [Schedule { cell_bytes: MIN_CELL_BYTES, ..Schedule::default() }; 2];
    for neighbor in &relays[1..] {
        let link = Link { schedules, ..Link::new([relays[0], *neighbor], NS_PER_MS, 2_100_000) };
        network.add_link(link).expect("a new link");
    }
    let mut forwarder = Forwarder::new(now_ns, &network, RelayId(0));
    PORTS.into_iter().for_each(|port| install_session(now_ns, &mut forwarder, port));
    forwarder
}

/// Returns a cell that completes the link set-up, so that the input reaches the forwarding path.
fn create_first_cell(sessions: &SessionTable) -> [u8; CELL_BYTES] {
    let mut cell = create_status_cell(0, 1);
    sessions.seal_cell(0, &mut cell);
    cell
}

/// Returns an unsealed cell with a status, and a timeline that starts at `first_cell_index`.
fn create_status_cell(first_cell_index: u64, acknowledged_cell_index: u64) -> [u8; CELL_BYTES] {
    let mut cell = [0; CELL_BYTES];
    let mut writer = CellWriter::new(SessionTable::get_plaintext(&mut cell), 0);
    writer.write_timeline(&Timeline::new(Schedule::default(), first_cell_index, 1_000 * NS_PER_S));
    let status = Status {
        known_revision: Default::default(),
        is_receiving: true,
        is_delayed: false,
        is_interrupted: false,
        offset_ns: NS_PER_MS as i64,
        corrections: Default::default(),
        acknowledged_cell_index,
    };
    let mut record = RecordBytes::new();
    Record::Link { body: &LinkMessage::Status(status).encode() }.encode_into(&mut record);
    writer.get_segment_buffer(usize::MAX)[..record.len()].copy_from_slice(&record);
    writer.commit_segment(Stream::Control, record.len(), 0);
    cell
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Two forwarders with equal keys and clocks stand for one that is resumed twice from a snapshot.
    /// Only the cell index of the neighbor, which has kept running, tells the two runs apart.
    #[test]
    fn idle_cells_with_a_repeated_index_share_no_ciphertext() {
        let now_ns = 1_000 * NS_PER_S;
        let mut neighbor = SessionTable::new();
        neighbor.replace_session(KeyRole::Current, Some(create_session()));
        let [first, second] = [1, 2].map(|neighbor_cell_index| {
            let mut relay = create_forwarder(now_ns);
            relay.handle_cell(now_ns, PORTS[0], &create_first_cell(&neighbor));
            let mut cell = [0; CELL_BYTES];
            neighbor.seal_cell(neighbor_cell_index, &mut cell);
            relay.handle_cell(now_ns, PORTS[0], &cell);
            let mut cells = Vec::new();
            for _ in 0..10 {
                let slot = relay.poll_slot().unwrap();
                relay.fill_slot(slot.prepare_ns, slot.port, &mut cells).unwrap();
                if slot.port == PORTS[0] {
                    cell.copy_from_slice(&cells);
                }
            }
            cell
        });
        assert_eq!(first[..8], second[..8], "the cell indices differ");
        assert!(first[8..].chunks(8).zip(second[8..].chunks(8)).all(|(a, b)| a != b));
    }

    #[test]
    fn acknowledgement_of_a_high_cell_index_does_not_panic() {
        let selectors = [&[0x27, 0xf8, 0x27, 0xf8, 2][..], &[0xf8; 8], &[2], &[0xf8; 10]].concat();
        fuzz_cells(&Vec::from_iter(selectors.into_iter().flat_map(|selector| [selector, 0])));
    }

    /// Returns the input for one status cell on port 0, followed by 50 ms of empty cells.
    fn create_input(selector: u8, first_cell_index: u64, acknowledged_cell_index: u64) -> Vec<u8> {
        let mut cell = create_status_cell(first_cell_index, acknowledged_cell_index);
        let plaintext = SessionTable::get_plaintext(&mut cell);
        [&[selector, plaintext.len() as u8], &*plaintext, &[0x20, 0].repeat(10)].concat()
    }

    #[test]
    fn acknowledgement_of_an_unsent_cell_does_not_panic() {
        fuzz_cells(&create_input(0, 0, 1 << 40));
    }

    #[test]
    fn timeline_with_a_high_cell_index_does_not_panic() {
        fuzz_cells(&create_input(5 << 1, 1 << 59, 1));
    }

    #[test]
    fn random_input_does_not_panic() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for length in 0..2_000 {
            // Small values are more often valid lengths and types.
            let input: Vec<u8> =
                (0..length).map(|_| rng.random::<u8>() >> rng.random_range(0..8)).collect();
            super::fuzz_codecs(&input);
            super::fuzz_cells(&input);
        }
    }
}
