//! Queries of the leader's ledger, assembled from bounded requests.

use anyhow::{Result, bail};
use flatwire_control::activity::ActivityReport;
use flatwire_control::monitor::{
    FlowDetail, FlowFilter, FlowRow, FlowScan, FlowScanResult, LinkReservation, MAX_FLOW_ROW_COUNT,
    MAX_RESERVATION_COUNT, MonitorReply, MonitorRequest,
};
use flatwire_model::{FlowId, PlannerId};

use crate::Overlay;
use crate::rate_limit::RateLimiter;

const UNEXPECTED_REPLY: &str = "the planner leader's reply does not match the request";

pub(crate) struct LedgerClient<'a, O> {
    pub overlay: &'a O,
    pub limiter: &'a RateLimiter,
}

impl<O: Overlay> LedgerClient<'_, O> {
    /// Repeats `scan` until it has covered every flow.
    pub(crate) async fn search_flows(&self, mut scan: FlowScan) -> Result<FlowScanResult> {
        let mut result = FlowScanResult::default();
        loop {
            match self.send_request(MonitorRequest::ScanFlows(scan.clone())).await? {
                MonitorReply::Flows(step) => result.merge_step(*step),
                _ => bail!(UNEXPECTED_REPLY),
            }
            if result.next_cursor.is_none() {
                return Ok(result);
            }
            scan.cursor = result.next_cursor;
            // Later steps send only the rows that would displace one of a full page.
            scan.before_rank = result.rows.get(MAX_FLOW_ROW_COUNT - 1).map(|row| row.rank);
        }
    }

    /// Returns the row of the flow that `row` describes, if `filter` matches its present routes.
    pub(crate) async fn match_flow(
        &self,
        row: &FlowRow,
        filter: FlowFilter,
    ) -> Result<Option<FlowRow>> {
        let flow = row.rank.flow;
        let filter = FlowFilter { name: Some(row.name.clone()), ..filter };
        let scan =
            FlowScan { filter, cursor: flow.0.checked_sub(1).map(FlowId), ..FlowScan::default() };
        match self.send_request(MonitorRequest::ScanFlows(scan)).await? {
            MonitorReply::Flows(step) => {
                Ok(step.rows.into_iter().find(|row| row.rank.flow == flow))
            }
            _ => bail!(UNEXPECTED_REPLY),
        }
    }

    pub(crate) async fn fetch_flow(&self, flow: FlowId) -> Result<Option<FlowDetail>> {
        match self.send_request(MonitorRequest::GetFlow(flow)).await? {
            MonitorReply::Flow(detail) => Ok(detail),
            _ => bail!(UNEXPECTED_REPLY),
        }
    }

    /// Returns the reservation of every link direction.
    pub(crate) async fn fetch_reservations(&self) -> Result<Vec<LinkReservation>> {
        let mut reservations = Vec::new();
        loop {
            let first_index = reservations.len();
            match self.send_request(MonitorRequest::ListReservations { first_index }).await? {
                MonitorReply::Reservations(page) => reservations.extend(page),
                _ => bail!(UNEXPECTED_REPLY),
            }
            if reservations.len() - first_index < MAX_RESERVATION_COUNT {
                return Ok(reservations);
            }
        }
    }

    /// Returns the leader and the totals of its activities.
    pub(crate) async fn fetch_activities(&self) -> Result<(PlannerId, ActivityReport)> {
        match self.send_request(MonitorRequest::GetActivities).await? {
            MonitorReply::Activities(leader, report) => Ok((leader, report)),
            _ => bail!(UNEXPECTED_REPLY),
        }
    }

    async fn send_request(&self, request: MonitorRequest) -> Result<MonitorReply> {
        self.limiter.run_query(self.overlay.query_leader(request)).await
    }
}
