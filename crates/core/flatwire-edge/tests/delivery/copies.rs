//! Spare copies: what they deliver, and the state that they must leave alone.

use flatwire_flow::Outcome::*;
use flatwire_model::FlowState::*;
use flatwire_model::{AgeExcess, FlowClass, Grant};

use crate::harness::*;

const LOST: Condition = Condition { delay_ms: 0, jitter_ms: 0, age_error_ms: 0, loss_percent: 100 };

fn create_condition(delay_ms: u64, age_error_ms: u64) -> Condition {
    Condition { delay_ms, age_error_ms, ..Condition::default() }
}

fn start_with_copies(grant: Grant) -> Harness {
    let mut harness = Harness::start(grant);
    harness.copy_condition = create_condition(2, 0);
    harness
}

fn set_booked_conditions(harness: &mut Harness, condition: Condition) {
    harness.conditions = [[condition; RELAY_COUNT]; RELAY_COUNT];
}

fn list_copy_ends(harness: &Harness) -> Vec<&[usize]> {
    harness.copies.iter().map(|copy| &copy.relays[..]).collect()
}

#[test]
fn trip_survives_the_loss_of_one_ingress_and_the_other_egress() {
    for relays in [[0, 3], [1, 2]] {
        let mut harness = start_with_copies(build_dual_homed_grant());
        relays.into_iter().for_each(|relay| harness.crash_relay(relay));
        let payloads = [vec![1; 10], vec![2; 1_000], vec![3; 300]];
        for payload in &payloads {
            harness.send(SENDER, payload.clone()).unwrap();
        }
        harness.run_ms(3);
        assert_eq!(harness.get_payloads(RECEIVER), payloads);
        harness.run_until_outcomes();
        assert_eq!(harness.get_outcomes(SENDER), [Confirmed; 3]);
    }
}

#[test]
fn copies_of_both_ingresses_cause_no_more_deliveries_or_receipts() {
    let counters = [LOST, create_condition(2, 0)].map(|condition| {
        let mut harness = start_with_copies(build_dual_homed_grant());
        harness.copy_condition = condition;
        harness.send(SENDER, "trip").unwrap();
        harness.run_until_outcomes();
        assert_eq!(harness.get_outcomes(SENDER), [Confirmed]);
        assert_eq!(list_copy_ends(&harness), [[0, 3], [0, 2], [1, 2], [1, 3]]);
        harness.relays[2].edge.get_status().counters
    });
    assert_eq!(counters.map(|counters| counters.copy_message_count), [0, 1]);
    assert_eq!(counters.map(|counters| counters.delivered_message_count), [1, 1]);
    assert_eq!(counters[0].sent_receipt_bytes, counters[1].sent_receipt_bytes);
}

#[test]
fn one_copy_of_a_short_trip_serves_both_homes_and_a_replay_serves_neither() {
    for (payload_bytes, expected) in [(236, &[[0, 3], [0, 2]][..]), (237, &[[0, 3]])] {
        let mut harness = start_with_copies(build_dual_homed_grant());
        harness.crash_relay(1);
        set_booked_conditions(&mut harness, LOST);
        harness.send(SENDER, vec![7; payload_bytes]).unwrap();
        harness.run_until_outcomes();
        assert_eq!(list_copy_ends(&harness), expected);
        assert_eq!(harness.get_payloads(RECEIVER), [vec![7; payload_bytes]]);

        // The egresses have forgotten the message by now.
        harness.run_ms(3_000);
        let body = harness.copies[0].body.clone();
        for &[_, egress] in expected {
            let origin_ns = harness.now_ns;
            let record =
                RelayInput::Record { origin_ns, age_excess: AgeExcess::NONE, body: body.clone() };
            harness.queue_input(egress, 0, record);
            harness.run_ms(5);
            let counters = harness.relays[egress].edge.get_status().counters;
            assert_eq!([counters.copy_message_count, counters.delivered_message_count], [1, 1]);
            assert_eq!(
                [counters.duplicate_fragment_count, counters.invalid_fragment_count],
                [1, 0]
            );
        }
    }
}

#[test]
fn copy_that_looks_too_old_changes_no_state() {
    let mut harness = start_with_copies(build_single_homed_grant());
    set_booked_conditions(&mut harness, LOST);
    harness.copy_condition = create_condition(2, BOUND_MS - 1);
    let counters = harness.relays[2].edge.get_status().counters;
    let origin_ns = harness.now_ns;
    harness.send(SENDER, "trip").unwrap();
    harness.run_ms(5);
    assert_eq!(harness.relays[2].edge.get_status().counters, counters);
    assert!(harness.get_payloads(RECEIVER).is_empty());

    // The same bytes, and so the same nonce, arrive over a path with less uncertainty.
    let body = harness.copies[0].body.clone();
    harness.queue_input(
        2,
        0,
        RelayInput::Record { origin_ns, age_excess: AgeExcess::UNKNOWN, body },
    );
    harness.run_until_outcomes();
    assert_eq!(harness.get_outcomes(SENDER), [Confirmed]);
}

/// The copy of the last message looks 25 ms older than it is. At the receiver it would fail the first
/// message 13 ms after its origin. A message between them must not hide that gap.
#[test]
fn age_of_a_copy_never_ends_a_gap() {
    for payloads in [&["first", "last"][..], &["first", "fast", "last"]] {
        let mut harness = start_with_copies(build_dual_homed_grant());
        for &payload in payloads {
            set_booked_conditions(
                &mut harness,
                create_condition(if payload == "fast" { 1 } else { 34 }, 0),
            );
            harness.copy_condition = if payload == "last" { create_condition(1, 25) } else { LOST };
            harness.send(SENDER, payload).unwrap();
            harness.run_ms(1);
        }
        harness.run_until_outcomes();
        assert_eq!(harness.get_payloads(RECEIVER), payloads);
    }
}

#[test]
fn reordered_copies_are_delivered_in_order() {
    let mut harness = start_with_copies(build_single_homed_grant());
    set_booked_conditions(&mut harness, LOST);
    for (payload, delay_ms) in [("first", 9), ("second", 5), ("third", 1)] {
        harness.copy_condition.delay_ms = delay_ms;
        harness.send(SENDER, payload).unwrap();
        harness.run_ms(1);
    }
    harness.run_ms(8);
    assert_eq!(harness.get_payloads(RECEIVER), ["first", "second", "third"]);
}

#[test]
fn stream_of_copies_continues_after_a_lost_message_once_the_routes_are_down() {
    let mut harness = start_with_copies(build_single_homed_grant());
    harness.copy_condition.delay_ms = 20;
    harness.set_down_links(&[(0, 2), (0, 4)]);
    set_booked_conditions(&mut harness, LOST);
    for index in 0..12 {
        harness.copy_condition.loss_percent = if index == 1 { 100 } else { 0 };
        harness.send(SENDER, vec![index]).unwrap();
        harness.run_ms(11);
    }
    harness.run_until_outcomes();
    assert_eq!(harness.get_payloads(RECEIVER).concat(), [0, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11]);
}

/// Egress 2 discards the only booked record, while the receiver has taken the copy from egress 3.
#[test]
fn not_delivered_awaits_the_egress_of_the_copy() {
    let mut harness = start_with_copies(build_dual_homed_grant());
    harness.crash_relay(1);
    harness.disconnect(RECEIVER, 0);
    harness.send(SENDER, "trip").unwrap();
    harness.run_ms(4);
    harness.pause_relay(3, 300);
    harness.run_until_outcomes();
    assert_eq!(harness.relays[2].edge.get_status().counters.discarded_message_count, 1);
    assert_eq!(harness.get_payloads(RECEIVER), ["trip"]);
    assert_eq!(harness.get_outcomes(SENDER), [Confirmed]);
}

#[test]
fn message_without_a_receiver_is_not_delivered() {
    let mut harness = start_with_copies(build_dual_homed_grant());
    harness.crash_client(RECEIVER);
    harness.send(SENDER, "trip").unwrap();
    harness.run_until_outcomes();
    assert_eq!(harness.get_outcomes(SENDER), [NotDelivered]);
}

#[test]
fn other_classes_have_a_copy_only_while_degraded_and_it_changes_no_flow_state() {
    let mut grant = build_single_homed_grant();
    grant.spec.class = FlowClass::Telemetry;
    let mut harness = start_with_copies(grant);
    harness.send(SENDER, "protected").unwrap();
    harness.run_ms(20);
    assert!(harness.copies.is_empty());

    set_booked_conditions(&mut harness, LOST);
    for (payload, down_links) in [("degraded", &[(0, 2)][..]), ("down", &[(0, 2), (0, 4)])] {
        harness.set_down_links(down_links);
        harness.send(SENDER, payload).unwrap();
        harness.run_ms(20);
    }
    harness.run_until_outcomes();
    assert_eq!(list_copy_ends(&harness), [[0, 2]; 2]);
    assert_eq!(harness.get_outcomes(SENDER), [Confirmed; 3]);
    assert_eq!(harness.get_states(SENDER), [Degraded, Down]);
}

/// The sender reaches only ingress 0, whose route ends at 2, and the receiver only egress 3.
#[test]
fn other_classes_have_a_copy_while_their_egress_has_no_receiver() {
    let mut grant = build_dual_homed_grant();
    grant.spec.class = FlowClass::Control;
    let mut harness = start_with_copies(grant);
    harness.disconnect(SENDER, 1);
    harness.disconnect(RECEIVER, 0);
    harness.has_naming_senders = false;
    let send_series = |harness: &mut Harness| {
        for index in 0..30 {
            harness.send(SENDER, vec![index]).unwrap();
            harness.run_ms(11);
        }
        harness.run_until_outcomes();
    };
    send_series(&mut harness);
    assert_eq!(harness.get_outcomes(SENDER)[15..], [Confirmed; 15]);

    harness.reconnect(RECEIVER, 0);
    send_series(&mut harness);
    harness.copies.clear();
    send_series(&mut harness);
    assert!(harness.copies.is_empty());
}

/// The restarted egress 2 has a grant without the route of ingress 0, and learns that route from its
/// first booked record. The receiver has acknowledged the spare copy by then.
#[test]
fn copy_that_precedes_the_first_record_of_an_unknown_route_is_confirmed() {
    let build_version =
        |path| build_grant("dual_source", vec![("dual_sink", vec![build_route(&[path])])]);
    let mut harness = start_with_copies(build_version(&[0, 2]));
    harness.grant = Grant { version: 2, ..build_version(&[1, 3]) }.into();
    harness.restart_relay(2);
    harness.run_ms(2_000);
    harness.conditions[0][2].delay_ms = 30;
    harness.send(SENDER, "trip").unwrap();
    harness.run_ms(20);
    assert_eq!(harness.get_payloads(RECEIVER), ["trip"]);
    harness.run_until_outcomes();
    assert_eq!(harness.get_outcomes(SENDER), [Confirmed]);
}

#[test]
fn booked_route_to_one_destination_withholds_no_receipt_for_a_copy_to_another() {
    let legs = vec![
        ("sink", vec![build_route(&[&[0, 2]]), build_route(&[&[1, 2]])]),
        ("dual_sink", vec![build_route(&[&[0, 3]]), build_route(&[&[1, 2]])]),
    ];
    let mut harness = Harness::start(build_grant("dual_source", legs));
    harness.copy_condition = Condition { delay_ms: 3, ..Condition::default() };
    [1, 3].into_iter().for_each(|relay| harness.crash_relay(relay));
    harness.send(SENDER, "trip").unwrap();
    harness.run_until_outcomes();
    assert_eq!(harness.get_payloads(RECEIVER + 1), ["trip"]);
    assert_eq!(harness.get_outcomes(SENDER), [Confirmed; 2]);
}

/// Each route has one end at a home that the client there does not reach.
#[test]
fn first_message_on_crossed_routes_is_delivered() {
    let mut grant = build_dual_homed_grant();
    grant.spec.class = FlowClass::Control;
    let mut harness = start_with_copies(grant);
    harness.disconnect(SENDER, 1);
    harness.disconnect(RECEIVER, 0);
    harness.run_ms(3_000);
    harness.send(SENDER, "command").unwrap();
    harness.run_until_outcomes();
    assert_eq!(harness.get_outcomes(SENDER), [Confirmed]);

    harness.reconnect(SENDER, 1);
    harness.reconnect(RECEIVER, 0);
    for _ in 0..2 {
        harness.run_ms(200);
        harness.copies.clear();
        harness.send(SENDER, "command").unwrap();
    }
    harness.run_until_outcomes();
    assert!(harness.copies.is_empty());
}

#[test]
fn protected_alarms_are_flooded_up_to_the_limit_of_their_ingress() {
    let mut grant = build_single_homed_grant();
    (grant.spec.class, grant.spec.burst_messages) = (FlowClass::Alarm, 20);
    let mut harness = start_with_copies(grant);
    harness.run_ms(1_000);
    set_booked_conditions(&mut harness, LOST);
    for index in 0..20 {
        harness.send(SENDER, vec![index]).unwrap();
    }
    harness.run_until_outcomes();
    assert_eq!(harness.get_payloads(RECEIVER).concat(), Vec::from_iter(0..16));
    assert_eq!(harness.get_outcomes(SENDER)[..16], [Confirmed; 16]);
}
