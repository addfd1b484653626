//! The kernel's state of a link's interface, routes and neighbors.

use std::fs;
use std::net::IpAddr;

use anyhow::{Context, ensure};
use flatwire_sys::interface_stack::{Interface, InterfaceTable};
use macaddr::MacAddr6;

/// Checks that cells from `address` can leave through the interface `name`, which by default is the
/// one that has the address. Returns that interface.
pub(crate) fn check_link<'a>(
    interfaces: &'a InterfaceTable,
    name: Option<&str>,
    address: IpAddr,
) -> anyhow::Result<Option<&'a Interface>> {
    let owner = interfaces.find_by_address(address);
    let interface = match name {
        Some(name) => {
            Some(interfaces.find_by_name(name).with_context(|| format!("{name} does not exist"))?)
        }
        None => owner,
    };
    if let Some(Interface { name, is_up, has_carrier, .. }) = interface {
        ensure!(is_up, "{name} is down");
        ensure!(has_carrier, "{name} has no carrier");
    }
    ensure!(
        owner.is_some() || address.is_loopback() || address.is_unspecified(),
        "{} lacks the address {address}",
        name.unwrap_or("the host")
    );
    Ok(interface)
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
