//! Demand curves in a form that is cheap to add and subtract.

use arrayvec::ArrayVec;
use flatwire_model::budget::{BUDGET_COUNT, BUDGET_GRID_NS};
use flatwire_model::{DirectedLinkId, FlowSpec, NS_PER_S, Route};

use crate::demand::{HopDemand, TAIL_INDEX, iter_route_demands};

/// The column after those of the grid intervals. It holds bytes a second.
pub(super) const RATE_COLUMN: usize = BUDGET_COUNT;
pub(super) const COLUMN_COUNT: usize = BUDGET_COUNT + 1;

/// The messages after its burst for which a path's demand is exact. Beyond them it is a line.
const EXACT_MESSAGE_COUNT: u64 = 3;
/// Times are multiples of this part of a second, so that sums and differences of loads are exact.
const TIME_STEP_COUNT: u64 = 1 << 16;

/// The end of each grid interval in seconds, or the start of the last one.
static END_TIMES_S: [f64; BUDGET_COUNT] = {
    let (mut times_s, mut index) = ([0.0; BUDGET_COUNT], 0);
    while index < BUDGET_COUNT {
        let end_ns = BUDGET_GRID_NS[if index < TAIL_INDEX { index + 1 } else { index }];
        times_s[index] = convert_to_seconds(end_ns);
        index += 1;
    }
    times_s
};

const fn convert_to_seconds(time_ns: u64) -> f64 {
    (time_ns * TIME_STEP_COUNT / NS_PER_S) as f64 / TIME_STEP_COUNT as f64
}

/// The bytes that are due within each grid interval, then the long-term rate.
pub(super) type Curve = [f64; COLUMN_COUNT];

/// The demand of one path on one direction.
#[derive(Clone, Debug)]
pub(super) struct HopLoad {
    pub direction: DirectedLinkId,
    budget_index: u8,
    /// The end of each run of grid intervals from `budget_index` on, and the bytes that are due within them.
    steps: Box<[(u8, u32)]>,
    bytes_per_second: f64,
    /// The value at time 0 of the line that is the demand after `steps`.
    intercept_bytes: f64,
}

impl HopLoad {
    fn new(direction: DirectedLinkId, demand: &HopDemand, budget_index: u8) -> Self {
        let traffic = demand.traffic;
        let exact_count =
            traffic.count_records(0) + EXACT_MESSAGE_COUNT * traffic.records_per_message;
        let steps = demand.iter_steps(budget_index.into());
        let steps = steps.take_while(|&(_, bytes)| bytes <= exact_count * demand.record_bytes);
        // No link carries a demand that saturates a step.
        let steps: ArrayVec<_, BUDGET_COUNT> = steps
            .map(|(indices, bytes)| (indices.end as u8, u32::try_from(bytes).unwrap_or(u32::MAX)))
            .collect();
        let bytes_per_second = demand.compute_bytes_per_second() as f64;
        let budget_s = convert_to_seconds(BUDGET_GRID_NS[usize::from(budget_index)]);
        Self {
            direction,
            budget_index,
            steps: steps[..].into(),
            bytes_per_second,
            intercept_bytes: demand.compute_burst_bytes() as f64 - bytes_per_second * budget_s,
        }
    }

    /// Adds this demand to `curve`.
    pub(crate) fn add_to(&self, curve: &mut Curve) {
        self.add_scaled(curve, 1.0);
    }

    /// Subtracts this demand from `curve`.
    pub(crate) fn subtract_from(&self, curve: &mut Curve) {
        self.add_scaled(curve, -1.0);
    }

    #[inline]
    fn add_scaled(&self, curve: &mut Curve, sign: f64) {
        let mut start = usize::from(self.budget_index);
        for &(end, bytes) in &self.steps {
            curve[start..end.into()].iter_mut().for_each(|sum| *sum += sign * f64::from(bytes));
            start = end.into();
        }
        let (intercept, slope) = (sign * self.intercept_bytes, sign * self.bytes_per_second);
        for (sum, time_s) in curve[start..].iter_mut().zip(&END_TIMES_S[start..]) {
            *sum += intercept + slope * time_s;
        }
        curve[RATE_COLUMN] += slope;
    }
}

/// Lists the demand of `routes`, which is no less than the ledger would book.
pub(super) fn list_hop_loads(spec: &FlowSpec, routes: &[Route]) -> Vec<HopLoad> {
    let demands = routes.iter().flat_map(|route| iter_route_demands(spec, route));
    Vec::from_iter(demands.map(|(hop, demand)| HopLoad::new(hop.direction, &demand, hop.budget.0)))
}

/// Applies `combine` to each column of two curves.
#[inline]
pub(super) fn combine_curves(
    left: &Curve,
    right: &Curve,
    combine: impl Fn(f64, f64) -> f64,
) -> Curve {
    let mut result = *left;
    result.iter_mut().zip(right).for_each(|(left, &right)| *left = combine(*left, right));
    result
}
