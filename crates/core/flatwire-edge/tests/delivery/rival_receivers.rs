//! Several receivers of one endpoint under seeded random faults, with the real client library.
//!
//! The model of `receiver_session.rs` restates the client's rules. This test runs them, with leases and timers.

use std::collections::BTreeMap;

use flatwire_flow::{EndpointEvent, Outcome};
use flatwire_model::NS_PER_MS;
use rand::RngExt;

use crate::harness::*;

fn apply_random_fault(harness: &mut Harness) {
    let rng = &mut harness.rng;
    let (receiver, home_index) =
        (rng.random_range(1..harness.clients.len()), rng.random_range(0..2));
    let duration_ms = [20, 200, 1_000][rng.random_range(0..3)];
    match rng.random_range(0..14) {
        0 | 1 => {
            for delay_ms in harness.peer_delays_ms.as_flattened_mut() {
                *delay_ms = [None, Some(5), Some(5), Some(5), Some(600)][rng.random_range(0..5)];
            }
        }
        2 => (harness.peer_delays_ms[2][3], harness.peer_delays_ms[3][2]) = (None, None),
        3 => harness.set_down_links(&PARTITION_LINKS[..6 * home_index]),
        4 | 5 => harness.reconnect(receiver, home_index),
        6 => harness.disconnect(receiver, home_index),
        7 if harness.clients[receiver].resume_ns < harness.now_ns => {
            harness.pause_client(receiver, duration_ms)
        }
        8 => harness.hold_requests(home_index, duration_ms),
        9 => {
            harness.restart_relay(2 + home_index);
            (1..harness.clients.len()).for_each(|client| harness.disconnect(client, home_index));
        }
        10 => {
            let (delay_ms, loss_percent) =
                (rng.random_range(1..duration_ms), rng.random_range(0..50));
            harness.conditions[home_index][2 + home_index] =
                Condition { delay_ms, loss_percent, ..Condition::default() };
        }
        11 => harness.pause_relay(2 + home_index, duration_ms),
        _ => {
            let is_dual_homed = rng.random_bool(0.3);
            harness.has_wall_clock = rng.random();
            let successor = harness.start_receiver();
            if !is_dual_homed {
                harness.disconnect(successor, home_index);
            }
        }
    }
}

/// Returns the number of messages that were taken.
fn check_history(harness: &Harness, seed: u64) -> usize {
    let mut sequences = BTreeMap::new();
    for client in &harness.clients {
        let deliveries = client.deliveries.iter().map(|(_, delivery)| delivery.sequence);
        assert!(deliveries.is_sorted(), "seed {seed}: reordering");
        for (time_ns, delivery) in &client.deliveries {
            assert_eq!(
                sequences.insert(delivery.sequence, time_ns),
                None,
                "seed {seed}: duplicate"
            );
        }
    }
    for event in harness.iter_events(SENDER) {
        if let EndpointEvent::Outcome { sequence, outcome, .. } = event {
            let is_taken = sequences.contains_key(sequence);
            let wrong_outcome = if is_taken { Outcome::NotDelivered } else { Outcome::Confirmed };
            assert_ne!(*outcome, wrong_outcome, "seed {seed}");
        }
    }
    sequences.len()
}

/// `FLATWIRE_SEED_COUNT` sets the number of seeds.
#[test]
fn no_fault_duplicates_a_message_or_falsifies_an_outcome_among_rival_receivers() {
    let seed_count =
        std::env::var("FLATWIRE_SEED_COUNT").map_or(40, |count| count.parse().unwrap());
    let mut taken_count = 0;
    for seed in 0..seed_count {
        let mut grant = build_dual_homed_grant();
        grant.bound_ns = [40, 400, 2_000][seed as usize % 3] * NS_PER_MS;
        let mut harness = Harness::start_with_seed(grant, seed);
        harness.copy_condition = Condition { delay_ms: 2, jitter_ms: 4, ..Condition::default() };
        harness.run_ms(harness.grant.bound_ns / NS_PER_MS);
        for _ in 0..60 {
            apply_random_fault(&mut harness);
            for _ in 0..[1, 3, 40][harness.rng.random_range(0..3)] {
                _ = harness.send(SENDER, "trip");
                harness.run_ms(10);
            }
        }
        harness.run_ms(3_000);
        taken_count += check_history(&harness, seed);
    }
    println!("taken_count = {taken_count}");
    assert!(taken_count as u64 > 100 * seed_count, "the faults leave too little traffic to check");
}
