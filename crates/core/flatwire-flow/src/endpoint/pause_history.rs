//! The pauses of the client's clock that one home has shown, for the order of sessions.
//!
//! A rise of the clock offset is a pause if the relay's clock has kept running. After a reboot or a move
//! to another host, only the relay's wall clock relates the new offset to the old one, and it may be wrong.

use flatwire_model::{ClockPause, ClockPauses, NS_PER_MS};

use crate::clock::ClockOffset;

/// The relay's clock counts as the same if its wall offset has changed by at most this and the slew.
const WALL_OFFSET_TOLERANCE_NS: u64 = 10 * NS_PER_MS;
/// NTP slews a wall clock by at most the elapsed time divided by this.
const MAX_SLEW_DIVISOR: u64 = 2_000;

#[derive(Debug, Default)]
pub(super) struct PauseHistory {
    proven_pauses: ClockPauses,
    /// Those that only the relay's wall clock shows.
    estimated_pauses: ClockPauses,
    /// The `relay_ns` and `wall_offset_ms` of the latest `Attached`, if it had both.
    last_attachment: Option<(u64, i64)>,
}

impl PauseHistory {
    /// Takes a `sample` of the same clock as `earlier`.
    pub(super) fn record_sample(&mut self, now_ns: u64, earlier: ClockOffset, sample: ClockOffset) {
        add_rise(&mut self.proven_pauses, now_ns, earlier.compute_least_rise_ns(sample));
    }

    /// Takes the first `sample` of a connection, with the fields of its `Attached`.
    pub(super) fn record_attachment(
        &mut self,
        now_ns: u64,
        earlier: Option<ClockOffset>,
        sample: ClockOffset,
        relay_ns: u64,
        wall_offset_ms: Option<i64>,
    ) {
        let attachment = wall_offset_ms.map(|offset_ms| (relay_ns, offset_ms));
        let previous = std::mem::replace(&mut self.last_attachment, attachment);
        let (Some(earlier), Some((previous_ns, previous_offset_ms)), Some(offset_ms)) =
            (earlier, previous, wall_offset_ms)
        else {
            return;
        };
        let step_ns = offset_ms.saturating_sub(previous_offset_ms).saturating_mul(NS_PER_MS as i64);
        let is_same_clock = relay_ns.checked_sub(previous_ns).is_some_and(|elapsed_ns| {
            step_ns.unsigned_abs() <= WALL_OFFSET_TOLERANCE_NS + elapsed_ns / MAX_SLEW_DIVISOR
        });
        if is_same_clock {
            self.record_sample(now_ns, earlier, sample);
        } else {
            let rise_ns = earlier.compute_least_rise_ns(sample).saturating_add(step_ns);
            add_rise(&mut self.estimated_pauses, now_ns, rise_ns);
        }
    }

    /// Returns how long the clock was stopped since `client_ns`: at least, and by the relay's wall clock.
    pub(super) fn get_lost_times_ns(&self, client_ns: u64) -> [u64; 2] {
        let proven_ns = self.proven_pauses.get_lost_ns(client_ns);
        [proven_ns, proven_ns.saturating_add(self.estimated_pauses.get_lost_ns(client_ns))]
    }
}

fn add_rise(pauses: &mut ClockPauses, until_ns: u64, rise_ns: i64) {
    if rise_ns > 0 {
        pauses.add_pause(ClockPause::new(until_ns, rise_ns as u64));
    }
}
