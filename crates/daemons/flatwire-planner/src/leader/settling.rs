//! The wait between the two steps of a repair. After a route's budgets are cut in preparation for a
//! longer partner, messages with the old budgets must arrive before that partner is used.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::{FlowId, Route};

use super::Context;
use crate::ledger::{FlowRecord, has_same_links};

/// A reroute that this leader proposed.
struct Reroute {
    grant_version: u32,
    /// Counted from the installation, and 0 once it has elapsed.
    settle_ns: u64,
}

#[derive(Default)]
pub(super) struct SettlingFlows {
    reroutes: BTreeMap<FlowId, Reroute>,
    timers: BTreeSet<(u64, FlowId, u32)>,
}

/// Iterates over the vacated routes in service whose links the grant uses with other budgets.
fn iter_refitted_routes<'a>(
    context: &Context,
    record: &'a FlowRecord,
) -> impl Iterator<Item = &'a Route> {
    record.list_vacated_routes().into_iter().filter(|vacated| {
        context.is_in_service(vacated)
            && record.grant.iter_routes().any(|route| has_same_links(route, vacated))
    })
}

impl SettlingFlows {
    pub(crate) fn insert_flow(&mut self, flow: FlowId, grant_version: u32, settle_ns: u64) {
        self.reroutes.insert(flow, Reroute { grant_version, settle_ns });
    }

    pub(crate) fn remove_flow(&mut self, flow: FlowId) {
        self.reroutes.remove(&flow);
    }

    fn find_settle_ns(&self, record: &FlowRecord) -> Option<u64> {
        let reroute = self.reroutes.get(&record.grant.flow)?;
        (reroute.grant_version == record.grant.version).then_some(reroute.settle_ns)
    }

    /// Returns whether the next repair must wait for the timer.
    pub(crate) fn is_settling(&self, context: &Context, record: &FlowRecord) -> bool {
        self.find_settle_ns(record) > Some(0)
            && iter_refitted_routes(context, record).next().is_some()
    }

    /// Lists the old routes whose bound a repair must keep, because their settling time is unknown, as
    /// after a change of leader or a new network version.
    pub(crate) fn list_unsettled_routes(
        &self,
        context: &Context,
        record: &FlowRecord,
    ) -> Vec<Route> {
        match self.find_settle_ns(record) {
            Some(_) => Vec::new(),
            None => iter_refitted_routes(context, record).cloned().collect(),
        }
    }

    /// Starts the wait. Every relay in service has installed the grant of `record`.
    pub(crate) fn start_timer(&mut self, context: &Context, record: &FlowRecord) {
        let grant = &record.grant;
        // An unreachable ingress may still send with the old budgets.
        let has_stale_ingress = record.list_vacated_routes().into_iter().any(|retired| {
            context.outages.relays.contains(&retired.ingress)
                && grant.iter_routes().any(|route| has_same_links(route, retired))
        });
        if let Some(settle_ns @ 1..) = self.find_settle_ns(record).filter(|_| !has_stale_ingress) {
            // The planner's clock may run faster than the relay's.
            let due_ns = context.now_ns + settle_ns + settle_ns.div_ceil(1_000);
            self.timers.insert((due_ns, grant.flow, grant.version));
        }
    }

    /// Returns a flow whose timer has expired.
    pub(crate) fn pop_settled(&mut self, now_ns: u64) -> Option<FlowId> {
        self.poll_timeout().filter(|due_ns| *due_ns <= now_ns)?;
        let (_, flow, grant_version) = self.timers.pop_first()?;
        let reroute = self.reroutes.get_mut(&flow);
        if let Some(reroute) = reroute.filter(|reroute| reroute.grant_version == grant_version) {
            reroute.settle_ns = 0;
        }
        Some(flow)
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.timers.first().map(|(due_ns, ..)| *due_ns)
    }
}
