//! When the pacer sleeps and when it spins.

use flatwire_model::{NS_PER_MS, NS_PER_US};
use flatwire_proto::{Forwarder, Slot};

use crate::cutoff::CutoffPolicy;
use crate::{PacerStatus, RelayClock, WaitStrategy};

/// Longest time before a release at which the pacer wakes. An idle virtual CPU wakes later than a
/// busy one, so a wake-up that misses the release reveals the load.
const MAX_WAKE_LEAD_NS: u64 = NS_PER_MS;
/// Exceeds the usual delay from the end of a sleep until the thread runs, on a virtual CPU that is awake.
const WAKE_LATENCY_NS: u64 = 50 * NS_PER_US;
/// The kernel stops a real-time thread that uses over 95% of a second for the rest of that second.
/// The pacer prevents that by sleeping for at least this part of the time.
const MIN_SLEEP_PERCENT: u64 = 7;
const MAX_READ_INTERVAL_NS: u64 = 25 * NS_PER_MS;
const MIN_SLEEP_NS: u64 = 20 * NS_PER_US;
/// How far back and ahead sleep is counted.
const SLEEP_WINDOW_NS: u64 = 4 * NS_PER_MS;

/// What to do before the next step of the worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    SpinUntil(u64),
    SleepUntil(u64),
}

impl Wait {
    pub fn end_ns(self) -> u64 {
        let (Self::SpinUntil(time_ns) | Self::SleepUntil(time_ns)) = self;
        time_ns
    }

    pub fn block_thread(self, clock: &RelayClock) {
        match self {
            Self::SpinUntil(time_ns) => _ = clock.spin_until(time_ns),
            Self::SleepUntil(time_ns) => clock.sleep_until(time_ns),
        }
    }
}

#[derive(Debug)]
pub struct WaitPolicy {
    pub strategy: WaitStrategy,
    pub cutoff: CutoffPolicy,
    pub has_own_cpu: bool,
    shortest_period_ns: u64,
    /// The time up to which past sleeps satisfy [`MIN_SLEEP_PERCENT`].
    sleep_credit_end_ns: u64,
}

impl WaitPolicy {
    pub fn new(PacerStatus { wait_strategy, has_own_cpu, .. }: PacerStatus) -> Self {
        Self {
            strategy: wait_strategy,
            cutoff: CutoffPolicy::new(),
            shortest_period_ns: 0,
            has_own_cpu,
            sleep_credit_end_ns: 0,
        }
    }

    /// Adapts the policy to the schedules of the links of `forwarder`.
    pub fn update_schedules(&mut self, forwarder: &Forwarder) {
        self.shortest_period_ns = forwarder.find_shortest_period_ns();
        // On a shared CPU the other threads evict the caches, so a fill needs the whole guard time.
        if self.has_own_cpu {
            self.cutoff.set_schedules(forwarder.iter_schedules());
        }
    }

    /// Returns when to fill `slot`.
    pub fn compute_fill_ns(&self, slot: &Slot) -> u64 {
        // Sleeping between the fill and the send would make the cell's stated send delay too low.
        if self.strategy == WaitStrategy::InsecureCoalesce {
            slot.release_ns
        } else {
            self.cutoff.compute_cutoff_ns(slot)
        }
    }

    /// Returns the time from which the thread stays awake for `slot`.
    pub fn compute_wake_ns(&self, slot: &Slot) -> u64 {
        // The lead and the noise together leave about half of a shared CPU to the other threads.
        let wake_ns = slot.release_ns - MAX_WAKE_LEAD_NS.min(self.shortest_period_ns / 3);
        match self.strategy {
            WaitStrategy::InsecureCoalesce => slot.release_ns,
            _ if self.has_own_cpu => wake_ns.min(self.compute_fill_ns(slot) - WAKE_LATENCY_NS),
            _ => wake_ns,
        }
    }

    /// Returns the longest idle time between reads. It delays records whose path ends here.
    pub fn get_read_interval_ns(&self) -> u64 {
        match self.strategy {
            WaitStrategy::InsecureCoalesce => {
                self.shortest_period_ns.clamp(NS_PER_MS, MAX_READ_INTERVAL_NS)
            }
            _ if self.has_own_cpu => 100 * NS_PER_US,
            _ => 500 * NS_PER_US,
        }
    }

    /// Returns how to pass the idle time until `wake_ns`.
    pub fn plan_wait(&mut self, now_ns: u64, wake_ns: u64) -> Wait {
        if self.strategy == WaitStrategy::Spin || wake_ns < now_ns + MIN_SLEEP_NS {
            return Wait::SpinUntil(wake_ns);
        }
        let credit_ns = (wake_ns - now_ns) * 100 / MIN_SLEEP_PERCENT;
        let start_ns = self.sleep_credit_end_ns.max(now_ns - SLEEP_WINDOW_NS);
        self.sleep_credit_end_ns = (start_ns + credit_ns).min(wake_ns + SLEEP_WINDOW_NS);
        Wait::SleepUntil(wake_ns)
    }

    /// Returns whether a forced sleep may delay a release. While the links catch up in turn, one of
    /// them always has a release pending.
    pub fn is_sleep_urgent(&self, now_ns: u64) -> bool {
        now_ns >= self.sleep_credit_end_ns + SLEEP_WINDOW_NS
    }

    /// Returns a short sleep if the thread has been too busy to find one. A sleep that would delay
    /// the fill at `fill_ns` is postponed for up to two periods. Each sleep also costs a wake-up, so a
    /// thread that is more than a period behind sleeps rarely and for longer.
    pub fn plan_forced_sleep(&mut self, now_ns: u64, fill_ns: u64) -> Option<Wait> {
        let is_exempt =
            matches!(self.strategy, WaitStrategy::Spin | WaitStrategy::InsecureCoalesce);
        let busy_ns = now_ns.saturating_sub(self.sleep_credit_end_ns).min(SLEEP_WINDOW_NS);
        let sleep_ns = busy_ns * MIN_SLEEP_PERCENT / 100;
        let ends_before_fill = now_ns + sleep_ns + WAKE_LATENCY_NS / 2 <= fill_ns;
        let is_behind = now_ns.saturating_sub(fill_ns) > self.shortest_period_ns;
        let is_overdue = busy_ns >= SLEEP_WINDOW_NS / 2
            || (!is_behind && busy_ns / 2 >= self.shortest_period_ns);
        let is_due = sleep_ns >= MIN_SLEEP_NS && (ends_before_fill || is_overdue);
        (!is_exempt && is_due).then(|| self.plan_wait(now_ns, now_ns + sleep_ns))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_is_never_idle_sleeps_just_enough_to_avoid_throttling() {
        let mut policy = WaitPolicy::new(PacerStatus {
            wait_strategy: WaitStrategy::Sleep,
            ..Default::default()
        });
        let (mut now_ns, mut slept_ns) = (1_000 * NS_PER_MS, 0);
        while now_ns < 2_000 * NS_PER_MS {
            let end_ns = policy.plan_forced_sleep(now_ns, now_ns).map_or(now_ns, Wait::end_ns);
            slept_ns += end_ns - now_ns;
            now_ns = end_ns + 250 * NS_PER_US;
        }
        assert!((60..80).contains(&(slept_ns / NS_PER_MS)), "slept_ns = {slept_ns}");
    }

    #[test]
    fn a_thread_that_is_behind_takes_fewer_and_longer_sleeps() {
        let sleeps_us = [0, NS_PER_MS].map(|lateness_ns| {
            let mut policy = WaitPolicy::new(PacerStatus::default());
            let start_ns = 1_000 * NS_PER_MS;
            (policy.shortest_period_ns, policy.sleep_credit_end_ns) = (250 * NS_PER_US, start_ns);
            (start_ns..).step_by(10_000).find_map(|now_ns| {
                let wait = policy.plan_forced_sleep(now_ns, now_ns - lateness_ns)?;
                Some((wait.end_ns() - now_ns) / NS_PER_US)
            })
        });
        assert_eq!(sleeps_us, [Some(35), Some(140)]);
    }

    #[test]
    fn urgent_sleeps_alone_avoid_throttling() {
        let mut policy = WaitPolicy::new(PacerStatus::default());
        let (mut now_ns, mut slept_ns) = (1_000 * NS_PER_MS, 0);
        while now_ns < 2_000 * NS_PER_MS {
            if policy.is_sleep_urgent(now_ns) {
                let end_ns = policy.plan_forced_sleep(now_ns, now_ns).unwrap().end_ns();
                (slept_ns, now_ns) = (slept_ns + end_ns - now_ns, end_ns);
            }
            now_ns += 50 * NS_PER_US;
        }
        assert!(slept_ns > 60 * NS_PER_MS, "slept_ns = {slept_ns}");
    }
}
