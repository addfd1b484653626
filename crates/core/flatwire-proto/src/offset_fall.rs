//! Sudden falls of a link's inbound offset. A pause of the local clock shows as the same fall on
//! every link, and a link that gets faster as a fall on that link alone.

use flatwire_model::timing::{CLOCK_DRIFT_PPM, FILTER_SLEW_PPM, PAUSE_BACKLOG_NS};

use crate::clock_filter::scale_by_ppm;

/// The least rate at which a neighbor's filter follows a step of the local clock.
const RECOVERY_PPM: u64 = FILTER_SLEW_PPM - 2 * CLOCK_DRIFT_PPM;

#[derive(Debug, Default)]
pub(crate) struct OffsetFall {
    /// The recent falls less the pauses that explain them. Negative if another link showed a pause first.
    unexplained_ns: i64,
    /// Until this time, the other links may still show the same fall.
    expiry_ns: u64,
    /// The part of the pauses that the neighbor's report still lacks, as of `paused_ns`.
    unreported_ns: i64,
    paused_ns: u64,
}

impl OffsetFall {
    pub(crate) fn get_unexplained_ns(&self, now_ns: u64) -> u64 {
        if now_ns < self.expiry_ns { self.unexplained_ns.max(0) as u64 } else { 0 }
    }

    /// Records a pause of `length_ns`, of which the report can lack at most `max_unreported_ns`.
    pub(crate) fn add_pause(&mut self, now_ns: u64, length_ns: u64, max_unreported_ns: i64) {
        self.add_fall(now_ns, -(length_ns as i64));
        self.unreported_ns =
            max_unreported_ns.min(self.get_unreported_ns(now_ns) + length_ns as i64);
        self.paused_ns = now_ns;
    }

    pub(crate) fn get_unreported_ns(&self, now_ns: u64) -> i64 {
        if self.unreported_ns == 0 {
            return 0;
        }
        (self.unreported_ns - scale_by_ppm(now_ns.saturating_sub(self.paused_ns), RECOVERY_PPM))
            .max(0)
    }

    /// Records that the neighbor's filter has started again.
    pub(crate) fn clear_unreported(&mut self) {
        self.unreported_ns = 0;
    }

    /// Records that a cell lowered the minimum by `fall_ns`, or raised it if that is negative.
    pub(crate) fn add_fall(&mut self, now_ns: u64, fall_ns: i64) {
        if now_ns >= self.expiry_ns {
            (self.unexplained_ns, self.expiry_ns) = (0, now_ns + PAUSE_BACKLOG_NS);
        }
        self.unexplained_ns += fall_ns;
    }
}
