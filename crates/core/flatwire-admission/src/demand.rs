//! The most that one path of a flow can demand from a link in a window of any length.

use std::ops::Range;

use flatwire_model::budget::{BUDGET_COUNT, BUDGET_GRID_NS};
use flatwire_model::envelope::{compute_policed_interval_ns, iter_fragment_body_bytes};
use flatwire_model::timing::{
    FILTER_SLEW_PPM, MAX_BOUND_NS, POLICING_TOLERANCE_NS, SLACK_QUANTUM_NS,
};
use flatwire_model::{FlowSpec, Hop, NS_PER_S, Path, Route, compute_record_bytes};

pub(crate) const PPM: u64 = 1_000_000;
/// The grid interval that holds every window longer than the last grid point.
pub(crate) const TAIL_INDEX: usize = BUDGET_COUNT - 1;

/// Up to this many records, enumerating them is faster than finding the steps of their staircase.
const MAX_ENUMERATED_RECORD_COUNT: u64 = 128;

const TABLE_LENGTH: usize = (BUDGET_GRID_NS[TAIL_INDEX] / BUDGET_GRID_NS[0]) as usize;
/// The grid interval of each multiple of the smallest grid step, up to the last grid point.
static INTERVAL_TABLE: [u8; TABLE_LENGTH] = {
    let mut table = [0; TABLE_LENGTH];
    let mut multiple = 1;
    while multiple < TABLE_LENGTH {
        let next_point_ns = BUDGET_GRID_NS[table[multiple - 1] as usize + 1];
        table[multiple] =
            table[multiple - 1] + (next_point_ns <= multiple as u64 * BUDGET_GRID_NS[0]) as u8;
        multiple += 1;
    }
    table
};

/// Returns the index of the grid interval that contains `window_ns`.
#[inline]
pub(crate) fn find_interval(window_ns: u64) -> usize {
    let entry = INTERVAL_TABLE.get((window_ns / BUDGET_GRID_NS[0]) as usize);
    let index = entry.map_or(TAIL_INDEX - 1, |&index| index.into());
    index + usize::from(BUDGET_GRID_NS[index + 1] <= window_ns)
}

/// The records that the policer lets onto one path of a route.
#[derive(Clone, Copy, Debug)]
pub struct Traffic {
    /// Size of the largest record body.
    pub body_bytes: usize,
    /// The records into which the largest message is split.
    pub records_per_message: u64,
    /// The depth of the flow's token bucket.
    pub burst_messages: u64,
    /// The refill interval of one token.
    pub message_interval_ns: u64,
    /// Number of paths among which the route's messages alternate.
    pub path_count: u64,
    /// The flow's bound, which limits the age of its records.
    pub bound_ns: u64,
}

impl Traffic {
    /// Describes one of `path_count` paths of a flow whose `spec` is valid.
    pub fn new(spec: &FlowSpec, path_count: usize) -> Self {
        let iter_bodies = || iter_fragment_body_bytes(spec);
        Self {
            body_bytes: iter_bodies().max().unwrap_or_default(),
            records_per_message: iter_bodies().count() as u64,
            burst_messages: spec.burst_messages.into(),
            message_interval_ns: compute_policed_interval_ns(spec.message_interval_ns),
            path_count: path_count as u64,
            bound_ns: spec.deadline_ns.min(MAX_BOUND_NS),
        }
    }

    /// Returns the most records that pass the policer in a closed window of `window_ns`.
    #[inline]
    pub fn count_records(&self, window_ns: u64) -> u64 {
        let refill_count = (window_ns + POLICING_TOLERANCE_NS) / self.message_interval_ns;
        (self.burst_messages + refill_count).div_ceil(self.path_count) * self.records_per_message
    }

    /// Returns the shortest window in which more than `record_count` records pass the policer.
    #[inline]
    fn compute_span_ns(&self, record_count: u64) -> u64 {
        self.compute_message_span_ns(record_count / self.records_per_message)
    }

    /// Like [`Self::compute_span_ns`], for more than `path_message_count` messages.
    #[inline]
    fn compute_message_span_ns(&self, path_message_count: u64) -> u64 {
        let message_count = path_message_count * self.path_count + 1;
        let refill_count = message_count.saturating_sub(self.burst_messages);
        refill_count.saturating_mul(self.message_interval_ns).saturating_sub(POLICING_TOLERANCE_NS)
    }

    /// Returns the largest spacing that keeps up with the policed rate.
    pub fn compute_max_spacing_ns(&self) -> u64 {
        self.message_interval_ns.saturating_mul(self.path_count) / self.records_per_message
    }

    /// Returns the most by which `spacing_ns` postpones a nominal start. The maximum is at the last
    /// record of the initial burst or of the next message, after which the spacer catches up.
    pub fn compute_spacing_delay_ns(&self, spacing_ns: u64) -> u64 {
        let compute_delay_ns = |index: u64| {
            index.saturating_mul(spacing_ns).saturating_sub(self.compute_span_ns(index))
        };
        let last_index = self.count_records(0) - 1;
        compute_delay_ns(last_index).max(compute_delay_ns(last_index + self.records_per_message))
    }

    /// Returns by how much two nominal starts can approach each other over `hop_count` hops.
    pub(crate) fn compute_variation_ns(&self, hop_count: usize) -> u64 {
        hop_count as u64 * (SLACK_QUANTUM_NS + (FILTER_SLEW_PPM * self.bound_ns).div_ceil(PPM))
    }

    /// Iterates over the hops of `path` with their demand.
    pub(crate) fn iter_demands(self, path: &Path) -> impl Iterator<Item = (Hop, HopDemand)> {
        path.hops.iter().enumerate().map(move |(index, &hop)| {
            (hop, HopDemand::new(self, path.spacing_ns, index, path.hops.len()))
        })
    }
}

/// Iterates over the hops of all paths of `route` with their demand.
pub(crate) fn iter_route_demands(
    spec: &FlowSpec,
    route: &Route,
) -> impl Iterator<Item = (Hop, HopDemand)> {
    let traffic = Traffic::new(spec, route.paths.len());
    route.paths.iter().flat_map(move |path| traffic.iter_demands(path))
}

/// The staircase of nominal starts that one path presents to one link.
#[derive(Clone, Copy, Debug)]
pub(crate) struct HopDemand {
    pub traffic: Traffic,
    pub record_bytes: u64,
    spacing_ns: u64,
    variation_ns: u64,
    /// The least ratio of a duration at this hop to the same duration at the ingress.
    scale_ppm: u64,
}

impl HopDemand {
    pub(crate) fn new(
        traffic: Traffic,
        spacing_ns: u64,
        hop_index: usize,
        hop_count: usize,
    ) -> Self {
        Self {
            traffic,
            record_bytes: compute_record_bytes(traffic.body_bytes, hop_count - hop_index) as u64,
            spacing_ns,
            variation_ns: traffic.compute_variation_ns(hop_index),
            scale_ppm: PPM - FILTER_SLEW_PPM * hop_index as u64,
        }
    }

    /// Returns the shortest window that holds more than `record_count` nominal starts.
    #[inline]
    pub(crate) fn compute_span_ns(&self, record_count: u64) -> u64 {
        let fragment_count = self.traffic.records_per_message;
        // Most messages have one record, and then need no division.
        let (message_count, fragment_index) = match fragment_count {
            1 => (record_count, 0),
            _ => (record_count / fragment_count, record_count % fragment_count),
        };
        let spaced_ns = record_count.saturating_mul(self.spacing_ns);
        let policed_ns = (self.traffic.compute_message_span_ns(message_count))
            .saturating_add(fragment_index * self.spacing_ns);
        let ingress_ns = spaced_ns.max(policed_ns);
        (ingress_ns.saturating_mul(self.scale_ppm) / PPM).saturating_sub(self.variation_ns)
    }

    /// Returns the longest window at the ingress that can shrink to `window_ns` at this hop.
    #[inline]
    fn to_ingress_window_ns(self, window_ns: u64) -> u64 {
        ((window_ns + self.variation_ns + 1) * PPM).div_ceil(self.scale_ppm) - 1
    }

    /// Returns the most records that are due within any window of the grid interval `index`.
    #[inline]
    fn count_due_records(&self, budget_index: usize, index: usize) -> u64 {
        if index == TAIL_INDEX {
            return self.count_tail_records();
        }
        let window_ns = BUDGET_GRID_NS[index + 1] - 1 - BUDGET_GRID_NS[budget_index];
        let ingress_ns = self.to_ingress_window_ns(window_ns);
        if self.spacing_ns == 0 {
            return self.traffic.count_records(ingress_ns);
        }
        let count_spaced = |span_ns: u64| span_ns / self.spacing_ns + 1;
        let fragment_count = self.traffic.records_per_message;
        let earlier_count = self.traffic.count_records(ingress_ns) - fragment_count;
        let last_message_ns = ingress_ns - self.traffic.compute_span_ns(earlier_count);
        count_spaced(ingress_ns)
            .min(earlier_count + count_spaced(last_message_ns).min(fragment_count))
    }

    /// Returns the value at the last grid point of a line that stays above the staircase.
    pub(crate) fn count_tail_records(&self) -> u64 {
        let ingress_ns = self.to_ingress_window_ns(BUDGET_GRID_NS[TAIL_INDEX]);
        self.traffic.count_records(ingress_ns) + self.traffic.records_per_message
    }

    /// Iterates over runs of grid intervals with the bytes that are due within each of them.
    pub(crate) fn iter_steps(
        &self,
        budget_index: usize,
    ) -> impl Iterator<Item = (Range<usize>, u64)> {
        let mut end = budget_index;
        std::iter::from_fn(move || {
            let start = Some(end).filter(|&start| start < BUDGET_COUNT)?;
            let record_count = self.count_due_records(budget_index, start);
            let next_step_ns = BUDGET_GRID_NS[budget_index] + self.compute_span_ns(record_count);
            end = find_interval(next_step_ns).max(start + 1);
            Some((start..end, record_count * self.record_bytes))
        })
    }

    /// Returns the bytes that are due within each grid interval, up to `u32::MAX`.
    pub(crate) fn compute_due_bytes(&self, budget_index: usize) -> [u32; BUDGET_COUNT] {
        let tail_count = self.count_tail_records();
        if tail_count <= MAX_ENUMERATED_RECORD_COUNT {
            self.sum_due_records(budget_index, tail_count)
        } else {
            self.fill_due_steps(budget_index)
        }
    }

    fn fill_due_steps(&self, budget_index: usize) -> [u32; BUDGET_COUNT] {
        let mut due_bytes = [0; BUDGET_COUNT];
        for (indices, bytes) in self.iter_steps(budget_index) {
            due_bytes[indices].fill(bytes.try_into().unwrap_or(u32::MAX));
        }
        due_bytes
    }

    /// Like [`Self::fill_due_steps`], by adding each record from the interval in which it is due. No
    /// record's interval depends on another's, so the divisions overlap.
    fn sum_due_records(&self, budget_index: usize, tail_count: u64) -> [u32; BUDGET_COUNT] {
        let (mut due_bytes, record_bytes) = ([0; BUDGET_COUNT], self.record_bytes as u32);
        for record_index in 0..tail_count {
            let due_ns =
                BUDGET_GRID_NS[budget_index].saturating_add(self.compute_span_ns(record_index));
            due_bytes[find_interval(due_ns)] = (record_index as u32 + 1) * record_bytes;
        }
        let mut sum = 0;
        for bytes in &mut due_bytes[budget_index..] {
            sum = sum.max(*bytes);
            *bytes = sum;
        }
        due_bytes[TAIL_INDEX] = tail_count as u32 * record_bytes;
        due_bytes
    }

    /// Returns the long-term rate, rounded up.
    pub(crate) fn compute_bytes_per_second(&self) -> u64 {
        let message_bytes = self.record_bytes * self.traffic.records_per_message;
        let interval_ns = self.traffic.message_interval_ns.saturating_mul(self.traffic.path_count);
        (message_bytes * (NS_PER_S * PPM).div_ceil(self.scale_ppm)).div_ceil(interval_ns)
    }

    /// Returns the most by which the nominal starts in any window exceed the long-term rate.
    pub(crate) fn compute_burst_bytes(&self) -> u64 {
        let Traffic { burst_messages, message_interval_ns, path_count, .. } = self.traffic;
        let message_bytes = self.record_bytes * self.traffic.records_per_message;
        let lead_ns = self.to_ingress_window_ns(0) + 1 + POLICING_TOLERANCE_NS;
        let early_bytes = (message_bytes * lead_ns).div_ceil(message_interval_ns);
        (message_bytes * (burst_messages + path_count - 1) + early_bytes).div_ceil(path_count)
    }
}

#[cfg(test)]
mod tests {
    use flatwire_model::NS_PER_MS;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn enumerated_records_give_the_steps_of_the_staircase() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(2);
        for _ in 0..20_000 {
            let traffic = Traffic {
                body_bytes: random.random_range(31..=287),
                records_per_message: random.random_range(1..=5),
                burst_messages: random.random_range(1..=9),
                message_interval_ns: NS_PER_MS * random.random_range(1..=999)
                    / [1, 3, 100][random.random_range(0..3)],
                path_count: random.random_range(1..=4),
                bound_ns: random.random_range(10..=4_000) * NS_PER_MS,
            };
            let max_spacing_ns = traffic.compute_max_spacing_ns();
            let spacings_ns = [0, random.random_range(0..=max_spacing_ns), max_spacing_ns];
            let spacing_ns = spacings_ns[random.random_range(0..3)];
            let demand = HopDemand::new(traffic, spacing_ns, random.random_range(0..16), 16);
            let budget_index = random.random_range(0..BUDGET_COUNT);
            assert_eq!(
                demand.compute_due_bytes(budget_index),
                demand.fill_due_steps(budget_index),
                "{demand:?}, budget_index {budget_index}"
            );
        }
    }

    #[test]
    fn burst_and_rate_bound_every_step_of_the_staircase() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..2_000 {
            let traffic = Traffic {
                body_bytes: random.random_range(36..=291),
                records_per_message: random.random_range(1..=4),
                burst_messages: random.random_range(1..=5),
                message_interval_ns: random.random_range(1..=200) * NS_PER_MS / 3,
                path_count: random.random_range(1..=4),
                bound_ns: random.random_range(10..=4_000) * NS_PER_MS,
            };
            let demand = HopDemand::new(traffic, 0, random.random_range(0..16), 16);
            for record_count in 0..100 {
                let span_ns = demand.compute_span_ns(record_count);
                let rate_bytes = demand.compute_bytes_per_second() * span_ns / NS_PER_S;
                let started_bytes = (record_count + 1) * demand.record_bytes;
                assert!(started_bytes <= demand.compute_burst_bytes() + rate_bytes, "{demand:?}");
            }
        }
    }
}
