//! Which spare copies an ingress sends beside a flow's booked routes. The forwarders replicate them.

use flatwire_flow::api::Message;
use flatwire_model::timing::EGRESS_ALLOWANCE_NS;
use flatwire_model::{
    CopyHeader, FlowClass, FlowState, Grant, Leg, MAX_COPY_HOP_COUNT, OutboundRecord, RelayId,
    Route, assess_leg,
};
use smallvec::SmallVec;

use super::route::iter_fragments;
use super::summary::GrantSummary;
use crate::EdgeOutput;
use crate::context::Context;
use crate::keys::RecordKind;

/// How many hops a copy may take beyond the longest booked path of its leg.
const DETOUR_HOP_COUNT: usize = 2;
/// A longer path meets more stalls, so it gets one more hop for this many.
const HOPS_PER_EXTRA_HOP: usize = 8;
/// The way around a double failure is not much shorter for a flow between neighbors.
const MIN_HOP_LIMIT: usize = 6;

/// One spare copy of each message of a flow.
pub(super) struct SpareCopy {
    pub leg_index: usize,
    pub header: CopyHeader,
}

pub(super) type SpareCopies = SmallVec<[SpareCopy; 1]>;

/// Returns the copies that this relay sends of a flow in `state`: one for each of its routes of a
/// trip flow, and otherwise one for each leg that is degraded or down.
pub(super) fn select_copies(context: &Context, grant: &Grant, state: FlowState) -> SpareCopies {
    let (mut copies, is_trip) = (SpareCopies::new(), grant.spec.class == FlowClass::Trip);
    if !is_trip && state == FlowState::Protected {
        return copies;
    }
    let is_up = |route: &Route| context.is_route_up(grant.flow, route);
    let (source, protection) = (grant.spec.source, grant.spec.protection);
    for (leg_index, leg) in grant.legs.iter().enumerate() {
        let is_protected = || {
            assess_leg(&context.network, source, protection, leg, is_up).state
                == FlowState::Protected
        };
        if !is_trip && is_protected() {
            continue;
        }
        let local_routes = leg.routes.iter().filter(|route| route.ingress == context.relay);
        let mut local_routes: SmallVec<[_; 2]> = local_routes.collect();
        local_routes.sort_by_key(|route| !is_up(route));
        let egresses = local_routes.iter().filter_map(|route| select_egress(context, leg, route));
        let mut egresses: SmallVec<[_; 2]> = egresses.take(if is_trip { 2 } else { 1 }).collect();
        egresses.dedup();
        let paths = leg.routes.iter().flat_map(|route| &route.paths);
        let hop_count = paths.map(|path| path.hops.len()).max().unwrap_or(0);
        let hop_limit = hop_count + DETOUR_HOP_COUNT + hop_count / HOPS_PER_EXTRA_HOP;
        let hop_limit = hop_limit.clamp(MIN_HOP_LIMIT, MAX_COPY_HOP_COUNT.into()) as u8;
        copies.extend(egresses.into_iter().map(|egress| SpareCopy {
            leg_index,
            header: CopyHeader { egress, hop_limit, is_trip },
        }));
    }
    copies
}

/// Prefers the egress of the partner route, so that a surviving ingress reaches a surviving egress
/// whichever two relays fail.
fn select_egress(context: &Context, leg: &Leg, route: &Route) -> Option<RelayId> {
    let partners = leg.routes.iter().map(|other| other.egress).filter(|&id| id != route.egress);
    let mut candidates = partners.chain([route.egress]).filter(|&id| id != context.relay);
    let is_usable = |&id: &RelayId| context.has_key(id) && context.has_link_in_service(id);
    // A message on a route without hops is already at a home of its destination.
    candidates.find(is_usable).filter(|_| route.egress != context.relay)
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
        let (relays, origin_ns) = ([context.relay, header.egress], message.origin_ns);
        let max_age_ns = grant.bound_ns.saturating_sub(EGRESS_ALLOWANCE_NS);
        for (fragment, range) in iter_fragments(grant, self.leg_index, message) {
            let payload = &message.payload[range];
            let body = context.keys.seal(relays, RecordKind::Copy, message.flow, fragment, payload);
            let record =
                body.map(|body| OutboundRecord::Copy { header, origin_ns, max_age_ns, body });
            context.outputs.extend(record.map(EdgeOutput::Record));
        }
        let is_sent = context.outputs.len() > output_count;
        context.request_key(header.egress);
        is_sent
    }
}
