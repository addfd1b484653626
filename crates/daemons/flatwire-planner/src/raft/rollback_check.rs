//! Detects a planner that was rolled back with its memory, and has therefore passed no boot rule.
//!
//! Such a planner erases entries only together with one that has missed them. So a planner asks the
//! relays which entries they have applied before it votes, and before it follows a leader after a gap in
//! their contact. Those entries are committed, so every candidate that Raft can elect has them.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use flatwire_control::RequestError;
use flatwire_control::messages::{LedgerVersion, RelayReply, RelayRequest, decode, encode};
use flatwire_model::{AdminState, ControlPriority, NodeId, PlannerId, RelayId};
use futures_util::future::{join_all, ready};
use futures_util::stream::{FuturesUnordered, StreamExt};
use openraft::raft::VoteRequest;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::failover::{StoppedLeader, read_vote};
use super::{LeaderId, LogId, PeerClient, PeerRequest, Raft, Reachability, Types, Vote};
use crate::boot::Watermark;
use crate::epoch;
use crate::rpc::RpcClient;

/// In heartbeat intervals. A shorter gap is an ordinary delay of a heartbeat.
const MAX_SILENCE_INTERVAL_COUNT: u64 = 3;
/// In heartbeat intervals.
const RELAY_TIMEOUT_INTERVAL_COUNT: u64 = 6;
/// In heartbeat intervals. It covers the election timeout, and so the next attempt of an election.
const POLL_LIFETIME_INTERVAL_COUNT: u64 = 12;
/// In heartbeat intervals. It exceeds the election timeout, so an ordinary failover awaits no distant relay.
const MAX_FAILOVER_INTERVAL_COUNT: u64 = 12;
/// In heartbeat intervals, each of which exceeds a round trip between two planners.
const MAX_HINT_AGE_INTERVAL_COUNT: u64 = 2;
const POLL_DELAY: Duration = Duration::from_millis(2);
const LINK_STATE_CHECK_INTERVAL: Duration = Duration::from_millis(10);

fn to_duration(raft: &Raft, interval_count: u64) -> Duration {
    Duration::from_millis(interval_count * raft.config().heartbeat_interval)
}

pub(super) fn get_max_silence(raft: &Raft) -> Duration {
    to_duration(raft, MAX_SILENCE_INTERVAL_COUNT)
}

/// The latest accepted request from a leader or candidate.
#[derive(Clone, Copy)]
struct LastContact {
    time: Instant,
    /// The sender, and the count of its [`QuorumContact`](super::QuorumContact).
    period: (LeaderId, u32),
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

type PollResult = Result<Option<(LedgerVersion, String)>, RequestError>;

/// The relays that a poll has awaited in vain.
#[derive(Clone)]
struct RelayPoll {
    end: Instant,
    silent_relays: BTreeSet<RelayId>,
}

pub(crate) struct RollbackCheck {
    rpc: RpcClient,
    reachability: Arc<Mutex<Reachability>>,
    lost_planners: BTreeSet<PlannerId>,
    last_contact: Mutex<Option<LastContact>>,
    last_poll: Mutex<Option<RelayPoll>>,
    /// The epoch and time at which each planner last lacked an entry that a relay has applied.
    rejections: Mutex<BTreeMap<PlannerId, (u32, Instant)>>,
    /// Held during a check.
    lock: tokio::sync::Mutex<()>,
}

impl RollbackCheck {
    pub(crate) fn new(
        rpc: RpcClient,
        reachability: Arc<Mutex<Reachability>>,
        lost_planners: BTreeSet<PlannerId>,
    ) -> Self {
        Self {
            rpc,
            reachability,
            lost_planners,
            last_contact: Mutex::default(),
            last_poll: Mutex::default(),
            rejections: Mutex::default(),
            lock: Default::default(),
        }
    }

    /// Returns whether a campaign for `vote` may start. One that must fail this check would raise the term
    /// again and again, and could keep it ahead of the only planner that has all entries.
    pub(super) fn allows_campaign(&self, raft: &Raft, vote: Vote) -> bool {
        let rejection = self.rejections.lock().get(&vote.leader_id.node_id).copied();
        self.lock.try_lock().is_ok()
            && rejection.is_none_or(|(epoch, time)| {
                epoch != epoch::from_term(vote.leader_id.term)
                    || time.elapsed() >= to_duration(raft, POLL_LIFETIME_INTERVAL_COUNT)
            })
    }

    /// Notes an accepted request with `vote` and `outage_count`.
    pub(super) fn record_contact(&self, vote: Vote, outage_count: u32) {
        let (mut last_contact, period) = (self.last_contact.lock(), (vote.leader_id, outage_count));
        let period = last_contact.map_or(period, |contact| contact.period.max(period));
        *last_contact = Some(LastContact { time: Instant::now(), period });
        self.rpc.quorum_contact.record_contact();
    }

    /// Returns whether neither this planner nor its peer has been without a leader for longer than a failover.
    fn is_failover(&self, raft: &Raft, peer_silence_ms: u64) -> bool {
        self.rpc.quorum_contact.get_silence_ms().max(peer_silence_ms)
            <= MAX_FAILOVER_INTERVAL_COUNT * raft.config().heartbeat_interval
    }

    /// Returns whether this planner may vote for a candidate that has had no leader for `silence_ms`.
    pub(super) async fn check_candidate(
        &self,
        raft: &Raft,
        request: &VoteRequest<Types>,
        stopped_leader: Option<StoppedLeader>,
        silence_ms: u64,
    ) -> bool {
        let (vote, position) = (request.vote, to_version(request.last_log_id));
        let is_failover = self.is_failover(raft, silence_ms);
        // The hint stands for a query of the leader's relay only in the election that it has started.
        let stopped_leader = stopped_leader.filter(|leader| {
            request.leadership_transfer_from == Some(leader.vote)
                && leader.time.elapsed() <= to_duration(raft, MAX_HINT_AGE_INTERVAL_COUNT)
        });
        let _guard = self.lock.lock().await;
        self.check_position(raft, vote, stopped_leader, is_failover, || ready(Some(position))).await
    }

    /// Returns whether this planner may take entries from the leader of `vote`.
    pub(super) async fn check_leader(&self, raft: &Raft, vote: Vote, outage_count: u32) -> bool {
        let is_continuous = self.last_contact.lock().is_some_and(|contact| {
            contact.period >= (vote.leader_id, outage_count)
                && contact.time.elapsed() <= get_max_silence(raft)
        });
        // Raft rejects a deposed leader.
        if is_continuous || vote.leader_id < read_vote(raft).leader_id {
            return true;
        }
        let is_failover = self.is_failover(raft, 0)
            && self
                .last_contact
                .lock()
                .is_some_and(|contact| contact.period >= (vote.leader_id, outage_count));
        let client = self.create_client(vote.leader_id.node_id);
        let read_leader_position = || async { client.call_peer(PeerRequest::Position).await.ok() };
        let Ok(_guard) = self.lock.try_lock() else { return false };
        let committed =
            raft.with_raft_state(|state| to_version(state.local_committed().copied())).await;
        let is_valid = read_leader_position().await >= committed.ok()
            && self.check_position(raft, vote, None, is_failover, read_leader_position).await;
        if is_valid {
            self.record_contact(vote, outage_count);
        }
        is_valid
    }

    /// Returns whether the planner of `vote` has all entries that a relay has applied and a voter may have.
    async fn check_position<F: Future<Output = Option<LedgerVersion>>>(
        &self,
        raft: &Raft,
        vote: Vote,
        stopped_leader: Option<StoppedLeader>,
        is_failover: bool,
        read_checked_position: impl Fn() -> F,
    ) -> bool {
        let is_reached = async |version| read_checked_position().await >= Some(version);
        let check_voters = async {
            match self.read_voter_positions(raft, vote.leader_id.node_id, stopped_leader).await {
                Some(version) => is_reached(version).await,
                None => false,
            }
        };
        let check_relays = async {
            // Of three voters, no other has to answer then, so the poll of every relay is rarely needed.
            if stopped_leader.is_some() {
                tokio::time::sleep(POLL_DELAY).await;
            }
            match self.read_applied_version(raft, vote, is_failover).await {
                Ok(Some((version, relay))) if !is_reached(version).await => Err(Some(relay)),
                Ok(_) => Ok(()),
                Err(_) => Err(None),
            }
        };
        let (mut check_voters, mut check_relays) = (pin!(check_voters), pin!(check_relays));
        let result = tokio::select! {
            biased;
            is_valid = &mut check_voters => if is_valid { Ok(()) } else { check_relays.await },
            result = &mut check_relays => if result.is_ok() || check_voters.await { Ok(()) } else { result },
        };
        if let Err(Some(relay)) = &result {
            let LeaderId { term, node_id } = vote.leader_id;
            self.rejections.lock().insert(node_id, (epoch::from_term(term), Instant::now()));
            tracing::warn!(
                relay,
                planner = %vote.leader_id.node_id,
                "the relay has applied entries that the planner lacks; waiting for a planner that has them; if it is permanently lost, restart with --lost-planner NAME"
            );
        }
        result.is_ok()
    }

    /// Returns the greatest position of the voters other than `checked`, if all answer.
    async fn read_voter_positions(
        &self,
        raft: &Raft,
        checked: PlannerId,
        stopped_leader: Option<StoppedLeader>,
    ) -> Option<LedgerVersion> {
        let ids = raft.voter_ids().filter(|id| *id != checked && !self.lost_planners.contains(id));
        let queries = Vec::from_iter(ids.map(|id| async move {
            match stopped_leader {
                _ if id == *raft.node_id() => read_position(raft).await,
                Some(leader) if leader.vote.leader_id.node_id == id => Some(to_version(Some(leader.final_log_id))),
                _ => tokio::select! {
                    biased;
                    Ok(position) = async { self.create_client(id).call_peer(PeerRequest::Position).await } => Some(position),
                    Some(position) = self.read_final_position(raft, id) => Some(position),
                    else => None,
                },
            }
        }));
        let positions: Option<Vec<_>> = join_all(queries).await.into_iter().collect();
        Some(positions?.into_iter().max().unwrap_or_default())
    }

    /// Returns the end of the synced log of `planner`, if its relay reports that it has stopped.
    async fn read_final_position(&self, raft: &Raft, planner: PlannerId) -> Option<LedgerVersion> {
        let relay = NodeId::Relay(self.rpc.network.lock().planners.get(planner.to_index())?.relay);
        let (body, timeout) = (
            encode(&RelayRequest::FinalWatermark(planner)),
            to_duration(raft, RELAY_TIMEOUT_INTERVAL_COUNT),
        );
        let reply = self.rpc.call_node(relay, ControlPriority::Restoration, body, timeout).await;
        let RelayReply::FinalWatermark(bytes) = decode(&reply.ok()?)? else { return None };
        Some(to_version(Some(Watermark::decode_floor(&bytes)?)))
    }

    /// Returns the latest version that a relay has applied, and that relay's name. A relay in an earlier
    /// epoch than `vote` does not count, since it reads its flows again.
    async fn read_applied_version(&self, raft: &Raft, vote: Vote, is_failover: bool) -> PollResult {
        let latest = self.poll_relays(raft, vote.leader_id.node_id, is_failover).await?;
        Ok(latest.filter(|(version, _)| {
            epoch::from_term(version.term) >= epoch::from_term(vote.leader_id.term)
        }))
    }

    /// Returns the latest version that a relay proves to have applied, and the name of that relay.
    /// Fails if the relay of `checked` is silent, since this planner was then cut off from the others too.
    async fn poll_relays(&self, raft: &Raft, checked: PlannerId, is_failover: bool) -> PollResult {
        let network = self.rpc.network.lock().clone();
        let timeout = to_duration(raft, RELAY_TIMEOUT_INTERVAL_COUNT);
        let query_relay = |relay| async move {
            let (node, body) = (NodeId::Relay(relay), encode(&RelayRequest::AppliedVersion));
            let reply = self.rpc.call_node(node, ControlPriority::Restoration, body, timeout);
            let RelayReply::AppliedVersion(version, proof) = decode(&reply.await.ok()?)? else {
                return None;
            };
            Some((self.rpc.version_keys.verify_proof(version, &proof).then_some(version), relay))
        };
        let relays = (0..network.relays.len()).map(RelayId::from_index);
        let relays = relays.filter(|&relay| network.get_relay(relay).state != AdminState::Removed);
        let mut silent_relays = BTreeSet::from_iter(relays.clone());
        let (mut queries, mut latest) =
            (FuturesUnordered::from_iter(relays.map(query_relay)), None);
        let (relay_count, planner) =
            (silent_relays.len(), network.planners.get(checked.to_index()));
        // The timeout outlasts an election, so the next attempt waits only one interval for a relay
        // that has missed it, provided that most relays answer or that one is out of service.
        let lifetime = to_duration(raft, POLL_LIFETIME_INTERVAL_COUNT);
        let recent_poll =
            self.last_poll.lock().clone().filter(|poll| poll.end.elapsed() < lifetime);
        let missing_relays = recent_poll.map(|poll| poll.silent_relays).unwrap_or_default();
        let start = Instant::now();
        let is_complete = |silent_relays: &BTreeSet<RelayId>| {
            let view = self.reachability.lock().view.clone();
            let unreachable = view.map(|view| view.unreachable_relays).unwrap_or_default();
            // Links pass records before they are in service, so the link state counts only once it
            // shows the end of the outage.
            let is_link_state_current = 2 * unreachable.len() < relay_count
                && planner.is_some_and(|planner| !unreachable.contains(&planner.relay));
            silent_relays.iter().all(|relay| {
                let is_unreachable = unreachable.contains(relay);
                let is_optional = is_failover
                    && planner.is_none_or(|planner| planner.relay != *relay)
                    || missing_relays.contains(relay)
                        && (is_unreachable || 2 * silent_relays.len() < relay_count);
                is_unreachable && is_link_state_current
                    || is_optional && start.elapsed() >= to_duration(raft, 1)
            })
        };
        while !queries.is_empty() && !is_complete(&silent_relays) {
            if let Ok(Some(Some((version, relay)))) =
                tokio::time::timeout(LINK_STATE_CHECK_INTERVAL, queries.next()).await
            {
                silent_relays.remove(&relay);
                latest = latest.max(version.map(|version| (version, relay)));
            }
        }
        if planner.is_some_and(|planner| silent_relays.contains(&planner.relay)) {
            return Err(RequestError::Timeout);
        }
        *self.last_poll.lock() = Some(RelayPoll { end: Instant::now(), silent_relays });
        Ok(latest.map(|(version, relay)| (version, network.get_relay(relay).name.clone())))
    }

    fn create_client(&self, peer: PlannerId) -> PeerClient {
        PeerClient { rpc: self.rpc.clone(), peer, priority: ControlPriority::Consensus }
    }
}
