//! All homes agree on one order of an endpoint's senders, and of its receivers.

use std::collections::BTreeSet;

use flatwire_control::{EdgeInput, KeyEvent};
use flatwire_edge::ConnectionId;
use flatwire_flow::EndpointEvent;
use flatwire_flow::Outcome::{Confirmed, NotDelivered, Unconfirmed};
use flatwire_flow::api::{Message, RelayEvent};
use flatwire_model::{FlowState, NS_PER_S, RelayId};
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

/// Leaves [`RECEIVER`] at relay 2, and returns a new receiver at relay 3.
fn start_rival_receiver(harness: &mut Harness) -> usize {
    harness.disconnect(RECEIVER, 1);
    let successor = harness.start_receiver();
    harness.disconnect(successor, 0);
    successor
}

#[test]
fn receivers_at_homes_without_a_path_between_them_take_each_trip_once() {
    // Without a wall clock, either receiver may have the higher rank.
    for seed in 0..8 {
        let mut harness = Harness::start_with_seed(build_dual_homed_grant(), seed);
        harness.has_wall_clock = seed % 2 == 0;
        harness.set_down_links(&PARTITION_LINKS);
        let successor = start_rival_receiver(&mut harness);
        send_trips(&mut harness, 900);
        harness.run_until_outcomes();
        assert!(!harness.has_wall_clock || !harness.get_payloads(successor).is_empty());
        assert_eq!(count_duplicates(&harness, [RECEIVER, successor]), 0, "seed {seed}");
        let outcomes = harness.get_outcomes(SENDER);
        let taken_count = [RECEIVER, successor].map(|index| harness.get_payloads(index).len());
        let confirmed_count = outcomes.iter().filter(|&&outcome| outcome == Confirmed).count();
        assert_eq!(confirmed_count, taken_count.iter().sum(), "seed {seed}");
        assert_eq!(outcomes[90..], [Confirmed; 810], "seed {seed}");
        assert_eq!(harness.get_states(SENDER), [FlowState::Degraded], "seed {seed}");
    }
}

#[test]
fn trips_return_to_the_other_receiver_when_the_named_one_stalls() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.has_wall_clock = true;
    harness.set_down_links(&PARTITION_LINKS);
    let successor = start_rival_receiver(&mut harness);
    send_trips(&mut harness, 150);
    harness.pause_client(successor, 2_000);
    send_trips(&mut harness, 300);
    harness.run_until_outcomes();
    assert_eq!(count_duplicates(&harness, [RECEIVER, successor]), 0);
    assert_eq!(harness.get_outcomes(SENDER)[280..], [Confirmed; 170]);
}

#[test]
fn route_that_returns_during_a_partition_duplicates_no_trip() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.set_down_links(&[&PARTITION_LINKS[..], &[(1, 3), (3, 4)]].concat());
    let successor = start_rival_receiver(&mut harness);
    harness.run_ms(1_500);
    harness.set_down_links(&PARTITION_LINKS);
    send_trips(&mut harness, 50);
    assert_eq!(count_duplicates(&harness, [RECEIVER, successor]), 0);
    harness.run_until_outcomes();
    assert_eq!(harness.get_outcomes(SENDER), [Confirmed; 50]);
}

#[test]
fn no_loss_or_delay_of_control_messages_duplicates_a_trip_or_falsifies_its_outcome() {
    let mut taken_count = 0;
    for seed in 0..40 {
        let mut harness = Harness::start_with_seed(build_dual_homed_grant(), seed);
        harness.copy_condition = Condition { delay_ms: 2, jitter_ms: 4, ..Condition::default() };
        let mut trip_count = 0;
        for _ in 0..25 {
            let rng = &mut harness.rng;
            let (receiver, home_index) =
                (rng.random_range(1..harness.clients.len()), rng.random_range(0..2));
            match rng.random_range(0..7) {
                0 | 1 => {
                    for delay_ms in harness.peer_delays_ms.as_flattened_mut() {
                        *delay_ms =
                            [None, None, Some(5), Some(5), Some(1_200)][rng.random_range(0..5)];
                    }
                }
                2 => harness.set_down_links(&PARTITION_LINKS[..6 * home_index]),
                3 => harness.reconnect(receiver, home_index),
                4 => harness.disconnect(receiver, home_index),
                action => {
                    if action == 5 {
                        harness.restart_relay(2 + home_index);
                    }
                    (1..harness.clients.len())
                        .for_each(|client| harness.disconnect(client, home_index));
                    let successor = harness.start_receiver();
                    harness.disconnect(successor, 1 - home_index);
                }
            }
            for _ in 0..[1, 5, 150][harness.rng.random_range(0..3)] {
                harness.send(SENDER, trip_count.to_string()).unwrap();
                harness.run_ms(10);
                trip_count += 1;
            }
        }
        harness.run_until_outcomes();
        let mut take_counts = vec![0; trip_count];
        for payload in (1..harness.clients.len()).flat_map(|client| harness.get_payloads(client)) {
            take_counts[str::from_utf8(&payload).unwrap().parse::<usize>().unwrap()] += 1;
            taken_count += 1;
        }
        assert!(take_counts.iter().all(|&count| count <= 1), "seed {seed}");
        let deliveries = harness.clients.iter().flat_map(|client| &client.deliveries);
        let sequences = BTreeSet::from_iter(deliveries.map(|(_, delivery)| delivery.sequence));
        for event in harness.iter_events(SENDER) {
            if let EndpointEvent::Outcome {
                sequence,
                outcome: outcome @ (Confirmed | NotDelivered),
                ..
            } = event
            {
                assert_eq!(sequences.contains(sequence), *outcome == Confirmed, "seed {seed}");
            }
        }
    }
    assert!(taken_count > 20_000, "taken_count = {taken_count}");
}

#[test]
fn receiver_that_starts_at_both_homes_needs_no_exchange_between_them() {
    let mut harness = Harness::start(build_dual_homed_grant());
    (harness.peer_delays_ms[2][3], harness.peer_delays_ms[3][2]) = (None, None);
    let successor = harness.start_receiver();
    while !harness.iter_events(successor).any(|event| *event == EndpointEvent::Ready) {
        harness.run_ms(1);
    }
    send_trips(&mut harness, 10);
    assert_eq!(harness.get_payloads(successor).len(), 10);
}

/// Restarts the ingresses of a receiver that never met its failed home, and returns whether it gets their first trip.
fn delivers_after_ingress_restart(has_link_state: bool) -> bool {
    let down_links = [(0, 3), (1, 3), (2, 3), (3, 4)];
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.crash_relay(3);
    harness.set_down_links(&down_links);
    let successor = harness.start_receiver();
    harness.run_ms(1_000);
    harness.peer_delays_ms[2] = [None; RELAY_COUNT];
    (0..2).for_each(|relay| harness.restart_relay(relay));
    // The flow is installed before the link state arrives.
    harness.run_ms(20);
    harness.set_down_links(if has_link_state { &down_links } else { &[] });
    harness.run_ms(100);
    send_trips(&mut harness, 1);
    harness.get_payloads(successor).len() == 1
}

#[test]
fn receiver_that_never_met_its_failed_home_gets_the_first_trip_of_a_restarted_ingress() {
    assert!(delivers_after_ingress_restart(true));
}

#[test]
fn restarted_ingress_delivers_before_it_learns_of_the_failed_home() {
    assert!(delivers_after_ingress_restart(false));
}

#[test]
fn restarted_egress_delivers_before_its_route_is_in_service_while_the_other_home_is_down() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.crash_relay(3);
    harness.set_down_links(&[(0, 3), (1, 3), (2, 3), (3, 4)]);
    harness.run_ms(1_000);
    harness.restart_relay(2);
    harness.run_ms(60);
    harness.broadcast_control(EdgeInput::StartingRelays([RelayId(2)].into()));
    send_trips(&mut harness, 10);
    assert_eq!(harness.get_payloads(RECEIVER).len(), 10);
}

#[test]
fn home_without_a_key_for_one_egress_leaves_the_other_home_its_route() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.relays[3].resume_ns = u64::MAX;
    harness.restart_relay(0);
    harness.relays[3].resume_ns = 0;
    harness.run_ms(200);
    harness.conditions[0][2].loss_percent = 100;
    send_trips(&mut harness, 10);
    assert_eq!(harness.get_payloads(RECEIVER).len(), 10);
}

#[test]
fn sole_ingress_between_two_receivers_reports_only_the_named_one() {
    let routes = vec![build_route(&[&[0, 2]]), build_route(&[&[0, 3]])];
    let mut harness = Harness::start(build_grant("source", vec![("dual_sink", routes)]));
    harness.has_wall_clock = true;
    let mut network = build_network();
    network.relays[0].transit = false;
    for relay in &mut harness.relays {
        relay.edge.handle_network(harness.now_ns + relay.offset_ns, network.clone().into());
    }
    harness.set_down_links(&[(1, 2), (2, 3), (2, 4)]);
    let successor = start_rival_receiver(&mut harness);
    send_trips(&mut harness, 150);
    // The first receiver then fails the gap of the trips that its successor has taken.
    harness.crash_client(successor);
    send_trips(&mut harness, 50);
    harness.run_until_outcomes();
    assert_eq!(count_duplicates(&harness, [RECEIVER, successor]), 0);
    let outcomes = harness.get_outcomes(SENDER);
    assert_eq!([&outcomes[100..150], &outcomes[175..]].concat(), [Confirmed; 75]);
}

#[test]
fn one_receiver_at_homes_without_a_path_between_them_keeps_both_routes() {
    for (ingress, egress) in [(0, 2), (1, 3)] {
        let mut harness = Harness::start(build_dual_homed_grant());
        harness.set_down_links(&PARTITION_LINKS);
        harness.run_ms(1_000);
        harness.conditions[ingress][egress].loss_percent = 100;
        send_trips(&mut harness, 10);
        harness.run_until_outcomes();
        assert_eq!(harness.get_outcomes(SENDER), [Confirmed; 10]);
        assert_eq!(harness.get_states(SENDER), []);
    }
}

#[test]
fn advertisement_that_is_never_withdrawn_expires() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.set_down_links(&PARTITION_LINKS);
    let successor = start_rival_receiver(&mut harness);
    harness.run_ms(1_000);
    harness.crash_client(successor);
    harness.restart_relay(3);
    harness.run_ms(8_000);
    assert_eq!(harness.get_states(SENDER), [FlowState::Degraded, FlowState::Protected]);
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

#[test]
fn receiver_that_returns_to_a_home_without_its_record_takes_nothing_from_its_successor() {
    for restarts_after_successor in [false, true] {
        let mut harness = Harness::start(build_dual_homed_grant());
        harness.restart_relay(2);
        (0..2).for_each(|home_index| harness.disconnect(RECEIVER, home_index));
        let successor = start_rival_receiver(&mut harness);
        harness.run_ms(2_000);
        if restarts_after_successor {
            harness.restart_relay(2);
            [RECEIVER, successor].into_iter().for_each(|client| harness.disconnect(client, 0));
            harness.broadcast_control(EdgeInput::StartingRelays([RelayId(2)].into()));
            harness.broadcast_control(EdgeInput::StartingRelays([].into()));
            harness.run_ms(2_000);
        }
        harness.reconnect(RECEIVER, 0);
        harness.run_ms(1);
        send_trips(&mut harness, 30);
        assert!(harness.get_payloads(RECEIVER).is_empty(), "{restarts_after_successor}");
        assert!(!is_receiving(&harness, RECEIVER) && is_receiving(&harness, successor));
    }
}

#[test]
fn sender_is_fenced_by_a_successor_at_its_other_home() {
    for seed in 0..16 {
        let mut harness = Harness::start_with_seed(build_dual_homed_grant(), seed);
        let (is_partitioned, returns_later) = (seed & 1 == 1, seed & 2 == 2);
        harness.set_down_links(if is_partitioned { &PARTITION_LINKS } else { &[] });
        harness.disconnect(SENDER, 1);
        if returns_later {
            harness.restart_relay(0);
            harness.disconnect(SENDER, 0);
        }
        let successor = harness.start_sender();
        harness.disconnect(successor, 0);
        harness.run_ms(200);
        harness.set_down_links(&[]);
        if returns_later {
            harness.reconnect(SENDER, 0);
        }
        harness.run_ms(200);
        assert!(harness.send(SENDER, "old").is_err(), "seed {seed}");
        harness.send(successor, "new").unwrap();
        harness.run_until_outcomes();
        assert_eq!(harness.get_outcomes(successor), [Confirmed], "seed {seed}");
    }
}

#[test]
fn restart_of_a_home_removes_its_advertisements() {
    let peer = RelayId(3);
    for notice in [
        EdgeInput::StartingRelays([peer].into()),
        EdgeInput::Key(KeyEvent::SendKeyInvalidated { peer }),
    ] {
        let mut harness = Harness::start(build_dual_homed_grant());
        harness.has_wall_clock = true;
        harness.set_down_links(&PARTITION_LINKS);
        let successor = start_rival_receiver(&mut harness);
        harness.run_ms(1_000);
        harness.crash_client(successor);
        harness.crash_relay(3);
        harness.broadcast_control(notice);
        harness.restart_relay(3);
        harness.disconnect(RECEIVER, 1);
        harness.broadcast_control(EdgeInput::StartingRelays([].into()));
        send_trips(&mut harness, 20);
        harness.run_until_outcomes();
        assert_eq!(harness.get_outcomes(SENDER), [Confirmed; 20]);
    }
}

#[test]
fn claim_that_its_report_has_overtaken_takes_effect_on_an_older_connection() {
    let mut harness = Harness::start(build_dual_homed_grant());
    let predecessor = harness.start_sender();
    harness.run_ms(200);
    harness.crash_client(predecessor);
    harness.clients[SENDER].unread_home_index = Some(0);
    harness.run_ms(1_500);
    let client = &mut harness.clients[SENDER];
    client.core.attach_flow(harness.now_ns - client.start_ns, "trip".into());
    // Each call advances one tick, and the claim follows the reply to the attach.
    (0..5).for_each(|_| harness.delay_requests(0, 20));
    harness.run_ms(200);
    harness.clients[SENDER].unread_home_index = None;
    harness.run_ms(200);
    harness.crash_relay(1);
    harness.send(SENDER, "trip").unwrap();
    harness.run_until_outcomes();
    assert_eq!(harness.get_outcomes(SENDER), [Confirmed]);
}

#[test]
fn sender_whose_home_falls_silent_at_its_claim_fences_the_sender_there() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.has_wall_clock = true;
    harness.disconnect(SENDER, 1);
    let successor = harness.start_client(harness.grant.spec.source, false);
    harness.run_ms(100);
    let client = &mut harness.clients[successor];
    client.core.attach_flow(harness.now_ns - client.start_ns, "trip".into());
    harness.pause_relay(0, 1);
    harness.run_ms(1);
    harness.delay_requests(0, 60_000);
    harness.clients[successor].unread_home_index = Some(0);
    harness.run_ms(3_000);
    harness.send(successor, "new").unwrap();
    assert!(harness.send(SENDER, "old").is_err());
}

#[test]
fn open_completes_only_after_the_fence_and_the_last_trip_at_a_home_that_falls_silent() {
    for seed in 0..8 {
        let mut harness = Harness::start_with_seed(build_dual_homed_grant(), seed);
        // Without a wall clock, the predecessor may have the higher rank.
        harness.has_wall_clock = seed % 2 == 0;
        (harness.peer_delays_ms[0][1], harness.peer_delays_ms[1][0]) = (Some(1), Some(150));
        harness.conditions[0][2].delay_ms = 30;
        harness.disconnect(SENDER, 1);
        let successor = harness.start_client(harness.grant.spec.source, false);
        harness.run_ms(100);
        let client = &mut harness.clients[successor];
        client.core.attach_flow(harness.now_ns - client.start_ns, "trip".into());
        harness.pause_relay(0, 1);
        harness.run_ms(1);
        harness.delay_requests(0, 60_000);
        harness.clients[successor].unread_home_index = Some(0);
        let is_open = (0..200).any(|_| {
            _ = harness.send(SENDER, "old");
            harness.run_ms(10);
            harness.send(successor, "new").is_ok()
        });
        assert!(is_open && harness.send(SENDER, "old").is_err(), "seed {seed}");
        harness.run_until_outcomes();
        assert_eq!(harness.get_outcomes(successor), [Confirmed], "seed {seed}");
        assert_eq!(harness.get_payloads(RECEIVER).last().unwrap(), "new", "seed {seed}");
    }
}

#[test]
fn claim_report_is_repeated_until_the_other_home_acknowledges_it() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.has_wall_clock = true;
    harness.disconnect(SENDER, 1);
    harness.peer_delays_ms[1][0] = None;
    let successor = harness.start_sender();
    harness.disconnect(successor, 0);
    harness.run_ms(2_500);
    harness.send(SENDER, "old").unwrap();
    harness.peer_delays_ms[1][0] = Some(5);
    harness.run_ms(1_500);
    assert!(harness.send(SENDER, "old").is_err() && harness.send(successor, "new").is_ok());
    // Cluster version 3 stops the timer of the homes' comparison, which would hide that of a repetition.
    let mut network = build_network();
    network.cluster_version = flatwire_model::ClusterVersion::V3;
    for relay in &mut harness.relays {
        relay.edge.handle_network(harness.now_ns + relay.offset_ns, network.clone().into());
    }
    harness.run_ms(3_000);
    assert_eq!(harness.relays[1].edge.poll_work_timeout(), None);
}

/// Starts a receiver that sends no `ConfirmSubscription`, and waits until it reports ready.
fn start_unconfirming_receiver(harness: &mut Harness) -> usize {
    (harness.has_confirming_receivers, harness.has_wall_clock) = (false, true);
    let receiver = harness.start_receiver();
    while !harness.iter_events(receiver).any(|event| *event == EndpointEvent::Ready) {
        harness.run_ms(1);
    }
    receiver
}

#[test]
fn ingress_reports_the_flow_to_an_unconfirmed_receiver_degraded() {
    let mut harness = Harness::start(build_dual_homed_grant());
    // The sender learns of one receiver only, so the state is that of its homes.
    harness.peer_delays_ms[3] = [None; RELAY_COUNT];
    start_unconfirming_receiver(&mut harness);
    harness.run_ms(1_000);
    assert_eq!(harness.get_states(SENDER), [FlowState::Degraded]);
}

#[test]
fn flow_to_an_unconfirmed_receiver_that_starts_in_a_partition_is_degraded() {
    let mut harness = Harness::start(build_dual_homed_grant());
    harness.set_down_links(&PARTITION_LINKS);
    start_unconfirming_receiver(&mut harness);
    harness.run_ms(1_000);
    assert_eq!(harness.get_states(SENDER), [FlowState::Degraded]);
}

#[test]
fn receiver_that_returns_to_a_restarted_home_takes_no_late_copy_of_its_rivals_message() {
    // The clock of the restarted relay is ahead of its earlier one for some seeds.
    for seed in 0..6 {
        let routes = vec![build_route(&[&[0, 3]]), build_route(&[&[1, 3]])];
        let mut grant = build_grant("dual_source", vec![("dual_sink", routes)]);
        grant.bound_ns = 3 * NS_PER_S;
        let mut harness = Harness::start_with_seed(grant, seed);
        harness.has_wall_clock = true;
        (harness.peer_delays_ms[2][3], harness.peer_delays_ms[3][2]) = (None, None);
        let rival = start_rival_receiver(&mut harness);
        harness.run_ms(3_000);
        harness.send(SENDER, "trip").unwrap();
        harness.delay_requests(0, 300);
        harness.run_ms(100);
        assert_eq!(harness.get_payloads(rival), ["trip"]);
        harness.crash_client(rival);
        // The first receiver reconnects, and keeps its lease at relay 2 throughout.
        harness.restart_relay(3);
        harness.disconnect(RECEIVER, 1);
        harness.run_ms(50);
        harness.reconnect(RECEIVER, 1);
        harness.run_ms(3_000);
        assert_eq!(harness.records.len(), 2);
        assert_eq!(count_duplicates(&harness, [RECEIVER, rival]), 0, "seed {seed}");
    }
}

#[test]
fn receiver_that_reaches_its_rivals_home_fails_no_message_that_the_rival_took() {
    let mut harness = Harness::start(build_dual_homed_grant());
    // The sender hears of neither receiver, so its message goes to the confirmed one.
    (harness.peer_delays_ms[2], harness.peer_delays_ms[3]) = Default::default();
    harness.has_wall_clock = true;
    let successor = start_rival_receiver(&mut harness);
    harness.run_ms(2_000);
    let origin_ns = harness.now_ns + harness.relays[3].offset_ns;
    let sequence = harness.send(SENDER, "trip").unwrap();
    harness.run_ms(BOUND_MS + 10);
    assert_eq!(harness.get_payloads(RECEIVER), ["trip"]);
    // The successor fails the message, as it would after a gap.
    [2, 3].into_iter().for_each(|egress| harness.peer_delays_ms[egress][..2].fill(Some(5)));
    let expired = Message { flow: FLOW, sequence, origin_ns, ..Default::default() };
    let Client { core, start_ns, .. } = &mut harness.clients[successor];
    core.handle_relay_event(harness.now_ns - *start_ns, 1, RelayEvent::Deliver(expired));
    harness.run_ms(20);
    harness.reconnect(successor, 0);
    harness.run_until_outcomes();
    assert_eq!(harness.get_outcomes(SENDER), [Unconfirmed]);
}
