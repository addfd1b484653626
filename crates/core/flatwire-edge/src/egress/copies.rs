//! Which spare copies an egress opens, and the receipts that their ingress gets.

use flatwire_flow::api::Verdict;
use flatwire_model::timing::EGRESS_ALLOWANCE_NS;
use flatwire_model::{EndpointId, Grant, NS_PER_MS};

use super::table::{EgressFlow, MessageKey};
use super::{Egress, Timer};
use crate::context::Context;

/// Sequence numbers this close belong to one sender session.
const SESSION_RADIUS: u64 = 1 << 24;
/// How long after an acknowledgement the booked copy may arrive and make a further receipt unnecessary.
const BOOKED_WAIT_NS: u64 = 50 * NS_PER_MS;

/// Which kinds of records have supplied one flow's messages.
#[derive(Default)]
pub(super) struct CopyState {
    /// Whether a spare copy has ever arrived.
    pub has_copies: bool,
    /// The sequence number of the latest fragment from a booked route.
    pub booked_sequence: u64,
}

/// Returns whether `sequence` is `reference` or an earlier message of the same session.
fn is_at_or_before(sequence: u64, reference: u64) -> bool {
    reference.wrapping_sub(sequence) < SESSION_RADIUS
}

impl EgressFlow {
    /// Returns whether a copy with this origin leaves the receiver as much time as a booked record.
    pub(crate) fn is_copy_fresh(&self, now_ns: u64, origin_ns: u64) -> bool {
        origin_ns + self.bound_ns > now_ns + EGRESS_ALLOWANCE_NS
    }
}

/// Returns whether a booked route to `destination` may still bring a copy with a precise age.
pub(super) fn has_route_in_service(
    context: &Context,
    grant: &Grant,
    destination: EndpointId,
) -> bool {
    let legs = grant.legs.iter().filter(|leg| leg.destination == destination);
    legs.flat_map(|leg| &leg.routes).any(|route| context.is_route_up(grant.flow, route))
}

/// Returns whether more than one booked path leads to `destination`.
pub(super) fn has_several_paths(grant: &Grant, destination: EndpointId) -> bool {
    let legs = grant.legs.iter().filter(|leg| leg.destination == destination);
    legs.flat_map(|leg| &leg.routes).map(|route| route.paths.len()).sum::<usize>() > 1
}

impl Egress {
    /// Notes the receiver's `verdict` on `count` messages from `first_key` on.
    pub(super) fn record_acknowledgement(
        &mut self,
        now_ns: u64,
        first_key: MessageKey,
        count: u32,
        verdict: Verdict,
    ) {
        let (_, id, first_sequence) = first_key;
        let Some(flow) = self.flows.get_flow_mut(id).filter(|_| count > 0) else { return };
        let last_sequence = first_sequence.saturating_add(u64::from(count) - 1);
        if flow.copy_state.has_copies
            && !is_at_or_before(last_sequence, flow.copy_state.booked_sequence)
        {
            let timer = Timer::ConfirmCopies { first_key, count, verdict };
            self.timers.set_timer(now_ns + BOOKED_WAIT_NS, timer);
        }
    }

    /// Sends a receipt to the ingress that has only copies to this egress, unless the booked route
    /// has delivered meanwhile. Its own egress may have failed, and the booked route's ingress too.
    pub(super) fn confirm_copies(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        (destination, id, sequence): MessageKey,
        count: u32,
        verdict: Verdict,
    ) {
        let last_sequence = sequence.saturating_add(u64::from(count) - 1);
        let Some(flow) = self.flows.get_flow_mut(id) else { return };
        if !is_at_or_before(last_sequence, flow.copy_state.booked_sequence) {
            let key = (destination, id, sequence);
            self.send_receipt(context, now_ns, key, count, verdict, |source| !source.is_booked);
        }
    }
}
