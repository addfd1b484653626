//! The planners, each with the threads of its daemon and a ledger on disk.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use flatwire_crypto::PrivateKey;
use flatwire_model::{ControlDatagram, Network, PlannerId};
use flatwire_planner::{
    PlannerHandle, PlannerOptions, Storage, create_runtime_builder, select_search_thread_count,
    start_planner,
};
use flatwire_sys::thread::{get_affinity, list_thread_ids, set_affinity};
use tempfile::TempDir;
use tokio::runtime::Runtime;
use tokio::sync::mpsc;

/// The cores of each planner, if the host has that many for each and for the relays.
const PLANNER_CORE_COUNT: usize = 8;
const CHANNEL_CAPACITY: usize = 16_384;
/// A planner has started its threads after this time.
const START_DELAY: Duration = Duration::from_millis(300);

/// The relay's end of its connection to a planner.
pub(crate) struct PlannerSocket {
    pub id: PlannerId,
    pub to_planner: mpsc::Sender<ControlDatagram>,
    pub from_planner: mpsc::Receiver<ControlDatagram>,
}

struct Planner {
    handle: PlannerHandle,
    /// The threads that it started at once. Later ones belong to its runtime, and have its name.
    thread_ids: Vec<i32>,
    _runtime: Runtime,
    _state_directory: TempDir,
}

pub(crate) struct Planners(Vec<Planner>);

fn format_thread_name(index: usize) -> String {
    format!("runtime-{index}")
}

fn read_thread_file(thread_id: i32, name: &str) -> String {
    // The thread may have exited.
    std::fs::read_to_string(format!("/proc/self/task/{thread_id}/{name}")).unwrap_or_default()
}

impl Planners {
    /// Starts the planners, and leaves the calling thread the cores that none of them has.
    pub(crate) fn start(
        network: &Arc<Network>,
        keys: Vec<PrivateKey>,
    ) -> anyhow::Result<(Self, Vec<PlannerSocket>)> {
        let mut cores = get_affinity()?;
        let has_own_cores = cores.len() > keys.len() * PLANNER_CORE_COUNT;
        let (mut planners, mut sockets) = (Vec::new(), Vec::new());
        for (index, key) in keys.into_iter().enumerate() {
            if has_own_cores {
                set_affinity(&cores.split_off(cores.len() - PLANNER_CORE_COUNT))?;
            }
            let (id, earlier_ids) = (PlannerId::from_index(index), list_thread_ids());
            let state_directory = TempDir::new()?;
            let storage = Storage::open_directory(&state_directory)?;
            storage.initialize(network)?;
            let mut builder = create_runtime_builder();
            // The CPU time of a thread that exits would be lost.
            builder.thread_name(format_thread_name(index)).thread_keep_alive(Duration::MAX);
            let runtime = builder.build()?;
            let options = PlannerOptions {
                search_thread_count: Some(select_search_thread_count()?),
                ..PlannerOptions::new(id, network.clone(), key, flatwire_crypto::generate_seed())
            };
            let (to_planner, inbound) = mpsc::channel(CHANNEL_CAPACITY);
            let (outbound, from_planner) = mpsc::channel(CHANNEL_CAPACITY);
            let handle =
                runtime.block_on(async { start_planner(options, storage, inbound, outbound) });
            std::thread::sleep(START_DELAY);
            let mut thread_ids = list_thread_ids();
            thread_ids.retain(|thread_id| !earlier_ids.contains(thread_id));
            let (_runtime, _state_directory) = (runtime, state_directory);
            planners.push(Planner { handle, thread_ids, _runtime, _state_directory });
            sockets.push(PlannerSocket { id, to_planner, from_planner });
        }
        set_affinity(&cores)?;
        Ok((Self(planners), sockets))
    }

    pub(crate) fn find_leader(&self) -> anyhow::Result<PlannerId> {
        let index = self.0.iter().position(|planner| planner.handle.is_leader());
        index.map(PlannerId::from_index).context("no planner leads")
    }

    /// Returns the CPU time of each planner since its start.
    pub(crate) fn read_cpu_times_ns(&self) -> Vec<u64> {
        let mut times_ns = vec![0; self.0.len()];
        for thread_id in list_thread_ids() {
            let name = read_thread_file(thread_id, "comm");
            let index = (0..self.0.len()).find(|&index| name.trim() == format_thread_name(index));
            let index = index.or_else(|| {
                self.0.iter().position(|planner| planner.thread_ids.contains(&thread_id))
            });
            let statistics = read_thread_file(thread_id, "schedstat");
            let cpu_ns = statistics.split(' ').next().and_then(|text| text.parse::<u64>().ok());
            index.into_iter().for_each(|index| times_ns[index] += cpu_ns.unwrap_or(0));
        }
        times_ns
    }

    /// Counts the open flows of the most advanced replica.
    pub(crate) fn count_open_flows(&self) -> usize {
        let statuses = self.0.iter().map(|planner| planner.handle.get_status());
        statuses.max_by_key(|status| status.version).map_or(0, |status| status.flow_count as usize)
    }

    /// Counts the flows that hold capacity in the replica that has the most.
    pub(crate) fn count_records(&self) -> usize {
        let count = |planner: &Planner| planner.handle.read_state(|state| state.count_records());
        self.0.iter().map(count).max().unwrap_or(0)
    }

    /// Fails if a replica has booked more than a link supplies.
    pub(crate) fn check_supply(&self) -> anyhow::Result<()> {
        for planner in &self.0 {
            let result = planner.handle.read_state(|state| {
                let routes = state.iter_flows().flat_map(|record| record.iter_booked_routes());
                state.get_links().check_supply(routes)
            });
            ensure!(result.is_ok(), "a link is double-booked: {result:?}");
        }
        Ok(())
    }
}
