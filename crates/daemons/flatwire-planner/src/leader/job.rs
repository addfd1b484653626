//! One round of route searches: in parallel against a snapshot, then booked one at a time.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use flatwire_admission::{Ledger, Outages};

use super::claims::ClaimUpdate;
use super::search::{MissingRoutes, MoveTask, SearchResult, SearchTask};
use crate::executor::Executor;
use crate::ledger::Reservation;

/// More searches per snapshot keep the threads busier, but more of their results conflict.
const TASKS_PER_THREAD: usize = 4;
/// In a smaller network a search costs less than waking a thread (journal/setup-storm.md).
const MIN_PARALLEL_LINK_COUNT: usize = 64;
/// Waking the pool's threads, which then spin, costs more CPU time than this many searches.
const MAX_INLINE_TASK_COUNT: usize = 8;
/// This many opens on cached routes take as long as one search.
const CACHED_TASKS_PER_SEARCH: usize = 8;
/// A job starts no further task of a list after this time, since a new repair waits for the job.
const LIST_TIME_LIMIT: Duration = Duration::from_millis(4);
/// The limit for opens beside other repairs than those of trips. Thousands of those follow a crash, and
/// get a third of the time or what the opens leave.
const SHARED_TIME_LIMIT: Duration = Duration::from_millis(8);
/// The limit for opens while nothing more urgent waits. No search runs between two jobs, and under load
/// the service takes some milliseconds to start the next.
const UNCONTESTED_TIME_LIMIT: Duration = Duration::from_millis(16);

/// Beside opens, the repairs of a job end after this many retries in a row have failed. Each link that returns to
/// service makes all failed repairs due, and most of them fail again.
const MAX_FAILED_RETRY_COUNT: usize = 8;

/// Searches to run on the speculative ledger, after `released` is subtracted from it.
pub(crate) struct SearchJob {
    pub(super) ledger: Ledger,
    pub(super) released: Vec<Reservation>,
    /// Applied with `released`, so that no search sees the capacity of a claimed route as free.
    pub(super) claim_updates: Vec<ClaimUpdate>,
    /// Booked only while the opens are searched, on the links where they do not fit.
    pub(super) missing_routes: Vec<MissingRoutes>,
    pub(super) outages: Arc<Outages>,
    /// Whether the ledger's room for planned replacements must be derived from `outages` again.
    pub(super) updates_reserves: bool,
    /// Each list has its own time limit.
    pub(super) task_lists: [Vec<SearchTask>; 2],
    pub(super) move_task: Option<Box<MoveTask>>,
    /// Set if the job has a trip or alarm, or once a repair or an open of a higher class waits for it.
    pub(super) is_contested: Arc<AtomicBool>,
}

/// The speculative ledger with every successful result booked.
pub(crate) struct SearchOutput {
    pub(super) ledger: Ledger,
    pub(super) results: Vec<SearchResult>,
    /// The tasks past the time limit, in their original order.
    pub(super) skipped_tasks: Vec<SearchTask>,
    /// Whether the end of a claim may have freed capacity.
    pub(super) has_freed_claim: bool,
}

impl SearchJob {
    /// Runs the job on the threads of `executor`, or else takes its simulated search time.
    pub(crate) async fn run(self, executor: Executor) -> SearchOutput {
        let search_time = executor.simulated_search_time;
        let get_weight =
            |task: &SearchTask| if task.has_cached_routes() { 1 } else { CACHED_TASKS_PER_SEARCH };
        let weight: usize = self.task_lists.iter().flatten().map(get_weight).sum();
        let is_small =
            weight + self.claim_updates.len() <= MAX_INLINE_TASK_COUNT * CACHED_TASKS_PER_SEARCH;
        let output = if is_small && self.move_task.is_none() {
            self.run_searches(&executor, false)
        } else {
            let is_parallel = self.ledger.network().links.len() >= MIN_PARALLEL_LINK_COUNT;
            executor.run_in_pool(move |executor| self.run_searches(executor, is_parallel)).await
        };
        if !search_time.is_zero() {
            tokio::time::sleep(search_time * output.results.len() as u32).await;
        }
        output
    }

    fn run_searches(self, executor: &Executor, is_parallel: bool) -> SearchOutput {
        let Self {
            mut ledger,
            released,
            claim_updates,
            missing_routes,
            outages,
            updates_reserves,
            task_lists,
            move_task,
            is_contested,
        } = self;
        if updates_reserves {
            ledger.reserve_replacements(&outages);
        }
        for Reservation { grant, routes } in &released {
            ledger.release_routes(&grant.spec, routes);
        }
        let has_freed_claim = claim_updates
            .into_iter()
            .fold(false, |has_freed, update| update.apply_to(&mut ledger) | has_freed);
        let mut output = SearchOutput {
            ledger,
            results: Vec::new(),
            skipped_tasks: Vec::new(),
            has_freed_claim,
        };
        // A simulated job ends before its time passes, so it would never learn of a contest.
        let may_extend = executor.has_threads() && task_lists[0].is_empty() && move_task.is_none();
        let has_other_repairs = task_lists[0].first().is_some_and(|task| !task.is_trip());
        let has_waiting_opens = !task_lists[1].is_empty();
        for (mut tasks, has_opens) in task_lists.into_iter().zip([false, true]) {
            let get_time_limit = |failed_retry_count| match has_opens {
                false if has_waiting_opens && failed_retry_count >= MAX_FAILED_RETRY_COUNT => {
                    Duration::ZERO
                }
                true if has_other_repairs => SHARED_TIME_LIMIT,
                true if may_extend && !is_contested.load(Ordering::Relaxed) => {
                    UNCONTESTED_TIME_LIMIT
                }
                _ => LIST_TIME_LIMIT,
            };
            let missing_routes = if has_opens { &missing_routes[..] } else { &[] };
            for MissingRoutes { grant, routes, full_directions } in missing_routes {
                output.ledger.overbook_hops(&grant.spec, routes, full_directions);
            }
            let searched_count =
                output.search_list(executor, is_parallel, &outages, &tasks, get_time_limit);
            for MissingRoutes { grant, routes, full_directions } in missing_routes {
                output.ledger.release_hops(&grant.spec, routes, full_directions);
            }
            output.skipped_tasks.extend(tasks.drain(searched_count..));
        }
        if let Some(task) = move_task {
            task.search_moves(&mut output.ledger, &outages, &mut output.results);
        }
        output
    }
}

impl SearchOutput {
    /// Searches and books `tasks` until the time limit, and returns how many it searched. `get_time_limit` takes the
    /// number of the latest searches that were deferrable retries and have failed.
    fn search_list(
        &mut self,
        executor: &Executor,
        is_parallel: bool,
        outages: &Outages,
        tasks: &[SearchTask],
        get_time_limit: impl Fn(usize) -> Duration,
    ) -> usize {
        let Self { ledger, results, .. } = self;
        let other_thread_count = if is_parallel { executor.count_threads() - 1 } else { 0 };
        let max_search_count = 1 + other_thread_count * TASKS_PER_THREAD;
        let max_round_length = 1 + other_thread_count * TASKS_PER_THREAD * CACHED_TASKS_PER_SEARCH;
        let (start, mut searched_count) = (executor.has_threads().then(Instant::now), 0);
        let mut failed_retry_count = 0;
        while let Some(first) = tasks.get(searched_count) {
            // An open on cached routes overtakes the searches of its round, so a round has one class.
            let round = tasks[searched_count..].iter().take(max_round_length);
            let mut searches = Vec::new();
            for task in round.take_while(|task| task.get_open_class() == first.get_open_class()) {
                searched_count += 1;
                match task.book_cached_routes(ledger, outages) {
                    Some(result) => results.push(result),
                    None => searches.push(task),
                }
                if searches.len() == max_search_count {
                    break;
                }
            }
            let candidates =
                executor.map_items(&searches, |task| task.search_routes(ledger, outages));
            for (task, candidate) in searches.iter().zip(candidates) {
                let result = results.push_mut(task.book_candidate(ledger, outages, candidate));
                let has_failed =
                    task.is_deferrable_retry() && !matches!(result, SearchResult::Repaired(..));
                failed_retry_count = if has_failed { failed_retry_count + 1 } else { 0 };
            }
            let simulated_time = executor.simulated_search_time * searched_count as u32;
            if start.map_or(simulated_time, |start| start.elapsed())
                >= get_time_limit(failed_retry_count)
            {
                break;
            }
        }
        searched_count
    }
}

#[cfg(test)]
pub(super) mod tests {
    use flatwire_admission::{ClientHomes, find_placement};
    use flatwire_model::{
        FlowClass, FlowId, FlowSpec, Link, NS_PER_MS, NS_PER_S, Network, Protection, RelayId, Site,
    };

    use super::super::search::{QueuedOpen, RepairTask};
    use super::*;

    /// Creates a full mesh, and a specification whose source has 11 links to compete for.
    pub(crate) fn create_mesh() -> (Arc<Network>, FlowSpec) {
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

    fn create_open(spec: &FlowSpec) -> QueuedOpen {
        QueuedOpen {
            name: String::new(),
            spec: spec.clone(),
            sole_homes: Vec::new(),
            arrival_ns: 0,
            has_moved_flows: false,
            is_frame_check_due: false,
        }
    }

    #[test]
    fn only_failing_retries_of_other_classes_than_trips_yield_to_opens() {
        let (network, spec) = create_mesh();
        let outages = Arc::new(Outages { relays: [RelayId(1)].into(), ..Outages::default() });
        for (class, wait_ns, open_count, expected_count) in [
            (FlowClass::Alarm, Some(0), 1, 20 - MAX_FAILED_RETRY_COUNT),
            (FlowClass::Alarm, Some(0), 0, 0),
            (FlowClass::Alarm, None, 1, 0),
            (FlowClass::Trip, Some(0), 1, 0),
        ] {
            let (ledger, spec) = (Ledger::new(network.clone()), FlowSpec { class, ..spec.clone() });
            let placement = find_placement(&ledger, &Outages::default(), &spec).unwrap();
            let grant = Arc::new(placement.into_grant(FlowId(1), String::new(), spec.clone()));
            let create_repair = |_| {
                SearchTask::Repair(RepairTask {
                    grant: grant.clone(),
                    clients: ClientHomes::Unknown,
                    unserved_clients: None,
                    reduction_clients: ClientHomes::Unknown,
                    standing: Default::default(),
                    circuit: None,
                    unsettled_routes: Vec::new(),
                    wait_ns,
                    may_use_reserve: true,
                })
            };
            let opens = (0..open_count).map(|_| SearchTask::Open(create_open(&spec), None));
            let job = SearchJob {
                ledger,
                released: Vec::new(),
                claim_updates: Vec::new(),
                missing_routes: Vec::new(),
                outages: outages.clone(),
                updates_reserves: false,
                task_lists: [(0..20).map(create_repair).collect(), opens.collect()],
                move_task: None,
                is_contested: Arc::default(),
            };
            let output = job.run_searches(&Executor::default(), false);
            assert_eq!(output.skipped_tasks.len(), expected_count, "{class}, {wait_ns:?}");
        }
    }

    #[test]
    fn parallel_searches_fill_the_links_without_overbooking() {
        let (network, spec) = create_mesh();
        let open = create_open(&spec);
        let mut replica = Ledger::new(network);
        let mut output = SearchOutput {
            ledger: replica.clone(),
            results: Vec::new(),
            skipped_tasks: Vec::new(),
            has_freed_claim: false,
        };
        let tasks: Vec<_> = (0..400).map(|_| SearchTask::Open(open.clone(), None)).collect();
        let executor = Executor::with_threads(8);
        while output.results.len() < tasks.len() {
            output.search_list(
                &executor,
                true,
                &Outages::default(),
                &tasks[output.results.len()..],
                |_| LIST_TIME_LIMIT,
            );
        }
        let results = output.results;
        assert!(matches!(results[..], [SearchResult::Placed(..), .., SearchResult::Refused(..)]));
        assert!(results.iter().all(|result| result.book_routes(&mut replica).is_ok()));
        assert!(find_placement(&replica, &Outages::default(), &spec).is_err());
    }
}
