//! The leader's checks of the circuits that a version adds. They are no part of the replicated state,
//! so a version that an earlier release has accepted stays accepted.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::{Circuit, EndpointId, FlowClass, Network};

use crate::ledger::LedgerState;

/// Refuses `next` if it replaces a circuit by an equal one, or adds one past its source's `max_flows`.
pub(super) fn check_circuit_rows(state: &LedgerState, next: &Network) -> Result<(), String> {
    let current = &state.get_network().circuits;
    let entries = next.circuits.iter_changed_entries(current);
    let mut names: BTreeMap<(EndpointId, FlowClass), BTreeSet<String>> = BTreeMap::new();
    let mut additions = Vec::new();
    for entry in entries.filter(|entry| current.find_entry(entry.flow).is_none()) {
        let circuit @ Circuit { name, spec, .. } = &entry.to_circuit();
        let label = format!("{}/{name}", next.get_endpoint(spec.source).name);
        let replaced = state.find_circuit_flow(&(spec.source, name.clone()));
        let replaced = replaced.and_then(|record| current.find_entry(record.grant.flow));
        let replaced = replaced.map(|entry| entry.to_circuit());
        if replaced.as_ref().is_some_and(|old| old.has_same_contract(circuit)) {
            return Err(format!(
                "circuit {label} would be replaced by an equal one, since an unpublished version changed its row; run `flatwire configure` again"
            ));
        }
        let names = (names.entry((spec.source, spec.class)))
            .or_insert_with(|| list_lasting_names(state, next, spec.source, spec.class));
        // A circuit takes the place of an open flow with its name.
        if names.insert(name.clone()) && replaced.is_none_or(|old| old.spec.class != spec.class) {
            additions.push((label, spec.clone()));
        }
    }
    additions.into_iter().try_for_each(|(label, spec)| {
        let verdict = next.check_policy(&spec, names[&(spec.source, spec.class)].len() - 1);
        verdict.map_err(|refusal| format!("circuit {label} is not admitted: {refusal}"))
    })
}

/// Lists the names of the open flows of `source` in `class`, without the circuits that `next` removes.
fn list_lasting_names(
    state: &LedgerState,
    next: &Network,
    source: EndpointId,
    class: FlowClass,
) -> BTreeSet<String> {
    let grants = state.iter_source_flows(source, None).map(|record| &record.grant);
    let lasting = grants.filter(|grant| {
        grant.spec.class == class
            && (!grant.flow.is_circuit() || next.circuits.find_entry(grant.flow).is_some())
    });
    lasting.map(|grant| grant.name.clone()).collect()
}
