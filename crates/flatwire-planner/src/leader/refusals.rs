//! Recent refusals, so that a resubmitted open is not granted after its refusal was sent.

use std::collections::HashMap;

use flatwire_model::{NS_PER_S, Refusal};

use super::Requester;

/// Exceeds the time for which a relay resubmits an operation.
const RETENTION_NS: u64 = 10 * NS_PER_S;
const MAX_GENERATION_ENTRY_COUNT: usize = 200_000;

/// Two generations of entries; the older is dropped whole.
#[derive(Default)]
pub(super) struct RecentRefusals {
    current: HashMap<Requester, Refusal>,
    previous: HashMap<Requester, Refusal>,
    rotation_ns: u64,
}

impl RecentRefusals {
    pub fn insert(&mut self, now_ns: u64, requester: Requester, refusal: Refusal) {
        if now_ns >= self.rotation_ns || self.current.len() >= MAX_GENERATION_ENTRY_COUNT {
            self.previous = std::mem::take(&mut self.current);
            self.rotation_ns = now_ns + RETENTION_NS;
        }
        self.current.insert(requester, refusal);
    }

    pub fn get(&self, requester: &Requester) -> Option<&Refusal> {
        self.current.get(requester).or_else(|| self.previous.get(requester))
    }
}
