//! Gives each link a socket, whichever addresses can be bound.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use anyhow::Context;
use flatwire_config::RelayConfig;
use flatwire_model::{AdminState, IP_UDP_HEADER_BYTES, Network, RelayId};
use flatwire_pacer::{PacerHandle, PortAddress};
use flatwire_sys::udp::CellSocket;

use crate::faults::{FaultGroup, set_fault};

/// One link, as this host sees it.
#[derive(Clone, Debug)]
pub(crate) struct LocalLink {
    pub neighbor: String,
    /// The addresses after `link_overrides`.
    pub address: PortAddress,
    /// The neighbor's address in the network file.
    pub listed_peer: Option<SocketAddr>,
    pub is_between_sites: bool,
    /// The size of the cells that this relay sends.
    pub cell_bytes: u16,
    /// The link's `mtu` if it declares one, or else the IP packet of its largest cell.
    pub required_mtu: u16,
    pub shared_risk_groups: Vec<String>,
}

/// Returns each link of `relay` that is not removed.
pub(crate) fn list_local_links(
    config: &RelayConfig,
    network: &Network,
    relay: RelayId,
) -> anyhow::Result<Vec<LocalLink>> {
    let directions = network.get_relay(relay).ports.iter().copied();
    let directions =
        directions.filter(|&direction| network.get_link(direction).state != AdminState::Removed);
    let describe_link = |direction| {
        let [local, peer] = config.get_link_addresses(network, direction).with_context(|| {
            format!("link {} has no addresses", network.format_direction(direction))
        })?;
        let neighbor = network.get_relay(network.get_receiver(direction));
        let link = network.get_link(direction);
        let [forward, reverse] = link.schedules.map(|schedule| schedule.cell_bytes);
        Ok(LocalLink {
            neighbor: neighbor.name.clone(),
            address: PortAddress {
                port: network.get_port(direction),
                local,
                peer,
                dscp: link.dscp,
            },
            listed_peer: link.addresses.map(|ends| ends[direction.to_reverse().to_side()]),
            is_between_sites: neighbor.site != network.get_relay(relay).site,
            cell_bytes: network.get_schedule(direction).cell_bytes,
            required_mtu: link.mtu.unwrap_or(forward.max(reverse) + IP_UDP_HEADER_BYTES),
            shared_risk_groups: link.shared_risk_groups.clone(),
        })
    };
    directions.map(describe_link).collect()
}

/// Tracks which links the pacer has a working socket for.
pub(crate) struct LinkSockets {
    links: Vec<LocalLink>,
    /// What the pacer was last given.
    addresses: Vec<PortAddress>,
    faults: FaultGroup,
}

impl LinkSockets {
    /// Returns the tracker, and the addresses with which to start the pacer.
    pub(crate) fn new(links: Vec<LocalLink>) -> (Self, Vec<PortAddress>) {
        let mut sockets = Self { links, addresses: Vec::new(), faults: FaultGroup::default() };
        let (addresses, causes) = sockets.select_addresses();
        sockets.faults.replace_faults(causes);
        sockets.addresses.clone_from(&addresses);
        (sockets, addresses)
    }

    /// Replaces the set of links.
    pub(crate) fn set_links(&mut self, links: Vec<LocalLink>, pacer: &mut PacerHandle) {
        self.links = links;
        self.check_sockets(pacer);
    }

    /// Binds the addresses that have become free, and reports the send errors since the last call.
    pub(crate) fn check_sockets(&mut self, pacer: &mut PacerHandle) {
        let (addresses, mut causes) = self.select_addresses();
        let mut update_error = None;
        if addresses != self.addresses {
            match pacer.set_addresses(&addresses) {
                Ok(()) => self.addresses = addresses,
                Err(error) => update_error = Some(error),
            }
        }
        set_fault("link sockets", update_error);
        for link in &self.links {
            let PortAddress { local, peer, .. } = link.address;
            if let Some(error) = pacer.take_send_error(local) {
                causes.insert(format_resource(link), format!("cannot send to {peer}: {error}"));
            }
        }
        self.faults.replace_faults(causes);
    }

    /// Returns an address for each link, and the cause for each that cannot be bound.
    ///
    /// Such a link gets port 0 at both ends, to which every send fails. It so keeps its schedule and
    /// leaves service like any silent link.
    fn select_addresses(&self) -> (Vec<PortAddress>, BTreeMap<String, String>) {
        let mut causes = BTreeMap::new();
        let select_address = |link: &LocalLink| {
            let mut address = link.address;
            if !self.addresses.iter().any(|bound| bound.local == address.local)
                && let Err(error) = CellSocket::check_address(address.local)
            {
                let cause = format!("cannot bind {}: {error}", address.local);
                causes.insert(format_resource(link), cause);
                address.local.set_port(0);
                address.peer.set_port(0);
            }
            address
        };
        (self.links.iter().map(select_address).collect(), causes)
    }
}

fn format_resource(link: &LocalLink) -> String {
    format!("link to {}, socket", link.neighbor)
}
