//! Selects the relay whose link state the leader uses.
//!
//! A stalling host takes all links of its relay out of service, although they pass records. That relay reaches
//! no other and receives no advertisements, so its leader would admit and repair nothing. Such a leader
//! uses the view of another planner's relay.

use std::collections::BTreeMap;
use std::time::Duration;

use flatwire_model::{ControlPriority, Network, PlannerId};
use tokio::task::JoinSet;

use crate::raft::{LinkReport, LinkView, PeerClient, PeerRequest, list_members};
use crate::rpc::RpcClient;

/// The time between an answer and the next query.
const QUERY_INTERVAL: Duration = Duration::from_millis(10);

pub(super) type QueryResult = (PlannerId, Option<LinkReport>);

#[derive(Default)]
pub(super) struct LinkViews {
    /// `None` until the local relay's first report.
    pub local: Option<LinkView>,
    /// The latest answer of each queried planner, which is `None` if that query has failed.
    answers: BTreeMap<PlannerId, Option<LinkView>>,
    /// Has one task for each other planner while this one is an isolated leader.
    pub queries: JoinSet<QueryResult>,
}

impl LinkViews {
    /// Starts or ends the queries of planner `id`.
    pub(crate) fn update_queries(
        &mut self,
        rpc: &RpcClient,
        network: &Network,
        id: PlannerId,
        is_leader: bool,
    ) {
        let is_isolated = is_leader && self.local.as_ref().is_some_and(|view| view.is_minority);
        if !is_isolated && !self.queries.is_empty() {
            self.queries = JoinSet::new();
            self.answers.clear();
        } else if is_isolated && self.queries.is_empty() {
            for peer in list_members(network).into_iter().filter(|&peer| peer != id) {
                self.queries.spawn(query_planner(rpc.clone(), peer));
            }
        }
    }

    pub(crate) fn handle_result(
        &mut self,
        rpc: &RpcClient,
        network: &Network,
        (peer, report): QueryResult,
    ) {
        self.answers.insert(peer, report.map(|report| LinkView::new(network, report)));
        let query = query_planner(rpc.clone(), peer);
        self.queries.spawn(async move {
            tokio::time::sleep(QUERY_INTERVAL).await;
            query.await
        });
    }

    /// Returns the view that reaches the most relays, or `None` while a first answer may exceed the local one.
    pub(crate) fn select_view(&self) -> Option<&LinkView> {
        let local = self.local.as_ref()?;
        let answers = self.answers.values().flatten();
        let best = answers.min_by_key(|view| view.unreachable_relays.len());
        best.filter(|view| view.unreachable_relays.len() < local.unreachable_relays.len()).or((self
            .answers
            .len()
            == self.queries.len())
        .then_some(local))
    }
}

async fn query_planner(rpc: RpcClient, peer: PlannerId) -> QueryResult {
    let client = PeerClient { rpc, peer, priority: ControlPriority::Consensus };
    (peer, client.call_peer(PeerRequest::LinkReport).await.ok())
}
