//! The latency of 8-hop messages over the recorded cells, under several forwarding rules.
//!
//! A message starts every millisecond at two hosts of one end site, and ends when either of two
//! hosts of the other end site reads it. Each host forwards it in the slot that reads it.

use std::collections::BTreeMap;
use std::fmt;

use flatwire_audit::Quantiles;
use flatwire_model::{NS_PER_MS, NS_PER_US};
use serde::Serialize;

use crate::ladder::{PLANE_COUNT, RELAY_HOST_COUNT, SITE_COUNT};
use crate::recording::SLOT_PERIOD_US;
use crate::traces::{ClientPath, HostTraces};

/// The limits for which a [`FloorRow`] counts the misses.
pub const FLOOR_LIMITS_NS: [u64; 3] = [40 * NS_PER_MS, 38 * NS_PER_MS, 35_500 * NS_PER_US];
const HOME_PLANES: [[usize; 2]; 3] = [[0, 1], [0, 2], [1, 2]];

/// The links on which the hosts forward a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ForwardingRule {
    /// Along the planes of the two homes.
    TwoRoutes,
    /// Also between those two planes, at each site.
    TwoPlanesCrossCopied,
    /// Along and between all planes.
    ThreePlanesCrossCopied,
}

/// The latencies under one rule.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct FloorRow {
    /// How the messages are forwarded.
    pub rule: ForwardingRule,
    /// Whether the latency includes the client host's links and stalls.
    pub has_clients: bool,
    /// Of all messages.
    pub latency: Quantiles,
    /// The fraction of the messages over each of [`FLOOR_LIMITS_NS`].
    pub missed_fractions: [f64; FLOOR_LIMITS_NS.len()],
}

/// What a forwarder with no work of its own achieves on the recorded hosts.
#[derive(Clone, Debug, Serialize)]
pub struct Floor {
    /// The fraction of the relay hosts' slots that were over 1 ms late.
    pub late_slot_fraction: f64,
    /// Each rule without and with clients.
    pub rows: Vec<FloorRow>,
}

/// The cells of a recording as a graph whose vertices are the slots of each host.
struct SlotGraph {
    /// The time of each slot of each host. It never decreases.
    wakes_us: Vec<Vec<i64>>,
    /// For each sender and receiver, the first slot that reads a slot of the sender or a later one.
    read_slots: BTreeMap<(usize, usize), Vec<usize>>,
    last_slot: usize,
}

impl SlotGraph {
    fn new(traces: &HostTraces) -> Self {
        let last_slot = traces.hosts[0].lateness_us.len() - 1;
        let mut graph = Self { wakes_us: Vec::new(), read_slots: BTreeMap::new(), last_slot };
        for (host, recording) in traces.hosts[..RELAY_HOST_COUNT].iter().enumerate() {
            let wakes_us = (0..=last_slot).map(|slot| recording.get_wake_us(slot));
            graph
                .wakes_us
                .push(wakes_us.map(|time_us| traces.to_common_us(host, time_us)).collect());
            for cells in &recording.inbound {
                let slots =
                    cells.read_slots.iter().map(|&slot| slot.try_into().unwrap_or(last_slot));
                let mut slots = Vec::from_iter(slots);
                (0..last_slot)
                    .rev()
                    .for_each(|slot| slots[slot] = slots[slot].min(slots[slot + 1]));
                graph.read_slots.insert((cells.sender, host), slots);
            }
        }
        graph
    }

    /// Lowers the slot of `receiver` in which each message is known to what `sender` offers.
    fn forward_messages(&self, slots: &mut [Vec<usize>], sender: usize, receiver: usize) {
        let read_slots = &self.read_slots[&(sender, receiver)];
        let [sent, known] = slots.get_disjoint_mut([sender, receiver]).expect("the hosts differ");
        for (sent_slot, known_slot) in sent.iter().zip(known) {
            *known_slot = read_slots[*sent_slot].min(*known_slot);
        }
    }

    fn propagate_messages(
        &self,
        slots: &mut [Vec<usize>],
        sites: &[usize],
        planes: &[usize],
        rule: ForwardingRule,
    ) {
        for (index, site) in sites.iter().enumerate() {
            let get_host = |plane| site * PLANE_COUNT + plane;
            for &plane in planes.iter().filter(|_| index > 0) {
                self.forward_messages(
                    slots,
                    sites[index - 1] * PLANE_COUNT + plane,
                    get_host(plane),
                );
            }
            for &from in planes.iter().filter(|_| rule != ForwardingRule::TwoRoutes) {
                for &to in planes.iter().filter(|&&to| to != from) {
                    self.forward_messages(slots, get_host(from), get_host(to));
                }
            }
        }
    }
}

impl HostTraces {
    /// Computes the floor for both directions and each pair of homes.
    pub fn compute_floor(&self) -> Floor {
        use ForwardingRule::*;
        let graph = SlotGraph::new(self);
        let rows = [false, true].into_iter().flat_map(|has_clients| {
            [TwoRoutes, TwoPlanesCrossCopied, ThreePlanesCrossCopied].map(|rule| {
                let mut sites = Vec::from_iter(0..SITE_COUNT);
                let mut latencies_ns = Vec::new();
                for homes in HOME_PLANES.into_iter().flat_map(|homes| [homes; 2]) {
                    sites.reverse();
                    latencies_ns.extend(self.list_latencies_ns(
                        &graph,
                        &sites,
                        homes,
                        rule,
                        has_clients,
                    ));
                }
                let missed_fractions = FLOOR_LIMITS_NS.map(|limit_ns| {
                    let missed = latencies_ns.iter().filter(|&&latency_ns| latency_ns > limit_ns);
                    missed.count() as f64 / latencies_ns.len() as f64
                });
                FloorRow {
                    rule,
                    has_clients,
                    latency: latencies_ns.into_iter().collect(),
                    missed_fractions,
                }
            })
        });
        let slots = self.hosts[..RELAY_HOST_COUNT].iter().flat_map(|host| &host.lateness_us);
        let late_count = slots.clone().filter(|&&lateness_us| lateness_us > 1_000).count();
        Floor { late_slot_fraction: late_count as f64 / slots.count() as f64, rows: rows.collect() }
    }

    fn list_latencies_ns(
        &self,
        graph: &SlotGraph,
        sites: &[usize],
        homes: [usize; 2],
        rule: ForwardingRule,
        has_clients: bool,
    ) -> Vec<u64> {
        let client_stalls = self.create_client_stalls();
        let run_client =
            |time_ns| if has_clients { client_stalls.get_resume_ns(time_ns) } else { time_ns };
        let add_delay = |delays: &crate::Delays, time_ns| {
            time_ns + if has_clients { delays.get_delay_ns(time_ns) } else { 0 }
        };
        let offers_us = (0..self.cycle_us as u64).step_by(SLOT_PERIOD_US as usize);
        let offers_ns = Vec::from_iter(offers_us.map(|time_us| run_client(time_us * NS_PER_US)));
        let mut slots = vec![vec![graph.last_slot; offers_ns.len()]; RELAY_HOST_COUNT];
        for host in homes.map(|plane| sites[0] * PLANE_COUNT + plane) {
            let ClientPath { to_relay, .. } = self.create_client_path(host, 0);
            for (slot, &offer_ns) in slots[host].iter_mut().zip(&offers_ns) {
                let arrival_us = (add_delay(&to_relay, offer_ns) / NS_PER_US) as i64;
                *slot = graph.wakes_us[host]
                    .partition_point(|&wake_us| wake_us < arrival_us)
                    .min(*slot);
            }
        }
        let all_planes = Vec::from_iter(0..PLANE_COUNT);
        let uses_all_planes = rule == ForwardingRule::ThreePlanesCrossCopied;
        graph.propagate_messages(
            &mut slots,
            sites,
            if uses_all_planes { &all_planes } else { &homes },
            rule,
        );
        let mut latencies_ns = vec![u64::MAX; offers_ns.len()];
        for host in homes.map(|plane| sites[SITE_COUNT - 1] * PLANE_COUNT + plane) {
            let ClientPath { to_client, .. } = self.create_client_path(host, 0);
            for (index, latency_ns) in latencies_ns.iter_mut().enumerate() {
                let read_ns = graph.wakes_us[host][slots[host][index]].max(0) as u64 * NS_PER_US;
                let end_ns = run_client(add_delay(&to_client, read_ns));
                *latency_ns = end_ns.saturating_sub(offers_ns[index]).min(*latency_ns);
            }
        }
        latencies_ns
    }
}

impl Floor {
    /// Returns the row of `rule`.
    pub fn get_row(&self, rule: ForwardingRule, has_clients: bool) -> &FloorRow {
        let mut rows = self.rows.iter();
        rows.find(|row| (row.rule, row.has_clients) == (rule, has_clients))
            .expect("every rule has two rows")
    }
}

impl fmt::Display for Floor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let late_percent = 100.0 * self.late_slot_fraction;
        writeln!(
            formatter,
            "Floor over 8 hops; {late_percent:.2}% of the slots were over 1 ms late"
        )?;
        write!(formatter, "  {:40}{:>8}", "", "p50 ms")?;
        for limit_ns in FLOOR_LIMITS_NS {
            write!(formatter, "{:>14}", format!("over {} ms", limit_ns as f64 / 1e6))?;
        }
        writeln!(formatter)?;
        for row in &self.rows {
            let rule = match row.rule {
                ForwardingRule::TwoRoutes => "two routes",
                ForwardingRule::TwoPlanesCrossCopied => "two planes, cross-copied",
                ForwardingRule::ThreePlanesCrossCopied => "three planes, cross-copied",
            };
            let name = format!("{rule}{}", if row.has_clients { ", with clients" } else { "" });
            write!(formatter, "  {name:40}{:8.1}", row.latency.p50_ns as f64 / 1e6)?;
            for fraction in row.missed_fractions {
                write!(formatter, "{:13.4}%", 100.0 * fraction)?;
            }
            writeln!(formatter)?;
        }
        Ok(())
    }
}
