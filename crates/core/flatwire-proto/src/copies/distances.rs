//! The distances by which spare copies travel. They come from the network description alone.

use std::collections::VecDeque;

use arrayvec::ArrayVec;
use flatwire_model::{AdminState, DirectedLinkId, MAX_COPY_HOP_COUNT, Network, PortIndex, RelayId};

/// Most links on which a relay forwards one copy.
const MAX_FAN_OUT: usize = 5;

/// A port, and the length of the shortest path through it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NextHop {
    pub port: PortIndex,
    pub hop_count: u8,
}

/// For each relay, the best ports toward it.
#[derive(Debug, Default)]
pub(crate) struct DistanceTable(Vec<ArrayVec<NextHop, MAX_FAN_OUT>>);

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
