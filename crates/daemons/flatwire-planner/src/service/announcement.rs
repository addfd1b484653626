//! Notifies relays of a new leader, and moves the group to a new epoch if their answers require it.

use std::time::Duration;

use flatwire_control::messages::{
    EarlierFlows, PlannerNotification, RelayPosition, RelayReply, RelayRequest, decode, encode,
};
use flatwire_model::{ControlPriority, FlowId, NodeId, RelayId};
use openraft::raft::VoteRequest;

use crate::epoch;
use crate::raft::{LeaderId, LogId, Raft, Vote};
use crate::rpc::RpcClient;

const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(2);
pub(super) const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// A relay's answer to an announcement.
pub(super) struct RelayReport {
    pub position: RelayPosition,
    /// `None` in epoch 0, and if the relay has read its flows in the announced epoch or a later one.
    pub earlier_flows: Option<EarlierFlows>,
}

/// Announces `term` until `relay` answers. A relay that was cut off learns of a new epoch only so.
pub(super) async fn announce_term(rpc: RpcClient, relay: RelayId, term: u64) -> RelayReport {
    let call_relay = async |request: RelayRequest| {
        let reply = rpc.call_node(
            NodeId::Relay(relay),
            ControlPriority::Restoration,
            encode(&request),
            ANNOUNCEMENT_TIMEOUT,
        );
        decode(&reply.await.ok()?)
    };
    loop {
        let retry = tokio::time::sleep(MIN_RETRY_INTERVAL);
        let announcement = RelayRequest::Notify(PlannerNotification::Leader { term });
        if let Some(RelayReply::Position(position)) = call_relay(announcement).await {
            if epoch::from_term(term) == 0 || position.has_read_flows || position.term > term {
                return RelayReport { position, earlier_flows: None };
            }
            let reply = call_relay(RelayRequest::ReroutedGrants { term }).await;
            if let Some(RelayReply::ReroutedGrants(flows)) = reply {
                return RelayReport { position, earlier_flows: Some(flows) };
            }
        }
        retry.await;
    }
}

/// Repeats [`RelayRequest::ListDisabledFlows`] until `relay` answers.
pub(super) async fn list_disabled_flows(rpc: RpcClient, relay: RelayId, term: u64) -> Vec<FlowId> {
    let (relay, body) = (NodeId::Relay(relay), encode(&RelayRequest::ListDisabledFlows { term }));
    loop {
        // The first request leaves the links to the operations that have waited for the election.
        tokio::time::sleep(MIN_RETRY_INTERVAL).await;
        let reply = rpc
            .call_node(relay, ControlPriority::Telemetry, body.clone(), ANNOUNCEMENT_TIMEOUT)
            .await;
        if let Some(RelayReply::DisabledFlows(flows)) = reply.ok().and_then(|body| decode(&body)) {
            return flows;
        }
    }
}

/// Repeats [`RelayRequest::RereadFlows`] until `relay` answers.
pub(super) async fn request_reread(rpc: RpcClient, relay: RelayId, sequence: u64) {
    let (relay, priority) = (NodeId::Relay(relay), ControlPriority::Restoration);
    let body = encode(&RelayRequest::RereadFlows { sequence });
    while rpc.call_node(relay, priority, body.clone(), ANNOUNCEMENT_TIMEOUT).await.is_err() {
        tokio::time::sleep(MIN_RETRY_INTERVAL).await;
    }
}

/// Makes the leader `leader_id` step down and campaign in the term after `term`. openraft has no
/// call that raises the term, so the leader votes in `term` for a node that does not exist.
pub(super) async fn campaign_after_term(raft: Raft, leader_id: LeaderId, term: u64) {
    let vote = Vote::new(term, epoch::NONEXISTENT_PLANNER);
    let request = VoteRequest {
        vote,
        last_log_id: Some(LogId::new(vote.leader_id, 0)),
        leadership_transfer_from: Some(Vote { leader_id, committed: true }),
    };
    // After a failure the next leader gets the same answers from the relays.
    if raft.vote(request).await.is_ok_and(|response| response.vote_granted) {
        let _ = raft.trigger().elect(false).await;
    }
}
