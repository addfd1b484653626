//! Trades the slack of paths against the CPU time of hosts, by local search on the periods.
//!
//! A host stalls steeply more often as its load nears its capacity, and a path survives fewer stalls as its slot
//! waits grow. A busier host also delays the trips that pass it. Each move lowers the sum of these harms. The weight of the hosts rises in stages, so that the
//! periods that matter least to the flows are lengthened first.

use flatwire_model::{AdminState, DirectedLinkId, Network, RelayId};

use super::{BASE_PERIOD_US, MAX_WAIT_SHARE, PeriodChooser, PeriodPath};
use crate::host_cost::{HostLoad, HostPool, SMALL_HOST_CORE_COUNT, estimate_fixed_loads};
use crate::plan::host_prices::compute_host_harm;
use crate::plan::problem::joins_gateways;
use crate::plan::slots::compute_guaranteed_rate;
use crate::topology::is_leased;

/// The parts of the hosts' harm that count in each stage.
const STAGE_FACTORS: [f64; 5] = [0.01, 0.04, 0.15, 0.4, 1.0];
const MAX_PASS_COUNT: usize = 4;
/// Longer periods slow setups, and refuse most flows that were not forecast.
const MAX_TRANSIT_PERIOD_US: u32 = 4_000;
/// The same for the links of a relay without leased lines, which are the first or the last of a path.
const MAX_ACCESS_PERIOD_US: u32 = 8_000;
/// A longer period must carry this multiple of the present rate.
const RATE_HEADROOM_FACTOR: f64 = 1.25;
/// One busy core delays the cells that pass its host as much as this much period does, by half of it.
/// `journal/hop-cost.md` has the measurements.
const CORE_PERIOD_NS: f64 = 1e6;

/// The state of the hosts in one search.
pub(super) struct Hosts {
    /// By relay, as are the next two fields.
    core_counts: Vec<u32>,
    fixed_loads: Vec<f64>,
    /// The directions that it sends on.
    ports: Vec<Vec<DirectedLinkId>>,
    /// The harm of one busy core to the trips that pass it.
    transit_harms: Vec<f64>,
    /// By direction.
    max_periods_us: Vec<u32>,
    /// The entry of [`STAGE_FACTORS`].
    factor: f64,
}

impl Hosts {
    /// Gives each relay of `network` a host with `core_count` cores.
    pub(super) fn new(network: &Network, core_count: u32) -> Self {
        let is_present =
            |port: &DirectedLinkId| network.get_link(*port).state != AdminState::Removed;
        let ports = network.relays.iter().map(|relay| relay.ports.iter().copied());
        let get_max_period_us = |id| match is_leased(network, id) || joins_gateways(network, id) {
            true => MAX_TRANSIT_PERIOD_US,
            false => MAX_ACCESS_PERIOD_US,
        };
        Self {
            core_counts: vec![core_count; network.relays.len()],
            fixed_loads: estimate_fixed_loads(network),
            ports: ports.map(|ports| ports.filter(is_present).collect()).collect(),
            transit_harms: vec![0.0; network.relays.len()],
            max_periods_us: network.iter_directions().map(get_max_period_us).collect(),
            factor: 1.0,
        }
    }

    fn compute_harm(&self, relay: RelayId, load: HostLoad) -> f64 {
        self.factor * compute_host_harm(load, self.core_counts[relay.to_index()])
    }
}

impl PeriodChooser<'_> {
    /// Changes periods until no move lowers the summed harm, and returns the cores that `pool` gives each relay.
    pub(super) fn balance_hosts(&mut self, pool: &HostPool) -> Vec<u32> {
        let mut hosts = Hosts::new(self.network, SMALL_HOST_CORE_COUNT);
        // The relays that stay the busiest on small hosts get the large ones.
        self.run_stages(&mut hosts, &STAGE_FACTORS[..3]);
        let loads = self.iter_relays().map(|relay| self.estimate_load(&hosts, relay));
        hosts.core_counts = pool.assign_core_counts(&Vec::from_iter(loads));
        hosts.transit_harms = self.list_transit_harms();
        self.run_stages(&mut hosts, &STAGE_FACTORS);
        hosts.core_counts
    }

    /// Returns the harm to the two hosts of `port` for each nanosecond that its shorter format at `format_index` saves.
    pub(super) fn compute_step_harm(
        &self,
        hosts: &Hosts,
        port: DirectedLinkId,
        format_index: usize,
    ) -> f64 {
        let direction = &self.directions[port.to_index()];
        let (old, new) = (direction.get_format(), direction.formats[format_index]);
        let compute_harm = |relay: RelayId, schedule| {
            let get_schedule = |id: DirectedLinkId| match id == port {
                true => schedule,
                false => self.directions[id.to_index()].get_format().schedule,
            };
            let fixed_load = hosts.fixed_loads[relay.to_index()];
            hosts.compute_harm(
                relay,
                HostLoad::estimate(self.network, relay, fixed_load, get_schedule),
            )
        };
        let added_harms = (self.network.get_link(port).relays)
            .map(|relay| compute_harm(relay, new.schedule) - compute_harm(relay, old.schedule));
        added_harms.iter().sum::<f64>() / (old.delay.total_ns() - new.delay.total_ns())
    }

    /// Returns for each relay the risk that one further busy core adds to the working paths of the trips that pass it.
    fn list_transit_harms(&self) -> Vec<f64> {
        let mut harms = vec![0.0; self.network.relays.len()];
        for (path, &delay) in self.paths.iter().zip(&self.path_delays) {
            if path.is_trip && !path.is_replacement {
                let share = delay.compute_wait_share(path.slack_ns).min(MAX_WAIT_SHARE);
                // The risk is the cube of that share.
                let slope = 3.0 * path.compute_risk(share) / delay.wait_ns;
                for &id in path.directions {
                    let ends = [self.network.get_sender(id), self.network.get_receiver(id)];
                    ends.iter()
                        .for_each(|end| harms[end.to_index()] += slope * CORE_PERIOD_NS / 2.0);
                }
            }
        }
        harms
    }

    fn iter_relays(&self) -> impl Iterator<Item = RelayId> + use<> {
        (0..self.network.relays.len()).map(RelayId::from_index)
    }

    fn estimate_load(&self, hosts: &Hosts, relay: RelayId) -> HostLoad {
        let get_schedule =
            |id: DirectedLinkId| self.directions[id.to_index()].get_format().schedule;
        HostLoad::estimate(self.network, relay, hosts.fixed_loads[relay.to_index()], get_schedule)
    }

    fn run_stages(&mut self, hosts: &mut Hosts, factors: &[f64]) {
        for &factor in factors {
            hosts.factor = factor;
            for _ in 0..MAX_PASS_COUNT {
                let mut move_count = 0;
                for relay in self.iter_relays() {
                    move_count += self.improve_relay(hosts, relay);
                }
                if move_count == 0 {
                    break;
                }
            }
        }
    }

    /// Tries the next shorter and the next longer period on each direction of `relay`, and then on those that
    /// set the rate of its windows together. Returns the number of moves.
    fn improve_relay(&mut self, hosts: &Hosts, relay: RelayId) -> usize {
        let ports = &hosts.ports[relay.to_index()];
        let mut move_count = 0;
        for port in ports.chunks(1) {
            move_count +=
                usize::from(self.try_move(hosts, port, -1) || self.try_move(hosts, port, 1));
        }
        let get_period_us =
            |id: &DirectedLinkId| self.directions[id.to_index()].get_format().schedule.period_us;
        let shortest_us = ports.iter().map(get_period_us).min();
        let mut shortest = ports.clone();
        shortest.retain(|id| Some(get_period_us(id)) == shortest_us);
        move_count + usize::from(shortest.len() > 1 && self.try_move(hosts, &shortest, 1))
    }

    /// Moves the format of each of `ports`, which have one sender, by `step` if that lowers the summed harm. No
    /// path crosses two of them.
    fn try_move(&mut self, hosts: &Hosts, ports: &[DirectedLinkId], step: isize) -> bool {
        let mut added_harm = 0.0;
        for port in ports {
            let direction = &self.directions[port.to_index()];
            let format_index = direction.format_index.wrapping_add_signed(step);
            let Some(new) = direction.formats.get(format_index) else { return false };
            let old = direction.get_format();
            let needed_rate = RATE_HEADROOM_FACTOR * compute_guaranteed_rate(old.schedule);
            let periods_us = BASE_PERIOD_US..=hosts.max_periods_us[port.to_index()];
            // Two cells in twice the period save no packet, and double the wait of the trips' copies.
            let saves_no_packet = self.links[port.to_index()].copied_trip_count > 0
                && [old, *new].map(|format| format.schedule.cells_per_slot) == [1, 2];
            if !periods_us.contains(&new.schedule.period_us)
                || saves_no_packet
                || new.max_rate < old.max_rate.min(needed_rate)
            {
                return false;
            }
            let get_max_share = |path: &PeriodPath| self.get_max_wait_share(path);
            let Some(harm) = self.compute_harm(port.to_index(), format_index, get_max_share) else {
                return false;
            };
            added_harm += harm;
        }
        added_harm -= self.sum_host_harms(hosts, ports);
        let shift_formats = |chooser: &mut Self, step| {
            for port in ports {
                let index = &mut chooser.directions[port.to_index()].format_index;
                *index = index.wrapping_add_signed(step);
            }
        };
        shift_formats(self, step);
        added_harm += self.sum_host_harms(hosts, ports);
        shift_formats(self, -step);
        if added_harm >= 0.0 {
            return false;
        }
        for index in ports.iter().map(|port| port.to_index()) {
            self.set_format(index, self.directions[index].format_index.wrapping_add_signed(step));
        }
        true
    }

    /// Returns the harm of the sender and of the receivers of `ports`.
    fn sum_host_harms(&self, hosts: &Hosts, ports: &[DirectedLinkId]) -> f64 {
        let receivers = ports.iter().map(|&port| self.network.get_receiver(port));
        let relays = receivers.chain([self.network.get_sender(ports[0])]);
        // The passing trips gain more from their copies than from a host with fewer slots.
        let has_copies = ports.iter().any(|port| self.links[port.to_index()].copied_trip_count > 0);
        let transit_factor = if has_copies { 0.0 } else { hosts.factor };
        let compute_harm = |relay: RelayId| {
            let load = self.estimate_load(hosts, relay);
            hosts.compute_harm(relay, load)
                + transit_factor * hosts.transit_harms[relay.to_index()] * load.busy_cores
        };
        relays.map(compute_harm).sum()
    }
}
