//! The limits of the hosts within a plan, and the hosts and lines that refuse its flows.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use flatwire_model::{DirectedLinkId, LinkId, MIN_CELL_BYTES, Network, Refusal, RelayId, Schedule};

use super::link_model::LinkModel;
use super::periods::{BASE_PERIOD_US, MAX_PERIOD_US};
use super::slots::{MIN_SLOT_BYTES, SlotRule};
use super::{Plan, PlanOptions, ScheduleOrigin};
use crate::host_load::{HostLimit, HostResource, list_host_limits};

/// A line or a host whose schedules take this part of its capacity counts as full.
const FULL_PERCENT: u64 = 85;
const BISECTION_STEP_COUNT: usize = 24;

/// Returns `network`, where the relays without a limit on their slots have that of `options`.
pub(super) fn apply_default_limits<'a>(
    network: &'a Network,
    options: &PlanOptions,
) -> Cow<'a, Network> {
    let mut network = Cow::Borrowed(network);
    if let Some(slot_rate) = options.default_slots_per_second {
        for limits in network.to_mut().relays.iter_mut().map(|relay| &mut relay.limits) {
            limits.slots_in_per_second.get_or_insert(slot_rate);
            limits.slots_out_per_second.get_or_insert(slot_rate);
        }
    }
    network
}

/// Returns the schedule with `period_us` that takes the least of a host.
pub(super) fn create_smallest_schedule(period_us: u32) -> Schedule {
    Schedule { cell_bytes: MIN_CELL_BYTES, period_us, cells_per_slot: 1 }
}

/// Lists the limits that a plan keeps. One that fixed schedules exceed is left to `publish`.
pub(super) fn list_planned_limits(network: &Network, options: &PlanOptions) -> Vec<HostLimit> {
    let is_fixed = |id: &DirectedLinkId| {
        options.schedule_origins.get(id.to_index()) == Some(&ScheduleOrigin::Fixed)
    };
    let get_least_schedule = |id| match is_fixed(&id) {
        true => network.get_schedule(id),
        false => create_smallest_schedule(MAX_PERIOD_US),
    };
    let mut limits = list_host_limits(network);
    limits.retain(|limit| {
        let is_bytes = matches!(limit.resource, HostResource::BytesIn | HostResource::BytesOut);
        let is_exceeded = limit.directions.iter().any(is_fixed)
            && limit.compute_load(get_least_schedule) > limit.max_load;
        !(is_exceeded || is_bytes && options.may_raise_host_limits)
    });
    // A host with few links has the fewest ways to keep its limit.
    limits.sort_by_key(|limit| limit.directions.len());
    limits
}

/// Raises each declared limit that the schedules of `network` exceed to their load.
pub(super) fn raise_host_limits(network: &mut Network) {
    for limit in list_host_limits(network) {
        let load = limit.compute_load(|id| network.get_schedule(id));
        let limits = &mut network.relays[limit.relay.to_index()].limits;
        if let Some(field) = limit.resource.get_field(limits) {
            *field = Some(load.max(limit.max_load));
        }
    }
}

/// Lowers the `max_slot_bytes` of the directions of `limit` until they keep it together. Each gets what
/// its rule demands, and otherwise the same multiple of its entry in `needed_rates`.
pub(super) fn divide_host_limit(
    limit: &HostLimit,
    rules: &[SlotRule],
    needed_rates: &[f64],
    links: &mut [LinkModel],
) {
    let create_schedule = |id: DirectedLinkId, factor: f64| {
        let link = &links[id.to_index()];
        let period_us = link.schedule.period_us;
        let slot_bytes = (factor * needed_rates[id.to_index()] * f64::from(period_us) / 1e6) as u64;
        let slot_bytes = slot_bytes.min(link.max_slot_bytes).max(MIN_SLOT_BYTES);
        let schedule = link.cell_limit.create_schedule(period_us, slot_bytes);
        rules[id.to_index()].constrain_schedule(schedule)
    };
    let is_within = |factor| limit.compute_load(|id| create_schedule(id, factor)) <= limit.max_load;
    if limit.resource.is_slots() || is_within(f64::INFINITY) {
        return;
    }
    let (mut low, mut high) = (1e-6_f64, 1e6);
    for _ in 0..BISECTION_STEP_COUNT {
        let middle = (low * high).sqrt();
        *(if is_within(middle) { &mut low } else { &mut high }) = middle;
    }
    let schedules = Vec::from_iter(limit.directions.iter().map(|&id| create_schedule(id, low)));
    for (id, schedule) in limit.directions.iter().zip(schedules) {
        let link = &mut links[id.to_index()];
        link.max_slot_bytes = link.max_slot_bytes.min(schedule.slot_payload_bytes());
    }
}

/// What refuses flows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Bottleneck {
    /// A limit of a relay's host.
    Host(RelayId, HostResource),
    /// The capacity of a line, or the time that a slot takes on it.
    Line(LinkId),
}

/// Counts the flows that `plan` refuses at each bottleneck, the largest count first. Each flow counts
/// at its fullest link only, so another bottleneck can lie behind that one.
pub fn count_bottlenecks(plan: &Plan) -> Vec<(Bottleneck, usize)> {
    let network = &plan.network;
    let mut full_hosts = HashMap::new();
    for limit in list_host_limits(network) {
        let load = limit.compute_load(|id| network.get_schedule(id));
        for &id in &limit.directions {
            let schedule = network.get_schedule(id);
            let is_full = match limit.resource.is_slots() {
                true => {
                    schedule.period_us > BASE_PERIOD_US
                        && load + limit.resource.measure_schedule(schedule) > limit.max_load
                }
                false => load * 100 >= limit.max_load * FULL_PERCENT,
            };
            if is_full {
                full_hosts.insert(id, Bottleneck::Host(limit.relay, limit.resource));
            }
        }
    }
    let directions: HashMap<_, _> =
        network.iter_directions().map(|id| (network.format_direction(id), id)).collect();
    let find_bottleneck = |refusal: &Refusal| match refusal {
        Refusal::RelayCapacity { relay } => {
            Some(Bottleneck::Host(network.find_relay(relay)?, HostResource::CellsOut))
        }
        Refusal::Capacity { link } => {
            let id = *directions.get(link)?;
            let is_line_full = network.get_schedule(id).wire_bps()
                >= network.get_link(id).capacity_bps / 100 * FULL_PERCENT;
            let host = full_hosts.get(&id).filter(|_| !is_line_full);
            Some(host.copied().unwrap_or(Bottleneck::Line(id.to_link())))
        }
        _ => None,
    };
    let mut counts = BTreeMap::new();
    for refusal in plan.outcomes.iter().filter_map(|outcome| outcome.as_ref().err()) {
        find_bottleneck(refusal).into_iter().for_each(|key| *counts.entry(key).or_default() += 1);
    }
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|&(_, count)| Reverse(count));
    counts
}
