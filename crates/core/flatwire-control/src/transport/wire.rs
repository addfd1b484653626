//! The layout of a control datagram's payload.

use std::ops::Range;

use arrayvec::ArrayVec;
use flatwire_model::ControlPriority;
use serde::{Deserialize, Serialize};

/// Most ranges in one acknowledgement.
pub(crate) const MAX_ACK_RANGE_COUNT: usize = 12;

/// The cleartext prefix of a payload.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Header {
    /// Precedes the first Noise message.
    Initiation,
    /// Precedes the second Noise message. `key_id` is the one that the initiator chose.
    Response { key_id: u8 },
    /// Precedes sealed frames. `key_id` is the one that the receiver chose.
    Data { key_id: u8, packet_number: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum MessageKind {
    /// Proves to a responder that the initiator holds the session keys.
    Confirmation,
    Notification,
    Request,
    Reply {
        request_message_id: u64,
    },
}

/// A part of a message.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Chunk<'a> {
    pub message_id: u64,
    pub kind: MessageKind,
    pub offset: u32,
    pub is_last: bool,
    #[serde(serialize_with = "serialize_bytes")]
    pub bytes: &'a [u8],
}

fn serialize_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// Received packet numbers, as (gap, length) pairs that descend from `end`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Ack {
    end: u64,
    runs: ArrayVec<(u64, u64), MAX_ACK_RANGE_COUNT>,
}

impl Ack {
    /// Encodes the last `range_count` of the ascending `ranges`.
    pub(crate) fn from_ranges(ranges: &[Range<u64>], range_count: usize) -> Self {
        let end = ranges.last().map_or(0, |range| range.end);
        let mut cursor = end;
        let runs = ranges.iter().rev().take(range_count.min(MAX_ACK_RANGE_COUNT)).map(|range| {
            (std::mem::replace(&mut cursor, range.start) - range.end, range.end - range.start)
        });
        Self { end, runs: runs.collect() }
    }

    /// Iterates over the acknowledged ranges in descending order.
    pub(crate) fn iter_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.runs.iter().scan(self.end, |cursor, &(gap, length)| {
            let end = cursor.checked_sub(gap)?;
            *cursor = end.checked_sub(length)?;
            Some(*cursor..end)
        })
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Frame<'a> {
    Ack(Ack),
    #[serde(borrow)]
    Chunk(Chunk<'a>),
}

/// Appends the encoding of `value` to `buffer`.
pub(crate) fn append_encoded<T: Serialize>(buffer: &mut Vec<u8>, value: &T) {
    postcard::to_extend(value, buffer).expect("headers and frames contain only serializable types");
}

/// Returns the encoded size of `frame`.
pub(crate) fn compute_frame_bytes(frame: &Frame) -> usize {
    postcard::serialized_size(frame).expect("frames contain only serializable types")
}

/// Iterates over the frames of an opened packet, up to the first malformed one.
pub(crate) fn iter_frames(mut bytes: &[u8]) -> impl Iterator<Item = Frame<'_>> {
    std::iter::from_fn(move || {
        let (frame, remaining) = postcard::take_from_bytes(bytes).ok()?;
        bytes = remaining;
        Some(frame)
    })
}

/// Returns a packet's nonce, which authenticates its priority and number, or `None` on overflow.
pub(crate) fn compute_nonce(priority: ControlPriority, packet_number: u64) -> Option<u64> {
    Some(packet_number.checked_mul(8)? + priority as u64)
}
