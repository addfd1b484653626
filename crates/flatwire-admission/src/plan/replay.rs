//! Replays the forecast through the planner's own search.

use std::collections::BTreeMap;

use flatwire_model::{FlowSpec, NS_PER_MS, Refusal, Route};
use rayon::prelude::*;

use super::ForecastFlow;
use super::sizer::Sizer;
use crate::ledger::{Ledger, Purpose};
use crate::search::{Placement, check_placement, find_placement, search_placement};
use crate::topology::Outages;

/// Requests that are searched in parallel against one snapshot. It is constant, so that a plan
/// does not depend on the number of cores.
const BATCH_SIZE: usize = 256;
/// Allowance for the time from a close request until the ingress confirms that it has stopped.
const STOP_DELAY_NS: u64 = 200 * NS_PER_MS;

pub(super) type Outcome = Result<Placement, Refusal>;
/// A placement with a copy of its routes.
type Found = (Placement, Vec<Route>);
/// `Ok(None)` if only a search with growth can place the flow.
type Proposal = Result<Option<Found>, Refusal>;

fn attach_routes(placement: Placement) -> Found {
    let routes = placement.iter_routes().cloned().collect();
    (placement, routes)
}

fn search_routes(ledger: &Ledger, spec: &FlowSpec) -> Option<Found> {
    search_placement(ledger, &Outages::default(), spec).map(attach_routes)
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
    let mut outcomes = vec![Err(Refusal::Overloaded); forecast.len()];
    let mut releases: BTreeMap<(u64, usize), Vec<Route>> = BTreeMap::new();
    let mut is_saturated = false;
    for batch in order.chunks(BATCH_SIZE.min(order.len() / 50 + 1)) {
        let now_ns = forecast[batch[0]].open_ns;
        for ((_, index), routes) in releases.extract_if(..(now_ns, 0), |_, _| true) {
            sizer.release_routes(&forecast[index].spec, &routes);
        }
        let proposals = if previous.is_empty() {
            let specs = Vec::from_iter(batch.iter().map(|&index| &forecast[index].spec));
            search_batch(sizer, &specs, is_saturated)
        } else {
            let reuse = |&index: &usize| {
                let old = previous[index].clone()?;
                Ok(old
                    .keeps_bound(sizer.ledger.network(), &forecast[index].spec)
                    .then(|| attach_routes(old)))
            };
            batch.iter().map(reuse).collect()
        };
        for (&index, proposal) in batch.iter().zip(proposals) {
            let ForecastFlow { spec, close_ns, .. } = &forecast[index];
            let booked = proposal.and_then(|found| book_flow(sizer, spec, found));
            outcomes[index] = booked.map(|(placement, routes)| {
                if let Some(close_ns) = close_ns {
                    let hold_ns = STOP_DELAY_NS + sizer.ledger.compute_hold_ns(spec, &routes);
                    releases.insert((close_ns.saturating_add(hold_ns), index), routes);
                }
                placement
            });
        }
        is_saturated =
            2 * batch.iter().filter(|&&index| outcomes[index].is_err()).count() > batch.len();
        report_progress(batch.len());
    }
    outcomes
}

/// Searches `specs` against one snapshot. A refusal on the largest links is final, since the batch
/// only adds demand. Where most flows are refused, searching those links first saves a search each.
fn search_batch(sizer: &mut Sizer, specs: &[&FlowSpec], is_saturated: bool) -> Vec<Proposal> {
    // Waking threads costs more than a small batch of searches.
    let task_size = if 2 * specs.len() > BATCH_SIZE { 1 } else { specs.len() };
    let mut proposals = vec![Ok(None); specs.len()];
    let update_unplaced =
        |proposals: &mut [Proposal], propose: &(dyn Fn(&FlowSpec) -> Proposal + Sync)| {
            (proposals.par_iter_mut().zip(specs).with_min_len(task_size))
                .filter(|(proposal, _)| **proposal == Ok(None))
                .for_each(|(proposal, spec)| *proposal = propose(spec));
        };
    if !is_saturated {
        update_unplaced(&mut proposals, &|spec| Ok(search_routes(&sizer.ledger, spec)));
    }
    if proposals.contains(&Ok(None)) {
        sizer.update_ceilings();
        update_unplaced(&mut proposals, &|spec| {
            check_placement(sizer.get_largest_ledger(), spec)?;
            Ok(is_saturated.then(|| search_routes(&sizer.ledger, spec)).flatten())
        });
    }
    proposals
}

/// Books `proposal` if it still fits, and otherwise searches again, with growth.
fn book_flow(
    sizer: &mut Sizer,
    spec: &FlowSpec,
    mut proposal: Option<Found>,
) -> Result<Found, Refusal> {
    loop {
        if let Some(found) =
            proposal.filter(|found| sizer.book_routes(spec, &found.1, Purpose::Setup))
        {
            return Ok(found);
        }
        sizer.update_ceilings();
        check_placement(sizer.get_largest_ledger(), spec)?;
        let search = |ledger: &Ledger| search_routes(ledger, spec);
        proposal = Some(match find_placement(&sizer.ledger, &Outages::default(), spec) {
            Ok(placement) => attach_routes(placement),
            Err(refusal) => sizer.grow_until_found(spec, Purpose::Setup, search).ok_or(refusal)?,
        });
    }
}
