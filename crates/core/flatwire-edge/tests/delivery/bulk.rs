//! Bulk packets between two edges, whose records the tests carry.

use std::sync::Arc;

use flatwire_edge::{ConnectionId, EdgeOutput};
use flatwire_flow::Bytes;
use flatwire_flow::api::{ClientRequest, PROTOCOL_VERSION, RelayEvent};
use flatwire_model::bulk::MAX_PACKET_BYTES;
use flatwire_model::*;

use crate::harness::*;

const INGRESS: usize = 0;
const EGRESS: usize = 2;
/// The bulk connection of each of those relays.
const CONNECTION: ConnectionId = ConnectionId(1);

fn start_harness(class: FlowClass, change_network: impl Fn(&mut Network)) -> Harness {
    let mut grant = build_single_homed_grant();
    grant.spec.class = class;
    let (mut harness, mut network) = (Harness::start(grant), build_network());
    network.policy = Policy::allow_all();
    change_network(&mut network);
    for (relay, endpoint) in [(INGRESS, "source"), (EGRESS, "sink")] {
        let now_ns = get_time_ns(&harness, relay);
        harness.relays[relay].edge.handle_network(now_ns, Arc::new(network.clone()));
        subscribe_client(&mut harness, relay, CONNECTION, endpoint);
    }
    harness
}

fn get_time_ns(harness: &Harness, relay: usize) -> u64 {
    harness.now_ns + harness.relays[relay].offset_ns
}

fn send_request(
    harness: &mut Harness,
    relay: usize,
    connection: ConnectionId,
    request: ClientRequest,
) {
    let now_ns = get_time_ns(harness, relay);
    harness.relays[relay].edge.handle_request(now_ns, connection, request);
}

fn subscribe_client(harness: &mut Harness, relay: usize, connection: ConnectionId, endpoint: &str) {
    let request = ClientRequest::Attach {
        protocol_version: PROTOCOL_VERSION,
        endpoint: endpoint.into(),
        client_ns: 0,
        confirms_pauses: false,
        is_gateway: false,
    };
    send_request(harness, relay, connection, request);
    send_request(harness, relay, connection, ClientRequest::SubscribeBulk);
    harness.run_ms(1);
}

fn create_request(destination: &str, byte_count: usize) -> ClientRequest {
    let payload = (0..byte_count).map(|index| (index + byte_count) as u8).collect();
    ClientRequest::SendBulk { flow_name: "trip".into(), destination: destination.into(), payload }
}

/// Runs the bulk work of `relay` for `duration_ms`, and returns its outputs.
fn run_bulk(harness: &mut Harness, relay: usize, duration_ms: u64) -> Vec<EdgeOutput> {
    let mut outputs = Vec::new();
    for _ in 0..duration_ms {
        let (now_ns, edge) = (get_time_ns(harness, relay), &mut harness.relays[relay].edge);
        while edge.advance_bulk(now_ns) {}
        outputs.extend(std::iter::from_fn(|| edge.poll_output()));
        harness.now_ns += NS_PER_MS;
    }
    outputs
}

/// Returns the hop count and body of each record that the ingress sends for `requests` in `duration_ms`.
fn seal_packets(
    harness: &mut Harness,
    requests: impl IntoIterator<Item = ClientRequest>,
    duration_ms: u64,
) -> Vec<(usize, RecordBody)> {
    requests.into_iter().for_each(|request| send_request(harness, INGRESS, CONNECTION, request));
    let records =
        run_bulk(harness, INGRESS, duration_ms).into_iter().filter_map(|output| match output {
            EdgeOutput::Record(OutboundRecord::Bulk { path, body }) => Some((path.len(), body)),
            _ => None,
        });
    records.collect()
}

fn open_records(
    harness: &mut Harness,
    records: &[(usize, RecordBody)],
) -> Vec<(ConnectionId, Bytes)> {
    records
        .iter()
        .for_each(|(_, body)| harness.relays[EGRESS].edge.handle_bulk_record(body.clone()));
    let packets = run_bulk(harness, EGRESS, 1).into_iter().filter_map(|output| match output {
        EdgeOutput::Event {
            connection,
            event: RelayEvent::DeliverBulk { source, payload },
            ..
        } => {
            assert_eq!(source, "source");
            Some((connection, payload))
        }
        _ => None,
    });
    packets.collect()
}

#[test]
fn packet_of_each_size_arrives_once_in_any_order_of_its_fragments_and_never_in_part() {
    let mut harness = start_harness(FlowClass::Other, |_| {});
    for byte_count in [1, 272, 273, 274, 546, 1_506, MAX_PACKET_BYTES] {
        let request = create_request("sink", byte_count);
        let ClientRequest::SendBulk { payload, .. } = request.clone() else { unreachable!() };
        let mut records = seal_packets(&mut harness, [request], 10);
        records.reverse();
        let mut altered = records[0].clone();
        *altered.1.last_mut().unwrap() ^= 1;
        assert_eq!(open_records(&mut harness, &[&records[1..], &[altered]].concat()), []);
        assert_eq!(open_records(&mut harness, &records[..1]), [(CONNECTION, payload)]);
        assert_eq!(open_records(&mut harness, &records), []);
    }
}

#[test]
fn bulk_record_is_never_a_message_and_a_fragment_of_a_message_never_a_packet() {
    let mut harness = start_harness(FlowClass::Other, |_| {});
    let (_, body) = seal_packets(&mut harness, [create_request("sink", 9)], 1).remove(0);
    let (origin_ns, age_excess) = (harness.now_ns, AgeExcess::NONE);
    harness.queue_input(
        EGRESS,
        0,
        RelayInput::Record { origin_ns, age_excess, body: body.to_vec() },
    );
    harness.send(SENDER, "message").unwrap();
    harness.run_ms(1);
    let body = harness.records[0].body[..].try_into().unwrap();
    assert_eq!(open_records(&mut harness, &[(1, body)]), []);
    harness.run_until_outcomes();
    assert_eq!(harness.get_payloads(RECEIVER), ["message"]);
    assert_eq!(harness.relays[EGRESS].edge.get_status().counters.invalid_fragment_count, 2);
}

#[test]
fn packets_need_the_class_other_a_rule_without_a_rate_the_version_and_a_destination_of_the_flow() {
    type Case = (FlowClass, fn(&mut Network), &'static str, usize);
    let cases: [Case; 6] = [
        (FlowClass::Other, |_| {}, "sink", 1),
        (FlowClass::Other, |_| {}, "dual_sink", 0),
        (FlowClass::Control, |_| {}, "sink", 0),
        (FlowClass::Other, |network| network.policy.rules.clear(), "sink", 0),
        (
            FlowClass::Other,
            |network| network.policy.rules[0].max_messages_per_second = Some(999),
            "sink",
            0,
        ),
        (FlowClass::Other, |network| network.cluster_version = ClusterVersion::V2, "sink", 0),
    ];
    for (index, (class, change_network, destination, expected_count)) in
        cases.into_iter().enumerate()
    {
        let mut harness = start_harness(class, change_network);
        let records = seal_packets(&mut harness, [create_request(destination, 9)], 1);
        assert_eq!(records.len(), expected_count, "case {index}");
    }
}

#[test]
fn another_endpoint_cannot_use_the_flow() {
    let mut harness = start_harness(FlowClass::Other, |_| {});
    subscribe_client(&mut harness, INGRESS, ConnectionId(2), "dual_source");
    send_request(&mut harness, INGRESS, ConnectionId(2), create_request("sink", 9));
    assert_eq!(seal_packets(&mut harness, [], 1), []);
}

#[test]
fn flood_leaves_at_the_rate_of_the_link_from_a_bounded_queue() {
    let mut harness = start_harness(FlowClass::Other, |_| {});
    let requests = std::iter::repeat_n(create_request("sink", 1_506), 10_000);
    let counts = [seal_packets(&mut harness, requests, 1), seal_packets(&mut harness, [], 35)];
    assert_eq!(counts.map(|records| records.len() / 6), [1, 10]);
    assert_eq!(seal_packets(&mut harness, [], 1_000).len() / 6, 16);
}

#[test]
fn packets_take_a_route_in_service_to_the_latest_subscriber() {
    let mut harness = start_harness(FlowClass::Other, |_| {});
    let carry_packet = |harness: &mut Harness| {
        let records = seal_packets(harness, [create_request("sink", 9)], 1);
        (records[0].0, open_records(harness, &records)[0].0)
    };
    assert_eq!(carry_packet(&mut harness), (1, CONNECTION));
    harness.set_down_links(&[(0, 2)]);
    subscribe_client(&mut harness, EGRESS, ConnectionId(2), "sink");
    assert_eq!(carry_packet(&mut harness), (2, ConnectionId(2)));
    harness.queue_input(EGRESS, 0, RelayInput::Disconnect(ConnectionId(2)));
    harness.run_ms(1);
    assert_eq!(carry_packet(&mut harness), (2, CONNECTION));
}
