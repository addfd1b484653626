use flatwire_client::RouteInfo;
use flatwire_model::{FaultTolerance, FlowClass, FlowHealth, FlowId, FlowSpec, Link, SiteId};
use rand::RngExt;

use super::*;

/// Creates relays that are named by their indices, with planners at the first three.
fn create_network(relay_count: u16, links: impl IntoIterator<Item = [u16; 2]>) -> Network {
    let mut network = Network::default();
    for index in 0..relay_count {
        let relay = network.add_relay(&index.to_string(), SiteId(0)).unwrap();
        if index < 3 {
            network.add_planner(&index.to_string(), relay).unwrap();
        }
    }
    for relays in links {
        network.add_link(Link::new(relays.map(RelayId), 0, 0)).unwrap();
    }
    network
}

fn create_mesh(relay_count: u16) -> Network {
    create_network(relay_count, (0..relay_count).flat_map(|a| (0..a).map(move |b| [a, b])))
}

fn create_flow(routes: &[&[u16]], state: FlowState) -> FlowInfo {
    let describe_route = |path: &&[u16]| RouteInfo {
        destination: "sink".into(),
        paths: vec![path.iter().map(u16::to_string).collect()],
    };
    let spec = FlowSpec {
        source: "source".to_owned(),
        destinations: vec!["sink".into()],
        class: FlowClass::Trip,
        deadline_ns: 0,
        max_message_bytes: 0,
        burst_messages: 0,
        message_interval_ns: 0,
        protection: Protection::Full,
    };
    let survives_destination_home = state == FlowState::Protected;
    let tolerance = FaultTolerance { survives_destination_home, ..FaultTolerance::FULL };
    let health = FlowHealth { state, tolerance };
    FlowInfo {
        flow: FlowId(1),
        name: "trip".into(),
        spec,
        bound_ns: 0,
        routes: routes.iter().map(describe_route).collect(),
        health,
    }
}

fn create_batches(constraints: &Constraints) -> Vec<BTreeSet<u16>> {
    let batches = constraints.create_batches(iter_relays(constraints.network).collect());
    batches.into_iter().map(|batch| batch.into_iter().map(|relay| relay.0).collect()).collect()
}

#[test]
fn no_batch_stops_both_routes_both_homes_or_two_planners() {
    for seed in 0..10 {
        let (mut rng, mut network) = (rand::rngs::StdRng::seed_from_u64(seed), create_mesh(30));
        let mut relays = Vec::from_iter(0..30);
        let mut pairs = Vec::new();
        for index in 0..rng.random_range(1..20) {
            relays.shuffle(&mut rng);
            pairs.push([relays[..3].to_vec(), relays[3..7].to_vec()]);
            network
                .add_endpoint(&index.to_string(), &[RelayId(relays[8]), RelayId(relays[9])])
                .unwrap();
        }
        let flows =
            Vec::from_iter(pairs.iter().map(|[a, b]| create_flow(&[a, b], FlowState::Protected)));
        pairs.extend(
            network
                .endpoints
                .iter()
                .map(|endpoint| [0, 1].map(|index| vec![endpoint.home_relays[index].0])),
        );
        pairs.extend([[0, 1], [0, 2], [1, 2]].map(|hosts| hosts.map(|host| vec![host])));

        let batches = create_batches(&Constraints::new(&network, &flows, &Outages::default()));
        let mut planned = Vec::from_iter(batches.iter().flatten().copied());
        planned.sort();
        assert!(planned.into_iter().eq(0..30) && batches.len() <= 8, "{batches:?}");
        for (batch, pair) in
            batches.iter().flat_map(|batch| pairs.iter().map(move |pair| (batch, pair)))
        {
            assert!(pair.iter().any(|relays| relays.iter().all(|relay| !batch.contains(relay))));
        }
    }
}

#[test]
fn batch_disconnects_only_the_relays_behind_one_of_its_own() {
    // Relay 5 reaches the planners through 3 or 4, and relay 6 only through 5.
    let mut network =
        create_network(7, [[0, 1], [1, 2], [2, 0], [0, 3], [1, 4], [3, 5], [4, 5], [5, 6]]);
    for (name, homes) in [("behind", &[6][..]), ("chained", &[5, 6]), ("dual", &[2, 6])] {
        network.add_endpoint(name, &Vec::from_iter(homes.iter().copied().map(RelayId))).unwrap();
    }
    let outages = Outages::default();
    let constraints = Constraints::new(&network, &[], &outages);
    for batch in create_batches(&constraints) {
        let has_relays = |relays: &[u16]| relays.iter().all(|relay| batch.contains(relay));
        assert!(!has_relays(&[3, 4]) || has_relays(&[5]), "{batch:?}");
        assert!(!has_relays(&[0, 4]) || has_relays(&[3, 5]), "{batch:?}");
        assert!(!has_relays(&[2, 5]) && !has_relays(&[2, 6]), "{batch:?}");
    }
    let expected = [(RelayId(5), ["behind", "chained"].into()), (RelayId(6), ["behind"].into())];
    assert_eq!(constraints.interrupted_endpoints, expected.into());
}

#[test]
fn last_route_home_or_majority_blocks_its_relays() {
    let mut network = create_mesh(9);
    network.add_endpoint("source", &[RelayId(3)]).unwrap();
    network.add_endpoint("sink", &[RelayId(6), RelayId(7)]).unwrap();
    let list_blocked = |routes: &[&[u16]], state, outages: Outages| {
        let constraints = Constraints::new(&network, &[create_flow(routes, state)], &outages);
        assert!(constraints.interrupted_flows.keys().eq(&[RelayId(3)]));
        let blocked = Vec::from_iter(constraints.blocked_relays.keys().map(|relay| relay.0));
        assert!(
            create_batches(&constraints).iter().flatten().all(|relay| !blocked.contains(relay))
        );
        blocked
    };
    let routes: [&[u16]; 2] = [&[3, 4, 6], &[3, 5, 7]];
    let stop_relay = |relay| Outages { relays: [RelayId(relay)].into(), ..Outages::default() };
    assert!(list_blocked(&routes, FlowState::Protected, Outages::default()).is_empty());
    assert_eq!(list_blocked(&routes, FlowState::Protected, stop_relay(4)), [5, 7]);
    assert_eq!(list_blocked(&routes, FlowState::Degraded, stop_relay(7)), [4, 6]);
    assert_eq!(list_blocked(&routes[..1], FlowState::Degraded, Outages::default()), [4, 6]);
    assert_eq!(list_blocked(&routes, FlowState::Degraded, Outages::default()), [4, 5, 6, 7]);
    let outages = Outages { planners: [PlannerId(2)].into(), ..Outages::default() };
    assert_eq!(list_blocked(&routes, FlowState::Protected, outages), [0, 1]);
}

#[test]
fn relay_that_connects_the_majority_is_blocked_only_during_an_outage() {
    let list_blocked = |links: &[[u16; 2]], down_links: &[usize]| {
        let network = create_network(4, links.iter().copied());
        let links = down_links.iter().copied().map(LinkId::from_index).collect();
        let outages = Outages { links, ..Outages::default() };
        let blocked = Constraints::new(&network, &[], &outages).blocked_relays;
        Vec::from_iter(blocked.keys().map(|relay| relay.0))
    };
    let triangle = [[1, 2], [0, 1], [0, 2]];
    assert!(list_blocked(&triangle, &[]).is_empty());
    assert_eq!(list_blocked(&triangle, &[0]), [0]);
    assert!(list_blocked(&triangle[1..], &[]).is_empty());
    assert_eq!(list_blocked(&[[0, 1], [1, 2], [0, 2], [0, 3], [1, 3], [2, 3]], &[0, 1, 2]), [3]);
}

#[test]
fn routes_that_share_only_a_risk_group_restart_in_turn() {
    let (network, outages) = (create_mesh(9), Outages::default());
    let mut flow = create_flow(&[&[3, 4, 6], &[8, 5, 7]], FlowState::Degraded);
    flow.health.tolerance =
        FaultTolerance { protection: Protection::Relay, ..FaultTolerance::FULL };
    let constraints = Constraints::new(&network, &[flow], &outages);
    assert!(constraints.blocked_relays.is_empty());
    for batch in create_batches(&constraints) {
        assert!(batch.is_disjoint(&[3, 4, 6].into()) || batch.is_disjoint(&[8, 5, 7].into()));
    }
}

#[test]
fn batch_is_also_safe_once_a_circuit_has_returned_to_its_own_routes() {
    let (network, outages) = (create_mesh(9), Outages::default());
    let detour = create_flow(&[&[3, 4, 6], &[3, 5, 6]], FlowState::Protected);
    let mut constraints = Constraints::new(&network, &[detour], &outages);
    constraints.add_future_routes(&[create_flow(&[&[3, 7, 6], &[3, 8, 6]], FlowState::Protected)]);
    assert_eq!(constraints.create_batches(vec![RelayId(7), RelayId(8)]).len(), 2);
}

#[test]
fn client_at_one_home_blocks_its_routes_also_beside_a_failed_route_or_destination() {
    let network = create_mesh(10);
    let outages = Outages { relays: [RelayId(9)].into(), ..Outages::default() };
    for state in [FlowState::Degraded, FlowState::Down] {
        let flow = create_flow(&[&[3, 4, 6], &[8, 5, 7], &[3, 9, 7]], state);
        let blocked = Constraints::new(&network, &[flow], &outages).blocked_relays;
        assert!(blocked.keys().map(|relay| relay.0).eq(3..=8), "{state:?}: {blocked:?}");
    }
}
