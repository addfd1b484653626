//! Reading the cells of one link, within a budget for each slot.

use flatwire_model::{NS_PER_US, PortIndex};
use flatwire_proto::Forwarder;
use flatwire_sys::udp::{CellSocket, ReceiveBatch};

use crate::RelayClock;

/// A link may read this multiple of its scheduled cells per slot, to clear a backlog.
const RECEIVE_LIMIT_FACTOR: u64 = 2;
/// Further cells per slot, which matter on slow links.
const RECEIVE_LIMIT_MARGIN: u64 = 32;
/// The least budget of the first read after a stall. It covers 30 ms of four jumbo cells a millisecond.
const STALL_BUDGET: u64 = 128;
/// The kernel charges a waiting cell to the receive buffer with at most this multiple of its size.
const BUFFER_OVERHEAD_FACTOR: u64 = 4;
/// A timestamp that precedes the previous read of an empty socket by more than this is ignored.
const MAX_ENQUEUE_DELAY_NS: u64 = 100 * NS_PER_US;

fn compute_slot_budget(expected_count: u64) -> u64 {
    RECEIVE_LIMIT_FACTOR * expected_count + RECEIVE_LIMIT_MARGIN
}

/// What one read of all ports shares.
pub(crate) struct ReadContext<'a> {
    pub clock: &'a RelayClock,
    /// Relay time less wall time.
    pub wall_offset_ns: i64,
    /// Returns how often the wall clock has been found set. Opposite steps leave the offset unchanged.
    pub count_steps: &'a mut dyn FnMut() -> u64,
    pub batch: &'a mut ReceiveBatch,
    pub forwarder: &'a mut Forwarder,
}

#[derive(Debug, Default)]
pub(crate) struct PortReader {
    /// Cells that may still be read before the next slot is filled.
    cell_budget: u64,
    /// How many cells GRO merged into the latest datagram.
    cells_per_datagram: u64,
    /// The size of the latest cell.
    cell_bytes: u64,
    /// Relay time less wall time when the socket was last empty.
    wall_offset_ns: Option<i64>,
    /// The result of [`ReadContext::count_steps`] after the latest receive call with a cell.
    step_count: u64,
    /// No waiting cell arrived much before this time.
    drained_ns: u64,
    /// Whether the latest read ended at `cell_budget`, and not at an empty socket.
    pub has_backlog: bool,
}

impl PortReader {
    /// Adds the budget of a slot during which the neighbor sends `expected_count` cells on average.
    ///
    /// Unused budget is saved for `burst_count` cells and the call that finds the socket empty. A link
    /// that keeps its timing limits thus never has a backlog, which would delay messages.
    pub(crate) fn start_slot(&mut self, expected_count: u64, burst_count: u64) {
        let slot_budget = compute_slot_budget(expected_count);
        self.cell_budget = (self.cell_budget + slot_budget).min(slot_budget.max(burst_count + 1));
    }

    /// Adds only `expected_count` cells, for a pacer that may lack CPU time. Reading ahead would move
    /// the backlog into the record pool, whose cache misses and page faults slow it down further.
    ///
    /// The unused budget stays, so a pacer that catches up after a stall keeps its socket empty.
    pub(crate) fn start_late_slot(&mut self, expected_count: u64) {
        self.cell_budget += expected_count.max(1);
    }

    /// Sets the budget of a late read. Only the one that `is_first` since the pacer was on time gets more.
    ///
    /// Beyond `expected_count`, it takes fewer cells than a socket with `buffer_bytes` holds. A socket
    /// that has dropped the latest cells must show a backlog, since those may have shown a pause.
    pub(crate) fn set_late_budget(
        &mut self,
        is_first: bool,
        expected_count: u64,
        buffer_bytes: u64,
    ) {
        let buffer_count = buffer_bytes / (BUFFER_OVERHEAD_FACTOR * self.cell_bytes.max(1));
        let max_count = (compute_slot_budget(expected_count).max(STALL_BUDGET))
            .min(buffer_count.max(expected_count).max(1));
        self.cell_budget = if is_first { max_count } else { self.cell_budget.min(max_count) };
    }

    /// Passes the cells that wait in `socket` to the forwarder, and returns their bytes.
    pub(crate) fn read_cells(
        &mut self,
        port: PortIndex,
        socket: &CellSocket,
        context: &mut ReadContext,
    ) -> u64 {
        let mut byte_count = 0;
        while self.cell_budget > 0 {
            let max_count = ReceiveBatch::CAPACITY
                .min(self.cell_budget.div_ceil(self.cells_per_datagram.max(1)) as usize);
            let datagrams = socket.receive_at_most(context.batch, max_count);
            let is_drained = datagrams.len() < max_count;
            // A cell can also be stamped after a step that follows the start of this read.
            let offsets_ns = [context.wall_offset_ns, context.clock.read_wall_offset_ns()];
            if datagrams.len() > 0 {
                self.update_step_count((context.count_steps)());
            }
            let now_ns = context.clock.now_ns();
            for datagram in datagrams {
                let arrival_ns = (datagram.wall_time_ns)
                    .and_then(|time_ns| self.convert_timestamp(time_ns, offsets_ns))
                    .map_or(now_ns, |time_ns| time_ns.min(now_ns));
                self.cells_per_datagram = 0;
                for cell in datagram.iter_cells() {
                    self.cells_per_datagram += 1;
                    self.cell_bytes = cell.len() as u64;
                    byte_count += self.cell_bytes;
                    context.forwarder.handle_cell(arrival_ns, port, cell);
                }
                self.cell_budget = self.cell_budget.saturating_sub(self.cells_per_datagram);
            }
            self.has_backlog = !is_drained;
            if is_drained {
                (self.wall_offset_ns, self.drained_ns) = (Some(context.wall_offset_ns), now_ns);
                break;
            }
            if self.cell_budget == 0 {
                context.forwarder.record_receive_limit(port);
            }
        }
        byte_count
    }

    /// After a step, no timestamp counts until the socket has been empty.
    fn update_step_count(&mut self, step_count: u64) {
        let has_stepped = std::mem::replace(&mut self.step_count, step_count) != step_count;
        self.wall_offset_ns = self.wall_offset_ns.filter(|_| !has_stepped);
    }

    /// Returns `wall_time_ns` on the relay clock, by the latest of three readings: when the socket was
    /// last empty, and `offsets_ns` from before and after the receive call.
    fn convert_timestamp(&self, wall_time_ns: u64, offsets_ns: [i64; 2]) -> Option<u64> {
        let offset_ns = offsets_ns.into_iter().fold(self.wall_offset_ns?, i64::max);
        let time_ns = wall_time_ns.saturating_add_signed(offset_ns);
        (time_ns >= self.drained_ns.saturating_sub(MAX_ENQUEUE_DELAY_NS)).then_some(time_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DRAINED_NS: u64 = 10_000;
    /// The start of the next read, and the end of its receive call.
    const READ_NS: [u64; 2] = [11_000, 11_500];

    /// Checks each arrival time with a relay clock that leads the wall clock by `get_offset_ns`.
    fn check_arrivals(has_stepped: bool, get_offset_ns: impl Fn(u64) -> i64) {
        let wall_offset_ns = Some(get_offset_ns(DRAINED_NS));
        let mut reader =
            PortReader { wall_offset_ns, drained_ns: DRAINED_NS, ..Default::default() };
        reader.update_step_count(has_stepped.into());
        for arrival_ns in (DRAINED_NS..=READ_NS[1]).step_by(100) {
            let wall_time_ns = arrival_ns.strict_add_signed(-get_offset_ns(arrival_ns));
            let result_ns = reader.convert_timestamp(wall_time_ns, READ_NS.map(&get_offset_ns));
            assert_eq!(result_ns.is_none(), has_stepped);
            assert!(result_ns.is_none_or(|time_ns| time_ns >= arrival_ns), "{arrival_ns}");
        }
    }

    #[test]
    fn late_read_takes_fewer_cells_than_the_socket_holds() {
        for (buffer_bytes, expected) in [(8 << 20, STALL_BUDGET), (425_984, 13), (0, 2)] {
            let mut reader = PortReader { cell_bytes: 8_000, ..Default::default() };
            reader.set_late_budget(true, 2, buffer_bytes);
            assert_eq!(reader.cell_budget, expected);
        }
    }

    #[test]
    fn step_of_the_wall_clock_makes_no_arrival_early() {
        for start_ns in (DRAINED_NS + 100..=READ_NS[1]).step_by(100) {
            for step_ns in [-700, 700] {
                check_arrivals(false, |time_ns| step_ns * i64::from(time_ns >= start_ns));
            }
        }
    }

    #[test]
    fn opposite_steps_between_two_reads_make_no_arrival_early() {
        check_arrivals(true, |time_ns| 700 * i64::from((10_200..10_800).contains(&time_ns)));
    }
}
