//! Random flows and messages.

use std::ops::Range;

use flatwire_model::{EndpointId, FlowClass, FlowSpec, NS_PER_MS, NS_PER_S, Network, Protection};
use flatwire_scenario::{Flow, Message};
use rand::RngExt;

use super::{choose_item, draw_log_uniform};
use crate::Random;

/// Returns a flow that is open for the whole replay.
pub(super) fn generate_flow(network: &Network, index: usize, random: &mut Random) -> Flow {
    let endpoint_count = if random.random_bool(0.15) { 3 } else { 2 };
    let endpoints = rand::seq::index::sample(random, network.endpoints.len(), endpoint_count);
    let endpoints = Vec::from_iter(endpoints.iter().map(EndpointId::from_index));
    let classes = [
        (FlowClass::Trip, 40, 250.0),
        (FlowClass::Trip, 40, 250.0),
        (FlowClass::Alarm, 40, 250.0),
        (FlowClass::Control, 100, 600.0),
        (FlowClass::Telemetry, 1_000, 3_000.0),
    ];
    let (class, deadline_ms, max_bytes) = choose_item(&classes, random);
    let protection =
        choose_item(&[None, None, None, Some(Protection::Relay), Some(Protection::None)], random);
    Flow {
        name: format!("{class}{index}"),
        spec: FlowSpec {
            source: endpoints[0],
            destinations: endpoints[1..].to_vec(),
            class,
            deadline_ns: deadline_ms * NS_PER_MS,
            max_message_bytes: draw_log_uniform(32.0..max_bytes, random) as u32,
            burst_messages: random.random_range(1..=3),
            message_interval_ns: NS_PER_S / choose_item(&[2, 10, 10, 25, 100], random),
            protection: protection.unwrap_or_default(),
        },
        has_explicit_protection: protection.is_some(),
        open_time_ns: 0,
        is_standing: false,
        close_time_ns: None,
    }
}

/// Adds bursts at random times in `interval_ns`. One flow in ten exceeds its contract.
pub(super) fn add_random_messages(
    messages: &mut Vec<Message>,
    flow_index: u32,
    spec: &FlowSpec,
    interval_ns: Range<u64>,
    random: &mut Random,
) {
    let excess = u32::from(random.random_bool(0.1)) * 4;
    let mut time_ns = interval_ns.start + random.random_range(0..spec.message_interval_ns);
    while time_ns < interval_ns.end {
        let count = random.random_range(1..=spec.burst_messages);
        messages.extend((0..count + excess).map(|_| {
            let size_bytes = random.random_range(1..=spec.max_message_bytes + excess);
            Message { time_ns, flow_index, size_bytes }
        }));
        let refill_ns = u64::from(count) * spec.message_interval_ns;
        time_ns += random.random_range(refill_ns..2 * refill_ns);
    }
}

/// Adds the most that `spec` allows in `interval_ns`: a full burst, then the peak rate. The sender
/// runs `lead_ns` ahead of its contract.
pub(super) fn add_greedy_messages(
    messages: &mut Vec<Message>,
    flow_index: u32,
    spec: &FlowSpec,
    interval_ns: Range<u64>,
    lead_ns: u64,
) {
    let credit_ns = u64::from(spec.burst_messages - 1) * spec.message_interval_ns + lead_ns;
    let times_ns = (0..).map(|index| {
        interval_ns.start + (index * spec.message_interval_ns).saturating_sub(credit_ns)
    });
    let times_ns = times_ns.take_while(|time_ns| *time_ns < interval_ns.end);
    messages.extend(times_ns.map(|time_ns| Message {
        time_ns,
        flow_index,
        size_bytes: spec.max_message_bytes,
    }));
}
