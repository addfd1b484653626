//! Five fully connected relays: 0 and 1 home the sources, 2 and 3 the sinks, and 4 is for transit.

use flatwire_model::*;

pub(crate) const RELAY_COUNT: usize = 5;
pub(crate) const FLOW: FlowId = FlowId(7);
pub(crate) const BOUND_MS: u64 = 40;
/// Separates relays 0 and 2 from the others.
pub(crate) const PARTITION_LINKS: [(u16, u16); 6] =
    [(0, 1), (0, 3), (0, 4), (1, 2), (2, 3), (2, 4)];

pub(crate) fn build_network() -> Network {
    let mut network = Network::default();
    let site = Site { name: "site".into(), is_control_center: false, x_km: 0.0, y_km: 0.0 };
    let site = network.add_site(site).unwrap();
    for index in 0..RELAY_COUNT {
        let relay = network.add_relay(&format!("r{index}"), site).unwrap();
        for other in (0..index).map(RelayId::from_index) {
            network.add_link(Link::new([other, relay], NS_PER_MS, 100_000_000)).unwrap();
        }
    }
    network.add_planner("planner", RelayId(4)).unwrap();
    let endpoints: [(&str, &[u16]); 5] = [
        ("source", &[0]),
        ("dual_source", &[0, 1]),
        ("sink", &[2]),
        ("dual_sink", &[2, 3]),
        ("local_sink", &[0]),
    ];
    for (name, homes) in endpoints {
        network
            .add_endpoint(name, &homes.iter().copied().map(RelayId).collect::<Vec<_>>())
            .unwrap();
    }
    network
}

pub(crate) fn find_direction(sender: u16, receiver: u16) -> DirectedLinkId {
    build_network().find_direction(RelayId(sender), RelayId(receiver)).unwrap()
}

/// Builds a route from the relay indices of its paths.
pub(crate) fn build_route(paths: &[&[u16]]) -> Route {
    let build_hop =
        |pair: &[u16]| Hop { direction: find_direction(pair[0], pair[1]), budget: BudgetIndex(4) };
    let build_path = |relays: &&[u16]| Path {
        hops: relays.windows(2).map(build_hop).collect(),
        spacing_ns: NS_PER_MS,
    };
    let (ingress, egress) = (RelayId(paths[0][0]), RelayId(*paths[0].last().unwrap()));
    Route { ingress, egress, paths: paths.iter().map(build_path).collect() }
}

/// Builds a grant for bursts of 4 messages of up to 1,000 bytes, at 100 messages a second.
pub(crate) fn build_grant(source: &str, legs: Vec<(&str, Vec<Route>)>) -> Grant {
    let network = build_network();
    let legs: Vec<Leg> = legs
        .into_iter()
        .map(|(name, routes)| Leg { destination: network.find_endpoint(name).unwrap(), routes })
        .collect();
    let spec = FlowSpec {
        source: network.find_endpoint(source).unwrap(),
        destinations: legs.iter().map(|leg| leg.destination).collect(),
        class: FlowClass::Trip,
        deadline_ns: BOUND_MS * NS_PER_MS,
        max_message_bytes: 1_000,
        burst_messages: 4,
        message_interval_ns: 10 * NS_PER_MS,
        protection: Protection::Full,
    };
    Grant { flow: FLOW, version: 1, name: "trip".into(), bound_ns: spec.deadline_ns, spec, legs }
}

/// Routes 0>2 and 0>4>2.
pub(crate) fn build_single_homed_grant() -> Grant {
    build_grant("source", vec![("sink", vec![build_route(&[&[0, 2]]), build_route(&[&[0, 4, 2]])])])
}

/// Routes 0>2 and 1>3.
pub(crate) fn build_dual_homed_grant() -> Grant {
    build_grant(
        "dual_source",
        vec![("dual_sink", vec![build_route(&[&[0, 2]]), build_route(&[&[1, 3]])])],
    )
}
