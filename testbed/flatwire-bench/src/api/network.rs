//! The benchmark's grid: substations that each link to both relays of one control center.

use flatwire_model::{
    Link, MAX_SPEED_PERCENT, NS_PER_US, Network, NetworkError, Policy, RelayId, Schedule, Site,
};
use flatwire_scenario::Scenario;

/// The dual-homed endpoint that receives every alarm.
pub(crate) const ALARM_RECEIVER: &str = "scada";
/// Another endpoint at the same two relays, which receives only trips.
pub(crate) const TRIP_RECEIVER: &str = "breaker";
/// An endpoint at the relay of the first device. It also sends the trips.
pub(crate) const LOCAL_RECEIVER: &str = "local-receiver";
pub(crate) const DEVICE_COUNT: usize = 400;
pub(crate) const SUBSTATION_COUNT: usize = 8;

/// Returns the name of a sending endpoint.
pub(crate) fn format_device(index: usize) -> String {
    format!("device-{index}")
}

/// Creates a link that is short enough to need no emulator.
pub(crate) fn create_fast_link(relays: [RelayId; 2], cells_per_slot: u16) -> Link {
    let capacity_bps = if cells_per_slot <= 16 { 1_000_000_000 } else { 10_000_000_000 };
    let schedule = Schedule { cell_bytes: 1_472, period_us: 500, cells_per_slot };
    Link { schedules: [schedule; 2], ..Link::new(relays, 100 * NS_PER_US, capacity_bps) }
}

/// Creates the scenario. With fewer than
/// [`SUBSTATION_COUNT`] substations they have the largest slots that one send call takes.
pub(crate) fn create_scenario(substation_count: usize) -> Result<Scenario, NetworkError> {
    let cells_per_slot = if substation_count == SUBSTATION_COUNT { 16 } else { 44 };
    let create_link = |relays| create_fast_link(relays, cells_per_slot);
    let mut network = Network::default();
    network.policy = Policy::allow_all();
    let site = Site { name: "site".into(), is_control_center: true, x_km: 0.0, y_km: 0.0 };
    let site = network.add_site(site)?;
    let centers = [network.add_relay("center-0", site)?, network.add_relay("center-1", site)?];
    network.add_link(create_link(centers))?;
    network.add_planner("planner", centers[0])?;
    network.add_endpoint(ALARM_RECEIVER, &centers)?;
    network.add_endpoint(TRIP_RECEIVER, &centers)?;
    let mut substations = Vec::new();
    for index in 0..substation_count {
        let relay = network.add_relay(&format!("substation-{index}"), site)?;
        for center in centers {
            network.add_link(create_link([relay, center]))?;
        }
        substations.push(relay);
    }
    network.add_endpoint(LOCAL_RECEIVER, &substations[..1])?;
    for index in 0..DEVICE_COUNT {
        network.add_endpoint(&format_device(index), &[substations[index % substation_count]])?;
    }
    // This grid times bursts beyond the admission limit.
    network.relays.iter_mut().for_each(|relay| relay.speed_percent = MAX_SPEED_PERCENT);
    Ok(Scenario { loss_rates: vec![0.0; network.links.len()], network, ..Scenario::default() })
}
