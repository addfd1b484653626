//! Solves a forecast of flows ahead of time: the routes and budgets of the standing flows, room for
//! the others, replacement routes, and the schedules that carry them. `planning_method.md` has the method.

mod baseline;
mod booking;
mod candidates;
mod control;
mod detour;
mod flows;
mod fresh;
mod hop_cost;
mod host_prices;
mod hosts;
mod link_model;
mod load;
mod lower_bound;
mod online;
mod optimizer;
mod path_fit;
mod periods;
mod problem;
mod replacement_paths;
mod replacements;
mod replanning;
mod rounds;
mod serialization;
mod setup_margin;
mod sizing;
mod slots;
mod solution;
mod solver;
mod transition;
mod upgrades;

use std::collections::BTreeSet;
use std::sync::Arc;

use flatwire_model::{FlowSpec, Network, Refusal, RelayId};

pub use self::hosts::{Bottleneck, count_bottlenecks};
pub use self::lower_bound::compute_least_cover_bps;
use self::problem::Problem;
pub use self::slots::{CellLimit, split_oversized_cells};
pub use self::transition::{check_joint_supply, keeps_circuit_bound};
pub use self::upgrades::{Upgrades, find_upgrades};
use crate::host_cost::HostPool;
use crate::search::Placement;

type Outcome = Result<Placement, Refusal>;

/// From this many flows on, a solve takes seconds, so a plan makes fewer tries.
pub const LARGE_FLOW_COUNT: usize = 3_000;

/// A flow that schedules are sized for.
#[derive(Clone, Debug)]
pub struct ForecastFlow {
    /// Unique among the flows of `spec.source`.
    pub name: String,
    /// The flow's contract.
    pub spec: FlowSpec,
    /// Whether the flow becomes a circuit. Other flows are admitted online.
    pub is_standing: bool,
    /// The time at which the flow is requested.
    pub open_ns: u64,
    /// `None` if the flow stays open.
    pub close_ns: Option<u64>,
}

/// The position within one stage of planning. Stages repeat while flows are refused.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// A short name for a progress bar.
    pub stage: &'static str,
    /// The steps of this stage that are done.
    pub completed_count: usize,
    /// The steps that this stage has.
    pub total_count: usize,
}

/// The flows for which the schedules hold replacement routes after any one relay failure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FailureHeadroom {
    /// No flow.
    None,
    /// Trips, and each class between two sites that has setups after time 0.
    #[default]
    Trips,
    /// Every protected flow.
    All,
}

/// Where the schedule of a direction in the input network comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ScheduleOrigin {
    /// It is ignored.
    #[default]
    New,
    /// It is in use. It grows as needed, and changes otherwise only if that admits more flows.
    Previous,
    /// It must not change.
    Fixed,
}

/// Constraints on a plan.
#[derive(Clone, Default)]
pub struct PlanOptions {
    /// The slots a second, in and out, of each relay that declares no such limit.
    pub default_slots_per_second: Option<u64>,
    /// Whether a host whose declared limits would leave its flows too little slack gets higher
    /// ones. The network of the plan has them. The small hosts of `host_pool` keep their limits on slots.
    pub may_raise_host_limits: bool,
    /// The hosts whose CPU time the periods spare. Unlike a declared limit, they refuse no flow.
    pub host_pool: HostPool,
    /// A lower limit on every period, for hosts that cannot wake more often.
    pub min_period_us: u32,
    /// Which flows get capacity for a replacement route.
    pub failure_headroom: FailureHeadroom,
    /// By direction. Directions past its end are new.
    pub schedule_origins: Vec<ScheduleOrigin>,
    /// The forecast indices of the online flows that the previous plan admitted. Like the flows
    /// that have a circuit, they go before all others.
    pub kept_indices: BTreeSet<usize>,
    /// Called as planning advances.
    pub on_progress: Option<Arc<dyn Fn(Progress) + Send + Sync>>,
}

/// Flows within the [`FailureHeadroom`] that have no replacement route while `relay` is down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RestorationGap {
    /// The relay whose failure is assumed.
    pub relay: RelayId,
    /// The flows left without a replacement.
    pub flow_count: usize,
    /// Those of the flows that would have one on faster links.
    pub capacity_limited_count: usize,
}

/// Schedules and circuits, and what becomes of each flow under them.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The input network with the chosen schedules and the circuits of the admitted standing flows.
    pub network: Network,
    /// One outcome for each forecast flow. That of an online flow is the result of one replay.
    pub outcomes: Vec<Result<Placement, Refusal>>,
    /// The relay failures after which protection cannot be fully restored.
    pub restoration_gaps: Vec<RestorationGap>,
    /// The hosts that the schedules are chosen for.
    pub host_pool: HostPool,
}

/// The reason why no schedules exist, whatever the flows.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum PlanError {
    /// A link cannot carry even the slowest schedule.
    #[error("link {link} has capacity_bps {capacity_bps}, too little for a cell every 50 ms")]
    LinkTooSlow { link: String, capacity_bps: u64 },
    /// A limit of a relay is below the load of the slowest schedules of its links.
    #[error(
        "the {column} of relay {relay} allows {max_load} a second, too little for a cell every 50 ms on each link"
    )]
    HostLimitTooLow { relay: String, column: &'static str, max_load: u64 },
}

/// Returns whether other schedules or faster links might avoid `refusal`.
fn is_link_limit(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::Capacity { .. } | Refusal::Deadline { .. })
}

/// Chooses cheap schedules and circuits, within the link capacities, that admit `forecast`. Where
/// not all flows fit, trips go first and the sites take turns. The circuits of `network` are those
/// of the previous plan, and stay as they are where possible. The result depends only on the
/// arguments.
pub fn choose_schedules(
    network: &Network,
    forecast: &[ForecastFlow],
    options: &PlanOptions,
) -> Result<Plan, PlanError> {
    let network = hosts::apply_default_limits(network, options);
    let problem = Problem::new(&network, forecast, options);
    // A caller outside the pool would sleep and be woken at each of the thousands of batches.
    rayon::scope(|_| problem.improve_plan(problem.find_plan(true)?))
}
