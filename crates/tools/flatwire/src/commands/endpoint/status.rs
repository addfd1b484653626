//! `flatwire status`.

use std::io::{self, Write, stdout};
use std::process::ExitCode;

use flatwire_control::admission_state::{AdmissionStop, Isolation, PlannerGroup};
use flatwire_control::messages::PlannerStatus;
use flatwire_control::monitor::Connectivity;
use flatwire_model::{AdminState, Network, PlannerId, Release};
use flatwire_node::UnpaddedCause;
use flatwire_relay::{ManagementClient, RelayStatus};
use futures_util::future::join_all;
use serde::Serialize;

use super::connection::RelayArguments;
use crate::output::{format_ms, print_json, print_table};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Another relay to query, through the overlay
    name: Option<String>,
    /// Print JSON, with all counters
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: RelayArguments,
}

#[derive(Serialize)]
struct PlannerRow {
    #[serde(skip)]
    id: PlannerId,
    name: String,
    role: &'static str,
    status: Option<PlannerStatus>,
    release: Option<Release>,
}

pub(crate) async fn print_status(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let client = arguments.connection.to_management_client()?;
    let local_relay = client.get_status().await?;
    let mut relay = match &arguments.name {
        Some(name) => client.get_relay_status(name).await?,
        None => local_relay.clone(),
    };
    let release = client.get_relay_release(&relay.name).await.ok();
    let network = client.get_network().await?;
    let mut planners = query_planners(&client, &network).await;
    let group =
        PlannerGroup::new(&network, |id| planners.iter().find(|row| row.id == id)?.status.as_ref());
    let (leader, stop) = (group.find_leader().map(|(leader, _)| leader), group.diagnose_stop());
    for row in planners.iter_mut().filter(|row| row.role == "leader" && Some(row.id) != leader) {
        row.role = "no quorum";
    }
    // An idle relay sends the leader no request, and so does not notice its failure.
    if leader.is_none() {
        (relay.leader, relay.control.leader) = (None, None);
    }
    let is_ready = relay.is_ready() && stop.is_none();
    let isolation = find_isolation(&network, &local_relay).filter(|_| leader.is_none());
    let stop = stop.filter(|_| isolation.is_none());
    if arguments.json {
        print_json(
            &serde_json::json!({ "is_ready": is_ready, "can_reveal_load": relay.input.can_reveal_load(), "admission_stop": stop, "isolation": isolation, "cluster_version": network.cluster_version, "release": release, "relay": relay, "planners": planners }),
        )?;
    } else {
        print_summary(&relay, release, &network, stop.as_ref(), isolation)?;
        print_links(&relay)?;
        print_planners(planners)?;
    }
    Ok(if is_ready { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Returns `Some` if `relay` is cut off, and so from at least one planner.
fn find_isolation(network: &Network, relay: &RelayStatus) -> Option<Isolation> {
    let observer = network.find_relay(&relay.name)?;
    let down_links = relay.control.down_links.iter().copied().collect();
    let connectivity = Connectivity::new(network, observer, down_links);
    let reaches_planners = (network.planners.iter()).all(|planner| {
        planner.state == AdminState::Removed || connectivity.is_reachable(planner.relay)
    });
    Isolation::find(network, observer, |id| connectivity.is_reachable(id))
        .filter(|_| !reaches_planners)
}

async fn query_planners(client: &ManagementClient, network: &Network) -> Vec<PlannerRow> {
    let planners = network.planners.iter().enumerate();
    let planners = planners.filter(|(_, planner)| planner.state != AdminState::Removed);
    join_all(planners.map(async |(index, planner)| {
        let (status, release) = tokio::join!(
            client.get_planner_status(&planner.name),
            client.get_planner_release(&planner.name)
        );
        let (status, release) = (status.ok(), release.ok());
        let id = PlannerId::from_index(index);
        let role = match &status {
            None => "unreachable",
            Some(status) if !status.is_trusted => "recovering",
            Some(status) if status.leader == Some(id) => "leader",
            Some(status) if !status.voters.contains(&id) => "joining",
            Some(_) => "follower",
        };
        PlannerRow { id, name: planner.name.clone(), role, status, release }
    }))
    .await
}

fn print_summary(
    relay: &RelayStatus,
    release: Option<Release>,
    network: &Network,
    stop: Option<&AdmissionStop>,
    isolation: Option<Isolation>,
) -> io::Result<()> {
    let state = match (relay.control.incarnation, &relay.leader) {
        (Some(_), _) if stop.is_some() => "carrying its flows, but admission has stopped",
        (Some(_), Some(_)) => "ready",
        (Some(_), None) => "carrying its flows, but no planner leader is reachable",
        (None, _) => {
            "forwarding and running circuits, until a planner leader supplies its other flows"
        }
    };
    let (edge, counters) = (&relay.edge, &relay.edge.counters);
    let mut output = stdout().lock();
    let warning = if relay.faults.is_empty() { "" } else { "; its host has faults" };
    let leak = if relay.input.can_reveal_load() { "; its links can reveal its load" } else { "" };
    writeln!(output, "relay {}: {state}{warning}{leak}", relay.name)?;
    if let Some(AdmissionStop { cause, remedy }) = stop {
        writeln!(output, "admission has stopped: {cause}\nremedy: {remedy}")?;
    }
    if let Some(Isolation { reachable_count, relay_count }) = isolation {
        writeln!(
            output,
            "cut off: the connected relay reaches {reachable_count} of {relay_count} relays, so the state of the planners is unknown"
        )?;
    }
    for fault in &relay.faults {
        writeln!(output, "fault: {}: {}", fault.resource, fault.cause)?;
    }
    writeln!(output, "uptime: {} s", relay.uptime_ns / flatwire_model::NS_PER_S)?;
    writeln!(
        output,
        "release: {}; cluster version {} is in effect",
        format_release(release),
        network.cluster_version
    )?;
    let link_count = network.links.iter().filter(|link| link.state != AdminState::Removed).count();
    let down_links =
        relay.control.down_links.iter().filter_map(|link| network.links.get(link.to_index()));
    let down_link_count = down_links.filter(|link| link.state != AdminState::Removed).count();
    writeln!(
        output,
        "network: version {}, {down_link_count} of {link_count} links out of service",
        relay.network_version
    )?;
    writeln!(output, "clients: {}", edge.connection_count)?;
    let (input, ticks) = (relay.input, relay.input.ticks);
    if input.paced_attachment_count > 0 {
        writeln!(
            output,
            "paced attachments: {}; {} of {} ticks overran their window",
            input.paced_attachment_count, ticks.overrun_count, ticks.total_count
        )?;
    }
    if ticks.burst_frame_count > 0 {
        writeln!(
            output,
            "input that followed the load: {} further frames for bursts of trips and alarms; upgrade this relay and its proxies from release 0.11.0",
            ticks.burst_frame_count
        )?;
    }
    if let Some(cause) = input.unpadded_cause {
        let cause = match cause {
            UnpaddedCause::NormalPriority => "the pacer has no real-time priority",
            UnpaddedCause::SharedCore => "the pacer has no core of its own; a relay needs two",
            UnpaddedCause::Disabled => "padding.work_us is 0",
        };
        writeln!(output, "work that follows the load: {cause}")?;
    }
    if input.has_unpaced_input() {
        writeln!(
            output,
            "input that follows the load: {} clients and {} planners on this host, {} clients without a proxy",
            input.local_client_count, input.local_planner_count, input.unpaced_client_count
        )?;
    }
    writeln!(
        output,
        "flows: {} outgoing ({} degraded, {} down), {} incoming",
        edge.ingress_flow_count,
        edge.degraded_flow_count,
        edge.down_flow_count,
        edge.egress_flow_count
    )?;
    writeln!(
        output,
        "messages: {} accepted, {} rejected, {} confirmed, {} delivered",
        counters.accepted_message_count,
        counters.rejected_message_count,
        counters.confirmed_message_count,
        counters.delivered_message_count
    )
}

fn print_links(relay: &RelayStatus) -> io::Result<()> {
    let rows = relay.links.iter().map(|link| {
        [
            link.neighbor.clone(),
            format!("{:?}", link.state),
            link.schedule.cell_bytes.to_string(),
            format!("{:.0}", link.schedule.cells_per_second()),
            format_ms(link.statistics.round_trip_ns),
            format_ms(link.statistics.floor_latency_ns),
            link.statistics.lost_cells.to_string(),
            link.statistics.delayed_cells.to_string(),
            link.statistics.late_slots.to_string(),
        ]
    });
    writeln!(stdout())?;
    print_table(
        [
            "NEIGHBOR",
            "STATE",
            "CELL_BYTES",
            "CELLS/S",
            "ROUND_TRIP_MS",
            "FLOOR_MS",
            "LOST_CELLS",
            "DELAYED_CELLS",
            "LATE_SLOTS",
        ],
        rows,
    )
}

fn print_planners(planners: Vec<PlannerRow>) -> io::Result<()> {
    let rows = planners.into_iter().map(|PlannerRow { name, role, status, release, .. }| {
        let format_field = |get_field: fn(&PlannerStatus) -> u64| {
            status.as_ref().map_or("-".to_owned(), |status| get_field(status).to_string())
        };
        [
            name,
            role.to_owned(),
            format_field(|status| status.version.term),
            format_field(|status| status.flow_count),
            format_field(|status| status.degraded_flow_count),
            format_release(release),
        ]
    });
    writeln!(stdout())?;
    print_table(["PLANNER", "ROLE", "TERM", "FLOWS", "DEGRADED", "RELEASE"], rows)
}

fn format_release(release: Option<Release>) -> String {
    release.map_or("unknown".to_owned(), |release| release.to_string())
}
