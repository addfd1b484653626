//! What a relay reports to the console.

use std::ops::RangeInclusive;

use flatwire_flow::probe::CircuitState;
use flatwire_model::{EndpointId, FlowClass, FlowState, Grant, NS_PER_S, since_2};
use flatwire_node::RelayStatus;
use serde::{Deserialize, Serialize};

use crate::EventKind;

/// A trip is slow if its age at the egress exceeds this share of its bound.
const SLOW_TRIP_PERCENT: u64 = 75;
/// How long a failed trip stays in [`RelayReport::failed_flows`].
pub const RECENT_FAILURE_WINDOW_NS: u64 = 15 * 60 * NS_PER_S;
/// Most entries of [`RelayReport::failed_flows`].
pub const MAX_FAILED_FLOW_COUNT: usize = 32;
/// Most entries of [`RelayReport::unavailable_circuits`].
pub const MAX_REPORTED_CIRCUIT_COUNT: usize = 256;

/// The status of a relay, with the counters that only the daemon keeps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayReport {
    /// What `flatwire status` shows.
    pub status: RelayStatus,
    /// Totals since boot.
    pub trips: TripCounters,
    /// The flows with the latest failed trips.
    pub failed_flows: Vec<FailedFlow>,
    /// Whether further flows have failed trips.
    pub omits_failed_flows: bool,
    /// Whether failures from before the relay's start may be missing from `failed_flows`.
    pub has_event_log_gap: bool,
    /// Whether the relay started within [`RECENT_FAILURE_WINDOW_NS`], after an earlier run.
    pub has_restarted: bool,
    /// The circuits from this relay that are not known to be available, trips first.
    #[serde(
        default,
        skip_serializing_if = "since_2::is_omitted",
        deserialize_with = "since_2::deserialize"
    )]
    pub unavailable_circuits: Vec<CircuitStatus>,
    /// Whether there are more than [`MAX_REPORTED_CIRCUIT_COUNT`].
    #[serde(
        default,
        skip_serializing_if = "since_2::is_omitted",
        deserialize_with = "since_2::deserialize"
    )]
    pub omits_circuits: bool,
    /// Changes with the alarms of the relay's gateways. 0 if there are none.
    #[serde(
        default,
        skip_serializing_if = "since_2::is_omitted",
        deserialize_with = "since_2::deserialize"
    )]
    pub alarm_digest: u64,
    /// The requests for a flow that were refused since boot.
    #[serde(
        default,
        skip_serializing_if = "since_2::is_omitted",
        deserialize_with = "since_2::deserialize"
    )]
    pub refused_flow_count: u64,
}

/// The present state of a circuit at one home relay of its source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CircuitStatus {
    /// The circuit's source.
    pub source: EndpointId,
    /// Its name.
    pub name: String,
    /// Its state from end to end.
    pub state: CircuitState,
    /// Empty, or the reason for `state`.
    pub cause: String,
    /// For how long both have held.
    pub age_ns: u64,
    /// What the planners count for it. `None` if it has no grant.
    pub routes: Option<RouteSummary>,
}

/// The grant of a circuit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteSummary {
    /// The class of the flow.
    pub class: FlowClass,
    /// The state of its routes.
    pub state: FlowState,
    /// Whether it requests more than one route.
    pub has_protection: bool,
}

/// The trips of one flow that failed within [`RECENT_FAILURE_WINDOW_NS`], as one relay recorded them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailedFlow {
    /// The flow's source.
    pub source: EndpointId,
    /// The flow's name.
    pub name: String,
    /// Trips that failed, each counted once.
    pub failed_count: u32,
    /// Their sequence numbers in ascending order, by which reports of several relays are merged.
    /// The number of ranges is limited, so it may list fewer than `failed_count`.
    #[serde(with = "crate::ranges")]
    pub failed_sequences: Vec<RangeInclusive<u64>>,
    /// Further trips, which the sender rejected before it gave them a sequence number.
    pub unsent_count: u32,
    /// Trips that this ingress rejected or got no receipt for, and whose sender reported no outcome.
    /// The source's other home relay may have delivered them.
    pub local_failure_count: u32,
    /// The time since the last of these.
    pub idle_ns: u64,
}

/// Totals of the trip events since boot.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TripCounters {
    /// Counts [`EventKind::Rejected`].
    pub rejected_count: u64,
    /// Counts [`EventKind::Confirmed`].
    pub confirmed_count: u64,
    /// Counts [`EventKind::Delivered`].
    pub delivered_count: u64,
    /// Counts [`EventKind::NotDelivered`].
    pub not_delivered_count: u64,
    /// Counts [`EventKind::Unconfirmed`].
    pub unconfirmed_count: u64,
    /// Trips that reached this egress after more than 75% of their bound.
    pub slow_count: u64,
}

impl TripCounters {
    /// Counts a trip that an egress passes to its receiver at the age of `age_ns`.
    pub fn count_arrival(&mut self, grant: &Grant, age_ns: u64) {
        self.slow_count += u64::from(age_ns > grant.bound_ns / 100 * SLOW_TRIP_PERCENT);
    }

    /// Counts the outcome of a trip. Other events are ignored.
    pub fn count_event(&mut self, event: EventKind) {
        match event {
            EventKind::Rejected => self.rejected_count += 1,
            EventKind::Confirmed => self.confirmed_count += 1,
            EventKind::Delivered => self.delivered_count += 1,
            EventKind::NotDelivered => self.not_delivered_count += 1,
            EventKind::Unconfirmed => self.unconfirmed_count += 1,
            _ => {}
        }
    }
}
