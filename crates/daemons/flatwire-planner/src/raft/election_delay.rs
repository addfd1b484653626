//! Lets an election finish when disk writes take longer than the election timeout.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;

/// After a vote, the winner stores its victory before its first heartbeat. The voter waits for this
/// many writes as long as its own.
const AWAITED_WRITE_COUNT: u32 = 3;

/// The time until which the planner supports no further election. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct ElectionDelay(Arc<Mutex<Option<Instant>>>);

impl ElectionDelay {
    /// Records the write of a vote that began at `start` and ends now.
    pub(super) fn record_vote_write(&self, start: Instant) {
        *self.0.lock() = Some(Instant::now() + AWAITED_WRITE_COUNT * start.elapsed());
    }

    pub(super) fn has_expired(&self) -> bool {
        self.0.lock().is_none_or(|end| end <= Instant::now())
    }
}
