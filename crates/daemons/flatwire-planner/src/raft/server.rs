//! Serves the requests of other planners, subject to the boot rule.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use flatwire_control::messages::{decode, encode};
use openraft::raft::{AppendEntriesRequest, SnapshotResponse, VoteRequest, VoteResponse};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::client::{AppendReply, PeerRequest, SnapshotChunk};
use super::rollback_check::read_position;
use super::{Failover, LeaderId, LogId, RollbackCheck, SharedReplica, Snapshot, Types, Vote};
use crate::boot::BootGate;

/// The chunks received so far of the snapshot that `transfer` identifies.
#[derive(Default)]
struct PartialSnapshot {
    transfer: Option<(Vote, Option<LogId>)>,
    data: Vec<u8>,
}

pub(crate) struct PeerServer {
    gate: BootGate,
    failover: Failover,
    rollback_check: RollbackCheck,
    replica: SharedReplica,
    partial_snapshot: Mutex<PartialSnapshot>,
    /// The greatest vote and last log identifier of the append requests passed to Raft.
    submitted: Mutex<Option<(LeaderId, Option<LogId>)>>,
    submission: Notify,
}

impl PeerServer {
    pub(crate) fn new(
        failover: Failover,
        rollback_check: RollbackCheck,
        replica: SharedReplica,
    ) -> Self {
        Self {
            gate: failover.gate.clone(),
            failover,
            rollback_check,
            replica,
            partial_snapshot: Mutex::default(),
            submitted: Mutex::default(),
            submission: Notify::new(),
        }
    }

    /// Returns the encoded reply to an encoded [`PeerRequest`].
    pub(crate) async fn serve_request(&self, body: &[u8]) -> Vec<u8> {
        match (decode(body), self.gate.get_raft()) {
            (Some(PeerRequest::Report), _) => encode(&self.gate.read_report().await),
            (Some(PeerRequest::Barrier), _) => encode(&self.gate.commit_barrier().await),
            (Some(PeerRequest::ProbeLeader(vote)), Some(_)) => {
                encode(&self.failover.probe_leader(vote).await)
            }
            (Some(PeerRequest::CountReachableRelays), Some(_)) => {
                encode(&Some(self.failover.reachability.lock().relay_count))
            }
            (Some(PeerRequest::LinkReport), _) => {
                let view = self.failover.reachability.lock().view.clone();
                encode(&view.as_ref().map(|view| &*view.report))
            }
            (Some(PeerRequest::TransferLeader(request)), Some(_)) => {
                encode(&self.failover.handle_transfer(request).await)
            }
            (
                Some(PeerRequest::Append {
                    request,
                    is_pipelined,
                    is_restart_recorded,
                    outage_count,
                }),
                Some(raft),
            ) => {
                let vote = request.vote;
                if !self.rollback_check.check_leader(&raft, vote, outage_count).await {
                    return encode(&None::<AppendReply>);
                }
                let entry_ids = request.entries.iter().map(|entry| entry.log_id);
                let log_ids = request.prev_log_id.into_iter().chain(entry_ids);
                if self.replica.lock().detect_replaced_entries(log_ids) {
                    let _ = raft.shutdown().await;
                    return encode(&None::<AppendReply>);
                }
                self.failover
                    .rpc
                    .is_restart_recorded
                    .fetch_or(is_restart_recorded, Ordering::Relaxed);
                if is_pipelined {
                    self.wait_for_predecessor(&request).await;
                }
                self.record_submission(&request);
                let reply = raft.append_entries(request).await.ok().map(AppendReply::from_result);
                if !matches!(reply, None | Some(AppendReply::HigherVote(_))) {
                    self.rollback_check.record_contact(vote, outage_count);
                }
                encode(&reply)
            }
            (Some(PeerRequest::Position), Some(raft)) => encode(&read_position(&raft).await),
            (Some(PeerRequest::Vote { request, silence_ms, outage_count }), Some(raft))
                if self.may_support(&request) =>
            {
                let (vote, stopped_leader) = (request.vote, *self.failover.stopped_leader.lock());
                if !self
                    .rollback_check
                    .check_candidate(&raft, &request, stopped_leader, silence_ms)
                    .await
                {
                    return encode(&None::<VoteResponse<Types>>);
                }
                let response = raft.vote(request).await.ok();
                if response.as_ref().is_some_and(|response| response.vote_granted) {
                    self.rollback_check.record_contact(vote, outage_count);
                }
                encode(&response)
            }
            (Some(PeerRequest::PreVote(request)), Some(raft)) if self.may_support(&request) => {
                // Raft answers only after the write of a vote that is in progress.
                let (vote, response) = (request.vote, raft.pre_vote(request).await.ok());
                encode(&response.filter(|_| {
                    self.failover.election_delay.has_expired()
                        && self.rollback_check.allows_campaign(&raft, vote)
                }))
            }
            (Some(PeerRequest::Snapshot(chunk)), Some(_)) => {
                encode(&self.receive_chunk(chunk).await)
            }
            _ => encode(&None::<VoteResponse<Types>>),
        }
    }

    /// Restores the order of pipelined requests, which a retransmission changes. A request that
    /// proceeds out of order is rejected by Raft, which costs only time.
    async fn wait_for_predecessor(&self, request: &AppendEntriesRequest<Types>) {
        let predecessor = Some((request.vote.leader_id, request.prev_log_id));
        let deadline = Instant::now() + 2 * self.failover.rpc.transfer_timeouts.get_base_timeout();
        loop {
            let submission = self.submission.notified();
            let is_next = *self.submitted.lock() >= predecessor;
            if is_next || timeout_at(deadline, submission).await.is_err() {
                return;
            }
        }
    }

    fn record_submission(&self, request: &AppendEntriesRequest<Types>) {
        let mut submitted = self.submitted.lock();
        *submitted = submitted.max(Some((request.vote.leader_id, request.last_log_id())));
        self.submission.notify_waiters();
    }

    fn may_support(&self, request: &VoteRequest<Types>) -> bool {
        self.gate.reaches_floor(request.last_log_id)
    }

    async fn receive_chunk(&self, chunk: SnapshotChunk) -> Option<Option<SnapshotResponse<Types>>> {
        let data = {
            let mut partial = self.partial_snapshot.lock();
            let transfer = Some((chunk.vote, chunk.meta.last_log_id));
            if chunk.offset == 0 {
                *partial = PartialSnapshot { transfer, data: Vec::new() };
            }
            if partial.transfer != transfer || partial.data.len() != chunk.offset {
                return None;
            }
            partial.data.extend(chunk.data);
            if partial.data.len() < chunk.total_bytes {
                return Some(None);
            }
            std::mem::take(&mut *partial).data
        };
        self.failover.rpc.watermark.raise_floor(chunk.meta.last_log_id);
        let snapshot = Snapshot { meta: chunk.meta, snapshot: Arc::new(data) };
        self.gate.get_raft()?.install_full_snapshot(chunk.vote, snapshot).await.ok().map(Some)
    }
}
