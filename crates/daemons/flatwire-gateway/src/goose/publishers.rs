//! Notices a configured group or publisher that is never heard, and a control block that falls silent.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::time::{Duration, Instant};

use super::frame::{ControlBlock, format_address};
use super::{DEFAULT_TIME_TO_LIVE, FrameFilter};
use crate::lan::{MAX_TIME_TO_LIVE, TIME_TO_LIVE_MARGIN};
use crate::service::{CHECK_INTERVAL, SILENT_SENDER_CAUSE};
use crate::silence::{FIRST_MESSAGE_TIMEOUT, MAX_SENDER_COUNT, SilenceMonitor};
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
    /// When each of the configured publishers should have been heard again, if it has been heard.
    deadlines: BTreeMap<[u8; 6], Option<Instant>>,
    start: Instant,
    /// When each of them should first have been heard.
    first_deadline: Instant,
    has_max_time: bool,
    /// Whether the service selects one `gocbRef`, so that a frame from another address is a spare device's.
    has_one_block: bool,
    /// The latest sender of each control block, which is keyed as `find_identity` returns it.
    latest_senders: HashMap<Option<Sender>, Sender>,
    /// Until when a frame that was too large is the latest of its control block.
    oversize_end: Option<Instant>,
}

impl PublisherMonitor {
    /// `incoming` selects the frames of the peers, if the configuration does.
    pub(super) fn new(now: Instant, filter: &FrameFilter, incoming: Option<&FrameFilter>) -> Self {
        let first_deadline = match filter.max_time {
            Some(max_time) => compute_deadline(now, 2 * max_time),
            None => now + FIRST_MESSAGE_TIMEOUT,
        };
        let mut senders = SilenceMonitor::default();
        let groups = filter.groups.iter().copied().map(Sender::Group);
        for sender in groups.chain(filter.publishers.iter().copied().map(Sender::Publisher)) {
            senders.expect_first_message(sender, first_deadline);
        }
        Self {
            senders,
            deadlines: filter.publishers.iter().map(|&address| (address, None)).collect(),
            start: now,
            first_deadline,
            has_max_time: filter.max_time.is_some(),
            has_one_block: incoming.unwrap_or(filter).control_block.is_some(),
            latest_senders: HashMap::new(),
            oversize_end: None,
        }
    }

    /// Returns what `sender` has in common with its spare device. Without a readable PDU, and among
    /// listed publishers, only the address tells two devices apart.
    fn find_identity(&self, mut sender: Sender, is_readable: bool) -> Option<Sender> {
        match &mut sender {
            _ if self.has_one_block => return None,
            Sender::Local(block) | Sender::Remote(block)
                if is_readable && !self.deadlines.contains_key(&block.publisher) =>
            {
                block.publisher = [0; 6];
            }
            _ => {}
        }
        Some(sender)
    }

    fn expect_frame(&mut self, now: Instant, sender: Sender, time_to_live: Option<Duration>) {
        if self.latest_senders.len() > MAX_SENDER_COUNT {
            self.latest_senders.clear();
        }
        let identity = self.find_identity(sender, time_to_live.is_some());
        if let Some(previous) =
            self.latest_senders.insert(identity, sender).filter(|&previous| previous != sender)
        {
            self.senders.end_expectation(&previous);
        }
        let deadline = compute_deadline(now, time_to_live.unwrap_or(DEFAULT_TIME_TO_LIVE));
        self.senders.expect_message(sender, deadline);
    }

    pub(super) fn compute_check_interval(&self) -> Duration {
        self.senders.compute_check_interval(CHECK_INTERVAL)
    }

    pub(super) fn has_unheard_sender(&self) -> bool {
        self.senders.has_unheard_sender()
    }

    pub(super) fn find_fault(&self, now: Instant) -> Option<&'static str> {
        let is_oversized = Some(now) < self.oversize_end;
        (self.senders.has_silent_sender().then_some(SILENT_SENDER_CAUSE))
            .or(is_oversized.then_some("a publisher's frames exceed max_message_bytes"))
    }

    /// Records a frame that the flow cannot carry, although it carries the probes.
    pub(super) fn record_oversized_frame(&mut self, now: Instant, time_to_live: Option<Duration>) {
        let end = compute_deadline(now, time_to_live.unwrap_or(DEFAULT_TIME_TO_LIVE));
        self.oversize_end = self.oversize_end.max(Some(end));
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
        self.expect_frame(now, Sender::Local(block), time_to_live);
        if let Some(deadline) = self.deadlines.get_mut(&block.publisher) {
            let interval = time_to_live.unwrap_or(USUAL_REPEAT_INTERVAL);
            *deadline = Some(compute_deadline(now, interval)).max(*deadline);
        }
    }

    pub(super) fn record_remote_frame(
        &mut self,
        now: Instant,
        block: ControlBlock,
        time_to_live: Option<Duration>,
    ) {
        self.expect_frame(now, Sender::Remote(block), time_to_live);
    }

    /// Returns a configured publisher that is overdue at `time`, and so may have been replaced by the
    /// source of a frame with `time_to_live`. A spare device repeats as often as the one that it replaces,
    /// so that value also applies to a publisher that was never heard.
    pub(super) fn find_missing_publisher(
        &self,
        time: Instant,
        time_to_live: Option<Duration>,
    ) -> Option<[u8; 6]> {
        let interval = time_to_live.unwrap_or_default().max(USUAL_REPEAT_INTERVAL);
        let first_deadline = match self.has_max_time {
            true => self.first_deadline,
            false => self.first_deadline.min(compute_deadline(self.start, interval)),
        };
        let is_overdue = |deadline: &Option<Instant>| deadline.unwrap_or(first_deadline) <= time;
        self.deadlines
            .iter()
            .find(|(_, deadline)| is_overdue(deadline))
            .map(|(address, _)| *address)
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
            &FrameFilter { groups, publishers, ..FrameFilter::default() },
            None,
        );
        monitor.record_local_frame(start, block, Some(time_to_live));
        assert_eq!(monitor.senders.take_silent(start + time_to_live), [Sender::Group([1; 6])]);
        assert_eq!(monitor.find_missing_publisher(start + time_to_live, None), None);
        let end = start + time_to_live + TIME_TO_LIVE_MARGIN;
        assert_eq!(monitor.senders.take_silent(end), [Sender::Local(block)]);
        assert_eq!(monitor.find_missing_publisher(end, None), Some(block.publisher));
    }

    #[test]
    fn publisher_that_was_never_heard_has_twice_its_max_time() {
        for (max_time_s, timeout_ms) in [(None, 10_000), (Some(1), 2_500), (Some(60), 120_500)] {
            let (start, max_time) = (Instant::now(), max_time_s.map(Duration::from_secs));
            let filter =
                FrameFilter { publishers: vec![[2; 6]], max_time, ..FrameFilter::default() };
            let mut monitor = PublisherMonitor::new(start, &filter, None);
            for (time_ms, is_overdue) in [(timeout_ms - 1, false), (timeout_ms, true)] {
                let time = start + Duration::from_millis(time_ms);
                assert_eq!(
                    monitor.find_missing_publisher(time, Some(MAX_TIME_TO_LIVE)).is_some(),
                    is_overdue
                );
                assert_eq!(monitor.senders.take_silent(time).len(), usize::from(is_overdue));
            }
        }
    }

    #[test]
    fn frame_of_a_spare_device_is_reported_after_its_own_time_to_live_and_at_least_2_500_ms() {
        for (time_to_live_ms, timeout_ms) in [(None, 2_500), (Some(4), 2_500), (Some(8_000), 8_500)]
        {
            let (start, time_to_live) =
                (Instant::now(), time_to_live_ms.map(Duration::from_millis));
            let filter = FrameFilter { publishers: vec![[2; 6]], ..FrameFilter::default() };
            let monitor = PublisherMonitor::new(start, &filter, None);
            let missing_publishers = [timeout_ms - 1, timeout_ms].map(|time_ms| {
                monitor.find_missing_publisher(start + Duration::from_millis(time_ms), time_to_live)
            });
            assert_eq!(missing_publishers, [None, Some([2; 6])]);
        }
    }

    #[test]
    fn spare_device_replaces_the_publisher_of_a_selected_control_block() {
        let (start, time_to_live) = (Instant::now(), Duration::from_secs(2));
        let filter = FrameFilter { control_block: Some("\x01".into()), ..FrameFilter::default() };
        let mut monitor = PublisherMonitor::new(start, &filter, None);
        for (publisher, time) in [(1, start), (2, start + time_to_live)] {
            let block = parse_frame(&build_frame(publisher, 1, 1, 0)).unwrap().control_block;
            monitor.record_local_frame(time, block, Some(time_to_live));
        }
        assert_eq!(monitor.senders.take_silent(start + 2 * time_to_live), []);
    }

    #[test]
    fn spare_device_replaces_only_the_publisher_of_an_equal_control_block() {
        let (start, time_to_live) = (Instant::now(), Duration::from_secs(2));
        let block = parse_frame(&build_frame(1, 1, 1, 0)).unwrap().control_block;
        for (reference, is_replaced) in [(1, true), (2, false)] {
            let filter = FrameFilter { groups: vec![block.group], ..FrameFilter::default() };
            let mut monitor = PublisherMonitor::new(start, &filter, None);
            assert!(monitor.has_unheard_sender());
            monitor.record_local_frame(start, block, Some(time_to_live));
            assert!(!monitor.has_unheard_sender());
            monitor.record_remote_frame(start, block, Some(time_to_live));
            let time = start + 2 * time_to_live;
            assert_eq!(monitor.senders.take_silent(time).len(), 2);
            let spare = parse_frame(&build_frame(2, reference, 1, 0)).unwrap().control_block;
            monitor.record_local_frame(time, spare, Some(time_to_live));
            monitor.record_remote_frame(time, spare, Some(time_to_live));
            assert_eq!(monitor.find_fault(time).is_none(), is_replaced);
        }
    }

    /// Nothing on the LAN tells a publisher with a long MaxTime from one that is absent.
    #[test]
    #[should_panic = "known issue GU3"]
    fn publisher_with_an_unstated_long_max_time_is_not_silent() {
        let filter = FrameFilter { publishers: vec![[2; 6]], ..FrameFilter::default() };
        let start = Instant::now();
        let mut monitor = PublisherMonitor::new(start, &filter, None);
        let silent_senders = monitor.senders.take_silent(start + Duration::from_secs(59));
        assert!(silent_senders.is_empty(), "known issue GU3");
    }
}
