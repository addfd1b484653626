//! Sends a heartbeat in every interval, although earlier ones have no reply yet.
//!
//! openraft awaits each reply before it sends the next heartbeat, and dates the leader's lease from the
//! request. Behind a slow host or a detour, followers would then campaign, and the lease would stay expired,
//! which rejects every write. So a heartbeat returns after one interval, and its late reply answers the
//! one in progress. That overstates the lease, and openraft's own confirmation of a read. So a read follows
//! either a commit or [`confirm_leadership`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use flatwire_control::RequestError;
use flatwire_model::{ControlPriority, PlannerId};
use futures_util::stream::{FuturesUnordered, StreamExt};
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{AppendEntriesRequest, AppendError, AppendResult};
use openraft::type_config::TypeConfigExt;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::client::PeerError;
use super::{PeerClient, Raft, Types, Vote};
use crate::rpc::RpcClient;

/// A follower answers no heartbeat during its rollback check.
const MAX_CONFIRMATION_ATTEMPT_COUNT: usize = 3;

type HeartbeatResult = Result<AppendResult<Types>, openraft::errors::RPCError<Types>>;

/// The vote of a heartbeat, and the channel for its reply.
type SentHeartbeat = (Vote, mpsc::Sender<HeartbeatResult>);

/// The latest heartbeat to each follower. Clones share their state.
#[derive(Clone, Default)]
pub(crate) struct LatestHeartbeats(Arc<Mutex<BTreeMap<PlannerId, SentHeartbeat>>>);

impl PeerClient {
    /// Returns the reply to `request`, or that to an earlier heartbeat if it arrives first. Fails after `interval`.
    pub(super) async fn send_heartbeat(
        &self,
        request: AppendEntriesRequest<Types>,
        interval: Duration,
    ) -> HeartbeatResult {
        let (client, vote, (sender, mut receiver)) = (self.clone(), request.vote, mpsc::channel(1));
        self.rpc.latest_heartbeats.0.lock().insert(self.peer, (vote, sender.clone()));
        drop(Types::spawn(async move {
            let Err(error) = sender.try_send(client.send_entries(request, false).await) else {
                return;
            };
            // A conflict concerns the log position of its own request.
            if let result @ Ok(Ok(_) | Err(AppendError::HigherVote(_))) = error.into_inner()
                && let Some((latest_vote, latest_sender)) =
                    client.rpc.latest_heartbeats.0.lock().get(&client.peer)
                && *latest_vote == vote
            {
                let _ = latest_sender.try_send(result);
            }
        }));
        let reply = tokio::time::timeout(interval, receiver.recv()).await.ok().flatten();
        reply.unwrap_or_else(|| Err(PeerError::Request(RequestError::Timeout).into()))
    }
}

/// Returns whether a majority accepts a heartbeat with `vote` that is sent after this call.
pub(crate) async fn confirm_leadership(raft: &Raft, rpc: &RpcClient, vote: Vote) -> bool {
    let membership = raft.server_metrics().borrow_watched().membership_config.clone();
    let interval = Duration::from_millis(raft.config().heartbeat_interval);
    let confirm_peer = |peer| async move {
        let client = PeerClient { rpc: rpc.clone(), peer, priority: ControlPriority::Consensus };
        for _ in 0..MAX_CONFIRMATION_ATTEMPT_COUNT {
            let request = AppendEntriesRequest {
                vote,
                prev_log_id: None,
                entries: Vec::new(),
                leader_commit: None,
            };
            match client.send_entries(request, false).await {
                Ok(result) => return result.is_ok().then_some(peer),
                Err(_) => tokio::time::sleep(interval).await,
            }
        }
        None
    };
    let peers = membership.voter_ids().filter(|id| id != raft.node_id());
    let mut replies = FuturesUnordered::from_iter(peers.map(confirm_peer));
    let mut confirming = BTreeSet::from([*raft.node_id()]);
    while (membership.get_joint_config().iter())
        .any(|voters| 2 * voters.intersection(&confirming).count() <= voters.len())
    {
        let Some(peer) = replies.next().await else { return false };
        confirming.extend(peer);
    }
    true
}
