//! Receipts beside the traffic that competes for their booked capacity.

use flatwire_model::budget::{BUDGET_COUNT, BUDGET_GRID_NS};
use flatwire_model::{ControlPriority, CopyHeader, CopyPriority, RelayId, Schedule};

use crate::harness::{Harness, MS, create_line};

/// It has 164 bytes of payload in a slot, of which 10 are the control share.
const SCHEDULE: Schedule = Schedule { cell_bytes: 192, period_us: 5_000, cells_per_slot: 1 };

pub(crate) fn create_trip_header() -> CopyHeader {
    CopyHeader { egress: RelayId(1), priority: CopyPriority::Trip, flood_egress: None }
}

fn connect_pair(reverse_schedule: Schedule) -> Harness {
    let mut network = create_line(2, SCHEDULE, 100_000_000);
    network.links[0].schedules[1] = reverse_schedule;
    let mut harness = Harness::new(network);
    harness.run_for(1_000 * MS);
    harness.assert_in_service(0, 1);
    harness
}

/// For 2 s, sends a receipt of `byte_count` every `slot_count` slots, and calls `add_load` in each slot.
/// Returns how many receipts are still under way.
fn count_waiting_receipts(
    harness: &mut Harness,
    (byte_count, slot_count): (usize, u64),
    mut add_load: impl FnMut(&mut Harness, u64),
) -> u64 {
    for index in 0..400 {
        if index % slot_count == 0 {
            harness.send_control(&[0, 1], ControlPriority::Receipt, &vec![0; byte_count]);
        }
        add_load(harness, index);
        harness.run_for(SCHEDULE.period_ns());
    }
    let records = harness.nodes[1].control_records.iter();
    400 / slot_count - records.filter(|record| record.0 == ControlPriority::Receipt).count() as u64
}

#[test]
fn copies_of_trips_leave_receipts_their_capacity() {
    let waiting_count =
        count_waiting_receipts(&mut connect_pair(SCHEDULE), (130, 1), |harness, tag| {
            harness.send_copy(create_trip_header(), 200, harness.create_body(tag, 150));
        });
    assert!(waiting_count <= 20, "waiting_count = {waiting_count}");
}

#[test]
fn setups_and_restoration_leave_receipts_their_capacity() {
    let mut harness = connect_pair(SCHEDULE);
    let waiting_count = count_waiting_receipts(&mut harness, (130, 1), |harness, _| {
        harness.send_control(&[0, 1], ControlPriority::Setup, &[0; 150]);
        harness.send_control(&[0, 1], ControlPriority::Restoration, &[0; 150]);
    });
    assert!(waiting_count <= 20, "waiting_count = {waiting_count}");
    assert!(harness.nodes[1].control_records.len() > 400);
}

fn send_burst(harness: &mut Harness) {
    (0..250).for_each(|tag| {
        _ = harness.send_record(&[0, 1], BUDGET_GRID_NS[BUDGET_COUNT - 1], tag, 300)
    });
}

#[test]
fn statuses_for_a_fast_reverse_direction_leave_receipts_their_part_of_the_control_share() {
    let mut harness =
        connect_pair(Schedule { cell_bytes: 1_200, period_us: 1_000, cells_per_slot: 4 });
    send_burst(&mut harness);
    let waiting_count = count_waiting_receipts(&mut harness, (30, 8), |_, _| {});
    assert!(waiting_count <= 2, "waiting_count = {waiting_count}");
}
