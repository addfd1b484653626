//! The planned handover from an active gateway that stops to its standby.
//!
//! The standby continues the active gateway's [sessions](flatwire_flow::SessionSnapshot), so nothing is
//! fenced, and no flow waits. The messages travel like the heartbeats.
//!
//! | Step | Predecessor | Successor |
//! |---|---|---|
//! | 1 | Sends `Offer`, keeps serving, and [records](gate) its packets | Answers `Preparing`, and attaches to its relays |
//! | 2 | | Opens its UDP sockets, and lets packets wait there for [`OVERLAP_DURATION`] |
//! | 3 | On `Ready`, stops reading, exports its sessions, and sends them in `Chunk`s | Sends `Ready`, and acknowledges the chunks with `Received` |
//! | 4 | Reports the outcomes of its last deliveries, and exits | Resumes the sessions, and sends the packets that the predecessor has not |
//!
//! Messages wait only during step 3. If any step fails, the predecessor exits and the successor takes over
//! with new sessions. A release that lacks these messages ignores them, so they need no cluster version.

mod gate;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use flatwire_flow::SessionSnapshot;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use self::gate::MAX_ARRIVAL_SKEW;
pub(crate) use self::gate::{PacketGate, PacketIdentity, PacketList};
use crate::redundancy::{HEARTBEAT_INTERVAL, Partner, TAKEOVER_TIMEOUT};

/// A change of any encoding in this module needs another prefix, beside which this one stays for a release.
const MESSAGE_PREFIX: &[u8] = b"flatwire-handover 1 ";
/// How long the predecessor waits for the first answer. A standby that has just started needs its key first.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
/// How long the successor may take for each of steps 1 and 2. It waits 0.5 s for a silent home.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(1);
/// Both gateways receive the devices' packets for this long before the export.
pub(crate) const OVERLAP_DURATION: Duration = MAX_ARRIVAL_SKEW.saturating_mul(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(2);
/// With its headers, a chunk fits the least MTU of IPv6.
const CHUNK_BYTES: usize = 1_024;
/// The unacknowledged chunks, which must fit the default receive buffer.
const WINDOW_CHUNK_COUNT: usize = 64;

/// Instants are in microseconds since the start of the successor's overlap.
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

/// The start of the successor's overlap, on the predecessor's clock. The true start was no later.
#[derive(Clone, Copy)]
pub(crate) struct OverlapStart(Instant);

impl OverlapStart {
    /// Returns the age of the oldest packet of which the successor may have a copy.
    pub(crate) fn compute_max_packet_age(self, export_time: Instant) -> Duration {
        export_time - self.0 + MAX_ARRIVAL_SKEW
    }
}

/// The successor's result of step 3.
pub(crate) struct ReceivedState {
    pub state: HandoverState,
    /// The export was no earlier.
    pub export_time: Instant,
    /// The predecessor has read the packets that arrived before this time.
    pub listing_start: Instant,
}

impl Partner {
    /// Step 1 of the predecessor. Returns `None` if the standby does not become ready.
    pub(crate) async fn offer_role(&mut self) -> Option<OverlapStart> {
        let start = Instant::now();
        let mut deadline = start + ANSWER_TIMEOUT;
        while Instant::now() < deadline && self.has_standby() {
            self.send_heartbeat(true);
            self.send_handover_message(&HandoverMessage::Offer);
            let interval_end = Instant::now() + HEARTBEAT_INTERVAL;
            while let Some(message) = self.receive_handover_message(interval_end).await {
                match message {
                    HandoverMessage::Preparing => {
                        deadline =
                            start + ANSWER_TIMEOUT + 2 * PREPARATION_TIMEOUT + OVERLAP_DURATION
                    }
                    HandoverMessage::Ready { sent_us } => {
                        return Instant::now()
                            .checked_sub(Duration::from_micros(sent_us))
                            .map(OverlapStart);
                    }
                    _ => {}
                }
            }
        }
        None
    }

    /// Step 3 of the predecessor. Returns whether the successor has acknowledged all of `state`.
    pub(crate) async fn send_state(
        &mut self,
        state: &HandoverState,
        overlap: OverlapStart,
        export_time: Instant,
    ) -> bool {
        let plaintext = postcard::to_vec(state).expect("the state is serializable");
        let Some(bytes) = self.get_authenticator().encrypt_state(plaintext) else { return false };
        let chunks = Vec::from_iter(bytes.chunks(CHUNK_BYTES));
        let (export_us, count) = ((export_time - overlap.0).as_micros() as u64, chunks.len());
        let (mut received_count, mut sent_count, mut progress_time) = (0, 0, Instant::now());
        while received_count < count && progress_time.elapsed() < TAKEOVER_TIMEOUT {
            let window_end = count.min(received_count + WINDOW_CHUNK_COUNT);
            let first_index = std::mem::replace(&mut sent_count, window_end);
            for (index, chunk) in chunks[..window_end].iter().enumerate().skip(first_index) {
                let bytes = chunk.to_vec();
                self.send_handover_message(&HandoverMessage::Chunk {
                    export_us,
                    index,
                    count,
                    bytes,
                });
            }
            match self.receive_handover_message(Instant::now() + RETRY_INTERVAL).await {
                Some(HandoverMessage::Received { chunk_count }) if chunk_count > received_count => {
                    (received_count, progress_time) = (chunk_count, Instant::now());
                }
                // The successor repeats this while it lacks the first chunk.
                None | Some(HandoverMessage::Ready { .. })
                    if progress_time.elapsed() >= RETRY_INTERVAL =>
                {
                    sent_count = received_count
                }
                _ => {}
            }
        }
        received_count >= count
    }

    /// Steps 1 and 2 of the successor: answers the offers until `step` completes. Returns `None` if
    /// that times out, or the predecessor falls silent.
    pub(crate) async fn prepare_handover<T>(&mut self, step: impl Future<Output = T>) -> Option<T> {
        let answer_offers = async {
            loop {
                self.send_handover_message(&HandoverMessage::Preparing);
                self.receive_handover_message(Instant::now() + TAKEOVER_TIMEOUT).await?;
            }
        };
        tokio::select! {
            result = timeout(PREPARATION_TIMEOUT, step) => result.ok(),
            result = answer_offers => result,
        }
    }

    /// Step 3 of the successor, whose overlap began at `overlap_start`.
    pub(crate) async fn receive_state(&mut self, overlap_start: Instant) -> Option<ReceivedState> {
        let (mut ciphertext, mut chunk_count, mut progress_time) = (Vec::new(), 0, Instant::now());
        let mut retry_time = progress_time;
        while progress_time.elapsed() < TAKEOVER_TIMEOUT {
            if Instant::now() >= retry_time {
                retry_time = Instant::now() + RETRY_INTERVAL;
                let sent_us = overlap_start.elapsed().as_micros() as u64;
                self.send_handover_message(&match chunk_count {
                    0 => HandoverMessage::Ready { sent_us },
                    _ => HandoverMessage::Received { chunk_count },
                });
            }
            let message = self.receive_handover_message(retry_time).await;
            let Some(HandoverMessage::Chunk { export_us, index, count, bytes }) = message else {
                continue;
            };
            if index != chunk_count {
                continue;
            }
            ciphertext.extend(bytes);
            (chunk_count, progress_time) = (chunk_count + 1, Instant::now());
            if chunk_count == count || chunk_count.is_multiple_of(WINDOW_CHUNK_COUNT / 4) {
                self.send_handover_message(&HandoverMessage::Received { chunk_count });
            }
            if chunk_count == count {
                let plaintext = self.get_authenticator().decrypt_state(&ciphertext)?;
                return Some(ReceivedState {
                    state: postcard::from_bytes_exact(&plaintext).ok()?,
                    export_time: progress_time
                        .min(overlap_start + Duration::from_micros(export_us)),
                    listing_start: overlap_start + MAX_ARRIVAL_SKEW,
                });
            }
        }
        None
    }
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
