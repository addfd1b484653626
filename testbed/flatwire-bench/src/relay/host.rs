//! The host's CPUs: their assignment, their usage and their stalls.

use std::time::Duration;

use anyhow::{Context, ensure};
use flatwire_model::timing::SEND_JITTER_NS;
use flatwire_pacer::WholeCorePolicy;
use flatwire_sys::clock::read_unslewed_time_ns;
use flatwire_sys::interrupts::sort_quietest_last;
use flatwire_sys::thread::{get_affinity, set_affinity};
use serde::Serialize;

use crate::relay::LINK_COUNT;

#[derive(Clone, Debug)]
pub(crate) struct CpuPlan {
    /// Runs only the system under test.
    pub measured: usize,
    /// One per neighbor, or none if the host has too few.
    pub neighbors: Vec<usize>,
    pub probe: Option<usize>,
    /// That of a relay on this host.
    pub whole_core: WholeCorePolicy,
}

impl CpuPlan {
    /// Assigns the CPUs, and confines the calling thread and its children to the remaining ones.
    pub(crate) fn new() -> anyhow::Result<Self> {
        let mut cpus = get_affinity()?;
        ensure!(cpus.len() >= 2, "the benchmark needs 2 CPUs, but may use only {}", cpus.len());
        let whole_core = WholeCorePolicy::new(std::thread::available_parallelism()?.get());
        // A relay chooses its pacer's CPU in the same way.
        sort_quietest_last(&mut cpus);
        let measured = cpus.remove(cpus.len() - 1);
        let probe = (cpus.len() >= 3).then(|| cpus.remove(cpus.len() - 1));
        let neighbor_count = if cpus.len() >= LINK_COUNT + 2 { LINK_COUNT } else { 0 };
        let neighbors = cpus.split_off(cpus.len() - neighbor_count);
        set_affinity(&cpus)?;
        Ok(Self { measured, neighbors, probe, whole_core })
    }
}

/// The ticks of one CPU: user, system, softirq, and idle or stolen.
pub(crate) type CpuTicks = [u64; 4];

pub(crate) fn read_cpu_ticks(cpu: usize) -> anyhow::Result<CpuTicks> {
    let text = std::fs::read_to_string("/proc/stat")?;
    let line = text.lines().find_map(|line| line.strip_prefix(&format!("cpu{cpu} ")));
    let fields = line.unwrap_or_default().split_whitespace().map(str::parse);
    let fields = fields.collect::<Result<Vec<u64>, _>>()?;
    let [user, nice, system, idle, iowait, irq, softirq, steal] =
        *fields.first_chunk().with_context(|| format!("/proc/stat has no line for cpu {cpu}"))?;
    Ok([user + nice, system + irq, softirq, idle + iowait + steal])
}

/// What a thread that only reads the clock experiences: the floor for a single pacer thread.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct ProbeResult {
    /// Millionths of the time at which a timer would have fired more than 1 ms late.
    pub late_per_million: f64,
    pub max_lateness_us: u64,
}

impl ProbeResult {
    /// Combines the `results` of equally long intervals, or returns `None` if there are none.
    pub(crate) fn merge_results(results: impl Iterator<Item = Self> + Clone) -> Option<Self> {
        let max_lateness_us = results.clone().map(|result| result.max_lateness_us).max()?;
        let late_sum = results.clone().map(|result| result.late_per_million).sum::<f64>();
        Some(Self { late_per_million: late_sum / results.count() as f64, max_lateness_us })
    }
}

/// Moves the calling thread to `cpu` and spins for `duration`.
pub(crate) fn run_probe(cpu: usize, duration: Duration) -> anyhow::Result<ProbeResult> {
    set_affinity(&[cpu])?;
    let start_ns = read_unslewed_time_ns();
    let (mut now_ns, mut late_ns, mut max_gap_ns) = (start_ns, 0, 0);
    while now_ns - start_ns < duration.as_nanos() as u64 {
        let gap_ns = read_unslewed_time_ns() - now_ns;
        now_ns += gap_ns;
        late_ns += gap_ns.saturating_sub(SEND_JITTER_NS);
        max_gap_ns = max_gap_ns.max(gap_ns);
    }
    let late_per_million = late_ns as f64 * 1e6 / (now_ns - start_ns) as f64;
    Ok(ProbeResult { late_per_million, max_lateness_us: max_gap_ns / 1_000 })
}
