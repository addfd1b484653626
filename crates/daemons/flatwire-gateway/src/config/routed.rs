//! The `[[multicast]]` and `[[ip]]` tables.

use std::net::{IpAddr, SocketAddr};

use flatwire_client::RelayAddress;
use flatwire_model::ip_service::{validate_group, validate_ip_contract, validate_prefixes};
use flatwire_model::{MAX_INTERFACE_NAME_BYTES, Profile, Protocol};
use ipnet::IpNet;
use serde::Deserialize;

use super::profile::FlowOverrides;
use super::{Device, Service};
use crate::ip::Subnets;
use crate::udp::MulticastGroup;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct MulticastTable {
    /// The same at every end.
    name: String,
    /// Up to 16 gateways. Each gets every datagram, and theirs are sent to `group`.
    peers: Vec<String>,
    /// `goose`, `goose_compact` or `c37118`.
    profile: Profile,
    /// The station LAN.
    interface: String,
    /// The multicast address and the port.
    group: SocketAddr,
    /// Selects only this source address.
    publisher: Option<IpAddr>,
    /// As for GOOSE.
    max_time_ms: Option<u32>,
    /// Takes nothing from this LAN.
    #[serde(default)]
    receive_only: bool,
    /// As for GOOSE.
    #[serde(default)]
    flow: FlowOverrides,
}

impl TryFrom<MulticastTable> for Service {
    type Error = String;

    fn try_from(table: MulticastTable) -> Result<Self, String> {
        let MulticastTable { name, peers, profile, interface, publisher, max_time_ms, .. } = table;
        validate_group(table.group, publisher)?;
        if !(1..=MAX_INTERFACE_NAME_BYTES).contains(&interface.len()) {
            return Err(format!("interface must have 1 to {MAX_INTERFACE_NAME_BYTES} bytes"));
        }
        let flow = table.flow.apply(profile, Protocol::Multicast, 1, &peers)?;
        let group = MulticastGroup { address: table.group, interface, publisher, max_time_ms };
        Self::new(name, peers, flow, table.receive_only, profile, Device::Multicast(group))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct IpTable {
    /// The same at both ends.
    name: String,
    /// The gateway at the other end.
    peer: String,
    /// Up to 64 subnets of this site.
    local_prefixes: Vec<IpNet>,
    /// The peer's `local_prefixes`.
    peer_prefixes: Vec<IpNet>,
    /// Overrides the booked share.
    #[serde(default)]
    flow: FlowOverrides,
}

impl IpTable {
    pub(super) fn into_service(self, relays: &[RelayAddress]) -> Result<Service, String> {
        let Self { name, peer, local_prefixes, peer_prefixes, flow } = self;
        validate_prefixes([
            ("local_prefixes", &local_prefixes),
            ("peer_prefixes", &peer_prefixes),
        ])?;
        let peers = vec![peer];
        let flow = flow.apply(Profile::Ip, Protocol::Ip, 1, &peers)?;
        validate_ip_contract(flow.class, flow.max_message_bytes)?;
        let device = Device::Ip(Subnets::new(&name, local_prefixes, peer_prefixes, relays));
        Service::new(name, peers, flow, false, Profile::Ip, device)
    }
}
