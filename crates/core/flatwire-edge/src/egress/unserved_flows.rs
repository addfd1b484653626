//! Finds the flows without protection whose receiver is attached only to the destination's other home.

use std::collections::BTreeMap;

use flatwire_control::messages::{Operation, Presence};
use flatwire_flow::timers::{RECONNECTION_TIMEOUT_NS, SILENCE_TIMEOUT_NS};
use flatwire_model::{EndpointId, FlowId, Grant, NS_PER_MS, Protection, RelayId};

use super::Egress;
use crate::context::Context;
use crate::move_candidates::{MoveCandidates, QUERY_INTERVAL_NS};
use crate::peer::{FlowLeg, PeerMessage};

/// The leader ignores the move of a flow that it has not activated yet, so it is soon requested again.
const FIRST_RETRY_DELAY_NS: u64 = 20 * NS_PER_MS;
/// The time that a receiver has to reconnect, or to subscribe at its second home, before a query.
const SUBSCRIPTION_TIMEOUT_NS: u64 = 100 * NS_PER_MS;

#[derive(Default)]
pub(super) struct UnprotectedFlows {
    /// The flows that end here.
    candidates: MoveCandidates,
    /// The time from a request for moves to the next query. It doubles until the next new flow.
    retry_delay_ns: u64,
    /// The legs whose receiver was last seen only at the other home, each with the ingress that was told.
    unserved_legs: BTreeMap<(EndpointId, FlowLeg), RelayId>,
}

/// Legs, by their ingress.
pub(crate) type IngressLegs = BTreeMap<RelayId, Vec<FlowLeg>>;

impl UnprotectedFlows {
    pub(super) fn install_flow(&mut self, context: &Context, now_ns: u64, grant: &Grant) {
        self.remove_candidate(grant);
        for leg in grant.legs.iter().filter(|_| grant.spec.protection == Protection::None) {
            if leg.routes.iter().any(|route| route.egress == context.relay) {
                self.candidates.insert_flow(leg.destination, grant.flow);
                self.candidates.schedule_query(now_ns, leg.destination);
                self.retry_delay_ns = FIRST_RETRY_DELAY_NS;
            }
        }
    }

    pub(super) fn remove_flow(&mut self, grant: &Grant) {
        self.remove_candidate(grant);
        for (leg_index, leg) in grant.legs.iter().enumerate() {
            self.unserved_legs.remove(&(leg.destination, (grant.flow, leg_index as u8)));
        }
    }

    /// Returns the ingress that was told that the receiver of `leg` reaches only the other home, if that holds.
    pub(super) fn find_notified_ingress(
        &self,
        destination: EndpointId,
        leg: FlowLeg,
    ) -> Option<RelayId> {
        self.unserved_legs.get(&(destination, leg)).copied()
    }

    fn remove_candidate(&mut self, grant: &Grant) {
        for &destination in &grant.spec.destinations {
            self.candidates.remove_flow(destination, grant.flow);
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<u64> {
        self.candidates.poll_timeout()
    }
}

impl Egress {
    pub(crate) fn get_receiver_presence(&self, now_ns: u64, endpoint: EndpointId) -> Presence {
        match self.subscriptions.get(&endpoint).filter(|found| found.exists()) {
            Some(subscription) if subscription.session.connection.is_some() => {
                Presence::from_silence_ns(subscription.compute_silence_ns(now_ns))
            }
            Some(subscription)
                if now_ns < subscription.session.disconnected_ns + RECONNECTION_TIMEOUT_NS =>
            {
                Presence::Disconnected
            }
            _ => Presence::Absent,
        }
    }

    /// Notes that the receiver of `endpoint` has left this home, or has subscribed at the other.
    pub(crate) fn schedule_presence_query(&mut self, now_ns: u64, endpoint: EndpointId) {
        if !self.has_receiver(now_ns, endpoint) {
            self.unprotected_flows
                .candidates
                .schedule_query(now_ns + SUBSCRIPTION_TIMEOUT_NS, endpoint);
        }
    }

    /// Asks the other homes about the destinations that have such flows, and no receiver here.
    pub(super) fn send_due_presence_queries(&mut self, context: &mut Context, now_ns: u64) {
        let endpoints = self.unprotected_flows.candidates.poll_endpoints(now_ns).into_iter();
        let (served, unserved): (Vec<_>, Vec<_>) =
            endpoints.partition(|&endpoint| self.has_receiver(now_ns, endpoint));
        for endpoint in served {
            let silence_ns = self.subscriptions[&endpoint].last_ping_ns + SILENCE_TIMEOUT_NS;
            self.unprotected_flows.candidates.schedule_query(silence_ns, endpoint);
        }
        context.send_endpoint_lists(unserved, PeerMessage::PresenceQuery);
    }

    pub(crate) fn handle_presence_query(
        &self,
        context: &mut Context,
        now_ns: u64,
        peer: RelayId,
        mut endpoints: Vec<EndpointId>,
    ) {
        endpoints.retain(|&id| context.is_home(id, peer) && self.has_receiver(now_ns, id));
        if !endpoints.is_empty() {
            context.send_peer_message(peer, &PeerMessage::PresenceReport(endpoints));
        }
    }

    /// Schedules the next query, and returns the operations that move flows to `home`, which has the receivers of `endpoints`.
    /// Also returns the legs that cannot deliver until then: the new ones, and those whose ingresses have been told.
    pub(crate) fn handle_presence_report(
        &mut self,
        context: &Context,
        now_ns: u64,
        home: RelayId,
        mut endpoints: Vec<EndpointId>,
    ) -> (Vec<Operation>, [IngressLegs; 2]) {
        endpoints.retain(|&id| context.is_home(id, home) && !self.has_receiver(now_ns, id));
        let UnprotectedFlows { candidates, retry_delay_ns, unserved_legs } =
            &mut self.unprotected_flows;
        candidates.query_ns = (now_ns + *retry_delay_ns).min(candidates.query_ns);
        *retry_delay_ns = QUERY_INTERVAL_NS.min(2 * *retry_delay_ns);
        let (mut operations, mut legs) = (Vec::new(), <[IngressLegs; 2]>::default());
        for (endpoint, flow) in candidates.select_flows(&endpoints) {
            operations.push(Operation::MoveFlow { flow, endpoint, home });
            let Some(grant) = self.flows.get_flow_mut(flow).map(|flow| &flow.grant) else {
                continue;
            };
            if let Some(leg_index) = grant.legs.iter().position(|leg| leg.destination == endpoint)
                && let [route] = &grant.legs[leg_index].routes[..]
            {
                let leg = (flow, leg_index as u8);
                let is_repeated =
                    unserved_legs.insert((endpoint, leg), route.ingress) == Some(route.ingress);
                legs[usize::from(is_repeated)].entry(route.ingress).or_default().push(leg);
            }
        }
        (operations, legs)
    }

    /// Removes and returns the unserved legs to `endpoint`, if its receiver has returned.
    pub(crate) fn take_served_legs(&mut self, now_ns: u64, endpoint: EndpointId) -> IngressLegs {
        let mut legs = IngressLegs::new();
        if self.has_receiver(now_ns, endpoint) {
            let keys = (endpoint, (FlowId(0), 0))..=(endpoint, (FlowId(u64::MAX), u8::MAX));
            for ((_, leg), ingress) in
                self.unprotected_flows.unserved_legs.extract_if(keys, |_, _| true)
            {
                legs.entry(ingress).or_default().push(leg);
            }
        }
        legs
    }

    fn has_receiver(&self, now_ns: u64, endpoint: EndpointId) -> bool {
        self.subscriptions.get(&endpoint).is_some_and(|subscription| subscription.is_live(now_ns))
    }
}
