//! Fixed allowances of the delay bound. The forwarder and the admission test both use them.

pub mod window_work;

use crate::ids::DirectedLinkId;
use crate::network::{Link, Network};
use crate::schedule::Schedule;
use crate::units::{NS_PER_MS, NS_PER_S, NS_PER_US};

/// Longest time from a slot time until the slot's cells leave. The slot is filled within it.
pub const SEND_JITTER_NS: u64 = NS_PER_MS;
/// Longest time for which a relay leaves a received cell unread.
pub const MAX_READ_INTERVAL_NS: u64 = 1_250 * NS_PER_US;
/// Allowance for the error of the receiver's slot-to-clock mapping.
pub const FILTER_ERROR_NS: u64 = 50 * NS_PER_US;
/// Allowance of an age for the drift between a late slot's time and its release, up to 50 ms later.
pub const AGE_MARGIN_NS: u64 = 10 * NS_PER_US;
/// What the network stacks of a link's two hosts add to even the fastest cell.
pub const HOST_LATENCY_NS: u64 = 150 * NS_PER_US;
/// Resolution of the slack and age fields.
pub const SLACK_QUANTUM_NS: u64 = 8 * NS_PER_US;
/// Largest slew of the mapping of a neighbor's deadlines.
pub const FILTER_SLEW_PPM: u64 = 500;
/// Largest rate error of a relay's monotonic clock.
pub const CLOCK_DRIFT_PPM: u64 = 100;
/// The interval at which a relay's event loop reads its clients and its pacer. Both allowances include it.
pub const MIN_TICK_NS: u64 = 500 * NS_PER_US;
/// That interval if every period of the relay is a multiple of it, so that the ticks can follow the slots.
pub const MAX_TICK_NS: u64 = NS_PER_MS;
/// Most frames of one direction of an attachment in a tick. Those of the default size take 0.2 ms at 1 Gbit/s.
pub const MAX_TICK_FRAME_COUNT: u8 = 8;
/// The median time by which a proxy's frame precedes the tick. It absorbs the jitter of both hosts.
pub const FRAME_LEAD_NS: u64 = 100 * NS_PER_US;
/// The time from the start of a padded tick to the write of its frames.
pub const FRAME_WRITE_DELAY_NS: u64 = 200 * NS_PER_US;
/// Allowance from the sending application to the ingress pacer.
pub const INGRESS_ALLOWANCE_NS: u64 = NS_PER_MS;
/// Allowance from a cell's arrival at the egress to the receiving application.
pub const EGRESS_ALLOWANCE_NS: u64 = 2 * NS_PER_MS;
/// A relay's clock less that of a client on its host. It exceeds every age, so that origin times are positive.
pub const RELAY_CLOCK_OFFSET_NS: u64 = 1_000_000 * NS_PER_MS;
/// After a clock pause, a relay reads what its clients sent during the pause within this time.
pub const PAUSE_BACKLOG_NS: u64 = 50 * NS_PER_MS;
/// Sender jitter that policing tolerates.
pub const POLICING_TOLERANCE_NS: u64 = 10 * NS_PER_MS;
/// Largest bound of a flow. A longer deadline is granted with this bound.
pub const MAX_BOUND_NS: u64 = 4 * NS_PER_S;

/// The one-way latencies of a link, without serialization.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkLatency {
    /// No cell is faster.
    pub least_ns: u64,
    /// The clock filter's minimum stays under this. At least [`HOST_LATENCY_NS`] above `least_ns`.
    pub floor_ns: u64,
    /// No cell is slower.
    pub limit_ns: u64,
}

impl LinkLatency {
    /// Returns the declared latencies of `link`.
    pub fn new(link: &Link) -> Self {
        let least_ns = link.min_latency_ns.min(link.latency_ns);
        let floor_ns = link.floor_latency_ns.unwrap_or(link.latency_ns);
        Self {
            least_ns,
            floor_ns: floor_ns.max(least_ns + HOST_LATENCY_NS),
            limit_ns: link.latency_ns,
        }
    }

    /// Returns by how much the latencies of two cells can differ.
    pub fn jitter_ns(&self) -> u64 {
        self.limit_ns - self.least_ns
    }

    /// Returns by how much the clock filter's minimum can exceed the least latency.
    pub fn filter_excess_ns(&self) -> u64 {
        self.floor_ns - self.least_ns
    }

    /// Returns the most that mapping a time to the receiver's clock adds.
    pub fn compute_mapping_ns(&self) -> u64 {
        self.filter_excess_ns() + FILTER_ERROR_NS + SLACK_QUANTUM_NS
    }

    /// Returns the most that the link adds to an age, without [`compute_reverse_cell_ns`] and the drift
    /// since the neighbor's report.
    pub fn compute_age_error_ns(&self) -> u64 {
        self.filter_excess_ns() + AGE_MARGIN_NS + SLACK_QUANTUM_NS
    }
}

/// Returns the longest time between two reports of a relay that sends on `schedule`.
pub fn compute_status_interval_ns(schedule: Schedule) -> u64 {
    (50 * NS_PER_MS).max(16 * schedule.period_ns())
}

/// Returns the serialization time of one cell in the reverse of `direction`. A hop's age is its round
/// trip less the least latency, so it can include this time.
pub fn compute_reverse_cell_ns(network: &Network, direction: DirectedLinkId) -> u64 {
    let cell = Schedule { cells_per_slot: 1, ..network.get_schedule(direction.to_reverse()) };
    (cell.slot_wire_bits() * NS_PER_S).div_ceil(network.get_link(direction).capacity_bps)
}

/// The parts of one hop's delay that do not depend on the flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HopTiming {
    /// The time that the link takes to transmit one slot.
    pub serialization_ns: u64,
    /// The limit of a cell's latency.
    pub latency_ns: u64,
    /// Most time that mapping a deadline to the receiver's clock adds.
    pub mapping_ns: u64,
}

impl HopTiming {
    /// Computes the allowances of `direction`.
    pub fn new(network: &Network, direction: DirectedLinkId) -> Self {
        let link = network.get_link(direction);
        let (schedule, latency) = (network.get_schedule(direction), LinkLatency::new(link));
        Self {
            serialization_ns: (schedule.slot_wire_bits() * NS_PER_S).div_ceil(link.capacity_bps),
            latency_ns: latency.limit_ns,
            mapping_ns: latency.compute_mapping_ns(),
        }
    }

    /// Returns the most time from a record's deadline on this hop to its next nominal start.
    pub fn total_ns(&self) -> u64 {
        SEND_JITTER_NS + self.serialization_ns + self.latency_ns + self.mapping_ns
    }
}
