//! Clock reads and absolute sleeps.

use std::time::Duration;

use nix::time::{ClockId, ClockNanosleepFlags, clock_getres, clock_gettime, clock_nanosleep};

fn read_clock_ns(clock: ClockId) -> u64 {
    Duration::from(clock_gettime(clock).expect("Linux supports this clock")).as_nanos() as u64
}

/// Reads `CLOCK_BOOTTIME`, a monotonic clock that also counts time in system suspend.
pub fn read_boot_time_ns() -> u64 {
    read_clock_ns(ClockId::CLOCK_BOOTTIME)
}

/// Reads the wall clock, which the kernel uses for receive timestamps.
pub fn read_wall_time_ns() -> u64 {
    read_clock_ns(ClockId::CLOCK_REALTIME)
}

/// Reads `CLOCK_MONOTONIC`, which determines the [`TimerTicks`].
pub fn read_monotonic_time_ns() -> u64 {
    read_clock_ns(ClockId::CLOCK_MONOTONIC)
}

/// Sleeps until [`read_boot_time_ns`] reaches `boot_time_ns`, or a signal arrives.
pub fn sleep_until(boot_time_ns: u64) {
    let time = Duration::from_nanos(boot_time_ns).into();
    let _ = clock_nanosleep(ClockId::CLOCK_BOOTTIME, ClockNanosleepFlags::TIMER_ABSTIME, &time);
}

/// The times of the kernel's periodic timer interrupt, on the caller's clock. Linux raises it on
/// every busy CPU when `CLOCK_MONOTONIC` reaches a multiple of its period.
#[derive(Debug)]
pub struct TimerTicks {
    period_ns: u64,
    phase_ns: u64,
}

impl TimerTicks {
    /// Reads the period. `offset_ns` is the caller's clock less `CLOCK_MONOTONIC`.
    pub fn new(offset_ns: i64) -> Self {
        let period =
            clock_getres(ClockId::CLOCK_MONOTONIC_COARSE).expect("Linux supports this clock");
        let mut ticks = Self { period_ns: Duration::from(period).as_nanos() as u64, phase_ns: 0 };
        ticks.set_clock_offset(offset_ns);
        ticks
    }

    /// Follows the drift of the caller's clock, which is now `offset_ns` ahead of `CLOCK_MONOTONIC`.
    pub fn set_clock_offset(&mut self, offset_ns: i64) {
        self.phase_ns = offset_ns.rem_euclid(self.period_ns as i64) as u64;
    }

    /// Returns the first tick at or after `time_ns`.
    pub fn find_next_ns(&self, time_ns: u64) -> u64 {
        time_ns.saturating_sub(self.phase_ns).next_multiple_of(self.period_ns) + self.phase_ns
    }
}
