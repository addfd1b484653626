//! Sizes of the end-to-end sealed fragments that carry a message.

/// Most message bytes in one fragment. A trip or alarm of up to this size is one record.
pub const MAX_FRAGMENT_PAYLOAD_BYTES: usize = 256;
/// Most bytes that sealing adds to a fragment: key selector, nonce, flow, sequence number and tag.
pub const ENVELOPE_BYTES: usize = 36;

/// Iterates over upper limits of the record body sizes that carry `message_bytes`.
pub fn iter_fragment_body_bytes(message_bytes: usize) -> impl Iterator<Item = usize> {
    let fragment_count = message_bytes.div_ceil(MAX_FRAGMENT_PAYLOAD_BYTES).max(1);
    (0..fragment_count).map(move |index| {
        let remaining_bytes = message_bytes - index * MAX_FRAGMENT_PAYLOAD_BYTES;
        ENVELOPE_BYTES + remaining_bytes.min(MAX_FRAGMENT_PAYLOAD_BYTES)
    })
}
