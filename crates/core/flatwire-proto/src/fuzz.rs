//! Entry points for the fuzz targets. Each panics only if it finds a bug.
#![cfg(any(test, fuzzing))]

use flatwire_crypto::{SessionKeys, SymmetricKey};
use flatwire_model::{
    Link, MIN_CELL_BYTES, NS_PER_MS, NS_PER_S, Network, PortIndex, RelayId, Schedule, SiteId,
};

use crate::key_exchange::KeyAction;
use crate::session::{KeyRole, Session, SessionTable};
use crate::wire::cell::CellWriter;
use crate::wire::link_message::{LinkMessage, Status};
use crate::wire::record::{Record, RecordBytes};
use crate::wire::timeline::Timeline;
use crate::{Forwarder, ForwarderCommand, KeyExchangeCommand};

const CELL_BYTES: usize = MIN_CELL_BYTES as usize;
/// Raises the observer's cell indices, since it takes an acknowledgement of a higher index for a rollback.
const OBSERVER_OFFSET_NS: u64 = 1_000_000_000 * NS_PER_S;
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
    let [mut relay, mut observer] = [now_ns, now_ns + OBSERVER_OFFSET_NS].map(create_forwarder);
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
                observer.handle_cell(now_ns + OBSERVER_OFFSET_NS, slot.port, &cells);
            }
        }
        while relay.advance_rerouting(now_ns) {}
    }
    for statistics in PORTS.into_iter().filter_map(|port| observer.get_statistics(port)) {
        assert_eq!((statistics.malformed_cells, statistics.rejected_cells), (0, 0));
    }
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
    for port in PORTS {
        let action = KeyAction::Install(KeyRole::Current, create_session());
        forwarder.handle_command(
            now_ns,
            ForwarderCommand::KeyExchange(KeyExchangeCommand { port, action }),
        );
    }
    forwarder
}

/// Returns a cell that completes the link set-up, so that the input reaches the forwarding path.
fn create_first_cell(sessions: &SessionTable) -> [u8; CELL_BYTES] {
    let mut cell = [0; CELL_BYTES];
    let mut writer = CellWriter::new(SessionTable::get_plaintext(&mut cell), 0);
    writer.write_timeline(&Timeline::new(Schedule::default(), 0, 1_000 * NS_PER_S));
    let mut queue = crate::queue::SendQueue::default();
    let status = Status {
        known_revision: Default::default(),
        is_receiving: true,
        is_delayed: false,
        is_interrupted: false,
        offset_ns: NS_PER_MS as i64,
        corrections: Default::default(),
        acknowledged_cell_index: 1,
    };
    queue.push_link_message(&LinkMessage::Status(status));
    queue.fill_cell(&mut writer, 0, true);
    sessions.seal_cell(0, &mut cell);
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
