//! The timer probe: it measures the host's stalls and shares no code with the relays.
//!
//! A stall is time for which the core was unavailable, or lay between two slow ticks
//! (`journal/stall-attribution.md`).

pub(crate) mod scheduler;
#[cfg(test)]
mod tests;

use flatwire_model::{NS_PER_MS, NS_PER_US};
use flatwire_report::{CoreProbe, ProbeResult};

use self::scheduler::SchedulerCounters;
use crate::clock::get_time_until;
use crate::cores::{ThreadRole, configure_thread};
use crate::threads::ThreadGroup;

/// The tick interval where stalls decide a verdict. The probe can miss this much of a stall, and a
/// pacer plans its send calls up to 600 µs after their median, so together they stay under 1 ms.
pub(crate) const FINE_INTERVAL_NS: u64 = 250 * NS_PER_US;
/// The longest tick interval that meets every stall of over 1 ms.
pub(crate) const COARSE_INTERVAL_NS: u64 = NS_PER_MS;
/// The usual time from a slot time to its send call (`journal/busy-relay.md`).
const RELEASE_DELAY_NS: u64 = 250 * NS_PER_US;
/// Exceeds the usual latency of a wake-up.
const MIN_STALL_NS: u64 = 100 * NS_PER_US;
/// A tick is slow if it takes over [`MIN_STALL_NS`] of CPU time, and this multiple of the fastest.
const MIN_SLOWDOWN_FACTOR: u64 = 5;

/// A thread on each core that sleeps until its next tick and never spins. The relays' load does
/// not show as a stall: the probe either preempts their threads, or subtracts its waits for them.
pub struct TimerProbe {
    threads: ThreadGroup<CoreProbe>,
}

/// One core to probe.
#[derive(Clone, Copy, Debug)]
pub struct ProbeTarget {
    /// The kernel's number of the core.
    pub core: usize,
    /// The time from a wake-up to the next tick.
    pub interval_ns: u64,
    /// The relay whose pacer alone is pinned to the core. A probe's wait for other processes then
    /// counts as a stall.
    pub relay_pid: Option<u32>,
}

/// What the probe measures at one tick. The durations are those since the previous tick.
#[derive(Clone, Copy, Debug, Default)]
struct WakeUp {
    time_ns: u64,
    /// The core's steal time.
    stolen_ns: u64,
    /// The probe's own CPU time, which is for the same work at every tick.
    cpu_ns: u64,
    /// The part of the probe's wait in the run queue that a relay may have caused.
    wait_ns: u64,
}

impl TimerProbe {
    /// Starts a thread for each of `targets`.
    pub fn start(targets: &[ProbeTarget]) -> std::io::Result<Self> {
        let mut threads = ThreadGroup::new();
        for &ProbeTarget { core, interval_ns, relay_pid } in targets {
            threads.spawn_thread("timer-probe", move |stop_flag| {
                let has_priority = configure_thread(ThreadRole::Probe, &[core]);
                let mut counters = SchedulerCounters::open(has_priority, relay_pid);
                let start_ns = counters.measure_wake_up().time_ns;
                let mut result = measure_stalls(interval_ns, start_ns, |due_ns| {
                    (!stop_flag.is_set()).then(|| {
                        std::thread::sleep(get_time_until(due_ns));
                        counters.measure_wake_up()
                    })
                });
                if relay_pid.is_none() {
                    // They were for any process, and the pacer may have run on another core.
                    result.waits = Vec::new();
                }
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

/// Ticks from `previous_ns` on, until `wait_until` returns `None`.
fn measure_stalls(
    interval_ns: u64,
    mut previous_ns: u64,
    mut wait_until: impl FnMut(u64) -> Option<WakeUp>,
) -> ProbeResult {
    let mut result = ProbeResult::default();
    // After a slow tick, the probe backs off for as long as that took, so that it starves no pacer.
    let (mut backoff_ns, mut min_cpu_ns) = (0, u64::MAX);
    while let due_ns = previous_ns + interval_ns + backoff_ns
        && let Some(WakeUp { time_ns, stolen_ns, cpu_ns, wait_ns }) = wait_until(due_ns)
    {
        min_cpu_ns = min_cpu_ns.min(cpu_ns);
        let is_slow = cpu_ns > MIN_STALL_NS.max(MIN_SLOWDOWN_FACTOR * min_cpu_ns);
        // Both terms measure the same stall. Lateness lacks its start, and the counters lack a stall
        // that the hypervisor does not report.
        let lateness_ns = time_ns.saturating_sub(due_ns);
        let stall_ns = lateness_ns.saturating_sub(wait_ns).max(stolen_ns + cpu_ns);
        if is_slow && backoff_ns > 0 {
            result.stalls.push(previous_ns..time_ns);
        } else if stall_ns > MIN_STALL_NS {
            let end_ns = time_ns.min(due_ns + stall_ns);
            result.stalls.push(previous_ns.max(end_ns - stall_ns)..end_ns);
        }
        if wait_ns > MIN_STALL_NS {
            result.waits.push(previous_ns.max(time_ns - wait_ns)..time_ns);
        }
        record_wake_up(&mut result, lateness_ns, interval_ns);
        previous_ns = time_ns;
        backoff_ns = if is_slow { cpu_ns.min(COARSE_INTERVAL_NS - FINE_INTERVAL_NS) } else { 0 };
    }
    result
}

/// Counts the periodic ticks that a wake-up `lateness_ns` after the first of them would serve.
fn record_wake_up(result: &mut ProbeResult, lateness_ns: u64, interval_ns: u64) {
    let count_late_ticks =
        |delay_ns: u64| (lateness_ns + delay_ns).saturating_sub(NS_PER_MS).div_ceil(interval_ns);
    result.tick_count += 1 + lateness_ns / interval_ns;
    result.late_tick_count += count_late_ticks(0);
    result.late_release_count += count_late_ticks(RELEASE_DELAY_NS);
    result.max_lateness_ns = result.max_lateness_ns.max(lateness_ns);
}
