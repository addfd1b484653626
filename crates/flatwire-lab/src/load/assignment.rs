//! The division of the endpoints among the load driver's threads.
//!
//! Real devices share no processor. So a device with trip flows never shares a thread with one that
//! has none, and the threads of one pool get about equal numbers of flows.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use flatwire_model::{EndpointId, FlowClass, RelayId};
use flatwire_scenario::Scenario;

use crate::cores::{CorePlan, ThreadRole};

const MAX_POOLED_THREAD_COUNT: usize = 16;

/// The endpoints that a thread may run.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pool {
    Trips,
    /// The other endpoints of which this relay is the only home. On the core of its event loop they
    /// exchange messages with it without an inter-processor interrupt.
    Relay(RelayId),
    Rest,
}

pub(super) struct DriverThread {
    pub role: ThreadRole,
    pub cores: Vec<usize>,
    pool: Pool,
    flow_count: usize,
}

/// Returns the threads for the endpoints of `local_relays`.
pub(super) fn plan_threads(plan: &CorePlan, local_relays: &[RelayId]) -> Vec<DriverThread> {
    let create_thread = |pool, cores: &[usize]| {
        let role = match pool {
            _ if !plan.allows_realtime => ThreadRole::Ordinary,
            Pool::Trips => ThreadRole::TripDevices,
            _ => ThreadRole::OtherDevices,
        };
        DriverThread { role, cores: cores.to_vec(), pool, flow_count: 0 }
    };
    let core_sets = match plan.event_loop_cores.len() {
        0 => vec![&plan.shared_cores[..]; (plan.shared_cores.len() / 2).max(2)],
        count => plan.shared_cores[count..].chunks(1).collect(),
    };
    let pools = [Pool::Trips, Pool::Rest, Pool::Rest].into_iter().cycle();
    let pooled = pools.zip(core_sets).take(MAX_POOLED_THREAD_COUNT);
    let relays = local_relays.iter().copied().map(Pool::Relay).zip(plan.event_loop_cores.chunks(1));
    pooled.chain(relays).map(|(pool, cores)| create_thread(pool, cores)).collect()
}

/// Returns the index into `threads` of each local endpoint that has a flow.
pub(super) fn assign_endpoints(
    scenario: &Scenario,
    is_local_endpoint: &[bool],
    threads: &mut [DriverThread],
) -> BTreeMap<EndpointId, usize> {
    let mut indices = BTreeMap::new();
    for ((homes, has_trips), group) in group_endpoints(scenario, is_local_endpoint) {
        let has_thread = |pool| threads.iter().any(|thread| thread.pool == pool);
        let pool = match *homes {
            _ if has_trips => Pool::Trips,
            [home] if has_thread(Pool::Relay(home)) => Pool::Relay(home),
            _ => Pool::Rest,
        };
        let candidates = threads.iter_mut().enumerate().filter(|(_, thread)| thread.pool == pool);
        let (index, thread) =
            candidates.min_by_key(|(_, thread)| thread.flow_count).expect("each pool has a thread");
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
