//! Building and storing snapshots.

use std::io;
use std::sync::Arc;

use openraft::RaftSnapshotBuilder;
use tokio::sync::Mutex;

use super::{SharedReplica, Snapshot, SnapshotData, SnapshotMeta, Types};
use crate::PlannerError;
use crate::executor::Executor;
use crate::ledger::LedgerState;
use crate::storage::Writer;
use crate::storage::format::{decode_image, encode_image};
use crate::storage::tables::{self, SNAPSHOT_CHUNK_BYTES, SnapshotHeader};

/// Rebuilds the ledger from the data of a snapshot.
pub(crate) fn decode_state(image: &[u8]) -> Result<LedgerState, PlannerError> {
    Ok(LedgerState::from_image(decode_image(image)?)?)
}

/// Holds the current snapshot and its snapshot number.
#[derive(Clone)]
pub(crate) struct SnapshotStore {
    pub(super) current: Arc<Mutex<Option<(u64, Snapshot)>>>,
    pub(super) replica: SharedReplica,
    pub(super) writer: Writer,
    pub(super) executor: Executor,
}

impl SnapshotStore {
    /// Stores `snapshot` unless a later one is stored. Each chunk is a separate transaction, so that
    /// log appends wait for one chunk at most.
    pub(super) async fn save_snapshot(&self, snapshot: Snapshot) -> io::Result<()> {
        let mut current = self.current.lock().await;
        let snapshot_number = match &*current {
            Some((_, stored)) if stored.meta.last_log_id >= snapshot.meta.last_log_id => {
                return Ok(());
            }
            Some((snapshot_number, _)) => snapshot_number + 1,
            None => 0,
        };
        for (chunk_index, chunk) in (0..).zip(snapshot.snapshot.chunks(SNAPSHOT_CHUNK_BYTES)) {
            let chunk = chunk.to_vec();
            let write = self.writer.commit_write(move |transaction| {
                tables::write_snapshot_chunk(transaction, snapshot_number, chunk_index, &chunk)
            });
            write.await?;
        }
        let header = SnapshotHeader { snapshot_number, meta: snapshot.meta.clone() };
        self.writer
            .commit_write(move |transaction| tables::commit_snapshot(transaction, &header))
            .await?;
        *current = Some((snapshot_number, snapshot));
        Ok(())
    }
}

impl RaftSnapshotBuilder<Types> for SnapshotStore {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (meta, build_image) = self.replica.run_locked(|replica| {
            let last_membership = replica.membership.clone();
            let meta = SnapshotMeta { last_log_id: replica.last_applied, last_membership };
            (meta, replica.state.capture_image())
        });
        let data = self.executor.run_blocking(move || Arc::new(encode_image(&build_image()))).await;
        let snapshot = Snapshot { meta, snapshot: data };
        self.save_snapshot(snapshot.clone()).await?;
        Ok(snapshot)
    }
}
