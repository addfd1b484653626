//! `flatwire bench admission`.

use std::process::ExitCode;

use anyhow::Context;
use flatwire_bench::admission::{Arguments, OpenSummary, Report, run_benchmark};

use crate::output::{print_json, print_table};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Measure flow setups on a real cluster: rate, latency, leader crash, restart and overload
    Admission {
        #[command(flatten)]
        arguments: Arguments,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    let Command::Admission { arguments, json } = command;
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
