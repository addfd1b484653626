//! The options of offline planning, and the files of a plan.

use std::collections::{HashMap, VecDeque};
use std::path::Path;
use std::sync::Arc;

use flatwire_admission::{
    FailureHeadroom, HostPool, Ledger, Plan, PlanOptions, ScheduleOrigin, find_best_protection,
    split_oversized_cells,
};
use flatwire_model::{FlowId, Network};
use rayon::prelude::*;

use crate::FileError;
use crate::circuit_file::{read_circuits, write_circuits};
use crate::output::{AdmissionRow, write_admissions, write_schedule};
use crate::schedule_file::read_previous_schedules;
use crate::table::read_table;
use crate::workload::Flow;

/// The command-line options that affect schedules.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct PlanArguments {
    /// Slots a second, in and out, of each relay whose row declares no such limit
    #[arg(long, value_name = "N", alias = "max-relay-cell-rate")]
    pub max_relay_slot_rate: Option<u64>,
    /// Plan for hosts with two cores, and with four at a tenth of the relays, whose limits may be raised
    #[arg(long)]
    pub size_hosts: bool,
    /// Lower limit on the period of every link, for hosts that cannot wake more often
    #[arg(long, value_name = "US", value_parser = clap::value_parser!(u32).range(..=50_000))]
    pub min_period_us: Option<u32>,
    /// Leave no capacity for restoring protection after a relay failure
    #[arg(long)]
    pub no_failure_headroom: bool,
    /// Leave capacity for restoring the protection of every flow, not only of trips
    #[arg(long, conflicts_with = "no_failure_headroom")]
    pub full_failure_headroom: bool,
}

impl PlanArguments {
    /// Converts the arguments to planning options.
    pub fn to_options(&self) -> PlanOptions {
        PlanOptions {
            default_slots_per_second: self.max_relay_slot_rate,
            may_raise_host_limits: self.size_hosts,
            host_pool: if self.size_hosts { HostPool::Reference } else { HostPool::Unknown },
            min_period_us: self.min_period_us.unwrap_or(0),
            failure_headroom: match (self.no_failure_headroom, self.full_failure_headroom) {
                (true, _) => FailureHeadroom::None,
                (false, true) => FailureHeadroom::All,
                (false, false) => FailureHeadroom::Trips,
            },
            ..Default::default()
        }
    }
}

/// Gives each flow without an explicit protection the strongest that the topology offers. Call it
/// before [`create_forecast`](crate::create_forecast), or no capacity is planned for such flows.
pub fn resolve_protection(network: &Network, flows: &mut [Flow]) {
    let ledger = Ledger::new(Arc::new(network.clone()));
    (flows.par_iter_mut().with_min_len(64).filter(|flow| !flow.has_explicit_protection))
        .for_each(|flow| flow.spec.protection = find_best_protection(&ledger, &flow.spec));
}

/// Gives `network` the schedules and circuits that [`write_plan`] wrote to `directory`, and makes
/// `options` keep them.
pub fn read_previous_plan(
    directory: &Path,
    network: &mut Network,
    flows: &[Flow],
    options: &mut PlanOptions,
) -> Result<(), FileError> {
    options.schedule_origins.resize(network.iter_directions().len(), ScheduleOrigin::New);
    for (direction, schedule) in read_previous_schedules(&directory.join("schedule.csv"), network)?
    {
        network
            .set_schedule(direction, split_oversized_cells(network.get_link(direction), schedule));
        options.schedule_origins[direction.to_index()] = ScheduleOrigin::Previous;
    }
    let circuits = read_circuits(&directory.join("circuits.csv"), network, flows)?;
    network.circuits.set_circuits(circuits);
    // The table does not name the sources, so the flows of one name are matched in their order.
    let mut outcomes: HashMap<String, VecDeque<bool>> = HashMap::new();
    read_table(&directory.join("admissions.csv"), &["flow", "outcome"], |row| {
        let is_admitted = row.get_text("outcome")? == "admitted";
        outcomes.entry(row.get_text("flow")?.to_owned()).or_default().push_back(is_admitted);
        Ok(())
    })?;
    let is_kept = |&index: &usize| {
        let was_admitted = outcomes.get_mut(&flows[index].name).and_then(VecDeque::pop_front);
        was_admitted == Some(true) && !flows[index].is_standing
    };
    options.kept_indices = (0..flows.len()).filter(is_kept).collect();
    Ok(())
}

/// Writes `schedule.csv`, `circuits.csv` and `admissions.csv`, creating `output_directory` if it is missing.
pub fn write_plan(output_directory: &Path, plan: &Plan, flows: &[Flow]) -> Result<(), FileError> {
    std::fs::create_dir_all(output_directory)
        .map_err(|error| FileError::new(output_directory, error))?;
    write_schedule(output_directory, &plan.network)?;
    write_circuits(&output_directory.join("circuits.csv"), &plan.network)?;
    let rows = flows.iter().zip(plan.outcomes.clone()).map(|(flow, outcome)| {
        let decision = outcome
            .map(|placement| placement.into_grant(FlowId(0), String::new(), flow.spec.clone()));
        AdmissionRow::new(&plan.network, &flow.name, decision.as_ref())
    });
    write_admissions(output_directory, &rows.collect::<Vec<_>>())
}
