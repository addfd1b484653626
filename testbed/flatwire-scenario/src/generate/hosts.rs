//! Sizes the hosts of a generated grid to its load.

use flatwire_admission::compute_required_speeds;
use flatwire_model::{DEFAULT_SPEED_PERCENT, MAX_SPEED_PERCENT, NS_PER_S, Network};

use crate::Flow;

const CONTROL_CENTER_SPEED_PERCENT: u16 = 100;
/// Stated speeds are multiples of this.
const SPEED_STEP_PERCENT: u64 = 25;
/// The short-lived flows that open within this time are assumed to be booked together.
const BOOKING_DURATION_NS: u64 = 2 * NS_PER_S;

/// States for each relay the usual speed of its kind of site, or a higher one that admits `flows`.
pub(super) fn size_hosts(network: &mut Network, flows: &[Flow]) {
    let transient_flows = flows.iter().filter(|flow| flow.close_time_ns.is_some());
    let last_open_ns = transient_flows.map(|flow| flow.open_time_ns).max().unwrap_or(0);
    let booked_flows = flows.iter().filter(|flow| {
        flow.close_time_ns.is_none() || flow.open_time_ns + BOOKING_DURATION_NS > last_open_ns
    });
    let required_speeds = compute_required_speeds(network, booked_flows.map(|flow| &flow.spec));
    for (relay, required_percent) in network.relays.iter_mut().zip(required_speeds) {
        let is_center = network.sites[relay.site.to_index()].is_control_center;
        let usual_percent =
            if is_center { CONTROL_CENTER_SPEED_PERCENT } else { DEFAULT_SPEED_PERCENT };
        // A tenth is left for replacement routes and for flows that the scenario does not list.
        let speed_percent = (required_percent * 11 / 10).next_multiple_of(SPEED_STEP_PERCENT);
        relay.speed_percent =
            speed_percent.clamp(usual_percent.into(), MAX_SPEED_PERCENT.into()) as u16;
    }
}
