//! The paths that the forecast takes on idle links, before and after each relay failure.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_model::budget::BUDGET_GRID_NS;
use flatwire_model::{DirectedLinkId, Network, RelayId};
use rayon::prelude::*;

use super::periods::find_shortest_period_us;
use super::slots::{MIN_SLOT_BYTES, compute_slot_limit_bytes, create_schedule};
use super::{ForecastFlow, PlanError, PlanOptions};
use crate::bound::compute_delay_limit_ns;
use crate::demand::Traffic;
use crate::ledger::Ledger;
use crate::link::Share;
use crate::search::paths::Candidate;
use crate::search::routes::RouteRequest;
use crate::search::view::View;
use crate::topology::Outages;
use crate::validation::validate_spec;

/// One path of all forecast legs with the same home relays, protection, bound and priority.
pub(super) struct ReferencePath {
    pub directions: Vec<DirectedLinkId>,
    /// The relay after whose failure this path replaces another.
    pub failed_relay: Option<RelayId>,
    pub is_trip: bool,
    /// The part of the bound that is left for budgets and spacing.
    pub slack_ns: u64,
    pub leg_count: usize,
    /// The traffic of those legs that are open at the time when the most flows are.
    pub peak_traffic: Arc<[Traffic]>,
}

struct LegGroup {
    request: RouteRequest,
    leg_count: usize,
    peak_traffic: Vec<Traffic>,
}

/// Finds the paths whose fixed delays leave the smallest budget for each hop, sorted by
/// [`ReferencePath::failed_relay`].
pub(super) fn find_reference_paths(
    network: &Network,
    forecast: &[ForecastFlow],
    options: &PlanOptions,
) -> Result<Vec<ReferencePath>, PlanError> {
    let ledger = Ledger::new(Arc::new(create_fastest_network(network, options.min_period_us)?));
    let outages = Outages::default();
    let view = View::new(&ledger, &outages, Share::Whole);
    let peak_ns = find_peak_time_ns(forecast);
    let mut groups = BTreeMap::new();
    for flow in forecast.iter().filter(|flow| validate_spec(network, &flow.spec).is_ok()) {
        for &destination in &flow.spec.destinations {
            let request = RouteRequest::new(&view, &flow.spec, destination);
            let traffic = request.traffic;
            let group = (groups.entry((request.terminals.clone(), traffic.bound_ns)))
                .or_insert(LegGroup { request, leg_count: 0, peak_traffic: Vec::new() });
            group.leg_count += 1;
            group.peak_traffic.extend(flow.is_open_at(peak_ns).then_some(traffic));
        }
    }
    let mut paths: Vec<ReferencePath> = (groups.into_par_iter())
        .flat_map_iter(|(_, group)| group.find_paths(&view, options.has_failure_headroom))
        .collect();
    paths.par_sort_by_key(|path| path.failed_relay);
    Ok(paths)
}

/// Returns `network` with the shortest periods.
fn create_fastest_network(network: &Network, min_period_us: u32) -> Result<Network, PlanError> {
    let mut fastest = network.clone();
    for direction in network.iter_directions() {
        let period_us = find_shortest_period_us(network, direction, min_period_us)?;
        // Smaller slots would need several periods for one record, and rule out long paths.
        let limit_bytes =
            compute_slot_limit_bytes(period_us, network.get_link(direction).capacity_bps);
        let slot_bytes = limit_bytes.expect("a cell fits this period").min(MIN_SLOT_BYTES);
        fastest.set_schedule(direction, create_schedule(period_us, slot_bytes));
    }
    Ok(fastest)
}

impl LegGroup {
    fn find_paths(self, view: &View, includes_failures: bool) -> Vec<ReferencePath> {
        let request = &self.request;
        let working = (find_paths_with_margin(view, request))
            .or_else(|| request.find_topological_paths(view))
            .unwrap_or_default();
        let peak_traffic = Arc::from(self.peak_traffic);
        let mut paths = Vec::new();
        let mut add_paths = |failed_relay, added: &[Candidate], survivor: Option<&Candidate>| {
            let uncertainty_ns = added.iter().chain(survivor).map(|path| path.uncertainty_ns).max();
            paths.extend(added.iter().filter_map(|path| {
                let links = path.directions.iter().map(|&direction| view.get_link(direction));
                let fixed_ns = uncertainty_ns? + links.map(|link| link.fixed_delay_ns).sum::<u64>();
                let hop_count = path.directions.len();
                let slack_ns = compute_delay_limit_ns(request.traffic.bound_ns, hop_count)
                    .checked_sub(fixed_ns)
                    .filter(|&slack_ns| slack_ns >= BUDGET_GRID_NS[0] * hop_count as u64)?;
                Some(ReferencePath {
                    directions: path.directions.clone(),
                    failed_relay,
                    is_trip: request.terminals.is_trip,
                    slack_ns,
                    leg_count: self.leg_count,
                    peak_traffic: Arc::clone(&peak_traffic),
                })
            }));
        };
        add_paths(None, &working, None);
        for (index, path) in working.iter().enumerate().filter(|_| includes_failures) {
            let survivor = working.get(1 - index);
            let receivers =
                path.directions.iter().map(|&id| view.topology.network.get_receiver(id));
            for relay in receivers.chain([path.ingress]) {
                let added = find_replacement_paths(view, request, relay, survivor);
                add_paths(Some(relay), &added.unwrap_or_default(), survivor);
            }
        }
        paths
    }
}

/// The search stops at the first pair that fits, which may leave no slack for larger slots.
fn find_paths_with_margin(view: &View, request: &RouteRequest) -> Option<Vec<Candidate>> {
    let bound_ns = request.traffic.bound_ns;
    ([bound_ns / 8, bound_ns / 16, bound_ns / 32, 0].into_iter())
        .find_map(|margin_ns| request.find_idle_paths(view, bound_ns - margin_ns))
}

/// Finds a partner for `survivor` that avoids `failed_relay`, or else all routes anew.
fn find_replacement_paths(
    view: &View,
    request: &RouteRequest,
    failed_relay: RelayId,
    survivor: Option<&Candidate>,
) -> Option<Vec<Candidate>> {
    let mut request = RouteRequest { excluded: vec![failed_relay.to_index()], ..request.clone() };
    for homes in [&mut request.terminals.sources, &mut request.terminals.targets] {
        homes.retain(|&home| home != failed_relay);
        homes.first()?;
    }
    let partner = survivor.and_then(|path| {
        let mut single = RouteRequest { route_count: 1, ..request.clone() };
        let (ends, directions) = ([path.ingress, path.egress], path.directions.iter().copied());
        single.excluded.extend(request.terminals.list_resources(view.topology, ends, directions));
        single.find_idle_paths(view, request.traffic.bound_ns)
    });
    partner.or_else(|| request.find_idle_paths(view, request.traffic.bound_ns))
}

/// Returns the time at which the most flows of `forecast` are open.
pub(super) fn find_peak_time_ns(forecast: &[ForecastFlow]) -> u64 {
    let mut opens_ns: Vec<u64> = forecast.iter().map(|flow| flow.open_ns).collect();
    let mut closes_ns: Vec<u64> = forecast.iter().filter_map(|flow| flow.close_ns).collect();
    opens_ns.sort_unstable();
    closes_ns.sort_unstable();
    let count_open_flows = |&(index, time_ns): &(usize, u64)| {
        index.saturating_sub(closes_ns.partition_point(|&close_ns| close_ns < time_ns))
    };
    opens_ns.into_iter().enumerate().max_by_key(count_open_flows).map_or(0, |(_, time_ns)| time_ns)
}
