//! What an [`Edge`](crate::Edge) requests from the rest of its relay.

use std::sync::Arc;

use flatwire_control::PeerBody;
use flatwire_control::messages::{ClientDifferences, Operation, OperationToken};
use flatwire_flow::api::{Priority, RelayEvent};
use flatwire_model::{FlowId, FlowState, OutboundRecord, RelayId};
use serde::{Deserialize, Serialize};

/// Identifies a client connection. Within a boot, an endpoint's later connection has a higher one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// An output of [`Edge::poll_output`](crate::Edge::poll_output).
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "boxing would allocate for each record")]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum EdgeOutput {
    /// For the forwarder.
    Record(OutboundRecord),
    /// For a client. The driver never drops an event: it closes a connection whose queue is full,
    /// and closes the connection after [`RelayEvent::Detached`].
    Event { connection: ConnectionId, event: RelayEvent, priority: Priority },
    /// A [`RelayEvent::Receipt`] whose sender has disconnected, for the event log.
    UnreportedReceipt(RelayEvent),
    /// The first state of an outgoing circuit's routes, or a change of it, for the event log.
    CircuitRoutes { flow: FlowId, state: FlowState },
    /// For `RelayControl::submit_operation`. Tokens count up from 0.
    Operation { token: OperationToken, operation: Operation },
    /// For `RelayControl::send_to_relay`.
    PeerMessage { peer: RelayId, body: PeerBody },
    /// For `RelayControl::report_client_differences`, after each change.
    ClientDifferences(Arc<ClientDifferences>),
    /// For `RelayControl::handle_missing_key`.
    MissingKey { peer: RelayId },
}

/// A summary of the edge's state, for status output and metrics.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EdgeStatus {
    /// The clients that are connected.
    pub connection_count: usize,
    /// The installed flows for which this relay is an ingress.
    pub ingress_flow_count: usize,
    /// The installed flows for which it is an egress.
    pub egress_flow_count: usize,
    /// Ingress flows with fewer routes in service than requested, but one to each destination.
    pub degraded_flow_count: usize,
    /// Ingress flows with a destination that has no route in service.
    pub down_flow_count: usize,
    /// Totals since boot.
    pub counters: EdgeCounters,
}

/// The ages of one flow's messages when an egress passed them to a receiver, since the flow was
/// installed there. An age is an upper limit of the time since the application sent the message.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct FlowLatency {
    /// The messages that were passed on.
    pub message_count: u64,
    /// The sum of their ages.
    pub total_age_ns: u64,
    /// The largest age.
    pub max_age_ns: u64,
    /// The age of the latest message.
    pub last_age_ns: u64,
    /// Time since the last message.
    pub idle_ns: u64,
}

impl FlowLatency {
    pub(crate) fn record_age(&mut self, age_ns: u64) {
        self.message_count += 1;
        self.total_age_ns = self.total_age_ns.saturating_add(age_ns);
        self.max_age_ns = self.max_age_ns.max(age_ns);
        self.last_age_ns = age_ns;
    }
}

/// Totals since boot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EdgeCounters {
    /// The messages that the ingress put on their routes.
    pub accepted_message_count: u64,
    /// The messages that it rejected.
    pub rejected_message_count: u64,
    /// Receipts at the ingress that confirm a message for one destination.
    pub confirmed_message_count: u64,
    /// Messages that the egress passed to a receiver.
    pub delivered_message_count: u64,
    /// Messages that expired at the egress without reaching a receiver.
    pub discarded_message_count: u64,
    /// Those of them whose carried age was past the bound on arrival. The others lacked a receiver or a fragment.
    pub late_message_count: u64,
    /// Messages that a receiver of this relay gave up, because they or their successors were about to expire.
    pub receiver_failed_message_count: u64,
    /// Fragments that another route had already supplied.
    pub duplicate_fragment_count: u64,
    /// Messages that the egress passed to a receiver before a booked route had supplied them.
    pub copy_message_count: u64,
    /// Fragments that were past their bound on arrival.
    pub expired_fragment_count: u64,
    /// Fragments that were malformed, replayed, not authentic or for an unknown flow.
    pub invalid_fragment_count: u64,
    /// The size of the receipts that the egress sent.
    pub sent_receipt_bytes: u64,
}
