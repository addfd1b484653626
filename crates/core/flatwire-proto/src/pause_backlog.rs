//! A pause of the local clock whose cells the driver has not all read. Each cell of that backlog
//! shows only the part of the pause before it was sent, so the measured length is a lower limit.

use flatwire_model::NS_PER_MS;

/// Jitter of the hosts causes no false pause above this length.
const MAX_FALSE_PAUSE_NS: u64 = 5 * NS_PER_MS;
/// The number of reads for which a shorter pause may delay the events.
const MAX_HELD_READ_COUNT: u32 = 32;

#[derive(Debug, Default)]
pub(crate) struct PauseBacklog {
    /// The sum of the pauses measured since the last read that left no backlog.
    measured_ns: u64,
    held_read_count: u32,
    is_length_unknown: bool,
}

impl PauseBacklog {
    pub(crate) fn add_pause(&mut self, length_ns: u64) {
        self.measured_ns = self.measured_ns.saturating_add(length_ns);
    }

    /// Records the end of a read of all ports. Returns whether it made the length unknown.
    pub(crate) fn finish_read(&mut self, has_backlog: bool) -> bool {
        if has_backlog && self.measured_ns > MAX_FALSE_PAUSE_NS {
            self.held_read_count = 0;
            return !std::mem::replace(&mut self.is_length_unknown, true);
        }
        if has_backlog && self.measured_ns > 0 && self.held_read_count < MAX_HELD_READ_COUNT {
            self.held_read_count += 1;
        } else {
            *self = Self::default();
        }
        false
    }

    /// Returns whether events must wait for the reads that show whether the pause is a long one.
    pub(crate) fn is_holding_events(&self) -> bool {
        self.held_read_count > 0
    }

    pub(crate) fn is_length_unknown(&self) -> bool {
        self.is_length_unknown
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn false_pause_in_an_endless_backlog_holds_events_for_a_bounded_number_of_reads() {
        let mut backlog = PauseBacklog::default();
        backlog.add_pause(2 * NS_PER_MS);
        for read_index in 0..2 * MAX_HELD_READ_COUNT {
            assert!(!backlog.finish_read(true) && !backlog.is_length_unknown());
            assert_eq!(backlog.is_holding_events(), read_index < MAX_HELD_READ_COUNT);
        }
    }
}
