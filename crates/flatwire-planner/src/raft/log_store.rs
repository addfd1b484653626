//! The Raft log. Reads are served from memory; writes are acknowledged only once durable.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;

use super::{Entry, LogId, Types, Vote};
use crate::PlannerError;
use crate::storage::{Storage, Writer, tables};

/// A replication request takes no further entry once it has this many commands.
const MAX_REQUEST_COMMAND_COUNT: usize = 2_048;

struct Log {
    vote: Option<Vote>,
    last_purged_log_id: Option<LogId>,
    entries: BTreeMap<u64, Entry>,
}

#[derive(Clone)]
pub(crate) struct LogStore {
    log: Arc<Mutex<Log>>,
    writer: Writer,
}

impl LogStore {
    pub fn load(storage: &Storage, writer: Writer) -> Result<Self, PlannerError> {
        let entries = storage.read_entries()?.into_iter();
        let log = Log {
            vote: storage.read_value(tables::VOTE_KEY)?,
            last_purged_log_id: storage.read_value(tables::PURGED_KEY)?,
            entries: entries.map(|entry| (entry.log_id.index, entry)).collect(),
        };
        Ok(Self { log: Arc::new(Mutex::new(log)), writer })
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
            let has_room = command_count < MAX_REQUEST_COMMAND_COUNT;
            if let EntryPayload::Normal(batch) = &entry.payload {
                command_count += batch.commands.len();
            }
            has_room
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
        let vote = *vote;
        self.writer
            .commit_write(move |transaction| {
                tables::write_value(transaction, tables::VOTE_KEY, &vote)
            })
            .await?;
        self.log.lock().vote = Some(vote);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
        I::IntoIter: Send,
    {
        let entries: Vec<_> = entries.into_iter().collect();
        let indexed_entries = entries.iter().map(|entry| (entry.log_id.index, entry.clone()));
        self.log.lock().entries.extend(indexed_entries);
        self.writer.submit_write(
            move |transaction| tables::append_entries(transaction, &entries),
            |result| callback.io_completed(result),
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
            log.entries = log.entries.split_off(&(log_id.index + 1));
            log.last_purged_log_id = Some(log_id);
        }
        self.writer
            .commit_write(move |transaction| tables::purge_entries(transaction, log_id))
            .await
    }
}
