//! Keeps each report of a trip's result until its home has read it, and repeats it after a reconnect.

use std::collections::VecDeque;

use flatwire_model::NS_PER_MS;

use super::MAX_HOME_COUNT;
use super::home::Context;
use crate::api::{ClientRequest, OutcomeReport};

/// Exceeds the ping interval plus the time after which a home is unresponsive. A home that is still
/// responsive then has answered a ping that followed the report.
const RETENTION_NS: u64 = 950 * NS_PER_MS;
/// Most reports that are kept for one home. Past it, the oldest is dropped.
const MAX_REPORT_COUNT: usize = 4_096;

#[derive(Debug, Default)]
pub(super) struct OutcomeReports {
    /// For each home, the reports with the value of `last_timeout_ns` at which they were sent.
    unread: [VecDeque<(u64, OutcomeReport)>; MAX_HOME_COUNT],
    /// No ping has been sent since this time.
    last_timeout_ns: u64,
}

impl OutcomeReports {
    /// Sends `report` now, or when the home attaches again.
    pub(super) fn send_report(
        &mut self,
        context: &mut Context,
        home_index: usize,
        report: OutcomeReport,
    ) {
        if context.get_offset(home_index).is_some() {
            context.send_request(home_index, ClientRequest::ReportOutcome(report.clone()));
        }
        let reports = &mut self.unread[home_index];
        if reports.len() == MAX_REPORT_COUNT {
            reports.pop_front();
        }
        reports.push_back((self.last_timeout_ns, report));
    }

    pub(super) fn handle_attached(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        home_index: usize,
    ) {
        for (sent_ns, report) in &mut self.unread[home_index] {
            *sent_ns = now_ns;
            context.send_request(home_index, ClientRequest::ReportOutcome(report.clone()));
        }
    }

    /// Needs no timer, since it also runs for each ping.
    pub(super) fn handle_timeout(&mut self, context: &Context, now_ns: u64) {
        self.last_timeout_ns = now_ns;
        for (home_index, _) in context.iter_attached() {
            if context.is_responsive(home_index) {
                let reports = &mut self.unread[home_index];
                while reports
                    .pop_front_if(|(sent_ns, _)| *sent_ns + RETENTION_NS <= now_ns)
                    .is_some()
                {}
            }
        }
    }
}
