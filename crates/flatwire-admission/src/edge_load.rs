//! The processing time that flows take at the relays where they enter and leave the overlay.

use flatwire_model::{AdminState, FlowSpec, Network, Refusal, RelayId, Route};

use crate::demand::Traffic;

/// The time that a relay's event loop takes for a record that starts or ends there, in the slowest
/// bursts of journal/alarm-burst.md.
const RECORD_COST_NS: u64 = 4_500;
/// The time for one read from, or write to, an endpoint's connection.
const CONNECTION_COST_NS: u64 = 25_000;
/// The bound within which each endpoint of a relay is assumed to need its connection once.
const CONNECTION_BOUND_NS: u64 = 40_000_000;
/// The part of its bound that a record may wait for the event loop.
const BOUND_PERCENT: u64 = 80;
/// Loads are in parts per billion of one event loop.
const FULL_LOAD_PPB: u64 = 1_000_000_000;

/// The other end of the link that a refusal names when a home relay has no processing time left.
pub const ENDPOINTS_NAME: &str = "(endpoints)";

/// The end of a route.
#[derive(Clone, Copy)]
pub(crate) enum Side {
    Ingress,
    Egress,
}

impl Side {
    const ALL: [Self; 2] = [Self::Ingress, Self::Egress];

    fn get_relay(self, route: &Route) -> RelayId {
        [route.ingress, route.egress][self as usize]
    }
}

/// The load of some routes on one side of a relay.
#[derive(Clone, Copy, Debug, Default)]
struct Load {
    record_ppb: u64,
    /// Applies if each route has its own endpoint.
    connection_ppb: u64,
}

impl Load {
    fn from_spec(spec: &FlowSpec) -> Self {
        let connection_ppb = compute_connection_ppb(Traffic::new(spec, 1).bound_ns);
        Self { record_ppb: compute_load_ppb(spec), connection_ppb }
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct RelayLoad {
    sides: [Load; 2],
    endpoint_count: u64,
}

/// The summed load of the routes that start at each relay, and of those that end there.
#[derive(Clone, Debug)]
pub(crate) struct EdgeLoads(Vec<RelayLoad>);

fn compute_connection_ppb(bound_ns: u64) -> u64 {
    (FULL_LOAD_PPB * CONNECTION_COST_NS).div_ceil((bound_ns * BOUND_PERCENT / 100).max(1))
}

/// Returns the load of one route: that of its burst within the bound, or that of its peak rate.
fn compute_load_ppb(spec: &FlowSpec) -> u64 {
    let traffic = Traffic::new(spec, 1);
    let burst_interval_ns = traffic.bound_ns * BOUND_PERCENT / 100 / traffic.burst_messages;
    let interval_ns = burst_interval_ns.min(spec.message_interval_ns).max(1);
    (FULL_LOAD_PPB * RECORD_COST_NS * traffic.records_per_message).div_ceil(interval_ns)
}

impl EdgeLoads {
    pub fn new(network: &Network) -> Self {
        Self(Vec::new()).with_network(network)
    }

    /// Returns the same loads for a later version of the network, which can have more relays.
    pub fn with_network(&self, network: &Network) -> Self {
        let mut loads =
            Vec::from_iter(self.0.iter().map(|&load| RelayLoad { endpoint_count: 0, ..load }));
        loads.resize(network.relays.len().max(loads.len()), RelayLoad::default());
        let endpoints =
            network.endpoints.iter().filter(|endpoint| endpoint.state != AdminState::Removed);
        for relay in endpoints.flat_map(|endpoint| &endpoint.home_relays) {
            loads[relay.to_index()].endpoint_count += 1;
        }
        Self(loads)
    }

    /// Returns whether `relay` can be the `side` of `route_count` more routes of `spec`.
    pub fn has_room(
        &self,
        spec: &FlowSpec,
        relay: RelayId,
        side: Side,
        route_count: usize,
    ) -> bool {
        let RelayLoad { sides, endpoint_count } = self.0[relay.to_index()];
        let (load, added) = (sides[side as usize], Load::from_spec(spec));
        let connection_ppb = (load.connection_ppb + route_count as u64 * added.connection_ppb)
            .min(endpoint_count * compute_connection_ppb(CONNECTION_BOUND_NS));
        load.record_ppb + route_count as u64 * added.record_ppb + connection_ppb <= FULL_LOAD_PPB
    }

    /// Names an end of `routes` that lacks room for them, as a link between the relay and its
    /// endpoints.
    pub fn check_routes(
        &self,
        network: &Network,
        spec: &FlowSpec,
        routes: &[&Route],
    ) -> Result<(), Refusal> {
        for side in Side::ALL {
            let relays = routes.iter().map(|route| side.get_relay(route));
            let is_full = |&relay: &RelayId| {
                !self.has_room(spec, relay, side, relays.clone().filter(|&id| id == relay).count())
            };
            if let Some(relay) = relays.clone().find(is_full) {
                let mut ends = [ENDPOINTS_NAME, &network.get_relay(relay).name];
                ends.rotate_left(side as usize);
                return Err(Refusal::Capacity { link: ends.join(">") });
            }
        }
        Ok(())
    }

    pub fn add_route(&mut self, spec: &FlowSpec, route: &Route) {
        self.update_loads(spec, route, |total_ppb, route_ppb| total_ppb + route_ppb);
    }

    /// Subtracts a route that was added before.
    pub fn subtract_route(&mut self, spec: &FlowSpec, route: &Route) {
        self.update_loads(spec, route, |total_ppb, route_ppb| total_ppb - route_ppb);
    }

    fn update_loads(&mut self, spec: &FlowSpec, route: &Route, combine: impl Fn(u64, u64) -> u64) {
        let change = Load::from_spec(spec);
        for side in Side::ALL {
            let load = &mut self.0[side.get_relay(route).to_index()].sides[side as usize];
            load.record_ppb = combine(load.record_ppb, change.record_ppb);
            load.connection_ppb = combine(load.connection_ppb, change.connection_ppb);
        }
    }
}
