//! Keeps an overloaded pacer below the kernel's limit for real-time threads.
//!
//! The kernel stops a real-time thread that uses over 95% of a second for the rest of that second.

use flatwire_model::{NS_PER_MS, NS_PER_US};

const MIN_SLEEP_PERCENT: u64 = 7;
/// The part of each sleep that the kernel counts as the thread's running time.
const SLEEP_OVERHEAD_NS: u64 = 20 * NS_PER_US;
/// How long a thread that has slept enough may run without a sleep, so that none slows a catch-up.
/// Any second then still has `MIN_SLEEP_PERCENT` of the rest.
const MAX_CREDIT_NS: u64 = 100 * NS_PER_MS;
/// How long one forced sleep lets the thread run.
const FORCED_CREDIT_NS: u64 = 4 * NS_PER_MS;

#[derive(Debug, Default)]
pub(crate) struct SleepDebt {
    /// The time up to which past sleeps satisfy [`MIN_SLEEP_PERCENT`].
    credit_end_ns: u64,
}

impl SleepDebt {
    /// Returns the end of a sleep that starts at `now_ns`: `wake_ns`, or later if the thread has
    /// slept too little.
    pub(crate) fn plan_sleep(&mut self, now_ns: u64, wake_ns: u64) -> u64 {
        let start_ns = self.credit_end_ns.max(now_ns - FORCED_CREDIT_NS);
        let is_overdue = start_ns + FORCED_CREDIT_NS <= now_ns;
        let forced_ns = if is_overdue { FORCED_CREDIT_NS * MIN_SLEEP_PERCENT / 100 } else { 0 };
        let end_ns = wake_ns.max(now_ns + forced_ns);
        let credit_ns =
            (end_ns - now_ns).saturating_sub(SLEEP_OVERHEAD_NS) * 100 / MIN_SLEEP_PERCENT;
        self.credit_end_ns = (start_ns + credit_ns).min(end_ns + MAX_CREDIT_NS);
        end_ns
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_has_slept_catches_up_without_a_forced_sleep() {
        let mut debt = SleepDebt::default();
        let start_ns = debt.plan_sleep(1_000 * NS_PER_MS, 1_010 * NS_PER_MS);
        for now_ns in (start_ns..start_ns + MAX_CREDIT_NS).step_by(250_000) {
            assert_eq!(debt.plan_sleep(now_ns, 0), now_ns);
        }
    }

    #[test]
    fn a_thread_that_is_never_idle_sleeps_just_enough_to_avoid_throttling() {
        let mut debt = SleepDebt::default();
        let (mut now_ns, mut slept_ns) = (1_000 * NS_PER_MS, 0);
        while now_ns < 2_000 * NS_PER_MS {
            let end_ns = debt.plan_sleep(now_ns, 0);
            slept_ns += end_ns - now_ns;
            now_ns = end_ns + 250 * NS_PER_US;
        }
        assert!((60..80).contains(&(slept_ns / NS_PER_MS)), "slept_ns = {slept_ns}");
    }
}
