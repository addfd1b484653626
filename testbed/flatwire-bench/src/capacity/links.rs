//! The links as the baselines see them: cells leave back to back, with no period to round to.

use flatwire_model::{CELL_OVERHEAD_BYTES, Schedule, compute_record_bytes};

use crate::capacity::instance::{FixedDelays, Instance, Request};

/// The cell sizes among which each unpacked baseline takes its best.
pub(crate) const UNPACKED_CELL_BYTES: [u16; 8] = [96, 112, 128, 160, 192, 224, 256, 320];

pub(crate) struct CellLinks {
    pub fixed_delays: FixedDelays,
    /// The guaranteed cells per nanosecond of each direction.
    pub cell_rates: Vec<f64>,
    payload_bytes: f64,
    is_packed: bool,
}

impl CellLinks {
    pub(crate) fn new(instance: &Instance, cell_bytes: u16, is_packed: bool) -> Self {
        let schedule = Schedule { cell_bytes, ..Schedule::default() };
        let network = instance.create_network(|_| schedule);
        let long_slot = Schedule { cells_per_slot: 1_024, ..schedule };
        let guaranteed_fraction =
            long_slot.slot_guaranteed_bytes() as f64 / long_slot.slot_payload_bytes() as f64;
        let compute_rate = |direction| {
            let cover_bits_per_ns = instance.get_cover_bps(direction) as f64 / 1e9;
            guaranteed_fraction * cover_bits_per_ns / schedule.slot_wire_bits() as f64
        };
        Self {
            fixed_delays: FixedDelays::new(&network),
            cell_rates: network.iter_directions().map(compute_rate).collect(),
            payload_bytes: f64::from(cell_bytes) - CELL_OVERHEAD_BYTES as f64,
            is_packed,
        }
    }

    /// Returns the cells of one message. Baselines keep flow state at each hop, so their records
    /// carry no path. Without packing, no two messages share a cell.
    pub(crate) fn count_message_cells(&self, request: &Request) -> f64 {
        let cell_count =
            compute_record_bytes(request.traffic.body_bytes, 0) as f64 / self.payload_bytes;
        if self.is_packed { cell_count } else { cell_count.ceil() }
    }
}
