//! Management requests between relays.

use flatwire_control::ReplyHandle;
use flatwire_control::messages::{decode, encode};
use flatwire_management::MAX_REPORTED_CIRCUIT_COUNT;
use flatwire_model::{
    ClusterVersion, FlowId, NodeId, PlannerId, PreSharedKeyId, PublicKey, RelayId, Release,
};
use flatwire_node::{Query, QueryReply};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tonic::Status;

use super::{find_relay, read_local_events, run_blocking};
use crate::LogCursor;
use crate::RelayReport;
use crate::driver::SharedDriver;
use crate::event_log::{EventQuery, EventStream};
use crate::operations::{OperatorAccess, PageRequest};
use crate::recent_log::read_log_page;

/// Most requests that wait for an answer. Further ones are dropped, and time out at their sender.
const MAX_QUEUED_REQUEST_COUNT: usize = 256;
/// A page must cross a line of 64 kbit/s within the timeout of its query.
const MAX_EVENT_ROW_COUNT: usize = 32;
/// These rows have no routes.
const MAX_CIRCUIT_ROW_COUNT: usize = 128;

/// The index of no [`PeerRequest`].
const VERSIONED_REQUEST_TAG: u8 = 127;

/// Any node of the network may send these, so none of them changes state.
#[derive(Serialize, Deserialize)]
pub(crate) enum PeerRequest {
    Status,
    Logs(LogCursor),
    /// Answered with the `NetworkId` in effect, if that version is known to be committed.
    CommittedNetwork,
    /// Answered with a page of that version, compressed, without the circuits that the sender has.
    NetworkArchive(PageRequest),
    /// Prompts the relay to poll its neighbors for a later version.
    AnnounceNetwork,
    /// Queries whether the key directory holds the private half of this key.
    HasKey(PublicKey),
    Events(EventQuery),
    Report,
    FlowLatency(FlowId),
    /// Answered with the relay's [`Release`]. Release 0.10.0 does not know this request.
    Release,
    /// Queries whether the key directory holds this pre-shared key for the link between these relays.
    HasPreSharedKey(PreSharedKeyId, [String; 2]),
    /// Answered with the alarms of the relay's gateways.
    Alarms,
    /// Answered with the endpoints whose gateways at this relay lack this version.
    OutdatedGateways(ClusterVersion),
    /// Answered with [`OperatorAccess::permits_planner`].
    PermitsPlanner(PlannerId, OperatorAccess),
}

/// A request, and the version whose encoding its reply must have.
pub(crate) type VersionedRequest = (PeerRequest, ClusterVersion);

/// Returns the body of `request`, whose reply has the encoding of `version`. From version 2 on, it
/// starts with [`VERSIONED_REQUEST_TAG`] and the version.
fn encode_request(request: &PeerRequest, version: ClusterVersion) -> Vec<u8> {
    match version {
        ClusterVersion::V1 => version.with_encoding(|| encode(request)),
        _ => version.with_encoding(|| encode(&(VERSIONED_REQUEST_TAG, version, request))),
    }
}

/// Reverses [`encode_request`]. Returns `None` for a request or version that this release lacks.
pub(crate) fn decode_request(body: &[u8]) -> Option<VersionedRequest> {
    let (version, body) = match body {
        [VERSIONED_REQUEST_TAG, rest @ ..] => postcard::take_from_bytes(rest).ok()?,
        _ => (ClusterVersion::V1, body),
    };
    let request = version.with_encoding(|| decode(body))?;
    (version <= ClusterVersion::LATEST).then_some((request, version))
}

/// Sends `request` to the relay `name` and decodes its reply.
pub(crate) async fn query_peer<T: DeserializeOwned>(
    driver: &SharedDriver,
    name: &str,
    request: &PeerRequest,
    timeout_ns: u64,
) -> Result<T, Status> {
    query_relay(driver, find_relay(driver, name)?, request, timeout_ns).await
}

/// Sends `request` to `relay` and decodes its reply.
pub(crate) async fn query_relay<T: DeserializeOwned>(
    driver: &SharedDriver,
    relay: RelayId,
    request: &PeerRequest,
    timeout_ns: u64,
) -> Result<T, Status> {
    let (body, version) = send_peer_request(driver, relay, request, timeout_ns).await?;
    version.with_encoding(|| decode(&body)).ok_or_else(create_reply_error)
}

/// Like [`query_relay`], but returns `None` if the release of `relay` lacks `request`.
pub(crate) async fn query_relay_if_supported<T: DeserializeOwned>(
    driver: &SharedDriver,
    relay: RelayId,
    request: &PeerRequest,
    timeout_ns: u64,
) -> Result<Option<T>, Status> {
    let (body, version) = send_peer_request(driver, relay, request, timeout_ns).await?;
    decode_optional_reply(&body, version)
}

fn decode_optional_reply<T: DeserializeOwned>(
    body: &[u8],
    version: ClusterVersion,
) -> Result<Option<T>, Status> {
    let decode_body = || version.with_encoding(|| decode(body)).ok_or_else(create_reply_error);
    (!body.is_empty()).then(decode_body).transpose()
}

/// Sends `request` to `relay`. Returns the body of its reply, and the version whose encoding that has.
pub(crate) async fn send_peer_request(
    driver: &SharedDriver,
    relay: RelayId,
    request: &PeerRequest,
    timeout_ns: u64,
) -> Result<(Vec<u8>, ClusterVersion), Status> {
    let exchange_in = async |version| {
        let body = encode_request(request, version);
        match driver.run_query(Query::Relay { relay, body, timeout_ns }).await? {
            QueryReply::Relay(body) => Ok((body, version)),
            _ => Err(create_reply_error()),
        }
    };
    let version = driver.lock().core.get_network().cluster_version;
    // These replies lack fields in an earlier encoding. A relay without the requested one sends no bytes.
    if matches!(
        request,
        PeerRequest::Status | PeerRequest::Report | PeerRequest::Events(_) | PeerRequest::Alarms
    ) {
        for later_version in version.iter_to_latest().rev().filter(|&later| later > version) {
            let reply = exchange_in(later_version).await?;
            if !reply.0.is_empty() {
                return Ok(reply);
            }
        }
    }
    exchange_in(version).await
}

fn create_reply_error() -> Status {
    Status::failed_precondition("the relay sent an unsupported reply")
}

/// Answers the requests of other relays.
pub(crate) async fn serve_peer_requests(driver: SharedDriver) -> anyhow::Result<()> {
    let (sender, mut requests) = mpsc::channel::<(ReplyHandle, _)>(MAX_QUEUED_REQUEST_COUNT);
    driver.lock().peer_requests = Some(sender);
    while let Some((handle, request)) = requests.recv().await {
        let reply = answer_peer_request(&driver, handle.peer, request).await;
        driver.update(|driver| {
            driver.core.send_management_reply(driver.clock.now_ns(), handle, reply)
        });
    }
    Ok(())
}

/// Returns the reply to `request`; it is empty for an unknown request.
async fn answer_peer_request(
    driver: &SharedDriver,
    peer: NodeId,
    request: Option<VersionedRequest>,
) -> Vec<u8> {
    let Some((request, version)) = request else { return Vec::new() };
    let updates = driver.lock().updates.clone();
    match request {
        PeerRequest::Status => encode_reply(version, &driver.lock().get_status()),
        PeerRequest::Logs(cursor) => encode_reply(version, &read_log_page(cursor)),
        PeerRequest::CommittedNetwork => encode_reply(version, &updates.get_committed()),
        PeerRequest::NetworkArchive(request) => {
            let page = run_blocking(move || Ok(updates.read_archive_page(peer, request))).await;
            page.ok().flatten().map_or(Vec::new(), |page| encode_reply(version, &page))
        }
        PeerRequest::AnnounceNetwork => {
            updates.poll_request.notify_one();
            Vec::new()
        }
        PeerRequest::HasKey(public_key) => {
            let has_key =
                run_blocking(move || Ok(updates.config.node.load_key(public_key).is_ok()));
            encode_reply(version, &has_key.await.unwrap_or(false))
        }
        PeerRequest::Events(query) => {
            let row_count = match query.stream {
                EventStream::Circuits => MAX_CIRCUIT_ROW_COUNT,
                _ => MAX_EVENT_ROW_COUNT,
            };
            encode_reply(version, &read_local_events(driver, query, row_count).await)
        }
        PeerRequest::Report => {
            let driver = driver.lock();
            let mut unavailable_circuits =
                driver.recorder.list_unavailable_circuits(driver.clock.now_ns());
            let omits_circuits = unavailable_circuits.len() > MAX_REPORTED_CIRCUIT_COUNT;
            unavailable_circuits.truncate(MAX_REPORTED_CIRCUIT_COUNT);
            encode_reply(
                version,
                &RelayReport {
                    unavailable_circuits,
                    omits_circuits,
                    alarm_digest: driver.gateway_alarms.compute_digest(driver.clock.now_ns()),
                    refused_flow_count: driver.recorder.refused_flow_count,
                    status: driver.get_status(),
                    trips: driver.recorder.trip_counters,
                    failed_flows: driver.recorder.list_failed_flows(driver.clock.now_ns()),
                    omits_failed_flows: driver.recorder.omits_failed_flows(),
                    has_event_log_gap: driver.recorder.has_failure_gap(driver.clock.now_ns()),
                    has_restarted: driver.recorder.has_restarted(driver.clock.now_ns()),
                },
            )
        }
        PeerRequest::FlowLatency(flow) => {
            let driver = driver.lock();
            encode_reply(version, &driver.core.get_edge().get_latency(driver.clock.now_ns(), flow))
        }
        PeerRequest::HasPreSharedKey(id, [a, b]) => {
            let has_key = run_blocking(move || {
                let mut keys = updates.config.node.list_pre_shared_keys().into_iter();
                Ok(keys.any(|key| {
                    key.has_relays([&a, &b]) && key.to_symmetric_key().to_pre_shared_id() == id
                }))
            });
            encode_reply(version, &has_key.await.unwrap_or(false))
        }
        PeerRequest::Alarms => {
            let driver = driver.lock();
            encode_reply(version, &driver.gateway_alarms.list_alarms(driver.clock.now_ns()))
        }
        PeerRequest::OutdatedGateways(required) => encode_reply(
            version,
            &driver.lock().gateway_versions.list_outdated(std::time::Instant::now(), required),
        ),
        PeerRequest::PermitsPlanner(planner, access) => {
            encode_reply(version, &access.permits_planner(driver, planner).await)
        }
        PeerRequest::Release => encode_reply(version, &Release::get_local()),
    }
}

fn encode_reply(version: ClusterVersion, reply: &impl Serialize) -> Vec<u8> {
    version.with_encoding(|| encode(reply))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn empty_reply_to_an_unknown_request_is_no_error() {
        let decode_verdict = |body| decode_optional_reply::<bool>(body, ClusterVersion::V3);
        assert_eq!(decode_verdict(&[]).unwrap(), None);
        assert_eq!(decode_verdict(&[0]).unwrap(), Some(false));
        assert!(decode_verdict(&[2]).is_err());
    }
}
