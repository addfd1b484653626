//! A whole run: start a cluster, replay the scenario, write the output directory.

mod arguments;
mod interrupt;
pub(crate) mod recording;
mod relay_timing;
mod run_queue_probe;
pub(crate) mod session;

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
pub use arguments::{
    ClusterArguments, SchedulingArguments, find_busiest_directions, plan_with_overrides,
};
use flatwire_report::Report;
use flatwire_scenario::Scenario;
use indicatif::ProgressBar;
pub use interrupt::run_until_interrupted;
pub use recording::Recording;
use session::Session;

use crate::cluster::Cluster;
use crate::load::LoadOptions;
use crate::options::ClusterOptions;

/// Starts a cluster with the schedules in `scenario.network`, replays the flows, messages and
/// faults, stops the cluster, and writes and audits `output_directory`.
pub async fn run_scenario(
    scenario: impl Into<Arc<Scenario>>,
    mut options: ClusterOptions,
    output_directory: &Path,
    progress: &ProgressBar,
) -> anyhow::Result<Report> {
    let scenario = scenario.into();
    prepare_output_directory(output_directory)?;
    options.log_directory.get_or_insert_with(|| output_directory.join("logs"));
    progress.set_message(format!("starting {} relays", scenario.network.relays.len()));
    let cluster = Cluster::start(scenario.clone(), options).await?;
    if cluster.get_core_plan().is_overloaded {
        progress.suspend(|| eprintln!("warning: the schedules need more cores than this host has; lower --max-relay-slot-rate"));
    }
    let recording = replay_scenario(&cluster, output_directory, progress).await?;
    drop(cluster);
    progress.set_message("checking the promises");
    recording::write_stalls(
        output_directory,
        recording.run_info.timer_probe.iter().map(|probe| ("localhost", probe)),
    )?;
    let output_directory = output_directory.to_owned();
    let report =
        tokio::task::spawn_blocking(move || recording.write_report(&scenario, &output_directory))
            .await?;
    progress.finish_and_clear();
    report
}

/// Replays the flows, messages and faults of a running cluster's scenario. Only the captures are
/// written to `output_directory`.
pub async fn replay_scenario(
    cluster: &Cluster,
    output_directory: &Path,
    progress: &ProgressBar,
) -> anyhow::Result<Recording> {
    let session = Session::start(cluster, LoadOptions::new(cluster), progress)?;
    let start_ns = session.wait_for_initial_flows().await?;
    session.replay_from(|| start_ns, &output_directory.join("captures")).await
}

/// Creates `output_directory`, and removes the captures and logs of an earlier run from it.
pub(crate) fn prepare_output_directory(output_directory: &Path) -> anyhow::Result<()> {
    std::fs::create_dir_all(output_directory)
        .with_context(|| output_directory.display().to_string())?;
    for subdirectory in ["captures", "logs"] {
        for entry in std::fs::read_dir(output_directory.join(subdirectory)).into_iter().flatten() {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let is_log = name.ends_with(".log")
                && (name.starts_with("relay-") || name.starts_with("planner-"));
            if is_log || (name.ends_with(".pcap") && name.contains("__")) {
                std::fs::remove_file(entry.path())?;
            }
        }
    }
    Ok(())
}
