//! Partitions relays into batches that can restart at the same time.
//!
//! A batch leaves each [`Redundancy`] one alternative, holds the planners of at most one relay, and
//! disconnects no relay from the planners that one of its relays would not disconnect alone. Finding the
//! fewest batches generalizes graph coloring, so this uses the iterated greedy method: relays are placed in
//! the first batch that permits them, in the order of the previous result's batches, permuted.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_client::FlowInfo;
use flatwire_model::{AdminState, FlowState, LinkId, Network, PlannerId, Protection, RelayId};
use rand::SeedableRng;
use rand::seq::SliceRandom;

const ITERATION_COUNT: usize = 200;

/// What is out of service now.
#[derive(Default)]
pub(super) struct Outages {
    pub links: BTreeSet<LinkId>,
    pub relays: BTreeSet<RelayId>,
    pub planners: BTreeSet<PlannerId>,
}

/// The routes of a flow to one destination, or the homes of an endpoint, of which one must keep working.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Redundancy {
    /// The relays on which each alternative in service depends, without those that are unavoidable.
    alternatives: Vec<BTreeSet<RelayId>>,
}

impl Redundancy {
    fn survives_any_relay(&self) -> bool {
        intersect_sets(self.alternatives.iter()).is_empty()
    }
}

/// The constraints on batches, and the effect of each relay's restart.
pub(super) struct Constraints<'a> {
    network: &'a Network,
    outages: &'a Outages,
    /// By relay, its neighbors over links in service.
    neighbors: Vec<Vec<RelayId>>,
    planner_hosts: Vec<RelayId>,
    /// By relay, itself and the relays that reach the planners only through it.
    dependents: Vec<BTreeSet<RelayId>>,
    is_connected: Vec<bool>,
    /// By relay, the index of each redundancy that it affects, and a bit for each alternative that it stops.
    effects: Vec<Vec<(usize, u8)>>,
    /// By redundancy, a bit for each alternative.
    full_masks: Vec<u8>,
    /// By relay, the endpoints that its restart interrupts in any batch.
    pub interrupted_endpoints: BTreeMap<RelayId, BTreeSet<&'a str>>,
    /// The same for flows, as `source/name`.
    pub interrupted_flows: BTreeMap<RelayId, BTreeSet<String>>,
    /// The relays that may not restart until an outage ends, each with one cause.
    pub blocked_relays: BTreeMap<RelayId, String>,
}

struct Batch {
    relays: Vec<RelayId>,
    /// By redundancy, a bit for each alternative that `relays` stop.
    stopped_masks: Vec<u8>,
}

impl<'a> Constraints<'a> {
    fn from_topology(network: &'a Network, outages: &'a Outages) -> Self {
        let planners =
            network.planners.iter().filter(|planner| planner.state != AdminState::Removed);
        let mut constraints = Self {
            network,
            outages,
            neighbors: iter_relays(network)
                .map(|relay| list_neighbors(network, outages, relay))
                .collect(),
            planner_hosts: planners.map(|planner| planner.relay).collect(),
            dependents: Vec::new(),
            is_connected: Vec::new(),
            effects: vec![Vec::new(); network.relays.len()],
            full_masks: Vec::new(),
            interrupted_endpoints: BTreeMap::new(),
            interrupted_flows: BTreeMap::new(),
            blocked_relays: BTreeMap::new(),
        };
        constraints.is_connected = constraints.find_connected(&[]);
        constraints.dependents = iter_relays(network)
            .map(|relay| constraints.iter_disconnected(&[relay]).collect())
            .collect();
        constraints
    }

    pub(super) fn new(network: &'a Network, flows: &[FlowInfo], outages: &'a Outages) -> Self {
        let mut constraints = Self::from_topology(network, outages);
        let mut redundancies = constraints.list_homes();
        flows.iter().for_each(|flow| redundancies.extend(constraints.list_routes(flow)));
        constraints.add_redundancies(redundancies);
        let no_outages = Outages::default();
        let complete = Constraints::from_topology(network, &no_outages);
        for relay in iter_relays(network) {
            if constraints.stops_planner(relay)
                && !constraints.keeps_majority(relay)
                && complete.keeps_majority(relay)
            {
                constraints
                    .blocked_relays
                    .insert(relay, "the planners would lose their majority".into());
            }
        }
        constraints
    }

    /// Also keeps a route of each of `flows`, to which a repair may return before the restart. They block no relay.
    pub(super) fn add_future_routes(&mut self, flows: &[FlowInfo]) {
        let mut scratch = Self::from_topology(self.network, self.outages);
        self.add_redundancies(
            flows
                .iter()
                .flat_map(|flow| scratch.list_routes(flow))
                .filter(Redundancy::survives_any_relay)
                .collect(),
        );
    }

    fn add_redundancies(&mut self, redundancies: BTreeSet<Redundancy>) {
        for Redundancy { alternatives } in redundancies {
            let index = self.full_masks.len();
            let mut masks = BTreeMap::<_, u8>::new();
            for (bit, relays) in alternatives.iter().enumerate() {
                relays.iter().for_each(|&relay| *masks.entry(relay).or_default() |= 1 << bit);
            }
            masks
                .into_iter()
                .for_each(|(relay, mask)| self.effects[relay.to_index()].push((index, mask)));
            self.full_masks.push(u8::MAX >> (8 - alternatives.len()));
        }
    }

    /// Returns whether a planner is out of reach while `relay` is stopped.
    pub(super) fn stops_planner(&self, relay: RelayId) -> bool {
        self.planner_hosts.iter().any(|host| self.dependents[relay.to_index()].contains(host))
    }

    /// Returns whether a majority of the planners is in service and connected while `relay` is stopped.
    fn keeps_majority(&self, relay: RelayId) -> bool {
        let is_connected = self.find_connected(&[relay]);
        2 * self.count_planners(&is_connected) > self.planner_hosts.len()
    }

    /// Counts the planners in service at the relays that `is_reached` marks.
    fn count_planners(&self, is_reached: &[bool]) -> usize {
        let planners = self.network.planners.iter().enumerate();
        let is_counted = |(index, planner): &(usize, &flatwire_model::Planner)| {
            planner.state != AdminState::Removed
                && is_reached[planner.relay.to_index()]
                && !self.outages.planners.contains(&PlannerId::from_index(*index))
        };
        planners.filter(is_counted).count()
    }

    /// Marks the relays that the best connected planner reaches without `stopped`. If every planner's relay
    /// is stopped, their neighbors stand in for them.
    fn find_connected(&self, stopped: &[RelayId]) -> Vec<bool> {
        let search_from = |root: RelayId| {
            let mut is_seen = vec![false; self.neighbors.len()];
            stopped.iter().for_each(|relay| is_seen[relay.to_index()] = true);
            let mut stack = vec![root];
            while let Some(relay) = stack.pop() {
                if !std::mem::replace(&mut is_seen[relay.to_index()], true)
                    && (relay == root || self.network.get_relay(relay).transit)
                {
                    stack.extend(&self.neighbors[relay.to_index()]);
                }
            }
            stopped.iter().for_each(|relay| is_seen[relay.to_index()] = false);
            is_seen
        };
        let mut roots =
            Vec::from_iter(self.planner_hosts.iter().filter(|host| !stopped.contains(host)));
        if roots.is_empty() {
            roots.extend(
                self.planner_hosts.iter().flat_map(|host| &self.neighbors[host.to_index()]),
            );
        }
        let rank = |is_reached: &Vec<bool>| {
            (
                self.count_planners(is_reached),
                is_reached.iter().filter(|&&is_reached| is_reached).count(),
            )
        };
        let mut best = vec![false; self.neighbors.len()];
        for &root in roots {
            // A search from a transit relay that the best one has reached finds nothing more.
            if !(best[root.to_index()] && self.network.get_relay(root).transit) {
                best = std::cmp::max_by_key(best, search_from(root), rank);
            }
        }
        best
    }

    /// Iterates over `stopped`, and the relays that reach the planners only through them.
    fn iter_disconnected(&self, stopped: &[RelayId]) -> impl Iterator<Item = RelayId> {
        let is_connected = self.find_connected(stopped);
        iter_relays(self.network).filter(move |relay| {
            stopped.contains(relay)
                || self.is_connected[relay.to_index()] && !is_connected[relay.to_index()]
        })
    }

    /// Returns the relays whose restart takes `home` out of service.
    fn find_prerequisites(&self, home: RelayId) -> BTreeSet<RelayId> {
        iter_relays(self.network)
            .filter(|relay| self.dependents[relay.to_index()].contains(&home))
            .collect()
    }

    fn list_homes(&mut self) -> BTreeSet<Redundancy> {
        let prerequisites =
            Vec::from_iter(iter_relays(self.network).map(|home| self.find_prerequisites(home)));
        let endpoints =
            self.network.endpoints.iter().filter(|endpoint| endpoint.state != AdminState::Removed);
        let add_endpoint = |endpoint: &'a flatwire_model::Endpoint| {
            let homes = endpoint.home_relays.iter();
            let homes = homes.map(|home| {
                (prerequisites[home.to_index()].clone(), !self.outages.relays.contains(home))
            });
            let homes = Vec::from_iter(homes);
            let unavoidable = intersect_sets(homes.iter().map(|(relays, _)| relays));
            for &relay in &unavoidable {
                self.interrupted_endpoints.entry(relay).or_default().insert(&endpoint.name);
            }
            let cause = || format!("endpoint {} has no other home in service", endpoint.name);
            self.create_redundancy(homes, &unavoidable, cause)
        };
        endpoints.filter_map(add_endpoint).collect()
    }

    fn list_routes(&mut self, flow: &FlowInfo) -> Vec<Redundancy> {
        let (network, name) = (self.network, format!("{}/{}", flow.spec.source, flow.name));
        // The state is that of the worst destination, so a flow that is down can still deliver to this one.
        let is_impaired =
            flow.spec.protection != Protection::None && flow.health.state != FlowState::Protected;
        let add_destination = |destination: &String| {
            let routes = flow.routes.iter().filter(|route| route.destination == *destination);
            let mut routes = Vec::from_iter(routes.map(|route| self.resolve_route(&route.paths)));
            let mut unavoidable = intersect_sets(routes.iter().map(|(relays, _)| relays));
            if is_impaired {
                // A repair may free every relay but an endpoint's only home.
                let endpoints =
                    [&flow.spec.source, destination].map(|name| network.find_endpoint(name));
                let homes =
                    endpoints.into_iter().flatten().map(|id| &network.get_endpoint(id).home_relays);
                unavoidable =
                    homes.filter(|homes| homes.len() == 1).map(|homes| homes[0]).collect();
                // A client that lacks a home leaves any of these routes as the only one.
                routes.retain(|(_, is_live)| *is_live);
                if lacks_home(flow, destination) {
                    routes =
                        vec![(routes.into_iter().flat_map(|(relays, _)| relays).collect(), true)];
                }
            }
            for &relay in &unavoidable {
                self.interrupted_flows.entry(relay).or_default().insert(name.clone());
            }
            self.create_redundancy(routes, &unavoidable, || {
                format!("flow {name} has no other route in service")
            })
        };
        flow.spec.destinations.iter().filter_map(add_destination).collect()
    }

    /// Returns the relays of a route, and whether it is in service.
    fn resolve_route(&self, paths: &[Vec<String>]) -> (BTreeSet<RelayId>, bool) {
        let (mut relays, mut is_live) = (BTreeSet::new(), true);
        for path in paths {
            let path = Vec::from_iter(path.iter().filter_map(|name| self.network.find_relay(name)));
            is_live &=
                path.windows(2).all(|hop| self.neighbors[hop[0].to_index()].contains(&hop[1]));
            relays.extend(path);
        }
        is_live &= relays.is_disjoint(&self.outages.relays);
        (relays, is_live)
    }

    /// Blocks the avoidable relays on which all `alternatives` in service depend. Returns `None` unless
    /// several are in service.
    fn create_redundancy(
        &mut self,
        alternatives: Vec<(BTreeSet<RelayId>, bool)>,
        unavoidable: &BTreeSet<RelayId>,
        format_cause: impl Fn() -> String,
    ) -> Option<Redundancy> {
        let live = alternatives.into_iter().filter(|(_, is_live)| *is_live);
        let mut alternatives =
            Vec::from_iter(live.map(|(relays, _)| &relays - unavoidable).take(8));
        for relay in intersect_sets(alternatives.iter()) {
            self.blocked_relays.entry(relay).or_insert_with(&format_cause);
        }
        alternatives.sort();
        (alternatives.len() > 1).then_some(Redundancy { alternatives })
    }

    fn permits_relay(&self, batch: &Batch, relay: RelayId) -> bool {
        let keeps_alternative = |&(index, mask): &(usize, u8)| {
            batch.stopped_masks[index] | mask != self.full_masks[index]
        };
        if !self.effects[relay.to_index()].iter().all(keeps_alternative)
            || self.stops_planner(relay)
                && batch.relays.iter().any(|&other| self.stops_planner(other))
        {
            return false;
        }
        let stopped = [&batch.relays[..], &[relay]].concat();
        let mut is_excused = vec![false; self.neighbors.len()];
        for dependent in stopped.iter().flat_map(|relay| &self.dependents[relay.to_index()]) {
            is_excused[dependent.to_index()] = true;
        }
        let is_connected = self.find_connected(&stopped);
        (0..is_excused.len())
            .all(|index| is_excused[index] || is_connected[index] || !self.is_connected[index])
    }

    fn place_greedily(&self, relays: impl Iterator<Item = RelayId>) -> Vec<Vec<RelayId>> {
        let mut batches = Vec::<Batch>::new();
        for relay in relays {
            let index = batches.iter().position(|batch| self.permits_relay(batch, relay));
            let index = index.unwrap_or_else(|| {
                batches.push(Batch {
                    relays: Vec::new(),
                    stopped_masks: vec![0; self.full_masks.len()],
                });
                batches.len() - 1
            });
            batches[index].relays.push(relay);
            for &(redundancy, mask) in &self.effects[relay.to_index()] {
                batches[index].stopped_masks[redundancy] |= mask;
            }
        }
        batches.into_iter().map(|batch| batch.relays).collect()
    }

    /// Partitions those of `relays` that are not blocked.
    pub(super) fn create_batches(&self, mut relays: Vec<RelayId>) -> Vec<Vec<RelayId>> {
        relays.retain(|relay| !self.blocked_relays.contains_key(relay));
        relays.sort_by_key(|relay| std::cmp::Reverse(self.effects[relay.to_index()].len()));
        let mut best = self.place_greedily(relays.into_iter());
        let mut rng = rand::rngs::StdRng::seed_from_u64(0);
        for _ in 0..ITERATION_COUNT {
            let mut order = best.clone();
            order.shuffle(&mut rng);
            let batches = self.place_greedily(order.into_iter().flatten());
            if batches.len() <= best.len() {
                best = batches;
            }
        }
        best
    }
}

/// Returns whether `flow` depends on one home although its routes to `destination` use two.
fn lacks_home(flow: &FlowInfo, destination: &str) -> bool {
    let routes = flow.routes.iter().filter(|route| route.destination == destination);
    let (ingresses, egresses): (BTreeSet<_>, BTreeSet<_>) =
        routes.flat_map(|route| &route.paths).map(|path| (path.first(), path.last())).unzip();
    let tolerance = flow.health.tolerance;
    ingresses.len() > 1 && !tolerance.survives_source_home
        || egresses.len() > 1 && !tolerance.survives_destination_home
}

pub(super) fn iter_relays(network: &Network) -> impl Iterator<Item = RelayId> + use<> {
    (0..network.relays.len()).map(RelayId::from_index)
}

fn list_neighbors(network: &Network, outages: &Outages, relay: RelayId) -> Vec<RelayId> {
    let is_running = |relay| {
        network.get_relay(relay).state != AdminState::Removed && !outages.relays.contains(&relay)
    };
    let ports = network.get_relay(relay).ports.iter().filter(|port| {
        network.get_link(**port).state != AdminState::Removed
            && !outages.links.contains(&port.to_link())
    });
    let neighbors = ports.map(|&port| network.get_receiver(port));
    neighbors.filter(|&neighbor| is_running(relay) && is_running(neighbor)).collect()
}

fn intersect_sets<'a>(sets: impl Iterator<Item = &'a BTreeSet<RelayId>>) -> BTreeSet<RelayId> {
    sets.cloned().reduce(|left, right| &left & &right).unwrap_or_default()
}

#[cfg(test)]
mod tests;
