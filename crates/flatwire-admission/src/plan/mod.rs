//! Offline choice of schedules.
#![allow(unused_variables, clippy::todo)]
use flatwire_model::*;
use crate::Placement;
/// A flow that schedules are sized for.
#[derive(Clone, Debug)]
pub struct ForecastFlow {
    pub spec: FlowSpec,
    pub open_ns: u64,
    pub close_ns: Option<u64>,
}

#[derive(Clone, Debug, Default)]
pub struct PlanOptions {
    pub max_relay_cells_per_second: Option<u64>,
}

#[derive(Clone, Debug)]
pub struct Plan {
    /// The input network with the chosen schedules.
    pub network: Network,
    /// One outcome for each forecast flow.
    pub outcomes: Vec<Result<Placement, Refusal>>,
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct PlanError(String);

pub fn choose_schedules(
    network: &Network,
    forecast: &[ForecastFlow],
    options: &PlanOptions,
) -> Result<Plan, PlanError> {
    todo!()
}
