//! Round-trip estimation and the send window of one channel.
//!
//! The window follows queueing delay. Loss alone shrinks it only past 20%, because eight links that
//! each lose 1% at random must not throttle it.

use flatwire_model::{NS_PER_MS, NS_PER_S};

/// Longest time for which a receiver delays an acknowledgement.
pub(crate) const ACK_DELAY_NS: u64 = 5 * NS_PER_MS;
/// Smallest window, and the packet count at which a receiver acknowledges without delay.
pub(crate) const MIN_WINDOW_PACKETS: usize = 4;
pub(crate) const INITIAL_WINDOW_PACKETS: usize = 12;
/// A new leader's first entries hold the operations that relays queued during the election.
pub(crate) const INITIAL_REPLICATION_WINDOW_PACKETS: usize = 192;
const MAX_WINDOW_PACKETS: usize = 768;
/// The window grows while the round trip exceeds its minimum by less than this.
const TARGET_QUEUE_DELAY_NS: u64 = 25 * NS_PER_MS;
const MIN_RTT_LIFETIME_NS: u64 = 10 * NS_PER_S;
const INITIAL_PROBE_TIMEOUT_NS: u64 = 80 * NS_PER_MS;
/// Covers the reordering that a link causes when it resends a cell.
const REORDER_ALLOWANCE_NS: u64 = 5 * NS_PER_MS;
/// A sample that exceeds the probe timeout by this much may span a pause of either node.
const OUTLIER_MARGIN_NS: u64 = NS_PER_S / 2;

#[derive(Debug)]
pub(crate) struct Congestion {
    /// In half packets, so that an acknowledgement can subtract one half.
    doubled_window: usize,
    smoothed_rtt_ns: Option<u64>,
    rtt_variation_ns: u64,
    latest_rtt_ns: u64,
    min_rtt_ns: u64,
    min_rtt_expiry_ns: u64,
    /// The time of the latest outlier, and its round trip.
    outlier_ns: Option<(u64, u64)>,
}

impl Default for Congestion {
    fn default() -> Self {
        Self::new(INITIAL_WINDOW_PACKETS)
    }
}

impl Congestion {
    pub(crate) fn new(window_packets: usize) -> Self {
        Self {
            doubled_window: 2 * window_packets,
            smoothed_rtt_ns: None,
            rtt_variation_ns: 0,
            latest_rtt_ns: 0,
            min_rtt_ns: 0,
            min_rtt_expiry_ns: 0,
            outlier_ns: None,
        }
    }

    pub(crate) fn get_window_packets(&self) -> usize {
        self.doubled_window / 2
    }

    pub(crate) fn get_round_trip_limit_ns(&self) -> Option<u64> {
        Some(self.smoothed_rtt_ns? + 4 * self.rtt_variation_ns)
    }

    pub(crate) fn get_probe_timeout_ns(&self) -> u64 {
        self.get_round_trip_limit_ns().map_or(INITIAL_PROBE_TIMEOUT_NS, |limit_ns| {
            limit_ns + ACK_DELAY_NS + REORDER_ALLOWANCE_NS
        })
    }

    /// Returns the age at which a packet is lost if a later one has been acknowledged.
    pub(crate) fn get_loss_delay_ns(&self) -> u64 {
        self.smoothed_rtt_ns.unwrap_or(0).max(self.latest_rtt_ns) * 9 / 8 + REORDER_ALLOWANCE_NS
    }

    /// Returns whether a sample measures the path. An outlier does only if it repeats one that had
    /// ended shortly before its packet was sent, so no pause lengthens the timers.
    fn check_sample(&mut self, now_ns: u64, rtt_ns: u64) -> bool {
        let sent_ns = now_ns - rtt_ns;
        if self.outlier_ns.is_some_and(|(outlier_ns, _)| sent_ns < outlier_ns) {
            return false;
        }
        let is_repeated = self.outlier_ns.take().is_some_and(|(outlier_ns, outlier_rtt_ns)| {
            sent_ns < outlier_ns + MIN_RTT_LIFETIME_NS
                && rtt_ns.abs_diff(outlier_rtt_ns) < OUTLIER_MARGIN_NS
        });
        let is_valid = is_repeated || rtt_ns <= self.get_probe_timeout_ns() + OUTLIER_MARGIN_NS;
        self.outlier_ns = (!is_valid).then_some((now_ns, rtt_ns));
        is_valid
    }

    pub(crate) fn handle_rtt_sample(&mut self, now_ns: u64, rtt_ns: u64) {
        if !self.check_sample(now_ns, rtt_ns) {
            return;
        }
        self.latest_rtt_ns = rtt_ns;
        if rtt_ns <= self.min_rtt_ns || now_ns >= self.min_rtt_expiry_ns {
            self.min_rtt_ns = rtt_ns;
            self.min_rtt_expiry_ns = now_ns + MIN_RTT_LIFETIME_NS;
        }
        self.rtt_variation_ns = self.smoothed_rtt_ns.map_or(rtt_ns / 4, |smoothed_ns| {
            (3 * self.rtt_variation_ns + smoothed_ns.abs_diff(rtt_ns)) / 4
        });
        self.smoothed_rtt_ns = Some((7 * self.smoothed_rtt_ns.unwrap_or(rtt_ns) + rtt_ns) / 8);
    }

    /// Adjusts the window for one acknowledged packet. A window that was not in use does not grow.
    pub(crate) fn handle_ack(&mut self, was_window_limited: bool) {
        if self.latest_rtt_ns > self.min_rtt_ns + TARGET_QUEUE_DELAY_NS {
            self.resize_window(-1);
        } else if was_window_limited {
            self.resize_window(2);
        }
    }

    pub(crate) fn handle_loss(&mut self) {
        self.resize_window(-8);
    }

    fn resize_window(&mut self, half_packets: isize) {
        self.doubled_window = self
            .doubled_window
            .saturating_add_signed(half_packets)
            .clamp(2 * MIN_WINDOW_PACKETS, 2 * MAX_WINDOW_PACKETS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_leaves_the_timers_and_a_slower_path_lengthens_them() {
        let mut congestion = Congestion::default();
        congestion.handle_rtt_sample(NS_PER_S, 20 * NS_PER_MS);
        let timers_ns = (congestion.get_probe_timeout_ns(), congestion.get_loss_delay_ns());
        // After a pause of 18 s, the peer acknowledges every packet that waited.
        for rtt_ms in (300..=18_000).rev().step_by(300) {
            congestion.handle_rtt_sample(20 * NS_PER_S, rtt_ms * NS_PER_MS);
        }
        assert_eq!((congestion.get_probe_timeout_ns(), congestion.get_loss_delay_ns()), timers_ns);
        for time_s in [23, 26] {
            congestion.handle_rtt_sample(time_s * NS_PER_S, 2 * NS_PER_S);
        }
        assert!(congestion.get_loss_delay_ns() > 2 * NS_PER_S);
    }
}
