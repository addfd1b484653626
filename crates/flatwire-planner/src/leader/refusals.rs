//! Recent refusals, so that a resubmitted open is not granted after its refusal was sent.

use std::collections::HashMap;
use std::sync::Arc;

use flatwire_model::{NS_PER_S, Refusal};
use parking_lot::Mutex;

use super::Requester;

/// Exceeds the time for which a relay resubmits an operation.
const RETENTION_NS: u64 = 10 * NS_PER_S;
const MAX_GENERATION_ENTRY_COUNT: usize = 200_000;

/// Two generations of entries; the older is dropped whole.
#[derive(Default)]
struct Generations {
    current: HashMap<Requester, Refusal>,
    previous: HashMap<Requester, Refusal>,
    rotation_ns: u64,
}

/// Clones share their entries. A relay accepts a refusal from the planner to which it last
/// submitted, so the entries must outlive that planner's tenure.
#[derive(Clone, Default)]
pub(crate) struct RecentRefusals(Arc<Mutex<Generations>>);

impl RecentRefusals {
    pub fn insert(&self, now_ns: u64, requester: Requester, refusal: Refusal) {
        let Generations { current, previous, rotation_ns } = &mut *self.0.lock();
        if now_ns >= *rotation_ns || current.len() >= MAX_GENERATION_ENTRY_COUNT {
            *previous = std::mem::take(current);
            *rotation_ns = now_ns + RETENTION_NS;
        }
        current.insert(requester, refusal);
    }

    pub fn get(&self, requester: &Requester) -> Option<Refusal> {
        let generations = self.0.lock();
        generations.current.get(requester).or_else(|| generations.previous.get(requester)).cloned()
    }
}
