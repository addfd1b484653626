//! Each open, attach and close gets one true answer.

use std::sync::Arc;

use flatwire_control::EdgeInput;
use flatwire_control::messages::{Instruction, Operation, OperationResult};
use flatwire_edge::{Edge, EdgeOutput, describe_grant};
use flatwire_flow::api::{ClientRequest, OperationReply, Rejection, RelayEvent, RequestId};
use flatwire_flow::{EndpointCore, EndpointEvent, OperationError};
use flatwire_model::{
    ExpectedRevision, FlowChange, FlowClass, FlowId, FlowPut, FlowSpec, Grant, NS_PER_MS, Refusal,
    RelayId,
};

use crate::harness::*;

const REMOVAL: EdgeInput = EdgeInput::Instruction(Instruction::Remove(FLOW));

fn find_open_error(harness: &Harness, client: usize) -> Option<OperationError> {
    harness.iter_events(client).find_map(|event| match event {
        EndpointEvent::Opened { result, .. } => result.clone().err(),
        _ => None,
    })
}

#[test]
fn isolated_home_grants_no_flow_that_was_closed_through_the_other() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.set_down_links(&[(0, 1), (0, 2), (0, 3), (0, 4), (1, 3)]);
    harness.queue_input(1, 0, RelayInput::Control(REMOVAL));
    harness.listed_grants = Some(Vec::new());
    harness.scripted_results = vec![OperationResult::Refused(Refusal::Conflict)];
    let opener = harness.start_sender();
    let attacher = harness.start_client(harness.grant.spec.source, false);
    harness.clients[attacher].core.attach_flow(0, "trip".into());
    harness.run_ms(200);
    assert_eq!(find_open_error(&harness, opener), Some(OperationError::Refused(Refusal::Conflict)));
    assert_eq!(find_open_error(&harness, attacher), Some(OperationError::NotFound));
}

#[test]
fn grant_of_another_flow_is_not_accepted() {
    let mut harness = Harness::start(build_single_homed_grant());
    Arc::make_mut(&mut harness.grant).name = "other".into();
    let sender = harness.start_sender();
    harness.run_ms(100);
    assert!(
        !harness.iter_events(sender).any(|event| matches!(event, EndpointEvent::Opened { .. }))
    );

    // A relay of an earlier release passes that grant on.
    harness.is_planner_silent = true;
    let sender = harness.start_sender();
    harness.run_ms(10);
    let info = describe_grant(&build_network(), &build_single_homed_grant(), |_| true);
    let (first_attempt, reply) = (RequestId(1 << 48), OperationReply::Granted(info.into()));
    let event = RelayEvent::Reply { request: first_attempt, reply };
    harness.clients[sender].core.handle_relay_event(10_000_000, 0, event);
    harness.run_ms(1);
    assert_eq!(find_open_error(&harness, sender), Some(OperationError::Refused(Refusal::Conflict)));
}

#[test]
fn refusal_of_an_abandoned_attempt_does_not_answer_a_later_one() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.scripted_results = vec![OperationResult::Refused(Refusal::Conflict)];
    let sender = harness.start_sender();
    harness.run_ms(2);
    harness.clients[sender].unread_home_index = Some(0);
    while harness.operations.last().unwrap().0 == 0 {
        harness.run_ms(1);
    }
    harness.crash_relay(1);
    harness.clients[sender].unread_home_index = None;
    harness.run_ms(100);
    harness.isolate_relay(1);
    harness.run_ms(99);
    assert!(harness.send(sender, "trip").is_ok());
}

#[test]
fn close_reaches_a_later_generation_than_that_of_the_session() {
    let mut harness = Harness::start(build_single_homed_grant());
    harness.scripted_results =
        [true, false].map(|was_open| OperationResult::Closed { was_open }).into();
    let request = harness.clients[SENDER].core.close_flow(0, "trip".into());
    harness.run_ms(50);
    assert!(matches!(
        harness.operations.last(),
        Some((_, Operation::Put { put: FlowPut { change: FlowChange::Close(None), .. }, .. }))
    ));
    let expected = EndpointEvent::Closed { request, result: Ok(true) };
    assert!(harness.iter_events(SENDER).any(|event| *event == expected));
}

#[test]
fn sender_learns_of_a_close_while_one_home_is_down() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.crash_relay(1);
    harness.broadcast_control(REMOVAL);
    assert_eq!(harness.send(SENDER, "trip"), Err(Rejection::NotOpen));
}

#[test]
fn sender_learns_of_a_close_that_it_missed_while_one_home_is_down() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.crash_relay(1);
    harness.disconnect(SENDER, 0);
    harness.broadcast_control(REMOVAL);
    harness.reconnect(SENDER, 0);
    harness.run_ms(10);
    assert_eq!(harness.send(SENDER, "trip"), Err(Rejection::NotOpen));
}

#[test]
fn sender_outlasts_homes_that_lack_its_open_flow() {
    for relays in [&[0][..], &[0, 1]] {
        for listed_grants in [None, Some(vec![Arc::new(build_dual_homed_grant())])] {
            let mut harness = Harness::start(build_dual_homed_grant());
            harness.listed_grants = listed_grants;
            harness.set_down_links(&[(1, 3)]);
            for &relay in relays {
                harness.queue_input(relay, 0, RelayInput::Control(REMOVAL));
            }
            harness.run_ms(3_000);
            let install =
                Instruction::Install { grant: harness.grant.clone(), is_ingress_enabled: true };
            harness.broadcast_control(EdgeInput::Instruction(install));
            harness.run_ms(1_500);
            harness.send(SENDER, "trip").unwrap();
            harness.run_ms(10);
            assert_eq!(harness.get_payloads(RECEIVER), ["trip"], "relays = {relays:?}");
        }
    }
}

#[test]
fn sender_ends_one_round_trip_after_a_close_by_another_process() {
    for is_other_home_down in [false, true] {
        let mut harness = Harness::start(build_dual_homed_grant());
        harness.listed_grants = Some(Vec::new());
        if is_other_home_down {
            harness.crash_relay(1);
        }
        harness.broadcast_control(REMOVAL);
        harness.run_ms(6);
        let expected = EndpointEvent::FlowEnded { flow: FLOW, reason: Rejection::NotOpen };
        assert!(harness.iter_events(SENDER).any(|event| *event == expected));
    }
}

#[test]
fn connection_at_the_limit_of_claims_keeps_its_open_flows() {
    let mut harness = Harness::start(build_single_homed_grant());
    let connection = harness.clients[SENDER].homes[0].1.unwrap();
    let Relay { edge, offset_ns, .. } = &mut harness.relays[0];
    let now_ns = harness.now_ns + *offset_ns;
    let mut is_claim_taken = |flow| {
        let claim = ClientRequest::Claim {
            flow,
            rank: Default::default(),
            names: Vec::new(),
            is_sole_home: false,
            names_receivers: true,
            awaits_forwarding: false,
        };
        edge.handle_request(now_ns, connection, claim);
        std::iter::from_fn(|| edge.poll_output()).all(|output| {
            !matches!(output, EdgeOutput::Event { event: RelayEvent::Detached { .. }, .. })
        })
    };
    // The session on `FLOW` is the first of 163,840 claims.
    assert!((1..163_840).all(|index| is_claim_taken(FlowId(FLOW.0 + index))));
    assert!(is_claim_taken(FlowId(FLOW.0 + 1)));
    assert!(!is_claim_taken(FlowId(1 << 30)));
}

#[test]
fn waiting_opens_of_telemetry_leave_room_for_a_trip() {
    let mut harness = Harness::start(build_single_homed_grant());
    harness.is_planner_silent = true;
    let trip = describe_grant(&build_network(), &harness.grant, |_| true).spec;
    let telemetry = FlowSpec { class: FlowClass::Telemetry, ..trip.clone() };
    let core = &mut harness.clients[SENDER].core;
    for index in 0..=16_384 {
        core.reserve_flow(0, format!("telemetry-{index}"), telemetry.clone());
    }
    core.reserve_flow(0, "last".into(), trip);
    harness.run_ms(5);
    assert_eq!(
        find_open_error(&harness, SENDER),
        Some(OperationError::Refused(Refusal::Overloaded))
    );
    assert!(
        matches!(harness.operations.last(), Some((_, Operation::Put { put, .. })) if put.name == "last")
    );
}

/// Removes a circuit at its sender's only reachable home. Returns the sender's state once the
/// planners have listed it or not.
fn remove_circuit_at_one_home(is_listed: bool) -> Option<flatwire_model::FlowState> {
    let mut harness = Harness::start(build_dual_homed_grant());
    let flow = FlowId(3 << 51);
    assert!(flow.is_circuit());
    let grant = Arc::new(Grant { flow, name: "circuit".into(), ..build_dual_homed_grant() });
    let install = Instruction::Install { grant: grant.clone(), is_ingress_enabled: true };
    harness.broadcast_control(EdgeInput::Instruction(install));
    harness.clients[SENDER].core.attach_flow(0, "circuit".into());
    harness.run_ms(100);
    assert!(harness.clients[SENDER].core.get_flow_state(flow).is_some());
    harness.crash_relay(1);
    let grants = Vec::from_iter(is_listed.then_some(grant));
    harness.scripted_results =
        vec![OperationResult::Listed { grants, has_more: false, sole_homes: Default::default() }];
    harness.broadcast_control(EdgeInput::Instruction(Instruction::Remove(flow)));
    harness.run_ms(3_000);
    assert!(
        !harness.iter_events(SENDER).any(|event| matches!(event, EndpointEvent::Listed { .. }))
    );
    harness.clients[SENDER].core.get_flow_state(flow)
}

#[test]
fn sender_learns_of_a_deleted_circuit_while_one_home_is_down() {
    assert_eq!(remove_circuit_at_one_home(false), None);
}

#[test]
fn sender_keeps_an_open_circuit_that_its_only_reachable_home_has_removed() {
    assert_eq!(remove_circuit_at_one_home(true), Some(flatwire_model::FlowState::Down));
}

#[test]
fn refused_or_unanswered_close_leaves_the_sender_running() {
    for results in [vec![OperationResult::Refused(Refusal::Conflict)], Vec::new()] {
        let mut harness = Harness::start(build_single_homed_grant());
        harness.scripted_results = results;
        harness.clients[SENDER].core.close_flow(0, "trip".into());
        harness.run_ms(100);
        assert!(harness.send(SENDER, "trip").is_ok());
    }
}

#[test]
fn cancelled_request_is_not_repeated_after_the_opposite_request() {
    for is_close_cancelled in [true, false] {
        let mut harness = Harness::start(build_single_homed_grant());
        harness.operations.clear();
        let info = describe_grant(&build_network(), &harness.grant, |_| true);
        let submit_request = |core: &mut EndpointCore, is_close| match is_close {
            true => core.close_flow(0, info.name.clone()),
            false => core.open_flow(0, info.name.clone(), info.spec.clone()),
        };
        let core = &mut harness.clients[SENDER].core;
        let request = submit_request(core, is_close_cancelled);
        core.cancel_operation(request);
        submit_request(core, !is_close_cancelled);
        let result = match is_close_cancelled {
            true => OperationResult::Granted(FLOW),
            false => OperationResult::Closed { was_open: true },
        };
        harness.scripted_results = vec![result, OperationResult::StaleRevision(2)];
        harness.run_ms(200);
        let attempts = harness.operations.iter().map(|(_, operation)| match operation {
            Operation::Put { put, .. } => (put.change.get_spec().is_none(), put.expected),
            other => panic!("unexpected operation {other:?}"),
        });
        // The first attempt at the cancelled request is already on its way.
        let expected = [
            (is_close_cancelled, ExpectedRevision { revision: FLOW.0, cancels_puts: false }),
            (!is_close_cancelled, ExpectedRevision { revision: FLOW.0, cancels_puts: true }),
        ];
        assert_eq!(Vec::from_iter(attempts), expected);
    }
}

#[test]
fn concurrent_attaches_each_query_both_homes() {
    let mut harness = Harness::start(build_dual_homed_grant());
    let requests = [100, 120].map(|time_ms| {
        let core = &mut harness.clients[SENDER].core;
        let request = core.attach_flow(time_ms * NS_PER_MS, format!("unknown-{time_ms}"));
        harness.run_ms(20);
        request
    });
    harness.run_ms(100);
    for request in requests {
        let expected = EndpointEvent::Opened { request, result: Err(OperationError::NotFound) };
        assert!(harness.iter_events(SENDER).any(|event| *event == expected));
    }
}

#[test]
fn attach_does_not_wait_4_s_for_a_silent_home() {
    let grant = build_grant("dual_source", vec![("sink", vec![build_route(&[&[1, 2]])])]);
    let mut harness = Harness::start(grant);
    let attacher = harness.start_client(harness.grant.spec.source, false);
    harness.run_ms(10);
    harness.pause_relay(1, 10_000);
    for name in ["trip", "unknown"] {
        harness.clients[attacher].core.attach_flow(10_000_000, name.into());
    }
    harness.run_ms(100);
    harness.isolate_relay(1);
    harness.run_ms(899);
    let is_result = |event: &&EndpointEvent| matches!(event, EndpointEvent::Opened { .. });
    assert_eq!(harness.iter_events(attacher).filter(is_result).count(), 2);
}

#[test]
fn submitted_request_moves_to_the_other_home_once_its_own_is_cut_off() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.is_planner_silent = true;
    harness.operations.clear();
    harness.clients[SENDER].core.close_flow(0, "other".into());
    harness.run_ms(100);
    let home = harness.operations[0].0;
    harness.isolate_relay(home as u16);
    harness.run_ms(100);
    let relays = Vec::from_iter(harness.operations.iter().map(|(relay, _)| *relay));
    assert_eq!(relays, [home, 1 - home]);
}

#[test]
fn request_avoids_a_home_whose_only_neighbor_has_no_transit() {
    let mut harness = Harness::start(build_dual_homed_grant());
    let mut network = build_network();
    network.relays[1].transit = false;
    harness.relays[0].edge.handle_network(0, network.into());
    harness.set_down_links(&[(0, 2), (0, 3), (0, 4)]);
    harness.operations.clear();
    harness.clients[SENDER].core.list_flows(0);
    harness.run_ms(10);
    assert!(harness.operations.iter().all(|(relay, _)| *relay == 1));
}

#[test]
fn restarted_sender_regains_its_flow_after_1_s_without_a_planner() {
    for grant in [build_single_homed_grant(), build_dual_homed_grant()] {
        let mut harness = Harness::start(grant);
        harness.is_planner_silent = true;
        let sender = harness.start_sender();
        harness.run_ms(1_300);
        assert!(harness.send(sender, "trip").is_ok());
    }
}

#[test]
fn home_that_missed_a_close_grants_nothing_after_it_rejoins_the_other() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.queue_input(1, 0, RelayInput::Control(REMOVAL));
    harness.scripted_results = vec![OperationResult::Pending; 100];
    let sender = harness.start_sender();
    harness.run_ms(2_000);
    assert!(
        !harness.iter_events(sender).any(|event| matches!(event, EndpointEvent::Opened { .. }))
    );
}

#[test]
fn one_endpoint_has_at_most_4_lists_at_the_planner() {
    let mut harness = Harness::start(build_single_homed_grant());
    (harness.is_planner_silent, harness.operations) = (true, Vec::new());
    for _ in 0..100 {
        harness.clients[SENDER].core.list_flows(0);
    }
    harness.run_ms(200);
    assert_eq!(harness.operations.len(), 4);
}

#[test]
fn home_grants_a_flow_without_the_other_only_if_it_was_never_cut_off() {
    for was_cut_off in [false, true] {
        let mut harness = Harness::start(build_dual_homed_grant());
        if was_cut_off {
            harness.set_down_links(&[(0, 1), (0, 2), (0, 3), (0, 4)]);
        }
        harness.set_down_links(&[(0, 1), (1, 2), (1, 3), (1, 4)]);
        harness.crash_relay(1);
        harness.is_planner_silent = true;
        let sender = harness.start_sender();
        harness.run_ms(2_000);
        assert_eq!(harness.send(sender, "trip").is_ok(), !was_cut_off);
    }
}

/// Starts an open of a new flow, and returns its client. `inject_fault` precedes the leader's answer.
fn open_new_flow(harness: &mut Harness, inject_fault: fn(&mut Harness)) -> usize {
    harness.crash_client(SENDER);
    harness.broadcast_control(REMOVAL);
    harness.operations.clear();
    let sender = harness.start_sender();
    while !matches!(
        harness.operations.last(),
        Some((_, Operation::Put { put: FlowPut { change: FlowChange::Open(_), .. }, .. }))
    ) {
        harness.run_ms(1);
    }
    install_grant(harness, harness.grant.clone());
    inject_fault(harness);
    sender
}

fn install_grant(harness: &mut Harness, grant: Arc<Grant>) {
    let install = Instruction::Install { grant, is_ingress_enabled: true };
    harness.broadcast_control(EdgeInput::Instruction(install));
}

#[test]
fn failure_after_the_commit_of_a_new_flow_is_a_state_event() {
    let crash_other_home = |harness: &mut Harness| {
        harness.crash_relay(1 - harness.operations.last().unwrap().0);
    };
    for inject_fault in
        [crash_other_home, |harness: &mut Harness| harness.set_down_links(&[(0, 2)])]
    {
        let mut harness = Harness::start(build_dual_homed_grant());
        let sender = open_new_flow(&mut harness, inject_fault);
        harness.run_ms(5_000);
        assert!(harness.send(sender, "trip").is_ok());
        assert_eq!(harness.get_states(sender), [flatwire_model::FlowState::Degraded]);
        assert_eq!(harness.operations.len(), 1);
    }
}

#[test]
#[should_panic(expected = "known issue K9")]
fn open_of_a_new_flow_never_returns_a_degraded_one() {
    let mut harness = Harness::start(build_dual_homed_grant());
    let sender = open_new_flow(&mut harness, |harness| harness.set_down_links(&[(0, 2)]));
    harness.run_ms(5_000);
    let state = harness.iter_events(sender).find_map(|event| match event {
        EndpointEvent::Opened { result: Ok(info), .. } => Some(info.health.state),
        _ => None,
    });
    assert_ne!(state, Some(flatwire_model::FlowState::Degraded), "known issue K9");
}

#[test]
fn restarted_sender_regains_a_degraded_flow_without_a_repair() {
    let mut harness = Harness::start(build_single_homed_grant());
    harness.set_down_links(&[(0, 2)]);
    let sender = harness.start_sender();
    harness.run_ms(100);
    assert!(harness.send(sender, "trip").is_ok());
}

#[test]
fn client_that_reaches_one_home_opens_a_flow_with_one_request() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.crash_relay(1);
    let sender = open_new_flow(&mut harness, |_| ());
    harness.run_ms(3_000);
    assert!(harness.send(sender, "trip").is_ok());
    assert_eq!(harness.operations.len(), 1);
}

/// Returns whether home 0 grants a flow that was closed during its partition, while no planner
/// answers. If `restarts_other_home` is set, home 1 restarts before the partition ends.
fn is_closed_flow_granted(restarts_other_home: bool) -> bool {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.crash_client(SENDER);
    harness.set_down_links(&[(0, 1), (0, 2), (0, 3), (0, 4)]);
    harness.queue_input(1, 0, RelayInput::Control(REMOVAL));
    harness.run_ms(1_000);
    harness.is_planner_silent = true;
    if restarts_other_home {
        // `restart_relay` would also register the relay, which requires a planner.
        harness.relays[1].edge = Edge::new(0, RelayId(1), build_network().into());
    }
    harness.set_down_links(&[]);
    harness.run_ms(3_000);
    let sender = harness.start_sender();
    harness.run_ms(6_000);
    harness
        .iter_events(sender)
        .any(|event| matches!(event, EndpointEvent::Opened { result: Ok(_), .. }))
}

#[test]
fn home_that_missed_a_close_grants_nothing_after_the_other_home_restarts() {
    assert!(!is_closed_flow_granted(false), "the flow was granted without a restart of home 1");
    assert!(!is_closed_flow_granted(true));
}

#[test]
fn home_that_was_never_cut_off_grants_a_flow_after_the_other_home_restarts() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.crash_client(SENDER);
    harness.is_planner_silent = true;
    harness.relays[1].edge = Edge::new(0, RelayId(1), build_network().into());
    let sender = harness.start_sender();
    harness.run_ms(6_000);
    assert!(harness.send(sender, "trip").is_ok());
}

#[test]
fn close_that_waits_for_a_message_delays_no_close_of_another_flow() {
    let grant = build_grant("dual_source", vec![("sink", vec![build_route(&[&[0, 2]])])]);
    let mut harness = Harness::start(grant);
    let other = build_grant("dual_source", vec![("sink", vec![build_route(&[&[1, 2]])])]);
    let flow = FlowId(FLOW.0 + 1);
    install_grant(&mut harness, Grant { flow, name: "other".into(), ..other }.into());
    harness.clients[SENDER].core.attach_flow(0, "other".into());
    harness.run_ms(100);
    assert!(harness.clients[SENDER].core.get_flow_state(flow).is_some());
    harness.operations.clear();
    // The attach has moved the requests to home 1.
    harness.pause_relay(0, 300);
    harness.send(SENDER, "last").unwrap();
    let client = &mut harness.clients[SENDER];
    for name in ["trip", "other"] {
        client.core.close_flow(harness.now_ns - client.start_ns, name.into());
    }
    harness.run_ms(2);
    let names = harness.operations.iter().map(|(_, operation)| match operation {
        Operation::Put { put: FlowPut { name, change: FlowChange::Close(_), .. }, .. } => name,
        other => panic!("unexpected operation {other:?}"),
    });
    assert_eq!(Vec::from_iter(names), ["other"]);
}

#[test]
fn attach_at_a_rejoined_home_finds_the_flow_unless_the_other_home_has_removed_it() {
    for (is_closed, is_other_home_paused) in [(true, false), (false, false), (false, true)] {
        let mut harness = Harness::start(build_dual_homed_grant());
        harness.crash_client(SENDER);
        harness.is_planner_silent = true;
        harness.set_down_links(&[(0, 1), (0, 2), (0, 3), (0, 4)]);
        if is_closed {
            harness.queue_input(1, 0, RelayInput::Control(REMOVAL));
        }
        harness.run_ms(1_000);
        harness.set_down_links(&[]);
        harness.run_ms(3_000);
        if is_other_home_paused {
            harness.pause_relay(1, 10_000);
        }
        let attacher = harness.start_client(harness.grant.spec.source, false);
        harness.clients[attacher].core.attach_flow(0, "trip".into());
        harness.run_ms(100);
        if is_other_home_paused {
            harness.isolate_relay(1);
        }
        harness.run_ms(900);
        let error = harness.iter_events(attacher).find_map(|event| match event {
            EndpointEvent::Opened { result, .. } => Some(result.clone().err()),
            _ => None,
        });
        assert_eq!(
            error,
            Some(is_closed.then_some(OperationError::NotFound)),
            "{is_other_home_paused}"
        );
    }
}

#[test]
#[should_panic(expected = "known issue 1.2")]
fn attach_finds_no_closed_flow_at_a_home_that_missed_the_close() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.crash_client(SENDER);
    harness.set_down_links(&[(0, 1), (0, 2), (0, 3), (0, 4)]);
    harness.queue_input(1, 0, RelayInput::Control(REMOVAL));
    harness.run_ms(1_000);
    harness.crash_relay(1);
    let attacher = harness.start_client(harness.grant.spec.source, false);
    harness.clients[attacher].core.attach_flow(0, "trip".into());
    harness.run_ms(6_000);
    let is_grant =
        |event: &EndpointEvent| matches!(event, EndpointEvent::Opened { result: Ok(_), .. });
    assert!(!harness.iter_events(attacher).any(is_grant), "known issue 1.2");
}

/// The sender of a respecified circuit opens the successor through the same homes.
#[test]
fn sender_of_a_flow_is_present_for_the_circuit_with_its_name() {
    let mut harness = Harness::start(build_dual_homed_grant());
    for (flow, name, is_expected) in
        [(FlowId(3 << 51), "trip", true), (FlowId(FLOW.0 + 1), "other", false)]
    {
        let grant = Arc::new(Grant { flow, name: name.into(), ..build_dual_homed_grant() });
        let install = Instruction::Install { grant, is_ingress_enabled: true };
        harness.broadcast_control(EdgeInput::Instruction(install));
        harness.run_ms(10);
        let client = flatwire_control::messages::ClientKey::Sender(flow);
        assert_eq!(harness.relays[0].edge.get_presence(0, client).is_live(), is_expected, "{name}");
    }
}

#[test]
fn process_that_attaches_to_a_new_flow_keeps_it_although_a_route_fails_during_the_open() {
    for attach_delay_ms in [100, 3_200] {
        let mut harness = Harness::start(build_dual_homed_grant());
        open_new_flow(&mut harness, |harness| harness.set_down_links(&[(0, 2)]));
        harness.run_ms(attach_delay_ms);
        let attacher = harness.start_client(harness.grant.spec.source, false);
        harness.clients[attacher].core.attach_flow(0, "trip".into());
        harness.run_ms(4_000);
        assert!(harness.send(attacher, "trip").is_ok());
        assert_eq!(harness.operations.len(), 1, "only the open may reach the planners");
    }
}

/// A restore reopens an earlier generation of a name, and removes the later one.
#[test]
fn restored_flow_is_found_while_the_ingress_retains_a_later_generation() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.crash_client(SENDER);
    let (restored, later_flow) = (harness.grant.clone(), FlowId(FLOW.0 + 1));
    harness.broadcast_control(REMOVAL);
    install_grant(&mut harness, Grant { flow: later_flow, ..build_dual_homed_grant() }.into());
    install_grant(&mut harness, restored);
    harness.broadcast_control(EdgeInput::Instruction(Instruction::Remove(later_flow)));
    let attacher = harness.start_client(harness.grant.spec.source, false);
    harness.clients[attacher].core.attach_flow(0, "trip".into());
    harness.run_ms(300);
    assert_eq!(find_open_error(&harness, attacher), None);
    assert!(harness.send(attacher, "trip").is_ok());
}

#[test]
fn list_outlasts_the_timeout_of_its_client_while_pages_arrive() {
    let mut harness = Harness::start(build_single_homed_grant());
    let grants = vec![Arc::new(build_single_homed_grant())];
    harness.scripted_results = Vec::from_iter((0..4_000).map(|index| OperationResult::Listed {
        grants: grants.clone(),
        has_more: index > 0,
        sole_homes: Default::default(),
    }));
    harness.clients[SENDER].core.list_flows(0);
    harness.run_ms(16_000);
    assert!(!harness.scripted_results.is_empty());
    harness.run_ms(16_000);
    let flow_count = harness.iter_events(SENDER).find_map(|event| match event {
        EndpointEvent::Listed { result, .. } => Some(result.as_ref().map(Vec::len)),
        _ => None,
    });
    assert_eq!(flow_count, Some(Ok(4_000)));
}

#[test]
fn refusal_for_overload_ends_no_repetition_of_a_pending_open() {
    let mut harness = Harness::start(build_single_homed_grant());
    let spec = describe_grant(&build_network(), &harness.grant, |_| true).spec;
    harness.is_planner_silent = true;
    harness.clients[SENDER].core.reserve_flow(0, "repeated".into(), spec.clone());
    harness.run_ms(16_000);
    assert_eq!(find_open_error(&harness, SENDER), Some(OperationError::Pending));
    harness.is_planner_silent = false;
    harness.scripted_results =
        [Refusal::Conflict, Refusal::Overloaded].map(OperationResult::Refused).into();
    let now_ns = harness.now_ns - harness.clients[SENDER].start_ns;
    harness.clients[SENDER].core.reserve_flow(now_ns, "repeated".into(), spec);
    harness.run_ms(500);
    assert_eq!(harness.scripted_results, []);
}

#[test]
fn refusal_for_overload_does_not_keep_a_sender_from_its_installed_flow() {
    let mut harness = Harness::start(build_single_homed_grant());
    let info = describe_grant(&build_network(), &harness.grant, |_| true);
    harness.scripted_results = vec![OperationResult::Refused(Refusal::Overloaded)];
    let request = harness.clients[SENDER].core.reserve_flow(0, info.name, info.spec);
    harness.run_ms(100);
    assert_eq!(harness.scripted_results, []);
    assert!(harness.iter_events(SENDER).any(|event| {
        matches!(event, EndpointEvent::Opened { request: other, result: Ok(_) } if *other == request)
    }));
}
