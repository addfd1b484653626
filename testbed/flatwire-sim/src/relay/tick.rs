//! The ticks of a relay's event loop, and the frames of its paced attachments.

use flatwire_model::TimeGrid;
use flatwire_model::timing::{
    FRAME_LEAD_NS, FRAME_WRITE_DELAY_NS, MAX_READ_INTERVAL_NS, MAX_TICK_NS,
};

use super::RelayHost;
use crate::RelayInputMode;

impl RelayHost {
    pub(super) fn get_slot_times(&self) -> TimeGrid {
        TimeGrid::from_slots(&self.network, self.id)
    }

    fn get_tick_times(&self) -> Option<TimeGrid> {
        let is_proxy = self.input_mode == RelayInputMode::Proxy;
        (self.input_mode != RelayInputMode::Immediate)
            .then(|| self.get_slot_times().to_ticks(is_proxy))
    }

    /// Returns when the event loop handles what is due at `local_ns`, both on the relay's clock.
    pub(super) fn align_local_ns(&self, local_ns: u64) -> u64 {
        let ticks = self.get_tick_times().filter(|_| local_ns < u64::MAX / 2);
        ticks.map_or(local_ns, |ticks| ticks.find_next_ns(local_ns.saturating_sub(1)))
    }

    /// The same in virtual time.
    pub(super) fn align_to_tick_ns(&self, time_ns: u64) -> u64 {
        if self.input_mode == RelayInputMode::Immediate {
            return time_ns;
        }
        self.clock.to_virtual_ns(self.align_local_ns(self.clock.to_local_ns(time_ns))).max(time_ns)
    }

    /// Returns when the event loop reads input that could arrive at `arrival_ns`. A proxy holds it for
    /// the frame that arrives just before a tick.
    pub(super) fn compute_read_ns(&self, arrival_ns: u64) -> u64 {
        let lead_ns = if self.input_mode == RelayInputMode::Proxy { FRAME_LEAD_NS } else { 0 };
        self.align_to_tick_ns(arrival_ns + lead_ns)
    }

    /// Returns when an event of the tick at `now_ns` leaves for its client.
    pub(crate) fn compute_write_ns(&self, now_ns: u64) -> u64 {
        now_ns + if self.input_mode == RelayInputMode::Proxy { FRAME_WRITE_DELAY_NS } else { 0 }
    }

    /// Returns the longest time between two reads of the pacer.
    pub(super) fn get_read_interval_ns(&self) -> u64 {
        let is_long = self.get_tick_times().is_some_and(|ticks| ticks.step_ns == MAX_TICK_NS);
        if is_long { MAX_TICK_NS } else { MAX_READ_INTERVAL_NS }
    }
}
