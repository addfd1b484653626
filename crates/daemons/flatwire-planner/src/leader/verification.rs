//! Detects relays that follow another ledger, or entries that this one has lost.
//!
//! A relay that has not registered in the current epoch is unverified: the leader neither instructs
//! it nor takes its operations until it answers the announcement. If its answer shows another
//! ledger, the leader starts an epoch after the relay's.
//!
//! After a restart of all planners every relay is unverified. The ledger records that, since a later
//! leader could not tell a lost entry from one that has the same term and index in its own log.

use flatwire_control::messages::RelayPosition;
use flatwire_model::{NS_PER_S, RelayId};

use super::proposals::Continuation;
use super::{Context, Leader, Output};
use crate::epoch;
use crate::ledger::Command;

/// Longest wait of a search for unverified relays that are in service.
const VERIFICATION_TIMEOUT_NS: u64 = NS_PER_S;

impl Leader {
    /// Marks the relays that are unverified. With `restart_index`, all are: a restart of all planners may
    /// have lost the entries from that index on.
    pub(crate) fn start_verification(&mut self, context: &Context, restart_index: Option<u64>) {
        let may_lack_entries = restart_index.is_some();
        let relays = (0..context.state.get_network().relays.len()).map(RelayId::from_index);
        let registered = Vec::from_iter(relays.clone().filter(|&id| context.has_registration(id)));
        if let Some(log_index) = restart_index.filter(|_| !registered.is_empty()) {
            self.first_log_index = log_index;
            self.proposals.push_command(Command::MarkUnverified { relays: registered, log_index });
        }
        self.outbox.mark_unverified(context.state.unverified_relays.keys().copied());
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
        } else if self.propose_verification(context, relay) {
            self.proposals.push_continuation(Continuation::Verify { relay, position });
        } else {
            self.outbox.mark_verified(relay);
        }
    }

    /// Returns whether the ledger may mark `relay` as unverified, and then proposes to clear the mark.
    /// The relay must get no instruction before that commits.
    pub(super) fn propose_verification(&mut self, context: &Context, relay: RelayId) -> bool {
        let is_marked = context.state.unverified_relays.contains_key(&relay)
            || !self.is_verified(relay) && context.has_registration(relay);
        if is_marked {
            self.proposals.push_command(Command::MarkVerified(relay));
        }
        is_marked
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
        let marked_index = context.state.unverified_relays.get(&relay).copied();
        let has_lost_entry = applied > current
            || (applied.term < current.term || !self.is_verified(relay))
                && epoch::from_term(applied.term) == epoch::from_term(current.term)
                && applied.log_index >= marked_index.unwrap_or(self.first_log_index);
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
