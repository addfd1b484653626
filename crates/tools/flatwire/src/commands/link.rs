//! `flatwire link measure`.

mod delays;
mod exchange;

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::ensure;
use delays::Latencies;
use flatwire_model::NS_PER_MS;

use crate::output::{print_json, print_table};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Measure the three latencies to declare in links.csv; run it at both ends, while no relay uses the link
    Measure {
        /// This end's address and UDP port
        #[arg(long, value_name = "ADDRESS:PORT")]
        local: SocketAddr,
        /// The other end's address and UDP port
        #[arg(long, value_name = "ADDRESS:PORT")]
        peer: SocketAddr,
        /// The most by which the least latencies of the two directions differ. It cannot be measured
        /// without synchronized clocks, so ask the carrier [default: no limit, which is always safe]
        #[arg(long, value_name = "MS")]
        max_asymmetry_ms: Option<f64>,
        /// Length of the measurement; rare delays need minutes to show
        #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(2..=3_600))]
        duration_s: u64,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
}

/// Rounds up, or down if `is_lower_limit`, to the 0.01 ms that are printed.
fn round_to_ms(duration_ns: u64, is_lower_limit: bool) -> f64 {
    const STEP_NS: u64 = 10_000;
    let step_count =
        if is_lower_limit { duration_ns / STEP_NS } else { duration_ns.div_ceil(STEP_NS) };
    step_count as f64 / (NS_PER_MS / STEP_NS) as f64
}

pub(crate) fn run_command(
    Command::Measure { local, peer, max_asymmetry_ms, duration_s, json }: Command,
) -> anyhow::Result<()> {
    ensure!(max_asymmetry_ms.is_none_or(|ms| ms >= 0.0), "--max-asymmetry-ms must be at least 0");
    eprintln!("Waiting for `flatwire link measure` at {peer}, then measuring for {duration_s} s.");
    let measurement = exchange::measure_link(local, peer, Duration::from_secs(duration_s))?;
    let max_asymmetry_ns = max_asymmetry_ms.map(|ms| (ms * NS_PER_MS as f64) as u64);
    let Latencies { least_ns, floor_ns, p999_ns, limit_ns } =
        Latencies::new(&measurement, max_asymmetry_ns);
    let lost_percent = 100.0 * measurement.get_loss_rate();
    let rows = [
        ("min_latency_ms", round_to_ms(least_ns, true), "no packet was faster"),
        (
            "floor_latency_ms",
            round_to_ms(floor_ns, false),
            "the fastest recent packet stayed under it",
        ),
        ("latency_ms", round_to_ms(limit_ns, false), "no packet was slower"),
    ];
    let [round_trip_ms, p999_ms] =
        [measurement.get_round_trip_ns(), p999_ns].map(|ns| round_to_ms(ns, false));
    if json {
        let mut document = serde_json::json!({
            "least_round_trip_ms": round_trip_ms,
            "p999_latency_ms": p999_ms,
            "lost_percent": lost_percent,
        });
        rows.iter().for_each(|&(column, value_ms, _)| document[column] = value_ms.into());
        return Ok(print_json(&document)?);
    }
    let rows = rows.map(|(column, value_ms, meaning)| {
        [column.to_owned(), format!("{value_ms:.2}"), meaning.to_owned()]
    });
    print_table(["COLUMN", "VALUE", "MEANING"], rows)?;
    println!(
        "The least round trip is {round_trip_ms:.2} ms. One packet in 1,000 took over {p999_ms:.2} ms, and {lost_percent:.3}% were lost."
    );
    if max_asymmetry_ms.is_none() {
        println!(
            "These values allow either direction to take the whole round trip; --max-asymmetry-ms tightens them."
        );
    }
    Ok(())
}
