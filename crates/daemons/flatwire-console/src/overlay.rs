//! The console's interface to the network.

use anyhow::Result;
use flatwire_control::messages::PlannerStatus;
use flatwire_control::monitor::{MonitorReply, MonitorRequest};
use flatwire_management::{
    EventPage, EventQuery, FlowLatency, GatewayAlarms, ManagementClient, RelayReport, RelayStatus,
};
use flatwire_model::{FlowId, Network, Release};

/// The queries that the console sends through its local relay. Each must time out.
pub trait Overlay: Send + Sync + 'static {
    /// Returns the status of the local relay. This crosses no link.
    fn fetch_local_status(&self) -> impl Future<Output = Result<RelayStatus>> + Send;
    /// Returns the local relay's network. This crosses no link.
    fn fetch_network(&self) -> impl Future<Output = Result<Network>> + Send;
    /// Returns the report of `relay`.
    fn fetch_report(&self, relay: &str) -> impl Future<Output = Result<RelayReport>> + Send;
    /// Returns the status of `planner`.
    fn fetch_planner_status(
        &self,
        planner: &str,
    ) -> impl Future<Output = Result<PlannerStatus>> + Send;
    /// Returns the release of `relay`.
    fn fetch_relay_release(&self, relay: &str) -> impl Future<Output = Result<Release>> + Send;
    /// Returns the release of `planner`.
    fn fetch_planner_release(&self, planner: &str) -> impl Future<Output = Result<Release>> + Send;
    /// Returns the latency of `flow` at its egress `relay`.
    fn fetch_latency(
        &self,
        relay: &str,
        flow: FlowId,
    ) -> impl Future<Output = Result<FlowLatency>> + Send;
    /// Returns one page of the event log of `relay`.
    fn fetch_events(
        &self,
        relay: &str,
        query: EventQuery,
    ) -> impl Future<Output = Result<EventPage>> + Send;
    /// Enters a failed login in the local relay's event log. This crosses no link.
    fn record_failed_login(&self, cause: String) -> impl Future<Output = Result<()>> + Send;
    /// Returns the alarms of the gateways at `relay`.
    fn fetch_alarms(&self, relay: &str) -> impl Future<Output = Result<Vec<GatewayAlarms>>> + Send;
    /// Sends `request` to the planner leader.
    fn query_leader(
        &self,
        request: MonitorRequest,
    ) -> impl Future<Output = Result<MonitorReply>> + Send;
}

impl Overlay for ManagementClient {
    async fn fetch_local_status(&self) -> Result<RelayStatus> {
        Ok(self.get_status().await?)
    }

    async fn fetch_network(&self) -> Result<Network> {
        Ok(self.get_network().await?)
    }

    async fn fetch_report(&self, relay: &str) -> Result<RelayReport> {
        Ok(self.get_relay_report(relay).await?)
    }

    async fn fetch_planner_status(&self, planner: &str) -> Result<PlannerStatus> {
        Ok(self.get_planner_status(planner).await?)
    }

    async fn fetch_relay_release(&self, relay: &str) -> Result<Release> {
        Ok(self.get_relay_release(relay).await?)
    }

    async fn fetch_planner_release(&self, planner: &str) -> Result<Release> {
        Ok(self.get_planner_release(planner).await?)
    }

    async fn fetch_latency(&self, relay: &str, flow: FlowId) -> Result<FlowLatency> {
        Ok(self.get_flow_latency(relay, flow).await?)
    }

    async fn fetch_events(&self, relay: &str, query: EventQuery) -> Result<EventPage> {
        Ok(self.get_event_page(Some(relay.to_owned()), query).await?)
    }

    async fn record_failed_login(&self, cause: String) -> Result<()> {
        Ok(ManagementClient::record_failed_login(self, cause).await?)
    }

    async fn fetch_alarms(&self, relay: &str) -> Result<Vec<GatewayAlarms>> {
        Ok(self.list_alarms(relay).await?)
    }

    async fn query_leader(&self, request: MonitorRequest) -> Result<MonitorReply> {
        Ok(self.query_ledger(request).await?)
    }
}
