//! Checks that the grid has done what it can once no fault remains.

use std::collections::BTreeSet;

use flatwire_admission::{Outages, find_repair};
use flatwire_planner::{FlowPhase, LedgerState};
use flatwire_replay::{Observation, ObservationKind};
use flatwire_scenario::Scenario;

/// Describes each unanswered request and each omitted repair. An operator may have removed the
/// source of the `affected_flows`.
pub(crate) fn find_recovery_errors(
    ledger: &LedgerState,
    scenario: &Scenario,
    observations: &[Observation],
    affected_flows: &BTreeSet<String>,
) -> Vec<String> {
    let mut unanswered = BTreeSet::new();
    for observation in observations {
        match observation.kind {
            ObservationKind::Requested { flow_index } => unanswered.insert(flow_index),
            ObservationKind::Decided { flow_index, .. } => unanswered.remove(&flow_index),
            _ => continue,
        };
    }
    let unrepaired = ledger.iter_flows().filter(|record| {
        record.phase == FlowPhase::Active
            && find_repair(ledger.get_links(), &Outages::default(), &record.grant).is_some()
    });
    (unanswered.into_iter().map(|index| &scenario.flows[index as usize].name))
        .filter(|name| !affected_flows.contains(*name))
        .map(|name| format!("the request for flow {name} has no answer"))
        .chain(unrepaired.map(|record| {
            format!("flow {} is not repaired although a route fits", record.grant.name)
        }))
        .collect()
}
