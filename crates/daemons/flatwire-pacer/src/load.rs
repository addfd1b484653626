//! Where the pacer thread spends its time. CPU usage does not show it, since the thread also spins.

use std::sync::atomic::{AtomicU64, Ordering};

use crate::RelayClock;

/// A use of CPU time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// Reading commands and cells, opening the cells and queueing their records.
    Receive,
    /// Packing and sealing cells.
    Fill,
    /// The send system call, with the kernel work that it triggers on this core.
    Send,
    /// Busy-waiting, which pads the others.
    Spin,
}

/// Time per [`Activity`] since the thread started, and the largest recent lateness.
#[derive(Debug, Default)]
pub struct PacerLoad {
    times_ns: [AtomicU64; 4],
    max_lateness_ns: AtomicU64,
    busy_fraction_bits: AtomicU64,
}

impl PacerLoad {
    /// Returns the total time spent on `activity`.
    pub fn get_time_ns(&self, activity: Activity) -> u64 {
        self.times_ns[activity as usize].load(Ordering::Relaxed)
    }

    /// Returns the longest time from a slot time to one of its send calls since the previous call.
    pub fn take_max_lateness_ns(&self) -> u64 {
        self.max_lateness_ns.swap(0, Ordering::Relaxed)
    }

    /// Returns the fraction of the time that the windows of the present schedules take.
    pub fn get_busy_fraction(&self) -> f64 {
        f64::from_bits(self.busy_fraction_bits.load(Ordering::Relaxed))
    }

    pub(crate) fn set_busy_fraction(&self, fraction: f64) {
        self.busy_fraction_bits.store(fraction.to_bits(), Ordering::Relaxed);
    }

    pub(crate) fn add_time(&self, activity: Activity, duration_ns: u64) {
        self.times_ns[activity as usize].fetch_add(duration_ns, Ordering::Relaxed);
    }

    /// Busy-waits until `time_ns`. The wait is counted first, so that nothing follows its end.
    pub(crate) fn spin_until(&self, clock: &RelayClock, time_ns: u64) {
        self.add_time(Activity::Spin, time_ns.saturating_sub(clock.now_ns()));
        clock.spin_until(time_ns);
    }

    pub(crate) fn record_lateness(&self, lateness_ns: u64) {
        self.max_lateness_ns.fetch_max(lateness_ns, Ordering::Relaxed);
    }
}
