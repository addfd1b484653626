//! Moves the leadership away from a planner whose relay's links are out of service.
//!
//! Such links may still pass heartbeats, so no follower campaigns. But they delay or lose all of the
//! leader's traffic.

use std::time::Duration;

use futures_util::future::join_all;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{TransferLeaderRequest, TransferLeaderResponse};

use super::{Failover, LinkView, PeerRequest, Raft, Types};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Links that a stall has taken out of service return sooner than this many checks.
const REQUIRED_CHECK_COUNT: u32 = 7;

/// What a planner's relay reaches over links in service.
#[derive(Default)]
pub(crate) struct Reachability {
    pub relay_count: usize,
    /// Whether the relay of another planner is not among them.
    pub has_unreachable_planner: bool,
    /// `None` until the relay's first report.
    pub view: Option<LinkView>,
}

impl Failover {
    /// While this planner leads, has a voter campaign that has reached more relays for some time.
    pub(crate) async fn hand_over_when_isolated(&self) {
        let mut check_count = 0;
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let previous_count = std::mem::take(&mut check_count);
            let Reachability { relay_count: own_count, has_unreachable_planner, .. } =
                *self.reachability.lock();
            let raft = self.gate.get_raft().filter(|_| has_unreachable_planner);
            let Some(raft) = raft.filter(Raft::is_leader) else { continue };
            let queries = raft.voter_ids().filter(|&peer| peer != self.id).map(async |peer| {
                let count = self
                    .create_client(peer)
                    .call_peer::<usize>(PeerRequest::CountReachableRelays)
                    .await;
                Some((count.ok()?, peer))
            });
            let best = join_all(Vec::from_iter(queries)).await.into_iter().flatten().max();
            let Some((_, successor)) = best.filter(|&(count, _)| count > own_count) else {
                continue;
            };
            check_count = (previous_count + 1) % REQUIRED_CHECK_COUNT;
            if check_count == 0 {
                tracing::warn!(%successor, "handing the leadership to a planner that reaches more relays");
                let vote = raft.server_metrics().borrow_watched().vote;
                let last_log_id =
                    self.gate.read_report().await.and_then(|local| local.report.last_log_id);
                let request = TransferLeaderRequest::new(vote, successor, last_log_id);
                let _ = self
                    .create_client(successor)
                    .call_peer::<TransferLeaderResponse<Types>>(PeerRequest::TransferLeader(
                        request,
                    ))
                    .await;
            }
        }
    }

    /// Ends the lease of the leader that sent `request`. Its successor also campaigns, once its log
    /// has reached the leader's.
    pub(super) async fn handle_transfer(
        &self,
        request: TransferLeaderRequest<Types>,
    ) -> Option<TransferLeaderResponse<Types>> {
        // The boot rule enables elections, and a leadership transfer ignores that setting.
        let raft = self.gate.get_raft().filter(|raft| raft.runtime_config().is_elect_enabled())?;
        raft.handle_transfer_leader(request).await.ok()
    }
}
