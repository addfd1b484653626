//! Steps all shards through the phases of a run.

mod build;
mod finish;
mod operator;
mod rollout;
mod states;
mod update;

use std::sync::Arc;

use flatwire_host_trace::{ClientHost, Floor, HostTraces};
use flatwire_model::timing::CLOCK_DRIFT_PPM;
use flatwire_model::{NS_PER_MS, NS_PER_S, PlannerId, RelayId};
use flatwire_replay::{FaultExpander, Observation, ReplayProgress};
use flatwire_scenario::{FaultAction, Scenario};
use rayon::prelude::*;

use self::operator::Operator;
use self::states::StateMonitor;
use crate::partition::Partition;
use crate::planner::PlannerHost;
use crate::relay::RelayHost;
use crate::shard::Shard;
use crate::{SimulationOptions, SimulationResult};

/// The virtual time at which all processes start.
const BOOT_NS: u64 = 100 * NS_PER_S;
/// How often the end conditions of a phase are evaluated.
const POLL_INTERVAL_NS: u64 = 10 * NS_PER_MS;
/// The start fails if no initial flow gets an answer for this long.
const SETUP_TIMEOUT_NS: u64 = 30 * NS_PER_S;
/// Below this many cells in a step, waking other threads costs more than it gains.
const MIN_PARALLEL_CELL_COUNT: f64 = 200.0;

/// The reason why a scenario cannot be replayed.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum SimulationError {
    /// The scenario has no planner.
    #[error("the scenario has no site of kind control_center, so it has no planner")]
    NoPlanner,
    /// The initial flows made no progress for 30 s of virtual time.
    #[error(
        "the initial flows made no progress in 30 s of virtual time, after {decided_count} answers"
    )]
    SetupTimeout { decided_count: usize },
}

/// A grid in virtual time. The schedules are those of the scenario's network.
pub struct Simulation {
    scenario: Arc<Scenario>,
    options: SimulationOptions,
    partition: Partition,
    shards: Vec<Shard>,
    is_parallel: bool,
    now_ns: u64,
    replay_start_ns: u64,
    cold_start_ns: Option<u64>,
    expander: FaultExpander,
    applied_fault_count: usize,
    observations: Vec<Observation>,
    /// Each leader with its term, in order.
    leaders: Vec<(u64, PlannerId)>,
    operator: Operator,
    states: StateMonitor,
    /// Whether a fault has made a clock exceed its drift limit.
    has_excess_drift: bool,
    /// Set if the hosts replay a recording.
    floor: Option<Floor>,
}

/// Runs `scenario` from a cold start to the final checks.
pub fn simulate_scenario(
    scenario: Arc<Scenario>,
    options: SimulationOptions,
) -> Result<SimulationResult, SimulationError> {
    let mut simulation = Simulation::new(scenario, options)?;
    simulation.open_initial_flows(|_| {})?;
    Ok(simulation.finish_replay())
}

impl Simulation {
    /// Starts every relay, planner and endpoint.
    pub fn new(
        scenario: Arc<Scenario>,
        options: SimulationOptions,
    ) -> Result<Self, SimulationError> {
        let network = &scenario.network;
        if network.planners.is_empty() {
            return Err(SimulationError::NoPlanner);
        }
        let partition = Partition::new(network);
        let cells_per_second: f64 =
            network.iter_directions().map(|id| network.get_schedule(id).cells_per_second()).sum();
        let shards = build::create_shards(BOOT_NS, &scenario, &partition, options);
        Ok(Self {
            operator: Operator::new(shards[0].environment.network.clone()),
            states: StateMonitor::default(),
            shards,
            is_parallel: cells_per_second * partition.lookahead_ns as f64 / 1e9
                >= MIN_PARALLEL_CELL_COUNT
                && rayon::current_thread_index().is_none(),
            scenario,
            options,
            partition,
            now_ns: BOOT_NS,
            replay_start_ns: BOOT_NS,
            cold_start_ns: None,
            expander: FaultExpander::default(),
            applied_fault_count: 0,
            observations: Vec::new(),
            leaders: Vec::new(),
            has_excess_drift: false,
            floor: None,
        })
    }

    /// Makes the relays, links and clients replay `traces` from now on, and logs each message's way.
    /// A throttled relay keeps its own stalls.
    pub fn replay_host_traces(&mut self, traces: &HostTraces) {
        let network = &self.scenario.network;
        let assigned = traces.assign_to_network(network, self.now_ns);
        for shard in &mut self.shards {
            shard.environment.client_host = Some(ClientHost::new(&assigned));
            shard.environment.message_log.is_enabled = true;
            for relay in &mut shard.relays {
                relay
                    .stalls
                    .get_or_insert_with(|| assigned.relay_stalls[relay.id.to_index()].clone());
                relay.event_loop_stalls =
                    Some(assigned.event_loop_stalls[relay.id.to_index()].clone());
                for (wire, direction) in
                    relay.wires.iter_mut().zip(&network.get_relay(relay.id).ports)
                {
                    wire.recorded_delays = Some(assigned.link_delays[direction.to_index()].clone());
                }
            }
        }
        self.floor = Some(traces.compute_floor());
    }

    /// Runs until every initial flow has its answer, then starts the replay. `report_progress`
    /// receives the number of answers so far.
    pub fn open_initial_flows(
        &mut self,
        mut report_progress: impl FnMut(usize),
    ) -> Result<(), SimulationError> {
        let (mut decided_count, mut progress_ns) = (0, self.now_ns);
        while self.leaders.is_empty() || !self.iter_progress().all(|progress| progress.is_ready()) {
            self.advance_time(self.now_ns + POLL_INTERVAL_NS);
            let count = self.iter_progress().map(|progress| progress.decided_count).sum();
            if count > decided_count {
                (decided_count, progress_ns) = (count, self.now_ns);
                self.cold_start_ns.get_or_insert(self.now_ns - BOOT_NS);
            } else if self.now_ns - progress_ns > SETUP_TIMEOUT_NS {
                return Err(SimulationError::SetupTimeout { decided_count });
            }
            report_progress(decided_count);
        }
        self.replay_start_ns = (self.now_ns + 100 * NS_PER_MS).next_multiple_of(100 * NS_PER_MS);
        tracing::info!(self.replay_start_ns);
        for shard in &mut self.shards {
            shard.replay.start_replay(self.replay_start_ns);
            shard.runs_client_timers = true;
        }
        Ok(())
    }

    /// Replays the scenario, with its faults, up to `offset_ns` from its start.
    pub fn replay_until(&mut self, offset_ns: u64) {
        let scenario = self.scenario.clone();
        let faults = scenario.faults[self.applied_fault_count..].iter();
        for fault in faults.take_while(|fault| fault.time_ns <= offset_ns) {
            self.advance_time(self.replay_start_ns + fault.time_ns);
            self.inject_fault(&fault.action);
            self.applied_fault_count += 1;
        }
        self.advance_time(self.replay_start_ns + offset_ns);
    }

    /// Applies `action` now and records it in the history.
    pub fn inject_fault(&mut self, action: &FaultAction) {
        self.record_fault(action);
        self.has_excess_drift |= matches!(*action, FaultAction::SetClockDriftPpm(_, drift_ppm) if drift_ppm.abs() > CLOCK_DRIFT_PPM as f64);
        let (network, leader) =
            (&self.scenario.network, self.leaders.last().map(|leader| leader.1));
        for step in self.expander.expand_action(network, action, leader) {
            self.shards.iter_mut().for_each(|shard| shard.apply_fault(self.now_ns, step));
        }
    }

    fn record_fault(&mut self, action: &FaultAction) {
        let detail = action.format_detail(&self.scenario.network);
        tracing::info!(self.now_ns, fault = detail);
        self.observations.push(Observation::from_fault(self.now_ns, detail));
        self.states.restart_timers(self.now_ns);
    }

    fn iter_relays(&self) -> impl Iterator<Item = &RelayHost> + Clone {
        self.shards.iter().flat_map(|shard| &shard.relays)
    }

    fn iter_planners(&self) -> impl Iterator<Item = &PlannerHost> {
        self.shards.iter().flat_map(|shard| &shard.planners)
    }

    fn get_relay(&self, id: RelayId) -> &RelayHost {
        let (shard_index, relay_index) = self.partition.locations[id.to_index()];
        &self.shards[shard_index].relays[relay_index]
    }

    fn get_relay_mut(&mut self, id: RelayId) -> &mut RelayHost {
        let (shard_index, relay_index) = self.partition.locations[id.to_index()];
        &mut self.shards[shard_index].relays[relay_index]
    }

    fn get_planner_mut(&mut self, id: PlannerId) -> &mut PlannerHost {
        let mut planners = self.shards.iter_mut().flat_map(|shard| &mut shard.planners);
        planners.find(|host| host.id == id).expect("the planner has a host")
    }

    fn iter_progress(&self) -> impl Iterator<Item = ReplayProgress> {
        self.shards.iter().map(|shard| shard.replay.get_progress())
    }

    /// Returns the running, connected planner that leads in the highest term, with that term.
    fn find_leader(&self) -> Option<(u64, &PlannerHost)> {
        let leaders =
            self.iter_planners().filter(|planner| !planner.is_partitioned).filter_map(|planner| {
                let handle = planner.get_handle().filter(|handle| handle.is_leader())?;
                Some((handle.get_status().version.term, planner))
            });
        leaders.max_by_key(|(term, _)| *term)
    }

    fn advance_time(&mut self, end_ns: u64) {
        while self.now_ns < end_ns {
            let poll_ns = end_ns.min(self.now_ns + POLL_INTERVAL_NS);
            if self.is_parallel {
                // On a pool thread, a step needs no hand-over to the pool.
                rayon::scope(|_| self.run_steps(poll_ns));
            } else {
                self.run_steps(poll_ns);
            }
            let leader = self.find_leader().map(|(term, planner)| (term, planner.id));
            if leader > self.leaders.last().copied() {
                tracing::info!(self.now_ns, ?leader);
                self.leaders.extend(leader);
            }
            self.run_operator();
            if self.replay_start_ns > BOOT_NS {
                self.sample_states();
            }
        }
    }

    /// No cell crosses between shards in less than the lookahead, so within a step of that length
    /// the shards are independent.
    fn run_steps(&mut self, end_ns: u64) {
        while self.now_ns < end_ns {
            let start_ns = self.now_ns;
            self.now_ns = end_ns.min(start_ns + self.partition.lookahead_ns);
            let run_shard = |shard: &mut Shard| shard.run_until(start_ns, self.now_ns);
            if self.is_parallel {
                self.shards.par_iter_mut().with_max_len(1).for_each(run_shard);
            } else {
                self.shards.iter_mut().for_each(run_shard);
            }
            for index in 0..self.shards.len() {
                let shard = &mut self.shards[index];
                if !shard.runs_client_timers
                    && shard.replay.poll_timeout().is_some_and(|due_ns| due_ns <= self.now_ns)
                {
                    shard.run_clients(self.now_ns, true);
                }
                let mut batches = std::mem::take(&mut shard.outbound_cells);
                for batch in batches.drain(..) {
                    let destination = &mut self.shards[batch.destination.shard_index];
                    destination.inbound_cells.push(batch);
                    // Otherwise a shard that sends more slots than it receives allocates for each.
                    let buffer = destination.environment.free_buffers.pop();
                    self.shards[index].environment.free_buffers.extend(buffer);
                }
                self.shards[index].outbound_cells = batches;
            }
        }
    }
}
