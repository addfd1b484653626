//! An admitted flow keeps its capacity through faults, on links that are booked full.

use std::collections::BTreeSet;

use flatwire_admission::{Ledger, Purpose};
use flatwire_config::{KeyKind, SecretKey};
use flatwire_control::messages::{ClientKey, Operation, OperationResult};
use flatwire_control::operator::OperatorReply;
use flatwire_model::{
    ClusterVersion, DirectedLinkId, EndpointId, FlowClass, FlowSpec, FlowState, Link, NS_PER_MS,
    NS_PER_S, Network, PlannerId, Protection, RelayId, Schedule, assess_flow,
};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::Cluster;
use crate::network::{call_leader, create_next_version, create_stage};
use crate::restores::{create_backup, publish_change, restore_backup};
use crate::workload::*;

/// The relay behind the full link from the ingress, and the two through which routes continue.
const JUNCTION: RelayId = RelayId(2);
const TRANSIT: RelayId = RelayId(3);
const DETOUR: RelayId = RelayId(4);

/// Starts a grid whose first link has a third of the capacity of the others. The path through
/// [`DETOUR`] is 6 ms longer than that through [`TRANSIT`]. Only protected flows get a disjoint path.
async fn start_full_grid(spec: &FlowSpec) -> (Cluster, SecretKey) {
    start_full_grid_of_version(spec, ClusterVersion::LATEST).await
}

async fn start_full_grid_of_version(
    spec: &FlowSpec,
    version: ClusterVersion,
) -> (Cluster, SecretKey) {
    let (mut network, key) = (create_network(0, 1), SecretKey::generate(KeyKind::Authority));
    (network.version, network.authority_keys) = (1, vec![key.to_public_key()]);
    network.cluster_version = version;
    network.links.clear();
    network.relays.iter_mut().for_each(|relay| relay.ports.clear());
    let mut links = vec![[1, 2], [2, 3], [3, 5], [2, 4], [4, 5], [1, 0], [1, 7], [1, 6]];
    links.extend((spec.protection != Protection::None).then_some([6, 5]));
    for (index, relays) in links.into_iter().map(|relays| relays.map(RelayId)).enumerate() {
        let cells_per_slot = if index == 0 { 1 } else { 3 };
        let schedule = Schedule { cell_bytes: 1_400, period_us: 4_000, cells_per_slot };
        let latency_ms = if relays.contains(&DETOUR) { 5 } else { 2 };
        let link = Link::new(relays, latency_ms * NS_PER_MS, 1_000_000_000);
        network.add_link(Link { schedules: [schedule; 2], ..link }).unwrap();
    }
    add_planner(&mut network, INGRESS);
    let mut cluster = Cluster::start(network, 1).await;
    let opens = (0..300).map(|index| create_open_with_spec(&index.to_string(), spec.clone()));
    let results = cluster.run_operations(opens).await;
    assert!(matches!(results[..], [OperationResult::Granted(_), .., OperationResult::Refused(_)]));
    cluster.advance_time(3_000).await;
    (cluster, key)
}

fn create_trip_spec(protection: Protection) -> FlowSpec {
    let spec = create_spec(FlowClass::Trip);
    FlowSpec { burst_messages: 3, message_interval_ns: NS_PER_S / 10, protection, ..spec }
}

fn create_telemetry_spec() -> FlowSpec {
    let spec = create_trip_spec(Protection::None);
    FlowSpec { class: FlowClass::Telemetry, deadline_ns: 200 * NS_PER_MS, ..spec }
}

/// Counts the flows of the leader's ledger that are not `protected` without the `failed` link directions.
fn count_impaired_flows(cluster: &Cluster, failed: &[DirectedLinkId]) -> usize {
    let Some(leader) = cluster.find_leader() else { return usize::MAX };
    cluster.planners[&leader].handle.read_state(|state| {
        let states = state.iter_flows().map(|record| {
            assess_flow(state.get_network(), &record.grant, |route| {
                route.iter_hops().all(|hop| !failed.contains(&hop.direction))
            })
        });
        states.filter(|health| health.state != FlowState::Protected).count()
    })
}

fn count_claims(cluster: &Cluster) -> usize {
    cluster.planners[&cluster.find_leader().unwrap()].handle.read_state(|state| {
        let flows = state.iter_flows().map(|record| record.grant.flow);
        flows.filter(|&flow| !state.get_claimed_routes(flow).is_empty()).count()
    })
}

/// Books the routes of every record in an empty ledger.
fn assert_no_link_is_overbooked(cluster: &Cluster) {
    for &planner in cluster.planners.keys() {
        let mut links = Ledger::new(cluster.network.clone());
        for record in cluster.read_records(planner) {
            let routes = record.iter_booked_routes();
            assert_eq!(links.book_routes(&record.grant.spec, routes, Purpose::Restoration), Ok(()));
        }
    }
}

/// Submits an open from `create_spec` every 20 ms for `duration_ms`.
async fn submit_opens(
    cluster: &mut Cluster,
    duration_ms: u64,
    mut create_spec: impl FnMut() -> FlowSpec,
) {
    for _ in 0..duration_ms / 20 {
        let name = format!("new{}", cluster.now_ms);
        submit_at_home(cluster, create_open_with_spec(&name, create_spec()));
        cluster.advance_time(20).await;
    }
    assert_no_link_is_overbooked(cluster);
}

fn submit_at_home(cluster: &mut Cluster, operation: Operation) {
    let Operation::Put { source, .. } = operation else { panic!("{operation:?} is no put") };
    let mut homes = cluster.network.get_endpoint(source).home_relays.iter().copied();
    if let Some(home) = homes.find(|home| cluster.relays.contains_key(home)) {
        cluster.submit_operation(home, operation);
    }
}

/// Waits until every flow is `protected`, and returns the number of those that are not after `timeout_s`.
async fn wait_until_protected(cluster: &mut Cluster, timeout_s: u64) -> usize {
    for _ in 0..timeout_s * 10 {
        if count_impaired_flows(cluster, &[]) == 0 {
            assert_eq!(count_claims(cluster), 0);
            break;
        }
        cluster.advance_time(100).await;
    }
    assert_no_link_is_overbooked(cluster);
    count_impaired_flows(cluster, &[])
}

pub(crate) fn set_link_state(
    cluster: &mut Cluster,
    direction: DirectedLinkId,
    is_in_service: bool,
) {
    let (network, now_ns) = (cluster.network.clone(), cluster.get_now_ns());
    for direction in [direction, direction.to_reverse()] {
        let has_neighbor = cluster.relays.contains_key(&network.get_receiver(direction));
        if let Some(relay) = cluster.relays.get_mut(&network.get_sender(direction)) {
            let port = network.get_port(direction);
            relay.control.handle_link_state(now_ns, port, is_in_service && has_neighbor);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn crash_behind_a_full_link_costs_no_flow_its_protection() {
    for protection in [Protection::None, Protection::Full] {
        let (mut cluster, _) = start_full_grid(&create_trip_spec(protection)).await;
        cluster.crash_relay(TRANSIT);
        cluster.advance_time(5_000).await;
        cluster.start_relay(TRANSIT);
        assert_eq!(wait_until_protected(&mut cluster, 10).await, 0, "protection {protection}");
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Interruption {
    None,
    Restart,
    Restore,
    Version,
}

/// The detour fails too, once the flows have dropped their routes for it.
#[tokio::test(start_paused = true)]
async fn new_trips_get_no_claimed_capacity_also_from_a_new_leader() {
    use Interruption::*;
    let trip = FlowSpec { destinations: vec![EndpointId(2)], ..create_trip_spec(Protection::None) };
    for interruption in [None, Restart, Restore, Version] {
        let (mut cluster, key) = start_full_grid(&create_telemetry_spec()).await;
        submit_opens(&mut cluster, 1_000, || trip.clone()).await;
        cluster.advance_time(3_000).await;
        cluster.crash_relay(TRANSIT);
        cluster.wait_until(2_000, |cluster| count_claims(cluster) > 0).await;
        cluster.advance_time(100).await;
        cluster.crash_relay(DETOUR);
        cluster.advance_time(3_000).await;
        match interruption {
            None => {}
            Restart => {
                cluster.crash_planner(PlannerId(0));
                cluster.start_planner(PlannerId(0));
            }
            Restore => {
                let backup = create_backup(&cluster);
                restore_backup(&mut cluster, &key, &backup);
            }
            Version => publish_change(&mut cluster, &key, |_| {}).await,
        }
        submit_opens(&mut cluster, 3_000, || trip.clone()).await;
        assert!(count_claims(&cluster) > 10, "{interruption:?}");
        cluster.start_relay(TRANSIT);
        assert_eq!(wait_until_protected(&mut cluster, 10).await, 0, "{interruption:?}");
    }
}

/// A backup of cluster version 3 has no claims, so new flows take the capacity of the dropped routes.
#[tokio::test(start_paused = true)]
async fn flows_without_routes_or_claims_get_released_capacity_before_new_flows() {
    let spec = create_telemetry_spec();
    let (mut cluster, key) = start_full_grid_of_version(&spec, ClusterVersion::V3).await;
    cluster.crash_relay(TRANSIT);
    cluster.wait_until(2_000, |cluster| count_claims(cluster) > 0).await;
    cluster.advance_time(100).await;
    cluster.crash_relay(DETOUR);
    cluster.advance_time(3_000).await;
    let backup = create_backup(&cluster);
    restore_backup(&mut cluster, &key, &backup);
    let rival = FlowSpec { class: FlowClass::Trip, destinations: vec![EndpointId(2)], ..spec };
    submit_opens(&mut cluster, 6_000, || rival.clone()).await;
    cluster.start_relay(TRANSIT);
    submit_opens(&mut cluster, 6_000, || rival.clone()).await;
    assert!(count_impaired_flows(&cluster, &[]) > 10);
    let records = cluster.read_leader_records();
    for record in records.iter().filter(|record| record.grant.spec == rival) {
        cluster.submit_operation(INGRESS, create_close(&record.grant.name));
        submit_opens(&mut cluster, 40, || rival.clone()).await;
    }
    submit_opens(&mut cluster, 5_000, || rival.clone()).await;
    assert_eq!(count_impaired_flows(&cluster, &[]), 0);
}

/// The second home of the source is behind a thin line, which fits a second route for few of its flows.
#[tokio::test(start_paused = true)]
async fn flows_without_claims_leave_new_flows_the_links_that_are_not_full() {
    let (second_home, junction) = (RelayId(2), RelayId(4));
    let (mut network, key) = (create_network(0, 1), SecretKey::generate(KeyKind::Authority));
    (network.version, network.authority_keys) = (1, vec![key.to_public_key()]);
    network.links.clear();
    network.relays.iter_mut().for_each(|relay| relay.ports.clear());
    for relays in [[1, 3], [3, 5], [1, 6], [6, 5], [2, 4], [4, 5], [1, 0], [1, 7]] {
        let relays = relays.map(RelayId);
        let cell_bytes = if relays.contains(&second_home) { 400 } else { 1_400 };
        let cells_per_slot = if relays.contains(&junction) { 1 } else { 4 };
        let schedule = Schedule { cell_bytes, period_us: 10_000, cells_per_slot };
        let link = Link::new(relays, 2 * NS_PER_MS, 1_000_000_000);
        network.add_link(Link { schedules: [schedule; 2], ..link }).unwrap();
    }
    add_planner(&mut network, INGRESS);
    let mut cluster = Cluster::start(network, 1).await;
    let spec = FlowSpec {
        deadline_ns: 500 * NS_PER_MS,
        max_message_bytes: 200,
        burst_messages: 1,
        message_interval_ns: NS_PER_S / 20,
        protection: Protection::Full,
        ..create_telemetry_spec()
    };
    let opens = (0..60).map(|index| create_open_with_spec(&index.to_string(), spec.clone()));
    cluster.run_operations(opens).await.into_iter().for_each(|result| _ = expect_grant(result));
    let add_home = |network: &mut Network| {
        network.endpoints[spec.source.to_index()].home_relays.push(second_home);
    };
    publish_change(&mut cluster, &key, add_home).await;
    cluster.advance_time(5_000).await;
    assert!((40..60).contains(&count_impaired_flows(&cluster, &[])));
    let source = EndpointId::from_index(junction.to_index());
    let trip = FlowSpec { source, class: FlowClass::Trip, protection: Protection::None, ..spec };
    for index in 0..10 {
        let open = create_open_with_spec(&format!("new{index}"), trip.clone());
        expect_grant(cluster.run_operation(junction, open).await);
    }
}

#[tokio::test(start_paused = true)]
async fn version_that_takes_claimed_routes_needs_force() {
    let (mut cluster, key) = start_full_grid(&create_telemetry_spec()).await;
    cluster.crash_relay(TRANSIT);
    let link = cluster.network.find_direction(JUNCTION, TRANSIT).unwrap().to_link();
    // Only claims must remain on the link, or booked routes would refuse the version first.
    let has_left_link = |cluster: &Cluster| {
        let records = cluster.read_leader_records();
        let mut routes = records.iter().flat_map(|record| record.grant.iter_routes());
        routes.all(|route| route.iter_hops().all(|hop| hop.direction.to_link() != link))
    };
    cluster.wait_until(5_000, has_left_link).await;
    cluster.crash_relay(DETOUR);
    cluster.advance_time(3_000).await;
    let changes: [fn(&mut Link); 2] = [
        |link| {
            link.schedules = [Schedule { cell_bytes: 192, period_us: 4_000, cells_per_slot: 1 }; 2]
        },
        |link| link.latency_ns = 200 * NS_PER_MS,
    ];
    for change_link in changes {
        let next = create_next_version(&cluster, &key, |network| {
            change_link(&mut network.links[link.to_index()])
        });
        let reply = call_leader(&mut cluster, create_stage(&next, false)).await;
        assert!(
            matches!(&reply, OperatorReply::Refused(cause) if cause.contains("lost to a fault")),
            "{reply:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn cut_line_behind_a_full_link_is_replaced_while_the_cut_lasts() {
    let spec = FlowSpec { deadline_ns: 500 * NS_PER_MS, ..create_trip_spec(Protection::None) };
    let (mut cluster, _) = start_full_grid(&spec).await;
    let cut = cluster.network.find_direction(TRANSIT, EGRESS).unwrap();
    set_link_state(&mut cluster, cut, false);
    // A link that flaps costs no flow its route.
    cluster.advance_time(1_900).await;
    assert!(count_impaired_flows(&cluster, &[cut]) > 50);
    assert_eq!(count_claims(&cluster), 0);
    cluster.advance_time(10_000).await;
    assert_eq!(count_impaired_flows(&cluster, &[cut]), 0);
}

/// Returns a network with one planner at `planner` and only `links`, each with its latency and its cells in 4 ms.
fn create_sparse_network(planner: RelayId, links: &[([u16; 2], u64, u16)]) -> Network {
    let mut network = create_network(0, 1);
    network.links.clear();
    network.relays.iter_mut().for_each(|relay| relay.ports.clear());
    for &(relays, latency_ms, cells_per_slot) in links {
        let schedule = Schedule { cell_bytes: 1_400, period_us: 4_000, cells_per_slot };
        let link = Link::new(relays.map(RelayId), latency_ms * NS_PER_MS, 1_000_000_000);
        network.add_link(Link { schedules: [schedule; 2], ..link }).unwrap();
    }
    add_planner(&mut network, planner);
    network
}

/// The routes are 1-3-5 and 2-0-4. Without the line 1-3, a pair needs 1-6-4 and 2-0-5, and the link 2-0 fits one route.
#[tokio::test(start_paused = true)]
async fn only_working_route_is_dropped_only_for_homes_that_serve_the_clients() {
    let (second_ingress, second_egress) = (RelayId(2), RelayId(4));
    for fault in ["cut", "sole sender", "sole receiver", "restart"] {
        let links = [
            ([1, 3], 1, 4),
            ([3, 5], 1, 4),
            ([2, 0], 1, 1),
            ([0, 4], 1, 4),
            ([0, 5], 1, 4),
            ([1, 6], 20, 4),
            ([6, 4], 20, 4),
            ([0, 7], 1, 4),
        ];
        let mut network = create_sparse_network(RelayId(0), &links);
        network.endpoints[INGRESS.to_index()].home_relays.push(second_ingress);
        network.endpoints[EGRESS.to_index()].home_relays.push(second_egress);
        let mut cluster = Cluster::start(network, 1).await;
        let spec = FlowSpec {
            deadline_ns: 2 * NS_PER_S,
            max_message_bytes: 1_000,
            message_interval_ns: NS_PER_S / 170,
            ..create_spec(FlowClass::Control)
        };
        let open = create_open_with_spec("a", spec.clone());
        let flow = expect_grant(cluster.run_operation(INGRESS, open).await);
        let sole_client = match fault {
            "sole sender" => Some((second_ingress, ClientKey::Sender(flow))),
            "sole receiver" => Some((second_egress, ClientKey::Receiver(spec.destinations[0]))),
            _ => None,
        };
        if let Some((home, client)) = sole_client {
            cluster.relays.get_mut(&home).unwrap().clients.insert(client);
        }
        cluster.advance_time(1_000).await;
        let cut = cluster.network.find_direction(INGRESS, TRANSIT).unwrap();
        if fault == "restart" {
            cluster.crash_relay(INGRESS);
            cluster.advance_time(4_000).await;
            cluster.start_relay(INGRESS);
        }
        set_link_state(&mut cluster, cut, false);
        // A restarted ingress rejects messages for one bound.
        for _ in 0..if sole_client.is_some() { 100 } else { 20 } {
            cluster.advance_time(100).await;
            let grant = &cluster.read_leader_records()[0].grant;
            let home = sole_client.map_or(second_ingress, |(home, _)| home);
            let mut ends = grant.iter_routes().flat_map(|route| [route.ingress, route.egress]);
            assert!(ends.any(|end| end == home), "{fault}");
        }
        if sole_client.is_none() {
            cluster.wait_until(20_000, |cluster| count_impaired_flows(cluster, &[cut]) == 0).await;
        }
    }
}

/// Telemetry fills the paths through 2 and 3 while the slow one through 4 is cut.
#[tokio::test(start_paused = true)]
async fn other_flows_are_moved_for_the_repair_of_a_trip() {
    let links = [
        ([1, 2], 2, 1),
        ([2, 5], 2, 1),
        ([1, 3], 2, 1),
        ([3, 5], 2, 1),
        ([1, 4], 40, 4),
        ([4, 5], 40, 4),
        ([1, 0], 1, 4),
        ([1, 6], 1, 4),
        ([1, 7], 1, 4),
    ];
    let mut cluster = Cluster::start(create_sparse_network(INGRESS, &links), 1).await;
    let network = cluster.network.clone();
    let trip = FlowSpec {
        deadline_ns: 58 * NS_PER_MS,
        max_message_bytes: 250,
        burst_messages: 12,
        message_interval_ns: NS_PER_S / 200,
        ..create_trip_spec(Protection::None)
    };
    expect_grant(cluster.run_operation(INGRESS, create_open_with_spec("trip", trip.clone())).await);
    let cut = cluster.read_leader_records()[0].grant.legs[0].routes[0].paths[0].hops[1].direction;
    let slow_line = network.find_direction(DETOUR, EGRESS).unwrap();
    set_link_state(&mut cluster, slow_line, false);
    cluster.advance_time(1_000).await;
    let telemetry = FlowSpec {
        class: FlowClass::Telemetry,
        deadline_ns: 500 * NS_PER_MS,
        burst_messages: 1,
        message_interval_ns: NS_PER_S / 50,
        ..trip
    };
    let opens = (0..100).map(|index| create_open_with_spec(&index.to_string(), telemetry.clone()));
    let results = cluster.run_operations(opens).await;
    assert!(matches!(results[..], [OperationResult::Granted(_), .., OperationResult::Refused(_)]));
    set_link_state(&mut cluster, slow_line, true);
    cluster.advance_time(3_000).await;
    set_link_state(&mut cluster, cut, false);
    cluster.advance_time(1_500).await;
    assert_eq!(count_impaired_flows(&cluster, &[cut]), 1);
    cluster.wait_until(5_000, |cluster| count_impaired_flows(cluster, &[cut]) == 0).await;
    assert_no_link_is_overbooked(&cluster);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue 21.78")]
async fn repair_uses_a_line_whose_larger_schedule_is_still_being_distributed() {
    let links = [
        ([1, 2], 2, 1),
        ([2, 5], 2, 1),
        ([1, 3], 9, 1),
        ([3, 5], 9, 1),
        ([1, 0], 1, 1),
        ([1, 4], 1, 1),
        ([1, 6], 1, 1),
        ([1, 7], 1, 1),
    ];
    let (mut network, key) =
        (create_sparse_network(INGRESS, &links), SecretKey::generate(KeyKind::Authority));
    (network.version, network.authority_keys) = (1, vec![key.to_public_key()]);
    let [cut, other] =
        [JUNCTION, TRANSIT].map(|relay| network.find_direction(relay, EGRESS).unwrap());
    let mut cluster = Cluster::start(network, 1).await;
    expect_grant(
        cluster.run_operation(INGRESS, create_open_with_spec("a", create_telemetry_spec())).await,
    );
    let next = create_next_version(&cluster, &key, |network| {
        network.set_schedule(other, Schedule { cells_per_slot: 2, ..network.get_schedule(other) });
    });
    assert_eq!(call_leader(&mut cluster, create_stage(&next, false)).await, OperatorReply::Done);
    set_link_state(&mut cluster, cut, false);
    cluster.advance_time(1_000).await;
    assert_eq!(count_impaired_flows(&cluster, &[cut]), 0, "known issue 21.78");
}

fn draw_spec(network: &Network, rng: &mut ChaCha8Rng) -> FlowSpec {
    let endpoint_count = if rng.random_bool(0.2) { 3 } else { 2 };
    let endpoints = rand::seq::index::sample(rng, network.endpoints.len(), endpoint_count);
    let mut endpoints = endpoints.iter().map(EndpointId::from_index);
    let classes = [(FlowClass::Trip, 40), (FlowClass::Alarm, 60), (FlowClass::Telemetry, 200)];
    let &(class, deadline_ms) = classes.choose(rng).unwrap();
    FlowSpec {
        source: endpoints.next().unwrap(),
        destinations: endpoints.collect(),
        class,
        deadline_ns: deadline_ms * NS_PER_MS,
        max_message_bytes: rng.random_range(100..2_000),
        burst_messages: rng.random_range(1..4),
        message_interval_ns: NS_PER_S / rng.random_range(1..20),
        protection: *[Protection::None, Protection::Full, Protection::Full].choose(rng).unwrap(),
    }
}

/// Fills the links of a ring. Then relays, links and planners fail and return at random while opens
/// continue. Returns the number of flows that are not `protected` in the end.
async fn run_random_faults(seed: u64) -> usize {
    let (rng, mut network) = (&mut ChaCha8Rng::seed_from_u64(seed), create_network(3, 1));
    for link in &mut network.links {
        link.latency_ns = rng.random_range(1..4) * NS_PER_MS;
        link.schedules
            .iter_mut()
            .for_each(|schedule| schedule.cells_per_slot = rng.random_range(1..3));
    }
    for homes in [[1, 2], [3, 4], [5, 7]] {
        network.add_endpoint(&format!("dual{}", homes[0]), &homes.map(RelayId)).unwrap();
    }
    let mut cluster = Cluster::start(network, seed).await;
    let (network, mut cuts) = (cluster.network.clone(), BTreeSet::new());
    for index in 0..500 {
        submit_at_home(
            &mut cluster,
            create_open_with_spec(&index.to_string(), draw_spec(&network, rng)),
        );
    }
    cluster.advance_time(3_000).await;
    let has_refusal = |result: &OperationResult| matches!(result, OperationResult::Refused(_));
    assert!(cluster.results.values().filter(|result| has_refusal(result)).count() > 50);
    let relays = Vec::from_iter((0..network.relays.len()).map(RelayId::from_index));
    for _ in 0..6 {
        match rng.random_range(0..6) {
            0 | 1 if cluster.relays.len() + 2 > relays.len() => {
                cluster.crash_relay(*relays.choose(rng).unwrap())
            }
            0..=2 => {
                let stopped = relays.iter().find(|relay| !cluster.relays.contains_key(relay));
                stopped.into_iter().for_each(|&relay| cluster.start_relay(relay));
            }
            3 | 4 => _ = cuts.insert(rng.random_range(0..2 * network.links.len())),
            _ => cluster.find_leader().into_iter().for_each(|leader| {
                cluster.crash_planner(leader);
                cluster.start_planner(leader);
            }),
        }
        for &index in &cuts {
            set_link_state(&mut cluster, DirectedLinkId::from_index(index), false);
        }
        submit_opens(&mut cluster, rng.random_range(200..4_000), || draw_spec(&network, rng)).await;
    }
    for relay in relays {
        match cluster.relays.contains_key(&relay) {
            true => cluster.report_links(relay),
            false => cluster.start_relay(relay),
        }
    }
    submit_opens(&mut cluster, 2_000, || draw_spec(&network, rng)).await;
    wait_until_protected(&mut cluster, 60).await
}

#[tokio::test(start_paused = true)]
async fn random_faults_and_opens_on_full_links_end_with_every_flow_protected() {
    for seed in 4..7 {
        assert_eq!(run_random_faults(seed).await, 0, "seed {seed}");
    }
}
