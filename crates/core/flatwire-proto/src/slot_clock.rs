//! The slot, prepare and release times of one link direction. They depend on time alone.

use flatwire_model::timing::SEND_JITTER_NS;
use flatwire_model::{NS_PER_MS, NS_PER_US, PortIndex};

use crate::Slot;
use crate::link::LinkConfig;
use crate::wire::timeline::Timeline;

/// Time in which the driver starts before a new link's first slot.
const START_DELAY_NS: u64 = 300 * NS_PER_US;
/// Slots that are later than this after a stall are skipped.
const MAX_BACKLOG_NS: u64 = 50 * NS_PER_MS;
/// Slots are also skipped if the link's unused capacity cannot clear them within this time.
const MAX_CATCH_UP_NS: u64 = 250 * NS_PER_MS;

/// Returns whether a filled `slot` is later at `now_ns` than the oldest one that a window catches up.
pub(crate) fn has_slot_expired(slot: &Slot, now_ns: u64) -> bool {
    now_ns > slot.slot_time_ns + MAX_BACKLOG_NS + 2 * SEND_JITTER_NS
}

#[derive(Debug)]
pub(crate) struct SlotClock {
    timeline: Timeline,
    next_slot_index: u64,
    next_slot: Slot,
    serialization_ns: u64,
    /// When the link will have transmitted the slots sent so far, less the jitter allowance.
    busy_until_ns: u64,
}

impl SlotClock {
    /// Starts at the first slot after `now_ns`. The slot index follows the clock, so a restarted
    /// process continues the numbering.
    pub(crate) fn new(now_ns: u64, port: PortIndex, config: &LinkConfig) -> Self {
        let schedule = config.schedule;
        let slot_time_ns = config.align_slot_time_ns(now_ns + START_DELAY_NS);
        let next_slot_index = slot_time_ns / schedule.period_ns();
        let mut clock = Self {
            timeline: Timeline::new(schedule, next_slot_index, slot_time_ns),
            next_slot_index,
            next_slot: Slot { port, schedule, slot_time_ns, prepare_ns: 0, release_ns: 0 },
            serialization_ns: config.compute_serialization_ns(schedule),
            busy_until_ns: 0,
        };
        clock.advance_slots(0);
        clock
    }

    /// Applies `config` from its first slot at or after `start_ns`. Cell indices keep increasing, as
    /// they are nonces.
    pub(crate) fn set_config(&mut self, config: &LinkConfig, start_ns: u64) {
        let schedule = config.schedule;
        self.serialization_ns = config.compute_serialization_ns(schedule);
        let slot_time_ns = config.align_slot_time_ns(start_ns);
        if (schedule, slot_time_ns) == (self.next_slot.schedule, self.next_slot.slot_time_ns) {
            return;
        }
        let cell_index = self.next_cell_index();
        self.next_slot_index = cell_index.div_ceil(schedule.cells_per_slot.into());
        self.next_slot = Slot { schedule, slot_time_ns, ..self.next_slot };
        self.timeline = Timeline::new(schedule, self.next_slot_index, slot_time_ns);
        self.timeline.unused_cell_count = (self.next_cell_index() - cell_index) as u16;
        self.advance_slots(0);
    }

    pub(crate) fn timeline(&self) -> Timeline {
        self.timeline
    }

    pub(crate) fn next_slot(&self) -> Slot {
        self.next_slot
    }

    pub(crate) fn next_cell_index(&self) -> u64 {
        self.next_slot_index * u64::from(self.next_slot.schedule.cells_per_slot)
    }

    /// Returns the index after the latest used cell.
    pub(crate) fn get_end_cell_index(&self) -> u64 {
        let is_first_slot = self.next_slot_index == self.timeline.first_slot_index;
        self.next_cell_index()
            - if is_first_slot { self.timeline.unused_cell_count.into() } else { 0 }
    }

    /// Skips the slots that are too late to catch up, and returns their count.
    pub(crate) fn skip_expired_slots(&mut self, now_ns: u64) -> u64 {
        let lateness_ns = now_ns.saturating_sub(self.next_slot.slot_time_ns + SEND_JITTER_NS);
        if lateness_ns == 0 {
            return 0;
        }
        let period_ns = self.next_slot.schedule.period_ns();
        let idle_ns = period_ns.saturating_sub(self.serialization_ns);
        let limit_ns = MAX_BACKLOG_NS.min(MAX_CATCH_UP_NS / period_ns * idle_ns);
        let slot_count = lateness_ns.saturating_sub(limit_ns).div_ceil(period_ns);
        if slot_count > 0 {
            self.advance_slots(slot_count);
        }
        slot_count
    }

    /// Skips the slots that would be late at `now_ns`, without counting them.
    pub(crate) fn skip_past_slots(&mut self, now_ns: u64) {
        let elapsed_ns = now_ns.saturating_sub(self.next_slot.slot_time_ns + SEND_JITTER_NS);
        if elapsed_ns > 0 {
            self.advance_slots(elapsed_ns.div_ceil(self.next_slot.schedule.period_ns()));
        }
    }

    /// Consumes the next slot. Its release time is not before `now_ns`.
    pub(crate) fn take_slot(&mut self, now_ns: u64) -> Slot {
        let slot = Slot { release_ns: self.next_slot.release_ns.max(now_ns), ..self.next_slot };
        let start_ns = self.busy_until_ns.max(slot.release_ns.saturating_sub(SEND_JITTER_NS));
        // A schedule above the declared capacity must not make the link fall behind without end.
        self.busy_until_ns = start_ns + self.serialization_ns.min(slot.schedule.period_ns());
        self.advance_slots(1);
        slot
    }

    /// Notes that the link is busy until `time_ns`, although its capacity does not explain that.
    pub(crate) fn defer_slot(&mut self, time_ns: u64) {
        self.busy_until_ns = self.busy_until_ns.max(time_ns);
        self.advance_slots(0);
    }

    fn advance_slots(&mut self, slot_count: u64) {
        let slot = &mut self.next_slot;
        let period_ns = slot.schedule.period_ns();
        self.next_slot_index += slot_count;
        slot.slot_time_ns += slot_count * period_ns;
        slot.prepare_ns = slot.slot_time_ns.max(self.busy_until_ns);
        slot.release_ns = slot.prepare_ns;
    }
}
