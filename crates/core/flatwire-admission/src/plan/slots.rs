//! Conversions between slot sizes, link capacities and schedules.

use flatwire_model::{
    CELL_OVERHEAD_BYTES, Link, MIN_CELL_BYTES, PACKET_OVERHEAD_BYTES, STANDARD_CELL_BYTES, Schedule,
};

/// The largest cell on a link without an `mtu`. This size also fits IPv6 and common tunnels.
const DEFAULT_CELL_LIMIT_BYTES: u64 = 1_400;
/// The most cells of a slot. One UDP GSO call sends this many of the default size.
const MAX_CELL_COUNT: u64 = 46;
/// The payload of the smallest slot.
pub(super) const MIN_SLOT_BYTES: u64 = MIN_CELL_BYTES as u64 - CELL_OVERHEAD_BYTES as u64;
/// The part of a link's capacity that a schedule may take. The rest lets a pacer catch up.
pub(super) const MAX_CAPACITY_PERCENT: u64 = 95;
/// The longest time that a slot of several cells takes on its line. Behind the line, each cell must
/// be within 1 ms of the slot time, and the pacer's delays take the other half of that range.
const MAX_SERIALIZATION_US: u32 = 1_000;

/// Builds the schedules of one link from the largest cells that a plan gives it.
#[derive(Clone, Copy, Debug)]
pub struct CellLimit {
    cell_bytes: u64,
}

impl Default for CellLimit {
    /// Returns the limit of a link without an `mtu`.
    fn default() -> Self {
        Self { cell_bytes: DEFAULT_CELL_LIMIT_BYTES }
    }
}

impl CellLimit {
    /// Returns the limit that the `mtu` of `link` allows.
    pub fn from_link(link: &Link) -> Self {
        link.mtu.map_or_else(Self::default, |_| Self { cell_bytes: link.max_cell_bytes().into() })
    }

    /// Returns the most cells of a slot, which one UDP GSO call must send.
    fn count_max_cells(self) -> u64 {
        MAX_CELL_COUNT.min(MAX_CELL_COUNT * DEFAULT_CELL_LIMIT_BYTES / self.cell_bytes)
    }

    /// Returns the payload of the largest cell.
    pub(super) fn cell_payload_bytes(self) -> u64 {
        self.cell_bytes - CELL_OVERHEAD_BYTES as u64
    }

    /// Returns the schedule with `period_us` and the largest slot.
    pub(super) fn create_largest_schedule(self, period_us: u32) -> Schedule {
        self.create_schedule(period_us, self.cell_payload_bytes() * self.count_max_cells())
    }

    /// Returns the schedule with the fewest cells that carries `slot_bytes` of records in each slot.
    pub(super) fn create_schedule(self, period_us: u32, slot_bytes: u64) -> Schedule {
        let cell_count = slot_bytes.div_ceil(self.cell_payload_bytes());
        let cell_bytes = slot_bytes.div_ceil(cell_count) + CELL_OVERHEAD_BYTES as u64;
        Schedule { cell_bytes: cell_bytes as u16, period_us, cells_per_slot: cell_count as u16 }
    }

    /// Returns the schedule with `period_us` that carries the most within `wire_bps`, if any fits.
    pub fn fit_schedule(self, period_us: u32, wire_bps: u64) -> Option<Schedule> {
        let wire_bytes = wire_bps.saturating_mul(period_us.into()) / 8_000_000;
        // Full cells carry the most, so only the last cell is in question.
        let full_count = wire_bytes / (self.cell_bytes + PACKET_OVERHEAD_BYTES);
        let cell_counts =
            [full_count, full_count + 1].map(|count| count.clamp(1, self.count_max_cells()));
        let iter_schedules = cell_counts.into_iter().filter_map(|cell_count| {
            let cell_bytes = (wire_bytes / cell_count).saturating_sub(PACKET_OVERHEAD_BYTES);
            let cell_bytes = cell_bytes.min(self.cell_bytes) as u16;
            let schedule = Schedule { cell_bytes, period_us, cells_per_slot: cell_count as u16 };
            (cell_bytes >= MIN_CELL_BYTES).then_some(schedule)
        });
        iter_schedules.max_by_key(|schedule| {
            (schedule.slot_payload_bytes(), std::cmp::Reverse(schedule.cells_per_slot))
        })
    }

    /// Returns the largest slot payload that a link of `capacity_bps` carries with `period_us`, and whose
    /// cells all leave the line near their slot time.
    pub(super) fn compute_slot_limit_bytes(self, period_us: u32, capacity_bps: u64) -> Option<u64> {
        let fit_slot_bytes = |time_us| {
            let schedule = self.fit_schedule(time_us, capacity_bps / 100 * MAX_CAPACITY_PERCENT)?;
            Some(schedule.slot_payload_bytes())
        };
        // A slot of one cell may take longer. A jumbo cell would then cost more slack than it saves headers.
        let standard_bytes = self
            .cell_payload_bytes()
            .min(u64::from(STANDARD_CELL_BYTES) - CELL_OVERHEAD_BYTES as u64);
        let timely_bytes = fit_slot_bytes(MAX_SERIALIZATION_US).unwrap_or(0).max(standard_bytes);
        Some(fit_slot_bytes(period_us)?.min(timely_bytes))
    }

    /// Returns the least slot payload in `MIN_SLOT_BYTES..=max_bytes` whose schedule `is_enough`, or
    /// `max_bytes` if there is none.
    pub(super) fn find_slot_bytes(
        self,
        period_us: u32,
        max_bytes: u64,
        is_enough: impl Fn(Schedule) -> bool,
    ) -> u64 {
        let (mut low_bytes, mut high_bytes) = (MIN_SLOT_BYTES, max_bytes);
        while low_bytes < high_bytes {
            let middle_bytes = low_bytes.midpoint(high_bytes);
            if is_enough(self.create_schedule(period_us, middle_bytes)) {
                high_bytes = middle_bytes;
            } else {
                low_bytes = middle_bytes + 1;
            }
        }
        high_bytes
    }

    /// Returns the smallest schedule that guarantees `rate`, or else the one with `max_bytes` a slot.
    pub(super) fn size_schedule(self, period_us: u32, rate: f64, max_bytes: u64) -> Schedule {
        let is_enough = |schedule| compute_guaranteed_rate(schedule) >= rate;
        self.create_schedule(period_us, self.find_slot_bytes(period_us, max_bytes, is_enough))
    }
}

/// Returns `schedule`, with its slot divided into more cells if the `mtu` of `link` requires that.
pub fn split_oversized_cells(link: &Link, schedule: Schedule) -> Schedule {
    match link.check_cell_size(schedule) {
        Ok(()) => schedule,
        Err(_) => CellLimit::from_link(link)
            .create_schedule(schedule.period_us, schedule.slot_payload_bytes()),
    }
}

/// Returns the record bytes a second that the ledger may reserve on `schedule`.
pub(super) fn compute_guaranteed_rate(schedule: Schedule) -> f64 {
    schedule.slot_guaranteed_bytes() as f64 * 1e6 / f64::from(schedule.period_us)
}

/// What the optimizer may do with the schedule of one direction.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum SlotRule {
    Free,
    /// Keeps the period. The slot may grow.
    Grow(Schedule),
    Fixed(Schedule),
}

impl SlotRule {
    /// Returns the schedule that the direction has at least.
    pub(crate) fn get_least_schedule(self) -> Option<Schedule> {
        match self {
            Self::Free => None,
            Self::Grow(schedule) | Self::Fixed(schedule) => Some(schedule),
        }
    }

    /// Returns `schedule`, unless the rule demands another.
    pub(crate) fn constrain_schedule(self, schedule: Schedule) -> Schedule {
        match self {
            Self::Grow(from) if from.slot_payload_bytes() >= schedule.slot_payload_bytes() => from,
            Self::Fixed(fixed) => fixed,
            _ => schedule,
        }
    }
}
