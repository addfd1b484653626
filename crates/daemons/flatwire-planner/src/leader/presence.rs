//! Asks the homes of endpoints which of them a flow's clients reach.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use flatwire_admission::{ClientHomes, SoleHome};
use flatwire_control::messages::{ClientKey, Presence};
use flatwire_model::{
    FlowId, FlowSpec, Grant, NS_PER_MS, NS_PER_S, Protection, RelayId, iter_home_relays,
};

use super::Context;

/// An answer that takes longer is ignored, also if the leader has stalled meanwhile.
pub(crate) const CLIENT_QUERY_TIMEOUT_NS: u64 = 2 * NS_PER_S;
const ANSWER_LIFETIME_NS: u64 = 500 * NS_PER_MS;
/// The interval at which a reroute checks whether its answers have arrived.
pub(super) const ANSWER_POLL_INTERVAL_NS: u64 = 15 * NS_PER_MS;
/// The interval at which a reroute that a client's only home prevents is tried again.
pub(super) const SOLE_HOME_POLL_INTERVAL_NS: u64 = NS_PER_S;
pub(crate) const MAX_QUERY_CLIENT_COUNT: usize = 128;

#[derive(Default)]
pub(super) struct PresenceCache {
    answers: BTreeMap<(RelayId, ClientKey), Presence>,
    /// The keys of `answers`, in the order of their expiry.
    expiry_times_ns: VecDeque<(u64, (RelayId, ClientKey))>,
    unsent_clients: BTreeMap<RelayId, BTreeSet<ClientKey>>,
    /// These get a query only while no other client of their relay awaits one.
    background_clients: BTreeMap<RelayId, BTreeSet<ClientKey>>,
    /// The time and the sorted clients of the one query that each relay has yet to answer.
    sent_queries: BTreeMap<RelayId, (u64, Vec<ClientKey>)>,
    /// The relay of the last answer that a request has found missing.
    pub last_awaited_relay: RelayId,
}

impl PresenceCache {
    /// Returns the homes of the receivers of `spec`, and of the sender of `flow`. Returns `None`, and
    /// queues queries, while an answer is missing.
    pub(crate) fn request_client_homes(
        &mut self,
        context: &Context,
        spec: &FlowSpec,
        flow: Option<FlowId>,
    ) -> Option<ClientHomes> {
        self.expire_answers(context.now_ns);
        let receivers = spec.destinations.iter().map(|&id| (id, ClientKey::Receiver(id)));
        let sender = flow.map(|flow| (spec.source, ClientKey::Sender(flow)));
        let (mut sole_homes, mut is_complete) = (Vec::new(), true);
        for (endpoint, client) in receivers.chain(sender) {
            let mut homes = iter_home_relays(context.state.get_network(), endpoint)
                .filter(|home| !context.outages.relays.contains(home));
            let (Some(first), Some(second)) = (homes.next(), homes.next()) else { continue };
            match [first, second].map(|home| self.request_presence(home, client)) {
                [Some(a), Some(b)] if a.exceeds(b) => {
                    sole_homes.push(SoleHome { endpoint, relay: first })
                }
                [Some(a), Some(b)] if b.exceeds(a) => {
                    sole_homes.push(SoleHome { endpoint, relay: second })
                }
                [Some(_), Some(_)] => {}
                _ => is_complete = false,
            }
        }
        is_complete.then_some(ClientHomes::Known(sole_homes))
    }

    /// Like [`Self::request_client_homes`], for a reroute of `grant`. Any pair serves a sender whose receivers
    /// reach both homes, so a protected flow's sender is queried only if one does not, or a standby route may go.
    pub(crate) fn request_reroute_limits(
        &mut self,
        context: &Context,
        grant: &Grant,
    ) -> Option<ClientHomes> {
        if grant.spec.protection != Protection::None
            && grant.legs.iter().all(|leg| leg.routes.len() <= 2)
            && self.request_client_homes(context, &grant.spec, None)? == ClientHomes::UNRESTRICTED
        {
            return Some(ClientHomes::UNRESTRICTED);
        }
        self.request_client_homes(context, &grant.spec, Some(grant.flow))
    }

    fn expire_answers(&mut self, now_ns: u64) {
        let has_expired = |(expiry_ns, _): &mut (u64, _)| *expiry_ns <= now_ns;
        while let Some((_, key)) = self.expiry_times_ns.pop_front_if(has_expired) {
            self.answers.remove(&key);
        }
    }

    /// Queues a query for `client` at `relay`, behind those of all opens and repairs.
    pub(crate) fn request_in_background(&mut self, relay: RelayId, client: ClientKey) {
        self.background_clients.entry(relay).or_default().insert(client);
    }

    pub(crate) fn has_background_clients(&self) -> bool {
        !self.background_clients.is_empty()
    }

    fn request_presence(&mut self, relay: RelayId, client: ClientKey) -> Option<Presence> {
        let answer = self.answers.get(&(relay, client)).copied();
        let is_sent = |(_, clients): &(u64, Vec<_>)| clients.binary_search(&client).is_ok();
        if answer.is_none() && !self.sent_queries.get(&relay).is_some_and(is_sent) {
            self.unsent_clients.entry(relay).or_default().insert(client);
        }
        if answer.is_none() {
            self.last_awaited_relay = relay;
        }
        answer
    }

    /// Returns whether `relay` is in service and has yet to answer a query.
    pub(crate) fn is_answer_pending(&self, context: &Context, relay: RelayId) -> bool {
        self.sent_queries.contains_key(&relay) && !context.outages.relays.contains(&relay)
    }

    /// Takes the next query for each relay that has answered its last one.
    pub(crate) fn take_queries(&mut self, now_ns: u64) -> Vec<(RelayId, Vec<ClientKey>)> {
        let mut queries = Vec::new();
        for queue in [&mut self.unsent_clients, &mut self.background_clients] {
            queue.retain(|&relay, unsent| {
                self.sent_queries.entry(relay).or_insert_with(|| {
                    let clients = std::iter::from_fn(|| unsent.pop_first());
                    let clients = Vec::from_iter(clients.take(MAX_QUERY_CLIENT_COUNT));
                    queries.push((relay, clients.clone()));
                    (now_ns, clients)
                });
                !unsent.is_empty()
            });
        }
        queries
    }

    /// Takes the answer of `relay`, which is empty if the query has failed. Returns it by client, unless it is late.
    pub(crate) fn handle_answer(
        &mut self,
        now_ns: u64,
        relay: RelayId,
        answer: Vec<Presence>,
    ) -> Vec<(ClientKey, Presence)> {
        self.expire_answers(now_ns);
        let query = self.sent_queries.remove(&relay);
        let query = query.filter(|(sent_ns, _)| now_ns <= sent_ns + CLIENT_QUERY_TIMEOUT_NS);
        let clients = query.map(|(_, clients)| clients).unwrap_or_default();
        let presences = Vec::from_iter(clients.into_iter().zip(answer));
        if presences.is_empty() {
            self.background_clients.remove(&relay);
        }
        for &(client, presence) in &presences {
            self.answers.insert((relay, client), presence);
            self.expiry_times_ns.push_back((now_ns + ANSWER_LIFETIME_NS, (relay, client)));
        }
        presences
    }
}
