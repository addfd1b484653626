//! Tells sparse connections, which get the booked share, from busy ones, which get the idle padding.
//!
//! A connection that used both at once would have its packets reordered, and TCP would take that for loss.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;

use etherparse::{IpNumber, IpSlice};
use flatwire_model::NS_PER_S;

/// Connections whose hashes share an entry count as one.
const ENTRY_COUNT: usize = 1_024;
/// How long a busy connection must be slow to be sparse again. By then its packets have left every queue.
const HOLD_NS: u64 = NS_PER_S;

/// The fields of a packet that identify its connection.
#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct Connection {
    /// The source and the destination.
    pub addresses: [IpAddr; 2],
    ports: Option<[u8; 4]>,
}

impl Connection {
    /// Returns `None` if `packet` has no valid IP header.
    pub(super) fn parse(packet: &[u8]) -> Option<Self> {
        let packet = IpSlice::from_slice(packet).ok()?;
        let payload = packet.payload();
        let has_ports =
            !payload.fragmented && matches!(payload.ip_number, IpNumber::TCP | IpNumber::UDP);
        Some(Self {
            addresses: [packet.source_addr(), packet.destination_addr()],
            ports: payload.payload.first_chunk().copied().filter(|_| has_ports),
        })
    }
}

pub(super) struct Classifier {
    hasher: RandomState,
    /// For each entry, the time at which its token bucket is full.
    full_times_ns: Vec<u64>,
    interval_ns: u64,
    burst_ns: u64,
}

impl Classifier {
    /// A sparse connection stays within half of the booked burst and rate.
    pub(super) fn new(burst_messages: u32, interval_ns: u64) -> Self {
        Self {
            hasher: RandomState::new(),
            full_times_ns: vec![0; ENTRY_COUNT],
            interval_ns: interval_ns.saturating_mul(2),
            burst_ns: interval_ns.saturating_mul(burst_messages.max(2).into()),
        }
    }

    /// Counts a packet of `connection`, and returns whether that is sparse.
    pub(super) fn record_packet(&mut self, now_ns: u64, connection: Connection) -> bool {
        let full_ns =
            &mut self.full_times_ns[self.hasher.hash_one(connection) as usize % ENTRY_COUNT];
        let refill_ns = full_ns.saturating_sub(now_ns).saturating_add(self.interval_ns);
        let is_sparse = refill_ns <= self.burst_ns;
        *full_ns = now_ns.saturating_add(refill_ns.min(self.burst_ns.saturating_add(HOLD_NS)));
        is_sparse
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
}
