//! Keeps a restored ledger from reopening flows past a `max_flows` that was lowered after the backup.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_control::messages::LedgerVersion;
use flatwire_model::{EndpointId, FlowId, Grant};

use super::{ReportedFlows, Reports, Usage, find_usage};
use crate::leader::Context;
use crate::ledger::FlowPhase;

/// Lists the flows that the lost entries have closed, and that are past a `max_flows`. All other flows
/// count first, and then the oldest. No count selects a flow that may be running.
pub(super) fn list_closed_excess_flows(
    context: &Context,
    reports: &Reports,
    reported: &ReportedFlows,
) -> Vec<FlowId> {
    let network = context.state.get_network();
    if reported.is_empty() || network.policy.rules.iter().all(|rule| rule.max_flows.is_none()) {
        return Vec::new();
    }
    // A home that has restarted since, or does not report, shows nothing.
    let lacks_flow = |endpoint: EndpointId, flow: FlowId| {
        network.get_endpoint(endpoint).home_relays.iter().all(|home| {
            reported.get(home).is_some_and(|held| held.flows.binary_search(&flow).is_err())
                && reports[home].position.applied_version != LedgerVersion::default()
        })
    };
    let is_closed = |grant: &Grant| {
        let mut endpoints = grant.spec.destinations.iter().chain([&grant.spec.source]);
        !grant.flow.is_circuit()
            && find_usage(context, reported, grant) != Usage::Running
            && endpoints.any(|&endpoint| lacks_flow(endpoint, grant.flow))
    };
    let records = context.state.iter_flows().filter(|record| record.phase != FlowPhase::Stopping);
    let mut grants =
        Vec::from_iter(records.map(|record| (is_closed(&record.grant), &record.grant)));
    grants.sort_by_key(|&(is_closed, _)| is_closed);
    let (mut kept_names, mut excess_flows) = (BTreeMap::<_, BTreeSet<_>>::new(), Vec::new());
    for (is_closed, grant) in grants {
        let names = kept_names.entry((grant.spec.source, grant.spec.class)).or_default();
        if is_closed && network.check_policy(&grant.spec, names.len()).is_err() {
            excess_flows.push(grant.flow);
        } else {
            names.insert(&grant.name);
        }
    }
    excess_flows
}
