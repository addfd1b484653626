//! The directory that every host of a run gets.

use std::collections::{BTreeMap, HashMap};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use flatwire_admission::Plan;
use flatwire_config::file::create_secret_file;
use flatwire_config::{FormatVersion, write_deployment};
use flatwire_model::{
    CircuitTable, Credential, DirectedLinkId, MAX_CLIENT_LATENCY_NS, NamePattern, Network, NodeId,
    RelayId, Schedule,
};
use flatwire_scenario::output::write_json;
use flatwire_scenario::{Flow, PlanArguments, Scenario};
use flatwire_setup::create_certificate;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::hosts::{Host, HostRole, list_host_indices, read_hosts};
use super::observer::select_observed_directions;
use super::placement::{
    assign_clients, assign_relays, find_host_pool, list_partial_attachments,
    match_hosts_to_schedules,
};
use crate::cluster::proxies::create_credential;
use crate::options::ClusterOptions;
use crate::run::{find_busiest_directions, plan_with_overrides};
use crate::wiring::{LinkEnds, Wiring, declare_min_latency, select_emulated_links};

/// The TLS identities in a work directory.
pub(super) const RELAY_IDENTITY: &str = "relay-api";
pub(super) const LOAD_IDENTITY: &str = "load-driver";
/// That of a proxy which serves only a planner. It has no endpoints, so its frames have no room for circuits.
pub(super) const PLANNER_IDENTITY: &str = "planner-proxy";
/// Every host measures its clock against this many, so that the run survives the restart of one.
pub(super) const REFERENCE_HOST_COUNT: usize = 2;
const PORTS_PER_LINK: usize = 4;

/// The options of `lab bundle`.
#[derive(Debug, clap::Args)]
pub struct BundleArguments {
    /// The scenario directory
    pub scenario: PathBuf,
    /// CSV with the columns address and, optionally, role (relays, load or planner) and cores
    #[arg(long, value_name = "FILE")]
    pub hosts: PathBuf,
    /// Receives the bundle, which holds the private keys of every node
    #[arg(long, value_name = "DIR")]
    pub output_directory: PathBuf,
    /// Upper limit of the one-way latency between two hosts. A link between hosts is
    /// declared with at least this latency, and only the rest is emulated
    #[arg(long, value_name = "US", default_value_t = 500)]
    pub network_latency_us: u32,
    /// Declare every link between hosts with exactly --network-latency-us, also a longer one. No
    /// latency is then emulated, which would take up to 0.8 cores of a relay's host
    #[arg(long)]
    pub no_added_latency: bool,
    /// Lower limit of the one-way latency between two hosts, for links and for clients
    #[arg(long, value_name = "US", default_value_t = 0)]
    pub network_min_latency_us: u32,
    /// Upper limit of the one-way latency of the fastest cells between two hosts
    #[arg(long, value_name = "US")]
    pub network_floor_latency_us: Option<u32>,
    /// The largest IP packet between two hosts, which becomes the mtu of the links between them
    #[arg(long, value_name = "BYTES", value_parser = clap::value_parser!(u16).range(576..))]
    pub network_mtu: Option<u16>,
    /// Lower limit on the capacity of a link between two hosts. A faster link serializes a slot
    /// sooner, which makes up for some of the latency between hosts
    #[arg(long, value_name = "BPS", default_value_t = 0)]
    pub min_capacity_bps: u64,
    /// Also emulate, and so rate-limit, the links that need no added latency or loss
    #[arg(long)]
    pub emulate_all_links: bool,
    /// Connect the load hosts to the relays without proxies, and run each planner with its relay.
    /// That saves the proxies' packets, but the links then show the load
    #[arg(long)]
    pub no_proxies: bool,
    /// The first of the consecutive ports that the hosts use
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u16).range(1..))]
    pub first_port: u16,
    /// Capture one direction each of the N links that carry the most flows
    #[arg(long, value_name = "N", default_value_t = 2)]
    pub capture: usize,
    /// Capture N directions at their far ends, busiest leased lines first, and test them for one size,
    /// one rate and a leak. Needs root on the hosts
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub observe: usize,
    /// Let each host's kernel limit the links that leave it to their capacities. Needs root and
    /// iproute2 on the hosts, and replaces their interface's default queueing discipline during the run
    #[arg(long)]
    pub limit_line_rates: bool,
    /// A schedule.csv whose rows replace the chosen schedules of their directions
    #[arg(long, value_name = "FILE")]
    pub schedule: Option<PathBuf>,
    /// The options that affect schedules.
    #[command(flatten)]
    pub plan: PlanArguments,
}

/// `bundle.json`. Hosts are referred to by their index.
#[derive(Serialize, Deserialize)]
pub(super) struct Layout {
    format_version: FormatVersion,
    /// Distinguishes the journals and echo packets of different bundles.
    pub id: u64,
    pub hosts: Vec<Host>,
    pub relay_hosts: Vec<usize>,
    pub endpoint_hosts: Vec<usize>,
    planner_hosts: Vec<usize>,
    pub captured_directions: Vec<DirectedLinkId>,
    pub observed_directions: Vec<DirectedLinkId>,
    pub limits_line_rates: bool,
    schedules: Vec<[Schedule; 2]>,
    circuits: CircuitTable,
    pub network_latency_ns: u64,
    emulates_all_links: bool,
    pub has_paced_attachments: bool,
    first_port: u16,
    credentials: Vec<Credential>,
}

/// `secrets.json`: the path in a work directory, and the content, of each key and certificate.
type Secrets = Vec<(PathBuf, String)>;

/// Plans the scenario, divides it among the hosts and writes the bundle. Returns the plan and
/// the flows that it has outcomes for.
pub fn write_bundle(arguments: &BundleArguments) -> anyhow::Result<(Plan, Vec<Flow>)> {
    let mut scenario = Scenario::read(&arguments.scenario)?;
    let hosts = read_hosts(&arguments.hosts)?;
    let has_paced_attachments =
        !arguments.no_proxies && hosts.iter().any(|host| host.role != HostRole::Relays);
    let network = &mut scenario.network;
    let port_count = (1 + PORTS_PER_LINK * network.links.len()).max(network.relays.len());
    let first_port = arguments.first_port;
    ensure!(
        usize::from(first_port) + port_count <= 1 << 16,
        "--first-port {first_port} leaves fewer than {port_count} ports"
    );
    let mut relay_hosts = assign_relays(network, &hosts);
    let network_latency_ns = u64::from(arguments.network_latency_us) * 1_000;
    let min_latency_ns =
        (u64::from(arguments.network_min_latency_us) * 1_000).min(network_latency_ns);
    for relay in &mut network.relays {
        relay.min_client_latency_ns = min_latency_ns.min(MAX_CLIENT_LATENCY_NS);
    }
    for link in &mut network.links {
        let [first_host, second_host] = link.relays.map(|relay| relay_hosts[relay.to_index()]);
        if first_host == second_host {
            declare_min_latency(link, 0);
        } else {
            link.capacity_bps = link.capacity_bps.max(arguments.min_capacity_bps);
            link.mtu = arguments.network_mtu.or(link.mtu);
            let fiber_ns = if arguments.no_added_latency { 0 } else { link.latency_ns };
            link.latency_ns = fiber_ns.max(network_latency_ns);
            declare_min_latency(link, network_latency_ns);
            link.min_latency_ns += min_latency_ns;
            let emulated_ns = link.latency_ns - network_latency_ns;
            link.floor_latency_ns = (arguments.network_floor_latency_us)
                .map(|floor_us| emulated_ns + u64::from(floor_us) * 1_000)
                .or(link.floor_latency_ns)
                .map(|floor_ns| floor_ns.clamp(link.min_latency_ns, link.latency_ns));
        }
    }
    let mut options = arguments.plan.to_options();
    options.host_pool = find_host_pool(&hosts, &relay_hosts).unwrap_or(options.host_pool);
    let plan = plan_with_overrides(&mut scenario, options, arguments.schedule.as_deref())?;
    let directory = &arguments.output_directory;
    scenario.write(&directory.join("scenario"))?;
    match_hosts_to_schedules(&scenario.network, &hosts, &mut relay_hosts);
    let [endpoint_hosts, planner_hosts] =
        assign_clients(&scenario, &hosts, &relay_hosts, has_paced_attachments);
    let identities = list_client_identities(&scenario.network, &endpoint_hosts, &relay_hosts);
    let credentials = write_secrets(&scenario, identities, &directory.join("secrets.json"))?;
    let directions = find_busiest_directions(&plan, usize::MAX);
    let layout = Layout {
        format_version: FormatVersion,
        observed_directions: select_observed_directions(
            &scenario,
            &relay_hosts,
            directions.clone(),
            arguments.observe,
        ),
        limits_line_rates: arguments.limit_line_rates,
        id: rand::random(),
        endpoint_hosts,
        planner_hosts,
        hosts,
        relay_hosts,
        captured_directions: select_one_per_link(directions, arguments.capture),
        schedules: scenario.network.links.iter().map(|link| link.schedules).collect(),
        circuits: scenario.network.circuits.clone(),
        network_latency_ns,
        emulates_all_links: arguments.emulate_all_links,
        has_paced_attachments,
        first_port,
        credentials,
    };
    write_json(&directory.join("bundle.json"), &layout)?;
    Ok((plan, scenario.flows))
}

/// A link has one emulator, and only on the sender's host does it see the send times.
fn select_one_per_link(directions: Vec<DirectedLinkId>, count: usize) -> Vec<DirectedLinkId> {
    let mut links = std::collections::HashSet::new();
    directions
        .into_iter()
        .filter(|direction| links.insert(direction.to_link()))
        .take(count)
        .collect()
}

/// Returns the certificate file and the private key file of a TLS identity.
pub(super) fn get_identity_files(work_directory: &Path, name: &str) -> [PathBuf; 2] {
    ["crt", "pem"].map(|extension| work_directory.join(name).with_extension(extension))
}

fn format_partial_identity(relay: RelayId, host: usize) -> String {
    format!("{LOAD_IDENTITY}-relay{}-host{host}", relay.0)
}

/// Returns the name and the endpoints of each TLS identity of clients. A relay sizes an attachment's frames for all
/// endpoints that its certificate permits, so a host that runs only some of them has a certificate for those.
fn list_client_identities(
    network: &Network,
    endpoint_hosts: &[usize],
    relay_hosts: &[usize],
) -> BTreeMap<String, Vec<NamePattern>> {
    let mut identities = BTreeMap::from([
        (LOAD_IDENTITY.to_owned(), vec![NamePattern::new("*")]),
        (PLANNER_IDENTITY.to_owned(), Vec::new()),
    ]);
    for (relay, host, names) in list_partial_attachments(network, endpoint_hosts) {
        if host != relay_hosts[relay.to_index()] {
            let patterns = names.into_iter().map(NamePattern::new).collect();
            identities.insert(format_partial_identity(relay, host), patterns);
        }
    }
    identities
}

/// Generates every key and certificate, and returns the credentials of `identities`.
fn write_secrets(
    scenario: &Scenario,
    identities: BTreeMap<String, Vec<NamePattern>>,
    path: &Path,
) -> anyhow::Result<Vec<Credential>> {
    let directory = tempfile::tempdir()?;
    let deployment = write_deployment(&scenario.network, directory.path(), |_, _| {}, |_, _| {})?;
    let nodes = deployment.relays.iter().map(|files| &files.config.node);
    let nodes = nodes.chain(deployment.planners.iter().map(|files| &files.config.node));
    let mut files = Vec::from_iter(nodes.map(|node| node.key_directory.join("node.key")));
    files.push(deployment.authority_key_file.clone());
    for name in identities.keys().map(String::as_str).chain([RELAY_IDENTITY]) {
        let [certificate_file, private_key_file] = get_identity_files(directory.path(), name);
        create_certificate(&certificate_file, &private_key_file)?;
        files.extend([certificate_file, private_key_file]);
    }
    let mut credentials = Vec::new();
    for (name, endpoints) in identities {
        let [certificate_file, _] = get_identity_files(directory.path(), &name);
        credentials.push(create_credential(&name, endpoints, &certificate_file)?);
    }
    let mut secrets = Secrets::new();
    for file in files {
        secrets.push((
            file.strip_prefix(directory.path())?.to_owned(),
            std::fs::read_to_string(&file)?,
        ));
    }
    if path.exists() {
        std::fs::remove_file(path)?;
    }
    create_secret_file(path, &serde_json::to_vec(&secrets)?)?;
    Ok(credentials)
}

pub(super) fn read_json<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let text = flatwire_scenario::table::read_text(path)?;
    serde_json::from_str(&text).with_context(|| path.display().to_string())
}

pub(super) struct Bundle {
    directory: PathBuf,
    pub layout: Layout,
    /// Has the planned schedules and circuits.
    pub scenario: Arc<Scenario>,
}

impl Bundle {
    pub(crate) fn read(directory: &Path) -> anyhow::Result<Self> {
        let layout: Layout = read_json(&directory.join("bundle.json"))?;
        let mut scenario = Scenario::read(&directory.join("scenario"))?;
        let network = &mut scenario.network;
        ensure!(
            [layout.schedules.len(), layout.relay_hosts.len(), layout.endpoint_hosts.len()]
                == [network.links.len(), network.relays.len(), network.endpoints.len()],
            "{}: the scenario was changed after the bundle was written",
            directory.display()
        );
        for (link, schedules) in network.links.iter_mut().zip(&layout.schedules) {
            link.schedules = *schedules;
        }
        network.policy.credentials.extend(layout.credentials.clone());
        network.circuits = layout.circuits.clone();
        // A flow attaches only with the protection and the exact interval that the plan had.
        let circuits = layout.circuits.iter_circuits().map(|circuit| (circuit.name, circuit.spec));
        let mut specs: HashMap<_, _> = circuits.collect();
        for flow in &mut scenario.flows {
            if let Some(spec) = specs.remove(&flow.name) {
                flow.spec = spec;
            }
        }
        Ok(Self { directory: directory.to_owned(), layout, scenario: scenario.into() })
    }

    /// Writes the keys and certificates that `work_directory` lacks.
    pub(crate) fn install_secrets(&self, work_directory: &Path) -> anyhow::Result<()> {
        for (relative_path, content) in read_json::<Secrets>(&self.directory.join("secrets.json"))?
        {
            let path = work_directory.join(relative_path);
            if !path.exists() {
                std::fs::create_dir_all(path.parent().unwrap_or(work_directory))?;
                create_secret_file(&path, content.as_bytes())?;
            }
        }
        Ok(())
    }

    /// Returns the TLS identity with which the endpoints of `host` attach to `relay`.
    pub(crate) fn get_load_identity(&self, relay: RelayId, host: usize) -> &str {
        let partial_name = format_partial_identity(relay, host);
        let mut names = self.layout.credentials.iter().map(|entry| entry.principal.name.as_str());
        names.find(|name| *name == partial_name).unwrap_or(LOAD_IDENTITY)
    }

    pub(crate) fn get_relay_host(&self, relay: RelayId) -> usize {
        self.layout.relay_hosts[relay.to_index()]
    }

    pub(crate) fn get_node_host(&self, node: NodeId) -> usize {
        match node {
            NodeId::Relay(relay) => self.get_relay_host(relay),
            NodeId::Planner(planner) => self.layout.planner_hosts[planner.to_index()],
        }
    }

    /// Returns the hosts whose clocks the others measure, in order of preference.
    pub(crate) fn list_reference_hosts(&self) -> Vec<usize> {
        let hosts = [HostRole::Load, HostRole::Relays]
            .into_iter()
            .flat_map(|role| list_host_indices(&self.layout.hosts, role));
        hosts.take(REFERENCE_HOST_COUNT).collect()
    }

    /// Returns the UDP port of the echo service.
    pub(crate) fn get_echo_port(&self) -> u16 {
        self.layout.first_port
    }

    /// Returns the TCP address of the relay's API. `addresses` is indexed by host.
    pub(crate) fn get_api_address(&self, addresses: &[Ipv4Addr], relay: RelayId) -> SocketAddrV4 {
        SocketAddrV4::new(addresses[self.get_relay_host(relay)], self.layout.first_port + relay.0)
    }

    /// Returns the wiring as `host` sees it. `addresses` is indexed by host.
    pub(crate) fn create_wiring(&self, addresses: &[Ipv4Addr], host: usize) -> Wiring {
        let (layout, network) = (&self.layout, &self.scenario.network);
        let get_hosts = |link_index: usize| {
            network.links[link_index].relays.map(|relay| self.get_relay_host(relay))
        };
        let get_latency_ns = |link_index| match get_hosts(link_index) {
            [first, second] if first == second => 0,
            _ => layout.network_latency_ns,
        };
        let options = ClusterOptions {
            captured_directions: layout.captured_directions.clone(),
            emulates_all_links: layout.emulates_all_links,
            ..ClusterOptions::new("")
        };
        let is_emulated = select_emulated_links(&self.scenario, &options, get_latency_ns);
        let links = is_emulated.into_iter().enumerate().map(|(link_index, is_emulated)| {
            let hosts = get_hosts(link_index);
            let captured = layout
                .captured_directions
                .iter()
                .find(|direction| direction.to_link().to_index() == link_index);
            // The host with fewer relays has more time to spare.
            let default_side = std::cmp::min_by_key(link_index % 2, 1 - link_index % 2, |&side| {
                layout.relay_hosts.iter().filter(|&&host| host == hosts[side]).count()
            });
            let emulator_host =
                hosts[captured.map_or(default_side, |direction| direction.to_side())];
            let get_address = |host: usize, offset: usize| {
                SocketAddrV4::new(
                    addresses[host],
                    layout.first_port + (1 + PORTS_PER_LINK * link_index + offset) as u16,
                )
            };
            LinkEnds {
                relay_addresses: [0, 1].map(|side| get_address(hosts[side], side)),
                emulator_addresses: is_emulated
                    .then(|| [2, 3].map(|offset| get_address(emulator_host, offset))),
                is_emulator_local: emulator_host == host,
                network_latency_ns: get_latency_ns(link_index),
            }
        });
        let relays = (0..network.relays.len()).map(RelayId::from_index);
        Wiring {
            links: links.collect(),
            local_relays: relays.filter(|&relay| self.get_relay_host(relay) == host).collect(),
            namespaces: None,
            _reservation: None,
        }
    }
}
