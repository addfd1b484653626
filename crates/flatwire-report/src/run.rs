//! What the lab or the simulator knows about a run beyond its output files.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::captures::is_sender;

/// The lateness of periodic wake-ups on one or several cores.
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

/// The timer probe of one core.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoreProbe {
    /// Zero in a run on one host.
    pub host_index: usize,
    pub core: usize,
    pub result: ProbeResult,
}

/// Where one relay's pacer ran, and how it kept its schedules during the replay.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayTiming {
    pub name: String,
    /// Zero in a run on one host.
    pub host_index: usize,
    /// The cores on which the pacer could run.
    pub cores: Vec<usize>,
    /// Whether another relay could run on one of `cores`.
    pub shares_cores: bool,
    /// Of all links, as the relay counted them. Zero if it did not answer at the end.
    pub slot_count: u64,
    /// Slots that were over 1 ms late or skipped.
    pub late_slot_count: u64,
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
    pub core_count: usize,
    /// The largest error of a time difference between two endpoints; zero on one host.
    pub clock_error_ns: u64,
    /// The sum of `core_probes`.
    pub timer_probe: Option<ProbeResult>,
    pub core_probes: Vec<CoreProbe>,
    pub relay_timings: Vec<RelayTiming>,
    pub cold_start_ns: Option<u64>,
    pub processes: Vec<ProcessUsage>,
    pub checks: Vec<Check>,
    /// Further figures, copied to `report.json`.
    pub details: serde_json::Value,
}

impl RunInfo {
    /// Iterates over the probes of the cores on which the pacer of `relay` could run.
    pub(crate) fn iter_probes(&self, relay: &RelayTiming) -> impl Iterator<Item = &ProbeResult> {
        let is_selected = |probe: &&CoreProbe| {
            probe.host_index == relay.host_index && relay.cores.contains(&probe.core)
        };
        self.core_probes.iter().filter(is_selected).map(|probe| &probe.result)
    }

    /// Finds the relay that sends the direction with the capture name `A__B`.
    pub(crate) fn find_sender(&self, capture_name: &str) -> Option<&RelayTiming> {
        self.relay_timings.iter().find(|relay| is_sender(&relay.name, capture_name))
    }
}
