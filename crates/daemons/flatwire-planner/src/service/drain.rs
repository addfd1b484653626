//! Lists the flows that a stop of the draining relays and links would interrupt.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flatwire_admission::Outages;
use flatwire_control::messages::{ClientKey, Presence};
use flatwire_control::operator::OperatorReply;
use flatwire_model::{AdminState, EndpointId, Grant, Network, RelayId, iter_home_relays};
use futures_util::future::join_all;
use tokio::time::{Duration, timeout};

use super::client_query::query_clients;
use crate::leader::MAX_QUERY_CLIENT_COUNT;
use crate::ledger::network_update::{depends_on_draining_home, format_flow};
use crate::ledger::{FlowPhase, LedgerState};
use crate::rpc::RpcClient;

const MAX_LISTED_FLOW_COUNT: usize = 100;
/// Shorter than the time for which a relay awaits the leader's reply.
const PRESENCE_TIMEOUT: Duration = Duration::from_millis(1_500);

type Presences = BTreeMap<(RelayId, ClientKey), Presence>;

pub(super) struct DrainSurvey {
    network: Arc<Network>,
    outages: Arc<Outages>,
    /// The flows that must move, whichever homes their clients reach.
    undrained: Vec<Arc<Grant>>,
    /// The other flows with a route from or to a draining home.
    at_draining_homes: Vec<Arc<Grant>>,
}

impl DrainSurvey {
    pub(super) fn new(state: &LedgerState, outages: &Arc<Outages>, epoch: u32) -> Self {
        let network = state.get_committed_network().clone();
        let is_draining = |relay| network.get_relay(relay).state == AdminState::Draining;
        let flows = BTreeSet::from_iter(state.iter_flows_to_drain(outages).map(|grant| grant.flow));
        let (mut undrained, mut at_draining_homes) = (Vec::new(), Vec::new());
        let mut states = network
            .relays
            .iter()
            .map(|relay| relay.state)
            .chain(network.links.iter().map(|link| link.state));
        // After a restore, a flow may run on any route until a home of its source has reported it.
        let may_have_moved = epoch > 0 && states.any(|state| state == AdminState::Draining);
        let has_unknown_routes = |grant: &Grant| {
            let homes = || iter_home_relays(&network, grant.spec.source);
            may_have_moved
                && !homes().any(|home| state.has_registration(home, epoch))
                && homes().any(|home| !outages.relays.contains(&home))
        };
        for record in state.iter_flows() {
            let mut routes = record.grant.iter_routes();
            if flows.contains(&record.grant.flow) || has_unknown_routes(&record.grant) {
                undrained.push(record.grant.clone());
            } else if record.phase == FlowPhase::Active
                && routes.any(|route| is_draining(route.ingress) || is_draining(route.egress))
            {
                at_draining_homes.push(record.grant.clone());
            }
        }
        Self { network, outages: outages.clone(), undrained, at_draining_homes }
    }

    /// Returns the homes of `endpoint`, if it has two in service.
    fn find_home_pair(&self, endpoint: EndpointId) -> Option<[RelayId; 2]> {
        let mut homes = iter_home_relays(&self.network, endpoint)
            .filter(|home| !self.outages.relays.contains(home));
        Some([homes.next()?, homes.next()?])
    }

    async fn query_presences(&self, rpc: &RpcClient) -> Presences {
        let mut clients = BTreeMap::<RelayId, BTreeSet<ClientKey>>::new();
        for grant in &self.at_draining_homes {
            let receivers = grant.spec.destinations.iter().map(|&id| (id, ClientKey::Receiver(id)));
            for (endpoint, client) in
                receivers.chain([(grant.spec.source, ClientKey::Sender(grant.flow))])
            {
                for home in self.find_home_pair(endpoint).into_iter().flatten() {
                    clients.entry(home).or_default().insert(client);
                }
            }
        }
        let mut queries = Vec::new();
        for (home, clients) in clients {
            for chunk in Vec::from_iter(clients).chunks(MAX_QUERY_CLIENT_COUNT) {
                let (chunk, query) =
                    (chunk.to_vec(), query_clients(rpc.clone(), home, chunk.to_vec()));
                queries.push(async move {
                    let answer = timeout(PRESENCE_TIMEOUT, query).await.unwrap_or_default();
                    chunk.into_iter().map(move |client| (home, client)).zip(answer)
                });
            }
        }
        join_all(queries).await.into_iter().flatten().collect()
    }

    /// Returns whether `client` of `endpoint` can use a route at `home`. That is assumed of a draining
    /// home, and not of an active one, while an answer is missing.
    fn can_use_home(
        &self,
        presences: &Presences,
        endpoint: EndpointId,
        client: ClientKey,
        home: RelayId,
    ) -> bool {
        let Some(homes) = self.find_home_pair(endpoint) else { return true };
        let other = if homes[0] == home { homes[1] } else { homes[0] };
        let is_draining = |relay| self.network.get_relay(relay).state == AdminState::Draining;
        match [home, other].map(|relay| presences.get(&(relay, client))) {
            [Some(&here), Some(&there)] => !there.exceeds(here),
            _ => is_draining(home) || !is_draining(other),
        }
    }

    /// Answers `ListFlowsToDrain`, after the homes have reported which of them the clients reach.
    pub(super) async fn list_flows(self, rpc: &RpcClient) -> OperatorReply {
        let presences = self.query_presences(rpc).await;
        let dependent = self.at_draining_homes.iter().filter(|grant| {
            depends_on_draining_home(&self.network, &self.outages, grant, |leg, route| {
                let (sender, receiver) =
                    (ClientKey::Sender(grant.flow), ClientKey::Receiver(leg.destination));
                self.can_use_home(&presences, grant.spec.source, sender, route.ingress)
                    && self.can_use_home(&presences, leg.destination, receiver, route.egress)
            })
        });
        let grants = Vec::from_iter(self.undrained.iter().chain(dependent));
        let listed = grants.iter().take(MAX_LISTED_FLOW_COUNT);
        let names = listed.map(|grant| format_flow(&self.network, grant)).collect();
        OperatorReply::Flows { flow_count: grants.len() as u64, names }
    }
}
