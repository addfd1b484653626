//! The stalls of hosts that exceed a hypervisor's CPU quota.

use flatwire_host_trace::Stalls;
use flatwire_model::{Network, RelayId};
use rand::RngExt;

use crate::{Random, SimulationOptions};

/// The period of the quota. A throttled host resumes at its end.
const QUOTA_PERIOD_US: i64 = 100_000;
/// The stalls repeat after this many periods.
const PERIOD_COUNT: i64 = 1_200;
const DEFAULT_MEAN_STALL_MS: u8 = 15;

/// Lists the planners' relays, and the `relay_count` relays with the most slots a second.
fn select_relays(network: &Network, relay_count: usize) -> Vec<RelayId> {
    let compute_slot_rate = |relay: &RelayId| -> u64 {
        let ports = network.get_relay(*relay).ports.iter();
        let directions = ports.flat_map(|port| port.to_link().to_directions());
        directions.map(|id| 1_000_000 / u64::from(network.get_schedule(id).period_us)).sum()
    };
    let mut relays = Vec::from_iter((0..network.relays.len()).map(RelayId::from_index));
    relays.sort_by_cached_key(|relay| std::cmp::Reverse(compute_slot_rate(relay)));
    relays.truncate(relay_count);
    relays.extend(network.planners.iter().map(|planner| planner.relay));
    relays
}

fn draw_stalls(mean_ms: u8, random: &mut Random) -> Stalls {
    let phase_us = random.random_range(0..QUOTA_PERIOD_US);
    let mut intervals_us = Vec::from_iter((0..PERIOD_COUNT).map(|index| {
        let end_us = phase_us + index * QUOTA_PERIOD_US;
        let length_us = -(1.0 - random.random::<f64>()).ln() * f64::from(mean_ms) * 1e3;
        end_us - length_us as i64..end_us
    }));
    intervals_us.sort_by_key(|interval| interval.start);
    Stalls::new(intervals_us.into_iter(), PERIOD_COUNT * QUOTA_PERIOD_US)
}

/// Returns the stalls of each relay that `options` throttles, indexed by [`RelayId`].
pub(crate) fn draw_throttling(
    network: &Network,
    options: SimulationOptions,
    random: &mut Random,
) -> Vec<Option<Stalls>> {
    let mut stalls = vec![None; network.relays.len()];
    let mean_ms = options.throttle_ms.unwrap_or(DEFAULT_MEAN_STALL_MS);
    for relay in
        options.throttled_relays.into_iter().flat_map(|count| select_relays(network, count.into()))
    {
        stalls[relay.to_index()] = Some(draw_stalls(mean_ms, random));
    }
    stalls
}
