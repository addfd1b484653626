//! The encoding of a frame: a header, chunks, and zeros up to its size. Integers are big-endian.

use std::ops::RangeInclusive;

use bytes::{Buf, BufMut};

/// With its TLS overhead, a frame of this size fits in two Ethernet packets.
pub const DEFAULT_FRAME_BYTES: u16 = 2_800;
/// Carries the leading planner's datagrams at 2,000 setups a second and through a relay's crash. It fits in a jumbo packet.
pub const PLANNER_FRAME_BYTES: u16 = 8_900;
/// A frame is one TLS record.
pub const FRAME_BYTES_RANGE: RangeInclusive<u16> = 256..=16_384;
pub(crate) const FRAME_HEADER_BYTES: usize = 30;
pub(crate) const CHUNK_HEADER_BYTES: usize = 7;

const NO_WAIT: u16 = u16::MAX;
/// In place of a wait, in a frame that release 0.11.0 has added for a burst.
const BURST_MARK: u16 = u16::MAX - 1;
/// The channels of a stream toward a peer that has not stated more.
pub(crate) const DEFAULT_CHANNEL_COUNT: usize = 2;
pub(crate) const MAX_CHANNEL_COUNT: usize = 16;
/// The lowest bit of a chunk's channel, and its other three.
const ODD_CHANNEL_FLAG: u8 = 0x80;
const CHANNEL_MASK: u8 = 0x38;
const LAST_FLAG: u8 = 0x40;

/// A peer's violation of the protocol, which ends the attachment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    /// The frame's size is out of range, or differs from that of the first frame.
    #[error("a frame has the invalid size of {0} bytes")]
    Size(u16),
    /// The named part of a frame cannot be decoded.
    #[error("a frame has a malformed {0}")]
    Malformed(&'static str),
    /// The peer has exceeded the named limit.
    #[error("the peer exceeds the limit on {0}")]
    Limit(&'static str),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FrameHeader {
    pub frame_bytes: u16,
    /// For how long the latest frame of the other direction waited to be read.
    pub wait_us: Option<u16>,
    /// Whether the frame has [`BURST_MARK`]. It is only decoded.
    pub is_burst: bool,
    /// The interval between the sender's frames. The proxy follows the relay's.
    pub tick_us: u16,
    /// A time on the sender's clock that is no later than the frame's departure.
    pub send_ns: u64,
    /// The `send_ns` of the latest frame of the other direction, and a time by which it had arrived. Zeros before the first.
    pub echo_ns: [u64; 2],
}

impl FrameHeader {
    pub(crate) fn encode(self, frame: &mut Vec<u8>) {
        frame.put_u16(self.frame_bytes);
        frame.put_u16(self.wait_us.unwrap_or(NO_WAIT));
        frame.put_u16(self.tick_us);
        frame.put_u64(self.send_ns);
        self.echo_ns.into_iter().for_each(|time_ns| frame.put_u64(time_ns));
    }

    /// Returns `None` if `bytes` is shorter than a header.
    pub(crate) fn decode(mut bytes: &[u8]) -> Option<Self> {
        let (frame_bytes, wait_us) = (bytes.try_get_u16().ok()?, bytes.try_get_u16().ok()?);
        let tick_us = bytes.try_get_u16().ok()?;
        let mut read_time_ns = || bytes.try_get_u64().ok();
        let (send_ns, echo_ns) = (read_time_ns()?, [read_time_ns()?, read_time_ns()?]);
        let (is_burst, wait_us) =
            (wait_us == BURST_MARK, (wait_us < BURST_MARK).then_some(wait_us));
        Some(Self { frame_bytes, wait_us, is_burst, tick_us, send_ns, echo_ns })
    }
}

/// The meaning of an item's bytes. 0 starts the padding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub(crate) enum ItemKind {
    /// Starts a stream, and names its service.
    Open = 1,
    Message,
    /// Ends one direction with a gRPC status: a byte for the code, and the text.
    End,
    /// Returns that many bytes of the window to the sender.
    Credit,
    /// Reports that the receiver is gone.
    Reset,
}

/// A part of an item. The parts of one stream and channel are in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Chunk<'a> {
    pub kind: ItemKind,
    /// Below [`MAX_CHANNEL_COUNT`].
    pub channel: u8,
    pub is_last: bool,
    pub stream_id: u32,
    pub bytes: &'a [u8],
}

impl<'a> Chunk<'a> {
    pub(crate) fn encode(self, frame: &mut Vec<u8>) {
        let flags = (self.channel % 2 * ODD_CHANNEL_FLAG)
            | ((self.channel / 2) << CHANNEL_MASK.trailing_zeros())
            | (u8::from(self.is_last) * LAST_FLAG);
        frame.put_u8(self.kind as u8 | flags);
        frame.put_u32(self.stream_id);
        frame.put_u16(self.bytes.len() as u16);
        frame.put_slice(self.bytes);
    }

    /// Takes the next chunk from `body`. Returns `None` at the padding.
    pub(crate) fn decode(body: &mut &'a [u8]) -> Result<Option<Self>, FrameError> {
        let Ok(tag @ 1..) = body.try_get_u8() else { return Ok(None) };
        let mut decode_fields = || {
            let kind = ItemKind::from_repr(tag & !(ODD_CHANNEL_FLAG | CHANNEL_MASK | LAST_FLAG))?;
            let (stream_id, length) = (body.try_get_u32().ok()?, body.try_get_u16().ok()?);
            let bytes = body.split_off(..usize::from(length))?;
            let channel = ((tag & CHANNEL_MASK) >> CHANNEL_MASK.trailing_zeros()) * 2
                + u8::from(tag & ODD_CHANNEL_FLAG != 0);
            Some(Self { kind, channel, is_last: tag & LAST_FLAG != 0, stream_id, bytes })
        };
        decode_fields().map(Some).ok_or(FrameError::Malformed("chunk"))
    }
}

#[cfg(test)]
mod recorded_formats {
    use super::*;

    #[test]
    fn frame_keeps_its_bytes() {
        let mut frame = Vec::new();
        FrameHeader {
            frame_bytes: 256,
            wait_us: Some(1),
            is_burst: false,
            tick_us: 2,
            send_ns: 3,
            echo_ns: [4, 5],
        }
        .encode(&mut frame);
        let kinds =
            [ItemKind::Open, ItemKind::Message, ItemKind::End, ItemKind::Credit, ItemKind::Reset];
        for (kind, stream_id) in kinds.into_iter().zip(0..) {
            let (channel, is_last) = (u8::from(stream_id == 1), stream_id == 2);
            Chunk { kind, channel, is_last, stream_id, bytes: b"item" }.encode(&mut frame);
        }
        flatwire_formats::assert_recorded_bytes(
            flatwire_model::ClusterVersion::V1,
            "attachment-frame",
            &frame,
        );
    }
}
