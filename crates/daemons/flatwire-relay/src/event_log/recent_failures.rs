//! The trips that failed in the last minutes, counted by flow name for the console.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use flatwire_management::{FailedFlow, MAX_FAILED_FLOW_COUNT, RECENT_FAILURE_WINDOW_NS};
use flatwire_model::{EndpointId, NS_PER_S};

/// The failures of this long an interval leave the window together.
const BUCKET_NS: u64 = 10 * NS_PER_S;
/// Most ranges of sequence numbers in one bucket, and in the report of one flow.
const MAX_RANGE_COUNT: usize = 8;
/// Most flows whose failures are kept. Clients choose the names.
const MAX_FLOW_COUNT: usize = 65_536;

/// What is known about one failed trip.
#[derive(Clone, Copy)]
pub(super) enum Failure {
    /// The trip with this sequence number failed.
    Certain(u64),
    /// The sender rejected the trip.
    Unsent,
    /// The trip failed at this ingress, and the source's other home relay may have delivered it.
    Local,
}

#[derive(Default)]
struct Bucket {
    last_failure_ns: u64,
    failed_count: u32,
    failed_sequences: Vec<RangeInclusive<u64>>,
    unsent_count: u32,
    local_failure_count: u32,
}

/// Adds `next` to `ranges`, from which the oldest is removed past [`MAX_RANGE_COUNT`].
fn append_range(ranges: &mut Vec<RangeInclusive<u64>>, next: RangeInclusive<u64>) {
    match ranges.last_mut() {
        Some(last) if last.end().checked_add(1) == Some(*next.start()) => {
            *last = *last.start()..=*next.end();
        }
        _ => ranges.push(next),
    }
    ranges.drain(..ranges.len().saturating_sub(MAX_RANGE_COUNT));
}

#[derive(Default)]
pub(super) struct RecentFailures {
    /// Keyed by source and name, so that a reopened flow keeps its failures.
    flows: BTreeMap<(EndpointId, String), VecDeque<Bucket>>,
}

impl RecentFailures {
    pub(crate) fn count_failure(
        &mut self,
        now_ns: u64,
        flow: (EndpointId, String),
        failure: Failure,
    ) {
        if self.flows.len() >= MAX_FLOW_COUNT && !self.flows.contains_key(&flow) {
            return;
        }
        let buckets = self.flows.entry(flow).or_default();
        let mut bucket = buckets
            .pop_back_if(|bucket| bucket.last_failure_ns / BUCKET_NS >= now_ns / BUCKET_NS)
            .unwrap_or_default();
        bucket.last_failure_ns = bucket.last_failure_ns.max(now_ns);
        match failure {
            Failure::Certain(sequence) => {
                bucket.failed_count += 1;
                append_range(&mut bucket.failed_sequences, sequence..=sequence);
            }
            Failure::Unsent => bucket.unsent_count += 1,
            Failure::Local => bucket.local_failure_count += 1,
        }
        buckets.push_back(bucket);
    }

    pub(crate) fn remove_expired(&mut self, now_ns: u64) {
        self.flows.retain(|_, buckets| {
            buckets.retain(|bucket| bucket.last_failure_ns + RECENT_FAILURE_WINDOW_NS > now_ns);
            !buckets.is_empty()
        });
    }

    /// Returns whether [`Self::list_flows`] leaves flows out.
    pub(crate) fn omits_flows(&self) -> bool {
        self.flows.len() > MAX_FAILED_FLOW_COUNT
    }

    /// Returns the flows with the latest failures.
    pub(crate) fn list_flows(&self, now_ns: u64) -> Vec<FailedFlow> {
        let get_idle_ns = |buckets: &VecDeque<Bucket>| {
            now_ns.saturating_sub(buckets.back().map_or(0, |bucket| bucket.last_failure_ns))
        };
        let mut flows = Vec::from_iter(&self.flows);
        flows.sort_by_key(|(_, buckets)| get_idle_ns(buckets));
        let flows =
            flows.into_iter().take(MAX_FAILED_FLOW_COUNT).map(|((source, name), buckets)| {
                let mut failed_sequences = Vec::new();
                for range in buckets.iter().flat_map(|bucket| &bucket.failed_sequences) {
                    append_range(&mut failed_sequences, range.clone());
                }
                FailedFlow {
                    source: *source,
                    name: name.clone(),
                    failed_count: buckets.iter().map(|bucket| bucket.failed_count).sum(),
                    failed_sequences,
                    unsent_count: buckets.iter().map(|bucket| bucket.unsent_count).sum(),
                    local_failure_count: buckets
                        .iter()
                        .map(|bucket| bucket.local_failure_count)
                        .sum(),
                    idle_ns: get_idle_ns(buckets),
                }
            });
        flows.collect()
    }
}
