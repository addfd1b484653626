//! The recorded encodings of the transport.

use flatwire_formats::assert_recorded;

use super::session::Hello;
use super::wire::{Ack, Header, MessageKind};

#[test]
fn packets_keep_their_encoding() {
    assert_recorded::<Hello>("transport-hello");
    assert_recorded::<Header>("transport-header");
    assert_recorded::<MessageKind>("transport-message-kind");
    assert_recorded::<Ack>("transport-ack");
}
