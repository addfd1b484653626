//! `flatwire doctor`. `doctor.md` describes what it measures.

mod findings;
mod limits;
mod pacing;

use std::net::SocketAddr;
use std::process::ExitCode;
use std::time::Duration;

use findings::{Severity, check_host, check_pacing, check_speed, describe_limits};

use crate::output::{print_json, print_table};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Measure whether this host can keep a relay's schedule; run it before starting the relay
    Doctor {
        /// Cells a second to emit; `flatwire schedule` gives a relay's rate
        #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
        cells_per_second: u32,
        /// Length of the measurement; rare stalls need minutes to show
        #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=600))]
        duration_s: u64,
        /// Measure the host's limits through this address and the 11 UDP ports above it, not on loopback
        #[arg(long, value_name = "ADDRESS:PORT", requires = "peer", value_parser = parse_first_address)]
        local: Option<SocketAddr>,
        /// The --local of a host on the same LAN, where `doctor` runs at the same time
        #[arg(long, value_name = "ADDRESS:PORT", requires = "local", value_parser = parse_first_address)]
        peer: Option<SocketAddr>,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
}

fn parse_first_address(text: &str) -> anyhow::Result<SocketAddr> {
    let (address, max_port): (SocketAddr, _) = (text.parse()?, u16::MAX - limits::PORT_COUNT + 1);
    anyhow::ensure!((1..=max_port).contains(&address.port()), "the port must be 1 to {max_port}");
    Ok(address)
}

pub(crate) fn run_command(
    Command::Doctor { cells_per_second, duration_s, local, peer, json }: Command,
) -> anyhow::Result<ExitCode> {
    eprintln!("Running the pacer on loopback for {duration_s} s.");
    let cores = flatwire_sys::thread::get_affinity()?;
    let (pacer, speed_percent, links) =
        pacing::measure_pacing(cells_per_second, Duration::from_secs(duration_s))?;
    let mut findings = Vec::from(check_pacing(&links));
    findings.push(check_speed(speed_percent));
    eprintln!("Measuring the slots and bytes that this host carries.");
    flatwire_sys::thread::set_affinity(&cores)?;
    let limits = limits::measure_limits(local.zip(peer).map(Into::into), &cores)?;
    findings.push(describe_limits(limits, peer.is_some()));
    findings.extend(check_host(pacer)?);
    let verdict = findings.iter().map(|finding| finding.severity).max().unwrap_or(Severity::Ok);
    if json {
        print_json(
            &serde_json::json!({ "verdict": verdict, "speed_percent": speed_percent, "limits": limits, "findings": findings }),
        )?;
    } else {
        let rows = findings.into_iter().map(|finding| {
            [
                finding.check.to_owned(),
                format!("{:?}", finding.severity).to_lowercase(),
                finding.detail,
            ]
        });
        print_table(["CHECK", "RESULT", "DETAIL"], rows)?;
        println!(
            "{}",
            match verdict {
                Severity::Ok =>
                    "This host met the assumptions of the promises throughout the measurement.",
                Severity::Warning =>
                    "This host can run a relay, but cannot promise 1 ms at all times. Use protected flows.",
                Severity::Failure => "This host cannot keep the promises at this cell rate.",
            }
        );
    }
    Ok(ExitCode::from(u8::from(verdict == Severity::Failure)))
}
