//! Seeded sequences of clock pauses and stalls, on links whose reverse direction hides no error.

use flatwire_model::Schedule;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::{Harness, MS, create_line};

/// Sends a record along the line in each millisecond in which its first relay runs.
fn send_records(harness: &mut Harness, duration_ms: u64) {
    let route = Vec::from_iter(0..harness.nodes.len());
    for _ in 0..duration_ms {
        let time_ms = harness.now_ns / MS;
        if harness.nodes[0].paused_until_ns <= harness.now_ns {
            harness.send_record(&route, 4 * MS, time_ms, 30 + (time_ms * 37 % 270) as usize);
        }
        harness.run_for(MS);
    }
}

/// Runs up to three pauses. Returns the most by which an age is too low: of all records, and of those
/// sent 50 ms or more after the last pause.
fn measure_understatements_ns(seed: u64) -> [u64; 2] {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let relay_count = rng.random_range(2..4usize);
    let latency_ns = [1, 5, 14, 20][rng.random_range(0..4)] * MS;
    let least_ns = if rng.random_bool(0.5) { latency_ns } else { 0 };
    let mut network = create_line(relay_count, Schedule::default(), 100_000_000);
    for link in &mut network.links {
        (link.min_latency_ns, link.latency_ns) = (least_ns, latency_ns);
    }
    let mut harness = Harness::new(network);
    harness.verifies_ages = false;
    if least_ns == 0 && rng.random_bool(0.5) {
        for relay in 1..relay_count {
            harness.get_channel(relay, relay - 1).extra_latency_ns = -(latency_ns as i64);
        }
    }
    let cell_budget = rng.random_bool(0.7).then_some(34);
    for node in &mut harness.nodes {
        (node.drift_ppm, node.cell_budget) = (rng.random_range(-100..=100), cell_budget);
    }
    harness.run_for(600 * MS);
    send_records(&mut harness, 50);
    for _ in 0..rng.random_range(1..=3i64) {
        let (relay, pause_ms) = (rng.random_range(0..relay_count), rng.random_range(1..70u64));
        let stall_ms = if rng.random_bool(0.3) { rng.random_range(0..50u64) } else { 0 };
        harness.pause_with_clock(relay, pause_ms * MS);
        harness.nodes[relay].paused_until_ns += stall_ms * MS;
        send_records(&mut harness, pause_ms + stall_ms + rng.random_range(1..40u64));
    }
    let end_ms = harness.now_ns / MS;
    send_records(&mut harness, 600);
    [0, end_ms + 50].map(|start_ms| {
        let deliveries = harness.nodes[relay_count - 1].deliveries.iter();
        (deliveries.filter(|delivery| delivery.tag >= start_ms))
            .map(|delivery| delivery.true_age_ns.saturating_sub(delivery.reported_age_ns))
            .max()
            .unwrap()
    })
}

#[test]
fn random_pauses_leave_no_later_age_too_low() {
    // The further seeds have close pauses at the ends of one link.
    for seed in (0..200).chain([254, 767, 4_340, 4_519, 5_231, 6_651, 6_902]) {
        let [waiting_ns, later_ns] = measure_understatements_ns(seed);
        // A pause that is no longer than a period can end before the next cell shows it.
        assert!(waiting_ns < Schedule::default().period_ns(), "seed = {seed}, {waiting_ns}");
        assert_eq!(later_ns, 0, "seed = {seed}");
    }
}
