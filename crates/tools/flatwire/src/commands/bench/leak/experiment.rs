//! The grid, load and faults of the leak benchmark.

use std::sync::Arc;

use anyhow::Context;
use clap::ValueEnum;
use flatwire_audit::capture::Window;
use flatwire_bench::feeders::FeederGroup;
use flatwire_lab::ClusterOptions;
use flatwire_model::{
    DirectedLinkId, EndpointId, FlowClass, FlowSpec, Link, NS_PER_MS, NS_PER_S, Network,
    Protection, RelayId,
};
use flatwire_scenario::generate::{GenerateOptions, generate_block_load, generate_scenario};
use flatwire_scenario::{Fault, FaultAction, Flow, Scenario, Transfer};
use flatwire_sys::thread::{get_affinity, set_affinity};

use super::Arguments;
use super::schedules::{DIRECT_LATENCY_NS, FEEDER_COUNT, add_feeders, add_setup_headroom};

/// Five sites in a row, with relays `2 * site` and `2 * site + 1`. The even sites are control centers.
const RELAY_COUNT: usize = 10;
/// The planners, the load driver and the unwatched relays need this many cores in a storm.
const MIN_LAB_CORE_COUNT: usize = 6;
const MAX_LAB_CORE_COUNT: usize = 16;
const MEMORY_DIRECTORY: &str = "/dev/shm";
const OUTAGE_NS: u64 = 400 * NS_PER_MS;

/// A relay whose links can be watched. The discriminant is its identifier.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Role {
    Ingress = 2,
    ControlCenter = 4,
    Transit = 7,
    /// A copy of the ingress relay that carries no flow: any leak on it comes from the shared host
    Idle = 10,
}

impl Role {
    fn to_relay(self) -> RelayId {
        RelayId(self as u16)
    }
}

pub(crate) struct Experiment {
    /// Has its schedules.
    pub scenario: Scenario,
    /// In replay time.
    pub blocks: Vec<Window>,
    /// Captures two links of each watched relay: leased ones, or one of those and one to a feeder.
    pub options: ClusterOptions,
    /// One group for each watched relay, or none.
    pub feeders: Vec<FeederGroup>,
}

pub(crate) fn create_experiment(arguments: &Arguments, seed: u64) -> anyhow::Result<Experiment> {
    let load_options = GenerateOptions {
        relay_count: RELAY_COUNT,
        seed,
        duration_s: 1.0,
        flow_scale: 4.0,
        setups_per_second: Some(arguments.setups_per_second),
        ..GenerateOptions::default()
    };
    let mut scenario = generate_scenario(&load_options)?;
    add_detours(&mut scenario.network)?;
    let is_at_transit_relay = |endpoint: &EndpointId| {
        scenario.network.get_endpoint(*endpoint).home_relays.contains(&Role::Transit.to_relay())
    };
    scenario.flows.retain(|flow| {
        !flow.spec.destinations.iter().chain([&flow.spec.source]).any(is_at_transit_relay)
    });
    let mut options = arguments.cluster.plan_cluster(&mut scenario, 0)?;
    // The changes below would invalidate the planned circuits, so every flow is admitted online.
    scenario.network.circuits = Default::default();
    // Latency does not affect send times. Links of 0.1 ms need no emulator, and it polls the
    // others once per latency.
    for link in &mut scenario.network.links {
        let latency_ns = if has_outages(link) { NS_PER_MS } else { DIRECT_LATENCY_NS };
        (link.min_latency_ns, link.latency_ns) = (0, latency_ns);
    }

    if arguments.watch.contains(&Role::Idle) {
        add_idle_relay(&mut scenario.network)?;
    }
    let watched_relays = Vec::from_iter(arguments.watch.iter().map(|role| role.to_relay()));
    if !arguments.local_clients && !arguments.cluster.proxies {
        let roles = [Role::Ingress, Role::ControlCenter].into_iter();
        options.proxied_relays =
            roles.filter(|role| arguments.watch.contains(role)).map(Role::to_relay).collect();
    }
    add_setup_headroom(&mut scenario.network, &watched_relays);
    if let Some(cells_per_second) = arguments.cells_per_second {
        for &relay in &watched_relays {
            let feeders =
                add_feeders(&mut scenario.network, relay, cells_per_second, arguments.period_us)?;
            options.external_relays.extend(feeders);
        }
    }
    scenario.loss_rates.resize(scenario.network.links.len(), 0.0);
    let blocks = generate_block_load(
        &mut scenario,
        &load_options,
        arguments.blocks,
        arguments.block_s * NS_PER_S,
    );
    scenario.faults = create_outages(&scenario.network, &blocks);
    if let Some(bytes_per_second) = arguments.transfer_bytes_per_second {
        add_transfers(&mut scenario, &blocks, bytes_per_second)?;
    }
    let network = &scenario.network;
    let watched_directions = arguments.watch.iter().flat_map(|role| {
        let ports = &network.get_relay(role.to_relay()).ports;
        let leased_ports =
            ports.iter().filter(|&&port| !network.get_link(port).shared_risk_groups.is_empty());
        let feeder_port = ports.last().filter(|_| arguments.cells_per_second.is_some());
        feeder_port.into_iter().chain(leased_ports).take(2)
    });
    options.captured_directions.extend(watched_directions);
    options.captured_directions.sort_unstable();
    options.captured_directions.dedup();
    options.capture_snapshot_bytes = arguments.snapshot_bytes;
    options.max_probe_count = 1;
    let feeder_cores = isolate_watched_relays(&mut options, arguments)?;
    let groups =
        options.external_relays.chunks(FEEDER_COUNT).zip(feeder_cores.chunks(FEEDER_COUNT));
    let feeders = groups
        .zip(&arguments.watch)
        .map(|((relays, cores), &role)| FeederGroup {
            relays: relays.into(),
            cores: cores.into(),
            is_idle: role == Role::Idle,
        })
        .collect();
    move_unwatched_ledgers(&mut options, network, &arguments.watch)?;
    Ok(Experiment { scenario, blocks, options, feeders })
}

/// Keeps the watched relays and the rest of the lab on different cores, as separate hosts would.
/// The lab inherits its cores from the calling thread. Returns a core for each feeder.
fn isolate_watched_relays(
    options: &mut ClusterOptions,
    arguments: &Arguments,
) -> anyhow::Result<Vec<usize>> {
    let roles = arguments.watch.clone();
    let cores_per_relay = if arguments.one_core { 1 } else { 2 };
    let mut lab_cores = get_affinity()?;
    let (core_count, isolated_count) = (lab_cores.len(), cores_per_relay * roles.len());
    let feeder_count = options.external_relays.len();
    anyhow::ensure!(
        core_count >= isolated_count + feeder_count + MIN_LAB_CORE_COUNT,
        "the benchmark needs {MIN_LAB_CORE_COUNT} cores plus {} for each --watch role, and has {core_count}",
        cores_per_relay + feeder_count / roles.len()
    );
    // A relay on a host of its own chooses the core of its pacer by the same rule.
    flatwire_sys::interrupts::sort_quietest_last(&mut lab_cores);
    let isolated_cores = lab_cores.split_off(core_count - isolated_count);
    let feeder_cores = lab_cores.split_off(lab_cores.len() - feeder_count);
    // A hypervisor throttles a virtual machine whose cores are all busy.
    lab_cores.truncate((lab_cores.len() - 1).clamp(MIN_LAB_CORE_COUNT, MAX_LAB_CORE_COUNT));
    set_affinity(&lab_cores)?;
    options.keeps_emulator_awake = false;
    options.edit_relay = Arc::new(move |relay, config| {
        let mut assignments = roles.iter().zip(isolated_cores.chunks(cores_per_relay));
        if let Some((_, cores)) = assignments.find(|(role, _)| role.to_relay() == relay) {
            config.pacer.core = cores.last().copied();
            config.pacer.other_cores = vec![cores[0]];
        }
    });
    Ok(feeder_cores)
}

/// Moves the ledgers of other hosts' planners to a memory file system, because one disk does not
/// carry all three in a storm. A watched relay's own planner stays on that relay's disk.
fn move_unwatched_ledgers(
    options: &mut ClusterOptions,
    network: &Network,
    roles: &[Role],
) -> anyhow::Result<()> {
    let directory = tempfile::tempdir_in(MEMORY_DIRECTORY)
        .with_context(|| format!("cannot create a directory for ledgers in {MEMORY_DIRECTORY}"))?;
    let planners = network.planners.iter();
    let is_watched = Vec::from_iter(
        planners.map(|planner| roles.iter().any(|role| role.to_relay() == planner.relay)),
    );
    options.edit_planner = Arc::new(move |planner, config| {
        if !is_watched[planner.to_index()] {
            config.node.state_directory = directory.path().join(&config.node.name);
        }
    });
    Ok(())
}

/// Adds a link to the far site's other relay beside each leased link, so that flows can be rerouted.
fn add_detours(network: &mut Network) -> anyhow::Result<()> {
    for mut link in
        network.links.clone().into_iter().filter(|link| !link.shared_risk_groups.is_empty())
    {
        link.relays[1].0 ^= 1;
        link.shared_risk_groups = vec![format!("detour-{}", network.links.len())];
        network.add_link(link)?;
    }
    Ok(())
}

/// Adds a relay with the neighbors and schedules of the ingress relay, but no endpoint or transit.
fn add_idle_relay(network: &mut Network) -> anyhow::Result<()> {
    let ingress = network.get_relay(Role::Ingress.to_relay()).clone();
    let relay = network.add_relay("idle", ingress.site)?;
    network.relays[relay.to_index()].transit = false;
    for port in ingress.ports {
        let mut link = network.get_link(port).clone();
        link.relays[port.to_side()] = relay;
        network.add_link(link)?;
    }
    Ok(())
}

/// Returns whether `link` is leased and no watched role is at either end.
fn has_outages(link: &Link) -> bool {
    !link.shared_risk_groups.is_empty()
        && !Role::value_variants().iter().any(|role| link.relays.contains(&role.to_relay()))
}

/// Cuts another unwatched link in each second of storm, which makes the planner reroute its flows.
fn create_outages(network: &Network, blocks: &[Window]) -> Vec<Fault> {
    let directions: Vec<DirectedLinkId> = (network.iter_directions())
        .filter(|&direction| has_outages(network.get_link(direction)))
        .collect();
    let storms = blocks.iter().filter(|block| block.is_storm);
    let start_times_ns =
        storms.flat_map(|block| (block.start_ns..block.end_ns).step_by(NS_PER_S as usize));
    let outages =
        start_times_ns.zip(directions.into_iter().cycle()).flat_map(|(start_ns, direction)| {
            [(start_ns, 1.0), (start_ns + OUTAGE_NS, 0.0)].map(|(time_ns, loss_rate)| Fault {
                time_ns,
                action: FaultAction::SetLossRate(direction, loss_rate),
            })
        });
    outages.collect()
}

/// Adds transfers in the storms: from the ingress relay's site past the transit relay, and from the watched
/// control center back to that site.
fn add_transfers(
    scenario: &mut Scenario,
    blocks: &[Window],
    bytes_per_second: u32,
) -> anyhow::Result<()> {
    let storms = blocks.iter().filter(|block| block.is_storm);
    let intervals_s = Vec::from_iter(
        storms.map(|block| [block.start_ns, block.end_ns].map(|time_ns| time_ns as f64 / 1e9)),
    );
    let mut add_endpoint = |site: u16| {
        scenario
            .network
            .add_endpoint(&format!("transfers-{site}"), &[2 * site, 2 * site + 1].map(RelayId))
    };
    let [ingress, center, far_center] = [add_endpoint(1)?, add_endpoint(2)?, add_endpoint(4)?];
    for (source, destination) in [(ingress, far_center), (center, ingress)] {
        let spec = FlowSpec {
            source,
            destinations: vec![destination],
            class: FlowClass::Other,
            deadline_ns: NS_PER_S,
            max_message_bytes: 64,
            burst_messages: 1,
            message_interval_ns: NS_PER_S,
            protection: Protection::Relay,
        };
        let name = format!("transfer-{source}");
        let transfer =
            Transfer { flow: name.clone(), bytes_per_second, intervals_s: intervals_s.clone() };
        scenario.manifest.transfers.push(transfer);
        scenario.flows.push(Flow {
            name,
            spec,
            has_explicit_protection: true,
            open_time_ns: 0,
            close_time_ns: None,
            is_standing: false,
        });
    }
    Ok(())
}
