//! The planner's clocks. Monotonic time is tokio's, so that a simulator can control it.

use std::time::{Duration, SystemTime};

use flatwire_model::NS_PER_MS;
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    origin: Instant,
    has_wall_clock: bool,
}

impl Clock {
    pub(crate) fn new(has_wall_clock: bool) -> Self {
        Self { origin: Instant::now(), has_wall_clock }
    }

    /// Returns the time since the planner started.
    pub(crate) fn read_ns(&self) -> u64 {
        self.origin.elapsed().as_nanos() as u64
    }

    /// Returns the Unix time, or the time since the start in a simulation.
    pub(crate) fn read_unix_time_ms(&self) -> u64 {
        if self.has_wall_clock {
            SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
        } else {
            self.read_ns() / NS_PER_MS
        }
    }

    /// Sleeps until `deadline_ns`, or forever if there is none.
    pub(crate) async fn sleep_until(self, deadline_ns: Option<u64>) {
        match deadline_ns {
            Some(deadline_ns) => {
                tokio::time::sleep_until(self.origin + Duration::from_nanos(deadline_ns)).await;
            }
            None => std::future::pending().await,
        }
    }
}
