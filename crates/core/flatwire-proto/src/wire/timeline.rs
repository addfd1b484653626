//! The mapping from cell indices to slot times on the sender's clock.

use arrayvec::ArrayVec;
use flatwire_model::{NS_PER_US, Schedule};

use super::{MAX_WIRE_VALUE, Malformed, read_array, read_bounded_u64};

/// Size of an encoded [`Timeline`].
pub(crate) const TIMELINE_BYTES: usize = 24;

/// A sender announces its timeline in every cell until the neighbor acknowledges one, so the two
/// ends need not change a schedule at the same instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Timeline {
    pub first_slot_index: u64,
    pub first_slot_time_ns: u64,
    pub period_us: u32,
    pub cells_per_slot: u16,
    /// Cell indices before the first slot that were left out to align it. They are not lost.
    pub unused_cell_count: u16,
}

impl Timeline {
    pub(crate) fn new(schedule: Schedule, first_slot_index: u64, first_slot_time_ns: u64) -> Self {
        let Schedule { period_us, cells_per_slot, .. } = schedule;
        Self {
            first_slot_index,
            first_slot_time_ns,
            period_us,
            cells_per_slot,
            unused_cell_count: 0,
        }
    }

    pub(crate) fn first_cell_index(&self) -> u64 {
        self.first_slot_index.saturating_mul(self.cells_per_slot.into())
    }

    /// Returns the first cell index if `cell_index` is the first unused one, and otherwise `cell_index`.
    pub(crate) fn skip_unused_cells(&self, cell_index: u64) -> u64 {
        let end_index = cell_index + u64::from(self.unused_cell_count);
        if end_index == self.first_cell_index() { end_index } else { cell_index }
    }

    /// Returns the slot time of `cell_index`.
    pub(crate) fn compute_slot_time_ns(&self, cell_index: u64) -> Result<u64, Malformed> {
        cell_index
            .checked_div(self.cells_per_slot.into())
            .and_then(|slot_index| slot_index.checked_sub(self.first_slot_index))
            .and_then(|slot_count| slot_count.checked_mul(u64::from(self.period_us) * NS_PER_US))
            .and_then(|elapsed_ns| elapsed_ns.checked_add(self.first_slot_time_ns))
            .filter(|time_ns| *time_ns <= MAX_WIRE_VALUE && cell_index < MAX_WIRE_VALUE)
            .ok_or(Malformed)
    }

    pub(crate) fn encode(&self) -> ArrayVec<u8, TIMELINE_BYTES> {
        let mut output = ArrayVec::new();
        output.extend(self.first_slot_index.to_be_bytes());
        output.extend(self.first_slot_time_ns.to_be_bytes());
        output.extend(self.period_us.to_be_bytes());
        output.extend(self.cells_per_slot.to_be_bytes());
        output.extend(self.unused_cell_count.to_be_bytes());
        output
    }

    pub(crate) fn decode(mut input: &[u8]) -> Result<Self, Malformed> {
        let input = &mut input;
        let timeline = Self {
            first_slot_index: read_bounded_u64(input)?,
            first_slot_time_ns: read_bounded_u64(input)?,
            period_us: u32::from_be_bytes(read_array(input)?),
            cells_per_slot: u16::from_be_bytes(read_array(input)?),
            unused_cell_count: u16::from_be_bytes(read_array(input)?),
        };
        if input.is_empty() { Ok(timeline) } else { Err(Malformed) }
    }
}
