//! The bounded flood of spare copies: on which ports a copy leaves, and which copies are duplicates.
//!
//! A copy goes to the neighbors that are nearest to its egress, if that is within its hop limit. The
//! distances come from the network description alone, so a copy passes a failure before anything has
//! detected it.

use std::collections::VecDeque;

use arrayvec::ArrayVec;
use flatwire_model::{AdminState, DirectedLinkId, MAX_COPY_HOP_COUNT, Network, PortIndex, RelayId};

/// Most links on which a relay forwards one copy. `journal/spare-copies.md` compares other values.
pub(crate) const MAX_FAN_OUT: usize = 4;
/// Entries of the duplicate table, which takes 16 KiB.
const TABLE_SIZE: usize = 2_048;

/// A port, and the length of the shortest path through it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NextHop {
    pub port: PortIndex,
    pub hop_count: u8,
}

/// For each relay, the best ports toward it. There is one more than the fan-out, since a copy never
/// returns through its arrival port.
#[derive(Debug, Default)]
pub(crate) struct DistanceTable(Vec<ArrayVec<NextHop, { MAX_FAN_OUT + 1 }>>);

impl DistanceTable {
    pub(crate) fn new(network: &Network, relay: RelayId) -> Self {
        let mut table = Self(vec![ArrayVec::new(); network.relays.len()]);
        // One breadth-first search for all ports, so that each list is in order of distance.
        let ports = network.get_relay(relay).ports.iter().enumerate();
        let mut queue = VecDeque::from_iter(ports.map(|(index, &direction)| {
            (direction, NextHop { port: PortIndex::from_index(index), hop_count: 1 })
        }));
        while let Some((direction, next_hop)) = queue.pop_front() {
            let receiver = network.get_receiver(direction);
            let next_hops = &mut table.0[receiver.to_index()];
            let is_added = receiver != relay
                && next_hops.iter().all(|known| known.port != next_hop.port)
                && !is_removed(network, direction)
                && next_hops.try_push(next_hop).is_ok();
            let receiver = network.get_relay(receiver);
            if is_added && receiver.transit && next_hop.hop_count < MAX_COPY_HOP_COUNT {
                let next_hop = NextHop { hop_count: next_hop.hop_count + 1, ..next_hop };
                queue.extend(receiver.ports.iter().map(|&direction| (direction, next_hop)));
            }
        }
        table
    }

    /// Returns the best ports toward `egress`, nearest first.
    pub(crate) fn get_next_hops(&self, egress: RelayId) -> &[NextHop] {
        self.0.get(egress.to_index()).map_or(&[], ArrayVec::as_slice)
    }
}

fn is_removed(network: &Network, direction: DirectedLinkId) -> bool {
    let receiver = network.get_relay(network.get_receiver(direction));
    [network.get_link(direction).state, receiver.state].contains(&AdminState::Removed)
}

/// The last 8 bytes of the authentication tags of recent copies, in a direct-mapped table. A collision
/// costs only a repeated transmission. Guaranteed records never pass through this table.
#[derive(Debug)]
pub(crate) struct DuplicateTable(Box<[u64; TABLE_SIZE]>);

impl Default for DuplicateTable {
    fn default() -> Self {
        Self(Box::new([u64::MAX; _]))
    }
}

impl DuplicateTable {
    /// Records the copy with this `body`, and returns whether it is new.
    pub(crate) fn insert_copy(&mut self, body: &[u8]) -> bool {
        let Some(tag) = body.last_chunk().copied().map(u64::from_be_bytes) else { return false };
        std::mem::replace(&mut self.0[tag as usize % TABLE_SIZE], tag) != tag
    }
}
