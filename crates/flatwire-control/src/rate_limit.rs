//! A token bucket on the caller's clock.

/// Allows one event each `interval_ns` on average, and `burst_count` at once.
#[derive(Clone, Copy, Debug)]
pub struct RateLimit {
    interval_ns: u64,
    burst_count: u64,
    /// The time at which the bucket is full again.
    full_ns: u64,
}

impl RateLimit {
    pub const fn new(interval_ns: u64, burst_count: u64) -> Self {
        Self { interval_ns, burst_count, full_ns: 0 }
    }

    /// Returns the earliest time at which a token is available.
    pub fn get_available_ns(&self) -> u64 {
        self.full_ns.saturating_sub((self.burst_count - 1) * self.interval_ns)
    }

    /// Takes a token if one is available.
    pub fn try_acquire(&mut self, now_ns: u64) -> bool {
        let is_available = now_ns >= self.get_available_ns();
        if is_available {
            self.reserve_token(now_ns);
        }
        is_available
    }

    /// Takes the next token, and returns the time from which it may be used.
    pub fn reserve_token(&mut self, now_ns: u64) -> u64 {
        let available_ns = self.get_available_ns();
        self.full_ns = self.full_ns.max(now_ns) + self.interval_ns;
        available_ns
    }
}
