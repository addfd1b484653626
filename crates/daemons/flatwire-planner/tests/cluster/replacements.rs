//! A replace closes a name's flow in the commit that books its successor, or changes nothing.

use flatwire_control::messages::{Operation, OperationResult};
use flatwire_model::{FlowChange, FlowClass, FlowId, FlowSpec, NodeId, Refusal};
use flatwire_planner::FlowPhase;

use crate::harness::Cluster;
use crate::workload::*;

fn create_replace(name: &str, max_message_bytes: u32) -> Operation {
    let spec = FlowSpec { max_message_bytes, ..create_spec(FlowClass::Trip) };
    create_put(spec.source, name, FlowChange::Replace(spec))
}

/// Runs `operation`, and checks at every millisecond that each planner has exactly one open flow.
async fn run_with_one_open_flow(
    cluster: &mut Cluster,
    operation: Operation,
    inject_fault: impl Fn(&mut Cluster, u64),
) -> FlowId {
    let token = cluster.submit_operation(INGRESS, operation);
    for elapsed_ms in 0..5_000 {
        inject_fault(cluster, elapsed_ms);
        cluster.advance_time(1).await;
        for &planner in cluster.planners.keys() {
            let records = cluster.read_records(planner);
            assert_eq!(
                records.iter().filter(|record| record.phase == FlowPhase::Active).count(),
                1
            );
        }
    }
    expect_grant(cluster.results[&token].clone())
}

#[tokio::test(start_paused = true)]
async fn replace_needs_no_spare_quota_and_is_idempotent() {
    let mut network = create_network(3, 64);
    network.policy.rules[0].max_flows = Some(1);
    let mut cluster = Cluster::start(network, 1).await;
    let old_flow = expect_grant(cluster.run_operation(INGRESS, create_replace("a", 100)).await);
    cluster.advance_time(500).await;
    let replace = create_replace("a", 200);
    let flow = run_with_one_open_flow(&mut cluster, replace.clone(), |_, _| ()).await;
    assert!(flow > old_flow);
    for operation in [replace.clone(), create_replace("a", 200)] {
        assert_eq!(expect_grant(cluster.run_operation(INGRESS, operation).await), flow);
    }
    // A delayed attempt of the first replace does not undo the second.
    let last_flow = expect_grant(cluster.run_operation(INGRESS, create_replace("a", 300)).await);
    let result = cluster.run_operation(INGRESS, replace).await;
    assert_eq!(result, OperationResult::Closed { was_open: true });
    cluster.assert_converged([last_flow]).await;
}

#[tokio::test(start_paused = true)]
async fn refused_replace_leaves_the_old_flow_on_full_links() {
    let mut cluster = Cluster::start(create_network(3, 1), 2).await;
    let results =
        cluster.run_operations((0..1_000).map(|index| create_open(&index.to_string()))).await;
    let result = cluster.run_operation(INGRESS, create_replace("0", 200)).await;
    assert!(matches!(result, OperationResult::Refused(Refusal::Capacity { .. })), "{result:?}");
    let grants = results.into_iter().filter(|result| matches!(result, OperationResult::Granted(_)));
    cluster.assert_converged(grants.map(expect_grant)).await;
}

#[tokio::test(start_paused = true)]
async fn name_keeps_a_flow_whenever_the_leader_crashes_during_a_replace_with_a_silent_egress() {
    for crash_ms in (0..40).step_by(4) {
        let mut cluster = start_cluster(3).await;
        let old_flow = cluster.open_flow("a").await;
        cluster.advance_time(500).await;
        cluster.partitioned.insert(NodeId::Relay(EGRESS));
        let crash_leader = |cluster: &mut Cluster, elapsed_ms| {
            if elapsed_ms == crash_ms {
                cluster.crash_planner(cluster.find_leader().unwrap());
            }
        };
        let flow =
            run_with_one_open_flow(&mut cluster, create_replace("a", 200), crash_leader).await;
        assert_ne!(flow, old_flow);
        cluster.partitioned.clear();
        cluster.advance_time(3_000).await;
        cluster.assert_converged([flow]).await;
    }
}
