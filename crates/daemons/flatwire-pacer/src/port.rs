//! The socket and the send buffer of one link.

use flatwire_model::PortIndex;
use flatwire_model::timing::SEND_JITTER_NS;
use flatwire_proto::{Forwarder, Slot};
use flatwire_sys::udp::{CellSocket, ReceiveBatch};

use crate::RelayClock;
use crate::clock::read_wall_time_ns;
use crate::port_reader::{PortReader, ReadContext};

/// A wait for a transmit timestamp moves the plan of a window's last call to at most this long after
/// its slot is due. The rest is for calls that exceed their estimates.
const TRANSMIT_TIMEOUT_NS: u64 = SEND_JITTER_NS * 8 / 10;

#[derive(Debug)]
pub(crate) struct Port {
    pub index: PortIndex,
    /// The slots whose sealed cells wait in `cells`.
    filled_slots: Vec<Slot>,
    cells: Vec<u8>,
    /// Holds each slot but the first until it is appended to `cells`.
    extra_cells: Vec<u8>,
    socket: CellSocket,
    reader: PortReader,
    /// Whether the previous send call had a transmit timestamp in time. Some drivers give none.
    has_timestamps: bool,
    /// When the first slot of the latest send call was due.
    prepare_ns: u64,
}

impl Port {
    pub(crate) fn new(index: PortIndex, socket: CellSocket) -> Self {
        // Without timestamps, a gap starts with its call.
        let _ = socket.enable_transmit_timestamps();
        Self {
            index,
            filled_slots: Vec::new(),
            cells: Vec::new(),
            extra_cells: Vec::new(),
            socket,
            reader: PortReader::default(),
            has_timestamps: false,
            prepare_ns: 0,
        }
    }

    /// Takes over everything but the socket from `previous`.
    pub(crate) fn inherit_state(&mut self, previous: &mut Self) {
        std::mem::swap(self, previous);
        std::mem::swap(&mut self.socket, &mut previous.socket);
    }

    /// Makes the buffers for a send call of `slot_count` slots resident.
    pub(crate) fn reserve_buffers(&mut self, slot_count: u64, forwarder: &Forwarder) {
        let slot_bytes =
            forwarder.get_next_slot(self.index).map_or(0, |slot| slot.schedule.slot_bytes());
        self.filled_slots.reserve(slot_count as usize);
        self.cells.resize((slot_count * slot_bytes) as usize, 1);
        self.extra_cells.resize(slot_bytes as usize, 1);
    }

    /// Fills up to `slot_count` slots that are due at `cutoff_ns`. Their cells must not leave before
    /// `release_ns`.
    pub(crate) fn fill_slots(
        &mut self,
        [cutoff_ns, release_ns]: [u64; 2],
        slot_count: u64,
        forwarder: &mut Forwarder,
    ) {
        self.filled_slots.extend(forwarder.fill_slot(release_ns, self.index, &mut self.cells));
        while (1..slot_count).contains(&(self.filled_slots.len() as u64))
            && forwarder.get_next_slot(self.index).is_some_and(|slot| slot.prepare_ns <= cutoff_ns)
            && let Some(slot) = forwarder.fill_slot(release_ns, self.index, &mut self.extra_cells)
        {
            self.filled_slots.push(slot);
            self.cells.extend_from_slice(&self.extra_cells);
        }
        let is_behind = self.filled_slots.last().is_some_and(|slot| {
            release_ns > slot.prepare_ns + slot.schedule.period_ns() + SEND_JITTER_NS
        });
        let inbound_count = slot_count * forwarder.count_inbound_cells_per_slot(self.index);
        if is_behind {
            self.reader.limit_budget(inbound_count);
        } else {
            self.reader.start_slot(inbound_count, forwarder.count_inbound_burst_cells(self.index));
        }
    }

    /// Lets the reads before the next fill take only the cells of one slot.
    pub(crate) fn limit_read(&mut self, forwarder: &Forwarder) {
        self.reader.limit_budget(forwarder.count_inbound_cells_per_slot(self.index));
    }

    /// Keeps the reads before the next fill from using the budget that earlier slots have saved.
    pub(crate) fn discard_saved_budget(&mut self) {
        self.reader.discard_saved_budget();
    }

    /// Sends the filled slots in one call and returns the first, unless they have expired.
    pub(crate) fn send_slots(&mut self, now_ns: u64, forwarder: &mut Forwarder) -> Option<Slot> {
        if forwarder.discard_expired_slots(now_ns, &self.filled_slots) {
            self.filled_slots.clear();
        }
        let first_slot = *self.filled_slots.first()?;
        let result = self.socket.send_cells(&self.cells, first_slot.schedule.cell_bytes.into());
        for slot in self.filled_slots.drain(..) {
            forwarder.record_send(&slot, now_ns, result.is_err());
        }
        self.prepare_ns = first_slot.prepare_ns;
        Some(first_slot)
    }

    /// Returns when the first cell of the latest send call reached the device, if the driver reports it.
    ///
    /// While another CPU serves the device's queue, the call returns before that. The next link's
    /// cell would then follow without a gap, so this waits for the timestamp. The wait leaves
    /// `remaining_ns` until the window's last call is due.
    pub(crate) fn read_transmit_time_ns(
        &mut self,
        clock: &RelayClock,
        batch: &mut ReceiveBatch,
        remaining_ns: u64,
    ) -> Option<u64> {
        let timeout_ns = TRANSMIT_TIMEOUT_NS.saturating_sub(remaining_ns);
        let deadline_ns = if self.has_timestamps { self.prepare_ns + timeout_ns } else { 0 };
        let mut wall_time_ns = self.socket.read_transmit_time_ns(batch);
        while wall_time_ns.is_none() && clock.now_ns() < deadline_ns {
            wall_time_ns = self.socket.read_transmit_time_ns(batch);
        }
        self.has_timestamps = wall_time_ns.is_some();
        // The wall clock is read first, so that a stall between the reads shortens no gap.
        let age_ns = read_wall_time_ns().checked_sub(wall_time_ns?)?;
        clock.now_ns().checked_sub(age_ns)
    }

    /// Makes the next call wait for a timestamp that `socket`, which has none enabled, never gives.
    #[cfg(test)]
    pub(crate) fn withhold_timestamp(&mut self, socket: CellSocket) {
        (self.socket, self.has_timestamps) = (socket, true);
    }

    /// Returns whether the latest read may have left cells in the socket.
    pub(crate) fn has_backlog(&self) -> bool {
        self.reader.has_backlog
    }

    /// Passes waiting cells to the forwarder.
    pub(crate) fn receive_cells(&mut self, context: &mut ReadContext) {
        self.reader.read_cells(self.index, &self.socket, context);
    }
}
