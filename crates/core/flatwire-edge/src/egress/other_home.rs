//! Sends and answers the queries between the two homes of a receiver. `receiver_session.rs` has the rules.
//!
//! After each subscription, a home queries the other one until that serves no other session.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_flow::timers::{BATCH_DELAY_NS, PEER_RETRY_INTERVAL_NS};
use flatwire_model::{EndpointId, RelayId};

use super::Egress;
use crate::context::Context;
use crate::deadline::Deadline;
use crate::peer::{PeerMessage, ReceiverReport};

/// The endpoints whose other home may serve another receiver.
#[derive(Default)]
pub(super) struct HomeChecks {
    pub endpoints: BTreeSet<EndpointId>,
    /// Those whose receiver knows that this relay has no path to the other home.
    notified_endpoints: BTreeSet<EndpointId>,
    pub deadline: Deadline,
}

impl HomeChecks {
    pub(crate) fn schedule_check(&mut self, now_ns: u64, endpoint: EndpointId) {
        self.endpoints.insert(endpoint);
        self.notified_endpoints.remove(&endpoint);
        self.schedule_queries(now_ns);
    }

    /// Repeats the unfinished checks soon.
    pub(crate) fn schedule_queries(&mut self, now_ns: u64) {
        if !self.endpoints.is_empty() {
            self.deadline.advance_to(now_ns + BATCH_DELAY_NS);
        }
    }
}

impl Egress {
    /// Names this relay's receivers again to the other homes among `relays` that have just restarted.
    pub(crate) fn handle_starting_relays(
        &mut self,
        context: &Context,
        now_ns: u64,
        relays: &[RelayId],
    ) {
        let has_restarted =
            |peer| relays.contains(&peer) && !context.starting_relays.contains(&peer);
        for &endpoint in self.subscriptions.keys() {
            if context.find_other_home(endpoint).is_some_and(has_restarted) {
                self.home_checks.schedule_check(now_ns, endpoint);
            }
        }
    }

    pub(super) fn send_due_queries(&mut self, context: &mut Context, now_ns: u64) {
        if !self.home_checks.deadline.take_expiry(now_ns) {
            return;
        }
        let mut queries = BTreeMap::<_, Vec<_>>::new();
        for endpoint in std::mem::take(&mut self.home_checks.endpoints) {
            let session = &self.subscriptions[&endpoint].session;
            if session.connection.is_none() {
                continue;
            }
            let Some(peer) = context.find_other_home(endpoint) else {
                // A network version may have removed the other home.
                self.update_session(context, now_ns, endpoint, |session, actions| {
                    session.confirm_session(now_ns, actions)
                });
                continue;
            };
            self.home_checks.endpoints.insert(endpoint);
            if context.can_reach_relay(peer) {
                queries.entry(peer).or_default().push((endpoint, session.rank.session));
                self.home_checks.deadline.advance_to(now_ns + PEER_RETRY_INTERVAL_NS);
            } else if self.home_checks.notified_endpoints.insert(endpoint) {
                self.update_session(context, now_ns, endpoint, |session, actions| {
                    session.handle_missing_path(now_ns, actions)
                });
            }
        }
        context.send_lists(queries, |sessions| PeerMessage::ReceiverQuery {
            sent_ns: now_ns,
            sessions,
        });
    }

    pub(crate) fn handle_receiver_query(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        peer: RelayId,
        sent_ns: u64,
        mut sessions: Vec<(EndpointId, u64)>,
    ) {
        sessions.retain(|&(endpoint, _)| context.is_home(endpoint, peer));
        let build_report = |(endpoint, session)| {
            self.schedule_presence_query(now_ns, endpoint);
            let other_receiver = self.update_session(context, now_ns, endpoint, |own, actions| {
                own.handle_query(now_ns, session, actions)
            });
            ReceiverReport { endpoint, session, other_receiver }
        };
        let reports = sessions.into_iter().map(build_report).collect();
        context.send_peer_message(peer, &PeerMessage::ReceiverReports { sent_ns, reports });
    }

    pub(crate) fn handle_receiver_report(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        peer: RelayId,
        sent_ns: u64,
        ReceiverReport { endpoint, session, other_receiver }: ReceiverReport,
    ) {
        if context.is_home(endpoint, peer) {
            self.update_session(context, now_ns, endpoint, |own, actions| {
                own.handle_report(now_ns, (sent_ns, session), other_receiver, actions)
            });
        }
    }
}
