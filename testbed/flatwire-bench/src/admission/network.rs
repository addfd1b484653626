//! The benchmark's grid: three control centers, six substations, and one site behind a slow link.

use flatwire_model::{Link, NS_PER_MS, Network, NetworkError, Policy, RelayId, Schedule, Site};
use flatwire_scenario::Scenario;

pub(crate) const SUBSTATION_COUNT: usize = 6;
/// The endpoint whose flows all cross the slow link.
pub(crate) const CONTENDED_ENDPOINT: &str = "contended";
pub(crate) const CONTENDED_SCHEDULE: Schedule =
    Schedule { cell_bytes: 1_472, period_us: 1_000, cells_per_slot: 1 };
const SCHEDULE: Schedule = Schedule { cells_per_slot: 8, ..CONTENDED_SCHEDULE };
const LATENCY_NS: u64 = 2 * NS_PER_MS;
const CAPACITY_BPS: u64 = 100_000_000;

/// Returns the name of a substation's site, relay and endpoint.
pub(crate) fn format_substation(index: usize) -> String {
    format!("substation-{}", index % SUBSTATION_COUNT)
}

/// Creates the scenario. The control centers form a triangle, and each substation links to two.
pub(crate) fn create_scenario() -> Result<Scenario, NetworkError> {
    let mut network = Network::default();
    network.policy = Policy::allow_all();
    let mut centers = Vec::new();
    for name in ["center-0", "center-1", "center-2"] {
        let relay = add_site(&mut network, name, &centers, SCHEDULE)?;
        network.sites[relay.to_index()].is_control_center = true;
        network.add_planner(name, relay)?;
        centers.push(relay);
    }
    for index in 0..SUBSTATION_COUNT {
        let neighbors = [centers[index % 3], centers[(index + 1) % 3]];
        add_site(&mut network, &format_substation(index), &neighbors, SCHEDULE)?;
    }
    add_site(&mut network, CONTENDED_ENDPOINT, &centers[..1], CONTENDED_SCHEDULE)?;
    Ok(Scenario { loss_rates: vec![0.0; network.links.len()], network, ..Scenario::default() })
}

/// Adds a site with one relay, one endpoint and a link to each of `neighbors`.
fn add_site(
    network: &mut Network,
    name: &str,
    neighbors: &[RelayId],
    schedule: Schedule,
) -> Result<RelayId, NetworkError> {
    let site = network.add_site(Site {
        name: name.into(),
        is_control_center: false,
        x_km: 0.0,
        y_km: 0.0,
    })?;
    let relay = network.add_relay(name, site)?;
    // The flows send nothing, so only links limit admission.
    network.relays[relay.to_index()].speed_percent = flatwire_model::MAX_SPEED_PERCENT;
    network.add_endpoint(name, &[relay])?;
    for &neighbor in neighbors {
        network.add_link(Link {
            schedules: [schedule; 2],
            ..Link::new([relay, neighbor], LATENCY_NS, CAPACITY_BPS)
        })?;
    }
    Ok(relay)
}
