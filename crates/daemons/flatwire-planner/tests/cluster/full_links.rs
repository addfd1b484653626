//! Restoration where capacity or search time is scarce.

use std::time::Duration;

use flatwire_control::messages::OperationResult;
use flatwire_model::{EndpointId, FlowClass, FlowSpec, Grant, NS_PER_MS, Protection, RelayId};

use crate::harness::Cluster;
use crate::workload::*;

fn avoids_relay(cluster: &Cluster, grant: &Grant, relay: RelayId) -> bool {
    let mut hops = grant.iter_routes().flat_map(|route| route.iter_hops());
    grant.has_all_routes() && hops.all(|hop| cluster.network.get_receiver(hop.direction) != relay)
}

fn count_flows(cluster: &Cluster, relay: RelayId) -> usize {
    let flows = cluster.relays[&INGRESS].flows.values();
    flows.filter(|(grant, _)| !avoids_relay(cluster, grant, relay)).count()
}

#[tokio::test(start_paused = true)]
async fn last_route_survives_a_stall_but_yields_its_capacity_after_a_crash() {
    let mut network = create_network(1, 64);
    network.planners[0].relay = INGRESS;
    let bottleneck = network.find_direction(INGRESS, RelayId(2)).unwrap().to_link();
    network.links[bottleneck.to_index()]
        .schedules
        .iter_mut()
        .for_each(|schedule| schedule.cells_per_slot = 1);
    // Every route starts on the bottleneck.
    let unused_links = network.links.iter_mut().enumerate();
    for (_, link) in unused_links
        .filter(|(index, link)| link.relays.contains(&INGRESS) && *index != bottleneck.to_index())
    {
        link.latency_ns = 200 * NS_PER_MS;
    }
    let mut cluster = Cluster::start(network, 1).await;
    let spec = FlowSpec { protection: Protection::None, ..create_spec(FlowClass::Trip) };
    let opens = (0..400).map(|index| create_open_with_spec(&index.to_string(), spec.clone()));
    let results = cluster.run_operations(opens).await;
    assert!(matches!(results[399], OperationResult::Refused(_)));
    cluster.advance_time(3_000).await;

    let relays = [RelayId(3), RelayId(4)].into_iter();
    let crashed = relays.max_by_key(|relay| count_flows(&cluster, *relay)).unwrap();
    assert!(count_flows(&cluster, crashed) > 50);
    cluster.crash_relay(crashed);
    for _ in 0..100 {
        cluster.advance_time(10).await;
        assert!(cluster.relays[&INGRESS].flows.values().all(|(grant, _)| grant.has_all_routes()));
    }
    assert!(count_flows(&cluster, crashed) > 50);
    cluster.wait_until(1_000, |cluster| count_flows(cluster, crashed) == 0).await;
    let granted =
        results.into_iter().filter(|result| matches!(result, OperationResult::Granted(_)));
    cluster.assert_converged(granted.map(expect_grant)).await;
}

#[tokio::test(start_paused = true)]
async fn repair_waits_neither_for_hopeless_flows_nor_for_opens() {
    let mut cluster = Cluster::start(create_network(1, 64), 2).await;
    let planner = cluster.list_planners()[0];
    let infeasible_spec =
        FlowSpec { destinations: vec![EndpointId(6)], ..create_spec(FlowClass::Alarm) };
    let opens =
        (0..1_000).map(|index| create_open_with_spec(&index.to_string(), infeasible_spec.clone()));
    cluster.run_operations(opens).await;
    cluster.crash_relay(RelayId(6));
    cluster.search_time = Duration::from_millis(1);
    cluster.crash_planner(planner);
    cluster.start_planner(planner);
    // The new leader searches once for each flow before it has established that nothing fits.
    cluster.advance_time(1_500).await;
    let open = create_open_with_spec("a", create_spec(FlowClass::Control));
    let flow = expect_grant(cluster.run_operation(INGRESS, open).await);

    let infeasible = FlowSpec { deadline_ns: 2 * NS_PER_MS, ..create_spec(FlowClass::Alarm) };
    for index in 0..2_000 {
        let open = create_open_with_spec(&format!("refused{index}"), infeasible.clone());
        cluster.submit_operation(INGRESS, open);
    }
    cluster.advance_time(200).await;
    let is_repaired = |cluster: &Cluster| {
        avoids_relay(cluster, &cluster.relays[&INGRESS].flows[&flow].0, RelayId(3))
    };
    assert!(!is_repaired(&cluster));
    cluster.crash_relay(RelayId(3));
    cluster.wait_until(100, is_repaired).await;
}
