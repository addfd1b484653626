//! Delays the repair of a flow that still delivers, unless it is a trip. On hosts that stall, a link leaves
//! service for a moment many times a second, and each time degrades hundreds of flows. Their reroutes
//! would load the same hosts, and delay the commits of trips and new flows (journal/control-under-stalls.md).

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::{FlowClass, FlowId, Grant, NS_PER_MS, Route};

use super::Context;

/// Three in four links returned to service within this time on 400 small hosts.
const REPAIR_DELAY_NS: u64 = 500 * NS_PER_MS;

#[derive(Default)]
pub(super) struct RepairDelays {
    due_times_ns: BTreeMap<FlowId, u64>,
    timers: BTreeSet<(u64, FlowId)>,
}

/// Returns whether `grant` reaches every destination, and crosses failed links but no failed relay.
fn is_delayable(context: &Context, grant: &Grant) -> bool {
    let (network, outages) = (context.state.get_network(), context.outages);
    let is_live = |route: &Route| outages.is_route_live(network, route);
    let iter_directions =
        || grant.iter_routes().flat_map(Route::iter_hops).map(|hop| hop.direction);
    grant.spec.class != FlowClass::Trip
        && grant.legs.iter().all(|leg| leg.routes.iter().any(is_live))
        && iter_directions().any(|direction| outages.directions.contains(&direction))
        && !iter_directions()
            .flat_map(|direction| [direction, direction.to_reverse()])
            .any(|direction| outages.relays.contains(&network.get_receiver(direction)))
}

impl RepairDelays {
    /// Returns whether the repair of `grant` may start. Otherwise [`Self::pop_due_flow`] returns it later.
    pub(crate) fn request_repair(&mut self, context: &Context, grant: &Grant) -> bool {
        if !is_delayable(context, grant) {
            return true;
        }
        let due_ns = self.due_times_ns.entry(grant.flow).or_insert_with(|| {
            self.timers.insert((context.now_ns + REPAIR_DELAY_NS, grant.flow));
            context.now_ns + REPAIR_DELAY_NS
        });
        context.now_ns >= *due_ns
    }

    pub(crate) fn remove_flow(&mut self, flow: FlowId) {
        if let Some(due_ns) = self.due_times_ns.remove(&flow) {
            self.timers.remove(&(due_ns, flow));
        }
    }

    pub(crate) fn pop_due_flow(&mut self, now_ns: u64) -> Option<FlowId> {
        self.timers.first().filter(|(due_ns, _)| *due_ns <= now_ns)?;
        self.timers.pop_first().map(|(_, flow)| flow)
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.timers.first().map(|(due_ns, _)| *due_ns)
    }
}
