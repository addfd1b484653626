//! The recorded encodings of the log and of the requests between planners, which contain openraft's types.

use flatwire_formats::assert_recorded;
use openraft::raft::{SnapshotResponse, TransferLeaderResponse, VoteResponse};

use super::client::AppendReply;
use super::{Entry, PeerRequest, Types, Vote};
use crate::boot::MemberReport;
use crate::storage::tables::SnapshotHeader;

#[test]
fn stored_rows_keep_their_encoding() {
    assert_recorded::<Entry>("log-entry");
    assert_recorded::<Vote>("vote");
    assert_recorded::<SnapshotHeader>("snapshot-header");
}

#[test]
fn requests_between_planners_keep_their_encoding() {
    assert_recorded::<PeerRequest>("raft-request");
    assert_recorded::<AppendReply>("raft-append-reply");
    assert_recorded::<VoteResponse<Types>>("raft-vote-reply");
    assert_recorded::<SnapshotResponse<Types>>("raft-snapshot-reply");
    assert_recorded::<TransferLeaderResponse<Types>>("raft-transfer-reply");
    assert_recorded::<MemberReport>("raft-member-report");
}
