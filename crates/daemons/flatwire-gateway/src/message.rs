//! The framing of the messages between gateways.
//!
//! A GOOSE frame adds nothing to a trip's booking. Its first byte is odd, since its destination is a multicast address.
//! From cluster version 4 on, the frame of a row has a header in place of the first five bytes of that address, which the
//! row states. Any other message starts with an even type. The answer to a probe is its outcome, which needs no flow in
//! the other direction.

use aws_lc_rs::digest::{SHA256, digest};
use flatwire_client::Bytes;
use flatwire_flow::probe::PROBE_PREFIX;

/// The length of the type and the service of a segment or datagram.
pub(crate) const HEADER_BYTES: usize = 5;
/// The length of a probe without clients.
pub(crate) const PROBE_BYTES: usize = PROBE_PREFIX.len() + 8;
/// The length of each client in a probe.
pub(crate) const CLIENT_BYTES: usize = 8;
/// Precedes the version in a probe. No service has this identifier.
const VERSION_ID: ServiceId = 0;
/// Precedes a [`SenderStatus`]. Earlier releases take the pair for a client of a service that they lack.
const STATUS_ID: ServiceId = u32::MAX;
/// Precedes the interval of the probes in the same way.
const INTERVAL_ID: ServiceId = u32::MAX - 1;
const SEGMENT_TYPE: u8 = 2;
const DATAGRAM_TYPE: u8 = 4;
const MULTICAST_TYPE: u8 = 6;
const PACKET_TYPE: u8 = 8;
const ROW_FRAME_TYPE: u8 = 10;

/// The [`hash_text`] of a service's name, or a [`crate::config::Service::row_id`].
pub(crate) type ServiceId = u32;

/// Why the services of a probe's sender may put nothing on the flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u32)]
pub(crate) enum SenderStatus {
    /// A publisher has not been heard since the start, and is not overdue yet.
    Pending = 1,
    Faulted = 2,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Probe {
    /// One more than in the previous probe of the flow.
    pub sequence: u32,
    /// Describes the services that the sender has on the flow.
    pub digest: u32,
    /// The low bits of the network version of those services, if they are published and the probe has room.
    pub table_version: Option<u32>,
    /// `None` if they work, or the probe has no room.
    pub status: Option<SenderStatus>,
    /// The time until the next probe, if that is longer than usual and the probe has room.
    pub interval_ms: Option<u32>,
    /// Some of the sender's UDP clients, whose sockets a restarted gateway must open again.
    pub clients: Vec<(ServiceId, u32)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Message {
    Frame(Bytes),
    /// The bytes are a frame without its first `HEADER_BYTES`.
    RowFrame(ServiceId, Bytes),
    Segment(ServiceId, Bytes),
    /// The bytes are an envelope and a datagram.
    Datagram(ServiceId, Bytes),
    Multicast(ServiceId, Bytes),
    /// The bytes are an IP packet.
    Packet(ServiceId, Bytes),
    Probe(Probe),
}

impl Message {
    pub(crate) fn encode(self) -> Bytes {
        let add_header = |message_type: u8, service: ServiceId, body: Bytes| {
            [&[message_type][..], &service.to_be_bytes(), &body].concat().into()
        };
        match self {
            Self::Frame(frame) => frame,
            Self::RowFrame(service, body) => add_header(ROW_FRAME_TYPE, service, body),
            Self::Segment(service, body) => add_header(SEGMENT_TYPE, service, body),
            Self::Datagram(service, body) => add_header(DATAGRAM_TYPE, service, body),
            Self::Multicast(service, body) => add_header(MULTICAST_TYPE, service, body),
            Self::Packet(service, body) => add_header(PACKET_TYPE, service, body),
            Self::Probe(Probe {
                sequence,
                digest,
                table_version,
                status,
                interval_ms,
                clients,
            }) => {
                let version = table_version.map(|version| (VERSION_ID, version));
                let words = [(sequence, digest)]
                    .into_iter()
                    .chain(version)
                    .chain(status.map(|status| (STATUS_ID, status as u32)))
                    .chain(interval_ms.map(|interval_ms| (INTERVAL_ID, interval_ms)))
                    .chain(clients)
                    .flat_map(<[u32; 2]>::from);
                PROBE_PREFIX.into_iter().chain(words.flat_map(u32::to_be_bytes)).collect()
            }
        }
    }

    pub(crate) fn decode(message: &Bytes) -> Option<Self> {
        if let Some(body) = message.strip_prefix(&PROBE_PREFIX) {
            let (pairs, []) = body.as_chunks::<CLIENT_BYTES>() else { return None };
            let mut pairs = pairs.iter().map(|&pair| u64::from_be_bytes(pair));
            let split_pair = |pair: u64| ((pair >> 32) as u32, pair as u32);
            let (sequence, digest) = split_pair(pairs.next()?);
            let mut pairs = pairs.map(split_pair).peekable();
            let table_version =
                pairs.next_if(|&(id, _)| id == VERSION_ID).map(|(_, version)| version);
            let status = pairs.next_if_map(|pair @ (id, value)| {
                SenderStatus::from_repr(value).filter(|_| id == STATUS_ID).ok_or(pair)
            });
            let interval_ms = pairs.next_if(|&(id, _)| id == INTERVAL_ID).map(|(_, value)| value);
            let clients = pairs.collect();
            return Some(Self::Probe(Probe {
                sequence,
                digest,
                table_version,
                status,
                interval_ms,
                clients,
            }));
        }
        let (&message_type, rest) = message.split_first()?;
        if message_type & 1 == 1 {
            return Some(Self::Frame(message.clone()));
        }
        let (service, body) =
            (u32::from_be_bytes(*rest.first_chunk()?), message.slice(HEADER_BYTES..));
        match message_type {
            ROW_FRAME_TYPE => Some(Self::RowFrame(service, body)),
            SEGMENT_TYPE => Some(Self::Segment(service, body)),
            DATAGRAM_TYPE => Some(Self::Datagram(service, body)),
            MULTICAST_TYPE => Some(Self::Multicast(service, body)),
            PACKET_TYPE => Some(Self::Packet(service, body)),
            _ => None,
        }
    }
}

/// Returns a nonzero hash that is the same on every host and in every release.
pub fn hash_text(text: &str) -> u32 {
    let bytes = *digest(&SHA256, text.as_bytes()).as_ref().first_chunk().expect("it has 32 bytes");
    u32::from_be_bytes(bytes).max(1)
}

/// The fuzz target: whatever decodes is encoded as the same `bytes`.
#[cfg(any(test, fuzzing))]
pub fn fuzz_gateway_message(bytes: &[u8]) {
    let Some(message) = Message::decode(&Bytes::copy_from_slice(bytes)) else { return };
    if let Message::Datagram(_, body) = &message
        && let Some((envelope, datagram)) = crate::udp::Envelope::decode(body)
    {
        assert_eq!(envelope.encode(datagram), body);
    }
    assert_eq!(message.encode(), bytes);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_message_has_its_documented_bytes() {
        let (service, body) = (hash_text("rtu"), Bytes::from_static(b"\x01body"));
        let probe = Probe {
            sequence: 1,
            digest: 2,
            table_version: None,
            status: None,
            interval_ms: None,
            clients: vec![(3, 4)],
        };
        for (message, expected) in [
            (Message::Frame(body.clone()), &b"\x01body"[..]),
            (Message::RowFrame(service, body.clone()), b"\x0a\x3b\x52\x6b\x8e\x01body"),
            (Message::Segment(service, body.clone()), b"\x02\x3b\x52\x6b\x8e\x01body"),
            (Message::Multicast(service, body.clone()), b"\x06\x3b\x52\x6b\x8e\x01body"),
            (Message::Packet(service, body.clone()), b"\x08\x3b\x52\x6b\x8e\x01body"),
            (Message::Datagram(service, body), b"\x04\x3b\x52\x6b\x8e\x01body"),
            (
                Message::Probe(Probe { table_version: Some(5), clients: Vec::new(), ..probe }),
                b"\0fwprobe\0\0\0\x01\0\0\0\x02\0\0\0\0\0\0\0\x05",
            ),
            (
                Message::Probe(Probe {
                    status: Some(SenderStatus::Faulted), interval_ms: Some(6),
                    clients: Vec::new(),
                    ..probe
                }),
                b"\0fwprobe\0\0\0\x01\0\0\0\x02\xff\xff\xff\xff\0\0\0\x02\xff\xff\xff\xfe\0\0\0\x06",
            ),
            (Message::Probe(probe), b"\0fwprobe\0\0\0\x01\0\0\0\x02\0\0\0\x03\0\0\0\x04"),
        ] {
            let bytes = message.clone().encode();
            assert_eq!((&bytes[..], Message::decode(&bytes)), (expected, Some(message)));
            (0..bytes.len()).for_each(|length| fuzz_gateway_message(&bytes[..length]));
        }
        assert_eq!(Message::decode(&Bytes::from_static(b"\x7eunknown")), None);
    }
}
