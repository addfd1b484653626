//! Keeps every planner informed of the clients that reach only one home, so that a new leader knows them.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_model::{ControlPriority, NS_PER_MS, NS_PER_S, NodeId, PlannerId};

use crate::messages::{ClientDifferences, PlannerReply, PlannerRequest, encode};
use crate::{RequestError, RequestId, Transport};

/// The interval of the retries, and of the checks that a planner has not lost a report in a restart.
const CHECK_INTERVAL_NS: u64 = 2 * NS_PER_S;
const REPORT_TIMEOUT_NS: u64 = 5 * NS_PER_S;
/// Limits a series of reports to one planner to 20 kB/s.
const INTERVAL_NS_PER_BYTE: u64 = NS_PER_MS / 20;

#[derive(Default)]
struct PlannerState {
    /// The outstanding request, and its sequence number.
    request: Option<(RequestId, u64)>,
    /// That of the latest report which the planner is known to have.
    accepted_sequence: u64,
    /// The earliest time of a new report.
    report_ns: u64,
    /// The time of the next check of an accepted one.
    check_ns: u64,
}

/// Sends one request at a time to each planner.
#[derive(Default)]
pub(crate) struct ClientReporter {
    differences: Arc<ClientDifferences>,
    /// Counts the changes of `differences`.
    sequence: u64,
    planners: BTreeMap<PlannerId, PlannerState>,
}

impl ClientReporter {
    pub(crate) fn set_differences(&mut self, differences: Arc<ClientDifferences>) {
        self.differences = differences;
        self.sequence += 1;
    }

    pub(super) fn set_planners(&mut self, planners: &[PlannerId]) {
        self.planners.retain(|planner, _| planners.contains(planner));
        planners.iter().for_each(|&planner| _ = self.planners.entry(planner).or_default());
    }

    /// Checks at once that `planner`, which has started to lead, has the report.
    pub(super) fn handle_new_leader(&mut self, planner: PlannerId) {
        if let Some(state) = self.planners.get_mut(&planner) {
            *state =
                PlannerState { accepted_sequence: state.accepted_sequence, ..Default::default() };
        }
    }

    /// Processes the outcome of a request. One that is not a report is ignored.
    pub(super) fn handle_reply(
        &mut self,
        now_ns: u64,
        id: RequestId,
        result: &Result<PlannerReply, RequestError>,
    ) {
        for state in self.planners.values_mut() {
            let Some((_, sequence)) = state.request.take_if(|request| request.0 == id) else {
                continue;
            };
            state.check_ns = now_ns + CHECK_INTERVAL_NS;
            match result {
                Ok(PlannerReply::Accepted) => state.accepted_sequence = sequence,
                Ok(PlannerReply::Unavailable) | Err(RequestError::PeerRestarted) => {
                    state.accepted_sequence = 0
                }
                _ => state.report_ns = state.check_ns,
            }
        }
    }

    pub(super) fn send_reports(&mut self, now_ns: u64, transport: &mut Transport) {
        let (sequence, is_empty) = (self.sequence, self.differences.is_empty());
        for (&planner, state) in &mut self.planners {
            if state.find_due_ns(sequence, is_empty).is_none_or(|due_ns| due_ns > now_ns) {
                continue;
            }
            let differences =
                (state.accepted_sequence != sequence).then(|| self.differences.clone());
            let boot_id = transport.get_boot_id();
            let body = encode(&PlannerRequest::ReportClients { boot_id, sequence, differences });
            state.report_ns = now_ns + body.len() as u64 * INTERVAL_NS_PER_BYTE;
            let (peer, priority) = (NodeId::Planner(planner), ControlPriority::Telemetry);
            let id = transport.send_request(now_ns, peer, priority, body, REPORT_TIMEOUT_NS);
            state.request = Some((id, sequence));
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<u64> {
        let (sequence, is_empty) = (self.sequence, self.differences.is_empty());
        self.planners.values().filter_map(|state| state.find_due_ns(sequence, is_empty)).min()
    }
}

impl PlannerState {
    /// Returns the time of the next request about the report `sequence`. An empty report needs no check.
    fn find_due_ns(&self, sequence: u64, is_empty: bool) -> Option<u64> {
        match self.request {
            Some(_) => None,
            None if self.accepted_sequence != sequence => Some(self.report_ns),
            None => (!is_empty).then_some(self.check_ns),
        }
    }
}
