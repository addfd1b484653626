//! Repairs that need the capacity of the flow's own routes, and the release of replaced routes.

use flatwire_model::{
    EndpointId, FlowClass, FlowId, FlowSpec, Link, NS_PER_MS, NS_PER_S, Network, Protection,
    RelayId, Schedule,
};

use crate::claims::set_link_state;
use crate::harness::Cluster;
use crate::workload::*;

/// Starts the test network's relays with only `links`, and one planner at the ingress. The destination
/// has the homes `egresses`.
async fn start_grid(links: &[[u16; 2]], egresses: &[u16]) -> Cluster {
    let template = create_network(0, 1);
    let mut network = Network::default();
    network.policy = template.policy.clone();
    let site = network.add_site(template.sites[0].clone()).unwrap();
    for (relay, endpoint) in template.relays.iter().zip(&template.endpoints) {
        let id = network.add_relay(&relay.name, site).unwrap();
        let added = &mut network.relays[id.to_index()];
        (added.public_key, added.speed_percent) = (relay.public_key, relay.speed_percent);
        network.add_endpoint(&endpoint.name, &[id]).unwrap();
    }
    let schedule = Schedule { cell_bytes: 1_400, period_us: 4_000, cells_per_slot: 1 };
    for relays in links {
        let link = Link::new(relays.map(RelayId), 8 * NS_PER_MS, 1_000_000_000);
        network.add_link(Link { schedules: [schedule; 2], min_latency_ns: 0, ..link }).unwrap();
    }
    network.endpoints[EGRESS.to_index()].home_relays =
        egresses.iter().copied().map(RelayId).collect();
    add_planner(&mut network, INGRESS);
    Cluster::start(network, 1).await
}

/// Takes about 60% of the rate of a link of [`start_grid`].
fn create_large_spec() -> FlowSpec {
    FlowSpec {
        deadline_ns: 200 * NS_PER_MS,
        max_message_bytes: 900,
        message_interval_ns: NS_PER_S / 200,
        ..create_spec(FlowClass::Trip)
    }
}

async fn open_flow(cluster: &mut Cluster, spec: FlowSpec) -> FlowId {
    expect_grant(cluster.run_operation(INGRESS, create_open_with_spec("a", spec)).await)
}

/// Lists the relays past the ingress of each route that it uses, sorted.
fn list_paths(cluster: &Cluster, flow: FlowId) -> Vec<Vec<u16>> {
    let routes = cluster.relays[&INGRESS].flows[&flow].0.iter_routes();
    let mut paths = Vec::from_iter(routes.map(|route| {
        Vec::from_iter(route.iter_hops().map(|hop| cluster.network.get_receiver(hop.direction).0))
    }));
    paths.sort();
    paths
}

const DUAL_HOMED_LINKS: [[u16; 2]; 8] =
    [[1, 2], [1, 3], [2, 5], [3, 6], [2, 6], [1, 0], [1, 4], [1, 7]];

#[tokio::test(start_paused = true)]
async fn long_partner_is_found_although_the_survivor_does_not_fit_twice() {
    let links = [[1, 2], [2, 5], [1, 3], [3, 5], [1, 0], [0, 4], [4, 6], [6, 7], [7, 5]];
    let mut cluster = start_grid(&links, &[5]).await;
    let flow = open_flow(&mut cluster, create_large_spec()).await;
    cluster.crash_relay(RelayId(3));
    // The partner's age uncertainty needs smaller budgets on the survivor, which must be booked anew.
    cluster.wait_until(3_000, |cluster| list_paths(cluster, flow) == [[0, 4, 6, 7, 5]]).await;
    let expected = [vec![0, 4, 6, 7, 5], vec![2, 5]];
    cluster.wait_until(1_000, |cluster| list_paths(cluster, flow) == expected).await;
    cluster.assert_converged([flow]).await;
}

#[tokio::test(start_paused = true)]
async fn route_returns_to_its_home_although_a_link_does_not_hold_it_twice() {
    let mut cluster = start_grid(&DUAL_HOMED_LINKS, &[5, 6]).await;
    let flow = open_flow(&mut cluster, create_large_spec()).await;
    cluster.crash_relay(RelayId(5));
    cluster.wait_until(2_000, |cluster| list_paths(cluster, flow) == [[2, 6], [3, 6]]).await;
    cluster.start_relay(RelayId(5));
    cluster.wait_until(4_000, |cluster| list_paths(cluster, flow) == [[3, 6]]).await;
    // This flow would take the idle link from r2 to r5, which the returning route needs.
    let rival =
        FlowSpec { source: EndpointId(2), protection: Protection::None, ..create_large_spec() };
    cluster.run_operation(RelayId(2), create_open_with_spec("rival", rival)).await;
    cluster.wait_until(2_000, |cluster| list_paths(cluster, flow) == [[2, 5], [3, 6]]).await;
}

#[tokio::test(start_paused = true)]
async fn flow_regains_its_pair_although_its_single_route_blocks_both() {
    let links = [[1, 2], [2, 5], [1, 3], [3, 5], [2, 3], [1, 0], [1, 4], [1, 6], [1, 7]];
    let mut cluster = start_grid(&links, &[5]).await;
    let flow = open_flow(&mut cluster, create_large_spec()).await;
    let cuts = [[2, 5], [1, 3]]
        .map(|[a, b]| cluster.network.find_direction(RelayId(a), RelayId(b)).unwrap());
    cluster.advance_time(6_000).await;
    cuts.into_iter().for_each(|cut| set_link_state(&mut cluster, cut, false));
    cluster.wait_until(4_000, |cluster| list_paths(cluster, flow) == [[2, 3, 5]]).await;
    // The route stays while a claimed link is flapping.
    for is_in_service in [true, false] {
        set_link_state(&mut cluster, cuts[0], is_in_service);
        cluster.advance_time(3_000).await;
    }
    cuts.into_iter().for_each(|cut| set_link_state(&mut cluster, cut, true));
    cluster.advance_time(4_900).await;
    assert_eq!(list_paths(&cluster, flow), [[2, 3, 5]]);
    cluster.wait_until(4_000, |cluster| list_paths(cluster, flow) == [[2, 5], [3, 5]]).await;
    cluster.assert_converged([flow]).await;
}

#[tokio::test(start_paused = true)]
async fn flapping_home_accumulates_no_bookings() {
    let mut cluster = start_grid(&DUAL_HOMED_LINKS, &[5, 6]).await;
    let spec = FlowSpec { deadline_ns: NS_PER_S, ..create_spec(FlowClass::Telemetry) };
    let flow = open_flow(&mut cluster, spec).await;
    for _ in 0..10 {
        cluster.crash_relay(RelayId(5));
        cluster.advance_time(300).await;
        cluster.start_relay(RelayId(5));
        cluster.advance_time(1_200).await;
        // Two routes in use, and the two that each flap within the hold time of about 2 s has retired.
        assert!(cluster.read_leader_records()[0].iter_booked_routes().count() <= 6);
    }
    assert!(cluster.read_leader_records()[0].grant.version > 15);
    cluster.advance_time(1_000).await;
    assert!(
        cluster.read_leader_records()[0]
            .iter_booked_routes()
            .eq(cluster.relays[&INGRESS].flows[&flow].0.iter_routes())
    );
}

#[tokio::test(start_paused = true)]
async fn repair_of_one_destination_keeps_the_failed_route_of_another() {
    let links = [[1, 2], [2, 3], [3, 5], [2, 4], [4, 5], [1, 7], [1, 0], [1, 6]];
    let mut cluster = start_grid(&links, &[5]).await;
    let destinations = vec![EndpointId(5), EndpointId(7)];
    let spec = FlowSpec { destinations, protection: Protection::None, ..create_large_spec() };
    let flow = open_flow(&mut cluster, spec).await;
    let transit = list_paths(&cluster, flow)[0][1];
    cluster.crash_relay(RelayId(7));
    cluster.crash_relay(RelayId(transit));
    cluster.advance_time(4_000).await;
    assert_eq!(list_paths(&cluster, flow), [vec![2, 7 - transit, 5], vec![7]]);
}

#[tokio::test(start_paused = true)]
async fn hold_time_ends_sooner_once_the_link_is_no_longer_full() {
    let mut cluster =
        start_grid(&[[1, 5], [1, 0], [1, 2], [1, 3], [1, 4], [1, 6], [1, 7]], &[5]).await;
    let spec = FlowSpec {
        deadline_ns: NS_PER_S,
        burst_messages: 8,
        message_interval_ns: NS_PER_S / 10,
        protection: Protection::None,
        class: FlowClass::Control,
        ..create_large_spec()
    };
    let opens = (0..50).map(|index| create_open_with_spec(&index.to_string(), spec.clone()));
    cluster.run_operations(opens).await;
    let records = cluster.read_leader_records();
    let (last, others) = records.split_last().unwrap();
    cluster.run_operations(others.iter().map(|record| create_close(&record.grant.name))).await;
    cluster.advance_time(3_000).await;
    cluster.run_operation(INGRESS, create_close(&last.grant.name)).await;
    assert_eq!(cluster.read_leader_records().len(), records.len());
    cluster.wait_until(20_000, |cluster| cluster.read_leader_records().len() <= 1).await;
    cluster.wait_until(2_100, |cluster| cluster.read_leader_records().is_empty()).await;
}
