//! The `[[goose]]`, `[[udp]]` and `[[tcp]]` tables.

use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use flatwire_client::{FlowClass, FlowOptions};
use flatwire_model::{
    MAX_DESTINATION_COUNT, MAX_INTERFACE_NAME_BYTES, Profile, Protocol, validate_name,
};
use macaddr::MacAddr6;
use serde::Deserialize;

use super::profile::FlowOverrides;
use crate::goose::FrameFilter;
use crate::ip::Subnets;
use crate::message::{ServiceId, hash_text};
use crate::udp::MulticastGroup;

/// Limits the size of the kernel's packet filter.
const MAX_GROUP_COUNT: usize = 256;

/// One kind of device traffic.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Service {
    pub name: String,
    pub id: ServiceId,
    /// Names a row together with the place to which it delivers, so that a gateway with another version of the row
    /// refuses the message. `None` for a service of the file, an IP service, and a row whose hash is not unique.
    pub row_id: Option<ServiceId>,
    pub peers: Vec<String>,
    /// Its own part of its flow. `None` if it only receives.
    pub flow: Option<FlowOptions>,
    /// Whether the service is GOOSE or has the trip class, even if it only receives.
    pub carries_trips: bool,
    pub profile: Profile,
    pub device: Device,
    /// The GOOSE frames of its flow that are for this service. `None` selects all.
    pub incoming: Option<FrameFilter>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Device {
    Goose { interface: String, filter: FrameFilter },
    Udp { listen: Option<SocketAddr>, connect: Option<SocketAddr> },
    TcpListen(SocketAddr),
    TcpConnect(SocketAddr),
    Multicast(MulticastGroup),
    Ip(Subnets),
}

impl Device {
    pub(crate) fn get_protocol(&self) -> Protocol {
        match self {
            Self::Goose { .. } => Protocol::Goose,
            Self::Udp { .. } => Protocol::Udp,
            Self::TcpListen(_) | Self::TcpConnect(_) => Protocol::Tcp,
            Self::Multicast(_) => Protocol::Multicast,
            Self::Ip(_) => Protocol::Ip,
        }
    }
}

impl fmt::Display for Device {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Goose { interface, .. } => interface.fmt(formatter),
            Self::Udp { listen, connect } => {
                connect.or(*listen).map_or(Ok(()), |address| address.fmt(formatter))
            }
            Self::TcpListen(address) | Self::TcpConnect(address) => address.fmt(formatter),
            Self::Multicast(group) => group.address.fmt(formatter),
            Self::Ip(subnets) => subnets.interface.fmt(formatter),
        }
    }
}

impl Service {
    pub(crate) fn takes_frame(&self, frame: &[u8]) -> bool {
        self.incoming.as_ref().is_none_or(|filter| filter.matches(frame))
    }

    /// Returns whether its packets have priority over the host's other traffic on the LAN.
    pub(crate) fn is_urgent(&self) -> bool {
        self.flow.as_ref().is_none_or(|flow| flow.class != FlowClass::Other)
    }

    pub(super) fn new(
        name: String,
        peers: Vec<String>,
        flow: FlowOptions,
        is_receive_only: bool,
        profile: Profile,
        device: Device,
    ) -> Result<Self, String> {
        validate_name("service", &name)
            .and_then(|()| peers.iter().try_for_each(|peer| validate_name("endpoint", peer)))
            .map_err(|error| error.to_string())?;
        if !(1..=MAX_DESTINATION_COUNT).contains(&peers.len()) {
            return Err(format!("peers must list 1 to {MAX_DESTINATION_COUNT} endpoints"));
        }
        if let Device::Udp { listen: Some(address), .. } | Device::TcpListen(address) = device
            && address.ip().to_canonical().is_multicast()
        {
            return Err(format!("listen must be a unicast address, but {address} is multicast"));
        }
        let carries_trips = matches!(device, Device::Goose { .. }) || flow.class == FlowClass::Trip;
        Ok(Self {
            id: hash_text(&name),
            row_id: None,
            incoming: None,
            name,
            peers,
            flow: (!is_receive_only).then_some(flow),
            carries_trips,
            profile,
            device,
        })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct GooseTable {
    /// The same at every end.
    name: String,
    /// Up to 16 gateways. Each gets every selected frame, and their frames are put on the LAN.
    peers: Vec<String>,
    /// The station LAN. With `groups` it is promiscuous, which turns off the adapter's VLAN filter.
    interface: String,
    /// Up to 256 destination MAC addresses that leave this LAN. Without it, the service only receives.
    #[serde(default)]
    groups: Vec<String>,
    /// Selects only these source MAC addresses.
    #[serde(default)]
    publishers: Vec<String>,
    /// The control blocks that share the flow. The default is the number of `groups` or `publishers`,
    /// whichever is larger.
    #[serde(default)]
    control_block_count: u16,
    /// The publishers' longest MaxTime. State it if it is over 10 s.
    max_time_ms: Option<u32>,
    /// `goose`, which is the default, or `goose_compact`.
    profile: Option<Profile>,
    /// A table that overrides the profile's contract.
    #[serde(default)]
    flow: FlowOverrides,
}

impl TryFrom<GooseTable> for Service {
    type Error = String;

    fn try_from(table: GooseTable) -> Result<Self, String> {
        let GooseTable { name, peers, interface, groups, publishers, control_block_count, .. } =
            table;
        let profile = table.profile.unwrap_or(Profile::Goose);
        if groups.is_empty() && !publishers.is_empty() {
            return Err("publishers requires groups".into());
        }
        if groups.len() > MAX_GROUP_COUNT {
            return Err(format!("groups exceeds the limit of {MAX_GROUP_COUNT} addresses"));
        }
        if !(1..=MAX_INTERFACE_NAME_BYTES).contains(&interface.len()) {
            return Err(format!("interface must have 1 to {MAX_INTERFACE_NAME_BYTES} bytes"));
        }
        let filter = FrameFilter {
            groups: parse_addresses(&groups, true)?,
            publishers: parse_addresses(&publishers, false)?,
            control_block_count,
            max_time: table.max_time_ms.map(|time_ms| Duration::from_millis(time_ms.into())),
            ..FrameFilter::default()
        };
        let flow =
            table.flow.apply(profile, Protocol::Goose, filter.count_devices() as u32, &peers)?;
        Self::new(
            name,
            peers,
            flow,
            groups.is_empty(),
            profile,
            Device::Goose { interface, filter },
        )
    }
}

fn parse_addresses(texts: &[String], is_multicast: bool) -> Result<Vec<[u8; 6]>, String> {
    let parse_address = |text: &String| match text.trim().parse::<MacAddr6>() {
        Ok(address) if address.is_multicast() == is_multicast => Ok(address.into_array()),
        _ if is_multicast => {
            Err(format!("group {text:?} is not a multicast MAC address such as 01:0c:cd:01:00:01"))
        }
        _ => Err(format!("publisher {text:?} is not a unicast MAC address")),
    };
    texts.iter().map(parse_address).collect()
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct UdpTable {
    /// The same at every end.
    name: String,
    /// Each datagram goes to every peer, but a reply only to the client that asked.
    peers: Vec<String>,
    /// The default contract.
    profile: Profile,
    /// The address to which the device sends.
    listen: Option<SocketAddr>,
    /// The device that gets the peers' datagrams; other hosts are then refused. Without it, they go to a
    /// sender at `listen`.
    connect: Option<SocketAddr>,
    /// Opens no return flow.
    #[serde(default)]
    receive_only: bool,
    /// As for GOOSE.
    #[serde(default)]
    flow: FlowOverrides,
}

impl TryFrom<UdpTable> for Service {
    type Error = String;

    fn try_from(table: UdpTable) -> Result<Self, String> {
        let UdpTable { name, peers, profile, listen, connect, receive_only, flow } = table;
        if listen.is_none() && connect.is_none() {
            return Err("a UDP service requires listen, connect or both".into());
        }
        let flow = flow.apply(profile, Protocol::Udp, 1, &peers)?;
        Self::new(name, peers, flow, receive_only, profile, Device::Udp { listen, connect })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct TcpTable {
    /// The same at every end.
    name: String,
    /// The gateway at the other end.
    peer: String,
    /// The default contract.
    profile: Profile,
    /// At the clients' gateway: the address to which they connect.
    listen: Option<SocketAddr>,
    /// At the device's gateway: its address.
    connect: Option<SocketAddr>,
    /// As for GOOSE.
    #[serde(default)]
    flow: FlowOverrides,
}

impl TryFrom<TcpTable> for Service {
    type Error = String;

    fn try_from(table: TcpTable) -> Result<Self, String> {
        let device = match (table.listen, table.connect) {
            (Some(address), None) => Device::TcpListen(address),
            (None, Some(address)) => Device::TcpConnect(address),
            _ => return Err("a TCP service requires either listen or connect".into()),
        };
        let peers = vec![table.peer];
        let flow = table.flow.apply(table.profile, Protocol::Tcp, 1, &peers)?;
        Self::new(table.name, peers, flow, false, table.profile, device)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn receive_only_service_keeps_its_trip_class() {
        let text = "name = 'trip'\npeers = ['west']\nprofile = 'goose'\nconnect = '192.0.2.1:102'\nreceive_only = true";
        let service = Service::try_from(toml::from_str::<UdpTable>(text).unwrap()).unwrap();
        assert!(service.carries_trips && service.flow.is_none());
    }
}
