//! Reassembly of one message from the fragments of all routes.

use bytes::{Bytes, BytesMut};
use flatwire_flow::prefetch_value;
use flatwire_model::envelope::{SendTimestamp, compute_fragment_payload_bytes};
use flatwire_model::timing::EGRESS_ALLOWANCE_NS;

use crate::envelope::{Fragment, PredecessorCode};

/// Stores payloads in shared chunks, which saves two allocations for each.
#[derive(Default)]
pub(crate) struct PayloadArena(BytesMut);

impl PayloadArena {
    const CHUNK_BYTES: usize = 4_096;

    fn store_payload(&mut self, payload: &[u8]) -> Bytes {
        if !self.0.try_reclaim(payload.len()) {
            self.0 = BytesMut::with_capacity(Self::CHUNK_BYTES);
            prefetch_value(self.0.spare_capacity_mut());
        }
        self.0.extend_from_slice(payload);
        self.0.split().freeze()
    }
}

pub(crate) enum Content {
    Partial {
        buffer: Vec<u8>,
        /// One bit for each fragment that may still be missing.
        missing_mask: u64,
    },
    Complete(Bytes),
}

/// A message that is neither acknowledged nor expired.
pub(super) struct EgressMessage {
    /// The latest of the copies' estimates, each of which is no later than the true origin.
    pub origin_ns: u64,
    /// The true origin exceeds this by no more than the delay bound allows for. `u64::MAX` if unknown.
    pub max_origin_ns: u64,
    /// The relay's total pause time when `origin_ns` was set.
    pub included_pause_ns: u64,
    pub predecessor: PredecessorCode,
    pub timestamp: Option<SendTimestamp>,
    /// The time of the first fragment.
    pub arrival_ns: u64,
    /// The receiver session at the time of the first fragment.
    pub receiver_session: Option<u64>,
    /// Whether no copy has been passed to a receiver, in this boot or an earlier one.
    pub is_undelivered: bool,
    /// Whether a booked route has supplied a fragment within the bound, with a precise age or as the only path.
    pub is_booked: bool,
    /// Whether no ingress sends the message to the destination's other home.
    pub is_exclusive: bool,
    pub was_forwarded: bool,
    /// The value of `origin_ns` at the latest forwarding, if that was provisional.
    pub provisional_origin_ns: Option<u64>,
    pub content: Content,
}

impl EgressMessage {
    /// Returns whether the receiver lacks the message, or has only a worse, provisional copy.
    pub(crate) fn needs_forwarding(&self) -> bool {
        let is_improved =
            |origin_ns| self.is_booked || self.origin_ns > origin_ns + EGRESS_ALLOWANCE_NS;
        !self.was_forwarded || self.provisional_origin_ns.is_some_and(is_improved)
    }
}

impl Content {
    pub(crate) const EMPTY: Self = Self::Partial { buffer: Vec::new(), missing_mask: u64::MAX };

    /// Returns whether the fragment is new.
    pub(crate) fn add_fragment(
        &mut self,
        max_message_bytes: usize,
        fragment: Fragment,
        payload: &[u8],
        arena: &mut PayloadArena,
    ) -> bool {
        let bit = 1 << fragment.index;
        let Self::Partial { buffer, missing_mask } = self else { return false };
        let start = usize::from(fragment.index) * compute_fragment_payload_bytes(max_message_bytes);
        let end = start + payload.len();
        if *missing_mask & bit == 0 || end > max_message_bytes {
            return false;
        }
        if fragment.index == 0 && fragment.is_last {
            *self = Self::Complete(arena.store_payload(payload));
            return true;
        }
        buffer.resize(buffer.len().max(end), 0);
        buffer[start..end].copy_from_slice(payload);
        *missing_mask &= if fragment.is_last { bit - 1 } else { !bit };
        if *missing_mask == 0 {
            *self = Self::Complete(std::mem::take(buffer).into());
        }
        true
    }
}
