//! The applications of a scenario, each on the client library's [`EndpointCore`](flatwire_flow::EndpointCore).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use flatwire_flow::PREFETCH_BATCH_SIZE;
use flatwire_flow::api::RelayEvent;
use flatwire_model::timing::MAX_BOUND_NS;
use flatwire_model::{EndpointId, NS_PER_MS};
use flatwire_scenario::{Flow, Scenario};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;

use crate::endpoint::{ConnectionId, Endpoint, EndpointInput, ReplayOutput};
use crate::fault::FaultStep;
use crate::flows::FlowPhase;
use crate::observation::{Observation, ObservationKind};
use crate::timeline::{Action, Timeline, create_timelines, spread_open_times};

/// How often a shard checks whether the window over the initial flows has advanced.
const OPEN_POLL_INTERVAL_NS: u64 = 2 * NS_PER_MS;
/// An outcome is due 1 s after the bound; the rest lets a late one be recorded as late.
const OUTCOME_TIMEOUT_NS: u64 = 1_500 * NS_PER_MS;

/// Returns how long after the scenario's duration a driver waits for [`ReplayProgress::is_drained`].
pub fn get_drain_timeout_ns(scenario: &Scenario) -> u64 {
    let deadline_ns = scenario.flows.iter().map(|flow| flow.spec.deadline_ns).max().unwrap_or(0);
    let last_offer_ns = scenario.messages.iter().map(|message| message.time_ns).max().unwrap_or(0);
    let overrun_ns = last_offer_ns.saturating_sub(scenario.manifest.duration_ns());
    overrun_ns + deadline_ns.min(MAX_BOUND_NS) + OUTCOME_TIMEOUT_NS
}

/// Counters of one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReplayProgress {
    /// Endpoints that have not attached yet.
    pub connecting_count: usize,
    /// Initial flows that have not been requested yet.
    pub unrequested_count: usize,
    /// Opens, messages and closes whose time has not come.
    pub scheduled_count: usize,
    /// Opens and messages that lack their final answer.
    pub outstanding_count: usize,
    /// The requests for flows that have a final answer.
    pub decided_count: usize,
    /// Failed opens that were repeated only because of [`Replay::retry_initial_flows`].
    pub retried_open_count: usize,
    /// The messages that were offered.
    pub offered_count: usize,
    /// The deliveries to its receivers.
    pub delivered_count: usize,
}

impl ReplayProgress {
    /// Returns whether every endpoint is attached and every initial flow has its answer.
    pub fn is_ready(&self) -> bool {
        self.connecting_count + self.unrequested_count + self.outstanding_count == 0
    }

    /// Returns whether every action has been performed and has its final answer.
    pub fn is_drained(&self) -> bool {
        self.unrequested_count + self.scheduled_count + self.outstanding_count == 0
    }
}

/// The state that the endpoints of a shard share.
pub(crate) struct Context {
    pub scenario: Arc<Scenario>,
    pub flow_indices: Arc<FxHashMap<String, u32>>,
    pub flow_phases: Vec<FlowPhase>,
    /// When each flow's token bucket would be full if every offer were on time.
    pub bucket_full_ns: Vec<u64>,
    /// The driver's largest lateness so far. No offer is held back for longer.
    pub max_offer_delay_ns: u64,
    /// See [`Replay::retry_initial_flows`].
    pub retries_initial_flows: bool,
    pub timeline: Timeline,
    pub progress: ReplayProgress,
    pub outputs: VecDeque<ReplayOutput>,
    pub rng: ChaCha8Rng,
    observations: VecDeque<Observation>,
}

impl Context {
    pub(crate) fn get_flow(&self, flow_index: u32) -> &Flow {
        &self.scenario.flows[flow_index as usize]
    }

    pub(crate) fn record(&mut self, time_ns: u64, kind: ObservationKind) {
        self.observations.push_back(Observation { time_ns, kind });
    }
}

/// Connects the endpoints that have flows and opens the initial flows in file order. After
/// [`start_replay`](Self::start_replay) it performs each action at its time, whatever became of
/// the earlier ones.
pub struct Replay {
    pub(crate) context: Context,
    pub(crate) endpoints: FxHashMap<EndpointId, Endpoint>,
    timers: BTreeSet<(u64, EndpointId)>,
    open_poll_ns: u64,
    start_ns: Option<u64>,
}

impl Replay {
    /// Creates a replay of the whole scenario.
    pub fn new(now_ns: u64, scenario: Arc<Scenario>, seed: [u8; 32]) -> Self {
        Self::create_shards(now_ns, &scenario, seed, 1, |_| Some(0)).swap_remove(0)
    }

    /// Divides the endpoints among `shard_count` replays. `get_shard` returns `None` for an
    /// endpoint that another driver runs.
    pub fn create_shards(
        now_ns: u64,
        scenario: &Arc<Scenario>,
        seed: [u8; 32],
        shard_count: usize,
        get_shard: impl Fn(EndpointId) -> Option<usize>,
    ) -> Vec<Self> {
        let mut rng = ChaCha8Rng::from_seed(seed);
        let names = scenario.flows.iter().map(|flow| flow.name.clone());
        let flow_indices = Arc::new(names.zip(0..).collect::<FxHashMap<_, _>>());
        let create_shard = |timeline| Self {
            context: Context {
                scenario: scenario.clone(),
                flow_indices: flow_indices.clone(),
                flow_phases: vec![FlowPhase::Closed; scenario.flows.len()],
                timeline,
                bucket_full_ns: vec![0; scenario.flows.len()],
                max_offer_delay_ns: 0,
                retries_initial_flows: false,
                progress: ReplayProgress::default(),
                outputs: VecDeque::new(),
                rng: ChaCha8Rng::from_seed(rng.random()),
                observations: VecDeque::new(),
            },
            endpoints: FxHashMap::default(),
            timers: BTreeSet::new(),
            open_poll_ns: now_ns,
            start_ns: None,
        };
        let timelines = create_timelines(scenario, shard_count, &get_shard);
        let mut shards: Vec<_> = timelines.into_iter().map(create_shard).collect();
        for (id, is_receiver) in collect_endpoint_roles(scenario) {
            let Some(shard) = get_shard(id).map(|index| &mut shards[index]) else { continue };
            let endpoint = Endpoint::new(now_ns, &scenario.network, id, is_receiver, rng.random());
            shard.endpoints.insert(id, endpoint);
            shard.context.progress.connecting_count += 1;
            shard.update_endpoint(id, |_, _| {});
        }
        shards
    }

    /// Spreads the requests for the scenario's initial flows over `interval_ns`. Drivers on separate
    /// hosts share no window, so they keep the file order by using the same interval.
    pub fn pace_initial_flows(&mut self, interval_ns: &Range<u64>) {
        self.context.timeline.open_times_ns =
            spread_open_times(&self.context.scenario, interval_ns);
        // The times keep the order. A host with a few hundred flows would otherwise request only a few in each round trip.
        if !interval_ns.is_empty() {
            self.context.timeline.open_window.extend_to_maximum();
        }
    }

    /// Repeats the request for an initial flow after every error, until the flow is granted.
    pub fn retry_initial_flows(&mut self) {
        self.context.retries_initial_flows = true;
    }

    /// Sets the instant of the scenario's time 0.
    pub fn start_replay(&mut self, start_ns: u64) {
        self.start_ns = Some(start_ns);
    }

    /// Omits the messages, and the flows that are closed, before `offset_ns` into the scenario. A
    /// driver that restarts during a replay resumes with it.
    pub fn skip_until(&mut self, offset_ns: u64) {
        let Context { scenario, timeline, .. } = &mut self.context;
        timeline.actions.retain(|&(time_ns, action)| match action {
            Action::Offer(_) => time_ns >= offset_ns,
            Action::Open(flow_index) => scenario.flows[flow_index as usize]
                .close_time_ns
                .is_none_or(|close_ns| close_ns > offset_ns),
            Action::Close(_) => true,
        });
    }

    /// Reports that the stream of a [`ReplayOutput::Connect`] is open.
    pub fn handle_connected(&mut self, now_ns: u64, connection: ConnectionId) {
        self.deliver_input(now_ns, connection.endpoint, EndpointInput::Connected(connection));
    }

    /// Reports that a stream ended or could not be opened.
    pub fn handle_disconnected(&mut self, now_ns: u64, connection: ConnectionId) {
        self.deliver_input(now_ns, connection.endpoint, EndpointInput::Disconnected(connection));
    }

    /// Processes an event. `now_ns` must be read after the event was received.
    pub fn handle_event(&mut self, now_ns: u64, connection: ConnectionId, event: RelayEvent) {
        self.deliver_input(now_ns, connection.endpoint, EndpointInput::Event(connection, event));
    }

    /// Applies a step that targets an endpoint of this shard, and ignores any other.
    pub fn handle_fault(&mut self, now_ns: u64, step: FaultStep) {
        match step {
            FaultStep::PauseEndpoint { endpoint, duration_ns } => {
                self.update_endpoint(endpoint, |endpoint, _| {
                    endpoint.resume_ns = endpoint.resume_ns.max(Some(now_ns + duration_ns));
                });
            }
            FaultStep::ReconnectEndpoint(endpoint) => {
                self.deliver_input(now_ns, endpoint, EndpointInput::Reconnect);
            }
            _ => {}
        }
    }

    /// Performs the actions and runs the timers that are due.
    pub fn handle_timeout(&mut self, now_ns: u64) {
        self.open_poll_ns = now_ns + OPEN_POLL_INTERVAL_NS;
        while let Some(flow_index) = self.take_initial_flow(now_ns) {
            self.start_action(now_ns, now_ns, Action::Open(flow_index));
        }
        self.perform_actions(now_ns, usize::MAX);
        let due = self.timers.iter().take_while(|(timer_ns, _)| *timer_ns <= now_ns);
        for id in due.map(|&(_, id)| id).collect::<Vec<_>>() {
            self.update_endpoint(id, |endpoint, context| endpoint.handle_timeout(now_ns, context));
        }
    }

    /// Performs up to `max_count` of the actions that are due. Returns whether it reached that limit.
    pub fn perform_actions(&mut self, now_ns: u64, max_count: usize) -> bool {
        for index in 0..max_count {
            let next = self.get_next_action().filter(|&(scheduled_ns, _)| scheduled_ns <= now_ns);
            let Some((scheduled_ns, action)) = next else { return false };
            if index % PREFETCH_BATCH_SIZE == 0
                && let Some(start_ns) = self.start_ns
            {
                self.prefetch_offers(now_ns - start_ns);
            }
            self.context.timeline.actions.pop_front();
            self.start_action(now_ns, scheduled_ns, action);
        }
        true
    }

    /// Returns when [`handle_timeout`](Self::handle_timeout) is next due.
    pub fn poll_timeout(&self) -> Option<u64> {
        let is_opening = !self.context.timeline.initial_flows.is_empty();
        let timeouts = [
            is_opening.then_some(self.open_poll_ns),
            self.get_next_action().map(|(scheduled_ns, _)| scheduled_ns),
            self.timers.first().map(|&(timer_ns, _)| timer_ns),
        ];
        timeouts.into_iter().flatten().min()
    }

    /// Returns the driver's next action.
    pub fn poll_output(&mut self) -> Option<ReplayOutput> {
        self.context.outputs.pop_front()
    }

    /// Removes the observations made since the last call, in time order.
    pub fn drain_observations(&mut self) -> impl Iterator<Item = Observation> {
        self.context.observations.drain(..)
    }

    /// Returns the shard's counters.
    pub fn get_progress(&self) -> ReplayProgress {
        ReplayProgress {
            unrequested_count: self.context.timeline.initial_flows.len(),
            scheduled_count: self.context.timeline.actions.len(),
            ..self.context.progress
        }
    }

    fn take_initial_flow(&mut self, now_ns: u64) -> Option<u32> {
        let Timeline { initial_flows, open_window, open_times_ns, .. } = &mut self.context.timeline;
        let next = initial_flows.pop_front_if(|(rank, flow_index)| {
            open_window.contains_rank(*rank)
                && open_times_ns.get(*flow_index as usize).is_none_or(|&time_ns| time_ns <= now_ns)
        });
        next.map(|(_, flow_index)| flow_index)
    }

    fn get_next_action(&self) -> Option<(u64, Action)> {
        let &(offset_ns, action) = self.context.timeline.actions.front()?;
        Some((self.start_ns? + offset_ns, action))
    }

    fn start_action(&mut self, now_ns: u64, scheduled_ns: u64, action: Action) {
        self.context.progress.outstanding_count += 1;
        let source = action.get_source(&self.context.scenario);
        self.deliver_input(now_ns, source, EndpointInput::Action(scheduled_ns, action));
    }

    fn deliver_input(&mut self, now_ns: u64, id: EndpointId, input: EndpointInput) {
        self.update_endpoint(id, |endpoint, context| endpoint.handle_input(now_ns, input, context));
    }

    /// Applies `update` to an endpoint of this shard and reschedules its timer.
    fn update_endpoint(
        &mut self,
        id: EndpointId,
        update: impl FnOnce(&mut Endpoint, &mut Context),
    ) {
        let Some(endpoint) = self.endpoints.get_mut(&id) else { return };
        update(endpoint, &mut self.context);
        let timer_ns = endpoint.poll_timeout();
        if timer_ns != endpoint.timer_ns {
            if let Some(previous_ns) = std::mem::replace(&mut endpoint.timer_ns, timer_ns) {
                self.timers.remove(&(previous_ns, id));
            }
            self.timers.extend(timer_ns.map(|timer_ns| (timer_ns, id)));
        }
    }
}

/// Maps each endpoint that has a flow to whether it is a destination.
fn collect_endpoint_roles(scenario: &Scenario) -> BTreeMap<EndpointId, bool> {
    let mut roles = BTreeMap::new();
    for flow in &scenario.flows {
        roles.entry(flow.spec.source).or_insert(false);
        roles.extend(flow.spec.destinations.iter().map(|&destination| (destination, true)));
    }
    roles
}

#[cfg(test)]
mod tests {
    use flatwire_scenario::generate::{GenerateOptions, generate_scenario};

    use super::*;

    #[test]
    fn paced_initial_flows_wait_for_their_times_and_for_no_answer() {
        let options = GenerateOptions { relay_count: 6, ..GenerateOptions::default() };
        let scenario = Arc::new(generate_scenario(&options).unwrap());
        let mut replay = Replay::create_shards(0, &scenario, [0; 32], 1, |_| Some(0)).remove(0);
        let flow_count = replay.get_progress().unrequested_count;
        replay.pace_initial_flows(&(0..flow_count as u64));
        for requested_count in [1, flow_count / 2, flow_count] {
            replay.handle_timeout(requested_count as u64 - 1);
            assert_eq!(replay.get_progress().unrequested_count, flow_count - requested_count);
        }
    }
}
