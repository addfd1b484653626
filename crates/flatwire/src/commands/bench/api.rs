//! `flatwire bench api`.

use std::process::ExitCode;

use anyhow::Context;
use flatwire_api_bench::{Arguments, Report, run_benchmark};

use crate::output::{format_ms, print_json, print_table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Measure the client API on a real cluster: latency, simultaneous alarms and relay memory
    Api {
        #[command(flatten)]
        arguments: Arguments,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
}

pub fn run_command(Command::Api { arguments, json }: Command) -> anyhow::Result<ExitCode> {
    let report = run_benchmark(std::env::current_exe()?, arguments)?
        .context("the benchmark was interrupted")?;
    if json { print_json(&report) } else { print_report(&report) }?;
    Ok(ExitCode::SUCCESS)
}

fn print_report(report: &Report) -> std::io::Result<()> {
    let bursts = report
        .bursts
        .iter()
        .map(|burst| ("alarm burst", burst.latency, burst.missed_count.to_string()));
    let trips = [
        ("trips to the same receiver", &report.trips_to_alarm_receiver),
        ("trips to another receiver", &report.trips_to_other_receiver),
    ]
    .map(|(name, trips)| (name, trips.latency, trips.missed_count.to_string()));
    let rows = [("within one relay", report.local_latency, "-".to_owned())]
        .into_iter()
        .chain(bursts)
        .chain(trips)
        .map(|(name, latency, missed)| {
            let [p50, p99, max] = [latency.p50_ns, latency.p99_ns, latency.max_ns].map(format_ms);
            [name.to_owned(), p50, p99, max, missed]
        });
    print_table(["MESSAGES", "P50 MS", "P99 MS", "MAX MS", "MISSED 40 MS"], rows)?;
    let rows = [
        ("3,000 flows", &[report.memory_mib_at_3000_flows][..]),
        ("after the bursts", &[report.memory_mib_after_bursts]),
        ("short-lived flows", &report.memory_mib_by_round),
    ]
    .map(|(name, values)| {
        [name.to_owned(), values.iter().map(|mib| format!("{mib:.1} ")).collect()]
    });
    print_table(["\nRELAY MEMORY", "PEAK MIB"], rows)
}
