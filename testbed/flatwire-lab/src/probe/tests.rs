//! Runs the probe's loop in virtual time, and audits a capture against its stalls.

use std::ops::Range;

use flatwire_audit::capture::{Capture, Cell, Schedule, Window};
use flatwire_report::{LinkReport, RelayTiming, RunInfo};

use super::*;

const SLOT_COUNT: u64 = 2_000;
const END_NS: u64 = SLOT_COUNT * NS_PER_MS;
const PHASE_COUNT: u64 = 25;

/// Why the probe's core is unavailable.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Cause {
    /// The hypervisor withholds the core, and counts that as steal time.
    ReportedStall,
    UnreportedStall,
    /// Another thread runs, which a probe of normal priority does not preempt.
    OtherThread,
}

fn to_ns(range_us: Range<u64>) -> Range<u64> {
    range_us.start * NS_PER_US..range_us.end * NS_PER_US
}

/// Runs the probe on a core that is unavailable during `busy_ns`, once for each tick phase.
fn probe_each_phase(interval_ns: u64, busy_ns: &Range<u64>, cause: Cause) -> Vec<ProbeResult> {
    let probe_phase = |phase_index| {
        measure_stalls(interval_ns, phase_index * interval_ns / PHASE_COUNT, |due_ns| {
            let time_ns = if busy_ns.contains(&due_ns) { busy_ns.end } else { due_ns };
            let has_ended = (due_ns - interval_ns + 1..=time_ns).contains(&busy_ns.end);
            let is_stolen = has_ended && cause == Cause::ReportedStall;
            let stolen_ns = if is_stolen { busy_ns.end - busy_ns.start } else { 0 };
            let wait_ns = if cause == Cause::OtherThread { time_ns - due_ns } else { 0 };
            (due_ns < END_NS).then_some(WakeUp { time_ns, stolen_ns, cpu_ns: 0, wait_ns })
        })
    };
    (0..PHASE_COUNT).map(probe_phase).collect()
}

/// Audits a link with 1 ms slots whose cells that are due in `delay_ns` leave at its end.
fn audit_delay(delay_ns: &Range<u64>, result: ProbeResult) -> LinkReport {
    let create_cell = |cell_index| {
        let due_ns = cell_index * NS_PER_MS;
        let time_ns = if delay_ns.contains(&due_ns) { delay_ns.end } else { due_ns };
        Cell { time_ns, cell_index, size_bytes: 512, ..Cell::default() }
    };
    let capture =
        Capture { cells: (0..SLOT_COUNT).map(create_cell).collect(), ..Capture::default() };
    let schedule = Schedule {
        cell_bytes: 512,
        period_ns: NS_PER_MS,
        cells_per_slot: 1,
        serialization_ns: 0,
        sender_address: None,
        inventory_address: None,
    };
    let relay = RelayTiming { name: "a".to_owned(), cores: vec![0], ..RelayTiming::default() };
    let run = RunInfo {
        core_probes: vec![CoreProbe { host_index: 0, core: 0, result }],
        relay_timings: vec![relay],
        ..RunInfo::default()
    };
    let windows = [Window { start_ns: 0, end_ns: END_NS, is_storm: true }];
    LinkReport::new("a__b", &capture, &schedule, &windows, &[], &run)
}

fn count_unexplained_cells(delay_ns: &Range<u64>, result: ProbeResult) -> u64 {
    audit_delay(delay_ns, result).stalls.unexplained_cell_count
}

#[test]
fn stall_explains_its_late_cells_at_every_phase_of_the_probe() {
    // The pacer needs 100 µs after the first stall, and had planned the second cell 600 µs late.
    for (stall_us, delay_us) in
        [(99_990..102_500, 99_990..102_600), (100_590..101_040, 100_000..101_050)]
    {
        let (stall_ns, delay_ns) = (to_ns(stall_us), to_ns(delay_us));
        assert!(count_unexplained_cells(&delay_ns, ProbeResult::default()) > 0);
        for cause in [Cause::ReportedStall, Cause::UnreportedStall] {
            for result in probe_each_phase(FINE_INTERVAL_NS, &stall_ns, cause) {
                assert_eq!(count_unexplained_cells(&delay_ns, result), 0, "{stall_ns:?} {cause:?}");
            }
        }
    }
}

#[test]
fn steal_time_shows_a_coarse_probe_the_start_of_a_stall() {
    let stall_ns = to_ns(99_990..102_500);
    for result in probe_each_phase(COARSE_INTERVAL_NS, &stall_ns, Cause::ReportedStall) {
        assert_eq!(result.stalls, std::slice::from_ref(&stall_ns));
    }
}

#[test]
fn short_stall_explains_no_longer_delay_at_any_phase_of_the_probe() {
    for (stall_us, delay_us) in [
        (100_000..100_300, 100_000..101_900),
        (100_000..100_450, 100_000..101_500),
        // This stall ends before the cell is due.
        (99_100..100_000, 100_000..101_500),
    ] {
        let (stall_ns, delay_ns) = (to_ns(stall_us), to_ns(delay_us));
        for interval_ns in [FINE_INTERVAL_NS, COARSE_INTERVAL_NS] {
            for cause in [Cause::ReportedStall, Cause::UnreportedStall] {
                for result in probe_each_phase(interval_ns, &stall_ns, cause) {
                    assert_eq!(count_unexplained_cells(&delay_ns, result), 1, "{stall_ns:?}");
                }
            }
        }
    }
}

/// Runs the probe on a core on which a tick takes 20 µs, and `slow_cpu_ns` during `slow_ns`.
fn probe_slow_core(slow_ns: &Range<u64>, slow_cpu_ns: u64) -> ProbeResult {
    measure_stalls(FINE_INTERVAL_NS, 0, |due_ns| {
        let cpu_ns = if slow_ns.contains(&due_ns) { slow_cpu_ns } else { 20 * NS_PER_US };
        (due_ns < END_NS).then_some(WakeUp {
            time_ns: due_ns + cpu_ns,
            cpu_ns,
            ..WakeUp::default()
        })
    })
}

#[test]
fn core_is_stalled_between_slow_ticks_and_the_probe_takes_under_half_of_it() {
    let slow_ns = to_ns(100_000..110_000);
    let result = probe_slow_core(&slow_ns, 500 * NS_PER_US);
    assert!(result.stalls.len() < 10, "{:?}", result.stalls);
    assert_eq!(count_unexplained_cells(&slow_ns, result), 0);
    assert_eq!(probe_slow_core(&slow_ns, 90 * NS_PER_US).stalls, []);
}

#[test]
fn core_that_is_always_slow_explains_no_longer_delay_than_its_ticks() {
    let result = probe_slow_core(&(0..END_NS), 110 * NS_PER_US);
    assert_eq!(count_unexplained_cells(&to_ns(100_000..101_900), result), 1);
}

#[test]
fn wait_for_a_spinning_pacer_is_no_stall() {
    let delay_ns = to_ns(100_000..101_500);
    for result in probe_each_phase(FINE_INTERVAL_NS, &delay_ns, Cause::OtherThread) {
        assert!(result.stalls.is_empty() && result.waits.len() == 1, "{result:?}");
        assert!(audit_delay(&delay_ns, result).needs_run_queue_waits);
    }
}

#[test]
fn a_wake_up_counts_each_tick_that_it_makes_late() {
    for (lateness_us, expected) in [(700, [2, 0, 0]), (800, [2, 0, 1]), (2_300, [5, 3, 4])] {
        let mut result = ProbeResult::default();
        record_wake_up(&mut result, lateness_us * NS_PER_US, 497 * NS_PER_US);
        assert_eq!(
            [result.tick_count, result.late_tick_count, result.late_release_count],
            expected
        );
    }
}
