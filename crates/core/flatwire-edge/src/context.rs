//! The state that ingress, egress and flow operations share.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use flatwire_control::PeerBody;
use flatwire_control::messages::encode;
use flatwire_flow::api::{Priority, RelayEvent};
use flatwire_model::{
    AdminState, DirectedLinkId, EndpointId, FlowClass, FlowHealth, FlowId, Grant, Leg, NS_PER_S,
    Network, OutboundRecord, Path, RelayId, Route, assess_flow,
};
use rustc_hash::FxHashSet;

use crate::advertised_receivers::AdvertisedReceivers;
use crate::endpoint_keys::EndpointKeys;
use crate::keys::MessageKeys;
use crate::pause_sums::{PauseNotices, PauseTotals};
use crate::peer::{AdvertisedSession, FlowLeg, MAX_MESSAGE_SESSION_COUNT, PeerMessage};
use crate::{ConnectionId, EdgeCounters, EdgeOutput};

/// How long past the bound a message, or a removed flow, is retained for its outcome.
pub(crate) const RETENTION_NS: u64 = NS_PER_S;

/// Most flows or timers of one kind that one call processes, so that a trip never waits for more.
pub(crate) const MAX_STEP_ITEM_COUNT: usize = 64;

/// How long new sender sessions wait for a restarted egress. Without a planner it never starts.
const STARTING_TIMEOUT_NS: u64 = 2 * NS_PER_S;

/// An attached connection.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Client {
    pub connection: ConnectionId,
    pub endpoint: EndpointId,
}

pub(crate) struct Context {
    pub relay: RelayId,
    pub network: Arc<Network>,
    pub slot_times: flatwire_model::TimeGrid,
    pub boot_ns: u64,
    pub is_registered: bool,
    pub clock_pauses: flatwire_model::ClockPauses,
    pub pause_totals: PauseTotals,
    /// Has an entry for each connection that takes notices of clock pauses.
    pub pause_notices: BTreeMap<ConnectionId, PauseNotices>,
    /// In increasing order.
    pub down_links: Arc<[flatwire_model::LinkId]>,
    /// The relays that have restarted and cannot deliver yet, in increasing order.
    pub starting_relays: Arc<[RelayId]>,
    /// Set for [`STARTING_TIMEOUT_NS`] after a relay has entered that list: the end of that time.
    pub starting_timeout_ns: Option<u64>,
    /// The legs of routes from this relay, each with an egress that may have missed a repair or lacks the receiver.
    pub missing_legs: BTreeSet<(FlowLeg, RelayId)>,
    /// Cached; `None` after a change of `down_links` or `network`.
    pub reachable_relays: Option<FxHashSet<RelayId>>,
    /// The receivers at homes that cannot reach their endpoint's other home.
    pub advertised_receivers: AdvertisedReceivers<AdvertisedSession>,
    /// The homes that lack a receiver which the endpoint's other home has.
    pub missing_receivers: AdvertisedReceivers<()>,
    pub keys: MessageKeys,
    pub alarm_floods: flatwire_model::TokenBucket,
    pub endpoint_keys: EndpointKeys,
    pub counters: EdgeCounters,
    pub outputs: VecDeque<EdgeOutput>,
    /// Booked records, by the time at which they may leave.
    pub held_records: BTreeMap<u64, Vec<OutboundRecord>>,
}

impl Context {
    /// Moves the due `held_records` to the outputs.
    pub(crate) fn release_records(&mut self, now_ns: u64) {
        while let Some(entry) =
            self.held_records.first_entry().filter(|entry| *entry.key() <= now_ns)
        {
            self.outputs.extend(entry.remove().into_iter().map(EdgeOutput::Record));
        }
    }

    /// Sends an event that is about no incoming flow.
    pub(crate) fn send_event(&mut self, connection: ConnectionId, event: RelayEvent) {
        use RelayEvent::*;
        let priority = match event {
            // A receiver's lease requires that no `Pong` overtakes `ReceiverFenced`.
            Attached { .. }
            | Pong { .. }
            | AgeError { .. }
            | Subscribed { .. }
            | OtherHomeChecked { .. }
            | ReceiverFenced { .. } => Priority::Urgent,
            Accepted { .. } | Receipt { .. } => Priority::Deferrable,
            _ => Priority::Normal,
        };
        self.outputs.push_back(EdgeOutput::Event { connection, event, priority });
    }

    pub(crate) fn send_peer_message(&mut self, peer: RelayId, message: &PeerMessage) {
        self.outputs
            .push_back(EdgeOutput::PeerMessage { peer, body: PeerBody::Message(encode(message)) });
    }

    /// Sends each relay its list, in as many messages as that needs.
    pub(crate) fn send_lists<T: Clone>(
        &mut self,
        lists: BTreeMap<RelayId, Vec<T>>,
        create_message: impl Fn(Vec<T>) -> PeerMessage,
    ) {
        for (peer, list) in lists {
            for chunk in list.chunks(MAX_MESSAGE_SESSION_COUNT) {
                self.send_peer_message(peer, &create_message(chunk.to_vec()));
            }
        }
    }

    /// Like [`Self::send_lists`] for lists of legs, which can be too long to share the receipts' channel.
    /// The caller sends a repetition again and again, so one may be dropped.
    pub(crate) fn send_leg_lists<T: Clone>(
        &mut self,
        lists: impl IntoIterator<Item = (RelayId, Vec<T>)>,
        create_message: impl Fn(Vec<T>) -> PeerMessage,
        is_repetition: bool,
    ) {
        for (peer, list) in lists.into_iter().filter(|(_, list)| !list.is_empty()) {
            let chunks = list.chunks(MAX_MESSAGE_SESSION_COUNT);
            let bodies = chunks.map(|chunk| encode(&create_message(chunk.to_vec()))).collect();
            let body =
                if is_repetition { PeerBody::RepeatedList(bodies) } else { PeerBody::List(bodies) };
            self.outputs.push_back(EdgeOutput::PeerMessage { peer, body });
        }
    }

    /// Sends each of `endpoints` to its other home, if that is reachable.
    pub(crate) fn send_endpoint_lists(
        &mut self,
        endpoints: impl IntoIterator<Item = EndpointId>,
        create_message: fn(Vec<EndpointId>) -> PeerMessage,
    ) {
        let mut lists = BTreeMap::<_, Vec<_>>::new();
        for endpoint in endpoints {
            if let Some(peer) = self.find_other_home(endpoint)
                && self.can_reach_relay(peer)
            {
                lists.entry(peer).or_default().push(endpoint);
            }
        }
        self.send_lists(lists, create_message);
    }

    pub(crate) fn send_endpoint_key(&mut self, client: Client) {
        let other_home = self.find_other_home(client.endpoint).unwrap_or(self.relay);
        if let Some(key) = self.endpoint_keys.derive_key(&self.network, other_home, client.endpoint)
        {
            self.send_event(client.connection, RelayEvent::EndpointKey(key));
        }
    }

    /// Sends an event about an incoming flow of `class`.
    pub(crate) fn send_flow_event(
        &mut self,
        connection: ConnectionId,
        class: FlowClass,
        event: RelayEvent,
    ) {
        let priority = match (class, &event) {
            (FlowClass::Trip, _) | (_, RelayEvent::Deliver(_)) => class.into(),
            _ => Priority::Deferrable,
        };
        self.outputs.push_back(EdgeOutput::Event { connection, event, priority });
    }

    /// Requests the keys that the local routes and spare copies of `grant` lack, and returns whether there are any.
    pub(crate) fn request_keys(&mut self, grant: &Grant) -> bool {
        let output_count = self.outputs.len();
        let relay = self.relay;
        let is_local = |route: &Route| route.ingress == relay;
        for leg in grant.legs.iter().filter(|leg| leg.routes.iter().any(is_local)) {
            leg.routes.iter().for_each(|route| self.request_key(route.egress));
        }
        self.outputs.len() > output_count
    }

    /// Requests the key for a route to `peer` if it is missing or due for replacement.
    pub(crate) fn request_key(&mut self, peer: RelayId) {
        if peer != self.relay && self.keys.needs_send_key(peer) {
            self.outputs.push_back(EdgeOutput::MissingKey { peer });
        }
    }

    /// Returns whether this relay can seal a message for `egress`.
    pub(crate) fn has_key(&self, egress: RelayId) -> bool {
        egress == self.relay || self.keys.has_send_key(egress)
    }

    pub(crate) fn is_home(&self, endpoint: EndpointId, relay: RelayId) -> bool {
        self.get_home_relays(endpoint).contains(&relay)
    }

    pub(crate) fn get_home_relays(&self, endpoint: EndpointId) -> &[RelayId] {
        self.network
            .endpoints
            .get(endpoint.to_index())
            .map_or(&[], |endpoint| &endpoint.home_relays)
    }

    /// A relay that enters the list has lost its keys and receivers.
    pub(crate) fn set_starting_relays(&mut self, now_ns: u64, relays: Arc<[RelayId]>) {
        for &peer in relays.iter() {
            if !self.is_starting(peer) {
                self.starting_timeout_ns = Some(now_ns + STARTING_TIMEOUT_NS);
                self.keys.invalidate_send_key(peer);
                self.remove_advertisements(peer);
            }
        }
        self.starting_relays = relays;
    }

    /// Removes the statements of `egress`, which has restarted and cannot withdraw them.
    pub(crate) fn remove_advertisements(&mut self, egress: RelayId) {
        self.advertised_receivers.remove_egress(egress);
        self.missing_receivers.remove_egress(egress);
    }

    /// Applies a [`PeerMessage::MissingReceivers`] of `egress`. Returns whether it has changed anything.
    pub(crate) fn update_missing_receivers(
        &mut self,
        now_ns: u64,
        egress: RelayId,
        mut notices: Vec<(EndpointId, bool)>,
    ) -> bool {
        notices.retain(|&(endpoint, is_missing)| !is_missing || self.is_home(endpoint, egress));
        let notices = notices.into_iter().map(|(id, is_missing)| (id, is_missing.then_some(())));
        self.missing_receivers.update_sessions(now_ns, egress, notices)
    }

    /// Returns whether `route` of `grant` is up, and ends at no home that lacks its receiver.
    pub(crate) fn is_route_in_service(&self, grant: &Grant, route: &Route) -> bool {
        let lacks_receiver = |leg: &Leg| {
            self.missing_receivers.get_session(leg.destination, route.egress).is_some()
                && leg.routes.iter().any(|other| std::ptr::eq(other, route))
        };
        self.is_route_up(grant.flow, route) && !grant.legs.iter().any(lacks_receiver)
    }

    pub(crate) fn is_starting(&self, relay: RelayId) -> bool {
        self.starting_relays.binary_search(&relay).is_ok()
    }

    /// Returns whether links in service lead to the relay of some planner.
    pub(crate) fn can_reach_planner(&mut self) -> bool {
        self.down_links.is_empty() || self.count_planners().0 > 0
    }

    /// Returns whether links in service lead to `peer`.
    pub(crate) fn can_reach_relay(&mut self, peer: RelayId) -> bool {
        if self.down_links.is_empty() {
            return true;
        }
        let relays = self.reachable_relays.take().unwrap_or_else(|| {
            let context = &*self;
            let iter_neighbors = |&relay: &RelayId| {
                let forwards = relay == self.relay || self.network.get_relay(relay).transit;
                let ports = self.network.get_relay(relay).ports.iter();
                ports
                    .filter(move |&&port| forwards && context.is_link_in_service(port))
                    .map(|&port| self.network.get_receiver(port))
            };
            pathfinding::prelude::bfs_reach(self.relay, iter_neighbors).collect()
        });
        self.reachable_relays.insert(relays).contains(&peer)
    }

    /// Returns whether links in service lead to the relays of a majority of planners.
    pub(crate) fn can_reach_majority(&mut self) -> bool {
        let (reached_count, unreached_count) = self.count_planners();
        reached_count > unreached_count
    }

    /// Returns whether the relays of a majority of planners are out of reach.
    pub(crate) fn is_cut_off_from_majority(&mut self) -> bool {
        let (reached_count, unreached_count) = self.count_planners();
        unreached_count > reached_count
    }

    /// Counts the planners in reach and those out of reach, without the removed ones.
    fn count_planners(&mut self) -> (usize, usize) {
        let network = self.network.clone();
        let present =
            network.planners.iter().filter(|planner| planner.state != AdminState::Removed);
        let reached_count =
            present.clone().filter(|planner| self.can_reach_relay(planner.relay)).count();
        (reached_count, present.count() - reached_count)
    }

    pub(crate) fn find_other_home(&self, endpoint: EndpointId) -> Option<RelayId> {
        self.get_home_relays(endpoint).iter().copied().find(|&relay| relay != self.relay)
    }

    pub(crate) fn is_path_in_service(&self, path: &Path) -> bool {
        path.hops.iter().all(|hop| self.is_link_in_service(hop.direction))
    }

    /// Returns the health of `grant` according to this relay's link state, and to the receivers' homes.
    pub(crate) fn assess_flow(&self, grant: &Grant) -> FlowHealth {
        assess_flow(&self.network, grant, |route| self.is_route_in_service(grant, route))
    }

    /// Returns whether the network version in effect has `flow` as a circuit. A circuit that a version
    /// has replaced keeps its identifier, and is an ordinary flow.
    pub(crate) fn is_listed_circuit(&self, flow: FlowId) -> bool {
        flow.is_circuit() && self.network.circuits.find_entry(flow).is_some()
    }

    /// Returns whether the egress of `route` has restarted and cannot deliver `flow` yet. A listed
    /// circuit needs no planner there, so a key from after the restart suffices.
    pub(crate) fn is_egress_starting(&self, flow: FlowId, route: &Route) -> bool {
        self.is_starting(route.egress)
            && (!self.is_listed_circuit(flow)
                || route.ingress == self.relay && !self.has_key(route.egress))
    }

    fn is_flow_missing(&self, flow: FlowId, egress: RelayId) -> bool {
        let legs = self.missing_legs.range(((flow, 0), RelayId(0))..);
        legs.take_while(|((id, _), _)| *id == flow).any(|&(_, relay)| relay == egress)
    }

    /// Applies the link state to `route` of `flow`, which is intact.
    pub(crate) fn is_route_up(&self, flow: FlowId, route: &Route) -> bool {
        // A route without hops fails only with its relay.
        route.paths.iter().all(|path| self.is_path_in_service(path))
            && !self.is_egress_starting(flow, route)
            && !self.is_flow_missing(flow, route.egress)
            && (route.ingress == self.relay || self.has_link_in_service(route.ingress))
    }

    /// Returns `false` if `relay` has failed, which shows as the loss of all its links.
    pub(crate) fn has_link_in_service(&self, relay: RelayId) -> bool {
        let relay = self.network.relays.get(relay.to_index());
        relay.is_some_and(|relay| relay.ports.iter().any(|&port| self.is_link_in_service(port)))
    }

    fn is_link_in_service(&self, direction: DirectedLinkId) -> bool {
        let link = self.network.links.get(direction.to_link().to_index());
        link.is_some_and(|link| link.state != AdminState::Removed)
            && self.down_links.binary_search(&direction.to_link()).is_err()
    }
}
