//! The connection with a device, and the peer's data until the device has acknowledged it.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::{Shutdown, SocketAddr};
use std::time::Duration;

use anyhow::{bail, ensure};
use flatwire_client::Bytes;
use flatwire_model::FlowClass;
use flatwire_sys::tcp::{TcpState, get_tcp_state};
use nix::sys::socket::{setsockopt, sockopt};
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};

use super::MessageSink;
use super::reset::start_reset_repeats;
use super::timer::{AcknowledgementTimer, Verdict};
use crate::device_socket::raise_priority;
use crate::lan::LanStatus;
use crate::neighbor::{Resolution, resolve_neighbor};

/// How long a failed stream's remaining data may wait for a device that takes none of it.
pub(super) const DRAIN_TIMEOUT: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The shortest idle time after which the kernel sends a keepalive probe.
const PROBE_IDLE_TIME: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_millis(100);

/// Dropping it resets the connection, unless [`Self::close_gracefully`] was called.
pub(super) struct DeviceConnection<'a, S> {
    pub socket: TcpStream,
    pub device: SocketAddr,
    local: SocketAddr,
    sink: &'a S,
    lan: &'a LanStatus,
    /// Received payloads that the kernel has not yet taken. An empty one ends the direction, and
    /// stays until the device has acknowledged everything.
    pub unwritten: VecDeque<Bytes>,
    /// The payloads that have left `unwritten`, modulo 2^16.
    pub consumed_count: u16,
    pub has_written_end: bool,
    timer: AcknowledgementTimer,
    /// The first error of the socket. Bytes that arrived before it can still be read.
    pub error: Option<io::Error>,
    is_unresponsive: bool,
    is_closed: bool,
}

impl<'a, S: MessageSink> DeviceConnection<'a, S> {
    pub(crate) fn new(
        socket: TcpStream,
        device: SocketAddr,
        sink: &'a S,
        lan: &'a LanStatus,
    ) -> io::Result<Self> {
        let state = get_tcp_state(&SockRef::from(&socket))?;
        let local = socket.local_addr()?;
        if sink.is_urgent() {
            raise_priority(&SockRef::from(&socket))?;
        }
        lan.record_connection(device);
        Ok(Self {
            local,
            socket,
            device,
            sink,
            lan,
            unwritten: VecDeque::new(),
            consumed_count: 0,
            has_written_end: false,
            timer: AcknowledgementTimer::new(Instant::now(), state, sink.get_class()),
            error: None,
            is_unresponsive: false,
            is_closed: false,
        })
    }

    /// Queues `payload`, whose bound ends at `expiry`. From here on, only the device's backpressure delays it.
    pub(crate) async fn queue_payload(
        &mut self,
        payload: Bytes,
        expiry: Instant,
        confirmation: oneshot::Sender<()>,
    ) -> anyhow::Result<()> {
        if !payload.is_empty() {
            while self.timer.count_pending_bytes() == 0
                && matches!(
                    resolve_neighbor(self.local.ip(), self.device),
                    Resolution::Started | Resolution::Unanswered
                )
            {
                self.is_unresponsive = Instant::now() >= expiry;
                ensure!(!self.is_unresponsive, "the device does not answer address resolution");
                sleep(POLL_INTERVAL).await;
            }
            let now = Instant::now();
            ensure!(now < expiry, "the data's bound ended before the write");
            self.timer.record_payload(now, payload.len(), expiry, confirmation);
        }
        self.unwritten.push_back(payload);
        Ok(())
    }

    /// Returns the payload bytes that the device has not acknowledged.
    pub(crate) fn count_undelivered_bytes(&self) -> u64 {
        let written_bytes = self.timer.count_pending_bytes();
        let unwritten_bytes: usize = self.unwritten.iter().map(Bytes::len).sum();
        written_bytes.saturating_sub(self.has_written_end.into()) + unwritten_bytes as u64
    }

    /// Returns whether the device has yet to acknowledge data that its closed window held back, and
    /// that data may be late without an alarm.
    pub(crate) fn has_backlog(&self) -> bool {
        self.sink.get_class() == FlowClass::Other && self.timer.has_backlog()
    }

    /// Waits until [`Self::advance_output`] has work. Cancel-safe.
    pub(crate) async fn wait_for_output(&self) {
        let is_usable = self.error.is_none();
        let can_write = !self.unwritten.is_empty() && !self.has_written_end;
        let next_check = self.timer.get_next_check();
        tokio::select! {
            biased;
            () = sleep_until(next_check.unwrap_or_else(Instant::now)), if is_usable && next_check.is_some() => {}
            _ = self.socket.writable(), if is_usable && can_write => {}
            else => std::future::pending().await,
        }
    }

    /// Checks the acknowledgements if that is due, and writes what the kernel takes. Fails if the
    /// device has stopped acknowledging, or acknowledges too late.
    pub(crate) fn advance_output(&mut self) -> anyhow::Result<()> {
        if self.timer.get_next_check().is_some_and(|time| Instant::now() >= time) {
            self.check_acknowledgements()?;
        }
        if let Err(error) = self.write_payload() {
            self.record_error(error);
        }
        Ok(())
    }

    /// Stores the socket's pending error, or else `error`, unless an earlier one is stored.
    pub(crate) fn record_error(&mut self, error: io::Error) {
        if self.error.is_none() {
            let error = self.socket.take_error().ok().flatten().unwrap_or(error);
            self.is_unresponsive |=
                !matches!(error.kind(), ErrorKind::ConnectionReset | ErrorKind::BrokenPipe);
            self.error = Some(error);
            let _ = self.update_timer();
        }
    }

    pub(crate) fn poll_error(&mut self) {
        if let Ok(Some(error)) = self.socket.take_error() {
            self.record_error(error);
        }
    }

    pub(crate) fn close_gracefully(&mut self) -> io::Result<()> {
        self.is_closed = true;
        SockRef::from(&self.socket).set_linger(None)
    }

    /// Gives the device the data that arrived before the stream failed, and then resets it.
    pub(crate) async fn drain_and_reset(mut self) {
        let mut deadline = Instant::now() + DRAIN_TIMEOUT;
        let mut can_read = true;
        while self.count_undelivered_bytes() > 0 && self.error.is_none() && !self.is_unresponsive {
            let acknowledged_bytes = self.timer.get_acknowledged_bytes();
            tokio::select! {
                biased;
                () = sleep_until(deadline) => break,
                () = self.wait_for_output() => drop(self.advance_output()),
                // A device that is blocked in a write reads nothing.
                _ = self.socket.readable(), if can_read => {
                    let result = ignore_would_block(self.socket.try_read(&mut [0; 4_096]));
                    can_read = !matches!(result, Ok(Some(0)));
                    result.map(drop).unwrap_or_else(|error| self.record_error(error));
                    tokio::task::consume_budget().await;
                }
            }
            if self.timer.get_acknowledged_bytes() > acknowledged_bytes {
                deadline = Instant::now() + DRAIN_TIMEOUT;
            }
        }
        if self.error.is_none() && !self.is_unresponsive {
            self.is_unresponsive = !self.probe_device().await;
        }
        if let undelivered_bytes @ 1.. = self.count_undelivered_bytes() {
            let detail = format_args!("the device did not acknowledge {undelivered_bytes} bytes");
            self.sink.report_device_error(self.device, detail);
        }
    }

    /// Returns whether the device has answered within the last second, or answers a keepalive probe.
    async fn probe_device(&self) -> bool {
        let is_silent = || self.get_state().is_ok_and(|state| state.idle_time >= PROBE_IDLE_TIME);
        let _ = setsockopt(&self.socket, sockopt::TcpKeepIdle, &(PROBE_IDLE_TIME.as_secs() as u32));
        let deadline = Instant::now() + PROBE_TIMEOUT;
        while is_silent() && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
        }
        !is_silent()
    }

    fn get_state(&self) -> io::Result<TcpState> {
        get_tcp_state(&SockRef::from(&self.socket))
    }

    /// Also confirms the payloads that the device has acknowledged.
    fn update_timer(&mut self) -> io::Result<Verdict> {
        let state = self.get_state()?;
        Ok(self.timer.check_state(Instant::now(), state))
    }

    fn check_acknowledgements(&mut self) -> anyhow::Result<()> {
        // An end of the direction that comes late does no harm.
        let has_data = self.count_undelivered_bytes() > 0;
        let verdict = self.update_timer()?;
        self.poll_error();
        match verdict {
            Verdict::Late if has_data => self.sink.report_device_error(
                self.device,
                "data was held back or retransmitted after its bound, and may have reached the device late",
            ),
            Verdict::Expired if has_data && self.error.is_none() => {
                self.is_unresponsive = true;
                bail!(
                    "the device lacked a command at the end of its bound; the rest was discarded, and data on the line may have been late"
                );
            }
            Verdict::Overdue if has_data && self.error.is_none() => {
                self.is_unresponsive = true;
                bail!(
                    "the line to the device is slower than the flow, and data may have been late"
                );
            }
            Verdict::Unresponsive if has_data && self.error.is_none() => {
                self.is_unresponsive = true;
                bail!("the device stopped acknowledging data");
            }
            _ => {}
        }
        Ok(())
    }

    fn write_payload(&mut self) -> io::Result<()> {
        let Some(payload) = self.unwritten.front_mut().filter(|_| self.error.is_none()) else {
            return Ok(());
        };
        let is_consumed = if self.has_written_end {
            self.timer.count_pending_bytes() == 0
        } else if payload.is_empty() {
            SockRef::from(&self.socket).shutdown(Shutdown::Write)?;
            self.timer.record_write(Instant::now(), 1);
            self.has_written_end = true;
            false
        } else {
            let written_bytes = ignore_would_block(self.socket.try_write(payload))?.unwrap_or(0);
            self.timer.record_write(Instant::now(), written_bytes);
            *payload = payload.slice(written_bytes..);
            payload.is_empty()
        };
        if is_consumed {
            self.unwritten.pop_front();
            self.consumed_count = self.consumed_count.wrapping_add(1);
        }
        Ok(())
    }
}

impl<S> Drop for DeviceConnection<'_, S> {
    fn drop(&mut self) {
        if !self.is_closed && (self.is_unresponsive || self.lan.check_carrier().is_err()) {
            start_reset_repeats(self.local, self.device, self.lan.clone());
            self.lan.record_device(self.device);
        }
        self.lan.record_disconnection(self.device);
    }
}

pub(super) fn ignore_would_block(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}
