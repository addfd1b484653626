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

/// Passes `record` through `feeder`, and then all that is due. Returns the number of commands.
fn feed_record(harness: &mut Harness, feeder: &mut RecordFeeder, record: OutboundRecord) -> usize {
    let now_ns = harness.nodes[0].to_local_ns(harness.now_ns);
    let first = feeder.handle_command(now_ns, ForwarderCommand::Send(record));
    let commands = first.into_iter().chain(std::iter::from_fn(|| feeder.poll_command(now_ns)));
    commands.map(|command| harness.send_command(0, command)).count()
}

#[test]
fn burst_that_waits_through_a_stall_delays_no_later_trip() {
    let mut harness = Harness::connect_network(create_line(2, SCHEDULE, 100_000_000));
    let mut feeder = RecordFeeder::new(&harness.network, RelayId(0));
    let mut send_record = |harness: &mut Harness, budget, tag| {
        let now_ns = harness.nodes[0].to_local_ns(harness.now_ns);
        let record = OutboundRecord::Guaranteed {
            path: [HopEntry { port: PortIndex(0), budget }].into_iter().collect(),
            origin_ns: now_ns,
            included_pause_ns: 0,
            nominal_start_ns: now_ns + 1,
            body: harness.create_body(tag, BODY_BYTES),
        };
        feed_record(harness, &mut feeder, record)
    };
    (0..RECORD_COUNT).for_each(|_| _ = send_record(&mut harness, BUDGET, u64::MAX));
    // The burst is due 500 ms after the stall, and needs 1,586 ms.
    harness.nodes[0].paused_until_ns = harness.now_ns + BUDGET.to_ns() - 500 * MS;
    harness.run_for(BUDGET.to_ns() - 400 * MS);
    for tag in 0..900 {
        send_record(&mut harness, BudgetIndex(15), tag);
        harness.run_for(2 * MS);
    }
    let deliveries = &mut harness.nodes[1].deliveries;
    assert!(deliveries.len() as u64 > RECORD_COUNT);
    deliveries.retain(|delivery| delivery.tag < u64::MAX);
    harness.assert_delivered(1, 900, 10 * MS);
}

#[test]
fn copies_of_a_trip_burst_reach_the_pacer_at_the_rate_of_the_link() {
    let mut harness = Harness::connect_network(create_line(2, SCHEDULE, 100_000_000));
    let mut feeder = RecordFeeder::new(&harness.network, RelayId(0));
    let mut send_copy = |harness: &mut Harness, tag, max_age_ns| {
        let record = OutboundRecord::Copy {
            header: crate::receipts::create_trip_header(),
            origin_ns: harness.nodes[0].to_local_ns(harness.now_ns),
            included_pause_ns: 0,
            max_age_ns,
            body: harness.create_body(tag, BODY_BYTES),
        };
        feed_record(harness, &mut feeder, record)
    };
    let command_count: usize = (1..3_000).map(|tag| send_copy(&mut harness, tag, 1_000 * MS)).sum();
    assert!(command_count <= 150, "{command_count} commands at once");
    // A copy that expires sooner overtakes the waiting ones.
    harness.run_for(2 * MS);
    send_copy(&mut harness, 0, 40 * MS);
    harness.run_for(10 * MS);
    assert!(harness.nodes[1].deliveries.iter().any(|delivery| delivery.tag == 0));
}
