//! The latest routes between each pair of home relays. Every replica fills it from the circuits and the
//! log, so a new leader starts with the routes of the previous one.
//! journal/lean-leader.md has the measurements.

use std::collections::HashMap;
use std::sync::Arc;

use flatwire_admission::{Ledger, Outages, may_shorten_routes};
use flatwire_model::{
    DirectedLinkId, EndpointId, FlowClass, FlowSpec, Grant, Network, Protection, RelayId, Route,
};
use parking_lot::Mutex;

use crate::ledger::{AppliedBatch, Command, LedgerState, has_same_links};

/// A full cache is cleared. It then holds about 16 MB.
const MAX_ENTRY_COUNT: usize = 32_768;
/// A search follows this many opens on one entry, so that a detour does not outlast its congestion.
const MAX_REUSE_COUNT: u32 = 63;
/// A search follows this change in the utilization of an entry's fullest link, and the end of all its load.
/// Routes that are reused until they are full can leave the other links no disjoint pair
/// (journal/bugs/X18-cached-routes.md).
const MAX_UTILIZATION_CHANGE: f64 = 0.1;

#[derive(PartialEq, Eq, Hash)]
struct Key {
    source_homes: [RelayId; 2],
    destination_homes: [RelayId; 2],
    class: FlowClass,
    protection: Protection,
}

impl Key {
    /// Returns `None` for a flow that always gets a search. Trips are few, and need the fastest routes.
    fn from_spec(network: &Network, spec: &FlowSpec) -> Option<Self> {
        let find_homes = |endpoint: EndpointId| {
            let homes = &network.endpoints.get(endpoint.to_index())?.home_relays;
            Some([*homes.iter().min()?, *homes.iter().max()?])
        };
        let &[destination] = &spec.destinations[..] else { return None };
        Some(Self {
            source_homes: find_homes(spec.source)?,
            destination_homes: find_homes(destination)?,
            class: Some(spec.class).filter(|&class| class != FlowClass::Trip)?,
            protection: spec.protection,
        })
    }
}

/// The result of one search, or the routes of a circuit.
pub(super) struct CachedRoutes {
    grant: Arc<Grant>,
    /// The directions that were out of service, and whose links could have made a route faster or avoided a flapping link.
    avoided_directions: Vec<DirectedLinkId>,
    /// The flapping directions of the routes, for which the search has found no detour.
    accepted_directions: Vec<DirectedLinkId>,
    usage: Mutex<Usage>,
}

#[derive(Default)]
struct Usage {
    /// The utilization of the routes' fullest link at the last search.
    utilization: f64,
    /// The opens since then.
    use_count: u32,
    /// Whether an open has been sent to a search. The next grant then replaces the entry.
    is_outdated: bool,
    /// Whether an open has found the links idle. Every open then searches, as on a new grid.
    was_idle: bool,
}

impl CachedRoutes {
    /// Returns whether no stable link has returned to service that could offer better routes, and no link of the routes
    /// has started to flap.
    fn is_current(&self, outages: &Outages) -> bool {
        let is_avoided = |direction| {
            outages.directions.contains(direction)
                || outages.flapping_directions.contains(direction)
        };
        self.avoided_directions.iter().all(is_avoided)
            && iter_flapping_directions(outages, &self.grant)
                .all(|direction| self.accepted_directions.contains(&direction))
    }

    /// Returns whether the routes cross a flapping link, and `spec` may fit a detour that their own flow did not.
    fn may_have_detour(&self, outages: &Outages, spec: &FlowSpec) -> bool {
        let searched = &self.grant.spec;
        let is_less_demanding = spec.deadline_ns > searched.deadline_ns
            || spec.max_message_bytes < searched.max_message_bytes
            || spec.burst_messages < searched.burst_messages
            || spec.message_interval_ns > searched.message_interval_ns;
        is_less_demanding && iter_flapping_directions(outages, &self.grant).next().is_some()
    }

    /// Returns the routes for one open, or `None` if it must search. Unless the links were idle, the opens
    /// that follow a search take the routes again until its result commits.
    pub(super) fn take_routes(&self, links: &Ledger) -> Option<&[Route]> {
        let routes = &self.grant.legs[0].routes;
        let Some(utilization) = compute_max_utilization(links, &self.grant) else {
            return Some(routes);
        };
        let mut usage = self.usage.lock();
        usage.use_count += 1;
        usage.was_idle |= utilization == 0.0;
        if usage.use_count > MAX_REUSE_COUNT
            || usage.was_idle
            || (utilization - usage.utilization).abs() >= MAX_UTILIZATION_CHANGE
        {
            (usage.utilization, usage.use_count, usage.is_outdated) = (utilization, 0, true);
            return None;
        }
        Some(routes)
    }
}

fn iter_flapping_directions(
    outages: &Outages,
    grant: &Grant,
) -> impl Iterator<Item = DirectedLinkId> {
    let directions = grant.iter_routes().flat_map(Route::iter_hops).map(|hop| hop.direction);
    directions.filter(|direction| outages.flapping_directions.contains(direction))
}

/// Returns `None` if `grant` has no link.
fn compute_max_utilization(links: &Ledger, grant: &Grant) -> Option<f64> {
    let hops = grant.iter_routes().flat_map(Route::iter_hops);
    hops.map(|hop| links.compute_utilization(hop.direction)).reduce(f64::max)
}

/// It belongs to one network version. The map is never iterated.
#[derive(Default)]
pub(crate) struct RouteCache(HashMap<Key, Arc<CachedRoutes>>);

impl RouteCache {
    /// Creates a cache with the planned routes of the circuits in `state`.
    pub(crate) fn from_circuits(state: &LedgerState) -> Self {
        let (mut cache, outages) = (Self::default(), Arc::default());
        for record in state.iter_flows().filter(|record| record.standing.is_circuit) {
            if let Some(key) = Key::from_spec(state.get_network(), &record.grant.spec)
                && cache.0.len() < MAX_ENTRY_COUNT / 2
                && !record.standing.is_pending
                && !record.is_displaced()
            {
                cache.insert_grant(key, &record.grant, state.get_links(), &outages);
            }
        }
        cache
    }

    /// Stores the routes of the new flows in `applied`, if those were searched on the network of `links`.
    pub(crate) fn insert_batch(
        &mut self,
        links: &Ledger,
        outages: &Arc<Outages>,
        applied: &AppliedBatch,
    ) {
        let network = links.network();
        if applied.batch.network_version != network.version {
            return;
        }
        for (command, result) in applied.batch.commands.iter().zip(&applied.results) {
            if let (Command::PutFlow(write), Ok(())) = (command, result)
                && let Some(grant) = &write.grant
                && let Some(key) = Key::from_spec(network, &grant.spec)
            {
                self.insert_grant(key, grant, links, outages);
            }
        }
    }

    fn insert_grant(
        &mut self,
        key: Key,
        grant: &Arc<Grant>,
        links: &Ledger,
        outages: &Arc<Outages>,
    ) {
        let is_unchanged = self.0.get(&key).is_some_and(|entry| {
            let mut pairs = entry.grant.iter_routes().zip(grant.iter_routes());
            entry.is_current(outages)
                && !entry.may_have_detour(outages, &grant.spec)
                && !entry.usage.lock().is_outdated
                && pairs.all(|(old, new)| has_same_links(old, new))
        });
        if !is_unchanged {
            if self.0.len() >= MAX_ENTRY_COUNT {
                self.0.clear();
            }
            let utilization = compute_max_utilization(links, grant).unwrap_or(0.0);
            let usage = Mutex::new(Usage { utilization, ..Usage::default() });
            // One that is out of service has failed since the search.
            let accepted_directions: Vec<_> = iter_flapping_directions(outages, grant)
                .filter(|direction| !outages.directions.contains(direction))
                .collect();
            let is_shortcut =
                |direction| may_shorten_routes(links, &grant.legs[0].routes, direction);
            let avoided_directions = (outages.directions.iter().copied())
                .filter(|direction| {
                    !accepted_directions.is_empty()
                        || direction.to_link().to_directions().into_iter().any(is_shortcut)
                })
                .collect();
            let entry = CachedRoutes {
                grant: grant.clone(),
                avoided_directions,
                accepted_directions,
                usage,
            };
            self.0.insert(key, Arc::new(entry));
        }
    }

    /// Returns the routes of an earlier grant with the home relays, class and protection of `spec`.
    pub(super) fn find_routes(
        &self,
        network: &Network,
        outages: &Arc<Outages>,
        spec: &FlowSpec,
    ) -> Option<&Arc<CachedRoutes>> {
        let entry = self.0.get(&Key::from_spec(network, spec)?)?;
        (entry.is_current(outages) && !entry.may_have_detour(outages, spec)).then_some(entry)
    }
}

#[cfg(test)]
mod tests {
    use flatwire_admission::{Purpose, find_placement};
    use flatwire_model::{DirectedLinkId, FlowId};

    use super::super::job::tests::create_mesh;
    use super::*;

    /// Returns a cache with the routes of `spec` under `search_outages`, as inserted under `commit_outages`.
    fn create_cache(search_outages: &Outages, commit_outages: &Arc<Outages>) -> RouteCache {
        let (network, spec) = create_mesh();
        let (mut cache, links) = (RouteCache::default(), Ledger::new(network.clone()));
        let placement = find_placement(&links, search_outages, &spec).unwrap();
        let grant = Arc::new(placement.into_grant(FlowId(1), String::new(), spec.clone()));
        cache.insert_grant(
            Key::from_spec(&network, &spec).unwrap(),
            &grant,
            &links,
            commit_outages,
        );
        cache
    }

    #[test]
    fn routes_outlast_the_return_of_a_link_that_cannot_shorten_them() {
        let (network, spec) = create_mesh();
        let direction = network.find_direction(RelayId(10), RelayId(11)).unwrap();
        let outages = Arc::new(Outages { directions: [direction].into(), ..Outages::default() });
        let cache = create_cache(&outages, &outages);
        assert!(cache.find_routes(&network, &Arc::default(), &spec).is_some());
    }

    #[test]
    fn detour_lasts_while_the_avoided_link_flaps() {
        let (network, spec) = create_mesh();
        let direction = network.find_direction(RelayId(0), RelayId(1)).unwrap();
        let failed = Arc::new(Outages { directions: [direction].into(), ..Outages::default() });
        let flapping = Outages { flapping_directions: [direction].into(), ..Outages::default() };
        let cache = create_cache(&failed, &failed);
        assert!(cache.find_routes(&network, &Arc::new(flapping), &spec).is_some());
        assert!(cache.find_routes(&network, &Arc::default(), &spec).is_none());
    }

    #[test]
    fn routes_keep_a_flapping_link_only_if_their_search_knew_of_it() {
        let (network, spec) = create_mesh();
        let direction = network.find_direction(RelayId(0), RelayId(1)).unwrap();
        let flapping = Outages { flapping_directions: [direction].into(), ..Outages::default() };
        let failed = Arc::new(Outages { directions: [direction].into(), ..flapping.clone() });
        let flapping = Arc::new(flapping);
        for (commit_outages, is_reused) in
            [(&flapping, true), (&failed, false), (&Arc::default(), false)]
        {
            let cache = create_cache(&Outages::default(), commit_outages);
            assert_eq!(cache.find_routes(&network, &flapping, &spec).is_some(), is_reused);
        }
    }

    #[test]
    fn routes_across_a_flapping_link_are_not_reused_for_a_less_demanding_flow() {
        let (network, spec) = create_mesh();
        let direction = network.find_direction(RelayId(0), RelayId(1)).unwrap();
        let flapping =
            Arc::new(Outages { flapping_directions: [direction].into(), ..Outages::default() });
        for other_spec in [
            FlowSpec { deadline_ns: 2 * spec.deadline_ns, ..spec.clone() },
            FlowSpec { max_message_bytes: spec.max_message_bytes / 2, ..spec.clone() },
            FlowSpec { message_interval_ns: 2 * spec.message_interval_ns, ..spec.clone() },
        ] {
            let mut cache = create_cache(&Outages::default(), &flapping);
            assert!(cache.find_routes(&network, &flapping, &other_spec).is_none());
            let entry = cache.find_routes(&network, &Arc::default(), &other_spec).unwrap();

            // The search for `other_spec` finds no detour either.
            let grant = Arc::new(Grant { spec: other_spec.clone(), ..Grant::clone(&entry.grant) });
            let key = Key::from_spec(&network, &other_spec).unwrap();
            cache.insert_grant(key, &grant, &Ledger::new(network.clone()), &flapping);
            for spec in [&spec, &other_spec] {
                assert!(cache.find_routes(&network, &flapping, spec).is_some());
            }
        }
    }

    #[test]
    fn routes_across_a_flapping_link_are_outdated_by_the_return_of_any_stable_link() {
        let (network, spec) = create_mesh();
        let [direction, other_direction] = [[0, 1], [10, 11]]
            .map(|[a, b]| network.find_direction(RelayId(a), RelayId(b)).unwrap());
        let flapping = Outages { flapping_directions: [direction].into(), ..Outages::default() };
        let failed = Arc::new(Outages { directions: [other_direction].into(), ..flapping.clone() });
        let cache = create_cache(&failed, &failed);
        assert!(cache.find_routes(&network, &failed, &spec).is_some());
        assert!(cache.find_routes(&network, &Arc::new(flapping), &spec).is_none());
    }

    #[test]
    fn routes_serve_their_class_until_an_avoided_link_returns() {
        let (network, spec) = create_mesh();
        let create_outages = |indices: &[usize]| {
            let directions = indices.iter().copied().map(DirectedLinkId::from_index).collect();
            Arc::new(Outages { directions, ..Outages::default() })
        };
        let (mut cache, outages) = (RouteCache::default(), create_outages(&[0]));
        let mut links = Ledger::new(network.clone());
        let placement = find_placement(&links, &outages, &spec).unwrap();
        links.book_routes(&spec, placement.iter_routes(), Purpose::Setup).unwrap();
        let grant = Arc::new(placement.into_grant(FlowId(1), String::new(), spec.clone()));
        cache.insert_grant(Key::from_spec(&network, &spec).unwrap(), &grant, &links, &outages);
        let larger = FlowSpec { burst_messages: 9, ..spec.clone() };
        let entry = cache.find_routes(&network, &create_outages(&[0, 9]), &larger).unwrap();
        assert_eq!(entry.take_routes(&links), Some(&grant.legs[0].routes[..]));
        assert!(cache.find_routes(&network, &create_outages(&[9]), &spec).is_none());
        for class in [FlowClass::Trip, FlowClass::Telemetry] {
            let spec = FlowSpec { class, ..spec.clone() };
            assert!(cache.find_routes(&network, &outages, &spec).is_none());
        }
        assert_eq!(std::iter::from_fn(|| entry.take_routes(&links)).count(), 62);
        assert!(entry.take_routes(&links).is_some());
        assert!(entry.take_routes(&Ledger::new(network)).is_none());
    }
}
