//! The cut-off of a slot: the time after which arriving records wait for the next slot.
//!
//! A later cut-off shortens every hop, but the fill must end before the release, or the send time
//! shows the load. The cut-off depends only on the published schedules and the release noise.

use flatwire_model::{NS_PER_US, Schedule};
use flatwire_proto::Slot;

use crate::work_time::estimate_work_ns;

/// Limit of the idle time between the last fill and the first release. It fits the send path's
/// warm-up after a slow read.
const MAX_MARGIN_NS: u64 = 250 * NS_PER_US;
/// The margin takes at most one part in this many of the shortest period.
const MARGIN_PERIOD_DIVISOR: u64 = 6;

/// Gives the slots of all links that have the same slot time one cut-off, shortly before the first
/// of their releases. With a cut-off for each link, one link's fill would delay another's release.
#[derive(Debug)]
pub struct CutoffPolicy {
    /// The time from the cut-off to the first release.
    lead_ns: u64,
    /// The cut-off of slots up to this slot time has passed.
    filled_slot_time_ns: u64,
}

impl CutoffPolicy {
    /// Creates a policy that fills each slot at its prepare time until [`Self::set_schedules`].
    pub fn new() -> Self {
        Self { lead_ns: u64::MAX, filled_slot_time_ns: 0 }
    }

    /// Fits the lead to the outbound and inbound `schedules` of each link.
    pub fn set_schedules(&mut self, schedules: impl Iterator<Item = [Schedule; 2]>) {
        let (mut work_ns, mut margin_ns) = (0, MAX_MARGIN_NS);
        for [outbound, inbound] in schedules {
            work_ns += estimate_work_ns([outbound, inbound]);
            margin_ns = margin_ns.min(outbound.period_ns() / MARGIN_PERIOD_DIVISOR);
        }
        self.lead_ns = work_ns + margin_ns;
    }

    /// Returns the cut-off of `slot`. The delay bound needs it to be no earlier than the prepare time.
    pub fn compute_cutoff_ns(&self, slot: &Slot) -> u64 {
        if slot.slot_time_ns <= self.filled_slot_time_ns {
            return slot.prepare_ns;
        }
        slot.prepare_ns.max(slot.release_ns.saturating_sub(self.lead_ns))
    }

    /// Notes that `slot` was filled, which makes the other slots with its slot time due.
    pub fn record_fill(&mut self, slot: &Slot) {
        self.filled_slot_time_ns = slot.slot_time_ns;
    }
}

#[cfg(test)]
mod tests {
    use flatwire_model::timing::GUARD_NS;
    use flatwire_model::{NS_PER_S, PortIndex};

    use super::*;

    fn create_policy(link_count: usize, inbound_cell_count: u16) -> CutoffPolicy {
        let inbound = Schedule { cells_per_slot: inbound_cell_count, ..Schedule::default() };
        let mut policy = CutoffPolicy::new();
        policy.set_schedules(std::iter::repeat_n([Schedule::default(), inbound], link_count));
        policy
    }

    fn create_slot(slot_time_ns: u64, noise_us: u64) -> Slot {
        Slot {
            port: PortIndex(0),
            schedule: Schedule::default(),
            slot_time_ns,
            prepare_ns: slot_time_ns - GUARD_NS,
            release_ns: slot_time_ns + noise_us * NS_PER_US,
        }
    }

    #[test]
    fn more_work_moves_the_cutoff_earlier_but_never_before_the_guard() {
        let slot = create_slot(NS_PER_S, 100);
        let cutoffs_ns = [(2, 1), (4, 1), (4, 20), (8, 100)]
            .map(|(link_count, cell_count)| create_policy(link_count, cell_count))
            .map(|policy| policy.compute_cutoff_ns(&slot));
        assert!(
            cutoffs_ns[0] + slot.schedule.period_ns() / MARGIN_PERIOD_DIVISOR < slot.release_ns
        );
        assert!(cutoffs_ns.is_sorted_by(|later, earlier| later > earlier), "{cutoffs_ns:?}");
        assert_eq!(cutoffs_ns[3], slot.slot_time_ns - GUARD_NS);
    }

    #[test]
    fn the_first_fill_makes_only_the_slots_of_the_same_slot_time_due() {
        let mut policy = create_policy(2, 1);
        let [first, second] = [10, 240].map(|noise_us| create_slot(NS_PER_S, noise_us));
        let next = create_slot(NS_PER_S + first.schedule.period_ns(), 10);
        let [first_ns, next_ns] = [first, next].map(|slot| policy.compute_cutoff_ns(&slot));
        policy.record_fill(&first);
        assert!(policy.compute_cutoff_ns(&second) <= first_ns);
        assert_eq!(policy.compute_cutoff_ns(&next), next_ns);
    }
}
