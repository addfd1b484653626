//! The time at which an ingress left each retired route of one flow, kept across its revisions.

use flatwire_model::{RelayId, Route};

use crate::ledger::{FlowRecord, subtract_multiset};

/// Holds each retired route at most once, and none whose release has been proposed.
#[derive(Default)]
pub(super) struct RetiredRoutes {
    /// Their ingress has not applied the current revision.
    running: Vec<Route>,
    /// Their ingress applied the current revision by the given time.
    stopped: Vec<(Route, u64)>,
    /// Their ingress applied an earlier revision by the given time.
    earlier: Vec<(Route, u64)>,
}

impl RetiredRoutes {
    /// Continues with the revision of `record`.
    pub(crate) fn start_revision(self, record: &FlowRecord) -> Self {
        let earlier = [self.earlier, self.stopped].concat();
        let running =
            subtract_multiset(&record.retired_routes, earlier.iter().map(|(route, _)| route));
        Self { running: running.into_iter().cloned().collect(), stopped: Vec::new(), earlier }
    }

    /// Records that `relays` had applied the current revision by `time_ns`.
    pub(crate) fn record_stops(&mut self, relays: &[RelayId], time_ns: u64) {
        let routes = self.running.extract_if(.., |route| relays.contains(&route.ingress));
        self.stopped.extend(routes.map(|route| (route, time_ns)));
    }

    /// Removes the routes that a confirmation of `relays` frees.
    pub(crate) fn remove_routes(&mut self, relays: &[RelayId]) {
        for routes in [&mut self.stopped, &mut self.earlier] {
            routes.retain(|(route, _)| !relays.contains(&route.ingress));
        }
    }

    /// Takes the routes of earlier revisions whose hold time has elapsed, and returns the time at which
    /// the next one's will have.
    pub(crate) fn take_due(
        &mut self,
        now_ns: u64,
        compute_hold_ns: impl Fn(&Route) -> u64,
    ) -> (Vec<Route>, Option<u64>) {
        let compute_due_ns = |(route, time_ns): &(Route, u64)| time_ns + compute_hold_ns(route);
        let due = self.earlier.extract_if(.., |entry| compute_due_ns(entry) <= now_ns);
        let routes = due.map(|(route, _)| route).collect();
        (routes, self.earlier.iter().map(compute_due_ns).min())
    }
}
