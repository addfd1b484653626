//! The messages that multiplex TCP connections on a pair of flows.

use flatwire_client::Bytes;

pub(super) const HEADER_BYTES: usize = 9;
/// The bit of the first byte that holds `is_paused`.
const PAUSED_FLAG: u8 = 0x80;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub(super) enum Kind {
    Open = 1,
    /// Takes one sequence number. An empty payload ends the direction.
    Data = 2,
    /// Carries only the counters; also the keepalive.
    Status = 3,
    Reset = 4,
}

#[derive(Debug)]
pub(super) struct Segment {
    pub kind: Kind,
    pub stream_id: u32,
    /// The number of earlier data segments in this direction, modulo 2^16.
    pub sequence: u16,
    /// The number of the other direction's data segments written to the device, modulo 2^16.
    pub consumed_count: u16,
    /// Whether the device's closed window has held back the other direction's data since the last segment.
    pub is_paused: bool,
    pub payload: Bytes,
}

impl Segment {
    pub(crate) fn new(kind: Kind, stream_id: u32) -> Self {
        Self {
            kind,
            stream_id,
            sequence: 0,
            consumed_count: 0,
            is_paused: false,
            payload: Bytes::new(),
        }
    }

    pub(crate) fn encode(&self) -> Bytes {
        let parts: [&[u8]; 5] = [
            &[self.kind as u8 | if self.is_paused { PAUSED_FLAG } else { 0 }],
            &self.stream_id.to_be_bytes(),
            &self.sequence.to_be_bytes(),
            &self.consumed_count.to_be_bytes(),
            &self.payload,
        ];
        parts.concat().into()
    }

    pub(crate) fn decode(message: &Bytes) -> Option<Self> {
        let (&kind, rest) = message.split_first()?;
        let (&stream_id, rest) = rest.split_first_chunk()?;
        let (&sequence, rest) = rest.split_first_chunk()?;
        let (&consumed_count, payload) = rest.split_first_chunk()?;
        Some(Self {
            kind: Kind::from_repr(kind & !PAUSED_FLAG)?,
            stream_id: u32::from_be_bytes(stream_id),
            sequence: u16::from_be_bytes(sequence),
            consumed_count: u16::from_be_bytes(consumed_count),
            is_paused: kind & PAUSED_FLAG != 0,
            payload: message.slice_ref(payload),
        })
    }
}
