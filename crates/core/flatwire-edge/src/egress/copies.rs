//! The rules that keep a spare copy from displacing a booked one.
//!
//! The age of a copy has the uncertainty of its own path, so it can look older than any booked
//! record. A receiver that acted on that age could fail a message that is still within its bound.
//! The egress therefore passes a copy on only if its age cannot decide anything else.

use flatwire_flow::api::Verdict;
use flatwire_model::timing::EGRESS_ALLOWANCE_NS;
use flatwire_model::{EndpointId, NS_PER_MS};

use super::table::{EgressFlow, MessageKey};
use super::{Egress, Timer};
use crate::context::Context;

/// Sequence numbers this close belong to one sender session.
const SESSION_RADIUS: u64 = 1 << 24;
/// Most unacknowledged predecessors that are examined for one copy.
const MAX_PREDECESSOR_COUNT: usize = 32;
/// A new receiver session drops what looks older than its start, plus at most its predecessor's lease.
const SESSION_START_NS: u64 = 900 * NS_PER_MS;
/// How long after an acknowledgement the booked copy may arrive and make a further receipt unnecessary.
const BOOKED_WAIT_NS: u64 = 50 * NS_PER_MS;

/// The egress's ordering state for one flow's messages.
#[derive(Default)]
pub(super) struct CopyState {
    /// Whether a spare copy has ever arrived.
    pub has_copies: bool,
    /// The sequence number of the latest fragment from a booked route.
    pub booked_sequence: u64,
    /// The last message that a receiver has acknowledged, and when.
    acknowledged: Option<(EndpointId, u64, u64)>,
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

    /// Returns whether a message that only a spare copy has supplied may go to the receiver whose
    /// session started at `started_ns`.
    pub(crate) fn can_forward_copy(
        &mut self,
        context: &Context,
        now_ns: u64,
        started_ns: u64,
        (destination, _, sequence): MessageKey,
    ) -> bool {
        let Some(message) = self.messages.get_mut(&(destination, sequence)) else { return false };
        let origin_ns = message.origin_ns;
        // The receiver fails a message that looks older than one of the previous sender session.
        let precedes_other_session =
            self.copy_state.acknowledged.is_some_and(|(_, last, time_ns)| {
                last.abs_diff(sequence) >= SESSION_RADIUS
                    && origin_ns < time_ns + EGRESS_ALLOWANCE_NS
            });
        self.is_copy_fresh(now_ns, origin_ns)
            && origin_ns > started_ns + SESSION_START_NS
            && !precedes_other_session
            && (self.has_no_gap_before(destination, sequence) || self.is_down(context, destination))
    }

    /// Returns whether no booked route to `destination` is in service. No booked record can then
    /// fill a gap, and waiting for one would stop a steady stream of copies for good.
    fn is_down(&self, context: &Context, destination: EndpointId) -> bool {
        let legs = self.grant.legs.iter().filter(|leg| leg.destination == destination);
        !legs.flat_map(|leg| &leg.routes).any(|route| context.is_route_up(self.id, route))
    }

    /// Returns whether each predecessor is at the receiver, decided by it, or expired.
    fn has_no_gap_before(&mut self, destination: EndpointId, mut sequence: u64) -> bool {
        for index in 0..=MAX_PREDECESSOR_COUNT {
            let message = self.messages.get_mut(&(destination, sequence));
            let Some(message) = message.filter(|message| index == 0 || message.was_forwarded)
            else {
                return false;
            };
            let distance = message.predecessor_distance;
            sequence = sequence.wrapping_sub(distance.into());
            let is_acknowledged =
                self.copy_state.acknowledged.is_some_and(|(endpoint, last, _)| {
                    endpoint == destination && is_at_or_before(sequence, last)
                });
            if distance == 0
                || is_acknowledged
                || self.finished.get_arrival_ns((destination, sequence)).is_some()
            {
                return true;
            }
        }
        false
    }
}

impl Egress {
    /// Passes on the copies that waited for the message of `key`.
    pub(super) fn forward_successors(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        key: MessageKey,
    ) {
        let (destination, id, mut sequence) = key;
        for _ in 0..MAX_PREDECESSOR_COUNT {
            sequence = sequence.wrapping_add(1);
            let flow = self.flows.get_flow_mut(id).filter(|flow| flow.copy_state.has_copies);
            let message = flow.and_then(|flow| flow.messages.get_mut(&(destination, sequence)));
            let Some(message) = message else { return };
            if !message.was_forwarded
                && self
                    .forward_message(context, now_ns, (destination, id, sequence), false)
                    .is_none()
            {
                return;
            }
        }
    }

    /// Notes the receiver's `verdict` on `count` messages from `first_key` on.
    pub(super) fn record_acknowledgement(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        first_key: MessageKey,
        count: u32,
        verdict: Verdict,
    ) {
        let (destination, id, first_sequence) = first_key;
        let Some(flow) = self.flows.get_flow_mut(id).filter(|_| count > 0) else { return };
        let last_sequence = first_sequence.saturating_add(u64::from(count) - 1);
        flow.copy_state.acknowledged = Some((destination, last_sequence, now_ns));
        if !flow.copy_state.has_copies {
            return;
        }
        if !is_at_or_before(last_sequence, flow.copy_state.booked_sequence) {
            let timer = Timer::ConfirmCopies { first_key, count, verdict };
            self.timers.set_timer(now_ns + BOOKED_WAIT_NS, timer);
        }
        self.forward_successors(context, now_ns, (destination, id, last_sequence));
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
