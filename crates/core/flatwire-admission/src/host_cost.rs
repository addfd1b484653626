//! An estimate of the CPU time that a relay takes on a small virtual machine, with what the kernel and
//! the hypervisor spend on its packets. `journal/plans-for-hosts.md` has the measurements.

use flatwire_model::{AdminState, Network, Relay, RelayId, Schedule};

use crate::host_load::HostResource;

/// The cores of a host that nine relays in ten should have.
pub const SMALL_HOST_CORE_COUNT: u32 = 2;
/// The cores that [`HostPool::Reference`] gives the others.
const LARGE_HOST_CORE_COUNT: u32 = 4;
const RELAYS_PER_LARGE_HOST: usize = 10;

/// The cores that a relay takes without links and attachments.
const BASE_CORES: f64 = 0.9;
/// The cores that one paced attachment takes.
const ATTACHMENT_CORES: f64 = 0.15;
/// The CPU time of one window of the pacer, in seconds.
const WINDOW_TIME_S: f64 = 300e-6;
/// The CPU time of a slot with one cell at each of its two hosts, in seconds.
const SLOT_TIME_S: f64 = 50e-6;
/// The same for each further cell of a slot.
const CELL_TIME_S: f64 = 8e-6;
/// The same for each byte.
pub(crate) const BYTE_TIME_S: f64 = 3e-9;

/// The bytes a second, as the mean of both directions, above which a virtual interface delays all its packets.
pub const MAX_HOST_BYTE_RATE: u64 = 40_000_000;
/// A host that is busier than this is throttled in its peaks.
pub const MAX_UTILIZATION: f64 = 0.9;

/// The hosts among which a plan divides the relays, one for each.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum HostPool {
    /// The hosts carry any schedules within their declared limits.
    #[default]
    Unknown,
    /// A tenth of the hosts have four cores, and the others two.
    Reference,
    /// The core count of each host. Missing hosts have two cores.
    Given(Vec<u32>),
}

impl HostPool {
    /// Returns the core count of each relay, given their `loads`: the busiest get the most cores.
    pub fn assign_core_counts(&self, loads: &[f64]) -> Vec<u32> {
        let mut pool = match self {
            Self::Unknown => Vec::new(),
            Self::Reference => {
                vec![LARGE_HOST_CORE_COUNT; loads.len().div_ceil(RELAYS_PER_LARGE_HOST)]
            }
            Self::Given(core_counts) => core_counts.clone(),
        };
        pool.sort_unstable_by(|left, right| right.cmp(left));
        let mut indices = Vec::from_iter(0..loads.len());
        indices.sort_by(|&left, &right| loads[right].total_cmp(&loads[left]));
        let mut core_counts = vec![SMALL_HOST_CORE_COUNT; loads.len()];
        indices.into_iter().zip(pool).for_each(|(index, count)| core_counts[index] = count);
        core_counts
    }
}

/// Returns the highest load, in cores, at which a host with `core_count` cores rarely stalls. The pacer, the event loop
/// and an interface's packets each have one thread, so further cores count half, and only up to four.
pub fn compute_host_capacity(core_count: u32) -> f64 {
    MAX_UTILIZATION
        * f64::from(core_count).min(1.0 + f64::from(core_count.min(LARGE_HOST_CORE_COUNT)) / 2.0)
}

/// Returns the cores that `schedule` takes of its sender's host, and as many of its receiver's.
pub(crate) fn estimate_schedule_load(schedule: Schedule) -> f64 {
    let slot_time_s = SLOT_TIME_S
        + CELL_TIME_S * f64::from(schedule.cells_per_slot - 1)
        + BYTE_TIME_S * schedule.slot_bytes() as f64;
    slot_time_s * 1e6 / f64::from(schedule.period_us)
}

/// Returns the cores that the pacer's windows take at a relay that sends with `periods_us`.
pub(crate) fn estimate_window_load(periods_us: impl Iterator<Item = u32>) -> f64 {
    periods_us.min().map_or(0.0, |period_us| WINDOW_TIME_S * 1e6 / f64::from(period_us))
}

/// Returns the cores that each relay takes whatever its schedules, with one attachment for its endpoints
/// and one for each planner.
pub(crate) fn estimate_fixed_loads(network: &Network) -> Vec<f64> {
    let mut attachment_counts = vec![0_u32; network.relays.len()];
    let homes = network.endpoints.iter().flat_map(|endpoint| &endpoint.home_relays);
    homes.for_each(|relay| attachment_counts[relay.to_index()] = 1);
    network.planners.iter().for_each(|planner| attachment_counts[planner.relay.to_index()] += 1);
    let to_load = |count| BASE_CORES + ATTACHMENT_CORES * f64::from(count);
    attachment_counts.into_iter().map(to_load).collect()
}

/// Returns the cores that each relay takes with the schedules of `network`.
pub fn estimate_host_loads(network: &Network) -> Vec<f64> {
    let add_links = |(index, fixed_load): (usize, f64)| {
        let ports = network.get_relay(RelayId::from_index(index)).ports.iter();
        let ports = ports.filter(|&&port| network.get_link(port).state != AdminState::Removed);
        let schedules = ports.clone().flat_map(|&port| network.get_link(port).schedules);
        fixed_load
            + estimate_window_load(ports.map(|&port| network.get_schedule(port).period_us))
            + schedules.map(estimate_schedule_load).sum::<f64>()
    };
    estimate_fixed_loads(network).into_iter().enumerate().map(add_links).collect()
}

/// Returns the mean of the bytes a second that `relay` receives and sends.
pub fn compute_mean_byte_rate(network: &Network, relay: &Relay) -> u64 {
    let resources = [HostResource::BytesIn, HostResource::BytesOut];
    let [in_rate, out_rate] = resources.map(|resource| resource.compute_load(network, relay));
    in_rate.midpoint(out_rate)
}
