//! A planner's host: a disk and, while the planner runs, a tokio runtime with a paused clock.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use flatwire_config::SignedNetwork;
use flatwire_crypto::PrivateKey;
use flatwire_model::{ControlDatagram, NS_PER_MS, Network, PlannerId, RelayId};
use flatwire_planner::{
    Backup, PlannerHandle, PlannerOptions, SimulatedWriteTimes, Storage, start_planner,
};
use flatwire_sys::priority::read_cpu_time;
use rand::{RngExt, SeedableRng};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;

use crate::disk::Disk;
use crate::{PlantedBug, Random, SimulationOptions};

/// The resolution of tokio's timers. A planner handles its input once per tick.
const TICK_NS: u64 = NS_PER_MS;
const CHANNEL_CAPACITY: usize = 65_536;

struct Process {
    handle: PlannerHandle,
    inbound: mpsc::Sender<ControlDatagram>,
    outbound: mpsc::Receiver<ControlDatagram>,
    /// The datagrams on their way from the relay, each with its arrival time.
    in_flight: VecDeque<(u64, ControlDatagram)>,
    runtime: Runtime,
    /// The virtual time that the runtime's clock shows.
    clock_ns: u64,
    /// The latest version that the relay has passed on.
    informed_version: u64,
    /// See [`SimulationOptions::planner_cores`].
    core_count: Option<f64>,
    /// The CPU time on those cores that no tick or pause has covered yet.
    uncharged_ns: u64,
}

impl Process {
    /// Runs a tick, and returns the pause that its CPU time adds.
    fn run_charged_tick(&mut self, now_ns: u64) -> u64 {
        let start = self.core_count.map(|core_count| (core_count, read_cpu_time()));
        self.run_tick(now_ns);
        let Some((core_count, start)) = start else { return 0 };
        let cpu_ns = (read_cpu_time() - start).div_f64(core_count).as_nanos() as u64;
        let excess_ns = (self.uncharged_ns + cpu_ns).saturating_sub(TICK_NS);
        self.uncharged_ns = excess_ns % TICK_NS;
        excess_ns - self.uncharged_ns
    }

    /// Advances the clock to `now_ns`, then runs the tasks until all are idle.
    fn run_tick(&mut self, now_ns: u64) {
        while let Some((_, datagram)) =
            self.in_flight.pop_front_if(|(arrival_ns, _)| *arrival_ns <= now_ns)
        {
            self.inbound.try_send(datagram).ok();
        }
        let pause = Duration::from_nanos(now_ns.saturating_sub(self.clock_ns));
        self.runtime.block_on(async {
            if !pause.is_zero() {
                tokio::time::advance(pause).await;
            }
            // A paused clock advances only when every task is idle.
            tokio::time::sleep(Duration::from_nanos(TICK_NS)).await;
        });
        self.clock_ns = now_ns + TICK_NS;
    }
}

pub(crate) struct PlannerHost {
    pub id: PlannerId,
    pub relay: RelayId,
    /// The index of the planner's relay in its shard.
    pub relay_index: usize,
    pub is_partitioned: bool,
    /// Set once the planner has left the group. It never starts again.
    pub is_retired: bool,
    is_disk_full: bool,
    /// When [`run_tick`](Self::run_tick) is next due.
    pub wake_ns: u64,
    network: Arc<Network>,
    private_key: PrivateKey,
    disk: Disk,
    saved_image: Vec<u8>,
    process: Option<Process>,
}

impl PlannerHost {
    /// Creates a host whose disk holds the empty ledger.
    pub(crate) fn new(
        id: PlannerId,
        relay_index: usize,
        network: Arc<Network>,
        private_key: PrivateKey,
    ) -> Self {
        let disk = Disk::new(Vec::new());
        Storage::open_backend(disk.clone())
            .and_then(|storage| storage.initialize(&network))
            .expect("an empty simulated disk can be initialized");
        Self {
            id,
            relay: network.planners[id.to_index()].relay,
            relay_index,
            is_partitioned: false,
            is_retired: false,
            is_disk_full: false,
            wake_ns: u64::MAX,
            network,
            private_key,
            saved_image: disk.copy_image(),
            disk,
            process: None,
        }
    }

    pub(crate) fn get_handle(&self) -> Option<&PlannerHandle> {
        self.process.as_ref().map(|process| &process.handle)
    }

    pub(crate) fn start_process(
        &mut self,
        now_ns: u64,
        simulation: SimulationOptions,
        random: &mut Random,
    ) {
        if self.is_retired || self.is_disk_full {
            return;
        }
        if simulation.planted_bug == Some(PlantedBug::IgnoredSync) {
            self.disk.ignore_syncs();
        }
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        let runtime = runtime.expect("a runtime without I/O needs no system resource");
        let (inbound, inbound_receiver) = mpsc::channel(CHANNEL_CAPACITY);
        let (outbound_sender, outbound) = mpsc::channel(CHANNEL_CAPACITY);
        let mut options = PlannerOptions::new(
            self.id,
            self.network.clone(),
            self.private_key.clone(),
            random.random(),
        );
        options.simulated_search_time = Duration::from_micros(simulation.search_time_us.into());
        let write_time = Duration::from_micros(simulation.disk_write_us.into());
        options.simulated_write_times =
            SimulatedWriteTimes { vote: write_time, append: write_time };
        let storage = Storage::open_backend(self.disk.clone())
            .expect("the database must open after any power loss");
        let handle = {
            let _context = runtime.enter();
            start_planner(options, storage, inbound_receiver, outbound_sender)
        };
        self.process = Some(Process {
            handle,
            inbound,
            outbound,
            in_flight: VecDeque::new(),
            runtime,
            clock_ns: now_ns,
            informed_version: 0,
            core_count: simulation.planner_cores,
            uncharged_ns: 0,
        });
        self.wake_ns = now_ns;
    }

    /// Cuts the power. If the pending input causes a commit, that commit is torn.
    pub(crate) fn crash_process(&mut self, random: &mut Random) {
        let Some(mut process) = self.process.take() else { return };
        self.disk.interrupt_next_sync(Random::from_seed(random.random()));
        process.run_tick(process.clock_ns);
        self.disk = Disk::new(self.disk.copy_image());
        self.wake_ns = u64::MAX;
    }

    pub(crate) fn pause_process(&mut self, resume_ns: u64) {
        self.wake_ns += resume_ns.saturating_sub(self.wake_ns).next_multiple_of(TICK_NS);
    }

    /// Returns whether the disk was full before.
    pub(crate) fn set_disk_full(&mut self, is_full: bool) -> bool {
        self.disk.set_full(is_full);
        std::mem::replace(&mut self.is_disk_full, is_full)
    }

    /// Returns whether the planner has stopped with an error, on which its daemon exits.
    pub(crate) fn has_failed(&mut self) -> bool {
        self.process.as_mut().is_some_and(|Process { runtime, handle, .. }| {
            let _context = runtime.enter();
            let failure = std::pin::pin!(handle.wait_for_failure());
            failure.poll(&mut Context::from_waker(Waker::noop())).is_ready()
        })
    }

    /// Stores the version that the relay passes on. Returns whether the planner must restart, since
    /// its boot rule polls the planners of the version with which it started.
    pub(crate) fn adopt_network(&mut self, signed: &SignedNetwork) -> bool {
        let network = signed.get_network();
        let is_outdated = |process: &&mut Process| process.informed_version < network.version;
        let Some(process) = self.process.as_mut().filter(is_outdated) else { return false };
        process.informed_version = network.version;
        process.handle.handle_committed_network(signed, None);
        let previous = std::mem::replace(&mut self.network, network.clone());
        previous.version < network.version && !process.handle.get_status().is_trusted
    }

    /// Replaces the state directory of a stopped planner with `signed` and, if given, `backup`.
    pub(crate) fn reinstall_host(
        &mut self,
        signed: &SignedNetwork,
        backup: Option<Backup>,
        unix_time_ms: u64,
    ) {
        self.wipe_disk();
        self.network = signed.get_network().clone();
        if let Some(backup) = backup {
            Storage::open_backend(self.disk.clone())
                .and_then(|storage| storage.restore_backup_at(backup, signed, unix_time_ms))
                .expect("a backup of this ledger can be restored");
        }
    }

    pub(crate) fn wipe_disk(&mut self) {
        self.disk = Disk::new(Vec::new());
    }

    pub(crate) fn copy_disk(&mut self) {
        self.saved_image = self.disk.copy_image();
    }

    pub(crate) fn revert_disk(&mut self) {
        self.disk = Disk::new(self.saved_image.clone());
    }

    /// Queues `datagram` for the first tick from `arrival_ns` on. A partition, a crash or a full queue drops it.
    pub(crate) fn push_datagram(&mut self, arrival_ns: u64, datagram: ControlDatagram) {
        if let Some(process) = self.process.as_mut().filter(|_| !self.is_partitioned) {
            process.in_flight.push_back((arrival_ns, datagram));
        }
    }

    /// Runs the planner and passes its output to `send_datagram`.
    pub(crate) fn run_tick(&mut self, now_ns: u64, mut send_datagram: impl FnMut(ControlDatagram)) {
        let Some(process) = &mut self.process else { return };
        let _span = tracing::info_span!("planner", id = self.id.0, now_ns).entered();
        let pause_ns = process.run_charged_tick(now_ns);
        while let Ok(datagram) = process.outbound.try_recv() {
            if !self.is_partitioned {
                send_datagram(datagram);
            }
        }
        assert!(
            !process.inbound.is_closed(),
            "planner {} stopped by itself at {now_ns} ns",
            self.id
        );
        self.wake_ns = process.clock_ns + pause_ns;
    }
}
