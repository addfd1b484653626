//! Changes that the leak benchmark makes to the planned schedules.

use flatwire_model::{NS_PER_S, Network, RelayId, Schedule};

/// A link's capacity is at least this multiple of its schedule's rate, so that it can catch up.
const MIN_CAPACITY_FACTOR: u64 = 2;

/// Makes `relay` send and receive at least `cells_per_second`, divided equally among its links.
pub fn set_cell_rate(network: &mut Network, relay: RelayId, cells_per_second: u64, period_us: u32) {
    let ports = network.get_relay(relay).ports.clone();
    let mut schedule = Schedule { period_us, ..Schedule::default() };
    schedule.cells_per_slot =
        (cells_per_second * schedule.period_ns()).div_ceil(NS_PER_S * ports.len() as u64) as u16;
    for port in ports {
        network.set_schedule(port, schedule);
        network.set_schedule(port.to_reverse(), schedule);
        let link = &mut network.links[port.to_link().to_index()];
        link.capacity_bps = link.capacity_bps.max(MIN_CAPACITY_FACTOR * schedule.wire_bps());
    }
}
