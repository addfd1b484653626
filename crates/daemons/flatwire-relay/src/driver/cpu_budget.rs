//! Keeps the event loop from using up a CPU quota that it shares with a pacer of normal priority.
//!
//! The kernel would stop the pacer too, for the rest of the period. A quota does not apply to real-time threads.

use std::collections::VecDeque;

use flatwire_model::{NS_PER_MS, NS_PER_S};
use flatwire_pacer::RelayClock;
use flatwire_sys::clock::sleep_for;
use flatwire_sys::cpu_quota::{CpuQuota, read_cpu_quota};
use flatwire_sys::priority::{read_cpu_time, read_process_cpu_time};

/// The part of the quota at which the event loop pauses. The rest covers one step, and the time that the
/// kernel has assigned to other cores.
const MAX_PROCESS_PERCENT: u64 = 90;
/// The part of the quota that the event loop gets even if the other threads need all of it.
const MIN_LOOP_PERCENT: u64 = 10;
/// A pause lasts a multiple of this fraction of the period.
const PAUSE_DIVISOR: u64 = 20;
const SAMPLE_INTERVAL_NS: u64 = NS_PER_MS / 2;
/// The least time between two reads of the quota. Only the start and a pause cause one.
const READ_INTERVAL_NS: u64 = NS_PER_S;

/// The CPU times of the process and of the event loop, at `time_ns`.
#[derive(Clone, Copy, Debug, Default)]
struct Sample {
    time_ns: u64,
    process_ns: u64,
    loop_ns: u64,
}

#[derive(Default)]
pub(super) struct CpuBudget {
    quota: Option<CpuQuota>,
    next_read_ns: u64,
    /// Whether the last read was followed by no pause. A pause may be due to a quota that was since raised.
    is_current: bool,
    /// Those of the last period, and the one before.
    samples: VecDeque<Sample>,
}

impl CpuBudget {
    pub(super) fn has_quota(&self) -> bool {
        self.quota.is_some()
    }

    /// Blocks the calling thread while the last period has used the budget, for at most one period.
    pub(super) fn wait_for_budget(&mut self, clock: &RelayClock) {
        let now_ns = clock.now_ns();
        if !self.is_current && now_ns >= self.next_read_ns {
            self.is_current = true;
            (self.quota, self.next_read_ns) = (read_cpu_quota(), now_ns + READ_INTERVAL_NS);
        }
        let Some(quota) = self.quota else { return };
        if self.samples.back().is_some_and(|last| now_ns < last.time_ns + SAMPLE_INTERVAL_NS) {
            return;
        }
        for _ in 0..PAUSE_DIVISOR {
            let sample = Sample {
                time_ns: clock.now_ns(),
                process_ns: read_process_cpu_time().as_nanos() as u64,
                loop_ns: read_cpu_time().as_nanos() as u64,
            };
            if !self.is_exhausted(quota, sample) {
                return;
            }
            self.is_current = false;
            sleep_for(quota.period_ns / PAUSE_DIVISOR);
        }
    }

    /// Adds `sample`, and returns whether the event loop must pause. The kernel's periods have an unknown
    /// phase, so the limit applies to every interval of that length.
    fn is_exhausted(&mut self, quota: CpuQuota, sample: Sample) -> bool {
        self.samples.push_back(sample);
        let start_ns = sample.time_ns.saturating_sub(quota.period_ns);
        while self.samples.get(1).is_some_and(|second| second.time_ns <= start_ns) {
            self.samples.pop_front();
        }
        let first = self.samples[0];
        // After an idle time, the first sample is much older than one period.
        let span_ns = (sample.time_ns - first.time_ns).max(quota.period_ns);
        let loop_ns = sample.loop_ns - first.loop_ns;
        let other_ns = (sample.process_ns - first.process_ns).saturating_sub(loop_ns);
        let other_ns = u128::from(other_ns) * u128::from(quota.period_ns) / u128::from(span_ns);
        let free_ns = (quota.quota_ns * MAX_PROCESS_PERCENT / 100).saturating_sub(other_ns as u64);
        loop_ns >= free_ns.max(quota.quota_ns * MIN_LOOP_PERCENT / 100)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUOTA: CpuQuota = CpuQuota { quota_ns: 50 * NS_PER_MS, period_ns: 100 * NS_PER_MS };

    /// Runs 3 s in which the pacer takes `pacer_percent` of a core. The event loop sleeps for 1 s, and then
    /// needs `loop_percent`. Returns the process's most CPU time in one period, and the event loop's total.
    fn run_load(pacer_percent: u64, loop_percent: u64) -> [u64; 2] {
        let (mut budget, mut sample) = (CpuBudget::default(), Sample::default());
        let (mut resume_ns, mut totals_ns) = (0, Vec::new());
        budget.is_exhausted(QUOTA, sample);
        while sample.time_ns < 3 * NS_PER_S {
            if sample.time_ns >= resume_ns.max(NS_PER_S) {
                if budget.is_exhausted(QUOTA, sample) {
                    resume_ns = sample.time_ns + QUOTA.period_ns / PAUSE_DIVISOR;
                } else {
                    sample.loop_ns += SAMPLE_INTERVAL_NS * loop_percent / 100;
                }
            }
            sample.time_ns += SAMPLE_INTERVAL_NS;
            sample.process_ns = sample.loop_ns + sample.time_ns * pacer_percent / 100;
            totals_ns.push(sample.process_ns);
        }
        let periods = totals_ns.windows((QUOTA.period_ns / SAMPLE_INTERVAL_NS) as usize + 1);
        [periods.map(|totals| totals[totals.len() - 1] - totals[0]).max().unwrap(), sample.loop_ns]
    }

    #[test]
    fn event_loop_that_needs_a_whole_core_never_uses_up_the_quota() {
        let [period_ns, loop_ns] = run_load(25, 100);
        assert!(period_ns < QUOTA.quota_ns, "period_ns = {period_ns}");
        assert!(loop_ns > 360 * NS_PER_MS, "loop_ns = {loop_ns}");
    }

    #[test]
    fn event_loop_that_fits_never_pauses() {
        assert_eq!(run_load(25, 18)[1], 360 * NS_PER_MS);
    }

    #[test]
    fn event_loop_runs_beside_a_pacer_that_needs_the_whole_quota() {
        assert!(run_load(50, 100)[1] > 90 * NS_PER_MS);
    }
}
