//! The timer probe: it measures the host's stalls and shares no code with the relays.

use flatwire_model::{NS_PER_MS, NS_PER_US};
use flatwire_report::{CoreProbe, ProbeResult};

use crate::clock::{get_time_until, read_clock_ns};
use crate::cores::{ThreadRole, configure_thread};
use crate::threads::ThreadGroup;

/// A probe ticks about as often as the relay on its core wakes, so that the core halts as it does
/// without the probe. The upper limit is short enough to meet every stall of over 1 ms.
const PERIOD_LIMITS_NS: [u64; 2] = [250 * NS_PER_US, NS_PER_MS];
/// Shortens the tick interval, so that it is in phase with no slot period.
const PERIOD_OFFSET_NS: u64 = 3 * NS_PER_US;
/// The usual time from a slot time to its send call (`journal/busy-relay.md`).
const RELEASE_DELAY_NS: u64 = 250 * NS_PER_US;
const MIN_STALL_NS: u64 = 100 * NS_PER_US;

/// A thread on each core that sleeps until its next tick and never spins.
/// Where real-time scheduling is permitted
/// it preempts every thread of the relays, so their load cannot show as a stall of the host.
pub struct TimerProbe {
    threads: ThreadGroup<CoreProbe>,
}

impl TimerProbe {
    /// Starts probing `cores`, each given with the slot period of the relay on it, if there is one.
    pub fn start(cores: &[(usize, Option<u64>)]) -> std::io::Result<Self> {
        let mut threads = ThreadGroup::new();
        for &(core, period_ns) in cores {
            threads.spawn_thread("timer-probe", move |stop_flag| {
                configure_thread(ThreadRole::Probe, &[core]);
                let result = measure_lateness(period_ns, read_clock_ns(), |due_ns| {
                    (!stop_flag.is_set()).then(|| {
                        std::thread::sleep(get_time_until(due_ns));
                        read_clock_ns()
                    })
                });
                CoreProbe { host_index: 0, core, result }
            })?;
        }
        Ok(Self { threads })
    }

    /// Stops probing and returns the result of each core.
    pub fn finish(mut self) -> Vec<CoreProbe> {
        self.threads.stop_threads()
    }
}

/// Ticks from `start_ns` on. `wait_until` returns the time of the wake-up, or `None` to stop.
fn measure_lateness(
    period_ns: Option<u64>,
    start_ns: u64,
    mut wait_until: impl FnMut(u64) -> Option<u64>,
) -> ProbeResult {
    let [min_ns, max_ns] = PERIOD_LIMITS_NS;
    let interval_ns = period_ns.unwrap_or(max_ns).clamp(min_ns, max_ns) - PERIOD_OFFSET_NS;
    let mut result = ProbeResult::default();
    let mut due_ns = start_ns + interval_ns;
    while let Some(wake_up_ns) = wait_until(due_ns) {
        let lateness_ns = wake_up_ns.saturating_sub(due_ns);
        if lateness_ns > MIN_STALL_NS {
            result.stalls.push(due_ns..due_ns + lateness_ns);
        }
        due_ns += record_wake_up(&mut result, lateness_ns, interval_ns) * interval_ns;
    }
    result
}

/// Counts the ticks that a wake-up `lateness_ns` after the first of them serves, and returns their number.
fn record_wake_up(result: &mut ProbeResult, lateness_ns: u64, interval_ns: u64) -> u64 {
    let count_late_ticks =
        |delay_ns: u64| (lateness_ns + delay_ns).saturating_sub(NS_PER_MS).div_ceil(interval_ns);
    let tick_count = 1 + lateness_ns / interval_ns;
    result.tick_count += tick_count;
    result.late_tick_count += count_late_ticks(0);
    result.late_release_count += count_late_ticks(RELEASE_DELAY_NS);
    result.max_lateness_ns = result.max_lateness_ns.max(lateness_ns);
    tick_count
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use flatwire_audit::capture::{Capture, Cell, Schedule, Window};
    use flatwire_report::{LinkReport, RelayTiming, RunInfo};

    use super::*;

    const SLOT_COUNT: u64 = 2_000;
    const END_NS: u64 = SLOT_COUNT * NS_PER_MS;

    /// Runs the probe in virtual time on a core with one stall, once for each of 20 tick phases.
    fn probe_each_phase(stall_ns: Range<u64>) -> impl Iterator<Item = ProbeResult> {
        (0..NS_PER_MS).step_by(50_000).map(move |start_ns| {
            measure_lateness(Some(NS_PER_MS), start_ns, |due_ns| {
                let wake_up_ns = if stall_ns.contains(&due_ns) { stall_ns.end } else { due_ns };
                (due_ns < END_NS).then_some(wake_up_ns)
            })
        })
    }

    /// Audits a link with 1 ms slots whose cells that are due in `delay_ns` leave at its end.
    fn count_unexplained_cells(delay_ns: &Range<u64>, result: ProbeResult) -> u64 {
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
        let report = LinkReport::new("a__b", &capture, &schedule, &windows, &[], &run);
        report.stalls.unexplained_cell_count
    }

    #[test]
    #[should_panic(expected = "known issue K20")]
    fn stall_explains_its_late_cells_at_every_phase_of_the_probe() {
        let stall_ns = 99_990 * NS_PER_US..102_500 * NS_PER_US;
        // The pacer needs 100 µs after the stall to fill and send the cells.
        let delay_ns = stall_ns.start..stall_ns.end + 100 * NS_PER_US;
        let count_cells = |result| count_unexplained_cells(&delay_ns, result);
        let exact_result = ProbeResult { stalls: vec![stall_ns.clone()], ..ProbeResult::default() };
        assert_eq!([ProbeResult::default(), exact_result].map(count_cells), [2, 0]);
        let counts = Vec::from_iter(probe_each_phase(stall_ns).map(count_cells));
        assert!(counts.contains(&0), "the probe has recorded no stall: {counts:?}");
        assert!(counts.iter().all(|&count| count == 0), "known issue K20: {counts:?}");
    }

    #[test]
    fn short_stall_explains_no_longer_delay_at_any_phase_of_the_probe() {
        let delay_ns = 100_000 * NS_PER_US..101_900 * NS_PER_US;
        for result in probe_each_phase(100_000 * NS_PER_US..100_300 * NS_PER_US) {
            assert_eq!(count_unexplained_cells(&delay_ns, result), 1);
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
}
