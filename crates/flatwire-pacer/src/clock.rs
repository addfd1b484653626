//! The monotonic clock of a relay, with a rate error that fault injection can set.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicUsize};
use std::sync::{Arc, Mutex};

use flatwire_model::NS_PER_S;
#[cfg(not(test))]
pub(crate) use flatwire_sys::clock::{read_unslewed_time_ns, read_wall_time_ns, sleep_for};

#[cfg(test)]
pub(crate) use crate::virtual_time::{read_unslewed_time_ns, read_wall_time_ns, sleep_for};

/// The clock's value at boot. It exceeds every age, so that origin times are positive.
const EPOCH_OFFSET_NS: i64 = 1_000 * NS_PER_S as i64;

/// From `start_ns` on, the accumulated error is `error_ns` plus `drift_ppb` of the elapsed time.
#[derive(Debug, Default)]
struct DriftSegment {
    start_ns: AtomicI64,
    error_ns: AtomicI64,
    drift_ppb: AtomicI64,
}

/// The segments are double-buffered, so that a preempted writer never blocks a reader.
#[derive(Debug, Default)]
struct DriftState {
    segments: [DriftSegment; 2],
    generation: AtomicUsize,
    writer_lock: Mutex<()>,
}

/// A clock that all threads of a relay share through clones. It keeps counting while the process is
/// paused or the host is suspended, and ignores the wall clock.
#[derive(Clone, Debug, Default)]
pub struct RelayClock(Arc<DriftState>);

impl RelayClock {
    /// Creates a clock without drift.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns the current time.
    pub fn now_ns(&self) -> u64 {
        let host_time_ns = read_unslewed_time_ns() as i64;
        (host_time_ns + EPOCH_OFFSET_NS + self.compute_error_ns(host_time_ns)) as u64
    }

    /// Makes the clock run `drift_ppm` fast from now on, without a step.
    pub fn set_drift_ppm(&self, drift_ppm: f64) {
        let _guard = self.0.writer_lock.lock();
        let host_time_ns = read_unslewed_time_ns() as i64;
        let generation = self.0.generation.load(SeqCst) + 1;
        let segment = &self.0.segments[generation % 2];
        segment.start_ns.store(host_time_ns, SeqCst);
        segment.error_ns.store(self.compute_error_ns(host_time_ns), SeqCst);
        segment.drift_ppb.store((drift_ppm * 1e3) as i64, SeqCst);
        self.0.generation.store(generation, SeqCst);
    }

    /// Returns this clock's time less the wall time.
    pub(crate) fn read_wall_offset_ns(&self) -> i64 {
        // The wall clock is read first, so that a stall between the reads makes arrivals later.
        let wall_time_ns = read_wall_time_ns() as i64;
        self.now_ns() as i64 - wall_time_ns
    }

    /// Sleeps until about `time_ns`.
    pub(crate) fn sleep_until(&self, time_ns: u64) {
        sleep_for(time_ns.saturating_sub(self.now_ns()));
    }

    /// Busy-waits until `time_ns`, and returns the time then.
    pub(crate) fn spin_until(&self, time_ns: u64) -> u64 {
        // No `spin_loop` hint: a hypervisor answers a run of PAUSE instructions by descheduling.
        loop {
            let now_ns = self.now_ns();
            if now_ns >= time_ns {
                return now_ns;
            }
        }
    }

    fn compute_error_ns(&self, host_time_ns: i64) -> i64 {
        loop {
            let generation = self.0.generation.load(SeqCst);
            let segment = &self.0.segments[generation % 2];
            let elapsed_ns = (host_time_ns - segment.start_ns.load(SeqCst)) as f64;
            let drift_ns = elapsed_ns * segment.drift_ppb.load(SeqCst) as f64 * 1e-9;
            let error_ns = segment.error_ns.load(SeqCst) + drift_ns as i64;
            if self.0.generation.load(SeqCst) == generation {
                return error_ns;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drift_changes_the_rate_without_a_step() {
        let clock = RelayClock::new();
        for drift_ppm in [100, -100, 0] {
            let previous = &clock.0.segments[clock.0.generation.load(SeqCst) % 2];
            clock.set_drift_ppm(drift_ppm as f64);
            let start_ns =
                clock.0.segments[clock.0.generation.load(SeqCst) % 2].start_ns.load(SeqCst);
            let error_ns = clock.compute_error_ns(start_ns);
            let max_step_ns = (start_ns - previous.start_ns.load(SeqCst)) / 10_000 + 1;
            assert!((error_ns - previous.error_ns.load(SeqCst)).abs() <= max_step_ns);
            let gained_ns = clock.compute_error_ns(start_ns + NS_PER_S as i64) - error_ns;
            assert!((gained_ns - drift_ppm * 1_000).abs() <= 1, "gained_ns = {gained_ns}");
        }
    }
}
