//! The layout of a control record's body.

use flatwire_model::{
    ControlDatagram, ControlPriority, Link, Network, NodeId, PlannerId, PortIndex, RecordBody,
    RelayId,
};
use serde::{Deserialize, Serialize};

use crate::messages::{decode, encode};

/// Most bytes of a [`FloodPacket::Update`] that are not advertisements.
pub(crate) const UPDATE_HEADER_BYTES: usize = 25;
/// See [`Advertisement::down_ports`].
pub(crate) const SLOW_PORT_SHIFT: usize = 32;
/// Addresses from this value on are planners.
const FIRST_PLANNER_ADDRESS: u16 = 0xff00;

/// The low bytes of a relay's random boot identifier. Zero if it is unknown.
pub(crate) type BootTag = [u8; 4];

pub(crate) fn to_boot_tag(boot_id: u64) -> BootTag {
    (boot_id as u32).to_be_bytes()
}

/// A checksum of what the delay bounds assume about some links.
pub(crate) type LinkDigest = [u8; 4];

pub(crate) fn compute_link_digest<'a>(
    network: &Network,
    links: impl IntoIterator<Item = &'a Link>,
) -> LinkDigest {
    let mut hasher = crc32fast::Hasher::new();
    for link in links {
        let forwards = link.relays.map(|relay| network.get_relay(relay).transit);
        let latencies = (link.latency_ns, link.min_latency_ns, link.floor_latency_ns);
        hasher.update(&encode(&(
            link.relays,
            forwards,
            link.schedules,
            latencies,
            link.capacity_bps,
        )));
    }
    hasher.finalize().to_be_bytes()
}

/// One relay's view of its links. Of two advertisements from one origin the greater is the newer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Advertisement {
    pub sequence_number: u64,
    /// Bit `i` is set if the link on port `i` is out of service. On a relay with at most
    /// [`SLOW_PORT_SHIFT`] ports, bit `SLOW_PORT_SHIFT + i` is also set if that link is only slow. That bit
    /// alone is set if the link is in service, and the neighbor has an earlier network version. A release that
    /// does not know such a bit passes it on, and ignores it.
    pub down_ports: u64,
    /// Whether the relay forwards but cannot deliver messages yet.
    pub is_starting: bool,
    /// Shows a restart to a relay that was cut off while this one was starting.
    pub boot_tag: BootTag,
}

impl Advertisement {
    pub(crate) fn is_port_down(&self, port: PortIndex) -> bool {
        self.down_ports >> port.to_index() & 1 == 1
    }

    /// Returns whether `origin` has put the link on `port` in service for a neighbor with an earlier version.
    pub(crate) fn has_outdated_neighbor(
        &self,
        network: &Network,
        origin: RelayId,
        port: PortIndex,
    ) -> bool {
        has_slow_port_bits(network, origin)
            && !self.is_port_down(port)
            && self.down_ports >> (SLOW_PORT_SHIFT + port.to_index()) & 1 == 1
    }
}

pub(crate) fn has_slow_port_bits(network: &Network, relay: RelayId) -> bool {
    network.relays.get(relay.to_index()).is_some_and(|relay| relay.ports.len() <= SLOW_PORT_SHIFT)
}

/// A relay's own state, as it appears in every flood record.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct NeighborState {
    pub is_starting: bool,
    pub network_version: u64,
    /// Covers only this link if all of the relay's neighbors have later versions, and otherwise all links.
    pub link_digest: LinkDigest,
    /// Whether further advertisements wait for this link.
    pub has_backlog: bool,
}

/// Follows the [`NeighborState`] in a one-hop record of priority [`ControlPriority::LinkState`].
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum FloodPacket {
    Update {
        packet_id: u32,
        /// Requests the whole database: the sender may have restarted without the receiver
        /// taking the link out of service.
        is_sync_requested: bool,
        advertisements: Vec<(RelayId, Advertisement)>,
    },
    Ack {
        packet_ids: Vec<u32>,
    },
}

/// The content of a control record.
pub(crate) enum ControlBody {
    Flood { sender: NeighborState, packet: FloodPacket },
    Datagram(ControlDatagram),
}

fn encode_address(node: NodeId) -> [u8; 2] {
    match node {
        NodeId::Relay(relay) => relay.0,
        NodeId::Planner(planner) => FIRST_PLANNER_ADDRESS + u16::from(planner.0),
    }
    .to_be_bytes()
}

fn decode_address(bytes: [u8; 2]) -> NodeId {
    match u16::from_be_bytes(bytes) {
        FIRST_PLANNER_ADDRESS.. => NodeId::Planner(PlannerId(bytes[1])),
        address => NodeId::Relay(RelayId(address)),
    }
}

/// Returns the record body for `datagram`, or `None` if its payload is too long.
pub(crate) fn encode_datagram(datagram: &ControlDatagram) -> Option<RecordBody> {
    let mut body = RecordBody::new();
    body.extend(encode_address(datagram.source));
    body.extend(encode_address(datagram.destination));
    body.push(datagram.route_variant);
    body.try_extend_from_slice(&datagram.payload).ok()?;
    Some(body)
}

/// Parses a record body. Returns `None` if it is malformed.
pub(crate) fn decode_body(priority: ControlPriority, body: &[u8]) -> Option<ControlBody> {
    if priority == ControlPriority::LinkState {
        return decode(body).map(|(sender, packet)| ControlBody::Flood { sender, packet });
    }
    let (&source, body) = body.split_first_chunk()?;
    let (&destination, body) = body.split_first_chunk()?;
    let (&route_variant, payload) = body.split_first()?;
    Some(ControlBody::Datagram(ControlDatagram {
        source: decode_address(source),
        destination: decode_address(destination),
        priority,
        route_variant,
        payload: payload.to_vec(),
    }))
}
