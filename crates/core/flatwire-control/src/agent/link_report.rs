//! Keeps the planners on this relay informed of the link state.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_model::{ControlPriority, LinkId, NS_PER_MS, NS_PER_S, NodeId, PlannerId};

use crate::messages::{PlannerRequest, encode};
use crate::{RequestId, Transport};

const REPORT_TIMEOUT_NS: u64 = 5 * NS_PER_S;
const RETRY_INTERVAL_NS: u64 = 50 * NS_PER_MS;

enum ReportState {
    /// The planner's view is unknown; a report is due at this time.
    Due(u64),
    InFlight(RequestId, Arc<[LinkId]>),
    Accepted(Arc<[LinkId]>),
}

/// Sends one report at a time to each planner, so that reports cannot be reordered.
#[derive(Default)]
pub(crate) struct LinkReporter(BTreeMap<PlannerId, ReportState>);

impl LinkReporter {
    /// Starts reporting to a newly connected boot of a local planner.
    pub(crate) fn add_planner(&mut self, planner: PlannerId) {
        self.0.insert(planner, ReportState::Due(0));
    }

    /// Processes the outcome of a request. One that is not a report is ignored.
    pub(crate) fn handle_reply(&mut self, now_ns: u64, request: RequestId, is_accepted: bool) {
        for state in self.0.values_mut() {
            if let ReportState::InFlight(id, links) = state
                && *id == request
            {
                *state = if is_accepted {
                    ReportState::Accepted(links.clone())
                } else {
                    ReportState::Due(now_ns + RETRY_INTERVAL_NS)
                };
            }
        }
    }

    pub(crate) fn send_reports(
        &mut self,
        now_ns: u64,
        down_links: &Arc<[LinkId]>,
        transport: &mut Transport,
    ) {
        for (&planner, state) in &mut self.0 {
            let is_due = match state {
                ReportState::Due(due_ns) => *due_ns <= now_ns,
                ReportState::InFlight(..) => false,
                ReportState::Accepted(links) => !Arc::ptr_eq(links, down_links),
            };
            if is_due {
                let body = encode(&PlannerRequest::LinkState { down_links: down_links.to_vec() });
                let (peer, priority) = (NodeId::Planner(planner), ControlPriority::Restoration);
                let id = transport.send_request(now_ns, peer, priority, body, REPORT_TIMEOUT_NS);
                *state = ReportState::InFlight(id, down_links.clone());
            }
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        crate::find_earliest(self.0.values().map(|state| match *state {
            ReportState::Due(due_ns) => Some(due_ns),
            _ => None,
        }))
    }
}
