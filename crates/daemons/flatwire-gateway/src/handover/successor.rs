//! The state machine of the standby.

use std::time::{Duration, Instant};

use super::position::{TimeRange, Timeline};
use super::{
    HandoverError, HandoverMessage, MAX_OFFER_DURATION, OVERLAP_DURATION, Protocol, RETRY_INTERVAL,
    SILENCE_TIMEOUT, WINDOW_CHUNK_COUNT,
};
use crate::redundancy::HEARTBEAT_INTERVAL;

/// The clock of the messages starts this long before the offer. A predecessor may list only its packets
/// since that start, which it dates late after a stall.
const EPOCH_OFFSET: Duration = MAX_OFFER_DURATION;

enum State {
    Preparing,
    Overlapping { start: Instant },
    Receiving { timeline: Timeline, bytes: Vec<u8>, chunk_count: usize, total_count: usize },
}

pub(crate) struct Successor {
    state: State,
    offer_time: Instant,
    epoch: Instant,
    /// When the predecessor's latest message was read.
    message_time: Instant,
    /// When the next message is due.
    send_time: Instant,
}

impl Successor {
    /// Starts after an offer has arrived.
    pub(crate) fn new(now: Instant) -> Self {
        let epoch = now.checked_sub(EPOCH_OFFSET).unwrap_or(now);
        Self { state: State::Preparing, offer_time: now, epoch, message_time: now, send_time: now }
    }

    /// The sockets must be open, have been emptied since the offer, and hold their packets from `now` on.
    pub(crate) fn start_overlap(&mut self, now: Instant) {
        self.state = State::Overlapping { start: now };
    }

    /// Returns the predecessor's state, once all of it has arrived.
    pub(crate) fn get_transfer(&self) -> Option<(&[u8], Timeline)> {
        match &self.state {
            State::Receiving { timeline, bytes, chunk_count, total_count } => {
                (chunk_count == total_count).then_some((bytes, *timeline))
            }
            _ => None,
        }
    }
}

impl Protocol for Successor {
    fn handle_message(&mut self, now: Instant, message: HandoverMessage) {
        self.message_time = now;
        let HandoverMessage::Chunk { export_us, index, count, bytes: chunk } = message else {
            return;
        };
        if let State::Overlapping { start } = self.state {
            let earliest = now.min(self.epoch + Duration::from_micros(export_us));
            let timeline = Timeline {
                offer: self.offer_time,
                overlap_start: start,
                ready: start + OVERLAP_DURATION,
                export: TimeRange { earliest, latest: now },
                has_later_table: false,
            };
            self.state = State::Receiving {
                timeline,
                bytes: Vec::new(),
                chunk_count: 0,
                total_count: count,
            };
        }
        if let State::Receiving { bytes, chunk_count, total_count, .. } = &mut self.state
            && index == *chunk_count
        {
            bytes.extend(chunk);
            *chunk_count += 1;
            if chunk_count == total_count || chunk_count.is_multiple_of(WINDOW_CHUNK_COUNT / 4) {
                self.send_time = now;
            }
        }
    }

    fn poll_message(&mut self, now: Instant) -> Option<HandoverMessage> {
        if now < self.get_wake_time() {
            return None;
        }
        let (message, next_time) = match self.state {
            State::Preparing => (HandoverMessage::Preparing, now + HEARTBEAT_INTERVAL),
            State::Overlapping { start } if now < start + OVERLAP_DURATION => {
                let end = start + OVERLAP_DURATION;
                (HandoverMessage::Preparing, end.min(now + HEARTBEAT_INTERVAL))
            }
            State::Overlapping { .. } => {
                let sent_us = (now - self.epoch).as_micros() as u64;
                (HandoverMessage::Ready { sent_us }, now + RETRY_INTERVAL)
            }
            State::Receiving { chunk_count, .. } => {
                (HandoverMessage::Received { chunk_count }, now + RETRY_INTERVAL)
            }
        };
        self.send_time = next_time;
        Some(message)
    }

    fn get_wake_time(&self) -> Instant {
        self.send_time
    }

    /// The predecessor limits the total time, since it exits.
    fn check_timeout(&self, now: Instant) -> Result<(), HandoverError> {
        match now < self.message_time + SILENCE_TIMEOUT {
            true => Ok(()),
            false => Err(HandoverError::SilentPartner),
        }
    }
}
