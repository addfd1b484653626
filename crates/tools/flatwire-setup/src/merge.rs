//! Derives the next network version from an inventory, with stable identifiers.
//!
//! Elements are matched by name, so rows may be sorted, inserted and deleted. An element whose row
//! is gone stays as `Removed`, and gets its identifier back if the row returns.

use std::collections::HashMap;
use std::fmt::Debug;

use flatwire_model::{
    AdminState, DirectedLinkId, Link, Network, NetworkError, Planner, Relay, RelayId,
};

use crate::services::sort_rows;

/// Returns `previous` with the content of `inventory` and `planners`. The version is unchanged.
pub(crate) fn merge_network(
    previous: &Network,
    inventory: &Network,
    planners: &[Planner],
) -> Result<Network, NetworkError> {
    let mut network = previous.clone();
    network.policy = inventory.policy.clone();
    keep_order(&mut network.policy.rules, &previous.policy.rules);
    keep_order(&mut network.policy.credentials, &previous.policy.credentials);
    // Once a version has a list, the outdated accounts of a `relay.toml` must not return.
    if let Some(accounts) = &inventory.unix_accounts {
        let previous_accounts = previous.unix_accounts.as_deref().unwrap_or_default();
        keep_order(network.unix_accounts.insert(accounts.clone()), previous_accounts);
    }
    network.services = inventory.services.clone();
    keep_order(&mut network.services, &previous.services);
    sort_rows(&mut network.services, &previous.services);
    mark_all_removed(&mut network);
    let relay_ids = merge_relays(&mut network, inventory)?;
    let translate_id = |relay: RelayId| relay_ids[relay.to_index()];
    for link in &inventory.links {
        merge_link(&mut network, Link { relays: link.relays.map(translate_id), ..link.clone() })?;
    }
    for endpoint in &inventory.endpoints {
        let home_relays: Vec<_> = endpoint.home_relays.iter().copied().map(translate_id).collect();
        let id = network
            .find_endpoint(&endpoint.name)
            .map_or_else(|| network.add_endpoint(&endpoint.name, &home_relays), Ok)?;
        network.endpoints[id.to_index()] =
            flatwire_model::Endpoint { home_relays, ..endpoint.clone() };
    }
    for planner in planners {
        let relay = translate_id(planner.relay);
        let id = network
            .find_planner(&planner.name)
            .map_or_else(|| network.add_planner(&planner.name, relay), Ok)?;
        network.planners[id.to_index()] = Planner { relay, ..planner.clone() };
    }
    Ok(network)
}

/// Gives `rows` the order of `previous`. New rows follow the others.
fn keep_order<T: Debug>(rows: &mut [T], previous: &[T]) {
    let format_key = |row: &T| format!("{row:?}");
    let indices: HashMap<String, usize> = previous.iter().map(format_key).zip(0..).collect();
    rows.sort_by_cached_key(|row| indices.get(&format_key(row)).copied().unwrap_or(usize::MAX));
}

/// Finds in `target`, removed links included, what is `direction` in `source`.
pub(crate) fn find_same_direction(
    target: &Network,
    source: &Network,
    direction: DirectedLinkId,
) -> Option<DirectedLinkId> {
    let translate_id = |relay| target.find_relay(&source.get_relay(relay).name);
    find_port_direction(
        target,
        [
            translate_id(source.get_sender(direction))?,
            translate_id(source.get_receiver(direction))?,
        ],
    )
}

fn find_port_direction(
    network: &Network,
    [sender, receiver]: [RelayId; 2],
) -> Option<DirectedLinkId> {
    network
        .get_relay(sender)
        .ports
        .iter()
        .copied()
        .rfind(|&port| network.get_receiver(port) == receiver)
}

fn mark_all_removed(network: &mut Network) {
    let states = network
        .relays
        .iter_mut()
        .map(|relay| &mut relay.state)
        .chain(network.links.iter_mut().map(|link| &mut link.state))
        .chain(network.endpoints.iter_mut().map(|endpoint| &mut endpoint.state))
        .chain(network.planners.iter_mut().map(|planner| &mut planner.state));
    states.for_each(|state| *state = AdminState::Removed);
}

/// Merges sites and relays. Returns the identifier in `network` of each relay of `inventory`.
fn merge_relays(network: &mut Network, inventory: &Network) -> Result<Vec<RelayId>, NetworkError> {
    let mut site_ids = Vec::new();
    for site in &inventory.sites {
        let id =
            network.find_site(&site.name).map_or_else(|| network.add_site(site.clone()), Ok)?;
        network.sites[id.to_index()] = site.clone();
        site_ids.push(id);
    }
    let merge_relay = |relay: &Relay| {
        let site = site_ids[relay.site.to_index()];
        let id = network
            .find_relay(&relay.name)
            .map_or_else(|| network.add_relay(&relay.name, site), Ok)?;
        let entry = &mut network.relays[id.to_index()];
        *entry = Relay { site, ports: entry.ports.clone(), ..relay.clone() };
        Ok(id)
    };
    inventory.relays.iter().map(merge_relay).collect()
}

fn merge_link(network: &mut Network, mut link: Link) -> Result<(), NetworkError> {
    let Some(direction) = find_port_direction(network, link.relays) else {
        return network.add_link(link).map(drop);
    };
    if direction.to_side() == 1 {
        link.relays.reverse();
        link.schedules.reverse();
        link.addresses.iter_mut().for_each(|addresses| addresses.reverse());
    }
    network.links[direction.to_link().to_index()] = link;
    Ok(())
}
