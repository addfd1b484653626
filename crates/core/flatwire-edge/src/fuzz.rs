//! Entry points for fuzzing the parsers that read from a link.
#![cfg(any(test, fuzzing))]

use flatwire_control::messages::decode;

use crate::egress::Content;
use crate::envelope::{Header, MAX_HEADER_BYTES};
use crate::peer::PeerMessage;
use crate::receipt::decode_batch;

/// Decodes `data` as another edge's message, and reassembles it as a series of fragment headers.
pub fn fuzz_messages(data: &[u8]) {
    if let Some(PeerMessage::Receipts(batch)) = decode(data) {
        let _ = decode_batch(batch);
    }
    let Some((&limit, data)) = data.split_first_chunk() else { return };
    let max_message_bytes = usize::from(u16::from_le_bytes(limit)) / 4 + 1;
    let mut content = Content::EMPTY;
    for bytes in data.chunks_exact(MAX_HEADER_BYTES) {
        let Some((header, remaining)) = Header::decode(bytes) else { continue };
        assert_eq!([&header.encode(), remaining].concat(), bytes);
        let payload = vec![0; header.nonce as usize % flatwire_model::MAX_RECORD_BODY_BYTES];
        content.add_fragment(max_message_bytes, header.fragment, &payload, &mut Default::default());
    }
    assert!(!matches!(content, Content::Complete(payload) if payload.len() > max_message_bytes));
}
