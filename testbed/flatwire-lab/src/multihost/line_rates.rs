//! Kernel rate limits for the links that leave a host.

use std::net::{Ipv4Addr, SocketAddrV4};

use anyhow::Context;
use flatwire_model::{DirectedLinkId, Network};

use crate::line::{ETHERNET_FRAMING_BYTES, compute_burst_bytes};
use crate::wiring::{Wiring, run_batch};

/// What an interface without a link layer, such as a tunnel, omits from a packet's length.
const ETHERNET_HEADER_BYTES: u64 = 14;
/// A link queues the cells of this time. Any further cell is dropped.
const QUEUE_TIME_S: f64 = 0.1;

/// The root queueing discipline of an interface. Dropping it restores the default one.
pub(super) struct LineRates {
    interface: String,
}

impl LineRates {
    /// Limits each direction that a relay of this host sends to another host to its link's capacity.
    /// Other packets pass unlimited. `address` is this host's.
    pub(super) fn apply(
        network: &Network,
        wiring: &Wiring,
        address: Ipv4Addr,
    ) -> anyhow::Result<Self> {
        let (interface, overhead_bytes) = find_interface(address)?;
        // `add` fails if the interface has a configuration of its own, which must not be deleted.
        run_batch("tc", &format!("qdisc add dev {interface} root handle 1: htb\n"))
            .with_context(|| format!("cannot limit the line rates on {interface}"))?;
        let line_rates = Self { interface };
        let directions = network.iter_directions().filter_map(|direction| {
            Some((direction, find_remote_destination(network, wiring, direction)?))
        });
        let classes = directions.zip(2..).map(|((direction, destination), index)| {
            line_rates.format_class(network, direction, destination, index, overhead_bytes)
        });
        run_batch("tc", &String::from_iter(classes))?;
        Ok(line_rates)
    }

    fn format_class(
        &self,
        network: &Network,
        direction: DirectedLinkId,
        destination: SocketAddrV4,
        index: u16,
        overhead_bytes: u64,
    ) -> String {
        let (interface, schedule) = (&self.interface, network.get_schedule(direction));
        let capacity_bps = network.get_link(direction).capacity_bps;
        let burst_bytes = compute_burst_bytes(schedule.cell_bytes, capacity_bps);
        let queue_cell_count = (schedule.cells_per_second() * QUEUE_TIME_S).ceil() as u64
            + u64::from(schedule.cells_per_slot);
        let (ip, port) = (destination.ip(), destination.port());
        format!(
            "class add dev {interface} parent 1: classid 1:{index:x} htb rate {capacity_bps}bit \
             overhead {overhead_bytes} burst {burst_bytes} cburst {burst_bytes} quantum {burst_bytes}\n\
             qdisc add dev {interface} parent 1:{index:x} pfifo limit {queue_cell_count}\n\
             filter add dev {interface} parent 1: protocol ip prio 1 u32 match ip dst {ip} \
             match ip protocol 17 0xff match ip dport {port} 0xffff flowid 1:{index:x}\n"
        )
    }
}

impl Drop for LineRates {
    fn drop(&mut self) {
        if let Err(error) = run_batch("tc", &format!("qdisc del dev {} root\n", self.interface)) {
            anstream::eprintln!("the rate limits on {} remain: {error:#}", self.interface);
        }
    }
}

/// Returns the address to which the cells of `direction` leave this host, if they do.
fn find_remote_destination(
    network: &Network,
    wiring: &Wiring,
    direction: DirectedLinkId,
) -> Option<SocketAddrV4> {
    let (ends, side) = (wiring.get_ends(direction), direction.to_side());
    let is_local = |relay| wiring.local_relays.contains(&relay);
    let destination = match ends.get_local_emulator_addresses() {
        Some(_) => ends.relay_addresses[1 - side],
        None => ends.get_packet_addresses(side)[1],
    };
    (is_local(network.get_sender(direction)) && !is_local(network.get_receiver(direction)))
        .then_some(destination)
}

/// Returns the interface that has `address`, and the bytes of a line that its packets' lengths omit.
fn find_interface(address: Ipv4Addr) -> anyhow::Result<(String, u64)> {
    let entries = Vec::from_iter(nix::ifaddrs::getifaddrs()?);
    let entry = entries.iter().find(|entry| {
        entry.address.and_then(|address| Some(address.as_sockaddr_in()?.ip())) == Some(address)
    });
    let name =
        &entry.with_context(|| format!("no interface has the address {address}"))?.interface_name;
    let has_link_layer = entries.iter().any(|entry| {
        entry.interface_name == *name
            && entry.address.is_some_and(|address| {
                address.as_link_addr().is_some_and(|address| address.halen() > 0)
            })
    });
    let header_bytes = if has_link_layer { 0 } else { ETHERNET_HEADER_BYTES };
    Ok((name.clone(), ETHERNET_FRAMING_BYTES + header_bytes))
}
