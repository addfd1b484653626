//! What differs between two network versions, in a form for an operator.

use std::collections::BTreeMap;

use flatwire_model::{AdminState, CircuitEntry, Link, Network};

/// Most services that are named for each kind of change. The others are counted.
const MAX_NAMED_SERVICE_COUNT: usize = 20;

/// Describes each element that `next` adds or changes.
pub fn describe_changes(current: &Network, next: &Network) -> Vec<String> {
    let format_link = |link: &Link| link.relays.map(|relay| &*next.get_relay(relay).name).join(">");
    let settings = [
        ("policy", current.policy != next.policy),
        ("Unix accounts", current.unix_accounts != next.unix_accounts),
        ("cluster version", current.cluster_version != next.cluster_version),
        ("authority keys", current.authority_keys != next.authority_keys),
    ];
    let unkeyed_links = current.links.iter().zip(&next.links);
    let unkeyed_links = unkeyed_links
        .filter(|(old, new)| old.pre_shared_key.is_some() && new.pre_shared_key.is_none());
    compare_elements("relay", &current.relays, &next.relays, |relay| {
        (relay.name.clone(), relay.state)
    })
    .chain(compare_elements("link", &current.links, &next.links, |link| {
        (format_link(link), link.state)
    }))
    .chain(
        unkeyed_links
            .map(|(_, link)| format!("remove the pre-shared key of link {}", format_link(link))),
    )
    .chain(compare_elements("planner", &current.planners, &next.planners, |planner| {
        (planner.name.clone(), planner.state)
    }))
    .chain(compare_elements("endpoint", &current.endpoints, &next.endpoints, |endpoint| {
        (endpoint.name.clone(), endpoint.state)
    }))
    .chain(compare_circuits(current, next))
    .chain(compare_services(current, next))
    .chain(
        settings
            .iter()
            .filter(|(_, is_changed)| *is_changed)
            .map(|(name, _)| format!("change {name}")),
    )
    .collect()
}

fn compare_circuits(current: &Network, next: &Network) -> Vec<String> {
    let format_circuit = |network: &Network, entry: &CircuitEntry| {
        format!("{}/{}", network.get_endpoint(entry.source).name, entry.to_circuit().name)
    };
    let entries = current.circuits.get_entries().iter();
    let removed = entries.filter(|entry| next.circuits.find_entry(entry.flow).is_none());
    let mut removed =
        BTreeMap::from_iter(removed.map(|entry| (format_circuit(current, entry), entry)));
    let mut changes = Vec::new();
    for entry in next.circuits.iter_changed_entries(&current.circuits) {
        let name = format_circuit(next, entry);
        changes.push(match (current.circuits.find_entry(entry.flow), removed.remove(&name)) {
            (Some(_), _) => format!("reroute circuit {name}"),
            (None, None) => format!("add circuit {name}"),
            (None, Some(old)) if entry.to_circuit().spec.covers(&old.to_circuit().spec) => {
                format!("replace circuit {name}")
            }
            (None, Some(_)) => {
                format!("replace circuit {name}, which ends a sender of its old specification")
            }
        });
    }
    changes.extend(removed.keys().map(|name| format!("remove circuit {name}")));
    changes
}

fn compare_elements<T: PartialEq>(
    kind: &str,
    current: &[T],
    next: &[T],
    get_name_and_state: impl Fn(&T) -> (String, AdminState),
) -> impl Iterator<Item = String> {
    let changed =
        next.iter().enumerate().filter(|&(index, element)| current.get(index) != Some(element));
    changed.map(move |(index, element)| {
        let (name, state) = get_name_and_state(element);
        let verb = match (current.get(index).map(|old| get_name_and_state(old).1), state) {
            (None, _) => "add",
            (Some(old_state), _) if old_state == state => "change",
            (_, AdminState::Active) => "activate",
            (_, AdminState::Draining) => "drain",
            (_, AdminState::Removed) => "remove",
        };
        format!("{verb} {kind} {name}")
    })
}

fn compare_services(current: &Network, next: &Network) -> Vec<String> {
    let mut removed =
        BTreeMap::from_iter(current.services.iter().map(|service| (&service.name, service)));
    let (mut added, mut changed) = (Vec::new(), Vec::new());
    for service in &next.services {
        match removed.remove(&service.name) {
            None => added.push(&service.name),
            Some(previous) => changed.extend((previous != service).then_some(&service.name)),
        }
    }
    let mut changes = Vec::new();
    for (verb, names) in
        [("add", added), ("change", changed), ("remove", removed.into_keys().collect())]
    {
        let (named, others) = names.split_at(names.len().min(MAX_NAMED_SERVICE_COUNT));
        changes.extend(named.iter().map(|name| format!("{verb} service {name}")));
        changes
            .extend((!others.is_empty()).then(|| format!("{verb} {} more services", others.len())));
    }
    changes
}
