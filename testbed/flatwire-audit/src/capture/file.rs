//! Reads the packets of a pcap or pcapng file, and removes their link-layer headers.

use std::io::{self, Read};

use etherparse::{EtherType, LaxSlicedPacket};
use pcap_file::DataLink;
use pcap_file::pcap::{PcapReadError, PcapReader};
use pcap_file::pcapng::{Block, PcapNgReadError, PcapNgReader};

const PCAPNG_MAGIC: [u8; 4] = [0x0A, 0x0D, 0x0D, 0x0A];
/// The upper bits of a pcap header's link type give the length of the frame check sequence.
const LINK_TYPE_MASK: u32 = 0xFFFF;

/// The reason why a capture cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum CaptureError {
    /// The start of the file cannot be read.
    #[error("cannot read the file header: {0}")]
    Header(#[from] io::Error),
    /// The pcap reader failed.
    #[error("not a valid pcap or pcapng file: {0}")]
    Pcap(#[from] PcapReadError),
    /// The pcapng reader failed.
    #[error("not a valid pcapng file: {0}")]
    PcapNg(#[from] PcapNgReadError),
    /// The link-layer header type is not supported.
    #[error("the link type is {0:?}; expected Ethernet, Linux SLL, Linux SLL2 or raw IP")]
    LinkType(DataLink),
    /// A pcapng packet has no usable timestamp or interface.
    #[error("a packet is not in an enhanced packet block of a described interface")]
    PacketBlock,
}

/// Returns `None` for a frame that is too short or malformed.
fn parse_frame(
    link_type: DataLink,
    frame: &[u8],
) -> Result<Option<LaxSlicedPacket<'_>>, CaptureError> {
    let parse_cooked_frame = |protocol_offset: usize, header_bytes: usize| {
        let protocol = u16::from_be_bytes(*frame.get(protocol_offset..)?.first_chunk()?);
        Some(LaxSlicedPacket::from_ether_type(EtherType(protocol), frame.get(header_bytes..)?))
    };
    Ok(match link_type {
        DataLink::ETHERNET => LaxSlicedPacket::from_ethernet(frame).ok(),
        DataLink::LINUX_SLL => parse_cooked_frame(14, 16),
        DataLink::LINUX_SLL2 => parse_cooked_frame(0, 20),
        DataLink::RAW | DataLink::IPV4 | DataLink::IPV6 => LaxSlicedPacket::from_ip(frame).ok(),
        _ => return Err(CaptureError::LinkType(link_type)),
    })
}

/// Passes each packet and its capture time to `handle_packet`. Returns whether the file ends
/// within a packet, as it does if the capturing process was killed.
pub(super) fn read_packets(
    mut reader: impl Read,
    mut handle_packet: impl FnMut(u64, Option<LaxSlicedPacket<'_>>),
) -> Result<bool, CaptureError> {
    let mut magic = [0; 4];
    reader.read_exact(&mut magic)?;
    let reader = magic.as_slice().chain(reader);
    let result = if magic == PCAPNG_MAGIC {
        read_pcapng_packets(PcapNgReader::new(reader)?, &mut handle_packet)
    } else {
        read_pcap_packets(PcapReader::new(reader)?, &mut handle_packet)
    };
    match result {
        Err(
            CaptureError::Pcap(PcapReadError::Io(error))
            | CaptureError::PcapNg(PcapNgReadError::Io(error)),
        ) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(true),
        result => result.map(|()| false),
    }
}

fn read_pcap_packets(
    mut reader: PcapReader<impl Read>,
    handle_packet: &mut impl FnMut(u64, Option<LaxSlicedPacket<'_>>),
) -> Result<(), CaptureError> {
    let link_type = DataLink::from(u32::from(reader.header().datalink) & LINK_TYPE_MASK);
    while let Some(packet) = reader.next_packet().transpose()? {
        handle_packet(packet.timestamp().as_nanos() as u64, parse_frame(link_type, packet.data())?);
    }
    Ok(())
}

fn read_pcapng_packets(
    mut reader: PcapNgReader<impl Read>,
    handle_packet: &mut impl FnMut(u64, Option<LaxSlicedPacket<'_>>),
) -> Result<(), CaptureError> {
    while let Some((block, state)) = reader.next_block().transpose()? {
        match block {
            Block::EnhancedPacket(packet) => {
                let interface = state.interfaces().get(packet.interface_id as usize);
                let link_type = interface.ok_or(CaptureError::PacketBlock)?.linktype;
                let time_ns = packet.timestamp.as_nanos() as u64;
                handle_packet(time_ns, parse_frame(link_type, &packet.data)?);
            }
            Block::SimplePacket(_) | Block::Packet(_) => return Err(CaptureError::PacketBlock),
            _ => {}
        }
    }
    Ok(())
}
