//! Checks that every relay has a path to every planner, any of which may lead.

use flatwire_model::{AdminState, Network, RelayId};

/// Fails with the name of the first relay that no path of links and transit relays joins to one of
/// the planners.
pub(crate) fn check_planner_paths(network: &Network) -> anyhow::Result<()> {
    for planner in network.planners.iter().filter(|planner| planner.state != AdminState::Removed) {
        let is_reached = find_reached_relays(network, planner.relay);
        let mut relays = network.relays.iter().zip(is_reached);
        if let Some((relay, _)) =
            relays.find(|(relay, is_reached)| relay.state != AdminState::Removed && !is_reached)
        {
            anyhow::bail!(
                "relay {:?} cannot reach planner {:?}: no path of links and transit relays leads to relay {:?}",
                relay.name,
                planner.name,
                network.get_relay(planner.relay).name
            );
        }
    }
    Ok(())
}

/// The result is indexed by `RelayId`.
fn find_reached_relays(network: &Network, root: RelayId) -> Vec<bool> {
    let mut is_reached = vec![false; network.relays.len()];
    let mut stack = vec![root];
    while let Some(id) = stack.pop() {
        let relay = network.get_relay(id);
        if !std::mem::replace(&mut is_reached[id.to_index()], true) && (relay.transit || id == root)
        {
            let directions = relay.ports.iter().copied();
            let directions = directions
                .filter(|&direction| network.get_link(direction).state != AdminState::Removed);
            stack.extend(directions.map(|direction| network.get_receiver(direction)));
        }
    }
    is_reached
}
