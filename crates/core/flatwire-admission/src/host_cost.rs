//! An estimate of the CPU time that a relay takes on a small virtual machine, with what the kernel and
//! the hypervisor spend on its packets. `journal/plans-for-hosts.md` has the measurements.

use flatwire_model::{AdminState, DirectedLinkId, Network, RelayId, Schedule};

/// The cores of a host that nine relays in ten should have.
pub const SMALL_HOST_CORE_COUNT: u32 = 2;
/// The cores that [`HostPool::Reference`] gives the others.
const LARGE_HOST_CORE_COUNT: u32 = 4;
const RELAYS_PER_LARGE_HOST: usize = 10;

/// The cores that a relay takes without links and attachments.
const BASE_CORES: f64 = 0.85;
/// The cores that one paced attachment takes.
const ATTACHMENT_CORES: f64 = 0.15;
/// The CPU time that the kernel takes for a slot with one cell at each of its two hosts, in seconds.
const SLOT_TIME_S: f64 = 45e-6;
/// The same for each further cell of a slot.
const CELL_TIME_S: f64 = 8e-6;
/// The same for each byte.
const BYTE_TIME_S: f64 = 1e-9;

// The phases of the pacer's window, in seconds, after `flatwire_pacer::Window`.
/// The wake-up, the standby and the padding.
const WINDOW_TIME_S: f64 = 110e-6;
const MIN_GUARD_TIME_S: f64 = 130e-6;
/// The read or the fill of one link, without its bytes.
const LINK_TIME_S: f64 = 5e-6;
const READ_BYTE_TIME_S: f64 = 2.5e-9;
const FILL_BYTE_TIME_S: f64 = 1.6e-9;
/// A send call with its gap, and each of its cells of standard size.
const SEND_TIME_S: f64 = 15e-6;
const SEND_CELL_TIME_S: f64 = 1e-6;
/// The read in each millisecond without a window.
const INTERIM_READ_TIME_S: f64 = 50e-6;

/// A pacer that is awake for more of the time keeps the kernel's threads from its core, which delays all of the host's packets.
pub(crate) const MAX_PACER_SHARE: f64 = 0.65;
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
    /// Returns the core count of the largest host.
    pub(crate) fn get_max_core_count(&self) -> u32 {
        match self {
            Self::Unknown => SMALL_HOST_CORE_COUNT,
            Self::Reference => LARGE_HOST_CORE_COUNT,
            Self::Given(core_counts) => {
                core_counts.iter().copied().fold(SMALL_HOST_CORE_COUNT, u32::max)
            }
        }
    }

    /// Returns the core count of each relay, given their `loads`: the busiest get the most cores.
    pub fn assign_core_counts(&self, loads: &[HostLoad]) -> Vec<u32> {
        let mut pool = match self {
            Self::Unknown => Vec::new(),
            Self::Reference => {
                vec![LARGE_HOST_CORE_COUNT; loads.len().div_ceil(RELAYS_PER_LARGE_HOST)]
            }
            Self::Given(core_counts) => core_counts.clone(),
        };
        pool.sort_unstable_by(|left, right| right.cmp(left));
        let mut indices = Vec::from_iter(0..loads.len());
        indices.sort_by(|&left, &right| loads[right].busy_cores.total_cmp(&loads[left].busy_cores));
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

/// Returns the cores that the kernel takes for `schedule` at its sender, and as many at its receiver.
pub fn estimate_kernel_load(schedule: Schedule) -> f64 {
    let slot_time_s = SLOT_TIME_S
        + CELL_TIME_S * f64::from(schedule.cells_per_slot - 1)
        + BYTE_TIME_S * schedule.slot_bytes() as f64;
    slot_time_s * 1e6 / f64::from(schedule.period_us)
}

/// Returns the part of the time for which a pacer with the outbound and inbound schedules of `links` is awake. It
/// has a window in each shortest period.
fn estimate_pacer_share(links: impl Iterator<Item = [Schedule; 2]> + Clone) -> f64 {
    let get_slot_rate = |schedule: Schedule| 1e6 / f64::from(schedule.period_us);
    let window_rate =
        links.clone().map(|[outbound, _]| get_slot_rate(outbound)).fold(0.0, f64::max);
    let (mut fill_share, mut other_share) = (0.0, 0.0);
    for [outbound, inbound] in links {
        let fill_s = LINK_TIME_S + FILL_BYTE_TIME_S * outbound.slot_bytes() as f64;
        let send_s = SEND_TIME_S + SEND_CELL_TIME_S * outbound.count_standard_cells() as f64;
        let read_s = READ_BYTE_TIME_S * inbound.slot_bytes() as f64;
        fill_share += fill_s * get_slot_rate(outbound);
        other_share += send_s * get_slot_rate(outbound)
            + read_s * get_slot_rate(inbound)
            + LINK_TIME_S * window_rate;
    }
    WINDOW_TIME_S * window_rate
        + fill_share.max(MIN_GUARD_TIME_S * window_rate)
        + other_share
        + INTERIM_READ_TIME_S * (1e3 - window_rate).max(0.0)
}

/// The CPU time of a relay's host.
#[derive(Clone, Copy, Debug)]
pub struct HostLoad {
    /// The cores that are busy on average.
    pub busy_cores: f64,
    /// The part of those that the pacer's one thread takes.
    pub pacer_share: f64,
}

impl HostLoad {
    /// Estimates the load of `relay`, given its entry of [`estimate_fixed_loads`] and the schedule of each direction.
    pub(crate) fn estimate(
        network: &Network,
        relay: RelayId,
        fixed_load: f64,
        get_schedule: impl Fn(DirectedLinkId) -> Schedule,
    ) -> Self {
        let ports = network.get_relay(relay).ports.iter();
        let ports = ports.filter(|&&port| network.get_link(port).state != AdminState::Removed);
        let links = ports.map(|&port| [port, port.to_reverse()].map(&get_schedule));
        let pacer_share = estimate_pacer_share(links.clone());
        let kernel_load: f64 = links.flatten().map(estimate_kernel_load).sum();
        Self { busy_cores: fixed_load + pacer_share + kernel_load, pacer_share }
    }

    /// Returns whether a host with `core_count` cores rarely stalls under this load.
    pub fn is_within(self, core_count: u32) -> bool {
        self.busy_cores <= compute_host_capacity(core_count) && self.pacer_share <= MAX_PACER_SHARE
    }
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

/// Returns the load of each relay with the schedules of `network`.
pub fn estimate_host_loads(network: &Network) -> Vec<HostLoad> {
    let estimate_load = |(index, fixed_load)| {
        let get_schedule = |id| network.get_schedule(id);
        HostLoad::estimate(network, RelayId::from_index(index), fixed_load, get_schedule)
    };
    estimate_fixed_loads(network).into_iter().enumerate().map(estimate_load).collect()
}
