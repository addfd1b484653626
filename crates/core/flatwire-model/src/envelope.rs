//! Sizes and rate of the end-to-end sealed fragments that carry a flow's messages.

/// Most message bytes in one fragment. A trip or alarm of up to this size is one record.
pub const MAX_FRAGMENT_PAYLOAD_BYTES: usize = 256;
/// Bytes that sealing adds to a fragment: key selector, nonce, flow, sequence number and tag.
pub const ENVELOPE_BYTES: usize = 30;
/// Further bytes for the fragment index, if a message has several fragments.
pub const FRAGMENT_INDEX_BYTES: usize = 1;
/// Bytes of the header's bit fields, which precede the sequence number.
pub const FIELD_BYTES: usize = 7;
/// The width of a sequence number. An ingress rejects larger numbers.
pub const SEQUENCE_BITS: u32 = 56;
/// Bytes of a header without a fragment index.
pub const MIN_HEADER_BYTES: usize = FIELD_BYTES + SEQUENCE_BITS as usize / 8;
/// The bit of the fields that announces a fragment index after the sequence number.
pub const FRAGMENT_INDEX_FLAG: u64 = 1 << 33;
/// How much faster than its contract a flow may enter the overlay, so that a conforming sender is
/// never policed because of clock drift.
pub const RATE_TOLERANCE_PPM: u64 = 500;

/// Returns the size into which every message of a flow is cut.
pub fn compute_fragment_payload_bytes(max_message_bytes: usize) -> usize {
    max_message_bytes.div_ceil(count_fragments(max_message_bytes)).max(1)
}

/// Iterates over upper limits of the record body sizes that carry a flow's largest message.
pub fn iter_fragment_body_bytes(max_message_bytes: usize) -> impl Iterator<Item = usize> {
    let fragment_count = count_fragments(max_message_bytes);
    let envelope_bytes = ENVELOPE_BYTES + if fragment_count > 1 { FRAGMENT_INDEX_BYTES } else { 0 };
    let body_bytes = envelope_bytes + compute_fragment_payload_bytes(max_message_bytes);
    std::iter::repeat_n(body_bytes, fragment_count)
}

/// Returns the least mean interval between the nominal arrivals of a flow's messages.
pub fn compute_policed_interval_ns(message_interval_ns: u64) -> u64 {
    message_interval_ns - message_interval_ns / (1_000_000 / RATE_TOLERANCE_PPM)
}

/// Hashes the fields of a record's `body` that all routes and spare copies of one fragment share: flow
/// hint, leg, fragment index and sequence number. Returns `None` if `body` is shorter than an envelope's header.
pub fn compute_fragment_key(body: &[u8]) -> Option<u64> {
    let fields = u64::from_be_bytes(*body.first_chunk()?) >> 8;
    let has_index = fields & FRAGMENT_INDEX_FLAG != 0;
    let index_byte = if has_index { *body.get(MIN_HEADER_BYTES)? } else { 0 };
    let fields = (fields / FRAGMENT_INDEX_FLAG) << 8 | u64::from(index_byte);
    Some(read_fragment_sequence(body)? ^ fields.wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_left(32))
}

/// Returns the sequence number in the header of a record's `body`, unless that is too short.
pub fn read_fragment_sequence(body: &[u8]) -> Option<u64> {
    Some(u64::from_be_bytes(*body.get(..MIN_HEADER_BYTES)?.last_chunk()?) % (1 << SEQUENCE_BITS))
}

fn count_fragments(message_bytes: usize) -> usize {
    message_bytes.div_ceil(MAX_FRAGMENT_PAYLOAD_BYTES).max(1)
}
