//! The CPU time that a storm costs the planners and the leader's relay.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::Context;
use flatwire_lab::Cluster;
use flatwire_model::NodeId;
use serde::Serialize;

/// The mean number of busy cores during one storm, its closes included.
#[derive(Debug, Serialize)]
pub struct CpuReport {
    /// The rate of the storm.
    pub setups_per_second: u32,
    /// Of the leading planner.
    pub leader_cores: f64,
    /// Of the busier follower.
    pub follower_cores: f64,
    /// Of the leader's relay, with its pacer.
    pub leader_relay_cores: f64,
}

/// Runs `storm`, whose rate is `setups_per_second`, and measures the processes of `cluster`.
pub(crate) async fn measure_cpu<T>(
    cluster: &Cluster,
    setups_per_second: u32,
    storm: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<(T, CpuReport)> {
    let (start, start_usage) = (Instant::now(), cluster.read_usage());
    let output = storm.await?;
    let elapsed_ns = start.elapsed().as_nanos() as f64;
    let usage = cluster.read_usage().into_iter();
    let cores: BTreeMap<_, _> = usage
        .map(|(node, usage)| (node, (usage.cpu_ns - start_usage[&node].cpu_ns) as f64 / elapsed_ns))
        .collect();
    let leader = NodeId::Planner(cluster.find_leader().context("no planner leads")?);
    let followers =
        cores.iter().filter(|(node, _)| matches!(node, NodeId::Planner(_)) && **node != leader);
    let report = CpuReport {
        setups_per_second,
        leader_cores: cores[&leader],
        follower_cores: followers.map(|(_, cores)| *cores).fold(0.0, f64::max),
        leader_relay_cores: cores[&NodeId::Relay(cluster.get_network().get_host_relay(leader))],
    };
    Ok((output, report))
}
