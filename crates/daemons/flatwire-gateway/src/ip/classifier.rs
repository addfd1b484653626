//! Tells sparse connections, which get the booked share, from busy ones, which get the idle padding.
//!
//! A connection that used both at once would have its packets reordered, and TCP would take that for loss.

use std::collections::HashMap;
use std::net::IpAddr;

use etherparse::{IpNumber, LaxIpSlice};
use flatwire_model::NS_PER_S;

/// Most connections that are remembered. Each packet of a further one counts as sparse.
const MAX_CONNECTION_COUNT: usize = 65_536;
/// How long a busy connection must be slow to be sparse again. By then its packets have left every queue.
const HOLD_NS: u64 = NS_PER_S;

/// The fields of a packet that identify its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Connection {
    /// The source and the destination.
    pub addresses: [IpAddr; 2],
    /// `None` for a fragment, since only the first has the later headers.
    protocol: Option<IpNumber>,
    ports: Option<[u8; 4]>,
}

impl Connection {
    /// Returns `None` if `packet` has no valid IP header, or is truncated.
    pub(super) fn parse(packet: &[u8]) -> Option<Self> {
        // An extension header need not be valid, since a later fragment has data in its place.
        let (packet, _) = LaxIpSlice::from_slice(packet).ok()?;
        let payload = Some(packet.payload()).filter(|payload| !payload.incomplete)?;
        let protocol = (!payload.fragmented).then_some(payload.ip_number);
        let has_ports = matches!(protocol, Some(IpNumber::TCP | IpNumber::UDP));
        Some(Self {
            addresses: [packet.source_addr(), packet.destination_addr()],
            protocol,
            ports: payload.payload.first_chunk().copied().filter(|_| has_ports),
        })
    }
}

pub(super) struct Classifier {
    /// For each connection, the time at which its token bucket is full.
    full_times_ns: HashMap<Connection, u64>,
    interval_ns: u64,
    burst_ns: u64,
}

impl Classifier {
    /// A sparse connection stays within half of the booked burst and rate.
    pub(super) fn new(burst_messages: u32, interval_ns: u64) -> Self {
        Self {
            full_times_ns: HashMap::new(),
            interval_ns: interval_ns.saturating_mul(2),
            burst_ns: interval_ns.saturating_mul(burst_messages.max(2).into()),
        }
    }

    /// Counts a packet of `connection`, and returns whether that is sparse.
    pub(super) fn record_packet(&mut self, now_ns: u64, connection: Connection) -> bool {
        if self.full_times_ns.len() == MAX_CONNECTION_COUNT
            && !self.full_times_ns.contains_key(&connection)
        {
            return true;
        }
        let full_ns = self.full_times_ns.entry(connection).or_default();
        let refill_ns = full_ns.saturating_sub(now_ns).saturating_add(self.interval_ns);
        let is_sparse = refill_ns <= self.burst_ns;
        *full_ns = now_ns.saturating_add(refill_ns.min(self.burst_ns.saturating_add(HOLD_NS)));
        is_sparse
    }

    /// Forgets the connections whose bucket is full.
    pub(super) fn remove_idle_connections(&mut self, now_ns: u64) {
        self.full_times_ns.retain(|_, full_ns| *full_ns > now_ns);
    }
}

#[cfg(test)]
mod tests {
    use etherparse::PacketBuilder;
    use flatwire_model::NS_PER_MS;

    use super::*;

    #[test]
    fn connection_is_busy_from_the_end_of_its_burst_until_it_has_paused() {
        let mut packet = Vec::new();
        PacketBuilder::ipv4([192, 0, 2, 1], [198, 51, 100, 1], 64)
            .udp(1, 2)
            .write(&mut packet, b"")
            .unwrap();
        let (connection, mut classifier) =
            (Connection::parse(&packet).unwrap(), Classifier::new(8, 100 * NS_PER_MS));
        let mut count_sparse = |times_ms: &mut dyn Iterator<Item = u64>| {
            times_ms
                .filter(|time_ms| classifier.record_packet(time_ms * NS_PER_MS, connection))
                .count()
        };
        assert_eq!(count_sparse(&mut (0..10_000).step_by(200)), 50);
        assert_eq!(count_sparse(&mut (11_000..20_000)), 4);
        assert_eq!(count_sparse(&mut [20_900].into_iter()), 0);
        assert_eq!(count_sparse(&mut [22_000].into_iter()), 1);
        assert!((0..packet.len()).all(|length| Connection::parse(&packet[..length]).is_none()));
    }

    fn build_udp_packet(source_port: u16) -> Vec<u8> {
        let mut packet = Vec::new();
        let builder = PacketBuilder::ipv4([192, 0, 2, 1], [198, 51, 100, 1], 64);
        builder.udp(source_port, 2).write(&mut packet, b"").unwrap();
        packet
    }

    #[test]
    fn busy_connections_make_no_other_one_busy() {
        let mut classifier = Classifier::new(8, 100 * NS_PER_MS);
        let mut record_packet =
            |port| classifier.record_packet(0, Connection::parse(&build_udp_packet(port)).unwrap());
        assert_eq!((0..10_000).filter(|index| record_packet(index % 1_000)).count(), 4_000);
        assert!((1_000..2_000).all(record_packet));
        classifier.remove_idle_connections(NS_PER_S);
        assert_eq!(classifier.full_times_ns.len(), 1_000);
    }

    #[test]
    fn later_fragment_is_parsed_whatever_its_data() {
        for protocol in [51, 60] {
            let ipv4 =
                [0x45, 0, 0, 28, 0, 1, 0, 175, 64, protocol, 0, 0, 192, 0, 2, 1, 10, 0, 0, 1];
            let ipv6 =
                [&[0x60, 0, 0, 0, 0, 16, 44, 64][..], &[1; 32], &[protocol, 0, 5, 120, 0, 0, 0, 1]];
            for header in [ipv4.to_vec(), ipv6.concat()] {
                let [first, second] = [b'Z', 0]
                    .map(|byte| Connection::parse(&[&header[..], &[byte; 8]].concat()).unwrap());
                assert_eq!(first, second);
            }
        }
    }
}
