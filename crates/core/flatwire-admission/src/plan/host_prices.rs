//! The harm of a host's load, and the price that it puts on the bytes of that host's links.
//!
//! Harm is in the unit of the [periods](super::periods): about a hundredth of the risk to a trip without slack.

use flatwire_model::{AdminState, DirectedLinkId, FlowClass, Network, RelayId, Schedule};

use super::flows::FlowState;
use super::link_model::LinkModel;
use super::optimizer::Optimizer;
use super::periods::COVER_HARM;
use crate::host_cost::{
    HostLoad, HostPool, MAX_PACER_SHARE, compute_host_capacity, estimate_fixed_loads,
    estimate_host_loads,
};

/// The part of its capacity at which a host, and also its pacer, has [`HOST_HARM`].
const TARGET_UTILIZATION: f64 = 0.89;
const HOST_HARM: f64 = 1_000.0;
/// That harm is this power of the utilization, up to [`MAX_CURVED_RATIO`] times the target.
const HARM_EXPONENT: u32 = 16;
const MAX_CURVED_RATIO: f64 = 1.25;
/// The harm of one core on any host, since hosts share their hypervisors.
const CORE_HARM: f64 = 50.0;
/// The most that a byte costs one host, relative to leased cover. The loads would oscillate under a higher price.
const MAX_BYTE_PRICE: f64 = 4.0;
/// The growth of a slot from which the price of a byte is taken. It is one standard cell, since some costs count those.
const PRICE_STEP_BYTES: u16 = flatwire_model::STANDARD_CELL_BYTES;

/// The part of its bound that a trip or an alarm takes on one hop.
const MAX_BUDGET_PERCENT: u64 = 30;

// The interface of a small virtual machine delays all packets from about 90 MB/s in one direction, whatever the host's
// cores, and the attachments take a part of that. `journal/hop-cost.md` has the measurements.
/// The bytes a second of a host's links, in one direction, at which a further byte costs as much as leased cover.
const UNIT_PRICE_INTERFACE_RATE: f64 = 30e6;
/// That price is the cube of the rate, up to this limit.
const MAX_INTERFACE_PRICE: f64 = 30.0;
/// Above this rate, alarms get larger budgets on the host's links. Such a link needs its burst divided by the largest budget.
const TARGET_INTERFACE_RATE: f64 = 45e6;
const MAX_ALARM_BUDGET_FACTOR: f64 = 1.5;

fn compute_utilization_harm(utilization: f64) -> f64 {
    let ratio = utilization / TARGET_UTILIZATION;
    let curved = ratio.min(MAX_CURVED_RATIO);
    let extension = 1.0 + f64::from(HARM_EXPONENT) * (ratio - curved) / MAX_CURVED_RATIO;
    let power = (0..HARM_EXPONENT.ilog2()).fold(curved, |value, _| value * value);
    HOST_HARM * power * extension
}

/// Returns the harm of `load` on a host with `core_count` cores.
pub(super) fn compute_host_harm(load: HostLoad, core_count: u32) -> f64 {
    compute_utilization_harm(load.busy_cores / compute_host_capacity(core_count))
        + compute_utilization_harm(load.pacer_share / MAX_PACER_SHARE)
        + CORE_HARM * load.busy_cores
}

/// Returns for each direction the bytes a second that its sender sends, and those that its receiver receives.
fn list_interface_rates(network: &Network) -> Vec<[f64; 2]> {
    let get_ends = |id| [network.get_sender(id), network.get_receiver(id)].map(RelayId::to_index);
    let [mut sent_rates, mut received_rates] = [(); 2].map(|()| vec![0.0; network.relays.len()]);
    for id in network.iter_directions() {
        if network.get_link(id).state != AdminState::Removed {
            let (schedule, [sender, receiver]) = (network.get_schedule(id), get_ends(id));
            let rate = schedule.slot_bytes() as f64 * 1e6 / f64::from(schedule.period_us);
            sent_rates[sender] += rate;
            received_rates[receiver] += rate;
        }
    }
    let ends = network.iter_directions().map(get_ends);
    ends.map(|[sender, receiver]| [sent_rates[sender], received_rates[receiver]]).collect()
}

fn compute_interface_price(rate: f64) -> f64 {
    let ratio = rate / UNIT_PRICE_INTERFACE_RATE;
    (ratio * ratio * ratio).min(MAX_INTERFACE_PRICE)
}

impl Optimizer<'_> {
    pub(crate) fn has_host_prices(&self) -> bool {
        self.problem.options.host_pool != HostPool::Unknown && !self.attempt.has_only_trips
    }

    /// Returns the largest budget that `flow` should have on `link`. A real burst takes about its largest budget, not
    /// their sum, and survives stalls with the rest of its bound.
    pub(crate) fn compute_max_budget_ns(&self, flow: &FlowState, link: &LinkModel) -> u64 {
        let budget_ns = flow.traffic.bound_ns * MAX_BUDGET_PERCENT / 100;
        match flow.spec.class {
            _ if !self.has_host_prices() => u64::MAX,
            FlowClass::Trip => budget_ns,
            FlowClass::Alarm => (budget_ns as f64 * link.alarm_budget_factor) as u64,
            _ => u64::MAX,
        }
    }

    /// Moves the weight of each direction toward the price that the present schedules give its two hosts, so that
    /// routes avoid the busiest hosts and budgets go to their links.
    pub(crate) fn update_host_prices(&mut self) {
        let network = &self.network;
        let (loads, fixed_loads) = (estimate_host_loads(network), estimate_fixed_loads(network));
        let core_counts = self.problem.options.host_pool.assign_core_counts(&loads);
        let compute_price = |direction: DirectedLinkId, relay: RelayId| {
            let (old, index) = (network.get_schedule(direction), relay.to_index());
            let new = Schedule { cell_bytes: old.cell_bytes + PRICE_STEP_BYTES, ..old };
            let get_schedule = |id| if id == direction { new } else { network.get_schedule(id) };
            let load = HostLoad::estimate(network, relay, fixed_loads[index], get_schedule);
            let [new_harm, old_harm] =
                [load, loads[index]].map(|load| compute_host_harm(load, core_counts[index]));
            let added_rate = (new.slot_bytes() - old.slot_bytes()) as f64 / old.period_ns() as f64;
            ((new_harm - old_harm) / added_rate / COVER_HARM).min(MAX_BYTE_PRICE)
        };
        let links = self.links.iter_mut().zip(list_interface_rates(network));
        for (id, (link, rates)) in network.iter_directions().zip(links) {
            let cpu_prices = network.get_link(id).relays.map(|relay| compute_price(id, relay));
            let price: f64 = cpu_prices.into_iter().chain(rates.map(compute_interface_price)).sum();
            let factor = link.alarm_budget_factor * rates[0].max(rates[1]) / TARGET_INTERFACE_RATE;
            link.alarm_budget_factor = factor.clamp(1.0, MAX_ALARM_BUDGET_FACTOR);
            // A step to the geometric mean damps the oscillation of loads and prices.
            link.weight = (link.weight * (self.problem.weights[id.to_index()] + price)).sqrt();
        }
    }
}
