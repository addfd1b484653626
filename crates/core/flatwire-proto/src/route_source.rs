//! Keeps the routes of an outdated circuit table out of the guaranteed stream.
//!
//! Each relay tracks the highest committed table revision that it or any connected relay has, and
//! states it in its link status. `flatwire-control/src/circuit_rules.md` has the rule.

use std::cmp::Reverse;

use flatwire_model::MAX_HOP_COUNT;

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

/// A revision, and the number of links to the nearest relay that claims to have it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct KnownRevision {
    pub number: u32,
    pub hop_count: u8,
}

impl KnownRevision {
    /// Returns the highest of `own_number` and the `statements` of neighbors. A statement reaches no
    /// further than a route does, so it cannot circulate once its origin has gone.
    pub(crate) fn select(own_number: u32, statements: impl Iterator<Item = Self>) -> Self {
        let received = statements
            .filter(|stated| usize::from(stated.hop_count) < MAX_HOP_COUNT)
            .map(|stated| Self { hop_count: stated.hop_count + 1, ..stated });
        let highest = received.max_by_key(|known| (known.number, Reverse(known.hop_count)));
        highest
            .filter(|known| known.number > own_number)
            .unwrap_or(Self { number: own_number, hop_count: 0 })
    }
}

/// The latest revision that a neighbor has stated.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct StatedRevision {
    pub revision: KnownRevision,
    /// The neighbor's time of the slot that carried the first byte of the latest increase.
    since_ns: u64,
    /// The same for the latest statement.
    latest_ns: u64,
}

impl StatedRevision {
    pub(crate) fn add_statement(&mut self, revision: KnownRevision, slot_time_ns: u64) {
        if slot_time_ns >= self.latest_ns {
            let has_risen = revision.number > self.revision.number;
            let since_ns = if has_risen { slot_time_ns } else { self.since_ns };
            *self = Self { revision, since_ns, latest_ns: slot_time_ns };
        }
    }

    /// Returns the source of a stored route's record that started in `slot_time_ns`. The neighbor
    /// has checked it against the revision that it knew then.
    pub(crate) fn get_source(&self, slot_time_ns: u64) -> RouteSource {
        match slot_time_ns < self.since_ns {
            true => RouteSource::Outdated,
            false => RouteSource::Stored { revision: self.revision.number },
        }
    }
}
