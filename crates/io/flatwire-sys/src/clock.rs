//! Clock reads and sleeps.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use nix::time::{ClockId, clock_gettime};

/// A lower bound of the time that the host has spent in suspend.
static SUSPENDED_NS: AtomicU64 = AtomicU64::new(0);

fn read_clock_ns(clock: ClockId) -> u64 {
    Duration::from(clock_gettime(clock).expect("Linux supports this clock")).as_nanos() as u64
}

/// Reads a monotonic clock that counts time in suspend, and whose rate no time daemon changes.
/// chrony slews `CLOCK_BOOTTIME` and `CLOCK_MONOTONIC` by up to 8.3%, but the bound allows 100 ppm.
pub fn read_unslewed_time_ns() -> u64 {
    combine_clocks(read_clock_ns, &SUSPENDED_NS)
}

fn combine_clocks(read_ns: impl Fn(ClockId) -> u64, suspended_ns: &AtomicU64) -> u64 {
    // The two clocks are slewed alike. In this order, a stall between the reads lowers the result.
    let boot_time_ns = read_ns(ClockId::CLOCK_BOOTTIME);
    let measured_ns = boot_time_ns.saturating_sub(read_ns(ClockId::CLOCK_MONOTONIC));
    let known_ns = suspended_ns.load(Ordering::Relaxed);
    if measured_ns > known_ns {
        suspended_ns.fetch_max(measured_ns, Ordering::Relaxed);
    }
    read_ns(ClockId::CLOCK_MONOTONIC_RAW) + measured_ns.max(known_ns)
}

/// Reads the wall clock, which the kernel uses for receive timestamps.
pub fn read_wall_time_ns() -> u64 {
    read_clock_ns(ClockId::CLOCK_REALTIME)
}

/// Sleeps for `duration_ns` of a slewed clock, so up to a tenth shorter or longer.
pub fn sleep_for(duration_ns: u64) {
    std::thread::sleep(Duration::from_nanos(duration_ns));
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const MS: u64 = 1_000_000;

    /// The kernel's clocks while chrony slews them by a twelfth. Each read takes `read_duration_ns`.
    #[derive(Default)]
    struct SlewedHost {
        awake_ns: Cell<u64>,
        suspended_ns: Cell<u64>,
        read_duration_ns: Cell<u64>,
    }

    impl SlewedHost {
        fn read_clock_ns(&self, clock: ClockId) -> u64 {
            self.awake_ns.update(|awake_ns| awake_ns + self.read_duration_ns.get());
            let monotonic_ns = self.awake_ns.get() - self.awake_ns.get() / 12;
            match clock {
                ClockId::CLOCK_MONOTONIC_RAW => self.awake_ns.get(),
                ClockId::CLOCK_MONOTONIC => monotonic_ns,
                _ => monotonic_ns + self.suspended_ns.get(),
            }
        }
    }

    #[test]
    fn the_clock_ignores_a_slew_and_stalls_but_counts_suspend() {
        let (host, known_ns) = (SlewedHost::default(), AtomicU64::new(0));
        for (awake_ms, suspended_ms, stall_ms) in [(6_000, 0, 0), (7_000, 500, 0), (8_000, 500, 40)]
        {
            host.awake_ns.set(awake_ms * MS);
            host.suspended_ns.set(suspended_ms * MS);
            host.read_duration_ns.set(stall_ms * MS);
            let time_ns = combine_clocks(|clock| host.read_clock_ns(clock), &known_ns);
            assert_eq!(time_ns, host.awake_ns.get() + suspended_ms * MS);
        }
    }
}
