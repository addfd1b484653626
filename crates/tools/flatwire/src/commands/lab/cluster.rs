//! The lab commands that run real processes.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use flatwire_lab::multihost::{
    BundleArguments, HostArguments, MergeArguments, merge_results, run_host, write_bundle,
};
use flatwire_lab::{
    Cluster, ClusterArguments, ClusterOptions, run_scenario, run_until_interrupted,
};
use flatwire_report::Report;
use flatwire_scenario::Scenario;
use flatwire_scenario::output::{write_json, write_schedule};
use indicatif::{ProgressBar, ProgressStyle};

use crate::commands::plan::summary;

/// The shell's convention for a command that SIGINT ended.
const EXIT_INTERRUPTED: u8 = 130;
const DEFAULT_RUN_CAPTURE_COUNT: usize = 4;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Start a scenario's relays and planners, replay it, and check the promises
    Run {
        /// The scenario directory
        scenario: PathBuf,
        /// Receives the history, captures, logs and report
        #[arg(long, value_name = "DIR")]
        output_directory: PathBuf,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
    /// Start a scenario's relays and planners, and keep them running for outside clients
    Up {
        /// The scenario directory
        scenario: PathBuf,
        /// Receives cluster.json, schedule.csv, captures and logs [default: a temporary directory]
        #[arg(long, value_name = "DIR")]
        output_directory: Option<PathBuf>,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
    /// Divide a scenario among several hosts
    Bundle(BundleArguments),
    /// Run this host's share of a bundle from an agreed start time
    Host(HostArguments),
    /// Join the results of a bundle's hosts on one clock, and check the promises
    Merge(MergeArguments),
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Bundle(arguments) => {
            let (plan, flows) = write_bundle(&arguments)?;
            summary::print_cover(&plan);
            summary::print_admissions(&plan, &flows);
            let directory = arguments.output_directory.display();
            println!("Copy {directory} to every host and run `flatwire lab host` there.");
            Ok(ExitCode::SUCCESS)
        }
        Command::Host(arguments) => {
            let result = run_until_interrupted(run_host(&arguments, &create_progress_bar()?))?;
            Ok(result.map_or(ExitCode::from(EXIT_INTERRUPTED), |()| ExitCode::SUCCESS))
        }
        Command::Merge(arguments) => {
            Ok(print_report(&merge_results(&arguments)?, &arguments.output_directory))
        }
        Command::Run { scenario, output_directory, cluster } => {
            run_and_print_report(Scenario::read(&scenario)?, &cluster, &output_directory)
        }
        Command::Up { scenario, output_directory, cluster } => {
            let mut scenario = Scenario::read(&scenario)?;
            let mut options = cluster.plan_cluster(&mut scenario, 0)?;
            options.log_directory =
                output_directory.as_ref().map(|directory| directory.join("logs"));
            run_until_interrupted(serve_cluster(scenario, options, output_directory.as_deref()))?;
            Ok(ExitCode::SUCCESS)
        }
    }
}

/// Plans and runs `scenario` with a progress bar, and prints the verdicts.
pub(crate) fn run_and_print_report(
    mut scenario: Scenario,
    arguments: &ClusterArguments,
    output_directory: &Path,
) -> anyhow::Result<ExitCode> {
    let progress = create_progress_bar()?.with_message("choosing schedules");
    let options = arguments.plan_cluster(&mut scenario, DEFAULT_RUN_CAPTURE_COUNT)?;
    let Some(report) =
        run_until_interrupted(run_scenario(scenario, options, output_directory, &progress))?
    else {
        return Ok(ExitCode::from(EXIT_INTERRUPTED));
    };
    Ok(print_report(&report, output_directory))
}

fn create_progress_bar() -> anyhow::Result<ProgressBar> {
    let style = ProgressStyle::with_template("{elapsed:>4} {bar:30} {msg}")?;
    let progress = ProgressBar::new(1).with_style(style);
    progress.enable_steady_tick(Duration::from_millis(200));
    Ok(progress)
}

fn print_report(report: &Report, output_directory: &Path) -> ExitCode {
    println!("{report}");
    println!("Report: {}", output_directory.join("report.html").display());
    report.to_exit_code()
}

async fn serve_cluster(
    scenario: Scenario,
    options: ClusterOptions,
    output_directory: Option<&Path>,
) -> anyhow::Result<()> {
    let cluster = Cluster::start(scenario, options).await?;
    let output_directory = output_directory.unwrap_or(cluster.get_work_directory());
    let _captures = cluster.start_captures(&output_directory.join("captures"))?;
    write_schedule(output_directory, cluster.get_network())?;
    let summary_file = output_directory.join("cluster.json");
    let summary = cluster.create_summary();
    write_json(&summary_file, &summary)?;
    for (name, relay) in &summary.relays {
        println!("relay {name}: {}", relay.socket.display());
    }
    println!("Each endpoint's sockets are in {}.", summary_file.display());
    println!("The cluster is ready; press Ctrl-C to stop it.");
    loop {
        tokio::time::sleep(Duration::from_millis(500)).await;
        // A user may kill a process to inject a fault, so the others keep running.
        if let Err(error) = cluster.check_processes() {
            eprintln!("{error}");
        }
    }
}
