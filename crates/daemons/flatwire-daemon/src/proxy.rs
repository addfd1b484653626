//! `flatwire proxy`.

use std::path::PathBuf;
use std::process::ExitCode;

use flatwire_attachment::{DEFAULT_FRAME_BYTES, FRAME_BYTES_RANGE, PLANNER_FRAME_BYTES};
use flatwire_client::TlsAddress;
use flatwire_config::DEFAULT_API_SOCKET;
use flatwire_relay::{ProxyOptions, run_proxy};
use tokio::signal::unix::{SignalKind, signal};

/// The subcommand of the proxy.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Connect this host's clients and planner to a relay at a fixed rate, which hides their load from it
    Proxy(ProxyArguments),
}

/// The options of `flatwire proxy`.
#[derive(clap::Args)]
pub struct ProxyArguments {
    /// The relay's TLS listener, as tls://HOST:PORT
    #[arg(long, value_name = "ADDRESS", env = "FLATWIRE_RELAY")]
    relay: String,
    /// The relay's certificate
    #[arg(long, value_name = "FILE", env = "FLATWIRE_RELAY_CERTIFICATE")]
    relay_certificate: PathBuf,
    /// The proxy's certificate; every client gets its permissions
    #[arg(long, value_name = "FILE", env = "FLATWIRE_CERTIFICATE")]
    certificate: PathBuf,
    /// The proxy's private key
    #[arg(long, value_name = "FILE", env = "FLATWIRE_PRIVATE_KEY")]
    private_key: PathBuf,
    /// The Unix socket that clients use in place of the relay's
    #[arg(long, value_name = "FILE", env = "FLATWIRE_PROXY_SOCKET", default_value = DEFAULT_API_SOCKET)]
    socket: PathBuf,
    /// The relay_socket of a planner on this host; the certificate needs the operator role
    #[arg(long, value_name = "FILE", env = "FLATWIRE_PROXY_PLANNER_SOCKET")]
    planner_socket: Option<PathBuf>,
    /// An account that may use the socket, besides root and the proxy's own; may be repeated
    #[arg(long = "user", value_name = "NAME", env = "FLATWIRE_PROXY_USER", value_delimiter = ',')]
    users: Vec<String>,
    /// The size of the frames, of which 1 to 8 go each way in every tick, as the standing circuits need; all clients share them [default: 2800, or 8900 with --planner-socket]
    #[arg(long, value_name = "N", env = "FLATWIRE_PROXY_FRAME_BYTES")]
    #[arg(value_parser = clap::value_parser!(u16).range(i64::from(*FRAME_BYTES_RANGE.start())..=i64::from(*FRAME_BYTES_RANGE.end())))]
    frame_bytes: Option<u16>,
}

/// Runs the proxy until SIGTERM or SIGINT.
pub fn run_command(Command::Proxy(arguments): Command) -> anyhow::Result<ExitCode> {
    let ProxyArguments { socket, planner_socket, users, frame_bytes, .. } = arguments;
    let default_bytes =
        if planner_socket.is_some() { PLANNER_FRAME_BYTES } else { DEFAULT_FRAME_BYTES };
    let frame_bytes = frame_bytes.unwrap_or(default_bytes);
    let relay = TlsAddress {
        address: arguments.relay.trim_start_matches("tls://").to_owned(),
        relay_certificate_file: arguments.relay_certificate,
        certificate_file: arguments.certificate,
        private_key_file: arguments.private_key,
    };
    let options = ProxyOptions { relay, frame_bytes, socket, planner_socket, users };
    let _log_guard = flatwire_relay::start_logging();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::spawn(flatwire_gateway::maintain_priority());
        tokio::select! {
            result = run_proxy(&options) => result?,
            result = tokio::signal::ctrl_c() => result?,
            _ = terminate.recv() => {}
        }
        Ok(ExitCode::SUCCESS)
    })
}
