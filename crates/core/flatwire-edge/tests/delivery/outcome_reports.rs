//! The sender's reports of its trips' results reach a home that it has lost for a while.

use flatwire_flow::Outcome::{Confirmed, Unconfirmed};

use crate::harness::*;

#[test]
fn trip_that_is_lost_in_a_crash_is_reported_to_the_restarted_home() {
    let mut harness = Harness::start(build_single_homed_grant());
    harness.send(SENDER, "lost").unwrap();
    harness.crash_relay(0);
    harness.run_ms(5_000);
    assert_eq!(harness.get_outcomes(SENDER), [Unconfirmed]);
    assert_eq!(harness.clients[SENDER].reported_results, []);
    harness.restart_relay(0);
    harness.run_ms(100);
    assert_eq!(harness.clients[SENDER].reported_results, [Ok(Unconfirmed)]);
}

#[test]
#[should_panic(expected = "known issue V5")]
fn lost_trip_is_reported_although_its_sender_exits_before_the_home_restarts() {
    let mut harness = Harness::start(build_single_homed_grant());
    harness.send(SENDER, "lost").unwrap();
    harness.crash_relay(0);
    harness.run_ms(5_000);
    assert_eq!(harness.get_outcomes(SENDER), [Unconfirmed]);
    harness.crash_client(SENDER);
    harness.restart_relay(0);
    harness.run_ms(5_000);
    let successor = harness.start_sender();
    harness.run_ms(1_000);
    harness.send(successor, "delivered").unwrap();
    harness.run_ms(5_000);
    assert_eq!(harness.get_payloads(RECEIVER), ["delivered"]);
    let results =
        Vec::from_iter(harness.clients.iter().flat_map(|client| &client.reported_results));
    assert!(results.contains(&&Ok(Confirmed)));
    assert!(results.contains(&&Ok(Unconfirmed)), "known issue V5");
}

#[test]
fn report_is_repeated_only_if_its_home_may_not_have_read_it() {
    for (connected_ms, expected_count) in [(100, 2), (1_500, 1)] {
        let mut harness = Harness::start(build_single_homed_grant());
        harness.send(SENDER, "trip").unwrap();
        harness.run_ms(connected_ms);
        harness.reconnect(SENDER, 0);
        harness.run_ms(100);
        assert_eq!(harness.clients[SENDER].reported_results, vec![Ok(Confirmed); expected_count]);
    }
}
