//! The monotonic clock of a relay.

use flatwire_model::timing::RELAY_CLOCK_OFFSET_NS;
#[cfg(not(test))]
pub(crate) use flatwire_sys::clock::{read_unslewed_time_ns, read_wall_time_ns, sleep_for};

#[cfg(test)]
pub(crate) use crate::virtual_time::{read_unslewed_time_ns, read_wall_time_ns, sleep_for};

/// The clock of all threads of a relay. It keeps counting while the process is paused or the host is
/// suspended, and ignores the wall clock.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct RelayClock;

impl RelayClock {
    /// Creates a handle to the clock.
    pub fn new() -> Self {
        Self
    }

    /// Returns the current time.
    pub fn now_ns(&self) -> u64 {
        read_unslewed_time_ns() + RELAY_CLOCK_OFFSET_NS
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
}
