//! Keeps a running service on a circuit when a change of its row gives it another derived flow name.

use std::collections::{BTreeMap, HashMap, HashSet};

use flatwire_gateway::hash_text;
use flatwire_model::{Network, Service};

use super::conflicts::ServiceIndex;
use super::row::{derive_flow_name, format_flow_prefix};

fn derive_name(row: &Service) -> String {
    derive_flow_name(row.transport.get_protocol(), &row.contract, &row.source, &row.destinations)
}

fn format_prefix(row: &Service) -> String {
    format_flow_prefix(row.transport.get_protocol(), &row.contract)
}

/// Returns whether the flow name of the published `row` is derived, from these or earlier destinations.
pub(crate) fn has_derived_flow(row: &Service) -> bool {
    let is_derived = |suffix: &str| {
        suffix.starts_with(&format!("{}+", row.source))
            || suffix.len() == 8 && suffix.bytes().all(|byte| byte.is_ascii_hexdigit())
    };
    row.flow == derive_name(row)
        || row.transport.get_protocol().is_one_way()
            && row.flow.strip_prefix(&format!("{}-", format_prefix(row))).is_some_and(is_derived)
}

/// Returns whether `row` serves every gateway that `old` served.
fn keeps_endpoints(old: &Service, row: &Service) -> bool {
    old.source == row.source && old.destinations.iter().all(|name| row.destinations.contains(name))
}

/// Gives rows that have gained destinations their flow name in `previous`, unless other rows still use it.
/// The leader and the gateways keep a circuit until its successor runs only if both have one name.
pub(super) fn keep_flow_names(services: &mut [Service], previous: &[Service]) {
    let (mut groups, mut used_names) = (BTreeMap::<_, Vec<_>>::new(), HashSet::new());
    for row in services {
        if row.transport.get_protocol().is_one_way() && row.flow == derive_name(row) {
            groups.entry(row.flow.clone()).or_default().push(row);
        } else {
            used_names.insert(row.flow.clone());
        }
    }
    let previous = previous.iter().filter(|old| has_derived_flow(old));
    let previous_rows = HashMap::<_, _>::from_iter(previous.clone().map(|old| (&old.name, old)));
    let mut previous_names = HashMap::<_, Vec<_>>::new();
    previous.for_each(|old| previous_names.entry(derive_name(old)).or_default().push(&old.flow));
    // Flows with unchanged destinations take their names first, and new flows last.
    let mut assign_names = |select_name: &dyn Fn(&String, &[&mut Service], &HashSet<_>) -> _| {
        groups.retain(|derived, rows| {
            let name: Option<String> = select_name(derived, rows, &used_names);
            let Some(name) = name else { return true };
            rows.iter_mut().for_each(|row| row.flow.clone_from(&name));
            used_names.insert(name);
            false
        });
    };
    assign_names(&|derived, _, used_names| {
        let names = previous_names.get(derived)?.iter().copied();
        let unused = names.filter(|name| !used_names.contains(*name));
        unused.min_by_key(|name| (*name != derived, *name)).cloned()
    });
    assign_names(&|_, rows, used_names| {
        let names = rows.iter().filter_map(|row| {
            let old = previous_rows.get(&row.name)?;
            (keeps_endpoints(old, row) && format_prefix(old) == format_prefix(row))
                .then_some(&old.flow)
        });
        names.filter(|name| !used_names.contains(*name)).min().cloned()
    });
    assign_names(&|derived, rows, used_names| {
        let prefix = format_prefix(rows[0]);
        let hashed = (0u32..)
            .map(|index| format!("{prefix}-{:08x}", hash_text(&format!("{derived}/{index}"))));
        std::iter::once(derived.clone()).chain(hashed).find(|name| !used_names.contains(name))
    });
}

/// Returns the rows of `previous` that had their circuits, and that `next` moves to a flow that is not among
/// `admitted_flows`. Such a flow has no circuit, or keeps one that was planned without the row.
pub(crate) fn list_stranded_rows(
    next: &Network,
    previous: &Network,
    admitted_flows: &HashSet<(&str, String)>,
) -> Vec<Service> {
    let previous_rows =
        HashMap::<_, _>::from_iter(previous.services.iter().map(|old| (&old.name, old)));
    let mut moved = (next.services.iter())
        .filter_map(|row| Some((*previous_rows.get(&row.name)?, row)))
        .filter(|(old, row)| old.flow != row.flow && keeps_endpoints(old, row))
        .peekable();
    if moved.peek().is_none() {
        return Vec::new();
    }
    let previous_circuits =
        HashSet::from_iter(previous.circuits.iter_circuits().map(|circuit| {
            (previous.get_endpoint(circuit.spec.source).name.as_str(), circuit.name)
        }));
    let has_circuits = |circuits: &HashSet<(&str, String)>, row: &Service| {
        row.iter_senders().all(|sender| circuits.contains(&(sender, row.flow.clone())))
    };
    let stranded = moved.filter(|(old, row)| {
        has_circuits(&previous_circuits, old) && !has_circuits(admitted_flows, row)
    });
    stranded.map(|(old, _)| old.clone()).collect()
}

/// Replaces the rows of `services` that have the name of one of `kept_rows`.
pub(super) fn restore_rows(
    services: &mut Vec<Service>,
    kept_rows: &[Service],
) -> Result<(), String> {
    let names = HashSet::<_>::from_iter(kept_rows.iter().map(|row| &row.name));
    let others = services.drain(..).filter(|row| !names.contains(&row.name));
    let mut index = ServiceIndex::default();
    let kept = kept_rows.iter().map(|row| match has_derived_flow(row) {
        true => Service { flow: derive_name(row), ..row.clone() },
        false => row.clone(),
    });
    for row in kept.chain(others) {
        let name = row.name.clone();
        index.insert_service(row).map_err(|cause| {
            format!("service {name:?} conflicts with a previous row that stays, since its change gets no circuit: {cause}")
        })?;
    }
    *services = index.services;
    Ok(())
}
