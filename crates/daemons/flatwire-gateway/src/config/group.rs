//! The services that share a flow in each direction.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use flatwire_client::{Bytes, FlowOptions};
use flatwire_model::{FlowOverhead, Protocol};

use super::{Device, Service};
use crate::message::{HEADER_BYTES, Message, ServiceId, hash_text};

pub(crate) const UNKNOWN_SERVICE_CAUSE: &str = "the peer has other services on this flow";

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
    /// The index in `services` for each [`Service::row_id`].
    pub row_indices: HashMap<ServiceId, usize>,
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
        Self {
            name,
            peers,
            protocol,
            flow,
            is_published: false,
            services: vec![service.into()],
            row_indices: HashMap::new(),
        }
    }

    /// Returns the [`Service::id`] for which a peer's `message` is, and what that service must put on its LAN.
    pub(crate) fn select_service(&self, message: Message) -> anyhow::Result<(ServiceId, Bytes)> {
        let find_row = |id| self.row_indices.get(&id).map(|&index| &self.services[index]);
        let (protocol, id, body) = match message {
            Message::Probe(_) => bail!("a probe is for no service"),
            Message::Frame(frame) => (Protocol::Goose, self.match_frame(&frame)?, frame),
            Message::RowFrame(id, rest) => {
                let group =
                    find_row(id).and_then(|service| service.incoming.as_ref()?.groups.first());
                let frame =
                    [&group.context(UNKNOWN_SERVICE_CAUSE)?[..HEADER_BYTES], &rest].concat();
                (Protocol::Goose, id, frame.into())
            }
            Message::Segment(id, body) => (Protocol::Tcp, id, body),
            Message::Datagram(id, body) => (Protocol::Udp, id, body),
            Message::Multicast(id, body) => (Protocol::Multicast, id, body),
            Message::Packet(id, body) => (Protocol::Ip, id, body),
        };
        ensure!(protocol == self.protocol, "its protocol is {protocol}, not {}", self.protocol);
        Ok((find_row(id).map_or(id, |service| service.id), body))
    }

    /// Returns the GOOSE frame that a gateway of this endpoint has sent as `message`, unless its row is unknown.
    pub(crate) fn restore_frame(&self, message: &Bytes) -> Option<Bytes> {
        match Message::decode(message)? {
            Message::Frame(frame) => Some(frame),
            Message::RowFrame(id, rest) => {
                let service = &self.services[*self.row_indices.get(&id)?];
                let Device::Goose { filter, .. } = &service.device else { return None };
                Some([&filter.groups.first()?[..HEADER_BYTES], &rest].concat().into())
            }
            _ => None,
        }
    }

    /// Returns the service for a `frame` that names none. Fails if that could be for either of two LANs.
    fn match_frame(&self, frame: &[u8]) -> anyhow::Result<ServiceId> {
        let mut matches = self.services.iter().filter(|service| service.takes_frame(frame));
        let first = matches.next().context(UNKNOWN_SERVICE_CAUSE)?;
        if let Some(other) = matches.find(|other| other.device != first.device) {
            bail!(
                "it may be for service {:?} or {:?}; raise the cluster version to 4, or give one a flow of its own",
                first.name,
                other.name
            );
        }
        Ok(first.id)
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
