//! Records as they pass between the forwarder and the rest of a relay, and their sizes in cells.

use arrayvec::ArrayVec;

use crate::budget::BudgetIndex;
use crate::datagram::ControlPriority;
use crate::ids::{PortIndex, RelayId};
use crate::schedule::Schedule;

/// Most hops of a guaranteed path.
pub const MAX_HOP_COUNT: usize = 16;
/// Most hops of a control path.
pub const MAX_CONTROL_HOP_COUNT: usize = 32;
/// Largest record body.
pub const MAX_RECORD_BODY_BYTES: usize = 304;
/// Size of a guaranteed record's header, without its path.
pub const RECORD_HEADER_BYTES: usize = 7;
/// Size of one hop in a guaranteed record's path.
pub const HOP_ENTRY_BYTES: usize = 2;
/// Largest encoded record of any kind.
pub const MAX_RECORD_BYTES: usize = compute_record_bytes(MAX_RECORD_BODY_BYTES, MAX_HOP_COUNT);
/// Smallest encoded record that admission books.
pub const MIN_BOOKED_RECORD_BYTES: usize =
    compute_record_bytes(crate::envelope::ENVELOPE_BYTES + 1, 1);
/// Most guaranteed bytes by which any record in progress can delay one with an earlier deadline.
/// Control, overdue and retransmitted records are preempted at each cell, so they add nothing.
pub const MAX_BLOCKING_BYTES: usize = MAX_RECORD_BYTES - 1;
/// Bytes of a cell that carry no record: cell index, sealed header and authentication tag.
pub const CELL_OVERHEAD_BYTES: usize = 28;

/// Returns a guaranteed record's size on a link, where `remaining_hop_count` includes that link.
/// The record carries only the hops that follow.
pub const fn compute_record_bytes(body_bytes: usize, remaining_hop_count: usize) -> usize {
    RECORD_HEADER_BYTES + HOP_ENTRY_BYTES * remaining_hop_count.saturating_sub(1) + body_bytes
}

impl Schedule {
    /// Returns the record bytes that one slot carries.
    pub fn slot_payload_bytes(&self) -> u64 {
        (u64::from(self.cell_bytes) - CELL_OVERHEAD_BYTES as u64) * u64::from(self.cells_per_slot)
    }

    /// Returns the mean bytes per slot in which control records precede guaranteed records. A large
    /// slot needs a smaller part, since its guaranteed records fill it only in brief bursts.
    pub fn slot_control_bytes(&self) -> u64 {
        let payload_bytes = self.slot_payload_bytes();
        payload_bytes.div_ceil(16).min(68 + payload_bytes / 64)
    }

    /// Returns the mean bytes per slot that the ledger may reserve.
    pub fn slot_guaranteed_bytes(&self) -> u64 {
        self.slot_payload_bytes() - self.slot_control_bytes()
    }
}

/// The content of a record, which the forwarder does not interpret.
pub type RecordBody = ArrayVec<u8, MAX_RECORD_BODY_BYTES>;

/// One hop of a guaranteed path, as records carry it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HopEntry {
    /// The link on which the record leaves a relay.
    pub port: PortIndex,
    /// The longest time that it may wait for that link.
    pub budget: BudgetIndex,
}

/// Where a spare copy goes. The forwarders choose its path to `egress`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyHeader {
    /// A relay that can open the copy.
    pub egress: RelayId,
    /// Its rank among the copies that wait for a link.
    pub priority: CopyPriority,
    /// Set if relays also flood the copy: a second relay that can open it, or else `egress`.
    pub flood_egress: Option<RelayId>,
}

/// The kinds of spare copies, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CopyPriority {
    /// The copy of a trip that has no booked route in service.
    Urgent,
    /// The copy of any other trip.
    Trip,
    /// The copy of a message of another class, whose booked routes may not suffice.
    Other,
    /// The copy of an alarm whose routes are in service. It is only flooded, and an egress limits their rate.
    Optional,
}

impl CopyPriority {
    /// Every priority, in order.
    pub const ALL: [Self; 4] = [Self::Urgent, Self::Trip, Self::Other, Self::Optional];
}

/// A record that originates at this relay. A path is not empty and starts with a local port.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum OutboundRecord {
    /// Part of a message, within a reservation.
    Guaranteed {
        path: ArrayVec<HopEntry, MAX_HOP_COUNT>,
        /// The local time at which the message's age was zero.
        origin_ns: u64,
        /// The part of the relay's total pause time that `origin_ns` allows for.
        included_pause_ns: u64,
        /// The spaced start time on the first hop.
        nominal_start_ns: u64,
        body: RecordBody,
    },
    /// A spare copy, which takes only capacity that would be padding.
    Copy {
        header: CopyHeader,
        origin_ns: u64,
        included_pause_ns: u64,
        /// The age at which relays drop the copy.
        max_age_ns: u64,
        body: RecordBody,
    },
    /// Part of the control traffic.
    Control {
        path: ArrayVec<PortIndex, MAX_CONTROL_HOP_COUNT>,
        priority: ControlPriority,
        body: RecordBody,
    },
    /// A fragment of a bulk packet, which takes only the padding that all other records leave.
    Bulk { path: ArrayVec<PortIndex, MAX_HOP_COUNT>, body: RecordBody },
}

/// A record whose path ends at this relay.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum InboundRecord {
    /// A fragment of a message, from a booked route or a spare copy. The sealed body tells which.
    Guaranteed {
        /// A local time no later than the one at which the message's age was zero, or 0 if the age
        /// is unknown or above every bound. It allows for each pause that was reported before the record.
        origin_ns: u64,
        age_excess: crate::AgeExcess,
        body: RecordBody,
    },
    /// Part of the control traffic.
    Control {
        /// The port on which the record arrived.
        port: PortIndex,
        priority: ControlPriority,
        body: RecordBody,
    },
    /// A fragment of a bulk packet.
    Bulk { body: RecordBody },
}
