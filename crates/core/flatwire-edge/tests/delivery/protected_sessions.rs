//! A yielding session, such as that of the command line, beside a protected one, such as a gateway's.

use flatwire_flow::Outcome::Confirmed;
use flatwire_flow::api::{Rejection, SessionKind};
use flatwire_flow::{EndpointEvent, OperationError};

use crate::harness::*;

/// The home that a gateway lacks, and the one that a command lacks.
const MISSING_HOMES: [[Option<usize>; 2]; 5] =
    [[None, None], [None, Some(0)], [Some(0), None], [Some(0), Some(1)], [Some(1), Some(0)]];

/// Returns the harness and its protected sender. Later clients yield.
fn start_protected_sessions() -> (Harness, usize) {
    let mut harness = Harness::start(build_dual_homed_grant());
    (harness.session_kind, harness.has_wall_clock) = (SessionKind::Protected, true);
    let sender = harness.start_sender();
    harness.run_ms(1_000);
    harness.session_kind = SessionKind::Yielding;
    (harness, sender)
}

fn disconnect_home(harness: &mut Harness, client: usize, home_index: Option<usize>) {
    home_index.into_iter().for_each(|index| harness.disconnect(client, index));
}

fn reconnect_home(harness: &mut Harness, client: usize, home_index: Option<usize>) {
    home_index.into_iter().for_each(|index| harness.reconnect(client, index));
}

fn send_trips(harness: &mut Harness, sender: usize, trip_count: usize) {
    for _ in 0..trip_count {
        harness.send(sender, "trip").unwrap();
        harness.run_ms(10);
    }
}

#[test]
fn yielding_sender_is_refused_at_either_home_and_costs_no_trip() {
    for [gateway_home, command_home] in MISSING_HOMES {
        let (mut harness, gateway) = start_protected_sessions();
        disconnect_home(&mut harness, gateway, gateway_home);
        let command = harness.start_sender();
        disconnect_home(&mut harness, command, command_home);
        send_trips(&mut harness, gateway, 100);
        reconnect_home(&mut harness, gateway, gateway_home);
        send_trips(&mut harness, gateway, 20);
        harness.run_until_outcomes();
        let is_refusal = |event: &EndpointEvent| {
            matches!(event, EndpointEvent::Opened { result: Err(OperationError::InUse), .. })
        };
        assert!(harness.iter_events(command).any(is_refusal), "{gateway_home:?}, {command_home:?}");
        assert_eq!(harness.get_outcomes(gateway), [Confirmed; 120]);
    }
}

#[test]
fn yielding_receiver_is_refused_at_either_home_before_it_is_ready_and_takes_no_trip() {
    for [gateway_home, command_home] in MISSING_HOMES {
        let (mut harness, sender) = start_protected_sessions();
        disconnect_home(&mut harness, RECEIVER, gateway_home);
        let command = harness.start_receiver();
        disconnect_home(&mut harness, command, command_home);
        send_trips(&mut harness, sender, 200);
        harness.run_until_outcomes();
        assert!(harness.clients[command].core.has_receiver_yielded());
        assert_eq!(harness.iter_events(command).next(), Some(&EndpointEvent::ReceiverFenced));
        assert_eq!(harness.get_payloads(RECEIVER).len(), 200, "{gateway_home:?}, {command_home:?}");
        reconnect_home(&mut harness, RECEIVER, gateway_home);
        harness.run_ms(200);
        send_trips(&mut harness, sender, 1);
        assert_eq!(harness.get_payloads(RECEIVER).len(), 201);
    }
}

#[test]
fn yielding_sessions_run_only_until_the_protected_ones_reconnect() {
    let (mut harness, gateway) = start_protected_sessions();
    let homes = [(gateway, 0), (gateway, 1), (RECEIVER, 0), (RECEIVER, 1)];
    homes.into_iter().for_each(|(client, index)| harness.disconnect(client, index));
    let (sender, receiver) = (harness.start_sender(), harness.start_receiver());
    harness.run_ms(200);
    send_trips(&mut harness, sender, 1);
    assert_eq!(harness.get_payloads(receiver), ["trip"]);
    homes.into_iter().for_each(|(client, index)| harness.reconnect(client, index));
    harness.run_ms(200);
    assert_eq!(harness.send(sender, "late"), Err(Rejection::Fenced));
    send_trips(&mut harness, gateway, 1);
    assert_eq!(harness.get_payloads(RECEIVER), ["trip"]);
}

#[test]
fn senders_prefer_the_protected_receiver_while_its_homes_have_no_path_between_them() {
    let (mut harness, sender) = start_protected_sessions();
    harness.disconnect(RECEIVER, 1);
    harness.set_down_links(&PARTITION_LINKS);
    let command = harness.start_receiver();
    harness.disconnect(command, 0);
    harness.run_ms(2_000);
    send_trips(&mut harness, sender, 10);
    assert_eq!([RECEIVER, command].map(|client| harness.get_payloads(client).len()), [10, 0]);
}

/// Cuts off home 0, which alone serves the protected receiver, and returns the number of trips that two
/// consecutive yielding receivers take at home 1.
fn count_yielding_deliveries(has_restart: bool) -> usize {
    let (mut harness, sender) = start_protected_sessions();
    if has_restart {
        harness.restart_relay(3);
    }
    harness.disconnect(RECEIVER, 1);
    harness.run_ms(1_000);
    harness.isolate_relay(2);
    let count_deliveries = |_| {
        let command = harness.start_receiver();
        harness.disconnect(command, 0);
        harness.run_ms(2_000);
        send_trips(&mut harness, sender, 10);
        let delivery_count = harness.get_payloads(command).len();
        assert_eq!(harness.clients[command].core.has_receiver_yielded(), delivery_count == 0);
        delivery_count
    };
    (0..2).map(count_deliveries).sum()
}

#[test]
fn yielding_receiver_is_refused_while_the_home_of_the_protected_one_is_out_of_reach() {
    assert_eq!(count_yielding_deliveries(false), 0);
}

#[test]
#[should_panic(expected = "known issue YR1")]
fn yielding_receiver_is_refused_at_a_home_that_has_never_served_the_protected_one() {
    assert_eq!(count_yielding_deliveries(true), 0, "known issue YR1");
}

#[test]
fn yielding_receiver_that_has_found_no_protected_one_survives_the_loss_of_a_home() {
    let (mut harness, sender) = start_protected_sessions();
    harness.crash_client(RECEIVER);
    harness.run_ms(10);
    for is_home_lost in [false, true] {
        let command = harness.start_receiver();
        harness.run_ms(1_500);
        if !is_home_lost {
            harness.crash_relay(2);
            harness.isolate_relay(2);
        }
        harness.run_ms(1_500);
        send_trips(&mut harness, sender, 10);
        assert_eq!(harness.get_payloads(command).len(), 10, "is_home_lost = {is_home_lost}");
    }
}
