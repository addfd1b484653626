//! Sizes and rate of the end-to-end sealed fragments that carry a flow's messages.

use crate::{FlowClass, FlowSpec, NS_PER_US};

/// Most message bytes in one fragment. A trip or alarm of up to this size is one record.
pub const MAX_FRAGMENT_PAYLOAD_BYTES: usize = 256;
/// Bytes that sealing adds to a fragment: key selector, nonce, flow, sequence number and tag.
pub const ENVELOPE_BYTES: usize = 30;
/// Further bytes for the fragment index, if a message has several fragments.
pub const FRAGMENT_INDEX_BYTES: usize = 1;
/// Further bytes for the [`SendTimestamp`] of a trip.
pub const TIMESTAMP_BYTES: usize = 3;
/// Bytes of the header's bit fields, which precede the sequence number.
pub const FIELD_BYTES: usize = 7;
/// The width of a sequence number. An ingress rejects larger numbers.
pub const SEQUENCE_BITS: u32 = 56;
/// Bytes of a header without a fragment index or a timestamp.
pub const MIN_HEADER_BYTES: usize = FIELD_BYTES + SEQUENCE_BITS as usize / 8;
/// The bit of the fields that announces a fragment index or a timestamp after the sequence number.
pub const EXTENSION_FLAG: u64 = 1 << 33;
/// Set in the first byte of a timestamp, and in no fragment index.
pub const TIMESTAMP_MARKER: u8 = 1 << 7;
/// How much faster than its contract a flow may enter the overlay, so that a conforming sender is
/// never policed because of clock drift.
pub const RATE_TOLERANCE_PPM: u64 = 500;

/// The time at which a message's age was zero, on the sender's clock. It wraps after 134 s, and
/// serves only to compare two messages of one session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SendTimestamp(u32);

impl SendTimestamp {
    const TICK_NS: u64 = 16 * NS_PER_US;
    const TICK_COUNT: u32 = 1 << (8 * TIMESTAMP_BYTES - 1);

    /// Rounds `time_ns` down to a tick.
    pub fn from_ns(time_ns: i64) -> Self {
        Self::from_ticks(time_ns.div_euclid(Self::TICK_NS as i64) as u32)
    }

    /// Takes the low 23 bits of `tick_count`.
    pub fn from_ticks(tick_count: u32) -> Self {
        Self(tick_count % Self::TICK_COUNT)
    }

    /// Returns the 23 bits.
    pub fn to_ticks(self) -> u32 {
        self.0
    }

    /// Returns the least time on the sender's clock since `earlier`, which must not be later.
    pub fn compute_interval_ns(self, earlier: Self) -> i64 {
        (i64::from(self.0.wrapping_sub(earlier.0) % Self::TICK_COUNT) - 1) * Self::TICK_NS as i64
    }
}

/// Returns the largest message that fits in one booked record of a flow together with a [`SendTimestamp`].
pub fn compute_max_timestamped_bytes(spec: &FlowSpec) -> Option<usize> {
    iter_fragment_body_bytes(spec).next()?.checked_sub(ENVELOPE_BYTES + TIMESTAMP_BYTES)
}

/// Returns the size into which every message of a flow is cut.
pub fn compute_fragment_payload_bytes(max_message_bytes: usize) -> usize {
    max_message_bytes.div_ceil(count_fragments(max_message_bytes)).max(1)
}

/// Iterates over upper limits of the record body sizes that carry a flow's largest message.
pub fn iter_fragment_body_bytes(spec: &FlowSpec) -> impl Iterator<Item = usize> + use<> {
    let max_message_bytes = spec.max_message_bytes as usize;
    let fragment_count = count_fragments(max_message_bytes);
    let extension_bytes = match (fragment_count, spec.class) {
        (1, FlowClass::Trip) => TIMESTAMP_BYTES,
        (1, _) => 0,
        _ => FRAGMENT_INDEX_BYTES,
    };
    let body_bytes =
        ENVELOPE_BYTES + extension_bytes + compute_fragment_payload_bytes(max_message_bytes);
    std::iter::repeat_n(body_bytes, fragment_count)
}

/// Returns the least mean interval between the nominal arrivals of a flow's messages.
pub fn compute_policed_interval_ns(message_interval_ns: u64) -> u64 {
    message_interval_ns - message_interval_ns / (1_000_000 / RATE_TOLERANCE_PPM)
}

/// Hashes the fields of a record's `body` that all routes and spare copies of one fragment share: flow
/// hint, leg, fragment index and sequence number. Returns `None` if `body` is shorter than an envelope's header.
pub fn compute_fragment_key(body: &[u8]) -> Option<u64> {
    let (leg_key, index_byte) = read_leg_and_index(body)?;
    let fields = leg_key << 8 | u64::from(index_byte.map_or(0, |byte| byte + 1));
    Some(read_fragment_sequence(body)? ^ fields.wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_left(32))
}

/// Returns the flow hint and the leg in the header of a record's `body` as one number, and the byte with
/// the fragment index if the message has several fragments.
pub fn read_leg_and_index(body: &[u8]) -> Option<(u64, Option<u8>)> {
    let fields = u64::from_be_bytes(*body.first_chunk()?) >> 8;
    let is_index = |byte: &u8| fields & EXTENSION_FLAG != 0 && *byte < TIMESTAMP_MARKER;
    Some((fields / (2 * EXTENSION_FLAG), body.get(MIN_HEADER_BYTES).copied().filter(is_index)))
}

/// Returns the sequence number in the header of a record's `body`, unless that is too short.
pub fn read_fragment_sequence(body: &[u8]) -> Option<u64> {
    Some(u64::from_be_bytes(*body.get(..MIN_HEADER_BYTES)?.last_chunk()?) % (1 << SEQUENCE_BITS))
}

fn count_fragments(message_bytes: usize) -> usize {
    message_bytes.div_ceil(MAX_FRAGMENT_PAYLOAD_BYTES).max(1)
}
