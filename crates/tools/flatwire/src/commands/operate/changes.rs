//! What a network version does to the running flows and endpoints.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_client::FlowInfo;
use flatwire_edge::describe_grant;
use flatwire_model::{AdminState, LinkId, Network, RelayId};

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
    use flatwire_management::describe_changes;
    use flatwire_model::{Link, SiteId};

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
