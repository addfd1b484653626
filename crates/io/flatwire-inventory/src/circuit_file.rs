//! `circuits.csv`: one row for each path of each circuit and of its replacement routes.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use flatwire_admission::Traffic;
use flatwire_model::budget::BUDGET_GRID_NS;
use flatwire_model::{
    BudgetIndex, Circuit, EndpointId, Failure, Hop, Leg, NS_PER_US, Network, RelayId, Replacement,
    Route,
};

use crate::FileError;
use crate::table::{Row, read_table, write_table};
use crate::workload::Flow;

const COLUMNS: [&str; 8] =
    ["flow", "source", "destination", "route", "failed_relays", "path", "budgets_us", "spacing_ns"];

pub(crate) fn write_circuits(path: &Path, network: &Network) -> Result<(), FileError> {
    let get_name = |relay: RelayId| network.get_relay(relay).name.as_str();
    let mut rows = Vec::new();
    for circuit in network.circuits.iter_circuits() {
        let working = circuit.legs.iter().flat_map(|leg| {
            (0..).zip(&leg.routes).map(|(index, route)| (leg.destination, index, &[][..], route))
        });
        let replacements = circuit.replacements.iter().map(|replacement| {
            let destination = circuit.legs[usize::from(replacement.leg_index)].destination;
            (destination, replacement.route_index, &replacement.failures[..], &replacement.route)
        });
        for (destination, route_index, failures, route) in working.chain(replacements) {
            let failed_relays =
                Vec::from_iter(failures.iter().filter_map(|failure| match failure {
                    Failure::Relay(relay) => Some(get_name(*relay)),
                    Failure::Link(_) => None,
                }));
            rows.extend(route.paths.iter().map(|path| {
                let receivers = path.hops.iter().map(|hop| network.get_receiver(hop.direction));
                let relays = std::iter::once(route.ingress).chain(receivers).map(get_name);
                let budgets_us =
                    path.hops.iter().map(|hop| (hop.budget.to_ns() / NS_PER_US).to_string());
                (
                    circuit.name.clone(),
                    &network.get_endpoint(circuit.spec.source).name,
                    &network.get_endpoint(destination).name,
                    route_index + 1,
                    failed_relays.join(";"),
                    Vec::from_iter(relays).join(">"),
                    Vec::from_iter(budgets_us).join(";"),
                    path.spacing_ns,
                )
            }));
        }
    }
    write_table(path, &COLUMNS, rows)
}

/// Returns the route of one path that `row` describes, unless `network` lacks a part of it.
fn parse_route(row: &Row<'_>, network: &Network) -> Result<Option<Route>, FileError> {
    let parse_budget = |text: &str| {
        let budget_ns = text.parse::<u64>().ok().and_then(|us| us.checked_mul(NS_PER_US));
        let index = budget_ns.and_then(|ns| BUDGET_GRID_NS.binary_search(&ns).ok());
        let cause = || row.create_error(format!("budgets_us has {text:?}, which is no budget"));
        Ok(BudgetIndex(index.ok_or_else(cause)? as u8))
    };
    let budgets = row.iter_items("budgets_us").map(parse_budget).collect::<Result<Vec<_>, _>>()?;
    let relays = Vec::from_iter(
        row.get_text("path")?.split('>').map(|name| network.find_relay(name.trim())),
    );
    if budgets.len() + 1 != relays.len() {
        return Err(row.create_error("budgets_us must have one budget for each hop of path"));
    }
    let spacing_ns = row.get_integer("spacing_ns", 0..=1 << 52)?;
    let to_hop = |(ends, budget): (&[Option<RelayId>], _)| {
        Some(Hop { direction: network.find_direction(ends[0]?, ends[1]?)?, budget })
    };
    let hops: Option<Vec<Hop>> = relays.windows(2).zip(budgets).map(to_hop).collect();
    let ends = relays[0].zip(relays[relays.len() - 1]);
    Ok(hops.zip(ends).map(|(hops, (ingress, egress))| Route {
        ingress,
        egress,
        paths: vec![flatwire_model::Path { hops, spacing_ns }],
    }))
}

/// The routes of one flow, by leg index, failed relays and route index.
type RouteTable = BTreeMap<(u8, Vec<RelayId>, u8), Route>;

fn create_circuit(flow: &Flow, routes: RouteTable) -> Circuit {
    let to_leg = |&destination: &EndpointId| Leg { destination, routes: Vec::new() };
    let mut circuit = Circuit {
        name: flow.name.clone(),
        spec: flow.spec.clone(),
        bound_ns: Traffic::new(&flow.spec, 1).bound_ns,
        legs: flow.spec.destinations.iter().map(to_leg).collect(),
        replacements: Vec::new(),
    };
    for ((leg_index, failed_relays, route_index), route) in routes {
        if failed_relays.is_empty() {
            circuit.legs[usize::from(leg_index)].routes.push(route);
        } else {
            let failures = failed_relays.into_iter().map(Failure::Relay).collect();
            circuit.replacements.push(Replacement { failures, leg_index, route_index, route });
        }
    }
    circuit
}

/// Reads the circuits of an earlier plan for the standing `flows`. Routes over links that `network`
/// no longer has are left out, so planning replaces them.
pub(crate) fn read_circuits(
    path: &Path,
    network: &Network,
    flows: &[Flow],
) -> Result<Vec<Circuit>, FileError> {
    let standing = flows.iter().enumerate().filter(|(_, flow)| flow.is_standing);
    let indices: HashMap<_, _> = standing
        .map(|(index, flow)| {
            ((flow.name.as_str(), network.get_endpoint(flow.spec.source).name.as_str()), index)
        })
        .collect();
    let mut tables: BTreeMap<usize, RouteTable> = BTreeMap::new();
    read_table(path, &COLUMNS, |row| {
        let route_index = row.get_integer("route", 1..=2)? as u8 - 1;
        let Some(&index) = indices.get(&(row.get_text("flow")?, row.get_text("source")?)) else {
            return Ok(());
        };
        let destination = network.find_endpoint(row.get_text("destination")?);
        let leg_index =
            flows[index].spec.destinations.iter().position(|&id| Some(id) == destination);
        let failed_relays =
            row.iter_items("failed_relays").map(|name| network.find_relay(name)).collect();
        let table = tables.entry(index).or_default();
        if let (Some(leg_index), Some(failed_relays), Some(route)) =
            (leg_index, failed_relays, parse_route(row, network)?)
        {
            let empty = Route { paths: Vec::new(), ..route };
            let known = table.entry((leg_index as u8, failed_relays, route_index)).or_insert(empty);
            if (known.ingress, known.egress) != (route.ingress, route.egress) {
                return Err(row.create_error("an earlier path of the same route has other ends"));
            }
            known.paths.extend(route.paths);
        }
        Ok(())
    })?;
    Ok(tables.into_iter().map(|(index, routes)| create_circuit(&flows[index], routes)).collect())
}
