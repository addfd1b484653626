//! The prices by which the search divides slack and compares routes. No admission depends on them.

use flatwire_model::budget::{BUDGET_COUNT, BUDGET_GRID_NS};
use flatwire_model::{NS_PER_MS, Network};

use crate::topology::is_leased;

/// Schedules that take more of the leased capacity than this cannot grow much.
const SCARCE_CAPACITY_PERCENT: u64 = 75;
/// Windows below the bound of trips and alarms are discounted where cover is scarce.
const DISCOUNTED_WINDOW_NS: u64 = 40 * NS_PER_MS;
/// Elsewhere, windows below this length are priced as if they were fuller.
const SURCHARGED_WINDOW_NS: u64 = 4 * NS_PER_MS;
/// The utilization that is added to a window of length 0.
const MAX_SURCHARGE: f32 = 0.3;

/// The window below which [`Pricing::Planned`] adds up to a whole supply to the utilization.
const PLANNED_WINDOW_NS: u64 = 8 * NS_PER_MS;
/// Its discount is that of a window of at least this part of [`DISCOUNTED_WINDOW_NS`].
const MIN_PLANNED_RATIO: f32 = 0.3;

/// How all links of a network price their windows. `journal/capacity.md` has the measurements.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Pricing {
    /// Favors equal budgets, and leaves short windows to replacement routes and long trips, which
    /// would otherwise need a larger schedule.
    Growable,
    /// Favors budgets that are spread over all windows, with which a fixed schedule holds the most.
    Scarce,
    /// For schedules that were solved with circuits. It spreads budgets too, but leaves the
    /// shortest windows to the replacement routes of trips (journal/standing-plan.md).
    Planned,
}

impl Pricing {
    pub(crate) fn new(network: &Network, has_circuits: bool) -> Self {
        let leased = network.iter_directions().filter(|&direction| is_leased(network, direction));
        let (mut cover_bps, mut capacity_bps) = (0, 0_u64);
        for direction in leased {
            cover_bps += network.get_schedule(direction).wire_bps();
            capacity_bps = capacity_bps.saturating_add(network.get_link(direction).capacity_bps);
        }
        if has_circuits {
            Self::Planned
        } else if cover_bps > capacity_bps / 100 * SCARCE_CAPACITY_PERCENT {
            Self::Scarce
        } else {
            Self::Growable
        }
    }

    /// Returns the price of the whole supply of each grid interval.
    pub(crate) fn compute_window_prices(
        self,
        utilizations: &[f32; BUDGET_COUNT],
    ) -> [f32; BUDGET_COUNT] {
        let mut prices = *utilizations;
        for (index, price) in prices.iter_mut().enumerate() {
            *price = self.compute_window_price(index, *price);
        }
        prices
    }

    /// Returns the price of the whole supply of the grid interval `index`. It is steep at every
    /// `utilization`, so the fullest link of a path gets most of the slack long before it is full.
    #[inline]
    pub(crate) fn compute_window_price(self, index: usize, utilization: f32) -> f32 {
        let compute_ratio = |limit_ns| (WINDOWS_NS[index] / limit_ns as f32).min(1.0);
        // The cap keeps the price of an overbooked link finite.
        let utilization = utilization.min(2.0);
        let price = match self {
            Self::Growable => {
                let surcharge = MAX_SURCHARGE * (1.0 - compute_ratio(SURCHARGED_WINDOW_NS));
                let scarcity = compute_scarcity(utilization + surcharge);
                scarcity * scarcity
            }
            Self::Scarce => {
                let ratio = compute_ratio(DISCOUNTED_WINDOW_NS);
                compute_scarcity(utilization) * ratio * ratio
            }
            Self::Planned => {
                let ratio = compute_ratio(DISCOUNTED_WINDOW_NS).max(MIN_PLANNED_RATIO);
                let surcharge = 1.0 - compute_ratio(PLANNED_WINDOW_NS);
                compute_scarcity(utilization + surcharge) * ratio * ratio
            }
        };
        INTERVAL_WEIGHTS[index] * price
    }
}

/// [`BUDGET_GRID_NS`] as floats. Converting a `u64` takes no vector instruction.
const WINDOWS_NS: [f32; BUDGET_COUNT] = {
    let mut windows_ns = [0.0; BUDGET_COUNT];
    let mut index = 0;
    while index < BUDGET_COUNT {
        windows_ns[index] = BUDGET_GRID_NS[index] as f32;
        index += 1;
    }
    windows_ns
};

/// The width of each grid interval on a logarithmic scale.
const INTERVAL_WEIGHTS: [f32; BUDGET_COUNT] = {
    let mut weights = [1.0; BUDGET_COUNT];
    let mut index = 0;
    while index + 1 < BUDGET_COUNT {
        weights[index] = 1.0 - BUDGET_GRID_NS[index] as f32 / BUDGET_GRID_NS[index + 1] as f32;
        index += 1;
    }
    weights
};

/// Returns `(1 + 5 × utilization)⁸`. Unlike `powi`, squaring gives the same bits on every platform.
fn compute_scarcity(utilization: f32) -> f32 {
    (0..3).fold(1.0 + 5.0 * utilization, |value, _| value * value)
}
