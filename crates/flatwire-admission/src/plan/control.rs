//! The control traffic that schedules must carry beside the flows.

use flatwire_model::{AdminState, Network, RelayId};
use pathfinding::directed::dijkstra::dijkstra_all;

/// Setups, link state and metrics between one relay and the leading planner, in each direction.
const RELAY_CONTROL_BYTES_PER_SECOND: f64 = 8_000.0;

/// Estimates the control traffic of each direction, in bytes a second, whichever planner leads.
pub(super) fn estimate_control_rates(network: &Network) -> Vec<f64> {
    let mut peak_rates = vec![0.0_f64; network.links.len()];
    let hosts: Vec<RelayId> = network.planners.iter().map(|planner| planner.relay).collect();
    for leader in &hosts {
        let parents = dijkstra_all(leader, |&relay| {
            (network.get_relay(relay).ports.iter())
                .filter(|&&port| network.get_link(port).state != AdminState::Removed)
                .map(|&port| (network.get_receiver(port), network.get_link(port).latency_ns + 1))
        });
        let mut rates = vec![0.0; network.links.len()];
        for mut relay in (0..network.relays.len()).map(RelayId::from_index) {
            // A follower receives a log entry for every relay's setups.
            let relay_count = if hosts.contains(&relay) { network.relays.len() } else { 1 };
            while let Some(&(parent, _)) = parents.get(&relay) {
                let direction = network.find_direction(parent, relay).expect("they are adjacent");
                let index = direction.to_link().to_index();
                rates[index] += RELAY_CONTROL_BYTES_PER_SECOND * relay_count as f64;
                peak_rates[index] = peak_rates[index].max(rates[index]);
                relay = parent;
            }
        }
    }
    peak_rates.into_iter().flat_map(|rate| [rate; 2]).collect()
}
