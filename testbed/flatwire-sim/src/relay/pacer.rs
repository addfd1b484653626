//! The pacer thread in virtual time. Like the real one, it reads its sockets only before a slot
//! and at the longest read interval.

use flatwire_model::{NS_PER_MS, NS_PER_US};
use flatwire_proto::Slot;
use rand::RngExt;

use super::{Process, RelayHost};
use crate::shard::Environment;
use crate::wire::CellBatch;

/// Time after a pause in which slots may be late or skipped.
const CATCH_UP_NS: u64 = 500 * NS_PER_MS;
/// Longest masking delay. The cells state it, unlike the send jitter that follows it.
const MAX_MASKING_NS: u64 = 250 * NS_PER_US;
/// A paused relay's socket holds this many bytes, and drops later cells.
const SOCKET_BUFFER_BYTES: usize = 1 << 20;
const CACHE_LINE_BYTES: usize = 64;
const MAX_FREE_BUFFER_COUNT: usize = 1_024;
/// The steps of rerouting that fit into one sleep of a pacer.
const REROUTING_STEP_COUNT: usize = 64;

impl RelayHost {
    /// Queues cells that a neighbor has sent.
    pub(crate) fn push_cells(&mut self, batch: CellBatch) {
        let port_index = batch.destination.port.to_index();
        let queue = &mut self.inbound_cells[port_index];
        let is_full = Some(batch.arrival_ns) < self.resume_ns
            && queue.len() * batch.buffer.len() > SOCKET_BUFFER_BYTES;
        if self.process.is_some() && !is_full {
            self.next_arrivals_ns[port_index] =
                self.next_arrivals_ns[port_index].min(batch.arrival_ns);
            queue.push_back(batch);
        }
    }

    /// Sends the slots that are due, and returns the next wake-up time on the relay's clock.
    pub(super) fn run_pacer(
        &mut self,
        process: &mut Process,
        now_ns: u64,
        environment: &mut Environment,
    ) -> u64 {
        let local_ns = self.clock.to_local_ns(now_ns);
        let mut has_woken = false;
        while let Some(slot) = process.forwarder.poll_slot() {
            if slot.prepare_ns.min(self.next_read_ns) <= local_ns {
                has_woken = true;
                self.next_read_ns = local_ns + self.get_read_interval_ns();
                self.prefetch_cells(now_ns);
                for port_index in 0..self.next_arrivals_ns.len() {
                    while self.next_arrivals_ns[port_index] <= now_ns {
                        self.receive_cell(process, port_index, environment);
                    }
                }
            }
            if slot.prepare_ns > local_ns {
                let mut step_count = if has_woken { REROUTING_STEP_COUNT } else { 0 };
                while step_count > 0 && process.forwarder.advance_rerouting(local_ns) {
                    step_count -= 1;
                }
                return slot.prepare_ns.min(self.next_read_ns);
            }
            self.send_slot(process, now_ns, &slot, environment);
        }
        u64::MAX
    }

    /// Reads each cache line of the slots that have begun to arrive. Another core wrote them, and
    /// these misses overlap, while those of the cipher occur one after another.
    fn prefetch_cells(&self, now_ns: u64) {
        let queues = self.inbound_cells.iter().zip(&self.next_arrivals_ns);
        let batches =
            queues.filter(|(_, arrival_ns)| **arrival_ns <= now_ns).map(|(queue, _)| &queue[0]);
        for batch in batches.filter(|batch| batch.offset == 0) {
            let bytes = batch.buffer.iter().step_by(CACHE_LINE_BYTES);
            std::hint::black_box(bytes.fold(0, |checksum, byte| checksum ^ byte));
        }
    }

    fn receive_cell(
        &mut self,
        process: &mut Process,
        port_index: usize,
        environment: &mut Environment,
    ) {
        let queue = &mut self.inbound_cells[port_index];
        let batch = &mut queue[0];
        if batch.loss_rate == 0.0 || !environment.random.random_bool(batch.loss_rate) {
            let cell = &batch.buffer[batch.offset..][..batch.cell_bytes];
            process.forwarder.handle_cell(
                self.clock.to_local_ns(batch.arrival_ns),
                batch.destination.port,
                cell,
            );
        }
        batch.offset += batch.cell_bytes;
        batch.arrival_ns += batch.cell_spacing_ns;
        if let Some(batch) = queue.pop_front_if(|batch| batch.offset == batch.buffer.len())
            && environment.free_buffers.len() < MAX_FREE_BUFFER_COUNT
        {
            environment.free_buffers.push(batch.buffer);
        }
        self.next_arrivals_ns[port_index] =
            queue.front().map_or(u64::MAX, |batch| batch.arrival_ns);
    }

    fn send_slot(
        &mut self,
        process: &mut Process,
        now_ns: u64,
        slot: &Slot,
        environment: &mut Environment,
    ) {
        let mut buffer = environment.free_buffers.pop().unwrap_or_default();
        let (port, max_masking_ns) = (slot.port, MAX_MASKING_NS.min(slot.schedule.period_ns() / 2));
        let release_ns =
            self.clock.to_local_ns(now_ns) + environment.random.random_range(0..=max_masking_ns);
        let Some(slot) = process.forwarder.fill_slot(release_ns, port, &mut buffer) else { return };
        let wire = &mut self.wires[port.to_index()];
        let send_ns =
            wire.draw_send_time_ns(&slot, environment.options.host_timing, &mut environment.random)
                + std::mem::take(&mut process.planted_delay_ns);
        process.forwarder.record_send(&slot, send_ns, false);
        let is_recovering = self.stalls.is_some()
            || self.resume_ns.is_some_and(|resume_ns| now_ns < resume_ns + CATCH_UP_NS);
        let is_on_schedule =
            process.monitors[port.to_index()].check_slot(&buffer, send_ns, is_recovering);
        environment.counters.off_schedule_slots += u64::from(!is_on_schedule);
        let send_ns = self.clock.to_virtual_ns(send_ns).max(now_ns);
        environment.sent_cells.push(wire.send_cells(
            send_ns,
            slot.schedule.cell_bytes.into(),
            buffer,
        ));
    }
}
