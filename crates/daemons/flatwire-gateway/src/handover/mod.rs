//! The planned handover from an active gateway that stops to its standby.
//!
//! The standby continues the active gateway's [sessions](flatwire_flow::SessionSnapshot), so nothing is
//! fenced, and no flow waits. The messages travel like the heartbeats.
//!
//! | Step | [`Predecessor`] | [`Successor`] |
//! |---|---|---|
//! | 1 | Sends `Offer`, keeps serving, and [records](gate) its packets | Answers `Preparing`, attaches to its relays, and waits for the predecessor's table of services |
//! | 2 | | Opens its UDP sockets, and lets packets wait in all sockets for [`OVERLAP_DURATION`] |
//! | 3 | On `Ready`, empties its sockets, exports its sessions, and sends them in `Chunk`s | Sends `Ready`, and acknowledges the chunks with `Received` |
//! | 4 | Reports the outcomes of its last deliveries, and exits | Resumes the sessions, and continues [after the predecessor's last packets](position) |
//!
//! Messages wait only during step 3. If any step fails, the predecessor exits and the successor takes over
//! with new sessions. A release that lacks these messages ignores them, so they need no cluster version.
//!
//! Under any stall or loss, no packet is forwarded twice or after a later one of its source, and each
//! one that is not forwarded raises an alarm. Only [`driver`] has sockets and clocks.

mod driver;
mod gate;
mod position;
mod predecessor;
mod successor;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use flatwire_flow::SessionSnapshot;
use serde::{Deserialize, Serialize};

pub(crate) use self::driver::{accept_role, hand_over_role};
pub(crate) use self::gate::{Activation, PacketGate};
use self::position::MAX_ARRIVAL_SKEW;
pub(crate) use self::position::{PacketIdentity, PacketList, TimeRange, Timeline, Verdict};
use self::predecessor::Predecessor;
use self::successor::Successor;
use crate::redundancy::{HEARTBEAT_INTERVAL, TAKEOVER_TIMEOUT};

/// A change of any encoding in this module needs another prefix, beside which this one stays for a release.
const MESSAGE_PREFIX: &[u8] = b"flatwire-handover 1 ";
/// How long the predecessor waits for the first answer. A standby that has just started needs its key first.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
/// How long it waits for `Ready`. The successor waits 0.5 s for a silent home.
const MAX_OFFER_DURATION: Duration = Duration::from_millis(2_600);
/// Both gateways receive the devices' packets for this long before the export.
const OVERLAP_DURATION: Duration = MAX_ARRIVAL_SKEW.saturating_mul(2);
/// Only a stall of [`TAKEOVER_TIMEOUT`] makes a partner silent for this long.
const SILENCE_TIMEOUT: Duration = TAKEOVER_TIMEOUT.saturating_add(HEARTBEAT_INTERVAL);
const RETRY_INTERVAL: Duration = Duration::from_millis(2);
/// With its headers, a chunk fits the least MTU of IPv6.
const CHUNK_BYTES: usize = 1_024;
/// The unacknowledged chunks, which must fit the default receive buffer.
const WINDOW_CHUNK_COUNT: usize = 64;

/// Instants are in microseconds since an epoch of the successor.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum HandoverMessage {
    Offer,
    Preparing,
    Ready {
        sent_us: u64,
    },
    /// The export was no earlier than `export_us`.
    Chunk {
        export_us: u64,
        index: usize,
        count: usize,
        bytes: Vec<u8>,
    },
    Received {
        chunk_count: usize,
    },
}

impl HandoverMessage {
    pub(crate) fn encode(&self) -> Vec<u8> {
        [MESSAGE_PREFIX, &postcard::to_vec(self).expect("the message is serializable")].concat()
    }

    pub(crate) fn decode(payload: &[u8]) -> Option<Self> {
        postcard::from_bytes_exact(payload.strip_prefix(MESSAGE_PREFIX)?).ok()
    }
}

/// What the predecessor passes on.
#[derive(Serialize, Deserialize)]
pub(crate) struct HandoverState {
    pub sessions: SessionSnapshot,
    /// By the name of the group.
    pub packets: BTreeMap<String, PacketList>,
}

/// Why a handover becomes a takeover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum HandoverError {
    #[error("the standby did not become ready")]
    NotReady,
    #[error("this gateway has no sessions at its relays")]
    NoSessions,
    #[error("the partner stalled or stopped")]
    SilentPartner,
    #[error("the gateways have no common key")]
    NoCommonKey,
}

/// One side of a handover.
trait Protocol {
    fn handle_message(&mut self, now: Instant, message: HandoverMessage);
    fn poll_message(&mut self, now: Instant) -> Option<HandoverMessage>;
    /// Returns when the next message or timeout is due.
    fn get_wake_time(&self) -> Instant;
    /// The waiting messages must have been handled after `now`, so that this gateway's own stall is no timeout.
    fn check_timeout(&self, now: Instant) -> Result<(), HandoverError>;
}

#[cfg(test)]
mod recorded_formats {
    use flatwire_formats::assert_recorded_since;
    use flatwire_model::ClusterVersion;

    use super::*;

    #[test]
    fn messages_and_state_keep_their_encoding() {
        assert_recorded_since::<HandoverMessage>(ClusterVersion::V3, "handover-message");
        assert_recorded_since::<HandoverState>(ClusterVersion::V3, "handover-state");
    }
}
