//! The order in which a shard opens flows, offers messages and closes flows.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use flatwire_model::EndpointId;
use flatwire_scenario::Scenario;

/// The initial flows are opened in about this many round trips, so up to this many are opened
/// strictly one after another.
const OPEN_ROUND_COUNT: usize = 64;
const MAX_OPEN_WINDOW: usize = 2_048;

/// What a sending application does, with the index of the flow or message. Of simultaneous
/// actions, the lesser comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Action {
    Open(u32),
    Offer(u32),
    Close(u32),
}

impl Action {
    pub(crate) fn get_source(self, scenario: &Scenario) -> EndpointId {
        let flow_index = match self {
            Self::Open(flow_index) | Self::Close(flow_index) => flow_index,
            Self::Offer(message_index) => scenario.messages[message_index as usize].flow_index,
        };
        scenario.flows[flow_index as usize].spec.source
    }
}

/// A sliding window over the initial flows in file order, which all shards share.
pub(crate) struct OpenWindow {
    /// Flows of lower rank may be requested.
    end_rank: AtomicUsize,
}

impl OpenWindow {
    pub(crate) fn contains_rank(&self, rank: usize) -> bool {
        rank < self.end_rank.load(Ordering::Relaxed)
    }

    /// Gives the window at least its largest size.
    pub(crate) fn extend_to_maximum(&self) {
        self.end_rank.fetch_max(MAX_OPEN_WINDOW, Ordering::Relaxed);
    }

    pub(crate) fn advance_end(&self) {
        self.end_rank.fetch_add(1, Ordering::Relaxed);
    }
}

/// The actions of one shard.
pub(crate) struct Timeline {
    pub open_window: Arc<OpenWindow>,
    /// The rank and index of each flow that is still to be opened before the replay.
    pub initial_flows: VecDeque<(usize, u32)>,
    /// The earliest request time of each initial flow, by flow index; empty if there is none.
    pub open_times_ns: Arc<[u64]>,
    /// The remaining actions with their times from the start of the replay, in order.
    pub actions: VecDeque<(u64, Action)>,
}

/// Spreads the initial flows evenly over `interval_ns` in file order, and returns a request time for
/// each flow index.
pub(crate) fn spread_open_times(scenario: &Scenario, interval_ns: &Range<u64>) -> Arc<[u64]> {
    let initial_count = scenario.flows.iter().filter(|flow| flow.open_time_ns == 0).count();
    let step_ns = interval_ns.end.saturating_sub(interval_ns.start) / initial_count.max(1) as u64;
    let times_ns = scenario.flows.iter().scan(interval_ns.start, |next_ns, flow| {
        let time_ns = *next_ns;
        *next_ns += if flow.open_time_ns == 0 { step_ns } else { 0 };
        Some(time_ns)
    });
    times_ns.collect()
}

/// Divides the scenario's actions by the shard of their source endpoint.
pub(crate) fn create_timelines(
    scenario: &Scenario,
    shard_count: usize,
    get_shard: impl Fn(EndpointId) -> Option<usize>,
) -> Vec<Timeline> {
    let mut initial_flows = vec![VecDeque::new(); shard_count];
    let mut initial_count = 0_usize;
    let mut actions: Vec<_> = (0..)
        .zip(&scenario.messages)
        .map(|(index, message)| (message.time_ns, Action::Offer(index)))
        .collect();
    for (flow_index, flow) in (0..).zip(&scenario.flows) {
        if flow.open_time_ns > 0 {
            actions.push((flow.open_time_ns, Action::Open(flow_index)));
        } else if let Some(shard) = get_shard(flow.spec.source) {
            initial_flows[shard].push_back((initial_count, flow_index));
            initial_count += 1;
        }
        // A flow that lasts to the end stays open, so that its last messages can complete.
        let close_time_ns =
            flow.close_time_ns.filter(|&time_ns| time_ns < scenario.manifest.duration_ns());
        actions.extend(close_time_ns.map(|time_ns| (time_ns, Action::Close(flow_index))));
    }
    actions.sort_unstable();
    let window_size = initial_count.div_ceil(OPEN_ROUND_COUNT).min(MAX_OPEN_WINDOW);
    let open_window = Arc::new(OpenWindow { end_rank: window_size.into() });
    let mut timelines: Vec<_> = initial_flows
        .into_iter()
        .map(|initial_flows| Timeline {
            open_window: open_window.clone(),
            initial_flows,
            open_times_ns: Arc::default(),
            actions: VecDeque::new(),
        })
        .collect();
    for (time_ns, action) in actions {
        if let Some(shard) = get_shard(action.get_source(scenario)) {
            timelines[shard].actions.push_back((time_ns, action));
        }
    }
    timelines
}
