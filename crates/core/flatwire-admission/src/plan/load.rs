//! Demand curves in a form that is cheap to add and subtract.

use arrayvec::ArrayVec;
use flatwire_model::budget::BUDGET_COUNT;
use flatwire_model::{DirectedLinkId, FlowSpec, Route};

use crate::demand::iter_route_demands;

/// The column after those of the grid intervals. It holds bytes a second.
pub(super) const RATE_COLUMN: usize = BUDGET_COUNT;
pub(super) const COLUMN_COUNT: usize = BUDGET_COUNT + 1;

/// The bytes that are due within each grid interval, then the long-term rate.
pub(super) type Curve = [f64; COLUMN_COUNT];

/// The demand of one path on one direction.
#[derive(Clone, Debug)]
pub(super) struct HopLoad {
    pub direction: DirectedLinkId,
    /// The columns at which the demand rises, with the increase.
    steps: Box<[(u8, u32)]>,
}

/// Lists the demand of `routes`, as the ledger would book it.
pub(super) fn list_hop_loads(spec: &FlowSpec, routes: &[Route]) -> Vec<HopLoad> {
    let demands = routes.iter().flat_map(|route| iter_route_demands(spec, route));
    Vec::from_iter(demands.map(|(hop, demand)| {
        // No link carries a demand that saturates a step.
        let saturate = |bytes: u64| u32::try_from(bytes).unwrap_or(u32::MAX);
        let mut steps = ArrayVec::<_, COLUMN_COUNT>::new();
        steps.push((RATE_COLUMN as u8, saturate(demand.compute_bytes_per_second())));
        let mut previous_bytes = 0;
        for (indices, bytes) in demand.iter_steps(hop.budget.0.into()) {
            steps.push((indices.start as u8, saturate(bytes.saturating_sub(previous_bytes))));
            previous_bytes = bytes;
        }
        HopLoad { direction: hop.direction, steps: steps[..].into() }
    }))
}

/// The summed steps of the hop loads on one direction.
#[derive(Clone, Debug)]
pub(super) struct Load([i64; COLUMN_COUNT]);

impl Default for Load {
    fn default() -> Self {
        Self([0; COLUMN_COUNT])
    }
}

impl Load {
    pub(crate) fn add_hop(&mut self, hop: &HopLoad) {
        hop.steps
            .iter()
            .for_each(|&(column, bytes)| self.0[usize::from(column)] += i64::from(bytes));
    }

    pub(crate) fn subtract_hop(&mut self, hop: &HopLoad) {
        hop.steps
            .iter()
            .for_each(|&(column, bytes)| self.0[usize::from(column)] -= i64::from(bytes));
    }

    pub(crate) fn to_curve(&self) -> Curve {
        let (mut sum, mut curve) = (0, [0.0; COLUMN_COUNT]);
        for (value, bytes) in curve.iter_mut().zip(&self.0) {
            sum += bytes;
            *value = sum as f64;
        }
        curve[RATE_COLUMN] = self.0[RATE_COLUMN] as f64;
        curve
    }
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
