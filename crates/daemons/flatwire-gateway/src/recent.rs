//! The messages that an alarm names if a fault is detected only after it may have lost them.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use flatwire_client::Bytes;
use flatwire_flow::goose::FrameIdentity;

use crate::goose::name_publisher;

/// An adapter can take a second to detect a pulled cable, and the kernel another to announce it.
pub(crate) const HISTORY_DURATION: Duration = Duration::from_secs(2);
/// Limits the memory that a flood takes.
const MAX_MESSAGE_COUNT: usize = 65_536;

/// Earlier messages are only counted, for each `COUNT_INTERVAL`. The oldest count includes all before it.
const COUNT_INTERVAL: Duration = Duration::from_secs(1);
const MAX_INTERVAL_COUNT: usize = 40;

#[derive(Default)]
pub(crate) struct RecentMessages {
    messages: VecDeque<(Instant, Bytes)>,
    /// The times of the first and the last message of each interval, and their number.
    earlier_counts: VecDeque<(Instant, Instant, u64)>,
}

/// The messages of one control block, or of a service that is not GOOSE.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct MessageRange {
    pub publisher: Option<String>,
    pub message_count: u64,
    /// The count, the time span, and the identities of the first and last frame.
    pub description: String,
}

impl RecentMessages {
    pub(crate) fn record_message(&mut self, now: Instant, message: Bytes) {
        while let Some(&(time, _)) = self.messages.front()
            && (self.messages.len() >= MAX_MESSAGE_COUNT || now - time > HISTORY_DURATION)
        {
            self.messages.pop_front();
            self.count_earlier_message(time);
        }
        self.messages.push_back((now, message));
    }

    fn count_earlier_message(&mut self, time: Instant) {
        let counts = &mut self.earlier_counts;
        match counts.back_mut().filter(|(start, ..)| time - *start < COUNT_INTERVAL) {
            Some((_, end, count)) => (*end, *count) = (time, *count + 1),
            None => counts.push_back((time, time, 1)),
        }
        if counts.len() > MAX_INTERVAL_COUNT
            && let Some((start, _, count)) = counts.pop_front()
        {
            counts[0] = (start, counts[0].1, counts[0].2 + count);
        }
    }

    /// Removes all messages, and describes those of the last `duration`.
    pub(crate) fn take_ranges(&mut self, now: Instant, duration: Duration) -> Vec<MessageRange> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (time, message) in self.messages.drain(..).filter(|(time, _)| now - *time <= duration) {
            groups.entry(name_publisher(&message)).or_default().push((time, message));
        }
        let describe_range = |(publisher, messages): (_, Vec<(Instant, Bytes)>)| {
            let ((time, first), (_, last)) = (&messages[0], &messages[messages.len() - 1]);
            let mut description =
                format!("{} messages of the last {:.0?}", messages.len(), now - *time);
            if let Some((first, last)) = FrameIdentity::parse(first).zip(FrameIdentity::parse(last))
            {
                description += &format!("; from {first} to {last}");
            }
            MessageRange { publisher, message_count: messages.len() as u64, description }
        };
        let counts = self.earlier_counts.drain(..).filter(|(_, end, _)| now - *end <= duration);
        let earlier = counts.reduce(|first, next| (first.0, next.1, first.2 + next.2));
        let earlier = earlier.map(|(start, end, message_count)| MessageRange {
            publisher: None,
            message_count,
            description: format!(
                "{message_count} messages from {:.0?} to {:.0?} ago",
                now - start,
                now - end
            ),
        });
        groups.into_iter().map(describe_range).chain(earlier).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_count_every_message_of_a_long_gap() {
        for (gap_s, expected_counts) in [(1, 10..=10), (30, 300..=310), (100, 1_000..=1_000)] {
            let (mut messages, start) = (RecentMessages::default(), Instant::now());
            for index in 0..1_000 {
                messages.record_message(start + Duration::from_millis(100) * index, Bytes::new());
            }
            let ranges =
                messages.take_ranges(start + Duration::from_secs(100), Duration::from_secs(gap_s));
            let count: u64 = ranges.iter().map(|range| range.message_count).sum();
            assert!(expected_counts.contains(&count), "{gap_s} s: {count}");
        }
    }
}
