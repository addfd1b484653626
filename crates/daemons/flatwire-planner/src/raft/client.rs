//! Requests to other planners.

use std::sync::atomic::Ordering;

use flatwire_control::RequestError;
use flatwire_control::messages::{decode, encode};
use flatwire_model::{ControlPriority, NodeId, PlannerId};
use futures_util::future::BoxFuture;
use futures_util::stream::{BoxStream, Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{LogId, Snapshot, SnapshotData, SnapshotMeta, Types, Vote};
use crate::rpc::RpcClient;

/// The voter answers once its vote is durable, and a later request would need another write.
const VOTE_TIMEOUT_FACTOR: u32 = 16;
/// Most unanswered replication requests to one follower.
const PIPELINE_DEPTH: u32 = 16;
const TRANSFER_CHUNK_BYTES: usize = 64 << 10;

/// A request between planners. The reply is an `Option` of the type named at each variant, and
/// `None` if the planner cannot serve the request at present.
#[derive(Serialize, Deserialize)]
pub(crate) enum PeerRequest {
    /// [`AppendReply`].
    Append {
        request: AppendEntriesRequest<Types>,
        /// Whether the preceding request may still be in flight.
        is_pipelined: bool,
        /// See [`RpcClient::is_restart_recorded`].
        is_restart_recorded: bool,
        /// See [`QuorumContact`](super::QuorumContact).
        outage_count: u32,
    },
    /// [`VoteResponse`].
    Vote {
        request: VoteRequest<Types>,
        /// The time since the candidate last led or followed.
        silence_ms: u64,
        /// As in `Append`.
        outage_count: u32,
    },
    /// [`VoteResponse`].
    PreVote(VoteRequest<Types>),
    /// An `Option` of [`SnapshotResponse`], present after the last chunk.
    Snapshot(SnapshotChunk),
    /// [`MemberReport`](crate::boot::MemberReport).
    Report,
    /// [`MemberReport`](crate::boot::MemberReport) of an entry that the leader has just committed.
    Barrier,
    /// The [`LogId`] at the end of the log, if the leader of this vote does not answer a probe.
    ProbeLeader(Vote),
    /// The `usize` number of relays that the planner's relay reaches over links in service.
    CountReachableRelays,
    /// A [`TransferLeaderResponse`], once the successor campaigns or another voter has ended its lease.
    TransferLeader(TransferLeaderRequest<Types>),
    /// The [`LedgerVersion`](flatwire_control::messages::LedgerVersion) that a rollback check compares.
    Position,
    /// The latest [`LinkReport`](super::LinkReport) of the planner's relay. Release 0.14.0 cannot serve it.
    LinkReport,
}

/// The serializable form of an [`AppendResult`].
#[derive(Serialize, Deserialize)]
pub(crate) enum AppendReply {
    Matched(Option<LogId>),
    Conflict { log_id: LogId, hinted_log_ids: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl AppendReply {
    pub(crate) fn from_result(result: AppendResult<Types>) -> Self {
        match result {
            Ok(log_id) => Self::Matched(log_id),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict { log_id, hinted_log_ids: hint.map(|hint| hint.log_ids) }
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }

    fn into_result(self) -> AppendResult<Types> {
        match self {
            Self::Matched(log_id) => Ok(log_id),
            Self::Conflict { log_id, hinted_log_ids } => {
                Err(AppendError::Conflict { log_id, hint: hinted_log_ids.map(ConflictHint::new) })
            }
            Self::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

/// A part of a snapshot. Chunks are sent in order, one at a time.
#[derive(Serialize, Deserialize)]
pub(crate) struct SnapshotChunk {
    pub vote: Vote,
    pub meta: SnapshotMeta,
    pub offset: usize,
    pub total_bytes: usize,
    pub data: Vec<u8>,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum PeerError {
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error("the planner cannot serve the request at present")]
    Unavailable,
}

impl From<PeerError> for RPCError<Types> {
    fn from(error: PeerError) -> Self {
        Unreachable::new(&error).into()
    }
}

#[derive(Clone)]
pub(crate) struct PeerClient {
    pub rpc: RpcClient,
    pub peer: PlannerId,
    /// Each priority is first in, first out, so bulk data must not share one with heartbeats.
    pub priority: ControlPriority,
}

impl PeerClient {
    /// Sends `request` and decodes its reply.
    pub(crate) async fn call_peer<T: DeserializeOwned>(
        &self,
        request: PeerRequest,
    ) -> Result<T, PeerError> {
        let timeouts = &self.rpc.transfer_timeouts;
        let base_timeout = timeouts.get_base_timeout()
            * match request {
                PeerRequest::Append { is_pipelined: true, .. } => PIPELINE_DEPTH,
                PeerRequest::Vote { .. } => VOTE_TIMEOUT_FACTOR,
                _ => 1,
            };
        let is_election = matches!(
            request,
            PeerRequest::Vote { .. } | PeerRequest::PreVote(_) | PeerRequest::TransferLeader(_)
        );
        let priority = if is_election { ControlPriority::Consensus } else { self.priority };
        let body = encode(&request);
        let (node, byte_count) = (NodeId::Planner(self.peer), body.len());
        let send_request =
            |timeout| self.rpc.call_node(node, priority, body, base_timeout + timeout);
        let reply = timeouts.run_transfer((self.peer, priority), byte_count, send_request).await?;
        let reply: Option<T> = decode(&reply).ok_or(RequestError::MalformedReply)?;
        reply.ok_or(PeerError::Unavailable)
    }

    pub(super) async fn send_entries(
        &self,
        request: AppendEntriesRequest<Types>,
        is_pipelined: bool,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let is_restart_recorded = self.rpc.is_restart_recorded.load(Ordering::Relaxed);
        let contact = &self.rpc.quorum_contact;
        let outage_count = contact.count_outages();
        let request =
            PeerRequest::Append { request, is_pipelined, is_restart_recorded, outage_count };
        let reply: AppendReply = self.call_peer(request).await?;
        if !matches!(reply, AppendReply::HigherVote(_)) {
            // The follower has accepted a request from before the outage without a rollback check.
            if contact.count_outages() != outage_count {
                return Err(PeerError::Unavailable.into());
            }
            contact.record_reply(self.peer);
            contact.record_contact();
        }
        Ok(reply.into_result())
    }

    async fn send_snapshot(
        &self,
        vote: Vote,
        snapshot: Snapshot,
    ) -> Result<SnapshotResponse<Types>, PeerError> {
        let mut response = None;
        for (chunk_index, data) in snapshot.snapshot.chunks(TRANSFER_CHUNK_BYTES).enumerate() {
            let chunk = SnapshotChunk {
                vote,
                meta: snapshot.meta.clone(),
                offset: chunk_index * TRANSFER_CHUNK_BYTES,
                total_bytes: snapshot.snapshot.len(),
                data: data.to_vec(),
            };
            response = self.call_peer(PeerRequest::Snapshot(chunk)).await?;
            *self.rpc.last_chunk_time.lock() = Some(tokio::time::Instant::now());
        }
        response.ok_or(PeerError::Unavailable)
    }
}

impl RaftNetworkFactory<Types> for RpcClient {
    type Network = PeerClient;

    async fn new_client(&mut self, peer: PlannerId, _node: &EmptyNode) -> PeerClient {
        PeerClient { rpc: self.clone(), peer, priority: ControlPriority::Restoration }
    }

    async fn new_snapshot_client(&mut self, peer: PlannerId, _node: &EmptyNode) -> PeerClient {
        PeerClient { rpc: self.clone(), peer, priority: ControlPriority::Setup }
    }

    async fn new_heartbeat_client(&mut self, peer: PlannerId, _node: &EmptyNode) -> PeerClient {
        PeerClient { rpc: self.clone(), peer, priority: ControlPriority::Consensus }
    }
}

/// The calls ignore `RPCOption::soft_ttl`, which follows the election timeout: a slow line needs longer
/// for a large request. [`PeerClient::call_peer`] gives each call a timeout for its size instead.
impl RaftNetworkV2<Types> for PeerClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _option: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        self.send_entries(request, false).await
    }

    /// Sends requests without waiting for replies. openraft drops the stream at the first failure.
    fn stream_append<'a, S>(
        &'a mut self,
        requests: S,
        option: RPCOption,
    ) -> BoxFuture<
        'a,
        Result<BoxStream<'a, Result<AppendResult<Types>, RPCError<Types>>>, RPCError<Types>>,
    >
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let (client, interval): (&Self, _) = (self, option.hard_ttl());
        let calls = requests.enumerate().map(move |(index, request)| async move {
            match client.priority {
                ControlPriority::Consensus => client.send_heartbeat(request, interval).await,
                _ => client.send_entries(request, index > 0).await,
            }
        });
        Box::pin(std::future::ready(Ok(calls.buffered(PIPELINE_DEPTH as usize).boxed())))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let outage_count = self.rpc.quorum_contact.count_outages();
        let silence_ms = self.rpc.quorum_contact.get_silence_ms();
        let response =
            self.call_peer(PeerRequest::Vote { request, silence_ms, outage_count }).await?;
        self.rpc.quorum_contact.record_reply(self.peer);
        Ok(response)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.call_peer(PeerRequest::PreVote(request)).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _option: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.call_peer(PeerRequest::TransferLeader(request)).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            result = self.send_snapshot(vote, snapshot) => {
                result.map_err(|error| Unreachable::new(&error).into())
            }
        }
    }
}
