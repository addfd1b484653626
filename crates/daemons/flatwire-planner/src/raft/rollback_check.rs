//! Detects a planner that was rolled back with its memory, and has therefore passed no boot rule.
//!
//! Such a planner erases entries only together with one that has missed them, and so has had no contact
//! with a leader. That one first asks the relays which entries they have applied. Those are committed,
//! so every candidate that Raft can elect has them.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use flatwire_control::messages::{LedgerVersion, RelayReply, RelayRequest, decode, encode};
use flatwire_model::{AdminState, ControlPriority, NodeId, PlannerId, RelayId};
use futures_util::future::{join_all, ready};
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::failover::read_vote;
use super::{LogId, PeerClient, PeerRequest, Raft, Reachability, SharedReplica, Vote};
use crate::epoch;
use crate::rpc::RpcClient;

/// In heartbeat intervals. It exceeds the election timeout, so an ordinary failover needs no check.
const MAX_SILENCE_INTERVAL_COUNT: u64 = 12;
/// In heartbeat intervals.
const RELAY_TIMEOUT_INTERVAL_COUNT: u64 = 6;
const LINK_STATE_CHECK_INTERVAL: Duration = Duration::from_millis(10);

/// The time of the latest accepted request from a leader, or to a follower. Clones share it.
#[derive(Clone)]
pub(crate) struct LastContact(Arc<Mutex<Instant>>);

impl LastContact {
    pub(crate) fn new() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }

    pub(super) fn record_contact(&self) {
        *self.0.lock() = Instant::now();
    }

    pub(super) fn get_silence_ms(&self) -> u64 {
        self.0.lock().elapsed().as_millis() as u64
    }
}

fn to_version(log_id: Option<LogId>) -> LedgerVersion {
    log_id.map_or_else(LedgerVersion::default, |log_id| LedgerVersion {
        term: log_id.leader_id.term,
        log_index: log_id.index,
    })
}

/// Returns the end of the log or, on an established leader, of its committed part: a leader that was
/// rolled back can append other entries at the indices that it has lost.
pub(super) async fn read_position(raft: &Raft) -> Option<LedgerVersion> {
    let id = *raft.node_id();
    let position = raft.with_raft_state(move |state| {
        let leader_id = state.vote_ref().leader_id;
        let is_own = |log_id: &&LogId| leader_id.node_id == id && log_id.leader_id == leader_id;
        to_version(state.local_committed().filter(is_own).or(state.log_ids.last()).copied())
    });
    position.await.ok()
}

/// The result of a poll of the relays.
#[derive(Clone)]
struct RelayPoll {
    end: Instant,
    /// The latest applied version, and the name of its relay.
    latest: Option<(LedgerVersion, String)>,
}

pub(crate) struct RollbackCheck {
    rpc: RpcClient,
    replica: SharedReplica,
    reachability: Arc<Mutex<Reachability>>,
    lost_planners: BTreeSet<PlannerId>,
    last_poll: Mutex<Option<RelayPoll>>,
    /// Held during a check.
    lock: tokio::sync::Mutex<()>,
}

impl RollbackCheck {
    pub(crate) fn new(
        rpc: RpcClient,
        replica: SharedReplica,
        reachability: Arc<Mutex<Reachability>>,
        lost_planners: BTreeSet<PlannerId>,
    ) -> Self {
        Self {
            rpc,
            replica,
            reachability,
            lost_planners,
            last_poll: Mutex::default(),
            lock: Default::default(),
        }
    }

    pub(super) fn is_running(&self) -> bool {
        self.lock.try_lock().is_err()
    }

    fn is_due(&self, raft: &Raft, peer_silence_ms: u64) -> bool {
        self.rpc.last_contact.get_silence_ms().max(peer_silence_ms)
            > MAX_SILENCE_INTERVAL_COUNT * raft.config().heartbeat_interval
    }

    /// Returns whether this planner may vote for a candidate that has had no leader for `silence_ms`.
    pub(super) async fn check_candidate(
        &self,
        raft: &Raft,
        vote: Vote,
        last_log_id: Option<LogId>,
        silence_ms: u64,
    ) -> bool {
        if !self.is_due(raft, silence_ms) {
            return true;
        }
        let _guard = self.lock.lock().await;
        self.check_position(raft, vote, || ready(Some(to_version(last_log_id)))).await
    }

    /// Returns whether this planner may take entries from the leader of `vote`.
    pub(super) async fn check_leader(&self, raft: &Raft, vote: Vote) -> bool {
        // Raft rejects a deposed leader.
        if !self.is_due(raft, 0) || vote.leader_id < read_vote(raft).leader_id {
            return true;
        }
        let client = self.create_client(vote.leader_id.node_id);
        let read_leader_position = || async { client.call_peer(PeerRequest::Position).await.ok() };
        let Ok(_guard) = self.lock.try_lock() else { return false };
        let committed =
            raft.with_raft_state(|state| to_version(state.local_committed().copied())).await;
        let is_valid = read_leader_position().await >= committed.ok()
            && self.check_position(raft, vote, read_leader_position).await;
        if is_valid {
            self.rpc.last_contact.record_contact();
        }
        is_valid
    }

    /// Returns whether the planner of `vote` has all entries that a relay has applied and a voter may have.
    async fn check_position<F: Future<Output = Option<LedgerVersion>>>(
        &self,
        raft: &Raft,
        vote: Vote,
        read_checked_position: impl Fn() -> F,
    ) -> bool {
        let is_reached = async |version| read_checked_position().await >= Some(version);
        let check_voters = async {
            match self.read_voter_positions(raft, vote.leader_id.node_id).await {
                Some(version) => is_reached(version).await,
                None => false,
            }
        };
        let check_relays = async {
            match self.read_applied_version(raft, vote).await {
                Some((version, relay)) if !is_reached(version).await => Err(relay),
                _ => Ok(()),
            }
        };
        let (mut check_voters, mut check_relays) = (pin!(check_voters), pin!(check_relays));
        let result = tokio::select! {
            biased;
            is_valid = &mut check_voters => if is_valid { Ok(()) } else { check_relays.await },
            result = &mut check_relays => if result.is_ok() || check_voters.await { Ok(()) } else { result },
        };
        if let Err(relay) = &result {
            tracing::warn!(
                relay,
                planner = %vote.leader_id.node_id,
                "the relay has applied entries that the planner lacks; waiting for a planner that has them; if it is permanently lost, restart with --lost-planner NAME"
            );
        }
        result.is_ok()
    }

    /// Returns the greatest position of the voters other than `checked`, if all answer.
    async fn read_voter_positions(&self, raft: &Raft, checked: PlannerId) -> Option<LedgerVersion> {
        let ids = raft.voter_ids().filter(|id| *id != checked && !self.lost_planners.contains(id));
        let queries = Vec::from_iter(ids.map(|id| async move {
            match id == *raft.node_id() {
                true => read_position(raft).await,
                false => self.create_client(id).call_peer(PeerRequest::Position).await.ok(),
            }
        }));
        let positions: Option<Vec<_>> = join_all(queries).await.into_iter().collect();
        Some(positions?.into_iter().max().unwrap_or_default())
    }

    /// Returns the latest version that a relay has applied, and that relay's name. A relay in an earlier
    /// epoch than `vote` does not count, since it reads its flows again.
    async fn read_applied_version(
        &self,
        raft: &Raft,
        vote: Vote,
    ) -> Option<(LedgerVersion, String)> {
        // A poll can outlast the election timeout, so the next attempt must not wait for another.
        let max_age =
            Duration::from_millis(MAX_SILENCE_INTERVAL_COUNT * raft.config().heartbeat_interval);
        let recent_poll = self.last_poll.lock().clone().filter(|poll| poll.end.elapsed() < max_age);
        let poll = match recent_poll {
            Some(poll) => poll,
            None => self.poll_relays(raft, vote.leader_id.node_id).await,
        };
        let latest = self.last_poll.lock().insert(poll).latest.clone();
        latest.filter(|(version, _)| {
            epoch::from_term(version.term) >= epoch::from_term(vote.leader_id.term)
        })
    }

    async fn poll_relays(&self, raft: &Raft, checked: PlannerId) -> RelayPoll {
        let network = self.replica.lock().state.get_network().clone();
        let timeout =
            Duration::from_millis(RELAY_TIMEOUT_INTERVAL_COUNT * raft.config().heartbeat_interval);
        let query_relay = |relay| async move {
            let (node, body) = (NodeId::Relay(relay), encode(&RelayRequest::AppliedVersion));
            let reply = self.rpc.call_node(node, ControlPriority::Restoration, body, timeout);
            match decode(&reply.await.ok()?)? {
                RelayReply::AppliedVersion(version) => Some((version, relay)),
                _ => None,
            }
        };
        let relays = (0..network.relays.len()).map(RelayId::from_index);
        let relays = relays.filter(|&relay| network.get_relay(relay).state != AdminState::Removed);
        let mut silent_relays = BTreeSet::from_iter(relays.clone());
        let (mut queries, mut latest) =
            (FuturesUnordered::from_iter(relays.map(query_relay)), None);
        let (relay_count, planner) =
            (silent_relays.len(), network.planners.get(checked.to_index()));
        // Links pass records before they are in service, so the link state counts only once it shows
        // the end of the outage.
        let is_complete = |silent_relays: &BTreeSet<RelayId>| {
            let unreachable = &self.reachability.lock().outages.relays;
            2 * unreachable.len() < relay_count
                && planner.is_some_and(|planner| !unreachable.contains(&planner.relay))
                && silent_relays.is_subset(unreachable)
        };
        while !queries.is_empty() && !is_complete(&silent_relays) {
            if let Ok(Some(Some((version, relay)))) =
                tokio::time::timeout(LINK_STATE_CHECK_INTERVAL, queries.next()).await
            {
                silent_relays.remove(&relay);
                latest = latest.max(Some((version, relay)));
            }
        }
        let latest =
            latest.map(|(version, relay)| (version, network.get_relay(relay).name.clone()));
        RelayPoll { end: Instant::now(), latest }
    }

    fn create_client(&self, peer: PlannerId) -> PeerClient {
        PeerClient { rpc: self.rpc.clone(), peer, priority: ControlPriority::Consensus }
    }
}
