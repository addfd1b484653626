//! Refuses new opens while those in progress wait too long, whichever stage is the bottleneck.

use std::collections::{HashSet, VecDeque};

use flatwire_model::{FlowClass, FlowSpec, NS_PER_MS, NS_PER_S, Refusal};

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

/// The opens that have started and have no result yet.
#[derive(Default)]
pub(super) struct Backlog {
    /// The set is never iterated.
    requesters: HashSet<Requester>,
    /// The time and `result_count` at each start. Each result removes the earliest, as if opens
    /// finished in order, so a few that wait for a link or a silent egress are no delay of all.
    starts: VecDeque<(u64, u64)>,
    result_count: u64,
    overload_end_ns: u64,
}

impl Backlog {
    /// Adds the open of `requester`, unless the delay is too long for its `class`.
    pub(crate) fn add_open(
        &mut self,
        now_ns: u64,
        requester: Requester,
        class: FlowClass,
    ) -> Result<(), Refusal> {
        let is_overloaded = now_ns < self.overload_end_ns;
        let (min_observation_ns, max_delay_ns) = match class {
            FlowClass::Trip | FlowClass::Alarm => (u64::MAX, u64::MAX),
            _ if is_overloaded => (0, MAX_OVERLOAD_DELAY_NS),
            _ => (MIN_OBSERVATION_NS, MAX_BURST_DELAY_NS),
        };
        if self.estimate_delay_ns(now_ns, min_observation_ns) > Some(max_delay_ns) {
            self.overload_end_ns = now_ns + OVERLOAD_HOLD_NS;
            return Err(Refusal::Overloaded);
        }
        if self.requesters.insert(requester) {
            self.starts.push_back((now_ns, self.result_count));
        }
        Ok(())
    }

    /// Divides the number of opens by the rate of results since the earliest of them started.
    fn estimate_delay_ns(&self, now_ns: u64, min_observation_ns: u64) -> Option<u64> {
        let &(start_ns, earlier_result_count) = self.starts.front()?;
        let (age_ns, result_count) = (now_ns - start_ns, self.result_count - earlier_result_count);
        (self.starts.len() >= MIN_OPEN_COUNT && age_ns >= min_observation_ns)
            .then(|| self.starts.len() as u64 * age_ns / result_count.max(1))
    }

    /// Removes the open of `requester`, if it has one.
    pub(crate) fn remove_open(&mut self, requester: Requester) {
        if self.requesters.remove(&requester) {
            self.starts.pop_front();
            self.result_count += 1;
        }
    }
}

impl Leader {
    /// Refuses a flow that would add to the instructions for a congested relay. A refusal takes a
    /// few bytes of that relay's links, so it arrives quickly.
    pub(super) fn check_congestion(
        &self,
        context: &Context,
        spec: &FlowSpec,
    ) -> Result<(), Refusal> {
        let network = context.state.get_network();
        let endpoints = spec.destinations.iter().chain([&spec.source]);
        let mut relays =
            endpoints.flat_map(|&endpoint| &network.get_endpoint(endpoint).home_relays);
        let is_refused = spec.class > FlowClass::Alarm
            && relays.any(|&relay| {
                !context.outages.relays.contains(&relay)
                    && self.outbox.is_congested(context.now_ns, relay)
            });
        if is_refused { Err(Refusal::Overloaded) } else { Ok(()) }
    }
}
