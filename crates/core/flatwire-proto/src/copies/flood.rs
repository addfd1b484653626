//! The deadline-limited flood of spare copies.
//!
//! A link belongs to a copy's subgraph if some path from its ingress over that link reaches one of its
//! egresses within that egress's hop limit. A relay queues the first copy of a fragment on each such link
//! from which it can still arrive in time. The subgraph does not depend on the path of the first copy.

use std::sync::Arc;

use arrayvec::ArrayVec;
use flatwire_model::envelope::compute_fragment_key;
use flatwire_model::{CopyHeader, CopyPriority, PortIndex};

use super::SpareCopy;
use super::duplicates::FloodKeySet;
use super::flood_table::{FloodTable, MAX_FLOOD_PORT_COUNT};
use crate::forwarder::LinkTable;
use crate::queue::CopyRank;
use crate::wire::copy_route::{CopyRoute, FloodScope, MAX_FLOOD_HOP_COUNT};

const HASH_FACTOR: u64 = 0x9E37_79B9_7F4A_7C15;
/// A flood takes the paths with at most this many hops more than the shortest. That includes a change to
/// another plane of the grid and back.
const DETOUR_HOP_COUNT: u8 = 2;

type FloodPorts = ArrayVec<(PortIndex, u32), { 2 * MAX_FLOOD_PORT_COUNT }>;

/// Identifies a flooded fragment and its egresses. The copies of both ingresses have the same key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct FloodKey(pub u32);

impl FloodKey {
    /// Returns `None` unless the copy is flooded and `body` has an envelope's header. No key is zero.
    pub(crate) fn new(header: CopyHeader, body: &[u8]) -> Option<Self> {
        let [first, second] = [header.egress, header.flood_egress?].map(|relay| u64::from(relay.0));
        Self::from_fragment(body, first.min(second) << 16 | first.max(second))
    }

    /// Hashes the fragment in `body` and the encoded `relays`.
    pub(crate) fn from_fragment(body: &[u8], relays: u64) -> Option<Self> {
        let hash = compute_fragment_key(body)? ^ relays.wrapping_mul(HASH_FACTOR).rotate_left(32);
        Some(Self(((hash.wrapping_mul(HASH_FACTOR) >> 32) as u32).max(1)))
    }
}

#[derive(Debug, Default)]
pub(super) struct Flooder {
    pub table: Arc<FloodTable>,
    recent_keys: FloodKeySet,
}

impl Flooder {
    /// Returns the scope of a copy that starts here.
    pub(super) fn create_scope(&self, header: CopyHeader) -> FloodScope {
        let Some(flood_egress) = header.flood_egress else { return FloodScope::default() };
        let hop_limits = [header.egress, flood_egress].map(|egress| {
            let hop_count = self.table.get_hop_count(egress).unwrap_or(0);
            hop_count.saturating_add(DETOUR_HOP_COUNT).min(MAX_FLOOD_HOP_COUNT)
        });
        FloodScope { ingress: self.table.relay, hop_limits }
    }

    /// Queues the first of a flooded copy's duplicates on the links of its subgraph, except the first
    /// link of its routed path, which already has it.
    pub(super) fn flood_copy(&mut self, links: &mut LinkTable, now_ns: u64, copy: &SpareCopy) {
        let CopyRoute { header, path, .. } = copy.route;
        if !FloodKey::new(header, copy.body).is_some_and(|key| self.recent_keys.insert(key)) {
            return;
        }
        let route = CopyRoute { avoided: &[], path: &[], ..copy.route };
        let is_trip = header.priority <= CopyPriority::Trip;
        let rank = if is_trip { CopyRank::TripFlood } else { CopyRank::AlarmFlood };
        for (port, latency_ns) in self.select_ports(route).unwrap_or_default() {
            let expiry_ns = copy.times.expiry_ns.saturating_sub(latency_ns.into());
            if expiry_ns > now_ns
                && path.first() != Some(&port.0)
                && let Some(link) = links.get_link_mut(port)
            {
                copy.push_to_link(link, route, rank, expiry_ns);
            }
        }
    }

    /// Returns each port of the subgraph of `route`, with its least latency to an egress.
    fn select_ports(&self, CopyRoute { header, scope, .. }: CopyRoute) -> Option<FloodPorts> {
        let past_hop_count = self.table.get_hop_count(scope.ingress)?;
        let mut ports = self.table.can_forward(scope.ingress).then(FloodPorts::new)?;
        for (egress, hop_limit) in
            [header.egress, header.flood_egress?].into_iter().zip(scope.hop_limits)
        {
            let hop_limit = hop_limit.saturating_sub(past_hop_count);
            let distances = self.table.list_ports(egress).iter();
            for distance in distances.take_while(|distance| distance.hop_count <= hop_limit) {
                match ports.iter_mut().find(|(port, _)| *port == distance.port) {
                    Some((_, latency_ns)) => *latency_ns = distance.latency_ns.min(*latency_ns),
                    None => ports.push((distance.port, distance.latency_ns)),
                }
            }
        }
        Some(ports)
    }
}
