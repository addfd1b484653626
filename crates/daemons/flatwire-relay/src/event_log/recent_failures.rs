//! The trips that failed in the last minutes, counted by flow name for the console.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use flatwire_management::{
    FailedFlow, FailureKind, MAX_FAILED_FLOW_COUNT, RECENT_FAILURE_WINDOW_NS,
};
use flatwire_model::{EndpointId, NS_PER_S};
use rangemap::RangeInclusiveMap;

/// The failures of this long an interval leave the window together.
const BUCKET_NS: u64 = 10 * NS_PER_S;
/// Most ranges of sequence numbers of one flow. Further failures are only counted.
const MAX_RANGE_COUNT: usize = 128;
/// Most flows whose failures are kept. Clients choose the names.
const MAX_FLOW_COUNT: usize = 65_536;

/// A flow's source and name, so that a reopened flow keeps its failures.
pub(super) type FlowKey = (EndpointId, String);

/// The failures of one flow that have no entry in [`FlowFailures::sequences`].
#[derive(Default)]
struct Bucket {
    /// The time at which the latest failure of the interval leaves the window.
    expiry_ns: u64,
    unlisted_count: u32,
    unsent_count: u32,
    unknown_count: u32,
}

#[derive(Default)]
struct FlowFailures {
    /// The failed sequence numbers, each with its expiry time divided by [`BUCKET_NS`].
    sequences: RangeInclusiveMap<u64, u64>,
    /// In order of their expiry times. Each value of `sequences` has a bucket.
    buckets: VecDeque<Bucket>,
}

impl FlowFailures {
    fn add_failure(&mut self, expiry_ns: u64, kind: FailureKind, sequence: Option<u64>) {
        let mut bucket = (self.buckets)
            .pop_back_if(|bucket| bucket.expiry_ns / BUCKET_NS >= expiry_ns / BUCKET_NS)
            .unwrap_or_default();
        bucket.expiry_ns = bucket.expiry_ns.max(expiry_ns);
        match (kind, sequence) {
            (FailureKind::Failed, Some(sequence)) if self.sequences.contains_key(&sequence) => {}
            (FailureKind::Failed, Some(sequence)) if self.sequences.len() < MAX_RANGE_COUNT => {
                self.sequences.insert(sequence..=sequence, bucket.expiry_ns / BUCKET_NS);
            }
            (FailureKind::Failed, _) => bucket.unlisted_count += 1,
            (FailureKind::Unsent, _) => bucket.unsent_count += 1,
            (FailureKind::Unknown, _) => bucket.unknown_count += 1,
            (FailureKind::Nothing, _) => {}
        }
        self.buckets.push_back(bucket);
    }

    fn remove_expired(&mut self, now_ns: u64) {
        while let Some(bucket) = self.buckets.pop_front_if(|bucket| bucket.expiry_ns <= now_ns) {
            let ranges = std::mem::take(&mut self.sequences).into_iter();
            self.sequences =
                ranges.filter(|&(_, index)| index > bucket.expiry_ns / BUCKET_NS).collect();
        }
    }

    /// Adds the failures of `later`, none of which expires before one of these.
    fn append(&mut self, mut later: Self) {
        self.sequences.extend(later.sequences);
        self.buckets.append(&mut later.buckets);
    }

    fn compute_idle_ns(&self, now_ns: u64) -> u64 {
        let expiry_ns = self.buckets.back().map_or(0, |bucket| bucket.expiry_ns);
        (now_ns + RECENT_FAILURE_WINDOW_NS).saturating_sub(expiry_ns)
    }

    fn describe_flow(&self, now_ns: u64, (source, name): &FlowKey) -> FailedFlow {
        let sum_buckets = |get_count: fn(&Bucket) -> u32| self.buckets.iter().map(get_count).sum();
        let ranges: Vec<RangeInclusive<u64>> =
            self.sequences.iter().map(|(range, _)| range.clone()).collect();
        let listed_count: u64 = ranges.iter().map(|range| range.end() - range.start() + 1).sum();
        FailedFlow {
            source: *source,
            name: name.clone(),
            failed_count: listed_count as u32 + sum_buckets(|bucket| bucket.unlisted_count),
            failed_sequences: ranges,
            unsent_count: sum_buckets(|bucket| bucket.unsent_count),
            local_failure_count: sum_buckets(|bucket| bucket.unknown_count),
            idle_ns: self.compute_idle_ns(now_ns),
        }
    }
}

#[derive(Default)]
pub(super) struct RecentFailures {
    flows: BTreeMap<FlowKey, FlowFailures>,
    /// Until this time, the window has failures that may be missing from `flows`.
    gap_expiry_ns: u64,
    /// Until this time, the window includes the outage after the relay's previous run.
    pub restart_expiry_ns: u64,
}

impl RecentFailures {
    /// Counts a failure until `expiry_ns`, which should not precede that of an earlier call.
    pub(crate) fn count_failure(
        &mut self,
        expiry_ns: u64,
        flow: FlowKey,
        kind: FailureKind,
        sequence: Option<u64>,
    ) {
        if self.flows.len() < MAX_FLOW_COUNT || self.flows.contains_key(&flow) {
            self.flows.entry(flow).or_default().add_failure(expiry_ns, kind, sequence);
        } else {
            self.add_gap(expiry_ns);
        }
    }

    /// Notes that failures which would count until `expiry_ns` may be missing.
    pub(crate) fn add_gap(&mut self, expiry_ns: u64) {
        self.gap_expiry_ns = self.gap_expiry_ns.max(expiry_ns);
    }

    pub(crate) fn has_gap(&self, now_ns: u64) -> bool {
        now_ns < self.gap_expiry_ns
    }

    /// Adds the failures of the relay's earlier runs.
    pub(crate) fn prepend(&mut self, earlier: Self) {
        let later = std::mem::replace(self, earlier);
        self.add_gap(later.gap_expiry_ns);
        for (flow, failures) in later.flows {
            self.flows.entry(flow).or_default().append(failures);
        }
    }

    pub(crate) fn remove_expired(&mut self, now_ns: u64) {
        self.flows.retain(|_, failures| {
            failures.remove_expired(now_ns);
            !failures.buckets.is_empty()
        });
    }

    /// Returns whether [`Self::list_flows`] leaves flows out.
    pub(crate) fn omits_flows(&self) -> bool {
        self.flows.len() > MAX_FAILED_FLOW_COUNT
    }

    /// Returns the flows with the latest failures.
    pub(crate) fn list_flows(&self, now_ns: u64) -> Vec<FailedFlow> {
        let mut flows = Vec::from_iter(&self.flows);
        flows.sort_by_key(|(_, failures)| failures.compute_idle_ns(now_ns));
        flows.truncate(MAX_FAILED_FLOW_COUNT);
        flows.into_iter().map(|(flow, failures)| failures.describe_flow(now_ns, flow)).collect()
    }
}
