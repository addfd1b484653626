//! `flatwire console`.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::process::ExitCode;

use flatwire_console::{ConsoleOptions, DEFAULT_MAX_RATE_KBPS, TlsFiles, run_console};
use flatwire_sys::cpu_claim::avoid_claimed_cpus;

use crate::connection::{RelayArguments, run_async};

/// The subcommand of the console.
#[derive(clap::Subcommand)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum Command {
    /// Serve Prometheus metrics and a read-only web console for the whole network
    Console {
        /// A loopback address, or a site LAN address with TLS and a password file
        #[arg(long, value_name = "IP:PORT", env = "FLATWIRE_CONSOLE_LISTEN")]
        #[arg(default_value = "127.0.0.1:9470")]
        listen: SocketAddr,
        /// A DNS name under which the console is reached; may be repeated
        #[arg(long, value_name = "NAME", env = "FLATWIRE_CONSOLE_ALLOWED_HOST")]
        #[arg(value_delimiter = ',')]
        allowed_host: Vec<String>,
        /// The PEM certificate for HTTPS, followed by any intermediate ones
        #[arg(
            long,
            value_name = "FILE",
            env = "FLATWIRE_CONSOLE_TLS_CERTIFICATE",
            requires = "tls_private_key"
        )]
        tls_certificate: Option<PathBuf>,
        /// The PEM private key of that certificate
        #[arg(
            long,
            value_name = "FILE",
            env = "FLATWIRE_CONSOLE_TLS_PRIVATE_KEY",
            requires = "tls_certificate"
        )]
        tls_private_key: Option<PathBuf>,
        /// The users who may log in, as `flatwire console-password` prints them
        #[arg(long, value_name = "FILE", env = "FLATWIRE_CONSOLE_PASSWORD_FILE")]
        password_file: Option<PathBuf>,
        /// A TOML file with the syslog and SNMP receivers of the alarms
        #[arg(long, value_name = "FILE", env = "FLATWIRE_CONSOLE_ALARM_FILE")]
        alarm_file: Option<PathBuf>,
        /// Limit on the traffic that the console causes inside cells, in kbit/s
        #[arg(long, value_name = "N", env = "FLATWIRE_CONSOLE_MAX_RATE_KBPS")]
        #[arg(default_value_t = DEFAULT_MAX_RATE_KBPS)]
        max_rate_kbps: NonZeroU32,
        #[command(flatten)]
        relay: RelayArguments,
    },
}

/// Serves the console until the process is stopped.
pub fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    let Command::Console {
        listen,
        allowed_host,
        tls_certificate,
        tls_private_key,
        password_file,
        alarm_file,
        max_rate_kbps,
        relay,
    } = command;
    let tls = tls_certificate.zip(tls_private_key).map(|(certificate_file, private_key_file)| {
        TlsFiles { certificate_file, private_key_file }
    });
    let options = ConsoleOptions {
        listen_address: listen,
        allowed_hosts: allowed_host,
        tls,
        password_file,
        alarm_file,
        max_rate_kbps,
    };
    let _log_guard = flatwire_relay::start_logging();
    avoid_claimed_cpus()?;
    // Unlike `println!`, this does not panic if the log's device is full.
    let print_url = |url| drop(writeln!(io::stdout(), "Serving the console at {url}"));
    run_async(async { run_console(relay.to_management_client()?, options, print_url).await })?;
    Ok(ExitCode::SUCCESS)
}
