//! A whole scenario directory.

use std::path::Path;

use flatwire_admission::{Plan, PlanError, PlanOptions, choose_schedules};
use flatwire_inventory::{
    Flow, Inventory, create_forecast, read_flows, resolve_protection, write_flows, write_inventory,
};
use flatwire_model::{Network, Policy};

use crate::FileError;
use crate::fault::{Fault, read_faults, write_faults};
use crate::manifest::Manifest;
use crate::messages::{Message, read_messages, write_messages};

/// A grid, its load and its faults.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Scenario {
    /// See [`Inventory::network`]. Its policy allows every flow.
    pub network: Network,
    /// See [`Inventory::loss_rates`].
    pub loss_rates: Vec<f64>,
    /// In file order.
    pub flows: Vec<Flow>,
    /// In file order, which need not be time order: the index is the history's `message_index`.
    pub messages: Vec<Message>,
    /// In time order.
    pub faults: Vec<Fault>,
    /// The length of the replay and the position of its storm.
    pub manifest: Manifest,
}

impl Scenario {
    /// Reads the scenario in `directory`. Only `faults.csv` may be absent.
    pub fn read(directory: &Path) -> Result<Self, FileError> {
        let Inventory { mut network, loss_rates } = Inventory::read(directory)?;
        network.policy = Policy::allow_all();
        let flows = read_flows(directory, &network)?;
        let messages = read_messages(&directory.join("messages.csv"), &flows)?;
        let faults_path = directory.join("faults.csv");
        let faults =
            if faults_path.exists() { read_faults(&faults_path, &network)? } else { Vec::new() };
        Ok(Self {
            network,
            loss_rates,
            flows,
            messages,
            faults,
            manifest: Manifest::read(directory)?,
        })
    }

    /// Writes the scenario to `directory`, which is created if it is missing.
    pub fn write(&self, directory: &Path) -> Result<(), FileError> {
        std::fs::create_dir_all(directory).map_err(|error| FileError::new(directory, error))?;
        write_inventory(directory, &self.network, &self.loss_rates)?;
        write_flows(directory, &self.network, &self.flows)?;
        write_messages(&directory.join("messages.csv"), &self.flows, &self.messages)?;
        write_faults(&directory.join("faults.csv"), &self.network, &self.faults)?;
        self.manifest.write(directory)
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
