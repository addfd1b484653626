//! An open or close takes effect at most once, and not after an answer that has cancelled it.

use std::collections::BTreeMap;
use std::time::Duration;

use flatwire_control::messages::{Operation, OperationResult};
use flatwire_flow::api::{ClientRequest, FlowOperation, RequestId};
use flatwire_flow::{EndpointEvent, OperationError};
use flatwire_model::{
    ExpectedRevision, FlowChange, FlowClass, FlowId, FlowPut, FlowSpec, NS_PER_MS, NodeId,
    Protection, RelayId,
};

use crate::endpoint::TestEndpoint;
use crate::harness::Cluster;
use crate::network::start_signed_cluster;
use crate::restores::{create_backup, restore_backup};
use crate::workload::*;

fn set_revision(operation: Operation, revision: u64) -> Operation {
    edit_put(operation, |put| put.expected.revision = revision)
}

/// Returns the ledger's latest revision, as a running process has learned it.
async fn learn_revision(cluster: &mut Cluster) -> u64 {
    cluster.run_operation(INGRESS, create_close("unused")).await;
    let token = cluster.submit_attempt(INGRESS, create_open("unused"));
    match cluster.wait_for_result(token).await {
        OperationResult::StaleRevision(revision) => revision,
        result => panic!("expected a stale revision, got {result:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn open_does_not_undo_a_close_that_found_its_flow() {
    let mut closed_count = 0;
    for delay_ms in 0..40 {
        let mut endpoint = TestEndpoint::start(1).await;
        endpoint.start_open("a");
        endpoint.advance_time(delay_ms).await;
        // The first home's answer is lost, so the client repeats the open at the second.
        endpoint.homes[0].is_paused = true;
        let result = endpoint.cluster.run_operation(INGRESS, create_close("a")).await;
        if result == (OperationResult::Closed { was_open: true }) {
            closed_count += 1;
            let result = endpoint.wait_for_open().await;
            assert!(matches!(result, Ok(_) | Err(OperationError::NotFound)), "{result:?}");
            endpoint.cluster.assert_converged([]).await;
        }
    }
    assert!(closed_count > 0);
}

#[tokio::test(start_paused = true)]
async fn abandoned_open_takes_no_effect_after_the_next_answer() {
    // After the longer delay, the open waits for a route, and not for its egress.
    for (is_crashed, delay_ms) in [(false, 50), (true, 200)] {
        let mut cluster = start_cluster(2).await;
        let revision = learn_revision(&mut cluster).await;
        let egress = NodeId::Relay(EGRESS);
        if is_crashed {
            cluster.crash_relay(EGRESS);
            cluster.advance_time(delay_ms).await;
        } else {
            cluster.partitioned.insert(egress);
        }
        cluster.submit_attempt(INGRESS, set_revision(create_open("abandoned"), revision));
        cluster.advance_time(delay_ms).await;
        let expected = ExpectedRevision { revision, cancels_puts: true };
        cluster
            .run_operation(INGRESS, edit_put(create_close("next"), |put| put.expected = expected))
            .await;
        if is_crashed {
            cluster.start_relay(EGRESS);
        } else {
            cluster.partitioned.remove(&egress);
        }
        cluster.advance_time(4_000).await;
        cluster.assert_converged([]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn grant_to_a_running_process_cancels_the_pending_close_of_another() {
    for is_open in [true, false] {
        let mut endpoint = TestEndpoint::start(3).await;
        if is_open {
            endpoint.open_flow("a").await.unwrap();
        }
        endpoint.learn_revision().await;
        endpoint.homes.iter_mut().for_each(|home| home.is_paused = true);
        assert_eq!(endpoint.close_flow("a").await, Err(OperationError::Pending));
        let mut requests = endpoint.homes.iter().flat_map(|home| &home.requests);
        let revision = requests.find_map(|request| match request {
            ClientRequest::Operation { operation: FlowOperation::Put(put), .. } => {
                Some(put.expected.revision)
            }
            _ => None,
        });
        let spec = FlowSpec {
            deadline_ns: 200 * NS_PER_MS,
            max_message_bytes: 64,
            ..create_spec(FlowClass::Trip)
        };
        let open = set_revision(create_open_with_spec("a", spec), revision.unwrap());
        let flow = expect_grant(endpoint.cluster.run_operation(INGRESS, open).await);
        endpoint.resume_homes().await;
        endpoint.cluster.assert_converged([flow]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn close_without_an_identifier_that_is_retried_at_the_other_home_reports_the_flow_as_open() {
    let mut endpoint = TestEndpoint::start(4).await;
    endpoint.open_flow("a").await.unwrap();
    let revision = learn_revision(&mut endpoint.cluster).await;
    // The attempt, its retry, and the close of another request.
    for (home_index, request, cancels_puts, was_open) in
        [(0, 7, false, true), (1, 7, true, true), (1, 8, true, false)]
    {
        let (request, expected) = (RequestId(request), ExpectedRevision { revision, cancels_puts });
        let (name, change) = ("a".into(), FlowChange::Close(None));
        let operation = FlowOperation::Put(FlowPut {
            name,
            change,
            expected,
            request_id: None,
            is_sole_home: false,
        });
        endpoint.homes[home_index].requests.push(ClientRequest::Operation { request, operation });
        endpoint.advance_time(200).await;
        let result = endpoint.cluster.results.values().last();
        assert_eq!(result, Some(&OperationResult::Closed { was_open }));
    }
}

/// The egress fails during the installation, so the leader aborts the flow and has the open repeated.
#[tokio::test(start_paused = true)]
async fn close_that_races_an_abort_reports_no_flow_that_the_open_never_got() {
    for delay_ms in 0..30 {
        let mut network = create_network(3, 64);
        network.endpoints[EGRESS.to_index()].home_relays.push(RelayId(3));
        let mut cluster = Cluster::start(network, 1).await;
        cluster.planner_delays_ms =
            cluster.list_followers().into_iter().map(|id| (id, 20)).collect();
        let revision = learn_revision(&mut cluster).await;
        cluster.partitioned = [RelayId(3), EGRESS].map(NodeId::Relay).into();
        let spec = FlowSpec { protection: Protection::None, ..create_spec(FlowClass::Trip) };
        let open = cluster
            .submit_operation(INGRESS, set_revision(create_open_with_spec("a", spec), revision));
        cluster.advance_time(1_000).await;
        let egress = cluster.read_leader_records()[0].grant.legs[0].routes[0].egress;
        cluster.crash_relay(egress);
        cluster.partitioned.clear();
        cluster.advance_time(delay_ms).await;
        let close = cluster.run_operation(INGRESS, set_revision(create_close("a"), revision)).await;
        cluster.wait_for_result(open).await;
        cluster.advance_time(1_000).await;
        if close == (OperationResult::Closed { was_open: true }) {
            assert!(
                cluster.relays[&INGRESS].flows.is_empty(),
                "the close at {delay_ms} ms is undone"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn revision_ahead_of_the_ledger_does_not_disable_cancellation() {
    for revision in [1_000, 1 << 37, u64::MAX] {
        let mut cluster = Cluster::start(create_network(3, 16), 1).await;
        // The answer to the close cancels the open of the same client.
        for operation in [create_close("a"), create_open("a")] {
            let token = cluster.submit_attempt(INGRESS, set_revision(operation, revision));
            cluster.wait_for_result(token).await;
        }
        cluster.assert_converged([]).await;
        let flow = cluster.open_flow("a").await;
        assert!(!flow.is_circuit());
    }
}

#[tokio::test(start_paused = true)]
async fn identifiers_skip_those_that_can_follow_a_lost_revision() {
    let mut cluster = start_cluster(1).await;
    let lost_revision = learn_revision(&mut cluster).await + (1 << 33);
    let token = cluster.submit_attempt(INGRESS, set_revision(create_open("a"), lost_revision));
    cluster.wait_for_result(token).await;
    let flow = cluster.open_flow("b").await;
    assert!(flow.0 >= lost_revision + (1 << 32), "flow = {flow:?}");
}

#[tokio::test(start_paused = true)]
async fn requests_of_a_nearer_process_for_other_names_starve_no_open() {
    let mut cluster = start_cluster(5).await;
    let revision = learn_revision(&mut cluster).await;
    // The open is under way for as long as the other process takes for these requests.
    for _ in 0..10 {
        cluster.run_operation(INGRESS, create_close("unused")).await;
    }
    let token = cluster.submit_attempt(INGRESS, set_revision(create_open("a"), revision));
    let flow = expect_grant(cluster.wait_for_result(token).await);
    cluster.assert_converged([flow]).await;
}

/// Starts an open each 10 ms, through an outage of the planners that outlasts the client's timeout. The
/// application follows each `Pending` with the same open, or else with that of a new name.
async fn open_through_outage(is_repeated: bool) {
    const OPEN_COUNT: usize = 1_500;
    let mut endpoint = TestEndpoint::start_with_quota(3, None).await;
    let planners = endpoint.cluster.list_planners();
    // A grant then takes longer than the time between two abandoned opens.
    endpoint.cluster.search_time = Duration::from_millis(1);
    for &planner in &planners {
        endpoint.cluster.crash_planner(planner);
        endpoint.cluster.start_planner(planner);
    }
    endpoint.advance_time(2_000).await;
    endpoint.cluster.planner_delays_ms.extend(planners.iter().map(|&planner| (planner, 50)));
    endpoint.cluster.partitioned.extend(planners.into_iter().map(NodeId::Planner));
    let (mut names, mut granted_count, mut pending_count) = (BTreeMap::new(), 0, 0);
    for time_ms in 0..24_000 {
        if time_ms % 10 == 0 && time_ms / 10 < OPEN_COUNT {
            let name = format!("flow-{time_ms}");
            names.insert(endpoint.start_open(&name), name);
        }
        if time_ms == 17_000 {
            endpoint.cluster.partitioned.clear();
        }
        endpoint.advance_time(1).await;
        while let Some(event) = endpoint.core.poll_event() {
            let EndpointEvent::Opened { request, result } = event else { continue };
            let name = names.remove(&request).unwrap();
            if result == Err(OperationError::Pending) {
                pending_count += 1;
                let name = if is_repeated { name } else { format!("{name}-again") };
                names.insert(endpoint.start_open(&name), name);
            } else {
                result.unwrap();
                granted_count += 1;
            }
        }
    }
    assert_eq!(granted_count, OPEN_COUNT);
    assert!(pending_count > 0);
}

#[tokio::test(start_paused = true)]
async fn repeated_opens_are_granted_after_an_outage() {
    open_through_outage(true).await;
}

#[tokio::test(start_paused = true)]
async fn cancellations_of_abandoned_opens_starve_no_other() {
    open_through_outage(false).await;
}

#[tokio::test(start_paused = true)]
async fn client_that_cancels_without_a_pause_starves_none_of_its_opens() {
    let mut cluster = start_cluster(5).await;
    let revision = learn_revision(&mut cluster).await;
    let planners = cluster.list_planners();
    cluster.planner_delays_ms.extend(planners.into_iter().map(|planner| (planner, 20)));
    let create_cancellation = |revision| {
        let expected = ExpectedRevision { revision, cancels_puts: true };
        edit_put(create_open("abandoned"), |put| put.expected = expected)
    };
    let mut cancellation = cluster.submit_attempt(INGRESS, create_cancellation(revision));
    let opens = Vec::from_iter(
        (0..20).map(|index| cluster.submit_operation(INGRESS, create_open(&index.to_string()))),
    );
    let mut cancellation_count = 0;
    for _ in 0..3_000 {
        cluster.advance_time(1).await;
        match cluster.results.remove(&cancellation) {
            Some(OperationResult::StaleRevision(revision)) => {
                cancellation = cluster.submit_attempt(INGRESS, create_cancellation(revision));
                cancellation_count += 1;
            }
            result => assert_eq!(result, None),
        }
    }
    assert!(cancellation_count > 2, "cancellation_count = {cancellation_count}");
    let results =
        opens.iter().map(|token| cluster.results.get(token).expect("an open still waits"));
    let flows = Vec::from_iter(results.cloned().map(expect_grant));
    cluster.assert_converged(flows).await;
}

/// Runs `operation` for a client whose attempts take `delay_ms` to reach its relay, while another process
/// repeats `create_competitor` without a pause. It makes at most `attempt_count` attempts.
async fn run_with_competitor(
    cluster: &mut Cluster,
    mut operation: Operation,
    (delay_ms, attempt_count): (u64, usize),
    create_competitor: impl Fn() -> Operation,
) -> OperationResult {
    let mut competitor = cluster.submit_operation(INGRESS, create_competitor());
    let (mut attempt, mut due_ms, mut stale_count) = (None, cluster.now_ms + delay_ms, 0);
    loop {
        cluster.advance_time(1).await;
        if cluster.results.contains_key(&competitor) {
            competitor = cluster.submit_operation(INGRESS, create_competitor());
        }
        if cluster.now_ms == due_ms {
            attempt = Some(cluster.submit_attempt(INGRESS, operation.clone()));
        }
        match attempt.and_then(|token| cluster.results.remove(&token)) {
            Some(OperationResult::StaleRevision(revision)) if stale_count + 1 < attempt_count => {
                operation = set_revision(operation, revision);
                (due_ms, stale_count) = (cluster.now_ms + delay_ms, stale_count + 1);
            }
            Some(result) => return result,
            None => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn requests_of_a_nearer_process_for_the_same_name_starve_no_change() {
    let create_replace = |deadline_ns| {
        let spec = FlowSpec { deadline_ns, ..create_spec(FlowClass::Trip) };
        create_put(spec.source, "a", FlowChange::Replace(spec))
    };
    for delay_ms in [1, 20, 43, 600, 1_500] {
        println!("delay_ms {delay_ms}");
        let (mut cluster, limits) = (start_cluster(5).await, (delay_ms, 4));
        cluster.advance_time(3_000).await;
        // The competitors close no flow, find their flow open, and are refused.
        let close_other = || {
            edit_put(create_close("a"), |put| put.change = FlowChange::Close(Some(FlowId(1 << 30))))
        };
        expect_grant(
            run_with_competitor(&mut cluster, create_open("a"), limits, close_other).await,
        );
        let replace = create_replace(90 * NS_PER_MS);
        expect_grant(run_with_competitor(&mut cluster, replace, limits, || create_open("a")).await);
        let result =
            run_with_competitor(&mut cluster, create_close("a"), limits, || create_replace(1))
                .await;
        assert_eq!(result, OperationResult::Closed { was_open: true });
    }
}

#[tokio::test(start_paused = true)]
async fn nearer_process_that_repeats_the_same_refused_change_starves_no_request() {
    let create_refused_open =
        || create_open_with_spec("a", FlowSpec { deadline_ns: 1, ..create_spec(FlowClass::Trip) });
    let mut cluster = start_cluster(5).await;
    // An attempt that arrives during the competitor's search shares its refusal, so the delay varies.
    for delay_ms in 40..80 {
        let (open, limits) = (create_refused_open(), (delay_ms, 4));
        let result = run_with_competitor(&mut cluster, open, limits, create_refused_open).await;
        assert!(matches!(result, OperationResult::Refused(_)), "delay_ms {delay_ms}: {result:?}");
        cluster.advance_time(100).await;
    }
}

#[tokio::test(start_paused = true)]
async fn client_that_stops_after_stale_attempts_delays_its_name_for_at_most_1_s() {
    let mut cluster = start_cluster(5).await;
    let result =
        run_with_competitor(&mut cluster, create_open("a"), (50, 2), || create_close("a")).await;
    assert!(matches!(result, OperationResult::StaleRevision(_)), "{result:?}");
    for (name, timeout_ms) in [("b", 100), ("a", 1_100)] {
        let token = cluster.submit_operation(INGRESS, create_close(name));
        cluster.wait_until(timeout_ms, |cluster| cluster.results.contains_key(&token)).await;
        assert_eq!(cluster.results[&token], OperationResult::Closed { was_open: false });
    }
}

#[tokio::test(start_paused = true)]
async fn cancelled_open_takes_no_effect_after_a_restore_has_lost_its_cancellation() {
    let (mut cluster, key) = start_signed_cluster().await;
    let backup = create_backup(&cluster);
    let open = set_revision(create_open("a"), learn_revision(&mut cluster).await);
    cluster.run_operation(INGRESS, create_close("a")).await;
    restore_backup(&mut cluster, &key, &backup);
    cluster.advance_time(5_000).await;
    let token = cluster.submit_attempt(INGRESS, open);
    assert!(matches!(cluster.wait_for_result(token).await, OperationResult::StaleRevision(_)));
    cluster.assert_converged([]).await;
}
