//! Applies committed entries to the in-memory ledger.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use flatwire_config::UpdateError;
use flatwire_control::activity::Activity;
use futures_util::{Stream, TryStreamExt};
use openraft::EntryPayload;
use openraft::storage::{EntryResponder, RaftStateMachine};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use super::snapshot::{SnapshotStore, decode_state};
use super::{
    Entry, LeaderId, LogId, Snapshot, SnapshotData, SnapshotMeta, StoredMembership, Types,
};
use crate::activity::ActivityRecorder;
use crate::executor::Executor;
use crate::ledger::divergence::SummaryHistory;
use crate::ledger::{AppliedBatch, LedgerState};
use crate::storage::tables::raise_format_version;
use crate::storage::{Storage, Writer};
use crate::{PlannerError, epoch};

/// The cost of storing and replaying an entry, in units of one command.
const ENTRY_WEIGHT: usize = 8;
/// A snapshot is due once the log weighs this much more than the ledger has flows.
const MIN_SNAPSHOT_WEIGHT: usize = 20_000;
/// That weight is this many times larger during a transfer, whose follower needs the log afterwards.
const TRANSFER_WEIGHT_FACTOR: usize = 32;
/// A transfer has ended or failed once no chunk was acknowledged for this long.
const TRANSFER_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Longest time for which [`SharedReplica::wait_for_lock`] blocks its thread at once.
const LOCK_TIMEOUT: Duration = Duration::from_millis(2);

/// The ledger of one planner, and its position in the log.
pub(crate) struct Replica {
    pub state: LedgerState,
    pub last_applied: Option<LogId>,
    pub membership: StoredMembership,
    /// The effects that the service has not consumed. They are under the same lock as `state`, so
    /// the service never sees a change before its effects.
    pub applied_batches: Vec<(LeaderId, AppliedBatch)>,
    /// How `state` differs from the leader's. Raft stops once this is set.
    pub divergence: Option<String>,
    /// The vote of the clearance. Each later leader was elected after this process started.
    boot_vote: Option<LeaderId>,
    /// The index of the first applied entry of such a leader.
    pub first_index_after_boot: Option<u64>,
    /// Whether such a leader has committed a batch after it started to verify the relays.
    pub has_verifying_leader: bool,
    summaries: SummaryHistory,
    log_weight: usize,
}

impl Replica {
    /// Returns whether one of a leader's `log_ids` is of a later epoch than `last_applied` without a
    /// higher index, and then sets `divergence`. Raft would skip such an entry as already applied.
    pub(super) fn detect_replaced_entries(
        &mut self,
        mut log_ids: impl Iterator<Item = LogId>,
    ) -> bool {
        let to_epoch = |log_id: LogId| crate::epoch::from_term(log_id.leader_id.term);
        let is_replaced = self.last_applied.is_some_and(|applied| {
            log_ids
                .any(|log_id| log_id.index <= applied.index && to_epoch(log_id) > to_epoch(applied))
        });
        if is_replaced {
            self.divergence = Some("it has applied entries that a later epoch has replaced".into());
        }
        is_replaced
    }

    fn apply_entry(&mut self, entry: Entry) -> io::Result<()> {
        if let Some(log_id) = self.last_applied {
            self.summaries.record_state(log_id.index, &self.state);
        }
        if let EntryPayload::Normal(batch) = &entry.payload
            && let Err(difference) = self.summaries.check_batch(batch)
        {
            return Err(io::Error::other(self.divergence.insert(difference).clone()));
        }
        // Rejecting that version would make this replica take its ledger for damaged.
        if let EntryPayload::Normal(batch) = &entry.payload
            && let Some(version) = batch.find_unsupported_version()
        {
            return Err(io::Error::other(UpdateError::UnsupportedClusterVersion(version)));
        }
        let leader = entry.log_id.leader_id;
        self.last_applied = Some(entry.log_id);
        self.log_weight += ENTRY_WEIGHT;
        if Some(leader) > self.boot_vote {
            self.first_index_after_boot.get_or_insert(entry.log_id.index);
            self.has_verifying_leader |= matches!(&entry.payload, EntryPayload::Normal(batch) if batch.leader_state.is_some());
        }
        match entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Normal(batch) => {
                self.log_weight += batch.compute_weight();
                let applied = self.state.apply_batch(batch, epoch::from_term(leader.term));
                self.applied_batches.push((leader, applied));
            }
            EntryPayload::Membership(membership) => {
                self.membership = StoredMembership::new(Some(entry.log_id), membership);
            }
        }
        Ok(())
    }

    fn replace_state(&mut self, meta: &SnapshotMeta, state: LedgerState) {
        self.state = state;
        self.last_applied = meta.last_log_id;
        self.membership = meta.last_membership.clone();
        self.log_weight = 0;
    }

    /// Returns whether a snapshot is due, and if so starts counting toward the next. Tying the
    /// interval to the ledger's size bounds both replay time and snapshot cost per command.
    pub(crate) fn take_snapshot_request(&mut self, last_chunk_time: Option<Instant>) -> bool {
        let is_transferring =
            last_chunk_time.is_some_and(|time| time.elapsed() < TRANSFER_IDLE_TIMEOUT);
        let factor = if is_transferring { TRANSFER_WEIGHT_FACTOR } else { 1 };
        let is_due =
            self.log_weight >= factor * (MIN_SNAPSHOT_WEIGHT + self.state.count_open_flows());
        if is_due {
            self.log_weight = 0;
        }
        is_due
    }
}

/// A [`Replica`] shared by the state machine, which writes it, and the service, which reads it.
#[derive(Clone)]
pub(crate) struct SharedReplica {
    replica: Arc<Mutex<Replica>>,
    changed: Arc<Notify>,
    recorder: ActivityRecorder,
}

impl SharedReplica {
    pub(crate) fn new(recorder: ActivityRecorder) -> Self {
        let replica = Replica {
            state: LedgerState::new(Arc::default()),
            last_applied: None,
            membership: StoredMembership::default(),
            applied_batches: Vec::new(),
            divergence: None,
            boot_vote: None,
            first_index_after_boot: None,
            has_verifying_leader: false,
            summaries: SummaryHistory::default(),
            log_weight: 0,
        };
        Self { replica: Arc::new(Mutex::new(replica)), changed: Arc::default(), recorder }
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, Replica> {
        self.replica.lock()
    }

    /// Like [`Self::lock`], but lets the thread's other tasks run during a slow turn of the service.
    pub(crate) async fn wait_for_lock(&self) -> MutexGuard<'_, Replica> {
        loop {
            if let Some(replica) = self.replica.try_lock_for(LOCK_TIMEOUT) {
                return replica;
            }
            tokio::task::yield_now().await;
        }
    }

    /// Runs `work` under the lock, and records for how long it held the lock.
    pub(crate) fn run_locked<T>(&self, work: impl FnOnce(&mut Replica) -> T) -> T {
        self.run_with_guard(self.lock(), work)
    }

    fn run_with_guard<T>(
        &self,
        mut replica: MutexGuard<'_, Replica>,
        work: impl FnOnce(&mut Replica) -> T,
    ) -> T {
        let start = Instant::now();
        let output = work(&mut replica);
        drop(replica);
        self.recorder.record_activity(Activity::LedgerLock, start);
        output
    }

    /// Waits until an entry or snapshot is applied. Only one task may wait.
    pub(crate) async fn wait_for_change(&self) {
        self.changed.notified().await;
    }
}

pub(crate) struct StateMachine {
    replica: SharedReplica,
    snapshots: SnapshotStore,
    /// Dropping the state machine ends the wait of its successor.
    successor: Option<oneshot::Sender<()>>,
}

impl StateMachine {
    /// Loads the stored snapshot into `replica`.
    pub(crate) async fn load(
        storage: &Storage,
        replica: SharedReplica,
        writer: Writer,
        executor: Executor,
    ) -> Result<Self, PlannerError> {
        let current = storage.read_snapshot()?;
        if let Some((_, snapshot)) = &current {
            let image = snapshot.snapshot.clone();
            let state = executor.run_blocking(move || decode_state(&image)).await?;
            replica.lock().replace_state(&snapshot.meta, state);
        }
        let current = Arc::new(current.into());
        let snapshots = SnapshotStore { current, replica: replica.clone(), writer, executor };
        Ok(Self { replica, snapshots, successor: None })
    }

    /// Returns a state machine for the same replica, once a stopped Raft node has dropped this one.
    pub(crate) fn create_successor(&mut self) -> impl Future<Output = Self> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.successor = Some(sender);
        let (replica, snapshots) = (self.replica.clone(), self.snapshots.clone());
        async move {
            let _ = receiver.await;
            Self { replica, snapshots, successor: None }
        }
    }

    pub(crate) fn set_boot_vote(&self, vote: LeaderId) {
        self.replica.lock().boot_vote = Some(vote);
    }

    pub(crate) fn get_last_applied(&self) -> Option<LogId> {
        self.replica.lock().last_applied
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = SnapshotStore;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let replica = self.replica.lock();
        Ok((replica.last_applied, replica.membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let raised_version =
                self.replica.run_with_guard(self.replica.wait_for_lock().await, |replica| {
                    let earlier_version = replica.state.get_network().cluster_version;
                    replica.apply_entry(entry)?;
                    let version = replica.state.get_network().cluster_version;
                    io::Result::Ok((version > earlier_version).then_some(version))
                })?;
            if let Some(version) = raised_version {
                let writer = &self.snapshots.writer;
                writer
                    .commit_write(move |transaction| raise_format_version(transaction, version))
                    .await?;
            }
            self.replica.changed.notify_one();
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotStore {
        self.snapshots.clone()
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        data: SnapshotData,
    ) -> io::Result<()> {
        let image = data.clone();
        let state = self.snapshots.executor.run_blocking(move || decode_state(&image)).await;
        let state = state.map_err(io::Error::other)?;
        self.snapshots.save_snapshot(Snapshot { meta: meta.clone(), snapshot: data }).await?;
        self.replica.lock().replace_state(meta, state);
        self.replica.changed.notify_one();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.snapshots.current.lock().await.as_ref().map(|(_, snapshot)| snapshot.clone()))
    }
}

#[cfg(test)]
mod tests {
    use flatwire_model::{ClusterVersion, Network};

    use super::*;
    use crate::ledger::{Batch, Command};
    use crate::storage::format::encode_image;

    const LATER_VERSION: ClusterVersion = ClusterVersion(ClusterVersion::LATEST.0 + 1);

    #[tokio::test]
    async fn wait_for_the_lock_does_not_block_its_thread() {
        use futures_util::FutureExt;

        let replica = SharedReplica::new(ActivityRecorder::default());
        replica.run_locked(|_| assert!(replica.wait_for_lock().now_or_never().is_none()));
        assert!(replica.wait_for_lock().now_or_never().is_some());
    }

    #[test]
    fn later_cluster_version_stops_the_replica_and_is_no_divergence() {
        let (operator, closed_flows) = Default::default();
        let commands =
            vec![Command::CommitNetwork { cluster_version: LATER_VERSION, operator, closed_flows }];
        let entry = Entry {
            log_id: LogId::new(LeaderId { term: 1, node_id: Default::default() }, 1),
            payload: EntryPayload::Normal(Arc::new(Batch { commands, ..Batch::default() })),
        };
        let replica = SharedReplica::new(ActivityRecorder::default());
        let mut replica = replica.lock();
        let error = replica.apply_entry(entry).unwrap_err();
        assert!(error.to_string().starts_with("unsupported cluster_version 6"), "{error}");
        assert!(replica.divergence.is_none() && replica.last_applied.is_none());

        let mut network = Network::default();
        network.cluster_version = LATER_VERSION;
        let image = encode_image(&LedgerState::new(Arc::new(network)).to_image());
        assert!(matches!(decode_state(&image), Err(PlannerError::UnsupportedFormat(13))));
    }
}
