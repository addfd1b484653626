//! Finds out from the ends of a replacement whether their proxies can carry it.

use std::time::Duration;

use flatwire_control::messages::{RelayReply, decode, encode};
use flatwire_model::{ControlPriority, NodeId, RelayId};
use futures_util::future::join_all;

use crate::leader::FrameCheck;
use crate::rpc::RpcClient;

/// A relay has this long beyond its round trip to decline. A silent one does not stop a replacement, which may be what avoids it.
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns a relay of `check` that declines it.
pub(super) async fn find_declining_relay(rpc: RpcClient, check: &FrameCheck) -> Option<RelayId> {
    let body = encode(&check.request);
    let query_relay = async |&relay: &RelayId| {
        let round_trip = rpc.read_round_trip_limit(NodeId::Relay(relay)).await.unwrap_or_default();
        let timeout = QUERY_TIMEOUT + round_trip;
        let reply =
            rpc.call_node(NodeId::Relay(relay), ControlPriority::Setup, body.clone(), timeout);
        matches!(decode(&reply.await.ok()?), Some(RelayReply::Declined(_))).then_some(relay)
    };
    join_all(check.relays.iter().map(query_relay)).await.into_iter().flatten().next()
}
