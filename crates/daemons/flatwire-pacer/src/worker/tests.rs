//! The worker in virtual time, on a host whose speed and stalls the test sets.

mod backlog;

use std::collections::BTreeMap;
use std::net::UdpSocket;

use flatwire_model::timing::SEND_JITTER_NS;
use flatwire_model::{
    CopyHeader, CopyPriority, Link, NS_PER_MS, NS_PER_S, NS_PER_US, Network, OutboundRecord,
    PortIndex, RecordBody, RelayId, Schedule, SiteId,
};
use flatwire_sys::udp::CellSocket;
use rtrb::RingBuffer;

use super::*;
use crate::virtual_time::{SentSlot, advance_time, set_fill_cost, take_sent_slots};

const LINK_COUNT: usize = 8;
/// Two ways to send at least 200,000 cells a second.
const LONG_SLOTS: Schedule = Schedule { cell_bytes: 512, period_us: 1_080, cells_per_slot: 27 };
const SHORT_SLOTS: Schedule = Schedule { cell_bytes: 512, period_us: 250, cells_per_slot: 7 };
const SLOW_SLOTS: Schedule = Schedule { cell_bytes: 512, period_us: 5_000, cells_per_slot: 1 };
/// The time to fill one cell.
pub(crate) const EMPTY_CELL_NS: u64 = 300;
pub(crate) const FULL_CELL_NS: u64 = 600;
/// The time to queue one record from the command ring.
pub(super) const COMMAND_NS: u64 = 200;
const STALL_INTERVAL_NS: u64 = 50 * NS_PER_MS;

fn bind_socket(sink: &UdpSocket) -> CellSocket {
    CellSocket::bind(([127, 0, 0, 1], 0).into(), sink.local_addr().unwrap()).unwrap()
}

/// Creates a star around relay 0.
fn create_network(schedule: Schedule, link_count: usize) -> Network {
    let mut network = Network::default();
    let hub = network.add_relay("hub", SiteId(0)).unwrap();
    for index in 0..link_count {
        let neighbor = network.add_relay(&format!("r{index}"), SiteId(0)).unwrap();
        let link = Link::new([hub, neighbor], NS_PER_MS, 10_000_000_000);
        network.add_link(Link { schedules: [schedule; 2], ..link }).unwrap();
    }
    network
}

fn create_worker(schedule: Schedule, sink: &UdpSocket) -> Worker {
    create_worker_with_links(schedule, LINK_COUNT, sink)
}

pub(crate) fn create_worker_with_links(
    schedule: Schedule,
    link_count: usize,
    sink: &UdpSocket,
) -> Worker {
    let (network, hub) = (create_network(schedule, link_count), RelayId(0));
    let create_port = |index| Port::new(PortIndex::from_index(index), bind_socket(sink));
    let ports = Vec::from_iter((0..link_count).map(create_port));
    let channels = Channels {
        event_callback: Arc::default(),
        commands: RingBuffer::new(1).1,
        events: RingBuffer::new(1).0,
        port_updates: RingBuffer::new(1).1,
        load: Arc::default(),
        whole_core: None,
        wall_clock_steps: StepMonitor::new().unwrap(),
    };
    let clock = RelayClock::new();
    let forwarder = Forwarder::new(clock.now_ns(), &network, hub);
    Worker::new(forwarder, clock, ports, channels, true, [2; 32])
}

/// Waits for the next step, and does it.
fn run_stage(worker: &mut Worker) {
    match worker.get_wait() {
        Wait::Sleep(time_ns) => worker.clock.sleep_until(time_ns),
        Wait::Spin(time_ns) | Wait::SpinOrRead(time_ns) => _ = worker.clock.spin_until(time_ns),
    }
    if let Some(call) = worker.advance_stage(true) {
        let result = call.send_cells(&worker.clock, &mut worker.batch);
        worker.finish_call(result, true);
    }
}

fn run_until_fill(worker: &mut Worker) {
    while worker.stage != (Stage::Release { index: 0 }) {
        run_stage(worker);
    }
}

/// Runs one window or one read, and appends its slots to `calls`.
fn simulate_step(worker: &mut Worker, fill_cell_ns: u64, calls: &mut Vec<SentSlot>) {
    set_fill_cost(fill_cell_ns);
    run_stage(worker);
    while !matches!(worker.get_wait(), Wait::Sleep(_)) {
        run_stage(worker);
    }
    calls.extend(take_sent_slots());
}

/// Returns the send calls of a relay that has one of `stalls_us` in each [`STALL_INTERVAL_NS`].
fn simulate_relay(schedule: Schedule, fill_cell_ns: u64, stalls_us: &[u64]) -> Vec<SentSlot> {
    simulate_links(schedule, LINK_COUNT, fill_cell_ns, stalls_us)
}

fn simulate_links(
    schedule: Schedule,
    link_count: usize,
    fill_cell_ns: u64,
    stalls_us: &[u64],
) -> Vec<SentSlot> {
    let simulate = || {
        advance_time(NS_PER_S);
        let sink = UdpSocket::bind("127.0.0.1:0").unwrap();
        let (mut worker, mut calls) =
            (create_worker_with_links(schedule, link_count, &sink), Vec::new());
        for stall_us in [0].iter().chain(stalls_us) {
            let end_ns = worker.clock.now_ns() + STALL_INTERVAL_NS;
            advance_time(stall_us * NS_PER_US);
            while worker.clock.now_ns() < end_ns {
                simulate_step(&mut worker, fill_cell_ns, &mut calls);
            }
        }
        calls
    };
    // A new thread has a new virtual clock.
    std::thread::scope(|scope| scope.spawn(simulate).join().unwrap())
}

fn count_late_calls(calls: &[SentSlot]) -> u64 {
    calls.iter().filter(|call| call.start_ns > call.slot.slot_time_ns + SEND_JITTER_NS).count()
        as u64
}

#[test]
fn send_times_after_stalls_are_the_same_for_empty_and_full_cells() {
    for schedule in [Schedule::default(), LONG_SLOTS, SHORT_SLOTS] {
        let [empty, full] = [EMPTY_CELL_NS, FULL_CELL_NS]
            .map(|cell_ns| simulate_relay(schedule, cell_ns, &[200, 700, 1_500, 5_000]));
        assert_eq!(count_late_calls(&empty), count_late_calls(&full), "{schedule:?}");
        assert!(empty == full, "the send times differ for {schedule:?}");
    }
}

#[test]
fn send_times_are_the_same_for_a_fill_that_takes_100_us_with_cold_caches() {
    let [warm, cold] = [EMPTY_CELL_NS, 25 * NS_PER_US]
        .map(|cell_ns| simulate_links(Schedule::default(), 4, cell_ns, &[200, 700]));
    assert!(warm.len() > 500 && warm == cold);
}

#[test]
fn each_fill_follows_a_read_that_began_after_the_slot_time() {
    for schedule in [Schedule::default(), LONG_SLOTS, SHORT_SLOTS, SLOW_SLOTS] {
        advance_time(NS_PER_S);
        let sink = UdpSocket::bind("127.0.0.1:0").unwrap();
        let mut worker = create_worker(schedule, &sink);
        for oversleep_us in (0..200).cycle().take(600) {
            advance_time(worker.due_ns.saturating_sub(worker.clock.now_ns()));
            advance_time(oversleep_us * NS_PER_US);
            let mut calls = Vec::new();
            simulate_step(&mut worker, FULL_CELL_NS, &mut calls);
            assert!(calls.iter().all(|call| call.slot.slot_time_ns <= worker.read_ns));
        }
    }
}

#[test]
fn copies_are_rerouted_only_in_the_first_part_of_a_sleep() {
    advance_time(NS_PER_S);
    let sink = UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut worker = create_worker(Schedule::default(), &sink);
    // No neighbor answers, so this window finds all links blocked.
    simulate_step(&mut worker, 0, &mut Vec::new());
    let cutoff_ns = worker.clock.now_ns();
    let header =
        CopyHeader { egress: RelayId(1), priority: CopyPriority::Trip, flood_egress: None };
    for tag in 0..500_u64 {
        let body = RecordBody::from_iter(tag.to_le_bytes());
        let copy = OutboundRecord::Copy {
            header,
            origin_ns: cutoff_ns,
            included_pause_ns: 0,
            max_age_ns: NS_PER_S,
            body,
        };
        worker.forwarder.handle_command(cutoff_ns, ForwarderCommand::Send(copy));
    }
    run_until_fill(&mut worker);
    let start_ns = worker.clock.now_ns();
    worker.reroute_copies(start_ns, REROUTING_STEP_NS + 2 * NS_PER_US);
    assert!(worker.clock.now_ns() < start_ns + NS_PER_US);
    assert!(worker.forwarder.advance_rerouting(start_ns));
    simulate_step(&mut worker, 0, &mut Vec::new());
    assert!(!worker.forwarder.advance_rerouting(start_ns));
}

#[test]
fn no_cell_is_early_or_late_without_a_stall() {
    for schedule in [Schedule::default(), LONG_SLOTS, SHORT_SLOTS, SLOW_SLOTS] {
        let calls = simulate_relay(schedule, FULL_CELL_NS, &[0; 3]);
        let expected_count = 4 * STALL_INTERVAL_NS / schedule.period_ns() * LINK_COUNT as u64;
        assert!((calls.len() as u64).abs_diff(expected_count) <= 2 * LINK_COUNT as u64);
        assert_eq!(count_late_calls(&calls), 0, "{schedule:?}");
        assert!(calls.iter().all(|call| call.start_ns >= call.slot.slot_time_ns), "{schedule:?}");
    }
}

#[test]
fn cells_are_late_for_less_than_four_times_the_length_of_a_stall() {
    for schedule in [Schedule::default(), LONG_SLOTS, SHORT_SLOTS] {
        let calls = simulate_relay(schedule, FULL_CELL_NS, &[5_000]);
        let late_ns = count_late_calls(&calls) / LINK_COUNT as u64 * schedule.period_ns();
        assert!((3..20).contains(&(late_ns / NS_PER_MS)), "late_ns = {late_ns} for {schedule:?}");
    }
}

#[test]
fn relay_with_large_slots_omits_its_gaps_before_a_short_stall_makes_a_cell_late() {
    advance_time(NS_PER_S);
    let sink = UdpSocket::bind("127.0.0.1:0").unwrap();
    let (mut worker, mut calls) = (create_worker(LONG_SLOTS, &sink), Vec::new());
    for _ in 0..200 {
        (0..5).for_each(|_| simulate_step(&mut worker, FULL_CELL_NS, &mut calls));
        advance_time(worker.window_ns + 320 * NS_PER_US - worker.clock.now_ns());
    }
    assert_eq!((calls.len(), count_late_calls(&calls)), (1_000 * LINK_COUNT, 0));
}

#[test]
fn a_relay_with_small_slots_catches_up_in_few_windows() {
    for stall_ms in [5, 10, 30] {
        let calls = simulate_relay(Schedule::default(), FULL_CELL_NS, &[stall_ms * 1_000]);
        let late_slot_count = count_late_calls(&calls) / LINK_COUNT as u64;
        assert!(late_slot_count <= stall_ms * 5 / 4, "{late_slot_count} slots after {stall_ms} ms");
    }
}

#[test]
fn only_a_late_pacer_without_priority_omits_its_waits() {
    advance_time(NS_PER_S);
    let sink = UdpSocket::bind("127.0.0.1:0").unwrap();
    for (has_priority, stall_ns, has_waits) in
        [(true, 5 * NS_PER_MS, true), (false, 0, true), (false, 5 * NS_PER_MS, false)]
    {
        let mut worker = Worker { has_priority, ..create_worker(Schedule::default(), &sink) };
        advance_time(stall_ns);
        run_until_fill(&mut worker);
        assert_eq!(worker.window.guard_ns > 0, has_waits, "{has_priority}, {stall_ns}");
    }
}

#[test]
fn a_relay_with_long_periods_reads_between_its_windows() {
    advance_time(NS_PER_S);
    let sink = UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut worker = create_worker(SLOW_SLOTS, &sink);
    let first_slot_ns = worker.window_ns;
    for _ in 0..1_000 {
        let (previous_ns, stage) = (worker.read_ns, worker.stage);
        run_stage(&mut worker);
        assert!(worker.read_ns <= previous_ns + MAX_READ_INTERVAL_NS + NS_PER_US);
        if stage == Stage::Read && worker.read_ns > first_slot_ns {
            // The event loop's tick follows at half of the grid.
            assert!((worker.read_ns - first_slot_ns) % READ_GRID_NS < READ_GRID_NS / 4);
        }
    }
}

#[test]
fn send_times_are_the_same_for_an_empty_and_a_full_command_ring() {
    let simulate = |schedule, is_loaded: bool| {
        advance_time(NS_PER_S);
        let sink = UdpSocket::bind("127.0.0.1:0").unwrap();
        let (mut worker, mut calls) = (create_worker(schedule, &sink), Vec::new());
        let mut commands;
        (commands, worker.channels.commands) = RingBuffer::new(4_096);
        let header =
            CopyHeader { egress: RelayId(1), priority: CopyPriority::Other, flood_egress: None };
        let body = RecordBody::from_iter([0; 291]);
        let record = OutboundRecord::Copy {
            header,
            origin_ns: 1,
            included_pause_ns: 0,
            max_age_ns: 1,
            body,
        };
        for _ in 0..50 {
            while is_loaded && commands.push(ForwarderCommand::Send(record.clone())).is_ok() {}
            simulate_step(&mut worker, FULL_CELL_NS, &mut calls);
            assert!(commands.slots() as u64 * 298 >= LINK_COUNT as u64 * schedule.slot_bytes());
        }
        calls
    };
    for schedule in [Schedule::default(), LONG_SLOTS] {
        let [idle, loaded] = [false, true].map(|is_loaded| {
            std::thread::spawn(move || simulate(schedule, is_loaded)).join().unwrap()
        });
        assert!(idle == loaded, "the send times differ for {schedule:?}");
    }
}

#[test]
fn slot_that_expires_between_its_fill_and_its_call_is_skipped() {
    advance_time(NS_PER_S);
    let sink = UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut worker = create_worker(Schedule::default(), &sink);
    simulate_step(&mut worker, FULL_CELL_NS, &mut Vec::new());
    let count_cells = |worker: &Worker| worker.forwarder.get_statistics(PortIndex(0)).unwrap();
    let before = count_cells(&worker);
    run_until_fill(&mut worker);
    advance_time(300 * NS_PER_MS);
    simulate_step(&mut worker, FULL_CELL_NS, &mut Vec::new());
    let after = count_cells(&worker);
    assert_eq!(
        (after.sent_cells, after.skipped_slots),
        (before.sent_cells, before.skipped_slots + 1)
    );
}

#[test]
fn missing_transmit_timestamps_make_no_call_late() {
    advance_time(NS_PER_S);
    let sink = UdpSocket::bind("127.0.0.1:0").unwrap();
    let (mut worker, mut calls) = (create_worker(SLOW_SLOTS, &sink), Vec::new());
    for _ in 0..100 {
        worker.ports.iter_mut().for_each(|port| port.withhold_timestamp(bind_socket(&sink)));
        simulate_step(&mut worker, FULL_CELL_NS, &mut calls);
    }
    assert!(calls.len() > 100);
    assert_eq!(count_late_calls(&calls), 0);
}

#[test]
fn memory_of_new_links_is_reserved_in_a_sleep_and_not_in_a_window() {
    advance_time(NS_PER_S);
    let sink = UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut worker = create_worker(Schedule::default(), &sink);
    let mut commands;
    (commands, worker.channels.commands) = RingBuffer::new(1);
    let network = create_network(Schedule::default(), LINK_COUNT + 3);
    commands.push(ForwarderCommand::SetNetwork(network.into())).unwrap();
    worker.read_input(worker.clock.now_ns());
    assert!(worker.forwarder.advance_reservation());
    worker.plan_sleep();
    assert!(!worker.forwarder.advance_reservation());
}

#[test]
#[should_panic(expected = "known issue K19")]
fn send_times_of_a_busy_relay_are_the_same_for_cells_that_exceed_its_guard() {
    // In a slow phase of its host, a fill takes twice as long.
    let [empty, full] =
        [EMPTY_CELL_NS, FULL_CELL_NS].map(|cell_ns| simulate_relay(SHORT_SLOTS, 2 * cell_ns, &[0]));
    assert!(empty.len() > 1_000);
    assert!(empty == full, "known issue K19");
}

#[test]
fn guard_of_large_slots_makes_no_cell_late() {
    // The shorter period has no room for a second window.
    for period_us in [3_000, 4_000] {
        let schedule = Schedule { cell_bytes: 1_472, period_us, cells_per_slot: 40 };
        let [empty, full] =
            [EMPTY_CELL_NS, FULL_CELL_NS].map(|cell_ns| simulate_relay(schedule, cell_ns, &[0; 3]));
        assert!(full.len() > 300 && empty == full);
        assert_eq!(count_late_calls(&full), 0);
    }
}

#[test]
fn no_cell_is_late_if_the_slots_of_all_links_take_over_one_millisecond() {
    // 8,000 cells a second on each link.
    let schedule = Schedule { cell_bytes: 512, period_us: 8_000, cells_per_slot: 64 };
    for link_count in [12, 24] {
        let calls = simulate_links(schedule, link_count, FULL_CELL_NS, &[0]);
        assert!(calls.len() > 12 * link_count);
        assert_eq!(count_late_calls(&calls), 0, "link_count = {link_count}");
        let empty_calls = simulate_links(schedule, link_count, EMPTY_CELL_NS, &[0]);
        assert_eq!(calls.iter().zip(&empty_calls).find(|(full, empty)| full != empty), None);
    }
}

#[test]
fn second_window_at_most_doubles_the_expected_load() {
    advance_time(NS_PER_S);
    let sink = UdpSocket::bind("127.0.0.1:0").unwrap();
    let schedule = Schedule { cell_bytes: 1_400, period_us: 20_000, cells_per_slot: 8 };
    let [single, double] = [20, 22].map(|link_count| {
        create_worker_with_links(schedule, link_count, &sink).planned_window.busy_fraction
    });
    assert!(double > single / 2.0 && double <= 2.0 * single, "{single}, {double}");
}

#[test]
fn no_cell_is_late_after_a_version_has_enlarged_the_slots_of_running_links() {
    advance_time(NS_PER_S);
    let sink = UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut worker = create_worker_with_links(SLOW_SLOTS, 12, &sink);
    let schedule = Schedule { cell_bytes: 512, period_us: 8_000, cells_per_slot: 64 };
    let command = ForwarderCommand::SetNetwork(create_network(schedule, 12).into());
    worker.forwarder.handle_command(worker.clock.now_ns(), command);
    worker.handle_link_change();
    worker.plan_sleep();
    let mut calls = Vec::new();
    while calls.len() < 100 {
        simulate_step(&mut worker, FULL_CELL_NS, &mut calls);
    }
    assert_eq!(count_late_calls(&calls), 0);
}

#[test]
fn link_with_a_coprime_period_leaves_each_window_its_guard() {
    advance_time(NS_PER_S);
    let sink = UdpSocket::bind("127.0.0.1:0").unwrap();
    let schedule = Schedule { cell_bytes: 512, period_us: 8_000, cells_per_slot: 64 };
    for period_us in [1_000, 5_000, 9_000] {
        let mut network = create_network(schedule, 18);
        network.links[17].schedules = [Schedule { period_us, ..SLOW_SLOTS }; 2];
        let mut worker = create_worker_with_links(schedule, 18, &sink);
        worker.forwarder = Forwarder::new(worker.clock.now_ns(), &network, RelayId(0));
        worker.handle_link_change();
        let full_fill_ns = 6 * 64 * FULL_CELL_NS;
        assert!(worker.planned_window.guard_ns >= full_fill_ns, "{:?}", worker.planned_window);
    }
}

#[test]
fn window_is_padded_only_for_the_slots_that_are_due_and_the_cells_that_have_arrived() {
    advance_time(NS_PER_S);
    let sink = UdpSocket::bind("127.0.0.1:0").unwrap();
    let large = Schedule { cell_bytes: 1_472, period_us: 4_000, cells_per_slot: 16 };
    let mut network = create_network(large, 4);
    network.links[0].schedules = [Schedule::default(); 2];
    let mut worker = create_worker_with_links(large, 4, &sink);
    worker.forwarder = Forwarder::new(worker.clock.now_ns(), &network, RelayId(0));
    worker.handle_link_change();
    let mut lengths_ns = BTreeMap::<usize, Vec<u64>>::new();
    for _ in 0..400 {
        let (wake_ns, mut calls) = (worker.due_ns, Vec::new());
        simulate_step(&mut worker, FULL_CELL_NS, &mut calls);
        if let Some(call) = calls.first() {
            lengths_ns.entry(calls.len()).or_default().push(call.start_ns - wake_ns);
        }
    }
    let [short_ns, long_ns] = [1, 4]
        .map(|count| lengths_ns[&count].iter().sum::<u64>() / lengths_ns[&count].len() as u64);
    // The longest read alone has an estimate of 194 µs.
    assert!(short_ns < 290 * NS_PER_US && short_ns < long_ns, "{short_ns}, {long_ns}");
}

#[test]
fn masking_delays_are_bounded_and_differ_between_links() {
    let calls = simulate_relay(SLOW_SLOTS, EMPTY_CELL_NS, &[0; 100]);
    let compute_range_ns =
        |values: &[u64]| values.iter().max().unwrap() - values.iter().min().unwrap();
    let delays_ns = Vec::from_iter(calls.iter().map(|call| call.start_ns - call.slot.slot_time_ns));
    assert!(delays_ns.iter().all(|&delay_ns| delay_ns <= SEND_JITTER_NS));
    let slots = || delays_ns.chunks_exact(LINK_COUNT);
    let first_delays_ns = Vec::from_iter(slots().map(|slot| slot[0]));
    let spans_ns = Vec::from_iter(slots().map(|slot| slot[LINK_COUNT - 1] - slot[0]));
    let ranges_ns = [compute_range_ns(&first_delays_ns), compute_range_ns(&spans_ns)];
    assert!(ranges_ns[0] > 100 * NS_PER_US && ranges_ns[1] > 100 * NS_PER_US, "{ranges_ns:?}");
}

#[test]
fn link_that_keeps_its_timing_limits_has_no_backlog() {
    // The jitter of a link bunches `burst_slot_count` slots.
    for (outbound_period_us, period_us, cells_per_slot, burst_slot_count) in [
        (1_000, 10_000, 40, 1),
        (2_000, 16_000, 48, 1),
        (250, 2_000, 64, 1),
        (10_000, 1_000, 8, 1),
        (1_000, 1_000, 10, 11),
        (1_000, 10_000, 40, 2),
    ] {
        advance_time(NS_PER_S);
        let inbound = Schedule { cell_bytes: 512, period_us, cells_per_slot };
        let outbound = Schedule { period_us: outbound_period_us, ..SLOW_SLOTS };
        let mut network = create_network(outbound, 1);
        network.links[0].schedules[1] = inbound;
        network.links[0].latency_ns += (burst_slot_count - 1) * inbound.period_ns();
        let neighbor = UdpSocket::bind("127.0.0.1:0").unwrap();
        let (mut worker, socket) = (create_worker(outbound, &neighbor), bind_socket(&neighbor));
        neighbor.connect(socket.local_address().unwrap()).unwrap();
        worker.ports = vec![Port::new(PortIndex(0), socket)];
        worker.forwarder = Forwarder::new(worker.clock.now_ns(), &network, RelayId(0));
        worker.handle_link_change();
        (0..20).for_each(|_| simulate_step(&mut worker, 0, &mut Vec::new()));
        for _ in 0..10 {
            let end_ns = worker.clock.now_ns() + burst_slot_count * inbound.period_ns();
            while worker.clock.now_ns() < end_ns {
                simulate_step(&mut worker, 0, &mut Vec::new());
                assert!(!worker.ports[0].has_backlog(), "{inbound:?}, {outbound:?}");
            }
            for _ in 0..burst_slot_count * u64::from(cells_per_slot) {
                neighbor.send(&[0; 16]).unwrap();
            }
        }
        assert!(worker.forwarder.get_statistics(PortIndex(0)).unwrap().rejected_cells > 0);
    }
}
