//! The time that a clock has lost, as in a paused virtual machine.

/// Beyond this count, the two closest pauses are merged, which only overstates ages.
const MAX_PAUSE_COUNT: usize = 8;

/// A time in which a clock was stopped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockPause {
    /// The latest instant on that clock that may precede the pause.
    pub until_ns: u64,
    /// How long the clock may have been stopped.
    pub length_ns: u64,
    /// The part of `length_ns` that no fall in latency can explain.
    pub proven_ns: u64,
}

impl ClockPause {
    /// Creates a pause of which no part is proven.
    pub fn new(until_ns: u64, length_ns: u64) -> Self {
        Self { until_ns, length_ns, proven_ns: 0 }
    }
}

/// The pauses of one clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClockPauses {
    /// Latest first.
    recent: [ClockPause; MAX_PAUSE_COUNT],
    total_ns: u64,
}

impl ClockPauses {
    /// Adds `pause`, which must not precede an earlier one.
    pub fn add_pause(&mut self, pause: ClockPause) {
        self.total_ns = self.total_ns.saturating_add(pause.length_ns);
        let mut pauses = [pause; MAX_PAUSE_COUNT + 1];
        pauses[1..].copy_from_slice(&self.recent);
        let oldest = pauses[MAX_PAUSE_COUNT];
        // No message is alive that the oldest pause could age, once it is a whole bound ago.
        if oldest.length_ns > 0 && oldest.until_ns + crate::timing::MAX_BOUND_NS > pause.until_ns {
            let get_gap_ns =
                |&index: &usize| pauses[index].until_ns.abs_diff(pauses[index + 1].until_ns);
            let index = (0..MAX_PAUSE_COUNT).rev().min_by_key(get_gap_ns).unwrap_or(0);
            pauses[index].length_ns =
                pauses[index].length_ns.saturating_add(pauses[index + 1].length_ns);
            pauses.copy_within(index + 2.., index + 1);
        }
        self.recent.copy_from_slice(&pauses[..MAX_PAUSE_COUNT]);
    }

    /// Returns how long the clock may have stood still since it showed `time_ns`.
    pub fn get_lost_ns(&self, time_ns: u64) -> u64 {
        let later_pauses = self.recent.iter().take_while(|pause| time_ns <= pause.until_ns);
        later_pauses.fold(0, |sum_ns, pause| sum_ns.saturating_add(pause.length_ns))
    }

    /// Returns the sum of the lengths of all pauses.
    pub fn get_total_ns(&self) -> u64 {
        self.total_ns
    }

    /// Like [`Self::get_lost_ns`], but omits the first `included_pause_ns` of [`Self::get_total_ns`].
    pub fn get_missing_ns(&self, time_ns: u64, included_pause_ns: u64) -> u64 {
        self.get_lost_ns(time_ns).min(self.total_ns.saturating_sub(included_pause_ns))
    }

    /// Returns the origin that gives a message its real age, if `origin_ns` already allows for the
    /// first `included_pause_ns` of [`Self::get_total_ns`].
    pub fn correct_origin(&self, origin_ns: u64, included_pause_ns: u64) -> u64 {
        origin_ns.saturating_sub(self.get_missing_ns(origin_ns, included_pause_ns))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn burst_of_short_pauses_does_not_add_an_earlier_long_one_to_later_origins() {
        let mut pauses = ClockPauses::default();
        pauses.add_pause(ClockPause::new(100, 1_000_000));
        for index in 0..20 {
            pauses.add_pause(ClockPause::new(10_000 + index, 1));
        }
        assert_eq!([100, 101].map(|time_ns| pauses.get_lost_ns(time_ns)), [1_000_020, 20]);
    }

    #[test]
    fn lost_time_is_exact_for_recent_instants_and_never_understated() {
        let mut pauses = ClockPauses::default();
        for index in 1..=20 {
            pauses.add_pause(ClockPause::new(100 * index, 1));
        }
        for index in 1..=21 {
            let (lost_ns, expected_ns) = (pauses.get_lost_ns(100 * index), 21 - index);
            assert!(lost_ns >= expected_ns && (lost_ns == expected_ns || index < 14), "{index}");
        }
    }
}
