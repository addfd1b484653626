//! `flatwire bench capacity`.

use std::process::ExitCode;

use flatwire_bench::capacity::{CapacityOptions, Scheme, measure_capacity};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Count admitted 40 ms flows against FIFO and WFQ under the same cover bandwidth
    Capacity {
        /// Print one JSON object
        #[arg(long)]
        json: bool,
        /// Relays of each generated grid
        #[arg(long, value_name = "N", default_value_t = 400)]
        relays: usize,
        /// Seed of the first grid
        #[arg(long, default_value_t = 101)]
        seed: u32,
        /// Number of grids
        #[arg(long, value_name = "N", default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..=100))]
        grids: u64,
        /// Mean cover of one direction of a leased link
        #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(2..=1_000))]
        cover_mbps: u64,
        /// Also measure each design choice by itself
        #[arg(long)]
        variations: bool,
    },
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    let Command::Capacity { json, relays, seed, grids, cover_mbps, variations } = command;
    let extra_schemes = Scheme::VARIATIONS.into_iter().filter(|_| variations);
    let report = measure_capacity(&CapacityOptions {
        relay_count: relays,
        seeds: seed.into()..u64::from(seed) + grids,
        mean_leased_bps: cover_mbps * 1_000_000,
        schemes: Scheme::COMPARISONS.into_iter().chain(extra_schemes).collect(),
    })?;
    if json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        print!("{report}");
    }
    Ok(ExitCode::SUCCESS)
}
