//! Recently closed generations, which keep a delayed duplicate of an open from reopening its flow.

use std::collections::HashMap;
use std::ops::Range;

use flatwire_model::FlowId;
use serde::{Deserialize, Serialize};

use super::{FlowKey, PagedMap};

const RETENTION_MS: u64 = 60_000;
const MAX_TOMBSTONE_COUNT: u64 = 200_000;

/// A closed generation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Tombstone {
    pub key: FlowKey,
    pub flow: FlowId,
    pub clock_ms: u64,
}

/// Tombstones in order of creation, with an index of the latest one of each key.
#[derive(Debug, Default)]
pub(super) struct Tombstones {
    pub queue: PagedMap<Tombstone>,
    /// The keys of `queue`.
    indices: Range<u64>,
    latest: HashMap<FlowKey, FlowId>,
}

impl Tombstones {
    pub fn insert(&mut self, tombstone: Tombstone) {
        self.latest.insert(tombstone.key.clone(), tombstone.flow);
        self.queue.insert(self.indices.end, tombstone);
        self.indices.end += 1;
    }

    pub fn get(&self, key: &FlowKey) -> Option<FlowId> {
        self.latest.get(key).copied()
    }

    pub fn remove_expired(&mut self, clock_ms: u64) {
        while let Some(oldest) = self.queue.get(self.indices.start)
            && (oldest.clock_ms + RETENTION_MS <= clock_ms
                || self.indices.end - self.indices.start > MAX_TOMBSTONE_COUNT)
            && let Some(tombstone) = self.queue.remove(self.indices.start)
        {
            self.indices.start += 1;
            if self.latest.get(&tombstone.key) == Some(&tombstone.flow) {
                self.latest.remove(&tombstone.key);
            }
        }
    }
}
