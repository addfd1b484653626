//! `flatwire planner`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use flatwire_config::PlannerConfig;
use flatwire_planner::Storage;

#[derive(clap::Subcommand)]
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

#[derive(clap::Subcommand)]
pub enum Action {
    /// Create the empty ledger of a new deployment; a planner that joins a running group needs none
    Init,
}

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
            flatwire_planner::run_planner(config, lost_planners)?;
        }
        Some(Action::Init) => {
            let network = config.node.load_network()?;
            Storage::open_directory(state_directory)?.initialize(network.get_network())?;
            println!("Created an empty ledger in {}.", state_directory.display());
        }
    }
    Ok(())
}
