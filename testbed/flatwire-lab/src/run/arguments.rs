//! The command-line options that `lab run`, `lab up` and `demo` share.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use flatwire_admission::{Plan, PlanOptions, ScheduleOrigin};
use flatwire_host_trace::HostTraces;
use flatwire_model::{ClusterVersion, DirectedLinkId};
use flatwire_scenario::{PlanArguments, Scenario, plan_schedules, read_schedule_file};

use crate::clock::read_clock_ns;
use crate::options::{ClusterOptions, NetworkMode};
use crate::wiring::declare_min_latency;

/// How to run a scenario on this host.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct ClusterArguments {
    /// How the relays are connected
    #[arg(long, value_enum, default_value_t)]
    pub network: NetworkMode,
    /// Capture the N link directions that carry the most flows, first those that share no relay
    #[arg(long, value_name = "N")]
    pub capture: Option<usize>,
    /// A schedule.csv whose rows replace the chosen schedules of their directions
    #[arg(long, value_name = "FILE")]
    pub schedule: Option<PathBuf>,
    /// Replay the stalls and delays that `lab floor record` wrote to DIR
    #[arg(long, value_name = "DIR")]
    pub host_traces: Option<PathBuf>,
    /// Connect the load and the planners through a proxy for each relay. On one host that hides
    /// nothing and takes up to 0.5 cores for each relay, but it includes the attachment's waits in the latencies
    #[arg(long)]
    pub proxies: bool,
    /// Start the network at this cluster version, as an earlier release would
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=i64::from(ClusterVersion::LATEST.0)))]
    pub cluster_version: Option<u32>,
    /// The options that affect schedules.
    #[command(flatten)]
    pub plan: PlanArguments,
    /// The priorities of the processes.
    #[command(flatten)]
    pub scheduling: SchedulingArguments,
}

/// How the lab runs processes on this host's cores.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct SchedulingArguments {
    /// Pin no thread and use no real-time priority, because other labs use the same cores
    #[arg(long)]
    pub share_cores: bool,
    /// Run the relays and planners from this flatwire binary, such as that of another release
    #[arg(long, value_name = "FILE", value_parser = parse_existing_path)]
    pub node_executable: Option<PathBuf>,
    /// The padding.work_us of each relay [default: the relay's own choice]
    #[arg(long, value_name = "US")]
    pub padding_work_us: Option<u32>,
}

fn parse_existing_path(text: &str) -> std::io::Result<PathBuf> {
    std::fs::canonicalize(text)
}

impl SchedulingArguments {
    /// Returns the options of a loopback cluster that runs the current executable.
    pub fn create_options(&self) -> std::io::Result<ClusterOptions> {
        let work_us = self.padding_work_us;
        Ok(ClusterOptions {
            edit_relay: Arc::new(move |_, config| {
                config.padding.work_us = work_us.or(config.padding.work_us)
            }),
            has_exclusive_cores: !self.share_cores,
            allows_realtime: !self.share_cores,
            node_executable: self.node_executable.clone(),
            ..ClusterOptions::new(std::env::current_exe()?)
        })
    }
}

impl ClusterArguments {
    /// Chooses the schedules of `scenario`, and returns options that run the current executable.
    /// `default_capture_count` applies without `--capture`.
    pub fn plan_cluster(
        &self,
        scenario: &mut Scenario,
        default_capture_count: usize,
    ) -> anyhow::Result<ClusterOptions> {
        if let Some(version) = self.cluster_version {
            scenario.network.cluster_version = ClusterVersion(version);
        }
        let traces = self.host_traces.as_deref().map(HostTraces::read).transpose()?;
        if traces.is_none() {
            scenario.network.links.iter_mut().for_each(|link| declare_min_latency(link, 0));
        }
        let plan = plan_with_overrides(scenario, self.plan.to_options(), self.schedule.as_deref())?;
        let network = &scenario.network;
        let homes =
            network.endpoints.iter().flat_map(|endpoint| endpoint.home_relays.iter().copied());
        let served_relays =
            BTreeSet::from_iter(homes.chain(network.planners.iter().map(|planner| planner.relay)));
        Ok(ClusterOptions {
            proxied_relays: served_relays.into_iter().filter(|_| self.proxies).collect(),
            network_mode: self.network,
            emulates_all_links: traces.is_some(),
            host_traces: traces.map(|traces| {
                Arc::new(traces.assign_to_network(&scenario.network, read_clock_ns()))
            }),
            captured_directions: find_busiest_directions(
                &plan,
                self.capture.unwrap_or(default_capture_count),
            ),
            ..self.scheduling.create_options()?
        })
    }
}

/// Chooses the schedules of `scenario`, except those that `schedule_file` lists.
pub fn plan_with_overrides(
    scenario: &mut Scenario,
    mut options: PlanOptions,
    schedule_file: Option<&Path>,
) -> anyhow::Result<Plan> {
    let overrides = schedule_file.map(|path| read_schedule_file(path, &scenario.network));
    options.schedule_origins = vec![ScheduleOrigin::New; scenario.network.iter_directions().len()];
    for (direction, schedule) in overrides.transpose()?.unwrap_or_default() {
        scenario.network.set_schedule(direction, schedule);
        options.schedule_origins[direction.to_index()] = ScheduleOrigin::Fixed;
    }
    Ok(plan_schedules(scenario, &options)?)
}

/// Returns the `count` directions that carry the most routes of `plan`.
pub fn find_busiest_directions(plan: &Plan, count: usize) -> Vec<DirectedLinkId> {
    let mut directions: Vec<_> = plan.network.iter_directions().collect();
    let mut route_counts = vec![0_usize; directions.len()];
    let routes = plan.outcomes.iter().flatten().flat_map(|placement| placement.iter_routes());
    for hop in routes.flat_map(|route| route.iter_hops()) {
        route_counts[hop.direction.to_index()] += 1;
    }
    directions.sort_by_key(|direction| Reverse(route_counts[direction.to_index()]));
    // The cells of a captured direction are sent and received one by one, and at full rate two such
    // directions overload a pacer's core. So directions that share no relay come first.
    let mut used_relays = BTreeSet::new();
    let (mut directions, overlapping): (Vec<_>, Vec<_>) =
        directions.into_iter().partition(|&direction| {
            let relays = [plan.network.get_sender(direction), plan.network.get_receiver(direction)];
            let is_disjoint = relays.iter().all(|relay| !used_relays.contains(relay));
            if is_disjoint {
                used_relays.extend(relays);
            }
            is_disjoint
        });
    directions.extend(overlapping);
    directions.truncate(count);
    directions
}
