//! The socket and the send buffer of one link.

use flatwire_model::PortIndex;
use flatwire_model::timing::SEND_JITTER_NS;
use flatwire_proto::{Forwarder, Slot};
use flatwire_sys::udp::{CellSocket, ReceiveBatch};

use crate::RelayClock;
use crate::clock::read_wall_time_ns;
use crate::port_reader::{PortReader, ReadContext};

#[derive(Debug)]
pub struct Port {
    pub index: PortIndex,
    /// The slot whose sealed cells wait in `cells`.
    filled_slot: Option<Slot>,
    cells: Vec<u8>,
    socket: CellSocket,
    reader: PortReader,
}

impl Port {
    pub fn new(index: PortIndex, socket: CellSocket) -> Self {
        // Without timestamps, a gap starts with its call.
        let _ = socket.enable_transmit_timestamps();
        Self { index, filled_slot: None, cells: Vec::new(), socket, reader: PortReader::default() }
    }

    /// Takes over everything but the socket from `previous`.
    pub fn inherit_state(&mut self, previous: &mut Self) {
        std::mem::swap(self, previous);
        std::mem::swap(&mut self.socket, &mut previous.socket);
    }

    /// Fills the next slot, whose cells must not leave before `release_ns`.
    pub fn fill_slot(&mut self, release_ns: u64, forwarder: &mut Forwarder) {
        self.filled_slot = forwarder.fill_slot(release_ns, self.index, &mut self.cells);
        let is_behind = self.filled_slot.is_some_and(|slot| {
            release_ns > slot.prepare_ns + slot.schedule.period_ns() + SEND_JITTER_NS
        });
        self.reader.start_slot(forwarder.count_inbound_cells_per_slot(self.index), is_behind);
    }

    /// Sends the filled slot, if there is one, and returns it.
    pub fn send_slot(&mut self, now_ns: u64, forwarder: &mut Forwarder) -> Option<Slot> {
        let slot = self.filled_slot.take()?;
        let result = self.socket.send_cells(&self.cells, slot.schedule.cell_bytes.into());
        forwarder.record_send(&slot, now_ns, result.is_err());
        Some(slot)
    }

    /// Returns when the first cell of the latest send call reached the device, if the driver says.
    pub fn read_transmit_time_ns(
        &self,
        clock: &RelayClock,
        batch: &mut ReceiveBatch,
    ) -> Option<u64> {
        let wall_time_ns = self.socket.read_transmit_time_ns(batch)?;
        // The wall clock is read first, so that a stall between the reads shortens no gap.
        let age_ns = read_wall_time_ns().checked_sub(wall_time_ns)?;
        clock.now_ns().checked_sub(age_ns)
    }

    /// Passes waiting cells to the forwarder.
    pub fn receive_cells(&mut self, context: &mut ReadContext) {
        self.reader.read_cells(self.index, &self.socket, context);
    }
}
