//! The choice of a scenario's schedules, before time zero.

use std::path::Path;
use std::sync::Arc;

use flatwire_admission::{
    Ledger, Plan, PlanError, PlanOptions, choose_schedules, find_best_protection,
};
use flatwire_model::{FlowId, Network};

use crate::FileError;
use crate::output::{AdmissionRow, write_admissions, write_schedule};
use crate::scenario::Scenario;
use crate::workload::{Flow, create_forecast};

/// The command-line options that affect schedules.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct PlanArguments {
    /// Cap on the cells a second that one relay emits
    #[arg(long, value_name = "N")]
    pub max_relay_cell_rate: Option<u64>,
    /// Lower limit on the period of every link, for hosts that cannot wake more often
    #[arg(long, value_name = "US", value_parser = clap::value_parser!(u32).range(..=50_000))]
    pub min_period_us: Option<u32>,
}

impl PlanArguments {
    /// Converts the arguments to planning options.
    pub fn to_options(&self) -> PlanOptions {
        PlanOptions {
            max_relay_cells_per_second: self.max_relay_cell_rate,
            min_period_us: self.min_period_us.unwrap_or(0),
            ..Default::default()
        }
    }
}

/// Gives each flow without an explicit protection the best that the topology offers, then
/// chooses schedules and stores them in `scenario.network`. Messages and faults are not read.
pub fn plan_schedules(scenario: &mut Scenario, options: &PlanOptions) -> Result<Plan, PlanError> {
    resolve_protection(&scenario.network, &mut scenario.flows);
    let plan = choose_schedules(&scenario.network, &create_forecast(&scenario.flows), options)?;
    scenario.network = plan.network.clone();
    Ok(plan)
}

/// Gives each flow without an explicit protection the strongest that the topology offers. Call it
/// before [`create_forecast`], or no capacity is planned for such flows.
pub fn resolve_protection(network: &Network, flows: &mut [Flow]) {
    let ledger = Ledger::new(Arc::new(network.clone()));
    for flow in flows.iter_mut().filter(|flow| !flow.has_explicit_protection) {
        flow.spec.protection = find_best_protection(&ledger, &flow.spec);
    }
}

/// Writes `schedule.csv` and `admissions.csv`, creating `output_directory` if it is missing.
pub fn write_plan(output_directory: &Path, plan: &Plan, flows: &[Flow]) -> Result<(), FileError> {
    std::fs::create_dir_all(output_directory)
        .map_err(|error| FileError::new(output_directory, error))?;
    write_schedule(output_directory, &plan.network)?;
    let rows = flows.iter().zip(plan.outcomes.clone()).map(|(flow, outcome)| {
        let decision = outcome
            .map(|placement| placement.into_grant(FlowId(0), String::new(), flow.spec.clone()));
        AdmissionRow::new(&plan.network, &flow.name, decision.as_ref())
    });
    write_admissions(output_directory, &rows.collect::<Vec<_>>())
}
