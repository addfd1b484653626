//! Compares the leader's ledger with what was reported to the clients.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_admission::{Ledger, Purpose};
use flatwire_model::{Circuit, CircuitEntry, Grant, RelayId};
use flatwire_planner::{FlowPhase, LedgerState};
use flatwire_scenario::Scenario;
use flatwire_scenario::output::{AdmissionOutcome, AdmissionRow};

/// Describes each dropped, duplicated or leaked reservation. Capacity may stay booked for a flow
/// that has a home relay for which `is_reachable` is false, since that relay cannot confirm.
/// An operator may have closed or reopened the `affected_flows`.
pub(crate) fn find_ledger_errors(
    state: &LedgerState,
    scenario: &Scenario,
    admissions: &[AdmissionRow],
    affected_flows: &BTreeSet<String>,
    is_reachable: impl Fn(RelayId) -> bool,
) -> Vec<String> {
    let can_release = |grant: &Grant| {
        let endpoints = grant.spec.destinations.iter().chain([&grant.spec.source]);
        endpoints
            .flat_map(|&id| &state.get_network().get_endpoint(id).home_relays)
            .all(|&relay| is_reachable(relay))
    };
    let (mut errors, mut open_flows) = (Vec::new(), BTreeMap::new());
    for record in state.iter_flows() {
        let (name, is_open) = (record.grant.name.as_str(), record.phase != FlowPhase::Stopping);
        // A circuit that an operator added runs beside the earlier flow of that name.
        let is_successor = affected_flows.contains(name)
            && state.get_network().circuits.find_entry(record.grant.flow).is_some();
        if is_open && !is_successor && open_flows.insert(name, can_release(&record.grant)).is_some()
        {
            errors.push(format!("flow {name} is duplicated"));
        }
        let has_retired_routes =
            record.iter_booked_routes().count() > count_required_routes(state, &record.grant);
        if (record.phase != FlowPhase::Active || has_retired_routes) && can_release(&record.grant) {
            errors.push(format!("flow {name} leaks capacity in phase {:?}", record.phase));
        }
    }
    for (flow, row) in scenario
        .flows
        .iter()
        .zip(admissions)
        .filter(|(flow, _)| !affected_flows.contains(&flow.name))
    {
        let is_closed =
            flow.close_time_ns.is_some_and(|time_ns| time_ns < scenario.manifest.duration_ns());
        match (row.outcome, is_closed, open_flows.get(flow.name.as_str())) {
            (AdmissionOutcome::Admitted, false, None) => {
                errors.push(format!("flow {} was dropped", flow.name))
            }
            (AdmissionOutcome::Admitted, true, Some(true))
            | (AdmissionOutcome::Refused, _, Some(_)) => {
                errors.push(format!(
                    "flow {} leaks: it was closed or refused, but is open",
                    flow.name
                ));
            }
            _ => {}
        }
    }
    errors.extend(find_demand_errors(state));
    errors
}

/// Counts the routes of `grant` and the other routes of its circuit, which stay booked.
fn count_required_routes(state: &LedgerState, grant: &Grant) -> usize {
    let entry = state.get_network().circuits.find_entry(grant.flow);
    let circuit = entry.map(CircuitEntry::to_circuit);
    let mut unused = Vec::from_iter(circuit.iter().flat_map(Circuit::iter_routes));
    for route in grant.iter_routes() {
        if let Some(index) = unused.iter().position(|standing| *standing == route) {
            unused.swap_remove(index);
        }
    }
    grant.iter_routes().count() + unused.len()
}

/// Books every record again in an empty ledger, and compares the demand of each link.
fn find_demand_errors(state: &LedgerState) -> Vec<String> {
    let (network, links) = (state.get_network(), state.get_links());
    let mut expected = Ledger::new(network.clone());
    for record in state.iter_flows() {
        let routes = Vec::from_iter(record.iter_booked_routes());
        if let Err(refusal) = expected.book_routes(&record.grant.spec, routes, Purpose::Restoration)
        {
            return vec![format!("flow {} is double-booked: {refusal}", record.grant.name)];
        }
    }
    (network.iter_directions())
        .filter(|&direction| {
            links.compute_utilization(direction) != expected.compute_utilization(direction)
        })
        .map(|direction| {
            format!("link {} has demand that no flow explains", network.format_direction(direction))
        })
        .collect()
}
