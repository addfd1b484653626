//! How long a relay pads its ticks. That follows the signed network alone, so it shows no load.

use flatwire_model::{EndpointId, NS_PER_S, NS_PER_US, Network, RelayId};

/// The work of an idle tick on a small virtual machine, and of a few setups.
pub(super) const MIN_PADDED_NS: u64 = 80 * NS_PER_US;
/// More causes stalls on a two-core host (`journal/tick-budget.md`).
const MAX_PADDED_NS: u64 = 450 * NS_PER_US;
/// For each message a second of the circuits' peak rates. It includes a storm's share of setups.
const MESSAGE_RATE_NS: u64 = 100;
/// For a planner's datagrams.
const PLANNER_NS: u64 = 200 * NS_PER_US;

/// Returns the padded time in each millisecond.
pub(super) fn estimate_padded_ns(network: &Network, relay: RelayId) -> u64 {
    let is_homed =
        |endpoint: &EndpointId| network.get_endpoint(*endpoint).home_relays.contains(&relay);
    let entries = network.circuits.get_entries().iter();
    let local_entries = entries
        .filter(|entry| is_homed(&entry.source) || entry.get_destinations().iter().any(is_homed));
    let rates = local_entries
        .map(|entry| NS_PER_S.div_ceil(entry.to_circuit().spec.message_interval_ns.max(1)));
    let has_planner = network.planners.iter().any(|planner| planner.relay == relay);
    // A relay with thousands of circuits reaches the limit without decoding them all.
    let mut padded_ns = MIN_PADDED_NS + u64::from(has_planner) * PLANNER_NS;
    for rate in rates {
        padded_ns += rate * MESSAGE_RATE_NS;
        if padded_ns >= MAX_PADDED_NS {
            return MAX_PADDED_NS;
        }
    }
    padded_ns
}
