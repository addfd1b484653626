//! Reads what runs in the network, and waits for the effects of the previous restart to end.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Context;
use flatwire_client::FlowInfo;
use flatwire_edge::describe_grant;
use flatwire_model::{
    AdminState, FlowState, NS_PER_S, Network, PlannerId, Protection, RelayId, Release,
};
use flatwire_relay::ManagementClient;
use futures_util::{StreamExt, stream};

use super::batches::{Constraints, Outages, iter_relays};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_CONCURRENT_QUERY_COUNT: usize = 64;
/// A relay counts as stopped for this long after its start, in which its clients and proxies reconnect.
/// An ingress can also reject a flow's messages for one bound, which is added.
const MIN_UPTIME_NS: u64 = 2 * NS_PER_S;

/// The state from which batches are planned.
#[derive(Default)]
pub(super) struct Survey {
    pub network: Network,
    pub flows: Vec<FlowInfo>,
    pub outages: Outages,
    /// The relays in service. A release is unknown without a connection, or at a relay of release 0.10.0.
    pub relay_releases: BTreeMap<RelayId, Option<Release>>,
    /// The planners that may vote.
    pub planner_releases: BTreeMap<PlannerId, Option<Release>>,
    pub connected_relay: Option<RelayId>,
    pub leader: Option<PlannerId>,
    /// The latest log entry that a planner had stored.
    log_index: u64,
}

impl Survey {
    /// Assumes that every node runs, and that the circuits are the only flows.
    pub(super) fn from_network(network: Network) -> Self {
        Self {
            flows: list_circuits(&network),
            relay_releases: list_relays(&network).into_iter().map(|relay| (relay, None)).collect(),
            planner_releases: list_planners(&network)
                .into_iter()
                .map(|planner| (planner, None))
                .collect(),
            network,
            ..Self::default()
        }
    }

    /// Repeats the survey until nothing is out of service, for at most `timeout`.
    pub(super) async fn wait_for_recovery(
        client: &ManagementClient,
        timeout: Duration,
    ) -> anyhow::Result<Self> {
        let start = Instant::now();
        let mut min_log_index = None;
        loop {
            // Each list of the flows commits an entry, which a planner with a working disk has by the next survey.
            let result = Self::query_states(client, min_log_index.unwrap_or(0)).await;
            let has_timed_out = start.elapsed() >= timeout;
            match result {
                Ok(mut survey)
                    if min_log_index.is_some() && (has_timed_out || survey.is_recovered()) =>
                {
                    survey.query_releases(client).await;
                    return Ok(survey);
                }
                Ok(survey) => min_log_index = Some(survey.log_index),
                Err(error) if has_timed_out => return Err(error),
                Err(_) => {}
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    fn is_recovered(&self) -> bool {
        let is_down = |flow: &FlowInfo| {
            flow.spec.protection != Protection::None && flow.health.state == FlowState::Down
        };
        let Outages { links, relays, planners } = &self.outages;
        relays.is_empty()
            && links.is_empty()
            && planners.is_empty()
            && !self.flows.iter().any(is_down)
            && Constraints::new(&self.network, &self.flows, &self.outages).blocked_relays.is_empty()
    }

    async fn query_states(client: &ManagementClient, min_log_index: u64) -> anyhow::Result<Self> {
        let network = client.get_network().await?;
        let mut survey = Self::default();
        let query_relay =
            async |relay| (relay, client.get_relay_status(&network.get_relay(relay).name).await);
        let relay_statuses = run_queries(list_relays(&network), query_relay).await;
        // The routes are read afterwards, since the restart that was awaited may have changed them.
        survey.flows = client.list_flows().await.context("the flows are unknown")?;
        let bounds_ns = find_ingress_bounds_ns(&survey.flows);
        for (relay, status) in relay_statuses {
            let bound_ns = bounds_ns.get(&*network.get_relay(relay).name).unwrap_or(&0);
            if status.is_ok_and(|status| {
                status.is_ready() && status.uptime_ns >= MIN_UPTIME_NS + bound_ns
            }) {
                survey.relay_releases.insert(relay, None);
            } else {
                survey.outages.relays.insert(relay);
            }
        }
        let query_planner = async |id: PlannerId| {
            (id, client.get_planner_status(&network.planners[id.to_index()].name).await)
        };
        for (planner, status) in run_queries(list_planners(&network), query_planner).await {
            if let Ok(status) = status
                && status.is_trusted
                && status.leader.is_some()
                && status.voters.contains(&planner)
                && status.version.log_index >= min_log_index
            {
                survey.planner_releases.insert(planner, None);
                survey.leader = status.leader;
                survey.log_index = survey.log_index.max(status.version.log_index);
            } else {
                survey.outages.planners.insert(planner);
            }
        }
        let status = client.get_status().await?;
        let is_listed = |link: &flatwire_model::LinkId| {
            network.links.get(link.to_index()).is_some_and(|link| link.state != AdminState::Removed)
        };
        survey.outages.links = status.control.down_links.into_iter().filter(is_listed).collect();
        survey.connected_relay = network.find_relay(&status.name);
        Ok(Self { network, ..survey })
    }

    async fn query_releases(&mut self, client: &ManagementClient) {
        let network = &self.network;
        let query_relay =
            async |id| (id, client.get_relay_release(&network.get_relay(id).name).await.ok());
        let query_planner = async |id: PlannerId| {
            (id, client.get_planner_release(&network.planners[id.to_index()].name).await.ok())
        };
        let (relays, planners) = tokio::join!(
            run_queries(self.relay_releases.keys().copied().collect(), query_relay),
            run_queries(self.planner_releases.keys().copied().collect(), query_planner)
        );
        self.relay_releases.extend(relays);
        self.planner_releases.extend(planners);
    }
}

/// Describes the circuits on their own routes.
pub(super) fn list_circuits(network: &Network) -> Vec<FlowInfo> {
    let entries = network.circuits.get_entries().iter();
    let grants = entries.map(|entry| entry.to_circuit().into_grant(entry.flow));
    grants.map(|grant| describe_grant(network, &grant, |_| true)).collect()
}

/// Returns, by the name of each ingress, the longest bound of the protected flows that start there.
fn find_ingress_bounds_ns(flows: &[FlowInfo]) -> BTreeMap<&str, u64> {
    let mut bounds_ns = BTreeMap::new();
    for flow in flows.iter().filter(|flow| flow.spec.protection != Protection::None) {
        let paths = flow.routes.iter().flat_map(|route| &route.paths);
        for ingress in paths.filter_map(|path| path.first()) {
            let bound_ns = bounds_ns.entry(&**ingress).or_default();
            *bound_ns = flow.bound_ns.max(*bound_ns);
        }
    }
    bounds_ns
}

async fn run_queries<T: Copy, R>(nodes: Vec<T>, query_node: impl AsyncFn(T) -> R) -> Vec<R> {
    let queries = stream::iter(nodes).map(|node| query_node(node));
    queries.buffer_unordered(MAX_CONCURRENT_QUERY_COUNT).collect().await
}

fn list_relays(network: &Network) -> Vec<RelayId> {
    iter_relays(network).filter(|&id| network.get_relay(id).state != AdminState::Removed).collect()
}

fn list_planners(network: &Network) -> Vec<PlannerId> {
    let indices = (0..network.planners.len())
        .filter(|&index| network.planners[index].state != AdminState::Removed);
    indices.map(PlannerId::from_index).collect()
}
