//! Counts the unchanged repeats of GOOSE states, whose rows would soon evict those of real trips.

use std::collections::BTreeMap;

use flatwire_management::FailureKind;
use flatwire_model::{EndpointId, FlowId, NS_PER_S};
use rustc_hash::FxHashMap;

use super::entry::{EventKind, Fields};
use super::trip::Trip;

/// The counts are stored at this interval, and when their control block has a new state.
const SUMMARY_INTERVAL_NS: u64 = 600 * NS_PER_S;
/// The failures of one state in such an interval that have rows of their own.
const MAX_FAILURE_ROW_COUNT: u32 = 16;
/// Most entries of each table. The frames of further control blocks each have their rows.
const MAX_ENTRY_COUNT: usize = 16_384;

/// The frames of one state that have had one event at one destination.
struct Run {
    state_hash: u64,
    /// Those with rows of their own.
    row_count: u32,
    /// The row for the others.
    summary: Option<Fields>,
    is_idle: bool,
}

/// The latest state of a control block.
struct BlockState {
    hash: u64,
    /// The `sqNum` of its first frame, of which a relay can get several copies.
    first_sequence_number: u32,
    is_idle: bool,
}

#[derive(Default)]
pub(super) struct RepeatCounter {
    /// By flow, publisher and, at an egress, destination.
    states: FxHashMap<(FlowId, u64, Option<EndpointId>), BlockState>,
    runs: BTreeMap<(FlowId, u64, Option<EndpointId>, EventKind), Run>,
    summary_ns: u64,
}

impl RepeatCounter {
    /// Sets `trip.is_repeat`. Call it as the trips arrive; an egress passes their `destination`.
    pub(super) fn classify_trip(&mut self, trip: &mut Trip, destination: Option<EndpointId>) {
        let Some(frame) = &trip.frame else { return };
        let (key, has_room) = (
            (trip.grant.flow, frame.publisher_hash, destination),
            self.states.len() < MAX_ENTRY_COUNT,
        );
        match self.states.get_mut(&key) {
            Some(state) if state.hash == frame.state_hash => {
                trip.is_repeat = frame.sequence_number != state.first_sequence_number;
                state.is_idle = false;
            }
            None if !has_room => {}
            _ => {
                let (hash, first_sequence_number) = (frame.state_hash, frame.sequence_number);
                self.states.insert(key, BlockState { hash, first_sequence_number, is_idle: false });
            }
        }
    }

    /// Returns the rows to store for `event`: the summary of the previous state if there is one, and `fields`
    /// unless they are only counted. The first of each event of a state has a row, such as its first delivery.
    pub(super) fn filter_event(&mut self, event: EventKind, fields: Fields) -> [Option<Fields>; 2] {
        let Some(trip) = &fields.trip else { return [None, Some(fields)] };
        let Some(frame) = &trip.frame else { return [None, Some(fields)] };
        let key = (trip.grant.flow, frame.publisher_hash, fields.destination, event);
        let has_room = self.runs.len() < MAX_ENTRY_COUNT;
        match self.runs.get_mut(&key) {
            Some(run) if run.state_hash == frame.state_hash => {
                run.is_idle = false;
                if !trip.is_repeat
                    || (fields.cause.is_some() && run.row_count < MAX_FAILURE_ROW_COUNT)
                {
                    run.row_count += 1;
                    return [None, Some(fields)];
                }
                let previous = run.summary.take().unwrap_or_default();
                // A relay that is both the ingress and the egress sees a failure twice.
                let is_new = fields.sequence.is_none() || fields.sequence != previous.sequence;
                run.summary = Some(Fields {
                    repeat_count: Some(previous.repeat_count.unwrap_or(0) + u32::from(is_new)),
                    age_ns: fields.age_ns.max(previous.age_ns),
                    // The row does not have each sequence number, so no later run can count from it.
                    counted_as: fields.counted_as.filter(|&kind| kind == FailureKind::Nothing),
                    ..fields
                });
                [None, None]
            }
            None if !has_room => [None, Some(fields)],
            _ => {
                let run = Run {
                    state_hash: frame.state_hash,
                    row_count: 1,
                    summary: None,
                    is_idle: false,
                };
                [self.runs.insert(key, run).and_then(|previous| previous.summary), Some(fields)]
            }
        }
    }

    /// Returns the rows of the counted repeats once in each interval.
    pub(super) fn poll_summaries(&mut self, now_ns: u64) -> Vec<(EventKind, Fields)> {
        if now_ns < self.summary_ns + SUMMARY_INTERVAL_NS {
            return Vec::new();
        }
        self.summary_ns = now_ns;
        self.states.retain(|_, state| !std::mem::replace(&mut state.is_idle, true));
        self.runs.retain(|_, run| !std::mem::replace(&mut run.is_idle, true));
        self.take_summaries()
    }

    pub(super) fn take_summaries(&mut self) -> Vec<(EventKind, Fields)> {
        let summaries = self.runs.iter_mut().filter_map(|(&(.., event), run)| {
            run.row_count = 0;
            Some((event, run.summary.take()?))
        });
        summaries.collect()
    }
}
