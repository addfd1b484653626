//! The traffic of one priority with one peer. Each channel has its own packet numbers, round-trip
//! estimate and window, because links queue each priority separately.

use super::RequestId;
use super::congestion::{ACK_DELAY_NS, Congestion, MIN_WINDOW_PACKETS, WindowLimits};
use super::inbox::Inbox;
use super::outbox::Outbox;
use super::range_set::DuplicateFilter;
use super::recovery::Recovery;
use super::wire::{Ack, Frame, Header, MessageKind, append_encoded};

/// A packet that has yet to be sealed.
pub(crate) struct PlainPacket {
    pub packet_number: u64,
    pub header_bytes: usize,
    pub bytes: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct Channel {
    pub outbox: Outbox,
    pub recovery: Recovery,
    pub inbox: Inbox,
    pub received_packets: DuplicateFilter<64>,
    /// The route variant of the latest packet with chunks.
    pub route_variant: u8,
    /// When the latest chunk of a request with several chunks arrived.
    pub request_progress_ns: u64,
    next_packet_number: u64,
    unacknowledged_chunk_count: usize,
    ack_deadline_ns: Option<u64>,
}

impl Channel {
    pub(crate) fn new(limits: WindowLimits) -> Self {
        let mut channel = Self::default();
        channel.recovery.congestion = Congestion::new(limits);
        channel
    }

    /// Sends the packets in flight again, with an acknowledgement in case the latest is lost too.
    pub(crate) fn repeat_packets(&mut self) {
        if self.recovery.has_packets_in_flight() {
            self.recovery.requeue_packets(&mut self.outbox);
            self.unacknowledged_chunk_count = self.unacknowledged_chunk_count.max(1);
            self.ack_deadline_ns = None;
        }
    }

    /// Processes `frame`, and returns the message that it completes.
    pub(crate) fn handle_frame(
        &mut self,
        now_ns: u64,
        frame: &Frame,
    ) -> Option<(u64, MessageKind, Vec<u8>)> {
        match frame {
            Frame::Ack(ack) => {
                self.recovery.handle_ack(now_ns, ack, &mut self.outbox);
                None
            }
            Frame::Chunk(chunk) => {
                self.unacknowledged_chunk_count += 1;
                match self.unacknowledged_chunk_count {
                    1 => self.ack_deadline_ns = Some(now_ns + ACK_DELAY_NS),
                    MIN_WINDOW_PACKETS.. => self.ack_deadline_ns = None,
                    _ => {}
                }
                if chunk.offset > 0 || !chunk.is_last {
                    self.outbox.record_incoming_chunk(now_ns, chunk);
                    if chunk.kind == MessageKind::Request {
                        self.request_progress_ns = now_ns;
                    }
                }
                Some((chunk.message_id, chunk.kind, self.inbox.handle_chunk(now_ns, chunk)?))
            }
        }
    }

    /// Builds a packet of at most `max_bytes` if an acknowledgement is due or a chunk may be sent.
    pub(crate) fn poll_packet(
        &mut self,
        now_ns: u64,
        key_id: u8,
        route_variant: u8,
        max_bytes: usize,
    ) -> Option<PlainPacket> {
        let may_send_chunks = self.outbox.has_unsent_segment() && self.recovery.check_window();
        let is_ack_due = self.unacknowledged_chunk_count > 0 && self.ack_deadline_ns.is_none();
        if !may_send_chunks && !is_ack_due {
            return None;
        }
        let packet_number = self.next_packet_number;
        self.next_packet_number += 1;
        let mut bytes = Vec::with_capacity(flatwire_model::MAX_DATAGRAM_BYTES);
        append_encoded(&mut bytes, &Header::Data { key_id, packet_number });
        let header_bytes = bytes.len();
        if self.unacknowledged_chunk_count > 0 {
            let range_count = 3 + self.unacknowledged_chunk_count / 2;
            let ack = Ack::from_ranges(self.received_packets.get_ranges(), range_count);
            append_encoded(&mut bytes, &Frame::Ack(ack));
            (self.unacknowledged_chunk_count, self.ack_deadline_ns) = (0, None);
        }
        if may_send_chunks {
            let segments: Vec<_> =
                std::iter::from_fn(|| self.outbox.write_chunk(&mut bytes, max_bytes)).collect();
            if !segments.is_empty() {
                self.route_variant = route_variant;
                self.recovery.record_packet(now_ns, packet_number, route_variant, segments);
            }
        }
        Some(PlainPacket { packet_number, header_bytes, bytes })
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        crate::find_earliest([
            self.ack_deadline_ns,
            self.outbox.get_next_deadline_ns(),
            self.recovery.poll_timeout(),
            self.inbox.poll_timeout(),
        ])
    }

    /// Expires messages and the acknowledgement delay. Appends the expired requests to `failed`.
    pub(crate) fn handle_timeout(&mut self, now_ns: u64, failed: &mut Vec<RequestId>) {
        self.ack_deadline_ns.take_if(|deadline_ns| *deadline_ns <= now_ns);
        let round_trip_ns = self.recovery.congestion.estimate_round_trip_ns();
        self.outbox.remove_expired(now_ns, round_trip_ns, failed);
        self.inbox.handle_timeout(now_ns);
    }

    /// Discards the state shared with the peer's earlier boot. Packet numbers and message
    /// identifiers continue, so a spurious reset cannot make them look like duplicates.
    pub(crate) fn handle_peer_restart(&mut self, failed: &mut Vec<RequestId>) {
        self.outbox.handle_peer_restart(failed);
        *self = Self {
            outbox: std::mem::take(&mut self.outbox),
            next_packet_number: self.next_packet_number,
            ..Self::new(self.recovery.congestion.limits)
        };
    }
}

/// Fuzz entry point: feeds `data`, cut into packets of already opened frames, to a channel that has
/// a message in flight.
#[cfg(any(test, fuzzing))]
pub fn fuzz_frames(data: &[u8]) {
    let mut channel = Channel::default();
    let message =
        super::outbox::OutgoingMessage::new(MessageKind::Notification, vec![0; 4_096], u64::MAX);
    channel.outbox.push(0, message, true);
    for (now_ns, packet) in (0..).step_by(ACK_DELAY_NS as usize).zip(data.chunks(32)) {
        while channel.poll_packet(now_ns, 0, 0, 280).is_some() {}
        for frame in super::wire::iter_frames(packet) {
            channel.handle_frame(now_ns, &frame);
        }
        channel.recovery.detect_losses(now_ns, &mut channel.outbox);
        channel.recovery.detect_timeout(now_ns, &mut channel.outbox);
    }
}
