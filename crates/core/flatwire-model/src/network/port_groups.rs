//! Links that leave a relay through one physical port fail with its cable, so they share a risk group.

use std::collections::BTreeMap;
use std::net::IpAddr;

use super::{AdminState, Network};

const LOOPBACK_INTERFACE: &str = "lo";

/// What is known of the way out of a relay for one link.
#[derive(Clone, Debug, Default)]
pub struct LinkEnd {
    /// The name of the interface.
    pub interface: Option<String>,
    /// The relay's own address.
    pub address: Option<IpAddr>,
}

impl LinkEnd {
    /// Names the port, given the relay's other `ends`. A VLAN such as `wan0.20` is on the port `wan0`.
    /// Without an interface, the address stands for it.
    fn find_port<'a>(&'a self, ends: impl Iterator<Item = &'a Self>) -> Option<String> {
        let address = self.address.filter(|address| !address.is_loopback());
        let has_address = |end: &&Self| address.is_some() && end.address == address;
        let interface = self.interface.as_deref();
        let interface = interface
            .or_else(|| ends.filter(has_address).filter_map(|end| end.interface.as_deref()).min());
        let Some(mut port) = interface else { return address.map(|address| address.to_string()) };
        while let Some((parent, tag)) = port.rsplit_once('.')
            && tag.parse::<u16>().is_ok()
        {
            port = parent;
        }
        (port != LOOPBACK_INTERFACE).then(|| port.to_owned())
    }
}

impl Network {
    /// Adds the group `RELAY:PORT` to the links that share a port of a relay. `ends` has the sender's
    /// end of each direction.
    pub fn add_port_groups(&mut self, ends: &[LinkEnd]) {
        // The result must not depend on the order of an inventory's rows.
        let mut relays = Vec::from_iter(&self.relays);
        relays.sort_by_key(|relay| &relay.name);
        for relay in relays {
            let mut directions = relay.ports.clone();
            directions
                .retain(|id| self.links[id.to_link().to_index()].state != AdminState::Removed);
            let relay_ends = directions.iter().map(|id| &ends[id.to_index()]);
            let mut links_by_port = BTreeMap::<_, Vec<_>>::new();
            for (id, end) in directions.iter().zip(relay_ends.clone()) {
                if let Some(port) = end.find_port(relay_ends.clone()) {
                    links_by_port.entry(port).or_default().push(id.to_link());
                }
            }
            for (port, links) in links_by_port.into_iter().filter(|(_, links)| links.len() > 1) {
                let group = format!("{}:{port}", relay.name);
                for link in links {
                    let groups = &mut self.links[link.to_index()].shared_risk_groups;
                    if !groups.contains(&group) {
                        groups.push(group.clone());
                    }
                }
            }
        }
    }

    /// Like [`Self::add_port_groups`], for a stored format that has no such groups and no interfaces.
    pub fn add_address_groups(&mut self) {
        let ends = self.iter_directions().map(|id| LinkEnd {
            interface: None,
            address: self.get_link(id).addresses.map(|addresses| addresses[id.to_side()].ip()),
        });
        self.add_port_groups(&Vec::from_iter(ends));
    }
}
