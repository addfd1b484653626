//! Appends a tenure's batches to the Raft log.

use std::sync::Arc;
use std::time::Duration;

use flatwire_control::activity::Activity;
use futures_util::StreamExt;
use futures_util::stream::FuturesOrdered;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::WriteOption;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::activity::ActivityRecorder;
use crate::ledger::Batch;
use crate::raft::{LeaderId, Raft};

/// Appends `batches` to the log in order, without waiting for commits. Returns at the first failure.
pub(super) async fn propose_batches(
    raft: Raft,
    leader_id: LeaderId,
    mut batches: mpsc::UnboundedReceiver<Batch>,
    recorder: ActivityRecorder,
) {
    let mut results = FuturesOrdered::new();
    loop {
        tokio::select! {
            biased;
            Some((result, start)) = results.next() => {
                let Some(Ok(Ok(_))) = result else { return };
                recorder.record_activity(Activity::Commit, start);
            }
            batch = batches.recv() => {
                let Some(batch) = batch else { return };
                let start = Instant::now();
                wait_for_lease(&raft).await;
                let option = WriteOption::expect_leader(leader_id);
                let Ok(mut stream) = raft.client_write_many([Arc::new(batch)], option).await else {
                    return;
                };
                results.push_back(async move { (stream.next().await, start) });
            }
        }
    }
}

/// openraft rejects a write unless a quorum has answered within `election_timeout_max`. A rejection
/// ends the tenure and discards all requests in progress, so a batch first waits for an answer, for
/// as long as an election would take to start.
async fn wait_for_lease(raft: &Raft) {
    let config = raft.config();
    let lease = Duration::from_millis(config.election_timeout_max);
    let max_age = lease - Duration::from_millis(config.heartbeat_interval);
    let mut metrics = raft.data_metrics();
    let wait_for_answer = async {
        loop {
            let answer_time = metrics.borrow_watched().last_quorum_acked;
            let is_valid =
                answer_time.is_some_and(|time| openraft::Instant::elapsed(&*time) < max_age);
            if is_valid || raft.voter_ids().count() == 1 || metrics.changed().await.is_err() {
                return;
            }
        }
    };
    let _ = tokio::time::timeout(2 * lease, wait_for_answer).await;
}
