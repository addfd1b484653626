//! Capacity for the switch from the previous plan. A circuit changes make-before-break, so the old
//! routes of a changed or removed circuit stay booked beside all new ones.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_model::{Circuit, DirectedLinkId, FlowSpec, Leg, Network, Refusal, Route, Schedule};
use rayon::prelude::*;

use super::Outcome;
use super::flows::{FlowState, Role};
use super::load::list_hop_loads;
use super::optimizer::{Optimizer, keeps_bound};
use super::periods::{BASE_PERIOD_US, PERIOD_STEP_US};
use super::problem::Problem;
use super::serialization::sum_path_serialization_ns;
use super::slots::{MAX_CAPACITY_PERCENT, compute_guaranteed_rate};
use crate::bound::{PathDelay, compute_delay_limit_ns};
use crate::demand::Traffic;
use crate::ledger::Ledger;

/// The longest summed serialization time of the slots on each path.
pub(super) type SerializationLimits = BTreeMap<Vec<DirectedLinkId>, u64>;

/// A circuit of the previous plan.
pub(super) struct PreviousCircuit {
    pub circuit: Circuit,
    /// The standing flow with the same name and specification.
    pub forecast_index: Option<usize>,
}

/// Returns whether the routes of `circuit` keep its bound on the links of `network`.
pub fn keeps_circuit_bound(network: &Network, circuit: &Circuit) -> bool {
    circuit.legs.iter().all(|leg| keeps_bound(network, &circuit.spec, &leg.routes))
}

/// Names a link of `network` whose schedule does not hold all of `flows` together.
pub fn check_joint_supply<'a>(
    network: &Network,
    flows: impl Iterator<Item = (&'a FlowSpec, &'a Vec<Leg>)> + Clone,
) -> Result<(), Refusal> {
    let iter_routes = |legs: &'a Vec<Leg>| legs.iter().flat_map(|leg| &leg.routes);
    let mut ledger = Ledger::new(Arc::new(network.clone()));
    flows.clone().try_for_each(|(spec, legs)| ledger.overbook_routes(spec, iter_routes(legs)))?;
    ledger.check_supply(flows.flat_map(|(_, legs)| iter_routes(legs)))
}

impl Problem<'_> {
    /// Returns whether `planned` holds the previous circuits beside the new ones in `outcomes`, and
    /// whether it keeps the bounds of those that stay because their rows are refused. A leader
    /// accepts no version without both.
    pub(crate) fn check_transition(
        &self,
        planned: &Network,
        outcomes: &BTreeMap<usize, Outcome>,
    ) -> [bool; 2] {
        if self.previous.is_empty() {
            return [true; 2];
        }
        let added = outcomes.iter().filter_map(|(&index, outcome)| {
            let (flow, legs) = (&self.forecast[index], &outcome.as_ref().ok()?.legs);
            let is_new = self.find_circuit(index).is_none_or(|old| old.legs != *legs);
            (flow.is_standing && is_new).then_some((&flow.spec, legs))
        });
        let previous = self.previous.iter().map(|old| (&old.circuit.spec, &old.circuit.legs));
        let keeps_bounds = self.predecessor_indices.iter().all(|(index, &previous_index)| {
            let circuit = &self.previous[previous_index].circuit;
            outcomes.get(index).is_some_and(Result::is_ok)
                || keeps_circuit_bound(planned, circuit)
                || !keeps_circuit_bound(self.network, circuit)
        });
        [check_joint_supply(planned, previous.chain(added)).is_ok(), keeps_bounds]
    }

    /// Returns, for each path of the previous circuits, the longest time that its slots may take on their lines
    /// without breaking a bound that holds now.
    pub(crate) fn compute_serialization_limits_ns(&self) -> SerializationLimits {
        let (network, mut limits_ns) = (self.network, SerializationLimits::new());
        let circuits = self.previous.iter().map(|previous| &previous.circuit);
        for circuit in circuits.filter(|circuit| keeps_circuit_bound(network, circuit)) {
            let bound_ns = Traffic::new(&circuit.spec, 1).bound_ns;
            let routes = circuit
                .legs
                .iter()
                .flat_map(|leg| leg.routes.iter().map(move |route| (leg, route)));
            for (leg, route) in routes {
                for path in &route.paths {
                    let delay = PathDelay::new(network, &circuit.spec, leg, route, path);
                    let slack_ns = compute_delay_limit_ns(bound_ns, path.hops.len())
                        .saturating_sub(
                            delay.spacing_delay_ns + delay.hops_ns + delay.uncertainty_ns,
                        );
                    let directions = Vec::from_iter(path.hops.iter().map(|hop| hop.direction));
                    let present_ns = sum_path_serialization_ns(network, &directions);
                    let limit_ns = limits_ns.entry(directions).or_insert(u64::MAX);
                    *limit_ns = (*limit_ns).min(present_ns + slack_ns);
                }
            }
        }
        limits_ns
    }

    /// Returns whether no schedule of `planned` breaks the bound of a previous circuit's routes.
    pub(crate) fn is_seamless(&self, planned: &Network) -> bool {
        self.list_delaying_directions(planned).is_empty()
    }

    /// Returns the previous slot of `id` with the longest period that gives `rate_factor` times its rate in
    /// `planned`, or else with the shortest that the line and the relay allow. That lengthens no delay.
    pub(crate) fn shorten_previous_period(
        &self,
        planned: &Network,
        id: DirectedLinkId,
        rate_factor: f64,
        min_period_us: u32,
    ) -> Schedule {
        let rate = rate_factor * compute_guaranteed_rate(planned.get_schedule(id));
        let limits = self.host_limits.iter().filter(|limit| limit.directions.contains(&id));
        let is_allowed = |schedule: &Schedule| {
            schedule.period_us >= min_period_us
                && schedule.wire_bps()
                    <= planned.get_link(id).capacity_bps / 100 * MAX_CAPACITY_PERCENT
                && limits.clone().all(|limit| {
                    let get_schedule =
                        |other| if other == id { *schedule } else { planned.get_schedule(other) };
                    limit.compute_load(get_schedule) <= limit.max_load
                })
        };
        let mut schedule = self.network.get_schedule(id);
        while compute_guaranteed_rate(schedule) < rate && schedule.period_us > PERIOD_STEP_US {
            let period_us = match schedule.period_us {
                period_us @ ..=BASE_PERIOD_US => (period_us - 1) / PERIOD_STEP_US * PERIOD_STEP_US,
                period_us => (period_us / 2).max(BASE_PERIOD_US),
            };
            let shorter = Schedule { period_us, ..schedule };
            if !is_allowed(&shorter) {
                break;
            }
            schedule = shorter;
        }
        schedule
    }

    /// Returns directions whose previous schedules restore the bounds that `planned` takes from the
    /// previous circuits. Their old routes carry messages until the switch.
    pub(crate) fn list_delaying_directions(&self, planned: &Network) -> Vec<DirectedLinkId> {
        let circuits = self.previous.iter().map(|previous| &previous.circuit);
        let delayed = Vec::from_iter(circuits.filter(|circuit| {
            !keeps_circuit_bound(planned, circuit) && keeps_circuit_bound(self.network, circuit)
        }));
        if delayed.is_empty() {
            return Vec::new();
        }
        let mut trial = self.network.clone();
        let is_delaying = |&id: &DirectedLinkId| {
            trial.set_schedule(id, planned.get_schedule(id));
            let is_delaying = planned.get_schedule(id) != self.network.get_schedule(id)
                && !delayed.iter().all(|circuit| keeps_circuit_bound(&trial, circuit));
            if is_delaying {
                trial.set_schedule(id, self.network.get_schedule(id));
            }
            is_delaying
        };
        self.network.iter_directions().filter(is_delaying).collect()
    }
}

impl Optimizer<'_> {
    /// Returns whether `flow` still has the routes of its previous circuit, and they keep its bound.
    fn is_unchanged(&self, flow: &FlowState) -> bool {
        let circuit = self.problem.find_circuit(flow.forecast_index);
        circuit.filter(|_| flow.role == Role::Standing).is_some_and(|circuit| {
            flow.legs.iter().map(|leg| &leg.routes).eq(circuit.legs.iter().map(|leg| &leg.routes))
                && keeps_circuit_bound(&self.network, circuit)
        })
    }

    /// Returns whether each flow is unchanged, and the indices of the other previous circuits.
    fn classify_circuits(&self) -> (Vec<bool>, Vec<usize>) {
        let is_unchanged: Vec<_> =
            self.flows.par_iter().map(|flow| self.is_unchanged(flow)).collect();
        let mut stays = vec![false; self.problem.forecast.len()];
        for (flow, &is_unchanged) in self.flows.iter().zip(&is_unchanged) {
            stays[flow.forecast_index] |= is_unchanged;
        }
        let previous = &self.problem.previous;
        let is_retired = |&index: &usize| previous[index].forecast_index.is_none_or(|i| !stays[i]);
        (is_unchanged, (0..previous.len()).filter(is_retired).collect())
    }

    /// Adds the old routes of the circuits that have changed to the loads, once for each.
    pub(crate) fn load_retired_circuits(&mut self) {
        for index in self.classify_circuits().1 {
            let circuit = &self.problem.previous[index].circuit;
            if self.retired_indices.insert(index) {
                let routes: Vec<Route> = circuit.iter_routes().cloned().collect();
                for hop in list_hop_loads(&circuit.spec, &routes) {
                    hop.add_to(&mut self.links[hop.direction.to_index()].load);
                }
            }
        }
    }

    /// Books the old routes of the changed circuits in the empty `ledger`, and returns the indices
    /// of all flows in the order in which to book them. If the schedules do not hold the previous
    /// circuits, no switch is seamless, and nothing is booked.
    pub(crate) fn book_retired_circuits(&self, ledger: &mut Ledger) -> Vec<usize> {
        let mut order = Vec::from_iter(0..self.flows.len());
        order.sort_by_key(|&index| Reverse(self.count_losses(&self.flows[index])));
        let circuits = self.problem.previous.iter().map(|previous| &previous.circuit);
        let overbook = |ledger: &mut Ledger, circuit: &Circuit| {
            ledger.overbook_routes(&circuit.spec, circuit.iter_routes()).is_ok()
        };
        let mut trial = ledger.clone();
        if circuits.clone().all(|circuit| overbook(&mut trial, circuit))
            && trial.check_supply(circuits.flat_map(Circuit::iter_routes)).is_ok()
        {
            let (is_unchanged, retired_indices) = self.classify_circuits();
            for index in retired_indices {
                overbook(ledger, &self.problem.previous[index].circuit);
            }
            order.sort_by_key(|&index| !is_unchanged[index]);
        }
        order
    }
}
