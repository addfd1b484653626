//! The part of the network description that one link needs.

use flatwire_model::time_grid::compute_slot_phase_ns;
use flatwire_model::timing::LinkLatency;
use flatwire_model::{AdminState, ClusterVersion, DirectedLinkId, NS_PER_S, Network, Schedule};

use crate::slot_offsets::LinkSlots;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LinkConfig {
    pub schedule: Schedule,
    /// The neighbor's published schedule. Slot times follow its announced timeline instead.
    pub inbound_schedule: Schedule,
    pub latency: LinkLatency,
    pub capacity_bps: u64,
    /// Slot times are congruent to the sum of the relay's phase and the link's offset, modulo the period.
    pub phase_ns: u64,
    pub offset_ns: u64,
    /// Whether this end starts the handshakes.
    pub is_initiator: bool,
    /// Whether ages omit a reverse cell's serialization. The grants of releases before 0.13.0 have no room for it.
    pub credits_serialization: bool,
}

impl LinkConfig {
    /// Returns `None` if the link or one of its relays is removed.
    pub(crate) fn new(network: &Network, direction: DirectedLinkId) -> Option<Self> {
        let link = network.get_link(direction);
        let [a, b] = link.relays.map(|relay| network.get_relay(relay).state);
        (![link.state, a, b].contains(&AdminState::Removed)).then(|| Self {
            schedule: network.get_schedule(direction),
            inbound_schedule: network.get_schedule(direction.to_reverse()),
            latency: LinkLatency::new(link),
            capacity_bps: link.capacity_bps,
            phase_ns: compute_slot_phase_ns(network.get_sender(direction)),
            offset_ns: 0,
            is_initiator: direction.to_side() == 0,
            credits_serialization: network.cluster_version < ClusterVersion::V4,
        })
    }

    pub(crate) fn get_slots(&self) -> LinkSlots {
        LinkSlots { schedules: [self.schedule, self.inbound_schedule], offset_ns: self.offset_ns }
    }

    /// Returns the first slot time at or after `time_ns`.
    pub(crate) fn align_slot_time_ns(&self, time_ns: u64) -> u64 {
        let period_ns = self.schedule.period_ns();
        time_ns + (self.phase_ns + self.offset_ns + period_ns - time_ns % period_ns) % period_ns
    }

    /// Returns how long the link takes to transmit one slot of `schedule`.
    pub(crate) fn compute_serialization_ns(&self, schedule: Schedule) -> u64 {
        (schedule.slot_wire_bits() * NS_PER_S).div_ceil(self.capacity_bps)
    }

    /// Returns the time from a message to its reply, slot waits and serialization included.
    pub(crate) fn compute_reply_time_ns(&self) -> u64 {
        2 * (self.latency.limit_ns + self.schedule.period_ns() + self.inbound_schedule.period_ns())
    }
}
