//! A pause of the local clock whose cells the driver has not all read. Each cell of that backlog
//! shows only the part of the pause before it was sent, so the measured length is a lower limit.

use flatwire_model::NS_PER_MS;

/// Jitter of the hosts causes no false pause above this length.
pub(crate) const MAX_FALSE_PAUSE_NS: u64 = 5 * NS_PER_MS;

#[derive(Debug, Default)]
pub(crate) struct PauseBacklog {
    /// The sum of the pauses measured since the last read that left no backlog.
    measured_ns: u64,
    is_length_unknown: bool,
}

impl PauseBacklog {
    pub(crate) fn add_pause(&mut self, length_ns: u64) {
        self.measured_ns = self.measured_ns.saturating_add(length_ns);
    }

    /// Records the end of a read of all ports. Returns whether it made the length unknown.
    pub(crate) fn finish_read(&mut self, has_backlog: bool) -> bool {
        if has_backlog && self.measured_ns > MAX_FALSE_PAUSE_NS {
            return !std::mem::replace(&mut self.is_length_unknown, true);
        }
        if !has_backlog {
            *self = Self::default();
        }
        false
    }

    pub(crate) fn is_length_unknown(&self) -> bool {
        self.is_length_unknown
    }
}
