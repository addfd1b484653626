//! The rows of `services.csv`: the device traffic that gateways carry, with both of its ends.

use std::borrow::Borrow;
use std::collections::BTreeSet;
use std::net::SocketAddr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::ip_service::{
    MulticastSelection, validate_group, validate_ip_contract, validate_prefixes,
};
use crate::{
    ClusterVersion, FlowOverhead, MAX_DESTINATION_COUNT, MAX_MESSAGE_BYTES,
    MIN_SERVICE_MESSAGE_BYTES, Network, NetworkError, Profile, Protocol, ServiceContract,
    validate_name,
};

/// Most services in a network.
pub const MAX_SERVICE_COUNT: usize = 60_000;
/// The limit of IEC 61850-8-1 on `gocbRef`.
pub const MAX_CONTROL_BLOCK_BYTES: usize = 129;
/// The limit of Linux on the name of an interface.
pub const MAX_INTERFACE_NAME_BYTES: usize = 15;

/// The GOOSE frames of a service. A frame must match every field that is set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GooseSelection {
    /// The destination MAC address.
    #[serde(with = "hex")]
    pub group: [u8; 6],
    /// The APPID.
    pub app_id: Option<u16>,
    /// The `gocbRef`.
    pub control_block: Option<String>,
    /// The publisher's longest repeat interval, within which it must first be heard.
    pub max_time_ms: Option<u32>,
    /// The LAN at the source. `None` selects the `interface` of the gateway's file.
    pub source_interface: Option<String>,
    /// The same at each destination.
    pub destination_interface: Option<String>,
}

/// The devices at the two ends of a service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum Transport {
    /// Frames from the source's LAN to that of each destination.
    Goose(GooseSelection),
    /// Datagrams between the clients of the source's `listen` address and the destination's device.
    Udp { listen: SocketAddr, connect: SocketAddr },
    /// Connections from the source's `listen` address to the destination's device.
    Tcp { listen: SocketAddr, connect: SocketAddr },
    /// Datagrams from the source's LAN to the same group on that of each destination. It requires cluster version 3.
    Multicast(MulticastSelection),
    /// Packets between the subnets of the two gateways. It requires cluster version 3.
    Ip { source_prefixes: Vec<IpNet>, destination_prefixes: Vec<IpNet> },
}

/// One kind of device traffic between gateways.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Service {
    /// Unique in the network.
    pub name: String,
    /// The endpoint of the gateway at the publisher or at the clients.
    pub source: String,
    /// The endpoints of the other gateways. Only GOOSE and multicast have several.
    pub destinations: Vec<String>,
    /// The name of the flow from the source, and of the one back to it. Services may share it.
    pub flow: String,
    /// The protocol of the devices.
    pub profile: Profile,
    /// Its part of the flow.
    pub contract: ServiceContract,
    /// Its devices.
    pub transport: Transport,
}

impl Service {
    /// Returns whether the gateway of `endpoint` takes part.
    pub fn has_endpoint(&self, endpoint: &str) -> bool {
        self.source == endpoint || self.destinations.iter().any(|name| name == endpoint)
    }

    /// Iterates over the endpoints that send on its `flow`.
    pub fn iter_senders(&self) -> impl Iterator<Item = &str> {
        let has_return_flow = !self.transport.get_protocol().is_one_way();
        let destinations = self.destinations.iter().filter(move |_| has_return_flow);
        destinations.chain([&self.source]).map(String::as_str)
    }

    /// Returns the endpoints with which the gateway of `endpoint` exchanges the service's messages.
    pub fn list_peers(&self, endpoint: &str) -> &[String] {
        if self.source == endpoint {
            &self.destinations
        } else {
            std::slice::from_ref(&self.source)
        }
    }

    /// Returns the first reason why a gateway cannot run the service.
    pub fn validate(&self) -> Result<(), String> {
        let Self { name, source, destinations, flow, contract, transport, .. } = self;
        (validate_name("service", name).and_then(|()| validate_name("flow", flow)))
            .map_err(|error| error.to_string())?;
        let protocol = transport.get_protocol();
        if (self.profile == Profile::Ip) != (protocol == Protocol::Ip) {
            return Err(format!("profile {} does not go with protocol {protocol}", self.profile));
        } else if protocol == Protocol::Ip {
            validate_ip_contract(contract.class, contract.max_message_bytes)?;
        }
        let max_count = if protocol.is_one_way() { MAX_DESTINATION_COUNT } else { 1 };
        let names = BTreeSet::from_iter(destinations.iter().chain([source]));
        let header_bytes = FlowOverhead::new(protocol, contract.class).header_bytes;
        let size_range = MIN_SERVICE_MESSAGE_BYTES..=MAX_MESSAGE_BYTES - header_bytes;
        let rate_range = 1..=contract.peak_messages_per_second;
        if !(1..=max_count).contains(&destinations.len()) {
            Err(format!("destinations must list at least 1 and at most {max_count} endpoints"))
        } else if names.len() <= destinations.len() {
            Err("source and destinations must all be different endpoints".into())
        } else if !size_range.contains(&contract.max_message_bytes) {
            Err(format!("max_message_bytes must be {} to {}", size_range.start(), size_range.end()))
        } else if contract.deadline_ms == 0 || contract.burst_messages == 0 {
            Err("deadline_ms and burst_messages must be positive".into())
        } else if !rate_range.contains(&contract.reserved_messages_per_second) {
            Err("reserved_messages_per_second must be 1 to peak_messages_per_second".into())
        } else {
            transport.validate()
        }
    }
}

/// Lists the first three `names`, and counts the others.
pub fn summarize_names(names: &[impl Borrow<str>]) -> String {
    match names.split_at_checked(3) {
        Some((first, others @ [_, ..])) => format!("{}; {} more", first.join("; "), others.len()),
        _ => names.join("; "),
    }
}

impl Transport {
    /// Returns its kind.
    pub fn get_protocol(&self) -> Protocol {
        match self {
            Self::Goose(_) => Protocol::Goose,
            Self::Udp { .. } => Protocol::Udp,
            Self::Tcp { .. } => Protocol::Tcp,
            Self::Multicast(_) => Protocol::Multicast,
            Self::Ip { .. } => Protocol::Ip,
        }
    }

    fn validate(&self) -> Result<(), String> {
        let exceeds = |text: &Option<String>, limit| text.iter().any(|text| text.len() > limit);
        match self {
            Self::Goose(selection) if selection.group[0] & 1 == 0 => {
                Err("group must be a multicast MAC address such as 01:0c:cd:01:00:01".into())
            }
            Self::Goose(selection)
                if exceeds(&selection.control_block, MAX_CONTROL_BLOCK_BYTES) =>
            {
                Err(format!("control_block exceeds the limit of {MAX_CONTROL_BLOCK_BYTES} bytes"))
            }
            Self::Goose(GooseSelection { source_interface, destination_interface, .. })
            | Self::Multicast(MulticastSelection {
                source_interface, destination_interface, ..
            }) if exceeds(source_interface, MAX_INTERFACE_NAME_BYTES)
                || exceeds(destination_interface, MAX_INTERFACE_NAME_BYTES) =>
            {
                Err(format!(
                    "an interface name exceeds the limit of {MAX_INTERFACE_NAME_BYTES} bytes"
                ))
            }
            Self::Goose(_) => Ok(()),
            Self::Multicast(selection) => validate_group(selection.group, selection.publisher),
            Self::Ip { source_prefixes, destination_prefixes } => validate_prefixes([
                ("source_prefixes", source_prefixes),
                ("destination_prefixes", destination_prefixes),
            ]),
            Self::Udp { listen, connect } | Self::Tcp { listen, connect } => {
                if listen.ip().to_canonical().is_multicast() {
                    Err(format!("listen must be a unicast address, but {listen} is multicast"))
                } else if listen.port() == 0 || connect.port() == 0 {
                    Err("the ports of listen and connect must not be 0".into())
                } else if connect.ip().is_unspecified() {
                    Err(format!("connect must be the address of a device, not {connect}"))
                } else {
                    Ok(())
                }
            }
        }
    }
}

impl Network {
    /// Returns the first reason why the gateways cannot run `services`.
    pub fn check_services(&self) -> Result<(), NetworkError> {
        if self.services.len() > MAX_SERVICE_COUNT {
            return Err(NetworkError::LimitExceeded { kind: "service", limit: MAX_SERVICE_COUNT });
        }
        let mut names = BTreeSet::new();
        self.services.iter().try_for_each(|service| {
            let mut endpoints = service.destinations.iter().chain([&service.source]);
            let protocol = service.transport.get_protocol();
            let is_too_new = matches!(protocol, Protocol::Multicast | Protocol::Ip)
                && self.cluster_version < ClusterVersion::V3;
            let result = match endpoints.find(|name| self.find_endpoint(name).is_none()) {
                Some(name) => Err(format!("endpoint {name:?} is not defined")),
                None if !names.insert(&service.name) => Err("the name is already defined".into()),
                None if is_too_new => Err(format!(
                    "protocol {protocol} requires cluster version 3; finish the upgrade first"
                )),
                None => service.validate(),
            };
            result.map_err(|cause| NetworkError::InvalidService(service.name.clone(), cause))
        })
    }
}
