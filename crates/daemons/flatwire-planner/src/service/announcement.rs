//! Notifies relays of a new leader, and moves the group to a new epoch if their answers require it.

use std::time::Duration;

use flatwire_control::messages::{
    PlannerNotification, RelayPosition, RelayReply, RelayRequest, decode, encode,
};
use flatwire_model::{ControlPriority, NodeId, RelayId};
use openraft::raft::VoteRequest;

use crate::raft::{LeaderId, LogId, Raft, Vote};
use crate::rpc::RpcClient;

const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Announces `term` until `relay` answers. A relay that was cut off learns of a new epoch only so.
pub(super) async fn announce_term(rpc: RpcClient, relay: RelayId, term: u64) -> RelayPosition {
    let body = encode(&RelayRequest::Notify(PlannerNotification::Leader { term }));
    let (peer, priority) = (NodeId::Relay(relay), ControlPriority::Restoration);
    loop {
        let retry = tokio::time::sleep(MIN_RETRY_INTERVAL);
        let reply = rpc.call_node(peer, priority, body.clone(), ANNOUNCEMENT_TIMEOUT).await;
        match reply.ok().and_then(|body| decode(&body)) {
            Some(RelayReply::Position(position)) => return position,
            _ => retry.await,
        }
    }
}

/// Makes the leader `leader_id` step down and campaign in the term after `term`. openraft has no
/// call that raises the term, so the leader votes in `term` for a node that does not exist.
pub(super) async fn campaign_after_term(raft: Raft, leader_id: LeaderId, term: u64) {
    let vote = Vote::new(term, crate::epoch::NONEXISTENT_PLANNER);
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
