//! The optimizer's model of one link direction: its load, the rate that this needs, and the
//! cost of that rate. It only guides the choices; the ledger decides what fits.

use flatwire_model::budget::{BUDGET_COUNT, BUDGET_GRID_NS};
use flatwire_model::{NS_PER_S, Schedule};

use super::load::{COLUMN_COUNT, Curve, Load, RATE_COLUMN, combine_curves};
use super::slots::CellLimit;
use crate::demand::TAIL_INDEX;
use crate::link::MAX_RATE_PERCENT;

/// The cost of a full link beyond that of its rate, as a multiple of the rate.
const PENALTY_FACTOR: f64 = 4.0;
/// The penalty is this power of the utilization, so it is negligible below about 70%.
const PENALTY_EXPONENT: u32 = 16;
/// Below this utilization the penalty is negligible.
const MAX_FREE_UTILIZATION: f64 = 0.35;
/// Beyond this utilization the penalty rises linearly.
const MAX_CURVED_UTILIZATION: f64 = 1.5;

/// All rates are guaranteed record bytes a second.
#[derive(Clone)]
pub(super) struct LinkModel {
    /// The schedule that `fixed_delay_ns` and `uncertainty_ns` assume.
    pub schedule: Schedule,
    pub cell_limit: CellLimit,
    pub fixed_delay_ns: u64,
    pub uncertainty_ns: u64,
    /// The largest slot payload within the link's capacity and the relay's cell rate.
    pub max_slot_bytes: u64,
    /// The rate that the direction has without any flow.
    pub min_rate: f64,
    /// The rate that its receipts need beside its records, or 0 if they fit in the control share.
    pub receipt_rate: f64,
    pub max_rate: f64,
    /// The cost of one byte a second.
    pub weight: f64,
    /// The supply that the working routes leave free, relative to their demand.
    pub reserve_ratio: f64,
    /// The most by which a record in progress delays one with an earlier deadline.
    pub blocking_bytes: f64,
    /// The demand of the working routes.
    pub load: Load,
    /// The most that the replacement routes of one failure add to each column.
    pub replacement_curve: Curve,
    /// The rate that one byte needs in each column.
    pub rate_factors: Curve,
    /// The grid points whose window holds more slots than that of the point before.
    pub budget_indices: Vec<usize>,
}

impl LinkModel {
    pub(crate) fn new(weight: f64, cell_limit: CellLimit) -> Self {
        Self {
            schedule: Schedule::default(),
            cell_limit,
            fixed_delay_ns: 0,
            uncertainty_ns: 0,
            max_slot_bytes: 0,
            min_rate: 0.0,
            receipt_rate: 0.0,
            max_rate: f64::MAX,
            weight,
            reserve_ratio: 0.0,
            blocking_bytes: 0.0,
            load: Load::default(),
            replacement_curve: [0.0; COLUMN_COUNT],
            rate_factors: [0.0; COLUMN_COUNT],
            budget_indices: Vec::new(),
        }
    }

    pub(crate) fn set_period(&mut self, period_us: u32) {
        self.schedule.period_us = period_us;
        let period_ns = self.schedule.period_ns();
        self.budget_indices.clear();
        let mut previous_count = 0;
        for (index, window_ns) in BUDGET_GRID_NS.into_iter().enumerate() {
            let slot_count = window_ns / period_ns - u64::from(index == TAIL_INDEX);
            self.rate_factors[index] = NS_PER_S as f64 / (slot_count.max(1) * period_ns) as f64;
            if slot_count > previous_count {
                self.budget_indices.push(index);
            }
            previous_count = slot_count;
        }
        self.rate_factors[RATE_COLUMN] = 100.0 / MAX_RATE_PERCENT as f64;
    }

    /// Returns the demand that the direction must supply if `working` is that of its working
    /// routes. Replacement routes may use the reserve.
    pub(crate) fn add_headroom(&self, working: &Curve) -> Curve {
        combine_curves(working, &self.replacement_curve, |bytes, replacement_bytes| {
            bytes + select_larger(replacement_bytes, bytes * self.reserve_ratio)
        })
    }

    /// Returns the rate that each column of `demand` needs with `added_bytes` more in each window.
    #[inline]
    pub(crate) fn compute_rates(&self, demand: &Curve, added_bytes: f64) -> Curve {
        let mut rates = combine_curves(demand, &self.rate_factors, |bytes, factor| {
            let bytes = bytes + added_bytes;
            if bytes > 0.0 { (bytes + self.blocking_bytes) * factor } else { 0.0 }
        });
        rates[RATE_COLUMN] = demand[RATE_COLUMN] * self.rate_factors[RATE_COLUMN];
        rates
    }

    /// Returns the rate that the present load needs.
    pub(crate) fn compute_needed_rate(&self) -> f64 {
        find_maximum(&self.compute_rates(&self.add_headroom(&self.load.to_curve()), 0.0))
    }

    /// Returns the cost of supplying `rate`.
    #[inline]
    pub(crate) fn compute_cost(&self, rate: f64) -> f64 {
        if rate < MAX_FREE_UTILIZATION * self.max_rate {
            return self.weight * rate;
        }
        let utilization = rate / self.max_rate;
        let curved = utilization.min(MAX_CURVED_UTILIZATION);
        let power = (0..PENALTY_EXPONENT.ilog2()).fold(curved, |value, _| value * value);
        let extension =
            1.0 + f64::from(PENALTY_EXPONENT) * (utilization - curved) / MAX_CURVED_UTILIZATION;
        self.weight * rate + PENALTY_FACTOR * self.max_rate * power * extension
    }

    /// Returns the cost of one more byte a second, taking an overloaded direction as full.
    pub(crate) fn compute_marginal_cost(&self) -> f64 {
        let rate = self.compute_needed_rate().min(self.max_rate);
        self.compute_cost(rate + 1.0) - self.compute_cost(rate)
    }
}

/// Unlike `f64::max`, this compiles to one vector instruction.
#[inline]
pub(super) fn select_larger(left: f64, right: f64) -> f64 {
    if left > right { left } else { right }
}

pub(super) fn find_maximum(curve: &Curve) -> f64 {
    reduce_curve(curve, select_larger)
}

/// Folds the columns of `curve` in five interleaved chains, which a processor runs side by side.
#[inline]
pub(super) fn reduce_curve(curve: &Curve, combine: impl Fn(f64, f64) -> f64) -> f64 {
    const { assert!((BUDGET_COUNT + 1).is_multiple_of(5)) };
    let mut lanes = [0.0; 5];
    for chunk in curve.as_chunks::<5>().0 {
        lanes = std::array::from_fn(|lane| combine(lanes[lane], chunk[lane]));
    }
    lanes.into_iter().fold(0.0, combine)
}
