//! `flatwire report availability`: each circuit's outages and failed trips in a period.

mod circuit;
mod failures;

use std::collections::BTreeMap;
use std::ops::Range;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use flatwire_daemon::{RelayArguments, run_async};
use flatwire_management::{
    CircuitName, CircuitState, FlowPeriod, ManagementClient, RelayHistory, ServiceHistory, Timeline,
};
use flatwire_model::{AdminState, ClusterVersion, FlowClass, Network};
use futures_util::{StreamExt, stream};
use jiff::civil::Date;
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};

use self::circuit::{CircuitRecord, OUTAGE_COLUMNS, SUMMARY_COLUMNS};
use self::failures::{HomeRecord, RelayFailures};
use crate::output::{escape_cell, print_table};

const DEFAULT_PERIOD: SignedDuration = SignedDuration::from_hours(24);
/// Within this time, a fault is detected and its row is stored.
const SETTLING_DURATION: SignedDuration = SignedDuration::from_secs(4);
/// A relay stores its rows once a second, so a larger difference is one of the wall clocks.
const MAX_CLOCK_DIFFERENCE: SignedDuration = SignedDuration::from_secs(3);
const MAX_CONCURRENT_RELAY_COUNT: usize = 16;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// List each circuit's outages and failed trips for a period
    Availability(Arguments),
}

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Only this service or flow
    name: Option<String>,
    /// The start of the period, such as 2027-01-08T04:30Z, or a date in UTC [default: 24 hours before its end]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<Timestamp>,
    /// The end of the period [default: now]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<Timestamp>,
    /// Print a row for each outage and each gap in the record, instead of one for each circuit
    #[arg(long)]
    outages: bool,
    /// Print CSV
    #[arg(long)]
    csv: bool,
    #[command(flatten)]
    connection: RelayArguments,
}

pub(super) fn parse_time(text: &str) -> anyhow::Result<Timestamp> {
    match Date::strptime("%Y-%m-%d", text) {
        Ok(date) => Ok(date.to_zoned_datetime(TimeZone::UTC)?.timestamp()),
        Err(_) => text
            .parse()
            .context("expected a date, or a time with its offset, such as 2027-01-08T04:30Z"),
    }
}

/// What is asked of each relay.
struct Selection {
    period: Range<Timestamp>,
    flow: Option<String>,
}

pub(crate) fn run_command(Command::Availability(arguments): Command) -> anyhow::Result<ExitCode> {
    let Arguments { name, since, until, outages, csv, connection } = arguments;
    let until = until.unwrap_or(Timestamp::MAX).min(Timestamp::now());
    let since = since.map_or_else(|| until.checked_sub(DEFAULT_PERIOD), Ok)?;
    ensure!(since < until, "--since {since} is not before the end of the period, {until:.0}");
    let (records, is_complete) = run_async(async {
        let client = connection.to_management_client()?;
        let network = client.get_network().await?;
        ensure!(
            network.cluster_version >= ClusterVersion::V2,
            "the report requires cluster_version 2; finish the upgrade"
        );
        let delay = SETTLING_DURATION - Timestamp::now().duration_since(until);
        tokio::time::sleep(delay.try_into().unwrap_or_default()).await;
        let selection = Selection { period: since..until, flow: name.clone() };
        anyhow::Ok(match &name {
            Some(name) => collect_named_records(&client, &network, name, &selection).await,
            None => collect_records(&client, &network, &selection).await,
        })
    })?;
    if let Some(name) = name.filter(|_| records.is_empty()) {
        anyhow::bail!(
            "no service, trip circuit or gateway's flow {name:?} exists or has a record in that period"
        );
    }
    if outages {
        print_rows(csv, OUTAGE_COLUMNS, records.iter().flat_map(CircuitRecord::format_outages))?;
    } else {
        print_rows(csv, SUMMARY_COLUMNS, records.iter().map(CircuitRecord::format_summary))?;
    }
    Ok(if is_complete { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// A relay has the history of an endpoint that it has served, also after the endpoint has moved.
fn iter_relay_names(network: &Network) -> impl Iterator<Item = &String> {
    let relays = network.relays.iter().filter(|relay| relay.state != AdminState::Removed);
    relays.map(|relay| &relay.name)
}

/// Like [`collect_records`]. If `name` is a service, it has a record for each flow that it used in the period.
async fn collect_named_records(
    client: &ManagementClient,
    network: &Network,
    name: &str,
    selection: &Selection,
) -> (Vec<CircuitRecord>, bool) {
    let replies = stream::iter(iter_relay_names(network)).map(async |relay| {
        let fetch_page = |query| client.get_event_page(Some(relay.clone()), query);
        (relay, ServiceHistory::fetch(name, Some(selection.period.start), fetch_page).await)
    });
    let (mut history, mut is_complete) = (ServiceHistory::default(), true);
    for (relay, reply) in replies.buffered(MAX_CONCURRENT_RELAY_COUNT).collect::<Vec<_>>().await {
        match reply {
            Ok(part) => history.merge(part),
            Err(error) => {
                eprintln!("warning: no changes of services from relay {relay}: {error:#}");
                is_complete = false;
            }
        }
    }
    let periods =
        history.list_periods(network.services.iter().find(|service| service.name == name));
    if periods.is_empty() {
        return collect_records(client, network, selection).await;
    }
    let mut records = Vec::new();
    for FlowPeriod { since, until, flow, sources } in periods {
        let period = since.max(selection.period.start)..until.min(selection.period.end);
        if period.is_empty() {
            continue;
        }
        let selection = Selection { period, flow: Some(flow) };
        let (mut flow_records, has_all_replies) =
            collect_records(client, network, &selection).await;
        flow_records.retain(|record| sources.contains(&record.name.0));
        if until != Timestamp::MAX {
            flow_records.iter_mut().for_each(|record| record.services = vec![name.to_owned()]);
        }
        records.append(&mut flow_records);
        is_complete &= has_all_replies;
    }
    (records, is_complete)
}

/// Returns the record of each circuit, and whether every relay has answered.
async fn collect_records(
    client: &ManagementClient,
    network: &Network,
    selection: &Selection,
) -> (Vec<CircuitRecord>, bool) {
    let period = &selection.period;
    let replies = stream::iter(iter_relay_names(network))
        .map(async |relay| (relay, read_relay(client, relay, selection).await));
    let replies: Vec<_> = replies.buffered(MAX_CONCURRENT_RELAY_COUNT).collect().await;
    let is_selected =
        |(_, name): &CircuitName| selection.flow.as_ref().is_none_or(|flow| flow == name);
    let names = list_supervised_circuits(network).filter(is_selected);
    let mut circuits =
        BTreeMap::from_iter(names.map(|name| (name, (Timeline::default(), Vec::new()))));
    for (relay, reply) in &replies {
        match reply {
            Err(error) => eprintln!("warning: no record from relay {relay}: {error:#}"),
            Ok((history, failures)) => {
                for (name, timeline) in &history.timelines {
                    let (merged, homes) = circuits.entry(name.clone()).or_default();
                    *merged = merged.merge(timeline);
                    let intervals = timeline.list_intervals(period.start, period.end);
                    let is_continuous = !intervals.iter().any(|interval| {
                        matches!(interval.state, CircuitState::Unknown | CircuitState::NoGateway)
                    });
                    homes.push(HomeRecord { failures, is_continuous });
                }
            }
        }
    }
    let mut services = BTreeMap::<_, Vec<_>>::new();
    for service in &network.services {
        for source in service.iter_senders() {
            services
                .entry((source.to_owned(), service.flow.clone()))
                .or_default()
                .push(service.name.clone());
        }
    }
    let records = circuits.into_iter().map(|(name, (timeline, homes))| CircuitRecord {
        intervals: timeline.list_intervals(period.start, period.end),
        failures: failures::merge_failures(&name, &homes, period),
        services: services.remove(&name).unwrap_or_default(),
        name,
    });
    (
        records.filter(CircuitRecord::has_existed).collect(),
        replies.iter().all(|(_, reply)| reply.is_ok()),
    )
}

/// Iterates over the circuits that should have a history, so that one without any is reported too.
fn list_supervised_circuits(network: &Network) -> impl Iterator<Item = CircuitName> {
    let trips =
        network.circuits.iter_circuits().filter(|circuit| circuit.spec.class == FlowClass::Trip);
    let trips =
        trips.map(|circuit| (network.get_endpoint(circuit.spec.source).name.clone(), circuit.name));
    trips.chain(network.services.iter().flat_map(|service| {
        service.iter_senders().map(|source| (source.to_owned(), service.flow.clone()))
    }))
}

async fn read_relay(
    client: &ManagementClient,
    relay: &str,
    selection: &Selection,
) -> anyhow::Result<(RelayHistory, RelayFailures)> {
    let Selection { period, flow } = selection;
    let fetch_page = |query| client.get_event_page(Some(relay.to_owned()), query);
    let history = RelayHistory::fetch(period.start, period.end, flow.clone(), fetch_page).await?;
    if let Some(lead) = history
        .end
        .map(|end| end.duration_since(Timestamp::now()))
        .filter(|&lead| lead > MAX_CLOCK_DIFFERENCE)
    {
        eprintln!(
            "warning: the wall clock of relay {relay} is {} s ahead of this host's",
            lead.as_secs()
        );
    }
    let failures = match history.timelines.is_empty() {
        true => RelayFailures::default(),
        false => RelayFailures::fetch(period, flow, fetch_page).await?,
    };
    Ok((history, failures))
}

fn print_rows<const N: usize>(
    is_csv: bool,
    columns: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> anyhow::Result<()> {
    if !is_csv {
        let header = columns.map(str::to_uppercase);
        let rows = rows.map(|row| row.map(|text| if text.is_empty() { "-".into() } else { text }));
        return Ok(print_table(header.each_ref().map(String::as_str), rows)?);
    }
    let mut writer = csv::Writer::from_writer(std::io::stdout());
    writer.write_record(columns)?;
    for mut row in rows {
        row.iter_mut().for_each(escape_cell);
        writer.write_record(row)?;
    }
    Ok(writer.flush()?)
}
