//! A ring of four relay processes and one planner process on loopback, with no link emulator.
//!
//! ```text
//! scada ── r0 ── r1      planner: r0
//!          │      │      dual-source: r0, r1
//!          r3 ── r2 ── breaker, meter      dual-destination: r2, r3
//! ```
#![allow(dead_code, reason = "each test binary uses a part of this module")]

pub(crate) mod certificates;
pub(crate) mod checks;
pub(crate) mod circuits;
pub(crate) mod traffic;
pub(crate) mod updates;

use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use flatwire_client::{
    Client, ConnectOptions, Delivery, FlowClass, FlowOptions, FlowSender, Outcome, RelayChannel,
};
use flatwire_config::{Deployment, RelayConfig, write_deployment};
use flatwire_model::{Link, NS_PER_MS, Network, Policy, RelayId, Schedule, Site};
use flatwire_relay::ManagementClient;
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;
use tempfile::TempDir;
use tokio::task::JoinHandle;

/// Long enough for any host stall; a passing test never waits for it.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(90);
const RELAY_COUNT: u16 = 4;

/// A child process that is killed on drop.
pub(crate) struct Process(pub Child);

impl Process {
    /// Returns once every thread of the process has stopped.
    pub(crate) fn pause(&self) {
        self.send_signal(Signal::SIGSTOP);
        waitpid(Pid::from_raw(self.0.id() as i32), Some(WaitPidFlag::WUNTRACED)).unwrap();
    }

    pub(crate) fn send_signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.0.id() as i32), signal).unwrap();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[derive(Debug)]
pub(crate) struct CommandResult {
    pub exit_code: i32,
    pub stdout: String,
    pub stderr: String,
}

pub(crate) fn create_command() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_flatwire"));
    command.env("FLATWIRE_LOG", std::env::var("FLATWIRE_LOG").unwrap_or("error".into()));
    command
}

pub(crate) fn run_command(command: &mut Command, input: &str) -> CommandResult {
    let mut child = command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let _ = child.stdin.take().unwrap().write_all(input.as_bytes());
    let output = child.wait_with_output().unwrap();
    CommandResult {
        exit_code: output.status.code().expect("the command ended by a signal"),
        stdout: String::from_utf8_lossy(&output.stdout).into_owned(),
        stderr: String::from_utf8_lossy(&output.stderr).into_owned(),
    }
}

/// Repeats `attempt` until it succeeds, and panics with its last error after [`TIMEOUT`].
pub(crate) async fn retry_until_ok<T, E: std::fmt::Debug>(
    mut attempt: impl AsyncFnMut() -> Result<T, E>,
) -> T {
    let start = std::time::Instant::now();
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) => assert!(start.elapsed() < TIMEOUT, "timeout; last error: {error:?}"),
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

pub(crate) async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TIMEOUT, future).await.expect("timeout")
}

pub(crate) fn create_network() -> Network {
    let mut network = Network::default();
    network.policy = Policy::allow_all();
    let site = Site { name: "site".into(), is_control_center: true, x_km: 0.0, y_km: 0.0 };
    let site = network.add_site(site).unwrap();
    for index in 0..RELAY_COUNT {
        network.add_relay(&format!("r{index}"), site).unwrap();
    }
    for index in 0..RELAY_COUNT {
        // The declared latency gives flows a bound that most host stalls do not exceed.
        let mut link = Link::new(
            [index, (index + 1) % RELAY_COUNT].map(RelayId),
            50 * NS_PER_MS,
            1_000_000_000,
        );
        link.min_latency_ns = 0;
        link.addresses = Some([create_loopback_address(), create_loopback_address()]);
        link.schedules = [Schedule { cell_bytes: 1_400, period_us: 4_000, cells_per_slot: 24 }; 2];
        network.add_link(link).unwrap();
    }
    let endpoints: [(_, &[u16]); _] = [
        ("scada", &[0]),
        ("breaker", &[2]),
        ("meter", &[2]),
        ("dual-source", &[0, 1]),
        ("dual-destination", &[2, 3]),
    ];
    for (name, homes) in endpoints {
        network
            .add_endpoint(name, &homes.iter().copied().map(RelayId).collect::<Vec<_>>())
            .unwrap();
    }
    network.add_planner("planner", RelayId(0)).unwrap();
    network
}

/// Returns a random loopback address, so that concurrent tests do not compete for ports.
pub(crate) fn create_loopback_address() -> SocketAddr {
    let [a, b, c] = [(); 3].map(|()| rand::random_range(1..255));
    ([127, a, b, c], rand::random_range(2_000..10_000)).into()
}

pub(crate) struct Ring {
    pub relays: Vec<Option<Process>>,
    pub planners: Vec<Option<Process>>,
    pub deployment: Deployment,
    pub directory: TempDir,
}

impl Ring {
    pub(crate) async fn start() -> Self {
        Self::start_with(create_network(), |_, _| {}).await
    }

    pub(crate) async fn start_with(
        network: Network,
        edit_relay: impl Fn(RelayId, &mut RelayConfig),
    ) -> Self {
        let directory = TempDir::new().unwrap();
        let configure_relay = |relay, config: &mut RelayConfig| {
            edit_relay(relay, config);
        };
        let deployment =
            write_deployment(&network, directory.path(), configure_relay, |_, config| {
                config.search_thread_count = Some(1)
            })
            .unwrap();
        let relays =
            deployment.relays.iter().map(|relay| start_relay(&relay.config_file)).collect();
        let mut ring = Self { relays, planners: Vec::new(), deployment, directory };
        for index in 0..network.planners.len() {
            let result = run_command(&mut ring.create_planner_command(index, "init"), "");
            assert_eq!(result.exit_code, 0, "{result:?}");
            ring.planners.push(None);
            ring.restart_planner_at(index, "");
        }
        for index in 0..ring.relays.len() {
            ring.wait_until_ready(index).await;
        }
        ring
    }

    pub(crate) fn restart_relay(&mut self, index: usize) {
        self.relays[index] = None;
        self.relays[index] = start_relay(&self.deployment.relays[index].config_file);
    }

    pub(crate) fn restart_planner(&mut self) {
        self.restart_planner_at(0, "");
    }

    pub(crate) fn restart_planner_at(&mut self, index: usize, arguments: &str) {
        self.planners[index] = None;
        self.planners[index] =
            Some(Process(self.create_planner_command(index, arguments).spawn().unwrap()));
    }

    /// Returns `flatwire planner ARGUMENTS` for planner `index`, which runs in the ring's directory.
    pub(crate) fn create_planner_command(&self, index: usize, arguments: &str) -> Command {
        let mut command = create_command();
        command.current_dir(&self.directory).arg("planner").args(arguments.split_whitespace());
        command.arg("--config").arg(&self.deployment.planners[index].config_file);
        command
    }

    pub(crate) async fn wait_until_ready(&self, index: usize) {
        let client = self.create_management_client(index);
        retry_until_ok(async || match client.get_status().await {
            Ok(status) if status.is_ready() && status.has_all_links_in_service() => Ok(()),
            result => Err(format!("{result:?}")),
        })
        .await;
    }

    pub(crate) fn get_socket(&self, index: usize) -> PathBuf {
        self.deployment.relays[index].config.api.socket.clone()
    }

    pub(crate) fn create_management_client(&self, index: usize) -> ManagementClient {
        ManagementClient::new(RelayChannel::new(self.get_socket(index)).unwrap())
    }

    pub(crate) fn create_connect_options(&self, endpoint: &str) -> ConnectOptions {
        let network = self.deployment.network.get_network();
        let homes = &network.get_endpoint(network.find_endpoint(endpoint).unwrap()).home_relays;
        ConnectOptions::new(endpoint, homes.iter().map(|home| self.get_socket(home.to_index())))
            .unwrap()
    }

    pub(crate) async fn connect_sender(&self, endpoint: &str) -> Client {
        connect_client(self.create_connect_options(endpoint)).await
    }

    pub(crate) async fn connect_receiver(&self, endpoint: &str) -> Client {
        connect_client(self.create_connect_options(endpoint).enable_receiving()).await
    }

    /// Returns `flatwire ARGUMENTS`, directed at relay `index`.
    pub(crate) fn create_client_command(&self, index: usize, arguments: &str) -> Command {
        let mut command = create_command();
        command.args(arguments.split(' ')).env("FLATWIRE_RELAY", self.get_socket(index));
        command
    }
}

pub(crate) fn start_relay(config_file: &Path) -> Option<Process> {
    let mut command = create_command();
    // The real-time pacers of concurrent tests would starve the planners and the API.
    flatwire_sys::supervision::deny_realtime_priority(&mut command);
    Some(Process(command.args(["relay", "--config"]).arg(config_file).spawn().unwrap()))
}

pub(crate) async fn connect_client(options: ConnectOptions) -> Client {
    retry_until_ok(async || Client::connect(options.clone()).await).await
}

pub(crate) fn create_flow_options(destinations: &[&str]) -> FlowOptions {
    FlowOptions {
        deadline: Duration::from_secs(1),
        burst_messages: 8,
        peak_messages_per_second: 200.0,
        ..FlowOptions::new(FlowClass::Trip, destinations.iter().copied())
    }
}

/// Retries, because a host stall takes links out of service and the planner then refuses.
pub(crate) async fn open_flow(client: &Client, name: &str, options: FlowOptions) -> FlowSender {
    retry_until_ok(async || client.open_flow(name, options.clone()).await).await
}

/// Sends until every destination confirms a message, and returns its sequence number.
pub(crate) async fn send_until_confirmed(flow: &FlowSender) -> u64 {
    retry_until_ok(async || {
        let pending = flow.send_tracked("probe").map_err(Err)?;
        let sequence = pending.sequence;
        match pending.await {
            Ok(outcomes) if outcomes.iter().all(|&outcome| outcome == Outcome::Confirmed) => {
                Ok(sequence)
            }
            result => Err(result),
        }
    })
    .await
}

/// Takes deliveries until `client` is closed or fenced.
pub(crate) fn collect_deliveries(client: &Client) -> JoinHandle<Vec<Delivery>> {
    let client = client.clone();
    tokio::spawn(async move {
        let mut deliveries = Vec::new();
        while let Some(delivery) = client.receive().await {
            deliveries.push(delivery);
        }
        deliveries
    })
}
