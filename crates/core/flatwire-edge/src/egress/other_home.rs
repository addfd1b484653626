//! Fences a receiver whose rival reaches only the endpoint's other home.
//!
//! After each subscription, a home queries the other one until that serves no other session. A home
//! that is queried about another session than its own starts to query too. Each fences its own
//! receiver if the reported one outranks it.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_flow::api::{RelayEvent, SessionRank};
use flatwire_model::{EndpointId, NS_PER_MS, RelayId};

use super::Egress;
use crate::context::Context;
use crate::peer::{MAX_MESSAGE_SESSION_COUNT, OtherReceiver, PeerMessage, ReceiverReport};

/// How long a query waits for those of other endpoints.
const QUERY_DELAY_NS: u64 = 5 * NS_PER_MS;
const QUERY_INTERVAL_NS: u64 = 200 * NS_PER_MS;
/// Longest wait of `Subscribed` for the other home. By then the senders name this one.
const ANSWER_TIMEOUT_NS: u64 = 400 * NS_PER_MS;
/// A slower report of a rival is ignored, because its delay makes the rival look more recent.
const MAX_ROUND_TRIP_NS: u64 = 1_000 * NS_PER_MS;

/// The endpoints whose other home may serve another receiver.
#[derive(Default)]
pub(super) struct HomeChecks {
    endpoints: BTreeSet<EndpointId>,
    /// Those whose receiver knows that this relay has no path to the other home.
    notified_endpoints: BTreeSet<EndpointId>,
    /// The latest session that each endpoint's other home has named, and since when. It is removed
    /// once that home serves no other session than this relay's.
    other_sessions: BTreeMap<EndpointId, (u64, u64)>,
    query_ns: Option<u64>,
}

impl HomeChecks {
    pub(crate) fn schedule_check(&mut self, now_ns: u64, endpoint: EndpointId) {
        self.endpoints.insert(endpoint);
        self.notified_endpoints.remove(&endpoint);
        self.schedule_queries(now_ns);
    }

    /// Returns whether the other home has named another session since the start of `rank`, which may
    /// thus have been replaced without its knowledge.
    pub(crate) fn has_later_rival(&self, endpoint: EndpointId, rank: SessionRank) -> bool {
        self.other_sessions.get(&endpoint).is_some_and(|&(session, named_ns)| {
            session != rank.session && rank.started_ns < named_ns as i64
        })
    }

    /// Repeats the unfinished checks soon.
    pub(crate) fn schedule_queries(&mut self, now_ns: u64) {
        if !self.endpoints.is_empty() {
            self.schedule_timeout(now_ns + QUERY_DELAY_NS);
        }
    }

    fn schedule_timeout(&mut self, timeout_ns: u64) {
        self.query_ns = Some(self.query_ns.unwrap_or(u64::MAX).min(timeout_ns));
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.query_ns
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
        if self.home_checks.query_ns.take_if(|query_ns| *query_ns <= now_ns).is_none() {
            return;
        }
        let mut queries = BTreeMap::<_, Vec<_>>::new();
        for endpoint in std::mem::take(&mut self.home_checks.endpoints) {
            let subscription = &self.subscriptions[&endpoint];
            if subscription.connection.is_none() {
                continue;
            }
            let Some(peer) = context.find_other_home(endpoint) else {
                // A network version may have removed the other home.
                self.confirm_session(context, now_ns, endpoint, now_ns);
                continue;
            };
            let (session, subscribed_ns) = (subscription.rank.session, subscription.subscribed_ns);
            let started_ns = subscription.rank.started_ns.max(0) as u64;
            let is_reachable = context.can_reach_relay(peer);
            self.home_checks.endpoints.insert(endpoint);
            // A session that has long been ready gains nothing from a wait for the senders.
            let answer_ns =
                ANSWER_TIMEOUT_NS + if is_reachable { subscribed_ns } else { started_ns };
            if answer_ns <= now_ns {
                self.answer_subscription(context, now_ns, endpoint);
            }
            if is_reachable {
                queries.entry(peer).or_default().push((endpoint, session));
            } else if !self.subscriptions[&endpoint].is_answered {
                self.home_checks.schedule_timeout(answer_ns);
            } else if self.home_checks.notified_endpoints.insert(endpoint) {
                self.report_missing_path(context, now_ns, endpoint);
            }
        }
        for (peer, sessions) in queries {
            self.home_checks.schedule_timeout(now_ns + QUERY_INTERVAL_NS);
            for sessions in sessions.chunks(MAX_MESSAGE_SESSION_COUNT).map(<[_]>::to_vec) {
                let query = PeerMessage::ReceiverQuery { sent_ns: now_ns, sessions };
                context.outputs.push_back(query.to_output(peer));
            }
        }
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
            let other_receiver = self.report_other_receiver(context, now_ns, endpoint, session);
            ReceiverReport { endpoint, session, other_receiver }
        };
        let reports = sessions.into_iter().map(build_report).collect();
        context
            .outputs
            .push_back(PeerMessage::ReceiverReports { sent_ns, reports }.to_output(peer));
    }

    pub(crate) fn handle_receiver_report(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        peer: RelayId,
        sent_ns: u64,
        report: ReceiverReport,
    ) {
        let ReceiverReport { endpoint, session, other_receiver } = report;
        let Some(subscription) = self.subscriptions.get_mut(&endpoint) else { return };
        if subscription.rank.session != session
            || !context.is_home(endpoint, peer)
            || sent_ns > now_ns
        {
            return;
        }
        match other_receiver {
            // An earlier query may have preceded the rival.
            OtherReceiver::Absent { .. } if sent_ns < subscription.check_start_ns => {}
            OtherReceiver::Absent { idle_ns } => {
                self.home_checks.endpoints.remove(&endpoint);
                self.home_checks.other_sessions.remove(&endpoint);
                let exclusive_ns = now_ns.saturating_sub(idle_ns);
                self.answer_subscription(context, now_ns, endpoint);
                self.subscriptions[&endpoint].report_check(context, exclusive_ns);
                self.clear_rival(context, now_ns, endpoint, exclusive_ns);
                self.confirm_session(context, now_ns, endpoint, exclusive_ns);
            }
            OtherReceiver::Connected(mut rival) => {
                // Where start times decide, only a rival that is certainly later may win.
                let has_generations = rival.to_rival(subscription.rank).is_some();
                let report_ns = if has_generations { now_ns } else { sent_ns };
                rival.started_ns = rival.started_ns.saturating_add_unsigned(report_ns);
                if now_ns - sent_ns <= MAX_ROUND_TRIP_NS && rival.outranks(subscription.rank) {
                    subscription.record_rival();
                    subscription.fence_receiver(context, now_ns, rival);
                }
            }
        }
    }

    /// Notes that the other home serves `session`, and describes this relay's other receiver.
    fn report_other_receiver(
        &mut self,
        context: &Context,
        now_ns: u64,
        endpoint: EndpointId,
        session: u64,
    ) -> OtherReceiver {
        let named = self.home_checks.other_sessions.entry(endpoint).or_insert((session, now_ns));
        if named.0 != session {
            *named = (session, now_ns);
        }
        let connected_ns = match self.subscriptions.get_mut(&endpoint) {
            None => context.boot_ns,
            Some(own) if own.rank.session == session => own.exclusive_ns,
            Some(own) if own.connection.is_none() => {
                own.record_rival();
                own.disconnected_ns
            }
            Some(own) => {
                own.check_start_ns = now_ns;
                if !self.home_checks.endpoints.contains(&endpoint) {
                    self.home_checks.schedule_check(now_ns, endpoint);
                }
                let started_ns = own.rank.started_ns.saturating_sub_unsigned(now_ns);
                return OtherReceiver::Connected(SessionRank { started_ns, ..own.rank });
            }
        };
        OtherReceiver::Absent { idle_ns: now_ns.saturating_sub(connected_ns) }
    }

    /// Passes on the held messages that name this home. The other one may serve a rival until the
    /// senders know of this receiver.
    fn report_missing_path(&mut self, context: &mut Context, now_ns: u64, endpoint: EndpointId) {
        let Some(subscription) = self.subscriptions.get_mut(&endpoint) else { return };
        subscription.report_check(context, subscription.check_start_ns);
        if std::mem::take(&mut subscription.has_rival) {
            subscription.had_rival = true;
            self.repeat_messages(context, now_ns, endpoint, |_| true);
        }
    }

    /// Passes on the messages that were held because of a rival, which has left by `exclusive_ns`.
    pub(super) fn clear_rival(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        endpoint: EndpointId,
        exclusive_ns: u64,
    ) {
        let Some(subscription) = self.subscriptions.get_mut(&endpoint) else { return };
        let Some(connection) = subscription.connection else { return };
        let was_held = std::mem::take(&mut subscription.has_rival);
        // The receiver must neither take nor fail what the rival may have got. It takes any further
        // `Subscribed` for such a rival, so an unchanged time is not repeated.
        if (std::mem::take(&mut subscription.had_rival) || was_held)
            && exclusive_ns > subscription.exclusive_ns
        {
            subscription.exclusive_ns = exclusive_ns;
            context.send_event(connection, RelayEvent::Subscribed { exclusive_ns });
        }
        if was_held {
            self.repeat_messages(context, now_ns, endpoint, |_| true);
        }
    }
}
