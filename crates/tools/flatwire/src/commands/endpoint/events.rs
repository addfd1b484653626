//! `flatwire events`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::ensure;
use flatwire_config::SignedNetwork;
use flatwire_management::ServiceHistory;
use flatwire_relay::event_log::{EventCursor, EventQuery, EventRow, EventStream, read_event_page};
use jiff::Timestamp;

use super::connection::RelayArguments;
use crate::commands::report::parse_time;
use crate::output::{escape_cell, print_json};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// trips, admissions, changes or circuits
    stream: EventStream,
    /// Another relay to read, through the overlay
    name: Option<String>,
    /// Read a relay's state directory, or a copy of it, instead of a running relay
    #[arg(long, value_name = "DIR", conflicts_with = "name")]
    state_directory: Option<PathBuf>,
    /// Only events from this time on, such as 2027-01-08T04:30Z, or a date in UTC
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<Timestamp>,
    /// Only events before this time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<Timestamp>,
    /// Only events of flows with this name, or of those that this service has used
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
    let fetch_page = |query: EventQuery| {
        let (client, state_directory, name) = (&client, &state_directory, name.clone());
        async move {
            anyhow::Ok(match state_directory {
                Some(directory) => read_event_page(directory, &query, usize::MAX)?,
                None => client.get_event_page(name, query).await?,
            })
        }
    };
    let query = EventQuery { since, until, flow: flow.clone(), ..EventQuery::new(stream) };
    let mut queries = Vec::new();
    let service_name = flow.as_ref().filter(|_| stream != EventStream::Changes);
    let network = match (service_name, &state_directory) {
        (None, _) => None,
        (Some(_), None) => Some(Arc::new(client.get_network().await?)),
        // The events of a damaged or partly copied directory stay readable.
        (Some(_), Some(directory)) => SignedNetwork::read(&directory.join("network.toml"))
            .ok()
            .map(|signed| signed.get_network().clone()),
    };
    if let Some((flow, network)) = service_name.zip(network.as_ref()) {
        let service = network.services.iter().find(|service| service.name == *flow);
        let periods = ServiceHistory::fetch(flow, since, fetch_page).await?.list_periods(service);
        let is_circuit = service.is_none_or(|service| service.flow != *flow)
            && network.circuits.iter_circuits().any(|circuit| circuit.name == *flow);
        for period in periods.into_iter().filter(|_| !is_circuit) {
            let since = since.max((period.since != Timestamp::MIN).then_some(period.since));
            let until = Some(until.unwrap_or(Timestamp::MAX).min(period.until));
            queries.push(EventQuery { since, until, flow: Some(period.flow), ..query.clone() });
        }
    }
    if queries.is_empty() {
        queries.push(query);
    }
    let mut writer = csv::Writer::from_writer(std::io::stdout());
    let mut has_flow_row = false;
    for query in queries {
        let mut next = Some(EventCursor::default());
        while let Some(cursor) = next {
            let page = fetch_page(EventQuery { cursor, ..query.clone() }).await?;
            for row in page.rows {
                has_flow_row |= row.flow.is_some();
                if json { print_json(&row)? } else { writer.serialize(escape_cells(row))? }
            }
            next = page.next;
        }
    }
    if let Some(flow) = service_name.filter(|_| network.is_none() && !has_flow_row) {
        eprintln!(
            "no event of flow {flow:?}; finding the flow of a service requires the directory's network.toml"
        );
    }
    writer.flush()?;
    Ok(ExitCode::SUCCESS)
}

fn escape_cells(mut row: EventRow) -> EventRow {
    let EventRow { source, flow, destination, route, control_block, detail, .. } = &mut row;
    let names =
        [source, flow, destination, route, control_block].into_iter().flatten().chain([detail]);
    names.for_each(escape_cell);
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
        assert_eq!(escape_cells(serde_json::from_value(row).unwrap()).detail, "'=E1+Q1/trip");
    }

    #[test]
    fn control_characters_of_a_device_are_escaped() {
        let control_block = Some("IED\u{1b}[2J\u{9b}2J\r\nü".into());
        let row = escape_cells(EventRow { control_block, ..EventRow::default() });
        assert_eq!(row.control_block.unwrap(), "IED\\u{1b}[2J\\u{9b}2J\\r\nü");
    }
}
