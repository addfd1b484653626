//! What the lab or the simulator knows about a run beyond its output files.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The lateness of periodic wake-ups on every core of a run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeResult {
    pub tick_count: u64,
    /// Ticks that were served more than 1 ms late.
    pub late_tick_count: u64,
    pub max_lateness_ns: u64,
    /// From the due time to the wake-up of each late tick, in capture time.
    pub stalls: Vec<Range<u64>>,
}

impl std::iter::Sum for ProbeResult {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut total = Self::default();
        for part in parts {
            total.tick_count += part.tick_count;
            total.late_tick_count += part.late_tick_count;
            total.max_lateness_ns = total.max_lateness_ns.max(part.max_lateness_ns);
            total.stalls.extend(part.stalls);
        }
        total
    }
}

/// The resources that one relay or planner used.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProcessUsage {
    pub name: String,
    pub is_planner: bool,
    /// The mean over the replay.
    pub cpu_cores: f64,
    pub peak_memory_bytes: u64,
}

/// A check on internal state. A failed check fails the run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Check {
    pub name: String,
    pub has_passed: bool,
    pub detail: String,
}

/// The conditions of a run. Histories, captures, windows and stalls share one clock.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunInfo {
    /// How links were provided, such as `loopback`, `netns` or `simulated`.
    pub mode: String,
    /// Whether the pacers waited precisely for each release instant. If not, the report claims
    /// nothing about leaks.
    pub is_spinning: bool,
    pub core_count: usize,
    /// The largest error of a time difference between two endpoints; zero on one host.
    pub clock_error_ns: u64,
    pub timer_probe: Option<ProbeResult>,
    pub cold_start_ns: Option<u64>,
    pub processes: Vec<ProcessUsage>,
    pub checks: Vec<Check>,
    /// Further figures, copied to `report.json`.
    pub details: serde_json::Value,
}
