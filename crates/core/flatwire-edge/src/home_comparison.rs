//! Finds the clients that reach only one of their endpoint's two homes.
//!
//! A home queries the other when an endpoint's live clients change at either, and while the two differ.
//! One flow stands for all circuits of a connection, and one for its online flows, so the traffic does not grow with the number of flows.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_control::messages::{ClientDifferences, Presence};
use flatwire_flow::timers::{
    BATCH_DELAY_NS, COMPARISON_INTERVAL_NS, DIFFERENCE_CHECK_INTERVAL_NS, MAX_REPORT_DELAY_NS,
    MIN_DIFFERENCE_NS,
};
use flatwire_model::{ClusterVersion, EndpointId, FlowId, NS_PER_US, RelayId};

use crate::context::{Client, Context, MAX_STEP_ITEM_COUNT};
use crate::egress::Egress;
use crate::ingress::Ingress;
use crate::peer::{ClientQuery, ClientReport, PeerMessage};
use crate::{ConnectionId, EdgeOutput};

/// The pause after a listing of the differences, for each of its flows. It limits their cost to about 0.1% of a core.
const LISTING_INTERVAL_NS_PER_FLOW: u64 = 10 * NS_PER_US;
/// Least time from the end of one pass to the one that an event causes, for each endpoint.
const PASS_INTERVAL_NS_PER_ENDPOINT: u64 = 20 * NS_PER_US;

/// Whether one home lacks a client that the other has.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Difference {
    #[default]
    None,
    /// First seen at this time. A client connects to its homes, and falls silent at them, one after the other.
    Suspected(u64),
    Confirmed,
}

impl Difference {
    /// Takes the client's presence at the home that may lack it, and at the other.
    fn update(&mut self, now_ns: u64, presence: Presence, other: Presence) {
        *self = match *self {
            _ if presence.is_live() || !other.is_live() => Self::None,
            Self::None => Self::Suspected(now_ns),
            Self::Suspected(time_ns)
                if time_ns + MIN_DIFFERENCE_NS <= now_ns && other.exceeds(presence) =>
            {
                Self::Confirmed
            }
            unchanged => unchanged,
        };
    }
}

/// The circuits or the online flows of one connection. A home that restarts without a planner has only the former.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SenderKey {
    pub connection: ConnectionId,
    pub has_circuits: bool,
}

impl SenderKey {
    fn list_keys(connection: ConnectionId) -> [Self; 2] {
        [false, true].map(|has_circuits| Self { connection, has_circuits })
    }
}

#[derive(Default)]
struct Sender {
    /// The flow that stands for the others, while the connection is live and has one.
    flow: Option<FlowId>,
    /// Whether the other home lacks the sender.
    difference: Difference,
}

#[derive(Default)]
struct EndpointClients {
    /// Has both entries of each connection.
    senders: BTreeMap<SenderKey, Sender>,
    has_receiver: bool,
    /// Whether this home lacks the receiver.
    receiver_difference: Difference,
    /// Whether the other home had the receiver at its latest report, or this one has had it since the other is out of reach.
    expects_receiver: bool,
    /// The other home, and whether it is starting. `None` while it is out of reach.
    peer: Option<(RelayId, bool)>,
    /// Set by a change at this home: the time from which the answer to a query shows that the other knows of it.
    change_ns: Option<u64>,
    /// The same for a change at either home.
    required_query_ns: Option<u64>,
    /// The time of the latest query, and whether it is unanswered.
    query_ns: u64,
    is_query_outstanding: bool,
}

impl EndpointClients {
    fn record_change(&mut self, now_ns: u64) {
        (self.change_ns, self.required_query_ns) = (Some(now_ns), Some(now_ns));
    }

    /// Reads the endpoint's clients at this home, and returns the query for the other home if one is due.
    fn update_clients(
        &mut self,
        context: &mut Context,
        (ingress, egress): (&Ingress, &Egress),
        now_ns: u64,
        endpoint: EndpointId,
    ) -> Option<(RelayId, ClientQuery)> {
        let other_home = context.find_other_home(endpoint);
        let Some(other_home) = other_home.filter(|_| context.is_home(endpoint, context.relay))
        else {
            self.senders.values_mut().for_each(|sender| *sender = Sender::default());
            *self = Self { senders: std::mem::take(&mut self.senders), ..Self::default() };
            return None;
        };
        let receiver = egress.get_receiver_presence(now_ns, endpoint);
        let peer = (context.can_reach_relay(other_home))
            .then(|| (other_home, context.is_starting(other_home)));
        let mut has_changed = (self.peer, self.has_receiver) != (peer, receiver.is_live());
        (self.peer, self.has_receiver) = (peer, receiver.is_live());
        for (&key, sender) in &mut self.senders {
            let flow = ingress.find_live_sender_flow(now_ns, key);
            has_changed |= flow.is_some() != sender.flow.is_some();
            *sender =
                Sender { flow, difference: flow.map_or(Difference::None, |_| sender.difference) };
        }
        if has_changed {
            self.record_change(now_ns);
        }
        if self.has_receiver {
            self.receiver_difference = Difference::None;
        }
        if peer.is_none() {
            // Unknown is not good: a receiver that is not here may depend on the other home.
            self.expects_receiver |= self.has_receiver;
            if self.expects_receiver {
                self.receiver_difference.update(now_ns, receiver, Presence::from_silence_ns(0));
            }
            return None;
        }
        if !self.is_query_due(now_ns) {
            return None;
        }
        (self.query_ns, self.is_query_outstanding) = (now_ns, true);
        let flows = self.senders.values().filter_map(|sender| sender.flow).collect();
        Some((other_home, ClientQuery { endpoint, has_changed: self.change_ns.is_some(), flows }))
    }

    fn is_query_due(&self, now_ns: u64) -> bool {
        let differences = self.senders.values().map(|sender| sender.difference);
        let mut differences = differences.chain([self.receiver_difference]);
        if self.required_query_ns > Some(self.query_ns) {
            true
        } else if self.is_query_outstanding {
            self.query_ns + MAX_REPORT_DELAY_NS <= now_ns
        } else {
            differences.any(|difference| match difference {
                Difference::None => false,
                Difference::Suspected(_) => true,
                Difference::Confirmed => self.query_ns + DIFFERENCE_CHECK_INTERVAL_NS <= now_ns,
            })
        }
    }
}

#[derive(Default)]
pub(crate) struct HomeComparison {
    /// Each endpoint that has had a connection here, or of which its other home has told this one.
    endpoints: BTreeMap<EndpointId, EndpointClients>,
    /// The next endpoint of the pass over `endpoints` that is in progress.
    next_endpoint: Option<EndpointId>,
    /// The start of that pass, or else of the next. `None` while no endpoint needs one.
    pass_ns: Option<u64>,
    last_pass_ns: u64,
    /// What the pass in progress has found: whether an endpoint has two homes, and the confirmed differences.
    has_dual_homed_endpoint: bool,
    missing_receivers: Vec<EndpointId>,
    sole_senders: Vec<SenderKey>,
    /// The latest [`EdgeOutput::ClientDifferences`].
    differences: Arc<ClientDifferences>,
    next_listing_ns: u64,
}

impl HomeComparison {
    pub(crate) fn add_connection(&mut self, now_ns: u64, client: Client) {
        let clients = self.endpoints.entry(client.endpoint).or_default();
        clients
            .senders
            .extend(SenderKey::list_keys(client.connection).map(|key| (key, Sender::default())));
        self.pass_ns.get_or_insert(now_ns + COMPARISON_INTERVAL_NS);
    }

    pub(crate) fn remove_connection(&mut self, now_ns: u64, client: Client) {
        let Some(clients) = self.endpoints.get_mut(&client.endpoint) else { return };
        for key in SenderKey::list_keys(client.connection) {
            if clients.senders.remove(&key).is_some_and(|sender| sender.flow.is_some()) {
                clients.record_change(now_ns);
            }
        }
    }

    /// Advances the next pass, after an event that may end a difference.
    pub(crate) fn schedule_pass(&mut self, now_ns: u64) {
        let interval_ns = self.endpoints.len() as u64 * PASS_INTERVAL_NS_PER_ENDPOINT;
        let pass_ns = (now_ns + BATCH_DELAY_NS).max(self.last_pass_ns + interval_ns);
        self.pass_ns = Some(self.pass_ns.unwrap_or(u64::MAX).min(pass_ns));
    }

    /// Advances the next pass if the receiver of `endpoint` was missing, and has returned.
    pub(crate) fn check_receiver(&mut self, egress: &Egress, now_ns: u64, endpoint: EndpointId) {
        let clients = self.endpoints.get(&endpoint);
        if clients.is_some_and(|clients| clients.receiver_difference == Difference::Confirmed)
            && egress.get_receiver_presence(now_ns, endpoint).is_live()
        {
            self.schedule_pass(now_ns);
        }
    }

    pub(crate) fn handle_query(
        &mut self,
        context: &mut Context,
        (ingress, egress): (&Ingress, &Egress),
        now_ns: u64,
        (peer, sent_ns): (RelayId, u64),
        mut queries: Vec<ClientQuery>,
    ) {
        queries.retain(|query| context.is_home(query.endpoint, peer));
        let build_report = |ClientQuery { endpoint, has_changed, flows }| {
            if has_changed {
                self.endpoints.entry(endpoint).or_default().required_query_ns = Some(now_ns);
                self.schedule_pass(now_ns);
            }
            let senders =
                flows.into_iter().map(|flow| (flow, ingress.get_sender_presence(now_ns, flow)));
            let receiver = egress.get_receiver_presence(now_ns, endpoint);
            ClientReport { endpoint, receiver, senders: senders.collect() }
        };
        let reports = queries.into_iter().map(build_report).collect();
        context.send_peer_message(peer, &PeerMessage::ClientReport { sent_ns, reports });
    }

    pub(crate) fn handle_report(
        &mut self,
        (ingress, egress): (&Ingress, &Egress),
        now_ns: u64,
        (peer, sent_ns): (RelayId, u64),
        reports: Vec<ClientReport>,
    ) {
        let mut has_changed = false;
        for ClientReport { endpoint, receiver, senders } in reports {
            let Some(clients) = self.endpoints.get_mut(&endpoint) else { continue };
            if clients.peer.is_none_or(|(home, _)| home != peer) {
                continue;
            }
            clients.change_ns.take_if(|change_ns| *change_ns <= sent_ns);
            if !clients.is_query_outstanding || clients.required_query_ns > Some(sent_ns) {
                continue;
            }
            clients.is_query_outstanding = false;
            clients.expects_receiver = receiver.is_live();
            let mut update_difference = |difference: &mut Difference, presence, other| {
                let was_confirmed = *difference == Difference::Confirmed;
                difference.update(now_ns, presence, other);
                has_changed |= was_confirmed != (*difference == Difference::Confirmed);
            };
            let own = egress.get_receiver_presence(now_ns, endpoint);
            update_difference(&mut clients.receiver_difference, own, receiver);
            let presences = BTreeMap::from_iter(senders);
            for sender in clients.senders.values_mut() {
                match sender.flow.and_then(|flow| Some((flow, *presences.get(&flow)?))) {
                    // The report says nothing about a connection whose flow has closed since the query.
                    Some((flow, presence)) if ingress.is_open(flow) => {
                        let own = ingress.get_sender_presence(now_ns, flow);
                        update_difference(&mut sender.difference, presence, own)
                    }
                    _ if sender.flow.is_some() => clients.required_query_ns = Some(now_ns),
                    _ => {}
                }
            }
        }
        if has_changed {
            self.schedule_pass(now_ns);
        }
    }

    /// Takes one step of a due pass. Returns whether the pass has ended.
    pub(crate) fn advance_pass(
        &mut self,
        context: &mut Context,
        sides: (&Ingress, &Egress),
        now_ns: u64,
    ) -> bool {
        if self.pass_ns.is_none_or(|pass_ns| now_ns < pass_ns) {
            return false;
        }
        if context.network.cluster_version < ClusterVersion::V4 {
            self.pass_ns = None;
            return false;
        }
        if self.next_endpoint.is_none() {
            self.has_dual_homed_endpoint = false;
            self.missing_receivers.clear();
            self.sole_senders.clear();
        }
        let mut endpoints = self.endpoints.range_mut(self.next_endpoint.unwrap_or(EndpointId(0))..);
        let mut queries = BTreeMap::<_, Vec<_>>::new();
        for (&endpoint, clients) in endpoints.by_ref().take(MAX_STEP_ITEM_COUNT) {
            if let Some((peer, query)) = clients.update_clients(context, sides, now_ns, endpoint) {
                queries.entry(peer).or_default().push(query);
            }
            self.has_dual_homed_endpoint |= context.find_other_home(endpoint).is_some();
            if clients.receiver_difference == Difference::Confirmed {
                self.missing_receivers.push(endpoint);
            }
            let sole =
                clients.senders.iter().filter(|entry| entry.1.difference == Difference::Confirmed);
            self.sole_senders.extend(sole.map(|(&key, _)| key));
        }
        self.next_endpoint = endpoints.next().map(|(&endpoint, _)| endpoint);
        context
            .send_lists(queries, |queries| PeerMessage::ClientQuery { sent_ns: now_ns, queries });
        if self.next_endpoint.is_some() {
            return false;
        }
        self.last_pass_ns = now_ns;
        self.report_differences(context, sides.0, now_ns);
        let needs_pass = self.has_dual_homed_endpoint || !self.differences.is_empty();
        self.pass_ns = needs_pass.then_some(now_ns + COMPARISON_INTERVAL_NS);
        true
    }

    /// Returns the endpoints whose receiver this home lacks, in increasing order. Valid at the end of a pass.
    pub(crate) fn get_missing_receivers(&self) -> &[EndpointId] {
        &self.missing_receivers
    }

    /// Returns whether `client` can send on `flow` only through this home.
    pub(crate) fn is_sole_sender(&self, client: Client, flow: FlowId) -> bool {
        let key = SenderKey { connection: client.connection, has_circuits: flow.is_circuit() };
        let clients = self.endpoints.get(&client.endpoint);
        let sender = clients.and_then(|clients| clients.senders.get(&key));
        sender.is_some_and(|sender| sender.difference == Difference::Confirmed)
    }

    fn report_differences(&mut self, context: &mut Context, ingress: &Ingress, now_ns: u64) {
        if now_ns < self.next_listing_ns {
            return;
        }
        let senders = self.sole_senders.iter();
        let flows = Vec::from_iter(senders.flat_map(|&key| ingress.iter_claimed_flows(key)));
        self.next_listing_ns = now_ns + flows.len() as u64 * LISTING_INTERVAL_NS_PER_FLOW;
        let differences = ClientDifferences::new(self.missing_receivers.clone(), flows);
        if differences != *self.differences {
            self.differences = Arc::new(differences);
            context.outputs.push_back(EdgeOutput::ClientDifferences(self.differences.clone()));
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.pass_ns
    }
}
