//! One emulated application and its connections.

use std::collections::{BTreeMap, VecDeque};

use flatwire_flow::api::{ClientRequest, Priority, RelayEvent, RequestId};
use flatwire_flow::{EndpointConfig, EndpointCore};
use flatwire_model::{EndpointId, FlowId, Network, RelayId};
use rustc_hash::FxHashMap;

use crate::offers::HeldOffers;
use crate::timeline::Action;

/// One attempt to connect an endpoint to a home relay, and the stream that results.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId {
    /// The endpoint that attaches.
    pub endpoint: EndpointId,
    /// One of its home relays.
    pub relay: RelayId,
    /// Increases with each attempt. Inputs for an earlier attempt are ignored.
    pub attempt_index: u32,
}

/// What the driver of a [`Replay`](crate::Replay) must do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReplayOutput {
    /// Open a stream, and answer with `handle_connected` or `handle_disconnected`.
    Connect(ConnectionId),
    /// Write the request to the connection's stream.
    Request(ConnectionId, ClientRequest, Priority),
    /// Close the stream. No answer is needed.
    Disconnect(ConnectionId),
}

impl ReplayOutput {
    /// Returns the connection that this concerns.
    pub fn get_connection(&self) -> ConnectionId {
        let (Self::Connect(connection)
        | Self::Request(connection, ..)
        | Self::Disconnect(connection)) = self;
        *connection
    }
}

pub(crate) enum EndpointInput {
    Connected(ConnectionId),
    Disconnected(ConnectionId),
    Event(ConnectionId, RelayEvent),
    /// An action with its scheduled time.
    Action(u64, Action),
    Reconnect,
}

pub(crate) struct Home {
    pub connection: ConnectionId,
    /// The time of the next attempt, while there is neither an attempt nor a stream.
    pub connect_ns: Option<u64>,
    /// Failed attempts since the last stream.
    pub failure_count: u32,
}

/// A message that lacks a rejection or at least one outcome.
pub(crate) struct OutstandingMessage {
    pub message_index: u32,
    pub remaining_leg_count: usize,
}

pub(crate) struct Endpoint {
    pub id: EndpointId,
    pub core: EndpointCore,
    pub homes: Vec<Home>,
    pub is_ready: bool,
    /// The end of the current pause.
    pub resume_ns: Option<u64>,
    /// Inputs that arrived during the pause.
    pub deferred_inputs: VecDeque<EndpointInput>,
    /// The endpoint's entry in the replay's timer set.
    pub timer_ns: Option<u64>,
    /// Keyed by flow index.
    pub held_offers: BTreeMap<u32, HeldOffers>,
    pub open_requests: FxHashMap<RequestId, u32>,
    /// The scenario index of each outgoing and incoming flow.
    pub flow_indices: FxHashMap<FlowId, u32>,
    pub outstanding_messages: FxHashMap<(FlowId, u64), OutstandingMessage>,
}

impl Endpoint {
    pub(crate) fn new(
        now_ns: u64,
        network: &Network,
        id: EndpointId,
        is_receiver: bool,
        seed: [u8; 32],
    ) -> Self {
        let endpoint = network.get_endpoint(id);
        let config = EndpointConfig::new(&endpoint.name, endpoint.home_relays.len(), is_receiver);
        let homes = endpoint.home_relays.iter().map(|&relay| Home {
            connection: ConnectionId { endpoint: id, relay, attempt_index: 0 },
            connect_ns: Some(now_ns),
            failure_count: 0,
        });
        Self {
            id,
            core: EndpointCore::new(now_ns, config, seed),
            homes: homes.collect(),
            is_ready: false,
            resume_ns: None,
            deferred_inputs: VecDeque::new(),
            timer_ns: None,
            held_offers: BTreeMap::new(),
            open_requests: FxHashMap::default(),
            flow_indices: FxHashMap::default(),
            outstanding_messages: FxHashMap::default(),
        }
    }

    pub(crate) fn find_home(&self, connection: ConnectionId) -> Option<usize> {
        self.homes.iter().position(|home| home.connection == connection)
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        let connect_times = self.homes.iter().filter_map(|home| home.connect_ns);
        let release_times = self.held_offers.values().map(|held| held.release_ns);
        self.resume_ns
            .or_else(|| connect_times.chain(release_times).chain(self.core.poll_timeout()).min())
    }
}
