//! Changes of keys, schedules and topology while records flow.

use std::sync::Arc;

use flatwire_model::{AdminState, Link, Network, RelayId, Schedule};
use flatwire_proto::LinkState;

use crate::harness::{Harness, LATENCY_NS, MS, create_line, create_private_key};

fn edit_network(harness: &mut Harness, edit: impl FnOnce(&mut Network)) {
    edit(Arc::make_mut(&mut harness.network));
}

fn publish_network(harness: &mut Harness, relay: usize) {
    harness.nodes[relay].exchange.handle_network(harness.network.clone());
}

/// Connects two relays with a low cell rate, for tests that span minutes.
fn connect_slow_pair() -> Harness {
    Harness::connect_network(create_line(
        2,
        Schedule { period_us: 4_000, ..Schedule::default() },
        2_000_000,
    ))
}

#[test]
fn a_timed_rekey_loses_no_cell() {
    let mut harness = connect_slow_pair();
    harness.run_for(119_000 * MS);
    let bound_ns = harness.send_stream(&[0, 1], 0..500, 4 * MS);
    harness.assert_delivered(1, 500, bound_ns);
    for statistics in [harness.get_statistics(0, 1), harness.get_statistics(1, 0)] {
        assert_eq!((statistics.handshakes, statistics.lost_cells), (2, 0));
    }
}

#[test]
fn a_static_key_rotates_without_loss() {
    for relay in [0, 1] {
        let mut harness = connect_slow_pair();
        let private_key = create_private_key(9);
        edit_network(&mut harness, |network| {
            network.relays[relay].public_key = private_key.to_public_key()
        });
        harness.nodes[relay].exchange.add_private_key(private_key);
        publish_network(&mut harness, 0);
        harness.send_stream(&[1, 0], 0..100, 30 * MS);
        publish_network(&mut harness, 1);
        let bound_ns = harness.send_stream(&[1, 0], 100..2_200, 30 * MS);
        harness.assert_delivered(0, 2_200, bound_ns);
        assert_eq!(harness.get_statistics(0, 1).handshakes, 2);
        assert_eq!(harness.nodes[0].state_changes, []);
    }
}

/// Gives `relay` an unlisted key, and its new key in [`start_key_rollouts`].
fn load_alternate_keys(harness: &mut Harness, relay: usize) {
    for key_seed in [20 + relay, 10 + relay] {
        harness.nodes[relay].exchange.add_private_key(create_private_key(key_seed));
    }
}

/// Yields a pair for each set of rotated keys and each relay that alone has the version, with both
/// relays' versions.
fn start_key_rollouts() -> impl Iterator<Item = (Harness, [Arc<Network>; 2])> {
    let cases = [&[0][..], &[1], &[0, 1]].into_iter().flat_map(|relays| [(relays, 0), (relays, 1)]);
    cases.map(|(rotated_relays, updated_relay)| {
        let mut harness = connect_slow_pair();
        let mut versions = [harness.network.clone(), harness.network.clone()];
        for &relay in rotated_relays {
            load_alternate_keys(&mut harness, relay);
            Arc::make_mut(&mut versions[updated_relay]).relays[relay].public_key =
                create_private_key(10 + relay).to_public_key();
        }
        harness.run_for(1_000 * MS);
        harness.nodes[updated_relay].exchange.handle_network(versions[updated_relay].clone());
        (harness, versions)
    })
}

#[test]
fn a_key_rotation_loses_no_record_while_one_end_lacks_the_version() {
    for (mut harness, _) in start_key_rollouts() {
        let bound_ns = harness.send_stream(&[1, 0], 0..4_500, 30 * MS);
        harness.assert_delivered(0, 4_500, bound_ns);
        assert!(harness.nodes.iter().all(|node| node.state_changes.is_empty()));
    }
}

#[test]
fn a_restarted_relay_connects_while_one_end_lacks_a_key_rotation() {
    for (mut harness, versions) in start_key_rollouts() {
        for (relay, version) in versions.into_iter().enumerate() {
            harness.restart_relay(relay);
            load_alternate_keys(&mut harness, relay);
            harness.nodes[relay].exchange.handle_network(version);
            harness.run_for(10_000 * MS);
            harness.assert_in_service(0, 1);
        }
    }
}

#[test]
fn a_session_under_a_replaced_key_expires() {
    let mut harness = connect_slow_pair();
    edit_network(&mut harness, |network| {
        network.relays[0].public_key = create_private_key(9).to_public_key()
    });
    publish_network(&mut harness, 1);
    harness.run_for(3_500 * MS);
    harness.send_stream(&[0, 1], 0..10, 4 * MS);
    harness.assert_delivered(1, 0, 0);
    assert!(!harness.get_statistics(1, 0).state.is_in_service());
}

#[test]
fn relay_with_an_older_version_reads_a_schedule_above_its_declared_capacity() {
    let schedule = Schedule { cell_bytes: 1_400, period_us: 10_000, cells_per_slot: 1 };
    let mut harness = Harness::new(create_line(2, schedule, 2_048_000));
    harness.run_for(1_000 * MS);
    edit_network(&mut harness, |network| {
        network.links[0].capacity_bps = 100_000_000;
        network.links[0].schedules =
            [Schedule { period_us: 1_000, cells_per_slot: 8, ..schedule }; 2];
    });
    publish_network(&mut harness, 0);
    harness.run_for(1_000 * MS);
    let port = harness.get_port(1, 0);
    assert_eq!(harness.nodes[1].forwarder.count_inbound_cells_per_slot(port), 80);
    harness.assert_in_service(0, 1);
}

#[test]
fn the_ends_of_a_link_can_change_schedules_at_different_times() {
    let mut harness = Harness::connect_line(3);
    for (cell_bytes, period_us, cells_per_slot) in
        [(256, 500, 7), (1_200, 2_000, 1), (512, 1_000, 3)]
    {
        let schedule = Schedule { cell_bytes, period_us, cells_per_slot };
        edit_network(&mut harness, |network| network.links[0].schedules = [schedule; 2]);
        let mut bound_ns = harness.send_stream(&[0, 1, 2], 0..100, MS);
        for relay in [0, 1] {
            publish_network(&mut harness, relay as usize);
            bound_ns = harness.send_stream(&[0, 1, 2], 100 * (relay + 1)..100 * (relay + 2), MS);
        }
        harness.assert_delivered(2, 300, bound_ns);
        assert_eq!(
            harness.get_channel(1, 0).capture.last().unwrap().1.len(),
            usize::from(cell_bytes)
        );
    }
    assert_eq!(harness.get_statistics(1, 0).lost_cells, 0);
    assert!(harness.nodes.iter().all(|node| node.state_changes.is_empty()));
}

#[test]
fn links_are_added_and_removed_while_running() {
    let mut harness = Harness::connect_line(3);
    edit_network(&mut harness, |network| {
        network.add_link(Link::new([RelayId(0), RelayId(2)], LATENCY_NS, 100_000_000)).unwrap();
        network.relays[1].state = AdminState::Removed;
    });
    publish_network(&mut harness, 0);
    publish_network(&mut harness, 2);
    harness.run_for(100 * MS);
    let cell_count = harness.get_channel(0, 1).capture.len();
    // Relay 1 has not learned of its removal, and keeps sending.
    harness.send_stream(&[1, 2], 0..10, MS);
    let bound_ns = harness.send_stream(&[0, 2], 0..100, MS);
    harness.assert_delivered(2, 100, bound_ns);
    assert_eq!(harness.get_channel(0, 1).capture.len(), cell_count);
    assert!(harness.nodes[0].state_changes.iter().any(|change| change.1 == LinkState::Removed));
}

#[test]
fn a_link_or_relay_that_is_removed_and_listed_again_returns_to_service() {
    let set_states: [fn(&mut Network, AdminState); 2] = [
        |network, state| network.links[0].state = state,
        |network, state| network.relays[0].state = state,
    ];
    // In the second case relay 0 misses both versions.
    for (set_state, relays) in set_states.into_iter().flat_map(|set| [(set, 0..2), (set, 1..2)]) {
        let mut harness = Harness::connect_line(3);
        for state in [AdminState::Removed, AdminState::Active] {
            edit_network(&mut harness, |network| set_state(network, state));
            relays.clone().for_each(|relay| publish_network(&mut harness, relay));
            harness.run_for(3_000 * MS);
        }
        for (sender, receiver) in [(0, 1), (1, 0)] {
            assert!(harness.get_statistics(sender, receiver).state.is_in_service());
        }
        let bound_ns = harness.send_stream(&[0, 1], 0..100, MS);
        harness.assert_delivered(1, 100, bound_ns);
    }
}

#[test]
fn link_that_moves_to_another_window_loses_no_cell_and_leaves_no_gap() {
    let schedule = Schedule { cell_bytes: 192, period_us: 8_000, cells_per_slot: 1 };
    for delay_ms in (0..8).step_by(3) {
        let mut harness = Harness::new(create_line(3, schedule, 10_000_000_000));
        harness.run_for((1_000 + delay_ms) * MS);
        edit_network(&mut harness, |network| {
            network.links[0].schedules[1].cells_per_slot = 400;
            network.links[1].schedules[0].cells_per_slot = 400;
        });
        publish_network(&mut harness, 1);
        harness.run_for(40 * MS);
        let last_sends_ns = [0, 2].map(|neighbor| {
            assert_eq!(harness.get_statistics(neighbor, 1).lost_cells, 0);
            harness.assert_in_service(1, neighbor);
            let capture = &harness.get_channel(1, neighbor).capture;
            let max_gap_ns = capture.windows(2).map(|pair| pair[1].0 - pair[0].0).max().unwrap();
            assert!(max_gap_ns <= schedule.period_ns() + MS / 4, "max_gap_ns = {max_gap_ns}");
            capture.last().unwrap().0
        });
        assert!(last_sends_ns[0].abs_diff(last_sends_ns[1]) > MS, "{last_sends_ns:?}");
    }
}
