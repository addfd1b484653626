//! Replays the forecast through the planner's own search.

use std::collections::BTreeMap;

use flatwire_model::{FlowSpec, NS_PER_MS, Refusal, Route};
use rayon::prelude::*;

use super::ForecastFlow;
use super::sizer::Sizer;
use crate::ledger::{Ledger, Purpose};
use crate::search::{Placement, find_placement, search_placement};
use crate::topology::Outages;

/// Requests that are searched in parallel against one snapshot. It is constant, so that a plan
/// does not depend on the number of cores.
const BATCH_SIZE: usize = 256;
/// Allowance for the time from a close request until the ingress confirms that it has stopped.
const STOP_DELAY_NS: u64 = 200 * NS_PER_MS;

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
    let batch_size = BATCH_SIZE.min(order.len() / 50 + 1);
    // Waking threads costs more than a small batch of searches, or than checking known routes.
    let is_parallel = 2 * batch_size > BATCH_SIZE && previous.is_empty();
    let task_size = if is_parallel { 4 } else { batch_size };
    for batch in order.chunks(batch_size) {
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
            let reused = (previous.get(index).and_then(|outcome| outcome.as_ref().ok()))
                .filter(|old| old.keeps_bound(sizer.ledger.network(), spec));
            Ok(reused.cloned().map(attach_routes).or_else(|| search(&sizer.ledger, spec)))
        };
        let mut proposals: Vec<_> = batch.par_iter().with_min_len(task_size).map(propose).collect();
        if !is_saturated && proposals.contains(&Ok(None)) {
            // A refusal on the largest links is final, since the batch only adds demand.
            sizer.update_ceilings();
            let unplaced = proposals
                .par_iter_mut()
                .zip(batch)
                .with_min_len(task_size)
                .filter(|entry| *entry.0 == Ok(None));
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
        proposal = match search(&sizer.ledger)
            .or_else(|| sizer.grow_until_found(spec, Purpose::Setup, search))
        {
            None => Some(attach_routes(find_placement(&sizer.ledger, &outages, spec)?)),
            found => found,
        };
    }
}
