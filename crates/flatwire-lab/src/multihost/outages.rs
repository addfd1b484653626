//! `fault` rows for what happened to the hosts from outside: power loss and partitions. They come
//! from the lab's heartbeats and echo exchanges, never from what the relays report.

use std::collections::BTreeMap;
use std::ops::Range;

use flatwire_model::{NodeId, PlannerId, RelayId};
use flatwire_replay::Observation;
use flatwire_scenario::{FaultAction, PlannerTarget};

use super::bundle::Bundle;
use super::incarnation::Incarnation;

/// Returns the faults that `incarnations` show, on the reference clock.
pub(super) fn derive_outside_faults(
    bundle: &Bundle,
    incarnations: &[Incarnation],
) -> Vec<Observation> {
    let restarts = incarnations.iter().flat_map(|incarnation| derive_restarts(bundle, incarnation));
    let faults = restarts.chain(derive_partitions(bundle, incarnations));
    faults
        .map(|(time_ns, action)| {
            Observation::from_fault(time_ns, action.format_detail(&bundle.scenario.network))
        })
        .collect()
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
        if bundle.get_relay_host(network.get_host_relay(node)) == incarnation.host {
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

fn derive_partitions(bundle: &Bundle, incarnations: &[Incarnation]) -> Vec<(u64, FaultAction)> {
    let mut outages: BTreeMap<[usize; 2], Vec<Range<u64>>> = BTreeMap::new();
    for incarnation in incarnations {
        for (peer, outage_ns) in &incarnation.outages {
            for hosts in [[incarnation.host, *peer], [*peer, incarnation.host]] {
                outages.entry(hosts).or_default().push(outage_ns.clone());
            }
        }
    }
    outages.values_mut().for_each(merge_intervals);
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

fn merge_intervals(intervals: &mut Vec<Range<u64>>) {
    intervals.sort_by_key(|interval| interval.start);
    for interval in std::mem::take(intervals) {
        match intervals.last_mut() {
            Some(last) if interval.start <= last.end => last.end = last.end.max(interval.end),
            _ => intervals.push(interval),
        }
    }
}
