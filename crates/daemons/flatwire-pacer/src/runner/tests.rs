//! A primary and a standby in virtual time. The test interleaves their steps, and stalls either.

use std::collections::BTreeMap;
use std::net::UdpSocket;

use flatwire_model::timing::{RELAY_CLOCK_OFFSET_NS, SEND_JITTER_NS};
use flatwire_model::{NS_PER_MS, NS_PER_S, PortIndex, Schedule};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::virtual_time::{SentSlot, advance_time, set_fill_cost, set_time, take_sent_slots};
use crate::worker::tests::{EMPTY_CELL_NS, FULL_CELL_NS, create_worker_with_links};

const LINK_COUNT: usize = 4;
const WAKE_LATENCY_NS: u64 = 40 * NS_PER_US;
const PRIMARY: usize = 0;
const STANDBY: usize = 1;

struct Host {
    runners: [Runner; 2],
    /// When each thread makes its next step.
    resume_ns: [u64; 2],
    standby_step_count: u64,
    sink: UdpSocket,
}

impl Host {
    fn new(schedule: Schedule) -> Self {
        set_time(NS_PER_S);
        let sink = UdpSocket::bind("127.0.0.1:0").unwrap();
        let worker = create_worker_with_links(schedule, LINK_COUNT, &sink);
        let shared = SharedWorker::new(worker, Arc::default());
        let runners = [None, Some([3; 32])].map(|seed| Runner::new(Arc::clone(&shared), seed));
        let mut host = Self { runners, resume_ns: [NS_PER_S; 2], standby_step_count: 0, sink };
        host.run_for(20 * NS_PER_MS);
        take_sent_slots();
        host
    }

    fn get_time_ns(&self) -> u64 {
        self.resume_ns[PRIMARY].min(self.resume_ns[STANDBY])
    }

    fn run_step(&mut self) {
        let index =
            if self.resume_ns[PRIMARY] <= self.resume_ns[STANDBY] { PRIMARY } else { STANDBY };
        let runner = &mut self.runners[index];
        // A step holds the lock, so the other thread's step starts after it.
        advance_time(
            self.resume_ns[index].saturating_sub(runner.clock.now_ns() - RELAY_CLOCK_OFFSET_NS),
        );
        let end_ns = match runner.advance_worker() {
            Wait::Sleep(time_ns) => time_ns + WAKE_LATENCY_NS,
            Wait::Spin(time_ns) | Wait::SpinOrRead(time_ns) => time_ns,
        };
        self.resume_ns[index] = end_ns.max(runner.clock.now_ns()) - RELAY_CLOCK_OFFSET_NS;
        self.standby_step_count += u64::from(index == STANDBY);
    }

    fn run_for(&mut self, duration_ns: u64) {
        let end_ns = self.get_time_ns() + duration_ns;
        while self.get_time_ns() < end_ns {
            self.run_step();
        }
    }

    fn stall_thread(&mut self, index: usize, duration_ns: u64) {
        self.resume_ns[index] = self.resume_ns[index].max(self.get_time_ns() + duration_ns);
    }

    /// Runs until the thread `index` has claimed a call, and has not made it.
    fn run_until_claim(&mut self, index: usize) {
        while self.runners[index].call.is_none() {
            self.run_step();
        }
    }
}

/// Returns the late slots of each link. Checks that each link has sent each slot at most once, in
/// order and not before the time that it states, and has skipped at most `max_skipped_count`.
fn count_late_slots(sent_slots: &[SentSlot], max_skipped_count: u64) -> Vec<u64> {
    let mut links = BTreeMap::<PortIndex, Vec<&SentSlot>>::new();
    sent_slots.iter().for_each(|sent| links.entry(sent.slot.port).or_default().push(sent));
    assert_eq!(links.len(), LINK_COUNT);
    let count_late = |slots: Vec<&SentSlot>| {
        assert!(slots.iter().all(|sent| sent.start_ns >= sent.slot.release_ns));
        assert!(slots.is_sorted_by(|a, b| a.slot.slot_time_ns < b.slot.slot_time_ns));
        let [first, last] = [slots[0].slot, slots[slots.len() - 1].slot];
        let slot_count = 1 + (last.slot_time_ns - first.slot_time_ns) / first.schedule.period_ns();
        assert!(slot_count - slots.len() as u64 <= max_skipped_count, "slot_count = {slot_count}");
        let is_late = |sent: &&&SentSlot| sent.start_ns > sent.slot.slot_time_ns + SEND_JITTER_NS;
        slots.iter().filter(is_late).count() as u64
    };
    links.into_values().map(count_late).collect()
}

#[test]
fn standby_of_a_timely_primary_wakes_once_for_each_window_and_sends_nothing() {
    for period_us in [1_000, 5_000] {
        let mut host = Host::new(Schedule { period_us, ..Schedule::default() });
        let step_count = host.standby_step_count;
        let end_ns = host.get_time_ns() + 1_000 * u64::from(period_us) * NS_PER_US;
        while host.get_time_ns() < end_ns {
            host.run_step();
            assert!(host.runners[STANDBY].call.is_none());
        }
        let wake_count = host.standby_step_count - step_count;
        assert!((950..=1_100).contains(&wake_count), "wake_count = {wake_count}");
    }
}

#[test]
fn standby_keeps_all_links_on_time_while_the_primary_oversleeps() {
    for period_us in [500, 1_000, 2_000, 5_000] {
        let mut host = Host::new(Schedule { period_us, ..Schedule::default() });
        for stall_ms in [1, 2, 5, 300] {
            while !matches!(host.runners[PRIMARY].shared.lock_worker().get_wait(), Wait::Sleep(_)) {
                host.run_step();
            }
            host.stall_thread(PRIMARY, stall_ms * NS_PER_MS);
            host.run_for((stall_ms + 20) * NS_PER_MS);
        }
        let late_counts = count_late_slots(&take_sent_slots(), 0);
        assert_eq!(late_counts, [0; LINK_COUNT], "period_us = {period_us}");
    }
}

#[test]
fn stall_between_claim_and_send_delays_only_that_link_and_repeats_no_cell_index() {
    let mut host = Host::new(Schedule::default());
    host.sink.set_nonblocking(true).unwrap();
    let mut buffer = [0; 512];
    while host.sink.recv(&mut buffer).is_ok() {}
    host.run_until_claim(PRIMARY);
    host.stall_thread(PRIMARY, 10 * NS_PER_MS);
    let mut cell_indices = BTreeMap::<_, Vec<u64>>::new();
    for _ in 0..30 {
        host.run_for(NS_PER_MS);
        while let Ok((_, source)) = host.sink.recv_from(&mut buffer) {
            let cell_index = u64::from_be_bytes(*buffer.first_chunk().unwrap());
            cell_indices.entry(source).or_default().push(cell_index);
        }
    }
    assert_eq!(cell_indices.len(), LINK_COUNT);
    for indices in cell_indices.values() {
        assert!(indices.len() >= 29 && indices.is_sorted_by(|a, b| a + 1 == *b), "{indices:?}");
    }
    let mut late_counts = count_late_slots(&take_sent_slots(), 0);
    late_counts.sort_unstable();
    assert!(matches!(late_counts[..], [0..=1, 0..=1, 0..=1, 9..=11]), "{late_counts:?}");
}

#[test]
fn primary_serves_the_other_links_while_the_standby_stalls_in_a_call() {
    let mut host = Host::new(Schedule::default());
    host.stall_thread(PRIMARY, 3 * NS_PER_MS);
    host.run_until_claim(STANDBY);
    host.stall_thread(STANDBY, 30 * NS_PER_MS);
    host.run_for(60 * NS_PER_MS);
    let mut late_counts = count_late_slots(&take_sent_slots(), 0);
    late_counts.sort_unstable();
    assert!(matches!(late_counts[..], [0..=3, 0..=3, 0..=3, 29..=33]), "{late_counts:?}");
}

/// Stalls each thread at random steps for up to `max_stall_ns`.
fn simulate_random_stalls(schedule: Schedule, seed: u64, max_stall_ns: u64) -> Vec<SentSlot> {
    let (mut host, mut rng) = (Host::new(schedule), ChaCha8Rng::seed_from_u64(seed));
    for _ in 0..100 {
        host.run_for(rng.random_range(0..4 * max_stall_ns));
        host.stall_thread(rng.random_range(PRIMARY..=STANDBY), rng.random_range(0..max_stall_ns));
    }
    take_sent_slots()
}

#[test]
fn random_stalls_of_both_threads_lose_repeat_and_reorder_no_slot() {
    for (seed, (period_us, cells_per_slot)) in
        (0..).zip([(250, 2), (1_000, 1), (1_080, 27), (3_000, 4)])
    {
        let schedule = Schedule { period_us, cells_per_slot, ..Schedule::default() };
        count_late_slots(&simulate_random_stalls(schedule, seed, 5 * NS_PER_MS), 0);
    }
}

#[test]
fn takeovers_send_empty_and_full_cells_at_the_same_times() {
    let schedule = Schedule { cells_per_slot: 8, ..Schedule::default() };
    let [empty, full] = [EMPTY_CELL_NS, FULL_CELL_NS].map(|cell_ns| {
        set_fill_cost(cell_ns);
        simulate_random_stalls(schedule, 9, 3 * NS_PER_MS)
    });
    assert!(empty.len() > 1_000);
    assert_eq!(empty.iter().zip(&full).find(|(empty, full)| empty != full), None);
}
