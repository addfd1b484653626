//! `schedule.csv` and `admissions.csv` of an output directory.

use std::path::Path;

use flatwire_model::{Grant, NS_PER_US, Network, Protection, Refusal};
use serde::{Deserialize, Serialize};

use crate::FileError;
use crate::table::write_table;

/// Writes `schedule.csv`.
pub fn write_schedule(output_directory: &Path, network: &Network) -> Result<(), FileError> {
    let rows = network.iter_directions().map(|direction| {
        let sender = network.get_relay(network.get_sender(direction));
        let receiver = network.get_relay(network.get_receiver(direction));
        let schedule = network.get_schedule(direction);
        (
            &sender.name,
            &receiver.name,
            schedule.cell_bytes,
            schedule.period_us,
            schedule.cells_per_slot,
        )
    });
    write_table(
        &output_directory.join("schedule.csv"),
        &["a", "b", "cell_bytes", "period_us", "cells_per_slot"],
        rows,
    )
}

/// Formats every path of `grant` as `a>b>c`, joined by `|`.
pub fn format_paths(network: &Network, grant: &Grant) -> String {
    let paths = grant.iter_routes().flat_map(|route| {
        route.paths.iter().map(|path| {
            let receivers = path.hops.iter().map(|hop| network.get_receiver(hop.direction));
            let relays = std::iter::once(route.ingress).chain(receivers);
            relays.map(|relay| network.get_relay(relay).name.as_str()).collect::<Vec<_>>().join(">")
        })
    });
    paths.collect::<Vec<_>>().join("|")
}

/// The `outcome` column of `admissions.csv`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdmissionOutcome {
    /// The flow was granted.
    Admitted,
    /// The flow was refused.
    Refused,
    /// The run ended before the request had an answer.
    Pending,
}

/// A row of `admissions.csv`. Times are on the history's clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdmissionRow {
    /// The name of the flow.
    pub flow: String,
    /// The final answer.
    pub outcome: AdmissionOutcome,
    /// The text of the refusal, or empty.
    pub reason: String,
    /// The granted bound, rounded up.
    pub bound_us: Option<u64>,
    /// The granted protection.
    pub protection: Option<Protection>,
    /// See [`format_paths`].
    pub paths: String,
    /// The time of the first request.
    pub requested_ns: u64,
    /// The time of the answer.
    pub decided_ns: u64,
}

impl AdmissionRow {
    /// Creates the row for `decision`, with both times zero.
    pub fn new(network: &Network, flow: &str, decision: Result<&Grant, &Refusal>) -> Self {
        let grant = decision.ok();
        Self {
            flow: flow.to_owned(),
            outcome: grant.map_or(AdmissionOutcome::Refused, |_| AdmissionOutcome::Admitted),
            reason: decision.err().map(Refusal::to_string).unwrap_or_default(),
            bound_us: grant.map(|grant| grant.bound_ns.div_ceil(NS_PER_US)),
            protection: grant.map(|grant| grant.spec.protection),
            paths: grant.map(|grant| format_paths(network, grant)).unwrap_or_default(),
            requested_ns: 0,
            decided_ns: 0,
        }
    }
}

/// Writes `admissions.csv`.
pub fn write_admissions(output_directory: &Path, rows: &[AdmissionRow]) -> Result<(), FileError> {
    let header = [
        "flow",
        "outcome",
        "reason",
        "bound_us",
        "protection",
        "paths",
        "requested_ns",
        "decided_ns",
    ];
    write_table(&output_directory.join("admissions.csv"), &header, rows)
}
