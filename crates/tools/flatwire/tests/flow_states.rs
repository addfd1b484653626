//! The states that senders, relays, the planner and the command line report, on real processes.

mod ring;

use flatwire_client::{FlowSender, FlowState, HealthLabel, OperationError, Protection, Refusal};
use flatwire_control::monitor::{MonitorReply, MonitorRequest};
use flatwire_model::AdminState;
use ring::updates::*;
use ring::*;

/// Waits until every component reports `expected` for `flow`, the only one that starts at r0.
async fn wait_for_label(ring: &Ring, flow: &FlowSender, expected: HealthLabel) {
    let relay = ring.create_management_client(0);
    let is_degraded = expected.to_state() == FlowState::Degraded;
    retry_until_ok(async || {
        let detail = match relay.query_ledger(MonitorRequest::GetFlow(flow.get_info().flow)).await {
            Ok(MonitorReply::Flow(Some(detail))) => detail,
            reply => return Err(format!("{reply:?}")),
        };
        let listing = run_in_background(ring.create_client_command(0, "flow list")).await.stdout;
        let labels = [flow.get_health().unwrap().to_label(), detail.health.to_label()];
        let relay_count = relay.get_status().await.map(|status| status.edge.degraded_flow_count);
        let leader = relay.get_planner_status("planner").await;
        let counts =
            [relay_count.ok(), leader.ok().map(|status| status.degraded_flow_count as usize)];
        let is_expected = labels == [expected; 2]
            && counts == [Some(is_degraded.into()); 2]
            && listing.trim_end().ends_with(&format!(" {expected}"));
        is_expected.then_some(()).ok_or(format!("{labels:?}, {counts:?}, {listing}"))
    })
    .await;
}

#[tokio::test]
async fn new_shared_risk_group_and_forced_removal_degrade_a_flow_until_it_has_new_routes() {
    let ring = Ring::start().await;
    let sender = ring.connect_sender("scada").await;
    let flow = open_flow(&sender, "trip", create_flow_options(&["breaker"])).await;
    wait_for_label(&ring, &flow, HealthLabel::PartlyProtected).await;

    // The links r0-r1 and r3-r0 are on different routes.
    publish_change(&ring, |network| {
        [0, 3]
            .into_iter()
            .for_each(|index| network.links[index].shared_risk_groups.push("duct".into()));
    })
    .await;
    wait_for_label(&ring, &flow, HealthLabel::Degraded).await;
    assert!(flow.get_health().unwrap().tolerance.protection < Protection::Full);

    wait_for_version(&ring, 0, 2).await;
    publish_change(&ring, |network| {
        add_link(network, [0, 2]);
        network.links[4].shared_risk_groups.clear();
    })
    .await;
    wait_for_label(&ring, &flow, HealthLabel::PartlyProtected).await;

    wait_for_version(&ring, 0, 3).await;
    let result = try_change(&ring, "publish --force", |network| {
        network.links[4].state = AdminState::Removed
    })
    .await;
    assert_eq!(result.exit_code, 0, "{result:?}");
    wait_for_label(&ring, &flow, HealthLabel::Degraded).await;
}

#[tokio::test]
async fn protection_is_refused_while_a_home_of_the_destination_is_down() {
    let mut ring = Ring::start().await;
    let sender = ring.connect_sender("scada").await;
    // With a chord, two disjoint routes still reach the other home.
    publish_change(&ring, |network| add_link(network, [0, 2])).await;
    ring.relays[3] = None;
    let mut options = create_flow_options(&["dual-destination"]);
    let expected = Refusal::HomeUnavailable { relay: "r3".into(), protection: Protection::Full };
    retry_until_ok(async || match sender.reserve_flow("trip", options.clone()).await {
        Err(OperationError::Refused(refusal)) if refusal == expected => Ok(()),
        Err(error) => Err(error),
        Ok(info) => panic!("the flow is granted: {info:?}"),
    })
    .await;

    options.protection = Protection::None;
    let flow = open_flow(&sender, "trip", options).await;
    wait_for_label(&ring, &flow, HealthLabel::Unprotected).await;
}
