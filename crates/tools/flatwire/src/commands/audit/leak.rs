//! `flatwire audit reduce` and `flatwire audit pool`.

use std::path::PathBuf;

use anyhow::anyhow;
use flatwire_leak::{LeakVerdict, LinkEnd, run_pooled_test};
use flatwire_report::captures::{list_captures, read_schedules, read_windows};
use flatwire_report::evidence::{read_evidence, reduce_capture_files, write_evidence};

#[derive(clap::Args)]
pub(crate) struct ReduceArguments {
    /// Holds windows.csv, and A__B.pcap files in captures/ for sent cells and in received/ for received ones
    directory: PathBuf,
    /// The published schedules [default: schedule.csv in DIRECTORY]
    #[arg(long)]
    schedule: Option<PathBuf>,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    output_file: PathBuf,
}

#[derive(clap::Args)]
pub(crate) struct PoolArguments {
    /// The files that `audit reduce` wrote for the hosts of one run
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Print one JSON object, with the scores of each capture
    #[arg(long)]
    json: bool,
}

pub(crate) fn reduce_captures(arguments: &ReduceArguments) -> anyhow::Result<()> {
    let ReduceArguments { directory, schedule, output_file } = arguments;
    let schedules = read_schedules(schedule.as_ref().unwrap_or(&directory.join("schedule.csv")))?;
    let windows = read_windows(&directory.join("windows.csv"))?;
    let reduce_end = |name, end| {
        reduce_capture_files(&list_captures(&directory.join(name))?, end, &schedules, &windows)
    };
    let mut evidence = reduce_end("captures", LinkEnd::Sender)?;
    if directory.join("received").exists() {
        evidence.merge(reduce_end("received", LinkEnd::Receiver)?).map_err(anyhow::Error::msg)?;
    }
    Ok(write_evidence(output_file, &evidence)?)
}

/// Prints the pooled test, and returns whether it covered every capture and found no leak.
pub(crate) fn pool_evidence(PoolArguments { files, json }: &PoolArguments) -> anyhow::Result<bool> {
    let mut evidence = read_evidence(&files[0])?;
    for file in &files[1..] {
        evidence
            .merge(read_evidence(file)?)
            .map_err(|cause| anyhow!("{}: {cause}", file.display()))?;
    }
    let report = run_pooled_test(&evidence);
    if *json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        print!("{report}");
    }
    Ok(report.verdict == LeakVerdict::NoLeakFound)
}
