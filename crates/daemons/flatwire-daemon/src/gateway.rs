//! `flatwire gateway`.

use std::path::PathBuf;
use std::process::ExitCode;

use flatwire_gateway::{GatewayConfig, block_stored_prefixes, run_gateway};
use flatwire_sys::cpu_claim::avoid_claimed_cpus;
use flatwire_sys::thread::set_normal_priority;

/// The subcommand of the gateway.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Carry GOOSE, UDP and TCP devices over flows
    Gateway {
        /// The gateway's configuration file
        #[arg(long, value_name = "FILE", default_value = "/etc/flatwire/gateway.toml")]
        config: PathBuf,
        /// Validate the file, print the flows that it requests and exit
        #[arg(long)]
        check: bool,
        /// Print the flows as standing flows in the format of an inventory's flows.csv
        #[arg(long, requires = "check")]
        csv: bool,
        /// Make the stored prefixes of the IP services' peers unreachable, as a boot requires, and exit
        #[arg(long, conflicts_with = "check")]
        block_prefixes: bool,
    },
}

/// Runs the gateway, checks its file or blocks its peers' prefixes.
pub fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    let Command::Gateway { config, check, csv, block_prefixes } = command;
    if block_prefixes {
        block_stored_prefixes(&config)?;
        return Ok(ExitCode::SUCCESS);
    }
    let config = GatewayConfig::read(&config)?;
    if csv {
        config.write_flow_table(std::io::stdout())?;
    } else if check {
        print!("{config}");
    } else {
        avoid_claimed_cpus()?;
        let runtime = tokio::runtime::Builder::new_current_thread()
            // A new thread inherits the real-time priority of the forwarding thread.
            .on_thread_start(|| drop(set_normal_priority()))
            .enable_all()
            .build()?;
        runtime.block_on(run_gateway(config))?;
        drop(runtime);
        flatwire_gateway::wait_for_closing_sockets();
    }
    Ok(ExitCode::SUCCESS)
}
