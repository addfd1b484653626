//! The harm of a host's load, and the price that it puts on the bytes of that host's links.
//!
//! Harm is in the unit of the [periods](super::periods): about a hundredth of the risk to a trip without slack.

use super::optimizer::Optimizer;
use super::periods::COVER_HARM;
use crate::host_cost::{
    BYTE_TIME_S, HostPool, MAX_HOST_BYTE_RATE, compute_host_capacity, compute_mean_byte_rate,
    estimate_host_loads,
};

/// The part of its capacity at which a host's CPU time has [`HOST_HARM`].
const TARGET_UTILIZATION: f64 = 0.89;
const HOST_HARM: f64 = 1_000.0;
/// That harm is this power of the utilization, up to [`MAX_CURVED_RATIO`] times the target.
const HARM_EXPONENT: u32 = 16;
const MAX_CURVED_RATIO: f64 = 1.25;
/// The harm of one core on any host, since hosts share their hypervisors.
const CORE_HARM: f64 = 50.0;
/// The most that the CPU time of a byte costs, relative to leased cover.
const MAX_CPU_PRICE: f64 = 3.0;
/// What a byte costs an interface at [`MAX_HOST_BYTE_RATE`]. The price is the cube of the rate, since the loads
/// would oscillate under a steeper one.
const INTERFACE_PRICE: f64 = 2.0;
const MAX_INTERFACE_PRICE: f64 = 20.0;

/// Returns the harm of `load`, in cores, on a host with `core_count` cores.
pub(super) fn compute_host_harm(load: f64, core_count: u32) -> f64 {
    let ratio = load / (TARGET_UTILIZATION * compute_host_capacity(core_count));
    let curved = ratio.min(MAX_CURVED_RATIO);
    let extension = 1.0 + f64::from(HARM_EXPONENT) * (ratio - curved) / MAX_CURVED_RATIO;
    let power = (0..HARM_EXPONENT.ilog2()).fold(curved, |value, _| value * value);
    HOST_HARM * power * extension + CORE_HARM * load
}

/// Returns what one more byte a second costs a host, relative to leased cover.
fn compute_byte_price(load: f64, core_count: u32, byte_rate: u64) -> f64 {
    const LOAD_STEP: f64 = 0.01;
    let added_harm =
        compute_host_harm(load + LOAD_STEP, core_count) - compute_host_harm(load, core_count);
    let cpu_price = added_harm / LOAD_STEP * BYTE_TIME_S * 1e9 / COVER_HARM;
    let ratio = byte_rate as f64 / MAX_HOST_BYTE_RATE as f64;
    cpu_price.min(MAX_CPU_PRICE)
        + (INTERFACE_PRICE * ratio * ratio * ratio).min(MAX_INTERFACE_PRICE)
}

impl Optimizer<'_> {
    pub(crate) fn has_host_prices(&self) -> bool {
        self.problem.options.host_pool != HostPool::Unknown && !self.attempt.has_only_trips
    }

    /// Moves the weight of each direction toward the price that the present schedules give its two hosts, so that
    /// routes avoid the busiest hosts and budgets go to their links.
    pub(crate) fn update_host_prices(&mut self) {
        let loads = estimate_host_loads(&self.network);
        let core_counts = self.problem.options.host_pool.assign_core_counts(&loads);
        let prices =
            Vec::from_iter(self.network.relays.iter().enumerate().map(|(index, relay)| {
                let byte_rate = compute_mean_byte_rate(&self.network, relay);
                compute_byte_price(loads[index], core_counts[index], byte_rate)
            }));
        for (id, link) in self.network.iter_directions().zip(&mut self.links) {
            let relays = self.network.get_link(id).relays.iter();
            let price: f64 = relays.map(|relay| prices[relay.to_index()]).sum();
            // A step to the geometric mean damps the oscillation of loads and prices.
            link.weight = (link.weight * (self.problem.weights[id.to_index()] + price)).sqrt();
        }
    }
}
