//! Two flows that have one identifier.

use std::sync::Arc;

use flatwire_control::EdgeInput;
use flatwire_control::messages::Instruction;
use flatwire_flow::api::{IncomingFlow, Rejection, RelayEvent};
use flatwire_flow::{EndpointEvent, Outcome};
use flatwire_model::Grant;

use crate::harness::*;

fn build_other_grant() -> Grant {
    build_grant("source", vec![("dual_sink", vec![build_route(&[&[0, 2]])])])
}

/// Starts the single-homed flow, and installs another with its identifier on `relays`. Also returns
/// the other flow's receiver.
fn start_with_reused_identifier(relays: &[usize]) -> (Harness, usize) {
    let mut harness = Harness::start(build_single_homed_grant());
    let grant = Arc::new(build_other_grant());
    let receiver = harness.start_client(grant.spec.destinations[0], true);
    harness.listed_grants = Some(vec![grant.clone()]);
    for &relay in relays {
        let install = Instruction::Install { grant: grant.clone(), is_ingress_enabled: true };
        harness.queue_input(relay, 0, RelayInput::Control(EdgeInput::Instruction(install)));
    }
    harness.run_ms(100);
    (harness, receiver)
}

#[test]
fn egress_with_another_flow_of_that_identifier_delivers_nothing() {
    let (mut harness, other_receiver) = start_with_reused_identifier(&[2]);
    harness.send(SENDER, "trip").unwrap();
    harness.run_until_outcomes();
    assert!(harness.get_payloads(other_receiver).is_empty());
    assert_eq!(harness.get_outcomes(SENDER), [Outcome::Unconfirmed]);
}

#[test]
fn reuse_ends_the_earlier_sender_and_the_later_flow_reaches_its_own_destination() {
    let (mut harness, other_receiver) = start_with_reused_identifier(&[0, 2]);
    let ended = EndpointEvent::FlowEnded { flow: FLOW, reason: Rejection::NotOpen };
    assert!(harness.iter_events(SENDER).any(|event| *event == ended));
    harness.grant = Arc::new(build_other_grant());
    let sender = harness.start_sender();
    harness.run_ms(100);
    harness.send(sender, "trip").unwrap();
    harness.run_until_outcomes();
    assert_eq!(harness.get_payloads(other_receiver), ["trip"]);
    assert!(harness.get_payloads(RECEIVER).is_empty());
}

#[test]
fn sender_does_not_resume_on_another_flow_after_a_restart() {
    let mut harness = Harness::start(build_single_homed_grant());
    harness.grant = Arc::new(build_other_grant());
    harness.restart_relay(0);
    harness.restart_relay(2);
    harness.run_ms(100);
    assert_eq!(harness.send(SENDER, "trip"), Err(Rejection::NotOpen));
}

/// Makes the receiver's home `home_index` announce the flow under `name`.
fn announce_flow(harness: &mut Harness, home_index: usize, name: &str) {
    let info = IncomingFlow {
        flow: FLOW,
        name: name.into(),
        source: "dual_source".into(),
        class: harness.grant.spec.class,
        bound_ns: harness.grant.bound_ns,
    };
    let client = &mut harness.clients[RECEIVER];
    let now_ns = harness.now_ns - client.start_ns;
    client.core.handle_relay_event(now_ns, home_index, RelayEvent::IncomingFlow(info));
}

#[test]
fn home_that_announces_another_flow_does_not_silence_the_other_home() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.conditions[1][3].loss_percent = 100;
    announce_flow(&mut harness, 1, "earlier");
    harness.send(SENDER, "trip").unwrap();
    harness.run_until_outcomes();
    assert_eq!(harness.get_payloads(RECEIVER), ["trip"]);
}

#[test]
fn home_that_announces_another_flow_for_a_while_causes_no_duplicate() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.conditions[1][3].delay_ms = 20;
    harness.send(SENDER, "trip").unwrap();
    harness.run_ms(10);
    announce_flow(&mut harness, 1, "earlier");
    announce_flow(&mut harness, 1, "trip");
    harness.run_until_outcomes();
    assert_eq!(harness.get_payloads(RECEIVER), ["trip"]);
}
