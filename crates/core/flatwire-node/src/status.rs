//! A relay's report on itself.

use flatwire_control::ControlStatus;
use flatwire_edge::EdgeStatus;
use flatwire_model::{NetworkIdentity, Schedule, since_2, since_4, since_5};
use flatwire_proto::{LinkState, LinkStatistics};
use serde::{Deserialize, Serialize};

/// The state and counters of one relay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayStatus {
    /// The name of the relay.
    pub name: String,
    /// The version in effect.
    pub network_version: u64,
    /// The time since the relay started.
    pub uptime_ns: u64,
    /// The name of `control.leader`. An idle relay keeps that of a failed leader until another is elected;
    /// the planners' own status shows whether one leads.
    pub leader: Option<String>,
    /// The links that are not removed, in port order.
    pub links: Vec<LinkStatus>,
    /// Its view of the planners and of the other links.
    pub control: ControlStatus,
    /// Its clients and flows.
    pub edge: EdgeStatus,
    /// The daemon fills this in.
    pub faults: Vec<HostFault>,
    /// The daemon fills this in too.
    #[serde(default)]
    pub input: HostInput,
    /// That of the version in effect. The daemon fills it in for its own clients, so that it crosses no link.
    #[serde(default, skip_serializing_if = "since_4::is_omitted")]
    #[serde(deserialize_with = "since_4::deserialize")]
    pub network_identity: Option<NetworkIdentity>,
}

/// What reaches a relay's host besides cells. Only paced attachments are the same at any load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostInput {
    /// The connected proxies.
    pub paced_attachment_count: usize,
    /// The streams of clients that run on the relay's host.
    pub local_client_count: usize,
    /// The streams of clients on other hosts that use no proxy.
    pub unpaced_client_count: usize,
    /// The connected planners that run on the relay's host.
    pub local_planner_count: usize,
    /// The work of the event loop.
    pub ticks: TickCounts,
    /// The time for which the pacer's threads have busy-waited, without a spinner's.
    #[serde(default, skip_serializing_if = "since_2::is_omitted")]
    #[serde(deserialize_with = "since_2::deserialize")]
    pub pacer_spin_ns: u64,
    /// Why the relay cannot pad its ticks, if it cannot.
    #[serde(default, skip_serializing_if = "since_5::is_omitted")]
    #[serde(deserialize_with = "since_5::deserialize")]
    pub unpadded_cause: Option<UnpaddedCause>,
}

impl HostInput {
    /// Returns whether a client or planner reaches the relay without a proxy.
    pub fn has_unpaced_input(&self) -> bool {
        self.local_client_count + self.unpaced_client_count + self.local_planner_count > 0
    }

    /// Returns whether the relay runs in a layout in which cell times are known to reveal its load.
    pub fn can_reveal_load(&self) -> bool {
        self.has_unpaced_input() || self.unpadded_cause.is_some()
    }
}

/// What keeps a relay from padding its ticks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UnpaddedCause {
    /// The pacer has no real-time priority.
    NormalPriority,
    /// The pacer has no core of its own.
    SharedCore,
    /// `padding.work_us` is 0.
    Disabled,
}

/// The ticks of a relay's event loop since its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TickCounts {
    /// All ticks.
    pub total_count: u64,
    /// Those whose work, or a stall, outlasted the padded window.
    pub overrun_count: u64,
    /// The padded time that had no work.
    #[serde(default, skip_serializing_if = "since_2::is_omitted")]
    #[serde(deserialize_with = "since_2::deserialize")]
    pub spin_ns: u64,
    /// The frames that proxies of release 0.11.0 have added for bursts of trips and alarms.
    #[serde(default, skip_serializing_if = "since_2::is_omitted")]
    #[serde(deserialize_with = "since_2::deserialize")]
    pub burst_frame_count: u64,
}

/// A resource of the relay's host that does not work, such as an interface or a disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostFault {
    /// What has failed.
    pub resource: String,
    /// The error, for an operator.
    pub cause: String,
}

/// One link of a relay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkStatus {
    /// The name of the relay at the other end.
    pub neighbor: String,
    /// The schedule on which this relay sends.
    pub schedule: Schedule,
    /// Whether routes may rely on the link.
    pub state: LinkState,
    /// As of the latest `ForwarderCommand::ReportStatistics`, which the daemon sends each second.
    pub statistics: LinkStatistics,
    /// The link protocol and pre-shared key of the latest handshake.
    #[serde(
        default,
        skip_serializing_if = "since_2::is_omitted",
        deserialize_with = "since_2::deserialize"
    )]
    pub handshake: Option<flatwire_proto::SuiteId>,
}

impl RelayStatus {
    /// Returns whether the relay has read its flows and has a planner leader.
    pub fn is_ready(&self) -> bool {
        self.control.incarnation.is_some() && self.leader.is_some()
    }

    /// Returns whether every link of the relay is in service.
    pub fn has_all_links_in_service(&self) -> bool {
        self.links.iter().all(|link| link.state.is_in_service())
    }
}
