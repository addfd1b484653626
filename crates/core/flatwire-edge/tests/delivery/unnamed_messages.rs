//! The homes of a gRPC sender that names no receiver agree on one, or reject its messages.

use std::collections::BTreeSet;

use flatwire_flow::EndpointEvent;
use flatwire_flow::Outcome::{Confirmed, NotDelivered};
use flatwire_flow::api::Rejection;
use flatwire_model::FlowState;
use rand::RngExt;

use crate::harness::*;

/// Returns the harness and the index of its new sender.
fn start_with_unnamed_messages(seed: u64) -> (Harness, usize) {
    let mut harness = Harness::start_with_seed(build_dual_homed_grant(), seed);
    harness.has_naming_senders = false;
    harness.has_wall_clock = true;
    let sender = harness.start_sender();
    harness.run_ms(1_000);
    (harness, sender)
}

fn start_receiver_at(harness: &mut Harness, home_index: usize) -> usize {
    let receiver = harness.start_receiver();
    harness.disconnect(receiver, 1 - home_index);
    receiver
}

fn send_trips(harness: &mut Harness, sender: usize, count: usize) {
    for _ in 0..count {
        harness.send(sender, "trip").unwrap();
        harness.run_ms(10);
    }
}

/// Checks that no trip was taken twice and that every result is true. Returns the number taken.
fn check_results(harness: &Harness, sender: usize, label: &str) -> usize {
    let mut sequences = BTreeSet::new();
    for (_, delivery) in harness.clients.iter().flat_map(|client| &client.deliveries) {
        assert!(sequences.insert(delivery.sequence), "{label}: a trip was taken twice");
    }
    for event in harness.iter_events(sender) {
        match event {
            EndpointEvent::Outcome { sequence, outcome: Confirmed, .. } => {
                assert!(sequences.contains(sequence), "{label}: {event:?}")
            }
            EndpointEvent::Outcome { sequence, outcome: NotDelivered, .. }
            | EndpointEvent::Rejected { sequence, .. } => {
                assert!(!sequences.contains(sequence), "{label}: {event:?}")
            }
            _ => {}
        }
    }
    sequences.len()
}

#[test]
fn receiver_that_never_met_its_failed_home_gets_every_trip() {
    for has_naming_senders in [false, true] {
        let (mut harness, sender) = start_with_unnamed_messages(0);
        harness.has_naming_senders = has_naming_senders;
        harness.crash_relay(3);
        harness.isolate_relay(3);
        harness.start_receiver();
        harness.run_ms(1_000);
        send_trips(&mut harness, sender, 300);
        harness.run_until_outcomes();
        assert_eq!(harness.get_outcomes(sender), [Confirmed; 300]);
    }
}

#[test]
fn unconfirmed_receiver_gets_every_trip() {
    let (mut harness, sender) = start_with_unnamed_messages(0);
    harness.peer_delays_ms[2][3] = None;
    harness.crash_client(RECEIVER);
    start_receiver_at(&mut harness, 0);
    harness.run_ms(1_500);
    send_trips(&mut harness, sender, 10);
    harness.run_until_outcomes();
    assert_eq!(harness.get_outcomes(sender), [Confirmed; 10]);
    assert_eq!(harness.get_states(sender), [FlowState::Degraded]);
}

#[test]
fn partition_between_the_homes_of_both_endpoints_duplicates_no_trip() {
    let (mut harness, sender) = start_with_unnamed_messages(0);
    harness.set_down_links(&PARTITION_LINKS);
    harness.disconnect(RECEIVER, 1);
    start_receiver_at(&mut harness, 1);
    harness.run_ms(1_500);
    send_trips(&mut harness, sender, 10);
    harness.run_until_outcomes();
    assert_eq!(check_results(&harness, sender, "partition"), 10);
}

/// Sends 10 trips before and 10 after a restart of the receiver, while one home of each endpoint is down.
fn run_without_second_homes() -> (Harness, usize) {
    let (mut harness, sender) = start_with_unnamed_messages(0);
    [1, 3].into_iter().for_each(|relay| harness.crash_relay(relay));
    harness.set_down_links(&PARTITION_LINKS);
    harness.run_ms(1_000);
    send_trips(&mut harness, sender, 10);
    harness.start_receiver();
    harness.run_ms(1_000);
    send_trips(&mut harness, sender, 10);
    harness.run_until_outcomes();
    assert_eq!(harness.get_outcomes(sender)[..10], [Confirmed; 10]);
    (harness, sender)
}

#[test]
#[should_panic(expected = "known issue K2")]
fn restarted_receiver_is_served_while_one_home_of_each_endpoint_is_down() {
    let (harness, sender) = run_without_second_homes();
    assert_eq!(harness.get_outcomes(sender), [Confirmed; 20], "known issue K2");
}

#[test]
fn home_that_cannot_agree_with_the_other_rejects_the_trips_of_an_unconfirmed_receiver() {
    let (harness, sender) = run_without_second_homes();
    assert_eq!(harness.get_outcomes(sender), [Confirmed; 10]);
    assert_eq!(harness.get_rejections(sender), [Rejection::NoRoute; 10]);
    assert_eq!(harness.get_states(sender), [FlowState::Degraded]);
}

#[test]
fn restarted_home_keeps_the_restriction_that_its_previous_boot_granted() {
    let (mut harness, sender) = start_with_unnamed_messages(0);
    harness.isolate_relay(3);
    harness.disconnect(RECEIVER, 0);
    let successor = start_receiver_at(&mut harness, 0);
    harness.run_ms(1_500);
    (harness.peer_delays_ms[0][1], harness.peer_delays_ms[1][0]) = (None, None);
    harness.restart_relay(1);
    harness.set_down_links(&PARTITION_LINKS);
    send_trips(&mut harness, sender, 100);
    harness.run_until_outcomes();
    check_results(&harness, sender, "restart");
    assert!([RECEIVER, successor].iter().all(|&index| harness.get_payloads(index).len() > 20));
}

#[test]
fn lease_covers_no_trip_that_the_grantor_had_already_sent() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.has_naming_senders = false;
    let sender = harness.start_sender();
    (harness.peer_delays_ms[0][1], harness.peer_delays_ms[1][0]) = (None, None);
    // Relay 1 knows of no unconfirmed receiver, and sends on its route until it grants the lease.
    harness.peer_delays_ms[2][1] = None;
    harness.isolate_relay(3);
    harness.disconnect(RECEIVER, 0);
    let successor = start_receiver_at(&mut harness, 0);
    harness.run_ms(1_500);
    (harness.peer_delays_ms[0][1], harness.peer_delays_ms[1][0]) = (Some(1), Some(1));
    for _ in 0..20 {
        harness.send(sender, "trip").unwrap();
        harness.delay_requests(0, 25);
        harness.run_ms(25);
    }
    harness.run_until_outcomes();
    check_results(&harness, sender, "stall");
    assert!([RECEIVER, successor].iter().all(|&index| !harness.get_payloads(index).is_empty()));
}

#[test]
fn flow_is_degraded_until_the_restriction_of_a_silent_holder_ends() {
    let (mut harness, sender) = start_with_unnamed_messages(0);
    harness.isolate_relay(3);
    let receiver = start_receiver_at(&mut harness, 0);
    harness.run_ms(1_500);
    (harness.peer_delays_ms[0][1], harness.peer_delays_ms[1][0]) = (None, None);
    harness.reconnect(receiver, 1);
    harness.set_down_links(&[]);
    for _ in 0..1_000 {
        if harness.clients[sender].core.get_flow_state(FLOW) != Some(FlowState::Protected) {
            harness.run_ms(1);
        }
    }
    assert_eq!(harness.get_states(sender).last(), Some(&FlowState::Protected));
    harness.conditions[0][2].loss_percent = 100;
    send_trips(&mut harness, sender, 10);
    assert_eq!(harness.get_payloads(receiver).len(), 10);
}

#[test]
fn no_restart_or_loss_of_control_messages_duplicates_a_trip_or_falsifies_its_result() {
    check_random_faults(24, true);
    check_random_faults(24, false);
}

fn check_random_faults(seed_count: u64, has_naming_senders: bool) {
    let mut taken_count = 0;
    for seed in 0..seed_count {
        let (mut harness, sender) = start_with_unnamed_messages(seed);
        harness.has_naming_senders = has_naming_senders;
        harness.copy_condition = Condition { delay_ms: 2, jitter_ms: 4, ..Condition::default() };
        let mut receivers = vec![RECEIVER];
        for _ in 0..25 {
            let rng = &mut harness.rng;
            let (receiver, home_index) =
                (receivers[rng.random_range(0..receivers.len())], rng.random_range(0..2));
            match rng.random_range(0..8) {
                0 | 1 => {
                    for delay_ms in harness.peer_delays_ms.as_flattened_mut() {
                        *delay_ms =
                            [None, Some(5), Some(5), Some(5), Some(5), Some(300), Some(1_200)]
                                [rng.random_range(0..7)];
                    }
                    (harness.peer_delays_ms[2][3], harness.peer_delays_ms[3][2]) = (None, None);
                }
                2 => harness.set_down_links(&PARTITION_LINKS[..6 * home_index]),
                3 => harness.reconnect(receiver, home_index),
                4 => harness.disconnect(receiver, home_index),
                5 => harness.restart_relay(home_index),
                _ => {
                    receivers.iter().for_each(|&client| harness.disconnect(client, home_index));
                    receivers.push(start_receiver_at(&mut harness, home_index));
                }
            }
            let trip_count = [1, 5, 120][harness.rng.random_range(0..3)];
            send_trips(&mut harness, sender, trip_count);
        }
        harness.run_until_outcomes();
        taken_count += check_results(&harness, sender, &format!("seed {seed}"));
    }
    assert!(taken_count > 10_000, "taken_count = {taken_count}");
}
