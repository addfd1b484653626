//! What an observer can read from one packet besides its time, size and index.

use std::hash::{DefaultHasher, Hash, Hasher};

use etherparse::{LaxNetSlice, UdpSlice};

/// Header fields, and statistics of the captured bytes after the cell index.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct PacketFields {
    /// A hash of the IP header fields that should be the same in every cell.
    pub header_hash: u16,
    /// The identification field of the IP header.
    pub ip_id: u16,
    /// The checksum field of the UDP header.
    pub udp_checksum: u16,
    /// The fraction of the bits that are 1.
    pub one_bit_fraction: f32,
    /// The probability that two different positions hold the same byte.
    pub byte_collision_rate: f32,
}

impl PacketFields {
    pub(super) fn new(net: &LaxNetSlice<'_>, udp: &UdpSlice<'_>) -> Self {
        let (mut hasher, mut ip_id) = (DefaultHasher::new(), 0);
        match net {
            LaxNetSlice::Ipv4(packet) => {
                let header = packet.header();
                ip_id = header.identification();
                (
                    header.dcp(),
                    header.ecn(),
                    header.dont_fragment(),
                    header.ttl(),
                    header.options(),
                )
                    .hash(&mut hasher);
            }
            LaxNetSlice::Ipv6(packet) => {
                let header = packet.header();
                (header.traffic_class(), header.flow_label(), header.hop_limit()).hash(&mut hasher);
            }
            LaxNetSlice::Arp(_) => {}
        }
        let sealed_bytes = udp.payload().get(size_of::<u64>()..).unwrap_or_default();
        let (mut histogram, mut collision_count, mut one_bit_count) = ([0_u16; 256], 0_u32, 0);
        for &byte in sealed_bytes {
            collision_count += u32::from(histogram[usize::from(byte)]);
            histogram[usize::from(byte)] += 1;
            one_bit_count += byte.count_ones();
        }
        let byte_count = sealed_bytes.len().max(2) as f32;
        Self {
            header_hash: hasher.finish() as u16,
            ip_id,
            udp_checksum: udp.checksum(),
            one_bit_fraction: one_bit_count as f32 / (byte_count * 8.0),
            byte_collision_rate: 2.0 * collision_count as f32 / (byte_count * (byte_count - 1.0)),
        }
    }
}
