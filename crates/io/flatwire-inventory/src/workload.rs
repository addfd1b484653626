//! `flows.csv`.

use std::collections::HashSet;
use std::path::Path;

use flatwire_admission::ForecastFlow;
use flatwire_model::{EndpointId, FlowClass, FlowSpec, Network, Protection};

use crate::FileError;
use crate::table::{Row, normalize_keyword, read_table, write_table};
use crate::time::{MAX_TIME_S, convert_to_ns, convert_to_seconds};

/// Largest size in a scenario. It exceeds the overlay's own limit, so that refusals can be tested.
pub const MAX_SCENARIO_MESSAGE_BYTES: u64 = 1 << 24;

/// A row of `flows.csv`. Times count from the start of the replay.
#[derive(Clone, Debug, PartialEq)]
pub struct Flow {
    /// Unique in a scenario; in an inventory, among the flows of its source.
    pub name: String,
    /// The flow's contract.
    pub spec: FlowSpec,
    /// If false, `spec.protection` is `Full`, and the load driver requests less only where the
    /// topology has no such routes.
    pub has_explicit_protection: bool,
    /// Zero means before the replay.
    pub open_time_ns: u64,
    /// `None` if the flow stays open.
    pub close_time_ns: Option<u64>,
    /// Whether the network reserves a circuit for the flow.
    pub is_standing: bool,
}

impl Flow {
    /// The columns that every `flows.csv` has.
    pub const REQUIRED_COLUMNS: [&'static str; 8] = [
        "name",
        "source",
        "destinations",
        "class",
        "deadline_ms",
        "max_message_bytes",
        "burst_messages",
        "peak_messages_per_second",
    ];
}

/// Converts `flows` to the input of [`flatwire_admission::choose_schedules`].
pub fn create_forecast(flows: &[Flow]) -> Vec<ForecastFlow> {
    let convert_flow = |flow: &Flow| ForecastFlow {
        name: flow.name.clone(),
        spec: flow.spec.clone(),
        is_standing: flow.is_standing,
        open_ns: flow.open_time_ns,
        close_ns: flow.close_time_ns,
    };
    flows.iter().map(convert_flow).collect()
}

/// Reads `flows.csv` in `directory`, which holds a scenario or an inventory.
pub fn read_flows(directory: &Path, network: &Network) -> Result<Vec<Flow>, FileError> {
    read_flow_table(directory, network, false)
}

/// Like [`read_flows`], but refuses a row whose meaning depends on whether `directory` has a `messages.csv`.
pub fn read_deployment_flows(directory: &Path, network: &Network) -> Result<Vec<Flow>, FileError> {
    read_flow_table(directory, network, true)
}

fn read_flow_table(
    directory: &Path,
    network: &Network,
    is_deployment: bool,
) -> Result<Vec<Flow>, FileError> {
    let is_scenario = directory.join("messages.csv").exists();
    let mut names = HashSet::new();
    read_table(&directory.join("flows.csv"), &Flow::REQUIRED_COLUMNS, |row| {
        let flow = parse_flow(network, row, is_scenario, is_deployment)?;
        // Messages refer to a flow by its name alone.
        if !names.insert(((!is_scenario).then_some(flow.spec.source), flow.name.clone())) {
            return Err(row.create_error(format!("flow name {:?} is already defined", flow.name)));
        }
        Ok(flow)
    })
}

fn parse_flow(
    network: &Network,
    row: &Row<'_>,
    is_scenario: bool,
    is_deployment: bool,
) -> Result<Flow, FileError> {
    let name = row.get_text("name")?;
    flatwire_model::validate_name("flow", name).map_err(|error| row.create_error(error))?;
    let resolve_endpoint =
        |name| row.resolve_name("endpoint", name, |name| network.find_endpoint(name));
    let parse_protection = |text: &str| {
        text.parse::<Protection>().map_err(|_| {
            row.create_error(format!("protection {text:?} is not full, relay or none"))
        })
    };
    let protection = row.get_optional_text("protection").map(parse_protection).transpose()?;
    let label = row.get_text("class")?;
    // A scenario may label its flows freely.
    let class = normalize_keyword(label)
        .parse()
        .ok()
        .or((is_scenario && !is_deployment).then_some(FlowClass::Other));
    let class = class.ok_or_else(|| {
        row.create_error(format!("class {label:?} is not trip, alarm, control, telemetry or other"))
    })?;
    let spec = FlowSpec {
        source: resolve_endpoint(row.get_text("source")?)?,
        destinations: row
            .iter_items("destinations")
            .map(resolve_endpoint)
            .collect::<Result<_, _>>()?,
        class,
        deadline_ns: convert_to_ns(row.get_number("deadline_ms", 0.0..=MAX_TIME_S * 1e3)? / 1e3),
        max_message_bytes: row.get_integer("max_message_bytes", 1..=MAX_SCENARIO_MESSAGE_BYTES)?
            as u32,
        burst_messages: row.get_integer("burst_messages", 1..=u32::MAX.into())? as u32,
        message_interval_ns: (1e9 / row.get_number("peak_messages_per_second", 1e-6..=1e9)?) as u64,
        protection: protection.unwrap_or_default(),
    };
    if spec.destinations.is_empty() {
        return Err(row.create_error("destinations is empty"));
    }
    let open_time_s = row.get_optional_number("open_time_s", 0.0..=MAX_TIME_S)?.unwrap_or(0.0);
    let close_time_s = row.get_optional_number("close_time_s", open_time_s..=f64::INFINITY)?;
    let is_permanent = open_time_s == 0.0 && close_time_s.is_none();
    let is_standing_by_default = is_scenario && is_permanent;
    let is_standing = row.get_optional_boolean("standing")?;
    if is_standing.is_none() && is_standing_by_default && is_deployment {
        return Err(row.create_error("standing is empty, which means true beside a messages.csv and false without one; state true or false"));
    }
    let is_standing = is_standing.unwrap_or(is_standing_by_default);
    if is_standing && close_time_s.is_some() {
        return Err(row.create_error("a standing flow cannot have a close_time_s"));
    }
    Ok(Flow {
        name: name.to_owned(),
        spec,
        has_explicit_protection: protection.is_some(),
        open_time_ns: convert_to_ns(open_time_s),
        close_time_ns: close_time_s.map(convert_to_ns),
        is_standing,
    })
}

/// Writes `flows.csv` in `directory`.
pub fn write_flows(directory: &Path, network: &Network, flows: &[Flow]) -> Result<(), FileError> {
    let get_name = |endpoint: &EndpointId| network.get_endpoint(*endpoint).name.as_str();
    let rows = flows.iter().map(|flow| {
        let spec = &flow.spec;
        (
            &flow.name,
            get_name(&spec.source),
            spec.destinations.iter().map(get_name).collect::<Vec<_>>().join(";"),
            spec.class,
            spec.deadline_ns as f64 / 1e6,
            spec.max_message_bytes,
            spec.burst_messages,
            1e9 / spec.message_interval_ns as f64,
            convert_to_seconds(flow.open_time_ns),
            flow.close_time_ns.map(convert_to_seconds),
            flow.has_explicit_protection.then_some(spec.protection),
            flow.is_standing,
        )
    });
    let header =
        [&Flow::REQUIRED_COLUMNS[..], &["open_time_s", "close_time_s", "protection", "standing"]]
            .concat();
    write_table(&directory.join("flows.csv"), &header, rows)
}
