//! The model of one link direction: serialization, propagation and loss. It performs no I/O.

use std::collections::VecDeque;

use flatwire_host_trace::Delays;
use flatwire_model::{NS_PER_MS, NS_PER_US};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::line::compute_serialization_ns;

/// Release times are rounded up to this grid, so that one wake-up serves many directions. It does
/// not divide a slot period, so the rounding varies and the least delay equals the latency.
pub(super) const TICK_NS: u64 = 127 * NS_PER_US;
/// The release time of a packet that follows this much idle time is not rounded. A link with so
/// long a period has too few slots for the rounding to vary, and would appear slower than declared.
const MIN_UNROUNDED_GAP_NS: u64 = 3 * NS_PER_MS;
/// A packet may skip this much of its serialization delay to share a send call with earlier ones.
/// It never skips any of the latency.
const COALESCING_NS: u64 = 125 * NS_PER_US;
/// Packets that would wait longer than this for the transmitter are dropped.
const MAX_BACKLOG_NS: u64 = 100 * NS_PER_MS;
/// The limits of one UDP GSO call.
const MAX_BATCH_PACKET_COUNT: usize = 64;
const MAX_BATCH_BYTES: usize = 65_000;
/// Bounds the memory that a direction keeps after it has released a backlog.
const MAX_SPARE_BUFFER_COUNT: usize = 16;

/// The current properties of a direction.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Conditions {
    pub latency_ns: u64,
    pub capacity_bps: u64,
    pub loss_rate: f64,
    pub is_cut: bool,
}

/// Consecutive packets of one size that are released together.
pub(super) struct Batch {
    pub release_ns: u64,
    pub segment_bytes: usize,
    pub data: Vec<u8>,
}

impl Batch {
    fn can_append(&self, packet: &[u8]) -> bool {
        let max_bytes = MAX_BATCH_BYTES.min(MAX_BATCH_PACKET_COUNT * self.segment_bytes);
        packet.len() == self.segment_bytes && self.data.len() + packet.len() <= max_bytes
    }
}

pub(super) struct DelayQueue {
    pub conditions: Conditions,
    /// Packets dropped because the sender exceeded the capacity.
    pub overrun_count: u64,
    recorded_delays: Option<Delays>,
    /// The part of the latency that `recorded_delays` replace.
    replaced_latency_ns: u64,
    busy_until_ns: u64,
    batches: VecDeque<Batch>,
    spare_buffers: Vec<Vec<u8>>,
    rng: SmallRng,
}

impl DelayQueue {
    pub(crate) fn new(conditions: Conditions, seed: u64) -> Self {
        Self {
            conditions,
            overrun_count: 0,
            recorded_delays: None,
            replaced_latency_ns: 0,
            busy_until_ns: 0,
            batches: VecDeque::new(),
            spare_buffers: Vec::new(),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Replaces `jitter_ns` of the latency with `delays`.
    pub(crate) fn replay_delays(&mut self, delays: Delays, jitter_ns: u64) {
        (self.recorded_delays, self.replaced_latency_ns) = (Some(delays), jitter_ns);
    }

    pub(crate) fn get_least_latency_ns(&self) -> u64 {
        self.conditions.latency_ns.saturating_sub(self.replaced_latency_ns)
    }

    pub(crate) fn push_packet(&mut self, arrival_ns: u64, packet: &[u8]) {
        let Conditions { capacity_bps, loss_rate, is_cut, .. } = self.conditions;
        let latency_ns = self.get_least_latency_ns()
            + self.recorded_delays.as_ref().map_or(0, |delays| delays.get_delay_ns(arrival_ns));
        if self.busy_until_ns > arrival_ns + MAX_BACKLOG_NS {
            self.overrun_count += 1;
            return;
        }
        let is_rounded = arrival_ns < self.busy_until_ns + MIN_UNROUNDED_GAP_NS;
        self.busy_until_ns = self.busy_until_ns.max(arrival_ns)
            + compute_serialization_ns(packet.len(), capacity_bps);
        if is_cut || self.rng.random_bool(loss_rate) {
            return;
        }
        let due_ns = self.busy_until_ns + latency_ns;
        let earliest_ns = due_ns.saturating_sub(COALESCING_NS).max(arrival_ns + latency_ns);
        match self.batches.back_mut() {
            Some(batch) if batch.release_ns >= earliest_ns && batch.can_append(packet) => {
                batch.data.extend_from_slice(packet);
            }
            _ => {
                let mut data = self.spare_buffers.pop().unwrap_or_default();
                packet.clone_into(&mut data);
                let release_ns = due_ns
                    .saturating_sub(TICK_NS / 2)
                    .max(earliest_ns)
                    .next_multiple_of(if is_rounded { TICK_NS } else { 1 });
                self.batches.push_back(Batch { release_ns, segment_bytes: packet.len(), data });
            }
        }
    }

    pub(crate) fn release_batches(&mut self, now_ns: u64, mut send_batch: impl FnMut(&Batch)) {
        while let Some(batch) = self.batches.pop_front_if(|batch| batch.release_ns <= now_ns) {
            send_batch(&batch);
            if self.spare_buffers.len() < MAX_SPARE_BUFFER_COUNT {
                self.spare_buffers.push(batch.data);
            }
        }
    }

    pub(crate) fn get_next_release_ns(&self) -> Option<u64> {
        self.batches.front().map(|batch| batch.release_ns)
    }
}

#[cfg(test)]
mod tests {
    use flatwire_model::NS_PER_S;

    use super::*;

    const PACKET: [u8; 434] = [7; 434];

    fn create_queue(capacity_bps: u64, loss_rate: f64) -> DelayQueue {
        DelayQueue::new(
            Conditions { latency_ns: NS_PER_MS, capacity_bps, loss_rate, is_cut: false },
            1,
        )
    }

    /// Returns the release time and the packet count of each batch.
    fn drain_queue(queue: &mut DelayQueue) -> Vec<(u64, usize)> {
        let mut batches = Vec::new();
        queue.release_batches(u64::MAX, |batch| {
            batches.push((batch.release_ns, batch.data.len() / batch.segment_bytes))
        });
        batches
    }

    #[test]
    fn slow_link_serializes_each_packet() {
        let mut queue = create_queue(2_000_000, 0.0);
        (0..2).for_each(|_| queue.push_packet(0, &PACKET));
        assert_eq!(drain_queue(&mut queue), [(3_048_000, 1), (4_953_000, 1)]);
    }

    #[test]
    fn fast_link_coalesces_without_shortening_the_latency() {
        let mut queue = create_queue(NS_PER_S, 0.0);
        (0..25).for_each(|_| queue.push_packet(0, &PACKET));
        queue.push_packet(TICK_NS + 1, &PACKET);
        assert_eq!(drain_queue(&mut queue), [(1_016_000, 25), (1_143_000, 1)]);
    }

    #[test]
    fn long_periods_get_the_declared_latency_in_every_slot() {
        for period_ns in [4, 8, 12, 24].map(|period_ms| period_ms * NS_PER_MS) {
            let mut queue = create_queue(NS_PER_S, 0.0);
            for arrival_ns in (1..100).map(|slot_index| slot_index * period_ns) {
                queue.push_packet(arrival_ns, &PACKET);
                assert_eq!(drain_queue(&mut queue), [(arrival_ns + NS_PER_MS, 1)]);
            }
        }
    }

    #[test]
    fn overload_is_dropped_at_the_backlog_limit() {
        let mut queue = create_queue(2_000_000, 0.0);
        (0..100).for_each(|_| queue.push_packet(0, &PACKET));
        assert_eq!((drain_queue(&mut queue).len(), queue.overrun_count), (51, 49));
    }

    #[test]
    fn loss_matches_the_configured_rate() {
        let mut queue = create_queue(NS_PER_S, 0.1);
        (0..10_000).for_each(|index| queue.push_packet(index * NS_PER_MS, &PACKET));
        assert!((8_850..9_150).contains(&drain_queue(&mut queue).len()));
    }
}
