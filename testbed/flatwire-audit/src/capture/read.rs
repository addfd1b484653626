//! Separates the cells of a capture file from other packets.

use std::collections::BTreeMap;
use std::io::Read;
use std::net::{IpAddr, SocketAddr};

use etherparse::{LaxNetSlice, LaxSlicedPacket, TransportSlice};

use super::file::{CaptureError, read_packets};
use super::{PacketFields, Schedule};

const UDP_HEADER_BYTES: u16 = 8;

/// A UDP datagram between the link's two sockets.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Cell {
    /// The capture time.
    pub time_ns: u64,
    /// The counter with which the payload starts.
    pub cell_index: u64,
    /// The size of the UDP payload on the wire, whatever the capture's snapshot length.
    pub size_bytes: u16,
    /// What else an observer sees of the packet.
    pub fields: PacketFields,
}

/// The packets of one link direction.
#[derive(Clone, Debug, Default)]
pub struct Capture {
    /// In time order.
    pub cells: Vec<Cell>,
    /// The packets that are not cells of this link.
    pub foreign_packet_count: u64,
    /// The sender's socket, if there is a cell.
    pub source: Option<SocketAddr>,
    /// Whether the file ends within a packet, which is ignored.
    pub is_truncated: bool,
}

impl Capture {
    fn get_duration_ns(&self) -> u64 {
        self.cells
            .first()
            .zip(self.cells.last())
            .map_or(0, |(first, last)| last.time_ns - first.time_ns)
    }

    /// Returns the sum of the relative differences of cell size and cell rate from `schedule`.
    pub fn compute_mismatch(&self, schedule: &Schedule) -> f64 {
        let size_bytes = self.cells.get(self.cells.len() / 2).map_or(0, |cell| cell.size_bytes);
        let slot_count = self.get_duration_ns() / schedule.period_ns + 1;
        let scheduled_count = slot_count as f64 * schedule.cells_per_slot as f64;
        (f64::from(size_bytes) / schedule.cell_bytes as f64 - 1.0).abs()
            + (self.cells.len() as f64 / scheduled_count - 1.0).abs()
    }
}

fn parse_cell(packet: LaxSlicedPacket<'_>, time_ns: u64) -> Option<([SocketAddr; 2], Cell)> {
    let net = packet.net?;
    let [source, destination]: [IpAddr; 2] = match &net {
        LaxNetSlice::Ipv4(ip) => [ip.header().source().into(), ip.header().destination().into()],
        LaxNetSlice::Ipv6(ip) => [ip.header().source().into(), ip.header().destination().into()],
        LaxNetSlice::Arp(_) => return None,
    };
    let TransportSlice::Udp(udp) = packet.transport? else { return None };
    let cell = Cell {
        time_ns,
        cell_index: u64::from_be_bytes(*udp.payload().first_chunk()?),
        size_bytes: udp.length().checked_sub(UDP_HEADER_BYTES)?,
        fields: PacketFields::new(&net, &udp),
    };
    Some(([(source, udp.source_port()).into(), (destination, udp.destination_port()).into()], cell))
}

/// Reads a pcap or pcapng file. The link's sockets are the pair with the most datagrams. The second
/// result is the opposite direction, if its datagrams span at least half as much time.
pub fn read_capture(reader: impl Read) -> Result<(Capture, Option<Capture>), CaptureError> {
    let mut cells_by_sockets = BTreeMap::<_, Vec<Cell>>::new();
    let mut packet_count = 0;
    let is_truncated = read_packets(reader, |time_ns, packet| {
        packet_count += 1;
        if let Some((sockets, cell)) = packet.and_then(|packet| parse_cell(packet, time_ns)) {
            cells_by_sockets.entry(sockets).or_default().push(cell);
        }
    })?;
    let busiest = cells_by_sockets.iter().max_by_key(|(_, cells)| cells.len()).map(|pair| *pair.0);
    let directions = [busiest, busiest.map(|[source, destination]| [destination, source])];
    let [mut forward, reverse] = directions.map(|sockets| {
        let mut cells =
            sockets.and_then(|sockets| cells_by_sockets.remove(&sockets)).unwrap_or_default();
        cells.sort_by_key(|cell| cell.time_ns);
        let source = sockets.map(|[source, _]| source);
        Capture { cells, foreign_packet_count: 0, source, is_truncated }
    });
    let reverse = (2 * reverse.get_duration_ns() > forward.get_duration_ns()).then_some(reverse);
    let cell_count = forward.cells.len() + reverse.as_ref().map_or(0, |other| other.cells.len());
    forward.foreign_packet_count = packet_count - cell_count as u64;
    Ok((forward, reverse))
}
