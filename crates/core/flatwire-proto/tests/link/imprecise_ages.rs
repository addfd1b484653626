//! An age that exceeds the allowance of the delay bound is marked, on every later hop too.

use flatwire_model::Schedule;

use crate::harness::{Harness, MS, create_line};

/// What two hops can add unmarked: each direction's host latency, the filter's error and drift.
const MAX_UNMARKED_ERROR_NS: u64 = 6 * MS / 10;

/// Sends records over two hops, checks their marks, and returns how many are marked.
fn count_marked_records(harness: &mut Harness, interval_ns: u64) -> usize {
    harness.send_stream(&[0, 1, 2], 0..300, interval_ns);
    let deliveries = std::mem::take(&mut harness.nodes[2].deliveries);
    for delivery in &deliveries {
        let Some(excess_ns) = delivery.age_excess.to_ns() else { continue };
        let error_ns = delivery.reported_age_ns - delivery.true_age_ns;
        assert!(error_ns <= MAX_UNMARKED_ERROR_NS + excess_ns, "{delivery:?}");
    }
    deliveries.iter().filter(|delivery| !delivery.age_excess.is_none()).count()
}

#[test]
fn failure_or_delay_of_the_reverse_direction_marks_ages() {
    for (loss_rate, extra_latency_ms) in [(1.0, 0), (0.0, 1), (0.0, 37)] {
        let mut harness = Harness::connect_line(3);
        assert_eq!(count_marked_records(&mut harness, MS), 0);
        harness.get_channel(1, 0).loss_rate = loss_rate;
        harness.get_channel(1, 0).extra_latency_ns = extra_latency_ms * MS as i64;
        assert!(count_marked_records(&mut harness, 20 * MS) > 250);
    }
}

#[test]
fn link_that_is_connecting_marks_ages() {
    let schedule = Schedule { cell_bytes: 1_400, period_us: 8_000, cells_per_slot: 1 };
    let mut harness = Harness::new(create_line(3, schedule, 100_000_000));
    harness.run_for(500 * MS);
    harness.restart_relay(1);
    assert!(count_marked_records(&mut harness, 4 * MS) > 0);
    assert_eq!(count_marked_records(&mut harness, 4 * MS), 0);
}

#[test]
fn link_above_its_floor_states_a_small_excess_also_in_late_slots() {
    let mut network = create_line(3, Schedule::default(), 100_000_000);
    for link in &mut network.links {
        (link.min_latency_ns, link.floor_latency_ns) = (MS, Some(MS));
    }
    let mut harness = Harness::connect_network(network);
    // A record that arrives after the time of its slot has a negative age in that slot.
    harness.nodes[1].lateness_ns = 20 * MS;
    harness.nodes[1].paused_until_ns = harness.now_ns + 20 * MS;
    harness.send_stream(&[0, 1, 2], 0..100, MS);
    assert!(harness.nodes[2].deliveries.len() > 50);
    for delivery in &harness.nodes[2].deliveries {
        let excess_ns = delivery.age_excess.to_ns().unwrap();
        assert!((3 * MS..=4 * MS).contains(&excess_ns), "{delivery:?}");
        assert!(delivery.reported_age_ns < delivery.true_age_ns + 5 * MS / 2, "{delivery:?}");
    }
}
