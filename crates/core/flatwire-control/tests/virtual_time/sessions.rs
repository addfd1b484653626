//! Restarts, replays and key changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_control::{EdgeInput, KeyEvent};
use flatwire_model::{AdminState, Network};

use crate::grid::{Grid, create_private_key};

/// Returns a grid in which relays 0 and 5, and no other two relays, have a session.
fn create_connected_grid() -> Grid {
    let mut grid = Grid::new(2, 3, 10_000_000);
    grid.send_to_relay(0, 5, b"first");
    grid.run_for_ms(1_000);
    grid
}

/// Returns whether `receiver` holds the message key that `sender` selected last.
fn is_send_key_usable(grid: &Grid, sender: usize, receiver: usize) -> bool {
    let mut receive_keys = BTreeMap::new();
    for input in &grid.edge_inputs[receiver] {
        match input {
            EdgeInput::Key(KeyEvent::ReceiveKeyAdded { peer, key_id, key })
                if peer.to_index() == sender =>
            {
                receive_keys.insert(key_id, key)
            }
            EdgeInput::Key(KeyEvent::ReceiveKeyRemoved { peer, key_id })
                if peer.to_index() == sender =>
            {
                receive_keys.remove(key_id)
            }
            _ => None,
        };
    }
    let is_usable = grid.edge_inputs[sender].iter().rev().find_map(|input| match input {
        EdgeInput::Key(KeyEvent::SendKeySelected { peer, key_id, key })
            if peer.to_index() == receiver =>
        {
            Some(receive_keys.get(key_id) == Some(&key))
        }
        _ => None,
    });
    is_usable == Some(true)
}

fn change_network(grid: &mut Grid, apply_change: impl FnOnce(&mut Network)) {
    apply_change(Arc::make_mut(&mut grid.network));
    for relay in grid.relays.iter_mut().flatten() {
        relay.handle_network(grid.now_ns, grid.network.clone());
    }
}

#[test]
fn simultaneous_handshakes_under_loss_agree_on_keys() {
    let mut grid = Grid::new(2, 3, 10_000_000);
    grid.loss_rate = 0.05;
    for _ in 0..50 {
        for (source, destination) in [(0, 5), (5, 0)] {
            grid.start_relay(source);
            grid.send_to_relay(source, destination, b"message");
        }
        grid.run_for_ms(2_000);
        assert!(is_send_key_usable(&grid, 0, 5) && is_send_key_usable(&grid, 5, 0));
        assert_eq!([0, 5].map(|relay| grid.list_peer_messages(relay).len()), [1, 1]);
    }
}

#[test]
fn a_restarted_receiver_renews_the_session_when_a_packet_arrives() {
    let mut grid = create_connected_grid();
    grid.start_relay(5);
    assert!(!is_send_key_usable(&grid, 0, 5));
    grid.send_to_relay(0, 5, b"for the earlier boot");
    grid.run_for_ms(30);
    grid.send_to_relay(0, 5, b"second");
    grid.run_for_ms(10);
    assert!(is_send_key_usable(&grid, 0, 5));
    assert_eq!(grid.list_peer_messages(5), [b"second"]);
}

#[test]
fn replayed_and_corrupted_records_deliver_nothing_and_break_no_session() {
    let mut grid = create_connected_grid();
    let recorded = grid.delivered_packets.clone();
    for round in 0..20 {
        for mut packet in recorded.iter().filter(|packet| packet.body.len() > 20).cloned() {
            packet.body[round] ^= round as u8 % 2;
            grid.forward_packet(packet);
        }
        grid.run_for_ms(100);
        assert!(is_send_key_usable(&grid, 0, 5) && is_send_key_usable(&grid, 5, 0));
    }
    assert_eq!(grid.list_peer_messages(5), [b"first"]);
}

#[test]
fn a_key_rotation_never_leaves_the_sender_without_a_usable_key() {
    let mut grid = create_connected_grid();
    grid.get_relay(5).set_private_key(create_private_key(99));
    change_network(&mut grid, |network| {
        network.relays[5].public_key = create_private_key(99).to_public_key()
    });
    for duration_ms in [1; 100].into_iter().chain([5_000, 35_000]) {
        grid.run_for_ms(duration_ms);
        assert!(is_send_key_usable(&grid, 0, 5) && is_send_key_usable(&grid, 5, 0));
        let is_removal =
            |input| matches!(input, &EdgeInput::Key(KeyEvent::ReceiveKeyRemoved { .. }));
        assert_eq!(grid.edge_inputs[0].iter().any(is_removal), duration_ms > 1);
    }
}

#[test]
fn a_removed_relay_or_a_replaced_key_loses_its_sessions() {
    for is_removed in [true, false] {
        let mut grid = create_connected_grid();
        change_network(&mut grid, |network| match is_removed {
            true => network.relays[0].state = AdminState::Removed,
            false => network.relays[0].public_key = create_private_key(99).to_public_key(),
        });
        grid.run_for_ms(if is_removed { 0 } else { 30_000 });
        grid.send_to_relay(0, 5, b"second");
        grid.run_for_ms(3_000);
        assert!(!is_send_key_usable(&grid, 0, 5));
        assert_eq!(grid.list_peer_messages(5), [b"first"]);
    }
}

#[test]
fn repeated_handshakes_remove_no_key_whose_messages_may_be_queued() {
    let mut grid = create_connected_grid();
    let request_handshakes = |grid: &mut Grid, request_count| {
        for _ in 0..request_count {
            let now_ns = grid.now_ns;
            grid.get_relay(5).handle_missing_key(now_ns, flatwire_model::RelayId(0));
            grid.run_for_ms(100);
        }
        let is_removal = |input: &&EdgeInput| {
            matches!(input, EdgeInput::Key(KeyEvent::ReceiveKeyRemoved { .. }))
        };
        grid.edge_inputs[5].iter().filter(is_removal).count()
    };
    assert_eq!(request_handshakes(&mut grid, 40), 0);
    grid.run_for_ms(6_000);
    assert!(request_handshakes(&mut grid, 1) >= 8);
}

#[test]
fn key_rotation_keeps_a_session_while_one_end_lacks_the_version() {
    for rotated_relays in [&[0][..], &[5], &[0, 5]] {
        for mut grid in [create_connected_grid(), Grid::new(2, 3, 10_000_000)] {
            let mut network = Network::clone(&grid.network);
            for &relay in rotated_relays {
                network.relays[relay].public_key = create_private_key(90 + relay).to_public_key();
                grid.get_relay(relay)
                    .set_alternate_keys([80, 90 + relay, 81].map(create_private_key).into());
            }
            for relay in [0, 5] {
                if rotated_relays.contains(&relay) {
                    grid.get_relay(relay).set_private_key(create_private_key(90 + relay));
                }
                let now_ns = grid.now_ns;
                grid.get_relay(relay).handle_network(now_ns, Arc::new(network.clone()));
                grid.send_to_relay(0, 5, b"message");
                for _ in 0..70 {
                    grid.run_for_ms(1_000);
                    assert!(
                        is_send_key_usable(&grid, 0, 5) && is_send_key_usable(&grid, 5, 0),
                        "{rotated_relays:?}"
                    );
                }
            }
        }
    }
}

#[test]
fn end_of_the_last_session_invalidates_the_send_key() {
    let mut grid = create_connected_grid();
    change_network(&mut grid, |network| {
        network.relays[5].public_key = create_private_key(99).to_public_key()
    });
    grid.run_for_ms(30_000);
    let invalidation = KeyEvent::SendKeyInvalidated { peer: flatwire_model::RelayId(5) };
    assert!(grid.edge_inputs[0].contains(&EdgeInput::Key(invalidation)));
}

#[test]
fn second_rotation_does_not_end_the_sending_session_at_the_deadline_of_the_first() {
    let mut grid = create_connected_grid();
    for (relay, duration_ms) in [(5, 4_990), (0, 4_000)] {
        let removal = grid.edge_inputs[5].iter().rev().find_map(|input| match *input {
            EdgeInput::Key(KeyEvent::SendKeySelected { key_id, .. }) => {
                Some(KeyEvent::ReceiveKeyRemoved { peer: flatwire_model::RelayId(5), key_id })
            }
            _ => None,
        });
        let private_key = create_private_key(90 + relay);
        grid.get_relay(relay).set_private_key(private_key.clone());
        change_network(&mut grid, |network| {
            network.relays[relay].public_key = private_key.to_public_key()
        });
        grid.run_for_ms(duration_ms);
        // A message that was sealed just before this rotation may still be in flight.
        assert!(!grid.edge_inputs[0].contains(&EdgeInput::Key(removal.unwrap())), "relay {relay}");
    }
}
