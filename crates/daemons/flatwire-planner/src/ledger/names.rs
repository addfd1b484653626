//! The revision of each flow name, and the requests that have opened or closed its recent flows.
//!
//! A name's revision is the highest of three values: that of its latest retained write, the identifier
//! of its open flow, and its endpoint's floor. A write that expires raises that floor, so no revision falls.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use flatwire_model::{EndpointId, FlowId};
use serde::{Deserialize, Serialize};

use super::{FlowKey, PagedMap};

const RETENTION_MS: u64 = 60_000;
const MAX_WRITE_COUNT: u64 = 200_000;

/// A write that has opened no flow, or the close of a replaced flow.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct NameWrite {
    pub key: FlowKey,
    pub revision: u64,
    pub clock_ms: u64,
    pub closed_flow: Option<FlowId>,
    /// The request that has closed `closed_flow`, if that was a client's close.
    pub close_id: Option<u64>,
}

/// The stored form of [`Names`].
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct NamesImage {
    pub floors: BTreeMap<EndpointId, u64>,
    pub writes: Vec<NameWrite>,
    pub open_ids: Vec<(FlowId, u64)>,
}

#[derive(Debug, Default)]
pub(super) struct Names {
    floors: BTreeMap<EndpointId, u64>,
    /// The highest revision in `floors` and `writes`.
    pub last_revision: u64,
    /// In the order of the log.
    writes: PagedMap<NameWrite>,
    /// The keys of `writes`.
    indices: Range<u64>,
    /// The key in `writes` of each name's latest write.
    latest_indices: HashMap<FlowKey, u64>,
    /// The request that has opened each open flow, and each `closed_flow` of `writes`.
    open_ids: PagedMap<(FlowId, u64)>,
    /// The flow of each request in `writes` and `open_ids`, with whether it was a close.
    request_flows: HashMap<(u64, bool), FlowId>,
}

impl Names {
    pub(crate) fn from_image(image: NamesImage) -> Self {
        let mut names = Self::default();
        image.floors.into_iter().for_each(|(source, floor)| names.raise_floor(source, floor));
        image.writes.into_iter().for_each(|write| names.insert_write(write));
        image.open_ids.into_iter().for_each(|(flow, open_id)| names.insert_open_id(flow, open_id));
        names
    }

    /// Returns a function that builds the image of the current state.
    pub(crate) fn capture_image(&self) -> impl FnOnce() -> NamesImage + use<> {
        let (floors, writes, open_ids) =
            (self.floors.clone(), self.writes.clone(), self.open_ids.clone());
        move || NamesImage {
            floors,
            writes: writes.iter_from(0).cloned().collect(),
            open_ids: open_ids.iter_from(0).copied().collect(),
        }
    }

    pub(crate) fn get_floor(&self, source: EndpointId) -> u64 {
        self.floors.get(&source).copied().unwrap_or(0)
    }

    pub(crate) fn raise_floor(&mut self, source: EndpointId, revision: u64) {
        self.floors.insert(source, self.get_floor(source).max(revision));
        self.last_revision = self.last_revision.max(revision);
    }

    /// Returns the revision of the latest retained write of `key`, or 0.
    pub(crate) fn get_written_revision(&self, key: &FlowKey) -> u64 {
        let write = self.latest_indices.get(key).and_then(|&index| self.writes.get(index));
        write.map_or(0, |write| write.revision)
    }

    pub(crate) fn insert_write(&mut self, mut write: NameWrite) {
        write.revision = write.revision.max(self.get_written_revision(&write.key));
        self.last_revision = self.last_revision.max(write.revision);
        self.request_flows.extend(write.close_id.map(|id| (id, true)).zip(write.closed_flow));
        self.latest_indices.insert(write.key.clone(), self.indices.end);
        self.writes.insert(self.indices.end, write);
        self.indices.end += 1;
    }

    pub(crate) fn insert_open_id(&mut self, flow: FlowId, open_id: u64) {
        self.open_ids.insert(flow.0, (flow, open_id));
        self.request_flows.insert((open_id, false), flow);
    }

    pub(crate) fn remove_open_id(&mut self, flow: FlowId) {
        if let Some((_, open_id)) = self.open_ids.remove(flow.0) {
            self.request_flows.remove(&(open_id, false));
        }
    }

    /// Returns the flow that `request_id` has opened or, with `is_close`, closed.
    pub(crate) fn find_written_flow(&self, request_id: u64, is_close: bool) -> Option<FlowId> {
        self.request_flows.get(&(request_id, is_close)).copied()
    }

    pub(crate) fn remove_expired(&mut self, clock_ms: u64) {
        while let Some(oldest) = self.writes.get(self.indices.start)
            && (oldest.clock_ms + RETENTION_MS <= clock_ms
                || self.indices.end - self.indices.start > MAX_WRITE_COUNT)
            && let Some(write) = self.writes.remove(self.indices.start)
        {
            self.raise_floor(write.key.0, write.revision);
            if let Some(flow) = write.closed_flow {
                self.remove_open_id(flow);
            }
            if let Some(close_id) = write.close_id {
                self.request_flows.remove(&(close_id, true));
            }
            if self.latest_indices.get(&write.key) == Some(&self.indices.start) {
                self.latest_indices.remove(&write.key);
            }
            self.indices.start += 1;
        }
    }
}
