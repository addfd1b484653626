//! Entry points for fuzzers.
#![cfg(any(test, fuzzing))]

use flatwire_control::messages::{decode, encode};

use crate::raft::PeerRequest;

/// Parses `bytes` as a request between planners, and checks that its encoding is stable.
pub fn fuzz_peer_request(bytes: &[u8]) {
    if let Some(request) = decode::<PeerRequest>(bytes) {
        let encoded = encode(&request);
        assert_eq!(decode::<PeerRequest>(&encoded).as_ref().map(encode), Some(encoded));
    }
}
