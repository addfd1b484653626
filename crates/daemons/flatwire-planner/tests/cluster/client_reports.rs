//! Every leader's lists and counts show the clients that reach only one home.

use std::collections::BTreeMap;

use flatwire_control::messages::{ClientDifferences, ClientKey, Operation, OperationResult};
use flatwire_control::monitor::{MonitorReply, MonitorRequest};
use flatwire_control::operator::{OperatorReply, OperatorRequest};
use flatwire_model::HealthLabel::{Degraded, Down};
use flatwire_model::{FlowClass, FlowId, HealthLabel, RelayId};

use crate::harness::Cluster;
use crate::network::call_leader;
use crate::workload::*;

const SECOND_INGRESS: RelayId = RelayId(7);
const SECOND_EGRESS: RelayId = RelayId(3);

/// Asserts that the monitor, the list and the status agree that exactly `expected` are degraded.
async fn assert_degraded(cluster: &mut Cluster, expected: &[FlowId]) {
    let scan = OperatorRequest::Monitor(MonitorRequest::ScanFlows(Default::default()));
    let OperatorReply::Monitor(MonitorReply::Flows(scan)) = call_leader(cluster, scan).await else {
        panic!("the leader scans no flows");
    };
    let rows = scan.rows.iter().filter(|row| row.rank.state == HealthLabel::Degraded);
    assert_eq!(Vec::from_iter(rows.map(|row| row.rank.flow)), expected);
    let list = Operation::List { source: None, after: None };
    let OperationResult::Listed { grants, sole_homes, .. } =
        cluster.run_operation(INGRESS, list).await
    else {
        panic!("the leader lists no flows");
    };
    let grants = grants
        .iter()
        .filter(|grant| !grant.iter_routes().all(|route| sole_homes.is_route_served(grant, route)));
    assert_eq!(Vec::from_iter(grants.map(|grant| grant.flow)), expected);
    cluster.advance_time(300).await;
    let status = cluster.planners[&cluster.find_leader().unwrap()].handle.get_status();
    assert_eq!(status.degraded_flow_count, expected.len() as u64);
}

#[tokio::test(start_paused = true)]
async fn report_of_a_home_outlasts_leaders_and_restarts_of_planners_but_not_its_relay() {
    for is_sender in [true, false] {
        let mut network = create_network(3, 64);
        network.endpoints[INGRESS.to_index()].home_relays.push(SECOND_INGRESS);
        network.endpoints[EGRESS.to_index()].home_relays.push(SECOND_EGRESS);
        let mut cluster = Cluster::start(network, 1).await;
        let mut flows = Vec::new();
        for name in ["a", "b", "c", "d"] {
            flows.push(cluster.open_flow(name).await);
        }
        assert_degraded(&mut cluster, &[]).await;
        let (relay, differences) = if is_sender {
            flows.remove(1);
            (SECOND_INGRESS, ClientDifferences::new(Vec::new(), flows.clone()))
        } else {
            let receivers = create_spec(FlowClass::Trip).destinations;
            (SECOND_EGRESS, ClientDifferences::new(receivers, Vec::new()))
        };
        let send_report = |cluster: &mut Cluster, differences: &ClientDifferences| {
            let control = &mut cluster.relays.get_mut(&relay).unwrap().control;
            control.report_client_differences(differences.clone().into());
        };
        send_report(&mut cluster, &differences);
        cluster.advance_time(50).await;
        assert_degraded(&mut cluster, &flows).await;

        cluster.crash_planner(cluster.find_leader().unwrap());
        cluster.wait_until(2_000, |cluster| cluster.find_leader().is_some()).await;
        assert_degraded(&mut cluster, &flows).await;

        let planners = cluster.list_planners();
        planners.iter().for_each(|&planner| cluster.crash_planner(planner));
        planners.iter().for_each(|&planner| cluster.start_planner(planner));
        cluster.wait_until(5_000, |cluster| cluster.find_leader().is_some()).await;
        cluster.advance_time(300).await;
        assert_degraded(&mut cluster, &flows).await;

        send_report(&mut cluster, &ClientDifferences::default());
        cluster.advance_time(50).await;
        assert_degraded(&mut cluster, &[]).await;

        send_report(&mut cluster, &differences);
        cluster.advance_time(50).await;
        cluster.crash_relay(relay);
        cluster.start_relay(relay);
        cluster.advance_time(5_000).await;
        assert_degraded(&mut cluster, &[]).await;
    }
}

async fn scan_states(cluster: &mut Cluster) -> BTreeMap<FlowId, HealthLabel> {
    let scan = OperatorRequest::Monitor(MonitorRequest::ScanFlows(Default::default()));
    let OperatorReply::Monitor(MonitorReply::Flows(scan)) = call_leader(cluster, scan).await else {
        panic!("the leader scans no flows");
    };
    scan.rows.iter().map(|row| (row.rank.flow, row.rank.state)).collect()
}

async fn start_with_two_source_homes() -> Cluster {
    let mut network = create_network(3, 64);
    network.endpoints[INGRESS.to_index()].home_relays.push(SECOND_INGRESS);
    Cluster::start(network, 1).await
}

fn set_sender(cluster: &mut Cluster, flow: FlowId, is_connected: bool) {
    let clients = &mut cluster.relays.get_mut(&INGRESS).unwrap().clients;
    clients.retain(|client| *client != ClientKey::Sender(flow));
    clients.extend(is_connected.then_some(ClientKey::Sender(flow)));
}

#[tokio::test(start_paused = true)]
async fn flow_is_down_while_the_only_home_of_its_sender_is_out_of_service() {
    let mut cluster = start_with_two_source_homes().await;
    let mut flows = Vec::new();
    for name in ["idle", "isolated", "moved", "late"] {
        flows.push(cluster.open_flow(name).await);
    }
    let assert_states = async |cluster: &mut Cluster, expected: [HealthLabel; 4]| {
        assert_eq!(scan_states(cluster).await, flows.iter().copied().zip(expected).collect());
    };
    let control = &mut cluster.relays.get_mut(&SECOND_INGRESS).unwrap().control;
    control.report_client_differences(ClientDifferences::new(Vec::new(), flows[1..].into()).into());
    cluster.advance_time(50).await;
    assert_degraded(&mut cluster, &flows[1..]).await;

    set_sender(&mut cluster, flows[2], true);
    cluster.crash_relay(SECOND_INGRESS);
    for _ in 0..20 {
        cluster.advance_time(50).await;
        assert_eq!(scan_states(&mut cluster).await[&flows[2]], Degraded);
    }
    assert_states(&mut cluster, [Degraded, Down, Degraded, Down]).await;

    // A sender that has reached the other home may then exit, like that of any idle flow.
    set_sender(&mut cluster, flows[2], false);
    set_sender(&mut cluster, flows[3], true);
    cluster.advance_time(1_500).await;
    assert_states(&mut cluster, [Degraded, Down, Degraded, Degraded]).await;

    set_sender(&mut cluster, flows[2], true);
    cluster.crash_planner(cluster.find_leader().unwrap());
    cluster.wait_until(2_000, |cluster| cluster.find_leader().is_some()).await;
    cluster.advance_time(1_000).await;
    assert_states(&mut cluster, [Degraded, Down, Degraded, Degraded]).await;

    cluster.start_relay(SECOND_INGRESS);
    cluster.advance_time(5_000).await;
    assert_degraded(&mut cluster, &[]).await;
}

/// For every relay in service, this sender looks like one that has exited.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue 20.21")]
async fn flow_is_down_if_its_sender_loses_the_other_home_during_the_outage() {
    let mut cluster = start_with_two_source_homes().await;
    let flow = cluster.open_flow("a").await;
    set_sender(&mut cluster, flow, true);
    cluster.crash_relay(SECOND_INGRESS);
    cluster.advance_time(2_000).await;
    set_sender(&mut cluster, flow, false);
    cluster.advance_time(5_000).await;
    assert_eq!(scan_states(&mut cluster).await[&flow], Down, "known issue 20.21");
}
