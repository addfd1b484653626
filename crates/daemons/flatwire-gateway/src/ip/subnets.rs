//! The prefixes of an IP service, and its device and routes in the kernel.

use std::io;
use std::net::IpAddr;

use anyhow::Context;
use flatwire_client::RelayAddress;
use flatwire_sys::interface_stack::InterfaceTable;
use flatwire_sys::netlink::send_request;
use ipnet::IpNet;
use netlink_packet_core::{NLM_F_CREATE, NLM_F_EXCL};
use netlink_packet_route::route::{
    RouteAttribute, RouteHeader, RouteMessage, RouteProtocol, RouteScope, RouteType,
};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use tun_rs::{AsyncDevice, DeviceBuilder};

use crate::message::hash_text;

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
        let interface = format!("fwip{:08x}", hash_text(service));
        Self { interface, local_prefixes, peer_prefixes, relays: relays.to_vec() }
    }

    pub(super) fn is_local(&self, address: IpAddr) -> bool {
        contains_address(&self.local_prefixes, address)
    }

    pub(super) fn is_at_peer(&self, address: IpAddr) -> bool {
        contains_address(&self.peer_prefixes, address)
    }

    /// Iterates over this host's addresses within the local prefixes, each with the name of its interface.
    pub(crate) fn iter_local_addresses<'a>(
        &self,
        table: &'a InterfaceTable,
    ) -> impl Iterator<Item = (IpAddr, &'a str)> {
        let addresses = table.0.iter().flat_map(|interface| {
            interface.addresses.iter().map(|&address| (address, interface.name.as_str()))
        });
        addresses.filter(|&(address, _)| self.is_local(address))
    }

    /// Creates the device with a route for each of the peer's prefixes. The kernel deletes both with the descriptor.
    pub(super) fn create_device(&self, mtu: u16) -> anyhow::Result<(AsyncDevice, Routes)> {
        let device = DeviceBuilder::new()
            .name(&self.interface)
            .mtu(mtu)
            .build_async()
            .with_context(|| {
                format!(
                    "cannot create TUN device {:?}, which requires CAP_NET_ADMIN and /dev/net/tun",
                    self.interface
                )
            })?;
        let (interface_index, table) = (device.if_index()?, InterfaceTable::read()?);
        let mut routes = Routes(Vec::new());
        for &prefix in &self.peer_prefixes {
            let mut route = build_route(prefix, interface_index);
            // This host's own packets then pass the source checks. An address may be unusable, as while it is tentative.
            let mut sources = self.iter_local_addresses(&table).map(|(address, _)| address);
            let source = sources.find(|address| address.is_ipv4() == prefix.addr().is_ipv4());
            let mut preferred = route.clone();
            preferred
                .attributes
                .extend(source.map(|address| RouteAttribute::PrefSource(address.into())));
            match add_route(&preferred) {
                Ok(()) => route = preferred,
                Err(_) => {
                    add_route(&route).with_context(|| format!("cannot add a route to {prefix}"))?
                }
            }
            routes.0.push(route);
        }
        Ok((device, routes))
    }
}

pub(super) struct Routes(Vec<RouteMessage>);

impl Routes {
    /// Adds those that the kernel or an administrator has removed. Returns false if that is impossible.
    pub(super) fn restore_routes(&self) -> bool {
        let mut errors = self.0.iter().filter_map(|route| add_route(route).err());
        errors.all(|error| error.kind() == io::ErrorKind::AlreadyExists)
    }
}

fn build_route(prefix: IpNet, interface_index: u32) -> RouteMessage {
    let mut route = RouteMessage::default();
    let header = &mut route.header;
    header.address_family =
        if prefix.addr().is_ipv4() { AddressFamily::Inet } else { AddressFamily::Inet6 };
    header.destination_prefix_length = prefix.prefix_len();
    (header.table, header.protocol) = (RouteHeader::RT_TABLE_MAIN, RouteProtocol::Static);
    (header.scope, header.kind) = (RouteScope::Link, RouteType::Unicast);
    route.attributes = vec![
        RouteAttribute::Destination(prefix.addr().into()),
        RouteAttribute::Oif(interface_index),
    ];
    route
}

fn add_route(route: &RouteMessage) -> io::Result<()> {
    send_request(RouteNetlinkMessage::NewRoute(route.clone()), NLM_F_CREATE | NLM_F_EXCL).map(drop)
}
