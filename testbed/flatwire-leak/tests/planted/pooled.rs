//! The pooled test finds what no single capture shows, and keeps its level.

use flatwire_audit::capture::Window;
use flatwire_leak::{Evidence, LeakVerdict, LinkEnd, Trace, run_leak_test, run_pooled_test};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{BLOCK_NS, SCHEDULE, create_blocks, create_trace, delay_slot};

/// Creates one capture for each of `host_count` hosts, whose cells are `shift_ns` later in storm.
/// All hosts share a delay that changes with each block, as tenants of one machine do.
fn create_traces(blocks: &[Window], host_count: u64, seed: u64, shift_ns: u64) -> Vec<Trace> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let shared_ns = Vec::from_iter(blocks.iter().map(|_| random.random_range(0..100)));
    let create_host_trace = |host| {
        create_trace(
            &format!("r{host}__peer"),
            blocks,
            1_000 * seed + host,
            |cells, is_storm, random| {
                let block_index = cells[0].cell_index / 2 * SCHEDULE.period_ns / BLOCK_NS;
                let jitter_ns: u64 = (0..4).map(|_| random.random_range(0..10_000)).sum();
                let noise_ns = jitter_ns + u64::from(random.random_bool(0.005)) * 900_000;
                delay_slot(
                    cells,
                    shared_ns[block_index as usize] + noise_ns + u64::from(is_storm) * shift_ns,
                );
            },
        )
    };
    (0..host_count).map(create_host_trace).collect()
}

/// Reduces each trace by itself, as its host would.
fn merge_evidence(traces: &[Trace], blocks: &[Window]) -> Evidence {
    let hosts = traces.chunks(1).map(|traces| Evidence::new(traces, LinkEnd::Receiver, blocks));
    let merge = |mut sum: Evidence, host| sum.merge(host).map(|()| sum).unwrap();
    hosts.reduce(merge).unwrap()
}

#[test]
fn shift_of_the_reported_size_is_found_in_the_sum_but_in_no_single_capture() {
    let blocks = create_blocks(24, 1);
    let clean = run_pooled_test(&merge_evidence(&create_traces(&blocks, 16, 1, 0), &blocks));
    assert_eq!(clean.verdict, LeakVerdict::NoLeakFound, "{clean}");
    assert!(clean.smallest_detected_stall_rate.is_some(), "{clean}");
    let traces = create_traces(&blocks, 16, 1, clean.smallest_detected_shift_ns.unwrap());
    let report = run_pooled_test(&merge_evidence(&traces, &blocks));
    assert_eq!(report.verdict, LeakVerdict::Leak, "{report}");
    assert!(report.statistics[0].source.starts_with("residual"), "{report}");
    assert_eq!(run_leak_test(&traces, &blocks).verdict, LeakVerdict::NoLeakFound);
}

#[test]
fn leak_of_one_host_is_found_among_clean_ones() {
    let blocks = create_blocks(24, 1);
    let mut traces = create_traces(&blocks, 4, 2, 0);
    traces.push(create_trace("leaky__peer", &blocks, 9, |cells, is_storm, _| {
        cells[1].time_ns += 50 * u64::from(is_storm);
    }));
    let report = run_pooled_test(&merge_evidence(&traces, &blocks));
    assert_eq!(report.verdict, LeakVerdict::Leak, "{report}");
    assert_eq!(report.statistics[2].source, "leaky__peer at the receiver");
}

#[test]
fn evidence_of_another_block_count_or_of_too_few_blocks_gives_no_verdict() {
    let [mut short, long] = [8, 24].map(|block_count| {
        let blocks = create_blocks(block_count, 1);
        merge_evidence(&create_traces(&blocks, 1, 1, 0), &blocks)
    });
    assert_eq!(run_pooled_test(&short).verdict, LeakVerdict::InsufficientData);
    assert!(short.merge(long).is_err());
}

/// Returns how many of `run_count` runs without a leak have a p-value within each of `levels`.
fn count_false_alarms<const N: usize>(run_count: u64, levels: [f64; N]) -> [usize; N] {
    let p_values = Vec::from_iter((0..run_count).map(|seed| {
        let blocks = create_blocks(20, 100 + seed);
        run_pooled_test(&merge_evidence(&create_traces(&blocks, 2, seed, 0), &blocks))
            .p_value
            .unwrap()
    }));
    levels.map(|level| p_values.iter().filter(|&&p_value| p_value <= level).count())
}

#[test]
fn correlated_hosts_without_a_leak_give_uniform_p_values() {
    let counts = count_false_alarms(20, [0.01, 0.5]);
    assert!(counts[0] <= 1 && (5..=15).contains(&counts[1]), "{counts:?}");
}

#[test]
#[ignore = "takes minutes"]
fn false_alarm_rate_is_one_percent() {
    let counts = count_false_alarms(1_000, [0.01, 0.05, 0.5]);
    println!("{counts:?}");
    assert!(counts[0] <= 20 && counts[1] <= 72 && (450..=550).contains(&counts[2]), "{counts:?}");
}
