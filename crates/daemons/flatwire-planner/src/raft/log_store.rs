//! The Raft log. Reads are served from memory; writes are acknowledged only once durable.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{ElectionDelay, Entry, LogId, Types, Vote};
use crate::boot::Watermark;
use crate::ledger::previous_version::resolve_publications;
use crate::storage::{Storage, Writer, tables};
use crate::{PlannerError, SimulatedWriteTimes};

/// A replication request takes no further entry once it has this many commands.
const MAX_REQUEST_COMMAND_COUNT: usize = 2_048;
/// Most purged entries that one append deletes. Deleting them all at once would block the log.
const MAX_DELETED_ENTRY_COUNT: usize = 16;

struct Log {
    vote: Option<Vote>,
    last_purged_log_id: Option<LogId>,
    entries: BTreeMap<u64, Entry>,
    /// Purged entries that are still on the disk.
    purged_entries: BTreeMap<u64, Entry>,
}

#[derive(Clone)]
pub(crate) struct LogStore {
    log: Arc<Mutex<Log>>,
    writer: Writer,
    pub election_delay: ElectionDelay,
    pub simulated_write_times: SimulatedWriteTimes,
    pub watermark: Watermark,
}

impl LogStore {
    pub(crate) fn load(storage: &Storage, writer: Writer) -> Result<Self, PlannerError> {
        let mut entries = storage.read_entries::<Entry>()?;
        resolve_publications(&mut entries);
        let log = Log {
            vote: storage.read_value(tables::VOTE_KEY)?,
            last_purged_log_id: storage.read_value(tables::PURGED_KEY)?,
            entries: entries.into_iter().map(|entry| (entry.log_id.index, entry)).collect(),
            purged_entries: BTreeMap::new(),
        };
        Ok(Self {
            log: Arc::new(Mutex::new(log)),
            writer,
            election_delay: ElectionDelay::default(),
            simulated_write_times: SimulatedWriteTimes::default(),
            watermark: Watermark::default(),
        })
    }

    /// Waits until every appended entry is durable.
    pub(crate) async fn flush_writes(&self) -> io::Result<()> {
        self.writer.commit_write(|_| Ok(())).await
    }
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        Ok(self.log.lock().entries.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut entries = self.try_get_log_entries(start..end).await?;
        let mut command_count = 0;
        entries.retain(|entry| {
            let has_capacity = command_count < MAX_REQUEST_COMMAND_COUNT;
            if let EntryPayload::Normal(batch) = &entry.payload {
                command_count += batch.compute_weight();
            }
            has_capacity
        });
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.log.lock().vote)
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let log = self.log.lock();
        let last_entry_id = log.entries.last_key_value().map(|(_, entry)| entry.log_id);
        let last_purged_log_id = log.last_purged_log_id;
        Ok(LogState { last_purged_log_id, last_log_id: last_entry_id.or(last_purged_log_id) })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let (vote, start) = (*vote, Instant::now());
        if !self.simulated_write_times.vote.is_zero() {
            tokio::time::sleep(self.simulated_write_times.vote).await;
        }
        self.writer
            .commit_write(move |transaction| {
                tables::write_value(transaction, tables::VOTE_KEY, &vote)
            })
            .await?;
        self.log.lock().vote = Some(vote);
        self.watermark.raise_vote(vote.leader_id);
        self.election_delay.record_vote_write(start);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
        I::IntoIter: Send,
    {
        let entries: Vec<_> = entries.into_iter().collect();
        let indexed_entries = entries.iter().map(|entry| (entry.log_id.index, entry.clone()));
        let mut log = self.log.lock();
        log.entries.extend(indexed_entries);
        let purged_entries = std::iter::from_fn(|| log.purged_entries.pop_first());
        let deleted_entries: Vec<_> = purged_entries.take(MAX_DELETED_ENTRY_COUNT).collect();
        drop(log);
        let delay = self.simulated_write_times.append;
        let (watermark, last_log_id) =
            (self.watermark.clone(), entries.last().map(|entry| entry.log_id));
        self.writer.submit_write(
            move |transaction| {
                if let Some((_, entry)) = deleted_entries.last() {
                    tables::purge_entries(transaction, entry.log_id)?;
                }
                tables::append_entries(transaction, &entries)
            },
            move |result| {
                watermark.raise_floor(last_log_id.filter(|_| result.is_ok()));
                match delay.is_zero() {
                    true => callback.io_completed(result),
                    false => drop(tokio::spawn(async move {
                        tokio::time::sleep(delay).await;
                        callback.io_completed(result)
                    })),
                }
            },
        );
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        let first_index = last_log_id.next_index();
        self.log.lock().entries.split_off(&first_index);
        self.writer
            .commit_write(move |transaction| tables::truncate_entries(transaction, first_index))
            .await
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        {
            let mut log = self.log.lock();
            let kept_entries = log.entries.split_off(&(log_id.index + 1));
            let mut purged_entries = std::mem::replace(&mut log.entries, kept_entries);
            log.last_purged_log_id = Some(log_id);
            if purged_entries.get(&log_id.index).is_some_and(|entry| entry.log_id == log_id)
                && !log.entries.is_empty()
            {
                log.purged_entries.append(&mut purged_entries);
                return Ok(());
            }
            // After a received snapshot, the next entry does not follow those on the disk.
            log.purged_entries.clear();
        }
        self.writer
            .commit_write(move |transaction| tables::purge_entries(transaction, log_id))
            .await
    }
}

#[cfg(test)]
mod tests {
    use openraft::storage::RaftLogStorageExt;

    use super::*;
    use crate::raft::LeaderId;

    fn create_entry(index: u64) -> Entry {
        let leader_id = LeaderId { term: 1, node_id: Default::default() };
        Entry { log_id: LogId::new(leader_id, index), payload: EntryPayload::Blank }
    }

    /// Checks that the stored log is purged up to `purged_index`, and complete from there.
    fn assert_stored(storage: &Storage, purged_index: u64, last_index: u64) {
        let store = LogStore::load(storage, Writer::Inline(storage.clone())).unwrap();
        let log = store.log.lock();
        assert_eq!(log.last_purged_log_id.index(), Some(purged_index));
        assert!(log.entries.keys().copied().eq(purged_index + 1..=last_index));
    }

    #[tokio::test]
    async fn appends_delete_purged_entries_and_leave_no_gap() {
        let storage = Storage::open_backend(redb::backends::InMemoryBackend::new()).unwrap();
        let mut store = LogStore::load(&storage, Writer::Inline(storage.clone())).unwrap();
        store.blocking_append((1..=100).map(create_entry)).await.unwrap();
        store.purge(create_entry(40).log_id).await.unwrap();
        for (purged_index, last_index) in [(16, 101), (32, 102), (40, 103)] {
            store.blocking_append([create_entry(last_index)]).await.unwrap();
            assert_stored(&storage, purged_index, last_index);
        }
        for index in [90, 200] {
            store.purge(create_entry(index).log_id).await.unwrap();
        }
        store.blocking_append([create_entry(201)]).await.unwrap();
        assert_stored(&storage, 200, 201);
    }
}
