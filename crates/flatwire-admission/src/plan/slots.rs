//! Conversions between slot sizes, link capacities and schedules.

use flatwire_model::{
    CELL_OVERHEAD_BYTES, DEFAULT_CELL_BYTES, MIN_CELL_BYTES, PACKET_OVERHEAD_BYTES, Schedule,
};

/// Large cells spend the least on headers. This size also fits IPv6 and common tunnels.
const LARGEST_CELL_BYTES: u64 = 1_400;
/// The most cells of the largest size that one UDP GSO call sends.
const LARGEST_CELL_COUNT: u64 = 46;
/// The payload of the largest cell.
pub(super) const MAX_CELL_PAYLOAD_BYTES: u64 = LARGEST_CELL_BYTES - CELL_OVERHEAD_BYTES as u64;
/// The payload of the largest slot.
pub(super) const MAX_SLOT_BYTES: u64 = MAX_CELL_PAYLOAD_BYTES * LARGEST_CELL_COUNT;
/// The payload of the smallest slot where the capacity allows it. It holds any control record.
pub(super) const MIN_SLOT_BYTES: u64 = DEFAULT_CELL_BYTES as u64 - CELL_OVERHEAD_BYTES as u64;
/// The part of a link's capacity that a schedule may take. The rest lets a pacer catch up.
pub(super) const MAX_CAPACITY_PERCENT: u64 = 95;

/// The periods to choose from. Each is a point of the budget grid, or longer than any that matters.
pub(super) const PERIODS_US: [u32; 16] = [
    250, 500, 750, 1_000, 1_250, 1_500, 2_000, 3_000, 4_000, 6_000, 8_000, 12_000, 16_000, 24_000,
    32_000, 50_000,
];

/// Returns the schedule with the fewest cells that carries `slot_bytes` of records in each slot.
pub(super) fn create_schedule(period_us: u32, slot_bytes: u64) -> Schedule {
    let cell_count = slot_bytes.div_ceil(MAX_CELL_PAYLOAD_BYTES);
    let cell_bytes = slot_bytes.div_ceil(cell_count) + CELL_OVERHEAD_BYTES as u64;
    Schedule { cell_bytes: cell_bytes as u16, period_us, cells_per_slot: cell_count as u16 }
}

/// Returns the schedule with `period_us` that carries the most within `wire_bps`, if any fits.
pub fn fit_schedule(period_us: u32, wire_bps: u64) -> Option<Schedule> {
    let wire_bytes = wire_bps.saturating_mul(period_us.into()) / 8_000_000;
    let iter_schedules = (1..=LARGEST_CELL_COUNT).map_while(|cell_count| {
        let cell_bytes = (wire_bytes / cell_count).saturating_sub(PACKET_OVERHEAD_BYTES);
        let cell_bytes = cell_bytes.min(LARGEST_CELL_BYTES) as u16;
        let schedule = Schedule { cell_bytes, period_us, cells_per_slot: cell_count as u16 };
        (cell_bytes >= MIN_CELL_BYTES).then_some(schedule)
    });
    iter_schedules.max_by_key(|schedule| {
        (schedule.slot_payload_bytes(), std::cmp::Reverse(schedule.cells_per_slot))
    })
}

/// Returns the largest slot payload that a link of `capacity_bps` carries with `period_us`.
pub(super) fn compute_slot_limit_bytes(period_us: u32, capacity_bps: u64) -> Option<u64> {
    let schedule = fit_schedule(period_us, capacity_bps / 100 * MAX_CAPACITY_PERCENT)?;
    Some(schedule.slot_payload_bytes())
}
