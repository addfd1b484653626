//! Fixed allowances of the delay bound. The forwarder and the admission test both use them.

use crate::ids::DirectedLinkId;
use crate::network::Network;
use crate::units::{NS_PER_MS, NS_PER_S, NS_PER_US};

/// Longest time before a slot at which the pacer stops accepting records for it.
pub const GUARD_NS: u64 = 300 * NS_PER_US;
/// Longest time by which a cell may leave after its slot time, dither included.
pub const SEND_JITTER_NS: u64 = NS_PER_MS;
/// Allowance for the error of the receiver's slot-to-clock mapping.
pub const FILTER_ERROR_NS: u64 = 50 * NS_PER_US;
/// How far the minimum filter may sit above the declared latency while a link is in service.
pub const FILTER_MARGIN_NS: u64 = 300 * NS_PER_US;
/// Resolution of the slack field.
pub const SLACK_QUANTUM_NS: u64 = 8 * NS_PER_US;
/// Largest slew of the minimum filter.
pub const FILTER_SLEW_PPM: u64 = 500;
/// Largest rate error of a relay's monotonic clock.
pub const CLOCK_DRIFT_PPM: u64 = 100;
/// Allowance from the sending application to the ingress pacer.
pub const INGRESS_ALLOWANCE_NS: u64 = NS_PER_MS;
/// Allowance from the egress pacer to the receiving application.
pub const EGRESS_ALLOWANCE_NS: u64 = 2 * NS_PER_MS;
/// Sender jitter that policing tolerates.
pub const POLICING_TOLERANCE_NS: u64 = 10 * NS_PER_MS;
/// Largest bound of a flow. A longer deadline is granted with this bound.
pub const MAX_BOUND_NS: u64 = 4 * NS_PER_S;

/// The parts of one hop's delay that do not depend on the flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HopTiming {
    /// `deadline = nominal start + scheduling_ns + budget` is the latest slot time for a record's
    /// last byte. The budget includes the wait for a slot.
    pub scheduling_ns: u64,
    /// `next nominal start = deadline on the receiver's clock + jitter_ns`.
    pub jitter_ns: u64,
    /// Most time that mapping the deadline to the receiver's clock adds.
    pub transit_ns: u64,
}

impl HopTiming {
    /// Computes the allowances of `direction`.
    pub fn new(network: &Network, direction: DirectedLinkId) -> Self {
        let link = network.get_link(direction);
        let schedule = network.get_schedule(direction);
        let serialization_ns = (schedule.slot_wire_bits() * NS_PER_S).div_ceil(link.capacity_bps);
        Self {
            scheduling_ns: GUARD_NS,
            jitter_ns: SEND_JITTER_NS + serialization_ns + FILTER_ERROR_NS,
            transit_ns: link.latency_ns + FILTER_MARGIN_NS + SLACK_QUANTUM_NS,
        }
    }

    /// Returns the hop's worst-case delay without its budget.
    pub fn total_ns(&self) -> u64 {
        self.scheduling_ns + self.jitter_ns + self.transit_ns
    }
}
