//! Starts an election without the election timeout when a hint indicates that the leader has failed.
//!
//! A hint triggers probes. A follower campaigns if a majority of the voters each get no answer from the
//! leader, and Raft's rules decide that election like any other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flatwire_control::messages::{RelayReply, RelayRequest, decode, encode};
use flatwire_model::{ClusterVersion, ControlPriority, NS_PER_S, NodeId, PlannerId, TokenBucket};
use futures_util::future::ready;
use futures_util::stream::{FuturesUnordered, StreamExt};
use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use tokio::sync::{Mutex, mpsc};
use tokio::time::{Instant, timeout};

use super::{ElectionDelay, LogId, PeerClient, PeerRequest, Raft, Reachability, Vote};
use crate::boot::{BootGate, MemberReport};
use crate::rpc::RpcClient;

/// Mean time between two checks of one leader for one kind of hint. Each check could coincide with
/// a brief stall.
const CHECK_INTERVAL_NS: u64 = 10 * NS_PER_S;
const CHECK_BURST_COUNT: u32 = 4;
/// While the leader's last entries are arriving, each follower can find another's log more advanced.
const MAX_ROUND_COUNT: usize = 3;

/// The observation that suggests a planner's failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum HintKind {
    /// The link state has no route to its relay.
    Unreachable,
    /// Its socket to its relay has closed.
    Disconnected,
    /// The committed network has removed it, which ends its sessions before Raft can hand over.
    Removed,
}

/// A report that `suspect` may have failed.
pub(crate) struct FailureHint {
    pub suspect: PlannerId,
    pub kind: HintKind,
    /// The end of its synced log, if its relay has found it stopped.
    pub final_log_id: Option<LogId>,
}

/// A leader that its relay has found stopped.
#[derive(Clone, Copy)]
pub(crate) struct StoppedLeader {
    pub vote: Vote,
    pub final_log_id: LogId,
    /// When the hint arrived.
    pub time: Instant,
}

/// The probes of one planner.
#[derive(Clone)]
pub(crate) struct Failover {
    pub id: PlannerId,
    pub gate: BootGate,
    pub rpc: RpcClient,
    pub election_delay: ElectionDelay,
    /// The leader and the end time of the latest unanswered probe. Locked during a probe.
    pub last_silence: Arc<Mutex<Option<(Vote, Instant)>>>,
    pub stopped_leader: Arc<parking_lot::Mutex<Option<StoppedLeader>>>,
    pub reachability: Arc<parking_lot::Mutex<Reachability>>,
}

pub(super) fn read_vote(raft: &Raft) -> Vote {
    raft.server_metrics().borrow_watched().vote
}

impl Failover {
    /// Checks the leader when `hints` names it.
    pub(crate) async fn run(self, mut hints: mpsc::Receiver<FailureHint>) {
        let (start, mut checked_vote, mut rate_limits) = (Instant::now(), None, BTreeMap::new());
        while let Some(FailureHint { suspect, kind, final_log_id }) = hints.recv().await {
            let Some(raft) = self.gate.get_raft() else { continue };
            let vote = read_vote(&raft);
            if checked_vote.replace(vote) != Some(vote) {
                rate_limits.clear();
            }
            let rate_limit = rate_limits
                .entry(kind)
                .or_insert_with(|| TokenBucket::new(CHECK_BURST_COUNT, CHECK_INTERVAL_NS, 0));
            // The boot rule enables elections, and a leadership transfer ignores that setting.
            let may_campaign = suspect != self.id && raft.runtime_config().is_elect_enabled();
            if vote.committed
                && vote.leader_id.node_id == suspect
                && may_campaign
                && rate_limit.try_take_token(start.elapsed().as_nanos() as u64)
            {
                let stopped_leader = final_log_id.map(|final_log_id| StoppedLeader {
                    vote,
                    final_log_id,
                    time: Instant::now(),
                });
                *self.stopped_leader.lock() = stopped_leader;
                tracing::info!(%suspect, ?kind, "probing the leader after a failure hint");
                self.check_leader(&raft, vote).await;
            }
        }
    }

    /// Campaigns if the leader of `vote` has failed and this planner is the best successor.
    async fn check_leader(&self, raft: &Raft, vote: Vote) {
        for _ in 0..MAX_ROUND_COUNT {
            let Some(is_candidate) = self.check_candidacy(raft, vote).await else { return };
            if is_candidate {
                tracing::info!("a majority cannot reach the leader; campaigning");
                let request = TransferLeaderRequest::new(vote, self.id, None);
                // After a failure the election timeout applies.
                return drop(raft.handle_transfer_leader(request).await);
            }
        }
    }

    /// Returns whether a majority finds the leader of `vote` silent, and this planner has the most
    /// advanced log among them. The identifier breaks ties, as it does between votes. Returns `None`
    /// if the leader has answered this planner or was replaced.
    async fn check_candidacy(&self, raft: &Raft, vote: Vote) -> Option<bool> {
        let request_probe = |peer| async move {
            let client = self.create_client(peer);
            Some((client.call_peer::<LogId>(PeerRequest::ProbeLeader(vote)).await.ok()?, peer))
        };
        let peers = raft.voter_ids().filter(|id| ![self.id, vote.leader_id.node_id].contains(id));
        let required_count = raft.voter_ids().count() / 2;
        let replies = FuturesUnordered::from_iter(peers.map(request_probe)).filter_map(ready);
        let (own_log_id, positions) =
            tokio::join!(self.probe_leader(vote), replies.take(required_count).collect::<Vec<_>>());
        own_log_id.map(|log_id| {
            positions.len() == required_count
                && positions.iter().all(|position| *position < (log_id, self.id))
        })
    }

    /// Returns the end of the local log if this planner follows the leader of `vote`, and that leader
    /// does not answer within the measured round trip. Every follower gets the same hint, so a probe
    /// that ended less than that time ago serves the others' requests too.
    pub(crate) async fn probe_leader(&self, vote: Vote) -> Option<LogId> {
        let leader = Some(vote.leader_id.node_id).filter(|leader| *leader != self.id)?;
        let round_trip = self.rpc.read_round_trip_limit(NodeId::Planner(leader)).await?;
        let mut last_silence = self.last_silence.lock().await;
        if !last_silence.is_some_and(|(probed, time)| probed == vote && time.elapsed() < round_trip)
        {
            let client = self.create_client(leader);
            let reply = timeout(round_trip, client.call_peer::<MemberReport>(PeerRequest::Report));
            tokio::select! {
                biased;
                reply = reply => if matches!(reply, Ok(Ok(_))) { return None },
                true = self.check_socket_closed(leader, round_trip) => {}
            }
            *last_silence = Some((vote, Instant::now()));
        }
        drop(last_silence);
        let report = self.gate.read_report().await?.report;
        report.last_log_id.filter(|_| report.vote == Some(vote.leader_id))
    }

    /// Returns whether the relay of `leader` has no socket to it. The query follows a probe, so that relay
    /// has then dropped the probe, and waiting for its timeout could not change the result.
    async fn check_socket_closed(&self, leader: PlannerId, timeout: Duration) -> bool {
        let network = self.rpc.network.lock().clone();
        let Some(planner) = network.planners.get(leader.to_index()) else { return false };
        if network.cluster_version < ClusterVersion::V3 {
            return false;
        }
        let (relay, priority) = (NodeId::Relay(planner.relay), ControlPriority::Consensus);
        let body = encode(&RelayRequest::CheckPlannerSocket(leader));
        let reply = self.rpc.call_node(relay, priority, body, timeout).await;
        reply.ok().and_then(|body| decode(&body)) == Some(RelayReply::SocketClosed(true))
    }

    pub(super) fn create_client(&self, peer: PlannerId) -> PeerClient {
        PeerClient { rpc: self.rpc.clone(), peer, priority: ControlPriority::Consensus }
    }
}
