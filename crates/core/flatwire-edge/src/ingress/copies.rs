//! Which spare copies an ingress sends beside a flow's booked routes. The forwarders route them.

use flatwire_flow::api::Message;
use flatwire_model::timing::EGRESS_ALLOWANCE_NS;
use flatwire_model::{
    CopyHeader, CopyPriority, FlowClass, FlowState, Grant, Leg, OutboundRecord, Protection,
    RelayId, Route, assess_leg,
};
use smallvec::SmallVec;

use super::route::iter_fragments;
use super::summary::GrantSummary;
use crate::EdgeOutput;
use crate::context::Context;
use crate::envelope::RecordKind;

/// One spare copy of each message of a flow.
pub(super) struct SpareCopy {
    pub leg_index: usize,
    pub header: CopyHeader,
}

pub(super) type SpareCopies = SmallVec<[SpareCopy; 1]>;

/// Returns the copies that this relay sends of a flow in `state`: one for each of its routes of a
/// trip flow, and otherwise one for each leg that is degraded, down or in `leg_mask`. A leg that is
/// down and has no route from here gets them too, since a repair may drop a route before it books the next.
pub(super) fn select_copies(
    context: &Context,
    grant: &Grant,
    state: FlowState,
    leg_mask: u64,
) -> SpareCopies {
    let (mut copies, is_trip) = (SpareCopies::new(), grant.spec.class == FlowClass::Trip);
    if !is_trip && state == FlowState::Protected && leg_mask == 0 {
        return copies;
    }
    let is_up = |route: &Route| context.is_route_up(grant.flow, route);
    let (source, protection) = (grant.spec.source, grant.spec.protection);
    for (leg_index, leg) in grant.legs.iter().enumerate() {
        let is_protected = || {
            assess_leg(&context.network, source, protection, leg, is_up).state
                == FlowState::Protected
        };
        if !is_trip && leg_mask & 1 << leg_index == 0 && is_protected() {
            continue;
        }
        let routes = leg.routes.iter().enumerate();
        let mut local_routes: SmallVec<[_; 2]> =
            routes.filter(|(_, route)| route.ingress == context.relay).collect();
        local_routes.sort_by_key(|(_, route)| !is_up(route));
        let headers = local_routes.iter().filter_map(|&(route_index, route)| {
            let priority = match route_index {
                _ if !is_trip => CopyPriority::Other,
                0 => CopyPriority::FirstTrip,
                _ => CopyPriority::SecondTrip,
            };
            Some(CopyHeader { egress: select_egress(context, leg, route)?, priority })
        });
        let priority = if is_trip { CopyPriority::FirstTrip } else { CopyPriority::Other };
        let unrouted = iter_unrouted_egresses(context, grant, leg)
            .filter(|&egress| !leg.routes.iter().any(is_up) && can_send_copy(context, egress));
        let headers = headers.chain(unrouted.map(|egress| CopyHeader { egress, priority }));
        let mut headers: SmallVec<[_; 2]> = headers.take(if is_trip { 2 } else { 1 }).collect();
        headers.dedup_by_key(|header| header.egress);
        copies.extend(headers.into_iter().map(|header| SpareCopy { leg_index, header }));
    }
    copies
}

/// Iterates over the homes of the destination of `leg`, if no route to it starts at this relay. An
/// unprotected flow has none, since only one of those homes may know it.
pub(super) fn iter_unrouted_egresses(
    context: &Context,
    grant: &Grant,
    leg: &Leg,
) -> impl Iterator<Item = RelayId> {
    let is_unrouted = grant.spec.protection != Protection::None
        && leg.routes.iter().all(|route| route.ingress != context.relay);
    context.get_home_relays(leg.destination).iter().copied().filter(move |_| is_unrouted)
}

fn can_send_copy(context: &Context, egress: RelayId) -> bool {
    egress != context.relay && context.has_key(egress) && context.has_link_in_service(egress)
}

/// Prefers the egress of the partner route, so that a surviving ingress reaches a surviving egress
/// whichever two relays fail.
fn select_egress(context: &Context, leg: &Leg, route: &Route) -> Option<RelayId> {
    let partners = leg.routes.iter().map(|other| other.egress).filter(|&id| id != route.egress);
    let mut candidates = partners.chain([route.egress]);
    // A message on a route without hops is already at a home of its destination.
    candidates.find(|&id| can_send_copy(context, id)).filter(|_| route.egress != context.relay)
}

impl SpareCopy {
    /// Seals `message` for the copy's egress. Returns whether any fragment was sent.
    pub(crate) fn send_message(
        &self,
        context: &mut Context,
        grant: &GrantSummary,
        message: &Message,
    ) -> bool {
        let (header, output_count) = (self.header, context.outputs.len());
        let origin_ns = message.origin_ns;
        let included_pause_ns = context.clock_pauses.get_total_ns();
        let max_age_ns = grant.bound_ns.saturating_sub(EGRESS_ALLOWANCE_NS);
        for (fragment, range) in iter_fragments(grant, self.leg_index, message) {
            let payload = &message.payload[range];
            let body = context.keys.seal(
                header.egress,
                RecordKind::Copy,
                (message.flow, grant.identity),
                fragment,
                payload,
            );
            let record = body.map(|body| OutboundRecord::Copy {
                header,
                origin_ns,
                included_pause_ns,
                max_age_ns,
                body,
            });
            context.outputs.extend(record.map(EdgeOutput::Record));
        }
        let is_sent = context.outputs.len() > output_count;
        context.request_key(header.egress);
        is_sent
    }
}
