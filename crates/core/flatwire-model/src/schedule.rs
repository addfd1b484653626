//! The published send schedule of one link direction.

use serde::{Deserialize, Serialize};

use crate::units::{NS_PER_S, NS_PER_US};

/// Default UDP payload size of a cell.
pub const DEFAULT_CELL_BYTES: u16 = 512;
/// Smallest supported `cell_bytes`.
pub const MIN_CELL_BYTES: u16 = 192;
/// Largest `cell_bytes` of a link without an `mtu`: the UDP payload of a 1,500-byte IPv4 packet.
pub const STANDARD_CELL_BYTES: u16 = 1_472;
/// Largest supported `cell_bytes`: the UDP payload of a 9,000-byte IPv4 packet.
pub const MAX_CELL_BYTES: u16 = 8_972;
/// What the IPv4 and UDP headers add to a cell.
pub const IP_UDP_HEADER_BYTES: u16 = 28;
/// Link capacity that one cell takes beyond its UDP payload: UDP (8), IPv4 (20), Ethernet header
/// and checksum (18), preamble and inter-frame gap (20).
pub const PACKET_OVERHEAD_BYTES: u64 = 66;

/// Every `period_us`, the sender emits `cells_per_slot` UDP datagrams of `cell_bytes` each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schedule {
    /// The UDP payload of each cell.
    pub cell_bytes: u16,
    /// The time between two slots.
    pub period_us: u32,
    /// The cells that each slot sends.
    pub cells_per_slot: u16,
}

impl Default for Schedule {
    fn default() -> Self {
        Self { cell_bytes: DEFAULT_CELL_BYTES, period_us: 1_000, cells_per_slot: 1 }
    }
}

impl Schedule {
    /// Returns the slot period.
    pub fn period_ns(&self) -> u64 {
        u64::from(self.period_us) * NS_PER_US
    }

    /// Returns the size of all cells of one slot, without packet headers.
    pub fn slot_bytes(&self) -> u64 {
        u64::from(self.cell_bytes) * u64::from(self.cells_per_slot)
    }

    /// Returns `cells_per_slot`, with each jumbo cell counted as the standard cells that it replaces.
    pub fn count_standard_cells(&self) -> usize {
        usize::from(self.cells_per_slot)
            * usize::from(self.cell_bytes.div_ceil(STANDARD_CELL_BYTES))
    }

    /// Returns the bits that one slot puts on the wire, all headers included.
    pub fn slot_wire_bits(&self) -> u64 {
        (u64::from(self.cell_bytes) + PACKET_OVERHEAD_BYTES) * 8 * u64::from(self.cells_per_slot)
    }

    /// Returns the link capacity that the schedule takes, rounded up.
    pub fn wire_bps(&self) -> u64 {
        (self.slot_wire_bits() * NS_PER_S).div_ceil(self.period_ns())
    }

    /// Returns the cell rate.
    pub fn cells_per_second(&self) -> f64 {
        f64::from(self.cells_per_slot) * 1e6 / f64::from(self.period_us)
    }
}
