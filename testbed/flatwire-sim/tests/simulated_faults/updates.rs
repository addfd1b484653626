//! Network updates under trips with a 40 ms deadline.

use std::sync::Arc;

use flatwire_crypto::PrivateKey;
use flatwire_model::{FlowState, Network, Protection, RelayId, Schedule};
use flatwire_scenario::FaultAction::SetLossRate;
use flatwire_sim::SimulationResult;

use crate::grid::{Grid, MEDIUM, MS, finish_checked};
use crate::results::{assert_no_missed_trip, get_states, list_unconfirmed_times_ms};

#[test]
fn replacing_every_key_and_schedule_costs_no_trip_even_without_protection() {
    for relay_interval_ms in [0, 7, 200] {
        let mut grid = Grid::create_ring(MEDIUM, 9.0);
        grid.add_flow("a", "d", 5);
        for (source, destination) in [("a0", "d1"), ("e1", "b0")] {
            grid.add_flow(source, destination, 5).spec.protection = Protection::None;
        }
        let mut simulation = grid.start_simulation();
        let create_key = |index: usize| PrivateKey::from_bytes([index as u8 + 1; 32]);
        let mut network = simulation.get_network().clone();
        network.version += 1;
        for (index, relay) in network.relays.iter_mut().enumerate() {
            relay.public_key = create_key(index).to_public_key();
        }
        for link in &mut network.links {
            link.schedules = [Schedule { period_us: 500, cells_per_slot: 1, ..MEDIUM }; 2];
        }
        let network = Arc::new(network);
        for index in 0..network.relays.len() {
            simulation.replay_until((500 + index as u64 * relay_interval_ms) * MS);
            simulation.update_relay(
                RelayId::from_index(index),
                network.clone(),
                Some(create_key(index)),
            );
        }
        assert_no_missed_trip(&finish_checked(simulation));
    }
}

/// Runs a flow whose egress misses a version with `change` during an outage of its links.
fn run_with_outdated_egress(change: fn(&mut Network)) -> SimulationResult {
    let mut grid = Grid::create_ring(MEDIUM, 3.0);
    grid.add_flow("d0", "f1", 20).spec.protection = Protection::None;
    let egress = grid.get_relay("f1");
    for port in grid.scenario.network.get_relay(egress).ports.clone() {
        grid.add_fault(100, SetLossRate(port, 1.0));
        grid.add_fault(600, SetLossRate(port, 0.0));
    }
    let mut simulation = grid.start_simulation();
    let mut network = simulation.get_network().clone();
    network.version += 1;
    change(&mut network);
    let network = Arc::new(network);
    for &port in &network.get_relay(egress).ports {
        simulation.update_relay(network.get_receiver(port), network.clone(), None);
    }
    simulation.finish_replay()
}

/// Returns the last state of the flow of [`run_with_outdated_egress`].
fn measure_state_at_outdated_egress(change: fn(&mut Network)) -> FlowState {
    let result = run_with_outdated_egress(change);
    let state = get_states(&result, 0, [2_900])[0];
    assert!(
        state == FlowState::Down || list_unconfirmed_times_ms(&result, 0).last() < Some(&2_000)
    );
    state
}

#[test]
fn flow_that_delivers_to_a_returned_relay_with_an_earlier_version_is_not_down() {
    assert_eq!(measure_state_at_outdated_egress(|_| ()), FlowState::Protected);
}

#[test]
fn links_of_a_returned_relay_that_lacks_a_change_of_schedules_stay_out_of_service() {
    let state = measure_state_at_outdated_egress(|network| {
        network.links.iter_mut().for_each(|link| link.schedules[0].cells_per_slot += 1)
    });
    assert_eq!(state, FlowState::Down);
}

#[test]
fn flow_is_not_down_at_a_returned_relay_that_lacks_only_an_added_endpoint() {
    let result = run_with_outdated_egress(|network| {
        network.add_endpoint("added", &[RelayId(0)]).unwrap();
    });
    assert!(list_unconfirmed_times_ms(&result, 0).last() < Some(&2_000));
    assert_eq!(get_states(&result, 0, [2_900]), [FlowState::Protected]);
}

#[test]
fn flow_is_not_down_at_a_returned_relay_that_lacks_only_a_change_of_other_links() {
    let state = measure_state_at_outdated_egress(|network| {
        let egress = network.find_relay("f1").unwrap();
        let others = network.links.iter_mut().filter(|link| !link.relays.contains(&egress));
        others.for_each(|link| link.capacity_bps += 1);
    });
    assert_eq!(state, FlowState::Protected);
}
