//! Separates the cells of a capture file from other packets.

use std::collections::BTreeMap;
use std::io::Read;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;

use etherparse::{LaxNetSlice, LaxSlicedPacket, TransportSlice};

use super::file::{CaptureError, read_packets};
use super::liveness::intersect_ranges;
use super::{PacketFields, Schedule};

const UDP_HEADER_BYTES: u16 = 8;
/// From this many datagrams on, the opposite direction is part of the capture however soon it ends.
const MIN_REVERSE_CELL_COUNT: usize = 16;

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
    /// The receiver's socket, if there is a cell.
    pub destination: Option<SocketAddr>,
    /// Whether the file ends within a packet, which is ignored.
    pub is_truncated: bool,
    /// From the first to the last cell of the opposite direction, if the file holds it.
    pub reverse_span_ns: Option<Range<u64>>,
}

impl Capture {
    fn get_span_ns(&self) -> Option<Range<u64>> {
        Some(self.cells.first()?.time_ns..self.cells.last()?.time_ns)
    }

    /// Returns the opposite direction of a file that has none of its cells.
    pub fn create_silent_reverse(&self) -> Self {
        Self { reverse_span_ns: self.get_span_ns(), ..Self::default() }
    }

    fn get_duration_ns(&self) -> u64 {
        self.get_span_ns().map_or(0, |span_ns| span_ns.end - span_ns.start)
    }

    /// Returns the sum of the relative differences of cell size and cell rate from those of a sender
    /// with `schedule` and `outages_ns`, and of the share of the cells that lie in those outages.
    pub fn compute_mismatch(&self, schedule: &Schedule, outages_ns: &[Range<u64>]) -> f64 {
        let size_bytes = self.cells.get(self.cells.len() / 2).map_or(0, |cell| cell.size_bytes);
        let span_ns = self.get_span_ns().unwrap_or_default();
        let overlaps_ns = outages_ns.iter().filter_map(|outage| intersect_ranges(outage, &span_ns));
        let outage_ns = overlaps_ns.map(|overlap| overlap.end - overlap.start).sum();
        let slot_count = self.get_duration_ns().saturating_sub(outage_ns) / schedule.period_ns + 1;
        let is_in_outage = |cell: &&Cell| outages_ns.iter().any(|ns| ns.contains(&cell.time_ns));
        let outage_cell_count = self.cells.iter().filter(is_in_outage).count();
        let scheduled_count = slot_count as f64 * schedule.cells_per_slot as f64;
        (f64::from(size_bytes) / schedule.cell_bytes as f64 - 1.0).abs()
            + (self.cells.len() as f64 / scheduled_count - 1.0).abs()
            + outage_cell_count as f64 / scheduled_count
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
/// result is the opposite direction, unless it has only a few datagrams in under half of the time.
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
        let [source, destination] = [0, 1].map(|end| sockets.map(|sockets| sockets[end]));
        Capture { cells, source, destination, is_truncated, ..Capture::default() }
    });
    let has_reverse = reverse.cells.len() >= MIN_REVERSE_CELL_COUNT
        || 2 * reverse.get_duration_ns() > forward.get_duration_ns();
    let reverse =
        has_reverse.then(|| Capture { reverse_span_ns: forward.get_span_ns(), ..reverse });
    forward.reverse_span_ns = reverse.as_ref().and_then(Capture::get_span_ns);
    let cell_count = forward.cells.len() + reverse.as_ref().map_or(0, |other| other.cells.len());
    forward.foreign_packet_count = packet_count - cell_count as u64;
    Ok((forward, reverse))
}
