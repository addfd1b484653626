//! Management requests between relays.

use flatwire_control::ReplyHandle;
use flatwire_control::messages::{decode, encode};
use flatwire_model::{FlowId, NodeId, PublicKey, RelayId};
use flatwire_node::{Query, QueryReply};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tonic::Status;

use super::{read_local_events, run_blocking};
use crate::LogCursor;
use crate::RelayReport;
use crate::driver::SharedDriver;
use crate::event_log::EventQuery;
use crate::operations::PageRequest;
use crate::recent_log::read_log_page;

/// Most requests that wait for an answer. Further ones are dropped, and time out at their sender.
const MAX_QUEUED_REQUEST_COUNT: usize = 256;
/// A page must cross a line of 64 kbit/s within the timeout of its query.
const MAX_EVENT_ROW_COUNT: usize = 32;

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
}

/// Sends `request` to the relay `name` and decodes its reply.
pub(crate) async fn query_peer<T: DeserializeOwned>(
    driver: &SharedDriver,
    name: &str,
    request: &PeerRequest,
    timeout_ns: u64,
) -> Result<T, Status> {
    let relay = driver.lock().core.get_network().find_relay(name);
    let relay = relay.ok_or_else(|| Status::invalid_argument(format!("unknown relay {name:?}")))?;
    query_relay(driver, relay, request, timeout_ns).await
}

/// Sends `request` to `relay` and decodes its reply.
pub(crate) async fn query_relay<T: DeserializeOwned>(
    driver: &SharedDriver,
    relay: RelayId,
    request: &PeerRequest,
    timeout_ns: u64,
) -> Result<T, Status> {
    let reply =
        match driver.run_query(Query::Relay { relay, body: encode(request), timeout_ns }).await? {
            QueryReply::Relay(body) => decode(&body),
            _ => None,
        };
    reply.ok_or_else(|| Status::failed_precondition("the relay sent an unsupported reply"))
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
    request: Option<PeerRequest>,
) -> Vec<u8> {
    let updates = driver.lock().updates.clone();
    match request {
        Some(PeerRequest::Status) => encode(&driver.lock().get_status()),
        Some(PeerRequest::Logs(cursor)) => encode(&read_log_page(cursor)),
        Some(PeerRequest::CommittedNetwork) => encode(&updates.get_committed()),
        Some(PeerRequest::NetworkArchive(request)) => {
            let page = run_blocking(move || Ok(updates.read_archive_page(peer, request))).await;
            page.ok().flatten().map_or(Vec::new(), |page| encode(&page))
        }
        Some(PeerRequest::AnnounceNetwork) => {
            updates.poll_request.notify_one();
            Vec::new()
        }
        Some(PeerRequest::HasKey(public_key)) => {
            let has_key =
                run_blocking(move || Ok(updates.config.node.load_key(public_key).is_ok()));
            encode(&has_key.await.unwrap_or(false))
        }
        Some(PeerRequest::Events(query)) => {
            encode(&read_local_events(driver, query, MAX_EVENT_ROW_COUNT).await)
        }
        Some(PeerRequest::Report) => {
            let driver = driver.lock();
            encode(&RelayReport {
                status: driver.get_status(),
                trips: driver.recorder.trip_counters,
                failed_flows: driver.recorder.list_failed_flows(driver.clock.now_ns()),
                omits_failed_flows: driver.recorder.omits_failed_flows(),
                has_event_log_gap: driver.recorder.has_failure_gap(driver.clock.now_ns()),
                has_restarted: driver.recorder.has_restarted(driver.clock.now_ns()),
            })
        }
        Some(PeerRequest::FlowLatency(flow)) => {
            let driver = driver.lock();
            encode(&driver.core.get_edge().get_latency(driver.clock.now_ns(), flow))
        }
        None => Vec::new(),
    }
}
