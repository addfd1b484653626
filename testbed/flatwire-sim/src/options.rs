//! The parameters of a simulation.

use flatwire_model::NS_PER_US;
use flatwire_model::timing::CLOCK_DRIFT_PPM;
use rand::RngExt;

use crate::{PlantedBug, Random};

/// How well the simulated hosts keep time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum HostTiming {
    /// Clock drift up to 20 ppm, sends up to 20 µs late, 60 µs between a client and its relay
    #[default]
    Typical,
    /// Clock drift of ±100 ppm, sends up to 1 ms after the slot time, any declared latency, 300 µs to a client
    Limit,
}

impl HostTiming {
    pub(crate) fn draw_drift_ppm(self, random: &mut Random) -> f64 {
        match self {
            Self::Typical => random.random_range(-20.0..20.0),
            Self::Limit => CLOCK_DRIFT_PPM as f64 * if random.random() { 1.0 } else { -1.0 },
        }
    }

    /// Returns the one-way delay between a relay and its clients or its planner.
    pub(crate) fn get_local_latency_ns(self) -> u64 {
        NS_PER_US * if self == Self::Typical { 60 } else { 300 }
    }
}

fn parse_core_count(text: &str) -> Result<f64, String> {
    let core_count = text.parse().ok().filter(|core_count| (0.1..=1_000.0).contains(core_count));
    core_count.ok_or_else(|| "expected a number from 0.1 to 1000".to_owned())
}

/// How a relay's event loop gets its input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RelayInputMode {
    /// At once, as in a relay without real-time priority
    #[default]
    Immediate,
    /// In its ticks, from clients without a proxy
    Tick,
    /// In its ticks, in the frames of paced attachments
    Proxy,
}

/// What determines a run, besides the scenario.
#[derive(Clone, Copy, Debug, Default, clap::Args, serde::Serialize)]
pub struct SimulationOptions {
    /// Seed of every random choice; equal seeds give equal histories
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// How well the hosts keep time
    #[arg(long, value_enum, default_value_t)]
    pub host_timing: HostTiming,
    /// How the relays read their clients, planners and pacers
    #[arg(long, value_enum, default_value_t)]
    pub relay_input: RelayInputMode,
    /// Virtual time that the leader needs for one route search
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 0)]
    pub search_time_us: u16,
    /// Pause each planner for its measured CPU time on this many cores; such a run cannot be replayed
    #[arg(long, value_name = "CORES", value_parser = parse_core_count)]
    pub planner_cores: Option<f64>,
    /// Virtual time that a planner needs to make a vote or log entries durable
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 0)]
    pub disk_write_us: u16,
    /// Stall the planners' relays and this many of the busiest once in every 100 ms, like hosts over their CPU quota
    #[arg(long, value_name = "N")]
    pub throttled_relays: Option<u16>,
    /// Mean of the exponentially distributed length of those stalls [default: 15]
    #[arg(long, value_name = "MILLISECONDS", requires = "throttled_relays")]
    pub throttle_ms: Option<u8>,
    /// Drop every spare copy at its ingress, to measure the booked routes alone
    #[arg(long)]
    pub no_spare_copies: bool,
    /// A defect to inject, which a check must then detect
    #[arg(long, value_enum)]
    pub planted_bug: Option<PlantedBug>,
}
