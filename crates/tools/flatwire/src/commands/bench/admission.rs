//! `flatwire bench admission`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use flatwire_bench::admission::{Arguments, OpenSummary, Report, run_benchmark};
use flatwire_scenario::generate::{GenerateOptions, generate_scenario};
use flatwire_scenario::{FaultAction, PlanArguments, Scenario, plan_schedules};

use crate::output::{print_json, print_table};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Measure flow setups on a real cluster: rate, latency, leader crash, restart and overload
    Admission {
        #[command(flatten)]
        arguments: Arguments,
        #[command(flatten)]
        grid: GridArguments,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
}

#[derive(clap::Args)]
pub(crate) struct GridArguments {
    /// Measure only the planners, on a generated grid of N relays whose control layers are joined in memory
    #[arg(long, value_name = "N", conflicts_with_all = ["flows", "concurrency", "cpu_rates", "overload_opens", "search_threads", "log_directory", "etcd"])]
    relays: Option<usize>,
    /// Seed of that grid
    #[arg(long, default_value_t = 1, requires = "relays")]
    seed: u64,
    /// Setups a second of each storm on that grid
    #[arg(long, value_name = "N,...", value_delimiter = ',', default_value = "2000,10000", requires = "relays", value_parser = clap::value_parser!(u32).range(1..=100_000))]
    rates: Vec<u32>,
    /// Crash the grid's busiest relay in the last storm
    #[arg(long, requires = "relays")]
    crash_relay: bool,
}

fn measure_grid(
    relay_count: usize,
    GridArguments { seed, rates, crash_relay, .. }: GridArguments,
    storm_duration: Duration,
    json: bool,
) -> anyhow::Result<ExitCode> {
    eprintln!("planning a grid of {relay_count} relays");
    let options = GenerateOptions { relay_count, seed, duration_s: 10.0, ..Default::default() };
    let mut scenario = generate_scenario(&options)?;
    plan_schedules(&mut scenario, &PlanArguments::default().to_options())?;
    eprintln!("running the storms");
    let Scenario { network, flows, faults, .. } = scenario;
    let crashed_relay = faults.iter().find_map(|fault| match fault.action {
        FaultAction::CrashRelay(relay) if crash_relay => Some(relay),
        _ => None,
    });
    let storms = flatwire_planner_bench::run_benchmark(
        network,
        &flows,
        &rates,
        storm_duration,
        crashed_relay,
    )?;
    if json {
        print_json(&serde_json::json!({ "storms": storms }))?;
        return Ok(ExitCode::SUCCESS);
    }
    let header = [
        "SETUPS A SECOND",
        "GRANTED",
        "REFUSED",
        "OVERLOADED",
        "P50 MS",
        "P99 MS",
        "LEADER US",
        "FOLLOWER US",
        "DATAGRAMS",
        "SENT BYTES",
    ];
    let rows = storms.iter().map(|storm| {
        [
            storm.setups_per_second.to_string(),
            storm.granted_count.to_string(),
            storm.refused_count.to_string(),
            storm.overloaded_count.to_string(),
            storm.p50_ms.to_string(),
            storm.p99_ms.to_string(),
            storm.leader_cpu_us.to_string(),
            storm.follower_cpu_us.to_string(),
            storm.leader_datagram_count.to_string(),
            storm.leader_sent_bytes.to_string(),
        ]
    });
    print_table(header, rows)?;
    if let Some(crash) = storms.last().and_then(|storm| storm.crash.as_ref()) {
        let row = [crash.reroute_count as f64, crash.p90_ms, crash.trip_p90_ms];
        print_table(
            ["\nREROUTES", "P90 MS", "P90 MS OF TRIPS"],
            [row.map(|value| value.to_string())],
        )?;
    }
    Ok(ExitCode::SUCCESS)
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    let Command::Admission { arguments, grid, json } = command;
    if let Some(relay_count) = grid.relays {
        let storm_duration = Duration::from_secs(arguments.storm_seconds.into());
        return measure_grid(relay_count, grid, storm_duration, json);
    }
    let report =
        flatwire_lab::run_until_interrupted(run_benchmark(std::env::current_exe()?, &arguments))?
            .context("the benchmark was interrupted")?;
    if json {
        print_json(&report)?;
    } else {
        print_report(&report)?;
    }
    Ok(ExitCode::SUCCESS)
}

fn print_report(report: &Report) -> std::io::Result<()> {
    let crash = &report.storm_with_leader_crash;
    let header =
        ["OPENS", "GRANTED", "P99 MS", "REFUSED", "P99 MS", "OVERLOADED", "P99 MS", "UNANSWERED"];
    let rows = [
        format_row("storm", &report.storm.setups),
        format_row("storm, trips", &report.storm.trips),
        format_row("leader crash", &crash.setups),
        format_row("leader crash, trips", &crash.trips),
        format_row("overload", &report.overload),
    ];
    print_table(header, rows)?;
    let figures = [
        ("grants a second", report.grants_per_second),
        ("gap at the leader crash, ms", crash.longest_gap_ms),
        ("full restart, ms", report.full_restart_ms),
        ("planner peak memory, MiB", report.planner_peak_memory_mib as f64),
    ];
    let etcd = report.etcd.as_ref().map(|etcd| ("etcd setups a second", etcd.setups_per_second));
    let rows = figures
        .into_iter()
        .chain(etcd)
        .map(|(name, value)| [name.to_owned(), format!("{value:.0}")]);
    print_table(["\nFIGURE", "VALUE"], rows)?;
    let rows = report.cpu.iter().map(|cpu| {
        let [leader, follower, relay] =
            [cpu.leader_cores, cpu.follower_cores, cpu.leader_relay_cores]
                .map(|cores| format!("{cores:.3}"));
        [cpu.setups_per_second.to_string(), leader, follower, relay]
    });
    print_table(
        ["\nSETUPS A SECOND", "LEADER CORES", "FOLLOWER CORES", "LEADER'S RELAY CORES"],
        rows,
    )
}

fn format_row(name: &str, opens: &OpenSummary) -> [String; 8] {
    let format_p99 =
        |p99_ms: Option<f64>| p99_ms.map_or("-".into(), |p99_ms| format!("{p99_ms:.1}"));
    [
        name.to_owned(),
        opens.granted.count.to_string(),
        format_p99(opens.granted.p99_ms),
        opens.refused.count.to_string(),
        format_p99(opens.refused.p99_ms),
        opens.overloaded.count.to_string(),
        format_p99(opens.overloaded.p99_ms),
        opens.unanswered_count.to_string(),
    ]
}
