//! Changes that the leak benchmark makes to the planned schedules.

use flatwire_model::{
    DirectedLinkId, Link, NS_PER_MS, NS_PER_S, Network, Relay, RelayId, STANDARD_CELL_BYTES,
    Schedule,
};

/// The feeders of each watched relay.
pub(crate) const FEEDER_COUNT: usize = 4;
/// A link with this latency needs no emulator.
pub(crate) const DIRECT_LATENCY_NS: u64 = NS_PER_MS / 10;
/// The cost of an unwatched relay and of the emulator follows the slot rate. With a longer period
/// than this, trips would be refused.
const UNWATCHED_PERIOD_US: u32 = 4_000;
/// Multiplies the planned rate of an unwatched relay's links.
const UNWATCHED_RATE_FACTOR: f64 = 3.0;
const MIN_WATCHED_BYTES_PER_SECOND: f64 = 1.4e6;
const MIN_CAPACITY_BPS: u64 = 1_000_000_000;
/// A link's capacity is at least this multiple of its schedule's rate, so that it can catch up.
const MIN_CAPACITY_FACTOR: u64 = 2;

/// Lets a slow host carry a sustained setup storm (`journal/leak-test.md`).
///
/// The plan has capacity for 0.4 s of setups, and a flow that is opened and released slowly holds its
/// reservation for longer. So all links get more capacity, and those that `watched_relays` do not
/// send on get fewer slots, which leaves more CPU time to the planners.
pub(crate) fn add_setup_headroom(network: &mut Network, watched_relays: &[RelayId]) {
    for direction in Vec::from_iter(network.iter_directions()) {
        let planned = network.get_schedule(direction);
        let planned_rate = planned.cells_per_second() * f64::from(planned.cell_bytes);
        let (period_us, bytes_per_second) =
            if watched_relays.contains(&network.get_sender(direction)) {
                (planned.period_us, planned_rate.max(MIN_WATCHED_BYTES_PER_SECOND))
            } else {
                (UNWATCHED_PERIOD_US, planned_rate * UNWATCHED_RATE_FACTOR)
            };
        let slot_bytes = bytes_per_second * f64::from(period_us) / 1e6;
        let cells_per_slot = (slot_bytes / f64::from(STANDARD_CELL_BYTES)).ceil() as u16;
        let schedule = Schedule { cell_bytes: STANDARD_CELL_BYTES, period_us, cells_per_slot };
        set_schedule_and_capacity(network, direction, schedule);
    }
}

/// Gives `relay` feeders with which it exchanges at least `cells_per_second` each way, and returns
/// them. Its other links get the same period, and keep their rate.
pub(crate) fn add_feeders(
    network: &mut Network,
    relay: RelayId,
    cells_per_second: u64,
    period_us: u32,
) -> anyhow::Result<Vec<RelayId>> {
    let Relay { name, site, ports, .. } = network.get_relay(relay).clone();
    for direction in ports {
        let previous = network.get_schedule(direction);
        let cells_per_slot =
            (previous.cells_per_second() * f64::from(period_us) / 1e6).ceil() as u16;
        set_schedule_and_capacity(
            network,
            direction,
            Schedule { period_us, cells_per_slot, ..previous },
        );
    }
    let mut schedule = Schedule { period_us, ..Schedule::default() };
    schedule.cells_per_slot =
        (cells_per_second * schedule.period_ns()).div_ceil(NS_PER_S * FEEDER_COUNT as u64) as u16;
    let add_feeder = |index| {
        let feeder = network.add_relay(&format!("{name}-feeder{index}"), site)?;
        network.relays[feeder.to_index()].transit = false;
        let link = Link::new([relay, feeder], DIRECT_LATENCY_NS, MIN_CAPACITY_BPS);
        for direction in network.add_link(link)?.to_directions() {
            set_schedule_and_capacity(network, direction, schedule);
        }
        Ok(feeder)
    };
    (0..FEEDER_COUNT).map(add_feeder).collect()
}

fn set_schedule_and_capacity(network: &mut Network, direction: DirectedLinkId, schedule: Schedule) {
    network.set_schedule(direction, schedule);
    let link = &mut network.links[direction.to_link().to_index()];
    link.capacity_bps = MIN_CAPACITY_BPS.max(MIN_CAPACITY_FACTOR * schedule.wire_bps());
}

#[cfg(test)]
mod tests {
    use flatwire_model::SiteId;

    use super::*;

    const PLANNED: Schedule = Schedule { cell_bytes: 1_000, period_us: 2_000, cells_per_slot: 1 };

    /// Returns the outbound and the inbound schedule of each link of a hub after `edit_network`.
    fn edit_star(edit_network: impl FnOnce(&mut Network, RelayId)) -> Vec<[Schedule; 2]> {
        let mut network = Network::default();
        let hub = network.add_relay("hub", SiteId(0)).unwrap();
        for name in ["a", "b", "c"] {
            let neighbor = network.add_relay(name, SiteId(0)).unwrap();
            let link = Link::new([hub, neighbor], NS_PER_MS, 10_000_000);
            network.add_link(Link { schedules: [PLANNED; 2], ..link }).unwrap();
        }
        edit_network(&mut network, hub);
        for link in &network.links {
            assert!(link.schedules.iter().all(|schedule| schedule.wire_bps() < link.capacity_bps));
        }
        network.links.iter().map(|link| link.schedules).collect()
    }

    #[test]
    fn headroom_adds_capacity_and_keeps_the_periods_of_a_watched_relay() {
        let expected = [(2_000, 2), (4_000, 5)].map(|(period_us, cells_per_slot)| Schedule {
            cell_bytes: STANDARD_CELL_BYTES,
            period_us,
            cells_per_slot,
        });
        assert_eq!(edit_star(|network, hub| add_setup_headroom(network, &[hub])), [expected; 3]);
    }

    #[test]
    fn feeders_share_the_cell_rate_rounded_up_in_both_directions() {
        let feeder = Schedule { cell_bytes: 512, period_us: 1_000, cells_per_slot: 251 };
        let schedules =
            edit_star(|network, hub| drop(add_feeders(network, hub, 1_000_001, 1_000).unwrap()));
        assert_eq!(schedules[..3], [[Schedule { period_us: 1_000, ..PLANNED }, PLANNED]; 3]);
        assert_eq!(schedules[3..], [[feeder; 2]; FEEDER_COUNT]);
    }
}
