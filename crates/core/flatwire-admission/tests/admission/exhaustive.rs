//! Compares route search with the enumeration of all path pairs on small random graphs.

use std::collections::BTreeSet;

use flatwire_admission::{PathDelay, Purpose, find_best_protection};
use flatwire_model::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

const RELAY_COUNT: u16 = 9;

fn draw_network(random: &mut ChaCha8Rng) -> (Network, FlowSpec) {
    let mut links = Vec::new();
    for b in 1..RELAY_COUNT {
        for a in 0..b {
            if a + 1 == b || random.random_bool(0.22) {
                links.push((a, b, random.random_range(0..4_000) * u64::from(b - a)));
            }
        }
    }
    let mut network = create_network(&links);
    for link in &mut network.links {
        if random.random_bool(0.5) {
            link.shared_risk_groups.push(random.random_range(0..3).to_string());
        }
    }
    network.relays.iter_mut().for_each(|relay| relay.transit = random.random_bool(0.93));
    let [source, destination] = [[0, 1], [RELAY_COUNT - 1, RELAY_COUNT - 2]].map(|homes| {
        let homes = &homes.map(RelayId)[..random.random_range(1..=2)];
        network.add_endpoint(&format!("{homes:?}"), homes).unwrap().0
    });
    (network, create_spec(source, destination, Protection::Full))
}

fn enumerate_paths(network: &Network, spec: &FlowSpec) -> Vec<Vec<RelayId>> {
    let homes = network.get_endpoint(spec.source).home_relays.iter();
    let (mut stack, mut paths) = (Vec::from_iter(homes.map(|&home| vec![home])), Vec::new());
    while let Some(path) = stack.pop() {
        let last = path[path.len() - 1];
        if path.len() == 1 || network.get_relay(last).transit {
            let neighbors =
                network.get_relay(last).ports.iter().map(|&port| network.get_receiver(port));
            stack.extend(
                neighbors
                    .filter(|next| !path.contains(next))
                    .map(|next| [&path[..], &[next]].concat()),
            );
        }
        if network.get_endpoint(spec.destinations[0]).home_relays.contains(&last) {
            paths.push(path);
        }
    }
    paths
}

/// Lists everything whose failure breaks `route`, except the relay of a single-homed endpoint.
fn list_risks(network: &Network, spec: &FlowSpec, route: &Route) -> BTreeSet<String> {
    let mut risks = BTreeSet::from([format!("relay {}", route.ingress)]);
    for hop in route.iter_hops() {
        risks.insert(format!("relay {}", network.get_receiver(hop.direction)));
        risks.insert(format!("link {}", hop.direction.to_link()));
        if spec.protection == Protection::Full {
            risks.extend(network.get_link(hop.direction).shared_risk_groups.clone());
        }
    }
    for endpoint in [spec.source, spec.destinations[0]] {
        if let [home] = network.get_endpoint(endpoint).home_relays[..] {
            risks.remove(&format!("relay {home}"));
        }
    }
    risks
}

/// Returns the route along `relays` with the least budgets that an idle ledger accepts.
fn create_fastest_route(network: &Network, spec: &FlowSpec, relays: &[RelayId]) -> Route {
    let create_route = |index| {
        let create_hop = |pair: &[RelayId]| Hop {
            direction: network.find_direction(pair[0], pair[1]).unwrap(),
            budget: BudgetIndex(index),
        };
        let path = Path { hops: relays.windows(2).map(create_hop).collect(), spacing_ns: 0 };
        Route { ingress: relays[0], egress: relays[relays.len() - 1], paths: vec![path] }
    };
    let mut ledger = create_ledger(network);
    (0..)
        .map(create_route)
        .find(|route| ledger.book_routes(spec, [route], Purpose::Setup).is_ok())
        .unwrap()
}

fn find_least_bound_ns(network: &Network, spec: &FlowSpec, routes: &[Route]) -> Option<u64> {
    let risks: Vec<_> = routes.iter().map(|route| list_risks(network, spec, route)).collect();
    let pairs = (0..routes.len()).flat_map(|second| (0..second).map(move |first| [first, second]));
    let compute_bound_ns = |pair: [usize; 2]| {
        let routes = pair.map(|index| routes[index].clone()).into();
        let leg = Leg { destination: spec.destinations[0], routes };
        let delays = leg
            .routes
            .iter()
            .map(|route| PathDelay::new(network, spec, &leg, route, &route.paths[0]));
        delays.map(|delay| delay.total_ns).max()
    };
    pairs.filter(|&[a, b]| risks[a].is_disjoint(&risks[b])).filter_map(compute_bound_ns).min()
}

#[test]
fn search_agrees_on_existence_and_least_deadline() {
    let (mut feasible_count, mut infeasible_count) = (0, 0);
    for seed in 0..1_000 {
        let (network, mut spec) = draw_network(&mut ChaCha8Rng::seed_from_u64(seed));
        spec.max_message_bytes = 20;
        let paths = enumerate_paths(&network, &spec);
        let routes: Vec<_> =
            paths.iter().map(|path| create_fastest_route(&network, &spec, path)).collect();
        let mut best_protection = Protection::None;
        for protection in [Protection::Relay, Protection::Full] {
            spec.protection = protection;
            let admit = |deadline_ns| {
                admit_flow(&mut create_ledger(&network), &FlowSpec { deadline_ns, ..spec.clone() })
            };
            let Some(least_ns) = find_least_bound_ns(&network, &spec, &routes) else {
                assert_eq!(admit(NS_PER_S), Err(Refusal::NoRoute { protection }), "seed {seed}");
                infeasible_count += 1;
                continue;
            };
            let Err(Refusal::Deadline { least_feasible_ns }) = admit(1) else {
                panic!("seed {seed}")
            };
            assert_eq!(least_feasible_ns, least_ns.next_multiple_of(NS_PER_US), "seed {seed}");
            for deadline_ns in [least_ns, least_feasible_ns, NS_PER_S] {
                let grant =
                    admit(deadline_ns).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
                let [first, second] =
                    [0, 1].map(|i| list_risks(&network, &spec, &grant.legs[0].routes[i]));
                assert!(first.is_disjoint(&second), "seed {seed}");
            }
            best_protection = protection;
            feasible_count += 1;
        }
        assert_eq!(find_best_protection(&create_ledger(&network), &spec), best_protection);
    }
    assert!(feasible_count > 500 && infeasible_count > 500, "{feasible_count} {infeasible_count}");
}
