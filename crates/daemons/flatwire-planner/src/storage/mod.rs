//! The redb database that holds one replica's vote, log and snapshot.

mod checksum;
mod file_format;
pub(crate) mod format;
mod migration;
pub(crate) mod tables;
mod writer;

use std::collections::BTreeSet;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use flatwire_config::file::create_private_directory;
use flatwire_control::messages::decode;
use flatwire_model::Network;
use openraft::impls::Membership;
use redb::{
    Builder, Database, DatabaseError, ReadableDatabase, ReadableTable, StorageBackend,
    WriteTransaction,
};
use serde::de::DeserializeOwned;

use crate::clock::Clock;
use crate::ledger::LedgerState;
use crate::raft::{LeaderId, LogId, Snapshot, SnapshotMeta, StoredMembership, Vote, list_members};
use crate::{PlannerError, epoch};
use format::{FIRST_GATED_FORMAT, LATEST_FORMAT, decode_image, encode_image};
use tables::{LOG, METADATA, SNAPSHOT_CHUNKS, SnapshotHeader};
pub(crate) use writer::Writer;

const DATABASE_FILE_NAME: &str = "ledger.redb";
const DAMAGED_FILE_NAME: &str = "ledger.redb.damaged";
const CACHE_BYTES: usize = 16 << 20;

/// A digest of a ledger's initial snapshot. Replicas with different values never form a group.
pub(crate) type LedgerId = [u8; 8];

/// An open database. It is empty until it is initialized or has joined an existing group.
#[derive(Clone, Debug)]
pub struct Storage {
    database: Arc<Database>,
    /// The length of the checksum that ends each row, which is verified when the database is opened.
    checksum_bytes: usize,
}

/// Without the integrity check, redb trusts the pages of a file that was closed cleanly.
fn create_builder() -> Builder {
    let mut builder = Builder::new();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    builder
}

/// Returns the first log identifier, and the snapshot metadata that makes the planners of `network` voters.
fn create_initial_meta(network: &Network) -> (LogId, SnapshotMeta) {
    let log_id = LogId::new(LeaderId { term: 0, node_id: Default::default() }, 0);
    let membership = Membership::new_with_defaults(vec![list_members(network)], BTreeSet::new());
    let last_membership = StoredMembership::new(Some(log_id), membership);
    (log_id, SnapshotMeta { last_log_id: Some(log_id), last_membership })
}

impl Storage {
    /// Opens the database in `state_directory`, and creates an empty one if there is none.
    pub fn open_directory(state_directory: impl AsRef<Path>) -> Result<Self, PlannerError> {
        let state_directory = state_directory.as_ref();
        create_private_directory(state_directory)?;
        let path = state_directory.join(DATABASE_FILE_NAME);
        let database = create_builder().create(&path);
        if database.is_err()
            && let Some(version) = file_format::read_other_version(&path)
        {
            return Err(PlannerError::UnsupportedDatabaseFormat(version));
        }
        let storage = Self::from_database(database)?;
        // A power loss must not drop the directory entries that lead to the file.
        for directory in [state_directory, &state_directory.join("..")] {
            File::open(directory)?.sync_all()?;
        }
        Ok(storage)
    }

    /// Like [`Self::open_directory`], but renames a damaged database and starts empty. The boot rule
    /// then makes the planner copy the ledger from the others.
    pub(crate) fn open_or_replace(state_directory: &Path) -> Result<Self, PlannerError> {
        match Self::open_directory(state_directory) {
            Err(error @ PlannerError::DamagedLedger(_)) => {
                Self::replace_file(state_directory, &error)
            }
            result => result,
        }
    }

    /// Replaces the ledger of a stopped planner by an empty one. Its vote moves the group to a new
    /// epoch, so that relays drop what they have read from the diverged ledger.
    pub(crate) fn replace_diverged_file(
        self,
        state_directory: &Path,
        error: &PlannerError,
    ) -> Result<Self, PlannerError> {
        self.wait_until_unshared();
        let term = self.read_term()?;
        drop(self);
        let storage = Self::replace_file(state_directory, error)?;
        let term = epoch::select_next_term(term, Clock::new(None).read_unix_time_ms());
        let vote = Vote::new(term, epoch::NONEXISTENT_PLANNER);
        storage.write_transaction(|transaction| {
            tables::write_value(transaction, tables::VOTE_KEY, &vote)
        })?;
        Ok(storage)
    }

    fn read_term(&self) -> Result<u64, PlannerError> {
        Ok(self.read_value::<Vote>(tables::VOTE_KEY)?.map_or(0, |vote| vote.leader_id.term))
    }

    /// Renames the database that has failed with `error`, and opens an empty one.
    fn replace_file(state_directory: &Path, error: &PlannerError) -> Result<Self, PlannerError> {
        tracing::error!(%error, "keeping the file as {DAMAGED_FILE_NAME}, and copying the ledger from the other planners");
        std::fs::rename(
            state_directory.join(DATABASE_FILE_NAME),
            state_directory.join(DAMAGED_FILE_NAME),
        )?;
        Self::open_directory(state_directory)
    }

    /// Opens the database on `backend`, such as a simulated disk.
    pub fn open_backend(backend: impl StorageBackend) -> Result<Self, PlannerError> {
        let database = create_builder().create_with_backend(backend);
        Self::from_database(database)
    }

    fn from_database(database: Result<Database, DatabaseError>) -> Result<Self, PlannerError> {
        let database = database.map_err(|error| match redb::Error::from(error) {
            redb::Error::Io(error) if error.raw_os_error().is_some() => {
                PlannerError::Database(error.into())
            }
            error @ (redb::Error::Io(_)
            | redb::Error::Corrupted(_)
            | redb::Error::UpgradeRequired(_)) => PlannerError::DamagedLedger(error.to_string()),
            error => error.into(),
        })?;
        let unchecked = Self { database: Arc::new(database), checksum_bytes: 0 };
        unchecked.write_transaction(tables::create_tables_if_empty)?;
        let format_version = unchecked.read_value(tables::FORMAT_VERSION_KEY)?.unwrap_or(0);
        match format_version {
            1 => unchecked.migrate_from_version_1()?,
            2..=LATEST_FORMAT => {}
            _ => return Err(PlannerError::UnsupportedFormat(format_version)),
        }
        checksum::verify_rows(&unchecked.database.begin_read().map_err(redb::Error::from)?)?;
        let storage = Self { checksum_bytes: checksum::CHECKSUM_BYTES, ..unchecked };
        if (2..FIRST_GATED_FORMAT).contains(&format_version) {
            storage.migrate_from_version(format_version)?;
        }
        Ok(storage)
    }

    fn strip_checksum<'a>(&self, row: &'a [u8]) -> &'a [u8] {
        &row[..row.len().saturating_sub(self.checksum_bytes)]
    }

    /// Blocks until the threads of a stopped planner have finished their writes and dropped their clones.
    pub(crate) fn wait_until_unshared(&self) {
        while Arc::strong_count(&self.database) > 1 {
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
    }

    /// Stores the ledger of a new deployment, which has only its circuits. Fails if the database already holds a ledger.
    pub fn initialize(&self, network: &Network) -> Result<(), PlannerError> {
        let state = LedgerState::with_circuits(Arc::new(network.clone()));
        self.write_initial_state(&state.map_err(PlannerError::InvalidCircuit)?, 0)
    }

    pub(crate) fn check_uninitialized(&self) -> Result<(), PlannerError> {
        match self.read_value::<LedgerId>(tables::LEDGER_ID_KEY)? {
            Some(_) => Err(PlannerError::AlreadyInitialized),
            None => Ok(()),
        }
    }

    /// Stores `state` as the snapshot at the start of the log. Elections continue from `term`.
    pub(crate) fn write_initial_state(
        &self,
        state: &LedgerState,
        term: u64,
    ) -> Result<(), PlannerError> {
        self.check_uninitialized()?;
        let (log_id, meta) = create_initial_meta(state.get_network());
        let image = encode_image(&state.to_image());
        let hash = digest(&SHA256, &image);
        let ledger_id: &LedgerId = hash.as_ref().first_chunk().expect("SHA-256 has 32 bytes");
        Ok(self.write_transaction(|transaction| {
            tables::write_snapshot(
                transaction,
                &SnapshotHeader { snapshot_number: 0, meta },
                &image,
            )?;
            tables::purge_entries(transaction, log_id)?;
            tables::write_value(
                transaction,
                tables::VOTE_KEY,
                &Vote::new(term, Default::default()),
            )?;
            tables::write_value(transaction, tables::LEDGER_ID_KEY, ledger_id)
        })?)
    }

    /// Returns whether the ledger is past epoch 0 and has no log entry.
    pub(crate) fn is_newly_restored(&self) -> Result<bool, PlannerError> {
        let has_entries = self
            .read_transaction(|transaction| Ok(transaction.open_table(LOG)?.first()?.is_some()))?;
        Ok(!has_entries && epoch::from_term(self.read_term()?) > 0)
    }

    /// Makes the planners of a later committed `network` the voters of a restored ledger that has no
    /// log entry yet. Those of the backup may be gone, and could then elect no leader to replace them.
    pub(crate) fn update_restored_voters(&self, network: &Network) -> Result<(), PlannerError> {
        if !self.is_newly_restored()? {
            return Ok(());
        }
        let (_, meta) = create_initial_meta(network);
        if let Some((snapshot_number, snapshot)) = self.read_snapshot()?
            && snapshot.meta.last_log_id == meta.last_log_id
            && let Ok(image) = decode_image(&snapshot.snapshot)
            && image.get_committed_network().version < network.version
        {
            let header = SnapshotHeader { snapshot_number, meta };
            self.write_transaction(|transaction| tables::commit_snapshot(transaction, &header))?;
        }
        Ok(())
    }

    /// Runs `write` in one transaction, which is durable when this returns.
    pub(crate) fn write_transaction(
        &self,
        write: impl FnOnce(&WriteTransaction) -> Result<(), redb::Error>,
    ) -> Result<(), redb::Error> {
        let transaction = self.database.begin_write()?;
        write(&transaction)?;
        transaction.commit()?;
        // redb takes damage to the last transaction for an interrupted write, and undoes it. So the
        // last one is empty.
        Ok(self.database.begin_write()?.commit()?)
    }

    pub(crate) fn read_transaction<T>(
        &self,
        read: impl FnOnce(&redb::ReadTransaction) -> Result<T, redb::Error>,
    ) -> Result<T, redb::Error> {
        read(&self.database.begin_read()?)
    }

    pub(crate) fn read_value<T: DeserializeOwned>(
        &self,
        key: &'static str,
    ) -> Result<Option<T>, PlannerError> {
        let value = self.read_transaction(|transaction| {
            Ok(transaction
                .open_table(METADATA)?
                .get(key)?
                .map(|bytes| decode(self.strip_checksum(bytes.value()))))
        })?;
        value.map(|value| value.ok_or(PlannerError::Malformed(key))).transpose()
    }

    pub(crate) fn read_entries<T: DeserializeOwned>(&self) -> Result<Vec<T>, PlannerError> {
        let entries: Option<_> = self.read_transaction(|transaction| {
            transaction
                .open_table(LOG)?
                .iter()?
                .map(|row| Ok(decode(self.strip_checksum(row?.1.value()))))
                .collect()
        })?;
        entries.ok_or(PlannerError::Malformed("log"))
    }

    /// Returns the current snapshot and its snapshot number.
    pub(crate) fn read_snapshot(&self) -> Result<Option<(u64, Snapshot)>, PlannerError> {
        let Some(SnapshotHeader { snapshot_number, meta }) =
            self.read_value(tables::SNAPSHOT_KEY)?
        else {
            return Ok(None);
        };
        let image = self.read_transaction(|transaction| {
            let mut image = Vec::new();
            let chunks = transaction.open_table(SNAPSHOT_CHUNKS)?;
            for row in chunks.range((snapshot_number, 0)..(snapshot_number + 1, 0))? {
                image.extend_from_slice(self.strip_checksum(row?.1.value()));
            }
            Ok(image)
        })?;
        Ok(Some((snapshot_number, Snapshot { meta, snapshot: Arc::new(image) })))
    }
}
