//! Which spare copies an egress opens, and the receipts that their ingress gets.

use flatwire_flow::api::{SESSION_RADIUS, Verdict};
use flatwire_model::{EndpointId, Grant, NS_PER_MS};

use super::copy_state::CopyState;
use super::table::{EgressFlow, MessageKey};
use super::{Egress, Timer};
use crate::context::Context;

/// How long after an acknowledgement the booked copy may arrive and make a further receipt unnecessary.
const BOOKED_WAIT_NS: u64 = 50 * NS_PER_MS;

/// Returns whether `sequence` is `reference` or an earlier message of the same session.
fn is_at_or_before(sequence: u64, reference: u64) -> bool {
    reference.wrapping_sub(sequence) < SESSION_RADIUS
}

impl EgressFlow {
    /// Sets `transition_sequence` if a repair has given a booked route to a source since the last call.
    fn update_booked_sources(&mut self, destination: EndpointId) -> &mut CopyState {
        let sources = self.sources.iter().filter(|source| source.destination == destination);
        let count = sources.filter(|source| source.is_booked).count();
        let state = self.copy_states.get_state_mut(destination);
        if std::mem::replace(&mut state.booked_source_count, count) < count {
            state.transition_sequence = state.early_sequence;
        }
        state
    }

    /// Returns whether a copy with this origin is within the bound.
    pub(crate) fn is_copy_fresh(&self, now_ns: u64, origin_ns: u64) -> bool {
        origin_ns + self.bound_ns > now_ns
    }
}

/// Returns whether a booked route to `destination` may still bring a copy with a precise age.
pub(super) fn has_route_in_service(
    context: &mut Context,
    grant: &Grant,
    destination: EndpointId,
) -> bool {
    let legs = grant.legs.iter().filter(|leg| leg.destination == destination);
    legs.flat_map(|leg| &leg.routes).any(|route| {
        // The link state of a route is outdated if this relay is cut off from both of its ends.
        context.is_route_up(grant.flow, route)
            || !context.can_reach_relay(route.ingress) && !context.can_reach_relay(route.egress)
    })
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
        let (destination, id, first_sequence) = first_key;
        let Some(flow) = self.flows.get_flow_mut(id).filter(|_| count > 0) else { return };
        let last_sequence = first_sequence.saturating_add(u64::from(count) - 1);
        let state = flow.copy_states.get_state_mut(destination);
        if state.has_copies && !is_at_or_before(last_sequence, state.booked_sequence) {
            flow.update_booked_sources(destination).early_sequence = Some(last_sequence);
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
        let key = (destination, id, sequence);
        let state = flow.update_booked_sources(destination);
        if state.transition_sequence.is_some_and(|last| is_at_or_before(sequence, last)) {
            self.send_receipt(context, now_ns, key, count, verdict, |_| true);
        } else if !is_at_or_before(last_sequence, state.booked_sequence) {
            self.send_receipt(context, now_ns, key, count, verdict, |source| !source.is_booked);
        }
    }
}
