//! The socket and the send buffer of one link.

use std::sync::Arc;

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
/// After this many periods without a transmit timestamp, the count of queued slots starts again. Some
/// drivers free a sent packet only at the next send, which looks like a queue once a timestamp is lost.
const MAX_DEFERRAL_COUNT: u32 = 20;

/// The filled slots of one link.
#[derive(Debug, Default)]
struct SealedSlots {
    slots: Vec<Slot>,
    cells: Vec<u8>,
}

/// The sole right to send some sealed slots.
#[derive(Debug)]
pub(crate) struct SendCall {
    /// Not empty.
    sealed: SealedSlots,
    socket: Arc<CellSocket>,
    /// The end of the wait for the transmit timestamp.
    timeout_ns: u64,
}

/// A [`SendCall`] that was made.
#[derive(Debug)]
pub(crate) struct CallResult {
    sealed: SealedSlots,
    has_error: bool,
    /// When the system call was about to start.
    pub sent_ns: u64,
    /// When the first cell reached the device, if the driver has reported it.
    pub transmit_ns: Option<u64>,
}

impl SendCall {
    /// Sends the slots in one system call.
    ///
    /// While another CPU serves the device's queue, that returns before the cells reach the device.
    /// The next link's cell would then follow without a gap, so this waits for the transmit timestamp.
    pub(crate) fn send_cells(self, clock: &RelayClock, batch: &mut ReceiveBatch) -> CallResult {
        let Self { sealed, socket, timeout_ns } = self;
        let sent_ns = clock.now_ns();
        let result = socket.send_cells(&sealed.cells, sealed.slots[0].schedule.cell_bytes.into());
        #[cfg(test)]
        crate::virtual_time::record_send_call(sent_ns, &sealed.slots);
        let mut wall_time_ns = socket.read_transmit_time_ns(batch);
        while wall_time_ns.is_none() && clock.now_ns() < timeout_ns {
            wall_time_ns = socket.read_transmit_time_ns(batch);
        }
        // The wall clock is read first, so that a stall between the reads shortens no gap.
        let age_ns = wall_time_ns.map(|time_ns| read_wall_time_ns().checked_sub(time_ns));
        let to_relay_ns =
            |age_ns: Option<u64>| age_ns.and_then(|ns| clock.now_ns().checked_sub(ns));
        let transmit_ns = age_ns.map(|age_ns| to_relay_ns(age_ns).unwrap_or(sent_ns));
        CallResult { sealed, has_error: result.is_err(), sent_ns, transmit_ns }
    }
}

impl CallResult {
    pub(crate) fn get_port(&self) -> PortIndex {
        self.sealed.slots[0].port
    }

    pub(crate) fn compute_lateness_ns(&self) -> u64 {
        self.sent_ns.saturating_sub(self.sealed.slots[0].slot_time_ns)
    }
}

#[derive(Debug)]
pub(crate) struct Port {
    pub index: PortIndex,
    /// `None` while a [`SendCall`] has them.
    sealed: Option<SealedSlots>,
    /// Holds each slot but the first until it is appended to the sealed cells.
    extra_cells: Vec<u8>,
    socket: Arc<CellSocket>,
    receive_buffer_bytes: u64,
    reader: PortReader,
    /// Whether the previous send call had a transmit timestamp in time. Some drivers give none.
    has_timestamps: bool,
    /// Whether any call had one.
    is_queue_visible: bool,
    /// How often the next slot has been deferred.
    deferral_count: u32,
}

impl Port {
    pub(crate) fn new(index: PortIndex, socket: CellSocket) -> Self {
        // Without timestamps, a gap starts with its call.
        let _ = socket.enable_transmit_timestamps();
        Self {
            index,
            sealed: Some(SealedSlots::default()),
            extra_cells: Vec::new(),
            receive_buffer_bytes: socket.get_receive_buffer_bytes().unwrap_or(0) as u64,
            socket: socket.into(),
            reader: PortReader::default(),
            has_timestamps: false,
            is_queue_visible: false,
            deferral_count: 0,
        }
    }

    /// Takes over everything but the socket from `previous`.
    pub(crate) fn inherit_state(&mut self, previous: &mut Self) {
        std::mem::swap(self, previous);
        std::mem::swap(&mut self.socket, &mut previous.socket);
        self.receive_buffer_bytes = previous.receive_buffer_bytes;
    }

    /// Makes the buffers for a send call of `slot_count` slots resident.
    pub(crate) fn reserve_buffers(&mut self, slot_count: u64, forwarder: &Forwarder) {
        let slot_bytes =
            forwarder.get_next_slot(self.index).map_or(0, |slot| slot.schedule.slot_bytes());
        self.extra_cells.resize(slot_bytes as usize, 1);
        if let Some(SealedSlots { slots, cells }) = &mut self.sealed {
            slots.reserve(slot_count as usize);
            cells.resize((slot_count * slot_bytes) as usize, 1);
        }
    }

    /// Returns the next slot to fill, unless the previous one is still in its send call.
    pub(crate) fn get_next_slot(&self, forwarder: &Forwarder) -> Option<Slot> {
        self.sealed.as_ref().and(forwarder.get_next_slot(self.index))
    }

    /// Defers the due `slot` to the period after `cutoff_ns` if the interface's queue has enough cells to
    /// keep the line busy until then. Returns whether it did.
    ///
    /// A shaper or line that has lost time needs 19 times as long to drain its queue if it is 95% full.
    /// Every record would wait behind that queue. In the forwarder, it waits only for earlier deadlines.
    pub(crate) fn defer_slot(
        &mut self,
        slot: &Slot,
        cutoff_ns: u64,
        forwarder: &mut Forwarder,
        batch: &mut ReceiveBatch,
    ) -> bool {
        let (schedule, period_ns) = (slot.schedule, slot.schedule.period_ns());
        let max_count = 1 + SEND_JITTER_NS.div_ceil(period_ns) as usize;
        let slot_size = [schedule.cells_per_slot, schedule.cell_bytes].map(usize::from);
        if self.deferral_count == MAX_DEFERRAL_COUNT {
            self.socket.reset_queued_calls();
        }
        if !self.is_queue_visible || !self.socket.has_queued_calls(max_count, slot_size, batch) {
            self.deferral_count = 0;
            return false;
        }
        self.deferral_count += 1;
        let period_count = 1 + (cutoff_ns - slot.slot_time_ns) / period_ns;
        forwarder.defer_slot(self.index, slot.slot_time_ns + period_count * period_ns);
        let inbound_count = forwarder.count_inbound_cells_per_slot(self.index);
        self.reader.start_slot(inbound_count, forwarder.count_inbound_burst_cells(self.index));
        true
    }

    /// Fills up to `slot_count` slots that are due at `cutoff_ns`. Their cells must not leave before
    /// `release_ns`.
    pub(crate) fn fill_slots(
        &mut self,
        [cutoff_ns, release_ns]: [u64; 2],
        slot_count: u64,
        forwarder: &mut Forwarder,
    ) {
        let Some(SealedSlots { slots, cells }) = &mut self.sealed else { return };
        slots.extend(forwarder.fill_slot(release_ns, self.index, cells));
        while (1..slot_count).contains(&(slots.len() as u64))
            && forwarder.get_next_slot(self.index).is_some_and(|slot| slot.prepare_ns <= cutoff_ns)
            && let Some(slot) = forwarder.fill_slot(release_ns, self.index, &mut self.extra_cells)
        {
            slots.push(slot);
            cells.extend_from_slice(&self.extra_cells);
        }
        #[cfg(test)]
        crate::virtual_time::record_fill(slots);
        let is_behind = slots.last().is_some_and(|slot| {
            release_ns > slot.prepare_ns + slot.schedule.period_ns() + SEND_JITTER_NS
        });
        let inbound_count = slot_count * forwarder.count_inbound_cells_per_slot(self.index);
        if is_behind {
            self.reader.start_late_slot(inbound_count);
        } else {
            self.reader.start_slot(inbound_count, forwarder.count_inbound_burst_cells(self.index));
        }
    }

    /// Applies [`PortReader::set_late_budget`] to the reads before the next fill.
    pub(crate) fn set_late_budget(&mut self, is_first: bool, forwarder: &Forwarder) {
        let inbound_count = forwarder.count_inbound_cells_per_slot(self.index);
        self.reader.set_late_budget(is_first, inbound_count, self.receive_buffer_bytes);
    }

    /// Takes the filled slots, unless they have expired. The call's wait for its transmit timestamp
    /// leaves `remaining_ns` until the window's last call is due.
    pub(crate) fn claim_call(
        &mut self,
        now_ns: u64,
        remaining_ns: u64,
        forwarder: &mut Forwarder,
    ) -> Option<SendCall> {
        let slots = &mut self.sealed.as_mut()?.slots;
        if forwarder.discard_expired_slots(now_ns, slots) {
            slots.clear();
        }
        let timeout_ns =
            slots.first()?.prepare_ns + TRANSMIT_TIMEOUT_NS.saturating_sub(remaining_ns);
        let timeout_ns = if self.has_timestamps { timeout_ns } else { 0 };
        Some(SendCall { sealed: self.sealed.take()?, socket: Arc::clone(&self.socket), timeout_ns })
    }

    /// Records the slots of `result` as sent, and takes its buffers back.
    pub(crate) fn finish_call(&mut self, mut result: CallResult, forwarder: &mut Forwarder) {
        for slot in result.sealed.slots.drain(..) {
            forwarder.record_send(&slot, result.sent_ns, result.has_error);
        }
        self.has_timestamps = result.transmit_ns.is_some();
        self.is_queue_visible |= self.has_timestamps;
        self.sealed.get_or_insert(result.sealed);
    }

    /// Makes the next call wait for a timestamp that `socket`, which has none enabled, never gives.
    #[cfg(test)]
    pub(crate) fn withhold_timestamp(&mut self, socket: CellSocket) {
        (self.socket, self.has_timestamps) = (socket.into(), true);
    }

    /// Returns whether the latest read may have left cells in the socket.
    pub(crate) fn has_backlog(&self) -> bool {
        self.reader.has_backlog
    }

    /// Passes waiting cells to the forwarder, and returns their bytes.
    pub(crate) fn receive_cells(&mut self, context: &mut ReadContext) -> u64 {
        self.reader.read_cells(self.index, &self.socket, context)
    }
}
