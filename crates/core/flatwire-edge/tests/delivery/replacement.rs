//! A receiver that is replaced while it is stalled, and a sender that is replaced on another flow.

use flatwire_control::EdgeInput;
use flatwire_control::messages::{Instruction, OperationResult};
use flatwire_flow::EndpointEvent;
use flatwire_flow::Outcome::{Confirmed, Unconfirmed};
use flatwire_model::NS_PER_MS;

use crate::harness::*;

fn wait_until_ready(harness: &mut Harness, client: usize) {
    while !harness.iter_events(client).any(|event| *event == EndpointEvent::Ready) {
        harness.run_ms(1);
    }
}

/// Pauses the receiver for 1 s, with a message in its socket that stays within its bound.
fn start_with_paused_receiver() -> Harness {
    let mut grant = build_dual_homed_grant();
    grant.bound_ns = 3 * flatwire_model::NS_PER_S;
    let mut harness = Harness::start(grant);
    // A relay that has just started accepts nothing for one bound.
    harness.run_ms(3_000);
    harness.pause_client(RECEIVER, 1_000);
    harness.send(SENDER, "first").unwrap();
    harness.run_ms(100);
    harness
}

#[test]
fn receiver_that_was_replaced_during_a_pause_takes_no_earlier_message() {
    let mut harness = start_with_paused_receiver();
    let successor = harness.start_receiver();
    harness.run_ms(100);
    harness.send(SENDER, "second").unwrap();
    harness.clients[RECEIVER].max_tick_event_count = 1;
    harness.run_ms(1_000);
    assert_eq!(harness.get_payloads(successor), ["second"]);
    assert!(harness.get_payloads(RECEIVER).is_empty());
}

/// Starts a flow whose route overstates each age by 50 ms.
fn start_with_long_route() -> Harness {
    let mut grant = build_grant("source", vec![("sink", vec![build_route(&[&[0, 2]])])]);
    grant.bound_ns = 200 * NS_PER_MS;
    let mut harness = Harness::start(grant);
    let mut network = build_network();
    network.links.iter_mut().for_each(|link| link.latency_ns = 51 * NS_PER_MS);
    for relay in &mut harness.relays {
        relay.edge.handle_network(0, network.clone().into());
    }
    let install = Instruction::Install { grant: harness.grant.clone(), is_ingress_enabled: true };
    harness.broadcast_control(EdgeInput::Instruction(install));
    harness.conditions[0][2] = Condition { delay_ms: 50, age_error_ms: 50, ..Condition::default() };
    harness.run_ms(1_000);
    harness
}

#[test]
fn first_message_of_a_new_sender_is_delivered_on_a_route_that_overstates_its_age() {
    let mut harness = start_with_long_route();
    harness.send(SENDER, "old").unwrap();
    while harness.get_outcomes(SENDER).is_empty() {
        harness.run_ms(1);
    }
    let successor = harness.start_sender();
    while harness.send(successor, "new").is_err() {
        harness.run_ms(1);
    }
    harness.run_ms(200);
    assert_eq!(harness.get_payloads(RECEIVER), ["old", "new"]);
}

#[test]
fn ready_receiver_takes_a_message_whose_route_overstates_its_age() {
    let mut harness = start_with_long_route();
    let successor = harness.start_receiver();
    wait_until_ready(&mut harness, successor);
    harness.send(SENDER, "trip").unwrap();
    harness.run_ms(200);
    assert_eq!(harness.get_payloads(successor), ["trip"]);
}

#[test]
fn paused_receiver_takes_its_messages_one_round_trip_after_it_resumes() {
    let mut harness = start_with_paused_receiver();
    harness.run_ms(901);
    assert_eq!(harness.get_payloads(RECEIVER), ["first"]);
}

#[test]
fn paused_receiver_waits_400_ms_for_a_home_that_may_have_fenced_it() {
    let mut harness = start_with_paused_receiver();
    harness.pause_relay(2, 2_000);
    harness.run_ms(1_299);
    assert!(harness.get_payloads(RECEIVER).is_empty());
    harness.run_ms(2);
    assert_eq!(harness.get_payloads(RECEIVER), ["first"]);
}

#[test]
fn replacement_keeps_flow_order_for_every_pause_duration() {
    for (bound_ms, pauses_ms) in [(40, (1..60).step_by(1)), (3_000, (10..1_200).step_by(50))] {
        for pause_ms in pauses_ms {
            let mut grant = build_dual_homed_grant();
            grant.bound_ns = bound_ms * NS_PER_MS;
            let mut harness = Harness::start(grant);
            harness.run_ms(bound_ms);
            harness.pause_client(RECEIVER, 4 + pause_ms);
            harness.clients[RECEIVER].max_tick_event_count = 1;
            harness.send(SENDER, "first").unwrap();
            harness.run_ms(4);
            let successor = harness.start_receiver();
            wait_until_ready(&mut harness, successor);
            harness.send(SENDER, "second").unwrap();
            harness.run_ms(1_300);
            assert_eq!(harness.get_payloads(successor), ["second"]);
            let second_ns = harness.clients[successor].deliveries[0].0;
            assert!(
                harness.clients[RECEIVER]
                    .deliveries
                    .iter()
                    .all(|(time_ns, _)| *time_ns < second_ns),
                "reordering with bound_ms = {bound_ms}, pause_ms = {pause_ms}"
            );
        }
    }
}

/// Replaces a paused receiver by one that reaches only home 0, and sends a message. The predecessor
/// resumes `resume_delay_ms` later, and reads the stream of home 1 for 10 ms before that of home 0.
fn replace_at_one_home(resume_delay_ms: u64) -> (Harness, usize) {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.pause_client(RECEIVER, 10_000);
    let successor = harness.start_receiver();
    harness.disconnect(successor, 1);
    wait_until_ready(&mut harness, successor);
    harness.send(SENDER, "trip").unwrap();
    harness.run_ms(4);
    // The successor's receipt then reaches the sender after any receipt of the predecessor.
    harness.pause_relay(2, 150);
    harness.run_ms(resume_delay_ms);
    harness.pause_client(RECEIVER, 0);
    harness.clients[RECEIVER].unread_home_index = Some(0);
    harness.run_ms(10);
    harness.clients[RECEIVER].unread_home_index = None;
    harness.run_until_outcomes();
    (harness, successor)
}

#[test]
fn replacement_at_one_home_causes_no_duplicate() {
    let (harness, successor) = replace_at_one_home(1);
    assert_eq!(harness.get_payloads(successor), ["trip"]);
    assert!(harness.get_payloads(RECEIVER).is_empty());
}

#[test]
fn replaced_receiver_does_not_fail_a_message_that_its_successor_took() {
    let (harness, successor) = replace_at_one_home(BOUND_MS);
    assert_eq!(harness.get_payloads(successor), ["trip"]);
    assert_eq!(harness.get_outcomes(SENDER), [Confirmed]);
}

#[test]
fn pause_of_one_home_never_delays_the_other_homes_messages() {
    for start_ms in (0..250).step_by(25) {
        let mut harness = Harness::start(build_dual_homed_grant());
        harness.run_ms(start_ms);
        harness.pause_relay(2, 1_500);
        for message_count in 1..=200 {
            harness.send(SENDER, "trip").unwrap();
            harness.run_ms(4);
            assert_eq!(harness.clients[RECEIVER].deliveries.len(), message_count);
            harness.run_ms(6);
        }
    }
}

#[test]
fn fence_that_is_lost_in_a_restart_of_both_homes_causes_no_reordering_or_wrong_failure() {
    let mut harness = start_with_paused_receiver();
    harness.pause_client(RECEIVER, 0);
    harness.clients[RECEIVER].is_taking = false;
    harness.run_ms(1);
    harness.pause_client(RECEIVER, 1_100);
    let successor = harness.start_receiver();
    harness.run_ms(1_000);
    harness.send(SENDER, "second").unwrap();
    harness.run_ms(4);
    assert_eq!(harness.get_payloads(successor), ["second"]);
    harness.crash_client(successor);
    harness.restart_relay(2);
    harness.restart_relay(3);
    harness.clients[RECEIVER].is_taking = true;
    harness.run_ms(200);
    harness.send(SENDER, "third").unwrap();
    harness.run_ms(4_000);
    assert_eq!(harness.get_payloads(RECEIVER), ["third"]);
    assert_eq!(harness.get_outcomes(SENDER), [Unconfirmed, Unconfirmed, Confirmed]);
}

#[test]
fn sender_of_a_circuit_fences_that_of_its_predecessor_without_a_leader() {
    let mut harness = Harness::start(build_dual_homed_grant());
    let mut circuit = build_dual_homed_grant();
    (circuit.flow, circuit.spec.burst_messages) = (flatwire_model::FlowId(u64::MAX), 5);
    harness.grant = circuit.into();
    let grant = harness.grant.clone();
    harness.broadcast_control(EdgeInput::Instruction(Instruction::Install {
        grant,
        is_ingress_enabled: true,
    }));
    harness.scripted_results.push(OperationResult::Granted(harness.grant.flow));
    let successor = harness.start_sender();
    harness.run_ms(200);
    assert_eq!(harness.send(SENDER, "old"), Err(flatwire_flow::api::Rejection::Fenced));
    assert!(harness.clients[successor].core.get_flow_state(harness.grant.flow).is_some());
}

/// Replaces the receiver `replacement_count` times during a pause of relay 3, which then resumes
/// under traffic. Route 0>2 works throughout. The links of relay 3 return at trip `link_trip_index`.
fn count_lost_trips_at_home_resume(replacement_count: usize, link_trip_index: usize) -> usize {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.conditions[0][2].delay_ms = 25;
    harness.conditions[1][3].delay_ms = 25;
    harness.run_ms(2_000);
    harness.pause_relay(3, 10_000);
    let mut receiver = harness.start_receiver();
    // Relay 2's query about this session is queued at relay 3 before the links go down.
    harness.run_ms(20);
    harness.set_down_links(&[(0, 3), (1, 3), (2, 3), (3, 4)]);
    harness.run_ms(1_200);
    for _ in 1..replacement_count {
        receiver = harness.start_receiver();
        harness.run_ms(1_500);
    }
    assert!(harness.iter_events(receiver).any(|event| *event == EndpointEvent::Ready));
    let trip_count = 50;
    for trip_index in 0..trip_count {
        if trip_index == 10 {
            assert_eq!(harness.get_payloads(receiver).len(), 8);
            // A new connection gives a precise clock offset, so the session's start precedes the query.
            harness.reconnect(receiver, 1);
            harness.relays[3].resume_ns = harness.now_ns;
        }
        if trip_index == link_trip_index {
            harness.set_down_links(&[]);
        }
        harness.send(SENDER, "trip").unwrap();
        harness.run_ms(10);
    }
    harness.run_until_outcomes();
    trip_count - harness.get_payloads(receiver).len()
}

#[test]
fn home_that_resumes_after_one_replacement_loses_no_trip() {
    assert_eq!(count_lost_trips_at_home_resume(1, 40), 0);
}

#[test]
fn home_that_resumes_after_two_replacements_loses_no_trip() {
    // Relay 3 reads the subscription with, and then without, a path to relay 2.
    assert_eq!([10, 40].map(|index| count_lost_trips_at_home_resume(2, index)), [0, 0]);
}
