//! Neighbors that fill the cells of a running relay with transit records.
//!
//! Clients would need a relay core for every few tens of thousands of messages a second. A feeder is
//! a production pacer without an edge, and its records belong to no flow.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use flatwire_lab::{Cluster, ThreadGroup, read_clock_ns};
use flatwire_model::{NS_PER_S, RelayId};
use flatwire_pacer::{PacerOptions, RelayClock};
use flatwire_sys::thread::set_affinity;

use crate::relay::node::{Node, compute_full_record_rate};

/// Outside a storm, the feeders offer this many times fewer records.
const STORM_FACTOR: f64 = 20.0;
const POLL_INTERVAL: Duration = Duration::from_micros(200);

/// The feeders of one relay. Each has one link, and sends through that relay to the next feeder.
#[derive(Clone, Debug)]
pub struct FeederGroup {
    /// The feeders, which the cluster lists as `external_relays`.
    pub relays: Vec<RelayId>,
    /// One core for each.
    pub cores: Vec<usize>,
    /// Whether they keep the calm rate in a storm too, as a control.
    pub is_idle: bool,
}

/// The records of one group.
#[derive(Clone, Copy, Debug)]
pub struct FeederCounts {
    /// The records that fill the guaranteed share of its links in each storm, and a twentieth between them.
    pub expected_count: u64,
    /// The records that came out of the relay.
    pub delivered_count: u64,
}

/// Starts `groups`. From the start of the cluster's replay on, they fill their links in `storms_ns`.
pub fn start_feeders(
    cluster: &Cluster,
    groups: &[FeederGroup],
    storms_ns: &[Range<u64>],
) -> anyhow::Result<ThreadGroup<FeederCounts>> {
    let network = Arc::new(cluster.get_network().clone());
    let duration_ns = cluster.get_scenario().manifest.duration_ns();
    let mut threads = ThreadGroup::new();
    for FeederGroup { relays, cores, is_idle } in groups.iter().cloned() {
        let get_uplink = |index: usize| network.get_relay(relays[index % relays.len()]).ports[0];
        let start_feeder = |index: usize| {
            let relay = relays[index];
            let config = &cluster.get_deployment().relays[relay.to_index()].config;
            let key = config.node.load_key(network.get_relay(relay).public_key)?.to_private_key();
            let addresses = config.get_link_addresses(&network, get_uplink(index));
            let addresses = addresses.context("a feeder's link has no addresses")?;
            let options = PacerOptions { cpu: Some(cores[index]), ..PacerOptions::default() };
            let start = || Node::start(&network, relay, key, |_| addresses, options);
            let node = cluster.run_in_relay_namespace(relay, start)?;
            anyhow::Ok((node, network.get_port(get_uplink(index + 1).to_reverse())))
        };
        let mut feeders = (0..relays.len()).map(start_feeder).collect::<Result<Vec<_>, _>>()?;
        let full_rate = compute_full_record_rate(network.get_schedule(get_uplink(0)));
        let replay_start_ns = cluster.watch_replay_start();
        let storms_ns = if is_idle { Vec::new() } else { storms_ns.to_vec() };
        threads.spawn_thread("feeders", move |stop_flag| {
            set_affinity(&cores).ok();
            let mut total_count = 0;
            while !stop_flag.is_set() {
                let elapsed_ns =
                    replay_start_ns.get().map(|&ns| read_clock_ns().saturating_sub(ns));
                let elapsed_ns = elapsed_ns.unwrap_or(0).min(duration_ns);
                total_count = count_due_records(&storms_ns, elapsed_ns, full_rate);
                for (node, exit_port) in &mut feeders {
                    node.process_events();
                    node.offer_records(RelayClock::new().now_ns(), *exit_port, total_count);
                }
                std::thread::sleep(POLL_INTERVAL);
            }
            FeederCounts {
                expected_count: total_count * feeders.len() as u64,
                delivered_count: feeders.iter().map(|(node, _)| node.delivered_record_count).sum(),
            }
        })?;
    }
    Ok(threads)
}

/// Returns the records that one feeder offers in the first `elapsed_ns`.
fn count_due_records(storms_ns: &[Range<u64>], elapsed_ns: u64, full_rate: f64) -> u64 {
    let overlaps_ns =
        storms_ns.iter().map(|storm| storm.end.min(elapsed_ns).saturating_sub(storm.start));
    let storm_ns = overlaps_ns.sum::<u64>();
    let full_ns = storm_ns as f64 + (elapsed_ns - storm_ns) as f64 / STORM_FACTOR;
    (full_ns * full_rate / NS_PER_S as f64) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_storm_has_the_full_rate_and_calm_a_twentieth() {
        let storms_ns = [NS_PER_S..2 * NS_PER_S, 3 * NS_PER_S..5 * NS_PER_S];
        let counts = [1, 2, 3, 4].map(|s| count_due_records(&storms_ns, s * NS_PER_S, 2_000.0));
        assert_eq!(counts, [100, 2_100, 2_200, 4_200]);
    }
}
