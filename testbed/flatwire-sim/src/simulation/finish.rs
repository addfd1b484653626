//! The end of a run: the wait for outstanding answers and releases, and the checks.

use std::collections::BTreeSet;

use flatwire_control::monitor::Connectivity;
use flatwire_model::{AdminState, DirectedLinkId, Grant, NS_PER_MS, NS_PER_S, RelayId};
use flatwire_planner::LedgerState;
use flatwire_replay::{History, ObservationKind, create_admission_rows, get_drain_timeout_ns};
use flatwire_report::Check;
use flatwire_report::history::audit_history_rows;

use super::{BOOT_NS, POLL_INTERVAL_NS, Simulation};
use crate::checks::ages::check_carried_ages;
use crate::checks::booking::find_peak_load;
use crate::checks::ledger::find_ledger_errors;
use crate::checks::recovery::find_recovery_errors;
use crate::planner::PlannerHost;
use crate::relay::RelayHost;
use crate::{Counters, MessageReport, SimulationResult};

/// Time after the replay within which closed flows and replaced routes must be released, beyond two
/// hold times: a repair can take two steps.
const RELEASE_TIMEOUT_NS: u64 = 10 * NS_PER_S;
const RELEASE_POLL_INTERVAL_NS: u64 = 500 * NS_PER_MS;

impl Simulation {
    /// Returns the grants in the leader's ledger, or none if there is no leader.
    pub fn list_grants(&self) -> Vec<Grant> {
        let handle = self.find_leader().and_then(|(_, planner)| planner.get_handle());
        let Some(handle) = handle else { return Vec::new() };
        handle.read_state(|state| {
            state.iter_flows().map(|record| Grant::clone(&record.grant)).collect()
        })
    }

    /// Replays the rest of the scenario, waits for the outstanding answers and checks the run.
    pub fn finish_replay(mut self) -> SimulationResult {
        self.replay_until(self.scenario.manifest.duration_ns());
        if self.options.throttled_relays.is_some() {
            // Stalls that take links out of service would leave no final state to check.
            let relays = self.shards.iter_mut().flat_map(|shard| &mut shard.relays);
            relays.for_each(RelayHost::end_stalls);
        }
        let drain_end_ns = self.now_ns + get_drain_timeout_ns(&self.scenario);
        while self.now_ns < drain_end_ns
            && !self.iter_progress().all(|progress| progress.is_drained())
        {
            self.advance_time(self.now_ns + POLL_INTERVAL_NS);
        }
        let state_check = self.wait_for_final_state();
        let flow_state_check = self.states.create_check();
        let logs = Vec::from_iter(
            self.shards.iter_mut().map(|shard| std::mem::take(&mut shard.environment.message_log)),
        );
        let (counters, booking_check) = self.stop_relays();
        let schedule_check = Check {
            name: "link schedules".to_owned(),
            has_passed: counters.off_schedule_slots == 0,
            detail: format!(
                "{} slots off schedule among {} cells",
                counters.off_schedule_slots, counters.sent_cells
            ),
        };
        let Self { scenario, options, mut observations, cold_start_ns, operator, floor, .. } = self;
        // A flow that an operator closes is down until both homes have removed it.
        observations.retain(|observation| {
            let ObservationKind::FlowState { flow_index, .. } = observation.kind else {
                return true;
            };
            !operator.plan.affected_flows.contains(&scenario.flows[flow_index as usize].name)
        });
        observations.sort_by_key(|observation| observation.time_ns);
        let admissions = create_admission_rows(&scenario, &observations);
        let history = audit_history_rows(
            &scenario,
            &admissions,
            History::new(&scenario, &observations).iter_rows(),
        )
        .expect("the replay records only flows and messages of the scenario");
        let age_check = check_carried_ages(&observations, self.has_excess_drift);
        let checks = vec![schedule_check, booking_check, state_check, flow_state_check, age_check];
        let messages = floor
            .map(|floor| MessageReport::new(&scenario, &admissions, &observations, logs, floor));
        SimulationResult {
            scenario,
            options,
            observations,
            admissions,
            history,
            checks,
            counters,
            messages,
            cold_start_ns,
        }
    }

    /// Returns whether both ends of the link of `direction` have it in service.
    pub(super) fn is_in_service(&self, direction: DirectedLinkId) -> bool {
        let network = &self.scenario.network;
        [direction, direction.to_reverse()].into_iter().all(|direction| {
            self.get_relay(network.get_sender(direction))
                .is_link_in_service(network.get_port(direction))
        })
    }

    /// Describes what has not recovered although every relay and wire is healthy.
    fn list_recovery_errors(&self, ledger: &LedgerState, observer: RelayId) -> Vec<String> {
        let network = self.operator.get_network();
        let is_listed = |host: &&RelayHost| network.get_relay(host.id).state != AdminState::Removed;
        let mut relays = self.iter_relays().filter(is_listed);
        let connectivity = Connectivity::new(network, observer, BTreeSet::new());
        // A forced removal can split the grid.
        if !relays.all(|host| host.is_healthy() && connectivity.is_reachable(host.id)) {
            return Vec::new();
        }
        (network.iter_directions())
            .filter(|&direction| network.get_link(direction).state != AdminState::Removed)
            .filter(|&direction| !self.is_in_service(direction))
            .map(|direction| {
                format!("link {} stays out of service", network.format_direction(direction))
            })
            .chain(find_recovery_errors(
                ledger,
                &self.scenario,
                &self.observations,
                &self.operator.plan.affected_flows,
                self.operator.plan.actions.is_empty(),
            ))
            .collect()
    }

    /// Returns the relays that `start` reaches over links in service.
    pub(super) fn find_reachable_relays(&self, start: RelayId) -> BTreeSet<RelayId> {
        let network = &self.scenario.network;
        let (mut reachable, mut stack) = (BTreeSet::new(), vec![start]);
        while let Some(relay) = stack.pop() {
            if reachable.insert(relay) {
                let ports = network.get_relay(relay).ports.iter();
                let directions = ports.filter(|&&direction| self.is_in_service(direction));
                stack.extend(directions.map(|&direction| network.get_receiver(direction)));
            }
        }
        reachable
    }

    /// Returns the leader if a majority of the planners may vote and can reach it.
    pub(super) fn find_leader_with_quorum(&self) -> Option<&PlannerHost> {
        let (_, leader) = self.find_leader()?;
        let (voters, reachable) =
            (leader.get_handle()?.get_status().voters, self.find_reachable_relays(leader.relay));
        let supporters = self.iter_planners().filter(|host| {
            voters.contains(&host.id)
                && !host.is_partitioned
                && reachable.contains(&host.relay)
                && host.get_handle().is_some_and(|handle| handle.get_status().is_trusted)
        });
        (supporters.count() * 2 > voters.len()).then_some(leader)
    }

    /// Returns the errors of the grid's state, or `None` if a fault leaves it without a leader.
    fn inspect_final_state(&mut self) -> Option<Vec<String>> {
        self.collect_observations();
        let Some(leader) = self.find_leader_with_quorum() else {
            let planners = Vec::from_iter(self.iter_planners().filter(|host| !host.is_retired));
            let reachable = self.find_reachable_relays(planners[0].relay);
            let is_leader_due = planners.iter().all(|planner| {
                planner.get_handle().is_some()
                    && !planner.is_partitioned
                    && reachable.contains(&planner.relay)
            });
            return is_leader_due
                .then(|| vec!["all planners are connected, but none leads".to_owned()]);
        };
        let reachable = self.find_reachable_relays(leader.relay);
        let rollout_errors = self.list_rollout_errors(leader);
        let affected_flows = &self.operator.plan.affected_flows;
        let admissions = create_admission_rows(&self.scenario, &self.observations);
        Some(leader.get_handle()?.read_state(|state| {
            let ledger_errors =
                find_ledger_errors(state, &self.scenario, &admissions, affected_flows, |relay| {
                    reachable.contains(&relay)
                });
            [ledger_errors, self.list_recovery_errors(state, leader.relay), rollout_errors].concat()
        }))
    }

    /// Returns the longest time for which admission holds the capacity of a flow in the ledger.
    fn find_longest_hold_ns(&self) -> u64 {
        let Some(handle) = self.find_leader().and_then(|(_, planner)| planner.get_handle()) else {
            return 0;
        };
        handle.read_state(|state| {
            let holds_ns = state.iter_flows().map(|record| {
                state.get_links().compute_hold_ns(&record.grant.spec, record.iter_booked_routes())
            });
            holds_ns.max().unwrap_or(0)
        })
    }

    fn wait_for_final_state(&mut self) -> Check {
        let end_ns = self.now_ns + RELEASE_TIMEOUT_NS;
        let mut hold_ns = 0;
        let (has_passed, detail) = loop {
            // A release that is already scheduled keeps its time when the hold shrinks.
            hold_ns = hold_ns.max(self.find_longest_hold_ns());
            match self.inspect_final_state().as_deref() {
                None => {
                    break (true, "not checked: the faults leave no leader at the end".to_owned());
                }
                Some([]) if self.states.is_settled() || self.now_ns >= end_ns => {
                    break (true, "no dropped, duplicated or leaked reservation".to_owned());
                }
                Some(errors @ [_, ..]) if self.now_ns >= end_ns + 2 * hold_ns => {
                    break (false, format!("{} errors, such as: {}", errors.len(), errors[0]));
                }
                Some(_) => self.advance_time(self.now_ns + RELEASE_POLL_INTERVAL_NS),
            }
        };
        Check { name: "final state".to_owned(), has_passed, detail }
    }

    /// Collects the counters and records of all relays, and checks the records for double-booking.
    fn stop_relays(&mut self) -> (Counters, Check) {
        let (mut counters, mut jobs) = (Counters::default(), Vec::new());
        for mut shard in self.shards.drain(..) {
            for relay in &mut shard.relays {
                relay.crash_process(self.now_ns, &mut shard.environment);
            }
            counters.add_shard(&shard.environment.counters);
            jobs.append(&mut shard.environment.jobs);
        }
        // Later versions only raise schedules.
        let network = self.operator.get_network();
        let peak = find_peak_load(network, jobs);
        counters.peak_link_load = peak.map_or(0.0, |(_, load)| load);
        counters.leader_count = self.leaders.len();
        counters.virtual_time_ns = self.now_ns - BOOT_NS;
        let detail = peak.map_or("no record was sent".to_owned(), |(direction, load)| {
            format!(
                "the peak is {:.1}% of a budget, on {}",
                load * 100.0,
                network.format_direction(direction)
            )
        });
        (
            counters,
            Check {
                name: "link booking".to_owned(),
                has_passed: counters.peak_link_load <= 1.0,
                detail,
            },
        )
    }
}
