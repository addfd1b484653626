//! The division of the host's cores, and the scheduling of the lab's own threads.

use std::io;

use flatwire_config::PacerConfig;
use flatwire_model::{NS_PER_S, Network, RelayId};
use flatwire_scenario::Scenario;
use flatwire_sys::thread;

use crate::emulator::choose_thread_count;
use crate::options::ClusterOptions;
use crate::threads::ThreadGroup;
use crate::wiring::Wiring;

/// A host with fewer cores reserves none of them if its relays outnumber them.
const MIN_PARTITIONED_CORE_COUNT: usize = 16;
/// The same limit if relays far outnumber cores. An emulator that shares those is late.
const MIN_CROWDED_CORE_COUNT: usize = 12;
/// What the load driver and the planners need if 8 or more pacers have cores to themselves.
const MIN_CORE_COUNT_BESIDE_PACERS: usize = 8;

/// What one of the lab's threads does.
#[derive(Clone, Copy)]
pub(crate) enum ThreadRole {
    /// Preempts everything, so that it sees only the host's stalls.
    Probe,
    /// Stands for hardware, so it preempts the pacers.
    Emulator,
    /// Stands for the processors of devices with trip flows, so it preempts the relays' event loops.
    TripDevices,
    /// Stands for the processors of other devices, so it preempts planners and captures.
    OtherDevices,
    Ordinary,
    KeepAwake,
}

/// Applies what the process is permitted to, and returns whether that includes the role's priority.
pub(crate) fn configure_thread(role: ThreadRole, cores: &[usize]) -> bool {
    /// The kernel's minimum. With it, a probe of normal priority still preempts a pacer.
    const PROBE_SLICE_NS: u64 = 100_000;
    thread::set_affinity(cores).ok();
    nix::sys::prctl::set_timerslack(1).ok();
    match role {
        ThreadRole::Probe => thread::set_realtime_priority(99)
            .inspect_err(|_| drop(thread::set_time_slice(PROBE_SLICE_NS))),
        ThreadRole::Emulator => thread::set_realtime_priority(98),
        ThreadRole::TripDevices => thread::set_realtime_priority(20),
        ThreadRole::OtherDevices => thread::set_realtime_priority(5),
        ThreadRole::Ordinary => Ok(()),
        ThreadRole::KeepAwake => thread::set_idle_priority(),
    }
    .is_ok()
}

/// The cores on which the parts of a cluster run, out of those that the lab's own affinity allows.
/// journal/lab-core-layout.md compares the layouts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CorePlan {
    /// The lab's own affinity.
    pub all_cores: Vec<usize>,
    /// One for each thread of the emulator, or none if there are too few.
    pub emulator_cores: Vec<usize>,
    /// One for each relay of this host, or none if there are too few.
    pub pacer_cores: Vec<usize>,
    /// The only core of each relay's process if relays far outnumber cores, and otherwise empty.
    pub process_cores: Vec<usize>,
    /// The cores of everything else. They include `pacer_cores` unless the host has many.
    pub shared_cores: Vec<usize>,
    /// For the other threads of each relay: one of `shared_cores`, its pacer's core, or none if there
    /// are too few. A real-time thread that is not pinned migrates whenever it is preempted.
    pub event_loop_cores: Vec<usize>,
    /// Whether the cells alone may take every core.
    pub is_overloaded: bool,
    /// Whether pacers and the emulator may have real-time priority. Too many such threads on a
    /// core starve the planners and the API.
    pub allows_realtime: bool,
}

fn is_realtime_permitted() -> bool {
    std::thread::spawn(|| thread::set_realtime_priority(1).is_ok()).join().unwrap_or(false)
}

/// Returns whether `relays` send more slots than `core_count` cores can serve on time.
fn is_overloaded(network: &Network, relays: &[RelayId], core_count: usize) -> bool {
    /// Sending, emulating and receiving a slot takes 50 to 100 µs on a virtual machine.
    const MAX_SLOT_RATE_PER_CORE: u64 = 12_000;
    let directions = relays.iter().flat_map(|&relay| &network.get_relay(relay).ports);
    let slot_rate: u64 =
        directions.map(|&direction| NS_PER_S / network.get_schedule(direction).period_ns()).sum();
    slot_rate > MAX_SLOT_RATE_PER_CORE * core_count as u64
}

/// Estimates the microseconds a second that `relay` runs on a host whose caches it finds cold.
pub(crate) fn estimate_load(network: &Network, relay: RelayId) -> u64 {
    const PROCESS_US: u64 = 24_000;
    const ENDPOINT_US: u64 = 140;
    const SLOT_US: u64 = 30;
    const CELL_US: u64 = 5;
    const PLANNER_TRAFFIC_US: u64 = 80_000;
    let has_planner = network.planners.iter().any(|planner| planner.relay == relay);
    let endpoint_count =
        network.endpoints.iter().filter(|endpoint| endpoint.home_relays.contains(&relay)).count();
    let schedules = network.get_relay(relay).ports.iter().map(|&port| network.get_schedule(port));
    schedules
        .map(|schedule| {
            (SLOT_US + CELL_US * u64::from(schedule.cells_per_slot)) * NS_PER_S
                / schedule.period_ns()
        })
        .chain([PROCESS_US, ENDPOINT_US * endpoint_count as u64])
        .chain(has_planner.then_some(PLANNER_TRAFFIC_US))
        .sum()
}

impl CorePlan {
    /// Divides the cores of the calling thread among the local part of `wiring`.
    pub(crate) fn new(
        scenario: &Scenario,
        wiring: &Wiring,
        options: &ClusterOptions,
    ) -> io::Result<Self> {
        const MAX_UNPINNED_RELAYS_PER_CORE: usize = 3;
        let network = &scenario.network;
        let (cores, relay_count) = (thread::get_affinity()?, wiring.local_relays.len());
        let is_overloaded = is_overloaded(network, &wiring.local_relays, cores.len());
        let is_crowded = relay_count > MAX_UNPINNED_RELAYS_PER_CORE * cores.len();
        let thread_count = choose_thread_count(network, wiring, cores.len());
        let min_core_count =
            if is_crowded { MIN_CROWDED_CORE_COUNT } else { MIN_PARTITIONED_CORE_COUNT };
        let plan = if !options.has_exclusive_cores || cores.len() < relay_count.min(min_core_count)
        {
            Self::share_cores(cores)
        } else if is_crowded {
            let loads = wiring.local_relays.iter().map(|&relay| estimate_load(network, relay));
            Self::partition_relays(cores, &Vec::from_iter(loads), thread_count)
        } else {
            let plan = Self::divide_cores(cores, relay_count, thread_count);
            let has_priority = options.allows_realtime && !is_overloaded && is_realtime_permitted();
            if has_priority { plan.add_event_loops_to_pacer_cores() } else { plan }
        };
        let allows_realtime = options.allows_realtime
            && !is_overloaded
            && (!is_crowded || !plan.process_cores.is_empty());
        Ok(Self { is_overloaded, allows_realtime, ..plan })
    }

    /// Pins nothing.
    fn share_cores(all_cores: Vec<usize>) -> Self {
        Self {
            is_overloaded: false,
            allows_realtime: true,
            emulator_cores: Vec::new(),
            pacer_cores: Vec::new(),
            process_cores: Vec::new(),
            event_loop_cores: Vec::new(),
            shared_cores: all_cores.clone(),
            all_cores,
        }
    }

    /// Gives the emulator up to a quarter of the cores. Each pacer, and then each event loop, gets a
    /// core to itself if enough remain for the other threads.
    pub(crate) fn divide_cores(
        all_cores: Vec<usize>,
        relay_count: usize,
        emulator_thread_count: usize,
    ) -> Self {
        const MIN_LOAD_DRIVER_CORE_COUNT: usize = 4;
        let mut plan = Self::share_cores(all_cores);
        let shared_cores = &mut plan.shared_cores;
        if 4 * emulator_thread_count <= shared_cores.len() {
            plan.emulator_cores =
                shared_cores.split_off(shared_cores.len() - emulator_thread_count);
        }
        if let Some(remaining_count) = shared_cores.len().checked_sub(relay_count) {
            plan.pacer_cores = shared_cores[remaining_count..].to_vec();
            if remaining_count >= relay_count + MIN_LOAD_DRIVER_CORE_COUNT {
                plan.event_loop_cores = shared_cores[..relay_count].to_vec();
            }
            if remaining_count >= relay_count.clamp(3, MIN_CORE_COUNT_BESIDE_PACERS) {
                shared_cores.truncate(remaining_count);
            }
        }
        plan
    }

    /// Pins the event loops that have no core of their own to that of their pacer, if only relays
    /// use it. Without real-time priority they would delay cells there, and so show the load.
    fn add_event_loops_to_pacer_cores(mut self) -> Self {
        let has_spare_cores = self.shared_cores.len() >= MIN_CORE_COUNT_BESIDE_PACERS
            && self.pacer_cores.iter().all(|core| !self.shared_cores.contains(core));
        if self.event_loop_cores.is_empty() && has_spare_cores {
            self.event_loop_cores = self.pacer_cores.clone();
        }
        self
    }

    /// Keeps a sixth of the cores for the load driver and the planners, and balances the relays'
    /// `loads` over those that the emulator leaves.
    fn partition_relays(
        all_cores: Vec<usize>,
        loads: &[u64],
        emulator_thread_count: usize,
    ) -> Self {
        let mut plan = Self::share_cores(all_cores);
        let mut relay_cores = plan.shared_cores.split_off(plan.all_cores.len() / 6);
        plan.emulator_cores = relay_cores.split_off(relay_cores.len() - emulator_thread_count);
        let mut core_loads = Vec::from_iter(relay_cores.into_iter().map(|core| (0, core)));
        let mut positions = Vec::from_iter(0..loads.len());
        positions.sort_by_key(|&position| std::cmp::Reverse(loads[position]));
        plan.process_cores = vec![0; loads.len()];
        for position in positions {
            let (core_load, core) = core_loads.iter_mut().min().expect("half of the cores remain");
            *core_load += loads[position];
            plan.process_cores[position] = *core;
        }
        plan
    }

    /// Returns those of `shared_cores` to which no relay's event loop is pinned.
    pub fn list_client_cores(&self) -> Vec<usize> {
        let cores = self.shared_cores.iter().filter(|core| !self.event_loop_cores.contains(core));
        cores.copied().collect()
    }

    /// Returns the cores of the process of this host's relay at `position`.
    pub(crate) fn get_relay_cores(&self, position: usize) -> &[usize] {
        self.process_cores.get(position..=position).unwrap_or(&self.all_cores)
    }

    /// Returns the settings of this host's relay at `position`.
    pub(crate) fn create_pacer_config(&self, position: usize) -> PacerConfig {
        if self.pacer_cores.len() == 1 {
            // A relay with a host of its own chooses its cores as a deployed one does.
            return PacerConfig::default();
        }
        PacerConfig {
            core: self.pacer_cores.get(position).copied(),
            other_cores: self
                .event_loop_cores
                .get(position..=position)
                .or(self.process_cores.get(position..=position))
                .unwrap_or(&self.shared_cores)
                .to_vec(),
            ..PacerConfig::default()
        }
    }
}

/// Starts an idle-priority spinner on each of `cores`, which keeps a virtual core from halting.
pub(crate) fn keep_cores_awake(cores: &[usize]) -> io::Result<ThreadGroup<()>> {
    let mut threads = ThreadGroup::new();
    for &core in cores {
        threads.spawn_thread("keep-awake", move |stop_flag| {
            configure_thread(ThreadRole::KeepAwake, &[core]);
            // No PAUSE instruction: a hypervisor may deschedule a core that executes it in a loop.
            while !stop_flag.is_set() {}
        })?;
    }
    Ok(threads)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pacers_have_separate_cores_only_where_other_threads_keep_enough_cores() {
        for (core_count, relay_count, shared_count, expected) in
            [(32, 12, 18, true), (32, 18, 12, true), (32, 24, 30, false), (2, 18, 2, false)]
        {
            let plan = CorePlan::divide_cores((0..core_count).collect(), relay_count, 2);
            assert_eq!(plan.shared_cores.len(), shared_count);
            assert_eq!(
                plan.pacer_cores.first().is_some_and(|core| !plan.shared_cores.contains(core)),
                expected
            );
        }
    }

    #[test]
    fn event_loops_join_their_pacers_only_on_cores_that_nothing_else_uses() {
        for (relay_count, expected) in [(12, false), (18, true), (24, false)] {
            let plan = CorePlan::divide_cores((0..32).collect(), relay_count, 2);
            assert_ne!(plan.event_loop_cores, plan.pacer_cores);
            let plan = plan.add_event_loops_to_pacer_cores();
            assert_eq!(plan.event_loop_cores == plan.pacer_cores, expected, "{relay_count}");
        }
    }

    #[test]
    fn a_relay_with_a_host_of_its_own_has_the_default_configuration() {
        let plan = CorePlan::divide_cores(vec![0, 1], 1, 2);
        assert_eq!(plan.create_pacer_config(0), PacerConfig::default());
    }

    #[test]
    fn partition_balances_relays_and_keeps_them_off_the_other_cores() {
        let plan = CorePlan::partition_relays((0..6).collect(), &[1, 3, 1, 1], 3);
        assert_eq!((plan.shared_cores, plan.emulator_cores), (vec![0], vec![3, 4, 5]));
        assert_eq!(plan.process_cores, [2, 1, 2, 2]);
    }
}
