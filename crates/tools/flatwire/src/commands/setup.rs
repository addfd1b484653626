//! `flatwire key`, `configure`, `check` and `schedule`.

use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use flatwire_config::SignedNetwork;
use flatwire_inventory::PlanArguments;
use flatwire_model::timing::HopTiming;
use flatwire_model::{AdminState, Network, PublicKey};
use flatwire_setup::{ConfigureOptions, check_path, configure_network};
use serde::Serialize;

use super::endpoint::connection::{RelayArguments, run_async};
use super::key::{KeyCommand, PassphraseArguments, run_key_command};
use crate::output::{print_json, print_table};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Create keys and certificates; an existing file is never overwritten
    #[command(subcommand)]
    Key(KeyCommand),
    /// Turn an inventory into the next signed network version and the files of each host
    Configure(ConfigureArguments),
    /// Validate an inventory directory, a network file, relay.toml or planner.toml
    Check {
        /// The directory or file
        path: PathBuf,
    },
    /// Print the published schedule of every link direction
    Schedule {
        /// A network file; by default, the version that the relay uses
        network_file: Option<PathBuf>,
        /// Print JSON
        #[arg(long)]
        json: bool,
        /// Print schedule.csv, as `audit capture` and `configure` read it
        #[arg(long, conflicts_with = "json")]
        csv: bool,
        #[command(flatten)]
        connection: RelayArguments,
    },
}

#[derive(clap::Args)]
pub(crate) struct ConfigureArguments {
    /// The directory of the CSV tables
    inventory_directory: PathBuf,
    /// Receives network.toml and hosts/; keep it, since the next run continues from its version
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// The key that signs this version
    #[arg(long, value_name = "FILE", env = "FLATWIRE_AUTHORITY_KEY")]
    authority_key: PathBuf,
    #[command(flatten)]
    passphrase: PassphraseArguments,
    /// Let this key sign later versions too
    #[arg(long = "add-authority", value_name = "PUBLIC_KEY")]
    added_authorities: Vec<PublicKey>,
    /// Stop this key from signing later versions
    #[arg(long = "remove-authority", value_name = "PUBLIC_KEY")]
    removed_authorities: Vec<PublicKey>,
    #[command(flatten)]
    plan: PlanArguments,
}

#[derive(Serialize)]
struct ScheduleRow<'a> {
    a: &'a str,
    b: &'a str,
    cell_bytes: u16,
    period_us: u32,
    cells_per_slot: u16,
    cover_bps: u64,
    capacity_bps: u64,
    sender_address: Option<std::net::SocketAddr>,
    /// Behind the line, each further cell of a slot is due this long after the previous one.
    cell_spacing_ns: u64,
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Key(command) => writeln!(stdout(), "{}", run_key_command(command)?)?,
        Command::Configure(arguments) => return write_configuration(arguments),
        Command::Check { path } => {
            let report = check_path(&path)?;
            print_warnings(&report.warnings);
            writeln!(stdout(), "valid: {}", report.summary)?;
        }
        Command::Schedule { network_file, json, csv, connection } => {
            print_schedule(&load_network(network_file.as_deref(), &connection)?, json, csv)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn write_configuration(arguments: ConfigureArguments) -> anyhow::Result<ExitCode> {
    let mut options = ConfigureOptions {
        authority_key: arguments.passphrase.open_signer(&arguments.authority_key)?,
        added_authorities: arguments.added_authorities,
        removed_authorities: arguments.removed_authorities,
        plan: arguments.plan.to_options(),
    };
    let progress_bar = super::plan::attach_progress_bar(&mut options.plan)?;
    let result =
        configure_network(&arguments.inventory_directory, &arguments.output_directory, &options);
    progress_bar.finish_and_clear();
    let result = result?;
    print_warnings(&result.warnings);
    let version = result.network.get_network().version;
    let note = if result.is_changed { "" } else { " (unchanged)" };
    writeln!(stdout(), "network version {version}{note}: {}", result.network_file.display())?;
    let hosts = arguments.output_directory.join("hosts");
    writeln!(stdout(), "files for /etc/flatwire on each host: {}", hosts.display())?;
    if result.refused_trips.is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    eprintln!(
        "error: version {version} is written, but lacks the circuits that these standing trips state: {}",
        result.refused_trips.join(", ")
    );
    Ok(ExitCode::FAILURE)
}

fn print_warnings(warnings: &[String]) {
    for warning in warnings {
        eprintln!("warning: {warning}");
    }
}

fn load_network(
    network_file: Option<&Path>,
    connection: &RelayArguments,
) -> anyhow::Result<Network> {
    match network_file {
        Some(path) => Ok(Network::clone(SignedNetwork::read(path)?.get_network())),
        None => run_async(async { Ok(connection.to_management_client()?.get_network().await?) }),
    }
}

fn print_schedule(network: &Network, json: bool, csv: bool) -> anyhow::Result<()> {
    let directions = network
        .iter_directions()
        .filter(|&direction| network.get_link(direction).state != AdminState::Removed);
    let mut rows = directions.map(|direction| {
        let schedule = network.get_schedule(direction);
        ScheduleRow {
            a: &network.get_relay(network.get_sender(direction)).name,
            b: &network.get_relay(network.get_receiver(direction)).name,
            cell_bytes: schedule.cell_bytes,
            period_us: schedule.period_us,
            cells_per_slot: schedule.cells_per_slot,
            cover_bps: schedule.wire_bps(),
            capacity_bps: network.get_link(direction).capacity_bps,
            sender_address: network
                .get_link(direction)
                .addresses
                .map(|ends| ends[direction.to_side()]),
            cell_spacing_ns: HopTiming::new(network, direction).serialization_ns
                / u64::from(schedule.cells_per_slot),
        }
    });
    if json {
        return Ok(print_json(&rows.collect::<Vec<_>>())?);
    }
    if csv {
        let mut writer = csv::Writer::from_writer(stdout());
        rows.try_for_each(|row| writer.serialize(row))?;
        return Ok(writer.flush()?);
    }
    let format_row = |row: ScheduleRow<'_>| {
        let fields: [&dyn ToString; _] = [
            &row.a,
            &row.b,
            &row.cell_bytes,
            &row.period_us,
            &row.cells_per_slot,
            &row.cover_bps,
            &row.capacity_bps,
            &row.cell_spacing_ns,
        ];
        fields.map(ToString::to_string)
    };
    let header = [
        "FROM",
        "TO",
        "CELL_BYTES",
        "PERIOD_US",
        "CELLS_PER_SLOT",
        "COVER_BPS",
        "CAPACITY_BPS",
        "CELL_SPACING_NS",
    ];
    Ok(print_table(header, rows.map(format_row))?)
}
