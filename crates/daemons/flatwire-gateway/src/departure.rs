//! Confirms a frame or datagram once the kernel has shown that it left the physical port in time.

use std::collections::BTreeSet;
use std::io;
use std::time::{Duration, Instant};

use flatwire_sys::clock::read_wall_time_ns;
use flatwire_sys::ethernet::count_queued_bytes;
use socket2::Socket;
use tokio::sync::oneshot;

use crate::lan::LanStatus;
use crate::receipt::Injection;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long after the bound the outcome waits for the last poll.
const OUTCOME_TIMEOUT: Duration = Duration::from_millis(500);

/// The destinations for which a socket has a packet that is past its bound and still in the port's
/// queue. Linux cannot remove a queued packet, so no further one is queued behind it.
pub(crate) struct OverdueDestinations<T>(BTreeSet<T>);

impl<T> Default for OverdueDestinations<T> {
    fn default() -> Self {
        Self(BTreeSet::new())
    }
}

impl<T: Ord> OverdueDestinations<T> {
    /// Records that a packet of `socket` for `destination`, whose bound ends at `expiry`, has not left.
    pub(crate) fn record_missing_packet(
        &mut self,
        socket: &Socket,
        destination: T,
        expiry: Instant,
    ) {
        if Instant::now() > expiry && has_queued_packets(socket) {
            self.0.insert(destination);
        }
    }

    /// Fails for an overdue `destination` until the kernel has released all packets of `socket`.
    pub(crate) fn check_queue(&mut self, socket: &Socket, destination: &T) -> io::Result<()> {
        if !self.0.is_empty() && !has_queued_packets(socket) {
            self.0.clear();
        }
        match self.0.contains(destination) {
            true => Err(io::Error::other("the port's queue still holds a packet past its bound")),
            false => Ok(()),
        }
    }
}

/// Returns whether the kernel still holds a packet that `socket` has sent.
pub(crate) fn has_queued_packets(socket: &Socket) -> bool {
    count_queued_bytes(socket).is_ok_and(|count| count > 0)
}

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
