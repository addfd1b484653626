//! What differs between two network versions, in a form for an operator.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_client::FlowInfo;
use flatwire_edge::describe_grant;
use flatwire_model::{AdminState, CircuitEntry, Link, LinkId, Network, RelayId};

/// Describes each element that `next` adds or changes.
pub(crate) fn describe_changes(current: &Network, next: &Network) -> Vec<String> {
    let format_link = |link: &Link| link.relays.map(|relay| &*next.get_relay(relay).name).join(">");
    let settings = [
        ("policy", current.policy != next.policy),
        ("Unix accounts", current.unix_accounts != next.unix_accounts),
        ("services", current.services != next.services),
        ("cluster version", current.cluster_version != next.cluster_version),
        ("authority keys", current.authority_keys != next.authority_keys),
    ];
    compare_elements("relay", &current.relays, &next.relays, |relay| {
        (relay.name.clone(), relay.state)
    })
    .chain(compare_elements("link", &current.links, &next.links, |link| {
        (format_link(link), link.state)
    }))
    .chain(compare_elements("planner", &current.planners, &next.planners, |planner| {
        (planner.name.clone(), planner.state)
    }))
    .chain(compare_elements("endpoint", &current.endpoints, &next.endpoints, |endpoint| {
        (endpoint.name.clone(), endpoint.state)
    }))
    .chain(compare_circuits(current, next))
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

/// Describes the circuits of `next` that take their names from whichever flows have them now.
pub(crate) fn list_new_circuits(current: &Network, next: &Network) -> Vec<FlowInfo> {
    let entries = next.circuits.get_entries().iter();
    let added = entries.filter(|entry| current.circuits.find_entry(entry.flow).is_none());
    let grants = added.map(|entry| entry.to_circuit().into_grant(entry.flow));
    grants.map(|grant| describe_grant(next, &grant, |_| true)).collect()
}

/// Names the `open_flows` that one of `circuits` replaces, and does not cover.
pub(crate) fn list_uncovered_flows(circuits: &[FlowInfo], open_flows: &[FlowInfo]) -> Vec<String> {
    let format_name = |flow: &FlowInfo| format!("{}/{}", flow.spec.source, flow.name);
    let circuits = BTreeMap::from_iter(circuits.iter().map(|info| (format_name(info), info)));
    let is_uncovered = |flow: &&FlowInfo| {
        circuits.get(&format_name(flow)).is_some_and(|circuit| !circuit.covers(flow))
    };
    open_flows.iter().filter(is_uncovered).map(format_name).collect()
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

/// Names the endpoints that have no home relay in the grid's largest connected part once all
/// draining relays and links are switched off. It omits those that `down_links` alone cut off.
/// A part with a planner takes precedence.
pub(crate) fn list_cut_off_endpoints<'a>(
    network: &'a Network,
    down_links: &[LinkId],
) -> Vec<&'a str> {
    let find_connected = |states: &[AdminState], down_links| {
        let relays = (0..network.relays.len()).map(RelayId::from_index);
        let mut roots =
            Vec::from_iter(relays.filter(|&id| states.contains(&network.get_relay(id).state)));
        // A stub relay does not join its neighbors, so it is a root only in a grid of stubs.
        if roots.iter().any(|&id| network.get_relay(id).transit) {
            roots.retain(|&id| network.get_relay(id).transit);
        }
        let mut components = Vec::<BTreeSet<_>>::new();
        for root in roots {
            if !components.iter().any(|relays| relays.contains(&root)) {
                components.push(find_reachable_relays(network, root, states, down_links));
            }
        }
        let has_planner = |relays: &BTreeSet<_>| {
            let mut planners = network.planners.iter();
            planners.any(|planner| {
                planner.state != AdminState::Removed && relays.contains(&planner.relay)
            })
        };
        components
            .into_iter()
            .max_by_key(|relays| (has_planner(relays), relays.len()))
            .unwrap_or_default()
    };
    let components = [
        find_connected(&[AdminState::Active], &[]),
        find_connected(&[AdminState::Active, AdminState::Draining], down_links),
        find_connected(&[AdminState::Active], down_links),
    ];
    (network.endpoints.iter())
        .filter(|endpoint| endpoint.state != AdminState::Removed)
        .filter(|endpoint| {
            let [survives_drain, survives_outages, survives_both] = (components.each_ref())
                .map(|relays| endpoint.home_relays.iter().any(|home| relays.contains(home)));
            !survives_drain || survives_outages && !survives_both
        })
        .map(|endpoint| &*endpoint.name)
        .collect()
}

/// Searches the relays and links in one of `states`, without `down_links`.
fn find_reachable_relays(
    network: &Network,
    root: RelayId,
    states: &[AdminState],
    down_links: &[LinkId],
) -> BTreeSet<RelayId> {
    let (mut reached, mut frontier) = (BTreeSet::new(), vec![root]);
    while let Some(id) = frontier.pop() {
        let relay = network.get_relay(id);
        if states.contains(&relay.state) && reached.insert(id) && (relay.transit || id == root) {
            let ports = relay.ports.iter().filter(|&&port| {
                states.contains(&network.get_link(port).state)
                    && !down_links.contains(&port.to_link())
            });
            frontier.extend(ports.map(|&port| network.get_receiver(port)));
        }
    }
    reached
}

#[cfg(test)]
mod tests {
    use flatwire_model::SiteId;

    use super::*;

    #[test]
    fn draining_cuts_off_single_homed_endpoints_and_those_behind_the_relay() {
        let mut current = Network::default();
        let [a, b, c] = ["a", "b", "c"].map(|name| current.add_relay(name, SiteId(0)).unwrap());
        current.add_planner("planner", a).unwrap();
        for relays in [[a, b], [b, c]] {
            current.add_link(Link::new(relays, 0, 0)).unwrap();
        }
        for (name, home_relays) in [("dual", &[a, b][..]), ("single", &[b]), ("behind", &[c])] {
            current.add_endpoint(name, home_relays).unwrap();
        }
        let mut next = current.clone();
        next.relays[b.to_index()].state = AdminState::Draining;
        assert_eq!(describe_changes(&current, &next), ["drain relay b"]);
        assert!(list_cut_off_endpoints(&current, &[]).is_empty());
        assert_eq!(list_cut_off_endpoints(&next, &[]), ["single", "behind"]);
    }

    #[test]
    fn cut_off_endpoints_do_not_depend_on_a_stub_or_draining_relay_of_a_planner() {
        for planner_index in 0..5 {
            let mut network = Network::default();
            let relays @ [a, b, drained, stub, x] = ["a", "b", "drained", "stub", "x"]
                .map(|name| network.add_relay(name, SiteId(0)).unwrap());
            for ends in [[a, b], [a, drained], [a, stub], [stub, x], [drained, x]] {
                network.add_link(Link::new(ends, 0, 0)).unwrap();
            }
            network.add_planner("planner", relays[planner_index]).unwrap();
            network.add_endpoint("behind", &[x]).unwrap();
            network.add_endpoint("sink", &[b]).unwrap();
            network.relays[stub.to_index()].transit = false;
            network.relays[drained.to_index()].state = AdminState::Draining;
            let expected = if relays[planner_index] == x { "sink" } else { "behind" };
            assert_eq!(
                list_cut_off_endpoints(&network, &[]),
                [expected],
                "planner_index {planner_index}"
            );
        }
    }

    #[test]
    fn draining_cuts_off_an_endpoint_whose_other_home_is_down() {
        let mut network = Network::default();
        let [a, b, c] = ["a", "b", "c"].map(|name| network.add_relay(name, SiteId(0)).unwrap());
        network.add_planner("planner", a).unwrap();
        let [_, down_link] =
            [b, c].map(|home| network.add_link(Link::new([a, home], 0, 0)).unwrap());
        network.add_endpoint("dual", &[b, c]).unwrap();
        network.add_endpoint("already-cut-off", &[c]).unwrap();
        network.relays[b.to_index()].state = AdminState::Draining;
        assert!(list_cut_off_endpoints(&network, &[]).is_empty());
        assert_eq!(list_cut_off_endpoints(&network, &[down_link]), ["dual"]);
    }
}
