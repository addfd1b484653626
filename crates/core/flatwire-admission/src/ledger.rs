//! The booked demand of a whole network.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_model::timing::HopTiming;
use flatwire_model::{
    DirectedLinkId, FlowClass, FlowId, FlowSpec, Grant, Hop, Network, Refusal, Route,
};
use serde::{Deserialize, Serialize};

use crate::claim::Claim;
use crate::demand::{HopDemand, Traffic, iter_route_demands};
use crate::edge_load::EdgeLoads;
use crate::link::{LinkLedger, Share};
use crate::price::Pricing;
use crate::receipt_load::ReceiptLoads;
use crate::repair::Repair;
use crate::topology::Topology;
use crate::validation::{validate_route, validate_traffic};
use crate::version_1::add_former_envelope;

/// Why routes are booked, which decides whether they may use the reserved share of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// A new flow. Only trips may use the reserved share.
    Setup,
    /// Replacement routes of an admitted flow, or reloading stored grants.
    Restoration,
}

impl Purpose {
    pub(crate) fn to_share(self, class: FlowClass) -> Share {
        match (self, class) {
            (Self::Restoration, _) => Share::Whole,
            (_, FlowClass::Trip) => Share::NewTrip,
            _ => Share::Unreserved,
        }
    }
}

/// The booked demand of every link direction. A clone is a snapshot that shares unchanged links.
/// Booking uses integers only, so every replica reaches the same decisions.
#[derive(Clone, Debug)]
pub struct Ledger {
    pub(crate) topology: Arc<Topology>,
    pub(crate) links: Vec<Arc<LinkLedger>>,
    pub(crate) edge_loads: EdgeLoads,
    pub(crate) receipt_loads: ReceiptLoads,
    /// The flows for which the fields above include more than their booked routes.
    pub(crate) claims: Arc<BTreeMap<FlowId, Arc<Claim>>>,
    /// Set only in the ledgers that repeat a decision of formats 1 and 2, which release nothing.
    pub(crate) has_former_envelope: bool,
}

/// Iterates over the demands of `routes` on `directions`.
fn select_demands(
    spec: &FlowSpec,
    routes: &[Route],
    directions: &[DirectedLinkId],
) -> impl Iterator<Item = (Hop, HopDemand)> {
    let demands = routes.iter().flat_map(|route| iter_route_demands(spec, route));
    demands.filter(|(hop, _)| directions.contains(&hop.direction))
}

impl Ledger {
    /// Creates a ledger with no demand.
    pub fn new(network: Arc<Network>) -> Self {
        let pricing = Pricing::new(&network, !network.circuits.get_entries().is_empty());
        Self::with_pricing(network, pricing)
    }

    pub(crate) fn with_pricing(network: Arc<Network>, pricing: Pricing) -> Self {
        let create_link = |direction| {
            let fixed_delay_ns = HopTiming::new(&network, direction).total_ns();
            Arc::new(LinkLedger::new(network.get_schedule(direction), fixed_delay_ns, pricing))
        };
        let links: Vec<_> = network.iter_directions().map(create_link).collect();
        let edge_loads = EdgeLoads::new(&network);
        let receipt_loads = ReceiptLoads::default().with_network(&network);
        Self {
            topology: Arc::new(Topology::new(network, links.clone())),
            links,
            edge_loads,
            receipt_loads,
            claims: Arc::default(),
            has_former_envelope: false,
        }
    }

    /// Returns the network that the ledger describes.
    pub fn network(&self) -> &Arc<Network> {
        &self.topology.network
    }

    /// Returns a function that computes the tables which searches on this ledger and its clones would
    /// otherwise compute on first use. It may run on another thread.
    pub fn create_search_preparation(&self) -> impl FnOnce() + Send + use<> {
        let topology = self.topology.clone();
        move || {
            topology.get_reserves();
            topology.proxies.get_frame_rates(&topology.network);
            let endpoints = topology.network.endpoints.iter();
            for &home in endpoints.flat_map(|endpoint| &endpoint.home_relays) {
                topology.get_distances(home);
            }
        }
    }

    /// Returns the ledger, which has no claims, with the same demand on a later version of the network, or names a link
    /// or relay whose new schedule or speed does not cover its demand.
    /// [`check_bound`](crate::check_bound) returns whether a grant's bound survives the change.
    pub fn with_network(&self, network: Arc<Network>) -> Result<Self, Refusal> {
        let mut ledger = Self::new(network);
        ledger.edge_loads = self.edge_loads.with_network(ledger.network());
        ledger.edge_loads.check_speeds(self.network(), ledger.network())?;
        for (direction, old_link) in self.network().iter_directions().zip(&self.links) {
            let refuse = || self.topology.refuse_capacity(direction);
            let link = ledger.links.get_mut(direction.to_index()).ok_or_else(refuse)?;
            *link = Arc::new(link.with_demand_of(old_link).ok_or_else(refuse)?);
        }
        ledger.receipt_loads = self.receipt_loads.with_network(ledger.network());
        Ok(ledger)
    }

    /// Books all of `routes`, or none of them if a link fails the admission test.
    pub fn book_routes<'a>(
        &mut self,
        spec: &FlowSpec,
        routes: impl IntoIterator<Item = &'a Route>,
        purpose: Purpose,
    ) -> Result<(), Refusal> {
        let routes = Vec::from_iter(routes);
        let demands = self.list_demands(spec, &routes)?;
        self.check_edge_loads(spec, &routes, purpose)?;
        if purpose == Purpose::Setup {
            self.check_receipt_loads(spec, &routes)?;
        }
        let share = purpose.to_share(spec.class);
        for (booked_count, (hop, demand)) in demands.iter().enumerate() {
            let link = &mut self.links[hop.direction.to_index()];
            if !Arc::make_mut(link).try_add_demand(demand, hop.budget.0.into(), share) {
                self.subtract_demands(demands[..booked_count].iter().copied());
                return Err(self.topology.refuse_capacity(hop.direction));
            }
        }
        routes.iter().for_each(|route| self.add_route_ends(spec, route));
        Ok(())
    }

    /// Books the added routes of `repair` of `grant`, and keeps the capacity of its deferred ones until
    /// [`Self::update_claim`] frees it. They may take the claims of the changed legs, and the time that a
    /// relay keeps in reserve.
    pub fn book_repair(&mut self, grant: &Grant, repair: &Repair) -> Result<(), Refusal> {
        let spec = &grant.spec;
        self.book_within_claim(grant, repair, |ledger| {
            ledger.edge_loads.check_repair(ledger.network(), spec, repair)?;
            if !repair.deferred.is_empty() {
                let mut after_hold = ledger.clone();
                after_hold.release_routes(spec, &repair.removed);
                let routes = repair.added.iter().chain(repair.iter_deferred_routes());
                after_hold.book_routes(spec, routes, Purpose::Restoration)?;
            }
            ledger.book_routes(spec, &repair.added, Purpose::Restoration)
        })
    }

    /// Checks that the ends of `routes` can process them. [`Self::book_repair`] has the test for
    /// replacement routes, and stored grants have none.
    pub(crate) fn check_edge_loads(
        &self,
        spec: &FlowSpec,
        routes: &[&Route],
        purpose: Purpose,
    ) -> Result<(), Refusal> {
        match purpose {
            Purpose::Setup => self.edge_loads.check_routes(self.network(), spec, routes),
            Purpose::Restoration => Ok(()),
        }
    }

    /// Books `routes` without the admission test, because another release has admitted them. A link
    /// whose demand then exceeds its supply admits nothing that adds to the excess.
    pub fn overbook_routes<'a>(
        &mut self,
        spec: &FlowSpec,
        routes: impl IntoIterator<Item = &'a Route>,
    ) -> Result<(), Refusal> {
        let routes = Vec::from_iter(routes);
        for (hop, demand) in self.list_demands(spec, &routes)? {
            Arc::make_mut(&mut self.links[hop.direction.to_index()])
                .add_demand(&demand, hop.budget.0.into());
        }
        routes.iter().for_each(|route| self.add_route_ends(spec, route));
        Ok(())
    }

    /// Lists the link directions on which a hop of `routes` fails the admission test of a repair.
    pub fn list_full_directions(&self, spec: &FlowSpec, routes: &[Route]) -> Vec<DirectedLinkId> {
        let demands = routes.iter().flat_map(|route| iter_route_demands(spec, route));
        let is_refused = |(hop, demand): &(Hop, HopDemand)| {
            let link = &self.links[hop.direction.to_index()];
            !link.admits_demand(demand, hop.budget.0.into(), Share::Whole)
        };
        demands.filter(is_refused).map(|(hop, _)| hop.direction).collect()
    }

    /// Adds the demand of `routes` on `directions` only, without the admission test.
    pub fn overbook_hops(
        &mut self,
        spec: &FlowSpec,
        routes: &[Route],
        directions: &[DirectedLinkId],
    ) {
        for (hop, demand) in select_demands(spec, routes, directions) {
            Arc::make_mut(&mut self.links[hop.direction.to_index()])
                .add_demand(&demand, hop.budget.0.into());
        }
    }

    /// Subtracts the demand that [`Self::overbook_hops`] has added for the same arguments.
    pub fn release_hops(
        &mut self,
        spec: &FlowSpec,
        routes: &[Route],
        directions: &[DirectedLinkId],
    ) {
        self.subtract_demands(select_demands(spec, routes, directions));
    }

    /// Names a link of `routes` whose booked demand exceeds its supply, if there is one.
    pub fn check_supply<'a>(
        &self,
        routes: impl IntoIterator<Item = &'a Route>,
    ) -> Result<(), Refusal> {
        let is_overbooked = |hop: &&Hop| {
            self.links
                .get(hop.direction.to_index())
                .is_some_and(|link| !link.covers_demand_of(link))
        };
        let overbooked = routes.into_iter().flat_map(Route::iter_hops).find(is_overbooked);
        overbooked.map_or(Ok(()), |hop| Err(self.topology.refuse_capacity(hop.direction)))
    }

    fn add_route_ends(&mut self, spec: &FlowSpec, route: &Route) {
        self.edge_loads.add_route(spec, route);
        self.receipt_loads.add_route(&self.topology.network, spec, route);
    }

    fn list_demands(
        &self,
        spec: &FlowSpec,
        routes: &[&Route],
    ) -> Result<Vec<(Hop, HopDemand)>, Refusal> {
        validate_traffic(spec)?;
        let mut demands = Vec::new();
        for route in routes {
            validate_route(self.network(), spec, route)?;
            demands.extend(iter_route_demands(spec, route));
        }
        if self.has_former_envelope {
            demands.iter_mut().for_each(|(_, demand)| add_former_envelope(spec, demand));
        }
        Ok(demands)
    }

    /// Frees the capacity of `routes`. Call it only after [`Self::compute_hold_ns`] has elapsed.
    ///
    /// # Panics
    /// If more is released from a link than is booked on it.
    pub fn release_routes<'a>(
        &mut self,
        spec: &FlowSpec,
        routes: impl IntoIterator<Item = &'a Route>,
    ) {
        for route in routes {
            self.subtract_demands(iter_route_demands(spec, route));
            self.edge_loads.subtract_route(spec, route);
            self.receipt_loads.subtract_route(&self.topology.network, spec, route);
        }
    }

    fn subtract_demands(&mut self, demands: impl Iterator<Item = (Hop, HopDemand)>) {
        for (hop, demand) in demands {
            Arc::make_mut(&mut self.links[hop.direction.to_index()])
                .subtract_demand(&demand, hop.budget.0.into());
        }
    }

    /// Returns how long `routes` stay booked after their ingress has stopped: twice the bound plus the
    /// longest busy period of their links. Later admissions lengthen it, so compare the elapsed
    /// time with a fresh result just before the release.
    pub fn compute_hold_ns<'a>(
        &self,
        spec: &FlowSpec,
        routes: impl IntoIterator<Item = &'a Route>,
    ) -> u64 {
        let busy_periods_ns = routes
            .into_iter()
            .flat_map(Route::iter_hops)
            .map(|hop| self.links[hop.direction.to_index()].compute_busy_period_ns());
        // The ingress postpones the messages of a stalled sender by up to one further bound.
        let hold_ns =
            2 * Traffic::new(spec, 1).bound_ns + busy_periods_ns.max().unwrap_or_default();
        // The planner's clock may run faster than the relay's.
        hold_ns + hold_ns.div_ceil(1_000)
    }

    /// Returns the largest ratio of demand to supply over all window lengths.
    pub fn compute_utilization(&self, direction: DirectedLinkId) -> f64 {
        self.links[direction.to_index()].profile().utilization.into()
    }

    /// Returns the summed peak rate of the records booked on `direction`.
    pub fn get_booked_bytes_per_second(&self, direction: DirectedLinkId) -> u64 {
        self.links[direction.to_index()].booked_bytes_per_second()
    }
}
