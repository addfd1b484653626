//! Recent refusals and closes, so that a duplicate submission has no effect after its result was sent.

use std::collections::HashMap;
use std::sync::Arc;

use flatwire_control::messages::OperationResult;
use flatwire_model::NS_PER_S;
use parking_lot::Mutex;

use super::{Context, Requester};

/// Exceeds the time for which a relay resubmits an operation.
const RETENTION_NS: u64 = 10 * NS_PER_S;
const MAX_GENERATION_ENTRY_COUNT: usize = 200_000;

/// Two generations of entries; the older is dropped whole.
#[derive(Default)]
struct Generations {
    current: HashMap<(u64, Requester), OperationResult>,
    previous: HashMap<(u64, Requester), OperationResult>,
    rotation_ns: u64,
}

/// Clones share their entries. They are keyed by term: a relay resubmits in a later term only if it
/// did not get the result, and another leader may have decided otherwise since.
#[derive(Clone, Default)]
pub(crate) struct RecentResults(Arc<Mutex<Generations>>);

impl RecentResults {
    pub(crate) fn insert(&self, context: &Context, requester: Requester, result: OperationResult) {
        let Generations { current, previous, rotation_ns } = &mut *self.0.lock();
        if context.now_ns >= *rotation_ns || current.len() >= MAX_GENERATION_ENTRY_COUNT {
            *previous = std::mem::take(current);
            *rotation_ns = context.now_ns + RETENTION_NS;
        }
        current.insert((context.version.term, requester), result);
    }

    pub(crate) fn get(&self, context: &Context, requester: Requester) -> Option<OperationResult> {
        let key = (context.version.term, requester);
        let generations = self.0.lock();
        generations.current.get(&key).or_else(|| generations.previous.get(&key)).cloned()
    }
}
