//! A burst that takes seconds of a link's capacity.

use flatwire_model::budget::BUDGET_COUNT;
use flatwire_model::{BudgetIndex, HopEntry, OutboundRecord, PortIndex, RelayId, Schedule};
use flatwire_proto::{ForwarderCommand, RecordFeeder};

use crate::harness::{Harness, MS, create_line};

const SCHEDULE: Schedule = Schedule { cell_bytes: 1_400, period_us: 2_000, cells_per_slot: 16 };
const RECORD_COUNT: u64 = 57_600;
const BUDGET: BudgetIndex = BudgetIndex(BUDGET_COUNT as u8 - 1);
const BODY_BYTES: usize = 291;

#[test]
fn link_queue_holds_every_record_that_the_schedule_can_send_in_time() {
    let mut harness = Harness::connect_network(create_line(2, SCHEDULE, 100_000_000));
    for tag in 0..RECORD_COUNT {
        harness.send_record(&[0, 1], BUDGET.to_ns(), tag, BODY_BYTES);
    }
    harness.run_for(BUDGET.to_ns());
    harness.assert_delivered(1, RECORD_COUNT, BUDGET.to_ns());
}

#[test]
fn feeder_keeps_the_link_busy_and_its_queue_short_and_delays_no_trip() {
    let mut harness = Harness::connect_network(create_line(2, SCHEDULE, 100_000_000));
    let mut feeder = RecordFeeder::new(&harness.network, RelayId(0));
    let offer_record = |harness: &mut Harness, feeder: &mut RecordFeeder, budget, tag| {
        let now_ns = harness.nodes[0].to_local_ns(harness.now_ns);
        let record = OutboundRecord::Guaranteed {
            path: [HopEntry { port: PortIndex(0), budget }].into_iter().collect(),
            origin_ns: now_ns,
            included_pause_ns: 0,
            nominal_start_ns: now_ns + 1,
            body: harness.create_body(tag, BODY_BYTES),
        };
        let command = feeder.handle_command(now_ns, ForwarderCommand::Send(record));
        command.map(|command| harness.send_command(0, command)).is_some()
    };
    (0..RECORD_COUNT).for_each(|tag| _ = offer_record(&mut harness, &mut feeder, BUDGET, tag));
    for step in 0..800 {
        assert!(offer_record(&mut harness, &mut feeder, BudgetIndex(15), RECORD_COUNT + step));
        let now_ns = harness.nodes[0].to_local_ns(harness.now_ns);
        let commands = Vec::from_iter(std::iter::from_fn(|| feeder.poll_command(now_ns)));
        assert!(commands.len() <= 150, "{} records at once", commands.len());
        commands.into_iter().for_each(|command| harness.send_command(0, command));
        assert!(harness.get_statistics(0, 1).queued_records < 1_000);
        harness.run_for(2 * MS);
    }
    // The records fill 1,586 ms of slots.
    harness.assert_delivered(1, RECORD_COUNT + 800, 1_610 * MS);
    assert_eq!(harness.get_statistics(0, 1).overdue_records, 0);
}

#[test]
fn one_slot_drops_a_limited_number_of_expired_records() {
    let mut harness = Harness::connect_line(2);
    (0..16_000).for_each(|tag| _ = harness.send_record(&[0, 1], 4 * MS, tag, BODY_BYTES));
    harness.nodes[0].paused_until_ns = harness.now_ns + 5_000 * MS;
    harness.run_for(5_000 * MS - 1);
    let now_ns = harness.nodes[0].to_local_ns(harness.now_ns);
    harness.nodes[0].forwarder.fill_slot(now_ns, PortIndex(0), &mut Vec::new()).unwrap();
    assert_eq!(harness.get_statistics(0, 1).dropped_records, 64);
    harness.run_for(500 * MS);
    assert_eq!(harness.get_statistics(0, 1).dropped_records, 16_000);
}
