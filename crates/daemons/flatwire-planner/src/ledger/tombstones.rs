//! Recently closed generations, which keep a delayed duplicate of an open from reopening its flow.

use std::collections::HashMap;
use std::ops::Range;

use flatwire_control::messages::is_retried_close;
use flatwire_model::FlowId;
use serde::{Deserialize, Serialize};

use super::{FlowKey, PagedMap};

const RETENTION_MS: u64 = 60_000;
const MAX_TOMBSTONE_COUNT: u64 = 200_000;
/// The `close_id` of a close from format version 1, which stored none.
pub(super) const UNKNOWN_CLOSE_ID: u64 = u64::MAX;

/// A closed generation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Tombstone {
    pub key: FlowKey,
    pub flow: FlowId,
    pub clock_ms: u64,
    /// The request that closed it.
    pub close_id: Option<u64>,
}

/// Tombstones in order of creation, with an index of the latest one of each key.
#[derive(Debug, Default)]
pub(super) struct Tombstones {
    pub queue: PagedMap<Tombstone>,
    /// The keys of `queue`.
    indices: Range<u64>,
    /// The key in `queue` of each name's latest tombstone.
    latest: HashMap<FlowKey, u64>,
    /// The key in `queue` of each request's tombstone.
    requests: HashMap<u64, u64>,
}

impl Tombstones {
    pub(crate) fn insert(&mut self, tombstone: Tombstone) {
        self.latest.insert(tombstone.key.clone(), self.indices.end);
        self.requests.extend(tombstone.close_id.map(|close_id| (close_id, self.indices.end)));
        self.queue.insert(self.indices.end, tombstone);
        self.indices.end += 1;
    }

    pub(crate) fn get(&self, key: &FlowKey) -> Option<FlowId> {
        Some(self.queue.get(*self.latest.get(key)?)?.flow)
    }

    /// Returns the latest generation of `key` if the request that closed it is unknown.
    pub(crate) fn find_unknown_request(&self, key: &FlowKey) -> Option<FlowId> {
        let tombstone = self.queue.get(*self.latest.get(key)?)?;
        (tombstone.close_id == Some(UNKNOWN_CLOSE_ID)).then_some(tombstone.flow)
    }

    /// Returns the latest generation of `key` if [`is_retried_close`] links its close to `close_id`.
    pub(crate) fn find_retried_request(&self, key: &FlowKey, close_id: u64) -> Option<FlowId> {
        let tombstone = self.queue.get(*self.latest.get(key)?)?;
        let earlier_id = tombstone.close_id.filter(|&id| id != UNKNOWN_CLOSE_ID)?;
        is_retried_close(earlier_id, close_id).then_some(tombstone.flow)
    }

    /// Returns the generation of `key` that the request `close_id` closed.
    pub(crate) fn find_request(&self, key: &FlowKey, close_id: u64) -> Option<FlowId> {
        let tombstone = self.queue.get(*self.requests.get(&close_id)?)?;
        (tombstone.key == *key).then_some(tombstone.flow)
    }

    pub(crate) fn remove_expired(&mut self, clock_ms: u64, mut report_expiry: impl FnMut(FlowId)) {
        while let Some(oldest) = self.queue.get(self.indices.start)
            && (oldest.clock_ms + RETENTION_MS <= clock_ms
                || self.indices.end - self.indices.start > MAX_TOMBSTONE_COUNT)
            && let Some(tombstone) = self.queue.remove(self.indices.start)
        {
            self.indices.start += 1;
            report_expiry(tombstone.flow);
            if let Some(close_id) = tombstone.close_id {
                self.requests.remove(&close_id);
            }
            if self.latest.get(&tombstone.key) == Some(&(self.indices.start - 1)) {
                self.latest.remove(&tombstone.key);
            }
        }
    }
}
