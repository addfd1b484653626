//! The grid of per-hop delay budgets. Records and the ledger refer to a budget by its index.

use serde::{Deserialize, Serialize};

/// Number of grid points.
pub const BUDGET_COUNT: usize = 114;

/// The grid points in increasing order, from 0.25 ms to just over 2 s.
pub const BUDGET_GRID_NS: [u64; BUDGET_COUNT] = build_grid();

const fn build_grid() -> [u64; BUDGET_COUNT] {
    let mut grid = [0; BUDGET_COUNT];
    let mut budget_us = 0;
    let mut index = 0;
    while index < BUDGET_COUNT {
        budget_us += match budget_us {
            0..8_000 => 250,
            8_000..24_000 => 500,
            24_000..40_000 => 1_000,
            _ => budget_us / 8,
        };
        grid[index] = budget_us * crate::NS_PER_US;
        index += 1;
    }
    grid
}

/// An index into [`BUDGET_GRID_NS`].
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct BudgetIndex(pub u8);

impl BudgetIndex {
    /// Returns the budget. An index past the grid gives the largest budget.
    pub fn to_ns(self) -> u64 {
        BUDGET_GRID_NS[usize::from(self.0).min(BUDGET_COUNT - 1)]
    }
}
