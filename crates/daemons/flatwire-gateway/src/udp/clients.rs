//! The senders at a `listen` address, and which of them gets each of the peers' datagrams.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use super::envelope::{ClientId, Envelope, PRIMARY_CLIENT, hash_text};

/// Most clients that a service remembers. A new one replaces the one that has been idle longest.
pub(super) const MAX_CLIENT_COUNT: usize = 256;
/// How long after its last request a client may still get a reply.
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
/// How long an unanswered request keeps other clients from a device that has only one socket.
const EXCLUSIVE_TIMEOUT: Duration = Duration::from_secs(1);
/// Consecutive datagrams for one client which show that the device streams to it.
const MIN_STREAM_COUNT: u32 = 10;
/// How long after its first request a client's stream may reach `MIN_STREAM_COUNT`.
const STREAM_START_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Client {
    pub address: SocketAddr,
    /// The address to which it last sent, if `listen` is a wildcard.
    pub local_address: Option<IpAddr>,
    first_request_time: Instant,
    request_time: Instant,
    /// The time of its latest datagram in either direction.
    active_time: Instant,
    /// The datagrams for it since its last request. A request does not reset a count of `MIN_STREAM_COUNT`.
    reply_count: u32,
    /// Whether a datagram for it has failed since its last request.
    is_unreachable: bool,
}

impl Client {
    fn has_stream(&self) -> bool {
        self.reply_count >= MIN_STREAM_COUNT
    }

    /// Returns whether `successor` may get the datagrams that have no header. If it has a stream of
    /// its own, they are not for it.
    fn yields_to(&self, successor: &Self, now: Instant) -> bool {
        let is_answered = now >= self.request_time + REPLY_TIMEOUT;
        if successor.has_stream() {
            false
        } else if successor.address.ip() == self.address.ip() {
            is_answered && now >= successor.first_request_time + STREAM_START_TIMEOUT
                || self.is_unreachable
        } else {
            is_answered && self.is_unreachable
        }
    }
}

/// The peer's client that has last sent to a device which is itself a sender at `listen`.
#[derive(Clone, Copy, Debug)]
struct Requester {
    id: ClientId,
    /// `None` once the device has answered.
    request_time: Option<Instant>,
}

#[derive(Default)]
pub(super) struct ClientTable {
    clients: BTreeMap<u32, Client>,
    requester: Option<Requester>,
}

impl ClientTable {
    /// Returns the envelope of a datagram from `address`.
    pub(super) fn record_datagram(
        &mut self,
        now: Instant,
        address: SocketAddr,
        local_address: Option<IpAddr>,
    ) -> Envelope {
        let mut client = Client {
            address,
            local_address,
            first_request_time: now,
            request_time: now,
            active_time: now,
            reply_count: 0,
            is_unreachable: false,
        };
        let key = self.select_key(now, &client);
        if let Some(known) = self.clients.get(&key).filter(|known| known.address == address) {
            client.first_request_time = known.first_request_time;
            client.reply_count = if known.has_stream() { known.reply_count } else { 0 };
        }
        if self.clients.len() >= MAX_CLIENT_COUNT && !self.clients.contains_key(&key) {
            let oldest = self.clients.range(1..).min_by_key(|(_, client)| client.active_time);
            oldest.map(|(key, _)| *key).and_then(|key| self.clients.remove(&key));
        }
        self.clients.insert(key, client);
        let requester = self.requester.as_mut().map(|requester| {
            requester.request_time = None;
            requester.id
        });
        match requester.filter(|id| id.client != PRIMARY_CLIENT) {
            Some(id) => Envelope::Reply(id),
            None if key == PRIMARY_CLIENT => Envelope::Plain,
            None => Envelope::Request(key),
        }
    }

    fn select_key(&self, now: Instant, client: &Client) -> u32 {
        let Some(primary) = self.clients.get(&PRIMARY_CLIENT) else { return PRIMARY_CLIENT };
        if primary.address == client.address {
            return PRIMARY_CLIENT;
        }
        let key = hash_text(&client.address.to_string());
        let is_free = primary.yields_to(client, now) || now >= primary.active_time + REPLY_TIMEOUT;
        if is_free && !self.clients.contains_key(&key) { PRIMARY_CLIENT } else { key }
    }

    /// Makes the next sender the primary client.
    pub(super) fn clear(&mut self) {
        self.clients.clear();
    }

    /// Returns false if the reply to another of the peers' clients is due, and could go to this one.
    pub(super) fn admit_requester(&mut self, now: Instant, id: ClientId) -> bool {
        let is_busy = self.requester.is_some_and(|other| {
            other.id.client != id.client
                && other.request_time.is_some_and(|time| now < time + EXCLUSIVE_TIMEOUT)
        });
        if !is_busy {
            self.requester = Some(Requester { id, request_time: Some(now) });
        }
        !is_busy
    }

    /// Returns the recipient of a datagram for `key`.
    pub(super) fn select_recipient(&mut self, now: Instant, key: u32) -> Option<Client> {
        if key == PRIMARY_CLIENT {
            let primary = self.clients.get(&key)?;
            let successors = self.clients.values().filter(|other| {
                other.request_time > primary.request_time && primary.yields_to(other, now)
            });
            if let Some(&successor) = successors.max_by_key(|other| other.request_time) {
                self.clients.insert(key, successor);
            }
        }
        let client = self.clients.get_mut(&key)?;
        client.active_time = now;
        client.reply_count = client.reply_count.saturating_add(1);
        Some(*client)
    }

    pub(super) fn record_failure(&mut self, address: SocketAddr) {
        for client in self.clients.values_mut().filter(|client| client.address == address) {
            client.is_unreachable = true;
        }
    }

    pub(super) fn get_primary(&self) -> Option<&Client> {
        self.clients.get(&PRIMARY_CLIENT)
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

    fn find_address(table: &mut ClientTable, now: Instant, key: u32) -> Option<SocketAddr> {
        table.select_recipient(now, key).map(|client| client.address)
    }

    #[test]
    fn stream_stays_with_its_client_beside_any_number_of_others() {
        let (mut table, start, first) =
            (ClientTable::default(), Instant::now(), build_address(1, 1));
        assert_eq!(table.record_datagram(start, first, None), Envelope::Plain);
        for port in 1..1_000 {
            let (now, other) = (start + Duration::from_secs(port.into()), build_address(2, port));
            let Envelope::Request(key) = table.record_datagram(now, other, None) else { panic!() };
            assert_eq!(find_address(&mut table, now, key), Some(other));
            assert_eq!(find_address(&mut table, now, PRIMARY_CLIENT), Some(first));
        }
        assert_eq!(table.clients.len(), MAX_CLIENT_COUNT);
    }

    #[test]
    fn two_streams_to_one_host_stay_with_their_clients() {
        for delay_ms in [100, 20_000] {
            let (mut table, start) = (ClientTable::default(), Instant::now());
            let (first, second, mut second_key) = (build_address(1, 1), build_address(1, 2), None);
            table.record_datagram(start, first, None);
            for time_ms in (0..60_000).step_by(100) {
                let now = start + Duration::from_millis(time_ms);
                // The second client's request at 40 s stops its stream.
                if [delay_ms, 40_000].contains(&time_ms) {
                    let Envelope::Request(key) = table.record_datagram(now, second, None) else {
                        panic!("the second client became the primary one at {time_ms} ms")
                    };
                    second_key = (time_ms == delay_ms).then_some(key);
                }
                assert_eq!(find_address(&mut table, now, PRIMARY_CLIENT), Some(first), "{time_ms}");
                if let Some(key) = second_key {
                    assert_eq!(find_address(&mut table, now, key), Some(second));
                }
            }
        }
    }

    #[test]
    fn polling_successor_replaces_a_client_that_reports_no_failure() {
        let (mut table, start) = (ClientTable::default(), Instant::now());
        let (old, new) = (build_address(1, 1), build_address(1, 2));
        table.record_datagram(start, old, None);
        for time_s in 1..20 {
            let now = start + Duration::from_secs(time_s);
            if let Envelope::Request(key) = table.record_datagram(now, new, None) {
                assert_eq!(find_address(&mut table, now, key), Some(new));
            }
            let expected = if time_s < 10 { old } else { new };
            assert_eq!(find_address(&mut table, now, PRIMARY_CLIENT), Some(expected));
        }
    }

    #[test]
    fn successor_gets_unsolicited_datagrams_once_no_reply_is_due() {
        for (host, has_failed, delay_s, is_replaced) in [
            (1, false, 1, false),
            (1, true, 1, true),
            (1, false, 10, true),
            (2, true, 1, false),
            (2, false, 10, false),
            (2, true, 10, true),
        ] {
            let (mut table, start) = (ClientTable::default(), Instant::now());
            let (old, new) = (build_address(1, 1), build_address(host, 2));
            table.record_datagram(start, old, None);
            table.record_datagram(start + Duration::from_millis(1), new, None);
            if has_failed {
                table.record_failure(old);
            }
            let now = start + Duration::from_secs(delay_s);
            let expected = if is_replaced { new } else { old };
            assert_eq!(find_address(&mut table, now, PRIMARY_CLIENT), Some(expected));
        }
    }

    #[test]
    fn device_without_connect_serves_one_request_at_a_time() {
        let (mut table, now, device) =
            (ClientTable::default(), Instant::now(), build_address(1, 1));
        let [first, second] = [PRIMARY_CLIENT, 5].map(|client| ClientId { endpoint: 1, client });
        assert!(table.admit_requester(now, first) && !table.admit_requester(now, second));
        assert_eq!(table.record_datagram(now, device, None), Envelope::Plain);
        assert!(table.admit_requester(now, second) && !table.admit_requester(now, first));
        assert_eq!(table.record_datagram(now, device, None), Envelope::Reply(second));
    }
}
