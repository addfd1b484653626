//! Limits on the offset between a client's and a relay's monotonic clocks.

use std::ops::RangeInclusive;

use flatwire_model::timing::{
    CLOCK_DRIFT_PPM, EGRESS_ALLOWANCE_NS, PAUSE_BACKLOG_NS, RELAY_CLOCK_OFFSET_NS,
};

use crate::OffsetLimits;

/// An interval that contains `relay clock - client clock`. Delay only ever widens it, so a stall on
/// either side cannot make a converted instant look more recent than it is.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ClockOffset {
    limits: OffsetLimits,
    /// The relay's declaration: no packet to or from a client on another host is faster.
    pub min_latency_ns: u64,
    /// The latest origin that may precede the end of the relay's last pause, and `upper_ns` before it.
    pause: Option<(u64, i64)>,
    /// By how much the relay's notices have lowered `lower_ns` since the last round trip.
    pub notified_pause_ns: u64,
    /// The sum of all notices on this connection.
    total_pause_ns: u64,
    /// When a pause of the client's clock was detected, until a later ping has been answered.
    pub outdated_ns: Option<u64>,
}

impl ClockOffset {
    /// Measures a round trip from `sent_ns` to `received_ns` that the relay stamped with `relay_ns`.
    pub(crate) fn measure(sent_ns: u64, relay_ns: u64, received_ns: u64) -> Self {
        Self {
            limits: OffsetLimits::measure(sent_ns, relay_ns, relay_ns, received_ns),
            min_latency_ns: 0,
            pause: None,
            notified_pause_ns: 0,
            total_pause_ns: 0,
            outdated_ns: None,
        }
    }

    /// Narrows this sample to the `limits` that a proxy has measured, unless they contradict it.
    pub(crate) fn apply_proxy_limits(&mut self, limits: OffsetLimits) {
        self.limits = self.limits.intersect(limits).unwrap_or(self.limits);
    }

    /// Intersects with a newer `sample`. If they are disjoint, a clock has exceeded its drift limit
    /// and the sample replaces the interval.
    pub(crate) fn merge(&mut self, sample: Self) {
        let Self { total_pause_ns, outdated_ns, .. } = *self;
        let mut sample = Self { total_pause_ns, outdated_ns, ..sample.inherit_pause(*self) };
        let (_, upper_ns) = self.get_limits(sample.limits.client_ns);
        // A ping overtakes the messages that were sent during the pause, whose origins may follow it.
        if sample.shows_relay_pause(*self)
            && let Some((pause_ns, _)) = &mut sample.pause
        {
            let backlog_ns = upper_ns.abs_diff(sample.limits.lower_ns).min(PAUSE_BACKLOG_NS);
            *pause_ns = pause_ns.saturating_add(backlog_ns);
        }
        let limits = sample.limits.intersect(self.limits).unwrap_or(sample.limits);
        *self = Self { limits, ..sample };
    }

    /// Returns this sample with the last pause that it or `earlier` shows of the same relay's clock.
    pub(crate) fn inherit_pause(self, earlier: Self) -> Self {
        let (_, upper_ns) = earlier.get_limits(self.limits.client_ns);
        let relay_ns = self.limits.client_ns.saturating_add_signed(self.limits.lower_ns);
        let pause = self.shows_relay_pause(earlier).then_some((relay_ns, upper_ns));
        Self { pause: pause.or(earlier.pause), ..self }
    }

    /// Returns whether this sample is below the interval that `earlier` measured.
    pub(crate) fn shows_relay_pause(self, earlier: Self) -> bool {
        let (lower_ns, _) = earlier.get_limits(self.limits.client_ns);
        self.limits.upper_ns < lower_ns.saturating_add_unsigned(earlier.notified_pause_ns)
    }

    /// Allows for a pause of the relay's clock, in which the client's may have run.
    pub(crate) fn add_relay_pause(&mut self, length_ns: u64) {
        self.limits.lower_ns = self.limits.lower_ns.saturating_sub_unsigned(length_ns);
        self.notified_pause_ns = self.notified_pause_ns.saturating_add(length_ns);
        self.total_pause_ns = self.total_pause_ns.saturating_add(length_ns);
    }

    /// Converts the `included_pause_ns` of a delivery, which counts this connection's notices, to
    /// the count of all pauses of the client's clock, whose sum is `client_total_ns`.
    pub(crate) fn convert_included_pause_ns(
        &self,
        included_pause_ns: u64,
        client_total_ns: u64,
    ) -> u64 {
        let sum_ns = client_total_ns.saturating_add(included_pause_ns);
        if self.is_same_clock() { sum_ns.saturating_sub(self.total_pause_ns) } else { 0 }
    }

    /// Returns whether the client may run on the relay's host, and so shares its pauses.
    pub(crate) fn is_same_clock(&self) -> bool {
        (self.limits.lower_ns..=self.limits.upper_ns).contains(&(RELAY_CLOCK_OFFSET_NS as i64))
    }

    /// Returns the longest pause of the client's clock, if the newer `sample` proves one.
    pub(crate) fn find_client_pause_ns(&self, sample: Self) -> Option<u64> {
        let (lower_ns, upper_ns) = self.get_limits(sample.limits.client_ns);
        (sample.limits.lower_ns > upper_ns).then(|| sample.limits.upper_ns.abs_diff(lower_ns))
    }

    /// Returns the least change of the offset until `sample`.
    pub(crate) fn compute_least_rise_ns(&self, sample: Self) -> i64 {
        let (_, upper_ns) = self.get_limits(sample.limits.client_ns);
        sample.limits.lower_ns.saturating_sub(upper_ns)
    }

    /// Returns whether `relay_ns` is yet to come, which proves that the client's clock was stopped.
    pub(crate) fn is_in_future(&self, now_ns: u64, relay_ns: u64) -> bool {
        self.to_earliest_client_ns(now_ns, relay_ns) > (now_ns + EGRESS_ALLOWANCE_NS) as i64
    }

    /// Returns whether a message from `relay_ns` may be older than `bound_ns` because one of the two
    /// clocks were stopped, as in a paused virtual machine.
    pub(crate) fn may_hide_age(&self, now_ns: u64, relay_ns: u64, bound_ns: u64) -> bool {
        self.is_in_future(now_ns, relay_ns)
            || self.pause.is_some_and(|(pause_ns, upper_ns)| {
                relay_ns <= pause_ns
                    && relay_ns.saturating_add(bound_ns) <= now_ns.saturating_add_signed(upper_ns)
            })
    }

    pub(crate) fn get_uncertainty_ns(&self, client_ns: u64) -> u64 {
        let (lower_ns, upper_ns) = self.get_limits(client_ns);
        upper_ns.abs_diff(lower_ns)
    }

    /// Omits `notified_pause_ns`, which the relay subtracts until the client confirms it.
    pub(crate) fn to_earliest_relay_ns(self, client_ns: u64) -> u64 {
        client_ns
            .saturating_add(self.notified_pause_ns)
            .saturating_add_signed(self.get_limits(client_ns).0)
            .saturating_add(self.compute_least_latency_ns())
    }

    /// The limits are negative for an instant before the zero of the relay's clock.
    pub(crate) fn to_relay_range(self, client_ns: i64) -> RangeInclusive<i64> {
        let (lower_ns, upper_ns) = self.get_limits(client_ns as u64);
        client_ns.saturating_add(lower_ns)..=client_ns.saturating_add(upper_ns)
    }

    /// The result is negative for an instant before the zero of the client's clock.
    pub(crate) fn to_earliest_client_ns(self, now_ns: u64, relay_ns: u64) -> i64 {
        (relay_ns as i64).saturating_sub(self.get_limits(now_ns).1)
    }

    /// Like [`Self::to_earliest_client_ns`], but relies on the least latency, as an age may.
    pub(crate) fn to_client_origin_ns(self, now_ns: u64, relay_ns: u64) -> i64 {
        let earliest_ns = self.to_earliest_client_ns(now_ns, relay_ns);
        earliest_ns.saturating_add_unsigned(self.compute_least_latency_ns())
    }

    pub(crate) fn to_latest_client_ns(self, now_ns: u64, relay_ns: u64) -> i64 {
        (relay_ns as i64).saturating_sub(self.get_limits(now_ns).0)
    }

    /// Returns by how much each limit is known to miss the offset. A round trip below twice the
    /// declared latency disproves that, perhaps for one direction alone, or shows a short pause.
    fn compute_least_latency_ns(&self) -> u64 {
        let declared_ns = if self.is_same_clock() { 0 } else { self.min_latency_ns };
        let round_trip_ns = self.limits.upper_ns.abs_diff(self.limits.lower_ns);
        let measured_ns = round_trip_ns.saturating_sub(self.notified_pause_ns);
        let deficit_ns = declared_ns.saturating_mul(2).saturating_sub(measured_ns);
        // The width includes allowances for drift, so the true deficit is larger.
        declared_ns.saturating_sub(deficit_ns.saturating_mul(2))
    }

    fn get_limits(&self, client_ns: u64) -> (i64, i64) {
        let OffsetLimits { lower_ns, upper_ns, .. } = self.limits.widen_to(client_ns);
        (lower_ns, upper_ns)
    }
}

/// Returns the most by which two clocks disagree about `duration_ns`.
pub(crate) fn compute_drift_ns(duration_ns: u64) -> i64 {
    duration_ns.div_ceil(1_000_000 / (2 * CLOCK_DRIFT_PPM)) as i64
}

/// Converts recent instants of another client's clock, of which one is known to lie in an interval.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ClockShift {
    max_shift_ns: i64,
    uncertainty_ns: u64,
}

impl ClockShift {
    /// The other clock showed `other_ns` within `max_age_ns` before `now_ns`.
    pub(crate) fn new(other_ns: u64, now_ns: u64, max_age_ns: u64) -> Self {
        Self { max_shift_ns: now_ns.wrapping_sub(other_ns) as i64, uncertainty_ns: max_age_ns }
    }

    pub(crate) fn to_earliest_ns(self, other_ns: u64) -> u64 {
        self.to_latest_ns(other_ns).saturating_sub(self.uncertainty_ns)
    }

    pub(crate) fn to_latest_ns(self, other_ns: u64) -> u64 {
        other_ns.saturating_add_signed(self.max_shift_ns)
    }

    pub(crate) fn to_latest_signed_ns(self, other_ns: i64) -> i64 {
        other_ns.saturating_add(self.max_shift_ns)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn an_origin_in_the_future_shows_that_the_client_clock_stood_still() {
        let offset = ClockOffset::measure(0, 7_000_000_000, 100);
        assert!(!offset.may_hide_age(1_000, 7_000_001_000, 40_000_000));
        assert!(offset.may_hide_age(1_000, 7_005_000_000, 40_000_000));
    }

    #[test]
    fn notice_of_a_relay_pause_does_not_hide_it_from_the_next_round_trip() {
        let mut offset = ClockOffset::measure(0, 7_000_000_000, 100);
        offset.add_relay_pause(4_000_000_000);
        offset.merge(ClockOffset::measure(1_000_000_000, 7_000_001_000, 1_000_000_100));
        assert!(offset.may_hide_age(1_000_000_200, 7_000_000_500, 40_000_000));
    }

    /// Returns the microseconds that a sender and a receiver add to an age, after one round trip.
    fn compute_overstatements_us(offset_ns: u64, [forward_us, return_us]: [u64; 2]) -> [i64; 2] {
        let now_ns = (forward_us + return_us) * 1_000;
        let mut offset = ClockOffset::measure(0, offset_ns + forward_us * 1_000, now_ns);
        offset.min_latency_ns = 300_000;
        [
            (offset_ns + now_ns) as i64 - offset.to_earliest_relay_ns(now_ns) as i64,
            now_ns as i64 - offset.to_client_origin_ns(now_ns, offset_ns + now_ns),
        ]
        .map(|excess_ns| excess_ns.div_euclid(1_000))
    }

    #[test]
    fn least_latency_counts_unless_the_round_trip_or_a_shared_clock_disproves_it() {
        let remote_ns = 7_000_000_000;
        assert_eq!(compute_overstatements_us(remote_ns, [300, 700]), [400, 0]);
        assert_eq!(compute_overstatements_us(remote_ns, [200, 300]), [199, 99]);
        assert_eq!(compute_overstatements_us(remote_ns, [50, 60]), [60, 50]);
        assert_eq!(compute_overstatements_us(RELAY_CLOCK_OFFSET_NS, [10, 900]), [900, 10]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn interval_contains_the_relay_time_under_drift_and_delay(
            drift_ppm in -199i64..=199,
            round_trips in prop::collection::vec((0u64..3_000_000_000, 2u64..80_000_000, 2u64..80_000_000), 1..20),
        ) {
            let read_relay_clock = |time_ns: u64| (7_000_000_000 + time_ns).saturating_add_signed(time_ns as i64 * drift_ppm / 1_000_000);
            let mut offset = ClockOffset::measure(0, read_relay_clock(50), 100);
            let mut now_ns = 100;
            for (idle_ns, forward_ns, return_ns) in round_trips {
                let sent_ns = now_ns + idle_ns;
                prop_assert!(offset.to_earliest_relay_ns(sent_ns) <= read_relay_clock(sent_ns));
                prop_assert!(offset.to_relay_range(sent_ns as i64).contains(&(read_relay_clock(sent_ns) as i64)));
                now_ns = sent_ns + forward_ns + return_ns;
                offset.merge(ClockOffset::measure(sent_ns, read_relay_clock(sent_ns + forward_ns), now_ns));
            }
        }
    }
}
