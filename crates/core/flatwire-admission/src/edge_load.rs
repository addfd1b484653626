//! The processing time that flows take at the relays where they enter and leave the overlay.
//!
//! One event loop does both. It serves trips first and other messages in order of deadline.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_model::{
    AdminState, FlowClass, FlowSpec, FrameDirections, NS_PER_MS, NS_PER_S, Network, Protection,
    Refusal, RelayId, Route, compute_frame_message_bytes,
};

use crate::claim::Change;
use crate::demand::Traffic;
use crate::repair::Repair;

/// The time of a record that starts or ends at a relay with a `speed_percent` of 100. This and the
/// next costs are from journal/relay-processing-time.md.
const RECORD_COST_NS: u64 = 2_200;
/// The same for a trip, which is logged and has a spare copy.
const TRIP_RECORD_COST_NS: u64 = 6_000;
/// The further time for each byte of a record's body.
const BYTE_COST_NS: u64 = 2;
/// The time for one read from, or write to, an endpoint's connection.
const CONNECTION_COST_NS: u64 = 50_000;
/// The ratio of a relay's time to the time that may be booked.
const RESERVE_FACTOR: u64 = 2;
/// The part of the bookable time that flows other than trips may take together.
const UNRESERVED_PERCENT: u64 = 80;
/// The part of its bound that a record may wait for the event loop.
const BOUND_PERCENT: u64 = 80;
/// A bound in milliseconds keeps this many significant bits, so that a relay has few windows.
const SIGNIFICANT_BIT_COUNT: u32 = 4;

/// The processing time of some routes.
#[derive(Clone, Copy, Debug, Default)]
struct Demand {
    burst_ns: u64,
    ns_per_second: u64,
    route_count: u64,
}

impl Demand {
    /// Returns the demand of one end of a route, and the window within which it is due.
    fn from_spec(spec: &FlowSpec) -> (u64, Self) {
        let traffic = Traffic::new(spec, 1);
        let bound_ms = (traffic.bound_ns / NS_PER_MS).max(1);
        let shift = (bound_ms.ilog2() + 1).saturating_sub(SIGNIFICANT_BIT_COUNT);
        let window_ns = (bound_ms >> shift << shift) * NS_PER_MS * BOUND_PERCENT / 100;
        let is_trip = spec.class == FlowClass::Trip;
        let record_ns = if is_trip { TRIP_RECORD_COST_NS } else { RECORD_COST_NS }
            + BYTE_COST_NS * traffic.body_bytes as u64;
        let ns_per_second = (record_ns * traffic.records_per_message * NS_PER_S)
            .div_ceil(traffic.message_interval_ns);
        let burst_ns = record_ns * traffic.count_records(0);
        (window_ns, Self { burst_ns, ns_per_second, route_count: 1 })
    }

    fn combine_with(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            burst_ns: combine(self.burst_ns, other.burst_ns),
            ns_per_second: combine(self.ns_per_second, other.ns_per_second),
            route_count: combine(self.route_count, other.route_count),
        }
    }

    /// Returns the time for the records that can arrive within `span_ns`.
    fn compute_work_ns(self, span_ns: u64) -> u64 {
        let refill_ns = u128::from(self.ns_per_second) * u128::from(span_ns) / u128::from(NS_PER_S);
        self.burst_ns + refill_ns as u64
    }
}

/// The demand of the routes that start or end at one relay, by window.
#[derive(Clone, Debug, Default)]
struct RelayLoad {
    trips: BTreeMap<u64, Demand>,
    others: BTreeMap<u64, Demand>,
    endpoint_count: u64,
    /// The bytes that the bursts of the routes would take in a proxy's frames, by window.
    frame_bytes: BTreeMap<u64, FrameDirections<u64>>,
}

fn compute_frame_burst_bytes(spec: &FlowSpec) -> u64 {
    compute_frame_message_bytes(spec) * u64::from(spec.burst_messages)
}

fn sum_demands(demands: &BTreeMap<u64, Demand>) -> Demand {
    demands.values().fold(Demand::default(), |sum, &item| sum.combine_with(item, u64::strict_add))
}

fn compute_speed_percent(work_ns: u64, window_ns: u64) -> u64 {
    (work_ns.saturating_mul(100 * RESERVE_FACTOR)).div_ceil(window_ns)
}

impl RelayLoad {
    fn update_demand(&mut self, spec: &FlowSpec, combine: fn(u64, u64) -> u64) {
        let (window_ns, change) = Demand::from_spec(spec);
        let is_trip = spec.class == FlowClass::Trip;
        let demands = if is_trip { &mut self.trips } else { &mut self.others };
        let demand = demands.entry(window_ns).or_default();
        *demand = demand.combine_with(change, combine);
        if demand.route_count == 0 {
            demands.remove(&window_ns);
        }
    }

    /// Each route is assumed to have its own connection, up to one for each endpoint.
    fn compute_connection_ns(&self, route_count: u64) -> u64 {
        route_count.min(self.endpoint_count) * CONNECTION_COST_NS
    }

    /// Returns the speed at which the flows other than trips keep their windows beside `trips`.
    fn compute_other_speed_percent(&self, trips: Demand) -> u64 {
        let total = sum_demands(&self.others).combine_with(trips, u64::strict_add);
        // A connection's deadlines are unknown until it is read, so all count in every window.
        let connection_ns = self.compute_connection_ns(total.route_count);
        let compute_window_speed = |&window_ns: &u64| {
            let due_ns: u64 = (self.others.range(..=window_ns))
                .map(|(start_ns, demand)| demand.compute_work_ns(window_ns - start_ns))
                .sum();
            let work_ns = due_ns + trips.compute_work_ns(window_ns) + connection_ns;
            compute_speed_percent(work_ns, window_ns)
        };
        let rate_percent = compute_speed_percent(total.ns_per_second, NS_PER_S);
        self.others.keys().map(compute_window_speed).fold(rate_percent, u64::max)
    }

    /// Returns the speed at which every flow keeps its window.
    fn compute_total_speed_percent(&self) -> u64 {
        let trips = sum_demands(&self.trips);
        // Trips are served in order of arrival, so all count in the shortest window.
        let trip_percent = self.trips.keys().next().map_or(0, |&window_ns| {
            let connection_ns = self.compute_connection_ns(trips.route_count);
            compute_speed_percent(trips.compute_work_ns(window_ns) + connection_ns, window_ns)
        });
        trip_percent.max(self.compute_other_speed_percent(trips))
    }

    /// Returns the speed at which a relay with this load may have admitted a flow of `class` last.
    /// Trips take their reserve first, so the order of admission makes no difference.
    fn compute_required_speed_percent(&self, class: FlowClass) -> u64 {
        let unreserved_percent = match class {
            FlowClass::Trip => 0,
            _ => self.compute_other_speed_percent(Demand::default()),
        };
        (unreserved_percent * 100)
            .div_ceil(UNRESERVED_PERCENT)
            .max(self.compute_total_speed_percent())
    }
}

/// The load of each relay. A clone shares the relays that do not change.
#[derive(Clone, Debug)]
pub(crate) struct EdgeLoads(Vec<Arc<RelayLoad>>);

fn create_refusal(network: &Network, relay: RelayId) -> Refusal {
    Refusal::RelayCapacity { relay: network.get_relay(relay).name.clone() }
}

impl EdgeLoads {
    pub(crate) fn new(network: &Network) -> Self {
        Self(Vec::new()).with_network(network)
    }

    /// Returns the same loads for a later version of the network, which can have more relays.
    pub(crate) fn with_network(&self, network: &Network) -> Self {
        let mut loads = Vec::from_iter(self.0.iter().map(|load| RelayLoad::clone(load)));
        loads.resize(network.relays.len().max(loads.len()), RelayLoad::default());
        loads.iter_mut().for_each(|load| load.endpoint_count = 0);
        let endpoints =
            network.endpoints.iter().filter(|endpoint| endpoint.state != AdminState::Removed);
        for relay in endpoints.flat_map(|endpoint| &endpoint.home_relays) {
            loads[relay.to_index()].endpoint_count += 1;
        }
        Self(loads.into_iter().map(Arc::new).collect())
    }

    /// Names a relay whose speed in `next` is lower than in `current` and too low for its load.
    pub(crate) fn check_speeds(&self, current: &Network, next: &Network) -> Result<(), Refusal> {
        let mut relays = current.relays.iter().zip(&next.relays).zip(&self.0);
        let index = relays.position(|((old, new), load)| {
            new.speed_percent < old.speed_percent
                && load.compute_total_speed_percent() > new.speed_percent.into()
        });
        index.map_or(Ok(()), |index| Err(create_refusal(next, RelayId::from_index(index))))
    }

    /// Returns whether `end_count` more routes of `spec` can start or end at `relay`.
    pub(crate) fn has_capacity(
        &self,
        network: &Network,
        spec: &FlowSpec,
        relay: RelayId,
        end_count: usize,
    ) -> bool {
        let mut load = RelayLoad::clone(&self.0[relay.to_index()]);
        (0..end_count).for_each(|_| load.update_demand(spec, u64::strict_add));
        load.compute_required_speed_percent(spec.class)
            <= network.get_relay(relay).speed_percent.into()
    }

    /// Names an end of `routes` that lacks the time for them.
    pub(crate) fn check_routes(
        &self,
        network: &Network,
        spec: &FlowSpec,
        routes: &[&Route],
    ) -> Result<(), Refusal> {
        let mut ends =
            Vec::from_iter(routes.iter().flat_map(|route| [route.ingress, route.egress]));
        ends.sort_unstable();
        let full_ends = (ends.chunk_by(RelayId::eq))
            .find(|ends| !self.has_capacity(network, spec, ends[0], ends.len()));
        full_ends.map_or(Ok(()), |ends| Err(create_refusal(network, ends[0])))
    }

    /// Names a relay at which `repair` adds ends of routes beyond all of its time, the reserve included.
    pub(crate) fn check_repair(
        &self,
        network: &Network,
        spec: &FlowSpec,
        repair: &Repair,
    ) -> Result<(), Refusal> {
        let count_ends = |routes: &[Route], relay| {
            routes
                .iter()
                .flat_map(|route| [route.ingress, route.egress])
                .filter(|&end| end == relay)
                .count()
        };
        let is_overloaded = |&relay: &RelayId| {
            let end_count =
                count_ends(&repair.added, relay).saturating_sub(count_ends(&repair.removed, relay));
            if end_count == 0 {
                return false;
            }
            let mut load = RelayLoad::clone(&self.0[relay.to_index()]);
            (0..end_count).for_each(|_| load.update_demand(spec, u64::strict_add));
            load.compute_total_speed_percent()
                > RESERVE_FACTOR * u64::from(network.get_relay(relay).speed_percent)
        };
        let mut ends = repair.added.iter().flat_map(|route| [route.ingress, route.egress]);
        ends.find(is_overloaded).map_or(Ok(()), |relay| Err(create_refusal(network, relay)))
    }

    pub(crate) fn add_route(&mut self, spec: &FlowSpec, route: &Route) {
        self.update_loads(spec, route, u64::strict_add);
    }

    /// Subtracts a route that was added before.
    pub(crate) fn subtract_route(&mut self, spec: &FlowSpec, route: &Route) {
        self.update_loads(spec, route, u64::strict_sub);
    }

    /// Adds or subtracts `end_count` ends of routes of `spec` at `relay`.
    pub(crate) fn change_ends(
        &mut self,
        spec: &FlowSpec,
        relay: RelayId,
        end_count: usize,
        change: Change,
    ) {
        let combine = if change == Change::Add { u64::strict_add } else { u64::strict_sub };
        for _ in 0..end_count {
            Arc::make_mut(&mut self.0[relay.to_index()]).update_demand(spec, combine);
        }
    }

    fn update_loads(&mut self, spec: &FlowSpec, route: &Route, combine: fn(u64, u64) -> u64) {
        let (window_ns, _) = Demand::from_spec(spec);
        for (relay, is_ingress) in [(route.ingress, true), (route.egress, false)] {
            let load = Arc::make_mut(&mut self.0[relay.to_index()]);
            load.update_demand(spec, combine);
            let bytes = load.frame_bytes.entry(window_ns).or_default();
            let byte_count = if is_ingress { &mut bytes.to_relay } else { &mut bytes.to_proxy };
            *byte_count = combine(*byte_count, compute_frame_burst_bytes(spec));
        }
    }

    /// Returns the bytes in a proxy's frames of the burst of `spec`, and of the bursts at `relay` whose bound is no longer.
    pub(crate) fn sum_frame_bytes(&self, spec: &FlowSpec, relay: RelayId) -> FrameDirections<u64> {
        let (window_ns, _) = Demand::from_spec(spec);
        let own = FrameDirections::<u64>::default().map_values(|_| compute_frame_burst_bytes(spec));
        let booked = self.0[relay.to_index()].frame_bytes.range(..=window_ns);
        booked.fold(own, |sum, (_, bytes)| FrameDirections {
            to_relay: sum.to_relay + bytes.to_relay,
            to_proxy: sum.to_proxy + bytes.to_proxy,
        })
    }
}

/// Returns the least `speed_percent` of each relay at which all of `specs` are admitted together,
/// whichever home relay a leg of one route chooses.
pub fn compute_required_speeds<'a>(
    network: &Network,
    specs: impl IntoIterator<Item = &'a FlowSpec>,
) -> Vec<u64> {
    let mut loads = EdgeLoads::new(network);
    for spec in specs {
        let route_count = if spec.protection == Protection::None { 1 } else { 2 };
        let endpoints = spec.destinations.iter().flat_map(|&endpoint| [spec.source, endpoint]);
        for homes in endpoints.map(|endpoint| &network.get_endpoint(endpoint).home_relays) {
            for relay in homes.iter().cycle().take(homes.len().max(route_count)) {
                Arc::make_mut(&mut loads.0[relay.to_index()]).update_demand(spec, u64::strict_add);
            }
        }
    }
    loads.0.iter().map(|load| load.compute_required_speed_percent(FlowClass::Other)).collect()
}
