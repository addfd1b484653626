//! The flows that need another route if a client reaches only one of its two homes.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::{EndpointId, FlowId, NS_PER_MS, NS_PER_S};

pub(crate) const QUERY_INTERVAL_NS: u64 = NS_PER_S;
/// Least time from one query to the one that an event causes.
const MIN_QUERY_INTERVAL_NS: u64 = 200 * NS_PER_MS;
/// Most flows that one answer moves.
const MAX_MOVE_COUNT: usize = 1_024;

/// The flows of each such endpoint, and the timer of the queries to the other homes.
#[derive(Default)]
pub(crate) struct MoveCandidates {
    flows: BTreeMap<EndpointId, BTreeSet<FlowId>>,
    pub query_ns: u64,
    last_query_ns: u64,
    /// For each flow that a truncated selection has included, the number of the latest such.
    selection_numbers: BTreeMap<FlowId, u64>,
    selection_count: u64,
}

impl MoveCandidates {
    pub(crate) fn insert_flow(&mut self, endpoint: EndpointId, flow: FlowId) {
        self.flows.entry(endpoint).or_default().insert(flow);
    }

    /// Like [`Self::insert_flow`], but an idle timer starts with a whole interval.
    pub(crate) fn defer_flow(&mut self, now_ns: u64, endpoint: EndpointId, flow: FlowId) {
        if self.flows.is_empty() {
            self.query_ns = now_ns + QUERY_INTERVAL_NS;
        }
        self.insert_flow(endpoint, flow);
    }

    pub(crate) fn remove_flow(&mut self, endpoint: EndpointId, flow: FlowId) {
        let Some(flows) = self.flows.get_mut(&endpoint) else { return };
        self.selection_numbers.remove(&flow);
        if flows.remove(&flow) && flows.is_empty() {
            self.flows.remove(&endpoint);
        }
    }

    pub(crate) fn retain_endpoints(&mut self, is_kept: impl Fn(EndpointId) -> bool) {
        for (_, flows) in self.flows.extract_if(.., |&endpoint, _| !is_kept(endpoint)) {
            flows.iter().for_each(|flow| _ = self.selection_numbers.remove(flow));
        }
    }

    /// Advances the next query to `time_ns`, if `endpoint` has a flow.
    pub(crate) fn schedule_query(&mut self, time_ns: u64, endpoint: EndpointId) {
        if self.flows.contains_key(&endpoint) {
            self.query_ns =
                self.query_ns.min(time_ns.max(self.last_query_ns + MIN_QUERY_INTERVAL_NS));
        }
    }

    /// Returns all endpoints if a query is due, and otherwise none.
    pub(crate) fn poll_endpoints(&mut self, now_ns: u64) -> BTreeSet<EndpointId> {
        if self.poll_timeout().is_none_or(|query_ns| now_ns < query_ns) {
            return BTreeSet::new();
        }
        (self.query_ns, self.last_query_ns) = (now_ns + QUERY_INTERVAL_NS, now_ns);
        self.flows.keys().copied().collect()
    }

    /// Selects up to [`MAX_MOVE_COUNT`] flows of `endpoints`, the least recently selected first, so that
    /// those which cannot move starve no other.
    pub(crate) fn select_flows(&mut self, endpoints: &[EndpointId]) -> Vec<(EndpointId, FlowId)> {
        let mut flows = Vec::from_iter(endpoints.iter().flat_map(|&endpoint| {
            self.flows.get(&endpoint).into_iter().flatten().map(move |&flow| (endpoint, flow))
        }));
        if flows.len() > MAX_MOVE_COUNT {
            flows.sort_by_cached_key(|(_, flow)| self.selection_numbers.get(flow).copied());
            flows.truncate(MAX_MOVE_COUNT);
            self.selection_count += 1;
            self.selection_numbers
                .extend(flows.iter().map(|&(_, flow)| (flow, self.selection_count)));
        }
        flows
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        (!self.flows.is_empty()).then_some(self.query_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn successive_selections_include_every_flow() {
        let (mut candidates, endpoint) = (MoveCandidates::default(), EndpointId(0));
        (0..2_500).for_each(|flow| candidates.insert_flow(endpoint, FlowId(flow)));
        let selections = [(); 3].map(|()| candidates.select_flows(&[endpoint]));
        assert!(selections.iter().all(|flows| flows.len() == MAX_MOVE_COUNT));
        assert_eq!(BTreeSet::from_iter(selections.concat()).len(), 2_500);
    }
}
