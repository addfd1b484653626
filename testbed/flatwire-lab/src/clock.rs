//! The one clock of a run's history, windows and timer probe.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

static ORIGIN: LazyLock<(Instant, u64)> = LazyLock::new(|| (Instant::now(), read_wall_clock_ns()));

/// Returns the Unix time, which is the clock of the kernel's packet timestamps.
pub(crate) fn read_wall_clock_ns() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
}

/// Returns a monotonic time that equals the Unix time unless the wall clock is stepped.
pub fn read_clock_ns() -> u64 {
    ORIGIN.1 + ORIGIN.0.elapsed().as_nanos() as u64
}

/// Returns the duration from now until `time_ns`, or zero if it has passed.
pub(crate) fn get_time_until(time_ns: u64) -> Duration {
    Duration::from_nanos(time_ns.saturating_sub(read_clock_ns()))
}

/// Sleeps until [`read_clock_ns`] reaches `time_ns`.
pub async fn sleep_until(time_ns: u64) {
    let duration = get_time_until(time_ns);
    if !duration.is_zero() {
        tokio::time::sleep(duration).await;
    }
}
