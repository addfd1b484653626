//! The admission test of a standing circuit, and the choice among its precomputed routes.

use flatwire_model::{
    AdminState, Circuit, Failure, FlowId, Grant, Leg, Network, Protection, Refusal, Route,
    assess_leg,
};

use crate::repair::client_homes::{get_ends, list_ends};
use crate::validation::validate_route;
use crate::{Ledger, Outages, Purpose, Repair, check_bound, needs_repair, validate_spec};

impl Ledger {
    /// Checks the bound of `circuit`, and books `routes`, which are those of its
    /// routes that are not booked yet. A plan leaves its own reserve, so the whole supply of a link
    /// counts for either `purpose`.
    pub fn book_circuit(
        &mut self,
        circuit: &Circuit,
        routes: &[Route],
        purpose: Purpose,
    ) -> Result<(), Refusal> {
        let spec = &circuit.spec;
        self.check_circuit_routes(circuit)?;
        self.check_edge_loads(spec, &Vec::from_iter(routes), purpose)?;
        self.book_routes(spec, routes, Purpose::Restoration)
    }

    /// Returns whether the routes of `grant`, which a relay has supplied, pass the checks of a circuit's.
    pub fn has_valid_routes(&self, grant: &Grant) -> bool {
        grant.is_well_formed(self.network())
            && self.check_circuit_routes(&grant.to_circuit()).is_ok()
    }

    /// Checks the limits of the specification and the routes of `circuit`, and its bound.
    fn check_circuit_routes(&self, circuit: &Circuit) -> Result<(), Refusal> {
        let (network, spec) = (self.network(), &circuit.spec);
        let bound_ns = circuit.bound_ns.min(spec.deadline_ns);
        let grant = Grant { bound_ns, ..circuit.clone().into_grant(FlowId(0)) };
        validate_spec(network, spec)?;
        grant.iter_routes().try_for_each(|route| validate_route(network, spec, route))?;
        check_bound(network, &grant)
    }
}

/// Returns whether `leg` of `grant` needs no repair.
fn is_leg_complete(network: &Network, outages: &Outages, grant: &Grant, leg: &Leg) -> bool {
    !needs_repair(network, outages, &Grant { legs: vec![leg.clone()], ..grant.clone() })
}

/// Returns the legs of `grant`, each back on the routes of `circuit` if those need no repair, or
/// `None` if that changes nothing.
pub fn find_standing_legs(
    network: &Network,
    outages: &Outages,
    grant: &Grant,
    circuit: &Circuit,
) -> Option<Vec<Leg>> {
    let select_leg = |(leg, standing): (&Leg, &Leg)| {
        let is_usable = leg != standing && is_leg_complete(network, outages, grant, standing);
        if is_usable { standing.clone() } else { leg.clone() }
    };
    let legs: Vec<_> = grant.legs.iter().zip(&circuit.legs).map(select_leg).collect();
    (legs != grant.legs).then_some(legs)
}

/// Returns the legs of `grant` to the routes of `circuit` where those give a better state, also if they
/// are draining or partly failed. The ingress then uses them anyway.
pub fn find_fallback_repair(
    network: &Network,
    outages: &Outages,
    grant: &Grant,
    circuit: &Circuit,
) -> Option<Repair> {
    let is_live = |route: &Route| outages.is_route_live(network, route);
    let assess = |leg: &Leg| {
        assess_leg(network, grant.spec.source, grant.spec.protection, leg, is_live).state
    };
    let select_leg =
        |(leg, standing)| std::cmp::min_by_key(leg, standing, |leg: &&Leg| assess(leg)).clone();
    let legs: Vec<_> = grant.legs.iter().zip(&circuit.legs).map(select_leg).collect();
    (legs != grant.legs).then(|| Repair { legs, ..Repair::default() })
}

/// Returns whether `new` has those ends of the unprotected leg `old` that are in service.
pub fn keeps_homes_in_service(
    network: &Network,
    outages: &Outages,
    grant: &Grant,
    [old, new]: [&Leg; 2],
) -> bool {
    grant.spec.protection != Protection::None
        || list_ends(network, outages, &grant.spec, old).first().copied()
            == new.routes.first().map(get_ends)
}

/// Returns whether the replacements for `failure` are needed. A draining relay counts as failed.
pub(crate) fn is_failure_present(network: &Network, outages: &Outages, failure: &Failure) -> bool {
    match *failure {
        Failure::Relay(relay) => {
            let entry = network.relays.get(relay.to_index());
            outages.relays.contains(&relay)
                || entry.is_some_and(|entry| entry.state != AdminState::Active)
        }
        Failure::Link(link) => outages.directions.contains(&link.to_directions()[0]),
    }
}

/// Iterates over the pairs of a `standing` route and one that an earlier repair added to `leg`. Both
/// are booked, and the ingress may already use them together.
fn iter_mixed_legs(leg: &Leg, standing: &Leg) -> impl Iterator<Item = Leg> {
    let added = leg.routes.iter().filter(|route| !standing.routes.contains(route));
    added.filter(|_| standing.routes.len() == 2).flat_map(move |route| {
        (0..2).map(move |index| {
            let mut candidate = standing.clone();
            candidate.routes[index].clone_from(route);
            candidate
        })
    })
}

/// Repairs legs of `grant` without a search: with the routes of `circuit`, which are always booked,
/// or with a replacement that was planned for a present failure and passes the admission test.
/// `is_allowed` takes a present leg and its candidate.
pub fn find_planned_repair(
    ledger: &Ledger,
    outages: &Outages,
    grant: &Grant,
    circuit: &Circuit,
    is_allowed: impl Fn([&Leg; 2]) -> bool,
) -> Option<Repair> {
    let network = ledger.network();
    let is_present = |failure: &Failure| is_failure_present(network, outages, failure);
    let mut repair = Repair { legs: grant.legs.clone(), ..Repair::default() };
    for (leg_index, (leg, standing)) in repair.legs.iter_mut().zip(&circuit.legs).enumerate() {
        if is_leg_complete(network, outages, grant, leg) {
            continue;
        }
        if is_leg_complete(network, outages, grant, standing) && is_allowed([leg, standing]) {
            leg.clone_from(standing);
            continue;
        }
        let is_valid = |candidate: &Leg| {
            is_leg_complete(network, outages, grant, candidate)
                && is_allowed([leg, candidate])
                && check_bound(network, &Grant { legs: vec![candidate.clone()], ..grant.clone() })
                    .is_ok()
        };
        let mixed = iter_mixed_legs(leg, standing).find(is_valid);
        if let Some(candidate) = mixed {
            *leg = candidate;
            continue;
        }
        let mut replacements: Vec<_> = (circuit.replacements.iter())
            .filter(|replacement| usize::from(replacement.leg_index) == leg_index)
            .collect();
        // The others avoid the failure too if they pass, but their capacity was planned for another one.
        replacements.sort_by_key(|replacement| !replacement.failures.iter().any(is_present));
        for replacement in replacements {
            let mut candidate = standing.clone();
            candidate.routes[usize::from(replacement.route_index)].clone_from(&replacement.route);
            let routes = repair.added.iter().chain([&replacement.route]);
            if is_valid(&candidate)
                && ledger.clone().book_routes(&grant.spec, routes, Purpose::Restoration).is_ok()
            {
                repair.added.push(replacement.route.clone());
                repair.removed.push(standing.routes[usize::from(replacement.route_index)].clone());
                *leg = candidate;
                break;
            }
        }
    }
    ledger.edge_loads.check_repair(network, &grant.spec, &repair).ok()?;
    (repair.legs != grant.legs).then_some(repair)
}
