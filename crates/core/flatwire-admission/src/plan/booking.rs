//! Books the optimizer's proposal in a real ledger, in the order of priority. Only what passes the
//! ledger's own test becomes part of a plan.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use flatwire_model::{Circuit, Leg, Network, Protection, Refusal, Replacement, Route, Schedule};
use rayon::prelude::*;

use super::flows::{FlowState, LegState, Role};
use super::hop_cost::Norm;
use super::optimizer::{BATCH_COUNT, FINAL_NORM_P, MIN_TASK_SIZE, Optimizer, keeps_bound};
use super::replacements::list_replacements;
use super::slots::compute_guaranteed_rate;
use super::{LARGE_FLOW_COUNT, PlanError, RestorationGap, is_link_limit};
use crate::demand::iter_route_demands;
use crate::ledger::{Ledger, Purpose};
use crate::link::Share;
use crate::receipt_load::ReceiptLoads;
use crate::search::search_placement;
use crate::topology::Outages;

/// After this many failures, flows whose choices are full are not searched for any more.
const MAX_FAILED_SEARCH_COUNT: usize = 50;

/// Each restored trip can displace others. A round for the trips that is booked more often than this ends in its
/// baseline anyway, so it restores all of them at once.
const MAX_TRIP_BOOKING_COUNT: usize = 16;

/// The bytes a second for online flows whose own capacity could not be booked.
const ONLINE_SPARE_RATE: f64 = 1_200_000.0;

/// The result for one of the optimizer's flows.
#[derive(Clone)]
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

/// Names a link on which `legs` do not fit into the share of `flow`. Kept routes may fill a link.
fn check_share(ledger: &Ledger, flow: &FlowState, legs: &[Leg]) -> Result<(), Refusal> {
    let is_kept =
        flow.legs.iter().zip(legs).all(|(old, new)| old.is_pinned && old.routes == new.routes);
    let share = if is_kept { Share::Whole } else { flow.get_share() };
    let mut demands = iter_routes(legs).flat_map(|route| iter_route_demands(flow.spec, route));
    let full_hop = demands.find(|(hop, demand)| {
        !ledger.links[hop.direction.to_index()].admits_demand(demand, hop.budget.0.into(), share)
    });
    full_hop.map_or(Ok(()), |(hop, _)| Err(ledger.topology.refuse_capacity(hop.direction)))
}

fn book_legs(ledger: &mut Ledger, flow: &FlowState, legs: Vec<Leg>) -> Result<Vec<Leg>, Refusal> {
    check_share(ledger, flow, &legs)?;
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

/// Returns the routes of the online search, which keeps no margin.
fn search_legs(ledger: &Ledger, flow: &FlowState) -> Option<Vec<Leg>> {
    let search = || search_placement(ledger, &Outages::default(), flow.spec);
    Some((!flow.has_margin()).then(search)??.legs)
}

impl Optimizer<'_> {
    /// Books every flow that fits, active or not, and makes the refused ones inactive. Returns
    /// the network with the smallest slots that hold the bookings, and last the number of directions
    /// that lack capacity for receipts.
    pub(crate) fn book_flows(
        &mut self,
    ) -> Result<(Network, Vec<Booking>, Vec<RestorationGap>, usize), PlanError> {
        let mut outcomes = vec![Ok(Vec::new()); self.flows.len()];
        // Restrictions and trimming hardly move the control routes.
        let receipt_loads = ReceiptLoads::default().with_network(&self.network);
        receipt_loads.build_trees(&self.network);
        let mut attempt_count = 0;
        let (mut ledger, order) = loop {
            let mut ledger = Ledger::new(Arc::new(self.network.clone()));
            ledger.receipt_loads = receipt_loads.clone();
            let mut order = self.book_retired_circuits(&mut ledger);
            let last_position = order.iter().rposition(|&index| self.flows[index].is_guaranteed);
            let later_order = order.split_off(last_position.map_or(0, |position| position + 1));
            self.book_in_order(&mut ledger, &order, &mut outcomes);
            let is_lost = |&index: &usize| {
                self.flows[index].is_guaranteed
                    && outcomes[index].as_ref().is_err_and(is_link_limit)
            };
            let mut lost = order.iter().copied().filter(is_lost).collect::<Vec<_>>();
            attempt_count += 1;
            if self.attempt.has_only_trips
                && attempt_count > MAX_TRIP_BOOKING_COUNT
                && !lost.is_empty()
            {
                lost = order.into_iter().filter(|&index| self.flows[index].is_guaranteed).collect();
            }
            let lost_indices = Vec::from_iter(lost.iter().map(|&i| self.flows[i].forecast_index));
            lost.iter().for_each(|&index| self.flows[index].is_active = true);
            if lost.is_empty() || !self.restrict_lost_flows(&lost_indices)? {
                break (ledger, later_order);
            }
        };
        self.book_in_order(&mut ledger, &order, &mut outcomes);
        self.problem.report_progress("admitting spares", 0, 1);
        self.update_reserves();
        let (replacement_bytes, gaps) = self.book_replacements(&ledger);
        let to_booking = |(flow, legs): (&FlowState, _)| Booking {
            forecast_index: flow.forecast_index,
            role: flow.role,
            legs,
            replacements: list_replacements(flow),
        };
        let bookings: Vec<Booking> = self.flows.iter().zip(outcomes).map(to_booking).collect();
        let network = self.trim_slots(&ledger, &self.list_online_slot_bytes(replacement_bytes));
        Ok((network, bookings, gaps, ledger.count_receipt_shortfalls()))
    }

    /// Books the flows at the indices `order`. Those of a batch are fitted in parallel to one state
    /// of `ledger`, and one that fails there would fail on the fuller links too.
    fn book_in_order(
        &mut self,
        ledger: &mut Ledger,
        order: &[usize],
        outcomes: &mut [Result<Vec<Leg>, Refusal>],
    ) {
        let mut failure_count = 0;
        let batch_size = self.flows.len().div_ceil(BATCH_COUNT).max(1);
        for (batch_index, batch) in order.chunks(batch_size).enumerate() {
            self.problem.report_progress("admitting flows", batch_index * batch_size, order.len());
            let may_search = failure_count < MAX_FAILED_SEARCH_COUNT;
            let proposals: Vec<_> = (batch.par_iter().with_min_len(MIN_TASK_SIZE))
                .map(|&index| self.fit_flow(ledger, &self.flows[index], true, may_search))
                .collect();
            for (&flow_index, proposal) in batch.iter().zip(proposals) {
                let flow = &self.flows[flow_index];
                let outcome = proposal.and_then(|legs| self.book_flow(ledger, flow, legs));
                failure_count += usize::from(outcome.is_err() && !flow.has_margin());
                self.flows[flow_index].is_active = outcome.is_ok();
                for leg_index in 0..self.flows[flow_index].legs.len() {
                    let routes = outcome.as_ref().map(|legs| legs[leg_index].routes.clone());
                    self.set_routes((flow_index, leg_index), routes.unwrap_or_default());
                }
                outcomes[flow_index] = outcome;
            }
        }
    }

    /// Raises `slot_bytes` toward the present slots on the chosen paths of the refused placeholders. A
    /// direction that is far from full gets twice its need and [`ONLINE_SPARE_RATE`].
    fn list_online_slot_bytes(&self, mut slot_bytes: Vec<u64>) -> Vec<u64> {
        let legs = self
            .flows
            .iter()
            .filter(|flow| flow.role != Role::Standing && !flow.is_active)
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

    /// Returns routes for `flow` that fit into `ledger`: the proposed ones if `keeps_routes`, or the
    /// cheapest, or those of the online search, which can also split a route.
    fn fit_flow(
        &self,
        ledger: &Ledger,
        flow: &FlowState,
        keeps_routes: bool,
        may_search: bool,
    ) -> Result<Vec<Leg>, Refusal> {
        if let Some(legs) = self.tighten_baseline_legs(ledger, flow).filter(|_| keeps_routes)
            && check_share(ledger, flow, &legs).is_ok()
        {
            return Ok(legs);
        }
        let is_valid = |leg: &LegState| {
            !leg.routes.is_empty() && keeps_bound(&self.network, flow.spec, &leg.routes)
        };
        if keeps_routes && flow.legs.iter().all(is_valid) {
            let legs = Vec::from_iter(flow.legs.iter().map(LegState::to_leg));
            if check_share(ledger, flow, &legs).is_ok() {
                return Ok(legs);
            }
        }
        self.refit_legs_within(ledger, flow).or_else(|refusal| {
            let may_search = may_search || flow.is_trip() && flow.is_active;
            may_search.then(|| search_legs(ledger, flow)).flatten().ok_or(refusal)
        })
    }

    /// Books `legs`, or other routes if the earlier flows of the batch have taken their capacity.
    fn book_flow(
        &self,
        ledger: &mut Ledger,
        flow: &FlowState,
        legs: Vec<Leg>,
    ) -> Result<Vec<Leg>, Refusal> {
        match book_legs(ledger, flow, legs) {
            // A single route may avoid a home relay that has no time left.
            Err(refusal) if is_link_limit(&refusal) || flow.spec.protection == Protection::None => {
            }
            outcome => return outcome,
        }
        let refitted = self.fit_flow(ledger, flow, false, false)?;
        book_legs(ledger, flow, refitted).or_else(|refusal| {
            let may_search = flow.is_trip()
                || flow.spec.protection == Protection::None
                || self.flows.len() < LARGE_FLOW_COUNT;
            let legs = may_search.then(|| search_legs(ledger, flow)).flatten().ok_or(refusal)?;
            book_legs(ledger, flow, legs)
        })
    }

    /// Fits the legs of `flow` into what `ledger` has left.
    fn refit_legs_within(&self, ledger: &Ledger, flow: &FlowState) -> Result<Vec<Leg>, Refusal> {
        let (mut ledger, mut legs) = (Cow::Borrowed(ledger), Vec::<Leg>::new());
        for leg in &flow.legs {
            if let Some(previous) = legs.last() {
                ledger.to_mut().overbook_routes(flow.spec, &previous.routes)?;
            }
            let within = Some((&*ledger, flow.get_share()));
            let fitted = self.fit_leg(flow, leg, Norm::new(FINAL_NORM_P), false, within);
            let (_, routes) = fitted.ok_or_else(|| self.find_congested_link(&ledger, flow, leg))?;
            legs.push(Leg { destination: leg.destination, routes });
        }
        Ok(legs)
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
