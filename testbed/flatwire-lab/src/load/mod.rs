//! The load driver: shards of a [`Replay`], each on its own thread, on the relays' gRPC API.

mod assignment;
mod recorded_host;
mod shard;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use assignment::{assign_endpoints, plan_threads};
use flatwire_client::RelayAddress;
use flatwire_host_trace::ClientHost;
use flatwire_model::RelayId;
use flatwire_replay::{FaultStep, Observation, Replay, ReplayProgress};
use flatwire_sys::memory::{prefault_block, retain_freed_memory};
use shard::{Shard, ShardInput};
use tokio::sync::{mpsc, watch};

use crate::clock::read_clock_ns;
use crate::cluster::Cluster;
use crate::cores::configure_thread;
use crate::threads::ThreadGroup;

/// Takes a shard's observations before the requests that follow from them are sent. Whatever it
/// leaves in the vector is returned by [`LoadDriver::finish`].
pub(crate) type ObservationSink =
    Arc<dyn Fn(&mut Vec<Observation>) -> anyhow::Result<()> + Send + Sync>;

/// The share of a scenario's load that one driver runs.
pub(crate) struct LoadOptions {
    /// Indexed by [`RelayId`].
    pub relay_addresses: Vec<RelayAddress>,
    /// Indexed by `EndpointId`.
    pub is_local_endpoint: Vec<bool>,
    /// Messages and faults before this time in the scenario are omitted.
    pub skipped_ns: u64,
    /// The requests for the initial flows are spread over this interval.
    pub open_interval_ns: Range<u64>,
    /// The endpoints stay attached for this long after the recording has ended.
    pub detach_delay: Duration,
    /// Whether each action has a wake-up of its own. Otherwise those of one millisecond share one, up to
    /// 2 ms late, which would spread a burst over the hosts.
    pub has_precise_timers: bool,
    pub sink: ObservationSink,
}

impl LoadOptions {
    /// Runs the whole load on the relays' Unix sockets, and keeps the observations in memory.
    pub(crate) fn new(cluster: &Cluster) -> Self {
        let network = cluster.get_network();
        let relays = (0..network.relays.len()).map(RelayId::from_index);
        Self {
            relay_addresses: relays
                .map(|relay| cluster.get_client_sockets(relay).socket.into())
                .collect(),
            is_local_endpoint: vec![true; network.endpoints.len()],
            skipped_ns: 0,
            open_interval_ns: 0..0,
            detach_delay: Duration::ZERO,
            has_precise_timers: false,
            sink: Arc::new(|_| Ok(())),
        }
    }
}

pub(crate) struct LoadDriver {
    shards: Vec<(mpsc::UnboundedSender<ShardInput>, watch::Receiver<ReplayProgress>)>,
    threads: ThreadGroup<anyhow::Result<Vec<Observation>>>,
}

impl LoadDriver {
    /// Connects the local endpoints and opens their initial flows.
    pub(crate) fn start(cluster: &Cluster, options: &Arc<LoadOptions>) -> anyhow::Result<Self> {
        let (scenario, plan) = (cluster.get_scenario(), cluster.get_core_plan());
        let mut threads = plan_threads(plan, cluster.get_local_relays());
        let shards = assign_endpoints(scenario, &options.is_local_endpoint, &mut threads);
        let get_shard = |endpoint| shards.get(&endpoint).copied();
        let replays = Replay::create_shards(
            read_clock_ns(),
            scenario,
            rand::random(),
            threads.len(),
            get_shard,
        );
        retain_freed_memory();
        let mut driver = Self { shards: Vec::new(), threads: ThreadGroup::new() };
        for (mut replay, thread) in replays.into_iter().zip(threads) {
            replay.skip_until(options.skipped_ns);
            replay.pace_initial_flows(&options.open_interval_ns);
            if cluster.get_options().retries_initial_flows {
                replay.retry_initial_flows();
            }
            let mut shard = Shard::new(replay, options.clone());
            let client_host = cluster.get_options().host_traces.as_deref().map(ClientHost::new);
            driver.shards.push(shard.get_handles());

            driver.threads.spawn_thread("load-driver", move |_| {
                // Growing a heap takes a lock of the whole process, for which all shards would wait
                // in an alarm burst.
                prefault_block(Vec::with_capacity(thread.estimate_heap_bytes()));
                let capacity = thread.estimate_heap_bytes() / 4 / size_of::<Observation>();
                configure_thread(thread.role, &thread.cores);
                client_host.map(|host| shard.replay_client_host(host)).transpose()?;
                tokio::runtime::Builder::new_current_thread()
                    .enable_all()
                    .build()?
                    .block_on(shard.run_until_stopped(Vec::with_capacity(capacity)))
            })?;
        }
        Ok(driver)
    }

    pub(crate) fn start_replay(&self, start_ns: u64) {
        self.broadcast_input(|| ShardInput::Start(start_ns));
    }

    /// Discards all later observations. The endpoints keep running.
    pub(crate) fn stop_recording(&self) {
        self.broadcast_input(|| ShardInput::StopRecording);
    }

    pub(crate) fn inject_fault(&self, step: FaultStep) {
        self.broadcast_input(|| ShardInput::Fault(step));
    }

    pub(crate) fn iter_progress(&self) -> impl Iterator<Item = ReplayProgress> {
        self.shards.iter().map(|(_, progress)| *progress.borrow())
    }

    /// Returns whether a shard has ended by itself; [`Self::finish`] then returns the cause.
    pub(crate) fn has_failed(&self) -> bool {
        self.shards.iter().any(|(inputs, _)| inputs.is_closed())
    }

    /// Disconnects the endpoints and returns their observations.
    pub(crate) fn finish(mut self) -> anyhow::Result<Vec<Observation>> {
        self.broadcast_input(|| ShardInput::Stop);
        let parts: Vec<_> = self.threads.stop_threads().into_iter().collect::<Result<_, _>>()?;
        Ok(parts.into_iter().flatten().collect())
    }

    fn broadcast_input(&self, create_input: impl Fn() -> ShardInput) {
        for (inputs, _) in &self.shards {
            // `has_failed` reports a shard that has ended.
            inputs.send(create_input()).ok();
        }
    }
}

impl Drop for LoadDriver {
    fn drop(&mut self) {
        self.broadcast_input(|| ShardInput::Stop);
    }
}
