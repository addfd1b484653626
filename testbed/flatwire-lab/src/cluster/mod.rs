//! The relays and planners of a scenario as running processes.

mod faults;
mod helper;
mod launch;
mod planner_proxy;
mod process;
pub(crate) mod proxies;
mod stalls;
mod status;
mod summary;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, OnceLock, mpsc};

use anyhow::Context;
use flatwire_client::{Client, ConnectOptions};
use flatwire_config::Deployment;
use flatwire_model::{DirectedLinkId, Network, NodeId, RelayId};
use flatwire_scenario::Scenario;
use helper::TemporaryDirectory;
pub use helper::{HelperCommand, NodeEnvironment};
pub(crate) use launch::raise_file_limit;
use process::Process;
pub use process::ProcessUsage;
use proxies::LocalProxies;
pub use summary::{ClusterSummary, NodeSummary};
use tokio::task::{JoinSet, spawn_blocking};

use crate::capture::{CaptureSockets, CaptureSource, Captures, DatagramTap};
use crate::cores::CorePlan;
use crate::emulator::{Emulator, EmulatorStatistics};
use crate::options::ClusterOptions;
use crate::threads::{ThreadGroup, lock_mutex};
use crate::wiring::Wiring;

/// Running relays, planners and emulated links. Dropping it kills the processes and removes the
/// namespaces and any temporary directory.
pub struct Cluster {
    // Fields are dropped in this order.
    stall_thread: ThreadGroup<()>,
    _proxies: Option<LocalProxies>,
    processes: BTreeMap<NodeId, Arc<Mutex<Process>>>,
    _planner_proxies: JoinSet<()>,
    emulator: Emulator,
    _spinners: ThreadGroup<()>,
    wiring: Wiring,
    _temporary_directory: Option<TemporaryDirectory>,
    work_directory: PathBuf,
    scenario: Arc<Scenario>,
    options: ClusterOptions,
    deployment: Deployment,
    core_plan: CorePlan,
    /// Indexed by `PlannerId`.
    partition_flags: Vec<Arc<AtomicBool>>,
    fault_expander: Mutex<flatwire_replay::FaultExpander>,
    launch_ns: u64,
    cold_start_ns: OnceLock<u64>,
    replay_start_ns: Arc<OnceLock<u64>>,
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // The processes then exit in parallel, before each is waited for.
        for process in self.processes.values() {
            lock_mutex(process).send_signal(nix::sys::signal::Signal::SIGKILL);
        }
    }
}

impl Cluster {
    /// Starts every relay and planner with the schedules in `scenario.network`, and waits until
    /// the cluster can admit flows. It opens no flow and injects no fault.
    pub async fn start(
        scenario: impl Into<Arc<Scenario>>,
        mut options: ClusterOptions,
    ) -> anyhow::Result<Self> {
        let mut scenario = scenario.into();
        let mut proxies = LocalProxies::prepare(&mut scenario, &mut options)?;
        raise_file_limit()?;
        let inputs = (Arc::clone(&scenario), options.clone());
        let wiring = spawn_blocking(move || Wiring::create(&inputs.0, &inputs.1)).await??;
        let mut cluster = Self::launch(scenario, options, wiring).await?;
        proxies.as_mut().map(|proxies| proxies.start_threads(&cluster)).transpose()?;
        cluster._proxies = proxies;
        cluster.wait_until_ready().await?;
        Ok(cluster)
    }

    /// Returns the scenario that the cluster was started from.
    pub fn get_scenario(&self) -> &Arc<Scenario> {
        &self.scenario
    }

    /// Returns the options that the cluster was started with.
    pub fn get_options(&self) -> &ClusterOptions {
        &self.options
    }

    /// Returns the network as it was deployed, with addresses and public keys.
    pub fn get_network(&self) -> &Network {
        self.deployment.network.get_network()
    }

    /// Returns the configuration files, sockets and keys of the nodes.
    pub fn get_deployment(&self) -> &Deployment {
        &self.deployment
    }

    /// Returns the directory that holds the deployment.
    pub fn get_work_directory(&self) -> &Path {
        &self.work_directory
    }

    /// Returns the division of the host's cores.
    pub fn get_core_plan(&self) -> &CorePlan {
        &self.core_plan
    }

    /// Returns the time from the first process's start until the cluster was first ready.
    pub fn get_cold_start_ns(&self) -> Option<u64> {
        self.cold_start_ns.get().copied()
    }

    /// Returns a cell that receives the time 0 of the cluster's first replay, shortly before it.
    pub fn watch_replay_start(&self) -> Arc<OnceLock<u64>> {
        Arc::clone(&self.replay_start_ns)
    }

    /// Runs `body` in the network namespace of `relay`, if it has one.
    pub fn run_in_relay_namespace<T: Send>(
        &self,
        relay: RelayId,
        body: impl FnOnce() -> anyhow::Result<T> + Send,
    ) -> anyhow::Result<T> {
        match &self.wiring.namespaces {
            Some(namespaces) => namespaces.relays[relay.to_index()].run_inside(body),
            None => body(),
        }
    }

    /// Returns the emulator's counters since the previous call.
    pub fn take_emulator_statistics(&self) -> EmulatorStatistics {
        self.emulator.take_statistics()
    }

    /// Returns the relays that run on this host.
    pub fn get_local_relays(&self) -> &[RelayId] {
        &self.wiring.local_relays
    }

    /// Finds a relay by name.
    pub fn find_relay(&self, name: &str) -> anyhow::Result<RelayId> {
        self.get_network().find_relay(name).with_context(|| format!("no relay is named {name:?}"))
    }

    /// Returns the Unix socket of the relay's API.
    pub fn get_api_socket(&self, relay: RelayId) -> &Path {
        &self.deployment.relays[relay.to_index()].config.api.socket
    }

    /// Returns the API sockets of the endpoint's home relays.
    pub fn get_home_sockets(&self, endpoint: &str) -> anyhow::Result<Vec<&Path>> {
        let network = self.get_network();
        let id = network
            .find_endpoint(endpoint)
            .with_context(|| format!("no endpoint is named {endpoint:?}"))?;
        Ok(network
            .get_endpoint(id)
            .home_relays
            .iter()
            .map(|&relay| self.get_api_socket(relay))
            .collect())
    }

    /// Attaches a client that only sends.
    pub async fn connect_sender(&self, endpoint: &str) -> anyhow::Result<Client> {
        Ok(Client::connect(ConnectOptions::new(endpoint, self.get_home_sockets(endpoint)?)?)
            .await?)
    }

    /// Attaches a client that is the endpoint's receiver. It can also send.
    pub async fn connect_receiver(&self, endpoint: &str) -> anyhow::Result<Client> {
        let options = ConnectOptions::new(endpoint, self.get_home_sockets(endpoint)?)?;
        Ok(Client::connect(options.enable_receiving()).await?)
    }

    /// Returns the process ID of a node that runs on this host.
    pub fn get_pid(&self, node: NodeId) -> Option<u32> {
        lock_mutex(self.processes.get(&node)?).get_pid()
    }

    /// Returns the CPU time and peak memory of each node on this host.
    pub fn read_usage(&self) -> BTreeMap<NodeId, ProcessUsage> {
        self.processes
            .iter()
            .map(|(&node, process)| (node, lock_mutex(process).read_usage()))
            .collect()
    }

    /// Fails, with the end of its log, if a process has exited other than by an injected fault.
    pub fn check_processes(&self) -> anyhow::Result<()> {
        self.processes.values().try_for_each(|process| lock_mutex(process).check_running())
    }

    /// Starts writing `A__B.pcap` in `directory` for each of the options' `captured_directions`.
    pub fn start_captures(&self, directory: &Path) -> anyhow::Result<Captures> {
        self.start_captures_with_sockets(directory, self.open_capture_sockets()?)
    }

    /// Opens a packet socket for each captured direction, if the links have interfaces. Each takes
    /// tens of milliseconds.
    pub(crate) fn open_capture_sockets(&self) -> anyhow::Result<CaptureSockets> {
        let Some(namespaces) = &self.wiring.namespaces else { return Ok(CaptureSockets::new()) };
        let sockets = self.options.captured_directions.iter().map(|&direction| {
            let ends = self.wiring.get_ends(direction);
            Ok((direction, namespaces.open_capture_socket(self.get_network(), ends, direction)?))
        });
        sockets.collect()
    }

    /// Like [`Self::start_captures`], with the result of [`Self::open_capture_sockets`].
    pub(crate) fn start_captures_with_sockets(
        &self,
        directory: &Path,
        mut sockets: CaptureSockets,
    ) -> anyhow::Result<Captures> {
        let mut sources = Vec::new();
        for &direction in &self.options.captured_directions {
            std::fs::create_dir_all(directory).with_context(|| directory.display().to_string())?;
            let source = match sockets.remove(&direction) {
                Some(socket) => CaptureSource::Interface(socket),
                None => self.open_capture_source(direction)?,
            };
            sources.push((direction, source));
        }
        Captures::start(
            self.get_network(),
            directory,
            sources,
            self.options.capture_snapshot_bytes,
            &self.core_plan.shared_cores,
        )
    }

    fn open_capture_source(&self, direction: DirectedLinkId) -> anyhow::Result<CaptureSource> {
        let ends = self.wiring.get_ends(direction);
        let (sender, batches) = mpsc::channel();
        self.emulator.attach_tap(direction, DatagramTap(sender))?;
        Ok(CaptureSource::Emulator {
            batches,
            addresses: ends.get_packet_addresses(direction.to_side()),
        })
    }
}
