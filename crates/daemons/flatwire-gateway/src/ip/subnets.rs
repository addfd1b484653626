//! The prefixes of an IP service.

use std::net::IpAddr;

use flatwire_client::RelayAddress;
use ipnet::IpNet;

use crate::message::hash_text;

/// Starts the name of each TUN device.
pub(super) const INTERFACE_PREFIX: &str = "fwip";

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Subnets {
    /// The name of the TUN device.
    pub interface: String,
    pub local_prefixes: Vec<IpNet>,
    pub peer_prefixes: Vec<IpNet>,
    /// The gateway's home relays.
    pub relays: Vec<RelayAddress>,
}

fn contains_address(prefixes: &[IpNet], address: IpAddr) -> bool {
    prefixes.iter().any(|prefix| prefix.contains(&address))
}

impl Subnets {
    pub(crate) fn new(
        service: &str,
        local_prefixes: Vec<IpNet>,
        peer_prefixes: Vec<IpNet>,
        relays: &[RelayAddress],
    ) -> Self {
        let interface = format!("{INTERFACE_PREFIX}{:08x}", hash_text(service));
        Self { interface, local_prefixes, peer_prefixes, relays: relays.to_vec() }
    }

    pub(super) fn is_local(&self, address: IpAddr) -> bool {
        contains_address(&self.local_prefixes, address)
    }

    pub(super) fn is_at_peer(&self, address: IpAddr) -> bool {
        contains_address(&self.peer_prefixes, address)
    }
}
