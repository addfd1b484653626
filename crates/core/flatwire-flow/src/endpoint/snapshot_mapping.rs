//! The differences between the core that exports a snapshot and the one that resumes it.

use super::MAX_HOME_COUNT;
use crate::clock::ClockShift;

/// Converts the instants and the home indices of a snapshot.
#[derive(Clone, Copy)]
pub(super) struct SnapshotMapping {
    pub shift: ClockShift,
    pub has_swapped_homes: bool,
}

impl SnapshotMapping {
    pub(crate) fn reorder_homes<T>(self, mut homes: [T; MAX_HOME_COUNT]) -> [T; MAX_HOME_COUNT] {
        if self.has_swapped_homes {
            homes.reverse();
        }
        homes
    }
}
