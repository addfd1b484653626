//! `fault` rows for what happened to the hosts from outside: power loss, partitions and high latency.
//! They come from the lab's heartbeats and echo exchanges, never from what the relays report.

use std::collections::BTreeMap;
use std::ops::Range;

use flatwire_model::{NS_PER_MS, NodeId, PlannerId, RelayId};
use flatwire_replay::Observation;
use flatwire_scenario::{FaultAction, PlannerTarget};

use super::bundle::Bundle;
use super::incarnation::Incarnation;

/// The disjoint intervals in which two running hosts could not reach each other.
type Outages = BTreeMap<[usize; 2], Vec<Range<u64>>>;

/// The most by which an outage exceeds the downtime that causes it: a few echo intervals.
const DOWNTIME_MARGIN_NS: u64 = 500 * NS_PER_MS;

/// Returns the faults that `incarnations` show, on the reference clock.
pub(super) fn derive_outside_faults(
    bundle: &Bundle,
    incarnations: &[Incarnation],
) -> Vec<Observation> {
    let restarts = incarnations.iter().flat_map(|incarnation| derive_restarts(bundle, incarnation));
    let outages = collect_outages(incarnations);
    let latencies =
        incarnations.iter().flat_map(|incarnation| derive_latencies(bundle, incarnation));
    let faults = restarts.chain(derive_partitions(bundle, &outages));
    let faults = faults.map(|(time_ns, action)| {
        Observation::from_fault(time_ns, action.format_detail(&bundle.scenario.network))
    });
    faults.chain(derive_disconnects(bundle, &outages)).chain(latencies).collect()
}

fn derive_restarts(bundle: &Bundle, incarnation: &Incarnation) -> Vec<(u64, FaultAction)> {
    let network = &bundle.scenario.network;
    let relays = (0..network.relays.len()).map(RelayId::from_index).map(|relay| {
        (NodeId::Relay(relay), FaultAction::RestartRelay(relay), FaultAction::CrashRelay(relay))
    });
    let planners = (0..network.planners.len()).map(PlannerId::from_index).map(|planner| {
        let target = PlannerTarget::One(planner);
        (
            NodeId::Planner(planner),
            FaultAction::RestartPlanner(target),
            FaultAction::CrashPlanner(target),
        )
    });
    let mut faults = Vec::new();
    for (node, restart, crash) in relays.chain(planners) {
        if bundle.get_node_host(node) == incarnation.host {
            faults.extend(
                (incarnation.attempt > 0).then_some((incarnation.lifetime_ns.start, restart)),
            );
            faults.extend(
                incarnation.run_info.is_none().then_some((incarnation.lifetime_ns.end, crash)),
            );
        }
    }
    faults
}

fn collect_outages(incarnations: &[Incarnation]) -> Outages {
    let mut outages = Outages::new();
    for incarnation in incarnations {
        for (peer, outage_ns) in &incarnation.outages {
            // The crash rows cover a peer that was down, and excuse less than a partition does.
            let inner_ns = outage_ns.start + DOWNTIME_MARGIN_NS..outage_ns.end - DOWNTIME_MARGIN_NS;
            let was_running = |other: &Incarnation| {
                other.host == *peer
                    && other.lifetime_ns.start <= inner_ns.end
                    && inner_ns.start <= other.lifetime_ns.end
            };
            if !incarnations.iter().any(was_running) {
                continue;
            }
            for hosts in [[incarnation.host, *peer], [*peer, incarnation.host]] {
                outages.entry(hosts).or_default().push(outage_ns.clone());
            }
        }
    }
    outages.values_mut().for_each(merge_intervals);
    outages
}

/// A partition also separates an endpoint from a home relay on another host.
fn derive_disconnects(bundle: &Bundle, outages: &Outages) -> Vec<Observation> {
    let mut faults = Vec::new();
    for (endpoint, &host) in
        bundle.scenario.network.endpoints.iter().zip(&bundle.layout.endpoint_hosts)
    {
        let homes = endpoint
            .home_relays
            .iter()
            .filter_map(|&relay| outages.get(&[host, bundle.get_relay_host(relay)]));
        let mut intervals = homes.flatten().cloned().collect();
        merge_intervals(&mut intervals);
        faults.extend(intervals.into_iter().map(|Range { start, end }| {
            Observation::from_fault(
                start,
                format!(
                    "disconnect_endpoint_ms {} {}",
                    endpoint.name,
                    (end - start).div_ceil(NS_PER_MS)
                ),
            )
        }));
    }
    faults
}

fn derive_partitions(bundle: &Bundle, outages: &Outages) -> Vec<(u64, FaultAction)> {
    let (scenario, mut faults) = (&bundle.scenario, Vec::new());
    for direction in scenario.network.iter_directions() {
        let hosts =
            scenario.network.get_link(direction).relays.map(|relay| bundle.get_relay_host(relay));
        let loss_rate = scenario.loss_rates[direction.to_link().to_index()];
        for outage_ns in outages.get(&hosts).into_iter().flatten() {
            faults.push((outage_ns.start, FaultAction::SetLossRate(direction, 1.0)));
            faults.push((outage_ns.end, FaultAction::SetLossRate(direction, loss_rate)));
        }
    }
    faults
}

/// Returns a `high_latency_ms` row for each direction that the host sent over a slow network.
fn derive_latencies(bundle: &Bundle, incarnation: &Incarnation) -> Vec<Observation> {
    let (network, mut faults) = (&bundle.scenario.network, Vec::new());
    for (peer, Range { start, end }) in &incarnation.slow_intervals {
        let directions = network.iter_directions().filter(|&direction| {
            let relays = [network.get_sender(direction), network.get_receiver(direction)];
            relays.map(|relay| bundle.get_relay_host(relay)) == [incarnation.host, *peer]
        });
        let duration_ms = (end - start).div_ceil(NS_PER_MS);
        faults.extend(directions.map(|direction| {
            let name = network.format_direction(direction);
            Observation::from_fault(*start, format!("high_latency_ms {name} {duration_ms}"))
        }));
    }
    faults
}

fn merge_intervals(intervals: &mut Vec<Range<u64>>) {
    intervals.sort_by_key(|interval| interval.start);
    for interval in std::mem::take(intervals) {
        match intervals.last_mut() {
            Some(last) if interval.start <= last.end => last.end = last.end.max(interval.end),
            _ => intervals.push(interval),
        }
    }
}
