//! The flows for which `flatwire plan` chooses schedules.

use std::path::Path;

use flatwire_inventory::{Flow, read_flows};
use flatwire_model::Network;

use crate::DeploymentInventory;
use crate::services::read_services;

/// Reads the flows of `flows.csv` and of `services.csv` in `directory`, of which one may be missing.
/// Unlike [`DeploymentInventory::read`], it needs no keys and no addresses.
pub fn read_forecast(directory: &Path, network: &Network) -> anyhow::Result<Vec<Flow>> {
    let mut network = network.clone();
    network.services = read_services(&directory.join("services.csv"), &network)?;
    let needs_flow_table = network.services.is_empty() || directory.join("flows.csv").exists();
    let mut inventory = DeploymentInventory {
        flows: needs_flow_table.then(|| read_flows(directory, &network)).transpose()?,
        network,
        planners: Vec::new(),
        relay_settings: Vec::new(),
        interfaces: Vec::new(),
        is_scheduled: Vec::new(),
    };
    inventory.add_service_flows(&Network::default())?;
    Ok(inventory.flows.unwrap_or_default())
}
