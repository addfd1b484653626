//! Records how long the planner's activities take.

use std::sync::Arc;

use flatwire_control::activity::{Activity, ActivityReport, SLOW_ACTIVITY_DURATION};
use parking_lot::Mutex;
use tokio::time::Instant;

/// Clones share their totals.
#[derive(Clone, Default)]
pub(crate) struct ActivityRecorder(Arc<Mutex<ActivityReport>>);

impl ActivityRecorder {
    /// Records an `activity` that began at `start` and ends now, and logs it if it was slow.
    pub(crate) fn record_activity(&self, activity: Activity, start: Instant) {
        let duration = start.elapsed();
        let is_slow = duration >= SLOW_ACTIVITY_DURATION;
        // Distant planners make every commit slow.
        if is_slow && activity != Activity::Commit {
            tracing::warn!(activity = activity.get_name(), ?duration, "slow planner activity");
        }
        let mut report = self.0.lock();
        let totals = report.entry(activity).or_default();
        totals.count += 1;
        totals.slow_count += u64::from(is_slow);
        totals.duration += duration;
    }

    pub(crate) fn get_report(&self) -> ActivityReport {
        self.0.lock().clone()
    }
}
