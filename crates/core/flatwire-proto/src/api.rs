//! Inputs and outputs of the [`Forwarder`](crate::Forwarder).

use std::sync::Arc;

use flatwire_model::{ClockPause, InboundRecord, Network, OutboundRecord, PortIndex, Schedule};
use serde::{Deserialize, Serialize};

use crate::{FloodTable, KeyExchangeCommand, KeyExchangeEvent, RouteSource};

/// A request from the rest of the relay.
#[derive(Debug)]
pub enum ForwarderCommand {
    /// Queues a record on the first link of its path.
    Send(OutboundRecord),
    /// Like [`Self::Send`], for a record that has waited in the [`RecordFeeder`](crate::RecordFeeder).
    /// It keeps its claim on the link and the source that its route had.
    SendHeld(OutboundRecord, RouteSource),
    /// Like [`Self::SendHeld`], for a spare copy, or a record that has lost its claim in a stall.
    SendOverdue(OutboundRecord, RouteSource),
    /// An output of [`LinkKeyExchange`](crate::LinkKeyExchange).
    KeyExchange(KeyExchangeCommand),
    /// Adds, removes and reschedules links. This is the only command that allocates.
    SetNetwork(Arc<Network>),
    /// Follows [`Self::SetNetwork`], with the distances of that network.
    SetFloodTable(Arc<FloodTable>),
    /// Applies to the guaranteed records of later [`Self::Send`] commands.
    SetRouteSource(RouteSource),
    /// Reports the revision number of a committed circuit table, which the neighbors then learn.
    AnnounceRevision(u32),
    /// Reports whether a link of the grid is out of service, so that spare copies avoid it.
    SetLinkDown(flatwire_model::LinkId, bool),
    /// Requests one [`ForwarderEvent::Statistics`] per link.
    ReportStatistics,
}

/// A notification to the rest of the relay.
#[derive(Debug)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum ForwarderEvent {
    /// A record whose path ends here.
    Record(InboundRecord),
    /// An input for [`LinkKeyExchange`](crate::LinkKeyExchange).
    KeyExchange(KeyExchangeEvent),
    /// The state of a link changed. Every link starts as [`LinkState::Connecting`].
    LinkState { port: PortIndex, state: LinkState },
    /// Whether the link, while it is out of service, only exceeds its latency by some tens of milliseconds.
    /// It then still suits control records. Every link starts with `false`.
    SlowLink { port: PortIndex, is_only_slow: bool },
    /// The relay's clock was stopped. No origin of a [`Self::Record`] allows for that.
    /// A pause of unknown length is reported as at least the largest bound of a flow.
    ClockPause(ClockPause),
    /// The reply to [`ForwarderCommand::ReportStatistics`].
    Statistics { port: PortIndex, statistics: LinkStatistics },
}

/// Whether routes may rely on a link. Records are forwarded in every state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkState {
    /// The first round trip with this run of the neighbor is not complete.
    #[default]
    Connecting,
    /// Routes may rely on the link.
    InService,
    /// No cell arrives.
    Silent,
    /// Cells arrive, but the neighbor receives none.
    OneWay,
    /// Every cell of one direction exceeds the declared latency limit.
    HighLatency,
    /// Too many cells are lost for retransmission to repair.
    HighLoss,
    /// The link works again and waits for its hold-down timer.
    HoldDown,
    /// The network description no longer has the link.
    Removed,
}

impl LinkState {
    /// Returns whether the state is [`Self::InService`].
    pub fn is_in_service(self) -> bool {
        self == Self::InService
    }
}

/// One send slot of a link. All times are on the relay's clock and independent of the payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot {
    /// The link's index on this relay.
    pub port: PortIndex,
    /// Gives the size and number of the slot's cells.
    pub schedule: Schedule,
    /// The slot's time in the published schedule.
    pub slot_time_ns: u64,
    /// The slot time, or later while catching up. Pass everything that arrived by this time to the
    /// forwarder, then fill the slot.
    pub prepare_ns: u64,
    /// The earliest send time. It equals `prepare_ns` until the slot is filled.
    pub release_ns: u64,
}

/// Counters of one link since it was added, and its current condition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkStatistics {
    /// Whether routes may rely on the link.
    pub state: LinkState,
    /// The filtered least round trip, or 0 if it is unknown.
    pub round_trip_ns: u64,
    /// The measured counterpart of the declared floor latency, or 0 if it is unknown.
    pub floor_latency_ns: u64,
    /// The records that wait now.
    pub queued_records: u64,
    /// The cells that were sent.
    pub sent_cells: u64,
    /// The cells that were received.
    pub received_cells: u64,
    /// Received cells whose estimated latency exceeded the declared limit.
    pub delayed_cells: u64,
    /// Cell indices that were skipped by the neighbor or did not arrive in order.
    pub lost_cells: u64,
    /// Datagrams of an impossible size or that failed authentication. Includes the padding that a
    /// neighbor sends before it has a session.
    pub rejected_cells: u64,
    /// Authentic cells that were duplicated, reordered or replayed.
    pub replayed_cells: u64,
    /// Authentic cells with invalid content.
    pub malformed_cells: u64,
    /// Slots sent more than 1 ms after their slot time.
    pub late_slots: u64,
    /// Slots never sent because a stall exceeded the catch-up limit.
    pub skipped_slots: u64,
    /// The longest time by which a slot was sent late.
    pub max_lateness_ns: u64,
    /// Slots in which the socket refused a cell.
    pub send_errors: u64,
    /// Slots in which more datagrams arrived than the receive limit allows.
    pub receive_limited_slots: u64,
    /// The bytes of guaranteed records that were sent.
    pub guaranteed_bytes: u64,
    /// The bytes of control records that were sent.
    pub control_bytes: u64,
    /// Bytes of overdue and retransmitted guaranteed records.
    pub spare_bytes: u64,
    /// Bytes of spare copies.
    pub copy_bytes: u64,
    /// Spare copies received, duplicates included.
    pub received_copies: u64,
    /// Spare copies that expired in the queue or met a full one.
    pub dropped_copies: u64,
    /// The records that left after their deadline.
    pub overdue_records: u64,
    /// The records that were sent again after a loss.
    pub retransmitted_records: u64,
    /// Records that expired or met a full queue.
    pub dropped_records: u64,
    /// Received records whose next port does not exist.
    pub unroutable_records: u64,
    /// Sessions established, rekeys included.
    pub handshakes: u64,
}
