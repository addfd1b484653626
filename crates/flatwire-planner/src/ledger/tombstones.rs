//! Recently closed generations, which keep a delayed duplicate of an open from reopening its flow.

use std::collections::{HashMap, VecDeque};

use flatwire_model::FlowId;
use serde::{Deserialize, Serialize};

use super::FlowKey;

const RETENTION_MS: u64 = 60_000;
const MAX_TOMBSTONE_COUNT: usize = 200_000;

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
    queue: VecDeque<Tombstone>,
    latest: HashMap<FlowKey, FlowId>,
}

impl Tombstones {
    pub fn insert(&mut self, tombstone: Tombstone) {
        self.latest.insert(tombstone.key.clone(), tombstone.flow);
        self.queue.push_back(tombstone);
    }

    pub fn get(&self, key: &FlowKey) -> Option<FlowId> {
        self.latest.get(key).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Tombstone> {
        self.queue.iter()
    }

    pub fn remove_expired(&mut self, clock_ms: u64) {
        let expired_count =
            self.queue.partition_point(|tombstone| tombstone.clock_ms + RETENTION_MS <= clock_ms);
        let excess_count = self.queue.len().saturating_sub(MAX_TOMBSTONE_COUNT);
        for tombstone in self.queue.drain(..expired_count.max(excess_count)) {
            if self.latest.get(&tombstone.key) == Some(&tombstone.flow) {
                self.latest.remove(&tombstone.key);
            }
        }
    }
}
