//! Compares each reported flow state with the one that the routes and the real grid imply.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_control::monitor::FlowCounts;
use flatwire_model::{FlowState, Grant, NS_PER_MS, NS_PER_S, NodeId, RelayId};
use flatwire_planner::FlowPhase;
use flatwire_replay::ObservationKind;
use flatwire_report::Check;

use super::Simulation;
use crate::checks::expected_state::GroundTruth;

const SAMPLE_INTERVAL_NS: u64 = 250 * NS_PER_MS;
/// A report may be wrong for this long without a new fault. It exceeds the longest random pause.
const CONVERGENCE_NS: u64 = 2 * NS_PER_S;

#[derive(Default)]
pub(super) struct StateMonitor {
    next_sample_ns: u64,
    /// The last state that was reported to each sender, by flow index.
    sender_states: BTreeMap<u32, FlowState>,
    observed_count: usize,
    /// The wrong reports of the last sample, and since when each has been unchanged.
    mismatches: BTreeMap<String, u64>,
    first_error: Option<String>,
    /// The number of senders' reports that were compared, indexed by the expected state.
    compared_counts: [u64; 3],
}

impl StateMonitor {
    /// Gives every report time to follow a fault or an operator's action.
    pub(crate) fn restart_timers(&mut self, now_ns: u64) {
        self.mismatches.values_mut().for_each(|since_ns| *since_ns = now_ns);
    }

    pub(crate) fn is_settled(&self) -> bool {
        self.mismatches.is_empty()
    }

    pub(crate) fn create_check(&self) -> Check {
        let error = self.first_error.as_ref().or(self.mismatches.keys().next());
        let [protected, degraded, down] = self.compared_counts;
        Check {
            name: "flow states".to_owned(),
            has_passed: error.is_none(),
            detail: error.cloned().unwrap_or_else(|| {
                format!(
                    "compared {protected} protected, {degraded} degraded and {down} down reports"
                )
            }),
        }
    }
}

impl Simulation {
    pub(super) fn sample_states(&mut self) {
        if self.now_ns < self.states.next_sample_ns {
            return;
        }
        self.collect_observations();
        let mut compared_counts = self.states.compared_counts;
        let mismatches = self.list_mismatches(&mut compared_counts).unwrap_or_default();
        let (monitor, now_ns) = (&mut self.states, self.now_ns);
        (monitor.next_sample_ns, monitor.compared_counts) =
            (now_ns + SAMPLE_INTERVAL_NS, compared_counts);
        monitor.mismatches.retain(|text, _| mismatches.contains(text));
        for text in mismatches {
            let since_ns = *monitor.mismatches.entry(text.clone()).or_insert(now_ns);
            if now_ns - since_ns >= CONVERGENCE_NS {
                monitor.first_error.get_or_insert(format!("{text}, since {since_ns} ns"));
            }
        }
    }

    pub(super) fn collect_observations(&mut self) {
        for shard in &mut self.shards {
            self.observations.extend(shard.replay.drain_observations());
        }
        let new_observations = &mut self.observations[self.states.observed_count..];
        new_observations.sort_by_key(|observation| observation.time_ns);
        for observation in new_observations {
            self.states.sender_states.extend(match observation.kind {
                ObservationKind::Decided { flow_index, ref row } if row.bound_us.is_some() => {
                    Some((flow_index, FlowState::Protected))
                }
                ObservationKind::FlowState { flow_index, state } => Some((flow_index, state)),
                _ => None,
            });
        }
        self.states.observed_count = self.observations.len();
    }

    /// Returns `None` while the relays cannot have the ledger's routes or the committed version.
    fn list_mismatches(&self, compared_counts: &mut [u64; 3]) -> Option<BTreeSet<String>> {
        let (network, leader) = (self.operator.get_network(), self.find_leader_with_quorum()?);
        let running = self.iter_relays().filter(|host| host.is_running());
        if running.clone().any(|host| host.network.version != network.version) {
            return None;
        }
        let truth = GroundTruth {
            network,
            running_relays: running.map(|host| host.id).collect(),
            working_directions: network
                .iter_directions()
                .filter(|&id| self.is_in_service(id))
                .collect(),
        };
        let observer = network.get_host_relay(NodeId::Planner(leader.id));
        let reachable = self.find_reachable_relays(observer);
        let isolated = &truth.running_relays - &reachable;
        let handle = leader.get_handle().filter(|_| truth.running_relays.contains(&observer))?;
        let grants: Vec<_> = handle.read_state(|state| {
            let records = state.iter_flows().filter(|record| record.phase == FlowPhase::Active);
            records.map(|record| record.grant.clone()).collect()
        });

        let (mut mismatches, mut label_counts) = (BTreeSet::new(), FlowCounts::default());
        let mut relay_counts = BTreeMap::<RelayId, [usize; 3]>::new();
        let sender_states = self.list_sender_states();
        for grant in &grants {
            let (expected, label) = truth.compute_state(grant);
            label_counts[grant.spec.class as usize][label as usize] += 1;
            for home in truth.list_homes(grant.spec.source) {
                relay_counts.entry(home).or_default()[expected as usize] += 1;
            }
            let Some(&reported) = sender_states.get(grant.name.as_str()) else { continue };
            if !has_home_in(&truth, grant, &isolated) {
                compared_counts[expected as usize] += 1;
                if reported != expected {
                    let name = &grant.name;
                    mismatches
                        .insert(format!("the sender of {name} sees {reported}, not {expected}"));
                }
            }
        }
        // A partition that runs on looks like a crash from outside.
        if !isolated.is_empty() {
            return Some(mismatches);
        }
        for host in self.iter_relays() {
            let [_, expected @ ..] = relay_counts.remove(&host.id).unwrap_or_default();
            if let Some(reported) = host.count_impaired_flows().filter(|counts| *counts != expected)
            {
                let name = &network.get_relay(host.id).name;
                mismatches.insert(format!(
                    "relay {name} counts {reported:?} degraded and down flows, not {expected:?}"
                ));
            }
        }
        let expected: u32 = label_counts.iter().map(|[.., degraded, down]| degraded + down).sum();
        let reported = handle.get_status().degraded_flow_count;
        if reported != u64::from(expected) {
            mismatches
                .insert(format!("the leader counts {reported} impaired flows, not {expected}"));
        }
        if let Some(reported) =
            self.operator.get_flow_counts(self.now_ns).filter(|counts| **counts != label_counts)
        {
            mismatches.insert(format!("the console counts {reported:?}, not {label_counts:?}"));
        }
        Some(mismatches)
    }

    /// Returns the states of the flows that have a sender session, by name.
    fn list_sender_states(&self) -> BTreeMap<&str, FlowState> {
        let offset_ns = self.now_ns.saturating_sub(self.replay_start_ns);
        let states = self.states.sender_states.iter().filter_map(|(&index, &state)| {
            let flow = &self.scenario.flows[index as usize];
            let has_session = flow.close_time_ns.is_none_or(|close_ns| offset_ns < close_ns)
                && !self.operator.plan.affected_flows.contains(&flow.name);
            has_session.then_some((flow.name.as_str(), state))
        });
        states.collect()
    }
}

fn has_home_in(truth: &GroundTruth, grant: &Grant, relays: &BTreeSet<RelayId>) -> bool {
    let endpoints = grant.spec.destinations.iter().chain([&grant.spec.source]);
    endpoints.flat_map(|&id| truth.list_homes(id)).any(|home| relays.contains(&home))
}
