//! The timelines of circuits, from the [`EventStream::Circuits`] of their sources' home relays.
//!
//! A row states a circuit's state for the `age_us` before its time, and until the next row. It overrides
//! what earlier rows say about that time, so a fault counts from its start and not from its detection.

use std::collections::BTreeMap;

use flatwire_flow::probe::CircuitState;
use flatwire_model::NS_PER_S;
use jiff::{SignedDuration, Timestamp};
use serde::Serialize;

use crate::{
    CircuitHealth, EventKind, EventPage, EventQuery, EventRow, EventStream, NOT_OPEN_CAUSE,
};

/// A relay repeats the row of each circuit at this interval, so no reader goes back further.
pub const CHECKPOINT_INTERVAL_NS: u64 = 86_400 * NS_PER_S;
/// Exceeds that interval by what a wall clock may differ from the relay's monotonic one.
pub const LOOKBACK_DURATION: SignedDuration = SignedDuration::from_hours(25);
/// Exceeds the time in which any fault is detected.
const LOOKAHEAD_DURATION: SignedDuration = SignedDuration::from_mins(1);
/// A smaller step back of a wall clock only misdates a row by that much.
const MAX_CLOCK_STEP: SignedDuration = SignedDuration::from_secs(3);
/// Two rows that state one start differ in it by less, since each reads the wall clock anew.
const MAX_DATING_ERROR: SignedDuration = SignedDuration::from_millis(50);
const CLOCK_BEHIND_CAUSE: &str = "the relay's wall clock was behind its earlier rows";
const NO_RECORD_CAUSE: &str = "no home relay has a record";

/// The source and the name of a circuit.
pub type CircuitName = (String, String);

/// A time in which a circuit had one state for one cause.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct StateInterval {
    /// Inclusive.
    pub start: Timestamp,
    /// Exclusive.
    pub end: Timestamp,
    /// The state.
    pub state: CircuitState,
    /// Empty, or the reason for it.
    pub cause: String,
}

impl StateInterval {
    /// Returns the state with its cause.
    pub fn get_health(&self) -> CircuitHealth<'_> {
        CircuitHealth { state: self.state, cause: &self.cause }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Change {
    time: Timestamp,
    state: CircuitState,
    cause: String,
}

/// The changes of one circuit, in increasing order of time. Before the first, its state is unknown.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Timeline(Vec<Change>);

impl Timeline {
    /// Replaces all that follows `time`.
    fn set_state(&mut self, time: Timestamp, state: CircuitState, cause: &str) {
        self.0.truncate(self.0.partition_point(|change| change.time < time));
        if self.0.last().is_none_or(|last| (last.state, &*last.cause) != (state, cause)) {
            self.0.push(Change { time, state, cause: cause.to_owned() });
        }
    }

    /// Like [`Self::set_state`]. A state that decides a pending one leaves no instant of that.
    fn add_report(&mut self, time: Timestamp, state: CircuitState, cause: &str) {
        let pending = self.0.last().filter(|last| {
            last.state == CircuitState::Unknown
                && !last.cause.starts_with(NOT_OPEN_CAUSE)
                && time.duration_since(last.time) < MAX_DATING_ERROR
        });
        self.set_state(pending.map_or(time, |last| time.min(last.time)), state, cause);
    }

    fn add_gap(&mut self, time: Timestamp, cause: &str) {
        if self.0.last().is_some_and(|last| last.state != CircuitState::Closed) {
            self.set_state(time, CircuitState::Unknown, cause);
        }
    }

    fn find_change(&self, time: Timestamp) -> Option<&Change> {
        self.0[..self.0.partition_point(|change| change.time <= time)].last()
    }

    /// Returns what [`CircuitHealth::select_record`] selects from the two at each time.
    #[must_use]
    pub fn merge(&self, other: &Self) -> Self {
        let mut times = Vec::from_iter(self.0.iter().chain(&other.0).map(|change| change.time));
        times.sort();
        let mut merged = Self::default();
        for time in times {
            let changes = [self, other].into_iter().filter_map(|side| side.find_change(time));
            let change = CircuitHealth::select_record(changes, |change| CircuitHealth {
                state: change.state,
                cause: &change.cause,
            });
            let change = change.expect("one side has `time`");
            merged.set_state(time, change.state, &change.cause);
        }
        merged
    }

    /// Returns consecutive intervals that cover exactly the time from `since` to `until`.
    pub fn list_intervals(&self, since: Timestamp, until: Timestamp) -> Vec<StateInterval> {
        let unknown =
            Change { time: since, state: CircuitState::Unknown, cause: NO_RECORD_CAUSE.into() };
        let starts = [&unknown].into_iter().chain(&self.0);
        let ends = self.0.iter().map(|change| change.time).chain([until]);
        let intervals =
            starts.zip(ends).map(|(Change { time, state, cause }, end)| StateInterval {
                start: since.max(*time),
                end: until.min(end),
                state: *state,
                cause: cause.clone(),
            });
        intervals.filter(|interval| interval.start < interval.end).collect()
    }

    /// Returns since when the circuit had been in the state that it had just before `time`.
    pub fn find_state_start(&self, time: Timestamp) -> Option<Timestamp> {
        let changes = &self.0[..self.0.partition_point(|change| change.time < time)];
        let state = changes.last()?.state;
        Some(changes.iter().rev().take_while(|change| change.state == state).last()?.time)
    }
}

/// What one relay has recorded.
#[derive(Debug, Default)]
pub struct RelayHistory {
    /// Each ends in an unknown state at `end`, unless the circuit is closed.
    pub timelines: BTreeMap<CircuitName, Timeline>,
    /// The time up to which the record was read.
    pub end: Option<Timestamp>,
    /// The record before this time is final, since the wall clock has then gone back.
    final_until: Option<Timestamp>,
}

impl RelayHistory {
    /// Reads what decides the time from `since` to `until`, for the circuits named `flow` or for all.
    pub async fn fetch<E, F: Future<Output = Result<EventPage, E>>>(
        since: Timestamp,
        until: Timestamp,
        flow: Option<String>,
        fetch_page: impl Fn(EventQuery) -> F,
    ) -> Result<Self, E> {
        let since = since.checked_sub(LOOKBACK_DURATION).ok();
        let mut query = EventQuery { since, flow, ..EventQuery::new(EventStream::Circuits) };
        let mut history = Self::default();
        loop {
            let page = fetch_page(query.clone()).await?;
            page.rows.into_iter().for_each(|row| history.add_row(row));
            let is_past_end =
                history.end.is_some_and(|end| end.duration_since(until) > LOOKAHEAD_DURATION);
            match page.next {
                Some(_) if is_past_end => break,
                Some(cursor) => query.cursor = cursor,
                None => {
                    history.end = history.end.max(page.stored_until);
                    break;
                }
            }
        }
        if let Some(end) = history.end {
            history.add_gap(end, "the relay has stored nothing later");
        }
        Ok(history)
    }

    fn add_row(&mut self, row: EventRow) {
        let age = row.age_us.map(|age_us| SignedDuration::from_micros(age_us as i64));
        if self.end.is_some_and(|end| end.duration_since(row.time) > MAX_CLOCK_STEP) {
            self.final_until = self.end;
        }
        let start = age.and_then(|age| row.time.checked_sub(age).ok().max(self.final_until));
        match (row.event, row.source.zip(row.flow), row.state, start) {
            (EventKind::CircuitState, Some(name), Some(state), Some(start)) => {
                // An outage is kept although its time is not known, since it may still hold.
                let (state, cause) = match Some(row.time) < self.final_until && state.is_available()
                {
                    true => (CircuitState::Unknown, CLOCK_BEHIND_CAUSE),
                    false => (state, &*row.detail),
                };
                self.timelines.entry(name).or_default().add_report(start, state, cause);
            }
            _ => self.add_gap(start.or(self.end).unwrap_or(row.time), &row.detail),
        }
        self.end = self.final_until.max(Some(row.time));
    }

    fn add_gap(&mut self, time: Timestamp, cause: &str) {
        self.timelines.values_mut().for_each(|timeline| timeline.add_gap(time, cause));
    }
}

#[cfg(test)]
mod tests {
    use CircuitState::{Degraded, Down, Faulted, Healthy, NoGateway, Unknown};

    use super::*;

    /// The time and the age of a row in seconds, and its state unless it is a gap.
    type Row = (i64, Option<u64>, Option<CircuitState>);

    fn to_time(second: i64) -> Timestamp {
        Timestamp::from_second(second).unwrap()
    }

    async fn read_timeline(rows: &[Row], stored_until_s: i64) -> Timeline {
        let fetch_page = |query: EventQuery| async move {
            let (index, mut cursor) = (query.cursor.offset_bytes, query.cursor);
            let (time_s, age_s, state) = rows[index];
            let row = EventRow {
                time: to_time(time_s),
                event: state.map_or(EventKind::Gap, |_| EventKind::CircuitState),
                source: Some("west".into()),
                flow: Some("trip".into()),
                age_us: age_s.map(|age_s| age_s * 1_000_000),
                state,
                ..EventRow::default()
            };
            cursor.offset_bytes += 1;
            let (next, stored_until) =
                ((index + 1 < rows.len()).then_some(cursor), Some(to_time(stored_until_s)));
            Ok::<_, ()>(EventPage { rows: vec![row], next, stored_until })
        };
        let history = RelayHistory::fetch(to_time(0), to_time(100), None, fetch_page).await;
        history.unwrap().timelines.pop_first().unwrap().1
    }

    fn list_starts(timeline: &Timeline) -> Vec<(i64, CircuitState)> {
        let intervals = timeline.list_intervals(to_time(0), to_time(100));
        intervals.iter().map(|interval| (interval.start.as_second(), interval.state)).collect()
    }

    #[tokio::test]
    async fn fault_counts_from_its_start_and_nothing_is_known_past_the_record() {
        let rows = [
            (5, Some(0), Some(Healthy)),
            (22, Some(2), Some(Faulted)),
            (30, Some(0), Some(Healthy)),
            (80, Some(50), Some(Healthy)),
        ];
        let timeline = read_timeline(&rows, 90).await;
        assert_eq!(
            list_starts(&timeline),
            [(0, Unknown), (5, Healthy), (20, Faulted), (30, Healthy), (90, Unknown)]
        );
        assert_eq!(timeline.find_state_start(to_time(90)), Some(to_time(30)));
    }

    #[tokio::test]
    async fn crash_and_damage_are_unknown_unless_a_later_row_covers_them() {
        let healthy = (0, Some(0), Some(Healthy));
        for (rows, expected) in [
            // The relay is down past the end of the period.
            (
                &[healthy, (500, Some(460), None), (501, Some(0), Some(Healthy))][..],
                &[(0, Healthy), (40, Unknown)][..],
            ),
            (
                &[healthy, (50, Some(10), None), (51, Some(6), Some(Down))],
                &[(0, Healthy), (40, Unknown), (45, Down)],
            ),
            (
                &[healthy, (10, Some(0), Some(Down)), (60, None, None)],
                &[(0, Healthy), (10, Unknown)],
            ),
        ] {
            assert_eq!(list_starts(&read_timeline(rows, 1_000).await), expected);
        }
    }

    #[tokio::test]
    async fn other_home_covers_a_gap_and_a_lost_gateway() {
        let first =
            [(0, Some(0), Some(Healthy)), (10, Some(0), Some(NoGateway)), (50, Some(0), None)];
        let second =
            [(5, Some(0), Some(Healthy)), (10, Some(0), Some(Degraded)), (40, Some(0), Some(Down))];
        let merged = read_timeline(&first, 0).await.merge(&read_timeline(&second, 70).await);
        assert_eq!(list_starts(&merged), [(0, Healthy), (10, Degraded), (40, Down), (70, Unknown)]);
    }

    #[tokio::test]
    async fn boot_with_a_clock_that_is_behind_overwrites_no_outage() {
        let rows = [
            (0, Some(0), Some(Healthy)),
            (30, Some(0), Some(Down)),
            (40, Some(0), Some(Healthy)),
            (50, Some(0), None),
            (20, Some(0), Some(Healthy)),
            (70, Some(0), Some(Faulted)),
        ];
        assert_eq!(
            list_starts(&read_timeline(&rows, 100).await),
            [(0, Healthy), (30, Down), (40, Healthy), (50, Unknown), (70, Faulted)]
        );
    }
}
