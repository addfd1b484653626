//! Whether the cells that a link has read show the present state of the local clock.
//!
//! A cell that waited in the socket shows only the part of a clock pause that preceded it, less any
//! stall. A full socket drops the latest cells, so the last cell of a backlog proves nothing either.

use super::Link;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Backlog {
    /// The latest cell arrived in a socket that had been read to its end.
    #[default]
    None,
    /// Cells wait in the socket.
    Unread,
    /// The socket has been read to its end, and no cell has arrived since.
    Drained,
    /// The current read has found a cell after [`Self::Drained`].
    Refilled,
    /// Cells wait that arrived after [`Self::Drained`], with no stall in which the socket could overflow.
    UnreadWithoutStall,
}

impl Backlog {
    pub(super) fn record_cell(&mut self) {
        if *self == Self::Drained {
            *self = Self::Refilled;
        }
    }
}

impl Link {
    /// Records the end of a read of the link's socket. `has_stalled` is whether the socket may have
    /// overflowed since the previous read.
    pub(crate) fn finish_read(&mut self, has_backlog: bool, has_stalled: bool) {
        // A flood of invalid datagrams need not end, and must not affect the other links.
        let has_backlog = has_backlog && self.valid_cell_surplus > 0;
        self.backlog = match (self.backlog, has_backlog) {
            (Backlog::Refilled | Backlog::UnreadWithoutStall, true) if !has_stalled => {
                Backlog::UnreadWithoutStall
            }
            (_, true) => Backlog::Unread,
            (Backlog::UnreadWithoutStall, false) if !has_stalled => Backlog::None,
            (Backlog::None | Backlog::Refilled, false) => Backlog::None,
            (_, false) => Backlog::Drained,
        };
    }

    pub(crate) fn has_unread_cells(&self) -> bool {
        matches!(self.backlog, Backlog::Unread | Backlog::UnreadWithoutStall)
    }

    /// Returns whether the latest cell may have waited through a pause that it does not show.
    pub(crate) fn may_hide_pause(&self) -> bool {
        self.backlog != Backlog::None
    }

    /// Returns whether the latest cell is the one that the schedule predicts for `now_ns`.
    pub(crate) fn has_current_cell(&self, now_ns: u64) -> bool {
        !self.may_hide_pause() && self.has_recent_cell(now_ns)
    }

    /// Returns whether the next cell is not overdue at `now_ns`.
    fn has_recent_cell(&self, now_ns: u64) -> bool {
        let limit_ns = self.compute_gap_limit_ns();
        self.peer.as_ref().is_some_and(|peer| now_ns <= peer.last_arrival_ns + limit_ns)
    }

    /// Stops waiting for a cell after a backlog, since another link has verified the clock.
    pub(crate) fn confirm_clock(&mut self) {
        if self.backlog == Backlog::Drained {
            self.backlog = Backlog::None;
        }
    }
}
