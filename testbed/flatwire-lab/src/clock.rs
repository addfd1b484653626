//! The one clock of a run's history, windows and timer probe.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use flatwire_flow::OffsetLimits;
use flatwire_sys::clock::read_unslewed_time_ns;

static ORIGIN: LazyLock<(Instant, u64)> = LazyLock::new(|| (Instant::now(), read_wall_clock_ns()));

/// Returns the Unix time, which is the clock of the kernel's packet timestamps.
pub(crate) fn read_wall_clock_ns() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
}

/// Returns a monotonic time that equals the Unix time unless the wall clock is stepped.
pub fn read_clock_ns() -> u64 {
    ORIGIN.1 + ORIGIN.0.elapsed().as_nanos() as u64
}

/// Converts `limits` from a proxy's clock to [`read_clock_ns`]. The client library shares the proxy's
/// clock, and an endpoint with another clock discards the limits as contradictory.
pub(crate) fn convert_proxy_limits(limits: OffsetLimits) -> OffsetLimits {
    let (before_ns, proxy_ns, after_ns) =
        (read_clock_ns(), read_unslewed_time_ns(), read_clock_ns());
    let [least_ns, most_ns] = [before_ns, after_ns].map(|time_ns| time_ns as i64 - proxy_ns as i64);
    OffsetLimits {
        client_ns: limits.client_ns.saturating_add_signed(least_ns),
        lower_ns: limits.lower_ns - most_ns,
        upper_ns: limits.upper_ns - least_ns,
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn converted_limits_contain_the_offset_to_the_clock_of_the_endpoints() {
        // The relay's clock is 7 s ahead of the proxy's, which the proxy knows to within 1 ms.
        let (offset_ns, error_ns) = (7_000_000_000, 1_000_000);
        let (before_ns, proxy_ns) = (read_clock_ns(), read_unslewed_time_ns());
        let OffsetLimits { lower_ns, upper_ns, .. } = convert_proxy_limits(OffsetLimits {
            client_ns: proxy_ns,
            lower_ns: offset_ns - error_ns,
            upper_ns: offset_ns + error_ns,
        });
        let (after_ns, relay_ns) = (read_clock_ns(), proxy_ns as i64 + offset_ns);
        assert!(before_ns as i64 + lower_ns <= relay_ns && relay_ns <= after_ns as i64 + upper_ns);
        assert!(upper_ns - lower_ns <= 2 * error_ns + (after_ns - before_ns) as i64);
    }
}
