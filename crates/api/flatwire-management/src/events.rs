//! The rows of a relay's event log, and queries for them.

use flatwire_flow::probe::CircuitState;
use flatwire_model::since_2;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// A part of the record with its own size limit, so that a setup storm cannot evict a trip.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum EventStream {
    /// The outcome of each trip.
    Trips,
    /// Grants, removals and refusals.
    Admissions,
    /// Network versions and operators' commands.
    Changes,
    /// The states of the trip circuits and the gateways' flows that start at the relay.
    Circuits,
}

/// What happened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    /// The ingress put a trip on its routes.
    Accepted,
    /// The trip was certainly not sent.
    Rejected,
    /// The ingress learned that a destination took the trip.
    Confirmed,
    /// The ingress learned that a destination did not take the trip, and never will.
    NotDelivered,
    /// This relay did not learn the outcome within 1 s after the bound.
    Unconfirmed,
    /// The receiving application reported to the egress that it took a trip within the bound.
    Delivered,
    /// The relay got a flow's grant, or new routes for it.
    Installed,
    /// The relay deleted a flow.
    Removed,
    /// A request for a flow was refused.
    Refused,
    /// A network version, with its schedules, took effect.
    NetworkApplied,
    /// An operator gave a command through this relay.
    OperatorCommand,
    /// A forced network version closed a flow that it does not permit.
    ForcedClose,
    /// Events are or may be missing, from the time of the preceding row on, or for `age_us` if that is set.
    #[default]
    Gap,
    /// A circuit has been in `state` for `age_us`.
    CircuitState,
    /// The relay, or a console that uses it, refused a caller.
    LoginFailed,
}

/// How the row of a trip's failure counts toward the console's failed trips.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureKind {
    /// The trip with the row's sequence number failed.
    Failed,
    /// The sender rejected the trip before it had a sequence number.
    Unsent,
    /// The trip failed at this ingress, and the source's other home relay may have delivered it.
    Unknown,
    /// Another row counts the trip, or this one is no evidence of a failure.
    Nothing,
}

/// One stored event.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventRow {
    /// The relay's wall clock. No other field depends on it.
    pub time: Timestamp,
    /// What happened.
    pub event: EventKind,
    /// The name of the sending endpoint.
    pub source: Option<String>,
    /// The name of the flow.
    pub flow: Option<String>,
    /// The name of the receiving endpoint.
    pub destination: Option<String>,
    /// The sequence number of the trip.
    pub sequence: Option<u64>,
    /// For `Delivered`, an upper limit of the delay between the two applications. For other
    /// events, the trip's age when it, or the report of its rejection, reached this relay.
    pub age_us: Option<u64>,
    /// The flow's bound, rounded up.
    pub bound_us: Option<u64>,
    /// The version in effect at `time`.
    pub network_version: u64,
    /// A cause or a description, depending on `event`.
    pub detail: String,
    /// The paths of a failed trip, such as `a>b|c>d`.
    pub route: Option<String>,
    /// The `gocbRef` of a trip that is a GOOSE frame.
    pub control_block: Option<String>,
    /// Its `stNum`.
    pub st_num: Option<u32>,
    /// Its `sqNum`.
    pub sq_num: Option<u32>,
    /// Set in a `Rejected`, `NotDelivered` or `Unconfirmed` row of one trip, from release 0.9.0.
    pub counted_as: Option<FailureKind>,
    /// The number of unchanged repeats of a GOOSE state for which the row stands. Its other fields are
    /// those of the last. `None` for a new state.
    #[serde(
        default,
        skip_serializing_if = "since_2::is_omitted",
        deserialize_with = "since_2::deserialize"
    )]
    pub repeat_count: Option<u32>,
    /// Whether a GOOSE frame is marked as simulated.
    #[serde(
        default,
        skip_serializing_if = "since_2::is_omitted",
        deserialize_with = "since_2::deserialize"
    )]
    pub is_simulated: Option<bool>,
    /// The state in a `CircuitState` row.
    #[serde(
        default,
        skip_serializing_if = "since_2::is_omitted",
        deserialize_with = "since_2::deserialize"
    )]
    pub state: Option<CircuitState>,
}

/// A position in a stream. The default value precedes every row.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct EventCursor {
    /// The file of the stream.
    pub segment_index: u64,
    /// The start of a row in that file.
    pub offset_bytes: usize,
}

/// Selects the rows from `cursor` on that match every filter.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EventQuery {
    /// The part of the record to read.
    pub stream: EventStream,
    /// The earliest time to include.
    pub since: Option<Timestamp>,
    /// The earliest time to exclude.
    pub until: Option<Timestamp>,
    /// The name of a flow.
    pub flow: Option<String>,
    /// Selects only the failures of trips, and the gaps.
    #[serde(
        default,
        skip_serializing_if = "since_2::is_omitted",
        deserialize_with = "since_2::deserialize"
    )]
    pub is_failure_only: bool,
    /// The position after the previous page.
    pub cursor: EventCursor,
}

/// Rows in the order in which they were stored.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct EventPage {
    /// May be empty before the end of the stream.
    pub rows: Vec<EventRow>,
    /// `None` at the end of the stream.
    pub next: Option<EventCursor>,
    /// Every event before this time was stored when the page was read. `None` after a clean stop.
    #[serde(
        default,
        skip_serializing_if = "since_2::is_omitted",
        deserialize_with = "since_2::deserialize"
    )]
    pub stored_until: Option<Timestamp>,
}

impl EventQuery {
    /// Selects every row of `stream`.
    pub fn new(stream: EventStream) -> Self {
        let cursor = EventCursor::default();
        Self { stream, since: None, until: None, flow: None, is_failure_only: false, cursor }
    }

    /// Returns whether the query selects any time from `earliest` to `latest`.
    pub fn overlaps(&self, earliest: Timestamp, latest: Timestamp) -> bool {
        self.since.is_none_or(|since| latest >= since)
            && self.until.is_none_or(|until| earliest < until)
    }

    /// Returns whether the query selects `row`. A gap may hide rows of any flow since
    /// `previous_time`, which is that of the preceding row.
    pub fn matches(&self, row: &EventRow, previous_time: Option<Timestamp>) -> bool {
        if row.event == EventKind::Gap {
            return self.overlaps(previous_time.unwrap_or(Timestamp::MIN), row.time);
        }
        let is_failure = matches!(
            row.event,
            EventKind::Rejected | EventKind::NotDelivered | EventKind::Unconfirmed
        );
        self.overlaps(row.time, row.time)
            && (self.flow.is_none() || self.flow == row.flow)
            && (is_failure || !self.is_failure_only)
    }
}
