//! Selects the flows whose health or need for a repair can differ between successive [`Outages`].

use flatwire_model::{DirectedLinkId, FlowSpec, Network, RelayId, Route};

use crate::topology::Outages;

/// The union of the differences between pairs of [`Outages`].
#[derive(Clone, Debug, Default)]
pub struct OutageChanges {
    /// By direction: whether it or one of its relays has changed. A missing entry is false.
    direction_flags: Vec<bool>,
    /// By relay: whether its state as a home has changed.
    relay_flags: Vec<bool>,
}

fn set_flag(flags: &mut Vec<bool>, index: usize) {
    flags.resize(flags.len().max(index + 1), false);
    flags[index] = true;
}

impl OutageChanges {
    /// Adds the difference between `previous` and `current`, which both describe `network`.
    pub fn add_difference(&mut self, network: &Network, previous: &Outages, current: &Outages) {
        let relays = (previous.relays.symmetric_difference(&current.relays))
            .chain(previous.recent_relays.symmetric_difference(&current.recent_relays));
        let relay_directions = relays.clone().flat_map(|&relay| &network.get_relay(relay).ports);
        let directions = previous.directions.symmetric_difference(&current.directions);
        relays.for_each(|relay| set_flag(&mut self.relay_flags, relay.to_index()));
        for direction in directions.chain(relay_directions) {
            for direction in direction.to_link().to_directions() {
                set_flag(&mut self.direction_flags, direction.to_index());
                let relay = network.get_sender(direction);
                if previous.has_usable_link(network, relay)
                    != current.has_usable_link(network, relay)
                {
                    set_flag(&mut self.relay_flags, relay.to_index());
                }
            }
        }
    }

    /// Returns false only if no added difference concerns `routes` or a home of the endpoints of `spec`.
    pub fn affects_flow<'a>(
        &self,
        network: &Network,
        spec: &FlowSpec,
        mut routes: impl Iterator<Item = &'a Route>,
    ) -> bool {
        let has_relay = |relay: &RelayId| self.relay_flags.get(relay.to_index()) == Some(&true);
        let has_direction = |direction: DirectedLinkId| {
            self.direction_flags.get(direction.to_index()) == Some(&true)
        };
        let mut endpoints = spec.destinations.iter().chain([&spec.source]);
        let has_changed_home = !self.relay_flags.is_empty()
            && endpoints.any(|&id| network.get_endpoint(id).home_relays.iter().any(has_relay));
        has_changed_home
            || routes.any(|route| {
                has_relay(&route.ingress)
                    || route.iter_hops().any(|hop| has_direction(hop.direction))
            })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use flatwire_model::{
        FlowClass, FlowId, Grant, Link, NS_PER_MS, NS_PER_S, Protection, SiteId, assess_flow,
    };

    use super::*;
    use crate::{Ledger, find_placement, find_repair, needs_repair};

    const RUNG_COUNT: usize = 6;
    const RELAY_COUNT: usize = 2 * RUNG_COUNT;

    /// Creates a ladder, and a flow from its second rung to its third.
    fn create_ladder(protection: Protection) -> (Ledger, FlowSpec) {
        let mut network = Network::default();
        for index in 0..RELAY_COUNT {
            let relay = network.add_relay(&format!("r{index}"), SiteId(0)).unwrap();
            let others = [index.checked_sub(2), (index % 2 == 1).then(|| index - 1)];
            for other in others.into_iter().flatten().map(RelayId::from_index) {
                network.add_link(Link::new([relay, other], NS_PER_MS, 1_000_000_000)).unwrap();
            }
        }
        let spec = FlowSpec {
            source: network.add_endpoint("source", &[RelayId(2), RelayId(3)]).unwrap(),
            destinations: vec![
                network.add_endpoint("destination", &[RelayId(4), RelayId(5)]).unwrap(),
            ],
            class: FlowClass::Alarm,
            deadline_ns: 200 * NS_PER_MS,
            max_message_bytes: 32,
            burst_messages: 1,
            message_interval_ns: NS_PER_S,
            protection,
        };
        (Ledger::new(Arc::new(network)), spec)
    }

    /// Lists the outages of no element, of any one relay with or without its links, and of any one or two links.
    fn list_outages(network: &Network) -> Vec<Outages> {
        let mut list = vec![Outages::default()];
        for relay in (0..RELAY_COUNT).map(RelayId::from_index) {
            let isolated = Outages {
                directions: network.get_relay(relay).ports.iter().copied().collect(),
                ..Outages::default()
            };
            let failed = Outages { relays: [relay].into(), ..Outages::default() };
            let recent = Outages { recent_relays: [relay].into(), ..failed.clone() };
            list.extend([isolated, failed, recent]);
        }
        let directions = Vec::from_iter(network.iter_directions().step_by(2));
        for (index, &first) in directions.iter().enumerate() {
            list.extend(directions[index..].iter().map(|second| Outages {
                directions: [first, second.to_reverse()].into(),
                ..Outages::default()
            }));
        }
        list
    }

    #[test]
    fn unaffected_flow_keeps_its_health_and_its_need_for_a_repair() {
        for protection in [Protection::None, Protection::Full] {
            let (ledger, spec) = create_ladder(protection);
            let (network, list) = (ledger.network(), list_outages(ledger.network()));
            let placement = find_placement(&ledger, &Outages::default(), &spec).unwrap();
            let (original, mut unaffected_count) =
                (placement.into_grant(FlowId(1), String::new(), spec), 0);
            for previous in &list {
                let repair = find_repair(&ledger, previous, &original);
                let repaired = repair.map(|repair| Grant { legs: repair.legs, ..original.clone() });
                for (grant, current) in repaired
                    .iter()
                    .chain([&original])
                    .flat_map(|grant| list.iter().map(move |current| (grant, current)))
                {
                    let mut changes = OutageChanges::default();
                    changes.add_difference(network, previous, current);
                    let assess = |outages: &Outages| {
                        let is_up = |route: &Route| outages.is_route_live(network, route);
                        (assess_flow(network, grant, is_up), needs_repair(network, outages, grant))
                    };
                    if !changes.affects_flow(network, &grant.spec, grant.iter_routes()) {
                        assert_eq!(assess(previous), assess(current), "{previous:?}, {current:?}");
                        unaffected_count += 1;
                    }
                }
            }
            assert!(
                unaffected_count > list.len().pow(2) / 4,
                "unaffected_count = {unaffected_count}"
            );
        }
    }

    #[test]
    fn other_links_of_a_home_affect_a_flow_only_if_it_has_no_further_one() {
        let (ledger, spec) = create_ladder(Protection::None);
        let network = ledger.network();
        let ports = &network.get_relay(RelayId(2)).ports;
        for failed_count in 1..=ports.len() {
            let directions = ports[..failed_count].iter().copied().collect();
            let mut changes = OutageChanges::default();
            changes.add_difference(
                network,
                &Outages::default(),
                &Outages { directions, ..Outages::default() },
            );
            assert_eq!(
                changes.affects_flow(network, &spec, [].into_iter()),
                failed_count == ports.len()
            );
        }
    }
}
