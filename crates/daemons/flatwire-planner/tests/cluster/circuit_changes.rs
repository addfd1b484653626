//! What a change of circuits costs, against its size and that of the table.

use std::time::Instant;

use flatwire_config::{KeyKind, SecretKey};
use flatwire_control::operator::{OperatorReply, OperatorRequest, compress_network};
use flatwire_model::{Circuit, FlowClass, FlowSpec, NS_PER_S, Network, Schedule};

use crate::circuits::create_circuit;
use crate::harness::Cluster;
use crate::network::{call_leader, create_next_version, create_stage, update_relays};
use crate::workload::*;

/// Moves `moved_count` of `circuit_count` circuits to other routes. Returns the bytes that the
/// planners send until the old routes are released, heartbeats included.
async fn measure_change(circuit_count: usize, moved_count: usize) -> usize {
    let spec = FlowSpec {
        deadline_ns: NS_PER_S,
        max_message_bytes: 32,
        message_interval_ns: 10 * NS_PER_S,
        ..create_spec(FlowClass::Telemetry)
    };
    let templates = [3, 7].map(|avoided| create_circuit("", spec.clone(), avoided));
    let create_table = |moved_count| {
        (0..circuit_count).map(move |index| (index, usize::from(index < moved_count))).map(
            |(index, template)| Circuit {
                name: format!("c{index}"),
                ..templates[template].clone()
            },
        )
    };
    let key = SecretKey::generate(KeyKind::Authority);
    let mut network = create_network(3, 64);
    (network.version, network.authority_keys) = (1, vec![key.to_public_key()]);
    network.circuits.set_circuits(create_table(0));
    let mut cluster = Cluster::start(network, 1).await;
    cluster.advance_time(1_000).await;
    let next = create_next_version(&cluster, &key, |network| {
        network.circuits.set_circuits(create_table(moved_count))
    });
    let signed_network = compress_network(&next.to_changes_from(&cluster.network.circuits));
    let stage =
        OperatorRequest::StageNetwork { signed_network, operator: "test".into(), is_forced: false };

    cluster.trace.clear();
    let start = Instant::now();
    assert_eq!(call_leader(&mut cluster, stage).await, OperatorReply::Done);
    update_relays(&mut cluster, &next);
    let complete = OperatorRequest::CompleteNetwork { version: 2 };
    assert_eq!(call_leader(&mut cluster, complete).await, OperatorReply::Done);
    cluster.advance_time(5_000).await;
    let (elapsed, sent_bytes) = (start.elapsed(), cluster.trace.iter().map(|sent| sent.2).sum());
    println!("{moved_count} of {circuit_count} circuits: {sent_bytes} bytes, {elapsed:.0?}");

    let grants = cluster.relays[&INGRESS].flows.values().map(|(grant, _)| grant);
    assert_eq!(grants.filter(|grant| grant.legs == templates[1].legs).count(), moved_count);
    let records = cluster.read_leader_records();
    assert!(
        records.iter().all(|record| record.iter_booked_routes().eq(record.grant.iter_routes()))
    );
    sent_bytes
}

async fn compare_tables(small_count: usize, large_count: usize) {
    let mut sent_bytes = Vec::new();
    for moved_count in [1, 100] {
        let small_bytes = measure_change(small_count, moved_count).await;
        let large_bytes = measure_change(large_count, moved_count).await;
        assert!(large_bytes < small_bytes * 11 / 10, "{large_bytes} against {small_bytes} bytes");
        sent_bytes.push(large_bytes);
    }
    assert!(sent_bytes[1] > sent_bytes[0], "{sent_bytes:?}");
}

#[tokio::test(start_paused = true)]
async fn traffic_grows_with_the_change_and_not_with_the_table() {
    compare_tables(100, 2_000).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "a measurement; journal/results-0.11.0.md has its command"]
async fn traffic_does_not_grow_with_a_table_of_18000_circuits() {
    compare_tables(1_000, 18_000).await;
}

#[tokio::test(start_paused = true)]
async fn version_is_refused_if_it_overbooks_receipts() {
    let spec = FlowSpec { deadline_ns: NS_PER_S, ..create_spec(FlowClass::Telemetry) };
    let template = create_circuit("", spec, 3);
    let add_circuits: &dyn Fn(&mut Network) = &|network| {
        let create_row = |index| Circuit { name: format!("c{index}"), ..template.clone() };
        network.circuits.set_circuits((0..1_500).map(create_row))
    };
    let shrink_schedules: &dyn Fn(&mut Network) = &|network| {
        for port in network.get_relay(EGRESS).ports.clone() {
            network.links[port.to_link().to_index()].schedules[port.to_index() % 2] =
                Schedule { cell_bytes: 400, period_us: 10_000, cells_per_slot: 1 };
        }
    };
    for [first, second] in [[add_circuits, shrink_schedules], [shrink_schedules, add_circuits]] {
        let key = SecretKey::generate(KeyKind::Authority);
        let mut network = create_network(3, 64);
        (network.version, network.authority_keys) = (1, vec![key.to_public_key()]);
        first(&mut network);
        let mut cluster = Cluster::start(network, 1).await;
        let next = create_next_version(&cluster, &key, second);
        let reply = call_leader(&mut cluster, create_stage(&next, false)).await;
        assert!(
            matches!(&reply, OperatorReply::Refused(cause) if cause.contains("receipts")),
            "{reply:?}"
        );
        assert_eq!(call_leader(&mut cluster, create_stage(&next, true)).await, OperatorReply::Done);
    }
}
