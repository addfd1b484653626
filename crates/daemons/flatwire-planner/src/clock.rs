//! The planner's clocks. Monotonic time is tokio's, so that a simulator can control it.

use std::time::{Duration, SystemTime};

use flatwire_model::NS_PER_MS;
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    origin: Instant,
    /// The Unix time at `origin` in a simulation.
    simulated_origin_ms: Option<u64>,
}

impl Clock {
    /// Creates a clock whose Unix time starts at `simulated_origin_ms`, or is the system's.
    pub(crate) fn new(simulated_origin_ms: Option<u64>) -> Self {
        Self { origin: Instant::now(), simulated_origin_ms }
    }

    /// Returns the time since the planner started.
    pub(crate) fn read_ns(&self) -> u64 {
        self.origin.elapsed().as_nanos() as u64
    }

    pub(crate) fn read_unix_time_ms(&self) -> u64 {
        match self.simulated_origin_ms {
            Some(origin_ms) => origin_ms + self.read_ns() / NS_PER_MS,
            None => {
                SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
            }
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
