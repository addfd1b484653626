//! Sessions that move to another client of their endpoint.

use flatwire_flow::Outcome::{Confirmed, NotDelivered, Unconfirmed};
use flatwire_flow::{EndpointEvent, SessionSnapshot};
use flatwire_model::{EndpointId, NS_PER_MS};
use rand::RngExt;

use crate::harness::*;

/// Starts a client of `endpoint` without sessions, which may list its homes in the other order.
fn start_successor(harness: &mut Harness, endpoint: EndpointId) -> usize {
    let successor = harness.start_client(endpoint, false);
    if harness.rng.random() {
        harness.clients[successor].homes.reverse();
    }
    successor
}

fn export_sessions(harness: &mut Harness, client: usize) -> SessionSnapshot {
    let client = &mut harness.clients[client];
    let snapshot = client.core.export_sessions(harness.now_ns - client.start_ns).unwrap();
    postcard::from_bytes(&postcard::to_vec(&snapshot).unwrap()).unwrap()
}

fn move_sessions(harness: &mut Harness, predecessor: usize, successor: usize, delay_ms: u64) {
    let snapshot = export_sessions(harness, predecessor);
    harness.run_ms(delay_ms);
    let client = &mut harness.clients[successor];
    client.core.resume_sessions(harness.now_ns - client.start_ns, snapshot, delay_ms * NS_PER_MS);
}

/// Returns a sender that is also its endpoint's receiver, like a gateway.
fn start_gateway_sender(harness: &mut Harness) -> usize {
    let sender = harness.start_client(harness.grant.spec.source, true);
    harness.clients[sender].core.attach_flow(0, harness.grant.name.clone());
    // A snapshot's instants precede its export, and a successor's clock starts at zero.
    harness.run_ms(1_000);
    sender
}

#[test]
fn moved_sessions_deliver_each_message_once_and_in_order() {
    for seed in 0..24 {
        let mut harness = Harness::start_with_seed(build_dual_homed_grant(), seed);
        // The slower route brings copies of messages that the predecessor has already taken.
        let slow_ingress = seed as usize % 2;
        harness.conditions[slow_ingress].fill(Condition {
            delay_ms: 5,
            jitter_ms: 15,
            ..Condition::default()
        });
        let endpoints = [harness.grant.spec.source, harness.grant.spec.destinations[0]];
        let mut clients = [vec![start_gateway_sender(&mut harness)], vec![RECEIVER]];
        let mut expected = Vec::new();
        let mut send_messages = |harness: &mut Harness, sender, count| {
            for _ in 0..count {
                harness.run_ms(11);
                expected.push(expected.len().to_string());
                harness.send(sender, expected.last().unwrap().clone()).unwrap();
            }
        };
        for side in [0, 1, 1, 0, 0, 1] {
            let predecessor = *clients[side].last().unwrap();
            let successor = start_successor(&mut harness, endpoints[side]);
            send_messages(&mut harness, *clients[0].last().unwrap(), 8);
            if harness.rng.random_ratio(1, 3) {
                harness.reconnect(predecessor, seed as usize / 2 % 2);
                send_messages(&mut harness, *clients[0].last().unwrap(), 2);
            }
            let [export_ms, delay_ms] = [0..8, 0..5].map(|range| harness.rng.random_range(range));
            harness.run_ms(export_ms);
            move_sessions(&mut harness, predecessor, successor, delay_ms);
            clients[side].push(successor);
            send_messages(&mut harness, *clients[0].last().unwrap(), 3);
            harness.crash_client(predecessor);
        }
        harness.run_until_outcomes();
        let payloads =
            Vec::from_iter(clients[1].iter().flat_map(|&client| harness.get_payloads(client)));
        assert_eq!(payloads, expected, "seed {seed}");
        let outcomes =
            Vec::from_iter(clients[0].iter().flat_map(|&client| harness.get_outcomes(client)));
        assert_eq!(outcomes, vec![Confirmed; expected.len()], "seed {seed}");
    }
}

#[test]
fn successor_learns_that_an_inherited_message_has_failed() {
    let mut harness = Harness::start(build_dual_homed_grant());
    let sender = start_gateway_sender(&mut harness);
    let source = harness.grant.spec.source;
    let successor = start_successor(&mut harness, source);
    harness.crash_client(RECEIVER);
    harness.run_ms(100);
    harness.send(sender, "accepted").unwrap();
    harness.run_ms(11);
    harness.send(sender, "unanswered").unwrap();
    move_sessions(&mut harness, sender, successor, 1);
    assert!(harness.send(sender, "after the export").is_err());
    harness.run_until_outcomes();
    assert_eq!(
        (harness.get_outcomes(sender), harness.get_outcomes(successor)),
        (vec![], vec![NotDelivered, Unconfirmed])
    );
}

#[test]
fn receiver_with_an_untaken_message_is_not_exported() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.run_ms(1_000);
    harness.clients[RECEIVER].is_taking = false;
    harness.send(SENDER, "waiting").unwrap();
    harness.run_ms(10);
    let client = &mut harness.clients[RECEIVER];
    assert!(client.core.export_sessions(harness.now_ns - client.start_ns).is_none());
    client.is_taking = true;
    harness.run_ms(1);
    assert_eq!(harness.get_payloads(RECEIVER), ["waiting"]);
}

#[test]
fn snapshot_that_is_resumed_after_a_takeover_is_fenced() {
    let mut harness = Harness::start(build_dual_homed_grant());
    let destination = harness.grant.spec.destinations[0];
    let successor = start_successor(&mut harness, destination);
    harness.run_ms(1_000);
    let snapshot = export_sessions(&mut harness, RECEIVER);
    harness.run_ms(50);
    let rival = harness.start_receiver();
    harness.run_ms(200);
    let client = &mut harness.clients[successor];
    client.core.resume_sessions(harness.now_ns - client.start_ns, snapshot, 250 * NS_PER_MS);
    harness.send(SENDER, "later").unwrap();
    harness.run_until_outcomes();
    assert!(harness.iter_events(successor).any(|event| *event == EndpointEvent::ReceiverFenced));
    assert_eq!(
        (harness.get_payloads(rival), harness.get_payloads(successor)),
        (vec!["later".into()], vec![])
    );
}
