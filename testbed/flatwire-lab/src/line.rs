//! The spacing that a line's rate gives to packets.

use flatwire_model::{NS_PER_S, NS_PER_US, PACKET_OVERHEAD_BYTES};

/// Ethernet checksum, preamble and inter-frame gap, which the kernel's packet length omits.
pub(crate) const ETHERNET_FRAMING_BYTES: u64 = 24;
/// A packet may start this long before the line is free. That covers the latency of a kernel timer,
/// which would otherwise reduce the rate, and leaves the relay's own spacing visible on a fast line.
const MAX_LEAD_NS: u64 = 125 * NS_PER_US;

pub(crate) fn compute_serialization_ns(payload_bytes: usize, capacity_bps: u64) -> u64 {
    (payload_bytes as u64 + PACKET_OVERHEAD_BYTES) * 8 * NS_PER_S / capacity_bps
}

/// Returns the size of a token bucket that spaces cells of `cell_bytes` like a [`LineSpacer`].
pub(crate) fn compute_burst_bytes(cell_bytes: u16, capacity_bps: u64) -> u64 {
    u64::from(cell_bytes)
        + PACKET_OVERHEAD_BYTES
        + (capacity_bps / 8 * MAX_LEAD_NS).div_ceil(NS_PER_S)
}

/// Computes when packets start on a line.
pub(crate) struct LineSpacer {
    capacity_bps: u64,
    busy_until_ns: u64,
}

impl LineSpacer {
    pub(crate) fn new(capacity_bps: u64) -> Self {
        Self { capacity_bps, busy_until_ns: 0 }
    }

    /// Returns the start of a packet that was sent at `sent_ns`.
    pub(crate) fn add_packet(&mut self, sent_ns: u64, payload_bytes: usize) -> u64 {
        let start_ns = sent_ns.max(self.busy_until_ns.saturating_sub(MAX_LEAD_NS));
        self.busy_until_ns = self.busy_until_ns.max(sent_ns)
            + compute_serialization_ns(payload_bytes, self.capacity_bps);
        start_ns
    }
}
