//! Restores and old disks, under relays that keep running.

use flatwire_config::{KeyKind, SecretKey, SignedNetwork};
use flatwire_control::operator::{OperatorReply, OperatorRequest};
use flatwire_model::{
    AdminState, EndpointId, FlowChange, FlowClass, FlowId, FlowSpec, Leg, NS_PER_S, Network,
    NodeId, PlannerId, Protection, RelayId,
};
use flatwire_planner::{Backup, PlannerError, Storage};
use futures_util::FutureExt;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::circuits::{HANDOVER_MS, create_circuit};
use crate::disk::Disk;
use crate::harness::{Cluster, TestPlanner};
use crate::network::*;
use crate::workload::*;

const FIRST_PLANNER: PlannerId = PlannerId(0);

pub(crate) fn create_backup(cluster: &Cluster) -> Vec<u8> {
    cluster.planners[&cluster.find_leader().unwrap()].handle.create_backup().unwrap().to_bytes()
}

/// Restores `backup` on the relays' version, with a wall clock that never advances.
pub(crate) fn restore_backup(cluster: &mut Cluster, key: &SecretKey, backup: &[u8]) {
    cluster.planners.clear();
    cluster.disks.clear();
    let storage = Storage::open_backend(cluster.disks.entry(PlannerId(0)).or_default().clone());
    let network = SignedNetwork::sign(&cluster.network, key).unwrap();
    let closed_flows =
        storage.unwrap().restore_backup_at(Backup::from_bytes(backup).unwrap(), &network, 0);
    assert!(closed_flows.unwrap().is_empty());
    cluster.list_planners().into_iter().for_each(|id| cluster.start_planner(id));
}

pub(crate) async fn publish_change(
    cluster: &mut Cluster,
    key: &SecretKey,
    apply_change: impl FnOnce(&mut Network),
) {
    let next = create_next_version(cluster, key, apply_change);
    assert_eq!(call_leader(cluster, create_stage(&next, false)).await, OperatorReply::Done);
    update_relays(cluster, &next);
    call_leader(cluster, OperatorRequest::CompleteNetwork { version: cluster.network.version })
        .await;
    cluster.advance_time(3_000).await;
}

fn read_legs(cluster: &Cluster, relay: RelayId, flow: FlowId) -> Vec<Leg> {
    cluster.relays[&relay].flows[&flow].0.legs.clone()
}

/// Checks at every millisecond that both ends of `flow` have the `expected` legs.
async fn assert_legs_stay(cluster: &mut Cluster, flow: FlowId, expected: &[Leg], duration_ms: u64) {
    for _ in 0..duration_ms {
        cluster.advance_time(1).await;
        for relay in [INGRESS, EGRESS] {
            assert_eq!(read_legs(cluster, relay, flow), expected, "relay {relay}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_restores_of_one_backup_reuse_no_flow_identifier() {
    let (mut cluster, key) = start_signed_cluster().await;
    let (backup, mut lost) = (create_backup(&cluster), FlowId(0));
    for name in ["a", "b", "c"] {
        restore_backup(&mut cluster, &key, &backup);
        let flow = cluster.open_flow(name).await;
        assert!(flow > lost, "flow {flow} does not follow the lost flow {lost}");
        cluster.assert_converged([flow]).await;
        lost = flow;
    }
}

#[tokio::test(start_paused = true)]
async fn sole_planner_with_an_old_disk_reuses_no_flow_identifier() {
    let (mut cluster, planner) = (Cluster::start(create_network(1, 16), 1).await, PlannerId(0));
    let kept = cluster.open_flow("kept").await;
    let old_disk = cluster.disks[&planner].copy_contents();
    let mut lost = cluster.open_flow("a").await;
    for name in ["b", "c"] {
        cluster.crash_planner(planner);
        cluster.disks.insert(planner, old_disk.copy_contents());
        cluster.start_planner(planner);
        let flow = cluster.open_flow(name).await;
        assert!(flow > lost, "flow {flow} does not follow the lost flow {lost}");
        cluster.assert_converged([kept, flow]).await;
        lost = flow;
    }
}

#[tokio::test(start_paused = true)]
async fn flow_survives_although_its_routes_in_the_backup_exceed_its_bound() {
    for has_restarted_ends in [false, true] {
        let (mut cluster, key) = start_signed_cluster().await;
        let flow = cluster.open_flow("a").await;
        let backup = create_backup(&cluster);
        let link = read_legs(&cluster, INGRESS, flow)[0].routes[0].paths[0].hops[0]
            .direction
            .to_link()
            .to_index();
        publish_change(&mut cluster, &key, |network| {
            network.links[link].state = AdminState::Draining
        })
        .await;
        publish_change(&mut cluster, &key, |network| network.links[link].latency_ns = NS_PER_S / 5)
            .await;
        let legs = read_legs(&cluster, INGRESS, flow);
        restore_backup(&mut cluster, &key, &backup);
        if has_restarted_ends {
            [INGRESS, EGRESS].into_iter().for_each(|relay| cluster.start_relay(relay));
            cluster.advance_time(5_000).await;
        } else {
            assert_legs_stay(&mut cluster, flow, &legs, 5_000).await;
        }
        cluster.assert_converged([flow]).await;
        assert!(
            flatwire_admission::check_bound(
                &cluster.network,
                &cluster.read_leader_records()[0].grant
            )
            .is_ok()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn ingress_that_is_silent_during_a_restore_keeps_its_routes() {
    let (mut cluster, key) = start_signed_cluster().await;
    let flow = cluster.open_flow("a").await;
    let (backup, first_legs) = (create_backup(&cluster), read_legs(&cluster, INGRESS, flow));
    cluster.crash_relay(RelayId(3));
    cluster.advance_time(1_000).await;
    cluster.start_relay(RelayId(3));
    cluster.assert_converged([flow]).await;
    let legs = read_legs(&cluster, INGRESS, flow);
    assert_ne!(legs, first_legs);

    cluster.partitioned.insert(NodeId::Relay(INGRESS));
    restore_backup(&mut cluster, &key, &backup);
    assert_legs_stay(&mut cluster, flow, &legs, 6_000).await;
    cluster.partitioned.insert(NodeId::Relay(EGRESS));
    restore_backup(&mut cluster, &key, &backup);
    assert_legs_stay(&mut cluster, flow, &legs, 12_000).await;
    assert!(cluster.find_leader().is_some());
    cluster.partitioned.clear();
    assert_legs_stay(&mut cluster, flow, &legs, 8_000).await;
    cluster.assert_converged([flow]).await;
}

#[tokio::test(start_paused = true)]
async fn relay_whose_version_gives_identifiers_another_meaning_gets_no_flow() {
    let (mut cluster, key) = start_signed_cluster().await;
    let backup = create_backup(&cluster);
    let [lost, published] = ["breaker-1", "breaker-2"].map(|name| {
        create_next_version(&cluster, &key, |network| _ = network.add_endpoint(name, &[EGRESS]))
    });
    let now_ns = cluster.get_now_ns();
    let mut egress = cluster.relays.remove(&EGRESS).unwrap();
    egress.control.handle_network(now_ns, lost.get_network().clone());
    restore_backup(&mut cluster, &key, &backup);
    cluster.advance_time(5_000).await;
    publish_change(&mut cluster, &key, |network| network.clone_from(published.get_network())).await;
    cluster.relays.insert(EGRESS, egress);
    cluster.submit_operation(INGRESS, create_open("a"));
    for _ in 0..8_000 {
        cluster.advance_time(1).await;
        assert!(cluster.relays[&EGRESS].flows.is_empty());
    }
    cluster.start_relay(EGRESS);
    cluster.advance_time(3_000).await;
    let flow = cluster.open_flow("b").await;
    cluster.assert_converged([flow]).await;
}

/// Also returns a copy of the first planner's disk.
async fn start_with_planners(planner_count: usize) -> (Cluster, SecretKey, Disk) {
    let key = SecretKey::generate(KeyKind::Authority);
    let mut network = create_network(planner_count, 16);
    (network.version, network.authority_keys) = (1, vec![key.to_public_key()]);
    let cluster = Cluster::start(network, 1).await;
    let old_disk = cluster.disks[&FIRST_PLANNER].copy_contents();
    (cluster, key, old_disk)
}

/// Adds a planner on `relay`, removes `replaced`, and waits until the new one votes.
async fn add_voter(cluster: &mut Cluster, key: &SecretKey, relay: u16, replaced: Option<usize>) {
    publish_change(cluster, key, |network| {
        replaced.into_iter().for_each(|index| network.planners[index].state = AdminState::Removed);
        add_planner(network, RelayId(relay));
    })
    .await;
    replaced.into_iter().for_each(|index| cluster.crash_planner(PlannerId::from_index(index)));
    let added = cluster.list_planners().pop().unwrap();
    cluster.start_planner(added);
    cluster.advance_time(3_000).await;
    assert!(cluster.planners[&added].handle.get_status().voters.contains(&added));
}

#[tokio::test(start_paused = true)]
async fn disk_from_before_the_other_voters_joined_is_not_trusted_without_them() {
    for is_replacement in [false, true] {
        let (mut cluster, key, old_disk) =
            start_with_planners(if is_replacement { 3 } else { 1 }).await;
        add_voter(&mut cluster, &key, 2, is_replacement.then_some(1)).await;
        add_voter(&mut cluster, &key, 4, is_replacement.then_some(2)).await;
        let flow = cluster.open_flow("a").await;
        cluster.crash_planner(FIRST_PLANNER);
        cluster.disks.insert(FIRST_PLANNER, old_disk);
        cluster.partitioned.insert(NodeId::Planner(FIRST_PLANNER));
        cluster.start_planner(FIRST_PLANNER);
        cluster.advance_time(5_000).await;
        assert!(!cluster.planners[&FIRST_PLANNER].handle.get_status().is_trusted);
        cluster.partitioned.clear();
        if !is_replacement {
            cluster.advance_time(3_000).await;
            let handle = &mut cluster.planners.get_mut(&FIRST_PLANNER).unwrap().handle;
            let failure = handle.wait_for_failure().now_or_never();
            assert!(matches!(failure, Some(PlannerError::DivergedLedger(_))), "{failure:?}");
            cluster.disks.remove(&FIRST_PLANNER);
            cluster.start_planner(FIRST_PLANNER);
        }
        cluster.assert_converged([flow]).await;
    }
}

/// Restarts each diverged planner on an empty disk, as the daemon does, until all are trusted.
async fn wait_until_all_trusted(cluster: &mut Cluster) {
    for _ in 0..100 {
        cluster.advance_time(200).await;
        for id in Vec::from_iter(cluster.planners.keys().copied()) {
            let handle = &mut cluster.planners.get_mut(&id).unwrap().handle;
            if let Some(failure) = handle.wait_for_failure().now_or_never() {
                assert!(matches!(failure, PlannerError::DivergedLedger(_)), "{failure:?}");
                cluster.disks.remove(&id);
                cluster.start_planner(id);
            }
        }
        let is_trusted = |planner: &TestPlanner| planner.handle.get_status().is_trusted;
        if cluster.planners.values().all(is_trusted) && cluster.find_leader().is_some() {
            return;
        }
    }
    panic!("a planner is not trusted after 20 s");
}

/// After each change of the voters, one misses a grant, and another returns to any earlier disk while
/// the remaining ones are cut off.
#[tokio::test(start_paused = true)]
async fn old_disks_erase_no_grant_in_random_histories_of_the_voters() {
    for seed in 0..8 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut cluster, key, old_disk) = start_with_planners(1).await;
        let (mut old_disks, mut flows) = (vec![(FIRST_PLANNER, old_disk)], Vec::new());
        add_voter(&mut cluster, &key, 2, None).await;
        for relay in [4, 6, 3, 7] {
            let voters = Vec::from_iter(cluster.planners.keys().copied());
            let replaced = voters.choose(&mut rng).filter(|_| voters.len() > 2 && rng.random());
            add_voter(&mut cluster, &key, relay, replaced.map(|id| id.to_index())).await;
            let mut voters = Vec::from_iter(cluster.planners.keys().copied());
            old_disks.extend(voters.iter().map(|id| (*id, cluster.disks[id].copy_contents())));
            old_disks.extend(voters.iter().map(|id| (*id, Disk::default())));
            voters.shuffle(&mut rng);
            cluster.partitioned = [NodeId::Planner(voters[0])].into();
            flows.push(cluster.open_flow(&relay.to_string()).await);

            let copies = old_disks.iter().filter(|(id, _)| *id == voters[1]);
            cluster.crash_planner(voters[1]);
            cluster.disks.insert(voters[1], copies.choose(&mut rng).unwrap().1.copy_contents());
            cluster.partitioned = voters[2..].iter().copied().map(NodeId::Planner).collect();
            cluster.start_planner(voters[1]);
            cluster.advance_time(2_000).await;
            cluster.partitioned.clear();
            wait_until_all_trusted(&mut cluster).await;
            cluster.assert_converged(flows.clone()).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn restart_does_not_wait_for_a_successor_that_has_never_run() {
    let (mut cluster, key, _) = start_with_planners(3).await;
    cluster.crash_planner(PlannerId(2));
    let first = cluster.open_flow("a").await;
    publish_change(&mut cluster, &key, |network| {
        network.planners[2].state = AdminState::Removed;
        add_planner(network, RelayId(6));
    })
    .await;
    cluster.crash_planner(FIRST_PLANNER);
    cluster.start_planner(FIRST_PLANNER);
    let second = cluster.open_flow("b").await;
    cluster.assert_converged([first, second]).await;
}

#[tokio::test(start_paused = true)]
async fn drained_home_is_removed_without_force_unless_the_other_home_is_down() {
    for is_other_home_down in [false, true] {
        let ((mut cluster, key), home) = (start_signed_cluster().await, RelayId(7));
        publish_change(&mut cluster, &key, |network| {
            network.endpoints[EGRESS.to_index()].home_relays.push(home)
        })
        .await;
        let flow = cluster.open_flow("a").await;
        publish_change(&mut cluster, &key, |network| {
            network.relays[home.to_index()].state = AdminState::Draining
        })
        .await;
        let remove_home =
            |network: &mut Network| network.endpoints[EGRESS.to_index()].home_relays.truncate(1);
        if is_other_home_down {
            cluster.crash_relay(EGRESS);
            // The leader has the link state, and has not yet repaired the flow.
            cluster.advance_time(8).await;
            let stage = create_stage(&create_next_version(&cluster, &key, remove_home), false);
            let reply = call_leader(&mut cluster, stage).await;
            assert!(
                matches!(&reply, OperatorReply::Refused(cause) if cause.contains("only working route")),
                "{reply:?}"
            );
        } else {
            publish_change(&mut cluster, &key, remove_home).await;
            cluster.assert_converged([flow]).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn added_home_gets_the_flows_of_its_source_that_keep_their_routes() {
    let ((mut cluster, key), home) = (start_signed_cluster().await, RelayId(7));
    let spec = FlowSpec { protection: Protection::None, ..create_spec(FlowClass::Trip) };
    let flow = expect_grant(cluster.run_operation(INGRESS, create_open_with_spec("a", spec)).await);
    publish_change(&mut cluster, &key, |network| {
        network.endpoints[INGRESS.to_index()].home_relays.push(home)
    })
    .await;
    cluster.assert_converged([flow]).await;
    assert_eq!(cluster.relays[&home].flows, cluster.relays[&INGRESS].flows);
}

/// Returns a backup in which the flow uses a link whose latency has since grown past the flow's bound.
async fn create_outdated_backup(
    cluster: &mut Cluster,
    key: &SecretKey,
    ingress: RelayId,
) -> (FlowId, Vec<u8>) {
    let source = EndpointId(ingress.0.into());
    let open = create_open_with_spec("a", FlowSpec { source, ..create_spec(FlowClass::Trip) });
    let flow = expect_grant(cluster.run_operation(ingress, open).await);
    cluster.advance_time(1_000).await;
    let backup = create_backup(cluster);
    let link = read_legs(cluster, ingress, flow)[0].routes[0].paths[0].hops[0].direction.to_link();
    let close = create_put(source, "a", FlowChange::Close(None));
    cluster.run_operation(ingress, close).await;
    cluster.advance_time(1_000).await;
    publish_change(cluster, key, |network| {
        network.links[link.to_index()].latency_ns = NS_PER_S / 8
    })
    .await;
    (flow, backup)
}

#[tokio::test(start_paused = true)]
async fn restore_closes_no_flow_because_its_egress_starts_late() {
    let (mut cluster, key) = start_signed_cluster().await;
    let (flow, backup) = create_outdated_backup(&mut cluster, &key, INGRESS).await;
    cluster.crash_relay(EGRESS);
    restore_backup(&mut cluster, &key, &backup);
    cluster.advance_time(10_000).await;
    cluster.start_relay(EGRESS);
    cluster.advance_time(5_000).await;
    cluster.assert_converged([flow]).await;
}

#[tokio::test(start_paused = true)]
async fn restored_flow_of_a_dead_ingress_blocks_no_version() {
    let (mut cluster, key) = start_signed_cluster().await;
    let (_, backup) = create_outdated_backup(&mut cluster, &key, RelayId(3)).await;
    cluster.crash_relay(RelayId(3));
    restore_backup(&mut cluster, &key, &backup);
    cluster.advance_time(10_000).await;
    publish_change(&mut cluster, &key, |_| {}).await;
}

#[tokio::test(start_paused = true)]
async fn watermark_of_a_stopped_planner_outlasts_a_version_unless_its_relay_skips_one() {
    for skipped_count in 0..2 {
        let (mut cluster, key) = start_signed_cluster().await;
        cluster.open_flow("a").await;
        let followers = cluster.list_followers();
        cluster.crash_planner(followers[0]);
        publish_change(&mut cluster, &key, |network| network.version += skipped_count).await;
        cluster.crash_planner(followers[1]);
        cluster.start_planner(followers[0]);
        cluster.advance_time(2_000).await;
        let status = cluster.planners[&followers[0]].handle.get_status();
        assert_eq!(status.is_trusted, skipped_count == 0);
    }
}

#[tokio::test(start_paused = true)]
async fn restore_closes_no_flow_that_a_drain_leaves_one_route() {
    let (mut cluster, key) = start_signed_cluster().await;
    let (flow, backup) = create_outdated_backup(&mut cluster, &key, INGRESS).await;
    let set_states = |state| {
        move |network: &mut Network| {
            [3, 4, 7].into_iter().for_each(|index| network.relays[index].state = state)
        }
    };
    publish_change(&mut cluster, &key, set_states(AdminState::Draining)).await;
    restore_backup(&mut cluster, &key, &backup);
    cluster.advance_time(5_000).await;
    cluster.assert_converged([flow]).await;
    publish_change(&mut cluster, &key, set_states(AdminState::Active)).await;
    assert_eq!(read_legs(&cluster, INGRESS, flow)[0].routes.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn restore_books_a_replaced_circuit_like_an_online_flow() {
    for is_circuit_running in [true, false] {
        let (mut cluster, key) = start_signed_cluster().await;
        // Each flow takes over a quarter of the link, whose 16 cells are halved later.
        let cell_bytes = u64::from(cluster.network.links[0].schedules[0].cell_bytes);
        let small_spec = FlowSpec {
            destinations: vec![EndpointId(2)],
            protection: Protection::None,
            ..create_spec(FlowClass::Trip)
        };
        let message_interval_ns = 1_000 * flatwire_model::NS_PER_MS / (5 * cell_bytes);
        let spec = FlowSpec { max_message_bytes: 1_000, message_interval_ns, ..small_spec.clone() };
        let set_circuit = |spec: &FlowSpec| {
            let circuits = vec![create_circuit("edited", spec.clone(), 5)];
            move |network: &mut Network| network.circuits.set_circuits(circuits)
        };
        publish_change(&mut cluster, &key, set_circuit(&spec)).await;
        expect_grant(cluster.run_operation(INGRESS, create_open_with_spec("online", spec)).await);
        let records = cluster.read_leader_records();
        let [online, circuit] = [0, 1].map(|index| records[index].grant.legs[0].routes[0].clone());
        assert_eq!(online.paths[0].hops[0].direction, circuit.paths[0].hops[0].direction);
        let backup = create_backup(&cluster);
        let running = if is_circuit_running {
            cluster.run_operation(INGRESS, create_close("online")).await;
            &records[1].grant
        } else {
            publish_change(&mut cluster, &key, set_circuit(&small_spec)).await;
            &records[0].grant
        };
        cluster.advance_time(HANDOVER_MS).await;
        publish_change(&mut cluster, &key, |network| {
            set_circuit(&small_spec)(network);
            let schedules = network.links.iter_mut().flat_map(|link| &mut link.schedules);
            schedules.for_each(|schedule| schedule.cells_per_slot = 8);
        })
        .await;
        restore_backup(&mut cluster, &key, &backup);
        // The end of the handover would free the link in any case.
        cluster.advance_time(HANDOVER_MS - 100).await;
        assert_eq!(read_legs(&cluster, INGRESS, running.flow), running.legs);
        let leader = &cluster.planners[&cluster.find_leader().unwrap()].handle;
        let verdict = leader.read_state(|state| state.get_links().check_supply([&circuit]));
        assert_eq!(verdict, Ok(()), "is_circuit_running {is_circuit_running}");
    }
}

#[tokio::test(start_paused = true)]
async fn planner_with_a_disk_from_before_a_restore_stops_no_restarting_planner() {
    let (mut cluster, key) = start_signed_cluster().await;
    let flow = cluster.open_flow("a").await;
    let (backup, old_disk) =
        (create_backup(&cluster), cluster.disks[&FIRST_PLANNER].copy_contents());
    restore_backup(&mut cluster, &key, &backup);
    cluster.advance_time(5_000).await;
    cluster.list_planners().into_iter().for_each(|id| cluster.crash_planner(id));
    cluster.disks.insert(FIRST_PLANNER, old_disk);
    cluster.list_planners().into_iter().for_each(|id| cluster.start_planner(id));
    cluster.advance_time(3_000).await;
    for (&id, planner) in &mut cluster.planners {
        let error = planner.handle.wait_for_failure().now_or_never();
        assert_eq!(error.is_some(), id == FIRST_PLANNER, "planner {id}: {error:?}");
        assert!(error.is_none_or(|error| matches!(error, PlannerError::ForeignLedger(_))));
    }
    cluster.planners.remove(&FIRST_PLANNER);
    cluster.assert_converged([flow]).await;
}

#[tokio::test(start_paused = true)]
async fn drain_after_a_restore_waits_for_the_report_of_each_flows_home() {
    let (mut cluster, key) = start_signed_cluster().await;
    let spec = FlowSpec {
        source: flatwire_model::EndpointId(EGRESS.0.into()),
        destinations: vec![flatwire_model::EndpointId(INGRESS.0.into())],
        protection: Protection::None,
        ..create_spec(FlowClass::Trip)
    };
    expect_grant(cluster.run_operation(EGRESS, create_open_with_spec("a", spec)).await);
    let used = cluster.read_leader_records()[0].grant.legs[0].routes[0].clone();
    let is_unused =
        |&index: &usize| used.iter_hops().all(|hop| hop.direction.to_link().to_index() != index);
    let link = (0..cluster.network.links.len()).find(is_unused).unwrap();
    publish_change(&mut cluster, &key, |network| network.links[link].state = AdminState::Draining)
        .await;
    let backup = create_backup(&cluster);
    cluster.partitioned.insert(flatwire_model::NodeId::Relay(EGRESS));
    restore_backup(&mut cluster, &key, &backup);
    for expected_count in [1, 0] {
        cluster.advance_time(6_000).await;
        let reply = call_leader(&mut cluster, OperatorRequest::ListFlowsToDrain).await;
        assert!(
            matches!(reply, OperatorReply::Flows { flow_count, .. } if flow_count == expected_count),
            "{reply:?}"
        );
        cluster.partitioned.clear();
    }
}
