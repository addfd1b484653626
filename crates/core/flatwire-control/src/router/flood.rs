//! The link-state database and its flooding.
//!
//! A link is in service unless one of its ends advertises otherwise, so routes exist from the
//! first moment of a cold start.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use flatwire_model::{AdminState, LinkId, NS_PER_MS, Network, PortIndex, RelayId};

use super::adjacency::{Adjacency, Confirmation};
use super::link_changes::LinkChanges;
use super::wire::{
    Advertisement, BootTag, FloodPacket, LinkDigest, NeighborState, SLOW_PORT_SHIFT,
    compute_link_digest, has_slow_port_bits,
};

/// After boot, links have this long to enter service before they are advertised as down, and
/// receivers have this long to reconnect before the relay is advertised as ready.
const BOOT_DELAY_NS: u64 = 500 * NS_PER_MS;
/// How long a relay stays starting after it has read its flows, to agree keys with their ingresses.
const HANDSHAKE_DELAY_NS: u64 = 200 * NS_PER_MS;
const MIN_ORIGINATION_INTERVAL_NS: u64 = 10 * NS_PER_MS;

pub(crate) struct Flood {
    relay: RelayId,
    boot_tag: BootTag,
    link_changes: LinkChanges,
    /// Whether the digests of outdated neighbors must be compared again.
    is_comparison_due: bool,
    /// The relays whose advertised boot has changed, until the owner takes them.
    pub restarted_relays: BTreeMap<RelayId, BootTag>,
    database: BTreeMap<RelayId, Advertisement>,
    /// One entry for each port that is in service.
    adjacencies: BTreeMap<PortIndex, Adjacency>,
    /// The mask of the ports whose links, while they are out of service, are only slow.
    slow_ports: u64,
    /// The end of the boot delay, until it has passed.
    boot_end_ns: Option<u64>,
    is_registered: bool,
    is_origination_due: bool,
    next_origination_ns: u64,
    /// Whether the database changed since the owner last cleared this flag.
    pub is_changed: bool,
}

impl Flood {
    pub(crate) fn new(now_ns: u64, relay: RelayId, boot_tag: BootTag, network: &Network) -> Self {
        Self {
            relay,
            boot_tag,
            link_changes: LinkChanges::new(network),
            is_comparison_due: false,
            restarted_relays: BTreeMap::new(),
            database: BTreeMap::new(),
            adjacencies: BTreeMap::new(),
            slow_ports: 0,
            boot_end_ns: Some(now_ns + BOOT_DELAY_NS),
            is_registered: false,
            is_origination_due: true,
            next_origination_ns: now_ns + BOOT_DELAY_NS,
            is_changed: false,
        }
    }

    pub(crate) fn handle_link_state(
        &mut self,
        now_ns: u64,
        network: &Network,
        port: PortIndex,
        is_in_service: bool,
    ) {
        let Some(&direction) = network.get_relay(self.relay).ports.get(port.to_index()) else {
            return;
        };
        if is_in_service == self.adjacencies.contains_key(&port) {
            return;
        }
        self.is_origination_due = true;
        if is_in_service {
            // Differs from the identifiers of the last adjacency, whose acknowledgements may be late.
            let first_packet_id = (now_ns / NS_PER_MS % 8_192) as u32;
            let origins = self.database.keys().copied().collect();
            let round_trip_ns = 2 * network.get_link(direction).latency_ns;
            self.adjacencies.insert(port, Adjacency::new(origins, first_packet_id, round_trip_ns));
        } else {
            self.adjacencies.remove(&port);
            // The boot delay is for links that have yet to come up, not for those that fail.
            self.next_origination_ns =
                self.next_origination_ns.min(now_ns + MIN_ORIGINATION_INTERVAL_NS);
        }
    }

    pub(crate) fn handle_slow_link(&mut self, port: PortIndex, is_only_slow: bool) {
        let index = port.to_index();
        self.slow_ports = self.slow_ports & !(1 << index) | u64::from(is_only_slow) << index;
        self.is_origination_due = true;
    }

    /// Returns whether no local link is in service.
    pub(crate) fn is_isolated(&self) -> bool {
        self.adjacencies.is_empty()
    }

    /// Notifies the neighbors of the new network version, and advertises any added ports.
    pub(crate) fn handle_network_change(&mut self, network: &Network) {
        self.link_changes.handle_network_change(network);
        self.is_comparison_due = true;
        self.adjacencies.values_mut().for_each(|adjacency| adjacency.is_sync_due = true);
        self.is_origination_due = true;
    }

    pub(crate) fn handle_registration(&mut self, now_ns: u64) {
        if !std::mem::replace(&mut self.is_registered, true) {
            self.boot_end_ns = self.boot_end_ns.max(Some(now_ns + HANDSHAKE_DELAY_NS));
        }
    }

    pub(crate) fn is_starting(&self) -> bool {
        !self.is_registered || self.boot_end_ns.is_some()
    }

    /// Advertises a starting neighbor on its behalf. Its own advertisement would arrive after the
    /// news that its link is up, because it must first learn its last sequence number.
    pub(crate) fn handle_neighbor_state(
        &mut self,
        network: &Network,
        port: PortIndex,
        state: NeighborState,
    ) {
        let NeighborState { is_starting, network_version, link_digest, has_backlog } = state;
        let Some(adjacency) = self.adjacencies.get_mut(&port) else { return };
        adjacency.network_version = network_version;
        // Until its database has arrived, this relay may count on an egress that has restarted.
        if adjacency.confirmation == Confirmation::Pending && has_backlog {
            adjacency.link_digest = None;
        } else if adjacency.confirmation != Confirmation::ByVersion {
            if network_version >= network.version {
                (adjacency.confirmation, self.is_origination_due) = (Confirmation::ByVersion, true);
            }
            self.is_comparison_due |=
                adjacency.link_digest.replace(link_digest) != Some(link_digest);
        }
        let neighbor = network.get_receiver(network.get_relay(self.relay).ports[port.to_index()]);
        let stored = self.database.get(&neighbor).copied().unwrap_or_default();
        if is_starting && !stored.is_starting {
            let sequence_number = stored.sequence_number.saturating_add(1);
            self.merge_advertisement(
                None,
                neighbor,
                Advertisement { sequence_number, is_starting, ..stored },
            );
        }
    }

    /// Decides which links to outdated neighbors are advertised as up. Such a neighbor, or a relay behind
    /// it, may not supply the schedule that the ledger assumes.
    fn compare_digests(&mut self, network: &Network) {
        let Self { relay, link_changes, database, .. } = self;
        for (&port, adjacency) in &mut self.adjacencies {
            let Some(digest) =
                adjacency.link_digest.filter(|_| adjacency.confirmation != Confirmation::ByVersion)
            else {
                continue;
            };
            let direction = network.get_relay(*relay).ports[port.to_index()];
            let ends = [*relay, network.get_receiver(direction)];
            // Without the bits for outdated neighbors, other relays could not tell where the group ends.
            let is_unchanged =
                [link_changes.network_digest, compute_port_digest(network, *relay, port)]
                    .contains(&digest)
                    || has_slow_port_bits(network, *relay)
                        && link_changes.is_group_unchanged(
                            network,
                            database,
                            ends,
                            direction.to_link(),
                            digest,
                        );
            let confirmation =
                if is_unchanged { Confirmation::ByDigest } else { Confirmation::Pending };
            self.is_origination_due |=
                std::mem::replace(&mut adjacency.confirmation, confirmation) != confirmation;
        }
    }

    /// Returns the relays that are advertised as starting, in increasing order.
    pub(crate) fn list_starting_relays(&self) -> Vec<RelayId> {
        self.database
            .iter()
            .filter(|(_, entry)| entry.is_starting)
            .map(|(&relay, _)| relay)
            .collect()
    }

    pub(crate) fn handle_packet(&mut self, port: PortIndex, packet: FloodPacket) {
        let adjacency = self.adjacencies.get_mut(&port);
        match packet {
            FloodPacket::Ack { packet_ids } => {
                adjacency.into_iter().for_each(|adjacency| adjacency.handle_acks(&packet_ids));
            }
            FloodPacket::Update { packet_id, is_sync_requested, advertisements } => {
                if let Some(adjacency) = adjacency {
                    adjacency.queue_ack(packet_id);
                    if is_sync_requested {
                        adjacency.unsent_origins.extend(self.database.keys());
                    }
                }
                for (origin, advertisement) in advertisements {
                    // An origin may belong to a network version that has not arrived yet.
                    if origin.to_index() < flatwire_model::MAX_RELAY_COUNT {
                        self.merge_advertisement(Some(port), origin, advertisement);
                    }
                }
            }
        }
    }

    fn merge_advertisement(
        &mut self,
        source: Option<PortIndex>,
        origin: RelayId,
        advertisement: Advertisement,
    ) {
        let stored = self.database.entry(origin).or_default();
        let ordering = advertisement.cmp(stored);
        if ordering == Ordering::Greater {
            if ![BootTag::default(), advertisement.boot_tag].contains(&stored.boot_tag) {
                self.restarted_relays.insert(origin, advertisement.boot_tag);
            }
            *stored = advertisement;
            self.is_comparison_due = true;
            self.is_changed = true;
            // An advertisement from an earlier boot is superseded if it no longer holds.
            self.is_origination_due |= source.is_some() && origin == self.relay;
            for adjacency in self.adjacencies.values_mut() {
                adjacency.unsent_origins.insert(origin);
            }
        }
        if let Some(adjacency) = source.and_then(|port| self.adjacencies.get_mut(&port)) {
            match ordering {
                Ordering::Less => adjacency.unsent_origins.insert(origin),
                _ => adjacency.unsent_origins.remove(&origin),
            };
        }
    }

    /// Returns the local ports that are out of service now, whether or not that is advertised.
    pub(crate) fn compute_down_ports(&self, network: &Network) -> u64 {
        self.select_ports(network, |adjacency| adjacency.is_none())
    }

    fn select_ports(
        &self,
        network: &Network,
        is_match: impl Fn(Option<&Adjacency>) -> bool,
    ) -> u64 {
        // This includes removed links, which a relay with an earlier version would still use.
        (0..network.get_relay(self.relay).ports.len())
            .filter(|&index| is_match(self.adjacencies.get(&PortIndex::from_index(index))))
            .fold(0, |mask, index| mask | 1 << index)
    }

    /// Returns the links that either end advertises as down, in increasing order.
    pub(crate) fn compute_down_links(&self, network: &Network) -> Vec<LinkId> {
        let mut links: Vec<LinkId> = (self.database.iter())
            .flat_map(|(&origin, entry)| iter_port_links(network, origin, entry.down_ports))
            .collect();
        links.sort_unstable();
        links.dedup();
        links
    }

    /// Returns the links that are out of service for more than being slow, in increasing order.
    pub(crate) fn compute_failed_links(&self, network: &Network) -> Vec<LinkId> {
        let remote_ports = self.database.iter().map(|(&origin, entry)| {
            let has_slow_ports = has_slow_port_bits(network, origin);
            let slow_ports = if has_slow_ports { entry.down_ports >> SLOW_PORT_SHIFT } else { 0 };
            (origin, entry.down_ports & !slow_ports)
        });
        let local_ports = (self.relay, self.compute_down_ports(network) & !self.slow_ports);
        let mut links: Vec<LinkId> = (remote_ports.chain([local_ports]))
            .flat_map(|(origin, ports)| iter_port_links(network, origin, ports))
            .collect();
        links.sort_unstable();
        links.dedup();
        links
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        let timeouts = self.adjacencies.values().map(Adjacency::poll_timeout);
        crate::find_earliest(
            timeouts.chain([
                self.boot_end_ns,
                self.is_origination_due.then_some(self.next_origination_ns),
            ]),
        )
    }

    /// Originates an advertisement if one is due, and passes each due packet to `send_packet`.
    pub(crate) fn flush_packets(
        &mut self,
        now_ns: u64,
        network: &Network,
        mut send_packet: impl FnMut(PortIndex, (NeighborState, FloodPacket)),
    ) {
        self.is_origination_due |= self.boot_end_ns.take_if(|end_ns| *end_ns <= now_ns).is_some();
        if std::mem::take(&mut self.is_comparison_due) {
            self.compare_digests(network);
        }
        let is_starting = self.is_starting();
        if self.is_origination_due && now_ns >= self.next_origination_ns {
            self.is_origination_due = false;
            let stored = self.database.get(&self.relay).copied().unwrap_or_default();
            let mut down_ports = self.select_ports(network, |adjacency| {
                adjacency.is_none_or(|adjacency| adjacency.confirmation == Confirmation::Pending)
            });
            if has_slow_port_bits(network, self.relay) {
                let outdated_ports = self.select_ports(network, |adjacency| {
                    adjacency
                        .is_some_and(|adjacency| adjacency.confirmation == Confirmation::ByDigest)
                });
                down_ports |= (down_ports & self.slow_ports | outdated_ports) << SLOW_PORT_SHIFT;
            }
            let current =
                Advertisement { down_ports, is_starting, boot_tag: self.boot_tag, ..stored };
            if current != stored {
                let sequence_number = stored.sequence_number.saturating_add(1);
                self.merge_advertisement(
                    None,
                    self.relay,
                    Advertisement { sequence_number, ..current },
                );
                self.next_origination_ns = now_ns + MIN_ORIGINATION_INTERVAL_NS;
            }
        }
        // A route may continue over a link to another outdated relay, which no neighbor can compare.
        let has_only_later_neighbors = self.adjacencies.values().all(|adjacency| {
            adjacency.confirmation == Confirmation::Pending
                || adjacency.network_version > network.version
        });
        for (&port, adjacency) in &mut self.adjacencies {
            while let Some(packet) = adjacency.poll_packet(now_ns, &self.database) {
                let has_backlog = !adjacency.unsent_origins.is_empty();
                let state = NeighborState {
                    is_starting,
                    network_version: network.version,
                    link_digest: match has_only_later_neighbors {
                        true => compute_port_digest(network, self.relay, port),
                        false => self.link_changes.network_digest,
                    },
                    has_backlog,
                };
                send_packet(port, (state, packet));
            }
        }
    }
}

fn compute_port_digest(network: &Network, relay: RelayId, port: PortIndex) -> LinkDigest {
    let direction = network.get_relay(relay).ports[port.to_index()];
    compute_link_digest(network, [network.get_link(direction)])
}

/// Iterates over the links on those ports of `relay` whose bit is set in `port_mask`, except
/// removed ones.
pub(crate) fn iter_port_links(
    network: &Network,
    relay: RelayId,
    port_mask: u64,
) -> impl Iterator<Item = LinkId> {
    let relay = network.relays.get(relay.to_index()).filter(|_| port_mask != 0);
    let ports = relay.into_iter().flat_map(|relay| relay.ports.iter().enumerate());
    ports
        .filter(move |(index, _)| port_mask >> index & 1 == 1)
        .filter(|&(_, &direction)| network.get_link(direction).state != AdminState::Removed)
        .map(|(_, direction)| direction.to_link())
}
