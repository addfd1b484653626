//! What gateways add to the protocol to supervise their flows.

use flatwire_model::{FlowId, FlowState};
use serde::{Deserialize, Serialize};

/// The first bytes of every probe. A gateway starts no device's message with them.
pub const PROBE_PREFIX: [u8; 8] = *b"\0fwprobe";

/// Returns whether `payload` is a probe. The prefix means nothing unless the client that sends or
/// receives the message `is_gateway`.
pub fn is_probe(is_gateway: bool, payload: &[u8]) -> bool {
    is_gateway && payload.starts_with(&PROBE_PREFIX)
}

/// Whether a circuit works from end to end. Where two home relays differ, the lesser value holds.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum CircuitState {
    /// It has the protection that it requested, and its gateway finds no fault.
    Healthy,
    /// The same with less protection.
    Degraded,
    /// A destination has no route in service.
    Down,
    /// It has a route, but its probes fail, a LAN is down or a publisher is silent.
    Faulted,
    /// The gateway at its source does not report to the relay.
    NoGateway,
    /// It does not exist.
    Closed,
    /// There is no record, or no probe has had its outcome yet.
    Unknown,
}

impl CircuitState {
    /// Returns whether the time in this state counts as an outage.
    pub fn is_outage(self) -> bool {
        matches!(self, Self::Down | Self::Faulted | Self::NoGateway)
    }

    /// Returns whether the circuit is known to carry its messages.
    pub fn is_available(self) -> bool {
        matches!(self, Self::Healthy | Self::Degraded)
    }
}

impl From<FlowState> for CircuitState {
    fn from(state: FlowState) -> Self {
        match state {
            FlowState::Protected => Self::Healthy,
            FlowState::Degraded => Self::Degraded,
            FlowState::Down => Self::Down,
        }
    }
}

/// The state of an outgoing flow, as its gateway reports it at each change and twice a second.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CircuitReport {
    /// The name of the flow.
    pub name: String,
    /// Its identifier, while it is open.
    pub flow: Option<FlowId>,
    /// Its state when the report was sent.
    pub state: CircuitState,
    /// Empty, or the reason for `state`.
    pub cause: String,
    /// For how long `state` and `cause` had held at that time.
    pub age_ns: u64,
}
