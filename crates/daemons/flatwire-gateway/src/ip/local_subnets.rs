//! Finds the interfaces that lead to the local prefixes of an IP service, and the subnets that have lost theirs.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;

use flatwire_sys::interface_stack::InterfaceTable;
use ipnet::IpNet;
use netlink_packet_route::route::{RouteAttribute, RouteType};

use super::subnets::INTERFACE_PREFIX;
use crate::route::{iter_subnets, list_routes};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct LanRoute {
    destination: IpNet,
    metric: u32,
    /// `None` if the route has several next hops, or leads to the peer of another service.
    interface: Option<String>,
    /// Whether the destination is behind a router.
    has_next_hop: bool,
}

/// Lists the routes that can lead to a LAN. `peer_table` is the routing table of the peers' prefixes.
pub(crate) fn list_lan_routes(
    interfaces: &InterfaceTable,
    peer_table: u32,
) -> io::Result<Vec<LanRoute>> {
    let routes = list_routes()?.into_iter().filter_map(|(route, message)| {
        let interface = match (route.kind, route.interface_index) {
            (RouteType::Unreachable, _)
                if route.table == peer_table || super::routes::is_revertible_block(&route) =>
            {
                None
            }
            (RouteType::Unicast, None) => None,
            (RouteType::Unicast, Some(index)) => {
                Some(interfaces.find_by_index(index)?.name.clone())
            }
            _ => return None,
        };
        let has_next_hop = message.attributes.iter().any(|attribute| {
            matches!(
                attribute,
                RouteAttribute::Gateway(_) | RouteAttribute::Via(_) | RouteAttribute::MultiPath(_)
            )
        });
        Some(LanRoute {
            destination: route.destination,
            metric: route.metric,
            interface,
            has_next_hop,
        })
    });
    // An interface that is down has no routes, but keeps its IPv4 addresses.
    let subnets = interfaces.0.iter().flat_map(|interface| {
        iter_subnets(interface).map(|destination| LanRoute {
            destination,
            metric: u32::MAX,
            interface: Some(interface.name.clone()),
            has_next_hop: false,
        })
    });
    let is_tunnel = |route: &LanRoute| {
        route.interface.as_ref().is_some_and(|name| name.starts_with(INTERFACE_PREFIX))
    };
    Ok(routes.chain(subnets).filter(|route| !is_tunnel(route)).collect())
}

/// The subnets within the local prefixes that have had a route since the service's start.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct LocalSubnets {
    /// The most specific route that each has had.
    best_routes: BTreeMap<IpNet, LanRoute>,
    /// Those that this host cannot reach now.
    failed_subnets: Vec<IpNet>,
}

impl LocalSubnets {
    /// Returns the interface of the first subnet, or the fault of the first that has one. A less specific route through
    /// another interface, such as a default route, does not replace a lost one. For a subnet behind a router, a route
    /// within `prefixes` does.
    pub(crate) fn update(
        &mut self,
        prefixes: &[IpNet],
        routes: &[LanRoute],
        check_interface: impl Fn(&str) -> anyhow::Result<()>,
    ) -> anyhow::Result<Option<String>> {
        let find_route = |subnet: &IpNet| {
            let matches = routes.iter().filter(|route| route.destination.contains(subnet));
            matches.min_by_key(|route| (Reverse(route.destination.prefix_len()), route.metric))
        };
        // The parts of a subnet whose route was split are watched in its place.
        self.best_routes.retain(|subnet, _| {
            let destinations = routes.iter().map(|route| route.destination);
            let parts = destinations.filter(|part| part != subnet && subnet.contains(part));
            IpNet::aggregate(&parts.collect()) != [*subnet]
        });
        for prefix in prefixes {
            // A route to a single host comes and goes with that host, or with a virtual address.
            let is_subnet = |subnet: &IpNet| {
                prefix.contains(subnet) && subnet.prefix_len() < subnet.max_prefix_len()
            };
            let destinations = routes.iter().map(|route| route.destination);
            for subnet in destinations.filter(is_subnet) {
                self.record_route(subnet, find_route(&subnet));
            }
            if self.best_routes.keys().any(|subnet| subnet != prefix && prefix.contains(subnet)) {
                self.best_routes
                    .retain(|subnet, route| subnet != prefix || route.destination == *prefix);
            } else {
                let host_route = || routes.iter().find(|route| prefix.contains(&route.destination));
                self.record_route(*prefix, find_route(prefix).or_else(host_route));
            }
        }
        let check_subnet = |subnet: &IpNet, best: &LanRoute| {
            let target =
                if subnet.contains(&best.destination) { &best.destination } else { subnet };
            let route = find_route(target).filter(|route| {
                route.destination.prefix_len() >= best.destination.prefix_len()
                    || route.interface == best.interface
                    || best.has_next_hop
                        && prefixes.iter().any(|prefix| prefix.contains(&route.destination))
            });
            best.interface
                .as_deref()
                .filter(|_| route.is_none())
                .map_or(Ok(()), &check_interface)?;
            let route = route.ok_or_else(|| anyhow::anyhow!("the route to {subnet} is missing"))?;
            route.interface.as_deref().map_or(Ok(()), &check_interface)?;
            anyhow::Ok(route.interface.clone())
        };
        let results = Vec::from_iter(
            self.best_routes.iter().map(|(subnet, best)| (*subnet, check_subnet(subnet, best))),
        );
        let failures = results.iter().filter(|(_, result)| result.is_err());
        self.failed_subnets = failures.map(|(subnet, _)| *subnet).collect();
        let first = results.into_iter().map(|(_, result)| result).min_by_key(Result::is_ok);
        first.unwrap_or_else(|| Err(anyhow::anyhow!("no route leads to the local prefixes")))
    }

    /// Returns whether the most specific subnet with `address` has failed.
    pub(crate) fn is_down(&self, address: IpAddr) -> bool {
        let is_match = |subnet: &&IpNet| subnet.contains(&address);
        let get_length = |subnet: &IpNet| subnet.prefix_len();
        let length = self.failed_subnets.iter().filter(is_match).map(get_length).max();
        length.is_some() && length == self.best_routes.keys().filter(is_match).map(get_length).max()
    }

    fn record_route(&mut self, subnet: IpNet, route: Option<&LanRoute>) {
        let get_length = |route: &LanRoute| route.destination.prefix_len().min(subnet.prefix_len());
        if let Some(route) = route
            && self
                .best_routes
                .get(&subnet)
                .is_none_or(|best| get_length(best) <= get_length(route))
        {
            self.best_routes.insert(subnet, route.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step has routes as `DESTINATION INTERFACE`, and the expected interface or fault. `dead` has no carrier,
    /// and the routes through `router` have a next hop.
    fn check_steps(prefixes: &[&str], steps: &[(&[&str], &str)]) {
        let prefixes = Vec::from_iter(prefixes.iter().map(|text| text.parse().unwrap()));
        let mut subnets = LocalSubnets::default();
        for (routes, expected) in steps {
            let routes = Vec::from_iter(routes.iter().map(|text| {
                let (destination, interface) = text.split_once(' ').unwrap();
                let destination = destination.parse().unwrap();
                let has_next_hop = interface == "router";
                LanRoute { destination, metric: 0, interface: Some(interface.into()), has_next_hop }
            }));
            let result = subnets.update(&prefixes, &routes, |name| {
                anyhow::ensure!(name != "dead", "no carrier");
                Ok(())
            });
            let actual = result.map_or_else(|error| error.to_string(), Option::unwrap);
            assert_eq!(actual, *expected, "{routes:?}");
        }
    }

    #[test]
    fn default_route_does_not_replace_a_lost_subnet() {
        check_steps(
            &["10.1.0.0/24", "fd00::/64"],
            &[
                (&[], "no route leads to the local prefixes"),
                (&["0.0.0.0/0 wan"], "wan"),
                (&["0.0.0.0/0 wan", "10.1.0.0/24 lan", "10.1.0.9/32 vrrp"], "lan"),
                (&["0.0.0.0/0 wan"], "the route to 10.1.0.0/24 is missing"),
                (&["0.0.0.0/0 wan", "10.1.0.0/24 bond"], "bond"),
                (&["10.1.0.0/24 dead"], "no carrier"),
            ],
        );
    }

    #[test]
    fn route_within_the_prefixes_replaces_only_that_of_a_routed_subnet() {
        check_steps(
            &["10.1.0.0/16"],
            &[
                (&["10.1.0.0/16 core", "10.1.2.0/24 router"], "core"),
                (&["10.1.0.0/16 core"], "core"),
                (&["10.1.0.0/16 core", "10.1.3.0/24 lan"], "core"),
                (&["10.1.0.0/16 core"], "the route to 10.1.3.0/24 is missing"),
            ],
        );
    }

    #[test]
    fn halves_of_a_subnet_replace_its_route() {
        check_steps(
            &["10.1.0.0/16"],
            &[
                (&["10.1.0.0/16 lan"], "lan"),
                (&["10.1.0.0/17 lan"], "the route to 10.1.0.0/16 is missing"),
                (&["10.1.0.0/17 lan", "10.1.128.0/17 router"], "lan"),
                (&["10.1.0.0/17 lan"], "the route to 10.1.128.0/17 is missing"),
            ],
        );
    }

    #[test]
    fn every_subnet_of_a_prefix_is_watched() {
        check_steps(
            &["10.1.0.0/16"],
            &[
                (&["0.0.0.0/0 wan"], "wan"),
                (&["10.1.1.0/24 lan", "10.1.2.0/24 dead"], "no carrier"),
                (&["10.1.1.0/24 lan"], "no carrier"),
                (&["10.1.1.0/24 lan", "10.1.2.0/24 router"], "lan"),
                (&["0.0.0.0/0 wan", "10.1.1.0/24 lan"], "the route to 10.1.2.0/24 is missing"),
            ],
        );
    }
}
