//! Changes of `max_flows` beside circuits, and across a restore.

use flatwire_config::SecretKey;
use flatwire_control::messages::{MAX_SOURCE_FLOW_COUNT, OperationResult};
use flatwire_control::operator::OperatorReply;
use flatwire_model::{
    EndpointId, FlowClass, FlowRule, FlowSpec, NamePattern, Network, Protection, Refusal, RelayId,
};

use crate::circuits::create_circuit;
use crate::harness::Cluster;
use crate::network::*;
use crate::restores::{create_backup, publish_change, restore_backup};
use crate::workload::*;

const SECOND_HOME: RelayId = RelayId(7);

fn set_max_flows(max_flows: u32) -> impl FnOnce(&mut Network) {
    move |network| network.policy.rules[0].max_flows = Some(max_flows)
}

/// Returns a specification that the second rule of [`start_with_flows`] permits without a quota.
fn create_unlimited_spec() -> FlowSpec {
    FlowSpec { destinations: vec![EndpointId(3)], ..create_spec(FlowClass::Trip) }
}

fn list_online_names(cluster: &Cluster) -> Vec<String> {
    // A closed flow stays booked while a home of its source is down.
    let records = cluster.read_leader_records().into_iter();
    let open = records.filter(|record| record.phase != flatwire_planner::FlowPhase::Stopping);
    let grants = open.map(|record| record.grant);
    grants.filter(|grant| !grant.flow.is_circuit()).map(|grant| grant.name.clone()).collect()
}

/// Opens the flows `a`, `b` and `c` under a `max_flows` of 3.
async fn start_with_flows(second_home: Option<RelayId>) -> (Cluster, SecretKey) {
    let (mut cluster, key) = start_signed_cluster().await;
    publish_change(&mut cluster, &key, |network| {
        set_max_flows(3)(network);
        let destinations = vec![NamePattern::new("e3")];
        network.policy.rules.push(FlowRule { destinations, ..FlowRule::allow_all() });
        network.endpoints[INGRESS.to_index()].home_relays.extend(second_home);
    })
    .await;
    for name in ["a", "b", "c"] {
        cluster.open_flow(name).await;
    }
    (cluster, key)
}

/// Adds three circuits, after which every flow of [`start_with_flows`] is past its `max_flows`.
async fn start_past_max_flows() -> (Cluster, SecretKey) {
    let (mut cluster, key) = start_with_flows(None).await;
    let circuits = ["x", "y", "z"].map(|name| create_circuit(name, create_unlimited_spec(), 6));
    publish_change(&mut cluster, &key, |network| network.circuits.set_circuits(circuits.to_vec()))
        .await;
    (cluster, key)
}

/// Returns a backup from before `a` and `b` were closed, and `max_flows` was lowered to 1.
async fn lower_max_flows_after_backup(cluster: &mut Cluster, key: &SecretKey) -> Vec<u8> {
    let backup = create_backup(cluster);
    cluster.run_operations(["a", "b"].into_iter().map(create_close)).await;
    publish_change(cluster, key, set_max_flows(1)).await;
    backup
}

#[tokio::test(start_paused = true)]
async fn raised_max_flows_closes_no_flow_although_it_is_still_exceeded() {
    let (mut cluster, key) = start_past_max_flows().await;
    publish_change(&mut cluster, &key, set_max_flows(4)).await;
    assert_eq!(list_online_names(&cluster), ["a", "b", "c"]);
}

#[tokio::test(start_paused = true)]
async fn lowered_max_flows_applies_although_it_was_already_exceeded() {
    let (mut cluster, key) = start_past_max_flows().await;
    let next = create_next_version(&cluster, &key, set_max_flows(1));
    let reply = call_leader(&mut cluster, create_stage(&next, false)).await;
    assert!(
        matches!(&reply, OperatorReply::Refused(cause) if cause.contains("max_flows = 1")),
        "{reply:?}"
    );
    assert_eq!(call_leader(&mut cluster, create_stage(&next, true)).await, OperatorReply::Done);
    cluster.advance_time(3_000).await;
    assert!(list_online_names(&cluster).is_empty());
}

/// Restores a backup from before [`lower_max_flows_after_backup`], with `restarted_relays` started again.
async fn restore_with_faults(is_home_down: bool, restarted_relays: &[RelayId]) -> Cluster {
    let (mut cluster, key) = start_with_flows(Some(SECOND_HOME)).await;
    let backup = lower_max_flows_after_backup(&mut cluster, &key).await;
    if is_home_down {
        cluster.crash_relay(SECOND_HOME);
    }
    restore_backup(&mut cluster, &key, &backup);
    restarted_relays.iter().for_each(|&relay| cluster.start_relay(relay));
    cluster.advance_time(8_000).await;
    cluster
}

/// Asserts that the source gets no further flow until it has closed all of `names`.
async fn assert_quota_is_enforced(cluster: &mut Cluster, names: &[&str]) {
    assert_eq!(list_online_names(cluster), names);
    assert_eq!(cluster.relays[&INGRESS].flows.len(), names.len());
    let spec = FlowSpec { protection: Protection::None, ..create_spec(FlowClass::Trip) };
    for name in names {
        let result = cluster.run_operation(INGRESS, create_open_with_spec("d", spec.clone())).await;
        assert!(matches!(result, OperationResult::Refused(Refusal::Policy(_))), "{result:?}");
        cluster.run_operation(INGRESS, create_close(name)).await;
    }
    expect_grant(cluster.run_operation(INGRESS, create_open_with_spec("d", spec)).await);
}

#[tokio::test(start_paused = true)]
async fn restore_keeps_the_running_flow_and_reopens_none_past_a_lowered_max_flows() {
    for (is_home_down, restarted_relays) in
        [(false, &[][..]), (true, &[]), (false, &[INGRESS]), (true, &[INGRESS]), (false, &[EGRESS])]
    {
        let mut cluster = restore_with_faults(is_home_down, restarted_relays).await;
        assert_quota_is_enforced(&mut cluster, &["c"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn restore_closes_no_flow_for_max_flows_if_no_relay_shows_which_one_runs() {
    let mut cluster = restore_with_faults(true, &[INGRESS, EGRESS]).await;
    assert_quota_is_enforced(&mut cluster, &["a", "b", "c"]).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue I5")]
async fn restore_applies_max_flows_although_the_homes_of_both_ends_have_restarted() {
    let cluster = restore_with_faults(true, &[INGRESS, EGRESS]).await;
    assert_eq!(list_online_names(&cluster).len(), 1, "known issue I5");
}

#[tokio::test(start_paused = true)]
async fn restore_reopens_closed_flows_within_max_flows() {
    let (mut cluster, key) = start_with_flows(Some(SECOND_HOME)).await;
    let backup = lower_max_flows_after_backup(&mut cluster, &key).await;
    publish_change(&mut cluster, &key, set_max_flows(2)).await;
    restore_backup(&mut cluster, &key, &backup);
    cluster.advance_time(8_000).await;
    assert_eq!(list_online_names(&cluster), ["a", "c"]);
}

#[tokio::test(start_paused = true)]
async fn concurrent_opens_do_not_exceed_the_limit_of_an_endpoint() {
    let mut network = create_network(1, 64);
    network.endpoints[EGRESS.to_index()].home_relays = vec![INGRESS];
    let mut cluster = Cluster::start(network, 1).await;
    let spec = FlowSpec {
        deadline_ns: 4 * flatwire_model::NS_PER_S,
        protection: Protection::None,
        ..create_spec(FlowClass::Alarm)
    };
    let mut refusals = Vec::new();
    for indices in Vec::from_iter(0..MAX_SOURCE_FLOW_COUNT + 5).chunks(3_000) {
        let create_open = |index| create_open_with_spec(&format!("{index}"), spec.clone());
        let results = cluster.run_operations(indices.iter().map(create_open)).await;
        refusals.extend(results.into_iter().filter_map(|result| match result {
            OperationResult::Granted(_) => None,
            result => Some(result),
        }));
    }
    let cause = "an endpoint can be the source of at most 131072 flows";
    assert_eq!(
        refusals.first(),
        Some(&OperationResult::Refused(Refusal::InvalidRequest(cause.into())))
    );
    assert_eq!(refusals.len(), 5);
}

#[tokio::test(start_paused = true)]
async fn circuit_is_removed_together_with_its_rule_without_force() {
    let (mut cluster, key) = start_past_max_flows().await;
    publish_change(&mut cluster, &key, |network| {
        network.circuits.set_circuits(Vec::new());
        network.policy.rules =
            vec![FlowRule { destinations: vec![NamePattern::new("e5")], ..FlowRule::allow_all() }];
    })
    .await;
    assert_eq!(cluster.read_leader_records().len(), 3);
    assert_eq!(list_online_names(&cluster), ["a", "b", "c"]);
}
