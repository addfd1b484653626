//! The choice of a scenario's schedules, before time zero.

use std::sync::Arc;

use flatwire_admission::{
    Ledger, Plan, PlanError, PlanOptions, choose_schedules, find_best_protection,
};

use crate::scenario::Scenario;
use crate::workload::create_forecast;

/// The command-line options that affect schedules.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct PlanArguments {
    /// Cap on the cells a second that one relay emits
    #[arg(long, value_name = "N")]
    pub max_relay_cell_rate: Option<u64>,
}

impl PlanArguments {
    /// Converts the arguments to planning options.
    pub fn to_options(&self) -> PlanOptions {
        PlanOptions { max_relay_cells_per_second: self.max_relay_cell_rate, ..Default::default() }
    }
}

/// Gives each flow without an explicit protection the best that the topology offers, then
/// chooses schedules and stores them in `scenario.network`. Messages and faults are not read.
pub fn plan_schedules(scenario: &mut Scenario, options: &PlanOptions) -> Result<Plan, PlanError> {
    let ledger = Ledger::new(Arc::new(scenario.network.clone()));
    for flow in scenario.flows.iter_mut().filter(|flow| !flow.has_explicit_protection) {
        flow.spec.protection = find_best_protection(&ledger, &flow.spec);
    }
    let plan = choose_schedules(&scenario.network, &create_forecast(&scenario.flows), options)?;
    scenario.network = plan.network.clone();
    Ok(plan)
}
