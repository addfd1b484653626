//! Detects relays that follow another ledger, as after `planner init` under running relays.
//!
//! A relay for which the ledger has no registration is unverified: the leader neither instructs it
//! nor takes its operations until it registers or answers the announcement. If its answer shows
//! another ledger, the leader starts a new epoch.

use flatwire_control::messages::RelayPosition;
use flatwire_model::{NS_PER_S, RelayId};

use super::proposals::Continuation;
use super::{Context, Leader, Output};
use crate::epoch;

/// Longest wait of a ledger's first search for unverified relays that are in service.
pub(super) const VERIFICATION_TIMEOUT_NS: u64 = NS_PER_S;

impl Leader {
    /// Processes the answer of `relay` to this leader's announcement.
    pub(crate) fn handle_position(
        &mut self,
        context: &Context,
        relay: RelayId,
        position: RelayPosition,
    ) {
        if is_foreign(context, relay, position) {
            // A deposed leader gets such answers too, but it cannot commit.
            self.proposals.push_continuation(Continuation::Verify { relay, position });
        } else {
            self.outbox.mark_verified(relay);
        }
    }

    pub(super) fn finish_verification(
        &mut self,
        context: &Context,
        relay: RelayId,
        position: RelayPosition,
    ) {
        if !is_foreign(context, relay, position) {
            return self.outbox.mark_verified(relay);
        }
        if std::mem::replace(&mut self.is_epoch_ending, true) {
            return;
        }
        let relay = &context.state.get_network().get_relay(relay).name;
        tracing::warn!(
            relay,
            position.term,
            "the relay follows another ledger; starting a new epoch, in which relays drop the flows that this ledger lacks"
        );
        let last_term = position.term.max(context.version.term);
        let term = epoch::select_next_term(last_term, context.unix_time_ms);
        self.outputs.push(Output::StartEpoch { term });
    }

    /// Returns whether searches must wait, because relays may run flows that the ledger lacks.
    pub(super) fn check_verification_pending(&mut self, context: &Context) -> bool {
        self.verification_deadline_ns.take_if(|deadline_ns| {
            *deadline_ns <= context.now_ns
                || self
                    .outbox
                    .iter_unverified()
                    .all(|relay| context.outages.relays.contains(&relay))
        });
        self.is_epoch_ending || self.verification_deadline_ns.is_some()
    }

    pub(crate) fn is_verified(&self, relay: RelayId) -> bool {
        self.outbox.is_verified(relay)
    }
}

/// A relay in an earlier epoch is not foreign, since the announcement makes it read its flows again.
fn is_foreign(context: &Context, relay: RelayId, position: RelayPosition) -> bool {
    position.term > context.version.term
        || position.has_read_flows && !context.state.has_registration(relay)
}
