//! The vote and log position that a planner leaves in the memory of its relay.
//!
//! The relay gets the watermark before each batch of datagrams, so it covers every promise that has
//! left the host. After a restart it is therefore a clearance, whatever the disk has lost.

use std::sync::Arc;

use flatwire_control::messages::{decode, encode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::rule::Clearance;
use crate::raft::{LeaderId, LogId};
use crate::storage::LedgerId;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Position {
    ledger_id: LedgerId,
    clearance: Clearance<LeaderId, LogId>,
}

/// Decodes the watermark of another planner.
pub(super) fn decode_watermark(bytes: &[u8]) -> Option<(LedgerId, Clearance<LeaderId, LogId>)> {
    decode(bytes).map(|Position { ledger_id, clearance }| (ledger_id, clearance))
}

#[derive(Clone, Default)]
pub(crate) struct Watermark {
    /// `None` until this process has a clearance.
    own: Arc<Mutex<Option<Position>>>,
    /// The relay's latest answer, which describes the previous process.
    reply: Arc<Mutex<Option<Position>>>,
}

impl Watermark {
    /// Returns the log position in the watermark of another planner.
    pub(crate) fn decode_floor(bytes: &[u8]) -> Option<LogId> {
        decode_watermark(bytes).map(|(_, clearance)| clearance.floor)
    }

    /// Takes the relay's answer to an empty watermark.
    pub(crate) fn handle_reply(&self, bytes: &[u8]) {
        *self.reply.lock() = decode(bytes);
    }

    pub(super) fn discard_reply(&self) {
        *self.reply.lock() = None;
    }

    /// Returns no bytes until this process has a clearance.
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        self.own.lock().as_ref().map(encode).unwrap_or_default()
    }

    /// Must precede every message that depends on `vote`.
    pub(crate) fn raise_vote(&self, vote: LeaderId) {
        if let Some(Position { clearance, .. }) = &mut *self.own.lock() {
            clearance.vote = clearance.vote.max(vote);
        }
    }

    /// Must precede the acknowledgement of `log_id`.
    pub(crate) fn raise_floor(&self, log_id: Option<LogId>) {
        if let (Some(Position { clearance, .. }), Some(log_id)) = (&mut *self.own.lock(), log_id) {
            clearance.floor = clearance.floor.max(log_id);
        }
    }

    pub(super) fn set_clearance(&self, ledger_id: LedgerId, clearance: Clearance<LeaderId, LogId>) {
        *self.own.lock() = Some(Position { ledger_id, clearance });
    }

    /// Returns the watermark of the previous process, if that had the ledger `expected_id`.
    pub(super) fn find_clearance(
        &self,
        expected_id: LedgerId,
    ) -> Option<Clearance<LeaderId, LogId>> {
        let Position { ledger_id, clearance } = (*self.reply.lock())?;
        (ledger_id == expected_id).then_some(clearance)
    }
}
