//! Checks that clients see a healthy grid once no fault remains.

use std::collections::BTreeMap;

use flatwire_admission::{Outages, find_repair, needs_repair};
use flatwire_model::FlowState;
use flatwire_planner::{FlowPhase, LedgerState};
use flatwire_replay::{Observation, ObservationKind};
use flatwire_scenario::Scenario;

/// Describes each unanswered request, each omitted repair and each wrong flow state.
pub(crate) fn find_recovery_errors(
    ledger: &LedgerState,
    scenario: &Scenario,
    observations: &[Observation],
) -> Vec<String> {
    let mut states = BTreeMap::new();
    for observation in observations {
        let (flow_index, state) = match observation.kind {
            ObservationKind::Requested { flow_index } => (flow_index, None),
            ObservationKind::Decided { flow_index, .. } => (flow_index, Some(FlowState::Protected)),
            ObservationKind::FlowState { flow_index, state } => (flow_index, Some(state)),
            _ => continue,
        };
        states.insert(scenario.flows[flow_index as usize].name.as_str(), state);
    }
    let active_records = ledger.iter_flows().filter(|record| record.phase == FlowPhase::Active);
    let unhealthy = active_records.filter_map(|record| {
        let (grant, name, outages) = (&record.grant, &record.grant.name, &Outages::default());
        if find_repair(ledger.get_links(), outages, grant).is_some() {
            return Some(format!("flow {name} is not repaired although a route fits"));
        }
        let is_incomplete = needs_repair(ledger.get_network(), outages, grant);
        let expected = if is_incomplete { FlowState::Degraded } else { FlowState::Protected };
        let state = states[name.as_str()].filter(|state| *state != expected)?;
        Some(format!("flow {name} stays {state} instead of {expected}"))
    });
    let unanswered = states.iter().filter(|(_, state)| state.is_none());
    unanswered
        .map(|(name, _)| format!("the request for flow {name} has no answer"))
        .chain(unhealthy)
        .collect()
}
