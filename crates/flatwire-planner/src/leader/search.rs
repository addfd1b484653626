//! One round of route searches: in parallel against a snapshot, then booked one at a time.

use std::sync::Arc;

use flatwire_admission::{
    Ledger, MoveCandidates, Outages, Placement, Purpose, Repair, find_moves, find_placement,
    find_repair,
};
use flatwire_model::{FlowSpec, Grant, Refusal};

use crate::executor::Executor;
use crate::ledger::{Reservation, subtract_routes};

/// More searches per snapshot keep the threads busier, but more of their results conflict.
const TASKS_PER_THREAD: usize = 4;
/// In a smaller network a search costs less than waking a thread (journal/setup-storm.md).
const MIN_PARALLEL_LINK_COUNT: usize = 64;

/// An open that awaits its route search.
#[derive(Clone)]
pub(super) struct QueuedOpen {
    pub name: String,
    pub spec: FlowSpec,
    pub arrival_ns: u64,
    /// Whether other flows were rerouted for it, so that it waits for their old routes' release.
    pub has_moved_flows: bool,
}

pub(super) enum SearchTask {
    Open(QueuedOpen),
    Repair(Arc<Grant>),
}

/// A search for reroutes that make room for an open that would otherwise get `refusal`.
pub(super) struct MoveTask {
    pub open: QueuedOpen,
    pub refusal: Refusal,
    pub candidates: Option<MoveCandidates>,
}

pub(super) enum SearchResult {
    Placed(QueuedOpen, Placement),
    Refused(QueuedOpen, Refusal),
    /// No reroutes make room for the open.
    Unmovable(QueuedOpen, Refusal),
    Repaired(Arc<Grant>, Repair),
    Unrepaired(Arc<Grant>),
}

/// Searches to run on the speculative ledger, after `released` is subtracted from it.
pub(crate) struct SearchJob {
    pub(super) ledger: Ledger,
    pub(super) released: Vec<Reservation>,
    pub(super) outages: Arc<Outages>,
    pub(super) tasks: Vec<SearchTask>,
    pub(super) move_task: Option<Box<MoveTask>>,
}

/// The speculative ledger with every successful result booked.
pub(crate) struct SearchOutput {
    pub(super) ledger: Ledger,
    pub(super) results: Vec<SearchResult>,
}

impl SearchJob {
    pub fn run_searches(self, executor: &Executor) -> SearchOutput {
        let Self { mut ledger, released, outages, tasks, move_task } = self;
        for Reservation { grant, routes } in &released {
            ledger.release_routes(&grant.spec, routes);
        }
        let mut results = Vec::with_capacity(tasks.len());
        let is_parallel = ledger.network().links.len() >= MIN_PARALLEL_LINK_COUNT;
        let other_thread_count = if is_parallel { executor.count_threads() - 1 } else { 0 };
        for chunk in tasks.chunks(1 + other_thread_count * TASKS_PER_THREAD) {
            let candidates =
                executor.map_items(chunk, |task| task.search_routes(&ledger, &outages));
            for (task, mut result) in chunk.iter().zip(candidates) {
                if result.book_routes(&mut ledger).is_err() {
                    result = task.search_routes(&ledger, &outages);
                    if let Err(refusal) = result.book_routes(&mut ledger) {
                        result = task.create_failure(refusal);
                    }
                }
                results.push(result);
            }
        }
        if let Some(task) = move_task {
            task.search_moves(&mut ledger, &outages, &mut results);
        }
        SearchOutput { ledger, results }
    }
}

impl MoveTask {
    fn search_moves(self, ledger: &mut Ledger, outages: &Outages, results: &mut Vec<SearchResult>) {
        let Self { open, refusal, candidates } = self;
        let moves =
            candidates.and_then(|candidates| find_moves(ledger, outages, &open.spec, &candidates));
        let Some(moves) = moves else {
            return results.push(SearchResult::Unmovable(open, refusal));
        };
        let reroutes =
            moves.into_iter().map(|(grant, repair)| SearchResult::from_repair(grant, repair));
        results.extend(reroutes.filter(|reroute| reroute.book_routes(ledger).is_ok()));
        results.push(SearchResult::Refused(QueuedOpen { has_moved_flows: true, ..open }, refusal));
    }
}

impl SearchTask {
    fn search_routes(&self, ledger: &Ledger, outages: &Outages) -> SearchResult {
        match self {
            Self::Open(open) => match find_placement(ledger, outages, &open.spec) {
                Ok(placement) => SearchResult::Placed(open.clone(), placement),
                Err(refusal) => self.create_failure(refusal),
            },
            Self::Repair(grant) => match find_repair(ledger, outages, grant) {
                Some(repair) => SearchResult::from_repair(grant.clone(), repair),
                None => SearchResult::Unrepaired(grant.clone()),
            },
        }
    }

    fn create_failure(&self, refusal: Refusal) -> SearchResult {
        match self {
            Self::Open(open) => SearchResult::Refused(open.clone(), refusal),
            Self::Repair(grant) => SearchResult::Unrepaired(grant.clone()),
        }
    }
}

impl SearchResult {
    /// A repair can replace a route by an equal one. The applied ledger neither books nor releases
    /// that route, so the speculative ledger must not book it either.
    fn from_repair(grant: Arc<Grant>, mut repair: Repair) -> Self {
        if repair.legs == grant.legs {
            return Self::Unrepaired(grant);
        }
        repair.added = subtract_routes(&repair.legs, &grant.legs).into_iter().cloned().collect();
        Self::Repaired(grant, repair)
    }

    fn book_routes(&self, ledger: &mut Ledger) -> Result<(), Refusal> {
        match self {
            Self::Placed(open, placement) => {
                let routes = placement.legs.iter().flat_map(|leg| &leg.routes);
                ledger.book_routes(&open.spec, routes, Purpose::Setup)
            }
            Self::Repaired(grant, repair) => {
                ledger.book_routes(&grant.spec, &repair.added, Purpose::Restoration)
            }
            Self::Refused(..) | Self::Unmovable(..) | Self::Unrepaired(_) => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use flatwire_model::{
        FlowClass, Link, NS_PER_MS, NS_PER_S, Network, Protection, RelayId, Site,
    };

    use super::*;

    /// Creates a full mesh, and a specification whose source has 11 links to compete for.
    fn create_mesh() -> (Arc<Network>, FlowSpec) {
        let mut network = Network::default();
        let site = Site { name: "site".into(), is_control_center: false, x_km: 0.0, y_km: 0.0 };
        let site = network.add_site(site).unwrap();
        for index in 0..12 {
            let relay = network.add_relay(&format!("r{index}"), site).unwrap();
            for other in (0..index).map(RelayId) {
                network.add_link(Link::new([relay, other], NS_PER_MS, 1_000_000_000)).unwrap();
            }
        }
        let spec = FlowSpec {
            source: network.add_endpoint("source", &[RelayId(0)]).unwrap(),
            destinations: vec![network.add_endpoint("destination", &[RelayId(1)]).unwrap()],
            class: FlowClass::Alarm,
            deadline_ns: 40 * NS_PER_MS,
            max_message_bytes: 250,
            burst_messages: 2,
            message_interval_ns: NS_PER_S,
            protection: Protection::Full,
        };
        (Arc::new(network), spec)
    }

    #[test]
    fn parallel_searches_fill_the_links_without_overbooking() {
        let (network, spec) = create_mesh();
        assert!(network.links.len() >= MIN_PARALLEL_LINK_COUNT);
        let open = QueuedOpen {
            name: String::new(),
            spec: spec.clone(),
            arrival_ns: 0,
            has_moved_flows: false,
        };
        let mut replica = Ledger::new(network);
        let job = SearchJob {
            ledger: replica.clone(),
            released: Vec::new(),
            outages: Arc::default(),
            tasks: (0..400).map(|_| SearchTask::Open(open.clone())).collect(),
            move_task: None,
        };
        let results = job.run_searches(&Executor::with_threads(8)).results;
        assert!(matches!(results[..], [SearchResult::Placed(..), .., SearchResult::Refused(..)]));
        assert!(results.iter().all(|result| result.book_routes(&mut replica).is_ok()));
        assert!(find_placement(&replica, &Outages::default(), &spec).is_err());
    }
}
