//! No placement, drain, repair or version takes a flow from the only home that its client reaches.

use flatwire_config::{KeyKind, SecretKey};
use flatwire_control::messages::{ClientDifferences, ClientKey, Operation, OperationResult};
use flatwire_control::monitor::{MonitorReply, MonitorRequest};
use flatwire_control::operator::{OperatorReply, OperatorRequest};
use flatwire_model::{
    AdminState, ClusterVersion, EndpointId, FlowClass, FlowId, FlowSpec, FlowState, HealthLabel,
    Network, NodeId, Protection, RelayId, Route,
};

use crate::circuits::create_circuit;
use crate::claims::set_link_state;
use crate::harness::Cluster;
use crate::network::{call_leader, create_next_version, create_stage, update_relays};
use crate::workload::*;

const SECOND_INGRESS: RelayId = RelayId(7);
const SECOND_EGRESS: RelayId = RelayId(4);

fn create_unprotected_spec() -> FlowSpec {
    FlowSpec { protection: Protection::None, ..create_spec(FlowClass::Trip) }
}

/// Starts a cluster in which both endpoints of [`create_spec`] have two homes.
async fn start_dual_homed_cluster(has_circuit: bool) -> (Cluster, SecretKey) {
    start_dual_homed_cluster_of_version(has_circuit, ClusterVersion::LATEST).await
}

async fn start_dual_homed_cluster_of_version(
    has_circuit: bool,
    version: ClusterVersion,
) -> (Cluster, SecretKey) {
    let (mut network, key) = (create_network(1, 16), SecretKey::generate(KeyKind::Authority));
    (network.version, network.authority_keys) = (1, vec![key.to_public_key()]);
    network.endpoints[INGRESS.to_index()].home_relays.push(SECOND_INGRESS);
    network.endpoints[EGRESS.to_index()].home_relays.push(SECOND_EGRESS);
    network.cluster_version = version;
    if has_circuit {
        network.circuits.set_circuits(vec![create_circuit("a", create_unprotected_spec(), 7)]);
    }
    (Cluster::start(network, 1).await, key)
}

async fn publish_change(
    cluster: &mut Cluster,
    key: &SecretKey,
    apply_change: impl FnOnce(&mut Network),
) {
    let next = create_next_version(cluster, key, apply_change);
    assert_eq!(call_leader(cluster, create_stage(&next, false)).await, OperatorReply::Done);
    update_relays(cluster, &next);
    let completion = OperatorRequest::CompleteNetwork { version: cluster.network.version };
    assert_eq!(call_leader(cluster, completion).await, OperatorReply::Done);
    cluster.advance_time(3_000).await;
}

fn attach_client(cluster: &mut Cluster, client: ClientKey, home: RelayId) {
    cluster.relays.get_mut(&home).unwrap().clients.insert(client);
}

fn read_routes(cluster: &Cluster) -> Vec<Route> {
    cluster.read_leader_records()[0].grant.legs[0].routes.clone()
}

fn read_ends(cluster: &Cluster) -> Vec<[RelayId; 2]> {
    read_routes(cluster).iter().map(|route| [route.ingress, route.egress]).collect()
}

fn read_version(cluster: &Cluster) -> u32 {
    cluster.read_leader_records()[0].grant.version
}

async fn count_flows_to_drain(cluster: &mut Cluster) -> u64 {
    match call_leader(cluster, OperatorRequest::ListFlowsToDrain).await {
        OperatorReply::Flows { flow_count, .. } => flow_count,
        reply => panic!("unexpected reply {reply:?}"),
    }
}

/// Returns the sender (`side` 0) or the receiver (1) of `flow`, its endpoint and its homes.
fn get_client(flow: FlowId, side: usize) -> (ClientKey, EndpointId, [RelayId; 2]) {
    let FlowSpec { source, destinations, .. } = create_unprotected_spec();
    [
        (ClientKey::Sender(flow), source, [INGRESS, SECOND_INGRESS]),
        (ClientKey::Receiver(destinations[0]), destinations[0], [EGRESS, SECOND_EGRESS]),
    ][side]
}

async fn open_unprotected_flow(cluster: &mut Cluster) -> FlowId {
    let open = create_open_with_spec("a", create_unprotected_spec());
    expect_grant(cluster.run_operation(INGRESS, open).await)
}

#[tokio::test(start_paused = true)]
async fn unprotected_flow_is_placed_at_the_sole_home_of_its_receiver() {
    let (receiver, _, homes) = get_client(FlowId(0), 1);
    for home in homes {
        let (mut cluster, _) = start_dual_homed_cluster(false).await;
        attach_client(&mut cluster, receiver, home);
        open_unprotected_flow(&mut cluster).await;
        assert_eq!((read_ends(&cluster)[0][1], read_version(&cluster)), (home, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn open_is_granted_although_an_unused_home_is_silent() {
    let (mut cluster, _) = start_dual_homed_cluster(false).await;
    cluster.partitioned.insert(NodeId::Relay(SECOND_EGRESS));
    let start_ms = cluster.now_ms;
    open_unprotected_flow(&mut cluster).await;
    assert!(cluster.now_ms - start_ms < 600);
}

#[tokio::test(start_paused = true)]
async fn unprotected_flow_keeps_both_homes_when_its_transit_drains_or_fails() {
    for is_drain in [true, false] {
        let (mut cluster, key) = start_dual_homed_cluster(false).await;
        let flow = open_unprotected_flow(&mut cluster).await;
        for (side, home) in [(0, INGRESS), (1, SECOND_EGRESS)] {
            let (_, endpoint, _) = get_client(flow, side);
            cluster.run_operation(home, Operation::MoveFlow { flow, endpoint, home }).await;
            cluster.advance_time(1_000).await;
        }
        let (route, ends) = (read_routes(&cluster).remove(0), read_ends(&cluster));
        assert_eq!((route.iter_hops().count(), route.egress), (2, SECOND_EGRESS));
        let transit = cluster.network.get_receiver(route.paths[0].hops[0].direction);
        if is_drain {
            let drain = |network: &mut Network| {
                network.relays[transit.to_index()].state = AdminState::Draining
            };
            publish_change(&mut cluster, &key, drain).await;
        } else {
            cluster.crash_relay(transit);
            cluster.advance_time(1_000).await;
        }
        assert_ne!(read_routes(&cluster), [route]);
        assert_eq!(read_ends(&cluster), ends);
    }
}

#[tokio::test(start_paused = true)]
async fn unprotected_flow_leaves_a_draining_home_once_its_client_reaches_the_other() {
    for (side, has_circuit) in [(0, false), (1, false), (0, true), (1, true)] {
        let (mut cluster, key) = start_dual_homed_cluster(has_circuit).await;
        let (client, _, homes) = get_client(open_unprotected_flow(&mut cluster).await, side);
        let home = read_ends(&cluster)[0][side];
        attach_client(&mut cluster, client, home);
        let drain =
            |network: &mut Network| network.relays[home.to_index()].state = AdminState::Draining;
        publish_change(&mut cluster, &key, drain).await;
        cluster.advance_time(5_000).await;
        assert_eq!((read_version(&cluster), count_flows_to_drain(&mut cluster).await), (1, 1));
        homes.into_iter().for_each(|home| attach_client(&mut cluster, client, home));
        cluster.advance_time(2_000).await;
        assert_ne!(read_ends(&cluster)[0][side], home);
        assert_eq!(count_flows_to_drain(&mut cluster).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn unprotected_circuit_stays_at_the_sole_home_of_its_client_until_that_reaches_the_other() {
    for side in 0..2 {
        let (mut cluster, key) = start_dual_homed_cluster(true).await;
        let flow = cluster.network.circuits.get_entries()[0].flow;
        let (client, endpoint, [own_home, home]) = get_client(flow, side);
        attach_client(&mut cluster, client, home);
        let read_state = |cluster: &Cluster| (read_ends(cluster)[0][side], read_version(cluster));
        // Relay 3 is no home of `endpoint`.
        for (requester, expected) in [(RelayId(3), (own_home, 1)), (home, (home, 2))] {
            for _ in 0..3 {
                cluster
                    .run_operation(requester, Operation::MoveFlow { flow, endpoint, home })
                    .await;
                cluster.advance_time(1_000).await;
                assert_eq!(read_state(&cluster), expected);
            }
        }
        cluster.stall_planners(4_500).await;
        cluster.advance_time(5_000).await;
        assert_eq!(read_state(&cluster), (home, 2));
        let circuit = create_circuit("a", create_unprotected_spec(), 3);
        let own_routes = circuit.legs[0].routes.clone();
        publish_change(&mut cluster, &key, |network| network.circuits.set_circuits(vec![circuit]))
            .await;
        assert_eq!(read_state(&cluster), (home, 3));
        attach_client(&mut cluster, client, own_home);
        cluster.advance_time(1_200).await;
        assert_eq!((read_routes(&cluster), read_version(&cluster)), (own_routes, 4));
    }
}

#[tokio::test(start_paused = true)]
async fn protected_flow_has_a_route_between_the_sole_homes_of_its_clients_while_they_need_it() {
    let (mut cluster, _) = start_dual_homed_cluster(false).await;
    let flow = cluster.open_flow("a").await;
    let pair_ends = read_ends(&cluster);
    let ends @ [home, egress] =
        [pair_ends[0][0], pair_ends[1][1]].max([pair_ends[1][0], pair_ends[0][1]]);
    let [(sender, endpoint, _), (receiver, ..)] = [0, 1].map(|side| get_client(flow, side));
    for (client, relay, route_count) in [(sender, home, 2), (receiver, egress, 3)] {
        attach_client(&mut cluster, client, relay);
        for _ in 0..2 {
            cluster.run_operation(home, Operation::MoveFlow { flow, endpoint, home }).await;
            cluster.advance_time(1_000).await;
        }
        assert_eq!(read_routes(&cluster).len(), route_count);
    }
    cluster.advance_time(6_000).await;
    assert_eq!(read_ends(&cluster)[2..], [ends]);
    attach_client(&mut cluster, sender, INGRESS);
    cluster.advance_time(1_200).await;
    assert_eq!(read_ends(&cluster), pair_ends);
}

/// The source's homes are 1 and 7, and the destination's 5 and 4. After the cuts, every path crosses 7>6.
#[tokio::test(start_paused = true)]
async fn protected_flow_without_a_pair_gets_a_route_between_the_sole_homes_of_its_clients() {
    let all_ends = [INGRESS, SECOND_INGRESS].map(|home| [[home, EGRESS], [home, SECOND_EGRESS]]);
    for (ends, is_known_early) in
        all_ends.as_flattened().iter().flat_map(|&ends| [(ends, true), (ends, false)])
    {
        let (mut cluster, _) = start_dual_homed_cluster(false).await;
        let flow = expect_grant(
            cluster
                .run_operation(INGRESS, create_open_with_spec("a", create_spec(FlowClass::Alarm)))
                .await,
        );
        let attach_clients = |cluster: &mut Cluster| {
            (0..2).for_each(|side| attach_client(cluster, get_client(flow, side).0, ends[side]))
        };
        if is_known_early {
            attach_clients(&mut cluster);
        }
        for relays in [[1, 3], [1, 2], [0, 2], [0, 6], [7, 5]] {
            let direction = cluster.network.find_direction(RelayId(relays[0]), RelayId(relays[1]));
            set_link_state(&mut cluster, direction.unwrap(), false);
        }
        cluster.advance_time(300).await;
        if !is_known_early {
            attach_clients(&mut cluster);
            cluster.advance_time(1_000).await;
            let (endpoint, home) = (get_client(flow, 0).1, ends[0]);
            cluster.run_operation(home, Operation::MoveFlow { flow, endpoint, home }).await;
            cluster.advance_time(300).await;
        }
        let crosses_bridge = |route: &Route| {
            let bridge = cluster.network.find_direction(SECOND_INGRESS, RelayId(6));
            route.iter_hops().any(|hop| Some(hop.direction) == bridge)
        };
        let routes = read_routes(&cluster);
        assert!(
            routes
                .iter()
                .any(|route| [route.ingress, route.egress] == ends && crosses_bridge(route)),
            "{ends:?}, {is_known_early}: {routes:?}"
        );
    }
}

/// No relay requests a move, as if the receiver's other connection were silent or the flow idle.
#[tokio::test(start_paused = true)]
async fn reports_of_the_homes_give_a_protected_flow_the_route_that_its_clients_need() {
    for has_pair in [true, false] {
        let (mut cluster, _) = start_dual_homed_cluster(false).await;
        let flow = cluster.open_flow("a").await;
        // Every path to the first egress then passes the second.
        for neighbor in [3, 6, 7].map(RelayId).into_iter().filter(|_| !has_pair) {
            let direction = cluster.network.find_direction(neighbor, EGRESS).unwrap();
            set_link_state(&mut cluster, direction, false);
        }
        cluster.advance_time(3_000).await;
        let [ingress, _] =
            *read_ends(&cluster).iter().find(|ends| ends[1] == SECOND_EGRESS).unwrap();
        let [(sender, ..), (receiver, endpoint, _)] = [0, 1].map(|side| get_client(flow, side));
        let mut reports = vec![(SECOND_EGRESS, ClientDifferences::new(vec![endpoint], Vec::new()))];
        attach_client(&mut cluster, receiver, EGRESS);
        if has_pair {
            reports.push((ingress, ClientDifferences::new(Vec::new(), vec![flow])));
            attach_client(&mut cluster, sender, ingress);
        }
        for (relay, differences) in reports {
            cluster
                .relays
                .get_mut(&relay)
                .unwrap()
                .control
                .report_client_differences(differences.into());
        }
        let is_served = |cluster: &Cluster| {
            read_routes(cluster).iter().any(|route| {
                let last_hop = route.iter_hops().last().unwrap();
                route.egress == EGRESS
                    && match has_pair {
                        true => route.ingress == ingress,
                        false => cluster.network.get_sender(last_hop.direction) == SECOND_EGRESS,
                    }
            })
        };
        assert!(!is_served(&cluster));
        cluster.wait_until(500, is_served).await;
    }
}

#[tokio::test(start_paused = true)]
async fn drain_names_a_protected_flow_until_its_client_reaches_the_other_home() {
    for side in 0..2 {
        let (mut cluster, key) = start_dual_homed_cluster(false).await;
        let (client, _, [home, other_home]) = get_client(cluster.open_flow("a").await, side);
        attach_client(&mut cluster, client, home);
        let drain =
            |network: &mut Network| network.relays[home.to_index()].state = AdminState::Draining;
        publish_change(&mut cluster, &key, drain).await;
        assert_eq!(count_flows_to_drain(&mut cluster).await, 1, "side {side}");
        attach_client(&mut cluster, client, other_home);
        assert_eq!(count_flows_to_drain(&mut cluster).await, 0, "side {side}");
        // A home that does not answer may have lost the client.
        cluster.partitioned.insert(NodeId::Relay(other_home));
        assert_eq!(count_flows_to_drain(&mut cluster).await, 1, "side {side}");
    }
}

/// Returns the state of the only flow in the console's detail and in its listing.
async fn read_monitored_states(cluster: &mut Cluster, flow: FlowId) -> (FlowState, HealthLabel) {
    let requests = [MonitorRequest::GetFlow(flow), MonitorRequest::ScanFlows(Default::default())];
    let mut replies = Vec::new();
    for request in requests {
        replies.push(call_leader(cluster, OperatorRequest::Monitor(request)).await);
    }
    match &replies[..] {
        [
            OperatorReply::Monitor(MonitorReply::Flow(Some(detail))),
            OperatorReply::Monitor(MonitorReply::Flows(scan)),
        ] => (detail.health.state, scan.rows[0].rank.state),
        replies => panic!("unexpected replies {replies:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn leader_reports_a_flow_as_down_while_its_client_reaches_only_a_home_without_a_route() {
    let versions = [ClusterVersion::V3, ClusterVersion::LATEST];
    for (version, side) in versions.into_iter().flat_map(|version| [(version, 0), (version, 1)]) {
        let (mut cluster, key) = start_dual_homed_cluster_of_version(false, version).await;
        let flow = open_unprotected_flow(&mut cluster).await;
        let (_, endpoint, homes) = get_client(flow, side);
        let used_home = read_ends(&cluster)[0][side];
        let home = if homes[0] == used_home { homes[1] } else { homes[0] };
        // The sender's only home reports it, and the home that a receiver lacks.
        let reporter = if side == 0 { home } else { used_home };
        // No new route may use the links of that home, so the flow cannot move.
        publish_change(&mut cluster, &key, |network| {
            let links = network.links.iter_mut().filter(|link| link.relays.contains(&home));
            links.for_each(|link| link.state = AdminState::Draining);
        })
        .await;
        assert_eq!(read_ends(&cluster)[0][side], used_home);
        // From cluster version 4 on, the homes report their clients, and a request for a move is no report.
        let send_report = |cluster: &mut Cluster, differences: ClientDifferences| {
            if version >= ClusterVersion::V4 {
                let control = &mut cluster.relays.get_mut(&reporter).unwrap().control;
                control.report_client_differences(differences.into());
            }
        };
        let differences = match side {
            0 => ClientDifferences::new(Vec::new(), vec![flow]),
            _ => ClientDifferences::new(vec![endpoint], Vec::new()),
        };
        send_report(&mut cluster, differences);
        cluster.run_operation(reporter, Operation::MoveFlow { flow, endpoint, home }).await;
        let states = read_monitored_states(&mut cluster, flow).await;
        assert_eq!(states, (FlowState::Down, HealthLabel::Down), "{version:?}, side {side}");
        let list = Operation::List { source: None, after: None };
        let OperationResult::Listed { grants, sole_homes, .. } =
            cluster.run_operation(INGRESS, list).await
        else {
            panic!("the leader lists no flows");
        };
        assert!(!sole_homes.is_route_served(&grants[0], &grants[0].legs[0].routes[0]));
        send_report(&mut cluster, ClientDifferences::default());
        cluster.advance_time(2_500).await;
        let states = read_monitored_states(&mut cluster, flow).await;
        assert_eq!(states, (FlowState::Protected, HealthLabel::Unprotected));
    }
}
