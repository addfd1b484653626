//! One TCP connection: flow control, gap detection and half-close.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use flatwire_client::Bytes;
use tokio::sync::{MutexGuard, OwnedSemaphorePermit, mpsc};
use tokio::time::{Instant, sleep, sleep_until};

use super::connection::{DRAIN_TIMEOUT, DeviceConnection, ignore_would_block};
use super::segment::{HEADER_BYTES, Kind, Segment};
use super::{MessageSink, QueuedSegment, STALL_POLL_INTERVAL, TcpAdapter};

/// Most data segments that the peer has not yet written to its device.
pub(super) const WINDOW_SEGMENTS: u16 = 64;
/// A keepalive carries the sequence number, so the loss of a last segment shows within this time.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
const PEER_TIMEOUT: Duration = Duration::from_secs(8);
/// The payload of a reset whose device closed its socket, with nothing lost in either direction.
const CLOSED_PAYLOAD: Bytes = Bytes::from_static(b"closed");

pub(super) struct Stream<'a, 'b, S> {
    adapter: &'a TcpAdapter<S>,
    id: u32,
    connection: &'b mut DeviceConnection<'a, S>,
    /// Counts toward the listener's connections until either direction has ended.
    permit: Option<OwnedSemaphorePermit>,
    sent_count: u16,
    /// How many of the sent segments the peer has consumed.
    acknowledged_count: u16,
    has_sent_end: bool,
    /// Whether the peer's window has been full since the last read that emptied the socket.
    has_backlog: bool,
    reported_count: u16,
    /// Whether the device's closed window has held back data since the last segment.
    has_paused: bool,
    /// The `is_paused` of the last segment in each direction.
    is_pause_reported: bool,
    is_peer_paused: bool,
    /// The segments of every kind that have been sent.
    message_count: u64,
    /// The value of `message_count` when the peer's device last paused. Those messages may stay
    /// unconfirmed without an alarm, unless the stream fails.
    held_count: Arc<AtomicU64>,
    is_peer_closed: bool,
    last_sent: Instant,
    last_received: Instant,
    /// When `sent_count` or `acknowledged_count` last changed.
    last_progress: Instant,
}

impl<'a, 'b, S: MessageSink> Stream<'a, 'b, S> {
    pub(crate) fn new(
        adapter: &'a TcpAdapter<S>,
        id: u32,
        connection: &'b mut DeviceConnection<'a, S>,
        permit: Option<OwnedSemaphorePermit>,
    ) -> Self {
        Self {
            adapter,
            id,
            connection,
            permit,
            sent_count: 0,
            acknowledged_count: 0,
            has_sent_end: false,
            has_backlog: false,
            reported_count: 0,
            has_paused: false,
            is_pause_reported: false,
            is_peer_paused: false,
            message_count: 0,
            held_count: Arc::default(),
            is_peer_closed: false,
            last_sent: Instant::now(),
            last_received: Instant::now(),
            last_progress: Instant::now(),
        }
    }

    /// Carries both directions to their ends. Any other exit resets the device's connection, even
    /// a crash of this process, so that a truncated stream never looks complete.
    pub(crate) async fn run(self, segments: mpsc::Receiver<QueuedSegment>) -> anyhow::Result<()> {
        let held_count = self.held_count.clone();
        self.carry_data(segments).await.inspect_err(|_| held_count.store(0, Relaxed))
    }

    async fn carry_data(
        mut self,
        mut segments: mpsc::Receiver<QueuedSegment>,
    ) -> anyhow::Result<()> {
        // The future outlives each iteration so that the stream keeps its position in the queue.
        let mut capacity = std::pin::pin!(self.adapter.reserve_capacity());
        let mut is_send_due = false;
        while !self.is_peer_closed && (!self.is_complete() || self.needs_report()) {
            is_send_due |= self.needs_report() || self.is_device_closed();
            tokio::select! {
                biased;
                segment = segments.recv(), if !self.is_complete() => {
                    self.handle_segment(segment.context("the segment queue overflowed")?).await?;
                }
                () = self.connection.wait_for_output() => self.connection.advance_output()?,
                reservation = &mut capacity, if is_send_due => {
                    if self.is_device_closed() {
                        let reset = Segment { payload: CLOSED_PAYLOAD, ..self.create_segment(Kind::Reset) };
                        self.adapter.sink.send_message(reset.encode(), || false)?;
                        break;
                    }
                    self.send_segment(reservation)?;
                    capacity.set(self.adapter.reserve_capacity());
                    is_send_due = false;
                }
                _ = self.connection.socket.readable(), if !is_send_due && self.can_send_data() => is_send_due = true,
                () = sleep(STALL_POLL_INTERVAL), if is_send_due && !self.has_backlog => {}
                () = sleep_until(self.last_sent + KEEPALIVE_INTERVAL), if !is_send_due => is_send_due = true,
                () = sleep_until(self.last_received + PEER_TIMEOUT) => {
                    bail!("the peer gateway was silent for {PEER_TIMEOUT:?}");
                }
            }
            self.check_waiting_data()?;
            self.check_device_error()?;
            self.has_paused |= self.connection.has_backlog();
            if self.is_peer_paused {
                self.held_count.store(self.message_count, Relaxed);
            }
            if self.has_sent_end || self.connection.has_written_end {
                self.permit = None;
            }
        }
        Ok(self.connection.close_gracefully()?)
    }

    fn has_delivered_end(&self) -> bool {
        self.connection.has_written_end && self.connection.unwritten.is_empty()
    }

    fn is_output_complete(&self) -> bool {
        self.has_sent_end && self.acknowledged_count == self.sent_count
    }

    fn is_complete(&self) -> bool {
        self.has_delivered_end() && self.is_output_complete()
    }

    /// Returns whether the device's socket is gone, and both devices have all data.
    fn is_device_closed(&self) -> bool {
        self.connection.error.is_some()
            && self.is_output_complete()
            && self.connection.count_undelivered_bytes() == 0
    }

    /// A socket's error ends the stream only behind the bytes that the device sent before it. After a
    /// regular close with nothing left to deliver, the peer's device may take any time for them.
    fn check_device_error(&self) -> anyhow::Result<()> {
        let Some(error) = &self.connection.error else { return Ok(()) };
        let is_lossless = (self.has_sent_end || error.kind() == ErrorKind::BrokenPipe)
            && self.connection.count_undelivered_bytes() == 0;
        let has_more_data = !self.has_sent_end && self.last_progress.elapsed() < DRAIN_TIMEOUT;
        ensure!(is_lossless || has_more_data, "{error}");
        Ok(())
    }

    /// The bound does not apply to a backlog of the peer's backpressure.
    fn check_waiting_data(&self) -> anyhow::Result<()> {
        if self.has_backlog {
            Ok(())
        } else {
            self.adapter.check_waiting_data(&self.connection.socket)
        }
    }

    fn needs_report(&self) -> bool {
        let threshold = if self.connection.has_written_end { 1 } else { WINDOW_SEGMENTS / 2 };
        self.connection.consumed_count.wrapping_sub(self.reported_count) >= threshold
            || self.has_paused && !self.is_pause_reported
    }

    fn can_send_data(&self) -> bool {
        !self.has_sent_end
            && self.sent_count.wrapping_sub(self.acknowledged_count) < WINDOW_SEGMENTS
    }

    async fn handle_segment(
        &mut self,
        (segment, expiry, confirmation): QueuedSegment,
    ) -> anyhow::Result<()> {
        if segment.kind == Kind::Reset
            && segment.payload == CLOSED_PAYLOAD
            && self.has_delivered_end()
            && self.sent_count.wrapping_sub(segment.consumed_count) <= self.has_sent_end.into()
        {
            self.is_peer_closed = true;
            return Ok(());
        }
        ensure!(
            matches!(segment.kind, Kind::Data | Kind::Status),
            "the peer gateway reset the stream"
        );
        let unwritten_count = self.connection.unwritten.len() as u16;
        let expected_sequence = self.connection.consumed_count.wrapping_add(unwritten_count);
        ensure!(segment.sequence == expected_sequence, "a message of the stream was lost");
        (self.last_received, self.is_peer_paused) = (Instant::now(), segment.is_paused);
        if self.acknowledged_count != segment.consumed_count {
            (self.acknowledged_count, self.last_progress) =
                (segment.consumed_count, Instant::now());
        }
        if segment.kind == Kind::Data {
            ensure!(unwritten_count < WINDOW_SEGMENTS, "the peer gateway exceeded the window");
            self.connection.queue_payload(segment.payload, expiry, confirmation).await?;
        }
        Ok(())
    }

    fn create_segment(&self, kind: Kind) -> Segment {
        let (sequence, consumed_count) = (self.sent_count, self.connection.consumed_count);
        Segment {
            sequence,
            consumed_count,
            is_paused: self.has_paused,
            ..Segment::new(kind, self.id)
        }
    }

    /// Reads only once there is capacity, so that a waiting device's writes share a message.
    fn send_segment(&mut self, _reservation: MutexGuard<'_, ()>) -> anyhow::Result<()> {
        let mut segment = self.create_segment(Kind::Status);
        if let Some(payload) = self.read_payload()? {
            self.has_sent_end = payload.is_empty();
            (segment.kind, segment.payload) = (Kind::Data, payload);
            (self.sent_count, self.last_progress) =
                (self.sent_count.wrapping_add(1), Instant::now());
            self.has_backlog |= !self.can_send_data();
        } else {
            self.connection.poll_error();
            if !self.needs_report() && self.last_sent.elapsed() < KEEPALIVE_INTERVAL {
                return Ok(());
            }
        }
        (self.reported_count, self.last_sent) = (self.connection.consumed_count, Instant::now());
        self.is_pause_reported = std::mem::take(&mut self.has_paused);
        self.message_count += 1;
        let (number, held_count) = (self.message_count, self.held_count.clone());
        let is_held = move || number <= held_count.load(Relaxed);
        Ok(self.adapter.sink.send_message(segment.encode(), is_held)?)
    }

    /// Returns the device's next bytes, which are empty at a regular end of the direction.
    fn read_payload(&mut self) -> anyhow::Result<Option<Bytes>> {
        if !self.can_send_data() {
            return Ok(None);
        }
        let message_bytes = self.adapter.sink.get_max_message_bytes();
        let mut buffer = vec![0; message_bytes.saturating_sub(HEADER_BYTES).max(1)];
        self.check_waiting_data()?;
        let had_backlog = std::mem::take(&mut self.has_backlog);
        match ignore_would_block(self.connection.socket.try_read(&mut buffer)) {
            Ok(None) => return Ok(None),
            Ok(Some(read_bytes)) => {
                self.has_backlog = had_backlog && read_bytes == buffer.len();
                buffer.truncate(read_bytes)
            }
            Err(error) => {
                self.connection.record_error(error);
                buffer.clear();
            }
        }
        match &self.connection.error {
            // Linux reports a reset that follows a FIN as `EPIPE`.
            Some(error) if buffer.is_empty() && error.kind() != ErrorKind::BrokenPipe => {
                bail!("{error}")
            }
            _ => Ok(Some(buffer.into())),
        }
    }
}
