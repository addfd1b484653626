//! The bounded flood of spare copies: on which ports a copy leaves, and which copies are duplicates.
//!
//! A copy goes to every neighbor from which its egress is within its hop limit. The distances come
//! from the network description alone, so a copy passes a failure before anything has detected it.

use std::collections::VecDeque;

use flatwire_model::{AdminState, DirectedLinkId, Network, PortIndex, RelayId};

/// Entries of the duplicate table, which takes 16 KiB.
const TABLE_SIZE: usize = 2_048;
const UNREACHABLE: u8 = u8::MAX;

/// The hop counts from this relay to every relay, through each port.
#[derive(Debug, Default)]
pub struct DistanceTable {
    port_count: usize,
    pub neighbors: Vec<RelayId>,
    /// Indexed by `relay * port_count + port`.
    hop_counts: Vec<u8>,
}

impl DistanceTable {
    pub fn new(network: &Network, relay: RelayId) -> Self {
        let ports = &network.get_relay(relay).ports;
        let mut hop_counts = vec![UNREACHABLE; network.relays.len() * ports.len()];
        let mut queue = VecDeque::new();
        for (port_index, &port) in ports.iter().enumerate() {
            queue.push_back((port, 1));
            while let Some((direction, hop_count)) = queue.pop_front() {
                let receiver = network.get_receiver(direction);
                let entry = &mut hop_counts[receiver.to_index() * ports.len() + port_index];
                if *entry != UNREACHABLE || receiver == relay || is_removed(network, direction) {
                    continue;
                }
                *entry = hop_count;
                let receiver = network.get_relay(receiver);
                if receiver.transit && hop_count + 1 < UNREACHABLE {
                    queue.extend(receiver.ports.iter().map(|&next| (next, hop_count + 1)));
                }
            }
        }
        let neighbors = ports.iter().map(|&port| network.get_receiver(port)).collect();
        Self { port_count: ports.len(), neighbors, hop_counts }
    }

    /// Iterates over the ports through which `egress` is at most `hop_limit` hops away, each with
    /// the number of hops that its shortest path leaves unused.
    pub fn iter_ports(
        &self,
        egress: RelayId,
        hop_limit: u8,
    ) -> impl Iterator<Item = (PortIndex, u8)> {
        let start = egress.to_index() * self.port_count;
        let hop_counts = self.hop_counts.get(start..start + self.port_count).unwrap_or_default();
        hop_counts.iter().enumerate().filter_map(move |(index, &hop_count)| {
            Some((PortIndex::from_index(index), hop_limit.checked_sub(hop_count)?))
        })
    }
}

fn is_removed(network: &Network, direction: DirectedLinkId) -> bool {
    let receiver = network.get_relay(network.get_receiver(direction));
    [network.get_link(direction).state, receiver.state].contains(&AdminState::Removed)
}

/// Recent copies, in a direct-mapped table. A collision evicts an entry, which costs only a repeated
/// transmission. Guaranteed records never pass through this table.
#[derive(Debug)]
pub struct DuplicateTable {
    /// 56 bits of a body's authentication tag, then the highest hop limit seen with it, plus 1.
    entries: Box<[u64; TABLE_SIZE]>,
}

impl Default for DuplicateTable {
    fn default() -> Self {
        Self { entries: Box::new([0; _]) }
    }
}

impl DuplicateTable {
    pub fn has_copy(&self, body: &[u8]) -> bool {
        let tag = body.last_chunk().map_or(0, |tag| u64::from_le_bytes(*tag)) >> 8;
        self.entries[tag as usize % TABLE_SIZE] >> 8 == tag
    }

    /// Records a copy. Returns whether `body` is new, or `hop_limit` exceeds that of its earlier copies.
    pub fn insert_copy(&mut self, body: &[u8], hop_limit: u8) -> bool {
        let Some(tag) = body.last_chunk() else { return false };
        let tag = u64::from_le_bytes(*tag);
        let new_entry = tag & !0xff | (u64::from(hop_limit) + 1);
        let entry = &mut self.entries[(tag >> 8) as usize % TABLE_SIZE];
        let is_new = *entry >> 8 != tag >> 8
            || *entry < new_entry
                && (flatwire_model::COPY_PARAMETERS[3] == 1 || (new_entry & !*entry) & 64 != 0);
        if is_new {
            *entry = new_entry;
        }
        is_new
    }
}
