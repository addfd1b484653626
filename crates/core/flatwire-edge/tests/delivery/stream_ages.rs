//! The age of a trip, as the earlier trips of its session bound it.

use flatwire_model::envelope::iter_fragment_body_bytes;
use flatwire_model::timing::PAUSE_BACKLOG_NS;
use flatwire_model::{ClockPause, FlowClass, NS_PER_MS};

use crate::harness::*;

/// Sends a trip over links that overstate its age by `age_error_ms`. Returns the whole
/// milliseconds by which its delivery is overstated.
fn measure_overstatement_ms(harness: &mut Harness, age_error_ms: u64) -> i64 {
    let condition = Condition { delay_ms: 3, age_error_ms, ..Condition::default() };
    harness.conditions = [[condition; RELAY_COUNT]; RELAY_COUNT];
    let sent_ns = harness.now_ns;
    harness.send(SENDER, "trip").unwrap();
    harness.run_ms(100);
    let (time_ns, delivery) = harness.clients[RECEIVER].deliveries.pop().unwrap();
    (delivery.age_ns as i64 - (time_ns - sent_ns) as i64).div_euclid(NS_PER_MS as i64)
}

fn start_with_unknown_excesses() -> Harness {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.run_ms(1_000);
    harness
}

#[test]
fn trip_is_overstated_as_little_as_the_best_recent_one() {
    let mut harness = start_with_unknown_excesses();
    let errors_ms = [9, 6, 9, 8].map(|error_ms| measure_overstatement_ms(&mut harness, error_ms));
    assert_eq!(errors_ms, [9, 6, 6, 6]);
    // An unnoticed pause of the receiver's clock affects no trip that is this much later.
    harness.run_ms(1_000);
    assert_eq!(measure_overstatement_ms(&mut harness, 9), 9);
}

#[test]
fn timestamp_never_makes_a_record_larger_than_its_booking() {
    for (class, max_message_bytes) in
        [(FlowClass::Trip, 96), (FlowClass::Trip, 257), (FlowClass::Alarm, 96)]
    {
        let mut grant = build_single_homed_grant();
        (grant.spec.class, grant.spec.max_message_bytes) = (class, max_message_bytes);
        let booked_bytes = iter_fragment_body_bytes(&grant.spec).max();
        let mut harness = Harness::start(grant);
        for payload_bytes in 90..=max_message_bytes as usize {
            harness.send(SENDER, vec![0; payload_bytes]).unwrap();
            harness.run_ms(11);
        }
        assert_eq!(harness.records.iter().map(|record| record.body.len()).max(), booked_bytes);
        assert_eq!(harness.get_payloads(RECEIVER).len(), max_message_bytes as usize - 89);
    }
}

#[test]
fn trip_before_a_pause_of_the_receivers_clock_bounds_none_after_it() {
    for reconnects in [false, true] {
        let mut harness = start_with_unknown_excesses();
        assert_eq!(measure_overstatement_ms(&mut harness, 6), 6);
        harness.clients[RECEIVER].start_ns += 3 * NS_PER_MS;
        if reconnects {
            (0..2).for_each(|home_index| harness.disconnect(RECEIVER, home_index));
            (0..2).for_each(|home_index| harness.reconnect(RECEIVER, home_index));
        }
        // The next ping or the new connection measures the offset again.
        harness.run_ms(300);
        assert_eq!(measure_overstatement_ms(&mut harness, 6), 6, "reconnects = {reconnects}");
    }
}

#[test]
fn trip_that_an_ingress_took_before_it_noticed_its_pause_bounds_no_later_one() {
    let mut harness = start_with_unknown_excesses();
    let ingresses = [0, 1];
    for relay in ingresses {
        harness.relays[relay].offset_ns -= 2 * NS_PER_MS;
    }
    harness.delay_requests(0, 2);
    harness.delay_requests(1, 2);
    assert!(measure_overstatement_ms(&mut harness, 6) < 6);
    for relay in ingresses {
        let until_ns = harness.now_ns + harness.relays[relay].offset_ns + PAUSE_BACKLOG_NS;
        harness.relays[relay].edge.handle_clock_pause(ClockPause::new(until_ns, 2 * NS_PER_MS));
    }
    harness.run_ms(300);
    assert_eq!(measure_overstatement_ms(&mut harness, 6), 6);
}
