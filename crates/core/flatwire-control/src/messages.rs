//! The bodies of the requests, replies and notifications between relays and planners.
//!
//! | Direction | Request | Reply | Notification |
//! |---|---|---|---|
//! | relay to planner | [`PlannerRequest`] | [`PlannerReply`] | |
//! | any node to relay | [`RelayRequest`] | [`RelayReply`] | [`PlannerNotification`] from a planner |
//!
//! Planners choose their own encoding for what they send to each other.

use std::sync::Arc;

use flatwire_model::{
    CircuitRevision, EndpointId, FlowClass, FlowId, FlowPut, FlowSpec, Grant, LinkId, Network,
    PlannerId, Refusal, RelayId, Route,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::identifiers::IdentifierDigest;
pub use crate::presence::{ClientDifferences, ClientKey, Presence, SoleHomes};

/// Most operations in one [`PlannerRequest::Submit`].
pub const MAX_SUBMIT_OPERATION_COUNT: usize = 256;
/// Most committed flows in one [`FlowPage`] or [`OperationResult::Listed`], however many its path would carry.
pub const MAX_PAGE_FLOW_COUNT: usize = 1_024;
/// The leader refuses the open of a further flow from an endpoint with this many.
pub const MAX_SOURCE_FLOW_COUNT: usize = 131_072;

/// The bits of a term from this one up are its epoch, which advances when the ledger may have lost
/// committed entries.
pub const EPOCH_SHIFT: u32 = 32;

/// A wait for a commit that takes this long means that admission has stopped.
pub const COMMIT_STALL_NS: u64 = crate::OPERATION_TIMEOUT_NS;

/// Serializes a message body.
pub fn encode<T: Serialize>(message: &T) -> Vec<u8> {
    postcard::to_vec(message).expect("control messages contain only serializable types")
}

/// Parses a message body. Returns `None` if `bytes` is malformed or has trailing bytes.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes_exact(bytes).ok()
}

/// The ledger state from which a leader derived instructions. The order is lexicographic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LedgerVersion {
    /// The leader's Raft term.
    pub term: u64,
    /// The index of the last log entry that the leader had applied.
    pub log_index: u64,
}

/// A leader's attestation that a [`LedgerVersion`] is committed. Only planners can create or verify it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionProof {
    /// The planner that created it.
    pub leader: PlannerId,
    /// For each planner, a MAC of the version under the key that it shares with `leader`.
    pub tags: Vec<(PlannerId, [u8; 4])>,
}

/// Identifies an operation within one boot of the relay that submits it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OperationToken(pub u64);

/// A client's request to the ledger. Each is idempotent, and may be submitted more than once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum Operation {
    /// Opens, replaces or closes a flow of `source`. With `is_id_ambiguous`, the relay has derived
    /// `put.request_id`, and a later close of the name can have the same one.
    Put { source: EndpointId, put: FlowPut, is_id_ambiguous: bool },
    /// Lists flows in increasing order of identifier, starting past `after`.
    List { source: Option<EndpointId>, after: Option<FlowId> },
    /// The client of `endpoint` is attached only to `home`, and no route of `flow` serves it.
    /// The relay repeats this while it holds, and the ledger does not store it.
    MoveFlow { flow: FlowId, endpoint: EndpointId, home: RelayId },
    /// Like `Put`, but the leader refuses a new flow, which the frames of a proxy of the submitting
    /// relay cannot carry. Sent from cluster version 3 on.
    DeclinedPut { source: EndpointId, put: FlowPut },
}

impl Operation {
    /// Returns the source and the put, if the operation is one.
    pub fn get_put(&self) -> Option<(EndpointId, &FlowPut)> {
        match self {
            Self::Put { source, put, .. } | Self::DeclinedPut { source, put } => {
                Some((*source, put))
            }
            Self::List { .. } | Self::MoveFlow { .. } => None,
        }
    }

    /// Returns the class of the flow that the operation opens or replaces.
    pub fn get_requested_class(&self) -> Option<FlowClass> {
        Some(self.get_put()?.1.change.get_spec()?.class)
    }
}

/// The outcome of an [`Operation`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum OperationResult {
    /// The flow is durable and installed, so the submitting relay already holds its grant.
    Granted(FlowId),
    /// The operation changed nothing.
    Refused(Refusal),
    /// The flow is closed, or was not open. For an open: it took effect, and its flow is closed.
    Closed { was_open: bool },
    /// One page of flows.
    Listed { grants: Vec<Arc<Grant>>, has_more: bool, sole_homes: SoleHomes },
    /// No leader answered within the timeout. The operation may still take effect.
    Pending,
    /// The name has a later revision than the put expects. A client that still awaits the result
    /// repeats the put with this one.
    StaleRevision(u64),
}

/// The state that a flow must have on one relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum Instruction {
    /// Creates or replaces the flow. The relay acts as egress at once, and as ingress only if
    /// `is_ingress_enabled`.
    Install { grant: Arc<Grant>, is_ingress_enabled: bool },
    /// Stops accepting messages, and deletes the flow once those in flight have their outcomes.
    Remove(FlowId),
}

impl Instruction {
    /// Returns the flow that the instruction concerns.
    pub fn get_flow(&self) -> FlowId {
        match self {
            Self::Install { grant, .. } => grant.flow,
            Self::Remove(flow) => *flow,
        }
    }
}

/// Instructions derived from one ledger state. A relay skips those for which it has applied a later
/// version, so batches may be pipelined, duplicated and reordered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstructionBatch {
    /// The ledger state that the instructions were derived from.
    pub version: LedgerVersion,
    /// Attests `version`. The relay keeps it for [`RelayReply::AppliedVersion`].
    pub version_proof: VersionProof,
    /// The earliest network version whose schedules supply what the ledger has booked.
    pub network_version: u64,
    /// What each flow's state on the relay must be.
    pub instructions: Vec<Instruction>,
}

/// Returns whether `network` defines every endpoint, relay and link that `grant` refers to.
fn is_grant_defined_in(grant: &Grant, network: &Network) -> bool {
    let is_route_defined = |route: &Route| {
        let mut hops = route.paths.iter().flat_map(|path| &path.hops);
        route.ingress.max(route.egress).to_index() < network.relays.len()
            && hops.all(|hop| hop.direction.to_link().to_index() < network.links.len())
    };
    let mut endpoints = grant.spec.destinations.iter().chain([&grant.spec.source]);
    endpoints.all(|endpoint| endpoint.to_index() < network.endpoints.len())
        && grant.iter_routes().all(is_route_defined)
}

impl InstructionBatch {
    /// Returns whether `network` is recent enough for the batch's grants, and defines every
    /// endpoint, relay and link that they refer to.
    pub(crate) fn is_defined_in(&self, network: &Network) -> bool {
        self.instructions.iter().all(|instruction| {
            let Instruction::Install { grant, .. } = instruction else {
                // The answer shows that this relay would refute the circuit to a restarted ingress.
                return !instruction.get_flow().is_circuit()
                    || network.version >= self.network_version;
            };
            network.version >= self.network_version && is_grant_defined_in(grant, network)
        })
    }
}

/// One page of a linearizable read of a relay's flows, in increasing order of identifier. The relay
/// removes the flows in the page's range that the page omits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowPage {
    /// The number that the ledger has committed for this boot of the relay.
    pub incarnation: u64,
    /// Installs the flows of the page.
    pub batch: InstructionBatch,
    /// Whether another page follows.
    pub has_more: bool,
}

/// A request from a relay to a planner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum PlannerRequest {
    /// Commits an incarnation for `boot_id` unless it has one, and reads the relay's flows past
    /// `after`. Answered with [`PlannerReply::Registered`]. Like `Submit`, it waits while the ledger
    /// lacks the relay's `network_version`.
    Register { boot_id: u64, network_version: u64, after: Option<FlowId> },
    /// Answered at once with [`PlannerReply::Accepted`]; the outcomes follow in
    /// [`PlannerNotification::Results`], so that a slow operation delays no other. Only the leader
    /// of `term`, the latest that the relay has seen, accepts it.
    Submit {
        boot_id: u64,
        network_version: u64,
        term: u64,
        operations: Vec<(OperationToken, Operation)>,
    },
    /// Every link that is out of service, sent by a planner's local relay to leader and follower
    /// alike, one report at a time. Answered with [`PlannerReply::Accepted`].
    LinkState { down_links: Vec<LinkId> },
    /// Answered with [`PlannerReply::Status`] by leader and follower alike.
    Status,
    /// An operator command, which the relay does not interpret.
    Operator(Vec<u8>),
    /// The socket of this planner, which the sending relay hosts, has closed. It is only a hint that
    /// the planner has failed. Answered with [`PlannerReply::Accepted`] by leader and follower alike.
    Disconnected(PlannerId),
    /// Like `Disconnected`, if `planner` has not answered the relay since. Sent from cluster version 2 on.
    Stopped { planner: PlannerId, final_watermark: Vec<u8> },
    /// Replaces the relay's reports with a lower `sequence`. Leader and follower alike answer with
    /// [`PlannerReply::Accepted`], or with [`PlannerReply::Unavailable`] if `differences` is omitted and
    /// they lack that report. Sent from cluster version 4 on.
    ReportClients { boot_id: u64, sequence: u64, differences: Option<Arc<ClientDifferences>> },
}

/// A planner's answer to a [`PlannerRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum PlannerReply {
    /// The planner has taken the request.
    Accepted,
    /// The request needs the leader, which is `leader` in this planner's view.
    NotLeader { leader: Option<PlannerId> },
    /// The leader cannot serve the request yet; the relay retries.
    Unavailable,
    /// Answers [`PlannerRequest::Register`].
    Registered(FlowPage),
    /// Answers [`PlannerRequest::Status`].
    Status(PlannerStatus),
    /// Answers [`PlannerRequest::Operator`].
    Operator(Vec<u8>),
    /// The planner leads in `term`, which is later than that of the [`PlannerRequest::Submit`].
    StaleTerm { term: u64 },
}

/// One planner's view of the Raft group and the ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannerStatus {
    /// `None` while this planner has no leader.
    pub leader: Option<PlannerId>,
    /// The ledger state that it has applied and stored.
    pub version: LedgerVersion,
    /// Whether the planner has passed the boot check and may vote.
    pub is_trusted: bool,
    /// The planners whose votes count; during a change, the earlier ones. Empty until the planner has a clearance.
    pub voters: Vec<PlannerId>,
    /// The flows in its ledger.
    pub flow_count: u64,
    /// The flows in its ledger that are degraded.
    pub degraded_flow_count: u64,
    /// The network version in its ledger.
    pub network_version: u64,
    /// Whether the planner leads, and has waited for a commit for [`COMMIT_STALL_NS`].
    pub is_stalled: bool,
}

/// A one-way message from the leader to a relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum PlannerNotification {
    /// Sent to every relay by a new leader, so that relays resubmit without waiting for a timeout.
    Leader { term: u64 },
    /// The outcomes of submitted operations.
    Results {
        /// The `boot_id` of the [`PlannerRequest::Submit`].
        boot_id: u64,
        /// Applied before the results are reported, which saves the submitting ingress a round
        /// trip. If the batch is stale the results are dropped and the operations resubmitted.
        batch: InstructionBatch,
        results: Vec<(OperationToken, OperationResult)>,
    },
}

/// A request to a relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelayRequest {
    /// Accepted from planners only.
    Instruct(InstructionBatch),
    /// A [`PlannerNotification`] whose sender needs an acknowledgement that its batch was applied.
    Notify(PlannerNotification),
    /// A management request, which the control layer does not interpret.
    Management(Vec<u8>),
    /// Answered with [`RelayReply::CircuitRevision`].
    CircuitRevision,
    /// Queries a relay for the flows that it got before the epoch of `term`.
    ReroutedGrants {
        /// The term of the requesting leader.
        term: u64,
    },
    /// Answered with [`RelayReply::MayBeGranted`], once no leader before `term` can instruct the relay.
    CheckGrant {
        /// The term of the requesting leader.
        term: u64,
        /// A flow that an earlier leader has booked.
        flow: FlowId,
    },
    /// The ledger has dropped closed flows that the relay may still hold, so it must read its flows
    /// again. Answered at once with [`RelayReply::Applied`].
    RereadFlows {
        /// Increases with each dropped flow. The relay ignores a value that it has already seen.
        sequence: u64,
    },
    /// Answered with [`RelayReply::AppliedVersion`].
    AppliedVersion,
    /// Queries the relay of this planner. Answered with [`RelayReply::FinalWatermark`].
    FinalWatermark(PlannerId),
    /// Asks a home relay about clients. Answered with [`RelayReply::Clients`].
    QueryClients(Vec<ClientKey>),
    /// Answered with [`RelayReply::DisabledFlows`], once no leader before `term` can instruct the relay.
    ListDisabledFlows {
        /// The term of the requesting leader.
        term: u64,
    },
    /// Queries the relay of this planner, from cluster version 3 on. Answered with [`RelayReply::SocketClosed`].
    CheckPlannerSocket(PlannerId),
    /// Asks whether the relay's proxies can carry a replacement, from cluster version 5 on. Answered with
    /// [`RelayReply::Applied`], or with [`RelayReply::Declined`] and no flow.
    CheckFrames {
        /// The name of the replaced flow.
        name: String,
        /// The contract of the replacement.
        spec: FlowSpec,
        /// The time that its routes leave of its bound.
        slack_ns: u64,
    },
}

/// A relay's answer to a [`RelayRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum RelayReply {
    /// Each flow of the batch is in the instructed state or a later one.
    Applied,
    /// Nothing was applied: the relay accepts only versions from `minimum` on. A leader whose term
    /// is not below `minimum.term` derives the batch again.
    Stale { minimum: LedgerVersion },
    /// The answer to a management request, which the control layer does not interpret.
    Management(Vec<u8>),
    /// The answer to [`PlannerNotification::Leader`].
    Position(RelayPosition),
    /// That of the network version in effect.
    CircuitRevision(CircuitRevision),
    /// Answers [`RelayRequest::ReroutedGrants`].
    ReroutedGrants(EarlierFlows),
    /// Whether a leader may have enabled the flow's ingress on this relay, in this boot or an earlier one.
    MayBeGranted(bool),
    /// The latest ledger state from which the relay has applied instructions.
    AppliedVersion(LedgerVersion, VersionProof),
    /// The last watermark of a planner whose socket has closed, or else no bytes.
    FinalWatermark(Vec<u8>),
    /// One entry for each client of a [`RelayRequest::QueryClients`].
    Clients(Vec<Presence>),
    /// The online flows on their first routes whose ingress is not enabled here. Their entries may be lost.
    DisabledFlows(Vec<FlowId>),
    /// Like `Applied`, but the frames of a proxy cannot carry these flows of the batch, so the leader
    /// aborts those that it has not granted. Sent from cluster version 3 on.
    Declined(Vec<FlowId>),
    /// Whether the relay has no socket to the planner, and so drops its datagrams.
    SocketClosed(bool),
}

/// The flows that a relay holds from earlier epochs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierFlows {
    /// All of them, in increasing order.
    pub flows: Vec<FlowId>,
    /// The grants of those that have left their first routes.
    pub rerouted_grants: Vec<Arc<Grant>>,
}

/// What a relay has learned from any ledger, by which a leader detects that it was another one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayPosition {
    /// The highest term that the relay has seen, the announced one included.
    pub term: u64,
    /// Whether the relay has applied a [`FlowPage`] in the epoch of `term`.
    pub has_read_flows: bool,
    /// The latest ledger state from which the relay has applied instructions.
    pub applied_version: LedgerVersion,
    /// Describes the network version in effect at the relay.
    pub identifiers: IdentifierDigest,
}
