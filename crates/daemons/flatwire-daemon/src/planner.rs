//! `flatwire planner`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use flatwire_config::PlannerConfig;
use flatwire_config::file::create_secret_file;
use flatwire_planner::{Backup, RestoredFlows, initialize_ledger, restore_ledger};
use flatwire_sys::cpu_claim::avoid_claimed_cpus;

/// The subcommand of the planner.
#[derive(clap::Subcommand)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum Command {
    /// Run a planner until SIGTERM or SIGINT, or manage its ledger
    Planner {
        /// The planner's configuration file
        #[arg(
            long,
            global = true,
            value_name = "FILE",
            default_value = "/etc/flatwire/planner.toml"
        )]
        config: PathBuf,
        /// Start without waiting for this permanently lost planner; flows that only it recorded are closed
        #[arg(long, value_name = "NAME")]
        lost_planner: Vec<String>,
        #[command(subcommand)]
        action: Option<Action>,
    },
}

/// A command on the planner's ledger.
#[derive(clap::Subcommand)]
pub enum Action {
    /// Create the empty ledger of a new deployment; a planner that joins a running group needs none
    Init,
    /// Write the ledger of the running planner to a new file
    Backup {
        /// The file to create
        file: PathBuf,
    },
    /// Create a ledger from a backup, with all planners stopped and their ledger.redb files removed
    Restore {
        /// A file that `flatwire planner backup` wrote
        #[arg(required_unless_present = "empty")]
        file: Option<PathBuf>,
        /// Restore no flows, which closes all flows on the relays
        #[arg(long, conflicts_with = "file")]
        empty: bool,
    },
}

/// Runs the planner, or an action on its ledger.
pub fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    let Command::Planner { config, lost_planner, action } = command;
    let config = PlannerConfig::read(&config)?;
    run_action(&config, &lost_planner, action).with_context(|| {
        format!(
            "planner {:?} with state in {}",
            config.node.name,
            config.node.state_directory.display()
        )
    })?;
    Ok(ExitCode::SUCCESS)
}

fn run_action(
    config: &PlannerConfig,
    lost_planners: &[String],
    action: Option<Action>,
) -> anyhow::Result<()> {
    let state_directory = &config.node.state_directory;
    match action {
        None => {
            let _log_guard = flatwire_relay::start_logging();
            avoid_claimed_cpus()?;
            flatwire_planner::run_planner(config, lost_planners)?;
        }
        Some(Action::Init) => {
            initialize_ledger(config)?;
            println!("Created an empty ledger in {}.", state_directory.display());
        }
        Some(Action::Backup { file }) => {
            let (backup, bytes) = Backup::fetch_from_planner(state_directory)?;
            create_secret_file(&file, &bytes)?;
            println!("Wrote {} flows to {}.", backup.count_open_flows(), file.display());
        }
        Some(Action::Restore { file, empty: _ }) => {
            let backup =
                file.map(|file| read_backup(&file).with_context(|| file.display().to_string()));
            let RestoredFlows { flow_count, closed_flows, untested_flows } =
                restore_ledger(config, backup.transpose()?)?;
            for flow in &closed_flows {
                println!("Closed {flow}, which the network version in effect does not permit.");
            }
            for flow in &untested_flows {
                println!(
                    "{flow} does not fit on its routes in the backup. If it fits on no others, the leader closes it and logs that."
                );
            }
            println!(
                "Restored {flow_count} flows. Start all planners; the others copy this ledger."
            );
        }
    }
    Ok(())
}

fn read_backup(file: &Path) -> anyhow::Result<Backup> {
    Ok(Backup::from_bytes(&std::fs::read(file)?)?)
}
