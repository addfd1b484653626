//! Network updates under trips with a 40 ms deadline.

use std::sync::Arc;

use flatwire_crypto::PrivateKey;
use flatwire_model::{Protection, RelayId, Schedule};

use crate::grid::{Grid, MEDIUM, MS, finish_checked};
use crate::results::assert_no_missed_trip;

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
            simulation.update_relay(RelayId::from_index(index), network.clone(), create_key(index));
        }
        assert_no_missed_trip(&finish_checked(simulation));
    }
}
