//! `flatwire bench admission`: real clients open flows through real relays and three durable
//! planners, with all control traffic inside cells. `journal/results-0.11.0.md` has the figures.

mod affinity;
mod clients;
mod cpu;
mod etcd;
mod network;
mod samples;
mod storm;

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use flatwire_client::FlowInfo;
use flatwire_lab::{Cluster, ClusterOptions};
use flatwire_model::NodeId;
use flatwire_scenario::{FaultAction, PlannerTarget};
use serde::Serialize;

use clients::Clients;
pub use cpu::CpuReport;
use cpu::measure_cpu;
pub use etcd::EtcdReport;
pub use samples::{LatencySummary, OpenSummary};
use samples::{summarize_samples, to_ms};
pub use storm::StormReport;
use storm::{SETUPS_PER_SECOND, run_storm};

/// The parameters of the benchmark.
#[derive(clap::Args)]
pub struct Arguments {
    /// Flows that are opened first and stay open
    #[arg(long, value_name = "N", default_value = "100000")]
    pub flows: NonZeroUsize,
    /// Opens outstanding while those flows are opened
    #[arg(long, value_name = "N", default_value = "4096")]
    pub concurrency: NonZeroUsize,
    /// Duration of each storm
    #[arg(long, value_name = "SECONDS", default_value_t = 10, value_parser = clap::value_parser!(u16).range(2..))]
    pub storm_seconds: u16,
    /// Also measure the CPU time of storms with these setups a second
    #[arg(long, value_name = "N,...", value_delimiter = ',')]
    pub cpu_rates: Vec<NonZeroU32>,
    /// Opens that are submitted at once to overload the planner
    #[arg(long, value_name = "N", default_value = "30000")]
    pub overload_opens: NonZeroUsize,
    /// Route search threads of each planner [default: the planner's]
    #[arg(long, value_name = "N")]
    pub search_threads: Option<usize>,
    /// Keep the logs of the relays and planners, which name slow disk writes and elections
    #[arg(long, value_name = "DIRECTORY")]
    pub log_directory: Option<PathBuf>,
    /// Also measure three members of this etcd executable
    #[arg(long, value_name = "FILE")]
    pub etcd: Option<PathBuf>,
}

/// The results, in the order of measurement.
#[derive(Debug, Serialize)]
pub struct Report {
    /// The flows that stay open during the storms.
    pub live_flow_count: usize,
    /// The mean rate while the ledger grows from empty to `live_flow_count`.
    pub grants_per_second: f64,
    /// From request to usable flow, for the granted setups of `storm`.
    pub p99_ms_at_2000: Option<f64>,
    /// A setup storm without a fault.
    pub storm: StormReport,
    /// A setup storm in which the leader crashes.
    pub storm_with_leader_crash: StormReport,
    /// For each of the requested rates, and then for `storm`.
    pub cpu: Vec<CpuReport>,
    /// The largest peak resident size of a planner up to this point.
    pub planner_peak_memory_mib: u64,
    /// From starting all three crashed planners to the next grant.
    pub full_restart_ms: f64,
    /// More opens at once than the planner queues.
    pub overload: OpenSummary,
    /// `None` if etcd was not measured.
    pub etcd: Option<EtcdReport>,
}

/// Runs the benchmark with the `flatwire` binary at `executable`. Fails if the ledger loses,
/// duplicates or leaks a flow, or if the contended link is double-booked.
pub async fn run_benchmark(executable: PathBuf, arguments: &Arguments) -> anyhow::Result<Report> {
    let mut options = ClusterOptions::new(executable);
    options.has_exclusive_cores = true;
    options.allows_realtime = true;
    options.log_directory = arguments.log_directory.clone();
    let search_thread_count = arguments.search_threads;
    options.edit_planner =
        Arc::new(move |_, config| config.search_thread_count = search_thread_count);
    let cluster = Cluster::start(network::create_scenario()?, options).await?;
    let (mut report, grants) = measure_cluster(cluster, arguments).await?;
    if let Some(executable) = &arguments.etcd {
        eprintln!("measuring etcd");
        let setups = grants.iter().map(|grant| list_link_keys(grant)).collect();
        report.etcd = Some(etcd::measure_etcd(executable, setups).await?);
    }
    Ok(report)
}

async fn measure_cluster(
    cluster: Cluster,
    arguments: &Arguments,
) -> anyhow::Result<(Report, Vec<Arc<FlowInfo>>)> {
    let _affinity = affinity::AffinityGuard::new(cluster.get_core_plan())?;
    let clients = Clients::connect(&cluster).await?;
    let flow_count = arguments.flows.get();
    eprintln!("opening {flow_count} flows");
    let start = Instant::now();
    let mut grants = clients.fill_ledger(flow_count, arguments.concurrency.get()).await?;
    let grants_per_second = (grants.len() as f64 / start.elapsed().as_secs_f64()).round();

    let duration = Duration::from_secs(arguments.storm_seconds.into());
    let mut cpu = Vec::new();
    for (index, rate) in arguments.cpu_rates.iter().map(|rate| rate.get()).enumerate() {
        eprintln!("running {rate} setups a second");
        let prefix = format!("cpu{index}");
        cpu.push(
            measure_cpu(&cluster, rate, run_storm(&clients, &prefix, rate, duration)).await?.1,
        );
    }

    eprintln!("running 2,000 setups a second, then again through a leader crash");
    let storm = run_storm(&clients, "storm", SETUPS_PER_SECOND, duration);
    let (storm, storm_cpu) = measure_cpu(&cluster, SETUPS_PER_SECOND, storm).await?;
    cpu.push(storm_cpu);
    let (storm_with_leader_crash, ()) = tokio::try_join!(
        run_storm(&clients, "crash", SETUPS_PER_SECOND, duration),
        crash_leader(&cluster, duration / 3)
    )?;
    let peak_load =
        storm.contended_link_peak_load.max(storm_with_leader_crash.contended_link_peak_load);
    ensure!(peak_load <= 1.0, "the contended link was booked to {peak_load:.2} times its supply");
    let planner_peak_memory_mib = read_planner_peak_memory_mib(&cluster);

    eprintln!(
        "restarting all planners, then submitting {} opens at once",
        arguments.overload_opens
    );
    cluster.inject_fault(&FaultAction::CrashPlanner(PlannerTarget::All))?;
    let start = Instant::now();
    cluster.inject_fault(&FaultAction::RestartPlanner(PlannerTarget::All))?;
    let (client, options) = clients.select_request(0);
    grants.push(client.reserve_flow("after-restart", options).await?);
    let full_restart_ms = to_ms(start.elapsed());
    cluster.wait_until_ready().await?;

    let open_count = arguments.overload_opens.get();
    let (samples, overload_grants) =
        clients.open_flows(flow_count..flow_count + open_count).await?;
    grants.extend(overload_grants);
    clients.check_ledger(&grants).await?;
    cluster.check_processes()?;
    let report = Report {
        live_flow_count: flow_count,
        grants_per_second,
        p99_ms_at_2000: storm.setups.granted.p99_ms,
        storm,
        storm_with_leader_crash,
        cpu,
        planner_peak_memory_mib,
        full_restart_ms,
        overload: summarize_samples(&samples),
        etcd: None,
    };
    Ok((report, grants))
}

async fn crash_leader(cluster: &Cluster, delay: Duration) -> anyhow::Result<()> {
    tokio::time::sleep(delay).await;
    cluster.inject_fault(&FaultAction::CrashPlanner(PlannerTarget::Leader)).map(drop)
}

fn read_planner_peak_memory_mib(cluster: &Cluster) -> u64 {
    let planners =
        cluster.read_usage().into_iter().filter(|(node, _)| matches!(node, NodeId::Planner(_)));
    planners.map(|(_, usage)| usage.peak_memory_bytes.div_ceil(1 << 20)).max().unwrap_or(0)
}

/// Returns one key for each link direction that `grant` uses.
fn list_link_keys(grant: &FlowInfo) -> Vec<String> {
    let paths = grant.routes.iter().flat_map(|route| &route.paths);
    paths.flat_map(|relays| relays.windows(2).map(|pair| pair.join(">"))).collect()
}
