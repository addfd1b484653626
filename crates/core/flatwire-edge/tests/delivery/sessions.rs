//! All homes agree on one order of an endpoint's senders, and of its receivers.

use flatwire_edge::ConnectionId;
use flatwire_flow::EndpointEvent;
use flatwire_flow::Outcome::Confirmed;
use rand::RngExt;

use crate::harness::*;

fn is_receiving(harness: &Harness, client: usize) -> bool {
    !harness.iter_events(client).any(|event| *event == EndpointEvent::ReceiverFenced)
}

fn send_trips(harness: &mut Harness, count: usize) {
    for index in 0..count {
        harness.send(SENDER, format!("{}-{index}", harness.now_ns)).unwrap();
        harness.run_ms(10);
    }
}

fn count_duplicates(harness: &Harness, receivers: [usize; 2]) -> usize {
    let [first, second] = receivers.map(|receiver| harness.get_payloads(receiver));
    first.iter().filter(|payload| second.contains(payload)).count()
}

#[test]
fn requests_of_an_abandoned_connection_do_not_displace_its_successor() {
    for (client, relay) in [(SENDER, 0), (RECEIVER, 2)] {
        let mut harness = Harness::start(build_single_homed_grant());
        harness.reconnect(client, 0);
        harness.delay_requests(relay, 50);
        let abandoned: ConnectionId = harness.clients[client].homes[0].1.take().unwrap();
        harness.queue_input(relay, 60, RelayInput::Disconnect(abandoned));
        harness.reconnect(client, 0);
        harness.run_ms(100);
        harness.send(SENDER, "trip").unwrap();
        harness.run_until_outcomes();
        assert_eq!(harness.get_outcomes(SENDER), [Confirmed], "client {client}");
    }
}

#[test]
fn exactly_one_of_several_concurrent_sessions_survives() {
    for seed in 0..200 {
        let mut harness = Harness::start_with_seed(build_dual_homed_grant(), seed);
        let (mut senders, mut receivers) = (vec![SENDER], vec![RECEIVER]);
        for _ in 0..3 {
            // A pause makes one home's clock offset imprecise.
            let (relay, pause_ms) =
                (harness.rng.random_range(0..4), harness.rng.random_range(0..9));
            harness.pause_relay(relay, pause_ms);
            senders.push(harness.start_sender());
            receivers.push(harness.start_receiver());
            let delay_ms = harness.rng.random_range(0..3);
            harness.run_ms(delay_ms);
        }
        for _ in 0..seed % 4 {
            let rng = &mut harness.rng;
            let (delay_ms, index) = (rng.random_range(0..10), rng.random_range(0..20));
            harness.run_ms(delay_ms);
            match index {
                0..16 => harness.reconnect(index / 2, index % 2),
                _ => harness.restart_relay(index - 16),
            }
        }
        harness.run_ms(1_500);
        senders.retain(|&sender| harness.send(sender, "trip").is_ok());
        receivers.retain(|&receiver| is_receiving(&harness, receiver));
        let ([sender @ (2..)], [receiver @ (2..)]) = (&senders[..], &receivers[..]) else {
            panic!("seed {seed}: senders {senders:?}, receivers {receivers:?}");
        };
        harness.run_ms(100);
        assert_eq!(harness.get_payloads(*receiver), ["trip"], "seed {seed}");
        assert_eq!(harness.get_outcomes(*sender), [Confirmed], "seed {seed}");
        assert_eq!(harness.records.len(), 2, "seed {seed}: both homes hold the claim");
    }
}

#[test]
fn replaced_sessions_stay_fenced_when_they_return_to_restarted_homes() {
    for seed in 0..8 {
        let mut harness = Harness::start_with_seed(build_single_homed_grant(), seed);
        let replace_relays = |harness: &mut Harness| {
            [0, 2].into_iter().for_each(|relay| harness.restart_relay(relay));
            [SENDER, RECEIVER].into_iter().for_each(|client| harness.disconnect(client, 0));
        };
        // The successors never see the ranks of their predecessors.
        replace_relays(&mut harness);
        let (sender, receiver) = (harness.start_sender(), harness.start_receiver());
        harness.run_ms(200);
        replace_relays(&mut harness);
        harness.run_ms(200);
        [SENDER, RECEIVER].into_iter().for_each(|client| harness.reconnect(client, 0));
        harness.run_ms(200);
        assert!(harness.send(SENDER, "old").is_err() && !is_receiving(&harness, RECEIVER));
        harness.send(sender, "new").unwrap();
        harness.run_ms(100);
        assert_eq!(harness.get_payloads(receiver), ["new"], "seed {seed}");
    }
}

#[test]
fn receiver_is_fenced_by_a_successor_at_its_other_home() {
    for seed in 0..8 {
        let mut harness = Harness::start_with_seed(build_dual_homed_grant(), seed);
        harness.restart_relay(3);
        harness.disconnect(RECEIVER, 1);
        harness.run_ms(1_000);
        let successor = harness.start_receiver();
        harness.disconnect(successor, 0);
        send_trips(&mut harness, 150);
        assert!(!is_receiving(&harness, RECEIVER) && !harness.get_payloads(successor).is_empty());
        assert_eq!(count_duplicates(&harness, [RECEIVER, successor]), 0);
    }
}

#[test]
fn receiver_that_returns_to_its_other_home_takes_nothing_from_its_successor() {
    let mut harness = Harness::start(build_dual_homed_grant());
    (0..2).for_each(|home_index| harness.disconnect(RECEIVER, home_index));
    let successor = harness.start_receiver();
    harness.disconnect(successor, 0);
    send_trips(&mut harness, 120);
    harness.reconnect(RECEIVER, 0);
    send_trips(&mut harness, 30);
    assert!(!is_receiving(&harness, RECEIVER) && is_receiving(&harness, successor));
    assert!(harness.get_payloads(RECEIVER).is_empty());
}

#[test]
fn replaced_sessions_do_not_disturb_successors_that_never_met_them() {
    for seed in 0..8 {
        let mut harness = Harness::start_with_seed(build_single_homed_grant(), seed);
        harness.has_wall_clock = true;
        let replaced = [harness.start_sender(), harness.start_receiver()];
        harness.run_ms(200);
        [0, 2].into_iter().for_each(|relay| harness.restart_relay(relay));
        replaced.into_iter().for_each(|client| harness.disconnect(client, 0));
        let (sender, receiver) = (harness.start_sender(), harness.start_receiver());
        harness.run_ms(200);
        harness.send(sender, "trip").unwrap();
        harness.run_ms(1);
        [sender, receiver].into_iter().for_each(|client| harness.pause_client(client, 10));
        replaced.into_iter().for_each(|client| harness.reconnect(client, 0));
        harness.run_ms(5);
        assert!(harness.send(replaced[0], "old").is_err() && !is_receiving(&harness, replaced[1]));
        harness.run_until_outcomes();
        assert_eq!(harness.get_outcomes(sender), [Confirmed], "seed {seed}");
    }
}

#[test]
fn replaced_sender_still_gets_its_receipts() {
    let mut harness = Harness::start(build_single_homed_grant());
    harness.send(SENDER, "trip").unwrap();
    harness.clients[SENDER].core.release_flow(0, FLOW);
    harness.clients[SENDER].core.attach_flow(100_000_000, "trip".into());
    harness.run_until_outcomes();
    assert_eq!(harness.get_outcomes(SENDER), [Confirmed]);
}

#[test]
#[should_panic(expected = "known issue K2")]
fn receivers_at_homes_without_a_path_between_them_take_each_trip_once() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.set_down_links(&[(0, 1), (0, 3), (0, 4), (1, 2), (2, 3), (2, 4)]);
    harness.disconnect(RECEIVER, 1);
    let successor = harness.start_receiver();
    harness.disconnect(successor, 0);
    send_trips(&mut harness, 150);
    assert!(!harness.get_payloads(successor).is_empty());
    assert_eq!(count_duplicates(&harness, [RECEIVER, successor]), 0, "known issue K2");
}

#[test]
fn receiver_at_an_isolated_home_waits_for_the_exchange_with_the_other() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.restart_relay(3);
    harness.disconnect(RECEIVER, 1);
    harness.run_ms(2_000);
    harness.set_down_links(&[(0, 3), (1, 3), (2, 3), (3, 4)]);
    let successor = harness.start_receiver();
    harness.disconnect(successor, 0);
    harness.run_ms(50);
    harness.set_down_links(&[]);
    send_trips(&mut harness, 150);
    assert!(!is_receiving(&harness, RECEIVER) && !harness.get_payloads(successor).is_empty());
    assert_eq!(count_duplicates(&harness, [RECEIVER, successor]), 0);
}
