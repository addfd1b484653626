//! The inventory directory of a real deployment.

use std::collections::HashMap;
use std::fmt::Display;
use std::path::Path;
use std::str::FromStr;

use flatwire_inventory::table::Row;
use flatwire_inventory::{FileError, Flow, Inventory, normalize_group_name, read_deployment_flows};
use flatwire_model::{AdminState, Network, Planner};

use crate::access::{read_rules, read_users};
use crate::links::{Interface, read_link_ends};
use crate::nodes::{RelaySettings, read_planners, read_relay_settings};
use crate::schedules::read_schedules;
use crate::services::read_services;

/// The lab's inventory tables with keys and addresses, and the tables that only a deployment has.
pub struct DeploymentInventory {
    /// Identifiers follow the row order. Its own planners are not used.
    pub(crate) network: Network,
    pub(crate) planners: Vec<Planner>,
    /// Indexed by `RelayId`.
    pub(crate) relay_settings: Vec<RelaySettings>,
    /// The sender's interface, indexed by `DirectedLinkId`.
    pub(crate) interfaces: Vec<Option<Interface>>,
    /// Whether a direction's schedule is decided, indexed by `DirectedLinkId`.
    pub(crate) is_scheduled: Vec<bool>,
    /// The forecast, if there is a `flows.csv`.
    pub(crate) flows: Option<Vec<Flow>>,
}

impl DeploymentInventory {
    /// Reads and validates the tables in `directory`.
    pub fn read(directory: &Path) -> Result<Self, FileError> {
        let mut network = Inventory::read(directory)?.network;
        let relay_settings = read_relay_settings(&directory.join("relays.csv"), &mut network)?;
        let planners = read_planners(&directory.join("planners.csv"), &network)?;
        let interfaces = read_link_ends(&directory.join("links.csv"), &mut network)?;
        network.policy.rules = read_rules(&directory.join("policy.csv"), &network)?;
        read_users(&directory.join("users.csv"), &mut network)?;
        network.services = read_services(&directory.join("services.csv"), &network)?;
        let is_scheduled = read_schedules(&directory.join("schedule.csv"), &mut network)?;
        let has_forecast = directory.join("flows.csv").exists();
        let flows = has_forecast.then(|| read_deployment_flows(directory, &network)).transpose()?;
        Ok(Self { network, planners, relay_settings, interfaces, is_scheduled, flows })
    }

    /// Keeps each relay that is draining in `previous` draining, unless its row has a `state`.
    pub(crate) fn keep_drains(&mut self, previous: &Network) {
        for relay in previous.relays.iter().filter(|relay| relay.state == AdminState::Draining) {
            if let Some(id) = self.network.find_relay(&relay.name)
                && !self.relay_settings[id.to_index()].has_explicit_state
            {
                self.network.relays[id.to_index()].state = AdminState::Draining;
            }
        }
    }

    /// Spells each shared-risk group as `previous` does, since the first spelling depends on the row order.
    pub(crate) fn keep_group_spellings(&mut self, previous: &Network) {
        let names = previous.links.iter().flat_map(|link| &link.shared_risk_groups);
        let spellings: HashMap<_, _> =
            names.map(|name| (normalize_group_name(name), name)).collect();
        for name in self.network.links.iter_mut().flat_map(|link| &mut link.shared_risk_groups) {
            if let Some(spelling) = spellings.get(&normalize_group_name(name)) {
                name.clone_from(spelling);
            }
        }
    }

    /// Lists what is valid but probably not intended.
    pub fn list_warnings(&self) -> Vec<String> {
        let mut warnings = Vec::new();
        if self.planners.len() < 3 {
            let planner_count = self.planners.len();
            warnings.push(format!("planners.csv: the planner count is {planner_count}, so one failure stops admission; 5 are recommended"));
        }
        for flow in self.flows.iter().flatten() {
            if let Err(refusal) = self.network.check_policy(&flow.spec, 0) {
                warnings.push(format!("flows.csv: flow {:?} would be {refusal}", flow.name));
            }
        }
        warnings
    }
}

/// Parses the field of `column`, which must not be empty.
pub(crate) fn parse_field<T: FromStr<Err: Display>>(
    row: &Row<'_>,
    column: &str,
) -> Result<T, FileError> {
    let text = row.get_text(column)?;
    text.parse().map_err(|error| row.create_error(format!("{column} {text:?}: {error}")))
}

/// Like [`parse_field`], but an empty field gives `None`.
pub(crate) fn parse_optional_field<T: FromStr<Err: Display>>(
    row: &Row<'_>,
    column: &str,
) -> Result<Option<T>, FileError> {
    row.get_optional_text(column).map(|_| parse_field(row, column)).transpose()
}
