//! The requests to a device that sends all replies to one socket of its gateway, because `connect` is not
//! set or because it replies to a fixed port.
//!
//! Only the order of the datagrams shows whom it answers. A datagram is therefore passed on only if
//! every unanswered request came from one client.

use std::time::{Duration, Instant};

use super::clients::REPLY_TIMEOUT;
use super::envelope::ClientId;

/// How long a device that answers has for it, before the request of another client is admitted.
const EXCLUSIVE_TIMEOUT: Duration = Duration::from_secs(1);
/// A device that sends only after more requests than these does not answer them, like a collector.
const MAX_OVERLAP_COUNT: u32 = 4;
/// Ends the alarms about such a device.
pub(super) const REMEDY: &str =
    "to serve several at once, set connect and let the device reply to the port that asked";

#[derive(Clone, Copy, Debug, Default)]
enum State {
    #[default]
    Idle,
    /// `is_mixed` is whether the `count` unanswered requests came from several clients.
    Pending { first_time: Instant, last_time: Instant, count: u32, is_mixed: bool },
    /// Until this time, further answers to the requests of several clients may follow.
    Draining(Instant),
}

/// A datagram may answer the request of any of several clients.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("it may answer any of several clients; {REMEDY}")]
pub(super) struct AmbiguousReply;

#[derive(Default)]
pub(super) struct Requests {
    /// The client of the latest request.
    requester: Option<ClientId>,
    state: State,
    /// Whether the device's latest datagram after a request looked like an answer.
    is_answering: bool,
}

impl Requests {
    /// Returns false if the answer to another client is due.
    pub(super) fn admit_request(&mut self, now: Instant, id: ClientId) -> bool {
        self.state = match self.get_state(now) {
            State::Idle => {
                State::Pending { first_time: now, last_time: now, count: 1, is_mixed: false }
            }
            State::Pending { first_time, count, is_mixed, .. } => {
                let is_mixed = is_mixed || self.requester != Some(id);
                if is_mixed && self.is_answering && now < first_time + EXCLUSIVE_TIMEOUT {
                    return false;
                }
                State::Pending {
                    first_time,
                    last_time: now,
                    count: count.saturating_add(1),
                    is_mixed,
                }
            }
            State::Draining(_) => return false,
        };
        self.requester = Some(id);
        true
    }

    /// Returns the client for which a datagram of the device is, if any has sent a request.
    pub(super) fn record_reply(
        &mut self,
        now: Instant,
    ) -> Result<Option<ClientId>, AmbiguousReply> {
        let state = self.get_state(now);
        if let State::Pending { count, .. } = state {
            self.is_answering = count <= MAX_OVERLAP_COUNT;
        }
        self.state = match state {
            State::Idle | State::Pending { is_mixed: false, .. } => State::Idle,
            State::Pending { .. } if self.is_answering => State::Draining(now + EXCLUSIVE_TIMEOUT),
            State::Pending { first_time, last_time, .. } => {
                State::Pending { first_time, last_time, count: 0, is_mixed: true }
            }
            State::Draining(_) => state,
        };
        matches!(self.state, State::Idle).then_some(self.requester).ok_or(AmbiguousReply)
    }

    /// Returns whether a datagram of the device would be taken for an answer.
    pub(super) fn is_reply_due(&self, now: Instant) -> bool {
        !matches!(self.get_state(now), State::Idle)
    }

    fn get_state(&self, now: Instant) -> State {
        match self.state {
            State::Pending { last_time, .. } if now >= last_time + REPLY_TIMEOUT => State::Idle,
            State::Draining(end) if now >= end => State::Idle,
            state => state,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLIENTS: [ClientId; 2] =
        [ClientId { endpoint: 1, client: 5 }, ClientId { endpoint: 2, client: 5 }];

    #[test]
    fn device_that_answers_serves_one_request_at_a_time() {
        let (mut requests, now, [first, second]) = (Requests::default(), Instant::now(), CLIENTS);
        assert!(requests.admit_request(now, first));
        assert_eq!(requests.record_reply(now), Ok(Some(first)));
        assert!(requests.admit_request(now, second) && !requests.admit_request(now, first));
        assert_eq!(requests.record_reply(now), Ok(Some(second)));
        assert!(requests.admit_request(now, first) && !requests.admit_request(now, second));
        // An answer that outlasts the timeout does not go to the next client.
        assert!(requests.admit_request(now + EXCLUSIVE_TIMEOUT, second));
        assert_eq!(requests.record_reply(now + EXCLUSIVE_TIMEOUT), Err(AmbiguousReply));
    }

    #[test]
    fn overlapping_first_requests_get_no_answer_and_later_ones_their_own() {
        let (mut requests, start, [first, second]) = (Requests::default(), Instant::now(), CLIENTS);
        assert!(requests.admit_request(start, first) && requests.admit_request(start, second));
        for _ in CLIENTS {
            assert_eq!(requests.record_reply(start), Err(AmbiguousReply));
        }
        let now = start + EXCLUSIVE_TIMEOUT;
        assert!(requests.admit_request(now, first) && !requests.admit_request(now, second));
        assert_eq!(requests.record_reply(now), Ok(Some(first)));
    }

    #[test]
    fn collector_that_repeats_its_announcement_gets_every_datagram() {
        let (mut requests, start) = (Requests::default(), Instant::now());
        for index in 0..1_000 {
            let now = start + Duration::from_millis(100) * index;
            if index % 50 == 0 {
                assert!(requests.record_reply(now).ok().flatten().is_none());
            }
            assert!(requests.admit_request(now, CLIENTS[index as usize % 2]));
        }
    }
}
