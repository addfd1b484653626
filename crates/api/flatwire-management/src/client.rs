//! The typed client of the `Manage` call.

use std::time::Duration;

use flatwire_api::{ConnectError, RelayChannel};
use flatwire_config::SignedNetwork;
use flatwire_control::messages::PlannerStatus;
use flatwire_control::monitor::{MonitorReply, MonitorRequest};
use flatwire_control::operator::compress_network;
use flatwire_flow::api::FlowInfo;
use flatwire_model::{ClusterVersion, FlowId, Network, Release};
use flatwire_node::RelayStatus;
use serde::de::DeserializeOwned;

use crate::{
    EventPage, EventQuery, FlowLatency, FlowPage, GatewayAlarms, LogCursor, LogPage,
    ManagementRequest, NetworkArchive, RelayReport, ServicePage, UpdateProgress,
};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(15);

/// Returns the time that a request of `request_bytes` may take to reach the leader, with all retries:
/// 16 s for each full 20 kB. It suffices for a path of 20 kbit/s.
pub fn compute_upload_timeout(request_bytes: usize) -> Duration {
    Duration::from_secs(request_bytes as u64 / 20_000 * 16)
}

/// Queries one relay and, through it, the rest of the network.
#[derive(Clone, Debug)]
pub struct ManagementClient {
    channel: RelayChannel,
    timeout: Duration,
}

impl ManagementClient {
    /// Creates a client whose calls time out after 15 s.
    pub fn new(channel: RelayChannel) -> Self {
        Self { channel, timeout: DEFAULT_TIMEOUT }
    }

    /// Sets the timeout of each call. One that sends a version also gets its [`compute_upload_timeout`].
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Returns the status of the connected relay.
    pub async fn get_status(&self) -> Result<RelayStatus, ConnectError> {
        self.send_request(ManagementRequest::Status { relay: None }).await
    }

    /// Returns the status of any relay.
    pub async fn get_relay_status(&self, relay: &str) -> Result<RelayStatus, ConnectError> {
        self.send_request(ManagementRequest::Status { relay: Some(relay.to_owned()) }).await
    }

    /// Returns the status and trip counters of any relay.
    pub async fn get_relay_report(&self, relay: &str) -> Result<RelayReport, ConnectError> {
        self.send_request(ManagementRequest::Report { relay: relay.to_owned() }).await
    }

    /// Returns the latency of `flow` at its egress `relay`.
    pub async fn get_flow_latency(
        &self,
        relay: &str,
        flow: FlowId,
    ) -> Result<FlowLatency, ConnectError> {
        self.send_request(ManagementRequest::FlowLatency { relay: relay.to_owned(), flow }).await
    }

    /// Sends a read-only query to the planner leader.
    pub async fn query_ledger(
        &self,
        request: MonitorRequest,
    ) -> Result<MonitorReply, ConnectError> {
        self.send_request(ManagementRequest::Monitor { request }).await
    }

    /// Returns one planner's view of the Raft group and the ledger.
    pub async fn get_planner_status(&self, planner: &str) -> Result<PlannerStatus, ConnectError> {
        self.send_request(ManagementRequest::PlannerStatus { planner: planner.to_owned() }).await
    }

    /// Returns the release of any relay. It fails if the connected relay runs release 0.10.0.
    pub async fn get_relay_release(&self, relay: &str) -> Result<Release, ConnectError> {
        self.send_request(ManagementRequest::RelayRelease { relay: relay.to_owned() }).await
    }

    /// Like [`Self::get_relay_release`], for a planner.
    pub async fn get_planner_release(&self, planner: &str) -> Result<Release, ConnectError> {
        self.send_request(ManagementRequest::PlannerRelease { planner: planner.to_owned() }).await
    }

    /// Returns the network version that the connected relay uses.
    pub async fn get_network(&self) -> Result<Network, ConnectError> {
        self.send_request(ManagementRequest::Network).await
    }

    /// Returns a page without rows, which names the version from which the relay takes the services of `endpoint`.
    pub async fn get_service_version(&self, endpoint: &str) -> Result<ServicePage, ConnectError> {
        let (endpoint_name, latest_cluster_version) =
            (endpoint.to_owned(), Some(ClusterVersion::LATEST));
        let request = ManagementRequest::Services {
            endpoint: endpoint_name,
            start_index: None,
            latest_cluster_version,
        };
        match self.send_request(request).await {
            // A relay of release 0.10.0 does not know `latest_cluster_version`.
            Err(ConnectError::Refused { .. }) => self.get_service_page(endpoint, None).await,
            result => result,
        }
    }

    /// Returns the services of one network version in which `endpoint` takes part, as one page.
    pub async fn list_services(&self, endpoint: &str) -> Result<ServicePage, ConnectError> {
        let mut table = self.get_service_page(endpoint, Some(0)).await?;
        while table.next_index.is_some() {
            table.append_page(self.get_service_page(endpoint, table.next_index).await?);
        }
        Ok(table)
    }

    async fn get_service_page(
        &self,
        endpoint: &str,
        start_index: Option<usize>,
    ) -> Result<ServicePage, ConnectError> {
        self.send_request(ManagementRequest::Services {
            endpoint: endpoint.to_owned(),
            start_index,
            latest_cluster_version: None,
        })
        .await
    }

    /// Lists every flow in the ledger.
    pub async fn list_flows(&self) -> Result<Vec<FlowInfo>, ConnectError> {
        let mut flows: Vec<FlowInfo> = Vec::new();
        loop {
            let after = flows.last().map(|info| info.flow);
            let page: FlowPage = self.send_request(ManagementRequest::ListFlows { after }).await?;
            flows.extend(page.flows);
            if !page.has_more {
                return Ok(flows);
            }
        }
    }

    /// Returns the log records of any relay from `cursor` on.
    pub async fn get_log_page(
        &self,
        relay: &str,
        cursor: LogCursor,
    ) -> Result<LogPage, ConnectError> {
        self.send_request(ManagementRequest::Logs { relay: relay.to_owned(), cursor }).await
    }

    /// Returns one page of the event log of `relay`, by default the connected one.
    pub async fn get_event_page(
        &self,
        relay: Option<String>,
        query: EventQuery,
    ) -> Result<EventPage, ConnectError> {
        self.send_request(ManagementRequest::Events { relay, query }).await
    }

    /// Leaves the alarms of a gateway at the connected relay.
    pub async fn store_alarms(&self, list: GatewayAlarms) -> Result<(), ConnectError> {
        self.send_request(ManagementRequest::StoreAlarms { list }).await
    }

    /// Returns the alarms that the gateways have left at any relay.
    pub async fn list_alarms(&self, relay: &str) -> Result<Vec<GatewayAlarms>, ConnectError> {
        self.send_request(ManagementRequest::Alarms { relay: relay.to_owned() }).await
    }

    /// Enters a failed login at a console in the event log of the connected relay.
    pub async fn record_failed_login(&self, cause: String) -> Result<(), ConnectError> {
        self.send_request(ManagementRequest::RecordFailedLogin { cause }).await
    }

    /// Has the leader commit `network`. `is_forced` permits the removal of elements that are in use.
    pub async fn publish_network(
        &self,
        network: &SignedNetwork,
        is_forced: bool,
    ) -> Result<(), ConnectError> {
        let archive = self.compress_changes(network).await?;
        self.send_request(ManagementRequest::Publish { archive, is_forced }).await
    }

    /// Returns the answer that [`Self::publish_network`] would, and changes nothing.
    pub async fn check_network(
        &self,
        network: &SignedNetwork,
        is_forced: bool,
    ) -> Result<(), ConnectError> {
        let archive = self.compress_changes(network).await?;
        self.send_request(ManagementRequest::CheckNetwork { archive, is_forced }).await
    }

    /// Returns the archive of `network` without the circuits that the connected relay has.
    async fn compress_changes(&self, network: &SignedNetwork) -> Result<Vec<u8>, ConnectError> {
        Ok(compress_network(&network.to_changes_from(&self.get_network().await?.circuits)))
    }

    /// Returns the version in effect at the connected relay, with its signature and commit proof.
    pub async fn fetch_committed_network(&self) -> Result<SignedNetwork, ConnectError> {
        let archive: NetworkArchive =
            self.send_request(ManagementRequest::CommittedNetwork).await?;
        archive.to_network(&Default::default()).map_err(|status| ConnectError::Unreachable {
            address: self.channel.get_address().to_owned(),
            cause: status.message().to_owned(),
        })
    }

    /// Returns how far the latest committed network version has taken effect.
    pub async fn get_update_progress(&self) -> Result<UpdateProgress, ConnectError> {
        self.send_request(ManagementRequest::UpdateProgress).await
    }

    async fn send_request<T: DeserializeOwned>(
        &self,
        request: ManagementRequest,
    ) -> Result<T, ConnectError> {
        let create_error = |cause| ConnectError::Unreachable {
            address: self.channel.get_address().to_owned(),
            cause,
        };
        let timeout = match &request {
            ManagementRequest::Publish { archive, .. }
            | ManagementRequest::CheckNetwork { archive, .. } => {
                self.timeout.saturating_add(compute_upload_timeout(archive.len()))
            }
            _ => self.timeout,
        };
        let json = serde_json::to_string(&request).expect("a management request is serializable");
        let reply = tokio::time::timeout(timeout, self.channel.call_management(json)).await;
        let reply = reply.map_err(|_| create_error(format!("no answer within {timeout:?}")))??;
        serde_json::from_str(&reply)
            .map_err(|error| create_error(format!("unsupported reply: {error}")))
    }
}
