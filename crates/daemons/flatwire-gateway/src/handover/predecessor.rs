//! The state machine of the gateway that stops.

use std::time::{Duration, Instant};

use super::{
    ANSWER_TIMEOUT, CHUNK_BYTES, HandoverError, HandoverMessage, MAX_OFFER_DURATION, Protocol,
    RETRY_INTERVAL, SILENCE_TIMEOUT, WINDOW_CHUNK_COUNT,
};
use crate::redundancy::HEARTBEAT_INTERVAL;

enum State {
    Offering,
    /// The successor's clock started no later than `epoch`.
    Exporting {
        epoch: Instant,
    },
    Sending {
        bytes: Vec<u8>,
        export_us: u64,
        sent_count: usize,
        received_count: usize,
    },
    Complete,
}

pub(crate) struct Predecessor {
    state: State,
    start: Instant,
    /// When the present state fails.
    deadline: Instant,
    /// When the offer or the unacknowledged chunks are repeated.
    retry_time: Instant,
}

impl Predecessor {
    /// The gates must be recording.
    pub(crate) fn new(now: Instant) -> Self {
        Self { state: State::Offering, start: now, deadline: now + ANSWER_TIMEOUT, retry_time: now }
    }

    /// Returns whether the gateway must empty its sockets, export its sessions, and call [`Self::send_state`].
    pub(crate) fn is_successor_ready(&self) -> bool {
        matches!(self.state, State::Exporting { .. })
    }

    pub(crate) fn is_complete(&self) -> bool {
        matches!(self.state, State::Complete)
    }

    /// `export_time` must not be after the export of `bytes`.
    pub(crate) fn send_state(&mut self, now: Instant, export_time: Instant, bytes: Vec<u8>) {
        let State::Exporting { epoch } = self.state else { panic!("the successor is not ready") };
        let export_us = (export_time - epoch).as_micros() as u64;
        self.state = State::Sending { bytes, export_us, sent_count: 0, received_count: 0 };
        (self.deadline, self.retry_time) = (now + SILENCE_TIMEOUT, now + RETRY_INTERVAL);
    }
}

impl Protocol for Predecessor {
    fn handle_message(&mut self, now: Instant, message: HandoverMessage) {
        let compute_epoch = |sent_us| now.checked_sub(Duration::from_micros(sent_us));
        match (&mut self.state, message) {
            (State::Offering, HandoverMessage::Preparing) => {
                self.deadline = self.start + MAX_OFFER_DURATION
            }
            (State::Offering, HandoverMessage::Ready { sent_us }) => {
                self.state = State::Exporting { epoch: compute_epoch(sent_us).unwrap_or(now) };
                self.deadline = now + SILENCE_TIMEOUT;
            }
            // The one that has waited least gives the best limit.
            (State::Exporting { epoch }, HandoverMessage::Ready { sent_us }) => {
                *epoch = compute_epoch(sent_us).unwrap_or(now).min(*epoch)
            }
            (
                State::Sending { bytes, sent_count, received_count, .. },
                HandoverMessage::Received { chunk_count },
            ) if chunk_count > *received_count => {
                (*received_count, *sent_count) = (chunk_count, chunk_count.max(*sent_count));
                (self.deadline, self.retry_time) = (now + SILENCE_TIMEOUT, now + RETRY_INTERVAL);
                if chunk_count >= bytes.len().div_ceil(CHUNK_BYTES) {
                    self.state = State::Complete;
                }
            }
            _ => {}
        }
    }

    fn poll_message(&mut self, now: Instant) -> Option<HandoverMessage> {
        let is_retry_due = now >= self.retry_time;
        match &mut self.state {
            State::Offering | State::Exporting { .. } if is_retry_due => {
                self.retry_time = now + HEARTBEAT_INTERVAL;
                Some(HandoverMessage::Offer)
            }
            State::Sending { bytes, export_us, sent_count, received_count } => {
                if is_retry_due {
                    *sent_count = *received_count;
                }
                let index = *sent_count;
                let is_in_window = index < *received_count + WINDOW_CHUNK_COUNT;
                let chunk = bytes.chunks(CHUNK_BYTES).nth(index).filter(|_| is_in_window)?;
                (*sent_count, self.retry_time) = (index + 1, now + RETRY_INTERVAL);
                let (export_us, count) = (*export_us, bytes.len().div_ceil(CHUNK_BYTES));
                Some(HandoverMessage::Chunk { export_us, index, count, bytes: chunk.to_vec() })
            }
            _ => None,
        }
    }

    fn get_wake_time(&self) -> Instant {
        self.retry_time.min(self.deadline)
    }

    fn check_timeout(&self, now: Instant) -> Result<(), HandoverError> {
        match self.state {
            _ if now < self.deadline => Ok(()),
            State::Offering => Err(HandoverError::NotReady),
            State::Exporting { .. } => Err(HandoverError::NoSessions),
            State::Sending { .. } => Err(HandoverError::SilentPartner),
            State::Complete => Ok(()),
        }
    }
}
