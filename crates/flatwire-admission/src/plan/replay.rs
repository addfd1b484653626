//! Replays the forecast, and each relay failure, through the planner's own search.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use flatwire_model::{
    FlowClass, FlowId, FlowSpec, Grant, Leg, NS_PER_MS, Protection, Refusal, RelayId, Route,
};
use rayon::prelude::*;

use super::sizer::{Growth, Sizer};
use super::{ForecastFlow, RestorationGap};
use crate::bound::compute_max_delay_ns;
use crate::ledger::{Ledger, Purpose};
use crate::link::Share;
use crate::repair::{find_repair, needs_repair};
use crate::search::routes::RouteRequest;
use crate::search::view::View;
use crate::search::{Placement, find_placement, search_placement};
use crate::topology::Outages;

/// Requests that are searched in parallel against one snapshot. It is constant, so that a plan
/// does not depend on the number of cores.
const BATCH_SIZE: usize = 256;
/// Allowance for the time from a close request until the ingress confirms that it has stopped.
const STOP_DELAY_NS: u64 = 200 * NS_PER_MS;

/// After this many failed repairs in a row, one flow in this many is searched until one succeeds.
const SAMPLING_INTERVAL: usize = 16;

pub(super) type Outcome = Result<Placement, Refusal>;

fn attach_routes(placement: Placement) -> (Placement, Vec<Route>) {
    let routes = placement.iter_routes().cloned().collect();
    (placement, routes)
}

/// Admits the flows at the indices in `order`, releasing those that close on the way. Returns the
/// outcomes in the order of `forecast`. An outcome in `previous` stands unless it misses its bound.
pub(super) fn replay_setups(
    sizer: &mut Sizer,
    forecast: &[ForecastFlow],
    order: &[usize],
    previous: &[Outcome],
    report_progress: impl Fn(usize),
) -> Vec<Outcome> {
    let outages = Outages::default();
    let search =
        |ledger: &Ledger, spec| search_placement(ledger, &outages, spec).map(attach_routes);
    let mut outcomes = vec![Err(Refusal::Overloaded); forecast.len()];
    let mut releases: BTreeMap<(u64, usize), Vec<Route>> = BTreeMap::new();
    let mut is_saturated = false;
    for batch in order.chunks(BATCH_SIZE.min(order.len() / 50 + 1)) {
        let now_ns = forecast[batch[0]].open_ns;
        for ((_, index), routes) in releases.extract_if(..(now_ns, 0), |_, _| true) {
            sizer.release_routes(&forecast[index].spec, &routes);
        }

        // Where most flows are refused, searching the largest links first saves a search for each.
        if is_saturated {
            sizer.update_ceilings();
        }
        let propose = |&index: &usize| {
            let spec: &FlowSpec = &forecast[index].spec;
            if let Some(Err(refusal)) = previous.get(index) {
                return Err(refusal.clone());
            }
            if is_saturated && previous.is_empty() {
                find_placement(sizer.get_largest_ledger(), &outages, spec)?;
            }
            let reused =
                (previous.get(index).and_then(|outcome| outcome.as_ref().ok())).filter(|old| {
                    compute_max_delay_ns(sizer.ledger.network(), spec, &old.legs) <= old.bound_ns
                });
            Ok(reused.cloned().map(attach_routes).or_else(|| search(&sizer.ledger, spec)))
        };
        let mut proposals: Vec<_> = batch.par_iter().map(propose).collect();
        if !is_saturated && proposals.contains(&Ok(None)) {
            // A refusal on the largest links is final, since the batch only adds demand.
            sizer.update_ceilings();
            let unplaced = proposals.par_iter_mut().zip(batch).filter(|entry| *entry.0 == Ok(None));
            unplaced.for_each(|(proposal, &index)| {
                let largest = sizer.get_largest_ledger();
                *proposal = find_placement(largest, &outages, &forecast[index].spec).map(|_| None);
            });
        }
        for (&index, proposal) in batch.iter().zip(proposals) {
            let ForecastFlow { spec, close_ns, .. } = &forecast[index];
            outcomes[index] = proposal.and_then(|found| book_flow(sizer, spec, found)).map(
                |(placement, routes)| {
                    if let Some(close_ns) = close_ns {
                        let hold_ns = STOP_DELAY_NS + sizer.ledger.compute_hold_ns(spec, &routes);
                        releases.insert((close_ns.saturating_add(hold_ns), index), routes);
                    }
                    placement
                },
            );
        }
        is_saturated =
            2 * batch.iter().filter(|&&index| outcomes[index].is_err()).count() > batch.len();
        report_progress(batch.len());
    }
    outcomes
}

/// Books `proposal` if it still fits, and otherwise searches again, with growth.
fn book_flow(
    sizer: &mut Sizer,
    spec: &FlowSpec,
    mut proposal: Option<(Placement, Vec<Route>)>,
) -> Result<(Placement, Vec<Route>), Refusal> {
    let outages = Outages::default();
    loop {
        if let Some(found) =
            proposal.filter(|found| sizer.book_routes(spec, &found.1, Purpose::Setup))
        {
            return Ok(found);
        }
        let search = |ledger: &Ledger| search_placement(ledger, &outages, spec).map(attach_routes);
        proposal = match sizer.grow_until_found(spec, Purpose::Setup, search) {
            None => Some(attach_routes(find_placement(&sizer.ledger, &outages, spec)?)),
            found => found,
        };
    }
}

/// Fails each of `relays` and repairs its flows, trips first, while their failed routes stay
/// booked. This happens just after the last setup. Grows `sizer` to what the worst failure needs.
pub(super) fn replay_failures(
    sizer: &mut Sizer,
    forecast: &[ForecastFlow],
    outcomes: &[Outcome],
    relays: &[RelayId],
    report_progress: impl Fn(usize) + Sync,
) -> Vec<RestorationGap> {
    let network = sizer.ledger.network();
    let last_open_ns = forecast.iter().map(|flow| flow.open_ns).fold(0, u64::max);
    let mut grants: Vec<Grant> = (forecast.iter().zip(outcomes))
        .filter(|(flow, _)| flow.close_ns.is_none_or(|close_ns| close_ns > last_open_ns))
        .filter_map(|(flow, outcome)| {
            Some(outcome.clone().ok()?.into_grant(FlowId(0), String::new(), flow.spec.clone()))
        })
        .collect();
    grants.sort_by_key(|grant| grant.spec.class);
    let mut relay_grants: Vec<Vec<&Grant>> = vec![Vec::new(); network.relays.len()];
    for grant in &grants {
        for route in grant.iter_routes() {
            let receivers = route.iter_hops().map(|hop| network.get_receiver(hop.direction));
            for relay in receivers.chain([route.ingress]) {
                relay_grants[relay.to_index()].push(grant);
            }
        }
    }

    let replay = |(index, mut grants): (usize, Vec<&Grant>)| {
        grants.dedup_by(|left, right| std::ptr::eq(*left, *right));
        let (mut sizer, relay) = (sizer.clone(), RelayId::from_index(index));
        let outages = Outages { relays: [relay].into(), ..Outages::default() };
        let mut gap = RestorationGap { relay, flow_count: 0, capacity_limited_count: 0 };
        let mut detours = DetourCache::new();
        let mut failures = FailureRun { length: 0, cause: GapCause::Topology };
        for grant in grants {
            let result = repair_flow(&mut sizer, &outages, grant, &mut detours, &mut failures);
            gap.flow_count += usize::from(result.is_err());
            gap.capacity_limited_count += usize::from(result == Err(GapCause::Capacity));
        }
        report_progress(1);
        (gap, sizer.slot_bytes)
    };
    // The busiest relays start first, or one of them would run alone at the end.
    let mut tasks: Vec<_> = relay_grants.into_iter().enumerate().collect();
    tasks.retain(|(index, _)| relays.contains(&RelayId::from_index(*index)));
    tasks.sort_by_key(|(_, grants)| Reverse(grants.len()));
    let mut results: Vec<_> = tasks.into_iter().par_bridge().map(replay).collect();
    results.sort_by_key(|(gap, _)| gap.relay);
    for (_, slot_bytes) in &results {
        sizer.raise_sizes(slot_bytes);
    }
    results.into_iter().map(|(gap, _)| gap).filter(|gap| gap.flow_count > 0).collect()
}

/// Consecutive searches that failed. Such searches are slow, so a long run is only sampled.
struct FailureRun {
    length: usize,
    cause: GapCause,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum GapCause {
    Topology,
    Capacity,
}

/// Whether idle links offer routes, by source relays, target relays, protection and bound.
type DetourCache = BTreeMap<(Vec<RelayId>, Vec<RelayId>, Protection, u64), bool>;

/// Repairs the legs of `grant` whose endpoints are still attached.
fn repair_flow(
    sizer: &mut Sizer,
    outages: &Outages,
    grant: &Grant,
    detours: &mut DetourCache,
    failures: &mut FailureRun,
) -> Result<(), GapCause> {
    let spec = &grant.spec;
    let view = View::new(&sizer.ledger, outages, Share::Whole);
    let mut result = Ok(());
    let is_repairable = |leg: &&Leg| {
        let request = RouteRequest::new(&view, spec, leg.destination);
        let ends = request.terminals.clone();
        if ends.sources.is_empty() || ends.targets.is_empty() {
            return false;
        }
        let has_detour = *detours
            .entry((ends.sources, ends.targets, ends.protection, grant.bound_ns))
            .or_insert_with(|| request.find_idle_paths(&view, grant.bound_ns).is_some());
        if !has_detour {
            result = Err(GapCause::Topology);
        }
        has_detour
    };
    let legs = grant.legs.iter().filter(is_repairable).cloned().collect();
    let mut grant = Grant { legs, spec: spec.clone(), name: String::new(), ..*grant };
    if !needs_repair(sizer.ledger.network(), outages, &grant) {
        return result;
    }
    failures.length += 1;
    if failures.length > SAMPLING_INTERVAL
        && !failures.length.is_multiple_of(SAMPLING_INTERVAL)
        && spec.class != FlowClass::Trip
    {
        return Err(failures.cause);
    }
    // The first repair may only prepare the surviving route for its new partner.
    for _ in 0..2 {
        let search = |ledger: &Ledger| {
            find_repair(ledger, outages, &grant).map(|repair| (repair.legs, repair.added))
        };
        let Some((legs, routes)) = sizer.grow_until_found(spec, Purpose::Restoration, search)
        else {
            break;
        };
        sizer.book_routes(spec, &routes, Purpose::Restoration);
        grant.legs = legs;
        if !needs_repair(sizer.ledger.network(), outages, &grant) {
            failures.length = 0;
            return result;
        }
    }
    let upgraded_repair = find_repair(sizer.get_ceiling(Growth::WithUpgrades), outages, &grant);
    failures.cause = upgraded_repair.map_or(GapCause::Topology, |_| GapCause::Capacity);
    Err(failures.cause)
}
