//! The contents of log entries. Their encoding is part of the stored format: append new variants,
//! and never reorder or change existing ones.

use std::fmt;
use std::sync::Arc;

use flatwire_model::{ClusterVersion, EndpointId, FlowId, Grant, Leg, RelayId, Route};
use serde::{Deserialize, Serialize};

use super::divergence::LedgerSummary;
use super::{FlowKey, FlowWrite, QuotaScope};

/// One change to the ledger. Every replica checks its preconditions when it applies it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Reserves the capacity of a new flow, before format version 7.
    Book(Arc<Grant>),
    /// Permits the ingresses of a booked flow to send.
    Activate(FlowId),
    /// Withdraws a flow that `relay` did not install. The leader has enabled none of its ingresses.
    Abort { flow: FlowId, relay: RelayId },
    /// Closes a flow without a put. Before format version 7, `close_id` identified a client's request.
    Close { flow: FlowId, close_id: Option<u64> },
    /// Replaces the routes of the grant with version `version`.
    Reroute { flow: FlowId, version: u32, legs: Vec<Leg> },
    /// States that `relays` have applied `revision`, and that the hold time of the retired routes
    /// that start at them has elapsed since.
    Confirm { flow: FlowId, revision: u32, relays: Vec<RelayId> },
    /// Assigns an incarnation to a boot of a relay.
    Register { relay: RelayId, boot_id: u64 },
    /// Writes a chunk of a compressed signed network, and discards what follows it.
    UploadNetwork { offset: usize, bytes: Vec<u8> },
    /// Format version 3's form of `StageNetworkWithQuotas`. It keeps flows past a lowered `max_flows`.
    StageNetwork { version: u64, operator: String, is_forced: bool },
    /// Format version 3's form of `CompleteTransition`, in which added homes get no circuit.
    CompleteNetwork { version: u64 },
    /// Written before format version 7. It has no effect.
    AdvanceRequestEpoch { source: EndpointId, epoch: u64 },
    /// Format version 2's form of `AdoptCommittedNetwork`. It closes the flows that do not fit,
    /// unless `keeps_bookings` records that an earlier release has checked them.
    AdoptNetwork { version: u64, keeps_bookings: bool },
    /// Ends the transition to `version` for all but `waiting_relays` and their links.
    OpenLinks { version: u64, waiting_relays: Vec<RelayId> },
    /// A migrated `StageNetwork` that an earlier release has accepted. It passes no test.
    StageAcceptedNetwork { version: u64 },
    /// Switches to the uploaded network, which relays already run with a commit proof of `rank`. It
    /// closes the flows that the version forbids, and leaves those that may not fit to `RecoverFlow`.
    AdoptCommittedNetwork { rank: u64 },
    /// Raises the rank of the network's commit proofs.
    RaiseNetworkRank(u64),
    /// Sets the routes of an active flow, which the recovery has tested. If they differ from the
    /// present ones, the grant gets `version`.
    RecoverFlow { flow: FlowId, version: u32, legs: Vec<Leg> },
    /// Puts the pending changes of these circuits into effect, but leaves them on their present routes.
    HoldCircuits(Vec<FlowId>),
    /// Frees retired routes whose ingress has left them in a revision before `revision`, and whose
    /// hold time has elapsed since.
    ReleaseRoutes { flow: FlowId, revision: u32, routes: Vec<Route> },
    /// Like `Book`, with the client's request.
    BookRequest { grant: Arc<Grant>, open_id: Option<u64> },
    /// Like `Confirm`, for silent `relays` at which no booked route of the stopping flow starts. They
    /// must read their flows again.
    SkipRemoval { flow: FlowId, revision: u32, relays: Vec<RelayId> },
    /// States that no leader has instructed `relays` from `log_index` on. None may until `MarkVerified`.
    MarkUnverified { relays: Vec<RelayId>, log_index: u64 },
    /// States that the relay has applied no entry that the log has lost.
    MarkVerified(RelayId),
    /// Format version 4's form of `PublishNetwork`. It keeps flows past the previous `max_flows`.
    StageNetworkWithQuotas { version: u64, operator: String, is_forced: bool },
    /// Ends the transition to `version`, and gives added homes the flows of their sources.
    CompleteTransition { version: u64 },
    /// Cluster version 1's form of `CommitNetwork`. Each replica runs the admission test.
    PublishNetwork { version: u64, operator: String, is_forced: bool },
    /// The form of `AdoptCommittedNetwork` in format versions 5 and 6.
    AdoptNetworkWithQuotas { rank: u64 },
    /// Written by format versions 5 and 6. It has no effect.
    CountFlow(FlowId),
    /// Opens, replaces or closes a flow, if its name has no later revision than the client expects.
    PutFlow(Box<FlowWrite>),
    /// Raises the revision of a name, for a put that changes no flow.
    TouchName { key: FlowKey, revision: u64 },
    /// Raises every name of `source` to `revision`, unless all are already above `expected_revision`.
    CancelPuts { source: EndpointId, expected_revision: u64, revision: u64 },
    /// A publication of formats 3 to 7 that its release has accepted. It passes no admission test, and
    /// closes the flows in `quota_scope`.
    ReplayPublication { quota_scope: Option<QuotaScope> },
    /// From cluster version 2 on. Commits the uploaded network, switches the ledger to its transitional form,
    /// and closes `closed_flows`. The leader has tested the version on the ledger that precedes this command.
    CommitNetwork { cluster_version: ClusterVersion, operator: String, closed_flows: Vec<FlowId> },
}

impl Command {
    /// Returns the flows past a lowered `max_flows` that this command closes.
    pub(crate) fn to_quota_scope(&self) -> Option<QuotaScope> {
        match self {
            Self::StageNetworkWithQuotas { .. } => Some(QuotaScope::NewExcess),
            Self::PublishNetwork { .. } => Some(QuotaScope::LoweredLimit),
            _ => None,
        }
    }
}

/// The commands of one log entry. An empty batch serves as a read barrier.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Batch {
    /// Distinguishes the batches of one Raft leader.
    pub sequence: u64,
    /// The ledger clock, which advances only while a leader exists and ignores the wall clock.
    pub clock_ms: u64,
    /// The leader's wall clock. No decision depends on it.
    pub unix_time_ms: u64,
    /// The network version on which the routes in `commands` were searched.
    pub network_version: u64,
    pub commands: Vec<Command>,
    /// Whether an earlier format stored the batch. Its commands keep the results of that format.
    pub is_migrated: bool,
    /// The log index that the leader had applied when it proposed the batch, and its ledger there.
    pub leader_state: Option<(u64, LedgerSummary)>,
}

impl Batch {
    /// Finds a cluster version that the batch commits and that this release does not run.
    pub(crate) fn find_unsupported_version(&self) -> Option<ClusterVersion> {
        self.commands.iter().find_map(|command| match *command {
            Command::CommitNetwork { cluster_version, .. }
                if cluster_version > ClusterVersion::LATEST =>
            {
                Some(cluster_version)
            }
            _ => None,
        })
    }

    /// Counts the commands. One with a new flow counts twice, for its size and its cost of replay.
    pub(crate) fn compute_weight(&self) -> usize {
        let has_grant = |command: &&Command| matches!(command, Command::PutFlow(write) if write.grant.is_some());
        self.commands.len() + self.commands.iter().filter(has_grant).count()
    }
}

impl fmt::Display for Batch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "batch {} of {} commands", self.sequence, self.commands.len())
    }
}
