//! Notices a configured group or publisher that is never heard, and a control block that falls silent.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};

use super::frame::{ControlBlock, format_address};
use super::{DEFAULT_TIME_TO_LIVE, FrameFilter};
use crate::lan::{MAX_TIME_TO_LIVE, TIME_TO_LIVE_MARGIN};
use crate::silence::{FIRST_MESSAGE_TIMEOUT, SilenceMonitor};
use crate::uplink::Uplink;

/// The usual longest repeat interval. It replaces an unknown one in the search for a spare device.
const USUAL_REPEAT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Sender {
    Group([u8; 6]),
    Publisher([u8; 6]),
    Local(ControlBlock),
    /// Its frames come from a peer.
    Remote(ControlBlock),
}

impl fmt::Display for Sender {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Group(address) | Self::Publisher(address) => {
                format_address(*address).fmt(formatter)
            }
            Self::Local(block) | Self::Remote(block) => block.fmt(formatter),
        }
    }
}

pub(super) struct PublisherMonitor {
    senders: SilenceMonitor<Sender>,
    /// When each of the configured publishers should have been heard again.
    deadlines: BTreeMap<[u8; 6], Instant>,
}

impl PublisherMonitor {
    pub(super) fn new(now: Instant, filter: &FrameFilter) -> Self {
        let mut senders = SilenceMonitor::default();
        let groups = filter.groups.iter().copied().map(Sender::Group);
        for sender in groups.chain(filter.publishers.iter().copied().map(Sender::Publisher)) {
            senders.expect_message(sender, now + FIRST_MESSAGE_TIMEOUT);
        }
        let deadline = compute_deadline(now, USUAL_REPEAT_INTERVAL);
        Self { senders, deadlines: filter.publishers.iter().map(|&key| (key, deadline)).collect() }
    }

    /// Records a selected frame of this LAN.
    pub(super) fn record_local_frame(
        &mut self,
        now: Instant,
        block: ControlBlock,
        time_to_live: Option<Duration>,
    ) {
        self.senders.end_expectation(&Sender::Group(block.group));
        self.senders.end_expectation(&Sender::Publisher(block.publisher));
        let deadline = compute_deadline(now, time_to_live.unwrap_or(DEFAULT_TIME_TO_LIVE));
        self.senders.expect_message(Sender::Local(block), deadline);
        if let Some(deadline) = self.deadlines.get_mut(&block.publisher) {
            let interval = time_to_live.unwrap_or(USUAL_REPEAT_INTERVAL);
            *deadline = compute_deadline(now, interval).max(*deadline);
        }
    }

    pub(super) fn record_remote_frame(
        &mut self,
        now: Instant,
        block: ControlBlock,
        time_to_live: Option<Duration>,
    ) {
        let deadline = compute_deadline(now, time_to_live.unwrap_or(DEFAULT_TIME_TO_LIVE));
        self.senders.expect_message(Sender::Remote(block), deadline);
    }

    /// Returns a configured publisher that is overdue at `time`, and so may have been replaced.
    pub(super) fn find_missing_publisher(&self, time: Instant) -> Option<[u8; 6]> {
        self.deadlines.iter().find(|(_, deadline)| **deadline <= time).map(|(address, _)| *address)
    }

    pub(super) fn report_changes(&mut self, uplink: &Uplink) {
        self.senders.report_changes(uplink, |sender| match sender {
            Sender::Group(_) => "no selected frame to this group has arrived since the start",
            Sender::Publisher(_) => {
                "no selected frame of this publisher has arrived since the start"
            }
            Sender::Local(_) => "no frame has arrived on this LAN within timeAllowedToLive",
            Sender::Remote(_) => "no frame has arrived from the peers within timeAllowedToLive",
        });
    }
}

fn compute_deadline(now: Instant, time_to_live: Duration) -> Instant {
    now + time_to_live.min(MAX_TIME_TO_LIVE) + TIME_TO_LIVE_MARGIN
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::goose::frame::parse_frame;
    use crate::goose::frame::tests::build_frame;

    #[test]
    fn only_unheard_addresses_and_overdue_control_blocks_are_silent() {
        let block = parse_frame(&build_frame(1, 1, 1, 0)).unwrap().control_block;
        let (groups, publishers) = (vec![block.group, [1; 6]], vec![block.publisher]);
        let (start, time_to_live) = (Instant::now(), Duration::from_secs(20));
        let mut monitor = PublisherMonitor::new(
            start,
            &FrameFilter { groups, publishers, control_block_count: 0 },
        );
        monitor.record_local_frame(start, block, Some(time_to_live));
        assert_eq!(monitor.senders.take_silent(start + time_to_live), [Sender::Group([1; 6])]);
        assert_eq!(monitor.find_missing_publisher(start + time_to_live), None);
        let end = start + time_to_live + TIME_TO_LIVE_MARGIN;
        assert_eq!(monitor.senders.take_silent(end), [Sender::Local(block)]);
        assert_eq!(monitor.find_missing_publisher(end), Some(block.publisher));
    }
}
