//! Refuses new opens while those in progress wait too long, whichever stage is the bottleneck.
//!
//! Opens that wait for a stalled relay or for a link's return delay no other. So an open is refused only
//! if one of its own stages is slow: the search and commit, which all share, or one of its home relays.

use std::collections::{HashSet, VecDeque};

use flatwire_model::{AdminState, FlowClass, FlowSpec, NS_PER_MS, NS_PER_S, Refusal};

use super::{Context, Leader, Requester};

/// No open is refused while fewer are in progress, so a stall at a low rate refuses nothing.
const MIN_OPEN_COUNT: usize = 512;
/// Outside an overload, the delay is estimated only once an open has taken this long.
const MIN_OBSERVATION_NS: u64 = 500 * NS_PER_MS;
/// The estimated delay at which an overload begins.
const MAX_BURST_DELAY_NS: u64 = NS_PER_S;
/// The limit during a sustained overload, in which a longer queue would grant no more flows.
const MAX_OVERLOAD_DELAY_NS: u64 = 400 * NS_PER_MS;
/// An overload ends after this time without a refusal.
const OVERLOAD_HOLD_NS: u64 = NS_PER_S;

/// The opens that have started and have not finished some stage.
#[derive(Default)]
struct StageQueue {
    /// The set is never iterated.
    requesters: HashSet<Requester>,
    /// The time and `finished_count` at each start. Each finished open removes the earliest, as if opens
    /// finished in order, so a few that wait for a link or a silent egress are no delay of all.
    starts: VecDeque<(u64, u64)>,
    finished_count: u64,
}

impl StageQueue {
    fn add_open(&mut self, now_ns: u64, requester: Requester) {
        if self.requesters.insert(requester) {
            self.starts.push_back((now_ns, self.finished_count));
        }
    }

    fn remove_open(&mut self, requester: Requester) {
        if self.requesters.remove(&requester) {
            self.starts.pop_front();
            self.finished_count += 1;
        }
    }

    /// Divides the number of opens by the rate at which opens have finished since the earliest of them started.
    fn estimate_delay_ns(&self, now_ns: u64, min_observation_ns: u64) -> Option<u64> {
        let &(start_ns, earlier_count) = self.starts.front()?;
        let (age_ns, finished_count) = (now_ns - start_ns, self.finished_count - earlier_count);
        (age_ns >= min_observation_ns)
            .then(|| self.starts.len() as u64 * age_ns / finished_count.max(1))
    }
}

/// The opens in progress.
#[derive(Default)]
pub(super) struct Backlog {
    unanswered: StageQueue,
    /// Those of them that await their first search or their commit.
    uncommitted: StageQueue,
    overload_end_ns: u64,
}

impl Backlog {
    /// Adds the open of `requester`, unless the delay is too long for its `class`. `relay_delay_ns` is the
    /// longest queueing delay of one of its home relays. The idle round trips of a commit and to those relays are no delay.
    fn add_open(
        &mut self,
        now_ns: u64,
        requester: Requester,
        class: FlowClass,
        relay_delay_ns: u64,
        [commit_ns, installation_ns]: [u64; 2],
    ) -> Result<(), Refusal> {
        let is_overloaded = now_ns < self.overload_end_ns;
        let (min_observation_ns, max_delay_ns) = match class {
            FlowClass::Trip | FlowClass::Alarm => (u64::MAX, u64::MAX),
            _ if is_overloaded => (0, MAX_OVERLOAD_DELAY_NS),
            _ => (MIN_OBSERVATION_NS, MAX_BURST_DELAY_NS),
        };
        let estimate_excess_ns = |stage: &StageQueue, min_observation_ns: u64, idle_ns| {
            let min_observation_ns = min_observation_ns.saturating_add(idle_ns);
            Some(stage.estimate_delay_ns(now_ns, min_observation_ns)?.saturating_sub(idle_ns))
        };
        let exceeds_limit = |stage, idle_ns| {
            estimate_excess_ns(stage, min_observation_ns, idle_ns) > Some(max_delay_ns)
        };
        // If this open would exceed the limit, one of its two stages would take half of that. The first
        // stage is also judged alone, since a long path hides it for a round trip.
        if self.unanswered.starts.len() >= MIN_OPEN_COUNT
            && (exceeds_limit(&self.unanswered, commit_ns + installation_ns)
                || exceeds_limit(&self.uncommitted, commit_ns))
            && estimate_excess_ns(&self.uncommitted, 0, commit_ns).max(Some(relay_delay_ns))
                > Some(max_delay_ns / 2)
        {
            self.overload_end_ns = now_ns + OVERLOAD_HOLD_NS;
            return Err(Refusal::Overloaded);
        }
        self.unanswered.add_open(now_ns, requester);
        self.uncommitted.add_open(now_ns, requester);
        Ok(())
    }

    /// Records that the open of `requester` is committed or postponed, and so delays no later open.
    pub(crate) fn finish_shared_stages(&mut self, requester: Requester) {
        self.uncommitted.remove_open(requester);
    }

    /// Removes the open of `requester`, if it has one.
    pub(crate) fn remove_open(&mut self, requester: Requester) {
        self.unanswered.remove_open(requester);
        self.uncommitted.remove_open(requester);
    }
}

impl Context<'_> {
    /// Returns the round trip to the nearest majority of the planners.
    fn estimate_commit_ns(&self) -> u64 {
        let planners = self.state.get_network().planners.iter();
        let mut round_trips_ns = Vec::from_iter(
            (planners.filter(|planner| planner.state != AdminState::Removed))
                .filter(|planner| !self.outages.relays.contains(&planner.relay))
                .map(|planner| self.estimate_path(planner.relay).round_trip_ns),
        );
        round_trips_ns.sort_unstable();
        round_trips_ns.get(round_trips_ns.len() / 2).copied().unwrap_or(0)
    }
}

impl Leader {
    /// Adds an open to the backlog, unless that is too long or the flow would add to the instructions for
    /// a congested relay. A refusal takes a few bytes of that relay's links, so it arrives quickly.
    pub(super) fn enter_backlog(
        &mut self,
        context: &Context,
        requester: Requester,
        spec: &FlowSpec,
    ) -> Result<(), Refusal> {
        let (network, now_ns) = (context.state.get_network(), context.now_ns);
        let endpoints = spec.destinations.iter().chain([&spec.source]);
        let relays = endpoints.flat_map(|&endpoint| &network.get_endpoint(endpoint).home_relays);
        let (mut relay_delay_ns, mut round_trip_ns) = (0, 0);
        for &relay in relays.filter(|relay| !context.outages.relays.contains(relay)) {
            let path = context.estimate_path(relay);
            if spec.class > FlowClass::Alarm && self.outbox.is_congested(now_ns, relay, path) {
                return Err(Refusal::Overloaded);
            }
            relay_delay_ns =
                relay_delay_ns.max(self.outbox.get_answer_delay_ns(now_ns, relay, path));
            round_trip_ns = round_trip_ns.max(path.round_trip_ns);
        }
        self.outbox.backlog.add_open(
            now_ns,
            requester,
            spec.class,
            relay_delay_ns,
            [context.estimate_commit_ns(), round_trip_ns],
        )
    }
}
