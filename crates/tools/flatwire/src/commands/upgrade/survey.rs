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

use super::batches::{Outages, iter_relays};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_CONCURRENT_QUERY_COUNT: usize = 64;
/// A relay counts as stopped for this long after its start, in which its clients and proxies reconnect.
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
}

impl Survey {
    /// Assumes that every node runs, and that the circuits are the only flows.
    pub(super) fn from_network(network: Network) -> Self {
        let grants = network
            .circuits
            .get_entries()
            .iter()
            .map(|entry| entry.to_circuit().into_grant(entry.flow));
        Self {
            flows: grants.map(|grant| describe_grant(&network, &grant, |_| true)).collect(),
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
        loop {
            let result = Self::query_states(client).await;
            if result.as_ref().is_ok_and(Self::is_recovered) || start.elapsed() >= timeout {
                let mut survey = result?;
                survey.query_releases(client).await;
                return Ok(survey);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    fn is_recovered(&self) -> bool {
        let is_impaired = |flow: &FlowInfo| {
            flow.spec.protection != Protection::None && flow.health.state != FlowState::Protected
        };
        self.outages.relays.is_empty()
            && self.outages.links.is_empty()
            && self.list_stopped_planners().is_empty()
            && !self.flows.iter().any(is_impaired)
    }

    pub(super) fn list_stopped_planners(&self) -> Vec<PlannerId> {
        let planners = list_planners(&self.network).into_iter();
        planners.filter(|planner| !self.planner_releases.contains_key(planner)).collect()
    }

    async fn query_states(client: &ManagementClient) -> anyhow::Result<Self> {
        let network = client.get_network().await?;
        let mut survey = Self::default();
        let query_relay =
            async |relay| (relay, client.get_relay_status(&network.get_relay(relay).name).await);
        for (relay, status) in run_queries(list_relays(&network), query_relay).await {
            if status.is_ok_and(|status| status.is_ready() && status.uptime_ns >= MIN_UPTIME_NS) {
                survey.relay_releases.insert(relay, None);
            } else {
                survey.outages.relays.insert(relay);
            }
        }
        let planners = list_planners(&network);
        let query_planner = async |id: PlannerId| {
            (id, client.get_planner_status(&network.planners[id.to_index()].name).await)
        };
        for (planner, status) in run_queries(planners.clone(), query_planner).await {
            if let Some(status) =
                status.ok().filter(|status| status.is_trusted && status.leader.is_some())
            {
                survey.planner_releases.insert(planner, None);
                survey.leader = status.leader;
            }
        }
        let majority_count = planners.len() / 2 + 1;
        survey.outages.lacks_spare_planner =
            planners.len() > majority_count && survey.planner_releases.len() <= majority_count;
        // The routes are read last, since the restart that was awaited may have changed them.
        survey.flows = client.list_flows().await.context("the flows are unknown")?;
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
