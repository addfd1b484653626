//! The requests of the `Manage` call.

use flatwire_control::monitor::MonitorRequest;
use flatwire_flow::api::FlowInfo;
use flatwire_model::{ClusterVersion, FlowId, Principal, Role};
use serde::{Deserialize, Serialize};

use crate::{EventQuery, GatewayAlarms, LogCursor};

/// The JSON document of the `Manage` call.
#[derive(Debug, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[serde(tag = "command", rename_all = "snake_case", deny_unknown_fields)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum ManagementRequest {
    /// Answered with the [`RelayStatus`](crate::RelayStatus) of `relay`, by default this one.
    Status { relay: Option<String> },
    /// Answered with a [`PlannerStatus`](flatwire_control::messages::PlannerStatus).
    PlannerStatus { planner: String },
    /// Answered with the [`Release`](flatwire_model::Release) of `relay`.
    RelayRelease { relay: String },
    /// Answered with the [`Release`](flatwire_model::Release) of `planner`.
    PlannerRelease { planner: String },
    /// Answered with the [`Network`](flatwire_model::Network) in effect.
    Network,
    /// Answered with a [`ServicePage`](crate::ServicePage). Whoever may attach as `endpoint` needs no role.
    /// A gateway polls without `start_index`, and states the `latest_cluster_version` that it supports.
    Services {
        endpoint: String,
        start_index: Option<usize>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        latest_cluster_version: Option<ClusterVersion>,
    },
    /// Answered with a [`FlowPage`].
    ListFlows { after: Option<FlowId> },
    /// Answered with a [`LogPage`](crate::LogPage) of `relay`.
    Logs { relay: String, cursor: LogCursor },
    /// Answered with an [`EventPage`](crate::EventPage) of `relay`, by default this one.
    Events { relay: Option<String>, query: EventQuery },
    /// Answered with an [`UpdateProgress`](crate::UpdateProgress).
    UpdateProgress,
    /// Answered with the [`RelayReport`](crate::RelayReport) of `relay`.
    Report { relay: String },
    /// Answered with the [`FlowLatency`](crate::FlowLatency) of `flow` at the egress `relay`.
    FlowLatency { relay: String, flow: FlowId },
    /// Answered with the leader's [`MonitorReply`](flatwire_control::monitor::MonitorReply).
    Monitor { request: MonitorRequest },
    /// Replaces the alarms of a gateway for some seconds. Only whoever may attach as its endpoint may.
    StoreAlarms { list: GatewayAlarms },
    /// Answered with the [`GatewayAlarms`] of each gateway at `relay`.
    Alarms { relay: String },
    /// Enters a failed login at a console in the event log.
    RecordFailedLogin { cause: String },
    /// Answered with the committed version in effect, as a `NetworkArchive`.
    CommittedNetwork,
    /// Answered like `Publish`, without a change.
    CheckNetwork {
        #[serde(with = "hex")]
        archive: Vec<u8>,
        is_forced: bool,
    },
    /// Commits a compressed signed network.
    Publish {
        #[serde(with = "hex")]
        archive: Vec<u8>,
        is_forced: bool,
    },
}

impl ManagementRequest {
    /// Returns the least role with which `principal` may make the request.
    pub fn get_required_role(&self, principal: &Principal) -> Role {
        match self {
            Self::Services { endpoint, .. } if principal.may_attach(endpoint) => Role::Endpoint,
            Self::StoreAlarms { .. } => Role::Endpoint,
            Self::Status { .. }
            | Self::Alarms { .. }
            | Self::PlannerStatus { .. }
            | Self::RelayRelease { .. }
            | Self::PlannerRelease { .. }
            | Self::Network
            | Self::Services { .. }
            | Self::ListFlows { .. }
            | Self::Logs { .. }
            | Self::Events { .. }
            | Self::Report { .. }
            | Self::FlowLatency { .. }
            | Self::Monitor { .. }
            | Self::RecordFailedLogin { .. }
            | Self::CommittedNetwork
            | Self::CheckNetwork { .. }
            | Self::UpdateProgress => Role::Observer,
            Self::Publish { .. } => Role::Operator,
        }
    }

    /// Returns whether the request needs the `operator` role, whoever makes it.
    pub fn is_operator_command(&self) -> bool {
        let anonymous =
            Principal { name: String::new(), endpoints: Vec::new(), role: Role::Endpoint };
        self.get_required_role(&anonymous) == Role::Operator
    }
}

/// Consecutive flows of the ledger.
#[derive(Serialize, Deserialize)]
pub struct FlowPage {
    /// In increasing order of identifier.
    pub flows: Vec<FlowInfo>,
    /// Whether another page follows.
    pub has_more: bool,
}
