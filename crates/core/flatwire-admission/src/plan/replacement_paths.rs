//! The path that replaces a route for each relay failure, and whether cover is bought for it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flatwire_model::{Failure, FlowSpec, Leg, NS_PER_MS, Network, Protection, RelayId, Route};
use rayon::prelude::*;

use super::FailureHeadroom;
use super::candidates::{convert_routes, has_same_paths};
use super::detour::{Exclusions, find_detour_path};
use super::flows::{FlowState, LegState};
use super::optimizer::keeps_bound;
use super::problem::Problem;
use crate::demand::Traffic;
use crate::search::paths::Candidate;

/// Cover is bought for a replacement route only if it has this much slack a hop. The few with less
/// would need more than all the others together.
const RESERVED_HOP_SLACK_NS: u64 = 2 * NS_PER_MS;
/// The same under [`FailureHeadroom::All`].
const LEAST_HOP_SLACK_NS: u64 = NS_PER_MS;

/// What takes the place of one route of a leg while one relay is down.
#[derive(Clone)]
pub(super) struct ReplacementState {
    pub failed_relay: RelayId,
    pub route_index: usize,
    /// The preferred path, then those that it has displaced. Empty if the topology has none.
    pub paths: Vec<Candidate>,
    /// Whether the schedules are sized for it. Otherwise it is planned only if it fits anyway.
    pub is_reserved: bool,
    pub is_pinned: bool,
    pub route: Option<Route>,
}

impl ReplacementState {
    pub(crate) fn get_reserved_path(&self) -> Option<&Candidate> {
        self.paths.first().filter(|_| self.is_reserved)
    }
}

/// A replacement with the flow and the working routes that it belongs to.
pub(super) struct Case<'a> {
    pub forecast_index: usize,
    pub spec: &'a FlowSpec,
    pub leg: Arc<Leg>,
    pub state: &'a mut ReplacementState,
}

impl Case<'_> {
    /// Returns whether `route` and the working routes keep the bound beside each other.
    pub(crate) fn keeps_bound(&self, network: &Network, route: &Route) -> bool {
        keeps_bound(network, self.spec, self.leg.routes.iter().chain([route]))
    }

    /// Returns the cheapest path under `costs_ns`, if it is another one and has the slack to be reserved.
    pub(crate) fn find_detour(
        &self,
        problem: &Problem,
        costs_ns: &[u64],
        least_cost_ns: u64,
    ) -> Option<Candidate> {
        let ReplacementState { failed_relay, route_index, ref paths, .. } = *self.state;
        let survivor = self.leg.routes.get(1 - route_index);
        let directions = find_detour_path(
            problem.finder.get_topology(),
            [paths[0].ingress, paths[0].egress],
            Exclusions { failed_relay, survivor, protection: self.spec.protection },
            costs_ns,
            least_cost_ns,
        );
        let directions = directions.filter(|directions| *directions != paths[0].directions)?;
        let detour = Candidate { directions, ..paths[0] };
        let partners = convert_routes(&self.leg.routes);
        (compute_hop_slack_ns(problem, self.spec, &partners, &detour)
            >= get_least_hop_slack_ns(problem))
        .then_some(detour)
    }
}

/// Lists the relays whose failure takes a route of `leg` that another could replace, each with the
/// index of that route.
fn list_failures(network: &Network, spec: &FlowSpec, leg: &Leg) -> Vec<(RelayId, usize)> {
    let is_only_home = |relay: RelayId| {
        [spec.source, leg.destination]
            .iter()
            .any(|&id| network.get_endpoint(id).home_relays == [relay])
    };
    let list_for_route = |(route_index, route): (usize, &Route)| {
        let receivers = route.iter_hops().map(|hop| network.get_receiver(hop.direction));
        let relays = BTreeSet::from_iter(receivers.chain([route.ingress]));
        relays
            .into_iter()
            .filter(|&relay| !is_only_home(relay))
            .map(move |relay| (relay, route_index))
    };
    leg.routes.iter().enumerate().flat_map(list_for_route).collect()
}

/// Returns the slack for each hop of `path`, in a leg of `spec` whose working paths are `partners`.
fn compute_hop_slack_ns(
    problem: &Problem,
    spec: &FlowSpec,
    partners: &[Candidate],
    path: &Candidate,
) -> u64 {
    let bound_ns = Traffic::new(spec, 1).bound_ns;
    let slack_ns = problem.finder.compute_leg_slack_ns(&path.directions, partners, bound_ns);
    slack_ns / path.directions.len().max(1) as u64
}

fn get_least_hop_slack_ns(problem: &Problem) -> u64 {
    match problem.options.failure_headroom {
        FailureHeadroom::All => LEAST_HOP_SLACK_NS,
        _ => RESERVED_HOP_SLACK_NS,
    }
}

/// Finds a replacement path for each failure of `state`, unless the previous plan has one.
fn find_replacements(
    problem: &Problem,
    spec: &FlowSpec,
    state: &LegState,
) -> Vec<ReplacementState> {
    let (leg, least_ns) = (state.to_leg(), get_least_hop_slack_ns(problem));
    let compute_hop_slack_ns =
        |path: &Candidate| compute_hop_slack_ns(problem, spec, state.get_choice(), path);
    let is_home = |relay| {
        let mut endpoints = [spec.source, leg.destination].into_iter();
        endpoints.any(|id| problem.network.get_endpoint(id).home_relays.contains(&relay))
    };
    // A path around one transit relay of a protected route often avoids others too.
    let mut transit_paths: Vec<(usize, Candidate)> = Vec::new();
    let find_replacement = |(failed_relay, route_index): (RelayId, usize)| {
        let is_transit = spec.protection != Protection::None && !is_home(failed_relay);
        let previous = state.previous_replacements.iter().find(|previous| {
            previous.failures.contains(&Failure::Relay(failed_relay))
                && usize::from(previous.route_index) == route_index
                && problem.can_replace_route(spec, &leg, previous, failed_relay)
        });
        let route = previous.map(|previous| previous.route.clone());
        let path = convert_routes(route.as_slice()).first().cloned().or_else(|| {
            let is_usable = |(index, path): &&(usize, Candidate)| {
                let mut receivers =
                    path.directions.iter().map(|&id| problem.network.get_receiver(id));
                is_transit && *index == route_index && receivers.all(|relay| relay != failed_relay)
            };
            if let Some((_, path)) = transit_paths.iter().find(is_usable) {
                return Some(path.clone());
            }
            let cheapest =
                problem.weighted_finder.find_replacement(spec, &leg, route_index, failed_relay)?;
            if compute_hop_slack_ns(&cheapest) >= least_ns {
                transit_paths.extend(is_transit.then(|| (route_index, cheapest.clone())));
                return Some(cheapest);
            }
            let fastest = problem.finder.find_replacement(spec, &leg, route_index, failed_relay);
            fastest.into_iter().chain([cheapest]).max_by_key(compute_hop_slack_ns)
        });
        let is_reserved = path.as_ref().is_some_and(|path| compute_hop_slack_ns(path) >= least_ns);
        let is_pinned = route.is_some();
        // A kept circuit does not change for a route that merely happens to fit.
        let paths = Vec::from_iter(path.filter(|_| is_reserved || is_pinned || !state.is_pinned));
        ReplacementState { failed_relay, route_index, paths, is_reserved, is_pinned, route }
    };
    list_failures(problem.network, spec, &leg).into_iter().map(find_replacement).collect()
}

/// Searches the replacement paths of the legs whose paths have changed, and groups all by failure.
/// The failures with the most cases come first, so that no thread is left with one at the end.
pub(super) fn collect_cases<'a>(
    problem: &Problem,
    flows: &'a mut [FlowState],
) -> Vec<(RelayId, Vec<Case<'a>>)> {
    let mut flows =
        Vec::from_iter(flows.iter_mut().filter(|flow| problem.needs_replacements(flow)));
    flows.par_iter_mut().for_each(|flow| {
        for leg in &mut flow.legs {
            let choice = convert_routes(&leg.routes);
            let is_current = leg.replaced_choice.as_ref().is_some_and(|known| {
                has_same_paths(known, &choice)
                    && has_same_paths(&known[..known.len().min(1)], &choice[..choice.len().min(1)])
            });
            if !is_current {
                leg.replacements = find_replacements(problem, flow.spec, leg);
                leg.replaced_choice = Some(choice);
            }
        }
    });
    let mut cases: BTreeMap<RelayId, Vec<Case>> = BTreeMap::new();
    for FlowState { forecast_index, spec, legs, .. } in flows {
        for state in legs {
            let leg = Arc::new(state.to_leg());
            for state in &mut state.replacements {
                let case = Case { forecast_index: *forecast_index, spec, leg: leg.clone(), state };
                cases.entry(case.state.failed_relay).or_default().push(case);
            }
        }
    }
    let mut cases = Vec::from_iter(cases);
    cases.sort_by_key(|(_, cases)| std::cmp::Reverse(cases.len()));
    cases
}
