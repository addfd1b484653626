//! The read of the cells that have waited through a stall. While every link has unread cells, the
//! forwarder holds all messages.

use super::*;

/// The slots of a backbone relay, which are too large to share a window.
const JUMBO_SLOTS: Schedule = Schedule { cell_bytes: 8_000, period_us: 1_000, cells_per_slot: 1 };

/// A relay whose neighbors send their cells on schedule, without a session.
struct ReceivingRelay {
    worker: Worker,
    neighbors: Vec<UdpSocket>,
    schedule: Schedule,
    next_slot_ns: u64,
}

impl ReceivingRelay {
    fn new(schedule: Schedule, link_count: usize) -> Self {
        advance_time(NS_PER_S);
        let neighbors =
            Vec::from_iter((0..link_count).map(|_| UdpSocket::bind("127.0.0.1:0").unwrap()));
        let mut worker = create_worker_with_links(schedule, link_count, &neighbors[0]);
        for (port, neighbor) in worker.ports.iter_mut().zip(&neighbors) {
            let socket = bind_socket(neighbor);
            neighbor.connect(socket.local_address().unwrap()).unwrap();
            *port = Port::new(port.index, socket);
        }
        assert_eq!(worker.planned_window.max_extra_slot_count, 0);
        let mut relay = Self { next_slot_ns: worker.clock.now_ns(), worker, neighbors, schedule };
        (0..20).for_each(|_| _ = relay.run_window(FULL_CELL_NS));
        relay
    }

    /// Runs one window or one read, and returns the start of its first send call.
    fn run_window(&mut self, fill_cell_ns: u64) -> Option<u64> {
        let cell = vec![0; self.schedule.cell_bytes.into()];
        while self.next_slot_ns <= self.worker.due_ns.max(self.worker.clock.now_ns()) {
            for neighbor in &self.neighbors {
                (0..self.schedule.cells_per_slot).for_each(|_| _ = neighbor.send(&cell).unwrap());
            }
            self.next_slot_ns += self.schedule.period_ns();
        }
        let mut calls = Vec::new();
        simulate_step(&mut self.worker, fill_cell_ns, &mut calls);
        calls.first().map(|call| call.start_ns)
    }
}

#[test]
fn relay_with_large_slots_has_no_backlog_after_a_stall_or_while_it_catches_up() {
    let mut relay = ReceivingRelay::new(JUMBO_SLOTS, LINK_COUNT);
    // The second stall of a pair interrupts the catch-up after the first.
    for (stall_ms, window_count) in [(2, 20), (8, 3), (5, 60), (8, 40)] {
        advance_time(stall_ms * NS_PER_MS);
        for index in 0..window_count {
            relay.run_window(FULL_CELL_NS);
            let has_backlog = relay.worker.ports.iter().any(Port::has_backlog);
            assert!(!has_backlog, "window {index} after a stall of {stall_ms} ms");
        }
    }
}

#[test]
fn first_send_after_a_stall_waits_for_the_read_of_three_slots() {
    let mut relay = ReceivingRelay::new(JUMBO_SLOTS, LINK_COUNT);
    advance_time(8 * NS_PER_MS);
    let wake_ns = relay.worker.clock.now_ns();
    let delay_ns = relay.run_window(EMPTY_CELL_NS).unwrap() - wake_ns;
    let read_ns = 3 * relay.worker.planned_window.read_ns;
    assert!((read_ns..read_ns + SEND_JITTER_NS / 2).contains(&delay_ns), "{delay_ns}, {read_ns}");
}

#[test]
fn pacer_that_lacks_cpu_time_reads_no_faster_than_it_sends() {
    let mut relay = ReceivingRelay::new(LONG_SLOTS, LINK_COUNT);
    let mut count_cells_after = |window_count| {
        (0..window_count).for_each(|_| _ = relay.run_window(12 * FULL_CELL_NS));
        let statistics = relay.worker.forwarder.get_statistics(PortIndex(0)).unwrap();
        [statistics.rejected_cells, statistics.sent_cells]
    };
    let ([first_read, first_sent], [last_read, last_sent]) =
        (count_cells_after(20), count_cells_after(20));
    assert_eq!(last_read - first_read, last_sent - first_sent);
}
