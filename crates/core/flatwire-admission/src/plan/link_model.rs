//! The optimizer's model of one link direction: its load, the rate that this needs, and the
//! cost of that rate. It only guides the choices; the ledger decides what fits.

use flatwire_model::budget::{BUDGET_COUNT, BUDGET_GRID_NS};
use flatwire_model::{NS_PER_S, RelayId, Schedule};

use super::load::{COLUMN_COUNT, Curve, RATE_COLUMN};
use super::slots::CellLimit;
use crate::demand::{TAIL_INDEX, find_interval};
use crate::link::MAX_RATE_PERCENT;

/// The supply that one byte a second of long-term rate needs.
pub(super) const LONG_TERM_FACTOR: f64 = 100.0 / MAX_RATE_PERCENT as f64;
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
    /// The largest slot payload within the link's capacity and the limits of its hosts.
    pub max_slot_bytes: u64,
    /// The rate that the direction has without any flow.
    pub min_rate: f64,
    /// The rate that its receipts need beside its records, or 0 if they fit in the control share.
    pub receipt_rate: f64,
    /// See [`setup_margin`](super::setup_margin).
    pub margin_rate: f64,
    /// On a link between two gateways of one site, the trips that pass the site. Their copies change planes here.
    pub copied_trip_count: usize,
    pub max_rate: f64,
    /// The cost of one byte a second.
    pub weight: f64,
    /// The factor on the largest budget of an alarm. It exceeds 1 where a host's interface is overloaded.
    pub alarm_budget_factor: f64,
    /// The supply that the working routes leave free, relative to their demand.
    pub reserve_ratio: f64,
    /// The most by which a record in progress delays one with an earlier deadline.
    pub blocking_bytes: f64,
    /// The demand of the working routes.
    pub load: Curve,
    /// The most that the replacement routes of one failure add to each column.
    pub replacement_curve: Curve,
    /// For each column, the relay whose failure that is, and the most that any other failure adds.
    pub runners_up: Box<[(RelayId, f64); COLUMN_COUNT]>,
    /// For each run of grid intervals with one supply, its last interval, which has the most demand,
    /// and the rate that one byte needs there.
    pub windows: Vec<(usize, f64)>,
    /// The index in `windows` of each grid interval.
    pub window_indices: [u8; BUDGET_COUNT],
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
            margin_rate: 0.0,
            copied_trip_count: 0,
            max_rate: f64::MAX,
            weight,
            alarm_budget_factor: 1.0,
            reserve_ratio: 0.0,
            blocking_bytes: 0.0,
            load: [0.0; COLUMN_COUNT],
            replacement_curve: [0.0; COLUMN_COUNT],
            runners_up: Box::new([(RelayId(0), 0.0); COLUMN_COUNT]),
            windows: Vec::new(),
            window_indices: [0; BUDGET_COUNT],
            budget_indices: Vec::new(),
        }
    }

    pub(crate) fn set_period(&mut self, period_us: u32) {
        self.schedule.period_us = period_us;
        let period_ns = self.schedule.period_ns();
        self.budget_indices.clear();
        self.windows.clear();
        let mut previous_count = 0;
        for (index, window_ns) in BUDGET_GRID_NS.into_iter().enumerate() {
            let slot_count = window_ns / period_ns - u64::from(index == TAIL_INDEX);
            if slot_count > previous_count {
                self.budget_indices.push(index);
                self.windows.push((index, NS_PER_S as f64 / (slot_count * period_ns) as f64));
            }
            self.windows.last_mut().into_iter().for_each(|window| window.0 = index);
            self.window_indices[index] = self.windows.len().saturating_sub(1) as u8;
            previous_count = slot_count;
        }
    }

    pub(crate) fn clear_replacements(&mut self) {
        self.replacement_curve.fill(0.0);
        self.runners_up.fill((RelayId(0), 0.0));
    }

    /// Makes room for the replacement routes that add `demand` while `failed_relay` is down.
    pub(crate) fn insert_replacements(&mut self, failed_relay: RelayId, demand: &Curve) {
        let columns = self.replacement_curve.iter_mut().zip(self.runners_up.iter_mut());
        for ((max_bytes, runner_up), &bytes) in columns.zip(demand) {
            if bytes > *max_bytes {
                *runner_up = (failed_relay, std::mem::replace(max_bytes, bytes));
            } else {
                runner_up.1 = select_larger(runner_up.1, bytes);
            }
        }
    }

    /// Returns what the direction must supply anyway, without the replacement routes for `failed_relay`.
    pub(crate) fn compute_demand_without(&self, failed_relay: RelayId) -> Curve {
        std::array::from_fn(|column| {
            let (bytes, (relay, other_bytes)) = (self.load[column], self.runners_up[column]);
            let replacement_bytes =
                if relay == failed_relay { other_bytes } else { self.replacement_curve[column] };
            bytes + select_larger(replacement_bytes, bytes * self.reserve_ratio)
        })
    }

    /// Raises `demand`, which is that of the working routes, to what the direction must supply.
    /// Replacement routes may use the reserve.
    pub(crate) fn add_headroom(&self, demand: &mut Curve) {
        for (bytes, &replacement_bytes) in demand.iter_mut().zip(&self.replacement_curve) {
            *bytes += select_larger(replacement_bytes, *bytes * self.reserve_ratio);
        }
    }

    /// Returns the rate that `bytes` need in a window in which one byte needs `factor`.
    #[inline]
    pub(crate) fn compute_window_rate(&self, bytes: f64, factor: f64) -> f64 {
        if bytes > 0.0 { (bytes + self.blocking_bytes) * factor } else { 0.0 }
    }

    /// Returns the rate that the fullest window of `demand` needs, or else its long-term rate.
    pub(crate) fn compute_max_rate(&self, demand: &Curve) -> f64 {
        self.compute_rate_from(demand, 0)
    }

    /// Like [`Self::compute_max_rate`], without the windows shorter than `least_window_ns`.
    pub(crate) fn compute_rate_from(&self, demand: &Curve, least_window_ns: u64) -> f64 {
        let first_index = self.window_indices[find_interval(least_window_ns)];
        (self.windows.iter().skip(first_index.into()))
            .map(|&(index, factor)| self.compute_window_rate(demand[index], factor))
            .fold(demand[RATE_COLUMN] * LONG_TERM_FACTOR, select_larger)
    }

    /// Returns the rate that the present load needs.
    pub(crate) fn compute_needed_rate(&self) -> f64 {
        let mut demand = self.load;
        self.add_headroom(&mut demand);
        self.compute_max_rate(&demand) + self.margin_rate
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
        self.compute_cost_slope(self.compute_needed_rate())
    }

    /// Like [`Self::compute_marginal_cost`], at `rate`.
    pub(crate) fn compute_cost_slope(&self, rate: f64) -> f64 {
        let rate = rate.min(self.max_rate);
        self.compute_cost(rate + 1.0) - self.compute_cost(rate)
    }
}

/// Unlike `f64::max`, this compiles to one vector instruction.
#[inline]
pub(super) fn select_larger(left: f64, right: f64) -> f64 {
    if left > right { left } else { right }
}
