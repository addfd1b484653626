//! Finds out from a source's home relays whether an earlier leader has granted a flow.

use std::time::Duration;

use flatwire_control::messages::{RelayReply, RelayRequest, decode, encode};
use flatwire_model::{ControlPriority, FlowId, NodeId, RelayId};

use crate::rpc::RpcClient;

const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns whether one of `relays` may have granted `flow`. Each is queried until it answers.
pub(super) async fn check_grant(
    rpc: RpcClient,
    term: u64,
    flow: FlowId,
    relays: Vec<RelayId>,
) -> bool {
    let body = encode(&RelayRequest::CheckGrant { term, flow });
    for relay in relays.into_iter().map(NodeId::Relay) {
        loop {
            let retry = tokio::time::sleep(QUERY_TIMEOUT);
            let reply = rpc.call_node(relay, ControlPriority::Setup, body.clone(), QUERY_TIMEOUT);
            match reply.await.ok().and_then(|body| decode(&body)) {
                Some(RelayReply::MayBeGranted(true)) => return true,
                Some(RelayReply::MayBeGranted(false)) => break,
                _ => retry.await,
            }
        }
    }
    false
}
