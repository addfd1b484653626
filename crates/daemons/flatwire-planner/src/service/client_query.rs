//! Sends the leader's questions about clients to a home relay.

use std::time::Duration;

use flatwire_control::messages::{ClientKey, Presence, RelayReply, RelayRequest, decode, encode};
use flatwire_model::{ControlPriority, NodeId, RelayId};

use crate::leader::CLIENT_QUERY_TIMEOUT_NS;
use crate::rpc::RpcClient;

/// Least duration of a failed query, which the leader repeats at once.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the presence of each of `clients` at `relay`, or nothing if that does not answer.
pub(super) async fn query_clients(
    rpc: RpcClient,
    relay: RelayId,
    clients: Vec<ClientKey>,
) -> Vec<Presence> {
    let retry = tokio::time::sleep(RETRY_INTERVAL);
    let body = encode(&RelayRequest::QueryClients(clients));
    let timeout = Duration::from_nanos(CLIENT_QUERY_TIMEOUT_NS);
    // The opens and repairs of trips wait for the answer too.
    let reply = rpc.call_node(NodeId::Relay(relay), ControlPriority::Restoration, body, timeout);
    if let Some(RelayReply::Clients(answer)) = reply.await.ok().and_then(|body| decode(&body)) {
        return answer;
    }
    retry.await;
    Vec::new()
}
