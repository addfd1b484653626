//! The legs of sent trips that have an outcome, so that a later report adds no second one.

use std::collections::{BTreeMap, VecDeque};

use flatwire_model::FlowId;

/// A sender repeats only the reports of the trips that were in progress when it lost this relay.
const MAX_LEG_COUNT: usize = 65_536;

/// A message's flow, sequence number and leg index.
pub(super) type SentKey = (FlowId, u64, u8);

/// The latest [`MAX_LEG_COUNT`] legs.
#[derive(Default)]
pub(super) struct RecordedLegs {
    /// Whether each leg has failed.
    failures: BTreeMap<SentKey, bool>,
    insertion_order: VecDeque<SentKey>,
}

impl RecordedLegs {
    pub(super) fn insert_leg(&mut self, key: SentKey, has_failed: bool) {
        if self.insertion_order.len() == MAX_LEG_COUNT
            && let Some(oldest) = self.insertion_order.pop_front()
        {
            self.failures.remove(&oldest);
        }
        if self.failures.insert(key, has_failed).is_none() {
            self.insertion_order.push_back(key);
        }
    }

    pub(super) fn contains_leg(&self, key: SentKey) -> bool {
        self.failures.contains_key(&key)
    }

    pub(super) fn has_failed_leg(&self, flow: FlowId, sequence: u64) -> bool {
        let mut legs = self.failures.range((flow, sequence, 0)..=(flow, sequence, u8::MAX));
        legs.any(|(_, &has_failed)| has_failed)
    }
}
