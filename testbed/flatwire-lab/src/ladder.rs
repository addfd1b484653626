//! A small grid for tests and benchmarks.

use flatwire_model::{Link, NS_PER_MS, Network, NetworkError, Policy, Schedule, Site};
use flatwire_scenario::Scenario;

const CAPACITY_BPS: u64 = 1_000_000_000;
const SITE_LATENCY_NS: u64 = NS_PER_MS / 10;
const SCHEDULE: Schedule = Schedule { cell_bytes: 512, period_us: 1_000, cells_per_slot: 4 };

/// Creates a scenario without flows whose schedules are already set.
///
/// Site `s<i>` has the linked relays `a<i>` and `b<i>`, for `i` from 0 to `hop_count`. Each relay
/// has a link of 1 ms to the one before it, in the shared-risk group `to-<relay>`. The first three
/// sites have a planner at their `a` relay. Endpoint `sender` is dual-homed at the first site and
/// `receiver` at the last. Endpoint `at-<relay>` has that single home.
///
/// # Panics
/// If `hop_count` exceeds the limits of a [`Network`].
pub fn create_ladder_scenario(hop_count: usize) -> Scenario {
    let network = create_network(hop_count).expect("hop_count is within the network's limits");
    Scenario { loss_rates: vec![0.0; network.links.len()], network, ..Scenario::default() }
}

fn create_network(hop_count: usize) -> Result<Network, NetworkError> {
    let create_link = |relays, latency_ns| Link {
        schedules: [SCHEDULE; 2],
        ..Link::new(relays, latency_ns, CAPACITY_BPS)
    };
    let mut network = Network::default();
    network.policy = Policy::allow_all();
    let mut pairs: Vec<[_; 2]> = Vec::new();
    for index in 0..=hop_count {
        let (name, is_control_center) = (format!("s{index}"), index < 3);
        let site = network.add_site(Site {
            name: name.clone(),
            is_control_center,
            x_km: 200.0 * index as f64,
            y_km: 0.0,
        })?;
        let pair = [
            network.add_relay(&format!("a{index}"), site)?,
            network.add_relay(&format!("b{index}"), site)?,
        ];
        network.add_link(create_link(pair, SITE_LATENCY_NS))?;
        for (rail, relay) in pair.into_iter().enumerate() {
            let relay_name = network.get_relay(relay).name.clone();
            network.add_endpoint(&format!("at-{relay_name}"), &[relay])?;
            if let Some(previous) = pairs.last() {
                let shared_risk_groups = vec![format!("to-{relay_name}")];
                network.add_link(Link {
                    shared_risk_groups,
                    ..create_link([previous[rail], relay], NS_PER_MS)
                })?;
            }
        }
        if is_control_center {
            network.add_planner(&name, pair[0])?;
        }
        pairs.push(pair);
    }
    network.add_endpoint("sender", &pairs[0])?;
    network.add_endpoint("receiver", &pairs[hop_count])?;
    Ok(network)
}
