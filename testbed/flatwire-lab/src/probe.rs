//! The timer probe: it measures the host's stalls and shares no code with the relays.

use flatwire_model::{NS_PER_MS, NS_PER_US};
use flatwire_report::{CoreProbe, ProbeResult};

use crate::clock::{get_time_until, read_clock_ns};
use crate::cores::{ThreadRole, configure_thread};
use crate::threads::{StopFlag, ThreadGroup};

/// About as often as a relay wakes, so that a core halts as it does without the probe, and short
/// enough to meet every stall of over 1 ms. It divides no slot period, so it is in phase with none.
const TICK_INTERVAL_NS: u64 = 997 * NS_PER_US;
const MIN_STALL_NS: u64 = 100 * NS_PER_US;

/// A thread on each core that sleeps until its next tick and never spins.
/// Where real-time scheduling is permitted
/// it preempts every thread of the relays, so their load cannot show as a stall of the host.
pub struct TimerProbe {
    threads: ThreadGroup<CoreProbe>,
}

impl TimerProbe {
    /// Starts probing `cores`.
    pub fn start(cores: &[usize]) -> std::io::Result<Self> {
        let mut threads = ThreadGroup::new();
        for &core in cores {
            threads.spawn_thread("timer-probe", move |stop_flag| {
                configure_thread(ThreadRole::Probe, &[core]);
                CoreProbe { host_index: 0, core, result: measure_lateness(&stop_flag) }
            })?;
        }
        Ok(Self { threads })
    }

    /// Stops probing and returns the result of each core.
    pub fn finish(mut self) -> Vec<CoreProbe> {
        self.threads.stop_threads()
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
