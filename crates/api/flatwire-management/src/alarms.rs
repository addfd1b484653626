//! The alarms that a gateway leaves at its home relays for the consoles.
//!
//! It sends its whole list, not the changes, so a restart of any of the three loses nothing that still holds.

use serde::{Deserialize, Serialize};

/// Most alarms in the list of one gateway.
pub const MAX_GATEWAY_ALARM_COUNT: usize = 64;
/// The limit of each text of a [`GatewayAlarm`].
pub const MAX_ALARM_TEXT_BYTES: usize = 255;

/// An alarm that holds, or has ended within the last minutes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayAlarm {
    /// Identifies this occurrence among those of one run of the gateway.
    pub id: u64,
    /// Such as `lan_down`.
    pub kind: String,
    /// A service or flow, or empty for the gateway as a whole.
    pub service: String,
    /// The address of a device, or the endpoint of a peer.
    pub device: String,
    /// The cause.
    pub detail: String,
    /// The time since it was raised.
    pub age_ms: u64,
    /// Whether it still holds.
    pub is_active: bool,
}

/// The alarms of one run of a gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayAlarms {
    /// Its endpoint, which a redundant pair shares.
    pub endpoint: String,
    /// Random.
    pub run_id: u64,
    /// At most [`MAX_GATEWAY_ALARM_COUNT`].
    pub alarms: Vec<GatewayAlarm>,
}
