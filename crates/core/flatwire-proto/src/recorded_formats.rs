//! The recorded bytes of cells and handshakes.

use std::sync::Arc;

use flatwire_crypto::{PrivateKey, SessionKeys, SymmetricKey};
use flatwire_formats::{assert_recorded_bytes, read_recorded_bytes};
use flatwire_model::{
    AgeExcess, ClusterVersion, ControlPriority, CopyHeader, CopyPriority, Link, Network, PortIndex,
    RelayId, Schedule, SiteId,
};

use crate::clock_filter::CorrectionSums;
use crate::key_exchange::{KeyAction, KeyRequest};
use crate::route_source::KnownRevision;
use crate::session::{KeyRole, OpenedCell, Session, SessionTable};
use crate::wire::cell::{CellWriter, Stream};
use crate::wire::copy_route::{CopyRoute, FloodScope};
use crate::wire::link_message::{LinkMessage, Status};
use crate::wire::record::{Record, RecordBytes, Timing};
use crate::wire::timeline::Timeline;
use crate::{ForwarderCommand, KeyExchangeEvent, LinkKeyExchange};

const PORT: PortIndex = PortIndex(0);

#[test]
fn cell_with_every_kind_of_record_keeps_its_bytes() {
    let status = Status {
        is_receiving: true,
        is_delayed: false,
        is_interrupted: true,
        offset_ns: -1,
        corrections: CorrectionSums { stated_us: 2, echoed_us: 3 },
        acknowledged_cell_index: 4,
        known_revision: KnownRevision { number: 5, hop_count: 6 },
    };
    let messages = [
        LinkMessage::Status(status),
        LinkMessage::Retransmit(7..15),
        LinkMessage::Handshake([9; _]),
        LinkMessage::RekeyRequest,
    ];
    let messages = messages.map(|message| message.encode());
    let timing =
        Timing { slack_ns: 3_000_000, age_ns: Some(1_000_000), age_excess: AgeExcess::NONE };
    let imprecise = Timing { age_excess: AgeExcess::from_ns(700_000), ..timing };
    let route = CopyRoute {
        header: CopyHeader {
            egress: RelayId(300),
            priority: CopyPriority::ALL[1],
            flood_egress: Some(RelayId(301)),
        },
        scope: FloodScope { ingress: RelayId(302), hop_limits: [3, 4] },
        avoided: &[[1, 2, 3]],
        path: &[5, 6],
    };
    let body = b"body";
    let records = [
        (Stream::Guaranteed, Record::Guaranteed { timing, is_stored: true, path: &[1, 2], body }),
        (
            Stream::Spare,
            Record::Guaranteed { timing: imprecise, is_stored: false, path: &[], body },
        ),
        (Stream::Copy, Record::Copy { timing, route, body }),
        (
            Stream::Control,
            Record::Control { priority: ControlPriority::Consensus, path: &[3], body },
        ),
    ];
    let link_records = messages.iter().map(|body| (Stream::Control, Record::Link { body }));

    let mut cell = [0; 320];
    let mut writer = CellWriter::new(SessionTable::get_plaintext(&mut cell), 70_000);
    writer.write_timeline(&Timeline::new(
        Schedule { cell_bytes: 320, period_us: 2_000, cells_per_slot: 3 },
        11,
        12,
    ));
    for (stream, record) in records.into_iter().chain(link_records) {
        let mut bytes = RecordBytes::new();
        record.encode_into(&mut bytes);
        writer.get_segment_buffer(usize::MAX)[..bytes.len()].copy_from_slice(&bytes);
        writer.commit_segment(stream, bytes.len(), 0);
    }
    let [send, receive] = [1, 2].map(|byte| SymmetricKey::from_bytes([byte; 32]));
    let mut sessions = SessionTable::new();
    sessions
        .replace_session(KeyRole::Current, Some(Session::new(&SessionKeys { send, receive }, 0)));
    sessions.seal_cell(33, &mut cell);
    assert_recorded_bytes(ClusterVersion::V1, "link-cell", &cell);
}

#[test]
fn bulk_segment_keeps_its_bytes() {
    let (mut plaintext, mut bytes) = ([0; 24], RecordBytes::new());
    let mut writer = CellWriter::new(&mut plaintext, 0);
    Record::Bulk { path: &[3, 4], body: b"body" }.encode_into(&mut bytes);
    writer.get_stream_buffer(Stream::Bulk, usize::MAX)[5..][..bytes.len()].copy_from_slice(&bytes);
    writer.commit_segment(Stream::Bulk, 5 + bytes.len(), 5);
    assert_recorded_bytes(ClusterVersion::V3, "bulk-segment", &plaintext);
}

/// Returns the key exchange of one end of a link, and a table with its handshake keys.
fn create_end(cluster_version: ClusterVersion, side: u8) -> (LinkKeyExchange, SessionTable) {
    let create_key = |side: u8| PrivateKey::from_bytes([side + 1; 32]);
    let mut network = Network::default();
    network.cluster_version = cluster_version;
    for side in [0, 1] {
        let relay = network.add_relay(&side.to_string(), SiteId(0)).unwrap();
        network.relays[relay.to_index()].public_key = create_key(side).to_public_key();
    }
    network.add_link(Link::new([RelayId(0), RelayId(1)], 0, 0)).unwrap();
    let mut exchange =
        LinkKeyExchange::new(Arc::new(network), RelayId(side.into()), create_key(side));
    let KeyAction::SetStaticKeys { handshake_keys, .. } = take_action(&mut exchange) else {
        panic!()
    };
    let mut sessions = SessionTable::new();
    sessions.replace_session(KeyRole::Handshake, Some(handshake_keys));
    (exchange, sessions)
}

fn take_action(exchange: &mut LinkKeyExchange) -> KeyAction {
    let Some(ForwarderCommand::KeyExchange(command)) = exchange.poll_command() else { panic!() };
    command.action
}

#[test]
fn recorded_initiation_is_accepted_up_to_its_cluster_version() {
    for version in ClusterVersion::OLDEST.iter_to_latest() {
        let cell = read_recorded_bytes(version, "link-initiation", || {
            let (mut exchange, sessions) = create_end(version, 0);
            exchange.handle_event(KeyExchangeEvent {
                port: PORT,
                request: KeyRequest::Initiate { retry_interval_ns: 0 },
            });
            let KeyAction::Send(handshake) = take_action(&mut exchange) else { panic!() };
            let mut cell = vec![0; 256];
            sessions.seal_handshake_cell(1, handshake, &mut cell);
            cell
        });
        for required_version in ClusterVersion::OLDEST.iter_to_latest() {
            let ((mut exchange, sessions), mut buffer) = (create_end(required_version, 1), [0; _]);
            let Some(OpenedCell::Handshake { message, .. }) =
                sessions.open_cell(&cell, &mut buffer)
            else {
                panic!("the handshake cell of cluster version {version} does not open");
            };
            exchange
                .handle_event(KeyExchangeEvent { port: PORT, request: KeyRequest::Read(message) });
            let established =
                exchange.get_established_suite(PORT).map(|suite| suite.cluster_version);
            assert_eq!(established, (required_version <= version).then_some(version));
        }
    }
}
