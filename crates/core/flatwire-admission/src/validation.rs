//! Limits on requests and routes, which also keep the integer arithmetic from overflowing.

use std::fmt::Display;
use std::ops::RangeInclusive;

use flatwire_model::budget::BUDGET_COUNT;
use flatwire_model::{
    AdminState, FlowSpec, MAX_DESTINATION_COUNT, MAX_HOP_COUNT, MAX_MESSAGE_BYTES, MAX_REFILL_NS,
    NS_PER_S, Network, Refusal, Route,
};

use crate::demand::Traffic;

/// Largest `burst_messages` of a flow.
pub const MAX_BURST_MESSAGES: u32 = 100_000;
/// Largest `peak_messages_per_second` of a flow.
pub const MAX_MESSAGES_PER_SECOND: u64 = 1_000_000;
/// Most paths of a split route.
pub const MAX_PATH_COUNT: usize = 4;

fn check_range<T: Display + PartialOrd>(
    name: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), Refusal> {
    if range.contains(&value) {
        return Ok(());
    }
    let (start, end) = range.into_inner();
    Err(Refusal::InvalidRequest(format!("{name} is {value}, but must be from {start} to {end}")))
}

pub(crate) fn validate_traffic(spec: &FlowSpec) -> Result<(), Refusal> {
    check_range("max_message_bytes", spec.max_message_bytes, 1..=MAX_MESSAGE_BYTES)?;
    check_range("burst_messages", spec.burst_messages, 1..=MAX_BURST_MESSAGES)?;
    let rate = NS_PER_S / spec.message_interval_ns.max(1);
    check_range("peak_messages_per_second", rate, 0..=MAX_MESSAGES_PER_SECOND)
}

/// Checks that `spec` is within the limits and that its endpoints exist.
pub fn validate_spec(network: &Network, spec: &FlowSpec) -> Result<(), Refusal> {
    validate_traffic(spec)?;
    if spec.message_interval_ns > MAX_REFILL_NS / u64::from(spec.burst_messages) {
        let least_rate = f64::from(spec.burst_messages) * NS_PER_S as f64 / MAX_REFILL_NS as f64;
        return Err(Refusal::InvalidRequest(format!(
            "peak_messages_per_second must exceed {least_rate:.3e}, to refill burst_messages in 100 years"
        )));
    }
    check_range("the destination count", spec.destinations.len(), 1..=MAX_DESTINATION_COUNT)?;
    for (index, id) in spec.destinations.iter().chain([&spec.source]).enumerate() {
        let message = match network.endpoints.get(id.to_index()) {
            None => format!("endpoint {id} does not exist"),
            Some(endpoint) if endpoint.state == AdminState::Removed => {
                format!("endpoint {:?} is removed", endpoint.name)
            }
            Some(endpoint) if spec.destinations[..index].contains(id) => {
                format!("endpoint {:?} occurs twice in source and destinations", endpoint.name)
            }
            Some(_) => continue,
        };
        return Err(Refusal::InvalidRequest(message));
    }
    Ok(())
}

pub(crate) fn validate_route(
    network: &Network,
    spec: &FlowSpec,
    route: &Route,
) -> Result<(), Refusal> {
    check_range("the path count", route.paths.len(), 1..=MAX_PATH_COUNT)?;
    for relay in [route.ingress, route.egress] {
        check_range("the relay number", relay.to_index() + 1, 1..=network.relays.len())?;
    }
    let max_spacing_ns = Traffic::new(spec, route.paths.len()).compute_max_spacing_ns();
    for path in &route.paths {
        check_range("the hop count", path.hops.len(), 0..=MAX_HOP_COUNT)?;
        check_range("spacing_ns", path.spacing_ns, 0..=max_spacing_ns)?;
    }
    route.iter_hops().try_for_each(|hop| {
        check_range("the budget index", hop.budget.0.into(), 0..=BUDGET_COUNT - 1)?;
        let link_number = hop.direction.to_link().to_index() + 1;
        check_range("the link number", link_number, 1..=network.links.len())
    })
}
