//! The gate in virtual time.

use flatwire_model::NS_PER_MS;

use super::*;

const TICK_PERIOD_NS: u64 = 4 * NS_PER_MS;

fn create_gate(link_count: usize, period_us: u32, cells_per_slot: u16) -> (SendGate, Schedule) {
    let schedule = Schedule { cells_per_slot, period_us, ..Schedule::default() };
    let mut gate = SendGate::new([7; 32]);
    gate.set_schedules(&vec![schedule; link_count]);
    (gate, schedule)
}

/// Returns the slot time and the release times of 20,000 slots of 10 cells. Every second slot has
/// a tick 150 µs after its time. The host stalls until `stall_ns` after each slot time.
fn simulate_slots(stall_ns: u64) -> impl Iterator<Item = (u64, Vec<u64>)> {
    let (mut gate, schedule) = create_gate(1, 2_000, 10);
    (0..20_000).map(move |index| {
        let slot_time_ns = NS_PER_S + index * schedule.period_ns() - 150 * NS_PER_US;
        let releases_ns = (1..=10).rev().map(|cell_count| {
            let pending_cost = gate.compute_cost(schedule, cell_count);
            let request = SendRequest { slot_time_ns, earliest_ns: slot_time_ns, pending_cost };
            let release_ns = gate
                .plan_release_ns(request, |time_ns| time_ns.next_multiple_of(TICK_PERIOD_NS))
                .max(slot_time_ns + stall_ns);
            gate.record_send(request, release_ns, 1);
            release_ns
        });
        (slot_time_ns, releases_ns.collect())
    })
}

#[test]
fn decoys_use_the_window_and_never_exceed_it() {
    let delays_ns =
        simulate_slots(0).map(|(slot_time_ns, releases_ns)| releases_ns[9] - slot_time_ns);
    let max_delay_ns = delays_ns.max().unwrap();
    assert!((800 * NS_PER_US..=MAX_WINDOW_NS).contains(&max_delay_ns), "{max_delay_ns}");
}

#[test]
fn decoys_span_short_periods_unless_the_relay_cannot_catch_up() {
    for (cell_count, expected_us) in [(1, 350..500), (10, 0..125)] {
        let (mut gate, schedule) = create_gate(6, 250, cell_count);
        let delays_ns = (0..100_000).map(|index| {
            let slot_time_ns = NS_PER_S + index * schedule.period_ns();
            let request = SendRequest { slot_time_ns, earliest_ns: slot_time_ns, pending_cost: 25 };
            let release_ns = gate.plan_release_ns(request, |time_ns| time_ns + NS_PER_S);
            gate.record_send(request, release_ns, 1);
            release_ns - slot_time_ns
        });
        let max_delay_us = delays_ns.max().unwrap() / NS_PER_US;
        assert!(expected_us.contains(&max_delay_us), "max_delay_us = {max_delay_us}");
    }
}

#[test]
fn calls_stay_apart_after_a_stall_of_any_length() {
    for stall_ns in [0, 700 * NS_PER_US, 5 * NS_PER_MS] {
        for (_, releases_ns) in simulate_slots(stall_ns) {
            assert!(releases_ns.windows(2).all(|pair| pair[1] - pair[0] >= 18 * NS_PER_US));
        }
    }
}

#[test]
fn the_window_leaves_time_for_the_work_of_large_slots() {
    let windows_us = [1, 27, 40, 1_000]
        .map(|cell_count| create_gate(8, 1_000, cell_count).0.window_ns / NS_PER_US);
    assert_eq!(windows_us, [700, 500, 440, 0]);
}

#[test]
fn the_waits_of_a_late_slot_leave_time_to_catch_up() {
    for period_us in [250, 500, 1_000, 2_000] {
        for cell_count in 1..50 {
            let (gate, schedule) = create_gate(1, period_us, cell_count);
            let spacing_ns = gate.compute_cost(schedule, cell_count.into()) * gate.min_unit_ns;
            let wait_ns = 2 * gate.get_hold_ns() + spacing_ns;
            assert!(wait_ns < schedule.period_ns() * 6 / 10, "{wait_ns} ns for {schedule:?}");
        }
    }
}

#[test]
fn late_slots_of_many_links_wait_less_than_half_a_period_in_all() {
    let send_delay_ns = 20 * NS_PER_US;
    for link_count in 1..=16 {
        let (gate, schedule) = create_gate(link_count, 250, 1);
        let send_ns = gate.plan_late_release_ns(schedule, NS_PER_S, send_delay_ns) + send_delay_ns;
        let wait_ns = (send_ns - NS_PER_S) * link_count as u64;
        assert!(wait_ns < schedule.period_ns() / 2, "{wait_ns} ns for {link_count} links");
    }
}

#[test]
fn no_call_overlaps_a_timer_tick() {
    for release_ns in simulate_slots(0).flat_map(|(_, releases_ns)| releases_ns) {
        let phase_ns = release_ns % TICK_PERIOD_NS;
        assert!((70 * NS_PER_US..TICK_PERIOD_NS - 30 * NS_PER_US).contains(&phase_ns));
    }
}

#[test]
fn a_relay_whose_calls_fill_the_window_also_avoids_the_tick() {
    const LINK_COUNT: u64 = 5;
    let (mut gate, schedule) = create_gate(LINK_COUNT as usize, 1_000, 40);
    for tick_offset_us in 0..500 {
        let tick_ns = NS_PER_S + tick_offset_us * TICK_PERIOD_NS;
        let slot_time_ns = tick_ns - tick_offset_us * NS_PER_US;
        for call_count in (1..=LINK_COUNT).rev() {
            let request = SendRequest {
                slot_time_ns,
                earliest_ns: slot_time_ns + 125 * NS_PER_US,
                pending_cost: call_count * gate.compute_cost(schedule, 40),
            };
            let release_ns =
                gate.plan_release_ns(request, |time_ns| time_ns.next_multiple_of(TICK_PERIOD_NS));
            gate.record_send(request, release_ns, 40);
            let tick_range_ns = tick_ns - 25 * NS_PER_US..tick_ns + 65 * NS_PER_US;
            assert!(!tick_range_ns.contains(&release_ns), "tick_offset_us = {tick_offset_us}");
            assert!(release_ns < slot_time_ns + schedule.period_ns() - GUARD_NS);
        }
    }
}

#[test]
fn slots_are_split_while_the_calls_of_all_links_fit_the_period() {
    for (link_count, period_us, expected_count) in [(1, 2_000, 37), (5, 2_000, 7), (2, 250, 2)] {
        for cells_per_slot in 1..100 {
            let (gate, schedule) = create_gate(link_count, period_us, cells_per_slot);
            assert_eq!(gate.splits_slots(schedule), cells_per_slot <= expected_count);
        }
    }
}
