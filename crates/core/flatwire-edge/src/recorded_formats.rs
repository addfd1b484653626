//! The recorded encoding of the messages between edges.

#[test]
fn peer_messages_keep_their_encoding() {
    flatwire_formats::assert_recorded::<crate::peer::PeerMessage>("edge-peer-message");
}
