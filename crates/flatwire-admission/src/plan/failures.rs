//! Replays each relay failure through the planner's own repair.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use flatwire_model::{FlowId, FlowSpec, Grant, Leg, RelayId, Route};
use rayon::prelude::*;

use super::replay::Outcome;
use super::sizer::{Growth, Sizer};
use super::{ForecastFlow, RestorationGap};
use crate::bound::check_bound;
use crate::ledger::{Ledger, Purpose};
use crate::link::Share;
use crate::repair::{find_repair, needs_repair};
use crate::search::Placement;
use crate::search::routes::RouteRequest;
use crate::search::terminals::Terminals;
use crate::search::view::View;
use crate::topology::Outages;

/// A repair may only prepare the surviving route for its new partner, so a leg can take several.
const MAX_STEP_COUNT: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum GapCause {
    Topology,
    Capacity,
}

/// What happened to one leg after one failure.
#[derive(Clone, Default)]
struct LegRepair {
    /// The resulting legs and the added routes of each repair.
    steps: Vec<(Vec<Leg>, Vec<Route>)>,
    gap_cause: Option<GapCause>,
}

/// The repairs of a replay, by failed relay and then by flow and leg index. A later replay on
/// larger slots books them again where they still keep their bounds, and so needs few searches.
#[derive(Clone, Default)]
pub(super) struct RepairLog(BTreeMap<RelayId, BTreeMap<(usize, usize), LegRepair>>);

impl RepairLog {
    /// Drops the repairs of the flows whose outcomes differ.
    pub fn retain_unchanged(&mut self, old: &[Outcome], new: &[Outcome]) {
        let is_unchanged = Vec::from_iter(old.iter().zip(new).map(|(old, new)| old == new));
        self.0.values_mut().for_each(|legs| legs.retain(|&(index, _), _| is_unchanged[index]));
    }

    /// Lists, for each failure, the new legs after the indices of their flow and leg.
    pub fn list_repaired_legs(&self) -> Vec<Vec<((usize, usize), &Leg)>> {
        let failures = self.0.values().map(|legs| {
            legs.iter()
                .filter_map(|(&key, repair)| Some((key, &repair.steps.last()?.0[0])))
                .collect()
        });
        failures.collect()
    }

    pub fn list_gaps(&self) -> Vec<RestorationGap> {
        let gaps = self.0.iter().map(|(&relay, legs)| {
            let mut causes = BTreeMap::new();
            for (&(index, _), repair) in legs.iter().filter(|leg| leg.1.gap_cause.is_some()) {
                let cause = causes.entry(index).or_default();
                *cause = repair.gap_cause.max(*cause);
            }
            let limited = causes.values().filter(|&&cause| cause == Some(GapCause::Capacity));
            RestorationGap {
                relay,
                flow_count: causes.len(),
                capacity_limited_count: limited.count(),
            }
        });
        gaps.filter(|gap| gap.flow_count > 0).collect()
    }
}

/// Fails each of `relays` and repairs its flows, trips first, while their failed routes stay
/// booked. This happens just after the last setup. Grows `sizer` to what the worst failure needs.
pub(super) fn replay_failures(
    sizer: &mut Sizer,
    forecast: &[ForecastFlow],
    outcomes: &[Outcome],
    relays: &[RelayId],
    mut previous: RepairLog,
    report_progress: impl Fn(usize) + Sync,
) -> RepairLog {
    let mut relay_legs = list_relay_legs(&sizer.ledger, forecast, outcomes);
    let mut tasks = Vec::from_iter(relays.iter().map(|relay| {
        let legs = std::mem::take(&mut relay_legs[relay.to_index()]);
        (*relay, legs, previous.0.remove(relay).unwrap_or_default())
    }));
    // The busiest relays start first, or one of them would run alone at the end.
    tasks.sort_by_key(|(_, legs, _)| Reverse(legs.len()));
    sizer.update_ceilings();
    let replays = tasks.into_iter().par_bridge().map(|(relay, legs, mut previous)| {
        let outages = Outages { relays: [relay].into(), ..Outages::default() };
        let mut failure = Failure {
            sizer: sizer.clone(),
            outages,
            detours: BTreeMap::new(),
            is_saturated: false,
        };
        let repair = |leg: OpenLeg| (leg.key, failure.repair_leg(leg, previous.remove(&leg.key)));
        let repairs = legs.into_iter().map(repair).collect();
        report_progress(1);
        ((relay, repairs), failure.sizer.slot_bytes)
    });
    let (repairs, sizes): (BTreeMap<_, _>, Vec<_>) = replays.unzip();
    sizer.raise_sizes(sizes);
    RepairLog(repairs)
}

/// A leg of a flow that is open when relays fail.
#[derive(Clone, Copy)]
struct OpenLeg<'a> {
    /// The indices of the flow and of the leg.
    key: (usize, usize),
    spec: &'a FlowSpec,
    placement: &'a Placement,
}

/// Iterates over the indices and placements of the flows that are open when relays fail.
pub(super) fn iter_open_flows<'a>(
    forecast: &[ForecastFlow],
    outcomes: &'a [Outcome],
) -> impl Iterator<Item = (usize, &'a Placement)> {
    let last_open_ns = forecast.iter().map(|flow| flow.open_ns).fold(0, u64::max);
    (forecast.iter().zip(outcomes).enumerate())
        .filter(move |(_, (flow, _))| flow.close_ns.is_none_or(|close_ns| close_ns > last_open_ns))
        .filter_map(|(index, (_, outcome))| Some((index, outcome.as_ref().ok()?)))
}

/// Lists the legs that use each relay, in the order of their repair.
fn list_relay_legs<'a>(
    ledger: &Ledger,
    forecast: &'a [ForecastFlow],
    outcomes: &'a [Outcome],
) -> Vec<Vec<OpenLeg<'a>>> {
    let network = ledger.network();
    let mut relay_legs = vec![Vec::<OpenLeg>::new(); network.relays.len()];
    for (flow_index, placement) in iter_open_flows(forecast, outcomes) {
        let spec = &forecast[flow_index].spec;
        for (leg_index, leg) in placement.legs.iter().enumerate() {
            let open_leg = OpenLeg { key: (flow_index, leg_index), spec, placement };
            for route in &leg.routes {
                let receivers = route.iter_hops().map(|hop| network.get_receiver(hop.direction));
                for relay in receivers.chain([route.ingress]) {
                    relay_legs[relay.to_index()].push(open_leg);
                }
            }
        }
    }
    for legs in &mut relay_legs {
        legs.dedup_by_key(|leg| leg.key);
        legs.sort_by_key(|leg| leg.spec.class);
    }
    relay_legs
}

/// The repairs after the failure of one relay.
struct Failure<'a> {
    sizer: Sizer<'a>,
    outages: Outages,
    /// Whether idle links offer routes, by terminals and bound. Filled only after a failed repair.
    detours: BTreeMap<(Terminals, u64), bool>,
    /// Whether the last repair failed although idle links offer routes.
    is_saturated: bool,
}

impl Failure<'_> {
    fn repair_leg(&mut self, leg: OpenLeg, previous: Option<LegRepair>) -> LegRepair {
        let placement =
            Placement { legs: vec![leg.placement.legs[leg.key.1].clone()], ..*leg.placement };
        let mut grant = placement.into_grant(FlowId(0), String::new(), leg.spec.clone());
        let view = View::new(&self.sizer.ledger, &self.outages, Share::Whole);
        let request = RouteRequest::new(&view, leg.spec, grant.legs[0].destination);
        if request.terminals.sources.is_empty() || request.terminals.targets.is_empty() {
            return LegRepair::default();
        }
        let mut repair = previous.unwrap_or_default();
        let mut is_booked = true;
        repair.steps.retain(|step| {
            is_booked = is_booked && self.book_step(&mut grant, step);
            is_booked
        });
        let is_final = |cause| cause == GapCause::Topology || self.is_saturated;
        if is_booked && repair.gap_cause.is_some_and(is_final) {
            return repair;
        }
        repair.gap_cause = None;
        while needs_repair(self.sizer.ledger.network(), &self.outages, &grant) {
            let step =
                (repair.steps.len() < MAX_STEP_COUNT).then(|| self.find_step(&request, &grant));
            let Some(step) = step.flatten().filter(|step| self.book_step(&mut grant, step)) else {
                repair.gap_cause = Some(self.find_gap_cause(&request, &grant));
                break;
            };
            repair.steps.reserve_exact(1);
            repair.steps.push(step);
        }
        repair
    }

    /// Applies `step` to `grant` if it keeps the bound and passes the admission test.
    fn book_step(&mut self, grant: &mut Grant, (legs, added): &(Vec<Leg>, Vec<Route>)) -> bool {
        let old_legs = std::mem::replace(&mut grant.legs, legs.clone());
        let is_booked = check_bound(self.sizer.ledger.network(), grant).is_ok()
            && self.sizer.book_routes(&grant.spec, added, Purpose::Restoration);
        if !is_booked {
            grant.legs = old_legs;
        }
        is_booked
    }

    fn find_step(
        &mut self,
        request: &RouteRequest,
        grant: &Grant,
    ) -> Option<(Vec<Leg>, Vec<Route>)> {
        let outages = self.outages.clone();
        let search = |ledger: &Ledger| {
            find_repair(ledger, &outages, grant).map(|repair| (repair.legs, repair.added))
        };
        let has_detour = self.detours.get(&(request.terminals.clone(), grant.bound_ns));
        if !self.is_saturated
            && has_detour != Some(&false)
            && let Some(step) = search(&self.sizer.ledger)
        {
            return Some(step);
        }
        self.has_detour(request).then_some(())?;
        let step = self.sizer.grow_until_found(&grant.spec, Purpose::Restoration, search);
        self.is_saturated = step.is_none();
        step
    }

    fn has_detour(&mut self, request: &RouteRequest) -> bool {
        let view = View::new(&self.sizer.ledger, &self.outages, Share::Whole);
        let bound_ns = request.traffic.bound_ns;
        *(self.detours.entry((request.terminals.clone(), bound_ns)))
            .or_insert_with(|| request.find_idle_paths(&view, bound_ns).is_some())
    }

    fn find_gap_cause(&mut self, request: &RouteRequest, grant: &Grant) -> GapCause {
        let is_capacity_limited = self.has_detour(request)
            && find_repair(self.sizer.get_ceiling(Growth::WithUpgrades), &self.outages, grant)
                .is_some();
        if is_capacity_limited { GapCause::Capacity } else { GapCause::Topology }
    }
}
