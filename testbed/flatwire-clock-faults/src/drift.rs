//! The accumulated error of a clock whose rate changes from time to time.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicUsize};

/// From `start_ns` on, the accumulated error is `error_ns` plus `drift_ppb` of the elapsed time.
struct Segment {
    start_ns: AtomicI64,
    error_ns: AtomicI64,
    drift_ppb: AtomicI64,
}

/// The segments are double-buffered, so that a preempted writer never blocks a reader.
pub(crate) struct Drift {
    segments: [Segment; 2],
    update_count: AtomicUsize,
}

impl Drift {
    pub(crate) const fn new() -> Self {
        let segments = [const {
            Segment {
                start_ns: AtomicI64::new(0),
                error_ns: AtomicI64::new(0),
                drift_ppb: AtomicI64::new(0),
            }
        }; 2];
        Self { segments, update_count: AtomicUsize::new(0) }
    }

    /// Makes the error grow by `drift_ppm` from `host_time_ns` on. Only one thread may call it.
    pub(crate) fn set_rate(&self, host_time_ns: i64, drift_ppm: f64) {
        let update_count = self.update_count.load(SeqCst) + 1;
        let segment = &self.segments[update_count % 2];
        segment.start_ns.store(host_time_ns, SeqCst);
        segment.error_ns.store(self.compute_error_ns(host_time_ns), SeqCst);
        segment.drift_ppb.store((drift_ppm * 1e3) as i64, SeqCst);
        self.update_count.store(update_count, SeqCst);
    }

    pub(crate) fn compute_error_ns(&self, host_time_ns: i64) -> i64 {
        loop {
            let update_count = self.update_count.load(SeqCst);
            let segment = &self.segments[update_count % 2];
            let elapsed_ns = (host_time_ns - segment.start_ns.load(SeqCst)) as f64;
            let drift_ns = elapsed_ns * segment.drift_ppb.load(SeqCst) as f64 * 1e-9;
            let error_ns = segment.error_ns.load(SeqCst) + drift_ns as i64;
            if self.update_count.load(SeqCst) == update_count {
                return error_ns;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NS_PER_S;

    #[test]
    fn drift_changes_the_rate_without_a_step() {
        let drift = Drift::new();
        for (start_s, drift_ppm) in [(5, 100), (7, -100), (11, 0)] {
            let start_ns = start_s * NS_PER_S;
            let error_ns = drift.compute_error_ns(start_ns);
            drift.set_rate(start_ns, drift_ppm as f64);
            assert_eq!(drift.compute_error_ns(start_ns), error_ns);
            let gained_ns = drift.compute_error_ns(start_ns + NS_PER_S) - error_ns;
            assert!((gained_ns - drift_ppm * 1_000).abs() <= 1, "gained_ns = {gained_ns}");
        }
    }
}
