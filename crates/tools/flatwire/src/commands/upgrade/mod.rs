//! `flatwire upgrade`.

mod batches;
mod survey;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use flatwire_config::SignedNetwork;
use flatwire_model::{ClusterVersion, Network, RelayId, Release};
use serde::Serialize;

use self::batches::Constraints;
use self::survey::{Survey, list_circuits};
use super::endpoint::connection::{RelayArguments, run_async};
use super::operate::{EditArguments, publish_edit};
use crate::output::print_json;

/// For each release that added configuration keys: its predecessor's latest cluster version, its name and the keys.
const ADDED_KEYS: [(ClusterVersion, &str, &str); 1] = [(
    ClusterVersion::V2,
    "0.12.0",
    "`padding.max_frame_count` in relay.toml; `ip` and `multicast` in gateway.toml",
)];

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Print the batches in which the nodes can restart on this release; exits 1 if some must wait for an outage to end
    ///
    /// A restart changes routes, so restart only the first batch, and then plan again.
    Plan(PlanArguments),
    /// Raise the cluster version to this release's latest, after which earlier releases no longer run
    Finalize {
        /// Proceed although relays do not answer; one that was not upgraded gets no link until it is
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        edit: EditArguments,
    },
}

#[derive(clap::Args)]
pub(crate) struct PlanArguments {
    /// Plan the nodes that run this release, to return them to the previous one
    #[arg(long)]
    revert: bool,
    /// Plan every node, as for a reboot of all hosts
    #[arg(long, conflicts_with = "revert")]
    all: bool,
    /// Estimate the batches of every node from the circuits of this file, without a relay
    #[arg(long, value_name = "FILE", conflicts_with = "revert")]
    network_file: Option<PathBuf>,
    /// Seconds to wait for every node, link and protected flow to be in service
    #[arg(long, default_value_t = 60)]
    wait_s: u32,
    /// Print JSON, with the name of each interrupted flow
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    relay: RelayArguments,
}

#[derive(Serialize)]
struct Plan<'a> {
    cluster_version: ClusterVersion,
    /// The number of nodes in service with each release.
    releases: BTreeMap<String, usize>,
    batches: Vec<Batch<'a>>,
    /// By relay, why it may not restart now.
    blocked: BTreeMap<&'a str, String>,
    /// These are in no batch.
    out_of_service: Vec<String>,
}

#[derive(Serialize)]
struct Batch<'a> {
    relays: BTreeSet<&'a str>,
    planners: BTreeSet<&'a str>,
    interrupted_endpoints: BTreeSet<&'a str>,
    interrupted_flows: BTreeSet<String>,
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Plan(arguments) => run_async(print_plan(arguments)),
        Command::Finalize { force, edit } => run_async(publish_edit(edit, force, |network| {
            network.cluster_version = ClusterVersion::LATEST;
            Ok(())
        })),
    }
}

async fn print_plan(arguments: PlanArguments) -> anyhow::Result<ExitCode> {
    let survey = match &arguments.network_file {
        Some(file) => {
            Survey::from_network(Network::clone(SignedNetwork::read(file)?.get_network()))
        }
        None => {
            let timeout = Duration::from_secs(arguments.wait_s.into());
            Survey::wait_for_recovery(&arguments.relay.to_management_client()?, timeout).await?
        }
    };
    let network = &survey.network;
    anyhow::ensure!(
        !arguments.revert || network.cluster_version <= ClusterVersion::LATEST_OF_PREVIOUS_RELEASE,
        "the upgrade is finalized: cluster_version {} is in effect, which earlier releases lack",
        network.cluster_version
    );
    let plan = create_plan(&survey, &arguments);
    if arguments.json {
        print_json(&plan)?
    } else {
        print_text(&plan)?;
        if arguments.revert {
            print_added_keys(network.cluster_version)?
        }
    }
    Ok(if plan.blocked.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn create_plan<'a>(survey: &'a Survey, arguments: &PlanArguments) -> Plan<'a> {
    let (network, local_release) = (&survey.network, Release::get_local());
    // A node of an unknown release may need either restart.
    let is_due = |release: &Option<Release>| {
        arguments.all
            || release
                .as_ref()
                .is_none_or(|release| (*release == local_release) == arguments.revert)
    };
    let get_name = |relay: RelayId| &*network.get_relay(relay).name;
    let due_relays = survey.relay_releases.iter().filter(|(_, release)| is_due(release));
    let due_relays = BTreeSet::from_iter(due_relays.map(|(&relay, _)| relay));
    let due_planners = survey.planner_releases.iter().filter(|(_, release)| is_due(release));
    let due_planners = Vec::from_iter(due_planners.map(|(id, _)| &network.planners[id.to_index()]));
    let hosts = &due_relays | &due_planners.iter().map(|planner| planner.relay).collect();

    let mut constraints = Constraints::new(network, &survey.flows, &survey.outages);
    constraints.add_future_routes(&list_circuits(network));
    let mut batches = constraints.create_batches(hosts.iter().copied().collect());
    // Only a relay of this release reports the releases of the others. A leader that restarts last causes one election.
    let leader_host =
        survey.leader.and_then(|leader| Some(network.planners.get(leader.to_index())?.relay));
    batches.sort_by_key(|batch| {
        let has_relay = |relay: Option<RelayId>| relay.is_some_and(|relay| batch.contains(&relay));
        (
            has_relay(survey.connected_relay) == arguments.revert,
            has_relay(leader_host),
            Reverse(batch.len()),
        )
    });
    let describe_batch = |hosts: Vec<RelayId>| {
        let relays = Vec::from_iter(hosts.iter().filter(|host| due_relays.contains(host)));
        let planners = due_planners.iter().filter(|planner| hosts.contains(&planner.relay));
        let endpoints =
            relays.iter().filter_map(|relay| constraints.interrupted_endpoints.get(relay));
        let flows = relays.iter().filter_map(|relay| constraints.interrupted_flows.get(relay));
        Batch {
            relays: relays.iter().map(|&&relay| get_name(relay)).collect(),
            planners: planners.map(|planner| &*planner.name).collect(),
            interrupted_endpoints: endpoints.flatten().copied().collect(),
            interrupted_flows: flows.flatten().cloned().collect(),
        }
    };

    let mut releases = BTreeMap::new();
    for release in survey.relay_releases.values().chain(survey.planner_releases.values()) {
        *releases
            .entry(release.as_ref().map_or("unknown".into(), Release::to_string))
            .or_default() += 1;
    }
    let blocked = constraints.blocked_relays.iter().filter(|(relay, _)| hosts.contains(relay));
    let stopped_relays =
        survey.outages.relays.iter().map(|&relay| format!("relay {}", get_name(relay)));
    let stopped_planners = survey.outages.planners.iter();
    let stopped_planners =
        stopped_planners.map(|id| format!("planner {}", network.planners[id.to_index()].name));
    Plan {
        cluster_version: network.cluster_version,
        releases,
        batches: batches.into_iter().map(describe_batch).collect(),
        blocked: blocked.map(|(&relay, cause)| (get_name(relay), cause.clone())).collect(),
        out_of_service: stopped_relays.chain(stopped_planners).collect(),
    }
}

/// Prints the configuration keys that are unknown to a release that runs `cluster_version`.
fn print_added_keys(cluster_version: ClusterVersion) -> io::Result<()> {
    let mut output = stdout().lock();
    for (_, release, keys) in ADDED_KEYS.iter().filter(|entry| cluster_version <= entry.0) {
        writeln!(output, "a release before {release} does not start with these keys: {keys}")?;
    }
    Ok(())
}

fn print_text(plan: &Plan) -> io::Result<()> {
    let mut output = stdout().lock();
    writeln!(output, "cluster version {} is in effect", plan.cluster_version)?;
    for (release, node_count) in &plan.releases {
        writeln!(output, "release {release}: {node_count} nodes")?;
    }
    for (batch, number) in plan.batches.iter().zip(1..) {
        writeln!(output, "batch {number}:")?;
        let lists = [
            ("relays", &batch.relays),
            ("planners", &batch.planners),
            ("interrupted endpoints", &batch.interrupted_endpoints),
        ];
        for (label, names) in lists.into_iter().filter(|(_, names)| !names.is_empty()) {
            writeln!(output, "  {label}: {}", Vec::from_iter(names.iter().copied()).join(", "))?;
        }
        if !batch.interrupted_flows.is_empty() {
            writeln!(
                output,
                "  interrupted flows: {}, which --json names",
                batch.interrupted_flows.len()
            )?;
        }
    }
    for (relay, cause) in &plan.blocked {
        writeln!(output, "relay {relay} must wait: {cause}")?;
    }
    if !plan.out_of_service.is_empty() {
        writeln!(output, "out of service, and in no batch: {}", plan.out_of_service.join(", "))?;
    }
    if plan.batches.is_empty() && plan.blocked.is_empty() {
        writeln!(output, "no node in service needs a restart")?;
    }
    Ok(())
}
