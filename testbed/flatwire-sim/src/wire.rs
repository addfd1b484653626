//! One direction of a link: send jitter, serialization, latency and loss.

use flatwire_host_trace::Delays;
use flatwire_model::timing::{HOST_LATENCY_NS, LinkLatency, SEND_JITTER_NS};
use flatwire_model::{
    DirectedLinkId, NS_PER_MS, NS_PER_S, NS_PER_US, Network, PACKET_OVERHEAD_BYTES, PortIndex,
};
use flatwire_proto::Slot;
use rand::RngExt;

use crate::partition::Partition;
use crate::{HostTiming, Random};

/// Longest time for which one jitter pattern lasts.
const MAX_EPISODE_NS: u64 = 200 * NS_PER_MS;

/// The port at which a wire ends.
#[derive(Clone, Copy)]
pub(crate) struct Destination {
    pub shard_index: usize,
    pub relay_index: usize,
    pub port: PortIndex,
}

/// The cells of one slot on their way to the neighbor.
pub(crate) struct CellBatch {
    pub destination: Destination,
    /// When the cell at `offset` has arrived completely.
    pub arrival_ns: u64,
    pub cell_spacing_ns: u64,
    pub cell_bytes: usize,
    pub loss_rate: f64,
    pub offset: usize,
    pub buffer: Vec<u8>,
}

#[derive(Clone, Copy)]
enum JitterPattern {
    Small,
    Uniform,
    /// Each slot has the least or the largest delay.
    Bimodal,
    Largest,
}

pub(crate) struct Wire {
    pub is_cut: bool,
    pub loss_rate: f64,
    pub latency_ns: u64,
    /// What a recorded link adds to the least latency. It replaces the jitter patterns.
    pub recorded_delays: Option<Delays>,
    declared: LinkLatency,
    /// The latency of the fastest cells, up to the declared floor.
    base_latency_ns: u64,
    /// How much less than `latency_ns` the next slot takes.
    saved_latency_ns: u64,
    /// The lookahead, if the wire leaves its shard.
    min_latency_ns: u64,
    destination: Destination,
    capacity_bps: u64,
    busy_until_ns: u64,
    last_arrival_ns: u64,
    jitter_pattern: JitterPattern,
    episode_end_ns: u64,
}

impl Wire {
    pub(crate) fn new(
        network: &Network,
        direction: DirectedLinkId,
        loss_rate: f64,
        partition: &Partition,
    ) -> Self {
        let link = network.get_link(direction);
        let (shard_index, relay_index) =
            partition.locations[network.get_receiver(direction).to_index()];
        let is_internal =
            partition.locations[network.get_sender(direction).to_index()].0 == shard_index;
        Self {
            is_cut: false,
            loss_rate,
            latency_ns: link.latency_ns,
            recorded_delays: None,
            declared: LinkLatency::new(link),
            base_latency_ns: link.floor_latency_ns.unwrap_or(link.latency_ns),
            saved_latency_ns: 0,
            min_latency_ns: if is_internal { 0 } else { partition.lookahead_ns },
            destination: Destination {
                shard_index,
                relay_index,
                port: network.get_port(direction.to_reverse()),
            },
            capacity_bps: link.capacity_bps,
            busy_until_ns: 0,
            last_arrival_ns: 0,
            jitter_pattern: JitterPattern::Small,
            episode_end_ns: 0,
        }
    }

    pub(crate) fn is_healthy(&self) -> bool {
        !self.is_cut && self.loss_rate == 0.0 && self.latency_ns <= self.declared.limit_ns
    }

    /// Returns when the host sends `slot`, on its own clock, and draws the latency of its cells.
    pub(crate) fn draw_send_time_ns(
        &mut self,
        slot: &Slot,
        timing: HostTiming,
        random: &mut Random,
    ) -> u64 {
        use JitterPattern::*;
        if timing == HostTiming::Limit && slot.slot_time_ns >= self.episode_end_ns {
            self.jitter_pattern = match self.jitter_pattern {
                Small => [Uniform, Bimodal, Largest][random.random_range(0..3)],
                _ => Small,
            };
            let LinkLatency { least_ns, floor_ns, limit_ns } = self.declared;
            // The clock filter rises during an episode, and must stay under the floor.
            let slowest_ns = (floor_ns - HOST_LATENCY_NS).min(limit_ns);
            if self.episode_end_ns == 0 || random.random_bool(0.05) {
                self.base_latency_ns = if random.random() { least_ns } else { slowest_ns };
            }
            self.episode_end_ns = slot.slot_time_ns + random.random_range(0..MAX_EPISODE_NS);
        }
        let limit_ns = (slot.slot_time_ns + SEND_JITTER_NS).saturating_sub(slot.release_ns);
        let delay_ns = match self.jitter_pattern {
            Small => random.random_range(0..20 * NS_PER_US),
            Uniform => random.random_range(0..=limit_ns),
            Bimodal => limit_ns * u64::from(random.random::<bool>()),
            Largest => limit_ns,
        };
        // The latest sends also have the longest latency.
        let jitter_ns = self.declared.limit_ns - self.base_latency_ns;
        self.saved_latency_ns = match self.jitter_pattern {
            Small => jitter_ns,
            _ => jitter_ns - jitter_ns * delay_ns / limit_ns.max(1),
        };
        slot.release_ns + delay_ns
    }

    /// Puts the cells in `buffer` on the wire at virtual time `send_ns`. Cells stay in order.
    pub(crate) fn send_cells(
        &mut self,
        send_ns: u64,
        cell_bytes: usize,
        buffer: Vec<u8>,
    ) -> CellBatch {
        let cell_spacing_ns =
            (cell_bytes as u64 + PACKET_OVERHEAD_BYTES) * 8 * NS_PER_S / self.capacity_bps;
        let duration_ns = cell_spacing_ns * (buffer.len() / cell_bytes) as u64;
        let start_ns = self.busy_until_ns.max(send_ns);
        let latency_ns = match &self.recorded_delays {
            // A recorded delay includes the time to transmit a packet.
            Some(delays) => {
                self.latency_ns.saturating_sub(self.declared.jitter_ns())
                    + delays.get_delay_ns(start_ns).saturating_sub(cell_spacing_ns)
            }
            None => self.latency_ns.saturating_sub(self.saved_latency_ns),
        };
        let first_bit_ns = self.last_arrival_ns.max(start_ns + latency_ns.max(self.min_latency_ns));
        self.busy_until_ns = start_ns + duration_ns;
        self.last_arrival_ns = first_bit_ns + duration_ns;
        CellBatch {
            destination: self.destination,
            arrival_ns: first_bit_ns + cell_spacing_ns,
            cell_spacing_ns,
            cell_bytes,
            loss_rate: if self.is_cut { 1.0 } else { self.loss_rate },
            offset: 0,
            buffer,
        }
    }
}
