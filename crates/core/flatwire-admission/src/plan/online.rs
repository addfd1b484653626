//! Capacity for the flows that are admitted online, and a replay that shows whether it suffices.

use std::collections::BTreeMap;
use std::ops::Range;

use flatwire_model::timing::MAX_BOUND_NS;
use flatwire_model::{FlowClass, FlowSpec, NS_PER_MS, Network, Route, SiteId};
use rayon::prelude::*;

use super::flows::find_end_sites;
use super::{ForecastFlow, Outcome};
use crate::demand::Traffic;
use crate::ledger::{Ledger, Purpose};
use crate::search::find_placement;
use crate::topology::Outages;

/// Requests that are searched in parallel against one snapshot. It is constant, so that a plan
/// does not depend on the number of cores.
const BATCH_SIZE: usize = 128;
/// Allowance for the time from a close request until the ingress confirms that it has stopped.
const STOP_DELAY_NS: u64 = 200 * NS_PER_MS;

/// The end sites and the class of flows that compete for the same capacity.
pub(super) type Group = ([SiteId; 2], FlowClass);

/// Returns the group of a valid `spec`.
pub(super) fn find_group(network: &Network, spec: &FlowSpec) -> Group {
    (find_end_sites(network, spec), spec.class)
}

/// Groups the flows at `indices` by their sites and class, and keeps those that are booked when
/// their group has the largest bursts. The peaks of all groups need not coincide.
pub(super) fn select_peak_flows(
    network: &Network,
    forecast: &[ForecastFlow],
    indices: impl Iterator<Item = usize>,
) -> Vec<Vec<usize>> {
    let mut groups: BTreeMap<_, Vec<usize>> = BTreeMap::new();
    for index in indices {
        groups.entry(find_group(network, &forecast[index].spec)).or_default().push(index);
    }
    groups.into_values().map(|indices| retain_peak_flows(forecast, indices)).collect()
}

/// Returns the time for which `flow` is booked.
pub(super) fn get_booked_ns(
    ForecastFlow { spec, open_ns, close_ns, .. }: &ForecastFlow,
) -> Range<u64> {
    let hold_ns = STOP_DELAY_NS + 2 * spec.deadline_ns.min(MAX_BOUND_NS);
    *open_ns..close_ns.unwrap_or(u64::MAX).saturating_add(hold_ns)
}

/// Returns the largest sum of the `loads` that are booked together, and its time. Each load has the
/// forecast index of its flow.
pub(super) fn find_peak(
    forecast: &[ForecastFlow],
    loads: impl Iterator<Item = (usize, i64)>,
) -> (i64, u64) {
    let mut changes = Vec::from_iter(loads.flat_map(|(index, load)| {
        let Range { start, end } = get_booked_ns(&forecast[index]);
        [(start, load), (end, -load)]
    }));
    changes.sort_unstable();
    let mut sum = 0;
    let sums = changes.into_iter().map(|(time_ns, load)| {
        sum += load;
        (sum, time_ns)
    });
    sums.max().unwrap_or_default()
}

/// Keeps the flows at `indices` that are booked when their bursts together are largest.
fn retain_peak_flows(forecast: &[ForecastFlow], mut indices: Vec<usize>) -> Vec<usize> {
    let loads = indices.iter().map(|&index| {
        let traffic = Traffic::new(&forecast[index].spec, 1);
        (index, (traffic.count_records(0) * traffic.body_bytes as u64) as i64)
    });
    let (_, peak_ns) = find_peak(forecast, loads);
    indices.retain(|&index| get_booked_ns(&forecast[index]).contains(&peak_ns));
    indices
}

/// Admits the flows at `indices` with the planner's own search, in that order,
/// and releases those that close. Returns each index with its outcome.
pub(super) fn replay_setups(
    mut ledger: Ledger,
    forecast: &[ForecastFlow],
    indices: &[usize],
    report_progress: impl Fn(usize),
) -> Vec<(usize, Outcome)> {
    ledger.reserve_replacements(&Outages::default());
    let mut outcomes = Vec::with_capacity(indices.len());
    let mut releases: BTreeMap<(u64, usize), Vec<Route>> = BTreeMap::new();
    let search = |ledger: &Ledger, index: usize| {
        find_placement(ledger, &Outages::default(), &forecast[index].spec)
    };
    for batch in indices.chunks(BATCH_SIZE.min(indices.len() / 100 + 1)) {
        report_progress(outcomes.len());
        let now_ns = forecast[batch[0]].open_ns;
        for ((_, index), routes) in releases.extract_if(..(now_ns, 0), |_, _| true) {
            ledger.release_routes(&forecast[index].spec, &routes);
        }
        let proposals: Vec<_> =
            batch.par_iter().with_min_len(2).map(|&index| search(&ledger, index)).collect();
        for (&index, proposal) in batch.iter().zip(proposals) {
            let ForecastFlow { spec, close_ns, .. } = &forecast[index];
            let outcome = proposal.and_then(|mut placement| {
                if ledger.book_routes(spec, placement.iter_routes(), Purpose::Setup).is_err() {
                    placement = search(&ledger, index)?;
                    ledger.book_routes(spec, placement.iter_routes(), Purpose::Setup)?;
                }
                Ok(placement)
            });
            if let (Ok(placement), Some(close_ns)) = (&outcome, close_ns) {
                let routes = Vec::from_iter(placement.iter_routes().cloned());
                let hold_ns = STOP_DELAY_NS + ledger.compute_hold_ns(spec, &routes);
                releases.insert((close_ns.saturating_add(hold_ns), index), routes);
            }
            outcomes.push((index, outcome));
        }
    }
    outcomes
}
