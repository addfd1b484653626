//! The recorded encodings of the management requests between relays, and of their replies.

use flatwire_formats::assert_recorded;
use flatwire_management::{EventPage, FlowLatency, LogPage, NetworkId, RelayReport};
use flatwire_model::Release;

use super::peer::PeerRequest;
use crate::operations::ArchivePage;

#[test]
fn requests_and_replies_keep_their_encoding() {
    assert_recorded::<PeerRequest>("management-request");
    assert_recorded::<RelayReport>("management-report");
    assert_recorded::<LogPage>("management-log-page");
    assert_recorded::<Result<EventPage, String>>("management-event-page");
    assert_recorded::<FlowLatency>("management-flow-latency");
    assert_recorded::<NetworkId>("management-network-id");
    assert_recorded::<ArchivePage>("management-archive-page");
    assert_recorded::<Release>("management-release");
}
