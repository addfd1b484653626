//! Counts a circuit's failed trips from the rows of its source's home relays, each trip once.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use flatwire_management::{
    CircuitName, EventKind, EventPage, EventQuery, EventRow, EventStream, FailureKind,
};
use jiff::{SignedDuration, Timestamp};

/// Exceeds the time from a trip's acceptance to the row of its failure.
const MAX_OUTCOME_DELAY: SignedDuration = SignedDuration::from_secs(10);

/// The `gocbRef`, `stNum` and `sqNum` of a GOOSE frame.
type FrameIdentity = (String, u32, u32);

/// What a failed message was. Where two relays differ, the one that knew it as a repeat is right.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum MessageKind {
    Trip,
    Simulated,
    Repeat,
}

#[derive(Default)]
struct FlowFailures {
    /// With the time of the row, which may follow the period.
    by_sequence: BTreeMap<u64, (MessageKind, Timestamp)>,
    /// When the trips near the ends of the period were accepted.
    accept_times: BTreeMap<u64, Timestamp>,
    /// The number of the failures without a sequence number.
    other_counts: BTreeMap<(MessageKind, Option<FrameIdentity>), u64>,
    has_uncounted_trips: bool,
}

/// The failures in the event log of one relay.
#[derive(Default)]
pub(super) struct RelayFailures {
    flows: BTreeMap<CircuitName, FlowFailures>,
    has_gap: bool,
}

/// The record of one circuit at one home relay.
pub(super) struct HomeRecord<'a> {
    pub failures: &'a RelayFailures,
    /// Whether the home heard the circuit's sender throughout the period.
    pub is_continuous: bool,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct FailureCounts {
    /// The messages other than those below.
    pub trip_count: u64,
    /// The new states that were marked as simulated.
    pub simulated_count: u64,
    /// The unchanged repeats of a GOOSE state.
    pub repeat_count: u64,
    pub is_lower_limit: bool,
}

impl RelayFailures {
    /// Reads the failures of the trips that were sent in `period`, on the flows named `flow` or on all.
    pub(super) async fn fetch<E, F: Future<Output = Result<EventPage, E>>>(
        period: &Range<Timestamp>,
        flow: &Option<String>,
        fetch_page: impl Fn(EventQuery) -> F,
    ) -> Result<Self, E> {
        let fetch_rows = async |times: Range<Timestamp>, is_failure_only, failures: &mut Self| {
            let (since, until, mut next) =
                (Some(times.start), Some(times.end), Some(Default::default()));
            while let Some(cursor) = next {
                let (stream, flow) = (EventStream::Trips, flow.clone());
                let page =
                    fetch_page(EventQuery { stream, since, until, flow, is_failure_only, cursor })
                        .await?;
                for row in page.rows {
                    match is_failure_only {
                        true => failures.add_failure(row, period),
                        false => failures.add_acceptance(row),
                    }
                }
                next = page.next;
            }
            Ok(())
        };
        let mut failures = Self::default();
        fetch_rows(period.start..period.end + MAX_OUTCOME_DELAY, true, &mut failures).await?;
        for boundary in [period.start, period.end] {
            let mut rows = failures.flows.values().flat_map(|flow| flow.by_sequence.values());
            if rows.any(|(_, time)| (boundary..boundary + MAX_OUTCOME_DELAY).contains(time)) {
                let since = boundary.checked_sub(MAX_OUTCOME_DELAY).unwrap_or(boundary);
                fetch_rows(since..boundary, false, &mut failures).await?;
            }
        }
        Ok(failures)
    }

    fn add_acceptance(&mut self, row: EventRow) {
        if let (EventKind::Accepted, Some(name), Some(sequence)) =
            (row.event, row.source.zip(row.flow), row.sequence)
        {
            self.flows.entry(name).or_default().accept_times.insert(sequence, row.time);
        }
    }

    fn add_failure(&mut self, row: EventRow, period: &Range<Timestamp>) {
        self.has_gap |= row.event == EventKind::Gap;
        let Some(name) = row.source.zip(row.flow) else { return };
        let flow = self.flows.entry(name).or_default();
        let kind = match (row.repeat_count, row.is_simulated) {
            (Some(_), _) => MessageKind::Repeat,
            (None, Some(true)) => MessageKind::Simulated,
            (None, _) => MessageKind::Trip,
        };
        let identity = row.control_block.zip(row.st_num.zip(row.sq_num));
        let identity = identity.map(|(reference, (state, repeat))| (reference, state, repeat));
        match (row.counted_as, row.sequence, row.repeat_count) {
            (Some(FailureKind::Nothing), ..) => {}
            (Some(FailureKind::Failed), Some(sequence), _) => {
                flow.by_sequence.entry(sequence).or_insert((kind, row.time));
            }
            (Some(FailureKind::Unknown), ..) => flow.has_uncounted_trips = true,
            _ if row.time >= period.end => {}
            (Some(FailureKind::Failed | FailureKind::Unsent), ..) => {
                *flow.other_counts.entry((kind, identity)).or_default() += 1
            }
            (None, _, Some(count)) => {
                *flow.other_counts.entry((kind, None)).or_default() += u64::from(count)
            }
            (None, ..) => flow.has_uncounted_trips = true,
        }
    }
}

/// Counts the trips that were sent in `period`. That is a lower limit unless one of `homes` has every row.
pub(super) fn merge_failures(
    name: &CircuitName,
    homes: &[HomeRecord],
    period: &Range<Timestamp>,
) -> FailureCounts {
    let flows = Vec::from_iter(homes.iter().filter_map(|home| home.failures.flows.get(name)));
    let mut by_sequence = BTreeMap::new();
    for (&sequence, &(kind, time)) in flows.iter().flat_map(|flow| &flow.by_sequence) {
        let merged = by_sequence.entry(sequence).or_insert((kind, time));
        *merged = (kind.max(merged.0), time.min(merged.1));
    }
    by_sequence.retain(|sequence, &mut (_, time)| {
        let accept_times = flows.iter().filter_map(|flow| flow.accept_times.get(sequence));
        period.contains(accept_times.min().unwrap_or(&time))
    });
    let other_keys = BTreeSet::from_iter(flows.iter().flat_map(|flow| flow.other_counts.keys()));
    let count_kind = |kind: MessageKind| {
        let other_counts = other_keys
            .iter()
            .filter(|key| key.0 == kind)
            .filter_map(|key| flows.iter().filter_map(|flow| flow.other_counts.get(key)).max());
        by_sequence.values().filter(|merged| merged.0 == kind).count() as u64
            + other_counts.sum::<u64>()
    };
    // Two homes need not summarize the same repeats, so their sequence numbers cannot be merged.
    let repeat_counts = flows.iter().map(|flow| {
        let listed = flow.by_sequence.iter().filter(|(sequence, (kind, _))| {
            *kind == MessageKind::Repeat && by_sequence.contains_key(sequence)
        });
        let others = flow.other_counts.iter().filter(|(key, _)| key.0 == MessageKind::Repeat);
        listed.count() as u64 + others.map(|(_, count)| count).sum::<u64>()
    });
    // Nothing tells whether two homes have counted the same ones of these.
    let has_unidentified_trips = other_keys
        .iter()
        .any(|(kind, identity)| *kind != MessageKind::Repeat && identity.is_none());
    FailureCounts {
        trip_count: count_kind(MessageKind::Trip),
        simulated_count: count_kind(MessageKind::Simulated),
        repeat_count: repeat_counts.max().unwrap_or(0),
        is_lower_limit: homes.iter().all(|HomeRecord { failures, is_continuous }| {
            failures.has_gap
                || (has_unidentified_trips && !is_continuous)
                || failures.flows.get(name).is_some_and(|flow| flow.has_uncounted_trips)
        }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANY_TIME: Range<Timestamp> = Timestamp::MIN..Timestamp::MAX;

    fn merge_homes(homes: [&RelayFailures; 2], is_continuous: bool) -> FailureCounts {
        let homes = homes.map(|failures| HomeRecord { failures, is_continuous });
        merge_failures(&("west".into(), "trip".into()), &homes, &ANY_TIME)
    }

    fn create_event(event: EventKind, time_s: i64) -> EventRow {
        let (source, flow) = (Some("west".into()), Some("trip".into()));
        let time = Timestamp::from_second(time_s).unwrap();
        EventRow { time, event, source, flow, ..EventRow::default() }
    }

    #[test]
    fn rejections_during_a_rolling_restart_are_added_or_else_a_lower_limit() {
        for (control_block, trip_count, is_lower_limit) in
            [(Some("Trip"), 5, false), (None, 3, true)]
        {
            let [first, second] = [1..=3, 3..=5].map(|state_numbers| {
                let mut home = RelayFailures::default();
                for state_number in state_numbers {
                    let row = EventRow {
                        counted_as: Some(FailureKind::Unsent),
                        control_block: control_block.map(str::to_owned),
                        st_num: Some(state_number),
                        sq_num: Some(0),
                        ..create_event(EventKind::Rejected, 0)
                    };
                    home.add_failure(row, &ANY_TIME);
                }
                home
            });
            let expected = FailureCounts { trip_count, is_lower_limit, ..FailureCounts::default() };
            assert_eq!(merge_homes([&first, &second], false), expected);
        }
    }

    #[tokio::test]
    async fn failure_counts_in_the_period_in_which_its_trip_was_sent() {
        let rows = [(98, 99), (99, 101), (100, 102)].map(|(accept_s, failure_s)| {
            let (sequence, counted_as) = (Some(accept_s as u64), Some(FailureKind::Failed));
            [
                EventRow { sequence, ..create_event(EventKind::Accepted, accept_s) },
                EventRow {
                    sequence,
                    counted_as,
                    ..create_event(EventKind::Unconfirmed, failure_s)
                },
            ]
        });
        let fetch_page = |query: EventQuery| {
            let rows = rows.iter().flatten().filter(|row| query.matches(row, None)).cloned();
            std::future::ready(Ok::<_, ()>(EventPage {
                rows: rows.collect(),
                ..EventPage::default()
            }))
        };
        for (period_s, expected) in [([0, 100], 2), ([100, 200], 1)] {
            let [since, until] = period_s.map(|second| Timestamp::from_second(second).unwrap());
            let failures = &RelayFailures::fetch(&(since..until), &None, fetch_page).await.unwrap();
            let homes = [HomeRecord { failures, is_continuous: true }];
            let counts = merge_failures(&("west".into(), "trip".into()), &homes, &(since..until));
            assert_eq!(counts.trip_count, expected);
        }
    }

    #[test]
    fn trip_that_both_homes_have_recorded_counts_once() {
        let name: CircuitName = ("west".into(), "trip".into());
        let create_row = |sequence, counted_as, repeat_count| EventRow {
            event: EventKind::Unconfirmed,
            source: Some(name.0.clone()),
            flow: Some(name.1.clone()),
            sequence,
            counted_as,
            repeat_count,
            is_simulated: Some(sequence == Some(3)),
            ..EventRow::default()
        };
        let [mut first, mut second] = [[1, 2, 3], [2, 3, 4]].map(|sequences| {
            let mut home = RelayFailures::default();
            for sequence in sequences {
                home.add_failure(
                    create_row(Some(sequence), Some(FailureKind::Failed), None),
                    &ANY_TIME,
                );
            }
            home.add_failure(create_row(None, Some(FailureKind::Unsent), None), &ANY_TIME);
            home.add_failure(create_row(Some(8), Some(FailureKind::Failed), Some(1)), &ANY_TIME);
            home.add_failure(create_row(Some(9), None, Some(20)), &ANY_TIME);
            home
        });
        first.add_failure(EventRow::default(), &ANY_TIME);
        let expected = FailureCounts {
            trip_count: 4,
            simulated_count: 1,
            repeat_count: 21,
            is_lower_limit: false,
        };
        assert_eq!(merge_homes([&first, &second], true), expected);
        second.add_failure(create_row(Some(10), Some(FailureKind::Unknown), None), &ANY_TIME);
        assert!(merge_homes([&first, &second], true).is_lower_limit);
    }
}
