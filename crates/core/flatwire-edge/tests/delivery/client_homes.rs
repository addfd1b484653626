//! A flow's state shows a sender or receiver that reaches only one of its two homes.

use flatwire_control::EdgeInput;
use flatwire_control::messages::Instruction;
use flatwire_model::{FlowId, FlowState, HealthLabel, Protection, RelayId};

use crate::harness::*;

fn get_label(harness: &Harness) -> HealthLabel {
    harness.clients[SENDER].core.get_flow_health(FLOW).unwrap().to_label()
}

fn has_sole_sender(harness: &Harness, relay: usize) -> bool {
    harness.relays[relay].differences.iter_sole_sender_flows().any(|flows| flows.contains(&FLOW.0))
}

/// Ends the connection of `client` to a home. With `is_silent`, the relay does not notice that.
fn cut_connection(harness: &mut Harness, client: usize, home_index: usize, is_silent: bool) {
    if is_silent {
        harness.clients[client].homes[home_index].1 = None;
    }
    harness.disconnect(client, home_index);
}

#[test]
fn home_reports_a_sender_that_lacks_the_other_until_it_returns() {
    for (is_silent, timeout_ms) in [(false, 700), (true, 2_000)] {
        let mut harness = Harness::start(build_dual_homed_grant());
        harness.run_ms(1_000);
        cut_connection(&mut harness, SENDER, 1, is_silent);
        harness.run_ms(timeout_ms);
        for _ in 0..50 {
            assert!(has_sole_sender(&harness, 0), "is_silent = {is_silent}");
            harness.run_ms(100);
        }
        assert_eq!(harness.relays[0].edge.get_status().degraded_flow_count, 1);
        harness.reconnect(SENDER, 1);
        harness.run_ms(400);
        assert!(harness.relays.iter().all(|relay| relay.differences.is_empty()));
    }
}

#[test]
fn sender_and_planners_learn_of_a_receiver_that_lacks_a_home() {
    for (is_silent, timeout_ms) in [(false, 700), (true, 2_000)] {
        let mut harness = Harness::start(build_dual_homed_grant());
        harness.run_ms(1_000);
        cut_connection(&mut harness, RECEIVER, 1, is_silent);
        harness.run_ms(timeout_ms);
        assert_eq!(get_label(&harness), HealthLabel::Degraded, "is_silent = {is_silent}");
        assert_eq!(
            harness.relays[3].differences.missing_receivers,
            harness.grant.spec.destinations
        );
        harness.run_ms(10_000);
        harness.reconnect(RECEIVER, 1);
        harness.run_ms(200);
        assert_eq!(harness.get_states(SENDER), [FlowState::Degraded, FlowState::Protected]);
        assert!(harness.relays.iter().all(|relay| relay.differences.is_empty()));
    }
}

#[test]
fn flow_is_down_while_its_receiver_lacks_the_only_home_in_service() {
    let mut unprotected = build_grant("source", vec![("dual_sink", vec![build_route(&[&[0, 3]])])]);
    unprotected.spec.protection = Protection::None;
    for grant in [unprotected, build_dual_homed_grant()] {
        for is_isolation_first in [false, true] {
            let mut harness = Harness::start(grant.clone());
            for isolates in [is_isolation_first, !is_isolation_first] {
                harness.run_ms(2_000);
                match isolates {
                    true => harness.isolate_relay(2),
                    false => cut_connection(&mut harness, RECEIVER, 1, true),
                }
            }
            harness.run_ms(2_000);
            assert_eq!(get_label(&harness), HealthLabel::Down);
            assert!(!harness.relays[3].differences.missing_receivers.is_empty());
        }
    }
}

#[test]
fn restarted_relays_learn_of_a_receiver_that_lacks_a_home() {
    for relay in 0..4 {
        let mut harness = Harness::start(build_dual_homed_grant());
        harness.disconnect(RECEIVER, 1);
        harness.run_ms(1_000);
        harness.broadcast_control(EdgeInput::StartingRelays([RelayId::from_index(relay)].into()));
        harness.restart_relay(relay);
        harness.disconnect(RECEIVER, 1);
        harness.run_ms(500);
        harness.broadcast_control(EdgeInput::StartingRelays([].into()));
        harness.run_ms(500);
        assert_eq!(get_label(&harness), HealthLabel::Degraded, "relay = {relay}");
    }
}

#[test]
fn lost_queries_are_repeated() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.run_ms(1_000);
    harness.peer_delays_ms[1][0] = None;
    harness.disconnect(SENDER, 1);
    harness.run_ms(3_000);
    harness.peer_delays_ms[1][0] = Some(5);
    harness.run_ms(1_700);
    assert!(has_sole_sender(&harness, 0));
}

#[test]
fn client_that_stalls_or_exits_at_both_homes_changes_no_state() {
    for (client, duration_ms) in
        [(SENDER, 1_100), (SENDER, 3_000), (RECEIVER, 1_100), (RECEIVER, 3_000)]
    {
        let mut harness = Harness::start(build_dual_homed_grant());
        harness.pause_client(client, duration_ms);
        for step in 0..600 {
            harness.run_ms(10);
            if step == 450 {
                harness.crash_client(client);
            }
            assert!(harness.relays.iter().all(|relay| relay.differences.is_empty()));
        }
    }
}

#[test]
fn online_flow_that_the_other_home_lacks_does_not_degrade_a_circuit_of_its_client() {
    let mut harness = Harness::start(build_dual_homed_grant());
    let mut circuit = build_dual_homed_grant();
    (circuit.flow, circuit.name) = (FlowId::FIRST_CIRCUIT, "circuit".into());
    let install = Instruction::Install { grant: circuit.clone().into(), is_ingress_enabled: true };
    harness.broadcast_control(EdgeInput::Instruction(install));
    harness.clients[SENDER].core.attach_flow(0, "circuit".into());
    harness.run_ms(1_000);
    // The restarted home gets only `harness.grant`.
    (harness.grant, harness.is_planner_silent) = (circuit.into(), true);
    harness.broadcast_control(EdgeInput::StartingRelays([RelayId(1)].into()));
    harness.restart_relay(1);
    harness.run_ms(500);
    harness.broadcast_control(EdgeInput::StartingRelays([].into()));
    harness.run_ms(3_000);
    let sole_flows = harness.relays[0].differences.iter_sole_sender_flows().flatten();
    assert_eq!(Vec::from_iter(sole_flows), [FLOW.0]);
    assert_eq!(harness.relays[0].edge.get_status().degraded_flow_count, 1);
}
