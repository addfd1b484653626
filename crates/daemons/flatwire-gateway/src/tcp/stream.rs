//! One TCP connection: flow control, gap detection and half-close.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use flatwire_client::Bytes;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::{MutexGuard, mpsc};
use tokio::time::{Instant, sleep_until};

use super::segment::{HEADER_BYTES, Kind, Segment};
use super::{MessageSink, TcpAdapter};

/// Most data segments that the peer has not yet written to its device.
pub(super) const WINDOW_SEGMENTS: u16 = 64;
/// A keepalive carries the sequence number, so the loss of a last segment shows within this time.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
const PEER_TIMEOUT: Duration = Duration::from_secs(8);

pub(super) struct Stream<'a, S> {
    adapter: &'a TcpAdapter<S>,
    id: u32,
    socket: TcpStream,
    sent_count: u16,
    /// How many of the sent segments the peer has consumed.
    acknowledged_count: u16,
    has_sent_end: bool,
    /// Received payloads that the device has not yet taken.
    unwritten: VecDeque<Bytes>,
    consumed_count: u16,
    reported_count: u16,
    has_written_end: bool,
    last_sent: Instant,
    last_received: Instant,
}

impl<'a, S: MessageSink> Stream<'a, S> {
    pub(crate) fn new(adapter: &'a TcpAdapter<S>, id: u32, socket: TcpStream) -> Self {
        Self {
            adapter,
            id,
            socket,
            sent_count: 0,
            acknowledged_count: 0,
            has_sent_end: false,
            unwritten: VecDeque::new(),
            consumed_count: 0,
            reported_count: 0,
            has_written_end: false,
            last_sent: Instant::now(),
            last_received: Instant::now(),
        }
    }

    /// Carries both directions to their ends. Any other exit resets the device's connection, even
    /// a crash of this process, so that a truncated stream never looks complete.
    pub(crate) async fn run(mut self, mut segments: mpsc::Receiver<Segment>) -> anyhow::Result<()> {
        // The future outlives each iteration so that the stream keeps its position in the queue.
        let mut capacity = std::pin::pin!(self.adapter.reserve_capacity());
        let mut is_send_due = false;
        while !self.is_complete() || self.needs_report() {
            is_send_due |= self.needs_report();
            tokio::select! {
                biased;
                segment = segments.recv(), if !self.is_complete() => {
                    self.handle_segment(segment.context("the segment queue overflowed")?)?;
                }
                result = self.socket.writable(), if !self.unwritten.is_empty() => {
                    result?;
                    self.write_payload().await?;
                }
                reservation = &mut capacity, if is_send_due => {
                    self.send_segment(reservation)?;
                    capacity.set(self.adapter.reserve_capacity());
                    is_send_due = false;
                }
                _ = self.socket.readable(), if !is_send_due && self.can_send_data() => is_send_due = true,
                () = sleep_until(self.last_sent + KEEPALIVE_INTERVAL), if !is_send_due => is_send_due = true,
                () = sleep_until(self.last_received + PEER_TIMEOUT) => {
                    bail!("the peer gateway was silent for {PEER_TIMEOUT:?}");
                }
            }
        }
        Ok(socket2::SockRef::from(&self.socket).set_linger(None)?)
    }

    fn is_complete(&self) -> bool {
        self.has_written_end && self.has_sent_end && self.acknowledged_count == self.sent_count
    }

    fn needs_report(&self) -> bool {
        let threshold = if self.has_written_end { 1 } else { WINDOW_SEGMENTS / 2 };
        self.consumed_count.wrapping_sub(self.reported_count) >= threshold
    }

    fn can_send_data(&self) -> bool {
        !self.has_sent_end
            && self.sent_count.wrapping_sub(self.acknowledged_count) < WINDOW_SEGMENTS
    }

    fn handle_segment(&mut self, segment: Segment) -> anyhow::Result<()> {
        ensure!(
            matches!(segment.kind, Kind::Data | Kind::Status),
            "the peer gateway reset the stream"
        );
        let expected_sequence = self.consumed_count.wrapping_add(self.unwritten.len() as u16);
        ensure!(segment.sequence == expected_sequence, "a message of the stream was lost");
        self.last_received = Instant::now();
        self.acknowledged_count = segment.consumed_count;
        if segment.kind == Kind::Data {
            ensure!(
                self.unwritten.len() < WINDOW_SEGMENTS.into(),
                "the peer gateway exceeded the window"
            );
            self.unwritten.push_back(segment.payload);
        }
        Ok(())
    }

    async fn write_payload(&mut self) -> std::io::Result<()> {
        let payload = &mut self.unwritten[0];
        if payload.is_empty() {
            self.socket.shutdown().await?;
            self.has_written_end = true;
        } else if let Some(written_bytes) = ignore_would_block(self.socket.try_write(payload))? {
            *payload = payload.slice(written_bytes..);
        }
        if self.unwritten.pop_front_if(|payload| payload.is_empty()).is_some() {
            self.consumed_count = self.consumed_count.wrapping_add(1);
        }
        Ok(())
    }

    /// Reads only once there is capacity, so that a waiting device's writes share a message.
    fn send_segment(&mut self, _reservation: MutexGuard<'_, ()>) -> anyhow::Result<()> {
        let mut segment = Segment {
            sequence: self.sent_count,
            consumed_count: self.consumed_count,
            ..Segment::new(Kind::Status, self.id)
        };
        let mut buffer = vec![0; self.adapter.max_message_bytes - HEADER_BYTES];
        if self.can_send_data()
            && let Some(read_bytes) = ignore_would_block(self.socket.try_read(&mut buffer))?
        {
            buffer.truncate(read_bytes);
            (segment.kind, segment.payload) = (Kind::Data, buffer.into());
            self.sent_count = self.sent_count.wrapping_add(1);
            self.has_sent_end = read_bytes == 0;
        } else if let Some(error) = self.socket.take_error()? {
            return Err(error.into());
        } else if !self.needs_report() && self.last_sent.elapsed() < KEEPALIVE_INTERVAL {
            return Ok(());
        }
        (self.reported_count, self.last_sent) = (self.consumed_count, Instant::now());
        Ok(self.adapter.sink.send_message(segment.encode())?)
    }
}

fn ignore_would_block(result: std::io::Result<usize>) -> std::io::Result<Option<usize>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}
