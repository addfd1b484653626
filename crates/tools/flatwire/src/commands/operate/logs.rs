//! `flatwire logs`.

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use flatwire_relay::LogCursor;

use crate::commands::endpoint::connection::RelayArguments;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The relay whose records to print
    name: String,
    /// Keep printing new records
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    relay: RelayArguments,
}

pub(crate) async fn print_logs(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let client = arguments.relay.to_management_client()?;
    let mut cursor = LogCursor::default();
    loop {
        let page = client.get_log_page(&arguments.name, cursor).await?;
        cursor = page.next;
        if page.dropped_count > 0 {
            eprintln!("{} earlier records are no longer in memory", page.dropped_count);
        }
        for line in page.records.iter().flat_map(|record| record.lines()) {
            // A remote host must not be able to send escape sequences to this terminal.
            writeln!(io::stdout(), "{}", line.replace(char::is_control, " "))?;
        }
        match (page.records.is_empty(), arguments.follow) {
            (true, true) => tokio::time::sleep(Duration::from_secs(1)).await,
            (true, false) => return Ok(ExitCode::SUCCESS),
            (false, _) => {}
        }
    }
}
