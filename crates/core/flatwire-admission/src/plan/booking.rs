//! Books the optimizer's proposal in a real ledger, in the order of priority. Only what passes the
//! ledger's own test becomes part of a plan.

use std::collections::BTreeSet;
use std::sync::Arc;

use flatwire_model::{Circuit, Leg, Network, Protection, Refusal, Replacement, Route, Schedule};

use super::flows::{FlowState, LegState, Role};
use super::hop_cost::Norm;
use super::optimizer::{FINAL_NORM_P, Optimizer, keeps_bound};
use super::replacements::list_replacements;
use super::slots::compute_guaranteed_rate;
use super::{RestorationGap, is_link_limit};
use crate::demand::iter_route_demands;
use crate::ledger::{Ledger, Purpose};
use crate::link::Share;
use crate::search::search_placement;
use crate::topology::Outages;

/// After this many failures, flows whose choices are full are not searched for any more.
const MAX_FAILED_SEARCH_COUNT: usize = 50;

/// The bytes a second for online flows whose own capacity could not be booked.
const ONLINE_SPARE_RATE: f64 = 1_200_000.0;

/// The result for one of the optimizer's flows.
pub(super) struct Booking {
    pub forecast_index: usize,
    pub role: Role,
    pub legs: Result<Vec<Leg>, Refusal>,
    pub replacements: Vec<Replacement>,
}

impl Booking {
    /// Returns whether other schedules or faster links might avoid its refusal.
    pub(crate) fn lacks_capacity(&self) -> bool {
        self.legs.as_ref().is_err_and(is_link_limit)
    }
}

fn iter_routes(legs: &[Leg]) -> impl Iterator<Item = &Route> {
    legs.iter().flat_map(|leg| &leg.routes)
}

fn book_legs(ledger: &mut Ledger, flow: &FlowState, legs: Vec<Leg>) -> Result<Vec<Leg>, Refusal> {
    let is_kept =
        flow.legs.iter().zip(&legs).all(|(old, new)| old.is_pinned && old.routes == new.routes);
    if flow.get_share() != Share::Whole && !is_kept {
        for (hop, demand) in
            iter_routes(&legs).flat_map(|route| iter_route_demands(flow.spec, route))
        {
            let link = &ledger.links[hop.direction.to_index()];
            let least_index = link.find_least_budget(&demand, flow.get_share());
            if least_index.is_none_or(|index| index > hop.budget.0.into()) {
                return Err(ledger.topology.refuse_capacity(hop.direction));
            }
        }
    }
    if flow.role != Role::Standing {
        // A margin stands for links that are packed loosely, and takes no time at a relay.
        let purpose = if flow.role == Role::Margin { Purpose::Restoration } else { Purpose::Setup };
        ledger.book_routes(flow.spec, iter_routes(&legs), purpose)?;
        return Ok(legs);
    }
    if !flow.is_kept {
        ledger.check_receipt_loads(flow.spec, &Vec::from_iter(iter_routes(&legs)))?;
    }
    let (spec, bound_ns) = (flow.spec.clone(), flow.traffic.bound_ns);
    let circuit = Circuit { name: String::new(), spec, bound_ns, legs, replacements: Vec::new() };
    ledger.book_circuit(
        &circuit,
        &Vec::from_iter(circuit.iter_routes().cloned()),
        Purpose::Setup,
    )?;
    Ok(circuit.legs)
}

impl Optimizer<'_> {
    /// Books every flow that fits, active or not, and makes the refused ones inactive. Returns
    /// the network with the smallest slots that hold the bookings, and last the number of directions
    /// that lack capacity for receipts.
    pub(crate) fn book_flows(&mut self) -> (Network, Vec<Booking>, Vec<RestorationGap>, usize) {
        let mut ledger = Ledger::new(Arc::new(self.network.clone()));
        let mut outcomes = vec![Ok(Vec::new()); self.flows.len()];
        let mut failed_search_count = 0;
        for (count, flow_index) in self.book_retired_circuits(&mut ledger).into_iter().enumerate() {
            if count % 1_000 == 0 {
                self.problem.report_progress("admitting flows", count, self.flows.len());
            }
            let outcome =
                self.book_flow(&mut ledger, &self.flows[flow_index], &mut failed_search_count);
            self.flows[flow_index].is_active = outcome.is_ok();
            for leg_index in 0..self.flows[flow_index].legs.len() {
                let routes = outcome.as_ref().map(|legs| legs[leg_index].routes.clone());
                self.set_routes((flow_index, leg_index), routes.unwrap_or_default());
            }
            outcomes[flow_index] = outcome;
        }
        self.update_reserves();
        let (replacement_bytes, gaps) = self.book_replacements(&ledger);
        let to_booking = |(flow, legs): (&FlowState, _)| Booking {
            forecast_index: flow.forecast_index,
            role: flow.role,
            legs,
            replacements: list_replacements(flow),
        };
        let bookings: Vec<Booking> = self.flows.iter().zip(outcomes).map(to_booking).collect();
        // Where the room for online flows is short, they may use what is left of each slot.
        let is_short =
            |booking: &Booking| booking.role != Role::Standing && booking.lacks_capacity();
        let network = match bookings.iter().any(is_short) {
            true => self.trim_slots(&ledger, &self.list_online_slot_bytes(replacement_bytes)),
            false => self.trim_slots(&ledger, &replacement_bytes),
        };
        (network, bookings, gaps, ledger.count_receipt_shortfalls())
    }

    /// Raises `slot_bytes` toward the present slots on the chosen paths of the online flows. A
    /// direction that is far from full gets twice its need and [`ONLINE_SPARE_RATE`].
    fn list_online_slot_bytes(&self, mut slot_bytes: Vec<u64>) -> Vec<u64> {
        let legs = self
            .flows
            .iter()
            .filter(|flow| flow.role != Role::Standing)
            .flat_map(|flow| &flow.legs);
        let paths = legs.flat_map(|leg| leg.get_choice().iter());
        for direction in BTreeSet::from_iter(paths.flat_map(|path| &path.directions)) {
            let link = &self.links[direction.to_index()];
            let rate = 2.0 * link.compute_needed_rate() + ONLINE_SPARE_RATE;
            let Schedule { period_us, .. } = link.schedule;
            let sized =
                link.cell_limit.size_schedule(period_us, rate, link.schedule.slot_payload_bytes());
            slot_bytes[direction.to_index()] = sized.slot_payload_bytes();
        }
        slot_bytes
    }

    /// Tries the proposed routes, then the cheapest that fit, then the online search, which can
    /// also split a route.
    fn book_flow(
        &self,
        ledger: &mut Ledger,
        flow: &FlowState,
        failed_search_count: &mut usize,
    ) -> Result<Vec<Leg>, Refusal> {
        let legs = Vec::from_iter(flow.legs.iter().map(|leg| leg.to_leg()));
        let is_valid =
            |leg: &Leg| !leg.routes.is_empty() && keeps_bound(&self.network, flow.spec, leg);
        if legs.iter().all(is_valid) {
            match book_legs(ledger, flow, legs) {
                // A single route may avoid a home relay that has no time left.
                Err(refusal)
                    if is_link_limit(&refusal) || flow.spec.protection == Protection::None => {}
                outcome => return outcome,
            }
        }
        let refusal = match self
            .refit_legs_within(ledger, flow)
            .and_then(|legs| book_legs(ledger, flow, legs))
        {
            Ok(legs) => return Ok(legs),
            Err(refusal) => refusal,
        };
        if !flow.has_margin() && (*failed_search_count < MAX_FAILED_SEARCH_COUNT || flow.is_trip())
        {
            match search_placement(ledger, &Outages::default(), flow.spec) {
                Some(placement) => return book_legs(ledger, flow, placement.legs),
                None => *failed_search_count += 1,
            }
        }
        Err(refusal)
    }

    /// Fits the legs of `flow` into what `ledger` has left, which is unchanged afterwards.
    fn refit_legs_within(
        &self,
        ledger: &mut Ledger,
        flow: &FlowState,
    ) -> Result<Vec<Leg>, Refusal> {
        let share = flow.get_share();
        let mut legs: Vec<Leg> = Vec::new();
        let outcome = flow.legs.iter().try_for_each(|leg| {
            let fitted =
                self.fit_leg(flow, leg, Norm::new(FINAL_NORM_P), false, Some((ledger, share)));
            let (_, routes) = fitted.ok_or_else(|| self.find_congested_link(ledger, flow, leg))?;
            ledger.overbook_routes(flow.spec, &routes)?;
            legs.push(Leg { destination: leg.destination, routes });
            Ok(())
        });
        ledger.release_routes(flow.spec, iter_routes(&legs));
        outcome.map(|()| legs)
    }

    /// Names the link of a leg's choice that is nearest to its largest schedule, unless a relay has
    /// no time for the flow anyway.
    fn find_congested_link(&self, ledger: &Ledger, flow: &FlowState, leg: &LegState) -> Refusal {
        let ends = Vec::from_iter(leg.get_choice().iter().map(|path| Route {
            ingress: path.ingress,
            egress: path.egress,
            paths: Vec::new(),
        }));
        if let Err(refusal) =
            ledger.check_edge_loads(flow.spec, &Vec::from_iter(&ends), Purpose::Setup)
        {
            return refusal;
        }
        let compute_fill = |index: usize| {
            let link = &self.links[index];
            let booked = f64::from(ledger.links[index].profile().utilization);
            (booked * compute_guaranteed_rate(link.schedule)).max(link.min_rate) / link.max_rate
        };
        let directions = leg.get_choice().iter().flat_map(|path| &path.directions);
        let fullest = directions.max_by(|left, right| {
            compute_fill(left.to_index()).total_cmp(&compute_fill(right.to_index()))
        });
        fullest.map_or(Refusal::NoRoute { protection: flow.spec.protection }, |&direction| {
            ledger.topology.refuse_capacity(direction)
        })
    }
}
