//! Reads a pcap file and separates cells from other packets.

use std::collections::BTreeMap;
use std::io::Read;
use std::net::{IpAddr, SocketAddr};

use etherparse::{LaxNetSlice, LaxSlicedPacket, TransportSlice};
use pcap_file::DataLink;
use pcap_file::pcap::{PcapReadError, PcapReader};

use super::PacketFields;

const UDP_HEADER_BYTES: u16 = 8;

/// The reason why a capture cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum CaptureError {
    #[error("not a complete classic pcap file")]
    Format(#[from] PcapReadError),
    #[error("the link type is {0:?}; expected Ethernet")]
    LinkType(DataLink),
}

/// A UDP datagram between the link's two sockets.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Cell {
    pub time_ns: u64,
    pub cell_index: u64,
    /// The size of the UDP payload on the wire, whatever the capture's snapshot length.
    pub size_bytes: u16,
    pub fields: PacketFields,
}

/// The packets of one link direction.
#[derive(Clone, Debug, Default)]
pub struct Capture {
    /// In time order.
    pub cells: Vec<Cell>,
    pub foreign_packet_count: u64,
}

fn parse_cell(frame: &[u8], time_ns: u64) -> Option<([SocketAddr; 2], Cell)> {
    let packet = LaxSlicedPacket::from_ethernet(frame).ok()?;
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

/// Reads a classic pcap file. The link's sockets are the pair with the most datagrams.
pub fn read_capture(reader: impl Read) -> Result<Capture, CaptureError> {
    let mut reader = PcapReader::new(reader)?;
    if reader.header().datalink != DataLink::ETHERNET {
        return Err(CaptureError::LinkType(reader.header().datalink));
    }
    let mut cells_by_sockets = BTreeMap::<_, Vec<Cell>>::new();
    let mut packet_count = 0;
    while let Some(packet) = reader.next_packet().transpose()? {
        packet_count += 1;
        let time_ns = packet.timestamp().as_nanos() as u64;
        if let Some((sockets, cell)) = parse_cell(packet.data(), time_ns) {
            cells_by_sockets.entry(sockets).or_default().push(cell);
        }
    }
    let mut cells = cells_by_sockets.into_values().max_by_key(Vec::len).unwrap_or_default();
    cells.sort_by_key(|cell| cell.time_ns);
    Ok(Capture { foreign_packet_count: packet_count - cells.len() as u64, cells })
}
