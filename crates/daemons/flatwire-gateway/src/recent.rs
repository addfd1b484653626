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

#[derive(Default)]
pub(crate) struct RecentMessages(VecDeque<(Instant, Bytes)>);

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
        while self.0.len() >= MAX_MESSAGE_COUNT
            || self.0.front().is_some_and(|(time, _)| now - *time > HISTORY_DURATION)
        {
            self.0.pop_front();
        }
        self.0.push_back((now, message));
    }

    /// Removes all messages, and describes those of the last `duration`.
    pub(crate) fn take_ranges(&mut self, now: Instant, duration: Duration) -> Vec<MessageRange> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (time, message) in self.0.drain(..).filter(|(time, _)| now - *time <= duration) {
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
        groups.into_iter().map(describe_range).collect()
    }
}
