//! Control datagrams between relays and planners.

use serde::{Deserialize, Serialize};

use crate::ids::NodeId;
use crate::record::MAX_RECORD_BODY_BYTES;

/// Largest [`ControlDatagram::payload`]: a record body less the addresses.
pub const MAX_DATAGRAM_BYTES: usize = MAX_RECORD_BODY_BYTES - 5;

/// The queue of a control record. The first three each have a reserved part of the control share;
/// the others are served in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(u8)]
pub enum ControlPriority {
    /// Announcements of which links are in service.
    LinkState,
    /// The outcomes of messages.
    Receipt,
    /// Raft traffic between planners.
    Consensus,
    /// Traffic that restores the routes of admitted flows.
    Restoration,
    /// Requests for flows, and their answers.
    Setup,
    /// Status, metrics and logs.
    Telemetry,
}

impl ControlPriority {
    /// All priorities, indexed by their discriminant.
    pub const ALL: [Self; 6] = [
        Self::LinkState,
        Self::Receipt,
        Self::Consensus,
        Self::Restoration,
        Self::Setup,
        Self::Telemetry,
    ];
}

/// An unreliable datagram that travels in one control record. The payload is sealed end to end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlDatagram {
    /// The node that sealed it.
    pub source: NodeId,
    /// The node that can open it.
    pub destination: NodeId,
    /// Selects its queue on every link.
    pub priority: ControlPriority,
    /// Selects among alternative routes, so that a retry avoids a failure not yet in the link state.
    pub route_variant: u8,
    /// The sealed bytes.
    pub payload: Vec<u8>,
}

impl ControlDatagram {
    /// Creates the unsealed datagram with which `planner` stores `watermark` in its relay's memory. The
    /// relay answers an empty one with the latest. No link carries a datagram of this priority.
    pub fn from_watermark(planner: NodeId, watermark: Vec<u8>) -> Self {
        let priority = ControlPriority::LinkState;
        Self {
            source: planner,
            destination: planner,
            priority,
            route_variant: 0,
            payload: watermark,
        }
    }

    /// Returns whether [`Self::from_watermark`] created the datagram.
    pub fn is_watermark(&self) -> bool {
        self.priority == ControlPriority::LinkState && self.source == self.destination
    }
}
