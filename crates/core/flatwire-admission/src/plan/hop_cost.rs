//! The cost that one more path adds to a link direction, for any budget and spacing.
//!
//! A direction needs the largest rate of any window. That maximum does not change until a window
//! becomes the fullest, so it is replaced by a p-norm, which tends to it as p rises.

use arrayvec::ArrayVec;
use flatwire_model::budget::{BUDGET_COUNT, BUDGET_GRID_NS};

use super::link_model::{LONG_TERM_FACTOR, LinkModel, select_larger};
use super::load::{Curve, RATE_COLUMN};
use crate::demand::{HopDemand, find_interval};

/// Ratios are clamped so that their powers stay within this factor of 1, and so are normal numbers.
const MAX_POWER: f64 = 1e250;
/// The rate that a direction has anyway counts as this many windows of the norm.
const MIN_RATE_WINDOW_COUNT: f64 = 4.0;

/// The windows whose powers are computed side by side, in registers.
const LANE_COUNT: usize = 8;
pub(super) const MAX_LEVEL_COUNT: usize = 24;

type Lanes = [f64; LANE_COUNT];
/// A value for each window of a link. The last lanes are padded with zeros.
type Windows = ArrayVec<Lanes, { BUDGET_COUNT.div_ceil(LANE_COUNT) }>;

#[inline]
fn collect_windows(link: &LinkModel, get_value: impl Fn((usize, f64)) -> f64) -> Windows {
    let mut windows = Windows::new();
    (0..link.windows.len().div_ceil(LANE_COUNT)).for_each(|_| windows.push([0.0; LANE_COUNT]));
    let values = windows.as_flattened_mut().iter_mut();
    values.zip(&link.windows).for_each(|(value, &window)| *value = get_value(window));
    windows
}

/// The p of a norm, which is a power of two. Squares and roots give the same bits on every platform.
#[derive(Clone, Copy, Debug)]
pub(super) struct Norm {
    squaring_count: u32,
    inverse: f64,
    ratio_range: [f64; 2],
}

impl Norm {
    pub(crate) fn new(p: u32) -> Self {
        let max_ratio = (0..p.ilog2()).fold(MAX_POWER, |value, _| value.sqrt());
        Self {
            squaring_count: p.ilog2(),
            inverse: 1.0 / f64::from(p),
            ratio_range: [1.0 / max_ratio, max_ratio],
        }
    }

    /// Returns the powers of the rates that `demand` and `added_bytes` need, where `factors` give
    /// the ratio of one byte to the rate of the link.
    fn raise_ratios(
        self,
        link: &LinkModel,
        [demand, factors]: [&Windows; 2],
        added_bytes: f64,
    ) -> Windows {
        let mut powers = demand.clone();
        for (lanes, factors) in powers.iter_mut().zip(factors) {
            let mut values = *lanes;
            for lane in 0..LANE_COUNT {
                let ratio = link.compute_window_rate(values[lane] + added_bytes, factors[lane]);
                let ratio = select_larger(ratio, self.ratio_range[0]);
                values[lane] =
                    if ratio < self.ratio_range[1] { ratio } else { self.ratio_range[1] };
            }
            for _ in 0..self.squaring_count {
                for value in &mut values {
                    *value *= *value;
                }
            }
            *lanes = values;
        }
        powers
    }

    fn raise_ratio(self, ratio: f64) -> f64 {
        (0..self.squaring_count)
            .fold(ratio.clamp(self.ratio_range[0], self.ratio_range[1]), |value, _| value * value)
    }

    /// Returns the relative growth of the norm if its sum of powers grows by `growth`.
    #[inline]
    fn compute_root_growth(self, growth: f64) -> f64 {
        if growth < 0.1 {
            return growth * (1.0 - 0.45 * growth) * self.inverse;
        }
        (0..self.squaring_count).fold(1.0 + growth, |value, _| value.sqrt()) - 1.0
    }
}

/// The demand on a direction without the path that is being fitted.
pub(super) struct Background {
    /// The demand that the path adds to.
    pub shared: Curve,
    /// The demand in the worst failure, where the path is not part of that.
    pub worst: Option<Curve>,
}

/// Consecutive records of a path that are priced as one step.
#[derive(Clone, Copy)]
pub(super) struct Level {
    /// The number of records up to the end of the level.
    pub record_count: u64,
    /// The index of the record whose due time stands for the level.
    pub record_index: u64,
}

/// Divides the records that can start within the bound of `demand` into at most `max_count` levels.
pub(super) fn list_levels(demand: &HopDemand, max_count: u64) -> ArrayVec<Level, MAX_LEVEL_COUNT> {
    let total_count = demand.traffic.count_records(demand.traffic.bound_ns);
    let stride = (total_count - 1).div_ceil(max_count - 1).max(1);
    let later_levels = (1..total_count).step_by(stride as usize).map(|start| {
        let record_count = (start + stride).min(total_count);
        Level { record_count, record_index: start + (record_count - start - 1) / 2 }
    });
    std::iter::once(Level { record_count: 1, record_index: 0 }).chain(later_levels).collect()
}

pub(super) struct HopCost<'a> {
    link: &'a LinkModel,
    norm: Norm,
    rate: f64,
    cost: f64,
    /// The relative growth of the sum of powers that the path's long-term rate causes.
    rate_growth: f64,
    /// For each level, the relative growth if it is due from each window on.
    level_growths: Vec<f64>,
}

impl<'a> HopCost<'a> {
    pub(crate) fn new(
        link: &'a LinkModel,
        background: &Background,
        demand: &HopDemand,
        levels: &[Level],
        norm: Norm,
    ) -> Self {
        let worst = background.worst.as_ref().unwrap_or(&background.shared);
        let own_rate = demand.compute_bytes_per_second() as f64 * LONG_TERM_FACTOR;
        let burst_bytes = (demand.traffic.count_records(0) * demand.record_bytes) as f64;
        let bound_index = link.window_indices[find_interval(demand.traffic.bound_ns)];
        let burst_rate = burst_bytes * link.windows[usize::from(bound_index)].1;
        // A path that is larger than the present load would saturate the range of the ratios.
        let rate =
            link.compute_max_rate(worst).max(link.min_rate).max(own_rate.max(burst_rate) / 4.0);

        let scale = 1.0 / rate;
        let factors = collect_windows(link, |(_, factor)| factor * scale);
        let shared = collect_windows(link, |(index, _)| background.shared[index]);
        let mut powers = norm.raise_ratios(link, [&shared, &factors], 0.0);
        let worst_powers = background.worst.as_ref().map(|worst| {
            norm.raise_ratios(
                link,
                [&collect_windows(link, |(index, _)| worst[index]), &factors],
                0.0,
            )
        });
        let mut sums = [0.0; LANE_COUNT];
        for lanes in worst_powers.as_ref().unwrap_or(&powers) {
            sums.iter_mut().zip(lanes).for_each(|(sum, power)| *sum += power);
        }
        let raise_long_term = |curve: &Curve, added_rate: f64| {
            norm.raise_ratio((curve[RATE_COLUMN] * LONG_TERM_FACTOR + added_rate) * scale)
        };
        let sum = sums.iter().sum::<f64>()
            + raise_long_term(worst, 0.0)
            + MIN_RATE_WINDOW_COUNT * norm.raise_ratio(link.min_rate * scale);
        let factor = 1.0 / sum.max(1.0);
        let rate_growth = factor
            * (raise_long_term(&background.shared, own_rate)
                - raise_long_term(&background.shared, 0.0));
        let mut level_growths = vec![0.0; levels.len() * link.windows.len()];
        for (growths, level) in level_growths.chunks_mut(link.windows.len()).zip(levels) {
            let added_bytes = (level.record_count * demand.record_bytes) as f64;
            let raised = norm.raise_ratios(link, [&shared, &factors], added_bytes);
            let [new, old] = [&raised, &powers].map(|lanes| &lanes.as_flattened()[..growths.len()]);
            let mut growth = 0.0;
            for index in (0..growths.len()).rev() {
                growth += (new[index] - old[index]) * factor;
                growths[index] = growth;
            }
            powers = raised;
        }
        Self { link, norm, rate, cost: link.compute_cost(rate), rate_growth, level_growths }
    }

    /// Returns the cost of the budget at `budget_index`, where the levels start after `spans_ns`.
    #[inline]
    pub(crate) fn compute_cost(&self, budget_index: usize, spans_ns: &[u64]) -> f64 {
        let budget_ns = BUDGET_GRID_NS[budget_index];
        let mut growth = self.rate_growth;
        for (level_index, span_ns) in spans_ns.iter().enumerate() {
            let window_index = self.link.window_indices[find_interval(budget_ns + span_ns)];
            growth += self.level_growths
                [level_index * self.link.windows.len() + usize::from(window_index)];
        }
        let rate = self.rate * (1.0 + self.norm.compute_root_growth(growth));
        // Among budgets that cost nothing, the longest leaves the most capacity for other flows.
        self.link.compute_cost(rate) - self.cost - 1e-12 * budget_ns as f64
    }
}
