//! A timer for asynchronous code with the kernel's resolution. The runtime's timers expire up to 2 ms late.

use std::io;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::time::Duration;

use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

#[derive(Debug)]
struct Descriptor(TimerFd);

impl AsRawFd for Descriptor {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_fd().as_raw_fd()
    }
}

/// A `timerfd` that the current runtime watches.
#[derive(Debug)]
pub struct PreciseTimer(AsyncFd<Descriptor>);

impl PreciseTimer {
    /// Creates a timer that is not armed.
    pub fn new() -> io::Result<Self> {
        let flags = TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC;
        let descriptor = Descriptor(TimerFd::new(ClockId::CLOCK_MONOTONIC, flags)?);
        // SAFETY: a `TimerFd` owns its descriptor, which stays open and unchanged until it is dropped.
        Ok(Self(unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?))
    }

    /// Waits for `duration`. It is cancel safe.
    pub async fn sleep_for(&mut self, duration: Duration) -> io::Result<()> {
        // An expiration of zero would disarm the timer.
        let expiration = Expiration::OneShot(duration.max(Duration::from_nanos(1)).into());
        self.0.get_ref().0.set(expiration, TimerSetTimeFlags::empty())?;
        self.0.async_io(Interest::READABLE, |timer| Ok(timer.0.wait()?)).await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[tokio::test]
    async fn precise_timer_expires_on_time_and_never_early() {
        let (mut timer, duration) = (PreciseTimer::new().unwrap(), Duration::from_micros(100));
        let mut least_elapsed = Duration::MAX;
        for _ in 0..200 {
            timer.sleep_for(Duration::ZERO).await.unwrap();
            let start_time = Instant::now();
            timer.sleep_for(duration).await.unwrap();
            least_elapsed = least_elapsed.min(start_time.elapsed());
        }
        assert!((duration..5 * duration).contains(&least_elapsed), "{least_elapsed:?}");
    }
}
