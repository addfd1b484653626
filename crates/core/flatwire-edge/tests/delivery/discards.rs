//! The counters by which an operator tells why an egress did not deliver a message.

use crate::harness::*;

/// Sends one message after `prepare`, and returns the discarded, late and receiver-failed counts of all relays.
fn count_discards(prepare: fn(&mut Harness)) -> [u64; 3] {
    let mut harness = Harness::start(build_single_homed_grant());
    prepare(&mut harness);
    harness.send(SENDER, "trip").unwrap();
    harness.run_ms(2_000);
    let counters = harness.relays.iter().map(|relay| relay.edge.get_status().counters);
    counters.fold([0; 3], |[discarded, late, failed], counters| {
        [
            discarded + counters.discarded_message_count,
            late + counters.late_message_count,
            failed + counters.receiver_failed_message_count,
        ]
    })
}

#[test]
fn each_cause_of_a_discard_has_its_own_count() {
    assert_eq!(count_discards(|_| {}), [0, 0, 0]);
    assert_eq!(count_discards(|harness| harness.disconnect(RECEIVER, 0)), [1, 0, 0]);
    assert_eq!(count_discards(|harness| harness.pause_relay(2, 100)), [1, 1, 0]);
    assert_eq!(count_discards(|harness| harness.pause_client(RECEIVER, 100)), [0, 0, 1]);
}
