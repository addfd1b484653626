//! A session's rank, and the decision whether it replaces a rival or yields.
//!
//! Relays only compare ranks, and only the session itself compares start times. The session with
//! the highest rank is therefore never fenced, whatever the errors of the clock offsets.
//!
//! The first generation is the wall clock. A replaced session thus stays outranked by a successor
//! that has never met it. If that clock is wrong, the successor raises its generation when they meet.

use flatwire_model::NS_PER_MS;

use super::MAX_HOME_COUNT;
use super::home::Context;
use crate::api::{SessionKind, SessionRank};
use crate::clock::{ClockOffset, ClockShift};

/// The response to a fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FenceResponse {
    /// A request with a higher rank than the rival's is already on its way.
    Ignore,
    /// The generation was raised, and every home must get it.
    Repeat,
    Yield,
    /// The rival is protected against this session.
    Refused,
}

/// Creates the ranks of one core's sessions.
#[derive(Debug)]
pub(super) struct RankClock {
    pub start_ns: u64,
    /// The wall clock at `start_ns`.
    pub start_unix_ms: u64,
}

impl RankClock {
    pub(crate) fn create_rank(&self, now_ns: u64, session: u64, kind: SessionKind) -> LocalRank {
        let generation = 1 + self.start_unix_ms + now_ns.saturating_sub(self.start_ns) / NS_PER_MS;
        let rank = SessionRank { generation, session, started_ns: now_ns as i64, kind };
        LocalRank { rank, raise_count: 0 }
    }
}

#[derive(Clone, Debug)]
pub(super) struct LocalRank {
    /// Its `started_ns` is on the client's clock.
    rank: SessionRank,
    raise_count: usize,
}

impl LocalRank {
    pub(crate) fn from_snapshot(rank: SessionRank, shift: ClockShift) -> Self {
        let started_ns = shift.to_latest_signed_ns(rank.started_ns);
        Self { rank: SessionRank { started_ns, ..rank }, raise_count: 0 }
    }

    pub(crate) fn get_rank(&self) -> SessionRank {
        self.rank
    }

    pub(crate) fn get_first_sequence(&self) -> u64 {
        self.rank.get_first_sequence()
    }

    pub(crate) fn to_relay_rank(&self, offset: ClockOffset) -> SessionRank {
        SessionRank { started_ns: *offset.to_relay_range(self.rank.started_ns).end(), ..self.rank }
    }

    /// Replaces `rival` if this session certainly started later. A session that `is_starting` also
    /// does so if it may have, at most once for each home.
    pub(crate) fn handle_fence(
        &mut self,
        context: &Context,
        offset: ClockOffset,
        rival: SessionRank,
        is_starting: bool,
    ) -> FenceResponse {
        // A fence in favor of this session answers an earlier one of the same client.
        if rival.session == self.rank.session || self.rank.outranks(rival) {
            return FenceResponse::Ignore;
        }
        if self.rank.yields_to(rival) {
            return FenceResponse::Refused;
        }
        let (earliest_ns, latest_ns) = offset.to_relay_range(self.rank.started_ns).into_inner();
        let wins_ties = is_starting && self.raise_count < MAX_HOME_COUNT;
        let started_ns = if wins_ties { latest_ns } else { earliest_ns };
        let lost_times_ns = context.list_lost_times_ns(self.rank.started_ns.max(0) as u64);
        let started_ns = self.correct_start_ns(started_ns, lost_times_ns, rival);
        match rival.generation.checked_add(1).filter(|_| started_ns > rival.started_ns) {
            Some(generation) => {
                self.rank.generation = generation;
                self.raise_count += 1;
                FenceResponse::Repeat
            }
            None => FenceResponse::Yield,
        }
    }

    /// Returns this session's start on the relay's clock, given `started_ns` by the present offset. It was earlier
    /// by one of `lost_times_ns`. The result is the one that is closest to what the generations state.
    fn correct_start_ns(
        &self,
        started_ns: i64,
        lost_times_ns: [u64; 3],
        rival: SessionRank,
    ) -> i64 {
        let gap_ns =
            rival.generation.saturating_sub(self.rank.generation).saturating_mul(NS_PER_MS);
        let expected_ns = rival.started_ns.saturating_sub_unsigned(gap_ns);
        let starts_ns = lost_times_ns.map(|lost_ns| started_ns.saturating_sub_unsigned(lost_ns));
        starts_ns
            .into_iter()
            .min_by_key(|start_ns| start_ns.abs_diff(expected_ns))
            .unwrap_or(started_ns)
    }
}

#[cfg(test)]
mod tests {
    use flatwire_model::NS_PER_S;

    use super::*;

    #[test]
    fn later_session_wins_when_both_started_before_the_zero_of_the_relay_clock() {
        let offset = ClockOffset::measure(9_000 * NS_PER_S, NS_PER_S, 9_000 * NS_PER_S + 1_000);
        let create_rank = |start_ns, session| {
            RankClock { start_ns, start_unix_ms: 0 }.create_rank(
                start_ns,
                session,
                SessionKind::Ordinary,
            )
        };
        for (started_s, expected) in [(10, FenceResponse::Yield), (30, FenceResponse::Repeat)] {
            let rival = create_rank(20 * NS_PER_S, 2).to_relay_rank(offset);
            let mut rank = create_rank(started_s * NS_PER_S, 1);
            assert_eq!(rank.handle_fence(&Context::new(1, false), offset, rival, false), expected);
        }
    }
}
