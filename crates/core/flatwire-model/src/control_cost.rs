//! The metric of control routes. Relays route by it, and admission books receipts by it.

use crate::{AdminState, DirectedLinkId, NS_PER_MS, Network};

const DRAINING_COST_NS: u64 = 100 * NS_PER_MS;
/// A link's cost includes the time to send this many bytes, so that routes prefer fast links.
const REFERENCE_BYTES: u64 = 1_024;

/// Returns the cost of `direction` while it is in service, or `None` if its link is removed.
pub fn compute_control_cost_ns(network: &Network, direction: DirectedLinkId) -> Option<u64> {
    let link = network.get_link(direction);
    let receiver = network.get_relay(network.get_receiver(direction));
    let schedule = network.get_schedule(direction);
    let is_draining = [link.state, receiver.state].contains(&AdminState::Draining);
    (link.state != AdminState::Removed).then(|| {
        link.latency_ns
            + schedule.period_ns()
            + schedule.period_ns() * REFERENCE_BYTES / schedule.slot_payload_bytes().max(1)
            + u64::from(is_draining) * DRAINING_COST_NS
    })
}
