//! Compares a port's transmit counter with the cells sent, which exposes a path around the firewall.
//!
//! The excess, the port's packets less the relay's, is the sum of three terms. Foreign packets raise
//! it for good, and lost cells lower it for good. Cells that wait in a queue, or that the driver has
//! not yet counted, lower it for a while. So the excess of a healthy port never passes its earlier peak
//! by more than it has been seen to fall.

use std::time::{Duration, Instant};

/// The time over which a peak is taken. It covers drivers that update their counters once a second.
const WINDOW: Duration = Duration::from_secs(2);
/// The tolerance includes this part of a window's packets, which is 4 ms of them, for a short queue.
const QUEUED_PACKET_DIVISOR: i64 = 500;
/// The tolerance includes this many packets, for sends that overlap a reading of the counters.
const MIN_TOLERANCE_COUNT: i64 = 2;
/// The most header bytes that a driver counts with a cell.
const MAX_HEADER_BYTES: i64 = 100;
/// How long the fault outlasts the last foreign packet.
const FAULT_DURATION: Duration = Duration::from_secs(15);

/// The totals of one port at one time. The relay's are read after the port's.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sample {
    pub port_packet_count: i64,
    pub port_bytes: i64,
    pub cell_count: i64,
    /// Equals `cell_count` if a queueing discipline may split some batches.
    pub batch_count: i64,
}

/// What a port's driver counts as one packet.
#[derive(Clone, Copy, PartialEq)]
enum Unit {
    Cell,
    /// A virtual device passes a GSO batch on whole.
    Batch,
}

impl Sample {
    fn compute_excess(&self, unit: Unit) -> i64 {
        self.port_packet_count
            - if unit == Unit::Batch { self.batch_count } else { self.cell_count }
    }
}

#[derive(Clone, Copy)]
struct Limit {
    unit: Unit,
    max_excess: i64,
    tolerance: i64,
}

/// The comparison for one port and one set of links.
pub(crate) struct CounterComparison {
    max_cell_bytes: i64,
    window_start: Instant,
    window: Vec<Sample>,
    /// `None` during the first window.
    limit: Option<Limit>,
    fault_end: Instant,
}

impl CounterComparison {
    pub(crate) fn new(now: Instant, max_cell_bytes: u16) -> Self {
        let max_cell_bytes = max_cell_bytes.into();
        Self { max_cell_bytes, window_start: now, window: Vec::new(), limit: None, fault_end: now }
    }

    /// Returns whether the port has sent foreign packets within [`FAULT_DURATION`].
    pub(crate) fn handle_sample(&mut self, now: Instant, sample: Sample) -> bool {
        if let Some(limit) = &mut self.limit
            && let excess = sample.compute_excess(limit.unit)
            && excess > limit.max_excess
        {
            limit.max_excess = excess + limit.tolerance;
            self.fault_end = now + FAULT_DURATION;
        }
        self.window.push(sample);
        if now >= self.window_start + WINDOW && self.window.len() > 2 {
            let mut limit = self.compute_limit();
            if let Some(previous) = self.limit.filter(|previous| previous.unit == limit.unit) {
                limit.max_excess = limit.max_excess.min(previous.max_excess);
            }
            (self.limit, self.window_start) = (Some(limit), now);
            self.window.drain(..self.window.len() - 1);
        }
        now < self.fault_end
    }

    fn compute_limit(&self) -> Limit {
        let (first, last) = (self.window[0], self.window[self.window.len() - 1]);
        let packet_count = last.port_packet_count - first.port_packet_count;
        let queued_count = packet_count.max(0) / QUEUED_PACKET_DIVISOR + MIN_TOLERANCE_COUNT;
        let max_bytes = (packet_count + queued_count) * (self.max_cell_bytes + MAX_HEADER_BYTES);
        let has_batches = packet_count > 0 && last.port_bytes - first.port_bytes > max_bytes;
        let unit = if has_batches { Unit::Batch } else { Unit::Cell };
        let excesses = Vec::from_iter(self.window.iter().map(|sample| sample.compute_excess(unit)));
        let fall_count: i64 = excesses.windows(2).map(|pair| (pair[0] - pair[1]).max(0)).sum();
        let peak = excesses.into_iter().max().expect("a window has samples");
        let tolerance = fall_count + queued_count;
        Limit { unit, max_excess: peak + tolerance, tolerance }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CELL_BYTES: u16 = 1_400;

    /// A port with a slot every 2 ms. The functions take the time in milliseconds.
    #[derive(Clone, Copy)]
    struct Port {
        cells_per_slot: i64,
        counts_batches: bool,
        /// Returns how many slots the driver has counted.
        count_slots: fn(i64) -> i64,
        count_foreign_packets: fn(i64) -> i64,
    }

    const EXACT_PORT: Port = Port {
        cells_per_slot: 1,
        counts_batches: false,
        count_slots: |time_ms| time_ms / 2,
        count_foreign_packets: |_| 0,
    };

    /// Returns the times within 10 minutes at which the fault starts or ends.
    fn list_fault_changes(port: Port) -> Vec<i64> {
        let start = Instant::now();
        let mut comparison = CounterComparison::new(start, CELL_BYTES);
        let mut changes = Vec::new();
        for time_ms in (0..600_000).step_by(251) {
            let (slot_count, foreign_count) =
                ((port.count_slots)(time_ms), (port.count_foreign_packets)(time_ms));
            let cell_count = slot_count * port.cells_per_slot;
            let packet_count = if port.counts_batches { slot_count } else { cell_count };
            let sample = Sample {
                port_packet_count: 7_000 + packet_count + foreign_count,
                port_bytes: cell_count * i64::from(CELL_BYTES)
                    + (packet_count + foreign_count) * 42,
                cell_count: time_ms / 2 * port.cells_per_slot,
                batch_count: time_ms / 2,
            };
            let now = start + Duration::from_millis(time_ms as u64);
            if comparison.handle_sample(now, sample) != (changes.len() % 2 == 1) {
                changes.push(time_ms);
            }
        }
        changes
    }

    fn iter_drivers(port: Port) -> impl Iterator<Item = Port> {
        let drivers = [(1, false), (2, false), (2, true), (16, false), (16, true)].into_iter();
        drivers.map(move |(cells_per_slot, counts_batches)| Port {
            cells_per_slot,
            counts_batches,
            ..port
        })
    }

    fn count_slots_with_outage(time_ms: i64) -> i64 {
        (time_ms - (time_ms - 30_000).clamp(0, 20_000)) / 2
    }

    #[test]
    fn late_counters_queues_and_losses_raise_no_fault() {
        let cases: [(_, fn(_) -> _); _] = [
            ("exact", EXACT_PORT.count_slots),
            ("updated each second", |time_ms| time_ms / 1_000 * 500),
            ("updated every 2 s", |time_ms| time_ms / 2_000 * 1_000),
            ("varying queue", |time_ms| (time_ms - time_ms * time_ms % 89) / 2),
            ("stalls of 3 s", |time_ms| (time_ms - (time_ms % 10_000 - 7_000).max(0)) / 2),
            ("outage", count_slots_with_outage),
            ("1% loss", |time_ms| time_ms * 99 / 200),
            ("counter reset", |time_ms| time_ms % 100_000 / 2),
        ];
        for (name, count_slots) in cases {
            for port in iter_drivers(Port { count_slots, ..EXACT_PORT }) {
                assert_eq!(list_fault_changes(port), [0; 0], "{name}, {}", port.cells_per_slot);
            }
        }
    }

    #[test]
    fn burst_of_foreign_packets_raises_a_fault_that_ends() {
        let count_foreign_packets = |time_ms| if time_ms < 100_000 { 0 } else { 40 };
        for count_slots in [EXACT_PORT.count_slots, count_slots_with_outage] {
            for port in iter_drivers(Port { count_slots, count_foreign_packets, ..EXACT_PORT }) {
                assert_eq!(list_fault_changes(port), [100_149, 115_209]);
            }
        }
    }

    #[test]
    fn steady_and_rare_foreign_packets_raise_a_fault() {
        for port in iter_drivers(EXACT_PORT) {
            let steady = Port { count_foreign_packets: |time_ms| time_ms / 100, ..port };
            assert!(matches!(list_fault_changes(steady)[..], [..=6_000]));
            let rare = Port { count_foreign_packets: |time_ms| time_ms / 10_000, ..port };
            assert_ne!(list_fault_changes(rare), [0; 0]);
        }
    }
}
