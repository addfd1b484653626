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
        }
        let mut records = Vec::new();
        if self.remaining_pass_count > 0 {
            records.extend(context.state.iter_flows_after(self.cursor).take(STEP_FLOW_COUNT));
            self.cursor = records.get(STEP_FLOW_COUNT - 1).map(|record| record.grant.flow);
            self.remaining_pass_count -= u8::from(self.cursor.is_none());
        }
        if is_starting {
            records.extend(context.state.iter_trip_flows());
        }
        records
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        if self.remaining_pass_count > 0 { Some(0) } else { self.next_scan_ns }
    }
}
