//! `cluster.json`: what an outside client needs to use a running cluster.

use std::collections::BTreeMap;
use std::path::Path;

use flatwire_model::{NodeId, PlannerId, RelayId};
use serde::Serialize;

use super::Cluster;

/// The files, sockets and processes of a cluster, by name.
#[derive(Debug, Serialize)]
pub struct ClusterSummary<'a> {
    /// The signed network.
    pub network_file: &'a Path,
    /// The key that signs later versions.
    pub authority_key_file: &'a Path,
    /// The relays, by name.
    pub relays: BTreeMap<&'a str, NodeSummary<'a>>,
    /// The planners, by name.
    pub planners: BTreeMap<&'a str, NodeSummary<'a>>,
    /// The API sockets of each endpoint's home relays.
    pub endpoints: BTreeMap<&'a str, Vec<&'a Path>>,
}

/// One relay or planner.
#[derive(Debug, Serialize)]
pub struct NodeSummary<'a> {
    /// `None` while it is not running.
    pub pid: Option<u32>,
    /// The file that it is started with.
    pub config_file: &'a Path,
    /// The API socket of the relay, or of the planner's relay.
    pub socket: &'a Path,
}

impl Cluster {
    /// Describes the running cluster.
    pub fn create_summary(&self) -> ClusterSummary<'_> {
        let (deployment, network) = (&self.deployment, self.get_network());
        let describe_node = |node, config_file| NodeSummary {
            pid: self.get_pid(node),
            config_file,
            socket: self.get_api_socket(network.get_host_relay(node)),
        };
        let relays = deployment.relays.iter().enumerate().map(|(index, files)| {
            (
                &*files.config.node.name,
                describe_node(NodeId::Relay(RelayId::from_index(index)), &*files.config_file),
            )
        });
        let planners = deployment.planners.iter().enumerate().map(|(index, files)| {
            (
                &*files.config.node.name,
                describe_node(NodeId::Planner(PlannerId::from_index(index)), &*files.config_file),
            )
        });
        let endpoints = network.endpoints.iter().map(|endpoint| {
            (
                &*endpoint.name,
                endpoint.home_relays.iter().map(|&relay| self.get_api_socket(relay)).collect(),
            )
        });
        ClusterSummary {
            network_file: &deployment.network_file,
            authority_key_file: &deployment.authority_key_file,
            relays: relays.collect(),
            planners: planners.collect(),
            endpoints: endpoints.collect(),
        }
    }
}
