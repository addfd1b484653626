//! The requests to a device that sends all replies to one socket of its gateway, because `connect` is not
//! set or because it replies to a fixed port.
//!
//! Only the order of the datagrams shows whom it answers. A datagram is therefore passed on only if
//! every unanswered request came from one client. A reply may have several datagrams, or follow an event, so
//! whatever the device sends within [`CONTINUATION_TIMEOUT`] after it goes to the same client.

use std::time::{Duration, Instant};

use super::clients::REPLY_TIMEOUT;
use super::envelope::ClientId;

/// How long a device that answers has for it, before the request of another client is admitted.
const EXCLUSIVE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long after a reply a further datagram may belong to it. The first client misses the events of that time.
const CONTINUATION_TIMEOUT: Duration = Duration::from_millis(100);
/// How long after such a datagram the device is expected to continue other replies too.
const CONTINUATION_MEMORY: Duration = Duration::from_secs(60);
/// A device that sends only after more requests than these does not answer them, like a collector.
const MAX_OVERLAP_COUNT: u32 = 4;
/// Ends the alarms about such a device.
pub(super) const REMEDY: &str =
    "to serve several at once, set connect and let the device reply to the port that asked";

#[derive(Clone, Copy, Debug, Default)]
enum State {
    #[default]
    Idle,
    Pending(Pending),
    /// Each request has had a reply, which may continue until this time.
    Answered(Instant),
    /// Until this time, further answers to the requests of several clients may follow.
    Draining(Instant),
}

/// The requests since the device last had answered all.
#[derive(Clone, Copy, Debug)]
struct Pending {
    first_time: Instant,
    /// No answer is expected from this time on.
    end: Instant,
    /// A client that repeats a request after its timeout may get an answer to each.
    unanswered_count: u32,
    /// Those since the device's latest datagram.
    recent_count: u32,
    /// Whether they came from several clients.
    is_mixed: bool,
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
    /// Until this time, [`State::Answered`] excludes other clients.
    continuation_end: Option<Instant>,
    /// When that state first refused a request, since the requester last changed.
    refusal_time: Option<Instant>,
}

impl Requests {
    /// Returns false if the answer to another client is due.
    pub(super) fn admit_request(&mut self, now: Instant, id: ClientId) -> bool {
        let end = now + REPLY_TIMEOUT;
        self.state = State::Pending(match self.get_state(now) {
            State::Answered(_) if self.defer_request(now, id) => return false,
            State::Idle | State::Answered(_) => Pending {
                first_time: now,
                end,
                unanswered_count: 1,
                recent_count: 1,
                is_mixed: false,
            },
            State::Pending(Pending {
                first_time,
                unanswered_count,
                recent_count,
                is_mixed,
                ..
            }) => {
                let is_mixed = is_mixed || self.requester != Some(id);
                if is_mixed && self.is_answering && now < first_time + EXCLUSIVE_TIMEOUT {
                    return false;
                }
                Pending {
                    first_time,
                    end,
                    unanswered_count: unanswered_count.saturating_add(1),
                    recent_count: recent_count.saturating_add(1),
                    is_mixed,
                }
            }
            State::Draining(_) => return false,
        });
        if self.requester.replace(id) != Some(id) {
            self.refusal_time = None;
        }
        true
    }

    /// Returns whether a request of `id` must wait for the rest of a reply. A client that polls rapidly
    /// excludes the others for no longer than [`EXCLUSIVE_TIMEOUT`].
    fn defer_request(&mut self, now: Instant, id: ClientId) -> bool {
        self.requester != Some(id)
            && self.continuation_end > Some(now)
            && now < *self.refusal_time.get_or_insert(now) + EXCLUSIVE_TIMEOUT
    }

    /// Returns the client for which a datagram of the device is, if any has sent a request.
    pub(super) fn record_reply(
        &mut self,
        now: Instant,
    ) -> Result<Option<ClientId>, AmbiguousReply> {
        let pending = match self.get_state(now) {
            State::Idle => return Ok(self.requester),
            State::Answered(_) => {
                self.continuation_end = Some(now + CONTINUATION_MEMORY);
                return Ok(self.requester);
            }
            State::Draining(_) => return Err(AmbiguousReply),
            State::Pending(pending) => pending,
        };
        self.is_answering = pending.recent_count <= MAX_OVERLAP_COUNT;
        let pending = Pending { recent_count: 0, ..pending };
        self.state = match pending {
            Pending { is_mixed: true, .. } if self.is_answering => {
                State::Draining(now + EXCLUSIVE_TIMEOUT)
            }
            Pending { is_mixed: true, .. } => State::Pending(pending),
            Pending { unanswered_count: 1, .. } => State::Answered(now + CONTINUATION_TIMEOUT),
            Pending { unanswered_count: count, .. } => {
                State::Pending(Pending { unanswered_count: count - 1, ..pending })
            }
        };
        if pending.is_mixed { Err(AmbiguousReply) } else { Ok(self.requester) }
    }

    /// Returns whether a datagram of the device would be taken for an answer.
    pub(super) fn is_reply_due(&self, now: Instant) -> bool {
        !matches!(self.get_state(now), State::Idle)
    }

    /// Returns whether it would be taken for the continuation of one.
    pub(super) fn is_answered(&self, now: Instant) -> bool {
        matches!(self.get_state(now), State::Answered(_))
    }

    fn get_state(&self, now: Instant) -> State {
        match self.state {
            State::Pending(Pending { end, .. }) | State::Answered(end) | State::Draining(end)
                if now >= end =>
            {
                State::Idle
            }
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
    fn client_that_repeats_a_request_gets_both_answers() {
        let (mut requests, now, [first, second]) = (Requests::default(), Instant::now(), CLIENTS);
        assert!(requests.admit_request(now, first) && requests.admit_request(now, first));
        assert_eq!(requests.record_reply(now), Ok(Some(first)));
        assert!(requests.is_reply_due(now) && !requests.admit_request(now, second));
        assert_eq!(requests.record_reply(now), Ok(Some(first)));
        assert!(requests.admit_request(now, second));
    }

    #[test]
    fn device_that_has_continued_a_reply_gets_no_other_request_while_it_may_again() {
        let (mut requests, start, [first, second]) = (Requests::default(), Instant::now(), CLIENTS);
        for (index, [id, other]) in [(0, [first, second]), (1, [second, first])] {
            let now = start + CONTINUATION_TIMEOUT * index;
            assert!(requests.admit_request(now, id));
            assert_eq!(requests.record_reply(now), Ok(Some(id)));
            assert!(index == 0 || !requests.admit_request(now, other));
            assert!(requests.is_reply_due(now));
            assert_eq!(requests.record_reply(now), Ok(Some(id)));
        }
        let now = start + CONTINUATION_TIMEOUT + CONTINUATION_MEMORY;
        assert!(!requests.is_reply_due(now) && requests.admit_request(now, first));
        assert_eq!(requests.record_reply(now), Ok(Some(first)));
        assert!(requests.admit_request(now, second));
    }

    #[test]
    fn rapid_poller_of_a_device_that_continues_replies_excludes_others_for_a_limited_time() {
        let (mut requests, start, [first, second]) = (Requests::default(), Instant::now(), CLIENTS);
        let admission_ms = (0..5_000).step_by(50).find(|&elapsed_ms| {
            let now = start + Duration::from_millis(elapsed_ms);
            assert!(requests.admit_request(now, first));
            assert_eq!(
                [(); 2].map(|()| requests.record_reply(now)),
                [Ok(Some(first)), Ok(Some(first))]
            );
            requests.admit_request(now, second)
        });
        assert_eq!(admission_ms, Some(1_000));
    }

    #[test]
    #[should_panic(expected = "known issue GU1")]
    fn first_continuation_that_follows_another_request_reaches_no_other_client() {
        let (mut requests, now, [first, second]) = (Requests::default(), Instant::now(), CLIENTS);
        assert!(requests.admit_request(now, first));
        assert_eq!(requests.record_reply(now), Ok(Some(first)));
        requests.admit_request(now, second);
        assert_ne!(requests.record_reply(now), Ok(Some(second)), "known issue GU1");
    }

    #[test]
    fn request_that_the_device_ignores_excludes_other_clients_for_a_limited_time() {
        for keeps_polling in [false, true] {
            let (mut requests, start) = (Requests::default(), Instant::now());
            let [first, second] = CLIENTS;
            assert!(requests.admit_request(start, first));
            let answer_ms = (0..5_000).step_by(100).find(|&elapsed_ms| {
                let now = start + Duration::from_millis(elapsed_ms);
                let mut poll_device = |id| {
                    requests.admit_request(now, id) && requests.record_reply(now) == Ok(Some(id))
                };
                if keeps_polling || elapsed_ms == 0 {
                    poll_device(first);
                }
                poll_device(second)
            });
            assert_eq!(answer_ms, Some(2_000));
        }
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
