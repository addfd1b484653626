//! Sends a heartbeat in every interval, although earlier ones have no reply yet.
//!
//! openraft awaits each reply before it sends the next heartbeat, and dates the leader's lease from the
//! request. Behind a slow host or a detour, followers would then campaign, and the lease would stay expired,
//! which rejects every write. So a heartbeat returns after one interval, and its late reply answers the
//! one in progress. That overstates the lease, on which no read relies: each follows a commit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flatwire_control::RequestError;
use flatwire_model::PlannerId;
use openraft::raft::{AppendEntriesRequest, AppendError, AppendResult};
use openraft::type_config::TypeConfigExt;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::client::PeerError;
use super::{PeerClient, Types, Vote};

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
