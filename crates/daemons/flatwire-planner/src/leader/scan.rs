//! Visits every flow after the outages change: the trips at once, and the others in steps, so that
//! a large ledger does not block the leader.

use std::sync::Arc;

use flatwire_admission::Outages;
use flatwire_model::{FlowId, NS_PER_MS};

use super::Context;
use crate::ledger::FlowRecord;

/// The links of a crashed relay are reported one by one, and a route searched meanwhile may use the
/// others. A scan therefore waits until the link state has not changed for this long.
const QUIET_TIME_NS: u64 = 15 * NS_PER_MS;
const MAX_SCAN_DELAY_NS: u64 = 60 * NS_PER_MS;
const STEP_FLOW_COUNT: usize = 2_048;
/// While every link is in service, as after most elections, the scan leaves most of the time to setups.
const IDLE_STEP_FLOW_COUNT: usize = 256;
const IDLE_STEP_INTERVAL_NS: u64 = 4 * NS_PER_MS;

#[derive(Default)]
pub(super) struct Scanner {
    /// The outages at the start of the latest scan.
    pub outages: Arc<Outages>,
    /// The time of the first change of the outages since then.
    first_change_ns: Option<u64>,
    next_scan_ns: Option<u64>,
    /// The cursor wraps around, so that frequent changes starve no flow.
    cursor: Option<FlowId>,
    /// The number of times that the cursor has yet to reach the end of the ledger.
    remaining_pass_count: u8,
    next_step_ns: u64,
}

impl Scanner {
    /// Returns the records to check now.
    pub(crate) fn poll_records<'a>(&mut self, context: &Context<'a>) -> Vec<&'a FlowRecord> {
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
        let mut records = Vec::new();
        if self.remaining_pass_count > 0 && self.next_step_ns <= context.now_ns {
            let mut flow_count = STEP_FLOW_COUNT;
            if self.outages.directions.is_empty() {
                flow_count = IDLE_STEP_FLOW_COUNT;
                self.next_step_ns = context.now_ns + IDLE_STEP_INTERVAL_NS;
            }
            records.extend(context.state.iter_flows_after(self.cursor).take(flow_count));
            self.cursor = records.get(flow_count - 1).map(|record| record.grant.flow);
            self.remaining_pass_count -= u8::from(self.cursor.is_none());
        }
        if is_starting {
            records.extend(context.state.iter_trip_flows());
        }
        records
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        let step_ns = (self.remaining_pass_count > 0).then_some(self.next_step_ns);
        step_ns.into_iter().chain(self.next_scan_ns).min()
    }
}
