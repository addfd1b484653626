//! `flatwire import`.

use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Write the GOOSE subscriptions that cross sites into an inventory's services.csv
    Scl {
        /// All SCD and SED files of the grid
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// The inventory, whose ieds.csv gives the gateway of each IED
        #[arg(long = "inventory", value_name = "DIR")]
        inventory_directory: PathBuf,
    },
}

pub(crate) fn run_command(
    Command::Scl { files, inventory_directory }: Command,
) -> anyhow::Result<ExitCode> {
    let report = flatwire_setup::import_scl(&inventory_directory, &files)?;
    for name in &report.removed_names {
        writeln!(stdout(), "removed service {name}, which has no subscriber at another site")?;
    }
    for [name, gateway] in &report.removed_destinations {
        writeln!(
            stdout(),
            "removed destination {gateway} of service {name}, which has no subscriber there"
        )?;
    }
    writeln!(
        stdout(),
        "{} imported services: {}",
        report.service_count,
        report.services_file.display()
    )?;
    for message in &report.unresolved {
        eprintln!("unresolved: {message}");
    }
    Ok(if report.unresolved.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
