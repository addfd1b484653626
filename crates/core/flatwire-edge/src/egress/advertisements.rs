//! Tells the ingresses about each receiver whose other home does not answer this relay.
//!
//! The homes cannot fence or confirm each other's receivers then, but a sender may reach both. It learns
//! both receivers from its ingresses, and names the home of the preferred one unless that is confirmed.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_flow::api::{SessionKind, SessionRank};
use flatwire_flow::timers::{ADVERTISEMENT_INTERVAL_NS, BATCH_DELAY_NS, PEER_RETRY_INTERVAL_NS};
use flatwire_model::{EndpointId, RelayId};

use super::Egress;
use super::receiver_session::ReceiverState;
use crate::context::Context;
use crate::deadline::Deadline;
use crate::peer::{AdvertisedSession, PeerMessage};

#[derive(Default)]
pub(super) struct Advertisements {
    /// For each destination, the ingresses of all its flows so far.
    pub ingresses: BTreeMap<EndpointId, BTreeSet<RelayId>>,
    /// What each ingress has been told, or `None` if it has been unreachable since.
    sessions: BTreeMap<(RelayId, EndpointId), Option<AdvertisedSession>>,
    /// Whether the latest update found a destination whose other home has not answered.
    is_partitioned: bool,
    pub deadline: Deadline,
    refresh_ns: u64,
}

impl Advertisements {
    pub(crate) fn add_ingress(&mut self, now_ns: u64, destination: EndpointId, ingress: RelayId) {
        if self.ingresses.entry(destination).or_default().insert(ingress) {
            self.schedule_update(now_ns);
        }
    }

    pub(crate) fn schedule_update(&mut self, now_ns: u64) {
        let is_active = self.is_partitioned || !self.sessions.is_empty();
        // The first update must not compete with the repairs after a crash.
        let delay_ns = if is_active { BATCH_DELAY_NS } else { PEER_RETRY_INTERVAL_NS };
        self.deadline.advance_to(now_ns + delay_ns);
    }
}

impl Egress {
    /// Returns whether the advertisements to this relay's own ingress have changed.
    pub(crate) fn send_due_advertisements(&mut self, context: &mut Context, now_ns: u64) -> bool {
        let state = &mut self.advertisements;
        if !state.deadline.take_expiry(now_ns) {
            return false;
        }
        let mut previous = std::mem::take(&mut state.sessions);
        let is_refresh_due = state.refresh_ns <= now_ns;
        if is_refresh_due {
            state.refresh_ns = now_ns + ADVERTISEMENT_INTERVAL_NS;
        }
        let mut changes = BTreeMap::<_, Vec<_>>::new();
        state.is_partitioned = false;
        for (&endpoint, ingresses) in &state.ingresses {
            let is_reachable =
                context.find_other_home(endpoint).is_none_or(|peer| context.can_reach_relay(peer));
            state.is_partitioned |= !is_reachable;
            // A session that is not live may still resume, and then takes what has arrived for it.
            let Some(subscription) =
                self.subscriptions.get(&endpoint).filter(|found| found.exists())
            else {
                continue;
            };
            let own = &subscription.session;
            let (is_live, is_confirmed) = (subscription.is_live(now_ns), own.is_confirmed());
            let awaits_answer = is_live && !is_confirmed;
            state.is_partitioned |= awaits_answer;
            let is_overdue = awaits_answer
                && own.state != ReceiverState::Contested
                && own.subscribed_ns + PEER_RETRY_INTERVAL_NS <= now_ns;
            if is_reachable && !is_overdue {
                continue;
            }
            let SessionRank { generation, session, kind, .. } = own.rank;
            // The senders then prefer the other home's receiver, which may be protected.
            let generation = if kind == SessionKind::Yielding { 0 } else { generation };
            let session = Some(AdvertisedSession { is_live, is_confirmed, generation, session });
            for &ingress in ingresses.iter().filter(|&&ingress| context.can_reach_relay(ingress)) {
                state.sessions.insert((ingress, endpoint), session);
                if previous.remove(&(ingress, endpoint)) != Some(session) || is_refresh_due {
                    changes.entry(ingress).or_default().push((endpoint, session));
                }
            }
        }
        for (ingress, endpoint) in previous.into_keys() {
            if context.can_reach_relay(ingress) {
                changes.entry(ingress).or_default().push((endpoint, None));
            } else {
                state.sessions.insert((ingress, endpoint), None);
            }
        }
        if state.is_partitioned {
            state.deadline.advance_to(now_ns + PEER_RETRY_INTERVAL_NS);
        }
        let local_changes = changes.remove(&context.relay).unwrap_or_default();
        context.send_lists(changes, PeerMessage::Receivers);
        context.advertised_receivers.update_sessions(now_ns, context.relay, local_changes)
    }
}
