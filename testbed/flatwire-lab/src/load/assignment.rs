//! The division of the endpoints among the load driver's threads.
//!
//! Real devices share no processor. So a device with trip flows never shares a thread with one that
//! has none, and the cores get about equal numbers of flows.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use flatwire_model::{EndpointId, FlowClass, RelayId};
use flatwire_scenario::Scenario;

use crate::cores::{CorePlan, ThreadRole};

const MAX_SEPARATE_THREAD_COUNT: usize = 16;

pub(super) struct DriverThread {
    pub role: ThreadRole,
    pub cores: Vec<usize>,
    has_trips: bool,
    /// The relay whose event loop shares the core, and preempts this thread.
    relay: Option<RelayId>,
    relay_flow_count: usize,
    flow_count: usize,
}

impl DriverThread {
    /// Returns the memory for its flows, messages and observations, up to what the allocator retains.
    pub(crate) fn estimate_heap_bytes(&self) -> usize {
        (self.flow_count * (16 << 10)).min(24 << 20)
    }
}

/// Returns the threads for the endpoints of `local_relays`. Of those that share no core with one
/// event loop, every third is for trips. A host without relays has a thread for each core, every fourth
/// for trips, since an alarm burst would take a single thread longer than the alarms' bound.
pub(super) fn plan_threads(plan: &CorePlan, local_relays: &[RelayId]) -> Vec<DriverThread> {
    let create_thread = |has_trips, relay, cores: &[usize]| {
        let role = match (plan.allows_realtime, has_trips) {
            (true, true) => ThreadRole::TripDevices,
            (true, false) => ThreadRole::OtherDevices,
            (false, _) => ThreadRole::Ordinary,
        };
        DriverThread {
            role,
            cores: cores.to_vec(),
            has_trips,
            relay,
            relay_flow_count: 0,
            flow_count: 0,
        }
    };
    let client_cores = plan.list_client_cores();
    let core_sets = if plan.event_loop_cores.is_empty() {
        let cores_per_thread = if local_relays.is_empty() { 1 } else { 2 };
        vec![&client_cores[..]; (client_cores.len() / cores_per_thread).max(2)]
    } else {
        client_cores.chunks(1).collect()
    };
    let mut threads = Vec::new();
    let trip_interval = if local_relays.is_empty() { 4 } else { 3 };
    for (index, cores) in core_sets.into_iter().take(MAX_SEPARATE_THREAD_COUNT).enumerate() {
        threads.push(create_thread(index % trip_interval == 0, None, cores));
    }
    for (&relay, &core) in local_relays.iter().zip(&plan.event_loop_cores) {
        if plan.shared_cores.contains(&core) {
            threads.push(create_thread(false, Some(relay), &[core]));
        }
    }
    threads
}

/// Returns the index into `threads` of each local endpoint that has a flow.
pub(super) fn assign_endpoints(
    scenario: &Scenario,
    is_local_endpoint: &[bool],
    threads: &mut [DriverThread],
) -> BTreeMap<EndpointId, usize> {
    let groups = group_endpoints(scenario, is_local_endpoint);
    for thread in threads.iter_mut() {
        let is_attached = |homes: &[RelayId]| thread.relay.is_some_and(|id| homes.contains(&id));
        let attached = groups.iter().filter(|((homes, _), _)| is_attached(homes));
        thread.relay_flow_count = attached.map(|(_, group)| group.flow_count).sum();
    }
    let mut indices = BTreeMap::new();
    for ((_, has_trips), group) in groups {
        let candidates =
            threads.iter_mut().enumerate().filter(|(_, thread)| thread.has_trips == has_trips);
        let (index, thread) = candidates
            .min_by_key(|(_, thread)| thread.flow_count + thread.relay_flow_count / 2)
            .expect("plan_threads returns both kinds of thread");
        thread.flow_count += group.flow_count;
        indices.extend(group.endpoints.into_iter().map(|endpoint| (endpoint, index)));
    }
    indices
}

/// The home relays, and whether the endpoints have trip flows.
type GroupKey<'a> = (&'a [RelayId], bool);

/// Endpoints that share a thread, and so one connection to each of their home relays.
#[derive(Default)]
struct Group {
    endpoints: Vec<EndpointId>,
    flow_count: usize,
}

/// Returns the groups by decreasing number of flows.
fn group_endpoints<'a>(
    scenario: &'a Scenario,
    is_local_endpoint: &[bool],
) -> Vec<(GroupKey<'a>, Group)> {
    let mut loads = BTreeMap::<EndpointId, (usize, bool)>::new();
    for spec in scenario.flows.iter().map(|flow| &flow.spec) {
        let ends = std::iter::once(&spec.source).chain(&spec.destinations);
        for &endpoint in ends.filter(|endpoint| is_local_endpoint[endpoint.to_index()]) {
            let (flow_count, has_trips) = loads.entry(endpoint).or_default();
            *flow_count += 1;
            *has_trips |= spec.class == FlowClass::Trip;
        }
    }
    let mut groups = BTreeMap::<GroupKey, Group>::new();
    for (endpoint, (flow_count, has_trips)) in loads {
        let homes = &scenario.network.get_endpoint(endpoint).home_relays;
        let group = groups.entry((homes, has_trips)).or_default();
        group.endpoints.push(endpoint);
        group.flow_count += flow_count;
    }
    let mut groups = Vec::from_iter(groups);
    groups.sort_by_key(|(_, group)| Reverse(group.flow_count));
    groups
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn host_without_relays_has_a_thread_for_each_core() {
        let threads = plan_threads(&CorePlan::divide_cores((0..8).collect(), 0, 0), &[]);
        let trip_thread_count = threads.iter().filter(|thread| thread.has_trips).count();
        assert_eq!((threads.len(), trip_thread_count), (8, 2));
    }

    #[test]
    fn every_core_layout_has_both_kinds_of_thread_on_shared_cores() {
        for core_count in 1..=64 {
            for relay_count in 1..=32 {
                let plan = CorePlan::divide_cores((0..core_count).collect(), relay_count, 2);
                let relays = Vec::from_iter((0..relay_count).map(RelayId::from_index));
                let threads = plan_threads(&plan, &relays);
                for has_trips in [false, true] {
                    assert!(threads.iter().any(|thread| thread.has_trips == has_trips), "{plan:?}");
                }
                let mut cores = threads.iter().flat_map(|thread| &thread.cores);
                assert!(cores.all(|core| plan.shared_cores.contains(core)), "{plan:?}");
            }
        }
    }
}
