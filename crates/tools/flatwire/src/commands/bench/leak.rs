//! `flatwire bench leak`.

mod experiment;
mod schedules;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use experiment::{Experiment, create_experiment};
use flatwire_audit::capture::CaptureReport;
use flatwire_audit::history::{ClassReport, HistoryReport};
use flatwire_bench::feeders::{FeederCounts, start_feeders};
use flatwire_lab::{Cluster, ClusterArguments, replay_scenario, run_until_interrupted};
use flatwire_report::RunInfo;
use flatwire_report::captures::{
    CaptureAudit, LeakTestOptions, audit_capture_files, list_captures, read_schedules, read_windows,
};
use flatwire_report::history::audit_history_files;
use flatwire_scenario::output::{WindowRow, write_windows};

/// Longest run. Its load is generated in memory, at about 1 MiB a second.
const MAX_DURATION_S: u64 = 4 * 3_600;
const MIN_FILL_FRACTION: f64 = 0.9;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Switch calm and storm at random on a real cluster, and test whether captures reveal which
    Leak(Arguments),
}

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Number of blocks, half of them storms
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u64).range(2..=MAX_DURATION_S))]
    blocks: u64,
    /// Length of a block
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=MAX_DURATION_S))]
    block_s: u64,
    /// Seed of the grid, the load and the order of the blocks [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// The relays whose links are captured
    #[arg(long, value_delimiter = ',', default_value = "ingress,control-center,transit")]
    watch: Vec<experiment::Role>,
    /// Flow requests a second in a storm block
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u32).range(10..=5_000))]
    setups_per_second: u32,
    /// Add bulk transfers to the storms, which offer N bytes a second to each home. 2500000 saturates their links
    #[arg(long, value_name = "N")]
    transfer_bytes_per_second: Option<u32>,
    /// Give each watched relay further links with N cells of 512 bytes a second each way, which a storm fills
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    cells_per_second: Option<u64>,
    /// Period of a watched relay's links with --cells-per-second
    #[arg(long, default_value_t = 1_000, requires = "cells_per_second", value_parser = clap::value_parser!(u32).range(125..=2_000))]
    period_us: u32,
    /// Confine all threads of each relay to the core of its pacer
    #[arg(long)]
    one_core: bool,
    /// Connect the clients and the planner of a watched relay to its own sockets, not through a proxy
    #[arg(long, conflicts_with = "proxies")]
    local_clients: bool,
    /// Bytes stored of each captured frame
    #[arg(long, default_value_t = 128, value_parser = clap::value_parser!(u16).range(64..))]
    snapshot_bytes: u16,
    /// Keeps captures/, schedule.csv, windows.csv and the history [default: a temporary directory]
    #[arg(long, value_name = "DIR")]
    output_directory: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

/// Runs the experiment and writes its captures and tables to `output_directory`.
async fn record_experiment(
    experiment: Experiment,
    output_directory: &Path,
) -> anyhow::Result<(RunInfo, HistoryReport, Vec<FeederCounts>)> {
    let Experiment { scenario, blocks, options, feeders } = experiment;
    let scenario = Arc::new(scenario);
    let cluster = Cluster::start(scenario.clone(), options).await?;
    let storms = blocks.iter().filter(|block| block.is_storm);
    let storms_ns = Vec::from_iter(storms.map(|block| block.start_ns..block.end_ns));
    let mut feeders = start_feeders(&cluster, &feeders, &storms_ns)?;
    let mut recording =
        replay_scenario(&cluster, output_directory, &indicatif::ProgressBar::new(1)).await?;
    cluster.check_processes()?;
    let feeder_counts = feeders.stop_threads();
    drop(cluster);
    recording.write_tables(&scenario, output_directory)?;
    let convert_to_capture_s = |time_ns: u64| (recording.start_ns + time_ns) as f64 / 1e9;
    let windows = blocks.iter().map(|block| WindowRow {
        start_s: convert_to_capture_s(block.start_ns),
        end_s: convert_to_capture_s(block.end_ns),
        is_storm: block.is_storm,
    });
    write_windows(output_directory, &Vec::from_iter(windows))?;
    Ok((recording.run_info, audit_history_files(&scenario, output_directory, 0)?, feeder_counts))
}

pub(crate) fn run_command(Command::Leak(arguments): Command) -> anyhow::Result<ExitCode> {
    let duration_s = arguments.blocks * arguments.block_s;
    anyhow::ensure!(
        duration_s <= MAX_DURATION_S,
        "blocks * block_s is {duration_s}; the limit is {MAX_DURATION_S}"
    );
    // The traces are assigned to the planned grid, which lacks the feeders and the idle relay.
    let adds_relays =
        arguments.cells_per_second.is_some() || arguments.watch.contains(&experiment::Role::Idle);
    anyhow::ensure!(
        !adds_relays || arguments.cluster.host_traces.is_none(),
        "--host-traces cannot be used with --cells-per-second or --watch idle"
    );
    let temporary_directory = tempfile::tempdir()?;
    let output_directory =
        arguments.output_directory.as_deref().unwrap_or(temporary_directory.path());
    std::fs::create_dir_all(output_directory)?;
    let seed = arguments.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let mut experiment = create_experiment(&arguments, seed)?;
    experiment.options.log_directory = Some(output_directory.join("logs"));
    let Some((run_info, history, feeder_counts)) =
        run_until_interrupted(record_experiment(experiment, output_directory))?
    else {
        anyhow::bail!("interrupted");
    };
    ensure_storm_was_carried(&history)?;
    anyhow::ensure!(
        arguments.transfer_bytes_per_second.is_none()
            || run_info.details["transfers"]["delivered_bytes"] != 0,
        "no packet of the transfers was delivered"
    );
    let fill_fractions = compute_fill_fractions(&feeder_counts)?;
    let audit = audit_capture_files(
        &list_captures(&output_directory.join("captures"))?,
        &read_schedules(&output_directory.join("schedule.csv"))?,
        &read_windows(&output_directory.join("windows.csv"))?,
        LeakTestOptions { measures_sensitivity: true, line_rate_bps: None },
    )?;
    let mut conditions = describe_conditions(seed, run_info, &history, &audit);
    conditions["fill_fractions"] = fill_fractions.into();
    if arguments.json {
        let mut object = serde_json::to_value(&audit.leak_test)?;
        object["conditions"] = conditions;
        println!("{object}");
    } else {
        print!("{conditions:#}\n{}", audit.leak_test);
    }
    Ok(ExitCode::from(u8::from(audit.leak_test.has_leak())))
}

/// Fails if the relays saw too little of the storm for "no leak found" to mean anything.
fn ensure_storm_was_carried(history: &HistoryReport) -> anyhow::Result<()> {
    for (name, class) in &history.classes {
        let delivered_count = class.latency.sample_count;
        let ClassReport { offered_count, admitted_flow_count, flow_count, .. } = *class;
        anyhow::ensure!(
            2 * delivered_count >= offered_count && 2 * admitted_flow_count >= flow_count,
            "this host did not carry the storm: {delivered_count} of {offered_count} {name} messages delivered, {admitted_flow_count} of {flow_count} flows admitted"
        );
    }
    Ok(())
}

/// Returns the part of its feeders' records that each watched relay forwarded. Fails if one is too small.
fn compute_fill_fractions(feeder_counts: &[FeederCounts]) -> anyhow::Result<Vec<f64>> {
    let fractions = feeder_counts.iter().map(|&FeederCounts { expected_count, delivered_count }| {
        let fraction = delivered_count as f64 / expected_count as f64;
        anyhow::ensure!(
            fraction >= MIN_FILL_FRACTION,
            "this host did not fill the cells: {delivered_count} of {expected_count} transit records delivered"
        );
        Ok(fraction)
    });
    fractions.collect()
}

/// Returns the figures that show how much storm the relays carried and how the host kept time.
fn describe_conditions(
    seed: u64,
    run_info: RunInfo,
    history: &HistoryReport,
    audit: &CaptureAudit,
) -> serde_json::Value {
    let sum_classes =
        |get_count: fn(&ClassReport) -> u64| history.classes.values().map(get_count).sum::<u64>();
    let sum_captures =
        |get_count: fn(&CaptureReport) -> u64| audit.captures.values().map(get_count).sum::<u64>();
    let probe = run_info.timer_probe.unwrap_or_default();
    serde_json::json!({
        "seed": seed,
        "transfers": run_info.details["transfers"],
        "offered_count": sum_classes(|class| class.offered_count),
        "delivered_count": sum_classes(|class| class.latency.sample_count),
        "grant_count": history.setup_latency.sample_count,
        "refusal_count": history.refusal_latency.sample_count,
        "restoration_count": sum_classes(|class| class.restoration_time.sample_count),
        "cell_count": sum_captures(|capture| capture.total.cell_count),
        "calm_late_cell_count": sum_captures(|capture| capture.calm.off_schedule_count),
        "storm_late_cell_count": sum_captures(|capture| capture.storm.off_schedule_count),
        "max_schedule_error_ns": audit.captures.values().map(|capture| capture.total.schedule_error.max_ns).max(),
        "probe_max_lateness_ns": probe.max_lateness_ns,
        "probe_tick_count": probe.tick_count,
        "probe_late_tick_count": probe.late_tick_count,
    })
}
