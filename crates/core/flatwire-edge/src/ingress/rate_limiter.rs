//! The policer and the shaper of one flow, and their refill during pauses of the relay's clock.

use std::ops::RangeInclusive;

use flatwire_model::timing::POLICING_TOLERANCE_NS;
use flatwire_model::{NS_PER_MS, TokenBucket};

use crate::pause_sums::PauseTotals;

/// Extra policing tolerance for changes in the client's estimate of this relay's clock. The shaper
/// keeps it out of the demand on the links.
const CLOCK_TOLERANCE_NS: u64 = 5 * NS_PER_MS;

#[derive(Clone, Copy)]
pub(super) struct RateLimiter {
    /// Polices the sender's own timestamps, so that a stall of this relay rejects nothing.
    policer: TokenBucket,
    /// Makes the nominal arrivals conform to the booked demand, whatever the sender claims.
    shaper: TokenBucket,
    bound_ns: u64,
    applied_totals: PauseTotals,
}

impl RateLimiter {
    pub(super) fn new(burst_messages: u32, interval_ns: u64, bound_ns: u64) -> Self {
        let build_bucket =
            |tolerance_ns| TokenBucket::new(burst_messages, interval_ns, tolerance_ns);
        Self {
            policer: build_bucket(POLICING_TOLERANCE_NS + CLOCK_TOLERANCE_NS),
            shaper: build_bucket(POLICING_TOLERANCE_NS),
            bound_ns,
            applied_totals: PauseTotals::default(),
        }
    }

    /// Returns the time at which the policer admits a whole burst again.
    pub(super) fn compute_full_ns(mut self, totals: PauseTotals) -> u64 {
        self.apply_pauses(totals);
        self.policer.get_full_ns()
    }

    /// Admits a message if it conforms at any time in `origin_range_ns`. Returns its nominal arrival,
    /// which is no earlier than `min_arrival_ns`.
    pub(super) fn admit_message(
        &mut self,
        totals: PauseTotals,
        origin_range_ns: RangeInclusive<u64>,
        min_arrival_ns: u64,
    ) -> Option<u64> {
        self.apply_pauses(totals);
        if *origin_range_ns.end() < self.policer.get_conforming_ns() {
            return None;
        }
        self.policer.take_token(*origin_range_ns.start());
        Some(self.shaper.take_token(min_arrival_ns))
    }

    /// The sender's bucket may have filled for the whole length of a pause. Other relays' links have
    /// certainly sent only for its proven part, so the shaper gets no more. The difference postpones
    /// nominal arrivals, by at most `bound_ns`, which the release of a route allows for.
    fn apply_pauses(&mut self, totals: PauseTotals) {
        let applied = std::mem::replace(&mut self.applied_totals, totals);
        self.shaper.advance_refill(totals.proven_ns - applied.proven_ns);
        let min_full_ns = self.shaper.get_full_ns().saturating_sub(self.bound_ns);
        let max_refill_ns = self.policer.get_full_ns().saturating_sub(min_full_ns);
        self.policer.advance_refill(max_refill_ns.min(totals.length_ns - applied.length_ns));
    }
}

#[cfg(test)]
mod tests {
    use flatwire_model::ClockPause;

    use super::*;

    const INTERVAL_NS: u64 = 100 * NS_PER_MS;
    const BOUND_NS: u64 = 40 * NS_PER_MS;
    const START_NS: u64 = 10_000 * NS_PER_MS;

    #[test]
    fn burst_after_a_proven_pause_is_neither_rejected_nor_postponed() {
        let mut limiter = RateLimiter::new(4, INTERVAL_NS, BOUND_NS);
        for pause_ns in [0, 4 * INTERVAL_NS, 8 * INTERVAL_NS] {
            let totals = PauseTotals { length_ns: pause_ns, proven_ns: pause_ns };
            let arrivals_ns =
                [(); 5].map(|()| limiter.admit_message(totals, START_NS..=START_NS, START_NS));
            assert_eq!(arrivals_ns[..4], [Some(START_NS); 4], "pause_ns = {pause_ns}");
            assert_eq!(arrivals_ns[4], None, "pause_ns = {pause_ns}");
        }
    }

    #[test]
    fn false_pauses_give_a_greedy_sender_no_more_than_its_booked_demand() {
        let mut limiter = RateLimiter::new(4, INTERVAL_NS, BOUND_NS);
        let mut booked_demand = TokenBucket::new(4, INTERVAL_NS, POLICING_TOLERANCE_NS);
        let mut totals = PauseTotals::default();
        for now_ns in (0..10_000).map(|index| START_NS + index * NS_PER_MS) {
            totals.add_pause(ClockPause::new(now_ns, 3 * NS_PER_MS));
            while let Some(arrival_ns) = limiter.admit_message(totals, now_ns..=now_ns, now_ns) {
                assert!(booked_demand.try_take_token(arrival_ns), "now_ns = {now_ns}");
                assert!(arrival_ns <= now_ns + BOUND_NS + CLOCK_TOLERANCE_NS, "now_ns = {now_ns}");
            }
        }
    }
}
