//! Snapshots of the kernel's interfaces, routes and neighbors.

use std::fs;
use std::net::IpAddr;

use anyhow::{Context, ensure};
use macaddr::MacAddr6;
use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use nix::net::if_::InterfaceFlags;

/// One entry for each interface, and one for each of its addresses.
pub(crate) struct InterfaceTable(Vec<InterfaceAddress>);

impl InterfaceTable {
    pub(crate) fn read() -> anyhow::Result<Self> {
        Ok(Self(getifaddrs().context("cannot list the interfaces")?.collect()))
    }

    /// Returns the index of the interface `name`, if it exists.
    pub(crate) fn find_index(&self, name: &str) -> Option<u32> {
        let mut entries = self.0.iter().filter(|entry| entry.interface_name == name);
        entries.find_map(|entry| Some(entry.address?.as_link_addr()?.ifindex() as u32))
    }

    /// Returns whether the interface `name` has `address`.
    pub(crate) fn has_address(&self, name: &str, address: IpAddr) -> bool {
        self.0
            .iter()
            .any(|entry| entry.interface_name == name && get_ip_address(entry) == Some(address))
    }

    /// Checks that cells from `address` can leave through `interface`, which by default is the one
    /// that has the address.
    pub(crate) fn check_link(
        &self,
        interface: Option<&str>,
        address: IpAddr,
    ) -> anyhow::Result<()> {
        let owner = self.0.iter().find(|entry| get_ip_address(entry) == Some(address));
        if let Some(name) = interface.or(owner.map(|entry| &*entry.interface_name)) {
            let entry = self.0.iter().find(|entry| entry.interface_name == name);
            let flags = entry.with_context(|| format!("{name} does not exist"))?.flags;
            ensure!(flags.contains(InterfaceFlags::IFF_UP), "{name} is down");
            ensure!(flags.contains(InterfaceFlags::IFF_LOWER_UP), "{name} has no carrier");
        }
        ensure!(
            owner.is_some() || address.is_loopback() || address.is_unspecified(),
            "{} lacks the address {address}",
            interface.unwrap_or("the host")
        );
        Ok(())
    }
}

fn get_ip_address(entry: &InterfaceAddress) -> Option<IpAddr> {
    let address = entry.address?;
    let ipv4_address = address.as_sockaddr_in().map(|address| address.ip().into());
    ipv4_address.or(address.as_sockaddr_in6().map(|address| address.ip().into()))
}

/// The text of the IPv4 neighbor table and of the main routing table.
#[derive(Default)]
pub(crate) struct StaticEntries {
    neighbors: String,
    routes: String,
}

impl StaticEntries {
    pub(crate) fn read() -> anyhow::Result<Self> {
        let read_table = |path| fs::read_to_string(path).context(path);
        Ok(Self { neighbors: read_table("/proc/net/arp")?, routes: read_table("/proc/net/route")? })
    }

    /// Returns the MAC address of the permanent entry for `address` on `interface`, if there is one.
    pub(crate) fn find_permanent_mac(&self, address: IpAddr, interface: &str) -> Option<MacAddr6> {
        // The flags 0x6 mean complete and permanent.
        iter_rows(&self.neighbors).find_map(|row| match row[..] {
            [ip, _, "0x6", mac, _, device] if ip.parse() == Ok(address) && device == interface => {
                mac.parse().ok()
            }
            _ => None,
        })
    }

    /// Returns whether the kernel has a route to `address` alone that has no interface.
    pub(crate) fn has_unreachable_route(&self, address: IpAddr) -> bool {
        self.has_route(address, "*")
    }

    /// Returns whether the kernel has a route to `address` alone through `interface`.
    pub(crate) fn has_route(&self, address: IpAddr, interface: &str) -> bool {
        let IpAddr::V4(address) = address else { return false };
        let destination = format!("{:08X}", u32::from_ne_bytes(address.octets()));
        iter_rows(&self.routes).any(|row| {
            matches!(row[..], [device, target, _, _, _, _, _, "FFFFFFFF", ..]
                if device == interface && target == destination)
        })
    }
}

fn iter_rows(table: &str) -> impl Iterator<Item = Vec<&str>> {
    table.lines().map(|line| line.split_whitespace().collect())
}
