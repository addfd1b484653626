//! Demand bounds, the link ledger, route search and dimensioning, without I/O.
//!
//! [`find_placement`] searches a [`Ledger`] snapshot, and [`Ledger::book_routes`] repeats the
//! admission test on the current ledger. `admission_test.md` states the test, and [`proof`] proves it.

#[cfg(doc)]
#[doc = include_str!("planning_method.md")]
pub mod planning_method {}

#[cfg(doc)]
#[doc = include_str!("admission_test.md")]
pub mod admission_test {}

mod blocking;
mod bound;
mod circuits;
mod claim;
mod demand;
mod edge_load;
mod explain;
mod frame_slack;
mod host_cost;
mod host_load;
mod ledger;
mod link;
mod moves;
mod outage_changes;
mod plan;
mod price;
#[doc = include_str!("proof.md")]
pub mod proof {}
mod receipt_load;
mod repair;
mod reserve;
mod search;
mod standby;
mod topology;
mod validation;
pub mod version_1;
pub mod version_2;

pub use bound::{
    PathDelay, check_bound, check_changed_bound, check_idle_bound, compute_delay_limit_ns,
    compute_hop_uncertainty_ns,
};
pub use circuits::{
    find_fallback_repair, find_planned_repair, find_standing_legs, keeps_homes_in_service,
};
pub use claim::{derive_claimed_routes, subtract_multiset};
pub use demand::Traffic;
pub use edge_load::compute_required_speeds;
pub use explain::BoundExplanation;
pub use frame_slack::{compute_frame_slack_ns, compute_min_frame_slack_ns};
pub use host_cost::{
    HostLoad, HostPool, MAX_UTILIZATION, SMALL_HOST_CORE_COUNT, compute_host_capacity,
    estimate_host_loads, estimate_kernel_load,
};
pub use host_load::{HostResource, list_host_excesses};
pub use ledger::{Ledger, Purpose};
pub use link::{MAX_RATE_PERCENT, RESERVED_PERCENT};
pub use moves::{MoveCandidates, find_moves};
pub use outage_changes::OutageChanges;
pub use plan::{
    Bottleneck, CellLimit, FailureHeadroom, ForecastFlow, LARGE_FLOW_COUNT, Plan, PlanError,
    PlanOptions, Progress, RestorationGap, ScheduleOrigin, Upgrades, check_joint_supply,
    choose_schedules, compute_least_cover_bps, count_bottlenecks, find_upgrades,
    keeps_circuit_bound, split_oversized_cells,
};
pub use repair::client_homes::{ClientHomes, SoleHome};
pub use repair::home_move::find_home_move;
pub use repair::{
    Repair, find_idle_repair, find_repair, find_repair_for_clients, needs_client_homes,
    needs_repair,
};
pub use search::reuse::{may_shorten_routes, reuse_routes};
pub use search::{
    Placement, find_best_protection, find_placement, find_placement_from, find_restored_placement,
    refit_routes, try_find_placement,
};
pub use topology::{Outages, is_leased};
pub use validation::{MAX_BURST_MESSAGES, MAX_MESSAGES_PER_SECOND, MAX_PATH_COUNT, validate_spec};
