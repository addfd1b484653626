//! The trips that failed in the last minutes, counted by flow for the console.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use flatwire_management::{FailedFlow, MAX_FAILED_FLOW_COUNT, RECENT_FAILURE_WINDOW_NS};
use flatwire_model::{FlowId, Grant, NS_PER_S};

/// The failures of this long an interval leave the window together.
const BUCKET_NS: u64 = 10 * NS_PER_S;

#[derive(Default)]
struct Bucket {
    last_failure_ns: u64,
    failed_count: u32,
    local_failure_count: u32,
}

#[derive(Default)]
pub(super) struct RecentFailures {
    flows: BTreeMap<FlowId, (Arc<Grant>, VecDeque<Bucket>)>,
}

impl RecentFailures {
    /// `is_local` is true if the source's other home relay may have delivered the trip.
    pub(crate) fn count_failure(&mut self, now_ns: u64, grant: &Arc<Grant>, is_local: bool) {
        let (_, buckets) =
            self.flows.entry(grant.flow).or_insert_with(|| (grant.clone(), VecDeque::new()));
        let mut bucket = buckets
            .pop_back_if(|bucket| bucket.last_failure_ns / BUCKET_NS >= now_ns / BUCKET_NS)
            .unwrap_or_default();
        bucket.last_failure_ns = bucket.last_failure_ns.max(now_ns);
        bucket.failed_count += u32::from(!is_local);
        bucket.local_failure_count += u32::from(is_local);
        buckets.push_back(bucket);
    }

    pub(crate) fn remove_expired(&mut self, now_ns: u64) {
        self.flows.retain(|_, (_, buckets)| {
            buckets.retain(|bucket| bucket.last_failure_ns + RECENT_FAILURE_WINDOW_NS > now_ns);
            !buckets.is_empty()
        });
    }

    /// Returns the flows with the latest failures.
    pub(crate) fn list_flows(&self, now_ns: u64) -> Vec<FailedFlow> {
        let mut flows = Vec::from_iter(self.flows.values().filter_map(|(grant, buckets)| {
            Some(FailedFlow {
                source: grant.spec.source,
                name: grant.name.clone(),
                failed_count: buckets.iter().map(|bucket| bucket.failed_count).sum(),
                local_failure_count: buckets.iter().map(|bucket| bucket.local_failure_count).sum(),
                idle_ns: now_ns.saturating_sub(buckets.back()?.last_failure_ns),
            })
        }));
        flows.sort_by_key(|flow| flow.idle_ns);
        flows.truncate(MAX_FAILED_FLOW_COUNT);
        flows
    }
}
