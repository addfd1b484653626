//! The times at which a relay can send a slot, and the ticks of its event loop between them.

use crate::ids::RelayId;
use crate::network::{AdminState, Network};
use crate::timing::{MAX_TICK_NS, MIN_TICK_NS};

/// The times `phase_ns + k × step_ns`, on a relay's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeGrid {
    /// Less than `step_ns`.
    pub phase_ns: u64,
    /// The distance between two times.
    pub step_ns: u64,
}

/// Returns a time of which all slot times of `relay` are a multiple of their period apart, so that one
/// wake-up serves all links. Fibonacci hashing spreads the phases of relays that share a host.
pub fn compute_slot_phase_ns(relay: RelayId) -> u64 {
    u32::from(relay.0).wrapping_mul(0x9E37_79B9).into()
}

fn compute_common_divisor(first: u64, second: u64) -> u64 {
    if second == 0 { first } else { compute_common_divisor(second, first % second) }
}

impl TimeGrid {
    /// Returns a grid that contains every slot time of `relay`. Its step divides [`MAX_TICK_NS`].
    pub fn from_slots(network: &Network, relay: RelayId) -> Self {
        let directions = network.get_relay(relay).ports.iter();
        let step_ns = directions
            .filter(|&&direction| network.get_link(direction).state != AdminState::Removed)
            .map(|&direction| network.get_schedule(direction).period_ns())
            .fold(MAX_TICK_NS, compute_common_divisor);
        Self { phase_ns: compute_slot_phase_ns(relay) % step_ns, step_ns }
    }

    /// Returns the ticks of a relay with these slots. If `allows_long_tick` and the slots permit it, one
    /// tick lies midway between two slots: it takes what the first has read, and feeds the second.
    pub fn to_ticks(self, allows_long_tick: bool) -> Self {
        let is_long = allows_long_tick && self.step_ns == MAX_TICK_NS;
        let step_ns = if is_long { MAX_TICK_NS } else { MIN_TICK_NS };
        Self { phase_ns: (self.phase_ns + self.step_ns / 2) % step_ns, step_ns }
    }

    /// Returns the first time after `time_ns`.
    pub fn find_next_ns(self, time_ns: u64) -> u64 {
        time_ns + self.step_ns - (time_ns + self.step_ns - self.phase_ns) % self.step_ns
    }

    /// Returns the earliest nominal start of a record that reaches the pacer by `time_ns`. It has
    /// missed only the slots up to that time, so it may start just after the last of them.
    pub fn find_earliest_start_ns(self, time_ns: u64) -> u64 {
        (self.find_next_ns(time_ns) + 1).saturating_sub(self.step_ns).min(time_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::INGRESS_ALLOWANCE_NS;

    const SLOTS: TimeGrid = TimeGrid { phase_ns: 700_000, step_ns: MAX_TICK_NS };

    #[test]
    fn earliest_start_claims_the_same_slot_as_the_arrival() {
        for time_ns in (5_000_000..8_000_000).step_by(50_000).chain([5_700_001, 5_699_999]) {
            let start_ns = SLOTS.find_earliest_start_ns(time_ns);
            assert!(start_ns <= time_ns);
            assert_eq!(SLOTS.find_next_ns(start_ns - 1), SLOTS.find_next_ns(time_ns - 1));
        }
    }

    #[test]
    fn message_that_waits_for_a_whole_long_tick_starts_within_the_ingress_allowance() {
        let tick_ns = SLOTS.to_ticks(true).find_next_ns(5_000_000);
        assert_eq!(tick_ns, 5_200_000);
        // The frame's interval, 0.1 ms from its arrival to the tick, and 0.399 ms of LAN.
        let origin_ns = tick_ns - MAX_TICK_NS - 499_000;
        let start_ns = SLOTS.find_earliest_start_ns(tick_ns + 450_000);
        assert!(start_ns <= origin_ns + INGRESS_ALLOWANCE_NS);
    }

    #[test]
    fn tick_is_short_unless_all_periods_are_multiples_of_the_long_one() {
        let step_ns = [2_000_000, 1_250_000].into_iter().fold(MAX_TICK_NS, compute_common_divisor);
        assert_eq!(step_ns, 250_000);
        assert_eq!(TimeGrid { phase_ns: 0, step_ns }.to_ticks(true).step_ns, MIN_TICK_NS);
        assert_eq!(SLOTS.to_ticks(false), TimeGrid { phase_ns: 200_000, step_ns: MIN_TICK_NS });
    }
}
