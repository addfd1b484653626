//! Route search, refusals and booking.

use flatwire_admission::{Outages, Purpose, check_bound, find_placement};
use flatwire_model::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

/// Creates `count` parallel two-hop paths from `r0` to `r1`, the fastest through `r2`.
pub(crate) fn create_parallel_paths(count: u16) -> Network {
    let links = (2..2 + count).flat_map(|relay| [(0, relay, u64::from(relay)), (relay, 1, 0)]);
    create_network(&Vec::from_iter(links))
}

#[test]
fn trap_topology_gets_disjoint_routes() {
    let network = create_network(&[(0, 1, 0), (1, 2, 0), (2, 3, 0), (0, 2, 9_000), (1, 3, 9_000)]);
    let find_paths = |protection| {
        let grant = admit_flow(&mut create_ledger(&network), &create_spec(0, 3, protection));
        list_paths(&network, grant.unwrap().iter_routes())
    };
    assert_eq!(find_paths(Protection::None), [[0, 1, 2, 3]]);
    assert_eq!(find_paths(Protection::Full), [[0, 1, 3], [0, 2, 3]]);
}

#[test]
fn endpoints_with_common_home_relays_get_local_routes() {
    let mut network = create_network(&[(0, 1, 0), (1, 2, 0), (0, 2, 0)]);
    let mut add = |name, homes: &[u16]| {
        network.add_endpoint(name, &Vec::from_iter(homes.iter().copied().map(RelayId))).unwrap().0
    };
    let [single, first, second, third] =
        [add("a", &[0]), add("b", &[0, 1]), add("c", &[1, 0]), add("d", &[1, 2])];
    let find_paths = |source, destination| {
        let spec = create_spec(source, destination, Protection::Full);
        list_paths(&network, admit_flow(&mut create_ledger(&network), &spec).unwrap().iter_routes())
    };
    assert_eq!(find_paths(0, single), [[0]]);
    assert_eq!(find_paths(single, first), [vec![0], vec![0, 1]]);
    assert_eq!(find_paths(first, single), [vec![0], vec![1, 0]]);
    assert_eq!(find_paths(first, second), [[0], [1]]);
    assert_eq!(find_paths(first, third), [vec![0, 2], vec![1]]);
}

#[test]
fn routes_avoid_failed_draining_and_stub_elements() {
    let mut network = create_parallel_paths(7);
    network.relays[2].transit = false;
    network.relays[3].state = AdminState::Draining;
    network.links[4].state = AdminState::Draining;
    let direction = network.find_direction(RelayId(6), RelayId(1)).unwrap();
    let outages = Outages {
        relays: [RelayId(5)].into(),
        directions: [direction].into(),
        ..Outages::default()
    };
    let spec = create_spec(0, 1, Protection::Full);
    let placement = find_placement(&create_ledger(&network), &outages, &spec).unwrap();
    assert_eq!(list_paths(&network, placement.iter_routes()), [[0, 7, 1], [0, 8, 1]]);
}

#[test]
fn full_link_is_named_and_still_admits_trips() {
    let mut ledger = create_ledger(&create_network(&[(0, 1, 0), (1, 2, 0), (2, 3, 0)]));
    let alarm = FlowSpec { class: FlowClass::Alarm, ..create_spec(1, 2, Protection::None) };
    while admit_flow(&mut ledger, &alarm).is_ok() {}
    let trip = create_spec(0, 3, Protection::None);
    let refusal = admit_flow(&mut ledger, &FlowSpec { class: FlowClass::Alarm, ..trip.clone() });
    assert_eq!(refusal, Err(Refusal::Capacity { link: "r1>r2".into() }));
    assert!(admit_flow(&mut ledger, &trip).is_ok());
}

#[test]
fn legs_that_share_a_link_are_booked_atomically() {
    let mut ledger = create_ledger(&create_network(&[(0, 1, 0), (1, 2, 0), (1, 3, 0)]));
    let single = FlowSpec {
        message_interval_ns: NS_PER_MS,
        deadline_ns: NS_PER_S,
        ..create_spec(0, 2, Protection::None)
    };
    let double = FlowSpec { destinations: vec![EndpointId(2), EndpointId(3)], ..single.clone() };
    let stale = find_placement(&ledger, &Outages::default(), &double).unwrap();
    admit_flow(&mut ledger, &single).unwrap();
    let booked_rate = ledger.get_booked_bytes_per_second(DirectedLinkId(0));
    let expected = Refusal::Capacity { link: "r0>r1".into() };
    assert_eq!(
        ledger.book_routes(&double, stale.iter_routes(), Purpose::Setup),
        Err(expected.clone())
    );
    assert_eq!(admit_flow(&mut ledger, &double), Err(expected));
    assert_eq!(ledger.get_booked_bytes_per_second(DirectedLinkId(0)), booked_rate);
}

#[test]
fn flow_too_fast_for_one_path_is_split_unless_it_is_a_trip() {
    let network = create_parallel_paths(4);
    let trip =
        FlowSpec { message_interval_ns: 300 * NS_PER_US, ..create_spec(0, 1, Protection::Full) };
    let mut ledger = create_ledger(&network);
    assert!(matches!(admit_flow(&mut ledger, &trip), Err(Refusal::Capacity { .. })));
    let grant = admit_flow(&mut ledger, &FlowSpec { class: FlowClass::Telemetry, ..trip }).unwrap();
    assert_eq!(Vec::from_iter(grant.iter_routes().map(|route| route.paths.len())), [2, 2]);
    assert_eq!(
        list_paths(&network, grant.iter_routes()),
        [[0, 2, 1], [0, 3, 1], [0, 4, 1], [0, 5, 1]]
    );
}

#[test]
fn invalid_and_extreme_requests_get_an_answer() {
    let mut ledger = create_ledger(&create_parallel_paths(2));
    let valid = create_spec(0, 1, Protection::Full);
    for spec in [
        create_spec(0, 99, Protection::Full),
        create_spec(99, 0, Protection::Full),
        FlowSpec { destinations: vec![], ..valid.clone() },
        FlowSpec { destinations: vec![EndpointId(1); 2], ..valid.clone() },
        FlowSpec { burst_messages: 0, ..valid.clone() },
        FlowSpec { burst_messages: u32::MAX, ..valid.clone() },
        FlowSpec { max_message_bytes: u32::MAX, ..valid.clone() },
        FlowSpec { message_interval_ns: 0, ..valid.clone() },
        FlowSpec { message_interval_ns: u64::MAX, ..valid.clone() },
    ] {
        assert!(
            matches!(admit_flow(&mut ledger, &spec), Err(Refusal::InvalidRequest(_))),
            "{spec:?}"
        );
    }
    let slowest = FlowSpec {
        deadline_ns: u64::MAX,
        message_interval_ns: MAX_REFILL_NS,
        class: FlowClass::Other,
        ..valid
    };
    assert_eq!(admit_flow(&mut ledger, &slowest).unwrap().bound_ns, timing::MAX_BOUND_NS);
    let largest = FlowSpec {
        max_message_bytes: MAX_MESSAGE_BYTES,
        burst_messages: flatwire_admission::MAX_BURST_MESSAGES,
        message_interval_ns: NS_PER_US,
        ..slowest
    };
    assert!(matches!(admit_flow(&mut ledger, &largest), Err(Refusal::Capacity { .. })));
}

#[test]
fn network_change_that_breaks_a_grant_is_refused() {
    let mut network = create_network(&[(0, 1, 0)]);
    let mut ledger = create_ledger(&network);
    let spec = create_spec(0, 1, Protection::None);
    let grant = std::iter::from_fn(|| admit_flow(&mut ledger, &spec).ok()).last().unwrap();
    network.links[0].schedules[0].cell_bytes = 600;
    assert!(admit_flow(&mut ledger.with_network(network.clone().into()).unwrap(), &spec).is_ok());
    network.links[0].schedules[0].cell_bytes = 400;
    let refusal = ledger.with_network(network.clone().into()).unwrap_err();
    assert_eq!(refusal, Refusal::Capacity { link: "r0>r1".into() });
    network.links[0].latency_ns += 5 * NS_PER_MS;
    assert!(check_bound(&network, &grant).is_err());
}

#[test]
fn random_placements_pass_the_recheck_and_release_to_zero() {
    let links =
        (0..12).flat_map(|relay| [(relay, (relay + 1) % 12, 500), (relay, (relay + 4) % 12, 900)]);
    let network = create_network(&Vec::from_iter(links));
    let mut split_count = 0;
    for seed in 0..10 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut ledger = create_ledger(&network);
        let draw_spec = |_| FlowSpec {
            destinations: (0..random.random_range(1..3))
                .map(|_| EndpointId(random.random_range(0..12)))
                .collect(),
            class: [FlowClass::Trip, FlowClass::Alarm][random.random_range(0..2)],
            deadline_ns: (25 * NS_PER_MS) << random.random_range(0..9),
            max_message_bytes: random.random_range(1..600),
            burst_messages: random.random_range(1..12),
            message_interval_ns: (700 * NS_PER_US) << random.random_range(0..10),
            ..create_spec(random.random_range(0..12), 0, Protection::Full)
        };
        let grants: Vec<_> = (0..300)
            .map(draw_spec)
            .filter_map(|spec| admit_flow(&mut ledger, &spec).ok())
            .collect();
        for grant in &grants {
            split_count += grant.iter_routes().filter(|route| route.paths.len() > 1).count();
            for leg in &grant.legs {
                let [first, second] =
                    [0, 1].map(|index| list_paths(&network, [&leg.routes[index]]).concat());
                let ends = [leg.routes[0].ingress.0, leg.routes[0].egress.0];
                assert!(first.iter().all(|relay| ends.contains(relay) || !second.contains(relay)));
            }
            ledger.release_routes(&grant.spec, grant.iter_routes());
        }
        assert!(
            network.iter_directions().all(|direction| ledger.compute_utilization(direction) == 0.0)
        );
    }
    assert!(split_count > 10, "{split_count}");
}

/// The dead ends keep A* busy until the backward search has found the targets enclosed.
#[test]
fn trap_at_the_destination_of_a_large_graph_is_resolved() {
    let trap = [(0, 1, 0), (1, 2, 0), (2, 3, 0), (0, 2, 9_000), (1, 3, 9_000)];
    let dead_ends =
        Vec::from_iter((4..60).map(|relay| (if relay < 11 { 0 } else { 4 + relay % 7 }, relay, 0)));
    let spec = create_spec(0, 3, Protection::Full);
    let network = create_network(&[&trap[..], &dead_ends].concat());
    let grant = admit_flow(&mut create_ledger(&network), &spec).unwrap();
    assert_eq!(list_paths(&network, grant.iter_routes()), [[0, 1, 3], [0, 2, 3]]);

    let network = create_network(&[&trap[..4], &dead_ends].concat());
    let refusal = admit_flow(&mut create_ledger(&network), &spec).unwrap_err();
    assert_eq!(refusal, Refusal::NoRoute { protection: Protection::Full });
}
