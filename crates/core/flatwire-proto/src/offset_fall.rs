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
    /// What the limit has cut from `unreported_ns`. A step of the report covers this part first.
    truncated_ns: i64,
    outage: OutageDrift,
}

/// Drift during an outage lowers the inbound offset like a pause, and raises the report by as much.
#[derive(Debug, Default)]
struct OutageDrift {
    /// The parts of the fall that drift can explain: still in `unexplained_ns`, and taken for a pause.
    unexplained_ns: i64,
    charged_ns: i64,
    report_rise_ns: i64,
}

impl OffsetFall {
    pub(crate) fn get_unexplained_ns(&self, now_ns: u64) -> u64 {
        if now_ns < self.expiry_ns { self.unexplained_ns.max(0) as u64 } else { 0 }
    }

    /// Records a pause of `length_ns`, of which the report can lack at most `max_unreported_ns`.
    pub(crate) fn add_pause(&mut self, now_ns: u64, length_ns: u64, max_unreported_ns: i64) {
        self.add_fall(now_ns, -(length_ns as i64));
        let earlier_ns = self.get_unreported_ns(now_ns);
        let truncated_ns = if earlier_ns > 0 { self.truncated_ns } else { 0 };
        let sum_ns = earlier_ns.saturating_add(length_ns as i64);
        self.unreported_ns = sum_ns.min(max_unreported_ns);
        self.truncated_ns = truncated_ns.saturating_add(sum_ns - self.unreported_ns);
        self.paused_ns = now_ns;
        let charged_ns = (self.outage.unexplained_ns - self.unexplained_ns.max(0)).max(0);
        self.outage.unexplained_ns -= charged_ns;
        self.outage.charged_ns += charged_ns;
        self.refund_drift();
    }

    /// Records that the first cell after an outage of `gap_ns` has caused the latest fall, of `fall_ns`.
    pub(crate) fn add_outage(&mut self, gap_ns: u64, fall_ns: i64) {
        let max_drift_ns = scale_by_ppm(gap_ns, 2 * CLOCK_DRIFT_PPM).min(self.unexplained_ns);
        self.outage = OutageDrift {
            unexplained_ns: fall_ns.min(max_drift_ns).max(0),
            ..OutageDrift::default()
        };
    }

    /// Records that the neighbor's report rose by `rise_ns` during that outage.
    pub(crate) fn add_outage_rise(&mut self, rise_ns: i64) {
        self.outage.report_rise_ns = rise_ns.max(0);
        self.refund_drift();
    }

    fn refund_drift(&mut self) {
        let refund_ns = self.outage.charged_ns.min(self.outage.report_rise_ns);
        self.outage.charged_ns -= refund_ns;
        self.outage.report_rise_ns -= refund_ns;
        self.reduce_unreported(refund_ns);
    }

    pub(crate) fn get_unreported_ns(&self, now_ns: u64) -> i64 {
        if self.unreported_ns == 0 {
            return 0;
        }
        (self.unreported_ns - scale_by_ppm(now_ns.saturating_sub(self.paused_ns), RECOVERY_PPM))
            .max(0)
    }

    /// Records that the neighbor's report has risen by `rise_ns` beyond the assumed recovery.
    pub(crate) fn reduce_unreported(&mut self, rise_ns: i64) {
        let truncated_ns = self.truncated_ns.min(rise_ns);
        self.truncated_ns -= truncated_ns;
        self.unreported_ns = (self.unreported_ns - (rise_ns - truncated_ns)).max(0);
    }

    /// Records that a cell lowered the minimum by `fall_ns`, or raised it if that is negative.
    pub(crate) fn add_fall(&mut self, now_ns: u64, fall_ns: i64) {
        if now_ns >= self.expiry_ns {
            (self.unexplained_ns, self.expiry_ns) = (0, now_ns + PAUSE_BACKLOG_NS);
            self.outage.unexplained_ns = 0;
        }
        self.unexplained_ns += fall_ns;
    }
}
