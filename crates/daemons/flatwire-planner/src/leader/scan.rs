//! Visits the flows that a change of the outages concerns: the trips at once, and the others in steps, so
//! that a large ledger does not block the leader.
//!
//! On contended hosts, links leave and enter service ten times a second, and a check of every flow takes
//! longer than the time between two changes (journal/leader-under-flapping-links.md).

use std::sync::Arc;

use flatwire_admission::{OutageChanges, Outages};
use flatwire_model::{FlowId, NS_PER_MS, Network};

use super::Context;
use crate::ledger::FlowRecord;

/// The links of a crashed relay are reported one by one, and a route searched meanwhile may use the
/// others. A scan therefore waits until the link state has not changed for this long.
const QUIET_TIME_NS: u64 = 15 * NS_PER_MS;
const MAX_SCAN_DELAY_NS: u64 = 60 * NS_PER_MS;
/// Most flows that one step compares with the changes.
const STEP_VISIT_COUNT: usize = 4_096;
/// Most flows that one step returns, besides the trips. Each check takes about ten times as long as a visit.
const STEP_FLOW_COUNT: usize = 512;
/// While every link is in service, as after most elections, the scan leaves most of the time to setups.
const IDLE_STEP_FLOW_COUNT: usize = 256;
const IDLE_STEP_INTERVAL_NS: u64 = 4 * NS_PER_MS;

/// The flows that a scan returns.
#[derive(Clone, Default)]
enum Selection {
    #[default]
    All,
    Affected(OutageChanges),
}

impl Selection {
    fn contains_record(&self, network: &Network, record: &FlowRecord) -> bool {
        let Self::Affected(changes) = self else { return true };
        // A displaced circuit returns when its standing routes are in service.
        let routes = record.grant.iter_routes().chain(record.standing.iter_listed_routes());
        changes.affects_flow(network, &record.grant.spec, routes)
    }
}

#[derive(Default)]
pub(super) struct Scanner {
    /// The outages at the start of the latest scan.
    pub outages: Arc<Outages>,
    /// The outages of the latest call. A flow may have been checked against those of any call.
    latest_outages: Arc<Outages>,
    /// The network in effect and the committed one, as of that call.
    latest_networks: [Arc<Network>; 2],
    /// Covers the changes since the start of the latest pass over the ledger.
    next_selection: Selection,
    /// Covers the changes since the start of the pass before it.
    selection: Selection,
    /// The time of the first change of the outages since the start of the latest scan.
    first_change_ns: Option<u64>,
    next_scan_ns: Option<u64>,
    /// The cursor wraps around, so that frequent changes starve no flow.
    cursor: Option<FlowId>,
    /// The number of times that the cursor has yet to reach the end of the ledger.
    remaining_pass_count: u8,
    next_step_ns: u64,
}

impl Scanner {
    fn record_changes(&mut self, context: &Context) {
        let networks = [context.state.get_network(), context.state.get_committed_network()];
        if !(self.latest_networks.iter().zip(networks)).all(|(old, new)| Arc::ptr_eq(old, new)) {
            self.latest_networks = networks.map(Arc::clone);
            (self.selection, self.next_selection) = (Selection::All, Selection::All);
        }
        if Arc::ptr_eq(&self.latest_outages, context.outages) {
            return;
        }
        let previous = std::mem::replace(&mut self.latest_outages, context.outages.clone());
        for selection in [&mut self.selection, &mut self.next_selection] {
            if let Selection::Affected(changes) = selection {
                // The two networks differ in the links that count as usable.
                for network in networks {
                    changes.add_difference(network, &previous, context.outages);
                }
            }
        }
    }

    /// Returns the records to check now.
    pub(crate) fn poll_records<'a>(&mut self, context: &Context<'a>) -> Vec<&'a FlowRecord> {
        self.record_changes(context);
        if !Arc::ptr_eq(&self.outages, context.outages) {
            let latest_ns = *self.first_change_ns.get_or_insert(context.now_ns) + MAX_SCAN_DELAY_NS;
            self.next_scan_ns = Some(latest_ns.min(context.outage_change_ns + QUIET_TIME_NS));
        }
        let is_starting = self.next_scan_ns.take_if(|scan_ns| *scan_ns <= context.now_ns).is_some();
        if is_starting {
            (self.first_change_ns, self.outages) = (None, context.outages.clone());
            self.remaining_pass_count = 1 + u8::from(self.cursor.is_some());
            self.next_step_ns = 0;
        }
        let is_step_due = self.remaining_pass_count > 0 && self.next_step_ns <= context.now_ns;
        if is_step_due && self.cursor.is_none() {
            let empty = Selection::Affected(OutageChanges::default());
            self.selection = std::mem::replace(&mut self.next_selection, empty);
        }
        let mut records = Vec::new();
        let is_selected = |record: &&FlowRecord| {
            self.selection.contains_record(context.state.get_network(), record)
        };
        if is_step_due {
            let mut flow_count = STEP_FLOW_COUNT;
            if self.outages.directions.is_empty() {
                flow_count = IDLE_STEP_FLOW_COUNT;
                self.next_step_ns = context.now_ns + IDLE_STEP_INTERVAL_NS;
            }
            let last = (1..).zip(context.state.iter_flows_after(self.cursor)).find(
                |(visit_count, record)| {
                    records.extend(Some(*record).filter(is_selected));
                    records.len() == flow_count || *visit_count == STEP_VISIT_COUNT
                },
            );
            self.cursor = last.map(|(_, record)| record.grant.flow);
            self.remaining_pass_count -= u8::from(self.cursor.is_none());
        }
        if is_starting {
            records.extend(context.state.iter_trip_flows().filter(is_selected));
        }
        records
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        let step_ns = (self.remaining_pass_count > 0).then_some(self.next_step_ns);
        step_ns.into_iter().chain(self.next_scan_ns).min()
    }
}

#[cfg(test)]
mod tests {
    use flatwire_model::{NS_PER_S, RelayId};

    use super::super::installer::tests::{FLOW_COUNT, run_with_context};
    use super::*;

    /// Passes each of `states` to `scanner` at once, and returns the number of flows in the scan that follows.
    fn count_scanned_flows(scanner: &mut Scanner, context: &Context, states: &[Outages]) -> usize {
        let (mut count, mut now_ns) = (0, scanner.next_step_ns + NS_PER_S);
        let (states, outage_change_ns) =
            (Vec::from_iter(states.iter().cloned().map(Arc::new)), now_ns);
        for outages in &states {
            count += scanner
                .poll_records(&Context { now_ns, outages, outage_change_ns, ..*context })
                .len();
        }
        while let Some(timeout_ns) = scanner.poll_timeout() {
            now_ns = now_ns.max(timeout_ns);
            let outages = &states[states.len() - 1];
            count += scanner
                .poll_records(&Context { now_ns, outages, outage_change_ns, ..*context })
                .len();
        }
        count
    }

    #[test]
    fn scan_returns_flows_only_at_the_start_and_after_a_change_that_concerns_them() {
        run_with_context(|context| {
            let (mut scanner, idle) = (Scanner::default(), Outages::default());
            let flapping_directions = context.state.get_network().iter_directions().collect();
            let flapping = Outages { flapping_directions, ..Outages::default() };
            let failed = Outages { relays: [RelayId(1)].into(), ..Outages::default() };
            for (states, expected_count) in [
                (vec![idle.clone()], FLOW_COUNT),
                (vec![flapping], 0),
                (vec![failed, idle.clone()], FLOW_COUNT),
                (vec![idle], 0),
            ] {
                assert_eq!(count_scanned_flows(&mut scanner, &context, &states), expected_count);
            }
        });
    }
}
