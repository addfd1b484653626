//! Plans the next version's circuits and missing schedules for `flows.csv`.

use std::collections::{HashMap, HashSet};

use anyhow::Context;
use flatwire_admission::{
    PlanOptions, ScheduleOrigin, check_changed_bound, check_joint_supply, choose_schedules,
    keeps_circuit_bound,
};
use flatwire_inventory::{Flow, create_forecast, resolve_protection};
use flatwire_model::{
    AdminState, Circuit, EndpointId, FlowClass, FlowSpec, FlowState, Network, Protection, Relay,
    assess_leg,
};

use crate::DeploymentInventory;
use crate::merge::find_same_direction;
use crate::quota::apply_flow_quotas;
use crate::services::get_table_name;

/// The previous version's circuits, by source and name.
type Circuits = HashMap<(EndpointId, String), Circuit>;

fn index_circuits(network: &Network) -> Circuits {
    let circuits = network.circuits.iter_circuits();
    circuits.map(|circuit| ((circuit.spec.source, circuit.name.clone()), circuit)).collect()
}

fn find_circuit<'a>(circuits: &'a Circuits, flow: &Flow) -> Option<&'a Circuit> {
    circuits.get(&(flow.spec.source, flow.name.clone())).filter(|_| flow.is_standing)
}

/// Returns the circuit of `flow`, unless that is a previous one with another specification.
fn find_matching_circuit<'a>(circuits: &'a Circuits, flow: &Flow) -> Option<&'a Circuit> {
    find_circuit(circuits, flow).filter(|Circuit { spec, .. }| {
        let protection =
            if flow.has_explicit_protection { flow.spec.protection } else { spec.protection };
        *spec == FlowSpec { protection, ..flow.spec.clone() }
    })
}

/// Returns the source and name of each flow of `inventory` that has a circuit with its specification in `network`.
pub(crate) fn list_admitted_flows<'a>(
    network: &'a Network,
    inventory: &DeploymentInventory,
) -> HashSet<(&'a str, String)> {
    let circuits = index_circuits(network);
    let flows = translate_flows(network, inventory).into_iter();
    let admitted = flows.filter(|flow| find_matching_circuit(&circuits, flow).is_some());
    admitted.map(|flow| (network.get_endpoint(flow.spec.source).name.as_str(), flow.name)).collect()
}

/// Names the standing trips of `inventory` whose circuit in `network` is missing, differs from the row, or
/// lacks its protection or its bound.
pub(crate) fn list_refused_trips(
    network: &Network,
    inventory: &DeploymentInventory,
) -> Vec<String> {
    let circuits = index_circuits(network);
    let is_refused = |flow: &Flow| {
        find_matching_circuit(&circuits, flow)
            .is_none_or(|circuit| !keeps_guarantees(network, circuit))
    };
    let flows = translate_flows(network, inventory).into_iter();
    let trips = flows.filter(|flow| flow.is_standing && flow.spec.class == FlowClass::Trip);
    trips.filter(is_refused).map(|flow| flow.name).collect()
}

/// Completes `network`, which is `previous` merged with `inventory`. Returns a warning for each flow
/// that does not get what its row states.
///
/// A plan that builds on another may admit more, and would then change an unedited network. Planning
/// therefore repeats until a round admits no further row.
pub(crate) fn plan_version(
    network: &mut Network,
    previous: &Network,
    inventory: &DeploymentInventory,
    options: &PlanOptions,
) -> anyhow::Result<Vec<String>> {
    let mut warnings = plan_network(network, previous, inventory, options)?;
    while network != previous {
        let mut next = network.clone();
        let next_warnings = plan_network(&mut next, network, inventory, options)?;
        if next == *network {
            break;
        }
        // That round has not left capacity for the routes that this version vacates.
        let mut entries = previous.circuits.get_entries().iter();
        if entries.any(|entry| network.circuits.find_entry(entry.flow) != Some(entry)) {
            warnings.push("flows.csv: a refused row fits in the next version, once this one has vacated routes; publish this version, and run configure again".to_owned());
            break;
        }
        (*network, warnings) = (next, next_warnings);
    }
    warnings.extend(list_transition_warnings(network, previous));
    Ok(warnings)
}

/// Lists the reasons for which a leader would refuse the switch from the circuits of `previous`.
fn list_transition_warnings(network: &Network, previous: &Network) -> Vec<String> {
    let (mut warnings, mut circuits) =
        (Vec::new(), Vec::from_iter(network.circuits.iter_circuits()));
    for entry in previous.circuits.get_entries() {
        let (mut circuit, next) = (entry.to_circuit(), network.circuits.find_entry(entry.flow));
        if !keeps_circuit_bound(network, &circuit) {
            let grant = circuit.clone().into_grant(entry.flow);
            let is_accepted = check_changed_bound((previous, &grant), (network, &grant)).is_ok();
            let effect = match (next == Some(entry), is_accepted) {
                (true, true) => Some("its messages can be late; raise that deadline"),
                (true, false) => Some("publish refuses it; raise that deadline or delete the row"),
                (false, true) => None,
                (false, false) => Some("publish requires --force"),
            };
            let table = get_table_name(network, &circuit.name);
            warnings.extend(effect.map(|effect| format!("{table}: the running routes of flow {:?} exceed its bound on this version's links, so {effect}", circuit.name)));
        }
        for (leg, next_leg) in
            circuit.legs.iter_mut().zip(next.map_or(Vec::new(), |next| next.to_circuit().legs))
        {
            leg.routes.retain(|route| !next_leg.routes.contains(route));
        }
        circuits.push(circuit);
    }
    if let Err(refusal) =
        check_joint_supply(network, circuits.iter().map(|circuit| (&circuit.spec, &circuit.legs)))
    {
        warnings.push(format!("the running circuits do not fit this version's schedules ({refusal}), so publish refuses it; publish their removal or their new routes first"));
    }
    warnings
}

/// Runs one round of [`plan_version`].
fn plan_network(
    network: &mut Network,
    previous: &Network,
    inventory: &DeploymentInventory,
    options: &PlanOptions,
) -> anyhow::Result<Vec<String>> {
    let circuits = index_circuits(previous);
    let (flows, mut warnings) = list_flows(network, inventory, &circuits);
    let has_standing_flows = flows.iter().any(|flow| flow.is_standing);
    let schedule_origins = list_schedule_origins(network, previous, inventory, has_standing_flows);
    let new_direction = (network.iter_directions().zip(&schedule_origins))
        .find_map(|(direction, &origin)| (origin == ScheduleOrigin::New).then_some(direction));
    if let Some(direction) = new_direction {
        inventory.flows.as_ref().with_context(|| {
            let link = network.format_direction(direction);
            format!(
                "link {link} has no schedule; add a forecast in flows.csv, or a row in schedule.csv"
            )
        })?;
    } else {
        // Removing circuits needs no plan, so the others stay as they are.
        let kept = flows.iter().filter(|flow| flow.is_standing).map(|flow| {
            let circuit = find_circuit(&circuits, flow).filter(|circuit| circuit.spec == flow.spec);
            circuit.filter(|circuit| keeps_guarantees(network, circuit)).cloned()
        });
        let kept: Option<Vec<_>> = kept.collect();
        if let Some(kept) =
            kept.filter(|kept| kept.is_empty() || has_same_topology(network, previous))
        {
            network.circuits.set_circuits(kept);
            return Ok(warnings);
        }
    }

    let options = PlanOptions { schedule_origins, ..options.clone() };
    let plan = choose_schedules(network, &create_forecast(&flows), &options)?;
    let mut planned: Vec<_> = plan.network.circuits.iter_circuits().collect();
    for (flow, outcome) in flows.iter().zip(plan.outcomes) {
        let Err(refusal) = outcome else { continue };
        // The plan has left capacity for the previous routes, and removing them would stop the flow.
        let kept = find_circuit(&circuits, flow).filter(|circuit| is_permitted(network, circuit));
        let result = if kept.is_some() { "keeps its previous circuit" } else { "would be refused" };
        let table = get_table_name(network, &flow.name);
        warnings.push(format!("{table}: flow {:?} {result}: {refusal}", flow.name));
        planned.extend(kept.cloned());
    }
    // A plan that admits no further row is no reason to change schedules or routes.
    let unchanged = planned.iter().map(|circuit| {
        let old = circuits.get(&(circuit.spec.source, circuit.name.clone()));
        old.filter(|old| {
            old.spec == circuit.spec && (*old == circuit || keeps_guarantees(network, old))
        })
        .cloned()
    });
    match unchanged.collect::<Option<Vec<_>>>().filter(|_| has_same_topology(network, previous)) {
        Some(unchanged) if new_direction.is_none() => planned = unchanged,
        _ => network.links = plan.network.links,
    }
    network.circuits.set_circuits(planned);
    Ok(warnings)
}

/// Returns whether `circuit` has its protection and its bound. A later version can remove a link of a
/// route or give the routes a shared risk, and releases before 0.13.0 planned with a smaller bound.
fn keeps_guarantees(network: &Network, circuit @ Circuit { spec, legs, .. }: &Circuit) -> bool {
    let assess = |leg| assess_leg(network, spec.source, spec.protection, leg, |_| true).state;
    legs.iter().all(|leg| assess(leg) == FlowState::Protected)
        && keeps_circuit_bound(network, circuit)
}

/// Returns the forecast with the identifiers of `network`.
fn translate_flows(network: &Network, inventory: &DeploymentInventory) -> Vec<Flow> {
    let mut flows = inventory.flows.clone().unwrap_or_default();
    for flow in &mut flows {
        for id in flow.spec.destinations.iter_mut().chain([&mut flow.spec.source]) {
            let name = &inventory.network.get_endpoint(*id).name;
            *id = network.find_endpoint(name).expect("the merged network has every endpoint");
        }
    }
    flows
}

fn is_permitted(network: &Network, circuit: &Circuit) -> bool {
    let is_present = |&id: &EndpointId| network.get_endpoint(id).state != AdminState::Removed;
    circuit.spec.destinations.iter().all(is_present)
        && network.check_policy(&circuit.spec, 0).is_ok()
}

/// Returns the forecast with the identifiers of `network`, and a warning for each standing flow that
/// the policy denies, or that gets less protection than a client requests by default.
fn list_flows(
    network: &Network,
    inventory: &DeploymentInventory,
    circuits: &Circuits,
) -> (Vec<Flow>, Vec<String>) {
    let mut flows = translate_flows(network, inventory);
    let mut warnings = Vec::new();
    for flow in &mut flows {
        if let Err(refusal) = network.check_policy(&flow.spec, 0) {
            match find_circuit(circuits, flow).filter(|circuit| is_permitted(network, circuit)) {
                Some(Circuit { name, spec, .. }) => {
                    warnings.push(format!(
                        "flows.csv: flow {name:?} keeps its previous circuit: {refusal}"
                    ));
                    (flow.spec, flow.has_explicit_protection) = (spec.clone(), true);
                }
                // The inventory's warnings name such a flow.
                None => flow.is_standing = false,
            }
        }
        // Clients attach by specification, so a change of the topology must not change it.
        if let Some(circuit) =
            find_circuit(circuits, flow).filter(|_| !flow.has_explicit_protection)
        {
            (flow.spec.protection, flow.has_explicit_protection) = (circuit.spec.protection, true);
        }
    }
    warnings.extend(apply_flow_quotas(network, &mut flows, |flow| {
        find_circuit(circuits, flow).is_some()
    }));
    resolve_protection(network, &mut flows);
    let weakened = flows.iter().filter(|flow| {
        flow.is_standing
            && !flow.has_explicit_protection
            && flow.spec.protection != Protection::Full
    });
    warnings.extend(weakened.map(|Flow { name, spec, .. }| {
        let table = get_table_name(network, name);
        format!("{table}: the links offer flow {name:?} only protection {}, which its sender must request", spec.protection)
    }));
    (flows, warnings)
}

/// A schedule that is in use grows only in a network with standing flows.
fn list_schedule_origins(
    network: &Network,
    previous: &Network,
    inventory: &DeploymentInventory,
    has_standing_flows: bool,
) -> Vec<ScheduleOrigin> {
    let origins = network.iter_directions().map(|direction| {
        let row = find_same_direction(&inventory.network, network, direction);
        if row.is_none_or(|row| inventory.is_scheduled[row.to_index()]) {
            ScheduleOrigin::Fixed
        } else if direction.to_link().to_index() >= previous.links.len() {
            ScheduleOrigin::New
        } else if has_standing_flows {
            ScheduleOrigin::Previous
        } else {
            ScheduleOrigin::Fixed
        }
    });
    origins.collect()
}

/// Returns whether the routes of `previous` are as valid in `network`. Circuits outlast a drain.
fn has_same_topology(network: &Network, previous: &Network) -> bool {
    let describe_relay = |relay: &Relay| {
        (relay.transit, relay.speed_percent, relay.limits, relay.state == AdminState::Removed)
    };
    network.links == previous.links
        && network.endpoints.starts_with(&previous.endpoints)
        && network.relays.iter().map(describe_relay).eq(previous.relays.iter().map(describe_relay))
}
