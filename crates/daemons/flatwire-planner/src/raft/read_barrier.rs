//! Makes a read of any planner's replica linearizable.

use std::time::Duration;

use flatwire_model::ControlPriority;

use super::{PeerClient, PeerRequest};
use crate::boot::{BootGate, MemberReport};
use crate::rpc::RpcClient;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Waits until the local replica has applied an entry that was committed after this call.
pub(crate) async fn wait_for_read_barrier(gate: &BootGate, rpc: &RpcClient) {
    while apply_new_entry(gate, rpc).await.is_none() {
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

async fn apply_new_entry(gate: &BootGate, rpc: &RpcClient) -> Option<()> {
    let raft = gate.get_raft()?;
    let peer = raft.current_leader().await?;
    let barrier: MemberReport = if peer == *raft.node_id() {
        gate.commit_barrier().await?
    } else {
        let client = PeerClient { rpc: rpc.clone(), peer, priority: ControlPriority::Consensus };
        client.call_peer(PeerRequest::Barrier).await.ok()?
    };
    let log_index = barrier.report.last_log_id?.index;
    raft.wait(None).applied_index_at_least(Some(log_index), "read barrier").await.ok().map(drop)
}
