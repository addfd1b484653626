//! `faults.csv`.

use std::path::Path;

use flatwire_inventory::normalize_group_name;
use flatwire_inventory::{MAX_LATENCY_MS, resolve_relay};
use flatwire_model::{DirectedLinkId, EndpointId, Network, PlannerId, RelayId, SiteId};

use crate::FileError;
use crate::table::{Row, normalize_keyword, read_table, write_table};
use crate::time::{MAX_TIME_S, convert_to_ns, convert_to_seconds};

const MAX_DRIFT_PPM: f64 = 100_000.0;
/// About 127 years.
const MAX_CLOCK_STEP_MS: f64 = 4e12;

/// A row of `faults.csv`.
#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    /// Counts from the start of the replay.
    pub time_ns: u64,
    /// What fails, and how.
    pub action: FaultAction,
}

/// The planners that a fault applies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlannerTarget {
    /// The current leader; in a restart or heal, the planner that the last such fault selected.
    Leader,
    /// Every planner.
    All,
    /// The planner with this identifier.
    One(PlannerId),
}

/// A fault with its target and value.
#[derive(Clone, Debug, PartialEq, strum::IntoStaticStr, strum::VariantNames)]
#[strum(serialize_all = "snake_case")]
pub enum FaultAction {
    /// Kills the relay.
    CrashRelay(RelayId),
    /// Starts the relay again.
    RestartRelay(RelayId),
    /// Stops the relay for this many milliseconds.
    PauseRelayMs(RelayId, f64),
    /// Makes the relay's clock run fast by this many parts in a million.
    SetClockDriftPpm(RelayId, f64),
    /// Moves the relay's wall clock by this many milliseconds.
    StepClockMs(RelayId, f64),
    /// Kills the processes of the site.
    CrashSite(SiteId),
    /// Starts the processes of the site again.
    RestartSite(SiteId),
    /// Cuts every link of the shared-risk group.
    CutGroup(String),
    /// Restores every link of the shared-risk group.
    RestoreGroup(String),
    /// Sets the fraction of packets that are lost.
    SetLossRate(DirectedLinkId, f64),
    /// Sets the one-way latency, in milliseconds.
    SetLatencyMs(DirectedLinkId, f64),
    /// Kills the planners.
    CrashPlanner(PlannerTarget),
    /// Starts the planners again.
    RestartPlanner(PlannerTarget),
    /// Stops the planners for this many milliseconds.
    PausePlannerMs(PlannerTarget, f64),
    /// Cuts the planners off from the network.
    PartitionPlanner(PlannerTarget),
    /// Ends their partition.
    HealPlanner(PlannerTarget),
    /// Deletes their stored state.
    WipePlanner(PlannerTarget),
    /// Saves a copy of the planner's disk.
    CopyPlannerDisk(PlannerTarget),
    /// Crashes the planner and replaces its disk with the saved copy.
    RevertPlannerDisk(PlannerTarget),
    /// Stops the endpoint's application for this many milliseconds.
    PauseEndpointMs(EndpointId, f64),
    /// Makes the endpoint connect to its relays again.
    ReconnectEndpoint(EndpointId),
}

impl FaultAction {
    /// Returns the `action`, `target` and `value` columns.
    pub fn to_columns(&self, network: &Network) -> (&'static str, String, Option<f64>) {
        use FaultAction::*;
        let target = match self {
            CrashRelay(relay)
            | RestartRelay(relay)
            | PauseRelayMs(relay, _)
            | SetClockDriftPpm(relay, _)
            | StepClockMs(relay, _) => network.get_relay(*relay).name.clone(),
            CrashSite(site) | RestartSite(site) => network.sites[site.to_index()].name.clone(),
            CutGroup(group) | RestoreGroup(group) => group.clone(),
            SetLossRate(direction, _) | SetLatencyMs(direction, _) => {
                network.format_direction(*direction)
            }
            CrashPlanner(target)
            | RestartPlanner(target)
            | PausePlannerMs(target, _)
            | PartitionPlanner(target)
            | HealPlanner(target)
            | WipePlanner(target)
            | CopyPlannerDisk(target)
            | RevertPlannerDisk(target) => match target {
                PlannerTarget::Leader => "leader".to_owned(),
                PlannerTarget::All => "all".to_owned(),
                PlannerTarget::One(planner) => network.planners[planner.to_index()].name.clone(),
            },
            PauseEndpointMs(endpoint, _) | ReconnectEndpoint(endpoint) => {
                network.get_endpoint(*endpoint).name.clone()
            }
        };
        let value = match self {
            PauseRelayMs(_, value)
            | SetClockDriftPpm(_, value)
            | StepClockMs(_, value)
            | SetLossRate(_, value)
            | SetLatencyMs(_, value)
            | PausePlannerMs(_, value)
            | PauseEndpointMs(_, value) => Some(*value),
            _ => None,
        };
        (self.into(), target, value)
    }

    /// Formats the `detail` of a history's `fault` row: action, target and any value.
    pub fn format_detail(&self, network: &Network) -> String {
        match self.to_columns(network) {
            (action, target, Some(value)) => format!("{action} {target} {value}"),
            (action, target, None) => format!("{action} {target}"),
        }
    }
}

fn parse_direction(network: &Network, text: &str) -> Option<DirectedLinkId> {
    let (sender, receiver) = text.split_once('>')?;
    network.find_direction(network.find_relay(sender.trim())?, network.find_relay(receiver.trim())?)
}

fn parse_planner_target(network: &Network, text: &str) -> Option<PlannerTarget> {
    match text.to_lowercase().as_str() {
        "leader" => Some(PlannerTarget::Leader),
        "all" => Some(PlannerTarget::All),
        _ => network.find_planner(text).map(PlannerTarget::One),
    }
}

fn parse_action(network: &Network, row: &Row<'_>) -> Result<FaultAction, FileError> {
    use FaultAction::*;
    let target = row.get_text("target")?;
    let get_relay = || resolve_relay(network, row, target);
    let get_site = || row.resolve_name("site", target, |name| network.find_site(name));
    let get_endpoint = || row.resolve_name("endpoint", target, |name| network.find_endpoint(name));
    let get_direction =
        || row.resolve_name("link direction", target, |text| parse_direction(network, text));
    let get_planner =
        || row.resolve_name("control center", target, |text| parse_planner_target(network, text));
    let get_group = || {
        let mut groups = network.links.iter().flat_map(|link| &link.shared_risk_groups);
        row.resolve_name("shared-risk group", target, |name| {
            groups.find(|group| normalize_group_name(group) == normalize_group_name(name)).cloned()
        })
    };
    let get_value = |range| row.get_number("value", range);
    let get_pause_ms = || get_value(0.0..=MAX_TIME_S * 1e3);
    Ok(match normalize_keyword(row.get_text("action")?).as_str() {
        "crash_relay" => CrashRelay(get_relay()?),
        "restart_relay" => RestartRelay(get_relay()?),
        "pause_relay_ms" => PauseRelayMs(get_relay()?, get_pause_ms()?),
        "set_clock_drift_ppm" => {
            SetClockDriftPpm(get_relay()?, get_value(-MAX_DRIFT_PPM..=MAX_DRIFT_PPM)?)
        }
        "step_clock_ms" => {
            StepClockMs(get_relay()?, get_value(-MAX_CLOCK_STEP_MS..=MAX_CLOCK_STEP_MS)?)
        }
        "crash_site" => CrashSite(get_site()?),
        "restart_site" => RestartSite(get_site()?),
        "cut_group" => CutGroup(get_group()?),
        "restore_group" => RestoreGroup(get_group()?),
        "set_loss_rate" => SetLossRate(get_direction()?, get_value(0.0..=1.0)?),
        "set_latency_ms" => SetLatencyMs(get_direction()?, get_value(0.0..=MAX_LATENCY_MS)?),
        "crash_planner" => CrashPlanner(get_planner()?),
        "restart_planner" => RestartPlanner(get_planner()?),
        "pause_planner_ms" => PausePlannerMs(get_planner()?, get_pause_ms()?),
        "partition_planner" => PartitionPlanner(get_planner()?),
        "heal_planner" => HealPlanner(get_planner()?),
        "wipe_planner" => WipePlanner(get_planner()?),
        "copy_planner_disk" => CopyPlannerDisk(get_planner()?),
        "revert_planner_disk" => RevertPlannerDisk(get_planner()?),
        "pause_endpoint_ms" => PauseEndpointMs(get_endpoint()?, get_pause_ms()?),
        "reconnect_endpoint" => ReconnectEndpoint(get_endpoint()?),
        _ => {
            let action = row.get_text("action")?;
            let supported = <FaultAction as strum::VariantNames>::VARIANTS.join(", ");
            return Err(row.create_error(format!(
                "action {action:?} is not supported; supported actions: {supported}"
            )));
        }
    })
}

pub(crate) fn read_faults(path: &Path, network: &Network) -> Result<Vec<Fault>, FileError> {
    let mut faults = read_table(path, &["time_s", "action", "target"], |row| {
        let time_ns = convert_to_ns(row.get_number("time_s", 0.0..=MAX_TIME_S)?);
        Ok(Fault { time_ns, action: parse_action(network, row)? })
    })?;
    faults.sort_by_key(|fault| fault.time_ns);
    Ok(faults)
}

pub(crate) fn write_faults(
    path: &Path,
    network: &Network,
    faults: &[Fault],
) -> Result<(), FileError> {
    let rows = faults
        .iter()
        .map(|fault| (convert_to_seconds(fault.time_ns), fault.action.to_columns(network)));
    write_table(path, &["time_s", "action", "target", "value"], rows)
}
