//! The addresses of each link, and the namespaces in which they exist.

mod loopback;
mod namespace;
mod veth;

use std::net::{SocketAddrV4, UdpSocket};

use flatwire_config::LinkOverride;
use flatwire_model::{DirectedLinkId, Link, LinkId, NS_PER_US, Network, RelayId};
use flatwire_scenario::{FaultAction, Scenario};
pub use namespace::Namespace;
pub(crate) use namespace::run_batch;
pub(crate) use veth::Namespaces;

use crate::options::{ClusterOptions, NetworkMode};

/// A link with at most this latency needs no emulator: the host's own delay is of the same order.
const MAX_DIRECT_LATENCY_NS: u64 = 100 * NS_PER_US;

/// How the two ends of a link reach each other. Arrays are indexed by side.
pub(crate) struct LinkEnds {
    pub relay_addresses: [SocketAddrV4; 2],
    /// The emulator socket that faces each relay; absent if the relays exchange cells directly.
    pub emulator_addresses: Option<[SocketAddrV4; 2]>,
    pub is_emulator_local: bool,
    /// The part of the declared latency that is left to a real network between hosts.
    pub network_latency_ns: u64,
}

impl LinkEnds {
    /// Creates a link on one host. `get_address` maps a side and whether the address is the
    /// emulator's to the address.
    fn new(is_emulated: bool, get_address: impl Fn(usize, bool) -> SocketAddrV4) -> Self {
        Self {
            relay_addresses: [0, 1].map(|side| get_address(side, false)),
            emulator_addresses: is_emulated.then(|| [0, 1].map(|side| get_address(side, true))),
            is_emulator_local: true,
            network_latency_ns: 0,
        }
    }

    /// Returns `emulator_addresses` if this host emulates the link.
    pub(crate) fn get_local_emulator_addresses(&self) -> Option<[SocketAddrV4; 2]> {
        self.emulator_addresses.filter(|_| self.is_emulator_local)
    }

    /// Returns the source and the destination of the packets that the relay on `side` sends.
    pub(crate) fn get_packet_addresses(&self, side: usize) -> [SocketAddrV4; 2] {
        let next_hop = self
            .emulator_addresses
            .map_or(self.relay_addresses[1 - side], |addresses| addresses[side]);
        [self.relay_addresses[side], next_hop]
    }
}

pub(crate) struct Wiring {
    /// Indexed by [`LinkId`].
    pub links: Vec<LinkEnds>,
    /// The relays that run on this host.
    pub local_relays: Vec<RelayId>,
    pub namespaces: Option<Namespaces>,
    /// Reserves the cluster's loopback addresses against other clusters.
    pub _reservation: Option<UdpSocket>,
}

impl Wiring {
    /// Wires every relay of `scenario` on this host.
    pub(crate) fn create(scenario: &Scenario, options: &ClusterOptions) -> anyhow::Result<Self> {
        let network = &scenario.network;
        let is_emulated = select_emulated_links(scenario, options, |_| 0);
        let relays = (0..network.relays.len()).map(RelayId::from_index);
        let local_relays =
            relays.filter(|relay| !options.external_relays.contains(relay)).collect();
        Ok(match options.network_mode {
            NetworkMode::Loopback => {
                let (reservation, links) = loopback::allocate_addresses(&is_emulated)?;
                Self { links, local_relays, namespaces: None, _reservation: Some(reservation) }
            }
            NetworkMode::Netns => {
                let links = veth::allocate_addresses(&is_emulated);
                let namespaces = Namespaces::create(network, &links, &options.captured_directions)?;
                Self { links, local_relays, namespaces: Some(namespaces), _reservation: None }
            }
        })
    }

    /// Returns the index of `relay` in `local_relays`, or 0 for a relay of another host.
    pub(crate) fn get_local_position(&self, relay: RelayId) -> usize {
        self.local_relays.iter().position(|&local| local == relay).unwrap_or(0)
    }

    pub(crate) fn get_ends(&self, direction: DirectedLinkId) -> &LinkEnds {
        &self.links[direction.to_link().to_index()]
    }

    /// Returns `network` with its addresses, and with the least latency that this wiring ensures.
    pub(crate) fn apply_to_network(&self, network: &Network, options: &ClusterOptions) -> Network {
        let mut network = network.clone();
        for (link, ends) in network.links.iter_mut().zip(&self.links) {
            link.addresses = Some(ends.relay_addresses.map(Into::into));
            // A bundle has already declared it for the links between hosts. Recorded delays add to it.
            if ends.network_latency_ns == 0 && options.host_traces.is_none() {
                declare_min_latency(link, 0);
            }
        }
        network
    }

    /// Returns the configuration that directs the emulated links of `relay` to the emulator.
    pub(crate) fn create_link_overrides(
        &self,
        network: &Network,
        relay: RelayId,
    ) -> Vec<LinkOverride> {
        let overrides = network.get_relay(relay).ports.iter().filter_map(|&direction| {
            let (ends, side) = (self.get_ends(direction), direction.to_side());
            Some(LinkOverride {
                neighbor: network.get_relay(network.get_receiver(direction)).name.clone(),
                local_address: ends.relay_addresses[side].into(),
                remote_address: ends.emulator_addresses?[side].into(),
            })
        });
        overrides.collect()
    }

    pub(crate) fn run_in_emulator_namespace<T: Send>(
        &self,
        body: impl FnOnce() -> anyhow::Result<T> + Send,
    ) -> anyhow::Result<T> {
        match &self.namespaces {
            Some(namespaces) => namespaces.emulator.run_inside(body),
            None => body(),
        }
    }
}

/// Lowers the link's `min_latency_ns` to what the lab ensures. Schedules depend on it, so it is
/// applied before they are chosen.
pub(crate) fn declare_min_latency(link: &mut Link, network_latency_ns: u64) {
    let emulated_ns = link.latency_ns.saturating_sub(network_latency_ns);
    let ensured_ns = if emulated_ns > MAX_DIRECT_LATENCY_NS { emulated_ns } else { 0 };
    link.min_latency_ns = link.min_latency_ns.min(ensured_ns);
    // The emulator delays every cell by the limit.
    link.floor_latency_ns = link.floor_latency_ns.filter(|_| ensured_ns == 0);
}

/// Returns, for each link, whether its cells pass through the emulator. `get_network_latency_ns`
/// maps a link's index to its [`LinkEnds::network_latency_ns`].
pub(crate) fn select_emulated_links(
    scenario: &Scenario,
    options: &ClusterOptions,
    get_network_latency_ns: impl Fn(usize) -> u64,
) -> Vec<bool> {
    let is_emulated = scenario.network.links.iter().enumerate().map(|(index, link)| {
        let is_own = |direction: &DirectedLinkId| direction.to_link() == LinkId::from_index(index);
        let is_fault_target = scenario.faults.iter().any(|fault| match &fault.action {
            FaultAction::CutGroup(group) | FaultAction::RestoreGroup(group) => {
                link.shared_risk_groups.contains(group)
            }
            FaultAction::SetLossRate(direction, _) | FaultAction::SetLatencyMs(direction, _) => {
                is_own(direction)
            }
            _ => false,
        });
        link.latency_ns > get_network_latency_ns(index) + MAX_DIRECT_LATENCY_NS
            || scenario.loss_rates.get(index).is_some_and(|&loss_rate| loss_rate > 0.0)
            || is_fault_target
            || options.emulates_all_links
            || (options.network_mode == NetworkMode::Loopback
                && options.captured_directions.iter().any(is_own))
    });
    is_emulated.collect()
}

/// Returns the locally administered MAC address of the interface that has `address`.
pub(crate) fn derive_mac_address(address: SocketAddrV4) -> [u8; 6] {
    let [a, b, c, d] = address.ip().octets();
    [2, 0, a, b, c, d]
}
