//! What a sender requests, and the states that are reported to it.

use serde::{Deserialize, Serialize};

use crate::ids::EndpointId;

/// Largest `max_message_bytes` of a flow.
pub const MAX_MESSAGE_BYTES: u32 = 16_384;
/// Longest time in which a flow's token bucket refills: 100 years. Instants that far ahead fit an `i64`.
pub const MAX_REFILL_NS: u64 = 100 * 365 * 86_400 * crate::NS_PER_S;
/// Most destinations of a flow.
pub const MAX_DESTINATION_COUNT: usize = 16;

/// The kind of traffic, in decreasing order of admission and restoration priority.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case", ascii_case_insensitive)]
pub enum FlowClass {
    /// A command of a protection relay.
    Trip,
    /// A report of an abnormal condition.
    Alarm,
    /// An operator's command to a device.
    Control,
    /// Periodic measurements.
    Telemetry,
    /// Any other label.
    Other,
}

impl FlowClass {
    /// Every class, in the order of the discriminants.
    pub const ALL: [Self; 5] =
        [Self::Trip, Self::Alarm, Self::Control, Self::Telemetry, Self::Other];
}

/// What the two routes of a flow must not have in common, in increasing order of strength.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case", ascii_case_insensitive)]
pub enum Protection {
    /// One route.
    None,
    /// Two routes with no transit relay or link in common.
    Relay,
    /// Two routes with no transit relay, link or shared-risk group in common.
    #[default]
    Full,
}

/// The traffic contract and guarantees that a sender requests. `E` identifies an endpoint: its
/// name in the client API, an [`EndpointId`] inside the overlay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowSpec<E = EndpointId> {
    /// The sender.
    pub source: E,
    /// The receivers, each of which gets every message.
    pub destinations: Vec<E>,
    /// Sets the priority of admission and restoration.
    pub class: FlowClass,
    /// The longest delay that the sender accepts.
    pub deadline_ns: u64,
    /// Longer messages are rejected.
    pub max_message_bytes: u32,
    /// Depth of the policer's token bucket.
    pub burst_messages: u32,
    /// Refill interval of one token: the reciprocal of `peak_messages_per_second`, rounded down.
    pub message_interval_ns: u64,
    /// The failures that the flow must survive without a loss.
    pub protection: Protection,
}

impl<E: PartialEq> FlowSpec<E> {
    /// Returns whether a flow with this specification gives a sender all that `other` requests.
    pub fn covers(&self, other: &Self) -> bool {
        (&self.source, &self.destinations, self.class)
            == (&other.source, &other.destinations, other.class)
            && self.deadline_ns <= other.deadline_ns
            && self.max_message_bytes >= other.max_message_bytes
            && self.burst_messages >= other.burst_messages
            && self.message_interval_ns <= other.message_interval_ns
            && self.protection >= other.protection
    }

    /// Raises each limit so that this also covers `other`, which has the same endpoints and class.
    pub fn extend_to_cover(&mut self, other: &Self) {
        self.deadline_ns = self.deadline_ns.min(other.deadline_ns);
        self.max_message_bytes = self.max_message_bytes.max(other.max_message_bytes);
        self.burst_messages = self.burst_messages.max(other.burst_messages);
        self.message_interval_ns = self.message_interval_ns.min(other.message_interval_ns);
        self.protection = self.protection.max(other.protection);
    }
}

/// Whether a flow has what it requested, from the best state to the worst.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum FlowState {
    /// The routes in service have the requested protection, which may be `none`.
    Protected,
    /// Each destination has a route in service, but at least one has less protection than requested.
    Degraded,
    /// A destination has no route in service.
    Down,
}
