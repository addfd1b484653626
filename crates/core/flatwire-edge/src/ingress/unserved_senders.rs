//! Tracks which senders reach this relay, and finds the flows whose sender reaches no other home and
//! has no route from this one to a receiver. It needs no statement of the sender.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use flatwire_control::messages::{Operation, Presence};
use flatwire_flow::timers::RECONNECTION_TIMEOUT_NS;
use flatwire_model::{EndpointId, FlowId, Grant, Protection, RelayId, Route};

use super::Ingress;
use super::flow::IngressFlow;
use crate::ConnectionId;
use crate::context::{Client, Context, MAX_STEP_ITEM_COUNT};
use crate::home_comparison::SenderKey;
use crate::move_candidates::MoveCandidates;
use crate::peer::PeerMessage;

#[derive(Default)]
pub(crate) struct UnservedSenders {
    /// The flows that lack a route from here to a destination.
    unrouted: MoveCandidates,
    /// The protected flows of which an egress has discarded a message since the last query.
    discarded: MoveCandidates,
    /// The time of the last ping on each connection that has sent one, or of its end.
    ping_times_ns: BTreeMap<ConnectionId, u64>,
    /// The connections that have ended within [`RECONNECTION_TIMEOUT_NS`], with the time of that.
    disconnections: VecDeque<(u64, ConnectionId)>,
}

impl UnservedSenders {
    pub(super) fn update_flow(&mut self, context: &Context, now_ns: u64, flow: &IngressFlow) {
        let (id, source) = flow.claim_key;
        let is_usable = |route: &Route| {
            route.ingress == context.relay && context.is_route_in_service(&flow.grant, route)
        };
        if flow.is_open()
            && context.find_other_home(source).is_some()
            && flow.grant.legs.iter().any(|leg| !leg.routes.iter().any(is_usable))
        {
            self.unrouted.defer_flow(now_ns, source, id);
        } else {
            self.unrouted.remove_flow(source, id);
        }
    }

    pub(super) fn record_discard(&mut self, context: &Context, now_ns: u64, grant: &Grant) {
        if grant.spec.protection != Protection::None
            && context.find_other_home(grant.spec.source).is_some()
        {
            self.discarded.defer_flow(now_ns, grant.spec.source, grant.flow);
        }
    }

    pub(crate) fn record_ping(&mut self, now_ns: u64, client: Client) {
        self.ping_times_ns.insert(client.connection, now_ns);
    }

    pub(crate) fn record_disconnection(&mut self, now_ns: u64, connection: ConnectionId) {
        let has_expired =
            |(time_ns, _): &mut (u64, _)| *time_ns + RECONNECTION_TIMEOUT_NS <= now_ns;
        while let Some((_, expired)) = self.disconnections.pop_front_if(has_expired) {
            self.ping_times_ns.remove(&expired);
        }
        self.ping_times_ns.insert(connection, now_ns);
        self.disconnections.push_back((now_ns, connection));
    }

    pub(super) fn poll_timeout(&self) -> Option<u64> {
        self.unrouted.poll_timeout().into_iter().chain(self.discarded.poll_timeout()).min()
    }
}

impl Ingress {
    pub(crate) fn get_sender_presence(&self, now_ns: u64, flow: FlowId) -> Presence {
        // The sender of a replaced circuit is the future sender of its successor.
        let grant = self.flows.get(&flow).map(|flow| &flow.grant).filter(|_| flow.is_circuit());
        let named_flows = grant
            .into_iter()
            .flat_map(|grant| self.iter_named_flows(grant.spec.source, &grant.name));
        let mut presences =
            [flow].into_iter().chain(named_flows).map(|flow| self.get_claim_presence(now_ns, flow));
        presences.find(|presence| *presence != Presence::Absent).unwrap_or(Presence::Absent)
    }

    /// Returns an open flow of `sender`, if the pings of its connection arrive.
    pub(crate) fn find_live_sender_flow(&self, now_ns: u64, sender: SenderKey) -> Option<FlowId> {
        let mut flows = self.iter_claimed_flows(sender).take(MAX_STEP_ITEM_COUNT);
        flows
            .find(|&flow| self.is_open(flow))
            .filter(|_| self.is_live_sender(now_ns, sender.connection))
    }

    pub(crate) fn iter_claimed_flows(&self, sender: SenderKey) -> impl Iterator<Item = FlowId> {
        let flows =
            self.connection_claims.get(&sender.connection).map(|flows| match sender.has_circuits {
                true => flows.range(FlowId::FIRST_CIRCUIT..),
                false => flows.range(..FlowId::FIRST_CIRCUIT),
            });
        flows.into_iter().flatten().copied()
    }

    pub(crate) fn is_open(&self, flow: FlowId) -> bool {
        self.flows.get(&flow).is_some_and(|flow| flow.is_open())
    }

    fn get_claim_presence(&self, now_ns: u64, flow: FlowId) -> Presence {
        let claim = self.flows.get(&flow).and_then(|flow| self.claims.get(&flow.claim_key));
        let Some(claim) = claim else { return Presence::Absent };
        let last_ns = self.unserved_senders.ping_times_ns.get(&claim.latest_connection);
        match claim.connection {
            Some(connection) if claim.reported_status.is_some() => {
                self.get_connection_presence(now_ns, connection)
            }
            None if last_ns.is_some_and(|last_ns| now_ns < last_ns + RECONNECTION_TIMEOUT_NS) => {
                Presence::Disconnected
            }
            _ => Presence::Absent,
        }
    }

    fn get_connection_presence(&self, now_ns: u64, connection: ConnectionId) -> Presence {
        let ping_ns = self.unserved_senders.ping_times_ns.get(&connection);
        Presence::from_silence_ns(ping_ns.map_or(0, |&ping_ns| now_ns.saturating_sub(ping_ns)))
    }

    fn is_live_sender(&self, now_ns: u64, connection: ConnectionId) -> bool {
        self.connection_claims.get(&connection).is_some_and(|flows| !flows.is_empty())
            && self.get_connection_presence(now_ns, connection).is_live()
    }

    /// Asks the other homes about the sources that have such flows, and a sender here.
    pub(crate) fn send_due_sender_queries(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        connections: &BTreeMap<ConnectionId, EndpointId>,
    ) {
        let UnservedSenders { unrouted, discarded, .. } = &mut self.unserved_senders;
        let mut endpoints = unrouted.poll_endpoints(now_ns);
        endpoints.extend(discarded.poll_endpoints(now_ns));
        if endpoints.is_empty() {
            return;
        }
        let senders = self.list_live_senders(now_ns, connections);
        self.unserved_senders.discarded.retain_endpoints(|endpoint| senders.contains(&endpoint));
        context.send_endpoint_lists(&endpoints & &senders, PeerMessage::SenderQuery);
    }

    pub(crate) fn handle_sender_query(
        &self,
        context: &mut Context,
        now_ns: u64,
        connections: &BTreeMap<ConnectionId, EndpointId>,
        peer: RelayId,
        endpoints: Vec<EndpointId>,
    ) {
        let senders = self.list_live_senders(now_ns, connections);
        let endpoints = endpoints.into_iter().filter(|&id| context.is_home(id, peer));
        let report = endpoints.map(|id| (id, senders.contains(&id))).collect();
        context.send_peer_message(peer, &PeerMessage::SenderReport(report));
    }

    /// Returns the operations that give a route to the senders of which `peer` has none.
    pub(crate) fn handle_sender_report(
        &mut self,
        context: &Context,
        now_ns: u64,
        peer: RelayId,
        mut report: BTreeMap<EndpointId, bool>,
    ) -> Vec<Operation> {
        report.retain(|&id, _| context.is_home(id, peer));
        let absent = report.iter().filter(|(_, has_sender)| !**has_sender);
        let absent = Vec::from_iter(absent.map(|(&id, _)| id));
        let UnservedSenders { unrouted, discarded, .. } = &mut self.unserved_senders;
        let mut flows = unrouted.select_flows(&absent);
        flows.extend(discarded.select_flows(&absent));
        discarded.retain_endpoints(|endpoint| !report.contains_key(&endpoint));
        flows.retain(|&(_, flow)| self.get_sender_presence(now_ns, flow).is_live());
        let home = context.relay;
        flows
            .into_iter()
            .map(|(endpoint, flow)| Operation::MoveFlow { flow, endpoint, home })
            .collect()
    }

    fn list_live_senders(
        &self,
        now_ns: u64,
        connections: &BTreeMap<ConnectionId, EndpointId>,
    ) -> BTreeSet<EndpointId> {
        let live = connections.iter().filter(|(id, _)| self.is_live_sender(now_ns, **id));
        live.map(|(_, &endpoint)| endpoint).collect()
    }
}
