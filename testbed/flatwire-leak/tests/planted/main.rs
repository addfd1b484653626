//! The test finds each planted leak and passes calm against calm.

mod pooled;

use flatwire_audit::capture::{Cell, Schedule, Window};
use flatwire_leak::{
    LeakVerdict, Trace, find_smallest_detected_shift_ns, run_late_cell_test, run_leak_test,
    serialize_cells,
};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SCHEDULE: Schedule = Schedule {
    cell_bytes: 512,
    period_ns: 2_000_000,
    cells_per_slot: 2,
    serialization_ns: 0,
    sender_address: None,
    inventory_address: None,
};
const BLOCK_NS: u64 = 200_000_000;

fn create_blocks(block_count: u64, seed: u64) -> Vec<Window> {
    let mut labels: Vec<bool> = (0..block_count).map(|index| index % 2 == 0).collect();
    labels.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
    (0..)
        .zip(labels)
        .map(|(index, is_storm)| Window {
            start_ns: index * BLOCK_NS,
            end_ns: (index + 1) * BLOCK_NS,
            is_storm,
        })
        .collect()
}

/// Creates an exact schedule and lets `alter_slot` change the cells of each slot.
fn create_trace(
    name: &str,
    blocks: &[Window],
    seed: u64,
    mut alter_slot: impl FnMut(&mut Vec<Cell>, bool, &mut ChaCha8Rng),
) -> Trace {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let cells = (0..blocks.len() as u64 * BLOCK_NS / SCHEDULE.period_ns).flat_map(|slot| {
        let slot_ns = slot * SCHEDULE.period_ns + 500_000;
        let mut cells = Vec::from_iter((0..2).map(|position| Cell {
            time_ns: slot_ns + position * 5_000,
            cell_index: slot * 2 + position,
            size_bytes: 512,
            fields: Default::default(),
        }));
        delay_slot(&mut cells, random.random_range(0..10_000));
        alter_slot(&mut cells, blocks[(slot_ns / BLOCK_NS) as usize].is_storm, &mut random);
        cells
    });
    Trace::new(name.to_owned(), SCHEDULE, cells.collect())
}

fn delay_slot(cells: &mut [Cell], delay_ns: u64) {
    cells.iter_mut().for_each(|cell| cell.time_ns += delay_ns);
}

/// Asserts that `alter_storm_slot` is detected, and returns the feature that reveals it.
fn detect_leak(alter_storm_slot: impl Fn(&mut Vec<Cell>, &mut ChaCha8Rng)) -> String {
    let blocks = create_blocks(60, 1);
    let trace = create_trace("a__b", &blocks, 2, |cells, is_storm, random| {
        if is_storm {
            alter_storm_slot(cells, random);
        }
    });
    let clean_trace = create_trace("c__d", &blocks, 3, |_, _, _| {});
    let report = run_leak_test(&[trace, clean_trace], &blocks);
    assert_eq!(report.verdict, LeakVerdict::Leak, "{report}");
    assert!(report.results[0].auc.low > 0.6, "{report}");
    report.results[0].best_feature.clone()
}

#[test]
fn detects_a_naive_pacer_that_sends_after_its_payload_work() {
    let feature = detect_leak(|cells, random| delay_slot(cells, random.random_range(0..20) * 700));
    assert!(
        ["residual", "slot_gap", "spectrum"].iter().any(|series| feature.starts_with(series)),
        "{feature}"
    );
}

#[test]
fn detects_a_two_microsecond_shift_without_dither() {
    assert!(detect_leak(|cells, _| delay_slot(cells, 2_000)).starts_with("residual"));
}

#[test]
fn detects_spacing_loss_header_and_byte_leaks() {
    assert!(detect_leak(|cells, _| cells[1].time_ns += 50).starts_with("cell_spacing"));
    let feature =
        detect_leak(|cells, random| cells.truncate(2 - usize::from(random.random_bool(0.03))));
    assert!(feature.starts_with("loss") || feature == "cells.rate", "{feature}");
    assert!(detect_leak(|cells, _| cells[0].fields.header_hash = 1).starts_with("header_fields"));
    assert!(detect_leak(|cells, _| cells[0].fields.ip_id = 1).starts_with("ip_id_step"));
    assert!(detect_leak(|cells, _| cells[0].fields.one_bit_fraction = 0.5).starts_with("one_bits"));
}

#[test]
fn detects_a_shift_that_appears_when_two_taps_cancel_shared_dither() {
    let blocks = create_blocks(60, 1);
    let traces = [("a__b", 300), ("a__c", 0)].map(|(name, shift_ns)| {
        create_trace(name, &blocks, 2, |cells, is_storm, random| {
            delay_slot(cells, random.random_range(0..200_000) + u64::from(is_storm) * shift_ns);
        })
    });
    assert_eq!(run_leak_test(&traces[..1], &blocks).verdict, LeakVerdict::NoLeakFound);
    assert_eq!(run_leak_test(&traces, &blocks).verdict, LeakVerdict::Leak);
}

#[test]
fn detects_rare_stalls_that_are_shorter_than_frequent_decoys() {
    let blocks = create_blocks(60, 1);
    let trace = create_trace("a__b", &blocks, 2, |cells, is_storm, random| {
        let stall_ns = u64::from(is_storm && random.random_bool(0.05)) * 70_000;
        let slot_index = cells[0].cell_index / 2;
        let wander_ns = (slot_index % 50).abs_diff(25) * 8_000;
        let is_decoy = slot_index.is_multiple_of(5);
        delay_slot(
            cells,
            wander_ns + if is_decoy { random.random_range(100_000..700_000) } else { stall_ns },
        );
    });
    let report = run_leak_test(&[trace], &blocks);
    assert_eq!(report.verdict, LeakVerdict::Leak, "{report}");
    assert!(report.results[0].best_feature.starts_with("stalls.over_"), "{report}");
}

#[test]
fn detects_one_short_run_of_delayed_slots_among_longer_host_stalls() {
    const BLOCK_SLOT_COUNT: u64 = 6 * BLOCK_NS / SCHEDULE.period_ns;
    let blocks = Vec::from_iter(create_blocks(60, 1).into_iter().map(|block| Window {
        start_ns: 6 * block.start_ns,
        end_ns: 6 * block.end_ns,
        ..block
    }));
    let short_blocks = Vec::from_iter(blocks.iter().flat_map(|&block| [block; 6]));
    let (mut burst_index, mut stall_ns) = (0, 0_u64);
    let trace = create_trace("a__b", &short_blocks, 2, |cells, is_storm, random| {
        let slot_index = cells[0].cell_index / 2 % BLOCK_SLOT_COUNT;
        if slot_index == 0 {
            burst_index = random.random_range(0..BLOCK_SLOT_COUNT - 14);
        }
        let is_delayed = is_storm && (burst_index..burst_index + 14).contains(&slot_index);
        stall_ns = stall_ns.saturating_sub(SCHEDULE.period_ns / 2);
        if random.random_bool(0.004) {
            stall_ns += random.random_range(0..10_000_000);
        }
        delay_slot(
            cells,
            stall_ns + random.random_range(0..200_000) + u64::from(is_delayed) * 90_000,
        );
    });
    let report = run_leak_test(&[trace], &blocks);
    assert_eq!(report.verdict, LeakVerdict::Leak, "{report}");
    assert_eq!(report.results[0].best_feature, "delay_run", "{report}");
}

#[test]
fn detects_a_send_call_that_waits_for_another_link() {
    let blocks = create_blocks(60, 1);
    let traces = [0, 1].map(|index| {
        create_trace(["a__b", "a__c"][index], &blocks, 2, |cells, is_storm, random| {
            let delays_ns = [(); 2].map(|()| random.random_range(0..200_000));
            let (delay_ns, other_ns) = (delays_ns[index], delays_ns[1 - index]);
            let other_end_ns = other_ns + 10_000 + u64::from(is_storm) * 200;
            delay_slot(
                cells,
                if other_ns < delay_ns { delay_ns.max(other_end_ns) } else { delay_ns },
            );
        })
    });
    let report = run_leak_test(&traces, &blocks);
    assert_eq!(report.verdict, LeakVerdict::Leak, "{report}");
    assert!(report.results[0].best_feature.starts_with("sibling_gap"), "{report}");
}

#[test]
fn detects_a_spacing_leak_under_a_slow_wander() {
    let blocks = create_blocks(60, 1);
    let trace = create_trace("a__b", &blocks, 2, |cells, is_storm, _| {
        cells[1].time_ns += cells[0].cell_index / 10 + u64::from(is_storm) * 50;
    });
    let report = run_leak_test(&[trace], &blocks);
    assert_eq!(report.verdict, LeakVerdict::Leak, "{report}");
    assert!(report.results[0].best_feature.ends_with("contrast"), "{report}");
}

#[test]
fn a_line_hides_only_the_spacing_below_its_serialization_time() {
    let blocks = create_blocks(60, 1);
    for (serialization_ns, expected) in
        [(4_600, LeakVerdict::Leak), (5_100, LeakVerdict::NoLeakFound)]
    {
        let trace = create_trace("a__b", &blocks, 2, |cells, is_storm, _| {
            cells[1].time_ns += u64::from(is_storm) * 50;
            serialize_cells(cells, serialization_ns);
        });
        assert_eq!(run_leak_test(&[trace], &blocks).verdict, expected);
    }
}

#[test]
fn calm_against_calm_gives_uniform_p_values_despite_wander() {
    let p_values = Vec::from_iter((0..40).map(|seed| {
        let blocks = create_blocks(30, seed);
        let mut phase_ns = 0.0_f64;
        let trace = create_trace("a__b", &blocks, 100 + seed, |cells, _, random| {
            phase_ns = phase_ns * 0.999 + random.random_range(-2_000.0..2_000.0);
            delay_slot(cells, (200_000.0 + phase_ns) as u64);
        });
        run_leak_test(&[trace], &blocks).p_value.unwrap()
    }));
    let count_below = |limit| p_values.iter().filter(|&&p_value| p_value <= limit).count();
    assert!(count_below(0.01) <= 2 && (12..=28).contains(&count_below(0.5)), "{p_values:?}");
}

#[test]
fn clean_links_beside_a_leaking_link_are_not_reported() {
    let blocks = create_blocks(60, 1);
    let traces = Vec::from_iter((2..23).map(|seed| {
        create_trace(&format!("{seed}__b"), &blocks, seed, |cells, is_storm, _| {
            delay_slot(cells, u64::from(is_storm && seed == 2) * 2_000);
        })
    }));
    let report = run_leak_test(&traces, &blocks);
    let leaks = report.results.iter().filter(|result| result.corrected_p_value <= 0.01);
    assert_eq!(Vec::from_iter(leaks.map(|result| &result.link)), ["2__b"], "{report}");
}

#[test]
fn reports_insufficient_data() {
    let blocks = create_blocks(18, 1);
    let trace = create_trace("a__b", &blocks, 2, |_, _, _| {});
    assert_eq!(run_leak_test(&[trace], &blocks).verdict, LeakVerdict::InsufficientData);
}

#[test]
fn dither_raises_the_smallest_detected_shift() {
    let blocks = create_blocks(60, 1);
    let [plain_ns, dithered_ns] = [1, 200_000].map(|dither_ns| {
        let trace = create_trace("a__b", &blocks, 2, |cells, _, random| {
            delay_slot(cells, random.random_range(0..dither_ns))
        });
        find_smallest_detected_shift_ns(&[trace], &blocks).unwrap()
    });
    assert!(plain_ns <= 1_000 && dithered_ns >= 8 * plain_ns, "{plain_ns} {dithered_ns}");
}

/// Creates a trace in which `alter_slot` meets a slot with the probability for calm or storm.
fn create_stalling_trace(
    blocks: &[Window],
    seed: u64,
    probabilities: [f64; 2],
    alter_slot: fn(&mut Vec<Cell>),
) -> Trace {
    create_trace("a__b", blocks, seed, |cells, is_storm, random| {
        if random.random_bool(probabilities[usize::from(is_storm)]) {
            alter_slot(cells);
        }
    })
}

#[test]
fn late_cell_test_detects_late_and_skipped_slots_only_in_the_storm() {
    let blocks = create_blocks(400, 1);
    for alter_slot in [|cells: &mut Vec<Cell>| delay_slot(cells, 1_200_000), Vec::clear] {
        let [storm_excess, calm_excess] = [[2e-4, 2e-3], [2e-3, 2e-4]].map(|probabilities| {
            let trace = create_stalling_trace(&blocks, 2, probabilities, alter_slot);
            run_late_cell_test(&[trace], &blocks)
        });
        assert_eq!(storm_excess.verdict, LeakVerdict::Leak, "{storm_excess}");
        assert_eq!(calm_excess.verdict, LeakVerdict::NoLeakFound, "{calm_excess}");
    }
}

#[test]
fn late_cell_test_is_not_masked_by_one_long_stall_in_calm() {
    let blocks = create_blocks(400, 1);
    let calm_index = blocks.iter().rposition(|block| !block.is_storm).unwrap() as u64;
    let trace = create_trace("a__b", &blocks, 2, |cells, is_storm, random| {
        if cells[0].time_ns / BLOCK_NS == calm_index || is_storm && random.random_bool(1e-3) {
            delay_slot(cells, 1_200_000);
        }
    });
    let report = run_late_cell_test(&[trace], &blocks);
    let result = &report.results[0];
    assert!(result.calm.late_cell_count > result.storm.late_cell_count, "{report}");
    assert_eq!(report.verdict, LeakVerdict::Leak, "{report}");
}

#[test]
fn late_cell_test_keeps_its_level_and_reports_its_sensitivity() {
    let reports = Vec::from_iter((0..40).map(|seed| {
        let blocks = create_blocks(60, seed);
        let trace = create_stalling_trace(&blocks, 100 + seed, [5e-3; 2], Vec::clear);
        run_late_cell_test(&[trace], &blocks)
    }));
    assert!(reports.iter().filter(|report| report.verdict == LeakVerdict::Leak).count() <= 2);
    let blocks = create_blocks(400, 1);
    let report = run_late_cell_test(&[create_trace("a__b", &blocks, 2, |_, _, _| {})], &blocks);
    assert_eq!((report.verdict, report.p_value), (LeakVerdict::NoLeakFound, Some(1.0)));
    // The probability that 7 blocks are all storm blocks is 1 in 128.
    assert!(matches!(report.smallest_detected_block_count, Some(6..=8)), "{report}");
}
