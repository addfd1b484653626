//! The socket and the send buffer of one link.

use flatwire_model::PortIndex;
use flatwire_model::timing::SEND_JITTER_NS;
use flatwire_proto::{Forwarder, Slot};
use flatwire_sys::udp::{CellSocket, ReceiveBatch};

use crate::RelayClock;
use crate::clock::read_wall_time_ns;
use crate::port_reader::{PortReader, ReadContext};
use crate::send_gate::{SendGate, SendRequest};
use crate::send_latency::{CallKind, LatencyCompensator};

#[derive(Debug)]
pub struct Port {
    pub index: PortIndex,
    /// The slot whose sealed cells wait in `cells`.
    pub filled_slot: Option<Slot>,
    /// When the previous slot was filled.
    pub filled_ns: u64,
    cells: Vec<u8>,
    socket: CellSocket,
    compensator: LatencyCompensator,
    has_transmit_timestamps: bool,
    /// The earliest release time of the next cell.
    pub earliest_ns: u64,
    /// The part of `cells` that has been sent.
    sent_bytes: usize,
    reader: PortReader,
}

impl Port {
    pub fn new(index: PortIndex, socket: CellSocket) -> Self {
        Self {
            index,
            filled_slot: None,
            filled_ns: 0,
            cells: Vec::new(),
            socket,
            compensator: LatencyCompensator::default(),
            has_transmit_timestamps: false,
            earliest_ns: 0,
            sent_bytes: 0,
            reader: PortReader::default(),
        }
    }

    /// Takes over everything but the socket from `previous`.
    pub fn inherit_state(&mut self, previous: &mut Self) {
        std::mem::swap(self, previous);
        std::mem::swap(&mut self.socket, &mut previous.socket);
    }

    pub fn enable_latency_compensation(&mut self) {
        self.has_transmit_timestamps = self.socket.enable_transmit_timestamps().is_ok();
    }

    /// Returns when the first cell of the latest send call reached the device.
    fn read_transmit_time_ns(&self, clock: &RelayClock, batch: &mut ReceiveBatch) -> Option<u64> {
        if !self.has_transmit_timestamps {
            return None;
        }
        let wall_time_ns = self.socket.read_transmit_time_ns(batch)?;
        // The wall clock is read first, so that a stall between the reads shortens no gap.
        let age_ns = read_wall_time_ns().checked_sub(wall_time_ns)?;
        clock.now_ns().checked_sub(age_ns)
    }

    fn get_call_kind(&self, gate: &SendGate) -> CallKind {
        if self.sent_bytes > 0 {
            CallKind::Subsequent
        } else if self.filled_slot.is_some_and(|slot| gate.has_sent_for(slot.slot_time_ns)) {
            CallKind::FirstOfLink
        } else {
            CallKind::FirstOfRelay
        }
    }

    /// Returns the delay from the next release time to its send call.
    pub fn get_send_delay_ns(&self, gate: &SendGate) -> u64 {
        self.compensator.get_delay_ns(self.get_call_kind(gate))
    }

    /// Returns the cost of sending the rest of the filled slot.
    pub fn compute_pending_cost(&self, gate: &SendGate) -> u64 {
        self.filled_slot.map_or(0, |Slot { schedule, .. }| {
            let pending_bytes = (self.cells.len() - self.sent_bytes) as u64;
            gate.compute_cost(schedule, pending_bytes / u64::from(schedule.cell_bytes))
        })
    }

    pub fn fill_slot(&mut self, now_ns: u64, gate: &SendGate, forwarder: &mut Forwarder) {
        self.filled_ns = now_ns;
        self.filled_slot = forwarder.fill_slot(now_ns, self.index, &mut self.cells);
        if let Some(slot) = self.filled_slot {
            self.earliest_ns = if slot.release_ns == now_ns {
                gate.plan_late_release_ns(slot.schedule, now_ns, self.get_send_delay_ns(gate))
            } else {
                slot.release_ns
            };
        }
        let is_behind = self.filled_slot.is_some_and(|slot| {
            slot.release_ns == now_ns
                && now_ns > slot.prepare_ns + slot.schedule.period_ns() + SEND_JITTER_NS
        });
        self.reader.start_slot(forwarder.count_inbound_cells_per_slot(self.index), is_behind);
    }

    /// Waits for `send_ns`, then sends the next cell of the filled slot, or all of its cells.
    pub fn send_cells(
        &mut self,
        (send_ns, request): (u64, SendRequest),
        clock: &RelayClock,
        gate: &mut SendGate,
        batch: &mut ReceiveBatch,
        forwarder: &mut Forwarder,
    ) {
        let Some(slot) = self.filled_slot else { return };
        let (cell_bytes, remaining) =
            (slot.schedule.cell_bytes.into(), &self.cells[self.sent_bytes..]);
        let cells =
            if gate.splits_slots(slot.schedule) { &remaining[..cell_bytes] } else { remaining };
        let sent_ns = clock.spin_until(send_ns);
        let has_error = self.socket.send_cells(cells, cell_bytes).is_err();
        let transmit_ns = self.read_transmit_time_ns(clock, batch);
        let release_ns =
            self.compensator.record_call(self.get_call_kind(gate), sent_ns, transmit_ns);
        gate.record_send(request, release_ns, (cells.len() / cell_bytes) as u64);
        if self.sent_bytes == 0 {
            // The first cells of other links, which carry the most urgent records, go in between.
            self.earliest_ns = release_ns + gate.get_hold_ns();
        }
        self.sent_bytes += cells.len();
        if self.sent_bytes == self.cells.len() || has_error {
            (self.filled_slot, self.sent_bytes) = (None, 0);
            forwarder.record_send(&slot, sent_ns, has_error);
        }
    }

    /// Passes waiting cells to the forwarder, and returns their total size.
    pub fn receive_cells(&mut self, context: &mut ReadContext) -> u64 {
        self.reader.read_cells(self.index, &self.socket, context)
    }
}
