//! Keeps the routes of an outdated circuit table out of the guaranteed stream.
//!
//! Each relay tracks the highest committed table revision that it or any connected relay has, and
//! states it in its link status. `docs/circuits.md` has the rule.

/// What entitles a guaranteed record to its capacity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RouteSource {
    /// The ingress has read its flows from a leader.
    #[default]
    Leader,
    /// The ingress runs the circuits of its stored table.
    Stored {
        /// A lower bound of that table's revision number.
        revision: u32,
    },
    /// A later table exists than the stored one, so the capacity may have been released. The
    /// record takes only spare capacity, on every remaining hop.
    Outdated,
}

impl RouteSource {
    /// Returns [`Self::Outdated`] for a stored table that precedes `known_revision`.
    pub(crate) fn check_revision(self, known_revision: u32) -> Self {
        match self {
            Self::Stored { revision } if revision < known_revision => Self::Outdated,
            source => source,
        }
    }
}

/// The highest revision that a neighbor has stated.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct StatedRevision {
    pub revision: u32,
    /// The neighbor's time of the slot that carried the first byte of that statement.
    since_ns: u64,
}

impl StatedRevision {
    pub(crate) fn add_statement(&mut self, revision: u32, slot_time_ns: u64) {
        if revision > self.revision {
            *self = Self { revision, since_ns: slot_time_ns };
        }
    }

    /// Returns the source of a stored route's record that started in `slot_time_ns`. The neighbor
    /// has checked it against the revision that it knew then.
    pub(crate) fn get_source(&self, slot_time_ns: u64) -> RouteSource {
        match slot_time_ns < self.since_ns {
            true => RouteSource::Outdated,
            false => RouteSource::Stored { revision: self.revision },
        }
    }
}
