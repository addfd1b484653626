//! Overlaps the driver's own cache misses in a burst, which would count toward message latency.

use flatwire_flow::api::RelayEvent;
use flatwire_flow::{PREFETCH_BATCH_SIZE, prefetch_entries, prefetch_shared, prefetch_value};

use crate::endpoint::ConnectionId;
use crate::flows::FlowPhase;
use crate::replay::{Context, Replay};
use crate::timeline::Action;

impl Replay {
    /// Makes the following calls of `handle_event` for `events` faster. It changes no state.
    pub fn prefetch_events(&self, connection: ConnectionId, events: &[RelayEvent]) {
        let Some(endpoint) = self.endpoints.get(&connection.endpoint) else { return };
        endpoint.core.prefetch_events(events);
        prefetch_entries(events.iter().filter_map(|event| match event {
            RelayEvent::Deliver(message) => endpoint.flow_indices.get(&message.flow),
            _ => None,
        }));
    }

    /// Prefetches for the offers among the next [`PREFETCH_BATCH_SIZE`] actions, up to `end_ns` into
    /// the scenario.
    pub(crate) fn prefetch_offers(&self, end_ns: u64) {
        let Context { scenario, timeline, flow_phases, bucket_full_ns, .. } = &self.context;
        let actions = timeline.actions.iter().take(PREFETCH_BATCH_SIZE);
        let due_actions = actions.take_while(|(offset_ns, _)| *offset_ns <= end_ns);
        let messages = prefetch_entries(due_actions.filter_map(|&(_, action)| match action {
            Action::Offer(message_index) => scenario.messages.get(message_index as usize),
            _ => None,
        }));
        let flow_indices = messages.iter().map(|message| message.flow_index as usize);
        for index in flow_indices.clone() {
            prefetch_value(&scenario.flows[index].spec);
            prefetch_value(&flow_phases[index]);
            prefetch_value(&bucket_full_ns[index]);
        }
        let infos = prefetch_entries(flow_indices.filter_map(|index| {
            let FlowPhase::Open(flow) = flow_phases[index] else { return None };
            self.endpoints.get(&scenario.flows[index].spec.source)?.core.prefetch_session(flow)
        }));
        infos.into_iter().for_each(prefetch_shared);
    }
}
