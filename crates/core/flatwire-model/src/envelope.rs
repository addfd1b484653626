//! Sizes and rate of the end-to-end sealed fragments that carry a flow's messages.

/// Most message bytes in one fragment. A trip or alarm of up to this size is one record.
pub const MAX_FRAGMENT_PAYLOAD_BYTES: usize = 256;
/// Bytes that sealing adds to a fragment: key selector, nonce, flow, sequence number and tag.
pub const ENVELOPE_BYTES: usize = 35;
/// How much faster than its contract a flow may enter the overlay, so that a conforming sender is
/// never policed because of clock drift.
pub const RATE_TOLERANCE_PPM: u64 = 500;

/// Returns the size into which every message of a flow is cut.
pub fn compute_fragment_payload_bytes(max_message_bytes: usize) -> usize {
    max_message_bytes.div_ceil(count_fragments(max_message_bytes)).max(1)
}

/// Iterates over upper limits of the record body sizes that carry a flow's largest message.
pub fn iter_fragment_body_bytes(max_message_bytes: usize) -> impl Iterator<Item = usize> {
    let body_bytes = ENVELOPE_BYTES + compute_fragment_payload_bytes(max_message_bytes);
    std::iter::repeat_n(body_bytes, count_fragments(max_message_bytes))
}

/// Returns the least mean interval between the nominal arrivals of a flow's messages.
pub fn compute_policed_interval_ns(message_interval_ns: u64) -> u64 {
    message_interval_ns - message_interval_ns / (1_000_000 / RATE_TOLERANCE_PPM)
}

/// Hashes the fields of a record's `body` that all routes and spare copies of one fragment share: flow
/// hint, leg, fragment index and sequence number. Returns `None` if `body` is shorter than an envelope's header.
pub fn compute_fragment_key(body: &[u8]) -> Option<u64> {
    let fields = u64::from_be_bytes(*body.first_chunk()?) >> 8 & 0xf_ffff_f07f;
    Some(read_fragment_sequence(body)? ^ fields.wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_left(32))
}

/// Returns the sequence number in the header of a record's `body`, unless that is too short.
pub fn read_fragment_sequence(body: &[u8]) -> Option<u64> {
    Some(u64::from_be_bytes(*body.get(11..)?.first_chunk()?))
}

fn count_fragments(message_bytes: usize) -> usize {
    message_bytes.div_ceil(MAX_FRAGMENT_PAYLOAD_BYTES).max(1)
}
