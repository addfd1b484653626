//! Detects relays that follow another ledger, or entries that this one has lost.
//!
//! A relay that has not registered in the current epoch is unverified: the leader neither instructs
//! it nor takes its operations until it answers the announcement. If its answer shows another
//! ledger, the leader starts an epoch after the relay's.

use flatwire_control::messages::RelayPosition;
use flatwire_model::{NS_PER_S, RelayId};

use super::proposals::Continuation;
use super::{Context, Leader, Output};
use crate::epoch;

/// Longest wait of a search for unverified relays that are in service.
const VERIFICATION_TIMEOUT_NS: u64 = NS_PER_S;

impl Leader {
    /// Marks the relays that are unverified. If `may_lack_entries`, all are: no other planner has
    /// shown that this one's disk is current.
    pub(crate) fn start_verification(&mut self, context: &Context, may_lack_entries: bool) {
        let relays = (0..context.state.get_network().relays.len()).map(RelayId::from_index);
        self.outbox.mark_unverified(
            relays.filter(|&relay| may_lack_entries || !context.has_registration(relay)),
        );
        if may_lack_entries || context.state.is_unused() {
            self.verification_deadline_ns = Some(context.now_ns + VERIFICATION_TIMEOUT_NS);
        }
    }

    /// Processes the answer of `relay` to this leader's announcement.
    pub(crate) fn handle_position(
        &mut self,
        context: &Context,
        relay: RelayId,
        position: RelayPosition,
    ) {
        if self.is_foreign(context, relay, position) {
            self.verification_deadline_ns = Some(context.now_ns + VERIFICATION_TIMEOUT_NS);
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
        if !self.is_foreign(context, relay, position) {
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

    /// A relay in an earlier epoch is not foreign, since the announcement makes it read its flows again.
    pub(crate) fn is_foreign(
        &self,
        context: &Context,
        relay: RelayId,
        position: RelayPosition,
    ) -> bool {
        let (applied, current) = (position.applied_version, context.version);
        let has_lost_entry = applied > current
            || applied.term < current.term
                && epoch::from_term(applied.term) == epoch::from_term(current.term)
                && applied.log_index >= self.first_log_index;
        position.term > current.term
            || has_lost_entry
            || position.has_read_flows && !context.has_registration(relay)
    }
}

impl Context<'_> {
    /// Returns whether any boot of `relay` has registered in the current epoch.
    pub(crate) fn has_registration(&self, relay: RelayId) -> bool {
        self.state.has_registration(relay, epoch::from_term(self.version.term))
    }
}
