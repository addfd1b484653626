//! Makes permanent flows of a random scenario standing, and draws changes of their circuits.

use std::sync::Arc;

use flatwire_admission::{Ledger, Outages, Purpose, find_placement};
use flatwire_model::{Circuit, DirectedLinkId, Network, RelayId};
use flatwire_scenario::{Flow, Scenario};
use rand::RngExt;

use crate::Random;
use crate::operator::{NetworkChange, OperatorAction, OperatorPlan};

/// Returns the circuit that online admission would grant to `flow` during `outages`, and books it.
/// Unlike a plan, this keeps the schedules.
pub fn place_circuit(ledger: &mut Ledger, outages: &Outages, flow: &Flow) -> Option<Circuit> {
    let placement = find_placement(ledger, outages, &flow.spec).ok()?;
    ledger.book_routes(&flow.spec, placement.iter_routes(), Purpose::Setup).ok()?;
    let (name, spec, bound_ns) = (flow.name.clone(), flow.spec.clone(), placement.bound_ns);
    Some(Circuit { name, spec, bound_ns, legs: placement.legs, replacements: Vec::new() })
}

/// Gives most permanent flows a circuit. If `plan` has actions, it also gets versions that move
/// circuits, and relays that restart with an empty disk, all before `end_ns`.
pub(super) fn add_circuits(
    scenario: &mut Scenario,
    plan: &mut OperatorPlan,
    end_ns: u64,
    random: &mut Random,
) {
    let mut ledger = Ledger::new(Arc::new(scenario.network.clone()));
    let mut circuits = Vec::new();
    for flow in &mut scenario.flows {
        let is_permanent = flow.open_time_ns == 0 && flow.close_time_ns.is_none();
        if is_permanent && !plan.affected_flows.contains(&flow.name) && random.random_bool(0.8) {
            let circuit = place_circuit(&mut ledger, &Outages::default(), flow);
            flow.is_standing = circuit.is_some();
            circuits.extend(circuit);
        }
    }
    scenario.network.circuits.set_circuits(circuits.clone());
    if plan.actions.is_empty() {
        return;
    }
    for _ in 0..random.random_range(1..=3) {
        let outages = draw_outages(&scenario.network, random);
        let flows = scenario.flows.iter().filter(|flow| flow.is_standing);
        for (flow, circuit) in flows.zip(&mut circuits).filter(|_| random.random_bool(0.4)) {
            if let Some(moved) = place_circuit(&mut ledger, &outages, flow) {
                *circuit = moved;
            }
        }
        let change = NetworkChange::SetCircuits(circuits.clone());
        let relay = RelayId::from_index(random.random_range(0..scenario.network.relays.len()));
        let time_ns = random.random_range(0..end_ns);
        plan.actions.push((time_ns, OperatorAction::Publish(change)));
        plan.actions.push((random.random_range(time_ns..end_ns), OperatorAction::WipeRelay(relay)));
    }
    plan.actions.sort_by_key(|(time_ns, _)| *time_ns);
}

fn draw_outages(network: &Network, random: &mut Random) -> Outages {
    let direction =
        DirectedLinkId::from_index(random.random_range(0..network.iter_directions().len()));
    let mut outages = Outages::default();
    outages.directions.extend([direction, direction.to_reverse()]);
    outages
}
