//! The send path of a link.

use flatwire_model::NS_PER_MS;
use flatwire_model::timing::SEND_JITTER_NS;

use super::Link;
use crate::Slot;
use crate::event_queue::EventQueue;
use crate::session::{KeyRole, SessionTable};
use crate::wire::cell::{CellWriter, Stream};

/// How long sent records are kept for retransmission, beyond two round trips.
const RETENTION_MARGIN_NS: u64 = 30 * NS_PER_MS;

impl Link {
    /// Implements [`Forwarder::fill_slot`](crate::Forwarder::fill_slot).
    pub(crate) fn fill_slot(
        &mut self,
        now_ns: u64,
        buffer: &mut Vec<u8>,
        events: &mut EventQueue,
    ) -> Option<Slot> {
        let due_slot = self.clock.next_slot();
        if self.statistics.sent_cells == 0 {
            // The schedule begins with the first cell, however long the driver took to start.
            self.clock.skip_past_slots(now_ns);
        }
        self.advance_time(now_ns);
        self.statistics.skipped_slots += self.clock.skip_expired_slots(now_ns);
        if self.clock.next_slot().prepare_ns > now_ns.max(due_slot.prepare_ns) {
            return None;
        }
        self.update_state(events);
        self.update_keys(now_ns, events);
        if let Some(peer) = &mut self.peer {
            peer.queue_feedback(now_ns, self.config.schedule, &self.health, &mut self.queue);
        }

        let first_cell_index = self.clock.next_cell_index();
        let slot = self.clock.take_slot(now_ns);
        let retention_ns = 2 * self.config.compute_reply_time_ns() + RETENTION_MARGIN_NS;
        self.queue.start_slot(&slot, retention_ns);
        if self.get_acknowledged_cell_index().is_none() || self.queue.are_ages_unverified {
            self.queue.demote_records(slot.slot_time_ns);
        }
        let send_delay_ns = slot.release_ns - slot.slot_time_ns;
        let cell_bytes = usize::from(slot.schedule.cell_bytes);
        buffer.resize(cell_bytes * usize::from(slot.schedule.cells_per_slot), 0);
        for (cell_index, cell) in (first_cell_index..).zip(buffer.chunks_exact_mut(cell_bytes)) {
            self.fill_cell(cell_index, send_delay_ns, cell);
        }
        self.statistics.sent_cells += u64::from(slot.schedule.cells_per_slot);
        self.record_lateness(0, send_delay_ns);
        if std::mem::take(&mut self.is_offset_pending) {
            let idle_ns = slot.release_ns + self.config.compute_serialization_ns(slot.schedule);
            self.clock.set_config(&self.config, idle_ns);
        }
        Some(slot)
    }

    /// Takes back `slots`, which are the latest filled ones. Their cell indices stay used.
    pub(crate) fn discard_slots(&mut self, slots: &[Slot]) {
        let cell_count: u64 =
            slots.iter().map(|slot| u64::from(slot.schedule.cells_per_slot)).sum();
        let end_index = self.clock.get_end_cell_index();
        self.queue.retransmit_cells(end_index - cell_count..end_index);
        self.statistics.sent_cells -= cell_count;
        self.statistics.skipped_slots += slots.len() as u64;
    }

    /// Counts a slot whose lateness turned out to be `lateness_ns` instead of `counted_ns`.
    pub(crate) fn record_lateness(&mut self, counted_ns: u64, lateness_ns: u64) {
        self.health.record_lateness(lateness_ns);
        let is_newly_late = counted_ns <= SEND_JITTER_NS && lateness_ns > SEND_JITTER_NS;
        self.statistics.late_slots += u64::from(is_newly_late);
        self.statistics.max_lateness_ns = self.statistics.max_lateness_ns.max(lateness_ns);
    }

    /// Detects a stall of this relay since the previous slot.
    fn advance_time(&mut self, now_ns: u64) {
        let elapsed_ns = now_ns.saturating_sub(std::mem::replace(&mut self.last_fill_ns, now_ns));
        let limit_ns = self.config.schedule.period_ns() + SEND_JITTER_NS;
        self.health.advance_time(elapsed_ns, elapsed_ns.min(limit_ns));
        if elapsed_ns > limit_ns {
            self.resume_ns = now_ns;
        }
        let served_until_ns = now_ns.saturating_sub(SEND_JITTER_NS);
        if served_until_ns > self.clock.next_slot().slot_time_ns && elapsed_ns > limit_ns {
            self.queue.demote_records(served_until_ns);
        }
    }

    fn fill_cell(&mut self, cell_index: u64, send_delay_ns: u64, cell: &mut [u8]) {
        let acknowledged_cell_index = self.get_acknowledged_cell_index();
        let is_control_only = acknowledged_cell_index.is_none();
        // The outbound direction may still work, so a handshake first waits for a spare cell.
        if (is_control_only || self.handshake.is_urgent || self.queue.is_idle(Stream::Guaranteed))
            && let Some(handshake) = self.handshake.pending_cell.take()
        {
            return self.sessions.seal_handshake_cell(cell_index, handshake, cell);
        }
        let mut writer = CellWriter::new(SessionTable::get_plaintext(cell), send_delay_ns);
        let timeline = self.clock.timeline();
        if acknowledged_cell_index.is_none_or(|index| index <= timeline.first_cell_index()) {
            self.queue.charge_control_share(writer.write_timeline(&timeline));
        }
        if self.peer.is_some() {
            self.queue.fill_cell(&mut writer, cell_index, is_control_only);
        }
        // The neighbor's cell index is the part of this state that a memory snapshot cannot roll back.
        let peer_cell_index = self.peer.as_ref().map_or(0, |peer| peer.next_cell_index);
        writer.write_salt(peer_cell_index.rotate_left(32) ^ self.last_fill_ns);
        self.sessions.seal_cell(cell_index, cell);
    }

    fn get_acknowledged_cell_index(&self) -> Option<u64> {
        self.sessions.get_session(KeyRole::Current)?;
        self.peer.as_ref()?.acknowledged_cell_index
    }
}
