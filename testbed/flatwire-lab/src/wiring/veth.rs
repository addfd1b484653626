//! A namespace for each relay, joined by rate-limited veth pairs.
//!
//! A direct link is one pair between two relays. An emulated link is two pairs, one from each
//! relay to the emulator's namespace.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsRawFd;

use anyhow::Context;
use flatwire_model::{DirectedLinkId, IP_UDP_HEADER_BYTES, Network, STANDARD_CELL_BYTES};
use nix::libc;
use socket2::{Domain, Protocol, SockFilter, Socket, Type};

use super::{LinkEnds, Namespace, derive_mac_address};
use crate::line::{ETHERNET_FRAMING_BYTES, compute_burst_bytes};
use crate::receive::configure_receiver;

const LINK_PORT: u16 = 4_790;

/// Gives each link a /29 of 10.0.0.0/8.
pub(super) fn allocate_addresses(is_emulated: &[bool]) -> Vec<LinkEnds> {
    let links = is_emulated.iter().enumerate().map(|(link_index, &is_emulated)| {
        LinkEnds::new(is_emulated, |side, is_emulator| {
            let offset = 8 * link_index + 1 + side + 2 * usize::from(is_emulator);
            SocketAddrV4::new(
                (Ipv4Addr::new(10, 0, 0, 0).to_bits() + offset as u32).into(),
                LINK_PORT,
            )
        })
    });
    links.collect()
}

pub(crate) struct Namespaces {
    /// Indexed by `RelayId`.
    pub relays: Vec<Namespace>,
    pub emulator: Namespace,
}

impl Namespaces {
    pub(super) fn create(
        network: &Network,
        links: &[LinkEnds],
        captured: &[DirectedLinkId],
    ) -> anyhow::Result<Self> {
        let relays =
            network.relays.iter().map(|_| Namespace::create()).collect::<Result<_, _>>()?;
        let namespaces = Self { relays, emulator: Namespace::create()? };
        namespaces.create_pairs(network, links)?;
        for (relay, namespace) in network.relays.iter().zip(&namespaces.relays) {
            // The rule keeps the host of a crashed relay from answering cells with ICMP errors.
            let mut ip_script = "link set lo up\nrule add ipproto icmp blackhole\n".to_owned();
            let mut tc_script = String::new();
            for &direction in &relay.ports {
                let interface = format_relay_interface(direction);
                let addresses =
                    links[direction.to_link().to_index()].get_packet_addresses(direction.to_side());
                ip_script += &format_interface_setup(&interface, addresses);
                if captured.contains(&direction) {
                    // The kernel then segments each GSO batch before the capture sees it.
                    ip_script += &format!("link set {interface} gso_max_segs 1\n");
                }
                tc_script += &format_rate_limit(network, direction);
            }
            namespace.run_batch("ip", &ip_script)?;
            namespace.run_batch("tc", &tc_script)?;
        }
        Ok(namespaces)
    }

    /// Opens a packet socket that receives every frame that the sender of `direction` emits on it.
    pub(crate) fn open_capture_socket(
        &self,
        network: &Network,
        ends: &LinkEnds,
        direction: DirectedLinkId,
    ) -> anyhow::Result<Socket> {
        let (namespace, interface) = self.get_peer(network, ends, direction);
        namespace.run_inside(|| open_packet_socket(&interface))
    }

    /// Returns the other end of the veth pair on which `direction` starts.
    fn get_peer(
        &self,
        network: &Network,
        ends: &LinkEnds,
        direction: DirectedLinkId,
    ) -> (&Namespace, String) {
        if ends.emulator_addresses.is_some() {
            return (&self.emulator, format!("wire{direction}"));
        }
        (
            &self.relays[network.get_receiver(direction).to_index()],
            format_relay_interface(direction.to_reverse()),
        )
    }

    fn create_pairs(&self, network: &Network, links: &[LinkEnds]) -> anyhow::Result<()> {
        let mut script = String::new();
        for direction in network.iter_directions() {
            let (ends, side) = (&links[direction.to_link().to_index()], direction.to_side());
            if ends.emulator_addresses.is_none() && side == 1 {
                continue;
            }
            let (peer_namespace, peer) = self.get_peer(network, ends, direction);
            let mtu = network.get_link(direction).max_cell_bytes().max(STANDARD_CELL_BYTES)
                + IP_UDP_HEADER_BYTES;
            let options = format!("mtu {mtu} numtxqueues 1 numrxqueues 1");
            script += &format!(
                "link add {} netns {} {options} type veth peer name {peer} netns {} {options}\n",
                format_relay_interface(direction),
                self.relays[network.get_sender(direction).to_index()].format_path(),
                peer_namespace.format_path(),
            );
            if let Some(addresses) = ends.emulator_addresses {
                script +=
                    &format_interface_setup(&peer, [addresses[side], ends.relay_addresses[side]]);
            }
        }
        self.emulator.run_batch("ip", &script)
    }
}

fn format_relay_interface(direction: DirectedLinkId) -> String {
    format!("cell{direction}")
}

fn format_interface_setup(interface: &str, addresses: [SocketAddrV4; 2]) -> String {
    let [local_ip, peer_ip] = addresses.map(|address| *address.ip());
    let [local_mac, peer_mac] = addresses
        .map(|address| derive_mac_address(address).map(|byte| format!("{byte:02x}")).join(":"));
    format!(
        "link set {interface} address {local_mac} up\n\
         address add {local_ip} peer {peer_ip} dev {interface}\n\
         neighbor add {peer_ip} lladdr {peer_mac} dev {interface} nud permanent\n"
    )
}

fn format_rate_limit(network: &Network, direction: DirectedLinkId) -> String {
    let capacity_bps = network.get_link(direction).capacity_bps;
    format!(
        "qdisc add dev {} root stab overhead {ETHERNET_FRAMING_BYTES} tbf rate {capacity_bps}bit burst {} latency 100ms\n",
        format_relay_interface(direction),
        compute_burst_bytes(network.get_schedule(direction).cell_bytes, capacity_bps),
    )
}

fn open_packet_socket(interface: &str) -> anyhow::Result<Socket> {
    let address = nix::ifaddrs::getifaddrs()?
        .filter(|entry| entry.interface_name == interface)
        .find_map(|entry| entry.address?.as_link_addr().copied())
        .with_context(|| format!("interface {interface} has no link-layer address"))?;
    let protocol = Protocol::from(i32::from((libc::ETH_P_ALL as u16).to_be()));
    let socket = Socket::new(Domain::PACKET, Type::RAW, Some(protocol))?;
    configure_receiver(&socket)?;
    socket.attach_filter(&create_incoming_filter())?;
    nix::sys::socket::bind(socket.as_raw_fd(), &address)?;
    // Until it was bound, the socket received the frames of every interface. They must be queued
    // before the capture starts and discards the queue.
    std::thread::sleep(std::time::Duration::from_millis(1));
    Ok(socket)
}

/// Returns a classic BPF program that rejects the frames that the interface itself sends.
fn create_incoming_filter() -> [SockFilter; 4] {
    use libc::{
        BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, PACKET_OUTGOING, SKF_AD_OFF, SKF_AD_PKTTYPE,
    };
    [
        SockFilter::new((BPF_LD | BPF_ABS) as u16, 0, 0, (SKF_AD_OFF + SKF_AD_PKTTYPE) as u32),
        SockFilter::new((BPF_JMP | BPF_JEQ) as u16, 0, 1, PACKET_OUTGOING.into()),
        SockFilter::new(BPF_RET as u16, 0, 0, 0),
        SockFilter::new(BPF_RET as u16, 0, 0, u32::MAX),
    ]
}
