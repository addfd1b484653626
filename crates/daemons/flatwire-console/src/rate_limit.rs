//! Limits on the traffic that the console causes inside cells.

use std::num::NonZeroU32;
use std::time::Duration;

use flatwire_control::messages::encode;
use flatwire_model::{NS_PER_S, TokenBucket};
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
        let create_limiter = |share_percent: u64, burst_s: u64| {
            let bits_per_second = u64::from(total_kbps.get()) * 10 * share_percent;
            let byte_interval_ns = (8 * NS_PER_S).div_ceil(bits_per_second);
            let bucket = Mutex::new(TokenBucket::new(1, byte_interval_ns, burst_s * NS_PER_S));
            RateLimiter { byte_interval_ns, start: Instant::now(), bucket }
        };
        Self {
            relays: create_limiter(60, 1),
            planners: create_limiter(10, 2),
            reservations: create_limiter(5, 2),
            browsers: create_limiter(25, 10),
        }
    }
}

/// Has one token for each byte. The size of a reply is charged on arrival and delays later queries.
#[derive(Debug)]
pub(crate) struct RateLimiter {
    byte_interval_ns: u64,
    /// Time 0 of `bucket`.
    start: Instant,
    bucket: Mutex<TokenBucket>,
}

impl RateLimiter {
    pub(crate) fn compute_transfer_time(&self, byte_count: usize) -> Duration {
        Duration::from_nanos(byte_count as u64 * self.byte_interval_ns)
    }

    /// Takes `byte_count` tokens, and returns the time from which they conform.
    pub(crate) fn charge_bytes(&self, byte_count: usize) -> Instant {
        let now_ns = self.start.elapsed().as_nanos() as u64;
        self.start + Duration::from_nanos(self.bucket.lock().take_tokens(now_ns, byte_count as u64))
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
