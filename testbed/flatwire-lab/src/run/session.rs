//! The phases of a replay on this host's share of a cluster.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use flatwire_management::RelayStatus;
use flatwire_model::{NS_PER_MS, NS_PER_S, NodeId};
use flatwire_replay::{Observation, ReplayProgress, get_drain_timeout_ns};
use flatwire_report::{Check, RunInfo};
use indicatif::ProgressBar;

use super::Recording;
use super::relay_timing::{
    choose_probe_targets, open_wait_logs, read_relay_cores, set_slot_counts,
};
use super::run_queue_probe::RunQueueProbe;
use crate::capture::CaptureSockets;
use crate::clock::{read_clock_ns, sleep_until};
use crate::cluster::{Cluster, ProcessUsage};
use crate::load::{LoadDriver, LoadOptions};
use crate::probe::TimerProbe;
use crate::transfers::TransferDriver;

const POLL_INTERVAL_NS: u64 = 50 * NS_PER_MS;
/// Opening the initial flows fails if nothing advances for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// The time from the last initial flow's answer to the scenario's time 0.
const START_DELAY_NS: u64 = 300 * NS_PER_MS;
/// The timer probe starts before the captures, so that it sees a stall that delays their first cells.
const PROBE_LEAD_NS: u64 = START_DELAY_NS;
/// Captures start this long before time 0.
const CAPTURE_LEAD_NS: u64 = 200 * NS_PER_MS;
/// Receivers stay attached this long after the last outcome, so that a late duplicate is seen.
const LINGER_NS: u64 = 100 * NS_PER_MS;

/// The most that time 0 moves in one poll interval, so that offers keep their traffic contracts.
const MAX_START_STEP_NS: u64 = POLL_INTERVAL_NS / 2_000;

/// The scenario's time 0 on this host's clock.
struct StartTime<'a> {
    current_ns: Cell<u64>,
    /// Returns the value that `current_ns` follows.
    get_target_ns: &'a dyn Fn() -> u64,
}

pub(crate) struct Session<'a> {
    cluster: &'a Cluster,
    load: LoadDriver,
    options: Arc<LoadOptions>,
    progress: &'a ProgressBar,
    /// Opened before time 0 is chosen, since that can take longer than `CAPTURE_LEAD_NS`.
    capture_sockets: CaptureSockets,
}

impl<'a> Session<'a> {
    /// Starts the load driver.
    pub(crate) fn start(
        cluster: &'a Cluster,
        options: LoadOptions,
        progress: &'a ProgressBar,
    ) -> anyhow::Result<Self> {
        let options = Arc::new(options);
        let capture_sockets = cluster.open_capture_sockets()?;
        let load = LoadDriver::start(cluster, &options)?;
        Ok(Self { cluster, load, options, progress, capture_sockets })
    }

    /// Waits for the answer to each initial flow, and returns the earliest suitable time 0.
    pub(crate) async fn wait_for_initial_flows(&self) -> anyhow::Result<u64> {
        let flows = &self.cluster.get_scenario().flows;
        self.progress.set_length(flows.iter().filter(|flow| flow.open_time_ns == 0).count() as u64);
        self.progress.set_message("opening flows");
        let (mut latest, mut latest_time) = (Vec::new(), Instant::now());
        while !self.load.has_failed() && !self.load.iter_progress().all(|shard| shard.is_ready()) {
            self.cluster.check_processes()?;
            let current: Vec<_> = self.load.iter_progress().collect();
            if current != latest {
                (latest, latest_time) = (current, Instant::now());
            }
            ensure!(
                latest_time.elapsed() < PROGRESS_TIMEOUT,
                "{} endpoints did not attach and {} flow requests had no answer within {PROGRESS_TIMEOUT:?}",
                self.sum_progress(|shard| shard.connecting_count),
                self.sum_progress(|shard| shard.outstanding_count),
            );
            self.progress.set_position(self.sum_progress(|shard| shard.decided_count) as u64);
            sleep_until(read_clock_ns() + POLL_INTERVAL_NS).await;
        }
        Ok(read_clock_ns() + START_DELAY_NS)
    }

    /// Replays the scenario with its time 0 at the result of `get_start_ns`, which may drift.
    pub(crate) async fn replay_from(
        mut self,
        get_start_ns: impl Fn() -> u64,
        capture_directory: &Path,
    ) -> anyhow::Result<Recording> {
        let (cluster, start_ns) = (self.cluster, get_start_ns());
        let start = StartTime { current_ns: start_ns.into(), get_target_ns: &get_start_ns };
        let duration_ns = cluster.get_scenario().manifest.duration_ns();
        self.load.start_replay(start_ns);
        let transfers = TransferDriver::start(cluster.get_scenario(), &self.options, start_ns)?;
        cluster.watch_replay_start().get_or_init(|| start_ns);
        self.wait_until(&start, |start_ns| start_ns - PROBE_LEAD_NS).await;
        let mut relay_timings = read_relay_cores(cluster);
        let probe = TimerProbe::start(&choose_probe_targets(cluster, &relay_timings))?;
        let run_queue_probe = RunQueueProbe::start(open_wait_logs(cluster, &relay_timings))?;
        self.wait_until(&start, |start_ns| start_ns - CAPTURE_LEAD_NS).await;
        let captures = cluster.start_captures_with_sockets(
            capture_directory,
            std::mem::take(&mut self.capture_sockets),
        )?;
        cluster.take_emulator_statistics();
        let (initial_usage, usage_start_ns) = (cluster.read_usage(), read_clock_ns());
        let (initial_statuses, observations) =
            tokio::join!(collect_relay_status(cluster), self.inject_faults(&start));
        let mut observations = observations?;
        self.wait_until(&start, |start_ns| start_ns + duration_ns).await;
        let processes =
            compute_process_usage(cluster, &initial_usage, read_clock_ns() - usage_start_ns);
        captures.finish()?;
        self.wait_for_outcomes(start.current_ns.get() + duration_ns).await;
        let (core_probes, elapsed_ns) = (probe.finish(), read_clock_ns() - usage_start_ns);
        run_queue_probe.finish(&mut relay_timings);
        let statuses = collect_relay_status(cluster).await;
        set_slot_counts(&mut relay_timings, [&initial_statuses, &statuses], elapsed_ns);
        let mut run_info = RunInfo {
            timer_probe: Some(core_probes.iter().map(|probe| probe.result.clone()).sum()),
            core_probes,
            relay_timings,
            processes,
            retried_open_count: self.sum_progress(|shard| shard.retried_open_count),
            ..describe_run(cluster, &statuses)
        };
        self.load.stop_recording();
        tokio::time::sleep(self.options.detach_delay).await;
        run_info.details["transfers"] = serde_json::to_value(&*transfers.finish())?;
        observations.append(&mut self.load.finish()?);
        Ok(Recording { start_ns, observations, run_info })
    }

    async fn inject_faults(&self, start: &StartTime<'_>) -> anyhow::Result<Vec<Observation>> {
        let scenario = self.cluster.get_scenario();
        let mut observations = Vec::new();
        for fault in scenario.faults.iter().filter(|fault| fault.time_ns >= self.options.skipped_ns)
        {
            self.wait_until(start, |start_ns| start_ns + fault.time_ns).await;
            let detail = fault.action.format_detail(&scenario.network);
            self.progress.println(format!("{:6.2} s  {detail}", fault.time_ns as f64 / 1e9));
            observations.push(Observation::from_fault(read_clock_ns(), detail));
            (self.options.sink)(&mut observations)?;
            for step in self.cluster.inject_fault(&fault.action)? {
                self.load.inject_fault(step);
            }
        }
        Ok(observations)
    }

    /// Moves time 0 toward its target by one step, and returns it.
    fn adjust_start_time(&self, start: &StartTime<'_>) -> u64 {
        let previous_ns = start.current_ns.get();
        let start_ns = (start.get_target_ns)()
            .clamp(previous_ns - MAX_START_STEP_NS, previous_ns + MAX_START_STEP_NS);
        if start.current_ns.replace(start_ns) != start_ns {
            self.load.start_replay(start_ns);
        }
        start_ns
    }

    /// Sleeps until the time that `get_time_ns` derives from time 0, while it updates the progress bar.
    async fn wait_until(&self, start: &StartTime<'_>, get_time_ns: impl Fn(u64) -> u64) {
        let manifest = &self.cluster.get_scenario().manifest;
        self.progress.set_length(manifest.duration_ns());
        while read_clock_ns() < get_time_ns(start.current_ns.get()) && !self.load.has_failed() {
            let start_ns = self.adjust_start_time(start);
            let offset_ns = read_clock_ns().saturating_sub(start_ns);
            let is_storm = manifest.storm_ns().contains(&offset_ns)
                || manifest.leak_blocks.get((offset_ns / NS_PER_S) as usize) == Some(&true);
            let phase = if is_storm { "storm" } else { "calm" };
            let delivered_count = self.sum_progress(|shard| shard.delivered_count);
            self.progress.set_position(offset_ns);
            self.progress.set_message(format!("{phase}, {delivered_count} messages delivered"));
            sleep_until(get_time_ns(start_ns).min(read_clock_ns() + POLL_INTERVAL_NS)).await;
        }
    }

    async fn wait_for_outcomes(&self, end_ns: u64) {
        let deadline_ns = end_ns + get_drain_timeout_ns(self.cluster.get_scenario());
        // A host cannot determine whether the senders on other hosts have all their outcomes.
        let is_drained = || {
            self.cluster.is_whole_grid()
                && !self.options.is_local_endpoint.contains(&false)
                && self.load.iter_progress().all(|shard| shard.is_drained())
        };
        while read_clock_ns() < deadline_ns && !is_drained() && !self.load.has_failed() {
            sleep_until(read_clock_ns() + POLL_INTERVAL_NS).await;
        }
        sleep_until(read_clock_ns() + LINGER_NS).await;
    }

    fn sum_progress(&self, get_count: impl Fn(ReplayProgress) -> usize) -> usize {
        self.load.iter_progress().map(get_count).sum()
    }
}

fn describe_run(cluster: &Cluster, statuses: &[RelayStatus]) -> RunInfo {
    let exit = cluster.check_processes().err();
    let check = exit.map(|error| Check {
        name: "no unexpected process exit".to_owned(),
        has_passed: false,
        detail: error.to_string(),
    });
    RunInfo {
        mode: format!("{:?}", cluster.get_options().network_mode).to_lowercase(),
        core_count: cluster.get_core_plan().all_cores.len(),
        cold_start_ns: cluster.get_cold_start_ns(),
        checks: check.into_iter().collect(),
        details: serde_json::json!({ "emulator": cluster.take_emulator_statistics(), "relays": statuses }),
        ..RunInfo::default()
    }
}

/// Returns the counters of the relays that answer.
async fn collect_relay_status(cluster: &Cluster) -> Vec<RelayStatus> {
    let requests = cluster.get_local_relays().iter().map(async |&relay| {
        cluster.connect_management(relay).ok()?.with_timeout(STATUS_TIMEOUT).get_status().await.ok()
    });
    futures_util::future::join_all(requests).await.into_iter().flatten().collect()
}

fn compute_process_usage(
    cluster: &Cluster,
    initial_usage: &BTreeMap<NodeId, ProcessUsage>,
    elapsed_ns: u64,
) -> Vec<flatwire_report::ProcessUsage> {
    let network = cluster.get_network();
    let usage =
        cluster.read_usage().into_iter().map(|(node, usage)| flatwire_report::ProcessUsage {
            name: match node {
                NodeId::Relay(relay) => network.get_relay(relay).name.clone(),
                NodeId::Planner(planner) => network.planners[planner.to_index()].name.clone(),
            },
            is_planner: matches!(node, NodeId::Planner(_)),
            cpu_cores: usage.cpu_ns.saturating_sub(initial_usage[&node].cpu_ns) as f64
                / elapsed_ns as f64,
            peak_memory_bytes: usage.peak_memory_bytes,
        });
    usage.collect()
}
