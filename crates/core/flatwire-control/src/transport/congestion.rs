//! Round-trip estimation and the send window of one channel.
//!
//! The window follows a standing queue, which delays every packet. A stalled host delays only those
//! that it holds, and a smaller window would not help them. Loss alone shrinks the window only past 20%,
//! because eight links that each lose 1% at random must not throttle it.

use flatwire_model::{ControlPriority, MAX_DATAGRAM_BYTES, NS_PER_MS, NS_PER_S, NodeId};

use super::outbox::carries_transfers;
use crate::PathEstimate;

/// Longest time for which a receiver delays an acknowledgement.
pub(crate) const ACK_DELAY_NS: u64 = 5 * NS_PER_MS;
/// Smallest window, and the packet count at which a receiver acknowledges without delay.
pub(crate) const MIN_WINDOW_PACKETS: usize = 4;
const MAX_WINDOW_PACKETS: usize = 768;
/// The window is stored in these fractions of a packet.
const PACKET_UNITS: isize = 8;
/// A round trip is delayed if it exceeds the minimum by this and by that minimum. The waits for slots
/// alone vary that much on a long route.
const MIN_TARGET_QUEUE_DELAY_NS: u64 = 25 * NS_PER_MS;
/// A queue is standing if the packets that are sent in this time after a delayed one are all delayed.
const STANDING_QUEUE_INTERVAL_NS: u64 = 100 * NS_PER_MS;
/// For this long after a standing queue, the window grows by an eighth in a round trip and does not double.
const SLOW_GROWTH_INTERVAL_NS: u64 = NS_PER_S;
const MIN_RTT_LIFETIME_NS: u64 = 10 * NS_PER_S;
const INITIAL_PROBE_TIMEOUT_NS: u64 = 80 * NS_PER_MS;
/// Covers the reordering that a link causes when it resends a cell.
const REORDER_ALLOWANCE_NS: u64 = 5 * NS_PER_MS;
/// A sample that exceeds the probe timeout by this much may span a pause of either node.
const OUTLIER_MARGIN_NS: u64 = NS_PER_S / 2;

/// A window whose payload the path sends in this time cannot be the cause of a standing queue.
const DRAIN_TIME_NS: u64 = 75 * NS_PER_MS;

/// The window of transfers holds at most this much beyond the round trip. On a long and thin path, it would otherwise
/// reach the 2 s after which a link drops a control record before a standing queue is detected.
const MAX_QUEUE_TIME_NS: u64 = 750 * NS_PER_MS;
/// Beside setups, `Telemetry` gets one part in this many of a link.
const TELEMETRY_SHARE_DIVISOR: u64 = 8;

#[derive(Clone, Copy, Debug)]
pub(crate) struct WindowLimits {
    initial_packets: usize,
    /// A standing queue shrinks the window no further, since other traffic or a slow host is then its cause.
    floor_packets: usize,
    /// Losses shrink the window no further.
    min_packets: usize,
    max_packets: usize,
    /// Stands in for the measured round trip until there is one.
    path_round_trip_ns: u64,
    /// Whether a busy link leaves the channel only a small share, so that its own window fills the queue.
    has_small_share: bool,
}

impl WindowLimits {
    /// The floor is the channel's share of what `path` sends without a standing queue.
    pub(crate) fn new(ends: [NodeId; 2], priority: ControlPriority, path: PathEstimate) -> Self {
        use ControlPriority::{Restoration, Setup};
        let capacity_packets = path.compute_transfer_bytes(DRAIN_TIME_NS) / MAX_DATAGRAM_BYTES;
        let (initial_packets, floor_packets) = match (ends, priority) {
            ([NodeId::Relay(_), NodeId::Relay(_)], _) => (12, 0),
            // A new leader's first entries hold the operations that relays queued during the election.
            ([NodeId::Planner(_), NodeId::Planner(_)], Restoration) => {
                (256, capacity_packets.min(512))
            }
            // A relay resubmits its operations to a new leader, which answers them all at once.
            // On a long path, each doubling would cost a round trip.
            (_, Restoration | Setup) => {
                let path_packets =
                    path.compute_transfer_bytes(path.round_trip_ns) / MAX_DATAGRAM_BYTES;
                ((path_packets / 2).clamp(64, MAX_WINDOW_PACKETS), (capacity_packets / 4).min(64))
            }
            _ => (12, (capacity_packets / 8).min(24)),
        };
        let path_packets = path.compute_window_bytes() / MAX_DATAGRAM_BYTES;
        let has_small_share = priority == ControlPriority::Telemetry;
        let queue_time_ns =
            MAX_QUEUE_TIME_NS / if has_small_share { TELEMETRY_SHARE_DIVISOR } else { 1 };
        let max_packets = match carries_transfers(ends, priority) {
            true => {
                path.compute_transfer_bytes(path.round_trip_ns + queue_time_ns) / MAX_DATAGRAM_BYTES
            }
            false => MAX_WINDOW_PACKETS,
        };
        // The floors of a leader's channels to all relays add up to more than a link's queue holds.
        let is_replication =
            matches!((ends, priority), ([NodeId::Planner(_), NodeId::Planner(_)], Restoration));
        Self {
            min_packets: MIN_WINDOW_PACKETS.max(if is_replication { floor_packets } else { 0 }),
            max_packets: max_packets.clamp(MIN_WINDOW_PACKETS, MAX_WINDOW_PACKETS),
            initial_packets: (initial_packets.min(path_packets))
                .max(floor_packets.max(MIN_WINDOW_PACKETS)),
            floor_packets,
            path_round_trip_ns: path.round_trip_ns,
            has_small_share,
        }
    }
}

#[derive(Debug)]
pub(crate) struct Congestion {
    pub limits: WindowLimits,
    /// In [`PACKET_UNITS`].
    window_units: isize,
    /// The time of the first of the latest consecutive delayed samples.
    first_delayed_ns: Option<u64>,
    has_standing_queue: bool,
    slow_growth_end_ns: u64,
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
        Self::new(WindowLimits {
            initial_packets: 12,
            floor_packets: 0,
            min_packets: MIN_WINDOW_PACKETS,
            max_packets: MAX_WINDOW_PACKETS,
            path_round_trip_ns: 0,
            has_small_share: false,
        })
    }
}

impl Congestion {
    pub(crate) fn new(limits: WindowLimits) -> Self {
        Self {
            limits,
            window_units: PACKET_UNITS * limits.initial_packets as isize,
            first_delayed_ns: None,
            has_standing_queue: false,
            slow_growth_end_ns: 0,
            smoothed_rtt_ns: None,
            rtt_variation_ns: 0,
            latest_rtt_ns: 0,
            min_rtt_ns: 0,
            min_rtt_expiry_ns: 0,
            outlier_ns: None,
        }
    }

    pub(crate) fn get_window_packets(&self) -> usize {
        (self.window_units / PACKET_UNITS) as usize
    }

    pub(crate) fn get_round_trip_limit_ns(&self) -> Option<u64> {
        Some(self.smoothed_rtt_ns? + 4 * self.rtt_variation_ns)
    }

    /// Like [`Self::get_round_trip_limit_ns`], with the path's round trip before the first sample.
    pub(crate) fn estimate_round_trip_ns(&self) -> u64 {
        self.get_round_trip_limit_ns().unwrap_or(self.limits.path_round_trip_ns)
    }

    pub(crate) fn get_probe_timeout_ns(&self) -> u64 {
        let timeout_ns = self.estimate_round_trip_ns() + ACK_DELAY_NS + REORDER_ALLOWANCE_NS;
        match self.smoothed_rtt_ns {
            Some(_) => timeout_ns,
            None => timeout_ns.max(INITIAL_PROBE_TIMEOUT_NS),
        }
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
            if self.limits.has_small_share {
                // Such a queue grows by over the outliers' margin within one round trip.
                self.first_delayed_ns.get_or_insert(now_ns);
                self.has_standing_queue = true;
            }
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
        self.detect_standing_queue(now_ns, rtt_ns);
    }

    fn detect_standing_queue(&mut self, now_ns: u64, rtt_ns: u64) {
        let is_delayed = rtt_ns > self.min_rtt_ns + self.min_rtt_ns.max(MIN_TARGET_QUEUE_DELAY_NS);
        self.first_delayed_ns = self.first_delayed_ns.or(Some(now_ns)).filter(|_| is_delayed);
        self.has_standing_queue = (self.first_delayed_ns)
            .is_some_and(|first_ns| now_ns - rtt_ns >= first_ns + STANDING_QUEUE_INTERVAL_NS);
        if self.has_standing_queue {
            self.slow_growth_end_ns = now_ns + SLOW_GROWTH_INTERVAL_NS;
        }
    }

    /// Adjusts the window for one acknowledged packet. A window that was not in use does not grow.
    pub(crate) fn handle_ack(&mut self, now_ns: u64, was_window_limited: bool) {
        let floor_units = PACKET_UNITS * self.limits.floor_packets as isize;
        let is_below_floor = self.window_units < floor_units;
        if self.has_standing_queue && self.window_units > floor_units {
            self.resize_window(-PACKET_UNITS / 2);
        } else if was_window_limited && (self.first_delayed_ns.is_none() || is_below_floor) {
            self.resize_window(if now_ns < self.slow_growth_end_ns { 1 } else { PACKET_UNITS });
        }
    }

    /// A failed or stalled route says nothing about the queues of the one that has replaced it. With a small
    /// share, however, the channel's own queue has probably caused that change, and the route will be used again.
    pub(crate) fn handle_loss(&mut self, has_route_changed: bool) {
        if !has_route_changed || self.limits.has_small_share {
            self.resize_window(-4 * PACKET_UNITS);
        }
    }

    fn resize_window(&mut self, change_units: isize) {
        let [min_units, max_units] = [self.limits.min_packets, self.limits.max_packets]
            .map(|count| PACKET_UNITS * count as isize);
        self.window_units = (self.window_units + change_units).clamp(min_units, max_units);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the window after 2 s in which a packet is sent every millisecond, and is acknowledged at
    /// the time that `compute_ack_ms` returns.
    fn compute_final_window(compute_ack_ms: impl Fn(u64) -> u64) -> usize {
        let mut congestion = Congestion::new(WindowLimits {
            initial_packets: 100,
            floor_packets: 50,
            min_packets: MIN_WINDOW_PACKETS,
            max_packets: MAX_WINDOW_PACKETS,
            path_round_trip_ns: 0,
            has_small_share: false,
        });
        congestion.handle_rtt_sample(NS_PER_S, 20 * NS_PER_MS);
        for sent_ms in 1_000..3_000 {
            let now_ns = compute_ack_ms(sent_ms) * NS_PER_MS;
            congestion.handle_rtt_sample(now_ns, now_ns - sent_ms * NS_PER_MS);
            congestion.handle_ack(now_ns, false);
        }
        congestion.get_window_packets()
    }

    #[test]
    fn standing_queue_shrinks_the_window_and_periodic_stalls_do_not() {
        assert_eq!(compute_final_window(|sent_ms| sent_ms + 60), 50);
        for (stall_ms, period_ms) in [(70, 100), (300, 400)] {
            let compute_ack_ms =
                |sent_ms: u64| sent_ms.max(sent_ms / period_ms * period_ms + stall_ms) + 20;
            assert_eq!(compute_final_window(compute_ack_ms), 100);
        }
    }

    #[test]
    fn telemetry_window_shrinks_behind_a_queue_that_has_grown_suddenly() {
        let ends = [
            NodeId::Planner(flatwire_model::PlannerId(0)),
            NodeId::Relay(flatwire_model::RelayId(1)),
        ];
        let path = PathEstimate {
            round_trip_ns: 20 * NS_PER_MS,
            bytes_per_second: 256_000,
            ..PathEstimate::LOCAL
        };
        let mut congestion =
            Congestion::new(WindowLimits::new(ends, ControlPriority::Telemetry, path));
        congestion.handle_rtt_sample(NS_PER_S, 20 * NS_PER_MS);
        (0..1_000).for_each(|_| congestion.handle_ack(NS_PER_S, true));
        // An eighth of the link sends this in 1 s, which is half of a control record's lifetime.
        let full_packets = congestion.get_window_packets();
        assert!(full_packets * MAX_DATAGRAM_BYTES <= 32_000, "{full_packets}");
        for index in 0..50 {
            let delay_ns = (1_000 + 10 * index) * NS_PER_MS;
            congestion.handle_rtt_sample(NS_PER_S + delay_ns, delay_ns);
            congestion.handle_ack(NS_PER_S + delay_ns, true);
        }
        let delayed_packets = congestion.get_window_packets();
        congestion.handle_loss(true);
        assert!(
            congestion.get_window_packets() < delayed_packets && delayed_packets < full_packets
        );
    }

    #[test]
    fn burst_of_losses_leaves_only_the_window_of_log_replication_at_its_floor() {
        let [leader, follower] = [0, 1].map(|id| NodeId::Planner(flatwire_model::PlannerId(id)));
        let path = PathEstimate { bytes_per_second: 1_000_000, ..PathEstimate::LOCAL };
        for (peer, expected_packets) in
            [(follower, 250), (NodeId::Relay(flatwire_model::RelayId(1)), MIN_WINDOW_PACKETS)]
        {
            let limits = WindowLimits::new([leader, peer], ControlPriority::Restoration, path);
            let mut congestion = Congestion::new(limits);
            (0..200).for_each(|_| congestion.handle_loss(false));
            assert_eq!(congestion.get_window_packets(), expected_packets);
        }
    }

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
