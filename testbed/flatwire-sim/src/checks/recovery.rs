//! Checks that the grid has done what it can once no fault remains.

use std::collections::BTreeSet;

use flatwire_admission::{Ledger, Outages, find_placement, find_repair};
use flatwire_model::{FlowState, Refusal, assess_flow};
use flatwire_planner::{FlowPhase, FlowRecord, LedgerState};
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
            && (has_repair(ledger.get_links(), record)
                || has_protected_placement(ledger.get_links(), record))
    });
    (unanswered.into_iter().map(|index| &scenario.flows[index as usize].name))
        .filter(|name| !affected_flows.contains(*name))
        .map(|name| format!("the request for flow {name} has no answer"))
        .chain(unrepaired.map(|record| {
            format!("flow {} is not repaired although a route fits", record.grant.name)
        }))
        .collect()
}

/// Returns whether the search finds a repair for which the relays have the processing time.
fn has_repair(links: &Ledger, record: &FlowRecord) -> bool {
    let repair = find_repair(links, &Outages::default(), &record.grant);
    repair.is_some_and(|repair| {
        let result = links.clone().book_repair(&record.grant, &repair);
        !matches!(result, Err(Refusal::RelayCapacity { .. }))
    })
}

/// Returns whether an online flow lacks the protection that it would get if it were closed and opened again.
fn has_protected_placement(links: &Ledger, record: &FlowRecord) -> bool {
    let grant = &record.grant;
    let state = assess_flow(links.network(), grant, |_| true).state;
    state != FlowState::Protected && !grant.flow.is_circuit() && {
        let mut vacated = links.clone();
        vacated.release_routes(&grant.spec, record.iter_booked_routes());
        find_placement(&vacated, &Outages::default(), &grant.spec).is_ok()
    }
}
