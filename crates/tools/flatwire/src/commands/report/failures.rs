//! Counts a circuit's failed trips from the rows of its source's home relays, each trip once.

use std::collections::BTreeMap;

use flatwire_management::{CircuitName, EventKind, EventRow, FailureKind};

/// What a failed message was. Where two relays differ, the one that knew it as a repeat is right.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum MessageKind {
    Trip,
    Simulated,
    Repeat,
}

#[derive(Default)]
struct FlowFailures {
    by_sequence: BTreeMap<u64, MessageKind>,
    /// The failures without a sequence number, indexed by [`MessageKind`].
    other_counts: [u64; 3],
    has_uncounted_trips: bool,
}

/// The failures in the event log of one relay.
#[derive(Default)]
pub(super) struct RelayFailures {
    flows: BTreeMap<CircuitName, FlowFailures>,
    has_gap: bool,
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
    pub(super) fn add_row(&mut self, row: EventRow) {
        self.has_gap |= row.event == EventKind::Gap;
        let Some(name) = row.source.zip(row.flow) else { return };
        let flow = self.flows.entry(name).or_default();
        let kind = match (row.repeat_count, row.is_simulated) {
            (Some(_), _) => MessageKind::Repeat,
            (None, Some(true)) => MessageKind::Simulated,
            (None, _) => MessageKind::Trip,
        };
        match (row.counted_as, row.sequence, row.repeat_count) {
            (Some(FailureKind::Nothing), ..) => {}
            (Some(FailureKind::Failed), Some(sequence), _) => {
                flow.by_sequence.insert(sequence, kind);
            }
            (Some(FailureKind::Failed | FailureKind::Unsent), ..) => {
                flow.other_counts[kind as usize] += 1
            }
            (None, _, Some(count)) => flow.other_counts[kind as usize] += u64::from(count),
            (Some(FailureKind::Unknown) | None, ..) => flow.has_uncounted_trips = true,
        }
    }
}

/// The counts are a lower limit unless one of `homes` has every row.
pub(super) fn merge_failures(name: &CircuitName, homes: &[&RelayFailures]) -> FailureCounts {
    let flows = Vec::from_iter(homes.iter().filter_map(|home| home.flows.get(name)));
    let mut by_sequence = BTreeMap::new();
    for (&sequence, &kind) in flows.iter().flat_map(|flow| &flow.by_sequence) {
        let merged = by_sequence.entry(sequence).or_insert(kind);
        *merged = kind.max(*merged);
    }
    let count_kind = |kind: MessageKind| {
        let other_count = flows.iter().map(|flow| flow.other_counts[kind as usize]).max();
        by_sequence.values().filter(|&&other| other == kind).count() as u64
            + other_count.unwrap_or(0)
    };
    // Two homes need not summarize the same repeats, so their sequence numbers cannot be merged.
    let repeat_counts = flows.iter().map(|flow| {
        let listed = flow.by_sequence.values().filter(|&&kind| kind == MessageKind::Repeat);
        listed.count() as u64 + flow.other_counts[MessageKind::Repeat as usize]
    });
    FailureCounts {
        trip_count: count_kind(MessageKind::Trip),
        simulated_count: count_kind(MessageKind::Simulated),
        repeat_count: repeat_counts.max().unwrap_or(0),
        is_lower_limit: homes.iter().all(|home| {
            home.has_gap || home.flows.get(name).is_some_and(|flow| flow.has_uncounted_trips)
        }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
                home.add_row(create_row(Some(sequence), Some(FailureKind::Failed), None));
            }
            home.add_row(create_row(None, Some(FailureKind::Unsent), None));
            home.add_row(create_row(Some(8), Some(FailureKind::Failed), Some(1)));
            home.add_row(create_row(Some(9), None, Some(20)));
            home
        });
        first.add_row(EventRow::default());
        let expected = FailureCounts {
            trip_count: 4,
            simulated_count: 1,
            repeat_count: 21,
            is_lower_limit: false,
        };
        assert_eq!(merge_failures(&name, &[&first, &second]), expected);
        second.add_row(create_row(Some(10), Some(FailureKind::Unknown), None));
        assert!(merge_failures(&name, &[&first, &second]).is_lower_limit);
    }
}
