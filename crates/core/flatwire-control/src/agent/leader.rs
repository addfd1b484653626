//! Tracks which planner the relay's requests go to.

use flatwire_model::{NS_PER_MS, NS_PER_S, NodeId, PlannerId};

use crate::Transport;

const FIRST_BACKOFF_NS: u64 = 25 * NS_PER_MS;
/// A new leader announces itself, so polling is only the fallback and can be slow.
const MAX_BACKOFF_NS: u64 = NS_PER_S;

#[derive(Default)]
pub(crate) struct LeaderTracker {
    /// The planners that are not removed.
    pub planners: Vec<PlannerId>,
    target: PlannerId,
    is_confirmed: bool,
    failure_count: u32,
    retry_ns: u64,
}

impl LeaderTracker {
    /// Returns the planner that last acted as leader, unless it has failed a request since.
    pub(crate) fn get_leader(&self) -> Option<PlannerId> {
        self.is_confirmed.then_some(self.target)
    }

    /// Returns the first connected planner, starting from the presumed leader.
    pub(crate) fn find_target(&self, transport: &Transport) -> Option<PlannerId> {
        let connected =
            self.planners.iter().filter(|&&id| transport.is_connected(NodeId::Planner(id)));
        connected.copied().min_by_key(|id| id.0.wrapping_sub(self.target.0))
    }

    /// Returns the time before which no request is sent.
    pub(crate) fn get_retry_ns(&self) -> u64 {
        self.retry_ns
    }

    /// Records that `planner` acts as leader.
    pub(crate) fn confirm_leader(&mut self, planner: PlannerId) {
        (self.target, self.is_confirmed, self.failure_count, self.retry_ns) = (planner, true, 0, 0);
    }

    /// Moves on from `planner` to `redirect` or else to the next planner, with backoff.
    pub(crate) fn handle_failure(
        &mut self,
        now_ns: u64,
        planner: PlannerId,
        redirect: Option<PlannerId>,
    ) {
        if now_ns < self.retry_ns || self.get_leader().is_some_and(|leader| leader != planner) {
            return;
        }
        self.target = redirect.unwrap_or(PlannerId(planner.0.wrapping_add(1)));
        self.is_confirmed = false;
        let backoff_ns = FIRST_BACKOFF_NS * ((1 << self.failure_count.min(8)) - 1);
        self.retry_ns = now_ns + backoff_ns.min(MAX_BACKOFF_NS);
        self.failure_count = self.failure_count.saturating_add(1);
    }
}
