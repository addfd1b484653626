//! The socket and the send buffer of one link.

use flatwire_model::timing::SEND_JITTER_NS;
use flatwire_model::{NS_PER_US, PortIndex};
use flatwire_proto::{Forwarder, Slot};
use flatwire_sys::udp::{CellSocket, ReceiveBatch};

use crate::RelayClock;
use crate::send_gate::{SendGate, SendRequest};
use crate::send_latency::LatencyCompensator;

/// A link may read this multiple of its scheduled cells per slot, to clear a backlog.
const RECEIVE_LIMIT_FACTOR: u64 = 2;
/// Further cells per slot, which matter on slow links.
const RECEIVE_LIMIT_MARGIN: u64 = 32;
/// A larger change of the wall clock against the relay clock is a step.
const WALL_STEP_THRESHOLD_NS: u64 = 20 * NS_PER_US;
/// A timestamp that precedes the previous read of an empty socket by more than this is ignored.
const MAX_ENQUEUE_DELAY_NS: u64 = 100 * NS_PER_US;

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
    /// When the first send call of the latest slot started.
    first_send_ns: u64,
    /// The part of `cells` that has been sent.
    sent_bytes: usize,
    /// Cells that may still be read before the next slot is filled.
    receive_budget: u64,
    /// How many cells GRO merged into the latest datagram.
    cells_per_datagram: u64,
    /// Relay time less wall time when the socket was last empty.
    wall_offset_ns: i64,
    /// No waiting cell arrived much before this time.
    drained_ns: u64,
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
            first_send_ns: 0,
            sent_bytes: 0,
            receive_budget: 0,
            cells_per_datagram: 1,
            wall_offset_ns: 0,
            drained_ns: 0,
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

    /// Measures when the last slot reached the device. `wall_offset_ns` is relay less wall time.
    pub fn update_send_latency(&mut self, wall_offset_ns: i64, batch: &mut ReceiveBatch) {
        if self.has_transmit_timestamps
            && let Some(wall_time_ns) = self.socket.read_transmit_time_ns(batch)
        {
            self.compensator
                .add_sample(wall_time_ns as i64 + wall_offset_ns - self.first_send_ns as i64);
        }
    }

    /// Returns the delay from a release time to its send call.
    pub fn get_send_delay_ns(&self) -> u64 {
        self.compensator.delay_ns()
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
                gate.plan_late_release_ns(slot.schedule, now_ns, self.get_send_delay_ns())
            } else {
                slot.release_ns
            };
        }
        let expected_count = forwarder.count_inbound_cells_per_slot(self.index);
        // A pacer that lacks CPU time reads about as much as it sends. Reading ahead would move the
        // backlog into the record pool, whose cache misses and page faults slow it down further.
        let is_behind = self.filled_slot.is_some_and(|slot| {
            slot.release_ns == now_ns
                && now_ns > slot.prepare_ns + slot.schedule.period_ns() + SEND_JITTER_NS
        });
        self.receive_budget = if is_behind {
            expected_count.max(1)
        } else {
            RECEIVE_LIMIT_FACTOR * expected_count + RECEIVE_LIMIT_MARGIN
        };
    }

    /// Waits for `send_ns`, then sends the next cell of the filled slot, or all of its cells.
    pub fn send_cells(
        &mut self,
        (send_ns, request): (u64, SendRequest),
        clock: &RelayClock,
        gate: &mut SendGate,
        forwarder: &mut Forwarder,
    ) {
        let Some(slot) = self.filled_slot else { return };
        let (cell_bytes, remaining) =
            (slot.schedule.cell_bytes.into(), &self.cells[self.sent_bytes..]);
        let cells =
            if gate.splits_slots(slot.schedule) { &remaining[..cell_bytes] } else { remaining };
        let sent_ns = clock.spin_until(send_ns);
        let has_error = self.socket.send_cells(cells, cell_bytes).is_err();
        let release_ns = sent_ns - self.get_send_delay_ns();
        gate.record_send(request, release_ns, (cells.len() / cell_bytes) as u64);
        if self.sent_bytes == 0 {
            // The first cells of other links, which carry the most urgent records, go in between.
            (self.first_send_ns, self.earliest_ns) = (sent_ns, release_ns + gate.get_hold_ns());
        }
        self.sent_bytes += cells.len();
        if self.sent_bytes == self.cells.len() || has_error {
            (self.filled_slot, self.sent_bytes) = (None, 0);
            forwarder.record_send(&slot, sent_ns, has_error);
        }
    }

    /// Passes waiting cells to `forwarder`, and returns whether there were any.
    /// `wall_offset_ns` is relay time less wall time.
    pub fn receive_cells(
        &mut self,
        clock: &RelayClock,
        wall_offset_ns: i64,
        batch: &mut ReceiveBatch,
        forwarder: &mut Forwarder,
    ) -> bool {
        let initial_budget = self.receive_budget;
        // A timestamp from before a step of the wall clock could claim an arrival that is too early.
        let is_wall_clock_steady =
            wall_offset_ns.abs_diff(self.wall_offset_ns) < WALL_STEP_THRESHOLD_NS;
        while self.receive_budget > 0 {
            let max_count = ReceiveBatch::CAPACITY
                .min(self.receive_budget.div_ceil(self.cells_per_datagram) as usize);
            let datagrams = self.socket.receive_at_most(batch, max_count);
            let is_drained = datagrams.len() < max_count;
            let now_ns = clock.now_ns();
            for datagram in datagrams {
                let wall_time_ns = datagram.wall_time_ns.filter(|_| is_wall_clock_steady);
                let arrival_ns = wall_time_ns
                    .map(|time_ns| time_ns.saturating_add_signed(wall_offset_ns))
                    .filter(|time_ns| {
                        *time_ns >= self.drained_ns.saturating_sub(MAX_ENQUEUE_DELAY_NS)
                    })
                    .map_or(now_ns, |time_ns| time_ns.min(now_ns));
                self.cells_per_datagram = 0;
                for cell in datagram.iter_cells() {
                    self.cells_per_datagram += 1;
                    self.receive_budget = self.receive_budget.saturating_sub(1);
                    forwarder.handle_cell(arrival_ns, self.index, cell);
                }
            }
            if is_drained {
                (self.wall_offset_ns, self.drained_ns) = (wall_offset_ns, now_ns);
                break;
            }
            if self.receive_budget == 0 {
                forwarder.record_receive_limit(self.index);
            }
        }
        self.receive_budget < initial_budget
    }
}
