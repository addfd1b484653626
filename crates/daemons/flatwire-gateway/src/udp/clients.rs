//! The senders at a `listen` address, and which of them gets each of the peers' datagrams.
//!
//! A datagram that names a client goes to that client or to none. The first client gets those that name
//! none, and the unsolicited ones for an earlier first client on its host whose port is closed.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};

use super::envelope::{ClientId, Destination, Envelope};
use super::requests::{REMEDY, Requests};
use crate::message::hash_text;

/// Most clients that a service remembers. A new one replaces the one whose [`Activity`] expires first.
pub(super) const MAX_CLIENT_COUNT: usize = 256;
/// How long after its last request a client may still get a reply.
pub(super) const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
/// Consecutive datagrams for one client which show that the device streams to it.
const MIN_STREAM_COUNT: u32 = 10;
/// A client that sends no longer than this after its first request may have ended.
const MIN_SENDING_DURATION: Duration = Duration::from_secs(2);
/// A datagram that follows the client's latest request by this much was not asked for.
const MIN_REPORT_DELAY: Duration = Duration::from_secs(1);
/// For how long a client that gets such datagrams, or is the first, outlasts those that only poll.
pub(super) const SUBSCRIPTION_DURATION: Duration = Duration::from_secs(3_600);

/// How likely a device is to send to a client again. The gateways at both ends keep the same clients by it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Activity {
    request_time: Instant,
    /// The time of the latest datagram in either direction.
    time: Instant,
    is_first: bool,
    has_reports: bool,
}

impl Activity {
    pub(super) fn new(now: Instant) -> Self {
        Self { request_time: now, time: now, is_first: false, has_reports: false }
    }

    pub(super) fn record_request(&mut self, now: Instant, is_first: bool) {
        (self.request_time, self.time, self.is_first) = (now, now, is_first);
    }

    pub(super) fn record_reply(&mut self, now: Instant) {
        self.time = now;
        self.has_reports |= now >= self.request_time + MIN_REPORT_DELAY;
    }

    pub(super) fn compute_expiry(&self) -> Instant {
        if self.is_first || self.has_reports {
            self.time + SUBSCRIPTION_DURATION
        } else {
            self.time
        }
    }

    pub(super) fn is_subscribed(&self, now: Instant) -> bool {
        self.has_reports && now < self.compute_expiry()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Client {
    pub address: SocketAddr,
    /// The address to which it last sent, if `listen` is a wildcard.
    pub local_address: Option<IpAddr>,
    first_request_time: Instant,
    activity: Activity,
    /// The datagrams for it since its last request. A request does not reset a count of `MIN_STREAM_COUNT`.
    reply_count: u32,
    /// Its requests, less the datagrams for it since.
    unanswered_count: u32,
    /// Whether it was the first client until its port closed, and another on its host succeeded it.
    is_superseded: bool,
    /// Whether any datagram has been for it.
    is_answered: bool,
    /// Whether a datagram for it has failed since its last request.
    is_unreachable: bool,
}

impl Client {
    fn has_stream(&self) -> bool {
        self.reply_count >= MIN_STREAM_COUNT
    }

    /// Returns whether `successor` becomes the first client. Behind a firewall that sends no ICMP error,
    /// a restarted program shows itself only by sending from the same host, while its old port is silent.
    fn yields_to(&self, successor: &Self, now: Instant) -> bool {
        let is_silent = now >= self.activity.request_time + REPLY_TIMEOUT;
        if successor.has_stream() {
            false
        } else if successor.address.ip() == self.address.ip() {
            let keeps_sending = successor.activity.request_time
                >= successor.first_request_time + MIN_SENDING_DURATION;
            self.is_unreachable
                || is_silent && keeps_sending && !(self.has_stream() && successor.is_answered)
        } else {
            is_silent && self.is_unreachable
        }
    }
}

#[derive(Default)]
pub(super) struct ClientTable {
    /// By the hash of the address.
    clients: BTreeMap<u32, Client>,
    first_key: Option<u32>,
    /// Those of the peers' clients to the first client, which may be a device.
    requests: Requests,
}

impl ClientTable {
    /// Returns the envelope of a datagram from `address`.
    pub(super) fn record_datagram(
        &mut self,
        now: Instant,
        address: SocketAddr,
        local_address: Option<IpAddr>,
        datagram: &[u8],
    ) -> anyhow::Result<Envelope> {
        let mut client = Client {
            address,
            local_address,
            first_request_time: now,
            activity: Activity::new(now),
            reply_count: 0,
            unanswered_count: 1,
            is_superseded: false,
            is_answered: false,
            is_unreachable: false,
        };
        let key = hash_text(&address.to_string());
        if let Some(known) = self.clients.get(&key) {
            ensure!(known.address == address, "its address has the same hash as {}", known.address);
            (client.first_request_time, client.is_answered) =
                (known.first_request_time, known.is_answered);
            client.activity.has_reports = known.activity.has_reports;
            client.unanswered_count = known.unanswered_count.saturating_add(1);
            client.reply_count = if known.has_stream() { known.reply_count } else { 0 };
        } else {
            let is_replaced = |first: &Client| {
                first.yields_to(&client, now) || now >= first.activity.time + REPLY_TIMEOUT
            };
            if self.get_first().is_none_or(is_replaced) {
                self.set_first(key, address);
            }
            self.remove_idle_client();
        }
        let is_first = self.first_key == Some(key);
        client.activity.record_request(now, is_first);
        self.clients.insert(key, client);
        let requester = if is_first { self.requests.record_reply(now, datagram)? } else { None };
        let destination = requester.map_or(Destination::AllPeers { is_first }, Destination::Client);
        Ok(Envelope { source: key, destination })
    }

    pub(super) fn get_requests(&self) -> &Requests {
        &self.requests
    }

    fn remove_idle_client(&mut self) {
        if self.clients.len() >= MAX_CLIENT_COUNT {
            let others = self.clients.iter().filter(|(key, _)| Some(**key) != self.first_key);
            let oldest = others.min_by_key(|(_, client)| client.activity.compute_expiry());
            oldest.map(|(key, _)| *key).and_then(|key| self.clients.remove(&key));
        }
    }

    fn set_first(&mut self, key: u32, address: SocketAddr) {
        if let Some(previous) = self.first_key.and_then(|key| self.clients.get_mut(&key)) {
            previous.is_superseded =
                previous.is_unreachable && previous.address.ip() == address.ip();
        }
        (self.first_key, self.requests) = (Some(key), Requests::default());
    }

    /// Returns the client with `key`, or the first one without it. `request` is the datagram
    /// and its source, if that may expect an answer.
    pub(super) fn select_recipient(
        &mut self,
        now: Instant,
        key: Option<u32>,
        request: Option<(ClientId, &[u8])>,
    ) -> anyhow::Result<Client> {
        if let Some(first) = self
            .get_first()
            .filter(|first| key.is_none() || key == self.first_key && first.is_unreachable)
        {
            let successors = self.clients.iter().filter(|(_, other)| {
                other.activity.request_time > first.activity.request_time
                    && first.yields_to(other, now)
            });
            if let Some((&key, &Client { address, .. })) =
                successors.max_by_key(|(_, other)| other.activity.request_time)
            {
                self.set_first(key, address);
            }
        }
        let first_ip = self.get_first().map(|first| first.address.ip());
        let is_unsolicited = |client: &Client| {
            client.is_superseded
                && Some(client.address.ip()) == first_ip
                && (client.unanswered_count == 0
                    || now >= client.activity.request_time + REPLY_TIMEOUT)
        };
        let key = key.filter(|key| !self.clients.get(key).is_some_and(is_unsolicited));
        let key = (key.or(self.first_key))
            .context("its device has sent no datagram yet, and connect is not set")?;
        let client = self.clients.get_mut(&key);
        let client =
            client.context("its client has sent no datagram since this gateway started")?;
        ensure!(
            self.first_key != Some(key)
                || request
                    .is_none_or(|(id, datagram)| self.requests.admit_request(now, id, datagram)),
            "the device may still answer another client; {REMEDY}"
        );
        client.activity.record_reply(now);
        client.is_answered = true;
        client.unanswered_count = client.unanswered_count.saturating_sub(1);
        client.reply_count = client.reply_count.saturating_add(1);
        Ok(*client)
    }

    /// Returns whether a client other than `recipient`, or else than the first, may still get a reply.
    pub(super) fn has_other_requester(&self, now: Instant, recipient: Option<u32>) -> bool {
        self.clients.iter().any(|(&key, client)| {
            Some(key) != recipient.or(self.first_key)
                && client.unanswered_count > 0
                && now < client.activity.request_time + REPLY_TIMEOUT
        })
    }

    pub(super) fn record_failure(&mut self, address: SocketAddr) {
        for client in self.clients.values_mut().filter(|client| client.address == address) {
            client.is_unreachable = true;
        }
    }

    pub(super) fn get_first(&self) -> Option<&Client> {
        self.clients.get(&self.first_key?)
    }

    pub(super) fn iter_reachable_keys(&self) -> impl Iterator<Item = u32> {
        self.clients.iter().filter(|(_, client)| !client.is_unreachable).map(|(key, _)| *key)
    }

    pub(super) fn has_several_clients(&self) -> bool {
        self.clients.len() > 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_address(host: u8, port: u16) -> SocketAddr {
        ([192, 0, 2, host], port).into()
    }

    fn record_request(table: &mut ClientTable, now: Instant, address: SocketAddr) -> Option<u32> {
        Some(table.record_datagram(now, address, None, &[]).unwrap().source)
    }

    fn find_address(table: &mut ClientTable, now: Instant, key: Option<u32>) -> Option<SocketAddr> {
        table.select_recipient(now, key, None).ok().map(|client| client.address)
    }

    #[test]
    fn reply_reaches_no_other_client_after_a_restart() {
        let (now, first, second) = (Instant::now(), build_address(1, 1), build_address(1, 2));
        let key = record_request(&mut ClientTable::default(), now, first);
        let mut table = ClientTable::default();
        record_request(&mut table, now, second);
        assert_eq!(find_address(&mut table, now, key), None);
        record_request(&mut table, now, first);
        assert_eq!(find_address(&mut table, now, key), Some(first));
    }

    #[test]
    fn restarted_client_gets_the_events_of_its_old_port_but_not_the_replies() {
        let (mut table, now) = (ClientTable::default(), Instant::now());
        let (old, new) = (build_address(1, 1), build_address(1, 2));
        let [key, _] = [old; 2].map(|address| record_request(&mut table, now, address));
        record_request(&mut table, now + Duration::from_millis(1), new);
        for expected in [old, old, new] {
            assert_eq!(find_address(&mut table, now, key), Some(expected));
            table.record_failure(old);
        }
    }

    #[test]
    fn stream_stays_with_its_client_beside_any_number_of_others() {
        let (mut table, start, first) =
            (ClientTable::default(), Instant::now(), build_address(1, 1));
        record_request(&mut table, start, first);
        for port in 1..1_000 {
            let (now, other) = (start + Duration::from_secs(port.into()), build_address(2, port));
            let key = record_request(&mut table, now, other);
            assert_eq!(find_address(&mut table, now, key), Some(other));
            assert_eq!(find_address(&mut table, now, None), Some(first));
        }
        assert_eq!(table.clients.len(), MAX_CLIENT_COUNT);
    }

    #[test]
    fn subscriber_with_rare_reports_outlasts_clients_that_poll_once() {
        let (mut table, start) = (ClientTable::default(), Instant::now());
        let [_, key] = [1, 2].map(|port| record_request(&mut table, start, build_address(1, port)));
        for port in 0..2_000 {
            let now = start + MIN_REPORT_DELAY + Duration::from_millis(port.into());
            if port % 500 == 0 {
                assert_eq!(find_address(&mut table, now, key), Some(build_address(1, 2)));
            }
            record_request(&mut table, now, build_address(2, port));
        }
    }

    #[test]
    fn stream_stays_with_its_client_beside_another_on_its_host() {
        // The other client sends once, polls, or starts a stream and stops it after 40 s.
        for (request_interval_ms, reply_interval_ms) in [(60_000, 0), (1_000, 1_000), (40_000, 100)]
        {
            for delay_ms in [100, 20_000] {
                let (mut table, start) = (ClientTable::default(), Instant::now());
                let (first, second, mut key) = (build_address(1, 1), build_address(1, 2), None);
                record_request(&mut table, start, first);
                for time_ms in (0..60_000u64).step_by(100) {
                    let now = start + Duration::from_millis(time_ms);
                    let is_due = |interval_ms| {
                        time_ms >= delay_ms
                            && (time_ms - delay_ms).checked_rem(interval_ms) == Some(0)
                    };
                    if is_due(request_interval_ms) {
                        key = record_request(&mut table, now, second);
                    }
                    assert_eq!(find_address(&mut table, now, None), Some(first), "{time_ms}");
                    if is_due(reply_interval_ms) {
                        assert_eq!(find_address(&mut table, now, key), Some(second));
                    }
                }
            }
        }
    }

    #[test]
    fn successor_that_keeps_sending_replaces_a_client_that_reports_no_failure() {
        // A restarted master gets replies, and a restarted concentrator repeats its command.
        for (is_answered, datagram_count) in [(true, 1), (false, 50)] {
            let (mut table, start) = (ClientTable::default(), Instant::now());
            let (old, new) = (build_address(1, 1), build_address(1, 2));
            record_request(&mut table, start, old);
            for time_s in 1..20 {
                let now = start + Duration::from_secs(time_s);
                let key = record_request(&mut table, now, new);
                if is_answered {
                    assert_eq!(find_address(&mut table, now, key), Some(new));
                }
                let expected = if time_s < 10 { old } else { new };
                for _ in 0..datagram_count {
                    assert_eq!(find_address(&mut table, now, None), Some(expected));
                }
            }
        }
    }

    #[test]
    fn successor_gets_unsolicited_datagrams_once_no_reply_is_due() {
        for (host, has_failed, delay_s, is_replaced) in [
            (1, false, 1, false),
            (1, true, 1, true),
            (1, false, 10, false),
            (2, true, 1, false),
            (2, false, 10, false),
            (2, true, 10, true),
        ] {
            let (mut table, start) = (ClientTable::default(), Instant::now());
            let (old, new) = (build_address(1, 1), build_address(host, 2));
            record_request(&mut table, start, old);
            record_request(&mut table, start + Duration::from_millis(1), new);
            if has_failed {
                table.record_failure(old);
            }
            let now = start + Duration::from_secs(delay_s);
            let expected = if is_replaced { new } else { old };
            assert_eq!(find_address(&mut table, now, None), Some(expected));
        }
    }
}
