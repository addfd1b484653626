//! The part of a grant that the message path reads.

use flatwire_model::envelope::compute_max_timestamped_bytes;
use flatwire_model::{FlowId, Grant, Leg, Protection, RelayId, Route};
use smallvec::SmallVec;

use crate::context::Context;
use crate::identity::FlowIdentity;

/// One allocation, where the [`Grant`] takes a cache miss for each of four levels.
pub(super) struct GrantSummary {
    pub flow: FlowId,
    pub identity: FlowIdentity,
    pub bound_ns: u64,
    pub max_message_bytes: usize,
    pub max_timestamped_bytes: Option<usize>,
    pub leg_count: usize,
    /// The leg index and egress of each route that starts at this relay, and then those that only
    /// its spare copies can reach.
    routes: SmallVec<[(u8, RelayId); 4]>,
}

impl GrantSummary {
    pub(crate) fn new(context: &Context, grant: &Grant) -> Self {
        let relay = context.relay;
        let routes = iter_local_routes(relay, grant);
        let mut routes: SmallVec<_> =
            routes.map(|(leg_index, _, route)| (leg_index as u8, route.egress)).collect();
        for (leg_index, _, _) in iter_local_routes(relay, grant) {
            for route in &grant.legs[leg_index].routes {
                if !routes.contains(&(leg_index as u8, route.egress)) {
                    routes.push((leg_index as u8, route.egress));
                }
            }
        }
        for (leg_index, leg) in (0..).zip(&grant.legs) {
            routes.extend(
                iter_unrouted_egresses(context, grant, leg).map(|egress| (leg_index, egress)),
            );
        }
        Self {
            flow: grant.flow,
            identity: FlowIdentity::from_grant(&context.network, grant),
            bound_ns: grant.bound_ns,
            max_message_bytes: grant.spec.max_message_bytes as usize,
            max_timestamped_bytes: compute_max_timestamped_bytes(&grant.spec),
            leg_count: grant.legs.len(),
            routes,
        }
    }

    /// Returns the local routes and copies of a leg, or those of them that end at `egress`.
    pub(crate) fn compute_route_mask(&self, leg_index: usize, egress: Option<RelayId>) -> u64 {
        self.select_routes(|index, relay| {
            usize::from(index) == leg_index && egress.is_none_or(|egress| relay == egress)
        })
    }

    /// Returns the mask of the local routes and copies whose leg index and egress satisfy `is_match`.
    pub(crate) fn select_routes(&self, is_match: impl Fn(u8, RelayId) -> bool) -> u64 {
        let routes =
            self.routes.iter().enumerate().filter(|&(_, &(index, relay))| is_match(index, relay));
        routes.fold(0, |mask, (index, _)| mask | 1 << index)
    }
}

/// Iterates over the leg index, route index and route of the routes that start at `relay`.
pub(super) fn iter_local_routes(
    relay: RelayId,
    grant: &Grant,
) -> impl Iterator<Item = (usize, usize, &Route)> {
    let routes = grant.legs.iter().enumerate().flat_map(|(leg_index, leg)| {
        leg.routes
            .iter()
            .enumerate()
            .map(move |(route_index, route)| (leg_index, route_index, route))
    });
    routes.filter(move |(_, _, route)| route.ingress == relay && !route.paths.is_empty())
}

/// Iterates over the homes of the destination of `leg`, if no route to it starts at this relay. An
/// unprotected flow has none, since only one of those homes may know it.
pub(super) fn iter_unrouted_egresses(
    context: &Context,
    grant: &Grant,
    leg: &Leg,
) -> impl Iterator<Item = RelayId> + Clone {
    let is_unrouted = grant.spec.protection != Protection::None
        && leg.routes.iter().all(|route| route.ingress != context.relay);
    context.get_home_relays(leg.destination).iter().copied().filter(move |_| is_unrouted)
}
