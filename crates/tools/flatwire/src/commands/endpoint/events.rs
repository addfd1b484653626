//! `flatwire events`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use flatwire_relay::event_log::{EventCursor, EventQuery, EventRow, EventStream, read_event_page};
use jiff::Timestamp;

use super::connection::RelayArguments;
use crate::output::{escape_formula, print_json};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// trips, admissions, changes or circuits
    stream: EventStream,
    /// Another relay to read, through the overlay
    name: Option<String>,
    /// Read a relay's state directory, or a copy of it, instead of a running relay
    #[arg(long, value_name = "DIR", conflicts_with = "name")]
    state_directory: Option<PathBuf>,
    /// Only events from this time on, such as 2027-01-08T04:30Z
    #[arg(long, value_name = "TIME")]
    since: Option<Timestamp>,
    /// Only events before this time
    #[arg(long, value_name = "TIME")]
    until: Option<Timestamp>,
    /// Only events of flows with this name
    #[arg(long, value_name = "NAME")]
    flow: Option<String>,
    /// Print one JSON object for each event, instead of CSV
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: RelayArguments,
}

pub(crate) async fn export_events(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { stream, name, state_directory, since, until, flow, json, connection } =
        arguments;
    if let Some(directory) = &state_directory {
        ensure!(
            directory.join("events").is_dir(),
            "{} has no readable events directory",
            directory.display()
        );
    }
    let client = connection.to_management_client()?;
    let mut writer = csv::Writer::from_writer(std::io::stdout());
    let mut next = Some(EventCursor::default());
    while let Some(cursor) = next {
        let query =
            EventQuery { stream, since, until, flow: flow.clone(), is_failure_only: false, cursor };
        let page = match &state_directory {
            Some(directory) => read_event_page(directory, &query, usize::MAX)?,
            None => client.get_event_page(name.clone(), query).await?,
        };
        for row in page.rows {
            if json { print_json(&row)? } else { writer.serialize(escape_formulas(row))? }
        }
        next = page.next;
    }
    writer.flush()?;
    Ok(ExitCode::SUCCESS)
}

fn escape_formulas(mut row: EventRow) -> EventRow {
    let EventRow { source, flow, destination, route, control_block, detail, .. } = &mut row;
    let names =
        [source, flow, destination, route, control_block].into_iter().flatten().chain([detail]);
    names.for_each(escape_formula);
    row
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detail_that_starts_with_a_name_is_escaped() {
        let row = serde_json::json!({
            "time": "2027-01-08T04:30:00Z", "event": "forced_close", "network_version": 2, "detail": "=E1+Q1/trip",
        });
        assert_eq!(escape_formulas(serde_json::from_value(row).unwrap()).detail, "'=E1+Q1/trip");
    }
}
