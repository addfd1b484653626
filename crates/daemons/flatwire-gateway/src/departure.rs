//! Confirms a frame or datagram once the kernel has shown that it left the physical port in time.

use std::time::{Duration, Instant};

use flatwire_sys::clock::read_wall_time_ns;
use tokio::sync::oneshot;

use crate::lan::LanStatus;
use crate::receipt::Injection;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long after the bound the outcome waits for the last poll.
const OUTCOME_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns the outcome of a packet that the kernel has just accepted. `find_departure` returns when
/// it left, if it has. Unless that is by `expiry`, the outcome is `unconfirmed`, and `report_failure`
/// gets the cause.
pub(crate) fn confirm_departure(
    lan: &LanStatus,
    expiry: Instant,
    mut find_departure: impl FnMut() -> Option<Instant> + Send + 'static,
    report_failure: impl FnOnce(&str) + Send + 'static,
) -> Injection {
    let (confirmation, acknowledgement) = oneshot::channel();
    let (start, mut departure) = (Instant::now(), find_departure());
    if let Some(fault) = lan.get_port_fault() {
        report_failure(&format!("may not have reached the LAN: {fault}"));
    } else if departure.is_some_and(|time| time <= expiry) {
        return Injection::Complete(true);
    } else {
        tokio::spawn(async move {
            let mut poll_time = start;
            while departure.is_none() && poll_time <= expiry {
                let interval = (start.elapsed() / 2).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
                tokio::time::sleep(interval).await;
                (poll_time, departure) = (Instant::now(), find_departure());
            }
            match departure.filter(|time| *time <= expiry) {
                Some(_) => drop(confirmation.send(())),
                None => report_failure(
                    "did not leave the physical port within its bound, and may reach the LAN late",
                ),
            }
        });
    }
    Injection::Pending { acknowledgement, deadline: (expiry + OUTCOME_TIMEOUT).into() }
}

/// Converts a recent `timestamp` of the kernel, which is a time of the wall clock.
pub(crate) fn convert_timestamp(timestamp: Duration) -> Instant {
    let age = Duration::from_nanos(read_wall_time_ns()).saturating_sub(timestamp);
    let now = Instant::now();
    now.checked_sub(age).unwrap_or(now)
}
