//! Checks that the grid has done what it can once no fault remains.

use std::collections::BTreeSet;

use flatwire_admission::{Ledger, Outages, find_placement, find_repair};
use flatwire_model::{FlowState, assess_flow};
use flatwire_planner::{FlowPhase, FlowRecord, LedgerState};
use flatwire_replay::{Observation, ObservationKind};
use flatwire_scenario::Scenario;

/// Describes each unanswered request and each omitted repair. An operator may have removed the
/// source of the `affected_flows`. With `is_network_unchanged`, every admitted flow must be `protected`,
/// however full the links are.
pub(crate) fn find_recovery_errors(
    ledger: &LedgerState,
    scenario: &Scenario,
    observations: &[Observation],
    affected_flows: &BTreeSet<String>,
    is_network_unchanged: bool,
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
        record.phase == FlowPhase::Active && has_repair(ledger.get_links(), record)
    });
    let impaired = ledger.iter_flows().filter(|record| {
        is_network_unchanged
            && record.phase == FlowPhase::Active
            && assess_flow(ledger.get_network(), &record.grant, |_| true).state
                != FlowState::Protected
    });
    (unanswered.into_iter().map(|index| &scenario.flows[index as usize].name))
        .filter(|name| !affected_flows.contains(*name))
        .map(|name| format!("the request for flow {name} has no answer"))
        .chain(unrepaired.map(|record| {
            format!("flow {} is not repaired although a route fits", record.grant.name)
        }))
        .chain(impaired.map(|record| format!("flow {} has lost its protection", record.grant.name)))
        .collect()
}

/// Returns whether the flow has a repair, or lacks what it would get if it were closed and opened again.
fn has_repair(links: &Ledger, record: &FlowRecord) -> bool {
    let grant = &record.grant;
    let state = assess_flow(links.network(), grant, |_| true).state;
    find_repair(links, &Outages::default(), grant).is_some()
        || state != FlowState::Protected && {
            let mut vacated = links.clone();
            // A circuit's own routes stay booked.
            if !grant.flow.is_circuit() {
                vacated.release_routes(&grant.spec, record.iter_booked_routes());
            }
            find_placement(&vacated, &Outages::default(), &grant.spec).is_ok()
        }
}
