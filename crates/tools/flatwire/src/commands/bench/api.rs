//! `flatwire bench api`.

use std::process::ExitCode;

use anyhow::Context;
use clap::ValueEnum;
use flatwire_bench::api::{Arguments, Case, Report, run_benchmark, run_limit_case};

use crate::output::{format_ms, print_json, print_table};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Measure the client API on a real cluster: latency, simultaneous alarms and relay memory
    Api {
        #[command(flatten)]
        arguments: Arguments,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
}

pub(crate) fn run_command(Command::Api { arguments, json }: Command) -> anyhow::Result<ExitCode> {
    if let Some(cases) = &arguments.at_limit {
        let cases = if cases.is_empty() { Case::value_variants() } else { cases };
        return run_limit_cases(&arguments, cases, json);
    }
    let report = run_benchmark(std::env::current_exe()?, arguments)?
        .context("the benchmark was interrupted")?;
    if json { print_json(&report) } else { print_report(&report) }?;
    Ok(ExitCode::SUCCESS)
}

/// Fails if a message misses its bound.
fn run_limit_cases(arguments: &Arguments, cases: &[Case], json: bool) -> anyhow::Result<ExitCode> {
    let run_case = |&case| {
        run_limit_case(std::env::current_exe()?, arguments, case)?
            .context("the benchmark was interrupted")
    };
    let reports = cases.iter().map(run_case).collect::<anyhow::Result<Vec<_>>>()?;
    let rows = reports.iter().map(|report| {
        let case = report.case.to_possible_value().expect("no case is hidden");
        [
            case.get_name().to_owned(),
            report.speed_percent.to_string(),
            report.flow_count.to_string(),
            report.burst_message_count.to_string(),
            format_ms(report.burst_duration.p50_ns),
            format_ms(report.burst_duration.max_ns),
            format_ms(report.ingress_cpu_time.p50_ns),
            format_ms(report.egress_cpu_time.p50_ns),
            report.missed_count.to_string(),
        ]
    });
    let columns = [
        "CASE",
        "SPEED",
        "FLOWS",
        "MESSAGES",
        "P50 MS",
        "MAX MS",
        "INGRESS CPU MS",
        "EGRESS CPU MS",
        "MISSED",
    ];
    if json {
        print_json(&serde_json::json!({ "cases": reports }))
    } else {
        print_table(columns, rows)
    }?;
    Ok(ExitCode::from(u8::from(reports.iter().any(|report| report.missed_count > 0))))
}

fn print_report(report: &Report) -> std::io::Result<()> {
    let bursts = report
        .bursts
        .iter()
        .map(|burst| ("alarm burst", burst.latency, burst.missed_count.to_string()));
    let trips = [
        ("trips to the same receiver", &report.trips_to_alarm_receiver),
        ("trips to another receiver", &report.trips_to_other_receiver),
    ]
    .map(|(name, trips)| (name, trips.latency, trips.missed_count.to_string()));
    let rows = [("within one relay", report.local_latency, "-".to_owned())]
        .into_iter()
        .chain(bursts)
        .chain(trips)
        .map(|(name, latency, missed)| {
            let [p50, p99, max] = [latency.p50_ns, latency.p99_ns, latency.max_ns].map(format_ms);
            [name.to_owned(), p50, p99, max, missed]
        });
    print_table(["MESSAGES", "P50 MS", "P99 MS", "MAX MS", "MISSED 40 MS"], rows)?;
    let rows = [
        ("3,000 flows", &[report.memory_mib_at_3000_flows][..]),
        ("after the bursts", &[report.memory_mib_after_bursts]),
        ("short-lived flows", &report.memory_mib_by_round),
    ]
    .map(|(name, values)| {
        [name.to_owned(), values.iter().map(|mib| format!("{mib:.1} ")).collect()]
    });
    print_table(["\nRELAY MEMORY", "PEAK MIB"], rows)
}
