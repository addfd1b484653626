//! A sender's state, tokens and order of requests while its homes disagree or fail.

use std::sync::Arc;

use flatwire_control::EdgeInput;
use flatwire_control::messages::{Instruction, Operation};
use flatwire_flow::EndpointEvent;
use flatwire_flow::Outcome::{Confirmed, NotDelivered};
use flatwire_flow::api::Rejection;
use flatwire_model::{
    AdminState, FlowChange, FlowId, FlowPut, FlowState, Grant, NS_PER_S, Protection, RelayId,
};

use crate::harness::*;

const ISOLATING_LINKS: [(u16, u16); 4] = [(0, 1), (0, 2), (0, 3), (0, 4)];

fn create_install(grant: Grant) -> EdgeInput {
    EdgeInput::Instruction(Instruction::Install {
        grant: Arc::new(grant),
        is_ingress_enabled: true,
    })
}

fn attach_flow(harness: &mut Harness) {
    let client = &mut harness.clients[SENDER];
    client.core.attach_flow(harness.now_ns - client.start_ns, "trip".into());
}

#[test]
fn outdated_grant_of_an_isolated_home_does_not_make_a_repaired_flow_down() {
    let legs =
        vec![("local_sink", vec![build_route(&[&[0]])]), ("sink", vec![build_route(&[&[0, 2]])])];
    let mut grant = build_grant("dual_source", legs);
    grant.spec.protection = Protection::None;
    let mut harness = Harness::start(grant.clone());
    harness.set_down_links(&ISOLATING_LINKS[1..]);
    (grant.version, grant.legs[1].routes[0]) = (2, build_route(&[&[1, 2]]));
    harness.queue_input(1, 10, RelayInput::Control(create_install(grant)));
    harness.run_ms(100);
    assert_eq!(harness.get_states(SENDER), [FlowState::Down, FlowState::Protected]);
}

#[test]
fn flow_is_down_if_each_home_counts_only_on_the_route_of_the_other() {
    let legs = vec![
        ("local_sink", vec![build_route(&[&[0]]), build_route(&[&[1, 0]])]),
        ("dual_sink", vec![build_route(&[&[0, 2]]), build_route(&[&[1, 3]])]),
    ];
    let mut harness = Harness::start(build_grant("dual_source", legs));
    for (home, egress) in [(0, 2), (1, 3)] {
        let down_links = [find_direction(home, egress).to_link()].into();
        harness.queue_input(
            home.into(),
            0,
            RelayInput::Control(EdgeInput::LinkState { down_links }),
        );
    }
    harness.run_ms(10);
    assert_eq!(harness.get_states(SENDER).last(), Some(&FlowState::Down));
}

#[test]
fn attach_during_an_outage_does_not_fence_the_successor() {
    let mut harness = Harness::start(build_single_homed_grant());
    harness.disconnect(SENDER, 0);
    attach_flow(&mut harness);
    let successor = harness.start_sender();
    harness.run_ms(500);
    harness.reconnect(SENDER, 0);
    harness.run_ms(500);
    assert_eq!(harness.send(SENDER, "old"), Err(Rejection::Fenced));
    harness.send(successor, "new").unwrap();
    attach_flow(&mut harness);
    harness.run_ms(500);
    harness.send(SENDER, "attached again").unwrap();
}

#[test]
fn sender_at_one_home_starts_at_once_on_the_next_flow_of_its_name() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.run_ms(2 * BOUND_MS);
    harness.crash_relay(1);
    let flow = FlowId(3 << 51);
    harness.broadcast_control(create_install(Grant { flow, ..build_dual_homed_grant() }));
    attach_flow(&mut harness);
    harness.run_ms(2);
    assert!(harness.clients[SENDER].core.get_flow_state(flow).is_some());
}

#[test]
fn messages_that_a_relay_rejects_before_its_policer_cost_no_tokens() {
    let mut grant = build_single_homed_grant();
    grant.spec.message_interval_ns = 60 * NS_PER_S;
    let mut harness = Harness::start(grant);
    harness.pause_relay(0, 2 * BOUND_MS);
    for _ in 0..2 {
        (0..4).for_each(|_| _ = harness.send(SENDER, "trip").unwrap());
        harness.run_until_outcomes();
    }
    assert_eq!(harness.get_rejections(SENDER), [Rejection::Expired; 4]);
    assert_eq!(harness.get_outcomes(SENDER), [Confirmed; 4]);
    assert_eq!(harness.send(SENDER, "excess"), Err(Rejection::RateExceeded));
}

#[test]
fn close_waits_for_a_message_on_its_way_to_the_other_home() {
    for (pause_ms, expected_hold_ms) in [(20, 20), (300, BOUND_MS)] {
        let grant = build_grant("dual_source", vec![("sink", vec![build_route(&[&[0, 2]])])]);
        // The open is answered by relay 1, which therefore gets the close.
        let mut harness = Harness::start(grant);
        harness.operations.clear();
        harness.pause_relay(0, pause_ms);
        harness.send(SENDER, "last").unwrap();
        let client = &mut harness.clients[SENDER];
        client.core.close_flow(harness.now_ns - client.start_ns, "trip".into());
        harness.run_ms(expected_hold_ms - 1);
        assert_eq!(harness.operations, []);
        harness.run_ms(2);
        assert!(matches!(
            harness.operations[..],
            [(1, Operation::Put { put: FlowPut { change: FlowChange::Close(_), .. }, .. })]
        ));
    }
}

#[test]
fn removal_at_the_first_home_is_reported_only_if_the_close_fails() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.is_planner_silent = true;
    let client = &mut harness.clients[SENDER];
    client.core.close_flow(harness.now_ns - client.start_ns, "trip".into());
    let removal = EdgeInput::Instruction(Instruction::Remove(FLOW));
    harness.queue_input(0, 10, RelayInput::Control(removal));
    harness.run_ms(100);
    assert_eq!(harness.get_states(SENDER), []);
    harness.run_ms(30_000);
    assert_eq!(harness.get_states(SENDER), [FlowState::Degraded]);
}

/// Returns whether a sender opens a degraded flow within 200 ms, `delay_ms` after one of its
/// egresses has restarted without a planner.
fn opens_beside_starting_egress(delay_ms: u64) -> bool {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.broadcast_control(EdgeInput::StartingRelays([RelayId(2)].into()));
    harness.run_ms(delay_ms);
    let sender = harness.start_sender();
    harness.run_ms(200);
    let is_open = harness.send(sender, "trip").is_ok();
    harness.run_ms(1_000);
    assert_eq!(harness.get_states(sender), [FlowState::Degraded]);
    is_open
}

#[test]
fn new_sender_does_not_wait_for_an_egress_that_fails_to_start() {
    assert!(opens_beside_starting_egress(2_000));
}

#[test]
fn new_sender_does_not_wait_for_an_egress_that_has_just_restarted() {
    assert!(opens_beside_starting_egress(0));
}

#[test]
fn new_sender_waits_for_an_egress_that_starts_together_with_its_flow() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.broadcast_control(EdgeInput::StartingRelays([RelayId(2)].into()));
    harness.broadcast_control(create_install(build_dual_homed_grant()));
    let sender = harness.start_sender();
    harness.run_ms(300);
    harness.restart_relay(2);
    harness.broadcast_control(EdgeInput::StartingRelays([].into()));
    harness.run_ms(100);
    assert!(harness.send(sender, "trip").is_ok());
    assert_eq!(harness.get_states(sender), []);
}

#[test]
fn sender_that_attached_before_its_second_home_was_added_requests_the_move_back() {
    let mut grant = build_grant("source", vec![("sink", vec![build_route(&[&[0, 2]])])]);
    grant.spec.protection = Protection::None;
    let (mut harness, mut network) = (Harness::start(grant.clone()), build_network());
    network.endpoints[grant.spec.source.to_index()].home_relays.push(RelayId(1));
    for relay in &mut harness.relays {
        relay.edge.handle_network(harness.now_ns + relay.offset_ns, network.clone().into());
    }
    (grant.version, grant.legs[0].routes[0]) = (2, build_route(&[&[1, 2]]));
    harness.broadcast_control(create_install(grant));
    harness.run_ms(1_000);
    assert!(matches!(harness.operations.last(), Some((0, Operation::MoveFlow { .. }))));
}

#[test]
fn fence_of_an_earlier_session_of_the_same_client_does_not_end_the_later_one() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.clients[SENDER].unread_home_index = Some(0);
    harness.run_ms(1_500);
    for _ in 0..2 {
        harness.clients[SENDER].core.release_flow(0, FLOW);
        attach_flow(&mut harness);
        // Each call advances one tick, and the claim follows the reply to the attach.
        (0..5).for_each(|_| harness.hold_requests(0, 300));
        harness.run_ms(250);
    }
    harness.clients[SENDER].unread_home_index = None;
    harness.run_ms(500);
    harness.send(SENDER, "trip").unwrap();
}

#[test]
fn flow_whose_homes_each_serve_one_destination_is_not_down() {
    let remote_routes = vec![build_route(&[&[0, 2]]), build_route(&[&[1, 2]])];
    let legs = vec![("sink", remote_routes), ("local_sink", vec![build_route(&[&[0]])])];
    let mut harness = Harness::start(build_grant("dual_source", legs));
    harness.isolate_relay(0);
    harness.run_ms(100);
    assert_eq!(harness.clients[SENDER].core.get_flow_state(FLOW), Some(FlowState::Degraded));
}

/// Cuts home 0 off with one of three planners.
fn start_with_minority_home() -> Harness {
    let mut harness = Harness::start(build_dual_homed_grant());
    let mut network = build_network();
    for relay in [2, 3] {
        network.add_planner(&format!("p{relay}"), RelayId(relay)).unwrap();
    }
    let Relay { edge, offset_ns, .. } = &mut harness.relays[0];
    edge.handle_network(harness.now_ns + *offset_ns, Arc::new(network));
    harness.set_down_links(&PARTITION_LINKS);
    harness.operations.clear();
    harness
}

#[test]
fn open_leaves_a_home_that_is_cut_off_with_a_minority_of_planners() {
    let mut harness = start_with_minority_home();
    harness.start_sender();
    harness.run_ms(100);
    assert!(matches!(
        harness.operations[..],
        [(1, Operation::Put { put: FlowPut { change: FlowChange::Open(_), .. }, .. })]
    ));
}

#[test]
fn open_is_submitted_unless_a_majority_of_the_present_planners_is_out_of_reach() {
    // A planner that is listed as active may not be a voter yet.
    for (added_count, state) in [(2, AdminState::Removed), (1, AdminState::Active)] {
        let mut harness = Harness::start(build_dual_homed_grant());
        let mut network = build_network();
        for (index, relay) in [3, 2, 2, 0].into_iter().take(2 + added_count).enumerate() {
            network.add_planner(&format!("p{index}"), RelayId(relay)).unwrap();
        }
        network.planners[3..].iter_mut().for_each(|planner| planner.state = state);
        let Relay { edge, offset_ns, .. } = &mut harness.relays[1];
        edge.handle_network(harness.now_ns + *offset_ns, Arc::new(network));
        harness.set_down_links(&PARTITION_LINKS);
        harness.operations.clear();
        harness.start_sender();
        harness.run_ms(100);
        assert!(
            matches!(
                harness.operations[..],
                [(1, Operation::Put { put: FlowPut { change: FlowChange::Open(_), .. }, .. })]
            ),
            "{state:?}"
        );
    }
}

#[test]
fn close_and_list_leave_a_home_that_is_cut_off_with_a_minority_of_planners() {
    for is_close in [true, false] {
        let mut harness = start_with_minority_home();
        harness.is_planner_silent = true;
        let client = harness.start_client(harness.grant.spec.source, false);
        let core = &mut harness.clients[client].core;
        let _ = if is_close { core.close_flow(0, "trip".into()) } else { core.list_flows(0) };
        harness.run_ms(100);
        assert!(matches!(harness.operations[..], [(1, _)]), "{:?}", harness.operations);
    }
}

#[test]
fn reopened_name_waits_for_the_messages_of_its_closed_generation() {
    let mut grant = Grant { bound_ns: NS_PER_S, ..build_single_homed_grant() };
    grant.spec.deadline_ns = NS_PER_S;
    let mut harness = Harness::start(grant.clone());
    harness.run_ms(1_500);
    [2, 4].into_iter().for_each(|relay| harness.conditions[0][relay].delay_ms = 500);
    harness.send(SENDER, "earlier").unwrap();
    harness.run_ms(10);
    grant.flow = FlowId(FLOW.0 + 1);
    let (flow, grant) = (grant.flow, Arc::new(grant));
    for instruction in
        [Instruction::Remove(FLOW), Instruction::Install { grant, is_ingress_enabled: true }]
    {
        harness.broadcast_control(EdgeInput::Instruction(instruction));
    }
    harness.run_ms(10);
    harness.clients[SENDER].core.attach_flow(0, "trip".into());
    harness.run_ms(400);
    assert_eq!(harness.clients[SENDER].core.get_flow_state(flow), None);
    harness.run_ms(700);
    assert_eq!(harness.get_payloads(RECEIVER), ["earlier"]);
    assert_eq!(harness.clients[SENDER].core.get_flow_state(flow), Some(FlowState::Protected));
}

#[test]
fn name_that_is_reopened_at_the_other_home_keeps_the_order_of_messages() {
    let mut grant = build_grant("dual_source", vec![("sink", vec![build_route(&[&[0, 2]])])]);
    (grant.bound_ns, grant.spec.deadline_ns) = (NS_PER_S, NS_PER_S);
    grant.spec.protection = Protection::None;
    let mut harness = Harness::start(grant.clone());
    harness.run_ms(1_500);
    harness.conditions[0][2].delay_ms = 500;
    harness.send(SENDER, "earlier").unwrap();
    harness.run_ms(10);
    let flow = FlowId(FLOW.0 + 1);
    (grant.flow, grant.legs[0].routes[0]) = (flow, build_route(&[&[1, 2]]));
    let install = Instruction::Install { grant: grant.into(), is_ingress_enabled: true };
    for instruction in [Instruction::Remove(FLOW), install] {
        harness.broadcast_control(EdgeInput::Instruction(instruction));
    }
    let sender = harness.start_client(harness.grant.spec.source, false);
    harness.disconnect(sender, 0);
    harness.clients[sender].core.attach_flow(0, "trip".into());
    for _ in 0..300 {
        harness.run_ms(10);
        let Client { core, start_ns, .. } = &mut harness.clients[sender];
        if core.send(harness.now_ns - *start_ns, flow, "later".into()).is_ok() {
            break;
        }
    }
    harness.run_ms(1_000);
    let payloads = harness.get_payloads(RECEIVER);
    assert_eq!(payloads, ["earlier", "later"]);
}

#[test]
fn excluded_destination_gets_no_record_or_copy_and_the_other_gets_every_message() {
    let legs = vec![
        ("sink", vec![build_route(&[&[0, 2]]), build_route(&[&[0, 4, 2]])]),
        ("dual_sink", vec![build_route(&[&[0, 3]]), build_route(&[&[0, 2]])]),
    ];
    let mut harness = Harness::start(build_grant("source", legs));
    let other_receiver = RECEIVER + 1;
    harness.send(SENDER, "to both").unwrap();
    harness.run_ms(200);
    harness.clients[SENDER].core.restrict_destinations("trip".into(), vec!["sink".into()]);
    let sequence = harness.send(SENDER, "to one").unwrap();
    harness.run_ms(200);
    assert_eq!(harness.get_payloads(RECEIVER), ["to both", "to one"]);
    assert_eq!(harness.get_payloads(other_receiver), ["to both"]);
    for (leg_index, outcome) in [(0, Confirmed), (1, NotDelivered)] {
        let expected = EndpointEvent::Outcome { flow: FLOW, sequence, leg_index, outcome };
        assert!(harness.iter_events(SENDER).any(|event| *event == expected), "{expected:?}");
    }
}
