//! Passes a scenario, its admissions and its history to the history checker.

use std::path::Path;

use flatwire_audit::history::{self as audit, HistoryAuditor, HistoryReport, InputError};
use flatwire_model::{NS_PER_US, Protection};
use flatwire_scenario::output::{AdmissionOutcome, AdmissionRow, HistoryRow};
use flatwire_scenario::table::{Row, normalize_keyword, read_table};
use flatwire_scenario::{FileError, Flow, Scenario};
use serde::de::{DeserializeOwned, IntoDeserializer};

/// Audits rows in memory that were taken on one clock.
pub fn audit_history_rows<S: AsRef<str>>(
    scenario: &Scenario,
    admissions: &[AdmissionRow],
    history: impl IntoIterator<Item = HistoryRow<S>>,
) -> Result<HistoryReport, InputError> {
    let scenario = convert_scenario(scenario);
    let mut auditor = HistoryAuditor::new(&scenario, 0);
    admissions.iter().try_for_each(|row| auditor.add_admission(&convert_admission(row)))?;
    history.into_iter().try_for_each(|row| auditor.add_row(&row))?;
    Ok(auditor.finish())
}

/// Audits `admissions.csv` and `history.csv` in `output_directory`. `clock_error_ns` is the largest
/// error of a time difference between two endpoints.
pub fn audit_history_files(
    scenario: &Scenario,
    output_directory: &Path,
    clock_error_ns: u64,
) -> Result<HistoryReport, FileError> {
    let scenario = convert_scenario(scenario);
    let mut auditor = HistoryAuditor::new(&scenario, clock_error_ns);
    let columns = ["flow", "outcome", "reason", "bound_us", "protection", "paths"];
    read_table(&output_directory.join("admissions.csv"), &columns, |row| {
        let admission = parse_admission(row)?;
        auditor
            .add_admission(&convert_admission(&admission))
            .map_err(|error| row.create_error(error))
    })?;
    let columns = ["time_ns", "event", "flow", "message_index", "endpoint", "crc32", "detail"];
    read_table(&output_directory.join("history.csv"), &columns, |row| {
        auditor.add_row(&parse_history_row(row)?).map_err(|error| row.create_error(error))
    })?;
    Ok(auditor.finish())
}

/// Parses an optional field. Only plain digits may exceed the precision of `f64`, as times can.
fn parse_integer<T: TryFrom<i64>>(row: &Row<'_>, column: &str) -> Result<Option<T>, FileError> {
    let Some(text) = row.get_optional_text(column) else { return Ok(None) };
    let value =
        text.parse().or_else(|_| row.get_integer(column, 0..=1 << 53).map(u64::cast_signed))?;
    let out_of_range = |_| row.create_error(format!("{column} {value} is out of range"));
    T::try_from(value).map(Some).map_err(out_of_range)
}

fn parse_keyword<T: DeserializeOwned>(row: &Row<'_>, column: &str) -> Result<T, FileError> {
    T::deserialize(normalize_keyword(row.get_text(column)?).into_deserializer())
        .map_err(|error: serde::de::value::Error| row.create_error(format!("{column}: {error}")))
}

fn parse_admission(row: &Row<'_>) -> Result<AdmissionRow, FileError> {
    let get_text = |column| row.get_optional_text(column).unwrap_or_default().to_owned();
    let outcome = parse_keyword(row, "outcome")?;
    let is_admitted = outcome == AdmissionOutcome::Admitted;
    Ok(AdmissionRow {
        flow: get_text("flow"),
        outcome,
        reason: get_text("reason"),
        bound_us: is_admitted.then(|| row.get_integer("bound_us", 0..=1 << 50)).transpose()?,
        protection: is_admitted.then(|| parse_keyword(row, "protection")).transpose()?,
        paths: get_text("paths"),
        requested_ns: parse_integer(row, "requested_ns")?.unwrap_or(0),
        decided_ns: parse_integer(row, "decided_ns")?.unwrap_or(0),
    })
}

fn parse_history_row<'a>(row: &'a Row<'_>) -> Result<HistoryRow<&'a str>, FileError> {
    let get_text = |column| row.get_optional_text(column).unwrap_or_default();
    Ok(HistoryRow {
        time_ns: parse_integer(row, "time_ns")?
            .ok_or_else(|| row.create_error("time_ns is empty"))?,
        event: parse_keyword(row, "event")?,
        flow: get_text("flow"),
        message_index: parse_integer(row, "message_index")?,
        endpoint: get_text("endpoint"),
        crc32: parse_integer(row, "crc32")?,
        detail: get_text("detail"),
    })
}

fn convert_protection(protection: Option<Protection>) -> audit::Protection {
    match protection {
        Some(Protection::Full) => audit::Protection::Full,
        Some(Protection::Relay) => audit::Protection::Relay,
        Some(Protection::None) | None => audit::Protection::None,
    }
}

fn convert_admission(row: &AdmissionRow) -> audit::Admission<'_> {
    let decision = match row.outcome {
        AdmissionOutcome::Admitted => audit::Decision::Admitted {
            bound_ns: row.bound_us.unwrap_or(0) * NS_PER_US,
            protection: convert_protection(row.protection),
            paths: &row.paths,
        },
        AdmissionOutcome::Refused => audit::Decision::Refused { reason: &row.reason },
        AdmissionOutcome::Pending => audit::Decision::Pending,
    };
    audit::Admission {
        flow: &row.flow,
        decision,
        requested_ns: row.requested_ns,
        decided_ns: row.decided_ns,
    }
}

fn convert_flow(flow: &Flow) -> audit::Flow {
    let spec = &flow.spec;
    audit::Flow {
        name: flow.name.clone(),
        source: spec.source.to_index(),
        destinations: spec.destinations.iter().map(|endpoint| endpoint.to_index()).collect(),
        class: spec.class.to_string(),
        deadline_ns: spec.deadline_ns,
        max_message_bytes: spec.max_message_bytes,
        burst_messages: spec.burst_messages,
        message_interval_ns: spec.message_interval_ns,
        protection: convert_protection(flow.has_explicit_protection.then_some(spec.protection)),
        open_time_ns: flow.open_time_ns,
        close_time_ns: flow.close_time_ns,
        is_standing: flow.is_standing,
    }
}

fn convert_scenario(scenario: &Scenario) -> audit::Scenario {
    let network = &scenario.network;
    let relays = network.relays.iter().map(|relay| audit::Relay {
        name: relay.name.clone(),
        site: network.sites[relay.site.to_index()].name.clone(),
    });
    let links = network.links.iter().enumerate().map(|(index, link)| audit::Link {
        relays: link.relays.map(|relay| relay.to_index()),
        latency_ns: link.latency_ns,
        shared_risk_groups: link.shared_risk_groups.clone(),
        loss_rate: scenario.loss_rates.get(index).copied().unwrap_or(0.0),
    });
    let endpoints = network.endpoints.iter().map(|endpoint| audit::Endpoint {
        name: endpoint.name.clone(),
        home_relays: endpoint.home_relays.iter().map(|relay| relay.to_index()).collect(),
    });
    let messages = scenario.messages.iter().map(|message| audit::Message {
        time_ns: message.time_ns,
        flow_index: message.flow_index,
        size_bytes: message.size_bytes,
    });
    let faults = scenario.faults.iter().map(|fault| {
        let (action, target, value) = fault.action.to_columns(network);
        audit::Fault {
            time_ns: fault.time_ns,
            action: action.to_owned(),
            target,
            value: value.unwrap_or(0.0),
        }
    });
    audit::Scenario {
        relays: relays.collect(),
        links: links.collect(),
        endpoints: endpoints.collect(),
        planners: network.planners.iter().map(|planner| planner.name.clone()).collect(),
        flows: scenario.flows.iter().map(convert_flow).collect(),
        messages: messages.collect(),
        faults: faults.collect(),
        storm_ns: scenario.manifest.storm_ns(),
    }
}
