//! Limits on the traffic that the console causes inside cells.

use std::num::NonZeroU32;
use std::time::Duration;

use flatwire_control::messages::encode;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::{Instant, sleep_until};

/// Allowance for the request, headers and acknowledgements of one query.
pub(crate) const QUERY_OVERHEAD_BYTES: usize = 128;

/// One limiter for each kind of query, so that no kind starves another.
#[derive(Debug)]
pub(crate) struct RateLimits {
    pub relays: RateLimiter,
    pub planners: RateLimiter,
    pub reservations: RateLimiter,
    pub browsers: RateLimiter,
}

impl RateLimits {
    pub(crate) fn new(total_kbps: NonZeroU32) -> Self {
        let create_limiter = |share: f64, burst_s| RateLimiter {
            bytes_per_second: f64::from(total_kbps.get()) * 125.0 * share,
            burst: Duration::from_secs(burst_s),
            drain_time: Mutex::new(Instant::now()),
        };
        Self {
            relays: create_limiter(0.6, 1),
            planners: create_limiter(0.1, 2),
            reservations: create_limiter(0.05, 2),
            browsers: create_limiter(0.25, 10),
        }
    }
}

/// A leaky bucket of bytes. The size of a reply is charged on arrival and delays later queries.
#[derive(Debug)]
pub(crate) struct RateLimiter {
    bytes_per_second: f64,
    burst: Duration,
    /// The time at which the bucket is empty.
    drain_time: Mutex<Instant>,
}

impl RateLimiter {
    pub(crate) fn compute_transfer_time(&self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second)
    }

    /// Adds `byte_count` to the bucket, and returns the time from which that is within the burst.
    pub(crate) fn charge_bytes(&self, byte_count: usize) -> Instant {
        let (mut drain_time, now) = (self.drain_time.lock(), Instant::now());
        *drain_time = now.max(*drain_time) + self.compute_transfer_time(byte_count);
        now + (*drain_time - now).saturating_sub(self.burst)
    }

    pub(crate) async fn acquire_bytes(&self, byte_count: usize) {
        sleep_until(self.charge_bytes(byte_count)).await;
    }

    /// Waits for capacity, runs `query` and charges its reply.
    pub(crate) async fn run_query<T: Serialize>(
        &self,
        query: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        self.acquire_bytes(QUERY_OVERHEAD_BYTES).await;
        let reply = query.await?;
        self.charge_bytes(encode(&reply).len());
        Ok(reply)
    }
}
