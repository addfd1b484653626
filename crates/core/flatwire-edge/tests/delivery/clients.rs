//! Senders and receivers that reconnect, restart, stall or exceed their contract.

use flatwire_control::EdgeInput;
use flatwire_control::messages::{Instruction, Operation, OperationResult};
use flatwire_flow::Outcome::*;
use flatwire_flow::api::Rejection;
use flatwire_flow::{EndpointEvent, OperationError};
use flatwire_model::{FlowChange, FlowId, FlowPut, FlowState, NS_PER_MS, Protection, RelayId};

use crate::harness::*;

fn wait_until_open(harness: &mut Harness, client: usize) {
    for _ in 0..100 {
        if harness.clients[client].core.get_flow_state(FLOW).is_some() {
            return;
        }
        harness.run_ms(1);
    }
    panic!("the flow did not open within 100 ms");
}

#[test]
fn contract_violations_are_rejected_and_leave_no_gap() {
    let mut harness = Harness::start(build_dual_homed_grant());
    assert_eq!(harness.send(SENDER, vec![0; 1_001]), Err(Rejection::TooLarge));
    let accepted_count = (0..100).filter(|_| harness.send(SENDER, "burst").is_ok()).count();
    assert_eq!(accepted_count, 5, "a burst of 4, and 1 for the 10 ms tolerance");
    harness.run_ms(10);
    harness.send(SENDER, "conforming").unwrap();
    harness.run_ms(4);
    assert_eq!(harness.get_payloads(RECEIVER).len(), 6);
}

#[test]
fn message_sent_while_the_clock_of_the_ingress_stood_still_is_rejected() {
    let mut harness = Harness::start(build_single_homed_grant());
    harness.pause_relay(0, 300);
    harness.relays[0].offset_ns -= 300 * NS_PER_MS;
    harness.run_ms(200);
    harness.send(SENDER, "stale").unwrap();
    harness.run_ms(1_000);
    assert_eq!(harness.get_rejections(SENDER), [Rejection::Expired]);
    harness.send(SENDER, "fresh").unwrap();
    harness.run_ms(10);
    assert_eq!(harness.get_payloads(RECEIVER), ["fresh"]);
}

/// The sender reads each reply to its pings up to 2 ms late, so it overstates ages by that much.
#[test]
fn message_expires_before_its_bound_by_at_most_the_round_trip_to_the_ingress() {
    for (margin_ms, expected) in [(1, &[Rejection::Expired][..]), (3, &[])] {
        let mut harness = Harness::start(build_single_homed_grant());
        harness.crash_client(SENDER);
        let sender = harness.start_sender();
        for _ in 0..50 {
            harness.pause_client(sender, 2);
            harness.run_ms(2);
        }
        harness.send(sender, "late").unwrap();
        harness.hold_requests(0, BOUND_MS - margin_ms);
        harness.run_until_outcomes();
        assert_eq!(harness.get_rejections(sender), expected, "margin_ms = {margin_ms}");
        harness.send(sender, "fresh").unwrap();
        harness.run_ms(10);
        assert_eq!(harness.get_payloads(RECEIVER).last().unwrap(), "fresh");
    }
}

#[test]
fn slower_ingress_confirms_a_message_whose_receipt_came_first() {
    let mut harness = Harness::start(build_dual_homed_grant());
    for message_count in 1..=2 {
        harness.send(SENDER, "trip").unwrap();
        harness.delay_requests(1, 25);
        harness.run_ms(200);
        for relay in &harness.relays[..2] {
            assert_eq!(relay.edge.get_status().counters.confirmed_message_count, message_count);
        }
    }
}

#[test]
fn restarted_sender_fences_the_old_one_and_gets_no_fresh_burst() {
    let mut grant = build_dual_homed_grant();
    grant.spec.message_interval_ns *= 100;
    let mut harness = Harness::start(grant);
    for _ in 0..3 {
        harness.send(SENDER, "old").unwrap();
    }
    let sender = harness.start_sender();
    wait_until_open(&mut harness, sender);
    harness.send(sender, "new").unwrap();
    assert_eq!(harness.send(sender, "excess"), Err(Rejection::RateExceeded));
    assert_eq!(harness.send(SENDER, "fenced"), Err(Rejection::Fenced));
    harness.run_ms(4);
    assert_eq!(harness.get_payloads(RECEIVER), ["old", "old", "old", "new"]);
}

#[test]
fn new_sender_does_not_overtake_a_message_from_a_crashed_ingress() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.conditions[0][2].delay_ms = 35;
    harness.disconnect(SENDER, 1);
    harness.send(SENDER, "old").unwrap();
    harness.run_ms(1);
    harness.crash_relay(0);
    let sender = harness.start_sender();
    harness.isolate_relay(0);
    wait_until_open(&mut harness, sender);
    harness.send(sender, "new").unwrap();
    harness.run_until_outcomes();
    assert_eq!(harness.get_payloads(RECEIVER), ["old", "new"]);
}

#[test]
fn attach_waits_2_s_for_a_failed_home_whose_links_stay_in_service() {
    for is_crashed in [false, true] {
        let mut harness = Harness::start(build_dual_homed_grant());
        let sender = harness.start_client(harness.grant.spec.source, false);
        harness.conditions[0][2].delay_ms = 35;
        harness.disconnect(SENDER, 1);
        harness.send(SENDER, "old").unwrap();
        harness.run_ms(1);
        match is_crashed {
            true => harness.crash_relay(0),
            false => harness.pause_relay(0, 10_000),
        }
        harness.clients[sender].core.attach_flow(NS_PER_MS, "trip".into());
        // The request leaves a silent home after 400 ms.
        harness.run_ms(if is_crashed { 2_050 } else { 2_500 });
        harness.send(sender, "new").unwrap();
        harness.run_until_outcomes();
        assert_eq!(harness.get_payloads(RECEIVER), ["old", "new"]);
    }
}

#[test]
fn unanswered_message_of_a_released_session_is_not_repeated_in_the_next_one() {
    // The seed decides which session has the higher sequence numbers.
    for seed in 0..8 {
        let mut harness = Harness::start_with_seed(build_dual_homed_grant(), seed);
        harness.conditions[1][3].loss_percent = 100;
        harness.send(SENDER, "old").unwrap();
        harness.disconnect(SENDER, 0);
        harness.clients[SENDER].core.release_flow(100 * NS_PER_MS, FLOW);
        harness.clients[SENDER].core.attach_flow(100 * NS_PER_MS, "trip".into());
        harness.run_ms(5);
        harness.reconnect(SENDER, 0);
        wait_until_open(&mut harness, SENDER);
        harness.send(SENDER, "new").unwrap();
        harness.run_ms(BOUND_MS);
        assert_eq!(harness.get_payloads(RECEIVER), ["new"], "seed {seed}");
    }
}

#[test]
fn third_sender_does_not_overtake_the_first() {
    let mut harness = Harness::start(build_single_homed_grant());
    harness.conditions[0].iter_mut().for_each(|condition| condition.delay_ms = 35);
    harness.send(SENDER, "first").unwrap();
    harness.start_sender();
    harness.run_ms(2);
    let sender = harness.start_sender();
    wait_until_open(&mut harness, sender);
    harness.send(sender, "third").unwrap();
    harness.run_until_outcomes();
    assert_eq!(harness.get_payloads(RECEIVER), ["first", "third"]);
}

#[test]
fn senders_without_a_common_home_cause_no_reordering() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.set_down_links(&PARTITION_LINKS);
    harness.disconnect(SENDER, 1);
    let sender = harness.start_sender();
    harness.disconnect(sender, 0);
    wait_until_open(&mut harness, sender);
    harness.conditions[0][2].delay_ms = 30;
    harness.send(SENDER, "overtaken").unwrap();
    harness.run_ms(1);
    harness.send(sender, "later").unwrap();
    harness.run_until_outcomes();
    assert_eq!(harness.get_payloads(RECEIVER), ["later"]);
    assert_eq!(harness.get_outcomes(SENDER), [NotDelivered]);
}

#[test]
fn open_does_not_wait_for_a_failed_home_that_never_had_a_route() {
    let routes = vec![build_route(&[&[0, 2]]), build_route(&[&[0, 3]])];
    let mut harness = Harness::start(build_grant("dual_source", vec![("dual_sink", routes)]));
    harness.crash_relay(1);
    let sender = harness.start_sender();
    harness.run_ms(10);
    assert!(harness.send(sender, "trip").is_ok());
}

#[test]
fn open_avoids_a_home_that_is_cut_off_from_the_planners() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.set_down_links(&[(0, 1), (0, 2), (0, 3), (0, 4)]);
    harness.operations.clear();
    let sender = harness.start_sender();
    wait_until_open(&mut harness, sender);
    assert!(matches!(
        harness.operations[..],
        [(1, Operation::Put { put: FlowPut { change: FlowChange::Open(_), .. }, .. })]
    ));
}

#[test]
fn older_sender_stays_fenced_after_the_ingress_restarts() {
    let mut harness = Harness::start(build_single_homed_grant());
    harness.disconnect(SENDER, 0);
    let sender = harness.start_sender();
    harness.run_ms(100);
    harness.pause_client(SENDER, 20);
    harness.restart_relay(0);
    harness.run_ms(100);
    assert_eq!(harness.send(SENDER, "old"), Err(Rejection::Fenced));
    assert!(harness.send(sender, "new").is_ok());
}

#[test]
fn reconnect_at_any_stage_costs_no_message_and_no_outcome() {
    for client in [SENDER, RECEIVER] {
        for delay_ms in 0..15 {
            let mut harness = Harness::start(build_single_homed_grant());
            harness.send(SENDER, "trip").unwrap();
            harness.run_ms(delay_ms);
            harness.disconnect(client, 0);
            harness.run_ms(15);
            harness.reconnect(client, 0);
            harness.run_until_outcomes();
            assert_eq!(harness.get_payloads(RECEIVER), ["trip"]);
            assert_eq!(harness.get_outcomes(SENDER), [Confirmed]);
        }
    }
}

#[test]
fn slow_copy_is_not_replayed_into_a_new_receiver() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.conditions[1][3].delay_ms = 30;
    harness.send(SENDER, "first").unwrap();
    harness.run_ms(5);
    let receiver = harness.start_receiver();
    while !harness.iter_events(receiver).any(|event| *event == EndpointEvent::Ready) {
        harness.run_ms(1);
    }
    harness.send(SENDER, "second").unwrap();
    harness.run_until_outcomes();
    assert_eq!(harness.get_payloads(RECEIVER), ["first"]);
    assert_eq!(harness.get_payloads(receiver), ["second"]);
    assert!(harness.iter_events(RECEIVER).any(|event| *event == EndpointEvent::ReceiverFenced));
}

#[test]
fn stalled_receiver_gets_no_stale_message_and_holds_none() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.pause_client(RECEIVER, 50);
    harness.send(SENDER, "process paused").unwrap();
    harness.run_ms(100);
    harness.clients[RECEIVER].is_taking = false;
    harness.send(SENDER, "application stalled").unwrap();
    harness.run_until_outcomes();
    assert!(!harness.clients[RECEIVER].core.has_delivery());
    assert!(harness.get_payloads(RECEIVER).is_empty());
    assert_eq!(harness.get_outcomes(SENDER), [NotDelivered; 2]);
}

#[test]
fn one_egress_without_a_receiver_does_not_fail_the_message() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.disconnect(RECEIVER, 0);
    harness.send(SENDER, "trip").unwrap();
    harness.run_ms(4);
    harness.crash_relay(3);
    harness.run_until_outcomes();
    assert_eq!(harness.get_payloads(RECEIVER), ["trip"]);
    assert_eq!(harness.get_outcomes(SENDER), [Unconfirmed]);
}

#[test]
fn homes_request_the_move_of_an_unprotected_flow_until_it_serves_its_client() {
    for (client, home, moved_path) in [(SENDER, RelayId(1), [1, 2]), (RECEIVER, RelayId(3), [0, 3])]
    {
        let mut grant =
            build_grant("dual_source", vec![("dual_sink", vec![build_route(&[&[0, 2]])])]);
        grant.spec.protection = Protection::None;
        let endpoint = [grant.spec.source, grant.spec.destinations[0]][client];
        let mut harness = Harness::start(grant.clone());
        let collect_operations = |harness: &mut Harness| {
            harness.run_ms(50);
            harness.operations.clear();
            harness.run_ms(3_000);
            Vec::from_iter(harness.operations.drain(..).map(|(_, operation)| operation))
        };
        assert_eq!(collect_operations(&mut harness), []);
        harness.disconnect(client, 0);
        let operations = collect_operations(&mut harness);
        assert!((3..=10).contains(&operations.len()), "{operations:?}");
        let expected = Operation::MoveFlow { flow: FLOW, endpoint, home };
        assert!(operations.iter().all(|operation| *operation == expected));
        (grant.version, grant.legs[0].routes[0]) = (2, build_route(&[&moved_path]));
        let install = Instruction::Install { grant: grant.into(), is_ingress_enabled: true };
        harness.broadcast_control(EdgeInput::Instruction(install));
        assert_eq!(collect_operations(&mut harness), []);
        harness.send(SENDER, "trip").unwrap();
        harness.run_until_outcomes();
        assert_eq!(harness.get_outcomes(SENDER), [Confirmed]);
    }
}

#[test]
fn sole_home_of_a_sender_requests_a_route_for_a_protected_flow_that_cannot_deliver() {
    for is_route_cut in [true, false] {
        let mut harness = Harness::start(build_dual_homed_grant());
        let (endpoint, home) = (harness.grant.spec.source, RelayId(0));
        match is_route_cut {
            true => harness.set_down_links(&[(0, 2)]),
            false => harness.disconnect(RECEIVER, 0),
        }
        for is_sole_home in [false, true] {
            harness.operations.clear();
            harness.run_ms(500);
            _ = harness.send(SENDER, "trip");
            harness.run_ms(2_000);
            let expected = (0, Operation::MoveFlow { flow: FLOW, endpoint, home });
            assert_eq!(harness.operations.contains(&expected), is_sole_home, "{is_route_cut}");
            harness.disconnect(SENDER, 1);
        }
    }
}

#[test]
fn egress_requests_a_move_soon_after_its_receiver_disconnects() {
    let mut grant = build_grant("dual_source", vec![("dual_sink", vec![build_route(&[&[0, 2]])])]);
    grant.spec.protection = Protection::None;
    for delay_ms in [0, 300, 600] {
        let mut harness = Harness::start(grant.clone());
        harness.run_ms(delay_ms);
        harness.disconnect(RECEIVER, 0);
        harness.run_ms(220);
        assert!(matches!(harness.operations.last(), Some((2, Operation::MoveFlow { .. }))));
    }
}

#[test]
fn open_is_retried_at_the_other_home_and_with_the_closed_generation() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.operations.clear();
    // The relay answers an open of an installed name by itself when no planner does.
    let install = Instruction::Install { grant: harness.grant.clone(), is_ingress_enabled: true };
    for (delay_ms, instruction) in [(0, Instruction::Remove(FLOW)), (20, install)] {
        harness.queue_input(0, delay_ms, RelayInput::Control(EdgeInput::Instruction(instruction)));
    }
    harness.scripted_results = vec![OperationResult::StaleRevision(3), OperationResult::Pending];
    let sender = harness.start_sender();
    wait_until_open(&mut harness, sender);
    let attempts = harness.operations.iter().map(|(relay, operation)| match operation {
        Operation::Put { put, .. } => (*relay, put.expected.revision),
        other => panic!("unexpected operation {other:?}"),
    });
    assert_eq!(attempts.collect::<Vec<_>>(), [(0, 0), (1, 0), (1, 3)]);
}

#[test]
fn attach_needs_no_planner_and_finds_only_open_flows() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.operations.clear();
    let client = harness.start_client(harness.grant.spec.source, false);
    harness.clients[client].core.attach_flow(0, "trip".into());
    let request = harness.clients[client].core.attach_flow(0, "other".into());
    harness.run_ms(200);
    assert!(harness.send(client, "trip").is_ok() && harness.operations.is_empty());
    let expected = EndpointEvent::Opened { request, result: Err(OperationError::NotFound) };
    assert!(harness.iter_events(client).any(|event| *event == expected));
}

/// Opens a flow without protection to relay 2, for a ready receiver that reaches only relay 3.
fn open_flow_to_other_home() -> (Harness, FlowId) {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.disconnect(RECEIVER, 0);
    harness.run_ms(2_000);
    let mut grant = build_grant("dual_source", vec![("dual_sink", vec![build_route(&[&[0, 2]])])]);
    let flow = FlowId(100);
    (grant.flow, grant.name, grant.spec.protection) = (flow, "new".into(), Protection::None);
    let install = Instruction::Install { grant: grant.into(), is_ingress_enabled: true };
    harness.broadcast_control(EdgeInput::Instruction(install));
    harness.clients[SENDER].core.attach_flow(0, "new".into());
    harness.run_ms(15);
    (harness, flow)
}

#[test]
fn move_of_a_new_flow_is_requested_after_one_exchange_between_the_homes() {
    let (harness, _) = open_flow_to_other_home();
    assert!(matches!(harness.operations.last(), Some((2, Operation::MoveFlow { .. }))));
}

#[test]
fn flow_that_awaits_its_move_to_the_home_of_its_receiver_is_not_protected() {
    let (harness, flow) = open_flow_to_other_home();
    assert_ne!(harness.clients[SENDER].core.get_flow_state(flow), Some(FlowState::Protected));
}

#[test]
fn unprotected_flow_is_down_while_its_receiver_reaches_only_the_other_home() {
    let mut grant = build_grant("dual_source", vec![("dual_sink", vec![build_route(&[&[0, 2]])])]);
    grant.spec.protection = Protection::None;
    let mut harness = Harness::start(grant);
    harness.disconnect(RECEIVER, 0);
    harness.run_ms(220);
    assert_eq!(harness.get_states(SENDER), [FlowState::Down]);
    // No planner moves the flow.
    harness.run_ms(3_000);
    assert_eq!(harness.get_states(SENDER), [FlowState::Down]);
    harness.reconnect(RECEIVER, 0);
    harness.run_ms(30);
    assert_eq!(harness.get_states(SENDER), [FlowState::Down, FlowState::Protected]);
}

#[test]
fn flows_without_their_receiver_repeat_nothing_beside_the_receipts() {
    let mut grant = build_grant("dual_source", vec![("dual_sink", vec![build_route(&[&[0, 2]])])]);
    grant.spec.protection = Protection::None;
    let mut harness = Harness::start(grant.clone());
    for index in 0..2_000 {
        (grant.flow, grant.name) = (FlowId(100 + index), index.to_string());
        let install =
            Instruction::Install { grant: grant.clone().into(), is_ingress_enabled: true };
        harness.broadcast_control(EdgeInput::Instruction(install));
    }
    harness.disconnect(RECEIVER, 0);
    harness.run_ms(3_000);
    harness.peer_bytes = [0; 2];
    harness.run_ms(3_000);
    let [prompt_bytes, repeated_bytes] = harness.peer_bytes;
    assert!(prompt_bytes < 1_000 && repeated_bytes < 20_000, "{:?}", harness.peer_bytes);
    assert_eq!(harness.get_states(SENDER), [FlowState::Down]);
    harness.reconnect(RECEIVER, 0);
    harness.run_ms(100);
    assert_eq!(harness.get_states(SENDER), [FlowState::Down, FlowState::Protected]);
}

#[test]
#[should_panic(expected = "known issue M9")]
fn unprotected_flow_loses_no_message_while_it_moves_to_the_home_of_its_receiver() {
    let mut grant = build_grant("dual_source", vec![("dual_sink", vec![build_route(&[&[0, 2]])])]);
    grant.spec.protection = Protection::None;
    let mut harness = Harness::start(grant.clone());
    harness.disconnect(RECEIVER, 0);
    harness.run_ms(10);
    harness.send(SENDER, "before the move").unwrap();
    harness.run_ms(150);
    assert!(matches!(harness.operations.last(), Some((2, Operation::MoveFlow { .. }))));
    (grant.version, grant.legs[0].routes[0]) = (2, build_route(&[&[0, 3]]));
    let install = Instruction::Install { grant: grant.into(), is_ingress_enabled: true };
    harness.broadcast_control(EdgeInput::Instruction(install));
    harness.run_ms(50);
    harness.send(SENDER, "after the move").unwrap();
    harness.run_until_outcomes();
    let outcomes = harness.get_outcomes(SENDER);
    assert_eq!(outcomes[1..], [Confirmed]);
    assert_eq!(outcomes[0], Confirmed, "known issue M9");
}
