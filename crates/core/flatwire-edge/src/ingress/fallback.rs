//! Returns a repaired circuit to its own routes, without a planner, while those are the better ones.
//!
//! They stay booked until this relay has a network version that omits them.

use std::sync::Arc;

use flatwire_model::{Grant, Leg, Protection, Route, assess_leg};

use crate::context::Context;

/// The two sets of routes that a repaired circuit may use.
pub(super) struct Fallback {
    /// The leader's grant.
    pub instructed: Arc<Grant>,
    /// That grant with the legs of the network version.
    standing: Grant,
}

fn find_standing_legs(context: &Context, grant: &Grant) -> Option<Vec<Leg>> {
    Some(context.network.circuits.find_entry(grant.flow)?.to_circuit().legs)
}

impl Fallback {
    /// Returns `None` unless `grant` is a circuit that a leader has moved off its own routes.
    pub(crate) fn new(context: &Context, grant: &Arc<Grant>) -> Option<Self> {
        // Before the registration, only the control layer knows which stored routes are confirmed.
        let may_differ = context.is_registered && grant.version > 1;
        let legs = may_differ.then(|| find_standing_legs(context, grant))??;
        (legs != grant.legs).then(|| Self {
            instructed: grant.clone(),
            standing: Grant { legs, ..Grant::clone(grant) },
        })
    }

    /// Returns whether the network version in effect still lists the standing routes.
    pub(crate) fn is_current(&self, context: &Context) -> bool {
        find_standing_legs(context, &self.standing).is_some_and(|legs| legs == self.standing.legs)
    }

    /// Requests the keys that either set of routes lacks, and returns whether there are any.
    pub(crate) fn request_keys(&self, context: &mut Context) -> bool {
        context.request_keys(&self.instructed) | context.request_keys(&self.standing)
    }

    /// Returns the leader's grant, with the standing routes for each leg whose state they improve.
    /// In any other leg, a standing route is a standby route for a home relay that the leg has left.
    pub(crate) fn select_grant(&self, context: &Context) -> Arc<Grant> {
        let Grant { flow, spec, legs, .. } = &self.standing;
        let is_up = |route: &Route| {
            context.is_route_up(*flow, route)
                && (route.ingress != context.relay || context.has_key(route.egress))
        };
        let assess = |leg: &Leg| {
            assess_leg(&context.network, spec.source, spec.protection, leg, is_up).state
        };
        let mut grant = self.instructed.clone();
        let is_restarted = |route: &&Route| {
            route.ingress != context.relay && context.starting_relays.contains(&route.ingress)
        };
        for (index, (standing, instructed)) in legs.iter().zip(&self.instructed.legs).enumerate() {
            // The other home uses the standing routes from its restart until it reaches a leader.
            if standing.routes.iter().chain(&instructed.routes).any(|route| is_restarted(&route)) {
                let routes = instructed.routes.iter().filter(|route| !is_restarted(route));
                Arc::make_mut(&mut grant).legs[index].routes =
                    routes.chain(standing.routes.iter().filter(is_restarted)).cloned().collect();
            }
            if assess(standing) < assess(&grant.legs[index]) {
                Arc::make_mut(&mut grant).legs[index].clone_from(standing);
                continue;
            }
            for route in &standing.routes {
                let routes = &grant.legs[index].routes;
                let has_unused_home = routes.iter().all(|other| other.ingress != route.ingress)
                    || routes.iter().all(|other| other.egress != route.egress);
                if has_unused_home && spec.protection != Protection::None {
                    Arc::make_mut(&mut grant).legs[index].routes.push(route.clone());
                }
            }
        }
        grant
    }
}
