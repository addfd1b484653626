//! The requests whose protocol shows which datagrams answer them: Modbus with its MBAP header, and DNP3.

use std::time::{Duration, Instant};

use super::clients::REPLY_TIMEOUT;
use super::envelope::ClientId;

/// How long an unanswered Modbus request excludes those of other clients. After a restart, a gateway without
/// `connect` cannot tell a Modbus reply from a request, so the earlier requests should be of one client.
const TURN_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_TRANSACTION_COUNT: usize = 1_024;
const MODBUS_EXCEPTION_BIT: u8 = 0x80;
/// The DIR bit of the link layer's control byte.
const DNP3_MASTER_BIT: u8 = 0x80;

/// Returns whether `datagram` is a DNP3 frame of an outstation.
pub(super) fn is_outstation_frame(datagram: &[u8]) -> bool {
    matches!(*datagram, [0x05, 0x64, _, control, ..] if control & DNP3_MASTER_BIT == 0)
}

/// What a request and its reply have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum TransactionKey {
    /// A request has one reply.
    Modbus { transaction_id: [u8; 2], unit_id: u8, function_code: u8 },
    /// The link address of the master, for which the device may send any number of datagrams.
    Dnp3([u8; 2]),
}

impl TransactionKey {
    pub(super) fn parse(datagram: &[u8], is_reply: bool) -> Option<Self> {
        match *datagram {
            [high, low, 0, 0, 0, length, unit_id, code, ..]
                if usize::from(length) + 6 == datagram.len() =>
            {
                let function_code = code & !MODBUS_EXCEPTION_BIT;
                Some(Self::Modbus { transaction_id: [high, low], unit_id, function_code })
            }
            [
                0x05,
                0x64,
                5..=u8::MAX,
                _,
                destination_low,
                destination_high,
                source_low,
                source_high,
                _,
                _,
                ..,
            ] => Some(Self::Dnp3(match is_reply {
                true => [destination_low, destination_high],
                false => [source_low, source_high],
            })),
            _ => None,
        }
    }
}

struct Transaction {
    key: TransactionKey,
    client: ClientId,
    time: Instant,
    /// Whether one reply ends it. Otherwise it only reserves `key` for `client`.
    is_pending: bool,
}

#[derive(Default)]
pub(super) struct Transactions {
    /// The oldest first.
    entries: Vec<Transaction>,
    /// Until this time, the device may answer a request that `entries` lacks.
    unlisted_end: Option<Instant>,
    /// Whether the device has ever answered with the key of a request.
    is_supported: bool,
}

impl Transactions {
    pub(super) fn is_supported(&self) -> bool {
        self.is_supported
    }

    pub(super) fn has_key(&self, key: TransactionKey) -> bool {
        self.entries.iter().any(|entry| entry.key == key)
    }

    /// Returns false if some request that may still be answered is not listed.
    fn remove_expired(&mut self, now: Instant) -> bool {
        self.entries.retain(|entry| now < entry.time + REPLY_TIMEOUT);
        self.unlisted_end <= Some(now)
    }

    /// Returns whether the replies to a request of `client` can be told from those to all others.
    pub(super) fn is_distinct(
        &mut self,
        now: Instant,
        client: ClientId,
        key: Option<TransactionKey>,
    ) -> bool {
        let is_conflict = |entry: &Transaction| {
            entry.client != client
                && (Some(entry.key) == key || entry.is_pending && now < entry.time + TURN_TIMEOUT)
        };
        self.remove_expired(now)
            && self.is_supported
            && key.is_some()
            && !self.entries.iter().any(is_conflict)
    }

    pub(super) fn record_request(
        &mut self,
        now: Instant,
        client: ClientId,
        key: Option<TransactionKey>,
    ) {
        self.remove_expired(now);
        let is_pending = matches!(key, Some(TransactionKey::Modbus { .. }));
        self.entries.retain(|entry| is_pending || (entry.client, Some(entry.key)) != (client, key));
        match key.filter(|_| self.entries.len() < MAX_TRANSACTION_COUNT) {
            Some(key) => self.entries.push(Transaction { key, client, time: now, is_pending }),
            None => self.unlisted_end = Some(now + REPLY_TIMEOUT),
        }
    }

    /// Returns the only client that a reply with `key` can be for, if there is one.
    pub(super) fn record_reply(
        &mut self,
        now: Instant,
        key: Option<TransactionKey>,
    ) -> Option<ClientId> {
        let key = key.filter(|_| self.remove_expired(now))?;
        let mut clients =
            self.entries.iter().filter(|entry| entry.key == key).map(|entry| entry.client);
        let client = clients.next().filter(|first| clients.all(|other| other == *first))?;
        let was_supported = std::mem::replace(&mut self.is_supported, true);
        match self.entries.iter().position(|entry| entry.key == key && entry.is_pending) {
            Some(index) if was_supported => drop(self.entries.remove(index)),
            // The first reply may be to a request from before a restart.
            Some(index) => self.entries[index].is_pending = false,
            None => {}
        }
        Some(client)
    }
}
