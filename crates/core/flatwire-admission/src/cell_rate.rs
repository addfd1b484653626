//! The cells a second that a relay's declared speed carries.

use flatwire_model::{AdminState, Network, Relay};

use crate::DEFAULT_MAX_RELAY_CELL_RATE;

/// Returns the most cells a second that `relay` may send. A `speed_percent` of 100 carries the rate
/// for which the pacer is designed.
pub(crate) fn compute_max_cell_rate(relay: &Relay) -> u64 {
    DEFAULT_MAX_RELAY_CELL_RATE * u64::from(relay.speed_percent) / 100
}

fn compute_cell_rate(network: &Network, relay: &Relay) -> u64 {
    let ports =
        relay.ports.iter().filter(|&&port| network.get_link(port).state != AdminState::Removed);
    ports.map(|&port| network.get_schedule(port).cells_per_second()).sum::<f64>() as u64
}

/// Describes each relay whose schedules in `next` exceed its speed, unless they did in `current` and
/// `next` neither adds cells nor lowers that speed.
pub fn list_cell_rate_excesses(current: &Network, next: &Network) -> Vec<String> {
    let describe_excess = |(index, relay): (usize, &Relay)| {
        let (rate, max_rate) = (compute_cell_rate(next, relay), compute_max_cell_rate(relay));
        let is_unchanged = current.relays.get(index).is_some_and(|old| {
            rate <= compute_cell_rate(current, old) && relay.speed_percent >= old.speed_percent
        });
        (rate > max_rate && !is_unchanged && relay.state != AdminState::Removed).then(|| {
            format!(
                "relay {:?} would send {rate} cells a second, but its speed_percent of {} carries {max_rate}",
                relay.name, relay.speed_percent
            )
        })
    };
    next.relays.iter().enumerate().filter_map(describe_excess).collect()
}
