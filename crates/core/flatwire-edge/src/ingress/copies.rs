//! Which spare copies an ingress sends beside a flow's booked routes. The forwarders route them.

use flatwire_flow::api::Message;
use flatwire_model::{
    CopyHeader, CopyPriority, FlowClass, FlowState, Grant, Leg, NS_PER_MS, OutboundRecord, RelayId,
    Route, TokenBucket, assess_leg,
};
use smallvec::SmallVec;

use super::route::iter_fragments;
use super::summary::{GrantSummary, iter_unrouted_egresses};
use crate::EdgeOutput;
use crate::context::Context;
use crate::envelope::RecordKind;
use crate::keys::MAX_SHARED_PAYLOAD_BYTES;

/// The copies of a larger message are not flooded, since its flood would displace those of many others.
const MAX_FLOODED_MESSAGE_BYTES: usize = 512;
/// The burst and the interval of the alarms that a relay floods. Admission books no CPU time for them.
const ALARM_BURST_COUNT: u32 = 16;
const ALARM_INTERVAL_NS: u64 = NS_PER_MS;

/// Creates the limit of the alarms that a relay floods.
pub(crate) fn create_alarm_flood_limit() -> TokenBucket {
    TokenBucket::new(ALARM_BURST_COUNT, ALARM_INTERVAL_NS, 0)
}

/// One spare copy of each message of a flow.
pub(super) struct SpareCopy {
    pub leg_index: usize,
    pub header: CopyHeader,
}

pub(super) type SpareCopies = SmallVec<[SpareCopy; 1]>;

/// Returns the copies that this relay sends of a flow in `state`: one for each of its routes of a
/// trip flow, and otherwise one for each leg that is degraded, down or in `leg_mask`. A leg that is
/// down and has no route from here gets them too, since a repair may drop a route before it books the next.
/// The copies of trips and alarms are also flooded, and each other leg of an alarm gets an optional copy.
pub(super) fn select_copies(
    context: &Context,
    grant: &Grant,
    state: FlowState,
    leg_mask: u64,
) -> SpareCopies {
    let (mut copies, is_trip) = (SpareCopies::new(), grant.spec.class == FlowClass::Trip);
    let is_flooded = is_trip || grant.spec.class == FlowClass::Alarm;
    if !is_flooded && state == FlowState::Protected && leg_mask == 0 {
        return copies;
    }
    let is_up = |route: &Route| context.is_route_up(grant.flow, route);
    let (source, protection) = (grant.spec.source, grant.spec.protection);
    for (leg_index, leg) in grant.legs.iter().enumerate() {
        let is_protected = || {
            state == FlowState::Protected && leg_mask == 0
                || assess_leg(&context.network, source, protection, leg, is_up).state
                    == FlowState::Protected
        };
        let is_optional = !is_trip && leg_mask & 1 << leg_index == 0 && is_protected();
        if is_optional && !is_flooded {
            continue;
        }
        let mut local_routes: SmallVec<[_; 2]> =
            leg.routes.iter().filter(|route| route.ingress == context.relay).collect();
        local_routes.sort_by_key(|route| !is_up(route));
        let is_down = !leg.routes.iter().any(is_up);
        let priority = match (is_trip, is_down) {
            (true, true) => CopyPriority::Urgent,
            (true, false) => CopyPriority::Trip,
            (false, _) if is_optional => CopyPriority::Optional,
            (false, _) => CopyPriority::Other,
        };
        let routed = local_routes.iter().filter_map(|route| select_egress(context, leg, route));
        let unrouted = iter_unrouted_egresses(context, grant, leg)
            .filter(|&egress| is_down && can_send_copy(context, egress));
        let mut egresses: SmallVec<[_; 2]> =
            routed.chain(unrouted.clone()).take(if is_trip { 2 } else { 1 }).collect();
        egresses.dedup();
        copies.extend(egresses.into_iter().map(|egress| {
            let mut others = leg.routes.iter().map(|route| route.egress).chain(unrouted.clone());
            let other = others.find(|&other| other != egress && can_send_copy(context, other));
            let flood_egress = is_flooded.then_some(other.unwrap_or(egress));
            SpareCopy { leg_index, header: CopyHeader { egress, priority, flood_egress } }
        }));
    }
    copies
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
    /// Sends `message` to those of the copy's egresses that are not in `rival_mask`, and returns their mask.
    pub(super) fn send_message(
        &self,
        context: &mut Context,
        now_ns: u64,
        grant: &GrantSummary,
        message: &Message,
        rival_mask: u64,
    ) -> u64 {
        let compute_mask = |egress| grant.compute_route_mask(self.leg_index, Some(egress));
        let CopyHeader { egress, priority, flood_egress } = self.header;
        let flood_egress = flood_egress.filter(|_| {
            message.payload.len() <= MAX_FLOODED_MESSAGE_BYTES
                && (priority <= CopyPriority::Trip || context.alarm_floods.try_take_token(now_ns))
        });
        if priority == CopyPriority::Optional && flood_egress.is_none() {
            return 0;
        }
        let mut egresses = [egress].into_iter().chain(flood_egress);
        let Some(egress) = egresses.find(|&egress| compute_mask(egress) & rival_mask == 0) else {
            return 0;
        };
        let can_share = iter_fragments(grant, self.leg_index, message)
            .all(|(_, range)| range.len() <= MAX_SHARED_PAYLOAD_BYTES);
        let other = egresses.find(|&other| can_share && compute_mask(other) & rival_mask == 0);
        let other = other.unwrap_or(egress);
        let header = CopyHeader { egress, priority, flood_egress: flood_egress.and(Some(other)) };
        let (output_count, included_pause_ns) =
            (context.outputs.len(), context.clock_pauses.get_total_ns());
        for (fragment, range) in iter_fragments(grant, self.leg_index, message) {
            let (flow, payload) = ((message.flow, grant.identity), &message.payload[range]);
            let body = if egress == other {
                context.keys.seal(egress, RecordKind::Copy, flow, fragment, payload)
            } else {
                context.keys.seal_shared([egress, other], flow, fragment, payload)
            };
            let record = body.map(|body| OutboundRecord::Copy {
                header,
                origin_ns: message.origin_ns,
                included_pause_ns,
                max_age_ns: grant.bound_ns,
                body,
            });
            context.outputs.extend(record.map(EdgeOutput::Record));
        }
        let is_sent = context.outputs.len() > output_count;
        context.request_key(egress);
        if is_sent { compute_mask(egress) | compute_mask(other) } else { 0 }
    }
}
