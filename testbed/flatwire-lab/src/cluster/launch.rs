//! Writes a deployment and starts this host's share of it.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, OnceLock};

use anyhow::{Context, ensure};
use flatwire_config::{Deployment, write_deployment};
use flatwire_model::{NodeId, PlannerId};
use flatwire_scenario::Scenario;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::net::UnixListener;
use tokio::task::JoinSet;

use super::helper::TemporaryDirectory;
use super::planner_proxy::run_proxy;
use super::process::{Process, ProcessSpec};
use super::{Cluster, lock_mutex};
use crate::clock::{read_clock_ns, sleep_until};
use crate::cores::{CorePlan, keep_cores_awake};
use crate::emulator::Emulator;
use crate::options::ClusterOptions;
use crate::threads::ThreadGroup;
use crate::wiring::Wiring;

/// Marks a planner whose disk the lab has initialized once, so that a wiped one stays empty.
const INITIALIZED_MARKER: &str = "initialized";

/// A large cluster needs more descriptors than the usual soft limit of 1,024.
pub(crate) fn raise_file_limit() -> nix::Result<()> {
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit)
}

impl Cluster {
    /// Starts the emulator and the processes without waiting for them.
    pub(crate) async fn launch(
        scenario: Arc<Scenario>,
        options: ClusterOptions,
        wiring: Wiring,
    ) -> anyhow::Result<Self> {
        let (work_directory, temporary_directory) = match &options.work_directory {
            Some(directory) => (std::path::absolute(directory)?, None),
            None => {
                let directory = TemporaryDirectory::create(&options.executable)?;
                (directory.path.clone(), Some(directory))
            }
        };
        let log_directory =
            options.log_directory.clone().unwrap_or_else(|| work_directory.join("logs"));
        for directory in [&work_directory, &log_directory] {
            std::fs::create_dir_all(directory).with_context(|| directory.display().to_string())?;
        }
        let core_plan = CorePlan::new(&scenario, &wiring, &options)?;
        let mut cluster = Self {
            deployment: deploy_network(&scenario, &work_directory, &options, &wiring, &core_plan)?,
            stall_thread: ThreadGroup::new(),
            _proxies: None,
            processes: BTreeMap::new(),
            _planner_proxies: JoinSet::new(),
            emulator: Emulator::start(
                &scenario,
                &wiring,
                &core_plan,
                options.host_traces.as_deref(),
            )?,
            _spinners: keep_cores_awake(if options.keeps_emulator_awake {
                &core_plan.emulator_cores
            } else {
                &[]
            })?,
            _temporary_directory: temporary_directory,
            partition_flags: scenario
                .network
                .planners
                .iter()
                .map(|_| Arc::<AtomicBool>::default())
                .collect(),
            fault_expander: Mutex::default(),
            launch_ns: 0,
            cold_start_ns: OnceLock::new(),
            replay_start_ns: Arc::default(),
            wiring,
            work_directory,
            scenario,
            options,
            core_plan,
        };
        for node in cluster.list_local_nodes() {
            if let NodeId::Planner(planner) = node {
                cluster.prepare_planner(planner)?;
            }
            let process = Process::new(cluster.create_process_spec(node, &log_directory));
            cluster.processes.insert(node, Arc::new(process.into()));
        }
        sleep_until(cluster.options.launch_time_ns).await;
        cluster.launch_ns = read_clock_ns();
        for process in cluster.processes.values() {
            lock_mutex(process).restart()?;
            // A caller that waits for a signal can cancel the launch here.
            tokio::task::yield_now().await;
        }
        cluster.start_stalls()?;
        Ok(cluster)
    }

    fn list_local_nodes(&self) -> Vec<NodeId> {
        let (network, relays) = (self.get_network(), &self.wiring.local_relays);
        let planners = (0..network.planners.len()).map(PlannerId::from_index);
        let planners = planners.filter(|planner| match &self.options.local_planners {
            Some(local_planners) => local_planners.contains(planner),
            None => relays.contains(&network.planners[planner.to_index()].relay),
        });
        let planners = planners.map(NodeId::Planner);
        relays.iter().copied().map(NodeId::Relay).chain(planners).collect()
    }

    /// Initializes the planner's disk on the first launch, and starts its proxy.
    fn prepare_planner(&mut self, planner: PlannerId) -> anyhow::Result<()> {
        let files = &self.deployment.planners[planner.to_index()];
        let marker = files.config_file.with_file_name(INITIALIZED_MARKER);
        if !marker.exists() {
            let executable = self.options.get_node_executable();
            let output = Command::new(executable)
                .args(["planner", "init", "--config"])
                .arg(&files.config_file)
                .output();
            let output = output.with_context(|| format!("cannot run {}", executable.display()))?;
            ensure!(
                output.status.success(),
                "planner init failed: {}",
                String::from_utf8_lossy(&output.stderr)
            );
            std::fs::File::create(marker)?.sync_all()?;
        }
        let proxy_socket = &files.config.relay_socket;
        if proxy_socket.symlink_metadata().is_ok() {
            std::fs::remove_file(proxy_socket)?;
        }
        let relay = self.get_network().get_host_relay(NodeId::Planner(planner));
        let relay_socket = self.get_client_sockets(relay).planner_socket;
        let relay_socket = relay_socket.context("the planner's relay has no planner_socket")?;
        if !self.options.intercepts_planners {
            return Ok(std::os::unix::fs::symlink(relay_socket, proxy_socket)?);
        }
        let listener =
            UnixListener::bind(proxy_socket).with_context(|| proxy_socket.display().to_string())?;
        self._planner_proxies.spawn(run_proxy(
            listener,
            relay_socket,
            self.partition_flags[planner.to_index()].clone(),
        ));
        Ok(())
    }

    fn create_process_spec(&self, node: NodeId, log_directory: &Path) -> ProcessSpec {
        let (arguments, name, config_file, cores): (&[&str], _, _, &[usize]) = match node {
            NodeId::Relay(relay) => {
                let files = &self.deployment.relays[relay.to_index()];
                (
                    &["relay", "--clock-faults-from-stdin"],
                    &files.config.node.name,
                    &files.config_file,
                    self.core_plan.get_relay_cores(self.wiring.get_local_position(relay)),
                )
            }
            NodeId::Planner(planner) => {
                let files = &self.deployment.planners[planner.to_index()];
                (
                    &["planner"],
                    &files.config.node.name,
                    &files.config_file,
                    &self.core_plan.shared_cores,
                )
            }
        };
        let relay_index = self.get_network().get_host_relay(node).to_index();
        ProcessSpec {
            label: format!("{} {name}", arguments[0]),
            executable: self.options.executable.clone(),
            node_executable: self.options.get_node_executable().into(),
            arguments,
            config_file: config_file.clone(),
            log_file: log_directory.join(format!(
                "{}-{}.log",
                arguments[0],
                name.replace('/', "_")
            )),
            namespace: self
                .wiring
                .namespaces
                .as_ref()
                .map(|namespaces| namespaces.relays[relay_index].clone()),
            cores: cores.to_vec(),
            allows_realtime: self.options.allows_realtime && !self.core_plan.is_overloaded,
        }
    }
}

fn deploy_network(
    scenario: &Scenario,
    directory: &Path,
    options: &ClusterOptions,
    wiring: &Wiring,
    core_plan: &CorePlan,
) -> anyhow::Result<Deployment> {
    let network = &scenario.network;
    let deployment = write_deployment(
        &wiring.apply_to_network(network, options),
        directory,
        |relay, config| {
            config.pacer = core_plan.create_pacer_config(wiring.get_local_position(relay));
            config.link_overrides = wiring.create_link_overrides(network, relay);
            (options.edit_relay)(relay, config);
        },
        |planner, config| {
            config.relay_socket = config.node.state_directory.with_file_name("proxy.sock");
            (options.edit_planner)(planner, config);
        },
    );
    Ok(deployment?)
}
