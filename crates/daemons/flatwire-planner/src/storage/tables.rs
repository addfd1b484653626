//! The tables and the writes to them. Values are encoded with postcard, and end in a checksum.

use flatwire_control::messages::{decode, encode};
use flatwire_model::ClusterVersion;
use redb::{Error, ReadableTable, TableDefinition, WriteTransaction};
use serde::{Deserialize, Serialize};

use super::checksum::append_checksum;
use super::format::{split_image, to_format_version};
use crate::raft::{Entry, LogId, SnapshotMeta};

pub(super) const METADATA: TableDefinition<&str, &[u8]> = TableDefinition::new("metadata");
/// Entries by log index.
pub(super) const LOG: TableDefinition<u64, &[u8]> = TableDefinition::new("log");
/// Parts of ledger images by snapshot number and chunk index.
pub(super) const SNAPSHOT_CHUNKS: TableDefinition<(u64, u64), &[u8]> =
    TableDefinition::new("snapshot_chunks");

/// Slightly below a power of two, to which redb rounds up a value and its page header.
pub(crate) const SNAPSHOT_CHUNK_BYTES: usize = (256 << 10) - 256;

pub(crate) const FORMAT_VERSION_KEY: &str = "format_version";
pub(crate) const LEDGER_ID_KEY: &str = "ledger_id";
pub(crate) const VOTE_KEY: &str = "vote";
pub(crate) const PURGED_KEY: &str = "last_purged_log_id";
pub(super) const SNAPSHOT_KEY: &str = "snapshot";

/// Selects the chunks that form the current snapshot.
#[derive(Serialize, Deserialize)]
pub(crate) struct SnapshotHeader {
    pub snapshot_number: u64,
    pub meta: SnapshotMeta,
}

pub(super) fn create_tables_if_empty(transaction: &WriteTransaction) -> Result<(), Error> {
    if transaction.list_tables()?.next().is_some() {
        return Ok(());
    }
    transaction.open_table(LOG)?;
    transaction.open_table(SNAPSHOT_CHUNKS)?;
    raise_format_version(transaction, ClusterVersion::V1)
}

/// Records that the database has data of `version`, which makes the releases without it refuse the file.
pub(crate) fn raise_format_version(
    transaction: &WriteTransaction,
    version: ClusterVersion,
) -> Result<(), Error> {
    let mut metadata = transaction.open_table(METADATA)?;
    let stored: Option<u32> = metadata.get(FORMAT_VERSION_KEY)?.and_then(|row| decode(row.value()));
    let format_version = to_format_version(version);
    if stored < Some(format_version) {
        metadata.insert(FORMAT_VERSION_KEY, encode(&format_version).as_slice())?;
    }
    Ok(())
}

pub(crate) fn write_value(
    transaction: &WriteTransaction,
    key: &str,
    value: &impl Serialize,
) -> Result<(), Error> {
    transaction
        .open_table(METADATA)?
        .insert(key, append_checksum(&key, &encode(value)).as_slice())?;
    Ok(())
}

pub(crate) fn append_entries(
    transaction: &WriteTransaction,
    entries: &[Entry],
) -> Result<(), Error> {
    let mut log = transaction.open_table(LOG)?;
    for entry in entries {
        let index = entry.log_id.index;
        log.insert(index, append_checksum(&index, &encode(entry)).as_slice())?;
    }
    Ok(())
}

/// Deletes the entries from `first_index` on.
pub(crate) fn truncate_entries(
    transaction: &WriteTransaction,
    first_index: u64,
) -> Result<(), Error> {
    Ok(transaction.open_table(LOG)?.retain_in(first_index.., |_, _| false)?)
}

/// Deletes the entries up to and including `log_id`.
pub(crate) fn purge_entries(transaction: &WriteTransaction, log_id: LogId) -> Result<(), Error> {
    transaction.open_table(LOG)?.retain_in(..=log_id.index, |_, _| false)?;
    write_value(transaction, PURGED_KEY, &log_id)
}

pub(crate) fn write_snapshot_chunk(
    transaction: &WriteTransaction,
    snapshot_number: u64,
    chunk_index: u64,
    chunk: &[u8],
) -> Result<(), Error> {
    let mut chunks = transaction.open_table(SNAPSHOT_CHUNKS)?;
    if chunk_index == 0 {
        raise_format_version(transaction, split_image(chunk).0)?;
        // A crash may have left chunks of an incomplete snapshot with this snapshot number.
        chunks.retain_in((snapshot_number, 0).., |_, _| false)?;
    }
    let key = (snapshot_number, chunk_index);
    chunks.insert(key, append_checksum(&key, chunk).as_slice())?;
    Ok(())
}

/// Makes the chunks of `header.snapshot_number` the current snapshot and deletes earlier ones.
pub(crate) fn commit_snapshot(
    transaction: &WriteTransaction,
    header: &SnapshotHeader,
) -> Result<(), Error> {
    transaction
        .open_table(SNAPSHOT_CHUNKS)?
        .retain_in(..(header.snapshot_number, 0), |_, _| false)?;
    write_value(transaction, SNAPSHOT_KEY, header)
}

/// Makes `image` the current snapshot.
pub(super) fn write_snapshot(
    transaction: &WriteTransaction,
    header: &SnapshotHeader,
    image: &[u8],
) -> Result<(), Error> {
    for (chunk_index, chunk) in (0..).zip(image.chunks(SNAPSHOT_CHUNK_BYTES)) {
        write_snapshot_chunk(transaction, header.snapshot_number, chunk_index, chunk)?;
    }
    commit_snapshot(transaction, header)
}
