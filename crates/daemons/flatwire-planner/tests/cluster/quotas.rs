//! Changes of `max_flows` beside circuits, and across a restore.

use flatwire_config::SecretKey;
use flatwire_control::operator::OperatorReply;
use flatwire_model::{EndpointId, FlowClass, FlowRule, FlowSpec, NamePattern, Network, RelayId};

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
    let grants = cluster.read_leader_records().into_iter().map(|record| record.grant);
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

#[tokio::test(start_paused = true)]
async fn restore_reopens_no_flow_past_max_flows() {
    for (is_last_flow_closed, expected_name) in [(false, "c"), (true, "a")] {
        let (mut cluster, key) = start_with_flows(None).await;
        let backup = lower_max_flows_after_backup(&mut cluster, &key).await;
        cluster.run_operations(is_last_flow_closed.then(|| create_close("c")).into_iter()).await;
        restore_backup(&mut cluster, &key, &backup);
        cluster.advance_time(5_000).await;
        assert_eq!(list_online_names(&cluster), [expected_name]);
    }
}

#[tokio::test(start_paused = true)]
async fn restore_counts_no_newer_flow_of_an_unlimited_rule_against_max_flows() {
    let (mut cluster, key) = start_with_flows(None).await;
    let open = create_open_with_spec("d", create_unlimited_spec());
    expect_grant(cluster.run_operation(INGRESS, open).await);
    let backup = lower_max_flows_after_backup(&mut cluster, &key).await;
    restore_backup(&mut cluster, &key, &backup);
    cluster.start_relay(INGRESS);
    cluster.advance_time(5_000).await;
    assert_eq!(list_online_names(&cluster), ["a", "d"]);
}

#[tokio::test(start_paused = true)]
async fn restore_keeps_the_running_flow_if_one_home_restarts_and_one_reports_late() {
    for restarted_home in [INGRESS, SECOND_HOME] {
        let (mut cluster, key) = start_with_flows(Some(SECOND_HOME)).await;
        let backup = lower_max_flows_after_backup(&mut cluster, &key).await;
        restore_backup(&mut cluster, &key, &backup);
        cluster.start_relay(restarted_home);
        let paused = cluster.relays.remove(&SECOND_HOME).unwrap();
        cluster.report_links(SECOND_HOME);
        cluster.advance_time(5_000).await;
        cluster.crash_planner(cluster.find_leader().unwrap());
        cluster.relays.insert(SECOND_HOME, paused);
        cluster.report_links(SECOND_HOME);
        cluster.advance_time(8_000).await;
        assert_eq!(list_online_names(&cluster), ["c"], "restarted_home {restarted_home}");
    }
}

#[tokio::test(start_paused = true)]
async fn restore_keeps_no_flow_past_max_flows_for_a_home_that_missed_its_close() {
    let (mut cluster, key) = start_with_flows(Some(SECOND_HOME)).await;
    cluster.advance_time(100).await;
    let mut paused = cluster.relays.remove(&SECOND_HOME).unwrap();
    cluster.report_links(SECOND_HOME);
    let backup = lower_max_flows_after_backup(&mut cluster, &key).await;
    restore_backup(&mut cluster, &key, &backup);
    paused.control.handle_network(cluster.get_now_ns(), cluster.network.clone());
    cluster.relays.insert(SECOND_HOME, paused);
    cluster.report_links(SECOND_HOME);
    cluster.advance_time(8_000).await;
    assert_eq!(list_online_names(&cluster), ["c"]);
}

#[tokio::test(start_paused = true)]
async fn restore_repeats_a_forced_close_that_the_only_home_has_missed() {
    let (mut cluster, key) = start_with_flows(None).await;
    let backup = create_backup(&cluster);
    // The relays get the version, but no removal.
    let next = create_next_version(&cluster, &key, set_max_flows(1));
    update_relays(&mut cluster, &next);
    restore_backup(&mut cluster, &key, &backup);
    cluster.advance_time(5_000).await;
    assert_eq!(list_online_names(&cluster), ["a"]);
}

#[tokio::test(start_paused = true)]
async fn restore_applies_max_flows_while_a_home_is_down() {
    for (is_last_flow_closed, expected_name) in [(false, "c"), (true, "a")] {
        let (mut cluster, key) = start_with_flows(Some(SECOND_HOME)).await;
        let backup = lower_max_flows_after_backup(&mut cluster, &key).await;
        cluster.run_operations(is_last_flow_closed.then(|| create_close("c")).into_iter()).await;
        cluster.advance_time(100).await;
        cluster.crash_relay(SECOND_HOME);
        restore_backup(&mut cluster, &key, &backup);
        cluster.advance_time(8_000).await;
        let installed = cluster.relays[&INGRESS].flows.values();
        assert_eq!(Vec::from_iter(installed.map(|(grant, _)| &grant.name)), [expected_name]);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue I5")]
async fn restore_applies_max_flows_while_a_home_is_down_and_the_other_has_restarted() {
    let (mut cluster, key) = start_with_flows(Some(SECOND_HOME)).await;
    let backup = lower_max_flows_after_backup(&mut cluster, &key).await;
    cluster.crash_relay(SECOND_HOME);
    restore_backup(&mut cluster, &key, &backup);
    cluster.start_relay(INGRESS);
    cluster.advance_time(8_000).await;
    assert!(!cluster.relays[&INGRESS].flows.is_empty(), "the ingress has not read its flows");
    assert_eq!(cluster.relays[&INGRESS].flows.len(), 1, "known issue I5");
}

#[tokio::test(start_paused = true)]
async fn restore_counts_no_closed_flow_of_another_rule_against_a_running_flow() {
    let (mut cluster, key) = start_with_flows(None).await;
    cluster.run_operations(["a", "b", "c"].into_iter().map(create_close)).await;
    let open = create_open_with_spec("closed", create_unlimited_spec());
    expect_grant(cluster.run_operation(INGRESS, open).await);
    cluster.open_flow("running").await;
    let backup = create_backup(&cluster);
    cluster.run_operation(INGRESS, create_close("closed")).await;
    publish_change(&mut cluster, &key, set_max_flows(1)).await;
    restore_backup(&mut cluster, &key, &backup);
    cluster.advance_time(5_000).await;
    assert_eq!(list_online_names(&cluster), ["closed", "running"]);
}

#[tokio::test(start_paused = true)]
async fn restore_takes_no_flow_for_closed_whose_open_the_reporting_home_has_missed() {
    let (mut cluster, key) = start_with_flows(Some(SECOND_HOME)).await;
    cluster.run_operations(["a", "b", "c"].into_iter().map(create_close)).await;
    let mut outdated = cluster.relays.remove(&SECOND_HOME).unwrap();
    cluster.report_links(SECOND_HOME);
    let protection = flatwire_model::Protection::None;
    let spec = FlowSpec { protection, ..create_spec(FlowClass::Trip) };
    for name in ["closed", "running"] {
        expect_grant(
            cluster.run_operation(INGRESS, create_open_with_spec(name, spec.clone())).await,
        );
    }
    let backup = create_backup(&cluster);
    cluster.run_operation(INGRESS, create_close("closed")).await;
    publish_change(&mut cluster, &key, set_max_flows(1)).await;
    restore_backup(&mut cluster, &key, &backup);
    let absent = [INGRESS, EGRESS].map(|relay| cluster.relays.remove_entry(&relay).unwrap());
    outdated.control.handle_network(cluster.get_now_ns(), cluster.network.clone());
    cluster.relays.insert(SECOND_HOME, outdated);
    [INGRESS, EGRESS, SECOND_HOME].into_iter().for_each(|relay| cluster.report_links(relay));
    cluster.advance_time(5_000).await;
    cluster.relays.extend(absent);
    [INGRESS, EGRESS].into_iter().for_each(|relay| cluster.report_links(relay));
    cluster.advance_time(8_000).await;
    assert_eq!(list_online_names(&cluster), ["running"]);
}

/// Restores a backup from before the close of a flow of the unlimited rule, which one home has missed.
async fn assert_missed_close_keeps_running_flow(is_open_missed: bool) {
    let (mut cluster, key) = start_with_flows(Some(SECOND_HOME)).await;
    cluster.run_operations(["a", "b", "c"].into_iter().map(create_close)).await;
    let open = create_open_with_spec("closed", create_unlimited_spec());
    expect_grant(cluster.run_operation(INGRESS, open).await);
    let protection = flatwire_model::Protection::None;
    let spec = FlowSpec { protection, ..create_spec(FlowClass::Trip) };
    let open_running = async |cluster: &mut Cluster| {
        let open = create_open_with_spec("running", spec.clone());
        expect_grant(cluster.run_operation(INGRESS, open).await);
    };
    if !is_open_missed {
        open_running(&mut cluster).await;
    }
    cluster.advance_time(100).await;
    let mut outdated = cluster.relays.remove(&SECOND_HOME).unwrap();
    cluster.report_links(SECOND_HOME);
    if is_open_missed {
        open_running(&mut cluster).await;
    }
    let backup = create_backup(&cluster);
    cluster.run_operation(INGRESS, create_close("closed")).await;
    publish_change(&mut cluster, &key, set_max_flows(1)).await;
    restore_backup(&mut cluster, &key, &backup);
    assert_eq!(outdated.flows.len(), if is_open_missed { 1 } else { 2 });
    outdated.control.handle_network(cluster.get_now_ns(), cluster.network.clone());
    cluster.relays.insert(SECOND_HOME, outdated);
    cluster.report_links(SECOND_HOME);
    cluster.advance_time(8_000).await;
    assert_eq!(list_online_names(&cluster), ["closed", "running"]);
}

#[tokio::test(start_paused = true)]
async fn restore_counts_no_flow_whose_close_one_home_has_missed_against_a_running_flow() {
    assert_missed_close_keeps_running_flow(false).await;
}

#[tokio::test(start_paused = true)]
async fn restore_keeps_a_running_flow_if_one_home_has_missed_its_open_and_another_close() {
    assert_missed_close_keeps_running_flow(true).await;
}
