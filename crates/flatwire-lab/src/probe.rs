//! The timer probe: it measures the host's stalls and shares no code with the relays.

use flatwire_model::{NS_PER_MS, NS_PER_US};
use flatwire_report::ProbeResult;

use crate::clock::{get_time_until, read_clock_ns};
use crate::cores::{ThreadRole, configure_thread};
use crate::threads::{StopFlag, ThreadGroup};

/// Not a divisor of a slot period, so that the probe's wake-ups are not in phase with a pacer's.
const TICK_INTERVAL_NS: u64 = 487 * NS_PER_US;
const MIN_STALL_NS: u64 = 250 * NS_PER_US;

/// A thread on each core that sleeps until its next tick. Where real-time scheduling is permitted
/// it preempts every thread of the relays, so their load cannot show as a stall of the host.
pub struct TimerProbe {
    threads: ThreadGroup<ProbeResult>,
}

impl TimerProbe {
    /// Starts probing `cores`.
    pub fn start(cores: &[usize]) -> std::io::Result<Self> {
        let mut threads = ThreadGroup::new();
        for &core in cores {
            threads.spawn_thread("timer-probe", move |stop_flag| {
                configure_thread(ThreadRole::Probe, &[core]);
                measure_lateness(&stop_flag)
            })?;
        }
        Ok(Self { threads })
    }

    /// Stops probing and merges the results of the cores.
    pub fn finish(mut self) -> ProbeResult {
        self.threads.stop_threads().into_iter().sum()
    }
}

fn measure_lateness(stop_flag: &StopFlag) -> ProbeResult {
    let mut result = ProbeResult::default();
    let mut due_ns = read_clock_ns() + TICK_INTERVAL_NS;
    while !stop_flag.is_set() {
        std::thread::sleep(get_time_until(due_ns));
        let lateness_ns = read_clock_ns().saturating_sub(due_ns);
        if lateness_ns > MIN_STALL_NS {
            result.stalls.push(due_ns..due_ns + lateness_ns);
        }
        let tick_count = 1 + lateness_ns / TICK_INTERVAL_NS;
        result.tick_count += tick_count;
        result.late_tick_count += lateness_ns.saturating_sub(NS_PER_MS).div_ceil(TICK_INTERVAL_NS);
        result.max_lateness_ns = result.max_lateness_ns.max(lateness_ns);
        due_ns += tick_count * TICK_INTERVAL_NS;
    }
    result
}
