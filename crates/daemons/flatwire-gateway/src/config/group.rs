//! The services that share a flow in each direction.

use std::sync::Arc;

use flatwire_client::FlowOptions;
use flatwire_model::{FlowOverhead, Protocol};

use super::{Device, Service};
use crate::message::hash_text;

/// Services with equal peers, class and protocol. A service of the gateway's file is a group of one.
#[derive(Debug, PartialEq)]
pub(crate) struct ServiceGroup {
    /// The name of its flows.
    pub name: String,
    pub peers: Vec<String>,
    pub protocol: Protocol,
    /// What its outgoing flow must cover, with the headers and probes. `None` if it only receives.
    pub flow: Option<FlowOptions>,
    /// Whether the services are rows of `services.csv`, whose flow is a circuit.
    pub is_published: bool,
    pub services: Vec<Arc<Service>>,
}

impl ServiceGroup {
    pub(super) fn from_file_service(service: Service) -> Self {
        let protocol = service.device.get_protocol();
        let flow = service.flow.clone().map(|mut flow| {
            let overhead = FlowOverhead::new(protocol, flow.class);
            flow.max_message_bytes += overhead.header_bytes;
            flow.burst_messages = flow.burst_messages.saturating_add(overhead.burst_messages);
            flow.peak_messages_per_second += f64::from(overhead.messages_per_second);
            flow
        });
        let (name, peers) = (service.name.clone(), service.peers.clone());
        Self { name, peers, protocol, flow, is_published: false, services: vec![service.into()] }
    }

    /// Returns whether `other` differs only in its services, and in the size of its flow.
    pub(crate) fn has_same_flows(&self, other: &Self) -> bool {
        (&self.peers, self.protocol, self.flow.is_some())
            == (&other.peers, other.protocol, other.flow.is_some())
    }

    /// Returns the digest of this gateway's probes, and the one that it expects in those of its peers.
    /// Each is a sum over the services, of the name and of what the sender does with the devices.
    pub(crate) fn compute_digests(&self) -> [u32; 2] {
        let [goose, udp, listen, connect, multicast, ip] =
            ["goose", "udp", "listen", "connect", "multicast", "ip"].map(hash_text);
        self.services.iter().fold([0u32; 2], |digests, service| {
            let roles = match service.device {
                Device::Goose { .. } => [goose; 2],
                Device::Udp { .. } => [udp; 2],
                Device::TcpListen(_) => [listen, connect],
                Device::TcpConnect(_) => [connect, listen],
                Device::Multicast(_) => [multicast; 2],
                Device::Ip(_) => [ip; 2],
            };
            [0, 1].map(|index| digests[index].wrapping_add(service.id ^ roles[index]))
        })
    }
}
