//! Reports the links whose cells arrive but never authenticate.
//!
//! The cluster version is part of each link's keys, so a neighbor whose release lacks it looks like one
//! with other keys.

use std::collections::BTreeMap;

use flatwire_model::Release;
use flatwire_node::LinkStatus;
use flatwire_proto::LinkState;

use crate::faults::FaultGroup;

/// A handshake takes a few round trips, during which a healthy neighbor's cells are rejected too.
const MIN_REJECTING_CHECK_COUNT: u32 = 5;

#[derive(Default)]
pub(crate) struct RejectedLinks {
    /// By neighbor: the rejected cells at the previous check, and the consecutive checks that found more.
    counts: BTreeMap<String, (u64, u32)>,
    faults: FaultGroup,
}

impl RejectedLinks {
    /// Call it once for each report of the link statistics.
    pub(crate) fn check_links(&mut self, links: Vec<LinkStatus>) {
        let previous_counts = std::mem::take(&mut self.counts);
        let mut causes = BTreeMap::new();
        for LinkStatus { neighbor, state, statistics, .. } in links {
            let (rejected_count, check_count) =
                previous_counts.get(&neighbor).copied().unwrap_or_default();
            let is_rejecting = matches!(state, LinkState::Connecting | LinkState::Silent)
                && statistics.rejected_cells > rejected_count;
            let check_count = if is_rejecting { check_count.saturating_add(1) } else { 0 };
            if check_count >= MIN_REJECTING_CHECK_COUNT {
                let cause = format!(
                    "no cell authenticates: release mismatch (this relay runs {}, and one end lacks the other's cluster version), different keys in the two network versions, different pre-shared keys, or the neighbor receives nothing",
                    Release::get_local()
                );
                causes.insert(format!("handshake with {neighbor}"), cause);
            }
            self.counts.insert(neighbor, (statistics.rejected_cells, check_count));
        }
        self.faults.replace_faults(causes);
    }
}
