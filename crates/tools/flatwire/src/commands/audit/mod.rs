//! Dispatch of the `flatwire audit` subcommands.

mod capture;
mod history;
mod leak;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Check captures and histories against the promises
    #[command(subcommand)]
    Audit(AuditCommand),
}

#[derive(clap::Subcommand)]
pub(crate) enum AuditCommand {
    /// Check packet captures against the published schedule (P1)
    Capture(capture::Arguments),
    /// Reduce one host's captures to a small file for `audit pool`
    Reduce(leak::ReduceArguments),
    /// Apply one leak test to the reduced captures of many hosts (P1)
    Pool(leak::PoolArguments),
    /// Check what clients saw against the admission and delivery promises (P2, P3, P4)
    History(history::Arguments),
}

pub(crate) fn run_command(Command::Audit(command): Command) -> anyhow::Result<ExitCode> {
    let has_passed = match command {
        AuditCommand::Capture(arguments) => capture::audit_captures(&arguments)?,
        AuditCommand::Reduce(arguments) => leak::reduce_captures(&arguments).map(|()| true)?,
        AuditCommand::Pool(arguments) => leak::pool_evidence(&arguments)?,
        AuditCommand::History(arguments) => history::audit_history(&arguments)?,
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
