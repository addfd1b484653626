//! The counters of one measured interval.

use std::time::Instant;

use flatwire_proto::LinkStatistics;

use crate::relay::host::{CpuTicks, ProbeResult};

/// The cumulative counters at one instant.
pub(crate) struct Snapshot {
    pub time: Instant,
    pub links: Vec<LinkStatistics>,
    pub cells_per_slot: u64,
    pub delivered_record_count: u64,
    /// Receive, fill and send time.
    pub activity_ns: [u64; 3],
    pub cpu_ticks: CpuTicks,
    /// Since the previous snapshot.
    pub max_lateness_ns: u64,
}

/// The difference between two snapshots.
pub(crate) struct Block {
    pub duration_ns: u64,
    pub sent_cell_count: u64,
    pub received_cell_count: u64,
    pub late_cell_count: u64,
    pub delivered_record_count: u64,
    pub activity_ns: [u64; 3],
    pub cpu_ticks: CpuTicks,
    pub max_lateness_ns: u64,
    pub probe: Option<ProbeResult>,
}

impl Block {
    pub(crate) fn new(start: &Snapshot, end: &Snapshot, probe: Option<ProbeResult>) -> Self {
        let count = |get: fn(&LinkStatistics) -> u64| {
            end.links.iter().map(get).sum::<u64>() - start.links.iter().map(get).sum::<u64>()
        };
        let late_slot_count = count(|link| link.late_slots + link.skipped_slots + link.send_errors);
        Self {
            duration_ns: (end.time - start.time).as_nanos() as u64,
            sent_cell_count: count(|link| link.sent_cells),
            received_cell_count: count(|link| link.received_cells),
            late_cell_count: late_slot_count * end.cells_per_slot,
            delivered_record_count: end.delivered_record_count - start.delivered_record_count,
            activity_ns: subtract_counters(end.activity_ns, start.activity_ns),
            cpu_ticks: subtract_counters(end.cpu_ticks, start.cpu_ticks),
            max_lateness_ns: end.max_lateness_ns,
            probe,
        }
    }
}

fn subtract_counters<const N: usize>(end: [u64; N], start: [u64; N]) -> [u64; N] {
    std::array::from_fn(|index| end[index].saturating_sub(start[index]))
}
