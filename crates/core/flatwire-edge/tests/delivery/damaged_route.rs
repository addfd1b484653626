//! A damaged route never makes an outcome worse than its absence would.

use flatwire_control::EdgeInput;
use flatwire_flow::Outcome::{self, Confirmed};
use flatwire_model::{Grant, NS_PER_MS};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::*;

const MESSAGE_COUNT: u8 = 12;

/// Sends messages beside a route and spare copies with random delays and age errors, of which
/// `loss_percent` are lost. The healthy route and the application's stalls depend only on `seed`.
fn run_history(seed: u64, loss_percent: u32, states_age_excess: bool) -> Vec<Outcome> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let grant = if rng.random() { build_dual_homed_grant() } else { build_single_homed_grant() };
    let mut harness = Harness::start_with_seed(grant, seed);
    harness.states_age_excess = states_age_excess;
    let healthy = Condition { delay_ms: rng.random_range(1..BOUND_MS - 3), ..Condition::default() };
    harness.conditions = [[healthy; RELAY_COUNT]; RELAY_COUNT];
    for index in 0..MESSAGE_COUNT {
        [harness.conditions[0][2], harness.copy_condition] = [(); 2].map(|()| Condition {
            delay_ms: rng.random_range(0..10),
            jitter_ms: rng.random_range(0..3),
            age_error_ms: rng.random_range(ADMITTED_AGE_ERROR_MS + 1..BOUND_MS + 5),
            loss_percent: if rng.random_bool(0.3) { 100 } else { loss_percent },
        });
        harness.send(SENDER, vec![index; rng.random_range(1..600)]).unwrap();
        for _ in 0..2 {
            harness.clients[RECEIVER].is_taking = rng.random_bool(0.6);
            harness.run_ms(rng.random_range(5..8));
        }
    }
    harness.clients[RECEIVER].is_taking = true;
    harness.run_until_outcomes();
    let indices = harness.get_payloads(RECEIVER).into_iter().map(|payload| payload[0]);
    assert!(indices.is_sorted_by(|a, b| a < b), "seed = {seed}");
    harness.get_outcomes(SENDER)
}

#[test]
fn message_that_is_confirmed_without_a_damaged_route_is_confirmed_with_it() {
    let mut confirmed_count = 0;
    for seed in 0..150 {
        let absent = run_history(seed, 100, false);
        let damaged =
            [false, true].map(|states_age_excess| run_history(seed, 10, states_age_excess));
        for index in (0..MESSAGE_COUNT.into()).filter(|&index| absent[index] == Confirmed) {
            let outcomes = damaged.each_ref().map(|outcomes| outcomes[index]);
            assert_eq!(outcomes, [Confirmed; 2], "seed = {seed}, index = {index}");
            confirmed_count += 1;
        }
    }
    assert!(confirmed_count > 1_500, "confirmed_count = {confirmed_count}");
}

#[test]
fn stream_with_only_imprecise_ages_continues_after_a_lost_message() {
    // With the larger error, message 2 looks expired while a healthy route could still bring message 1.
    for (age_error_ms, next_index) in [(7, 2), (9, 3)] {
        let mut harness = Harness::start(build_dual_homed_grant());
        for index in 0..MESSAGE_COUNT {
            let loss_percent = if index == 1 { 100 } else { 0 };
            let condition = Condition { delay_ms: 1, jitter_ms: 0, age_error_ms, loss_percent };
            harness.conditions = [[condition; RELAY_COUNT]; RELAY_COUNT];
            harness.send(SENDER, vec![index]).unwrap();
            harness.run_ms(11);
        }
        harness.run_until_outcomes();
        let expected = Vec::from_iter([0].into_iter().chain(next_index..MESSAGE_COUNT));
        assert_eq!(harness.get_payloads(RECEIVER).concat(), expected);
    }
}

/// Loses one message on all routes, and sends a second after `gap_ms` with the given age error.
fn send_after_lost_message(grant: Grant, gap_ms: u64, age_error_ms: u64) -> Harness {
    let mut harness = Harness::start(grant);
    for (payload, loss_percent) in [("lost", 100), ("owed", 0)] {
        let condition = Condition { delay_ms: 1, jitter_ms: 0, age_error_ms, loss_percent };
        harness.conditions = [[condition; RELAY_COUNT]; RELAY_COUNT];
        harness.send(SENDER, payload).unwrap();
        harness.run_ms(gap_ms);
    }
    harness.run_until_outcomes();
    harness
}

#[test]
fn message_waits_for_a_lost_one_only_until_that_has_expired() {
    for grant in [build_single_homed_grant(), build_dual_homed_grant()] {
        let harness = send_after_lost_message(grant, 20, 0);
        assert_eq!(harness.get_payloads(RECEIVER), ["owed"]);
        // The header rounds the gap of 20 ms down to 16 ms.
        let age_ms = harness.clients[RECEIVER].deliveries[0].1.age_ns / NS_PER_MS;
        assert!((BOUND_MS - 20..=BOUND_MS - 16).contains(&age_ms), "age_ms = {age_ms}");
    }
}

#[test]
fn imprecise_message_is_delivered_once_its_lost_predecessor_has_certainly_expired() {
    let harness = send_after_lost_message(build_dual_homed_grant(), 20, 10);
    assert_eq!(harness.get_payloads(RECEIVER), ["owed"]);
}

#[test]
fn imprecise_message_on_the_only_path_is_delivered_after_a_lost_one() {
    let grant = build_grant("source", vec![("sink", vec![build_route(&[&[0, 2]])])]);
    assert_eq!(send_after_lost_message(grant, 2, 20).get_payloads(RECEIVER), ["owed"]);
}

#[test]
fn outdated_link_state_makes_no_imprecise_copy_final() {
    let mut harness = Harness::start(build_dual_homed_grant());
    let mut down_links =
        [(0, 2), (0, 3), (1, 3), (2, 3), (4, 3)].map(|(a, b)| find_direction(a, b).to_link());
    down_links.sort();
    let down_links = down_links.into();
    harness.queue_input(3, 0, RelayInput::Control(EdgeInput::LinkState { down_links }));
    harness.conditions[0][2].delay_ms = 20;
    harness.conditions[1][3].age_error_ms = BOUND_MS - 6;
    harness.clients[RECEIVER].is_taking = false;
    harness.send(SENDER, "trip").unwrap();
    harness.run_ms(10);
    harness.clients[RECEIVER].is_taking = true;
    harness.run_until_outcomes();
    assert_eq!(harness.get_outcomes(SENDER), [Confirmed]);
}

#[test]
fn imprecise_messages_are_delivered_after_each_of_two_gaps() {
    let mut harness = Harness::start(build_dual_homed_grant());
    for index in 0..6 {
        let loss_percent = if [1, 3].contains(&index) { 100 } else { 0 };
        let condition = Condition { delay_ms: 1, jitter_ms: 0, age_error_ms: 6, loss_percent };
        harness.conditions = [[condition; RELAY_COUNT]; RELAY_COUNT];
        harness.send(SENDER, vec![index]).unwrap();
        harness.run_ms(11);
    }
    harness.run_until_outcomes();
    assert_eq!(harness.get_payloads(RECEIVER).concat(), [0, 2, 4, 5]);
}

#[test]
fn provisional_copy_without_time_to_forward_it_yields_to_the_healthy_route() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.conditions[0][2].delay_ms = 20;
    harness.conditions[1][3].age_error_ms = BOUND_MS - 4;
    harness.clients[RECEIVER].is_forwarding = true;
    harness.clients[RECEIVER].timer_delay_ns = 3 * NS_PER_MS;
    harness.send(SENDER, "trip").unwrap();
    harness.run_until_outcomes();
    assert_eq!(harness.clients[RECEIVER].deliveries[0].1.age_ns / NS_PER_MS, 20);
}

#[test]
fn application_that_forwards_gets_a_provisional_copy_only_while_the_egress_allowance_is_left() {
    let remaining_us = [BOUND_MS - 4, BOUND_MS - 3].map(|age_error_ms| {
        let mut harness = Harness::start(build_dual_homed_grant());
        let condition = Condition { delay_ms: 1, age_error_ms, ..Condition::default() };
        harness.conditions = [[condition; RELAY_COUNT]; RELAY_COUNT];
        harness.clients[RECEIVER].is_forwarding = true;
        harness.send(SENDER, "trip").unwrap();
        harness.run_until_outcomes();
        let deliveries = &harness.clients[RECEIVER].deliveries;
        deliveries.first().map(|(_, delivery)| (BOUND_MS * NS_PER_MS - delivery.age_ns) / 1_000)
    });
    assert!(matches!(remaining_us, [Some(2_000..3_000), None]), "{remaining_us:?}");
}

#[test]
fn application_that_forwards_nothing_takes_a_provisional_copy_until_it_expires() {
    let mut harness = Harness::start(build_dual_homed_grant());
    let condition =
        Condition { delay_ms: 1, jitter_ms: 0, age_error_ms: BOUND_MS - 3, loss_percent: 0 };
    harness.conditions = [[condition; RELAY_COUNT]; RELAY_COUNT];
    harness.send(SENDER, "trip").unwrap();
    harness.run_until_outcomes();
    assert_eq!(harness.get_outcomes(SENDER), [Confirmed]);
    assert!(harness.clients[RECEIVER].deliveries[0].1.age_ns > (BOUND_MS - 2) * NS_PER_MS);
}

#[test]
fn slow_copy_with_a_small_excess_is_delivered_after_a_lost_message() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.states_age_excess = true;
    for (payload, loss_percent) in [("lost", 100), ("slow", 0)] {
        let age_error_ms = ADMITTED_AGE_ERROR_MS + 3;
        let condition = Condition { delay_ms: 20, jitter_ms: 0, age_error_ms, loss_percent };
        harness.conditions = [[condition; RELAY_COUNT]; RELAY_COUNT];
        harness.send(SENDER, payload).unwrap();
        harness.run_ms(17);
    }
    harness.run_until_outcomes();
    assert_eq!(harness.get_payloads(RECEIVER), ["slow"]);
}
