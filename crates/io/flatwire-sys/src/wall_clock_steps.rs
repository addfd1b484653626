//! Detects steps of the wall clock, also two that cancel each other between two readings.

use std::io;
use std::os::fd::AsFd;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::time::TimeSpec;
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};

/// The year 2242. It leaves room for the offset that a preloaded clock library adds.
const EXPIRY_S: nix::libc::time_t = 1 << 33;

/// A timer in the far future that the kernel cancels whenever the wall clock is set, or the host resumes.
#[derive(Debug)]
pub struct StepMonitor(TimerFd);

impl StepMonitor {
    /// Starts to watch the wall clock.
    pub fn new() -> io::Result<Self> {
        let flags = TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC;
        let timer = TimerFd::new(ClockId::CLOCK_REALTIME, flags)?;
        let flags =
            TimerSetTimeFlags::TFD_TIMER_ABSTIME | TimerSetTimeFlags::TFD_TIMER_CANCEL_ON_SET;
        timer.set(Expiration::OneShot(TimeSpec::new(EXPIRY_S, 0)), flags)?;
        Ok(Self(timer))
    }

    /// Returns whether the clock may have been stepped since the previous call. It makes one system
    /// call, and a second after a step.
    pub fn take_step(&self) -> bool {
        let mut descriptors = [PollFd::new(self.0.as_fd(), PollFlags::POLLIN)];
        let has_stepped = poll(&mut descriptors, PollTimeout::ZERO) != Ok(0);
        if has_stepped {
            // This clears the cancellation. If it fails, the next call reports the step again.
            let _ = self.0.wait();
        }
        has_stepped
    }
}

#[cfg(test)]
mod tests {
    use nix::time::{ClockId, clock_gettime, clock_settime};

    use super::*;

    #[test]
    #[ignore = "steps the host's wall clock, so run it as root on a machine of its own"]
    fn steps_that_cancel_each_other_are_reported_once() {
        let (monitor, clock) = (StepMonitor::new().unwrap(), ClockId::CLOCK_REALTIME);
        for _ in 0..3 {
            assert!(!monitor.take_step());
            let step = TimeSpec::new(0, 500_000);
            clock_settime(clock, clock_gettime(clock).unwrap() + step).unwrap();
            clock_settime(clock, clock_gettime(clock).unwrap() - step).unwrap();
            assert!(monitor.take_step());
        }
    }
}
