//! The timer probe: it measures the host's stalls and shares no code with the relays.

use flatwire_model::{NS_PER_MS, NS_PER_US};
use flatwire_report::{CoreProbe, ProbeResult};

use crate::clock::{get_time_until, read_clock_ns};
use crate::cores::{ThreadRole, configure_thread};
use crate::threads::{StopFlag, ThreadGroup};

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
            let [min_ns, max_ns] = PERIOD_LIMITS_NS;
            let interval_ns = period_ns.unwrap_or(max_ns).clamp(min_ns, max_ns) - PERIOD_OFFSET_NS;
            threads.spawn_thread("timer-probe", move |stop_flag| {
                configure_thread(ThreadRole::Probe, &[core]);
                CoreProbe { host_index: 0, core, result: measure_lateness(interval_ns, &stop_flag) }
            })?;
        }
        Ok(Self { threads })
    }

    /// Stops probing and returns the result of each core.
    pub fn finish(mut self) -> Vec<CoreProbe> {
        self.threads.stop_threads()
    }
}

fn measure_lateness(interval_ns: u64, stop_flag: &StopFlag) -> ProbeResult {
    let mut result = ProbeResult::default();
    let mut due_ns = read_clock_ns() + interval_ns;
    while !stop_flag.is_set() {
        std::thread::sleep(get_time_until(due_ns));
        let lateness_ns = read_clock_ns().saturating_sub(due_ns);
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
    use super::*;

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
