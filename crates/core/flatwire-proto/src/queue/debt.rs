//! Guaranteed bytes that urgent spare records have used ahead of records that are not due soon.
//!
//! The control share repays them. A spare record takes such bytes only if no waiting guaranteed
//! record is due before the repayment ends, so it makes none late. See `flatwire_admission::proof`.

use flatwire_model::{NS_PER_S, Schedule};

/// The longest repayment, during which control records have at least half of their share.
const MAX_REPAYMENT_NS: u64 = NS_PER_S;

#[derive(Debug, Default)]
pub(super) struct SupplyDebt {
    byte_count: usize,
    /// The least repayment in each slot.
    installment_bytes: usize,
    period_ns: u64,
}

impl SupplyDebt {
    /// Repays the previous slot's `unused_control_bytes` and an installment. Returns the control
    /// share that remains for the new slot.
    pub(super) fn start_slot(&mut self, schedule: Schedule, unused_control_bytes: usize) -> usize {
        let share_bytes = schedule.slot_control_bytes() as usize;
        (self.installment_bytes, self.period_ns) = (share_bytes.div_ceil(2), schedule.period_ns());
        self.byte_count = self.byte_count.saturating_sub(unused_control_bytes);
        let repaid_bytes = self.byte_count.min(self.installment_bytes);
        self.byte_count -= repaid_bytes;
        share_bytes - repaid_bytes
    }

    /// Returns how long the repayment would take with `added_bytes`, unless that is too long.
    pub(super) fn compute_repayment_ns(&self, added_bytes: usize) -> Option<u64> {
        let slot_count = (self.byte_count + added_bytes).div_ceil(self.installment_bytes.max(1));
        Some(slot_count as u64 * self.period_ns).filter(|&time_ns| time_ns <= MAX_REPAYMENT_NS)
    }

    pub(super) fn add_bytes(&mut self, byte_count: usize) {
        self.byte_count += byte_count;
    }

    /// Cancels the debt. No record is behind its supply once the guaranteed stream is idle.
    pub(super) fn clear_bytes(&mut self) {
        self.byte_count = 0;
    }
}
