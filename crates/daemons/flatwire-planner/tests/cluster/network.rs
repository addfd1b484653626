//! Replacing the network of a running ledger.

use flatwire_config::{KeyKind, NodeConfig, SecretKey, SignedNetwork};
use flatwire_control::messages::{OperationResult, PlannerReply, PlannerRequest, decode, encode};
use flatwire_control::operator::{OperatorReply, OperatorRequest, compress_network};
use flatwire_model::{
    AdminState, ClusterVersion, FlowClass, FlowSpec, Link, NS_PER_MS, NS_PER_S, Network, Policy,
    RelayId, Schedule,
};

use crate::harness::Cluster;
use crate::restores::{create_backup, publish_change, restore_backup};
use crate::workload::*;

pub(crate) async fn start_signed_cluster() -> (Cluster, SecretKey) {
    start_cluster_of_version(ClusterVersion::LATEST).await
}

pub(crate) async fn start_cluster_of_version(
    cluster_version: ClusterVersion,
) -> (Cluster, SecretKey) {
    let key = SecretKey::generate(KeyKind::Authority);
    let mut network = create_network(3, 16);
    network.cluster_version = cluster_version;
    (network.version, network.authority_keys) = (1, vec![key.to_public_key()]);
    (Cluster::start(network, 1).await, key)
}

pub(crate) fn send_request(cluster: &mut Cluster, request: &OperatorRequest) {
    let (now_ns, leader) = (cluster.get_now_ns(), cluster.find_leader());
    let relay = cluster.relays.get_mut(&INGRESS).unwrap();
    relay.planner_reply = None;
    relay.control.send_planner_request(
        now_ns,
        leader,
        &PlannerRequest::Operator(encode(request)),
        2 * NS_PER_S,
    );
}

pub(crate) async fn call_leader(cluster: &mut Cluster, request: OperatorRequest) -> OperatorReply {
    cluster.wait_until(2_000, |cluster| cluster.find_leader().is_some()).await;
    send_request(cluster, &request);
    cluster.wait_until(2_000, |cluster| cluster.relays[&INGRESS].planner_reply.is_some()).await;
    match &cluster.relays[&INGRESS].planner_reply {
        Some(PlannerReply::Operator(body)) => decode(body).unwrap(),
        reply => panic!("unexpected reply {reply:?}"),
    }
}

pub(crate) fn create_next_version(
    cluster: &Cluster,
    key: &SecretKey,
    apply_change: impl FnOnce(&mut Network),
) -> SignedNetwork {
    let mut network = (*cluster.network).clone();
    network.version += 1;
    apply_change(&mut network);
    SignedNetwork::sign(&network, key).unwrap()
}

pub(crate) fn create_stage(network: &SignedNetwork, is_forced: bool) -> OperatorRequest {
    OperatorRequest::StageNetwork {
        signed_network: compress_network(&network.to_bytes()),
        operator: "test".into(),
        is_forced,
    }
}

pub(crate) fn update_relays(cluster: &mut Cluster, network: &SignedNetwork) {
    cluster.network = network.get_network().clone();
    let now_ns = cluster.get_now_ns();
    for relay in cluster.relays.values_mut() {
        relay.control.handle_network(now_ns, cluster.network.clone());
    }
}

fn raise_latencies(network: &mut Network) {
    network.links.iter_mut().for_each(|link| link.latency_ns = 30 * NS_PER_MS);
}

#[tokio::test(start_paused = true)]
async fn force_closes_a_denied_flow_but_never_breaks_a_bound() {
    let (mut cluster, key) = start_signed_cluster().await;
    let flow = cluster.open_flow("a").await;
    let slower = create_next_version(&cluster, &key, raise_latencies);
    let reply = call_leader(&mut cluster, create_stage(&slower, true)).await;
    assert_eq!(reply, OperatorReply::Refused("flow e1/a would exceed its bound".into()));
    let denying = create_next_version(&cluster, &key, |network| network.policy = Policy::default());
    let reply = call_leader(&mut cluster, create_stage(&denying, false)).await;
    assert!(matches!(reply, OperatorReply::Refused(_)));
    cluster.assert_converged([flow]).await;
    assert_eq!(call_leader(&mut cluster, create_stage(&denying, true)).await, OperatorReply::Done);
    cluster.assert_converged([]).await;
    let expected = OperatorReply::Flows { flow_count: 1, names: vec!["e1/a".into()] };
    assert_eq!(call_leader(&mut cluster, OperatorRequest::ListClosedFlows).await, expected);
}

#[tokio::test(start_paused = true)]
async fn relays_that_all_missed_a_schedule_change_get_no_flow_until_they_have_it() {
    let (mut cluster, key) = start_signed_cluster().await;
    let next = create_next_version(&cluster, &key, |network| {
        let schedules = network.links.iter_mut().flat_map(|link| &mut link.schedules);
        schedules.for_each(|schedule| schedule.cells_per_slot *= 2);
    });
    assert_eq!(call_leader(&mut cluster, create_stage(&next, false)).await, OperatorReply::Done);
    call_leader(&mut cluster, OperatorRequest::CompleteNetwork { version: 2 }).await;
    let result = cluster.run_operation(INGRESS, create_open("outdated")).await;
    assert!(matches!(result, OperationResult::Refused(_)), "{result:?}");
    update_relays(&mut cluster, &next);
    let flow = cluster.open_flow("current").await;
    cluster.assert_converged([flow]).await;
}

#[tokio::test(start_paused = true)]
async fn an_open_and_a_version_that_breaks_its_bound_never_both_succeed() {
    let versions = ClusterVersion::OLDEST.iter_to_latest();
    for (version, delay_ms) in versions.flat_map(|version| (0..24).map(move |ms| (version, ms))) {
        let (mut cluster, key) = start_cluster_of_version(version).await;
        let stage = create_stage(&create_next_version(&cluster, &key, raise_latencies), false);
        send_request(&mut cluster, &stage);
        cluster.advance_time(delay_ms).await;
        let result = cluster.run_operation(INGRESS, create_open("a")).await;
        cluster.advance_time(100).await;
        let is_committed =
            cluster.relays[&INGRESS].planner_reply == Some(OperatorReply::Done.into());
        assert_ne!(
            matches!(result, OperationResult::Granted(_)),
            is_committed,
            "delay_ms {delay_ms}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_link_is_unused_until_completion_even_across_a_restart() {
    let (mut cluster, key) = start_signed_cluster().await;
    let next = create_next_version(&cluster, &key, |network| {
        network.add_link(Link { relays: [INGRESS, EGRESS], ..network.links[0].clone() }).unwrap();
        // Makes the archive span several log entries.
        for index in 0..12_000 {
            network.add_endpoint(&format!("added{index}"), &[EGRESS]).unwrap();
        }
    });
    assert_eq!(call_leader(&mut cluster, create_stage(&next, false)).await, OperatorReply::Done);
    for id in cluster.list_planners() {
        cluster.crash_planner(id);
        cluster.start_planner(id);
    }
    update_relays(&mut cluster, &next);
    // Brings the new link into service.
    cluster.start_relay(EGRESS);
    cluster.advance_time(2_000).await;
    cluster.open_flow("before").await;
    call_leader(&mut cluster, OperatorRequest::CompleteNetwork { version: 2 }).await;
    cluster.open_flow("after").await;
    let records = cluster.read_leader_records();
    let uses_new_link = records
        .iter()
        .map(|record| record.grant.iter_routes().any(|route| route.iter_hops().count() == 1));
    assert!(uses_new_link.eq([false, true]));
}

#[tokio::test(start_paused = true)]
async fn a_version_replaces_the_leader_with_a_new_member() {
    let (mut cluster, key) = start_signed_cluster().await;
    let first = cluster.open_flow("a").await;
    let (replaced, remaining) = (cluster.find_leader().unwrap(), cluster.list_followers());
    let next = create_next_version(&cluster, &key, |network| {
        network.planners[replaced.to_index()].state = AdminState::Removed;
        add_planner(network, RelayId(6));
    });
    assert_eq!(call_leader(&mut cluster, create_stage(&next, false)).await, OperatorReply::Done);
    update_relays(&mut cluster, &next);
    cluster.start_planner(cluster.list_planners()[3]);
    cluster.advance_time(5_000).await;
    // A majority now needs the new member.
    cluster.crash_planner(replaced);
    cluster.crash_planner(remaining[0]);
    let second = cluster.open_flow("b").await;
    cluster.assert_converged([first, second]).await;
}

#[tokio::test(start_paused = true)]
async fn raft_timers_follow_a_network_with_longer_round_trips() {
    let (mut cluster, key) = start_signed_cluster().await;
    let slower = create_next_version(&cluster, &key, raise_latencies);
    assert_eq!(call_leader(&mut cluster, create_stage(&slower, false)).await, OperatorReply::Done);
    update_relays(&mut cluster, &slower);
    let completion = OperatorRequest::CompleteNetwork { version: 2 };
    assert_eq!(call_leader(&mut cluster, completion).await, OperatorReply::Done);
    let spec = FlowSpec { deadline_ns: NS_PER_S, ..create_spec(FlowClass::Trip) };
    let mut flows = Vec::new();
    for index in 0..50 {
        let open = create_open_with_spec(&index.to_string(), spec.clone());
        flows.push(expect_grant(cluster.run_operation(INGRESS, open).await));
    }
    cluster.assert_converged(flows).await;

    let leader = cluster.find_leader().unwrap();
    cluster.crash_planner(leader);
    cluster.advance_time(800).await;
    assert_eq!(
        cluster.find_leader(),
        None,
        "the election timeout is still that of the old network"
    );
    cluster.wait_until(2_000, |cluster| cluster.find_leader().is_some()).await;
}

#[tokio::test(start_paused = true)]
async fn lowered_max_flows_is_refused_or_closes_the_newest_flows() {
    let (mut cluster, key) = start_signed_cluster().await;
    let flows =
        [cluster.open_flow("c").await, cluster.open_flow("b").await, cluster.open_flow("a").await];
    let next =
        create_next_version(&cluster, &key, |network| network.policy.rules[0].max_flows = Some(1));
    let reply = call_leader(&mut cluster, create_stage(&next, false)).await;
    assert!(
        matches!(&reply, OperatorReply::Refused(cause) if cause.contains("max_flows = 1")),
        "{reply:?}"
    );
    cluster.assert_converged(flows).await;
    assert_eq!(call_leader(&mut cluster, create_stage(&next, true)).await, OperatorReply::Done);
    cluster.assert_converged([flows[0]]).await;
    let expected =
        OperatorReply::Flows { flow_count: 2, names: vec!["e1/b".into(), "e1/a".into()] };
    assert_eq!(call_leader(&mut cluster, OperatorRequest::ListClosedFlows).await, expected);
}

#[tokio::test(start_paused = true)]
async fn added_planners_report_themselves_as_voters_only_once_they_can_elect_a_leader() {
    let key = SecretKey::generate(KeyKind::Authority);
    let mut network = create_network(1, 16);
    (network.version, network.authority_keys) = (1, vec![key.to_public_key()]);
    let mut cluster = Cluster::start(network, 1).await;
    let next = create_next_version(&cluster, &key, |network| {
        [2, 4].into_iter().for_each(|relay| _ = add_planner(network, RelayId(relay)));
    });
    assert_eq!(call_leader(&mut cluster, create_stage(&next, false)).await, OperatorReply::Done);
    update_relays(&mut cluster, &next);
    let ids = cluster.list_planners();
    ids[1..].iter().for_each(|&id| cluster.start_planner(id));
    let is_complete = |cluster: &Cluster| {
        cluster.planners.values().all(|planner| planner.handle.get_status().voters == ids)
    };
    cluster.wait_until(5_000, is_complete).await;
    cluster.crash_planner(ids[0]);
    cluster.open_flow("a").await;
}

#[tokio::test(start_paused = true)]
async fn flow_that_cannot_leave_a_new_stub_relay_is_degraded_and_listed() {
    let (mut cluster, key) = start_signed_cluster().await;
    cluster.open_flow("a").await;
    let next = create_next_version(&cluster, &key, |network| {
        [4, 6, 7].into_iter().for_each(|index| network.relays[index].transit = false)
    });
    assert_eq!(call_leader(&mut cluster, create_stage(&next, true)).await, OperatorReply::Done);
    cluster.advance_time(1_000).await;
    let expected = OperatorReply::Flows { flow_count: 1, names: vec!["e1/a".into()] };
    assert_eq!(call_leader(&mut cluster, OperatorRequest::ListFlowsToDrain).await, expected);
    let grant = cluster.read_leader_records()[0].grant.clone();
    let health = flatwire_model::assess_flow(next.get_network(), &grant, |_| true);
    assert_eq!(health.state, flatwire_model::FlowState::Degraded);
    update_relays(&mut cluster, &next);
    call_leader(&mut cluster, OperatorRequest::CompleteNetwork { version: 2 }).await;
    let unrelated = create_next_version(&cluster, &key, |_| ());
    assert_eq!(
        call_leader(&mut cluster, create_stage(&unrelated, true)).await,
        OperatorReply::Done
    );
    let expected = OperatorReply::Flows { flow_count: 0, names: Vec::new() };
    assert_eq!(call_leader(&mut cluster, OperatorRequest::ListFlowsToDrain).await, expected);
}

/// A backup holds the same image as a snapshot.
#[tokio::test(start_paused = true)]
async fn ledger_image_keeps_the_new_stub_relays_and_the_closed_flows_of_its_version() {
    let (mut cluster, key) = start_signed_cluster().await;
    cluster.open_flow("a").await;
    cluster.open_flow("b").await;
    let next = create_next_version(&cluster, &key, |network| {
        network.policy.rules[0].max_flows = Some(1);
        [4, 6, 7].into_iter().for_each(|index| network.relays[index].transit = false)
    });
    assert_eq!(call_leader(&mut cluster, create_stage(&next, true)).await, OperatorReply::Done);
    update_relays(&mut cluster, &next);
    call_leader(&mut cluster, OperatorRequest::CompleteNetwork { version: 2 }).await;
    cluster.advance_time(3_000).await;
    let backup = create_backup(&cluster);
    restore_backup(&mut cluster, &key, &backup);
    cluster.advance_time(3_000).await;
    for (request, name) in
        [(OperatorRequest::ListFlowsToDrain, "e1/a"), (OperatorRequest::ListClosedFlows, "e1/b")]
    {
        let expected = OperatorReply::Flows { flow_count: 1, names: vec![name.into()] };
        assert_eq!(call_leader(&mut cluster, request).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn planner_that_restarts_with_a_rotated_key_serves_the_relays_that_lack_the_version() {
    let mut cluster = Cluster::start(create_network(1, 16), 1).await;
    let (id, directory) = (cluster.find_leader().unwrap(), tempfile::tempdir().unwrap());
    let rotate_key = |cluster: &mut Cluster, file_name| {
        let key = SecretKey::create(&directory.path().join(file_name), KeyKind::Node).unwrap();
        std::sync::Arc::make_mut(&mut cluster.network).planners[0].public_key = key.to_public_key();
    };
    rotate_key(&mut cluster, "old.key");
    (0..8).map(RelayId).for_each(|relay| cluster.start_relay(relay));
    rotate_key(&mut cluster, "new.key");
    let config = NodeConfig {
        name: "p0".into(),
        network_file: Default::default(),
        authority_keys: Vec::new(),
        key_directory: directory.path().into(),
        state_directory: Default::default(),
    };
    cluster.node_configs.insert(id, config);
    cluster.crash_planner(id);
    cluster.start_planner(id);
    cluster.open_flow("a").await;
}

#[tokio::test(start_paused = true)]
async fn version_whose_reverse_cells_break_a_bound_is_refused_from_cluster_version_4() {
    for (cluster_version, is_refused) in [(ClusterVersion::V3, false), (ClusterVersion::V4, true)] {
        let key = SecretKey::generate(KeyKind::Authority);
        let mut network = create_network(3, 1);
        (network.version, network.authority_keys) = (1, vec![key.to_public_key()]);
        network.cluster_version = cluster_version;
        for link in &mut network.links {
            (link.capacity_bps, link.mtu) = (6_000_000, Some(9_000));
        }
        let mut cluster = Cluster::start(network, 1).await;
        cluster.open_flow("a").await;
        let grant = cluster.read_leader_records()[0].grant.clone();
        let next = create_next_version(&cluster, &key, |network| {
            let schedule = Schedule { cell_bytes: 8_972, period_us: 20_000, cells_per_slot: 1 };
            let hops = grant.iter_routes().flat_map(|route| route.iter_hops());
            hops.for_each(|hop| network.set_schedule(hop.direction.to_reverse(), schedule));
        });
        let reply = call_leader(&mut cluster, create_stage(&next, true)).await;
        let refusal = OperatorReply::Refused("flow e1/a would exceed its bound".into());
        assert_eq!(reply, if is_refused { refusal } else { OperatorReply::Done });
    }
}

#[tokio::test(start_paused = true)]
async fn cluster_version_4_needs_force_if_reverse_cells_break_a_bound_on_idle_links() {
    let key = SecretKey::generate(KeyKind::Authority);
    let mut network = create_network(3, 1);
    (network.version, network.authority_keys) = (1, vec![key.to_public_key()]);
    network.cluster_version = ClusterVersion::V3;
    for link in &mut network.links {
        (link.capacity_bps, link.mtu) = (6_000_000, Some(9_000));
    }
    let mut cluster = Cluster::start(network, 1).await;
    let spec = FlowSpec { deadline_ns: 30 * NS_PER_MS, ..create_spec(FlowClass::Trip) };
    expect_grant(cluster.run_operation(INGRESS, create_open_with_spec("a", spec)).await);
    let grant = cluster.read_leader_records()[0].grant.clone();
    publish_change(&mut cluster, &key, |network| {
        let schedule = Schedule { cell_bytes: 8_972, period_us: 20_000, cells_per_slot: 1 };
        let hops = grant.iter_routes().flat_map(|route| route.iter_hops());
        hops.for_each(|hop| network.set_schedule(hop.direction.to_reverse(), schedule));
    })
    .await;
    let next =
        create_next_version(&cluster, &key, |network| network.cluster_version = ClusterVersion::V4);
    let reply = call_leader(&mut cluster, create_stage(&next, false)).await;
    assert!(
        matches!(&reply, OperatorReply::Refused(cause) if cause.contains("e1/a would miss its bound")),
        "{reply:?}"
    );
    assert_eq!(call_leader(&mut cluster, create_stage(&next, true)).await, OperatorReply::Done);
}
