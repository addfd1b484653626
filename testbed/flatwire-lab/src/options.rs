//! The parameters of a cluster.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use flatwire_config::{PlannerConfig, RelayConfig};
use flatwire_host_trace::NetworkTraces;
use flatwire_model::{DirectedLinkId, PlannerId, RelayId};

/// How the relays of one host are connected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum NetworkMode {
    /// UDP on the loopback interface; needs no privileges
    #[default]
    Loopback,
    /// A network namespace per relay, rate-limited veth links and real captures; needs root
    Netns,
}

/// A function that changes the configuration `C` of the node `I` before it is written.
pub type ConfigEditor<I, C> = Arc<dyn Fn(I, &mut C) + Send + Sync>;

/// The parameters of [`Cluster::start`](crate::Cluster::start).
#[derive(Clone)]
pub struct ClusterOptions {
    /// The `flatwire` binary that runs the lab's helpers, and by default the relays and planners.
    pub executable: PathBuf,
    /// Another `flatwire` binary for the relays and planners.
    pub node_executable: Option<PathBuf>,
    /// How the links are made.
    pub network_mode: NetworkMode,
    /// Holds configuration, keys, sockets and state. The default is a temporary directory.
    pub work_directory: Option<PathBuf>,
    /// Holds each process's log. The default is `logs` in the work directory.
    pub log_directory: Option<PathBuf>,
    /// The directions that [`Cluster::start_captures`](crate::Cluster::start_captures) records.
    pub captured_directions: Vec<DirectedLinkId>,
    /// The most bytes of each frame that a capture stores.
    pub capture_snapshot_bytes: u16,
    /// Also emulates lossless links of at most 0.1 ms that no fault of the scenario targets, so
    /// that [`Cluster::inject_fault`](crate::Cluster::inject_fault) can change any link.
    pub emulates_all_links: bool,
    /// What the relays, the emulated links and the load driver replay, on the lab's clock.
    pub host_traces: Option<Arc<NetworkTraces>>,
    /// Whether nothing else uses the cores, so that pacers and emulator threads can be pinned. That
    /// cut the p99 schedule error from 0.6 to 0.2 ms (journal/lab-core-layout.md). The commands
    /// turn it on, as should a benchmark. It is off here because concurrent tests would pin their
    /// real-time threads to the same cores.
    pub has_exclusive_cores: bool,
    /// Whether pacers and emulator threads may have real-time priority, which keeps other load from
    /// delaying cells. The commands turn it on, as should a benchmark. It is off here because the
    /// real-time threads of concurrent clusters starve their planners (journal/test-scheduling.md).
    pub allows_realtime: bool,
    /// Whether idle spinners keep the emulator's own cores from halting, so that links keep their
    /// latency. The leak benchmark turns it off, because a deployed relay has no such neighbor.
    pub keeps_emulator_awake: bool,
    /// The most cores that get a timer probe, which takes 4% to 8% of a virtual core.
    pub max_probe_count: usize,
    /// Whether a replay repeats the request for an initial flow until it is granted. A host stall can
    /// take a link out of service and cause a refusal, so a test whose flows all fit turns this on.
    /// It is off here because a measurement must report refusals (journal/independent-check.md).
    pub retries_initial_flows: bool,
    /// Relays that get links and files but no process, because the caller plays their part.
    pub external_relays: Vec<RelayId>,
    /// Relays that the load and the planners reach through a proxy, as they would from other hosts.
    pub proxied_relays: Vec<RelayId>,
    /// The planners that run on this host. The default is those of its relays.
    pub local_planners: Option<Vec<PlannerId>>,
    /// The processes start no earlier than this, on the clock of [`read_clock_ns`](crate::read_clock_ns).
    pub launch_time_ns: u64,
    /// Whether planners reach their relays through the lab, so that a fault can partition them.
    /// That adds a thread of normal priority to every setup's path.
    pub intercepts_planners: bool,
    /// Runs after the lab's own settings, so it can pin a relay.
    pub edit_relay: ConfigEditor<RelayId, RelayConfig>,
    /// Changes each planner's configuration before it is written.
    pub edit_planner: ConfigEditor<PlannerId, PlannerConfig>,
}

impl ClusterOptions {
    /// Creates the options of a loopback cluster without captures.
    pub fn new(executable: impl Into<PathBuf>) -> Self {
        Self {
            executable: executable.into(),
            node_executable: None,
            network_mode: NetworkMode::Loopback,
            work_directory: None,
            log_directory: None,
            captured_directions: Vec::new(),
            capture_snapshot_bytes: u16::MAX,
            emulates_all_links: false,
            host_traces: None,
            has_exclusive_cores: false,
            allows_realtime: false,
            keeps_emulator_awake: true,
            max_probe_count: usize::MAX,
            retries_initial_flows: false,
            external_relays: Vec::new(),
            proxied_relays: Vec::new(),
            local_planners: None,
            launch_time_ns: 0,
            intercepts_planners: true,
            edit_relay: Arc::new(|_, _| {}),
            edit_planner: Arc::new(|_, _| {}),
        }
    }

    pub(crate) fn get_node_executable(&self) -> &Path {
        self.node_executable.as_ref().unwrap_or(&self.executable)
    }
}
