//! The recorded encodings of the messages between edges.

use flatwire_model::{ClusterVersion, FlowId};

use crate::envelope::{Fragment, Header, KeyHint, PredecessorCode, RecordKind};

#[test]
fn peer_messages_keep_their_encoding() {
    flatwire_formats::assert_recorded::<crate::peer::PeerMessage>("edge-peer-message");
}

#[test]
fn envelope_keeps_its_bytes() {
    let encode_header = |(kind, index): (RecordKind, u8)| {
        let predecessor = PredecessorCode::new(2, 5_000_000);
        let (is_last, is_exclusive) = (index != 1, index == 2);
        let fragment = Fragment {
            leg_index: 3,
            sequence: 0x0102_0304_0506,
            predecessor,
            index,
            is_last,
            is_exclusive,
            timestamp: None,
        };
        Header {
            kind,
            key_hint: KeyHint::new(5),
            nonce: 0x708,
            flow_hint: FlowId(0x90a).into(),
            fragment,
        }
        .encode()
    };
    let kinds = [RecordKind::Booked, RecordKind::Copy, RecordKind::SharedCopy];
    let bytes = Vec::from_iter(kinds.into_iter().zip(0..).flat_map(encode_header));
    flatwire_formats::assert_recorded_bytes(ClusterVersion::V1, "envelope", &bytes);
}
