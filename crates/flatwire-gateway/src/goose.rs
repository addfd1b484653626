//! GOOSE frames, carried byte for byte with every repeat.

use std::sync::Arc;

use anyhow::Context;

use crate::alarm::AlarmKind;
use crate::device_socket::{DeviceSocket, PACKET_BUFFER_BYTES};
use crate::uplink::Uplink;

const GOOSE_ETHER_TYPE: u16 = 0x88b8;
/// The size of the destination and source addresses.
const ADDRESS_BYTES: usize = 12;

/// Selects the frames that leave the LAN.
#[derive(Clone, Debug)]
pub(crate) struct FrameFilter {
    pub groups: Vec<[u8; 6]>,
    /// Source addresses; empty selects all.
    pub publishers: Vec<[u8; 6]>,
}

impl FrameFilter {
    /// Returns whether some frame matches both filters.
    pub fn overlaps(&self, other: &Self) -> bool {
        let intersects = |first: &[[u8; 6]], second: &[[u8; 6]]| {
            first.iter().any(|address| second.contains(address))
        };
        intersects(&self.groups, &other.groups)
            && (self.publishers.is_empty()
                || other.publishers.is_empty()
                || intersects(&self.publishers, &other.publishers))
    }

    fn matches(&self, frame: &[u8]) -> bool {
        let [destination, source, ..] = frame.as_chunks().0 else { return false };
        self.groups.contains(destination)
            && (self.publishers.is_empty() || self.publishers.contains(source))
    }
}

pub(crate) struct GooseAdapter {
    socket: DeviceSocket,
    filter: FrameFilter,
    /// The filters of all services on this interface.
    interface_filters: Vec<FrameFilter>,
    uplink: Arc<Uplink>,
}

impl GooseAdapter {
    pub fn open(
        interface: &str,
        filter: FrameFilter,
        interface_filters: Vec<FrameFilter>,
        uplink: Arc<Uplink>,
    ) -> anyhow::Result<Self> {
        let index = nix::net::if_::if_nametoindex(interface)
            .with_context(|| format!("interface {interface:?} does not exist"))?;
        let socket =
            flatwire_sys::ethernet::open_ethernet_socket(index, GOOSE_ETHER_TYPE, &filter.groups)
                .and_then(DeviceSocket::new)
                .with_context(|| {
                    format!("cannot open a raw socket on {interface:?}, which requires CAP_NET_RAW")
                })?;
        Ok(Self { socket, filter, interface_filters, uplink })
    }

    /// Sends the LAN's matching frames to the peers. Never returns.
    pub async fn forward_frames(self: Arc<Self>) {
        let mut buffer = vec![0; PACKET_BUFFER_BYTES];
        loop {
            let info = self.socket.receive_packet(&mut buffer, &self.uplink).await;
            let frame = &buffer[..info.length];
            if self.filter.matches(frame) {
                let (addresses, body) = frame.split_at(ADDRESS_BYTES);
                let frame = [addresses, info.vlan_tag.as_slice().as_flattened(), body].concat();
                let _ = self.uplink.send_message(frame.into(), info.age);
            }
        }
    }

    /// Puts a peer's frame on the LAN. A frame that a gateway with this configuration would send
    /// back is refused, so no loop forms even while both gateways of a pair are active.
    pub fn inject_frame(&self, frame: &[u8]) {
        if !is_goose_frame(frame) {
            self.uplink
                .raise_alarm(AlarmKind::MessageUnexpected, "the message is not a GOOSE frame");
        } else if self.interface_filters.iter().any(|filter| filter.matches(frame)) {
            let detail =
                "a peer's frame matches the local groups and could loop; list the local publishers";
            self.uplink.raise_alarm(AlarmKind::MessageUnexpected, detail);
        } else if let Err(error) = self.socket.get_socket().send(frame) {
            self.uplink
                .raise_alarm(AlarmKind::DeviceError, format_args!("cannot send a frame: {error}"));
        }
    }
}

fn is_goose_frame(frame: &[u8]) -> bool {
    matches!(
        frame.get(ADDRESS_BYTES..),
        Some(
            [0x88, 0xb8, ..]
                | [0x81, 0x00, _, _, 0x88, 0xb8, ..]
                | [0x88, 0xa8, _, _, 0x88, 0xb8, ..]
        )
    )
}
