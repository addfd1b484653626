//! Status queries and operator commands. They reach other nodes inside cells.

pub(crate) mod alarms;
pub(crate) mod peer;
#[cfg(test)]
mod recorded_formats;

use flatwire_control::messages::{
    Operation, OperationResult, PlannerReply, PlannerRequest, PlannerStatus,
};
use flatwire_control::monitor::Connectivity;
use flatwire_control::operator::{OperatorReply, OperatorRequest};
use flatwire_management::{FlowPage, GatewayAlarms, LogPage, ManagementRequest, ServicePage};
use flatwire_model::{FlowId, NS_PER_S, PlannerId, Principal, RelayId};
use flatwire_node::{Query, QueryReply, RelayStatus};
use serde::Serialize;
use tonic::Status;

use self::peer::{PeerRequest, query_peer};
use crate::driver::SharedDriver;
use crate::event_log::{EventKind, EventPage, EventQuery, read_event_page};
use crate::failed_logins::lock_failed_logins;
use crate::operations::{
    call_leader, check_network, get_update_progress, publish_network, query_planner_release,
    query_relay_release,
};
use crate::{FlowLatency, RelayReport};

const STATUS_TIMEOUT_NS: u64 = 2 * NS_PER_S;
const MAX_LOGIN_CAUSE_BYTES: usize = 256;
const LOG_TIMEOUT_NS: u64 = 10 * NS_PER_S;

pub(crate) fn parse_request(json: &str) -> Result<ManagementRequest, Status> {
    serde_json::from_str(json)
        .map_err(|error| Status::invalid_argument(format!("invalid management request: {error}")))
}

/// Authorizes and executes the request in `json`, and returns the reply in JSON.
pub(crate) async fn serve_management_request(
    driver: &SharedDriver,
    principal: &Principal,
    json: &str,
) -> Result<String, Status> {
    let request = parse_request(json)?;
    let role = request.get_required_role(principal);
    if principal.role < role {
        tracing::warn!(principal = principal.name, %role, "management request denied");
        let cause = format!("{:?} lacks the {role} role", principal.name);
        lock_failed_logins().add_failure(&format!("{}: {cause}", <&str>::from(&request)));
        return Err(Status::permission_denied(cause));
    }
    if !request.is_operator_command() {
        return execute_request(driver, principal, request).await;
    }
    // In a task of its own, the command completes and is recorded even if its caller disconnects.
    let task = tokio::spawn(execute_command(driver.clone(), principal.clone(), request));
    task.await.map_err(|error| Status::internal(error.to_string()))?
}

/// Executes an operator's request, and records it before and after.
async fn execute_command(
    driver: SharedDriver,
    principal: Principal,
    request: ManagementRequest,
) -> Result<String, Status> {
    let command = format!("{} by {:?}", <&str>::from(&request), principal.name);
    let record_stage = |stage: &str| {
        driver
            .lock()
            .recorder
            .record_change(EventKind::OperatorCommand, &format!("{command}: {stage}"))
    };
    record_stage("requested");
    let result = execute_request(&driver, &principal, request).await;
    record_stage(result.as_ref().map_or_else(Status::message, |_| "done"));
    result
}

async fn execute_request(
    driver: &SharedDriver,
    principal: &Principal,
    request: ManagementRequest,
) -> Result<String, Status> {
    match request {
        ManagementRequest::Status { relay } => encode_reply(&get_status(driver, relay).await?),
        ManagementRequest::PlannerStatus { planner } => {
            encode_reply(&get_planner_status(driver, &planner).await?)
        }
        ManagementRequest::RelayRelease { relay } => {
            encode_reply(&query_relay_release(driver, find_relay(driver, &relay)?).await?)
        }
        ManagementRequest::PlannerRelease { planner } => {
            encode_reply(&query_planner_release(driver, find_planner(driver, &planner)?).await?)
        }
        ManagementRequest::Network => {
            let network = driver.lock().core.get_network().clone();
            run_blocking(move || network.cluster_version.with_encoding(|| encode_reply(&network)))
                .await
        }
        ManagementRequest::Services { endpoint, start_index, latest_cluster_version } => {
            let (network, identity, is_registered) = {
                let driver = driver.lock();
                (
                    driver.core.get_network().clone(),
                    driver.network_identity,
                    driver.core.is_registered(),
                )
            };
            if let Some(id) = network.find_endpoint(&endpoint).filter(|_| start_index.is_none()) {
                let (driver, now) = (&mut *driver.lock(), std::time::Instant::now());
                driver.gateway_versions.record_poll(now, id, latest_cluster_version);
                if latest_cluster_version < Some(flatwire_model::ClusterVersion::V5)
                    && principal.may_attach(&endpoint)
                {
                    let now_ns = driver.clock.now_ns();
                    driver.gateway_alarms.record_poll_without_summary(now_ns, id, &endpoint);
                }
            }
            let encode_page = move || {
                let page =
                    ServicePage::new(&network, identity, is_registered, &endpoint, start_index);
                network.cluster_version.with_encoding(|| encode_reply(&page))
            };
            // Each gateway asks for the version alone twice a second, which needs no other thread.
            if start_index.is_some() { run_blocking(encode_page).await } else { encode_page() }
        }
        ManagementRequest::ListFlows { after } => list_flows(driver, after).await,
        ManagementRequest::Logs { relay, cursor } => {
            let page: LogPage =
                query_peer(driver, &relay, &PeerRequest::Logs(cursor), LOG_TIMEOUT_NS).await?;
            encode_reply(&page)
        }
        ManagementRequest::Events { relay, query } => {
            let page = match relay {
                Some(name) => {
                    query_peer(driver, &name, &PeerRequest::Events(query), LOG_TIMEOUT_NS).await?
                }
                None => read_local_events(driver, query, usize::MAX).await,
            };
            run_blocking(move || encode_reply(&page.map_err(Status::failed_precondition)?)).await
        }
        ManagementRequest::Report { relay } => {
            let report: RelayReport =
                query_peer(driver, &relay, &PeerRequest::Report, STATUS_TIMEOUT_NS).await?;
            encode_reply(&report)
        }
        ManagementRequest::FlowLatency { relay, flow } => {
            let request = PeerRequest::FlowLatency(flow);
            let latency: FlowLatency =
                query_peer(driver, &relay, &request, STATUS_TIMEOUT_NS).await?;
            encode_reply(&latency)
        }
        ManagementRequest::Monitor { request } => {
            match call_leader(driver, &OperatorRequest::Monitor(request)).await {
                Ok(OperatorReply::Monitor(reply)) => encode_reply(&reply),
                _ => Err(Status::failed_precondition("no planner leader answered")),
            }
        }
        ManagementRequest::StoreAlarms { list } => {
            let driver = &mut *driver.lock();
            let endpoint = driver.core.get_network().find_endpoint(&list.endpoint);
            let endpoint =
                endpoint.filter(|_| principal.may_attach(&list.endpoint)).ok_or_else(|| {
                    Status::permission_denied(format!(
                        "{:?} may not attach as that endpoint",
                        principal.name
                    ))
                })?;
            driver.gateway_alarms.store_list(driver.clock.now_ns(), endpoint, list);
            encode_reply(&())
        }
        ManagementRequest::Alarms { relay } => {
            let lists: Vec<GatewayAlarms> =
                query_peer(driver, &relay, &PeerRequest::Alarms, LOG_TIMEOUT_NS).await?;
            encode_reply(&lists)
        }
        ManagementRequest::RecordFailedLogin { cause } => {
            let cause = &cause[..cause.floor_char_boundary(MAX_LOGIN_CAUSE_BYTES)];
            lock_failed_logins().add_failure(&format!("console of {:?}: {cause}", principal.name));
            encode_reply(&())
        }
        ManagementRequest::UpdateProgress => encode_reply(&get_update_progress(driver).await?),
        ManagementRequest::CommittedNetwork => {
            let updates = driver.lock().updates.clone();
            let archive =
                run_blocking(move || Ok(updates.create_archive(0))).await?.ok_or_else(|| {
                    Status::failed_precondition(
                        "the relay has no proof yet that its network version is committed",
                    )
                })?;
            run_blocking(move || encode_reply(&*archive)).await
        }
        ManagementRequest::CheckNetwork { archive, is_forced } => {
            encode_reply(&check_network(driver, archive, is_forced).await?)
        }
        ManagementRequest::Publish { archive, is_forced } => {
            encode_reply(&publish_network(driver, &principal.name, archive, is_forced).await?)
        }
    }
}

async fn get_status(driver: &SharedDriver, relay: Option<String>) -> Result<RelayStatus, Status> {
    match relay {
        Some(name) => query_peer(driver, &name, &PeerRequest::Status, STATUS_TIMEOUT_NS).await,
        None => {
            let driver = driver.lock();
            Ok(RelayStatus {
                network_identity: Some(driver.network_identity),
                ..driver.get_status()
            })
        }
    }
}

fn find_relay(driver: &SharedDriver, name: &str) -> Result<RelayId, Status> {
    let relay = driver.lock().core.get_network().find_relay(name);
    relay.ok_or_else(|| Status::invalid_argument(format!("unknown relay {name:?}")))
}

fn find_planner(driver: &SharedDriver, name: &str) -> Result<PlannerId, Status> {
    let planner = driver.lock().core.get_network().find_planner(name);
    planner.ok_or_else(|| Status::invalid_argument(format!("unknown planner {name:?}")))
}

pub(crate) async fn get_planner_status(
    driver: &SharedDriver,
    name: &str,
) -> Result<PlannerStatus, Status> {
    let query = Query::Planner {
        planner: Some(find_planner(driver, name)?),
        request: PlannerRequest::Status,
        timeout_ns: STATUS_TIMEOUT_NS,
    };
    match driver.run_query(query).await? {
        QueryReply::Planner(PlannerReply::Status(status)) => Ok(status),
        _ => Err(Status::failed_precondition(format!("planner {name:?} reported no status"))),
    }
}

async fn list_flows(driver: &SharedDriver, after: Option<FlowId>) -> Result<String, Status> {
    let reply = driver.run_query(Query::Ledger(Operation::List { source: None, after })).await?;
    let QueryReply::Ledger(OperationResult::Listed { grants, has_more, sole_homes }) = reply else {
        return Err(Status::failed_precondition("no planner leader answered"));
    };
    let (network, relay, down_links) = {
        let core = &driver.lock().core;
        (core.get_network().clone(), core.get_relay_id(), core.get_down_links().clone())
    };
    run_blocking(move || {
        let mut connectivity =
            Connectivity::new(&network, relay, down_links.iter().copied().collect());
        connectivity.sole_homes = sole_homes;
        let flows = grants.iter().map(|grant| {
            flatwire_edge::describe_grant(&network, grant, |route| {
                connectivity.is_route_up(grant, route)
            })
        });
        encode_reply(&FlowPage { flows: flows.collect(), has_more })
    })
    .await
}

/// The error is text, so that it can be sent to another relay.
async fn read_local_events(
    driver: &SharedDriver,
    query: EventQuery,
    max_row_count: usize,
) -> Result<EventPage, String> {
    let directory = driver.lock().updates.config.node.state_directory.clone();
    let result = run_blocking(move || Ok(read_event_page(&directory, &query, max_row_count))).await;
    result.map_err(|status| status.message().to_owned())?.map_err(|error| format!("{error:#}"))
}

/// Runs work that takes milliseconds off the thread that carries messages.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Status> + Send + 'static,
) -> Result<T, Status> {
    tokio::task::spawn_blocking(work).await.map_err(|error| Status::internal(error.to_string()))?
}

fn encode_reply(reply: &impl Serialize) -> Result<String, Status> {
    serde_json::to_string(reply).map_err(|error| Status::internal(error.to_string()))
}
