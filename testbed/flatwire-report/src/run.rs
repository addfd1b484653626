//! The conditions of a run that its output files do not record.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::captures::is_sender;

/// The name of the [`Check`] that holds the verdict of the leak test at the far ends of links.
pub const FAR_END_LEAK_CHECK: &str = "no leak at the far ends";

/// The lateness of periodic wake-ups on one or several cores.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeResult {
    /// The wake-ups that were measured.
    pub tick_count: u64,
    /// Ticks that were served more than 1 ms late.
    pub late_tick_count: u64,
    /// Ticks that would be that late after a relay's usual delay from a slot time to its send call.
    #[serde(default)]
    pub late_release_count: u64,
    /// The largest lateness of a tick.
    pub max_lateness_ns: u64,
    /// When the core was unavailable, in capture time.
    pub stalls: Vec<Range<u64>>,
    /// When a probe of normal priority could not preempt the relay on its core. The relay was then
    /// computing, or the kernel was stalled within one of its system calls. No file has these.
    #[serde(skip)]
    pub waits: Vec<Range<u64>>,
}

impl std::iter::Sum for ProbeResult {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut total = Self::default();
        for part in parts {
            total.tick_count += part.tick_count;
            total.late_tick_count += part.late_tick_count;
            total.late_release_count += part.late_release_count;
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
    /// The kernel's number of the core.
    pub core: usize,
    /// The lateness on that core.
    pub result: ProbeResult,
}

/// Time for which a thread was runnable while the kernel ran other threads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunQueueWait {
    /// An interval that contains the wait, in capture time.
    pub interval_ns: Range<u64>,
    /// The length of the wait, as the kernel counted it.
    pub duration_ns: u64,
    /// The CPU time of the relay's other threads in `interval_ns`, which may have caused the wait.
    #[serde(default)]
    pub own_cpu_ns: u64,
}

/// Where one relay's pacer ran, and how it kept its schedules during the replay.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayTiming {
    /// The name of the relay.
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
    /// Ordered by their end. Recorded only for a captured relay whose pacer lacks real-time priority.
    /// `report.json` keeps the longest.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub run_queue_waits: Vec<RunQueueWait>,
}

/// The resources that one relay or planner used.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProcessUsage {
    /// The name of the node.
    pub name: String,
    /// False for a relay.
    pub is_planner: bool,
    /// The mean over the replay.
    pub cpu_cores: f64,
    /// The peak resident size.
    pub peak_memory_bytes: u64,
}

/// A check on internal state. A failed check fails the run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Check {
    /// What was checked.
    pub name: String,
    /// Whether the state was as expected.
    pub has_passed: bool,
    /// What was found.
    pub detail: String,
}

/// The conditions of a run. Histories, captures, windows and stalls share one clock.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunInfo {
    /// How links were provided, such as `loopback`, `netns` or `simulated`.
    pub mode: String,
    /// The cores that the run could use.
    pub core_count: usize,
    /// The largest error of a time difference between two endpoints; zero on one host.
    pub clock_error_ns: u64,
    /// The sum of `core_probes`.
    pub timer_probe: Option<ProbeResult>,
    /// The timer probe of each core that had one.
    pub core_probes: Vec<CoreProbe>,
    /// How each relay kept its schedules.
    pub relay_timings: Vec<RelayTiming>,
    /// The time from the launch until flows could be admitted, if it was measured.
    pub cold_start_ns: Option<u64>,
    /// Failed opens of initial flows that the replay repeated, which only tests ask for.
    #[serde(default)]
    pub retried_open_count: usize,
    /// The resources of each relay and planner.
    pub processes: Vec<ProcessUsage>,
    /// Describes each host of which no journal was found.
    #[serde(default)]
    pub lost_hosts: Vec<String>,
    /// The checks on internal state.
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
