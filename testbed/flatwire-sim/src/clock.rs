//! A host's monotonic clock as a function of virtual time.

/// A piecewise linear clock with an arbitrary origin.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    /// The virtual time of the last rate change.
    anchor_ns: u64,
    /// The reading at `anchor_ns`.
    anchor_local_ns: u64,
    rate_error: f64,
}

impl Clock {
    pub(crate) fn new(initial_local_ns: u64, drift_ppm: f64) -> Self {
        Self { anchor_ns: 0, anchor_local_ns: initial_local_ns, rate_error: drift_ppm / 1e6 }
    }

    /// Changes the rate from virtual time `now_ns` on, without a step.
    pub(crate) fn set_drift(&mut self, now_ns: u64, drift_ppm: f64) {
        *self = Self { anchor_ns: now_ns, ..Self::new(self.to_local_ns(now_ns), drift_ppm) };
    }

    pub(crate) fn get_drift_ppm(self) -> f64 {
        self.rate_error * 1e6
    }

    /// Returns the reading at virtual time `time_ns`.
    pub(crate) fn to_local_ns(self, time_ns: u64) -> u64 {
        let elapsed_ns = time_ns.wrapping_sub(self.anchor_ns) as i64;
        let drift_ns = (elapsed_ns as f64 * self.rate_error) as i64;
        self.anchor_local_ns.saturating_add_signed(elapsed_ns + drift_ns)
    }

    /// Returns a virtual time at most a few nanoseconds after the clock reaches `local_ns`.
    pub(crate) fn to_virtual_ns(self, local_ns: u64) -> u64 {
        let elapsed_ns = local_ns.saturating_sub(self.anchor_local_ns) as f64;
        self.anchor_ns.saturating_add((elapsed_ns / (1.0 + self.rate_error) + 3.0) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::Clock;

    #[test]
    fn timers_fire_at_or_just_after_their_local_time() {
        for drift_ppm in [-100_000.0, -100.0, 0.0, 37.5, 100_000.0] {
            let mut clock = Clock::new(1 << 50, 20.0);
            let change_local_ns = clock.to_local_ns(5_000_000);
            clock.set_drift(5_000_000, drift_ppm);
            assert_eq!(clock.to_local_ns(5_000_000), change_local_ns);
            for local_ns in (0..1_000).map(|index| change_local_ns + index * 999_999_937) {
                let reading_ns = clock.to_local_ns(clock.to_virtual_ns(local_ns));
                assert!((local_ns..local_ns + 6).contains(&reading_ns));
            }
        }
    }
}
