//! The processing time that flows take at the relays where they enter and leave the overlay.

use flatwire_model::{FlowSpec, Network, Refusal, RelayId, Route};

use crate::demand::Traffic;

/// The time that a relay's event loop takes for a record that starts or ends there, in the slowest
/// bursts of journal/alarm-burst.md.
const RECORD_COST_NS: u64 = 4_500;
/// The part of its bound that a record may wait for the event loop.
const BOUND_PERCENT: u64 = 80;
/// Loads are in parts per billion of one event loop.
const FULL_LOAD_PPB: u64 = 1_000_000_000;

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

/// The summed load of the routes that start at each relay, and of those that end there.
#[derive(Clone, Debug)]
pub(crate) struct EdgeLoads(Vec<[u64; 2]>);

/// Returns the load of one route: that of its burst within the bound, or that of its peak rate.
fn compute_load_ppb(spec: &FlowSpec) -> u64 {
    let traffic = Traffic::new(spec, 1);
    let burst_interval_ns = traffic.bound_ns * BOUND_PERCENT / 100 / traffic.burst_messages;
    let interval_ns = burst_interval_ns.min(spec.message_interval_ns).max(1);
    (FULL_LOAD_PPB * RECORD_COST_NS * traffic.records_per_message).div_ceil(interval_ns)
}

impl EdgeLoads {
    pub fn new(relay_count: usize) -> Self {
        Self(vec![[0; 2]; relay_count])
    }

    /// Returns the same loads for a later version of the network, which can have more relays.
    pub fn with_relay_count(&self, relay_count: usize) -> Self {
        let mut loads = self.0.clone();
        loads.resize(relay_count.max(loads.len()), [0; 2]);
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
        self.0[relay.to_index()][side as usize] + route_count as u64 * compute_load_ppb(spec)
            <= FULL_LOAD_PPB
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
                let mut ends = ["(endpoints)", &network.get_relay(relay).name];
                ends.rotate_left(side as usize);
                return Err(Refusal::Capacity { link: ends.join(">") });
            }
        }
        Ok(())
    }

    pub fn add_route(&mut self, spec: &FlowSpec, route: &Route) {
        let load_ppb = compute_load_ppb(spec);
        for side in Side::ALL {
            self.0[side.get_relay(route).to_index()][side as usize] += load_ppb;
        }
    }

    /// Subtracts a route that was added before.
    pub fn subtract_route(&mut self, spec: &FlowSpec, route: &Route) {
        let load_ppb = compute_load_ppb(spec);
        for side in Side::ALL {
            self.0[side.get_relay(route).to_index()][side as usize] -= load_ppb;
        }
    }
}
