//! Tracks the packets of one channel until they are acknowledged or declared lost.

use std::collections::BTreeMap;

use flatwire_model::NS_PER_MS;

use super::congestion::Congestion;
use super::outbox::{Outbox, Segment};
use super::wire::Ack;

/// Backoff does not raise the probe timeout past this.
const MAX_BACKOFF_NS: u64 = 320 * NS_PER_MS;

struct SentPacket {
    sent_ns: u64,
    route_variant: u8,
    segments: Vec<Segment>,
}

#[derive(Default)]
pub(crate) struct Recovery {
    in_flight: BTreeMap<u64, SentPacket>,
    pub congestion: Congestion,
    /// One past the largest acknowledged packet number.
    acknowledged_end: u64,
    /// The route variant of that packet.
    acknowledged_variant: u8,
    /// One past the last packet that was in flight while the window was full.
    window_limited_end: u64,
    /// The time of the last acknowledgement or probe.
    progress_ns: u64,
    probe_count: u32,
    /// Whether one packet may exceed the window.
    is_probe_due: bool,
}

impl Recovery {
    /// Returns whether a packet with chunks may be sent now.
    pub(crate) fn check_window(&mut self) -> bool {
        let is_open = self.in_flight.len() < self.congestion.get_window_packets();
        if !is_open && let Some((&packet_number, _)) = self.in_flight.last_key_value() {
            self.window_limited_end = packet_number + 1;
        }
        is_open || self.is_probe_due
    }

    pub(crate) fn get_acknowledged_end(&self) -> u64 {
        self.acknowledged_end
    }

    pub(crate) fn record_packet(
        &mut self,
        now_ns: u64,
        packet_number: u64,
        route_variant: u8,
        segments: Vec<Segment>,
    ) {
        self.is_probe_due = false;
        self.in_flight
            .insert(packet_number, SentPacket { sent_ns: now_ns, route_variant, segments });
    }

    pub(crate) fn handle_ack(&mut self, now_ns: u64, ack: &Ack, outbox: &mut Outbox) {
        for range in ack.iter_ranges() {
            while let Some((&packet_number, _)) = self.in_flight.range(range.clone()).next_back()
                && let Some(packet) = self.in_flight.remove(&packet_number)
            {
                if packet_number >= self.acknowledged_end {
                    self.acknowledged_end = packet_number + 1;
                    self.acknowledged_variant = packet.route_variant;
                    self.congestion
                        .handle_rtt_sample(now_ns, now_ns.saturating_sub(packet.sent_ns));
                }
                self.congestion.handle_ack(now_ns, packet_number < self.window_limited_end);
                for segment in packet.segments {
                    outbox.acknowledge_segment(now_ns, segment);
                }
                (self.progress_ns, self.probe_count) = (now_ns, 0);
            }
        }
    }

    /// Frees the collection if no packet is in flight.
    pub(crate) fn free_idle_memory(&mut self) {
        if self.in_flight.is_empty() {
            self.in_flight = BTreeMap::new();
        }
    }

    fn get_loss_deadline_ns(&self) -> Option<u64> {
        let (&packet_number, packet) = self.in_flight.first_key_value()?;
        (packet_number < self.acknowledged_end)
            .then(|| packet.sent_ns + self.congestion.get_loss_delay_ns())
    }

    fn get_probe_deadline_ns(&self) -> Option<u64> {
        let (_, packet) = self.in_flight.first_key_value()?;
        let base_ns = self.congestion.get_probe_timeout_ns();
        // The first two probes are not backed off: each tries another route.
        let backoff_ns = base_ns << self.probe_count.saturating_sub(1).min(6);
        Some(packet.sent_ns.max(self.progress_ns) + backoff_ns.min(MAX_BACKOFF_NS).max(base_ns))
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.get_loss_deadline_ns().or_else(|| self.get_probe_deadline_ns())
    }

    /// Requeues the segments of lost packets, and returns the number of those packets.
    pub(crate) fn detect_losses(&mut self, now_ns: u64, outbox: &mut Outbox) -> u64 {
        let mut lost_count = 0;
        while self.get_loss_deadline_ns().is_some_and(|deadline_ns| deadline_ns <= now_ns) {
            let variant = self.requeue_oldest_packet(outbox);
            self.congestion.handle_loss(variant != Some(self.acknowledged_variant));
            lost_count += 1;
        }
        lost_count
    }

    pub(crate) fn has_packets_in_flight(&self) -> bool {
        !self.in_flight.is_empty()
    }

    /// Requeues the segments of all packets in flight, and keeps the window.
    pub(crate) fn requeue_packets(&mut self, outbox: &mut Outbox) {
        while let Some((_, packet)) = self.in_flight.pop_last() {
            packet.segments.into_iter().rev().for_each(|segment| outbox.requeue_segment(segment));
        }
        self.probe_count = 0;
    }

    /// Returns the route variant of the packet.
    fn requeue_oldest_packet(&mut self, outbox: &mut Outbox) -> Option<u8> {
        let (_, packet) = self.in_flight.pop_first()?;
        packet.segments.into_iter().rev().for_each(|segment| outbox.requeue_segment(segment));
        Some(packet.route_variant)
    }

    /// Prepares a probe if acknowledgements have stopped, and returns whether they have.
    pub(crate) fn detect_timeout(&mut self, now_ns: u64, outbox: &mut Outbox) -> bool {
        if self.get_probe_deadline_ns().is_none_or(|deadline_ns| deadline_ns > now_ns) {
            return false;
        }
        self.progress_ns = now_ns;
        self.probe_count = self.probe_count.saturating_add(1);
        self.is_probe_due = true;
        if self.in_flight.len() > 2 * self.congestion.get_window_packets() {
            self.requeue_oldest_packet(outbox);
        }
        let is_outstanding = |packet: &&SentPacket| {
            packet.segments.iter().any(|segment| outbox.is_outstanding(segment))
        };
        match self.in_flight.values().find(is_outstanding) {
            Some(packet) => {
                packet
                    .segments
                    .iter()
                    .rev()
                    .for_each(|segment| outbox.requeue_segment(segment.clone()));
            }
            None => self.in_flight.clear(),
        }
        true
    }
}
