//! Checks that clients see a healthy grid once no fault remains.

use std::collections::BTreeMap;

use flatwire_model::FlowState;
use flatwire_planner::{FlowPhase, LedgerState};
use flatwire_replay::{Observation, ObservationKind};
use flatwire_scenario::Scenario;

/// Describes each unanswered request, and each flow whose sender sees fewer routes than it has.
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
        let (name, has_all_routes) = (&record.grant.name, record.grant.has_all_routes());
        let expected = if has_all_routes { FlowState::Protected } else { FlowState::Degraded };
        let state = states[name.as_str()].filter(|state| *state != expected)?;
        Some(format!("flow {name} stays {state} instead of {expected}"))
    });
    let unanswered = states.iter().filter(|(_, state)| state.is_none());
    unanswered
        .map(|(name, _)| format!("the request for flow {name} has no answer"))
        .chain(unhealthy)
        .collect()
}
