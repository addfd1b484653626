//! Reads what runs in the network, and waits for the effects of the previous restart to end.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Context;
use flatwire_client::FlowInfo;
use flatwire_control::monitor::{FlowDetail, MonitorReply, MonitorRequest};
use flatwire_edge::describe_grant;
use flatwire_model::{
    AdminState, FlowState, Grant, Leg, NS_PER_S, Network, PlannerId, Protection, RelayId, Release,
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
        survey.flows = list_flows(client, &network).await?;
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

/// Returns whether `flow` requests protection, and has a destination without a route in service.
fn is_down(flow: &FlowInfo) -> bool {
    flow.spec.protection != Protection::None && flow.health.state == FlowState::Down
}

/// Lists the open flows. One that is down has an entry for each destination, since its own health
/// does not show whether the clients of the other destinations reach both homes.
async fn list_flows(client: &ManagementClient, network: &Network) -> anyhow::Result<Vec<FlowInfo>> {
    let flows = client.list_flows().await.context("the flows are unknown")?;
    let (down_flows, mut flows): (Vec<_>, Vec<_>) =
        flows.into_iter().partition(|flow| is_down(flow) && flow.spec.destinations.len() > 1);
    let query_flow = async |index: usize| {
        let flow = &down_flows[index];
        match client.query_ledger(MonitorRequest::GetFlow(flow.flow)).await {
            Ok(MonitorReply::Flow(Some(detail))) => describe_legs(network, &detail),
            _ => vec![flow.clone()],
        }
    };
    flows.extend(run_queries(Vec::from_iter(0..down_flows.len()), query_flow).await.concat());
    Ok(flows)
}

/// Describes each leg of `detail` as a flow with one destination.
fn describe_legs(network: &Network, detail: &FlowDetail) -> Vec<FlowInfo> {
    let mut routes_in_service = detail.routes_in_service.iter();
    let describe_leg = |leg: &Leg| {
        let states = leg.routes.iter().zip(&mut routes_in_service);
        let live_routes =
            Vec::from_iter(states.filter_map(|(route, is_up)| is_up.then_some(route)));
        let mut grant = Grant { legs: vec![leg.clone()], ..Grant::clone(&detail.grant) };
        grant.spec.destinations = vec![leg.destination];
        describe_grant(network, &grant, |route| live_routes.contains(&route))
    };
    detail.grant.legs.iter().map(describe_leg).collect()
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

#[cfg(test)]
mod tests {
    use flatwire_model::{FlowClass, FlowHealth, FlowId, FlowSpec, Route, SiteId};

    use super::*;

    #[test]
    fn destination_that_is_down_does_not_hide_the_health_of_another() {
        let mut network = Network::default();
        let homes = ["a", "b"].map(|name| network.add_relay(name, SiteId(0)).unwrap());
        let [source, remote, sink] =
            ["source", "remote", "sink"].map(|name| network.add_endpoint(name, &homes).unwrap());
        let spec = FlowSpec {
            source,
            destinations: vec![remote, sink],
            class: FlowClass::Trip,
            deadline_ns: 0,
            max_message_bytes: 0,
            burst_messages: 0,
            message_interval_ns: 0,
            protection: Protection::Full,
        };
        let routes = homes.map(|home| Route { ingress: home, egress: home, paths: Vec::new() });
        let legs = [remote, sink].map(|destination| Leg { destination, routes: routes.to_vec() });
        let (flow, name) = (FlowId(1), "trip".into());
        let grant = Grant { flow, version: 0, name, spec, bound_ns: 0, legs: legs.into() };
        for (reaches_both_homes, expected) in
            [(true, FlowState::Protected), (false, FlowState::Degraded)]
        {
            let routes_in_service = vec![false, false, true, reaches_both_homes];
            let detail = FlowDetail {
                grant: grant.clone().into(),
                health: FlowHealth::DOWN,
                routes_in_service,
            };
            let flows = describe_legs(&network, &detail);
            assert!(flows.iter().map(|flow| flow.health.state).eq([FlowState::Down, expected]));
            assert_eq!(flows[1].spec.destinations, ["sink"]);
        }
    }
}
