//! `flatwire check`: validation without side effects.

use std::path::Path;

use anyhow::{Context, bail};
use flatwire_config::file::read_toml;
use flatwire_config::{PlannerConfig, RelayConfig, SignedNetwork};
use flatwire_model::{AdminState, Network};

use crate::DeploymentInventory;
use crate::merge::merge_network;
use crate::quota::apply_flow_quotas;
use crate::reachability::check_planner_paths;

/// The description of a valid input.
#[derive(Debug)]
pub struct CheckReport {
    /// One line on what the input contains.
    pub summary: String,
    /// What is allowed but probably not intended.
    pub warnings: Vec<String>,
}

/// Validates an inventory directory, a network file, or a relay's or planner's configuration
/// together with the files that it names.
pub fn check_path(path: &Path) -> anyhow::Result<CheckReport> {
    if path.is_dir() {
        let mut inventory = DeploymentInventory::read(path)?;
        inventory.add_service_flows(&Network::default())?;
        let network = merge_network(&Network::default(), &inventory.network, &inventory.planners)?;
        check_planner_paths(&network)
            .with_context(|| path.join("links.csv").display().to_string())?;
        let mut warnings = inventory.list_warnings();
        let mut flows = inventory.flows.unwrap_or_default();
        warnings.extend(apply_flow_quotas(&inventory.network, &mut flows, |_| false));
        return Ok(CheckReport {
            summary: format!("inventory of {}", describe_network(&network)),
            warnings,
        });
    }
    let table: toml::Table = read_toml(path)?;
    let signed = if table.contains_key("signature") {
        SignedNetwork::read(path)?
    } else if table.contains_key("relay_socket") {
        check_planner(&PlannerConfig::read(path)?)?
    } else if table.contains_key("node") {
        check_relay(&RelayConfig::read(path)?)?
    } else {
        bail!("{}: not a network file, nor a relay's or planner's configuration", path.display());
    };
    let network = signed.get_network();
    check_planner_paths(network).with_context(|| path.display().to_string())?;
    let summary = format!("network version {} with {}", network.version, describe_network(network));
    Ok(CheckReport { summary, warnings: Vec::new() })
}

fn check_relay(config: &RelayConfig) -> anyhow::Result<SignedNetwork> {
    let signed = flatwire_relay::check_config(config)?;
    let (network, name) = (signed.get_network(), &config.node.name);
    let mut planners =
        network.planners.iter().filter(|planner| planner.state != AdminState::Removed);
    if let Some(planner) = planners.find(|planner| network.get_relay(planner.relay).name == *name)
        && config.api.planner_socket.is_none()
    {
        bail!(
            "relay {name:?} cannot reach its planner {:?} without api.planner_socket",
            planner.name
        );
    }
    Ok(signed)
}

fn check_planner(config: &PlannerConfig) -> anyhow::Result<SignedNetwork> {
    let (signed, name) = (config.node.load_network()?, &config.node.name);
    let mut planners = signed.get_network().planners.iter();
    let planner =
        planners.find(|planner| planner.name == *name && planner.state != AdminState::Removed);
    config.node.load_key(
        planner.with_context(|| format!("the network has no planner {name:?}"))?.public_key,
    )?;
    Ok(signed)
}

fn describe_network(network: &Network) -> String {
    format!(
        "{} relays, {} links, {} endpoints, {} planners, {} policy rules and {} certificates",
        count_present(&network.relays, |relay| relay.state),
        count_present(&network.links, |link| link.state),
        count_present(&network.endpoints, |endpoint| endpoint.state),
        count_present(&network.planners, |planner| planner.state),
        network.policy.rules.len(),
        network.policy.credentials.len(),
    )
}

fn count_present<T>(elements: &[T], get_state: impl Fn(&T) -> AdminState) -> usize {
    elements.iter().filter(|element| get_state(element) != AdminState::Removed).count()
}
