//! Trips ahead of other messages, and work over all flows in bounded steps.

use std::sync::Arc;

use flatwire_control::EdgeInput;
use flatwire_control::messages::Instruction;
use flatwire_edge::{ConnectionId, WaitLimit};
use flatwire_flow::EndpointEvent;
use flatwire_flow::api::{ClientRequest, PROTOCOL_VERSION, RelayEvent};
use flatwire_model::{FlowClass, FlowId, FlowState, Grant};

use crate::harness::*;

const ALARM_FLOW_COUNT: usize = 1_000;

fn iter_alarm_flows() -> impl Iterator<Item = FlowId> {
    (100..).map(FlowId).take(ALARM_FLOW_COUNT)
}

/// Adds alarm flows between the endpoints of the trip flow.
fn start_with_alarm_flows() -> Harness {
    let mut harness = Harness::start(build_dual_homed_grant());
    for flow in iter_alarm_flows() {
        let mut grant = Grant { flow, name: flow.to_string(), ..(*harness.grant).clone() };
        grant.spec.class = FlowClass::Alarm;
        let install = Instruction::Install { grant: Arc::new(grant), is_ingress_enabled: true };
        harness.broadcast_control(EdgeInput::Instruction(install));
        let client = &mut harness.clients[SENDER];
        client.core.attach_flow(harness.now_ns - client.start_ns, flow.to_string());
    }
    harness.run_ms(100);
    harness
}

#[test]
fn application_takes_a_trip_before_the_alarms_that_arrived_earlier() {
    let mut harness = start_with_alarm_flows();
    harness.clients[RECEIVER].is_taking = false;
    let client = &mut harness.clients[SENDER];
    for flow in iter_alarm_flows() {
        client.core.send(harness.now_ns - client.start_ns, flow, "alarm".into()).unwrap();
    }
    harness.run_ms(10);
    harness.send(SENDER, "trip").unwrap();
    harness.run_ms(10);
    harness.clients[RECEIVER].is_taking = true;
    harness.run_ms(1);
    let payloads = harness.get_payloads(RECEIVER);
    assert_eq!((&payloads[0][..], payloads.len()), (&b"trip"[..], 1 + ALARM_FLOW_COUNT));

    let egress = &harness.relays[2].edge;
    let is_urgent =
        |record: &SentRecord| egress.get_record_wait_limit(&record.body) == WaitLimit::ZERO;
    let (alarms, trips) = harness.records.split_at(2 * ALARM_FLOW_COUNT);
    assert!(!alarms.iter().any(is_urgent));
    assert_eq!(trips.iter().filter(|record| is_urgent(record)).count(), 2);
}

/// Sends "backlog" on a flow with a long bound, to a receiver that takes no messages.
fn start_with_backlog() -> Harness {
    let mut harness = Harness::start(build_dual_homed_grant());
    let (flow, bound_ns) = (FlowId(100), 50 * harness.grant.bound_ns);
    let grant = Grant { flow, name: "slow".into(), bound_ns, ..(*harness.grant).clone() };
    let install = Instruction::Install { grant: Arc::new(grant), is_ingress_enabled: true };
    harness.broadcast_control(EdgeInput::Instruction(install));
    harness.clients[SENDER].core.attach_flow(0, "slow".into());
    harness.run_ms(2_000);
    harness.clients[RECEIVER].is_taking = false;
    let client = &mut harness.clients[SENDER];
    client.core.send(harness.now_ns - client.start_ns, flow, "backlog".into()).unwrap();
    harness
}

#[test]
fn overloaded_application_takes_a_message_with_a_long_bound() {
    let mut harness = start_with_backlog();
    let mut payloads = Vec::new();
    for _ in 0..10 {
        harness.send(SENDER, "storm").unwrap();
        harness.run_ms(10);
        let client = &mut harness.clients[RECEIVER];
        payloads.push(client.core.take_delivery(harness.now_ns - client.start_ns).unwrap().payload);
        harness.run_ms(290);
    }
    assert!(payloads.contains(&"backlog".into()));
}

#[test]
fn application_takes_messages_by_expiry_across_flows_and_in_order_within_a_flow() {
    let mut harness = start_with_backlog();
    // The second message appears to expire before the first.
    for (payload, age_error_ms) in [("first", 0), ("second", ADMITTED_AGE_ERROR_MS)] {
        harness.run_ms(1);
        harness.conditions[0][2].age_error_ms = age_error_ms;
        harness.conditions[1][3].age_error_ms = age_error_ms;
        harness.send(SENDER, payload).unwrap();
    }
    harness.run_ms(10);
    harness.clients[RECEIVER].is_taking = true;
    harness.run_ms(1);
    assert_eq!(harness.get_payloads(RECEIVER), ["first", "second", "backlog"]);
}

#[test]
fn requests_are_urgent_unless_their_flow_is_known_to_be_no_trip_flow() {
    let harness = start_with_alarm_flows();
    let is_urgent = |flow| {
        harness.relays[0].edge.get_request_wait_limit(&ClientRequest::Release { flow })
            == WaitLimit::ZERO
    };
    assert!(is_urgent(FLOW) && is_urgent(FlowId(u64::MAX)));
    assert!(!iter_alarm_flows().any(is_urgent));
}

#[test]
fn each_home_prefers_another_half_of_the_alarms() {
    let mut harness = start_with_alarm_flows();
    let mut preferred_counts = [0; 2];
    for flow in iter_alarm_flows() {
        let sender = &mut harness.clients[SENDER];
        sender.core.send(harness.now_ns - sender.start_ns, flow, "alarm".into()).unwrap();
        harness.run_ms(1);
        let mut limits_ms = [0; 2];
        for SentRecord { relays, body, .. } in harness.records.drain(..) {
            let [ingress, egress] = [0, 1].map(|index| &harness.relays[relays[index]].edge);
            let limit = egress.get_record_wait_limit(&body);
            assert_eq!(ingress.get_request_wait_limit(&ClientRequest::Release { flow }), limit);
            limits_ms[relays[0]] = limit.to_ns() / flatwire_model::NS_PER_MS;
        }
        assert!(matches!(limits_ms, [30, 40] | [40, 30]), "limits_ms = {limits_ms:?}");
        preferred_counts[usize::from(limits_ms[1] == 30)] += 1;
    }
    assert_eq!(preferred_counts, [ALARM_FLOW_COUNT / 2; 2]);
}

#[test]
fn link_failure_is_reported_for_every_flow_in_bounded_steps() {
    let mut harness = start_with_alarm_flows();
    let relay = &mut harness.relays[0];
    let down_links = [find_direction(0, 2).to_link()].into();
    relay
        .edge
        .handle_control(harness.now_ns + relay.offset_ns, EdgeInput::LinkState { down_links });
    assert!(relay.edge.get_status().degraded_flow_count <= 64);
    harness.run_ms(5);
    assert_eq!(harness.relays[0].edge.get_status().degraded_flow_count, 1 + ALARM_FLOW_COUNT);
    assert_eq!(harness.get_states(SENDER), [FlowState::Degraded; 1 + ALARM_FLOW_COUNT]);
}

#[test]
fn link_that_recovers_during_the_reports_leaves_every_flow_protected() {
    let mut harness = start_with_alarm_flows();
    harness.set_down_links(&[(0, 2)]);
    assert!((1..ALARM_FLOW_COUNT).contains(&harness.get_states(SENDER).len()));
    harness.set_down_links(&[]);
    harness.run_ms(5);
    let core = &harness.clients[SENDER].core;
    assert!(iter_alarm_flows().all(|flow| core.get_flow_state(flow) == Some(FlowState::Protected)));
}

#[test]
fn loss_of_a_home_is_reported_for_every_flow_in_bounded_steps() {
    let mut harness = start_with_alarm_flows();
    harness.crash_relay(0);
    let events = std::iter::from_fn(|| harness.clients[SENDER].core.poll_event());
    let first_count =
        events.filter(|event| matches!(event, EndpointEvent::FlowState { .. })).count();
    assert!(first_count <= 128);
    harness.run_ms(5);
    let expected = vec![FlowState::Degraded; 1 + ALARM_FLOW_COUNT - first_count];
    assert_eq!(harness.get_states(SENDER), expected);
}

#[test]
fn acknowledgements_of_alarms_share_requests_and_those_of_trips_do_not_wait() {
    let mut harness = start_with_alarm_flows();
    harness.clients[RECEIVER].is_taking = false;
    let mut count_requests = |flow| {
        let sender = &mut harness.clients[SENDER];
        sender.core.send(harness.now_ns - sender.start_ns, flow, "message".into()).unwrap();
        harness.run_ms(4);
        let receiver = &mut harness.clients[RECEIVER];
        receiver.core.take_delivery(harness.now_ns - receiver.start_ns).unwrap();
        std::iter::from_fn(|| receiver.core.poll_output()).count()
    };
    assert_eq!(
        [FlowId(100), FlowId(101), FLOW, FlowId(102)].map(&mut count_requests),
        [2, 0, 2, 2]
    );
    assert_eq!(count_requests(FlowId(103)), 0);
    harness.run_ms(30);
    // The other acknowledgements were taken above, and did not reach a relay.
    assert_eq!(harness.get_outcomes(SENDER), [flatwire_flow::Outcome::Confirmed]);
}

#[test]
fn new_receiver_gets_each_flow_described_once_before_any_message() {
    let mut harness = start_with_alarm_flows();
    let attach = ClientRequest::Attach {
        protocol_version: PROTOCOL_VERSION,
        endpoint: "dual_sink".into(),
        client_ns: 0,
        confirms_pauses: false,
        is_gateway: false,
    };
    let subscribe = |session| ClientRequest::Subscribe {
        rank: flatwire_flow::api::SessionRank {
            generation: 1 << 40,
            session,
            started_ns: i64::MAX,
            kind: Default::default(),
        },
    };
    for request in [attach, subscribe(1), subscribe(2)] {
        harness.queue_input(2, 0, RelayInput::Request(ConnectionId(1), request));
    }
    harness.run_ms(30);
    let described = harness.unrouted_events.iter().filter_map(|event| match event {
        RelayEvent::IncomingFlow(info) => Some(info.flow),
        _ => None,
    });
    assert!(described.eq(std::iter::once(FLOW).chain(iter_alarm_flows())));
}
