//! The shortest round trip that a link's delays can produce.
//!
//! A round trip is measured on the local clock, less a wait on the neighbor's. Delays, stalls and
//! pauses of the neighbor's clock can only lengthen it, and drift cancels. So a round trip below the
//! floor shows that the local clock was stopped, or that the link has become faster.

use flatwire_model::{NS_PER_MS, NS_PER_S, NS_PER_US};

/// The floor is the minimum of the current interval and the previous one.
const INTERVAL_NS: u64 = 5 * NS_PER_S;
/// The weight of a sample in the jitter is the inverse of this, as in RFC 3550.
const JITTER_SAMPLE_COUNT: i64 = 16;
/// A difference counts up to this multiple of the jitter, so that one stall or pause adds little.
const MAX_DIFFERENCE_FACTOR: i64 = 4;
/// Is added to that limit, so that the jitter can rise from 0.
const MIN_DIFFERENCE_LIMIT_NS: i64 = 100 * NS_PER_US as i64;
const MAX_DIFFERENCE_LIMIT_NS: i64 = 2 * NS_PER_MS as i64;
/// The least of many samples can exceed the real floor by this multiple of the jitter.
const JITTER_FACTOR: i64 = 2;

#[derive(Debug)]
pub(crate) struct RoundTripFloor {
    minimums_ns: [i64; 2],
    elapsed_ns: u64,
    /// The smoothed difference between the offsets of consecutive cells.
    jitter_ns: i64,
    previous_offset_ns: i64,
}

impl RoundTripFloor {
    pub(crate) fn new(offset_ns: i64) -> Self {
        let minimums_ns = [i64::MAX; 2];
        Self { minimums_ns, elapsed_ns: 0, jitter_ns: 0, previous_offset_ns: offset_ns }
    }

    /// Returns the least recent round trip, or `None` before the first.
    pub(crate) fn get_floor_ns(&self) -> Option<i64> {
        Some(self.minimums_ns[0].min(self.minimums_ns[1])).filter(|&floor_ns| floor_ns < i64::MAX)
    }

    /// Returns by how much jitter alone can make a round trip shorter than the floor.
    pub(crate) fn get_tolerance_ns(&self) -> i64 {
        JITTER_FACTOR * self.jitter_ns
    }

    pub(crate) fn add_round_trip(&mut self, round_trip_ns: i64) {
        self.minimums_ns[0] = self.minimums_ns[0].min(round_trip_ns.max(0));
    }

    /// Adds the inbound offset of a cell that no stall has delayed.
    pub(crate) fn update_jitter(&mut self, offset_ns: i64) {
        let difference_ns = offset_ns - std::mem::replace(&mut self.previous_offset_ns, offset_ns);
        let limit_ns = (MAX_DIFFERENCE_FACTOR * self.jitter_ns + MIN_DIFFERENCE_LIMIT_NS)
            .min(MAX_DIFFERENCE_LIMIT_NS);
        self.jitter_ns +=
            (difference_ns.abs().min(limit_ns) - self.jitter_ns) / JITTER_SAMPLE_COUNT;
    }

    /// Ages the minimums by `elapsed_ns`, so that the floor follows a lasting rise of the latency.
    pub(crate) fn advance_time(&mut self, elapsed_ns: u64) {
        self.elapsed_ns += elapsed_ns;
        if self.elapsed_ns >= INTERVAL_NS && self.minimums_ns[0] < i64::MAX {
            (self.minimums_ns, self.elapsed_ns) = ([i64::MAX, self.minimums_ns[0]], 0);
        }
    }
}
