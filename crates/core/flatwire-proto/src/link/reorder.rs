//! The cells that have overtaken an earlier one. Records span cells, so they are read in order.

use std::collections::VecDeque;

use arrayvec::ArrayVec;
use flatwire_model::MAX_CELL_BYTES;

use crate::prefault::{reserve_deque, reserve_vector};

/// Once this many cells wait, the missing cells before the first one count as lost.
const MAX_HELD_CELL_COUNT: usize = 1_024;
/// The most buffers that are made resident in advance.
const MAX_RESIDENT_COUNT: usize = 64;

type Segments = ArrayVec<u8, { MAX_CELL_BYTES as usize }>;

/// What the ordered part of the receive path needs of an authentic cell.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct CellHeader {
    pub cell_index: u64,
    /// On the neighbor's clock.
    pub slot_time_ns: u64,
    /// The link's handshake count when the cell arrived, unless it was sealed with earlier keys.
    pub session_number: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default)]
struct HeldCell {
    header: CellHeader,
    /// No earlier cell that keeps the link's latency limit arrives after this time.
    deadline_ns: u64,
    buffer_index: usize,
}

#[derive(Debug, Default)]
pub(super) struct ReorderBuffer {
    /// Sorted by cell index.
    cells: VecDeque<HeldCell>,
    buffers: Vec<Segments>,
    free_indices: Vec<usize>,
}

impl ReorderBuffer {
    /// Does one step of the allocation, which makes the buffers for `cell_count` cells of `cell_bytes`
    /// resident. Returns `false` once nothing is left to do.
    pub(super) fn advance_reservation(&mut self, cell_count: usize, cell_bytes: u16) -> bool {
        if self.buffers.capacity() < MAX_HELD_CELL_COUNT {
            reserve_deque(
                &mut self.cells,
                MAX_HELD_CELL_COUNT,
                MAX_HELD_CELL_COUNT,
                HeldCell::default,
            );
            reserve_vector(&mut self.free_indices, MAX_HELD_CELL_COUNT, MAX_RESIDENT_COUNT, || 0);
            reserve_vector(&mut self.buffers, MAX_HELD_CELL_COUNT, 0, Segments::new);
        } else if self.buffers.len() < cell_count.min(MAX_RESIDENT_COUNT) {
            self.free_indices.push(self.buffers.len());
            self.buffers.push(std::iter::repeat_n(1, cell_bytes.into()).collect());
        } else {
            return false;
        }
        true
    }

    pub(super) fn is_empty(&self) -> bool {
        self.cells.is_empty()
    }

    pub(super) fn contains_cell(&self, cell_index: u64) -> bool {
        self.cells.binary_search_by_key(&cell_index, |cell| cell.header.cell_index).is_ok()
    }

    /// Holds a cell until all earlier ones have arrived, or until `deadline_ns`.
    pub(super) fn insert_cell(&mut self, header: CellHeader, segments: &[u8], deadline_ns: u64) {
        let buffer_index = self.free_indices.pop().unwrap_or_else(|| {
            self.buffers.push(Segments::new());
            self.buffers.len() - 1
        });
        let buffer = &mut self.buffers[buffer_index];
        buffer.clear();
        buffer.try_extend_from_slice(segments).expect("segments is part of one cell");
        let position =
            self.cells.partition_point(|cell| cell.header.cell_index < header.cell_index);
        let deadline_ns =
            self.cells.get(position).map_or(deadline_ns, |next| next.deadline_ns.min(deadline_ns));
        self.cells.insert(position, HeldCell { header, deadline_ns, buffer_index });
    }

    /// Removes the first cell if it is `next_cell_index`, or if it has waited long enough at `now_ns`.
    pub(super) fn pop_cell(
        &mut self,
        next_cell_index: u64,
        now_ns: u64,
    ) -> Option<(CellHeader, &[u8])> {
        let is_full = self.cells.len() >= MAX_HELD_CELL_COUNT;
        let cell = self.cells.pop_front_if(|cell| {
            cell.header.cell_index <= next_cell_index || cell.deadline_ns <= now_ns || is_full
        })?;
        self.free_indices.push(cell.buffer_index);
        Some((cell.header, &self.buffers[cell.buffer_index]))
    }

    pub(super) fn clear_cells(&mut self) {
        self.free_indices.extend(self.cells.drain(..).map(|cell| cell.buffer_index));
    }
}
