//! The control traffic that schedules must carry beside the flows.

use std::collections::BTreeMap;

use flatwire_model::{AdminState, NS_PER_S, Network, RelayId};
use pathfinding::directed::dijkstra::dijkstra_all;

use super::ForecastFlow;

/// Link state, metrics and occasional setups between one relay and the leading planner, in each direction.
const RELAY_CONTROL_BYTES_PER_SECOND: f64 = 8_000.0;
/// The setups a second of one relay that the planners can replicate, whatever the forecast.
const UNFORECAST_SETUP_RATE: f64 = 5.0;
/// What the opening and closing of one flow sends to each of its home relays, and to each follower.
const SETUP_BYTES: f64 = 500.0;

/// Returns the control traffic between each relay and the leader in its busiest second.
fn estimate_relay_rates(network: &Network, forecast: &[ForecastFlow]) -> Vec<f64> {
    let hosts = network.planners.iter().map(|planner| &planner.relay);
    let mut setup_bytes = BTreeMap::new();
    // The flows of time zero are opened without a time limit.
    for ForecastFlow { spec, open_ns, .. } in forecast.iter().filter(|flow| flow.open_ns > 0) {
        let endpoints = spec.destinations.iter().chain([&spec.source]);
        let endpoints = endpoints.filter_map(|id| network.endpoints.get(id.to_index()));
        for relay in endpoints.flat_map(|endpoint| &endpoint.home_relays).chain(hosts.clone()) {
            *setup_bytes.entry((relay.to_index(), open_ns / NS_PER_S)).or_default() += SETUP_BYTES;
        }
    }
    let mut rates = vec![RELAY_CONTROL_BYTES_PER_SECOND; network.relays.len()];
    for host in hosts {
        // A follower receives a log entry for every relay's setups.
        rates[host.to_index()] += UNFORECAST_SETUP_RATE * SETUP_BYTES * network.relays.len() as f64;
    }
    for ((index, _), bytes) in setup_bytes {
        rates[index] = rates[index].max(bytes);
    }
    rates
}

/// Estimates the control traffic of each direction, in bytes a second, whichever planner leads.
pub(super) fn estimate_control_rates(network: &Network, forecast: &[ForecastFlow]) -> Vec<f64> {
    let relay_rates = estimate_relay_rates(network, forecast);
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
            let relay_rate = relay_rates[relay.to_index()];
            while let Some(&(parent, _)) = parents.get(&relay) {
                let direction = network.find_direction(parent, relay).expect("they are adjacent");
                let index = direction.to_link().to_index();
                rates[index] += relay_rate;
                peak_rates[index] = peak_rates[index].max(rates[index]);
                relay = parent;
            }
        }
    }
    peak_rates.into_iter().flat_map(|rate| [rate; 2]).collect()
}
