//! Weighs the CPU time of a link's slots against the leased cover that a short period saves.

use flatwire_model::{DirectedLinkId, NS_PER_S, NS_PER_US, Network};

use super::reference::ReferencePath;
use super::slots::{MAX_SLOT_BYTES, MIN_SLOT_BYTES, create_schedule};
use crate::demand::HopDemand;
use crate::topology::is_leased;

/// The periods that a link can be lengthened to. A longer one slows control traffic noticeably.
const LONGER_PERIODS_US: [u32; 3] = [500, 1_000, 2_000];
/// The leased cover, in bits, that one slot must save to be worth its CPU time.
const SLOT_COST_BITS: f64 = 2_000.0;
/// The CPU time of a relay's wake-up, relative to that of one link's slot.
const WAKEUP_COST: f64 = 4.0;
/// Replacement paths of different failures share cover, so each pays for this part of its own.
const REPLACEMENT_SHARE: f64 = 0.25;
/// The part of a path's slack that the periods of its hops may sum to.
const MAX_PERIOD_PERCENT: u64 = 50;
/// The same for a replacement path, which is rarely in use.
const MAX_REPLACEMENT_PERIOD_PERCENT: u64 = 80;
/// The part of a period that a hop loses to serialization and to rounding its budget.
const LOST_PERIOD_FRACTION: f64 = 0.75;

/// The leased cover of one reference path as a function of its periods.
struct PathCost {
    /// The cover multiplied by the slack that the periods leave, in bits.
    bits: f64,
    slack_ns: u64,
    period_sum_ns: u64,
    max_period_sum_ns: u64,
}

impl PathCost {
    fn new(network: &Network, path: &ReferencePath, periods_us: &[u32], scale: u64) -> Self {
        let burst_bytes: u64 = (path.peak_traffic.iter())
            .map(|&traffic| {
                HopDemand::new(traffic, 0, 0, 1).record_bytes * traffic.count_records(0)
            })
            .sum();
        let leased_count = path.directions.iter().filter(|&&id| is_leased(network, id)).count();
        let (share, max_percent) = match path.failed_relay {
            Some(_) => (REPLACEMENT_SHARE, MAX_REPLACEMENT_PERIOD_PERCENT),
            None => (1.0, MAX_PERIOD_PERCENT),
        };
        let get_period_ns = |id: &DirectedLinkId| u64::from(periods_us[id.to_index()]) * NS_PER_US;
        Self {
            bits: share * (8 * burst_bytes * leased_count.pow(2) as u64) as f64,
            slack_ns: path.slack_ns,
            period_sum_ns: path.directions.iter().map(get_period_ns).sum(),
            max_period_sum_ns: path.slack_ns * max_percent / (100 * scale),
        }
    }

    fn compute_cover_bps(&self, added_ns: u64) -> f64 {
        let lost_ns = LOST_PERIOD_FRACTION * (self.period_sum_ns + added_ns) as f64;
        self.bits * NS_PER_S as f64 / (self.slack_ns as f64 - lost_ns)
    }

    /// Returns the cover that a period longer by `added_ns` adds. It is infinite past the limit.
    fn compute_added_bps(&self, added_ns: u64) -> f64 {
        if self.period_sum_ns + added_ns > self.max_period_sum_ns {
            return f64::INFINITY;
        }
        self.compute_cover_bps(added_ns) - self.compute_cover_bps(0)
    }
}

struct PeriodCosts<'a> {
    network: &'a Network,
    /// The estimated payload of each direction, in bytes a second.
    rates: &'a [f64],
    periods_us: &'a mut [u32],
    paths: Vec<PathCost>,
    /// For each direction, the indices of the paths that use it.
    path_indices: Vec<Vec<usize>>,
}

/// Lengthens `periods_us` wherever the saved slots are worth more than the added leased cover.
/// `scale` divides the limit on the periods of each path.
pub(super) fn lengthen_periods(
    network: &Network,
    paths: &[ReferencePath],
    rates: &[f64],
    scale: u64,
    periods_us: &mut [u32],
) {
    let mut path_indices = vec![Vec::new(); periods_us.len()];
    for (index, path) in paths.iter().enumerate() {
        path.directions.iter().for_each(|id| path_indices[id.to_index()].push(index));
    }
    let paths = paths.iter().map(|path| PathCost::new(network, path, periods_us, scale)).collect();
    let mut costs = PeriodCosts { network, rates, periods_us, paths, path_indices };
    for period_us in LONGER_PERIODS_US {
        let gains = network.iter_directions().map(|id| (costs.compute_gain_bps(id, period_us), id));
        let mut gains = Vec::from_iter(gains);
        gains.sort_by(|left, right| right.0.total_cmp(&left.0));
        for (_, direction) in gains {
            if costs.compute_gain_bps(direction, period_us) > 0.0 {
                costs.set_period(direction, period_us);
            }
        }
    }
}

impl PeriodCosts<'_> {
    /// Returns the cost that `period_us` on `direction` saves, less the cover that it adds.
    fn compute_gain_bps(&self, direction: DirectedLinkId, period_us: u32) -> f64 {
        let index = direction.to_index();
        let old_us = self.periods_us[index];
        let compute_slot_bytes =
            |period_us| (self.rates[index] * f64::from(period_us) / 1e6) as u64;
        if old_us >= period_us || compute_slot_bytes(period_us) > MAX_SLOT_BYTES / 2 {
            return 0.0;
        }
        // A relay wakes once in its shortest period. The links with that period share the cost.
        let ports = self.network.get_relay(self.network.get_sender(direction)).ports.iter();
        let short_count = ports.filter(|port| self.periods_us[port.to_index()] <= old_us).count();
        let slot_bits = SLOT_COST_BITS * (1.0 + WAKEUP_COST / short_count as f64);
        let compute_cost_bps = |period_us| {
            let slot_bytes = compute_slot_bytes(period_us).max(MIN_SLOT_BYTES);
            let wire_bps = create_schedule(period_us, slot_bytes).wire_bps();
            let leased_bps = if is_leased(self.network, direction) { wire_bps } else { 0 };
            slot_bits * 1e6 / f64::from(period_us) + leased_bps as f64
        };
        let added_ns = u64::from(period_us - old_us) * NS_PER_US;
        let paths = self.path_indices[index].iter().map(|&path_index| &self.paths[path_index]);
        let added_bps: f64 = paths.map(|path| path.compute_added_bps(added_ns)).sum();
        compute_cost_bps(old_us) - compute_cost_bps(period_us) - added_bps
    }

    fn set_period(&mut self, direction: DirectedLinkId, period_us: u32) {
        let old_us = std::mem::replace(&mut self.periods_us[direction.to_index()], period_us);
        for &path_index in &self.path_indices[direction.to_index()] {
            self.paths[path_index].period_sum_ns += u64::from(period_us - old_us) * NS_PER_US;
        }
    }
}
