//! Clock reads and absolute sleeps.

use std::time::Duration;

use nix::time::{ClockId, ClockNanosleepFlags, clock_gettime, clock_nanosleep};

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

/// Sleeps for `duration_ns`.
pub fn sleep_for(duration_ns: u64) {
    std::thread::sleep(Duration::from_nanos(duration_ns));
}

/// Sleeps until [`read_boot_time_ns`] reaches `boot_time_ns`, or a signal arrives.
pub fn sleep_until(boot_time_ns: u64) {
    let time = Duration::from_nanos(boot_time_ns).into();
    let _ = clock_nanosleep(ClockId::CLOCK_BOOTTIME, ClockNanosleepFlags::TIMER_ABSTIME, &time);
}
