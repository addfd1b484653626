//! Delays and stalls of any size, while every clock runs. No relay may infer a pause.

use flatwire_model::{NS_PER_US, Schedule};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::{Harness, MS, create_line};

const US: u64 = NS_PER_US;
const LEAST_NS: u64 = 300 * US;
const LIMIT_NS: u64 = 1_950 * US;

/// Draws a delay above the least latency, in ms.
type DelayDistribution = fn(&mut ChaCha8Rng) -> f64;

fn draw_exponential(rng: &mut ChaCha8Rng) -> f64 {
    -(1.0 - rng.random::<f64>()).ln()
}

/// Has a median of 1.3 ms, and few samples near 0, like the cells between contended hosts.
fn draw_log_normal(rng: &mut ChaCha8Rng) -> f64 {
    let normal =
        (2.0 * draw_exponential(rng)).sqrt() * rng.random_range(0.0..std::f64::consts::TAU).cos();
    1.3 * (0.8 * normal).exp()
}

fn draw_pareto(rng: &mut ChaCha8Rng) -> f64 {
    (0.4 * ((draw_exponential(rng) / 1.5).exp() - 1.0)).min(60.0)
}

/// Creates a line whose neighbors' clocks differ by the largest drift, and which has not run yet.
fn create_drifting_line(relay_count: usize, least_ns: u64) -> Harness {
    let mut network = create_line(relay_count, Schedule::default(), 1_000_000_000);
    for link in &mut network.links {
        (link.min_latency_ns, link.latency_ns) = (least_ns, LIMIT_NS);
        link.floor_latency_ns = Some(500 * US);
    }
    let mut harness = Harness::new(network);
    for (relay, node) in harness.nodes.iter_mut().enumerate() {
        node.drift_ppm = if relay % 2 == 0 { 100 } else { -100 };
    }
    harness
}

/// Sets the latency of each direction to `LEAST_NS` plus `get_delay_ns(receiver)`.
fn set_delays(harness: &mut Harness, mut get_delay_ns: impl FnMut(usize) -> u64) {
    let links = (1..harness.nodes.len()).flat_map(|relay| [(relay - 1, relay), (relay, relay - 1)]);
    for (sender, receiver) in links {
        let channel = harness.get_channel(sender, receiver);
        channel.extra_latency_ns = (LEAST_NS + get_delay_ns(receiver)) as i64 - LIMIT_NS as i64;
        channel.capture.clear();
    }
}

/// Runs with delays from `distribution`, stalls of each relay, and a record every 10 ms.
fn run_contended(
    harness: &mut Harness,
    rng: &mut ChaCha8Rng,
    distribution: DelayDistribution,
    duration_ms: u64,
) {
    let relays = Vec::from_iter(0..harness.nodes.len());
    let mut load_factors = vec![1.0; relays.len()];
    for step in 0..duration_ms {
        for (node, load_factor) in harness.nodes.iter_mut().zip(&mut load_factors) {
            // A busy host delays the cells of all its links at once.
            if rng.random_bool(0.002) {
                *load_factor = rng.random_range(0.5..2.5);
            }
            if rng.random_bool(0.01) {
                let stall_ns = (10.0 * draw_pareto(rng)).min(60.0) as u64 * MS;
                node.paused_until_ns = node.paused_until_ns.max(harness.now_ns + stall_ns);
            }
            node.cell_budget = Some(34);
        }
        set_delays(harness, |receiver| {
            (load_factors[receiver] * distribution(rng) * MS as f64) as u64
        });
        if step % 10 == 0 && harness.now_ns > 1_000 * MS {
            harness.send_record(&relays, MS, step, 131);
        }
        harness.run_for(MS);
    }
}

fn sum_pauses_ns(harness: &Harness) -> u64 {
    harness.nodes.iter().map(|node| node.clock_pauses.get_total_ns()).sum()
}

#[test]
fn heavy_tailed_delays_and_stalls_are_no_pause() {
    let distributions: [DelayDistribution; 3] = [draw_exponential, draw_log_normal, draw_pareto];
    for (seed, distribution) in (0..).zip(distributions) {
        for least_ns in [0, LEAST_NS] {
            // The two end relays have no second link that could refute a pause.
            let mut harness = create_drifting_line(3, least_ns);
            run_contended(&mut harness, &mut ChaCha8Rng::seed_from_u64(seed), distribution, 15_000);
            assert_eq!(sum_pauses_ns(&harness), 0, "seed = {seed}, least_ns = {least_ns}");
        }
    }
}

#[test]
fn end_of_congestion_on_all_links_is_no_pause() {
    for (delay_ms, duration_ms) in [(1, 4_000), (3, 6_000), (20, 15_000)] {
        let mut harness = create_drifting_line(3, 0);
        for (delay_ms, duration_ms) in [(0, 500), (delay_ms, duration_ms), (0, 500)] {
            set_delays(&mut harness, |_| delay_ms * MS);
            harness.run_for(duration_ms * MS);
        }
        assert_eq!(sum_pauses_ns(&harness), 0, "delay_ms = {delay_ms}");
    }
}

#[test]
fn drift_during_an_outage_of_all_links_is_no_pause() {
    let mut harness = create_drifting_line(3, LEAST_NS);
    set_delays(&mut harness, |_| 0);
    for (loss_rate, duration_ms) in [(0.0, 500), (1.0, 20_000), (0.0, 500)] {
        for (sender, receiver) in [(0, 1), (1, 0), (1, 2), (2, 1)] {
            harness.get_channel(sender, receiver).loss_rate = loss_rate;
        }
        harness.run_for(duration_ms * MS);
    }
    assert_eq!(sum_pauses_ns(&harness), 0);
}

#[test]
fn contended_hosts_overstate_the_age_of_eight_hops_by_the_fastest_cells_only() {
    let mut harness = create_drifting_line(9, LEAST_NS);
    run_contended(&mut harness, &mut ChaCha8Rng::seed_from_u64(4), draw_exponential, 6_000);
    let deliveries = harness.nodes[8].deliveries.iter();
    let mut errors_ns =
        Vec::from_iter(deliveries.map(|delivery| delivery.reported_age_ns - delivery.true_age_ns));
    errors_ns.sort_unstable();
    assert!(errors_ns.len() > 450);
    let p99_ns = errors_ns[errors_ns.len() * 99 / 100];
    assert!(p99_ns <= 5 * MS, "p99_ns = {p99_ns}");
}

#[test]
fn pause_among_heavy_tailed_delays_hides_no_age() {
    for (seed, pause_ms) in (0..).zip([12, 30, 200]) {
        for relay in 0..4 {
            let mut harness = create_drifting_line(4, LEAST_NS);
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            run_contended(&mut harness, &mut rng, draw_log_normal, 1_500);
            // The harness checks that no age is too low.
            harness.pause_with_clock(relay, pause_ms * MS);
            run_contended(&mut harness, &mut rng, draw_log_normal, 1_000);
            let total_ns = harness.nodes[relay].clock_pauses.get_total_ns();
            assert!(total_ns >= pause_ms * MS, "relay = {relay}, pause_ms = {pause_ms}");
            assert_eq!(sum_pauses_ns(&harness), total_ns, "relay = {relay}, pause_ms = {pause_ms}");
        }
    }
}
