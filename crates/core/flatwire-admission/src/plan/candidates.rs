//! The routes among which the optimizer chooses. They come from the online search, run on idle
//! links whose delays are raised by a cost.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flatwire_model::{
    AdminState, DirectedLinkId, EndpointId, FlowId, FlowSpec, Leg, Network, Protection, Refusal,
    RelayId, Route,
};
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use super::slots::CellLimit;
use crate::bound::compute_delay_limit_ns;
use crate::demand::Traffic;
use crate::ledger::Ledger;
use crate::link::Share;
use crate::repair::client_homes::list_ends;
use crate::repair::needs_repair;
use crate::search::paths::Candidate;
use crate::search::routes::RouteRequest;
use crate::search::terminals::Terminals;
use crate::search::view::View;
use crate::search::{Placement, find_placement};
use crate::topology::{Outages, Topology};
use crate::validation::{validate_route, validate_spec};

/// A path's cover is about `(Σ √weight)² / slack`. With a typical slack, a hop of weight 1 then
/// costs as much as this much delay.
const HOP_COST_NS: f64 = 6e6;
/// The factors on [`HOP_COST_NS`] of the searches whose costs are perturbed at random.
const PERTURBED_COST_FACTORS: [f64; 4] = [1.0, 1.0, 1.0, 0.15];
/// A choice whose estimated cover exceeds the least by this factor is not priced.
const MAX_COVER_RATIO: f64 = 1.7;

/// Returns the delay that costs as much as a hop whose cover has `weight`.
pub(super) fn compute_hop_cost_ns(weight: f64) -> f64 {
    HOP_COST_NS * weight.sqrt()
}

/// The disjoint paths of one leg.
pub(super) type Choice = Arc<[Candidate]>;

/// Returns the first path of each of `routes`.
pub(super) fn convert_routes(routes: &[Route]) -> Choice {
    let to_candidate = |route: &Route| Candidate {
        ingress: route.ingress,
        egress: route.egress,
        directions: route.paths[0].hops.iter().map(|hop| hop.direction).collect(),
        uncertainty_ns: 0,
        cost: 0,
    };
    routes.iter().map(to_candidate).collect()
}

/// Returns whether two choices have the same paths, in any order.
pub(super) fn has_same_paths(left: &[Candidate], right: &[Candidate]) -> bool {
    let is_in_right = |path: &Candidate| {
        right
            .iter()
            .any(|other| other.ingress == path.ingress && other.directions == path.directions)
    };
    left.len() == right.len() && left.iter().all(is_in_right)
}

/// Searches a network whose links are idle and take no time to serialize a slot.
#[derive(Clone)]
pub(super) struct RouteFinder {
    ledger: Ledger,
}

impl RouteFinder {
    /// Circuits outlast maintenance, so a draining relay stays a home relay. Routes pass through it
    /// only if `keeps_draining_relays`.
    pub(crate) fn new(network: &Network, period_us: u32, keeps_draining_relays: bool) -> Self {
        let mut network = network.clone();
        for link in &mut network.links {
            link.schedules = [CellLimit::from_link(link).create_largest_schedule(period_us); 2];
            link.capacity_bps = u64::MAX;
        }
        for relay in network.relays.iter_mut().filter(|relay| relay.state == AdminState::Draining) {
            (relay.state, relay.transit) =
                (AdminState::Active, relay.transit && keeps_draining_relays);
        }
        Self { ledger: Ledger::new(Arc::new(network)) }
    }

    /// Returns a finder that prefers the directions whose cover has a low weight.
    pub(crate) fn with_weights(&self, weights: &[f64]) -> Self {
        self.with_costs(|index| compute_hop_cost_ns(weights[index]))
    }

    pub(crate) fn get_topology(&self) -> &Topology {
        &self.ledger.topology
    }

    fn with_costs(&self, mut compute_cost_ns: impl FnMut(usize) -> f64) -> Self {
        let mut ledger = self.ledger.clone();
        for (index, link) in ledger.links.iter_mut().enumerate() {
            Arc::make_mut(link).fixed_delay_ns += compute_cost_ns(index) as u64;
        }
        let network = Arc::clone(ledger.network());
        ledger.topology = Arc::new(Topology::new(network, ledger.links.clone()));
        Self { ledger }
    }

    /// Returns what `bound_ns` leaves at best for spacing and budgets on `directions`, in a leg
    /// whose other paths are `partners`.
    pub(crate) fn compute_leg_slack_ns(
        &self,
        directions: &[DirectedLinkId],
        partners: &[Candidate],
        bound_ns: u64,
    ) -> u64 {
        let sum_uncertainty_ns = |directions: &[DirectedLinkId]| -> u64 {
            directions
                .iter()
                .map(|id| self.ledger.topology.edges[id.to_index()].uncertainty_ns)
                .sum()
        };
        let uncertainty_ns = (partners.iter().map(|path| sum_uncertainty_ns(&path.directions)))
            .fold(sum_uncertainty_ns(directions), u64::max);
        let fixed_ns: u64 =
            directions.iter().map(|id| self.ledger.links[id.to_index()].fixed_delay_ns).sum();
        compute_delay_limit_ns(bound_ns, directions.len()).saturating_sub(fixed_ns + uncertainty_ns)
    }

    fn search_routes<T>(
        &self,
        spec: &FlowSpec,
        destination: EndpointId,
        failed_relay: Option<RelayId>,
        search: impl FnOnce(RouteRequest, &View) -> T,
    ) -> T {
        let outages = Outages { relays: failed_relay.into_iter().collect(), ..Outages::default() };
        let view = View::new(&self.ledger, &outages, Share::Whole);
        search(RouteRequest::new(&view, spec, destination), &view)
    }

    /// Returns why a flow without choices is refused.
    pub(crate) fn explain_refusal(&self, spec: &FlowSpec) -> Refusal {
        let outcome = find_placement(&self.ledger, &Outages::default(), spec);
        outcome.err().unwrap_or(Refusal::NoRoute { protection: spec.protection })
    }

    /// Returns the ends and the protection of a leg, which decide its choices.
    pub(crate) fn get_terminals(&self, spec: &FlowSpec, destination: EndpointId) -> Terminals {
        self.search_routes(spec, destination, None, |request, _| request.terminals)
    }

    /// Finds cheap disjoint paths, whatever the deadline.
    pub(crate) fn find_choice(&self, spec: &FlowSpec, destination: EndpointId) -> Option<Choice> {
        self.search_routes(spec, destination, None, |request, view| {
            request.find_topological_paths(view).map(Choice::from)
        })
    }

    /// Like [`Self::find_choice`], with a first path between the ends of `previous`: the shortest
    /// one, or else that of `previous`.
    pub(crate) fn find_choice_between(
        &self,
        spec: &FlowSpec,
        destination: EndpointId,
        previous: &Route,
    ) -> Option<Choice> {
        let bound_ns = Traffic::new(spec, 1).bound_ns;
        self.search_routes(spec, destination, None, |request, view| {
            let single = RouteRequest { route_count: 1, ..request.clone() };
            let first = request.with_ends(previous.ingress, previous.egress);
            let shortest = first.find_unsplit_routes(view).map(|priced| priced.routes);
            shortest.into_iter().chain([vec![previous.clone()]]).find_map(|mut routes| {
                if request.route_count > 1 {
                    let mut partner = single.clone();
                    partner.exclude_route(view, &routes[0]);
                    routes.extend(partner.find_unsplit_routes(view)?.routes);
                }
                let choice = convert_routes(&routes);
                let has_slack = |path: &Candidate| {
                    self.compute_leg_slack_ns(&path.directions, &choice, bound_ns) > 0
                };
                (choice.iter().all(has_slack)
                    && self.is_valid_leg(spec, &Leg { destination, routes }, None))
                .then_some(choice)
            })
        })
    }

    /// Finds a path that replaces a route of `leg` while `failed_relay` is down.
    pub(crate) fn find_replacement(
        &self,
        spec: &FlowSpec,
        leg: &Leg,
        route_index: usize,
        failed_relay: RelayId,
    ) -> Option<Candidate> {
        self.search_routes(spec, leg.destination, Some(failed_relay), |mut request, view| {
            request.route_count = 1;
            if let Some(survivor) = leg.routes.get(1 - route_index) {
                request.exclude_route(view, survivor);
            }
            let search = |request: RouteRequest| request.find_topological_paths(view)?.pop();
            if spec.protection != Protection::None {
                return search(request);
            }
            // As in a repair, the ends change only if no path between them keeps the bound.
            let bound_ns = Traffic::new(spec, 1).bound_ns;
            let ends = list_ends(self.ledger.network(), view.outages, spec, leg).into_iter();
            ends.filter_map(|(ingress, egress)| search(request.with_ends(ingress, egress)))
                .find(|path| self.compute_leg_slack_ns(&path.directions, &[], bound_ns) > 0)
        })
    }

    /// Returns whether `leg` has all its routes, in service and as disjoint as `spec` demands, while
    /// `failed_relay` is down.
    pub(crate) fn is_valid_leg(
        &self,
        spec: &FlowSpec,
        leg: &Leg,
        failed_relay: Option<RelayId>,
    ) -> bool {
        let network = self.ledger.network();
        let placement = Placement { bound_ns: 0, legs: vec![leg.clone()] };
        let grant = placement.into_grant(FlowId(0), String::new(), spec.clone());
        self.search_routes(spec, leg.destination, failed_relay, |request, view| {
            let list_resources = |route: &Route| {
                let directions = route.iter_hops().map(|hop| hop.direction);
                let ends = [route.ingress, route.egress];
                BTreeSet::from_iter(request.terminals.list_resources(
                    view.topology,
                    ends,
                    directions,
                ))
            };
            leg.routes.iter().all(|route| validate_route(network, spec, route).is_ok())
                && !needs_repair(network, view.outages, &grant)
                && leg
                    .routes
                    .windows(2)
                    .all(|pair| list_resources(&pair[0]).is_disjoint(&list_resources(&pair[1])))
        })
    }

    /// Returns the cover of `choice` for each byte of a burst, unless it cannot keep `bound_ns`.
    fn estimate_cover(&self, choice: &Choice, bound_ns: u64, weights: &[f64]) -> Option<f64> {
        let estimate_path = |Candidate { directions, .. }: &Candidate| {
            let periods_ns = directions.iter().map(|id| self.ledger.links[id.to_index()].schedule);
            let least_ns: u64 = periods_ns.map(|schedule| schedule.period_ns()).sum();
            let free_ns =
                self.compute_leg_slack_ns(directions, choice, bound_ns).checked_sub(least_ns)?;
            let length: f64 = directions.iter().map(|id| weights[id.to_index()].sqrt()).sum();
            Some(length * length / (free_ns + 1) as f64)
        };
        choice.iter().map(estimate_path).sum()
    }

    /// Returns the choices of each leg of each of `specs`, the cheapest first. The list of a flow
    /// is empty if no schedules and no capacities can admit it.
    pub(crate) fn list_choices(
        &self,
        specs: &[&FlowSpec],
        weights: &[f64],
    ) -> Vec<Vec<Vec<Choice>>> {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let mut finders = vec![self.with_costs(|_| 0.0), self.with_weights(weights)];
        finders.extend(PERTURBED_COST_FACTORS.map(|factor| {
            self.with_costs(|index| {
                factor * compute_hop_cost_ns(weights[index]) * random.random_range(0.4..1.6)
            })
        }));
        let is_valid = |spec: &FlowSpec| validate_spec(self.ledger.network(), spec).is_ok();
        let legs = specs.iter().filter(|spec| is_valid(spec)).flat_map(|&spec| {
            spec.destinations.iter().map(move |&id| (self.get_terminals(spec, id), (spec, id)))
        });
        let table: BTreeMap<Terminals, Vec<Choice>> = (BTreeMap::from_iter(legs).into_par_iter())
            .map(|(terminals, (spec, destination))| {
                let mut choices: Vec<Choice> = Vec::new();
                for choice in
                    finders.iter().map_while(|finder| finder.find_choice(spec, destination))
                {
                    if !choices.iter().any(|known| has_same_paths(known, &choice)) {
                        choices.push(choice);
                    }
                }
                (terminals, choices)
            })
            .collect();
        let list_for_flow = |spec: &FlowSpec| {
            let select = |&id: &EndpointId| {
                self.select_choices(spec, id, &table[&self.get_terminals(spec, id)], weights)
            };
            is_valid(spec).then(|| spec.destinations.iter().map(select).collect())?
        };
        specs.par_iter().map(|spec| Option::unwrap_or_default(list_for_flow(spec))).collect()
    }

    fn select_choices(
        &self,
        spec: &FlowSpec,
        destination: EndpointId,
        choices: &[Choice],
        weights: &[f64],
    ) -> Option<Vec<Choice>> {
        let bound_ns = Traffic::new(spec, 1).bound_ns;
        let mut ranked = Vec::from_iter(choices.iter().filter_map(|choice| {
            Some((self.estimate_cover(choice, bound_ns, weights)?, Arc::clone(choice)))
        }));
        ranked.sort_by(|left, right| left.0.total_cmp(&right.0));
        let Some(&(least_cover, _)) = ranked.first() else {
            // The pair with the least summed delay can have one path that is too slow.
            let paths = self.search_routes(spec, destination, None, |request, view| {
                choices.first().and_then(|_| request.find_idle_paths(view, bound_ns))
            });
            return Some(vec![paths?.into()]);
        };
        ranked.retain(|&(cover, _)| cover <= least_cover * MAX_COVER_RATIO);
        Some(ranked.into_iter().map(|(_, choice)| choice).collect())
    }
}
