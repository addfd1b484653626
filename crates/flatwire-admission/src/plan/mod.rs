//! Chooses, ahead of time, schedules under which a forecast of flows is admitted.

mod control;
mod estimate;
mod failures;
mod lower_bound;
mod orders;
mod period_costs;
mod periods;
mod reference;
mod refusals;
mod replay;
mod rounds;
mod route_bound;
mod sizer;
mod slots;
mod solver;

use std::sync::Arc;

use flatwire_model::{FlowSpec, Network, Refusal, RelayId};

pub use self::lower_bound::compute_least_cover_bps;
pub use self::slots::fit_schedule;
use self::solver::Solver;
use crate::search::Placement;

/// A flow that schedules are sized for.
#[derive(Clone, Debug)]
pub struct ForecastFlow {
    pub name: String,
    pub spec: FlowSpec,
    /// Whether the flow gets a circuit.
    pub is_standing: bool,
    pub open_ns: u64,
    pub close_ns: Option<u64>,
}

impl ForecastFlow {
    fn is_open_at(&self, time_ns: u64) -> bool {
        (self.open_ns..=self.close_ns.unwrap_or(u64::MAX)).contains(&time_ns)
    }
}

/// The position within one stage of planning. Stages repeat until the schedules stop changing.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub stage: &'static str,
    pub completed_count: usize,
    pub total_count: usize,
}

/// Constraints on a plan.
#[derive(Clone)]
pub struct PlanOptions {
    /// A cap on the cells a second that one relay emits on all its links.
    pub max_relay_cells_per_second: Option<u64>,
    /// A lower limit on every period, for hosts that cannot wake more often.
    pub min_period_us: u32,
    /// Whether the schedules leave room to restore protection after any one relay failure.
    pub has_failure_headroom: bool,
    /// The most consecutive replays that search all routes anew.
    pub max_round_count: usize,
    /// Called from several threads as planning advances.
    pub on_progress: Option<Arc<dyn Fn(Progress) + Send + Sync>>,
}

impl Default for PlanOptions {
    fn default() -> Self {
        Self {
            max_relay_cells_per_second: None,
            min_period_us: 0,
            has_failure_headroom: true,
            max_round_count: 3,
            on_progress: None,
        }
    }
}

/// Flows whose protection cannot be restored while `relay` is down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RestorationGap {
    pub relay: RelayId,
    pub flow_count: usize,
    /// Those of the flows for which faster links would offer a replacement route within the bound.
    pub capacity_limited_count: usize,
}

/// Schedules, and what the planner's admission does under them.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The input network with the chosen schedules.
    pub network: Network,
    /// One outcome for each forecast flow.
    pub outcomes: Vec<Result<Placement, Refusal>>,
    /// Empty if [`PlanOptions::has_failure_headroom`] is false.
    pub restoration_gaps: Vec<RestorationGap>,
    /// No schedules and budgets carry the same routes and repairs with less leased cover than this.
    pub least_route_cover_bps: u64,
}

/// The reason why no schedules exist, whatever the flows.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    #[error("link {link} has capacity_bps {capacity_bps}, too little for a cell every 50 ms")]
    LinkTooSlow { link: String, capacity_bps: u64 },
    #[error(
        "a cell rate of {max_cell_rate} a second is too low for relay {relay}, which sends at \
         least 20 a second on each link"
    )]
    CellRateTooLow { relay: String, max_cell_rate: u64 },
}

/// Chooses cheap schedules, within the link capacities, under which `forecast` is admitted in the
/// order of its open times and, for equal times, in its own order. If that refuses a trip for lack
/// of capacity, trips go first. The result depends only on the arguments.
pub fn choose_schedules(
    network: &Network,
    forecast: &[ForecastFlow],
    options: &PlanOptions,
) -> Result<Plan, PlanError> {
    Solver::new(network, forecast, options)?.find_plan()
}

/// If `plan` refuses or cannot restore flows for lack of capacity, returns a plan whose network has
/// the higher link capacities that they need.
pub fn find_upgrades(
    plan: &Plan,
    forecast: &[ForecastFlow],
    options: &PlanOptions,
) -> Result<Option<Plan>, PlanError> {
    let has_refusals = refusals::has_avoidable_refusal(&plan.network, forecast, &plan.outcomes);
    let gaps = plan.restoration_gaps.iter().filter(|gap| gap.capacity_limited_count > 0);
    let relays: Vec<RelayId> = gaps.map(|gap| gap.relay).collect();
    if !has_refusals && relays.is_empty() {
        return Ok(None);
    }
    let solver = Solver::new(&plan.network, forecast, options)?;
    if !solver.has_upgradable_link()? {
        return Ok(None);
    }
    if has_refusals { solver.find_upgraded_plan() } else { solver.upgrade_for_failures(&relays) }
        .map(Some)
}
