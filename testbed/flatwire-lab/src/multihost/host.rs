//! One host's share of a run.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use flatwire_attachment::{DEFAULT_FRAME_BYTES, PLANNER_FRAME_BYTES};
use flatwire_client::{RelayAddress, TlsAddress};
use flatwire_config::TlsConfig;
use flatwire_model::{NS_PER_MS, NS_PER_S, NodeId, PlannerId, RelayId};
use flatwire_relay::ProxyOptions;
use flatwire_report::Check;
use flatwire_scenario::FaultAction;
use indicatif::ProgressBar;

use super::activity::record_activity;
use super::bundle::{Bundle, LOAD_IDENTITY, PLANNER_IDENTITY, RELAY_IDENTITY, get_identity_files};
use super::echo::{EchoService, Peer};
use super::journal::{Journal, Record};
use super::line_rates::LineRates;
use super::observer::{Observer, reduce_captures};
use crate::clock::{get_time_until, read_clock_ns, sleep_until};
use crate::cluster::proxies::start_proxies;
use crate::cluster::{Cluster, raise_file_limit};
use crate::load::LoadOptions;
use crate::options::ClusterOptions;
use crate::run::session::Session;
use crate::run::{Recording, SchedulingArguments};
use crate::threads::ThreadGroup;

/// Preparation ends this long before the start time, which covers the difference between clocks.
const PREPARATION_MARGIN_NS: u64 = NS_PER_S;
/// The endpoints outlive the recording by this long, and the relays the endpoints, so that no other
/// host records their stop as a fault.
const STOP_DELAY: Duration = Duration::from_secs(1);
const SYNC_INTERVAL: Duration = Duration::from_millis(250);

/// The options of `lab host`.
#[derive(Debug, clap::Args)]
pub struct HostArguments {
    /// The bundle directory
    pub bundle: PathBuf,
    /// This host's address in the host list
    #[arg(long, value_name = "ADDRESS")]
    pub host: String,
    /// The scenario's time 0 as Unix time, equal on all hosts
    #[arg(long, value_name = "SECONDS")]
    pub start_time: u32,
    /// How long before the start time the initial flows are opened. Every host must be up by then
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    pub open_lead_time: u32,
    /// Start the relays and planners this long before the start time, and not at once. With the same
    /// value on every host, the report's cold start is that of the whole grid
    #[arg(long, value_name = "SECONDS")]
    pub launch_lead_time: Option<u32>,
    /// Receives this host's journal, captures and logs
    #[arg(long, value_name = "DIR")]
    pub output_directory: PathBuf,
    /// Holds the nodes' keys and disks. After a power loss, repeat the command to resume from it
    #[arg(long, value_name = "DIR")]
    pub work_directory: PathBuf,
    /// Store at most this many bytes of each captured frame
    #[arg(long, value_name = "N", default_value_t = u16::MAX, value_parser = clap::value_parser!(u16).range(64..))]
    pub capture_snapshot_bytes: u16,
    /// Run no timer probe. Its wake-ups hide some of the load, so a leak test should omit it
    #[arg(long)]
    pub no_timer_probe: bool,
    /// The priorities of the processes.
    #[command(flatten)]
    pub scheduling: SchedulingArguments,
}

struct HostRun<'a> {
    arguments: &'a HostArguments,
    bundle: Arc<Bundle>,
    host: usize,
    /// Indexed by host.
    addresses: Arc<[Ipv4Addr]>,
    agreed_start_ns: u64,
    /// The number of earlier starts of this host in this run.
    attempt: usize,
    work_directory: PathBuf,
    output_directory: PathBuf,
    journal: Arc<Journal>,
}

/// Runs this host's relays, planners, endpoints and faults, and records what they see.
pub async fn run_host(arguments: &HostArguments, progress: &ProgressBar) -> anyhow::Result<()> {
    raise_file_limit()?;
    let run = HostRun::prepare(arguments)?;
    let mut sync_thread = start_journal_sync(run.journal.clone())?;
    let echo = run.start_echo_service()?;
    let wiring = run.bundle.create_wiring(&run.addresses, run.host);
    let (layout, scenario) = (&run.bundle.layout, &run.bundle.scenario);
    let apply_line_rates = || LineRates::apply(&scenario.network, &wiring, run.addresses[run.host]);
    let _line_rates = layout.limits_line_rates.then(apply_line_rates).transpose()?;
    // A capture that a power loss has interrupted cannot be tested.
    let directions = if run.attempt == 0 { &layout.observed_directions[..] } else { &[] };
    let observer = Observer::start(
        &scenario.network,
        &wiring,
        directions,
        run.work_directory.join("observer"),
    )?;
    let cluster =
        Cluster::launch(run.bundle.scenario.clone(), run.create_cluster_options()?, wiring).await?;
    let mut proxies =
        start_proxies(run.list_proxies(&cluster), cluster.get_options().allows_realtime)?;
    run.journal.append_record(&Record::Launched { time_ns: read_clock_ns() })?;
    run.journal.sync_to_disk()?;
    let Recording { start_ns, mut run_info, .. } = tokio::select! {
        recording = run.replay_share(&cluster, &echo, progress) => recording?,
        Err(error) = record_activity(&cluster, &run.journal) => return Err(error),
    };
    let capture_directory = observer.map(Observer::stop_captures).transpose()?;
    run_info.details["round_trips"] = serde_json::to_value(echo.finish()?)?;
    run_info.details["cold_start_ns"] = run_info.cold_start_ns.into();
    let mut probe = run_info.timer_probe.take().unwrap_or_default();
    if cluster.get_options().captured_directions.is_empty() {
        probe.stalls.retain(|stall| stall.end - stall.start > NS_PER_MS);
        run_info.core_probes.iter_mut().for_each(|probe| probe.result.stalls.clear());
    }
    sync_thread.stop_threads().swap_remove(0)?;
    run.journal
        .append_record(&Record::Finished { run_info: serde_json::to_string(&run_info)?, probe })?;
    progress.finish_and_clear();
    run.journal.sync_to_disk()?;
    tokio::time::sleep(STOP_DELAY).await;
    proxies.stop_threads().into_iter().collect::<anyhow::Result<()>>()?;
    drop(cluster);
    capture_directory.map_or(Ok(()), |directory| {
        reduce_captures(scenario, start_ns, &directory, &run.output_directory)
    })
}

fn start_journal_sync(journal: Arc<Journal>) -> std::io::Result<ThreadGroup<anyhow::Result<()>>> {
    let mut threads = ThreadGroup::new();
    threads.spawn_thread("journal-sync", move |stop_flag| {
        while !stop_flag.is_set() {
            journal.append_record(&Record::Heartbeat { time_ns: read_clock_ns() })?;
            journal.sync_to_disk()?;
            std::thread::sleep(SYNC_INTERVAL);
        }
        Ok(())
    })?;
    Ok(threads)
}

impl<'a> HostRun<'a> {
    fn prepare(arguments: &'a HostArguments) -> anyhow::Result<Self> {
        let HostArguments { host: address, start_time, .. } = arguments;
        let bundle = Arc::new(Bundle::read(&arguments.bundle)?);
        let hosts = &bundle.layout.hosts;
        let host = hosts.iter().position(|host| host.address.eq_ignore_ascii_case(address));
        let host =
            host.with_context(|| format!("--host {address} is not in the bundle's host list"))?;
        let addresses =
            hosts.iter().map(|host| host.resolve_address()).collect::<Result<_, _>>()?;
        let agreed_start_ns = u64::from(*start_time) * NS_PER_S;
        let end_ns = agreed_start_ns + bundle.scenario.manifest.duration_ns();
        ensure!(
            read_clock_ns() < end_ns,
            "the run with --start-time {start_time} has already ended"
        );
        let get_directory =
            |attempt| arguments.output_directory.join(format!("{start_time}-host{host}-{attempt}"));
        let attempt =
            (0..usize::MAX).take_while(|&attempt| get_directory(attempt).exists()).count();
        let output_directory = get_directory(attempt);
        std::fs::create_dir_all(&output_directory)
            .with_context(|| output_directory.display().to_string())?;
        let journal = Arc::new(Journal::create(&output_directory)?);
        journal.append_record(&Record::Header {
            bundle_id: bundle.layout.id,
            agreed_start_ns,
            host,
            attempt,
        })?;
        let work_directory = std::path::absolute(&arguments.work_directory)?
            .join(format!("{start_time}-host{host}"));
        bundle.install_secrets(&work_directory)?;
        Ok(Self {
            arguments,
            bundle,
            host,
            addresses,
            agreed_start_ns,
            attempt,
            work_directory,
            output_directory,
            journal,
        })
    }

    fn start_echo_service(&self) -> anyhow::Result<EchoService> {
        let (bundle, network) = (&self.bundle, &self.bundle.scenario.network);
        let get_address =
            |host: usize| SocketAddrV4::new(self.addresses[host], bundle.get_echo_port());
        let create_peer = |host| Peer::new(get_address(host), 2 * bundle.layout.network_latency_ns);
        let mut peers = BTreeMap::new();
        for host in bundle.list_reference_hosts() {
            peers.entry(host).or_insert_with(|| create_peer(host)).is_reference = true;
        }
        let outgoing = network
            .iter_directions()
            .filter(|&direction| self.is_local(network.get_sender(direction)));
        let neighbors = outgoing.map(|direction| network.get_receiver(direction));
        let endpoints = network.endpoints.iter().zip(&bundle.layout.endpoint_hosts);
        let homes = endpoints
            .flat_map(|(endpoint, &host)| endpoint.home_relays.iter().map(move |&id| (host, id)));
        let planners = network.planners.iter().enumerate().map(|(index, planner)| {
            (bundle.get_node_host(NodeId::Planner(PlannerId::from_index(index))), planner.relay)
        });
        // A client's host sends no request while it stalls, so only the relay's requests show that.
        let attached = homes.chain(planners).filter_map(|(host, relay)| match host == self.host {
            true => Some(bundle.get_relay_host(relay)),
            false => self.is_local(relay).then_some(host),
        });
        for host in neighbors.map(|relay| bundle.get_relay_host(relay)).chain(attached) {
            peers.entry(host).or_insert_with(|| create_peer(host)).is_neighbor = true;
        }
        peers.remove(&self.host);
        EchoService::start(
            bundle.layout.id,
            get_address(self.host),
            peers,
            &self.journal,
            self.agreed_start_ns,
        )
    }

    fn is_local(&self, relay: RelayId) -> bool {
        self.bundle.get_relay_host(relay) == self.host
    }

    fn create_cluster_options(&self) -> anyhow::Result<ClusterOptions> {
        let (bundle, addresses) = (self.bundle.clone(), self.addresses.clone());
        let captured = bundle.layout.captured_directions.iter().copied();
        let identity_files = get_identity_files(&self.work_directory, RELAY_IDENTITY);
        Ok(ClusterOptions {
            work_directory: Some(self.work_directory.clone()),
            log_directory: Some(self.output_directory.join("logs")),
            captured_directions: captured
                .filter(|&direction| self.is_local(bundle.scenario.network.get_sender(direction)))
                .collect(),
            capture_snapshot_bytes: self.arguments.capture_snapshot_bytes,
            max_probe_count: if self.arguments.no_timer_probe { 0 } else { usize::MAX },
            local_planners: Some(self.list_local_planners()),
            launch_time_ns: self.arguments.launch_lead_time.map_or(0, |lead_s| {
                self.agreed_start_ns.saturating_sub(u64::from(lead_s) * NS_PER_S)
            }),
            intercepts_planners: (bundle.scenario.faults.iter())
                .any(|fault| matches!(fault.action, FaultAction::PartitionPlanner(_))),
            edit_relay: Arc::new(move |relay, config| {
                let [certificate_file, private_key_file] = identity_files.clone();
                let listen_address = bundle.get_api_address(&addresses, relay).into();
                config.api.tls =
                    Some(TlsConfig { listen_address, certificate_file, private_key_file });
            }),
            ..self.arguments.scheduling.create_options()?
        })
    }

    fn list_local_planners(&self) -> Vec<PlannerId> {
        let planners = (0..self.bundle.scenario.network.planners.len()).map(PlannerId::from_index);
        planners
            .filter(|&planner| self.bundle.get_node_host(NodeId::Planner(planner)) == self.host)
            .collect()
    }

    fn get_tls_address(&self, relay: RelayId, identity: &str) -> TlsAddress {
        let [relay_certificate_file, _] = get_identity_files(&self.work_directory, RELAY_IDENTITY);
        let [certificate_file, private_key_file] =
            get_identity_files(&self.work_directory, identity);
        let address = self.bundle.get_api_address(&self.addresses, relay).to_string();
        TlsAddress { address, relay_certificate_file, certificate_file, private_key_file }
    }

    /// Returns a proxy for each relay of another host that this one uses, on that relay's socket paths.
    fn list_proxies(&self, cluster: &Cluster) -> impl Iterator<Item = ProxyOptions> {
        let (layout, network) = (&self.bundle.layout, &self.bundle.scenario.network);
        let endpoints = network.endpoints.iter().zip(&layout.endpoint_hosts);
        let endpoints = endpoints.filter(|(_, host)| **host == self.host);
        let homes = BTreeSet::from_iter(
            endpoints.flat_map(|(endpoint, _)| endpoint.home_relays.iter().copied()),
        );
        let planner_relays = Vec::from_iter(
            self.list_local_planners()
                .iter()
                .map(|planner| network.planners[planner.to_index()].relay),
        );
        let mut relays = homes.clone();
        relays.extend(&planner_relays);
        relays.retain(|&relay| layout.has_paced_attachments && !self.is_local(relay));
        relays.into_iter().map(move |relay| {
            let api = &cluster.get_deployment().relays[relay.to_index()].config.api;
            let identity = match homes.contains(&relay) {
                true => self.bundle.get_load_identity(relay, self.host),
                false => PLANNER_IDENTITY,
            };
            ProxyOptions {
                relay: self.get_tls_address(relay, identity),
                frame_bytes: if planner_relays.contains(&relay) {
                    PLANNER_FRAME_BYTES
                } else {
                    DEFAULT_FRAME_BYTES
                },
                socket: api.socket.clone(),
                planner_socket: api.planner_socket.clone(),
                users: Vec::new(),
            }
        })
    }

    fn create_load_options(&self, cluster: &Cluster) -> LoadOptions {
        let mut options = LoadOptions::new(cluster);
        let relays = (0..options.relay_addresses.len()).map(RelayId::from_index);
        let is_paced = self.bundle.layout.has_paced_attachments;
        for relay in relays.filter(|&relay| !is_paced && !self.is_local(relay)) {
            options.relay_addresses[relay.to_index()] =
                RelayAddress::Tls(self.get_tls_address(relay, LOAD_IDENTITY));
        }
        options.is_local_endpoint =
            self.bundle.layout.endpoint_hosts.iter().map(|&host| host == self.host).collect();
        options.detach_delay = STOP_DELAY;
        options.has_precise_timers = cluster.get_local_relays().is_empty();
        if self.attempt > 0 {
            options.skipped_ns =
                (read_clock_ns() + PREPARATION_MARGIN_NS).saturating_sub(self.agreed_start_ns);
        }
        let journal = self.journal.clone();
        options.sink = Arc::new(move |observations| {
            if observations.is_empty() {
                return Ok(());
            }
            journal.append_record(&Record::Observations(std::mem::take(observations)))
        });
        options
    }

    /// Returns the start time on this host's clock. It is read on the first reference host's clock,
    /// so that bursts coincide, and so it moves as the two clocks drift.
    fn get_local_start_ns(&self, echo: &EchoService) -> u64 {
        let samples = echo.best_samples.borrow();
        let sample = samples.get(&self.bundle.list_reference_hosts()[0]);
        sample.map_or(self.agreed_start_ns, |sample| sample.to_local_ns(self.agreed_start_ns))
    }

    /// Returns the interval in which all hosts request the initial flows. A flow that is requested
    /// before the other hosts are up finds no route. The last fifth is left for the answers.
    fn get_open_interval_ns(&self, echo: &EchoService) -> Range<u64> {
        let lead_ns = u64::from(self.arguments.open_lead_time) * NS_PER_S;
        let first_ns = self.get_local_start_ns(echo).saturating_sub(lead_ns);
        first_ns..first_ns + lead_ns.saturating_sub(PREPARATION_MARGIN_NS) / 5 * 4
    }

    /// Prepares until shortly before the start time, and then replays whether or not it is ready.
    async fn replay_share(
        &self,
        cluster: &Cluster,
        echo: &EchoService,
        progress: &ProgressBar,
    ) -> anyhow::Result<Recording> {
        let deadline_ns = self.agreed_start_ns.saturating_sub(PREPARATION_MARGIN_NS);
        progress.set_message("waiting for the other hosts");
        let readiness = cluster.wait_until_ready_within(get_time_until(deadline_ns)).await;
        let load_options = LoadOptions {
            open_interval_ns: self.get_open_interval_ns(echo),
            ..self.create_load_options(cluster)
        };
        let session = Session::start(cluster, load_options, progress)?;
        let opening =
            tokio::time::timeout(get_time_until(deadline_ns), session.wait_for_initial_flows())
                .await;
        let error = match (readiness, opening) {
            (Err(error), _) | (_, Ok(Err(error))) => Some(format!("{error:#}")),
            (_, Err(_)) => {
                Some("the initial flows were not open; raise --open-lead-time".to_owned())
            }
            _ => None,
        };
        sleep_until(deadline_ns).await;
        let get_start_ns = || self.get_local_start_ns(echo);
        let mut recording =
            session.replay_from(get_start_ns, &self.output_directory.join("captures")).await?;
        let name = format!("host {} ready at the start time", self.arguments.host);
        let error = error.filter(|_| self.attempt == 0);
        recording.run_info.checks.extend(error.map(|detail| Check {
            name,
            has_passed: false,
            detail,
        }));
        Ok(recording)
    }
}
