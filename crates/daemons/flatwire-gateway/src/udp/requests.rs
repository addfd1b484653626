//! The requests to a device that sends all replies to one socket of its gateway, because `connect` is not
//! set or because it replies to a fixed port.
//!
//! Unless its [protocol](super::transactions) shows whom a datagram answers, a reply may have several at any intervals. Such a device
//! therefore serves one client at a time, until [`REPLY_TIMEOUT`] after that client's last request. A device that does not
//! answer gets the datagrams of all clients, and what it sends while several may await a reply goes to none.

use std::time::Instant;

use super::clients::REPLY_TIMEOUT;
use super::envelope::ClientId;
use super::transactions::{TransactionKey, Transactions};

/// A device that sends only after more requests than these does not answer them, like a collector.
const MAX_OVERLAP_COUNT: u32 = 4;
/// Ends the alarms about such a device.
pub(super) const REMEDY: &str =
    "to serve several at once, set connect and let the device reply to the port that asked";

/// A datagram may answer the request of any of several clients.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("it may answer any of several clients; {REMEDY}")]
pub(super) struct AmbiguousReply;

#[derive(Default)]
pub(super) struct Requests {
    /// The client of the latest request.
    requester: Option<ClientId>,
    /// Until this time, the device may answer `requester`.
    end: Option<Instant>,
    /// Until this time, it may also answer another client.
    overlap_end: Option<Instant>,
    /// The requests of `requester`, less the device's datagrams since.
    unanswered_count: u32,
    /// The requests of all clients since the device's latest datagram.
    recent_count: u32,
    /// Whether the device's latest datagram after a request looked like an answer.
    is_answering: bool,
    transactions: Transactions,
}

impl Requests {
    /// Returns false if the device may still answer another client.
    pub(super) fn admit_request(&mut self, now: Instant, id: ClientId, request: &[u8]) -> bool {
        let key = TransactionKey::parse(request, false);
        let is_other = self.requester != Some(id);
        // The requester's own turn ends too while the keys tell the replies of several clients apart.
        let is_shared =
            is_other || self.overlap_end > Some(now) && self.transactions.is_supported();
        if !self.is_reply_due(now) {
            (self.unanswered_count, self.recent_count) = (0, 0);
        } else if is_shared
            && self.is_answering
            && self.recent_count <= MAX_OVERLAP_COUNT
            && !self.transactions.is_distinct(now, id, key)
        {
            return false;
        } else if is_other {
            (self.overlap_end, self.unanswered_count) = (self.end, 0);
        }
        self.transactions.record_request(now, id, key);
        (self.requester, self.end) = (Some(id), Some(now + REPLY_TIMEOUT));
        self.unanswered_count = self.unanswered_count.saturating_add(1);
        self.recent_count = self.recent_count.saturating_add(1);
        true
    }

    /// Returns the client for which a datagram of the device is, if any has sent a request.
    pub(super) fn record_reply(
        &mut self,
        now: Instant,
        reply: &[u8],
    ) -> Result<Option<ClientId>, AmbiguousReply> {
        if self.is_reply_due(now) && self.recent_count > 0 {
            self.is_answering = self.recent_count <= MAX_OVERLAP_COUNT;
        }
        (self.unanswered_count, self.recent_count) = (self.unanswered_count.saturating_sub(1), 0);
        match self.transactions.record_reply(now, TransactionKey::parse(reply, true)) {
            None if self.overlap_end > Some(now) => Err(AmbiguousReply),
            client => Ok(client.or(self.requester)),
        }
    }

    /// Returns whether `reply` has a transaction key that no recorded request has.
    pub(super) fn is_unmatched_reply(&self, reply: &[u8]) -> bool {
        TransactionKey::parse(reply, true).is_some_and(|key| !self.transactions.has_key(key))
    }

    /// Returns whether a datagram of the device would be taken for an answer.
    pub(super) fn is_reply_due(&self, now: Instant) -> bool {
        self.end > Some(now)
    }

    /// Returns whether it would be taken for the continuation of one.
    pub(super) fn is_answered(&self, now: Instant) -> bool {
        self.is_reply_due(now) && self.unanswered_count == 0 && self.overlap_end <= Some(now)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const CLIENTS: [ClientId; 2] =
        [ClientId { endpoint: 1, client: 5 }, ClientId { endpoint: 2, client: 5 }];

    #[test]
    fn device_that_answers_serves_one_client_at_a_time() {
        let (mut requests, start, [first, second]) = (Requests::default(), Instant::now(), CLIENTS);
        assert!(requests.admit_request(start, first, &[]));
        for elapsed_ms in [0, 0, 150, 9_999] {
            let now = start + Duration::from_millis(elapsed_ms);
            assert_eq!(requests.record_reply(now, &[]), Ok(Some(first)));
            assert!(!requests.admit_request(now, second, &[]));
        }
        let now = start + REPLY_TIMEOUT;
        assert!(
            requests.admit_request(now, second, &[]) && requests.admit_request(now, second, &[])
        );
        assert_eq!(
            [(); 2].map(|()| requests.record_reply(now, &[])),
            [Ok(Some(second)), Ok(Some(second))]
        );
    }

    #[test]
    fn no_datagram_of_a_reply_reaches_another_client() {
        let (mut random, start, mut delivered_count) =
            (StdRng::seed_from_u64(1), Instant::now(), 0);
        for _ in 0..200 {
            let (mut requests, mut replies) = (Requests::default(), Vec::new());
            let poll_probability = random.random_range(0.001..0.3);
            let max_delay_ticks = random.random_range(1..100);
            for tick in 0..1_000 {
                let (now, id) =
                    (start + REPLY_TIMEOUT / 100 * tick, CLIENTS[random.random_range(0..2)]);
                if random.random_bool(poll_probability) && requests.admit_request(now, id, &[]) {
                    for _ in 0..random.random_range(0..3) {
                        replies.push((tick + random.random_range(0..max_delay_ticks), id));
                    }
                }
                for (_, addressee) in replies.extract_if(.., |(due_tick, _)| *due_tick == tick) {
                    if let Ok(recipient) = requests.record_reply(now, &[]) {
                        assert_eq!(recipient, Some(addressee));
                        delivered_count += 1;
                    }
                }
            }
        }
        assert!(delivered_count > 5_000, "{delivered_count}");
    }

    fn build_modbus_datagram(transaction_id: u8) -> Vec<u8> {
        vec![0, transaction_id, 0, 0, 0, 3, 1, 3, 0]
    }

    fn build_dnp3_datagram(destination: u8, source: u8) -> Vec<u8> {
        vec![0x05, 0x64, 5, 0xc9, destination, 0, source, 0, 0, 0]
    }

    #[test]
    fn masters_whose_protocol_names_the_request_get_every_reply() {
        for is_dnp3 in [false, true] {
            let (mut requests, start) = (Requests::default(), Instant::now());
            for tick in 0..120u8 {
                let (now, index) = (start + Duration::from_millis(500) * tick.into(), tick % 2);
                // Both Modbus masters use the same identifiers, except for the device's first reply.
                let (request, replies) = match (is_dnp3, build_modbus_datagram(tick.div_ceil(2))) {
                    (true, _) => {
                        (build_dnp3_datagram(9, index), vec![build_dnp3_datagram(index, 9); 2])
                    }
                    (false, datagram) => (datagram.clone(), vec![datagram]),
                };
                let id = CLIENTS[usize::from(index)];
                assert!(requests.admit_request(now, id, &request), "{tick}");
                for reply in replies {
                    assert_eq!(requests.record_reply(now, &reply), Ok(Some(id)));
                }
            }
        }
    }

    #[test]
    fn no_reply_reaches_another_client_whose_keys_collide() {
        let (mut random, start, mut turn_count) = (StdRng::seed_from_u64(1), Instant::now(), 0);
        for _ in 0..300 {
            let (mut requests, mut replies, mut previous) = (Requests::default(), Vec::new(), None);
            let poll_probability = random.random_range(0.001..0.3);
            let max_delay_ticks = random.random_range(1..100);
            let (protocols, key_count) = (random.random_range(0..3)..3, random.random_range(1..20));
            for tick in 0..1_000 {
                let (now, id) =
                    (start + REPLY_TIMEOUT / 100 * tick, CLIENTS[random.random_range(0..2)]);
                let key = random.random_range(0..key_count);
                let (request, reply, max_count) = match random.random_range(protocols.clone()) {
                    0 => (Vec::new(), Vec::new(), 2),
                    1 => (build_dnp3_datagram(9, key), build_dnp3_datagram(key, 9), 2),
                    _ => (build_modbus_datagram(key), build_modbus_datagram(key), 1),
                };
                if random.random_bool(poll_probability) && requests.admit_request(now, id, &request)
                {
                    for _ in 0..random.random_range(0..=max_count) {
                        replies.push((
                            tick + random.random_range(0..max_delay_ticks),
                            id,
                            reply.clone(),
                        ));
                    }
                }
                for (_, addressee, reply) in
                    replies.extract_if(.., |(due_tick, ..)| *due_tick == tick)
                {
                    if let Ok(recipient) = requests.record_reply(now, &reply) {
                        assert_eq!(recipient, Some(addressee));
                        turn_count += u32::from(previous.replace(addressee) != recipient);
                    }
                }
            }
        }
        assert!(turn_count > 2_000, "{turn_count}");
    }

    #[test]
    #[should_panic(expected = "known issue GU1")]
    fn client_that_keeps_polling_excludes_no_other() {
        let (mut requests, start, mut reply_counts) = (Requests::default(), Instant::now(), [0; 2]);
        for tick in 0..1_200 {
            let (now, index) = (start + Duration::from_millis(500) * tick, tick as usize % 2);
            if requests.admit_request(now, CLIENTS[index], &[]) {
                let is_answered = requests.record_reply(now, &[]) == Ok(Some(CLIENTS[index]));
                reply_counts[index] += u32::from(is_answered);
            }
        }
        assert_eq!(reply_counts, [600; 2], "known issue GU1");
    }

    #[test]
    #[should_panic(expected = "known issue GU1")]
    fn reply_after_the_timeout_reaches_no_other_client() {
        let (mut requests, start, [first, second]) = (Requests::default(), Instant::now(), CLIENTS);
        assert!(requests.admit_request(start, first, &[]));
        let now = start + REPLY_TIMEOUT;
        requests.admit_request(now, second, &[]);
        assert_ne!(requests.record_reply(now, &[]), Ok(Some(second)), "known issue GU1");
    }

    #[test]
    fn overlapping_first_requests_get_no_answer_and_later_ones_their_own() {
        let (mut requests, start, [first, second]) = (Requests::default(), Instant::now(), CLIENTS);
        assert!(
            requests.admit_request(start, first, &[]) && requests.admit_request(start, second, &[])
        );
        for _ in CLIENTS {
            assert_eq!(requests.record_reply(start, &[]), Err(AmbiguousReply));
        }
        let now = start + REPLY_TIMEOUT;
        assert!(
            requests.admit_request(now, first, &[]) && !requests.admit_request(now, second, &[])
        );
        assert_eq!(requests.record_reply(now, &[]), Ok(Some(first)));
    }

    #[test]
    fn collector_that_repeats_its_announcement_gets_every_datagram() {
        let (mut requests, start) = (Requests::default(), Instant::now());
        for index in 0..1_000 {
            let now = start + Duration::from_millis(100) * index;
            if index % 50 == 0 {
                assert!(requests.record_reply(now, &[]).ok().flatten().is_none());
            }
            assert!(requests.admit_request(now, CLIENTS[index as usize % 2], &[]));
        }
    }
}
