//! The checksum that ends each stored value.
//!
//! redb verifies its pages only on request, and a write copies a damaged page under a new checksum.
//! This one is computed once, from the value in memory, and covers the value's key.

use flatwire_control::messages::encode;
use redb::{Key, ReadTransaction, ReadableTable, TableDefinition};
use serde::Serialize;

use super::tables::{FORMAT_VERSION_KEY, LOG, METADATA, SNAPSHOT_CHUNKS};
use crate::PlannerError;

pub(super) const CHECKSUM_BYTES: usize = 4;

fn compute_checksum(key: &impl Serialize, value: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&encode(key));
    hasher.update(value);
    hasher.finalize().to_be_bytes()
}

/// Returns the row that stores `value` under `key`.
pub(super) fn append_checksum(key: &impl Serialize, value: &[u8]) -> Vec<u8> {
    [value, &compute_checksum(key, value)].concat()
}

/// Verifies every row but the format version, which other releases must be able to read.
pub(super) fn verify_rows(transaction: &ReadTransaction) -> Result<(), PlannerError> {
    verify_table(transaction, METADATA, |key| (key != FORMAT_VERSION_KEY).then(|| key.to_owned()))?;
    verify_table(transaction, LOG, Some)?;
    verify_table(transaction, SNAPSHOT_CHUNKS, Some)
}

fn verify_table<K: Key + 'static, T: Serialize + std::fmt::Debug>(
    transaction: &ReadTransaction,
    table: TableDefinition<K, &'static [u8]>,
    select_key: impl Fn(K::SelfType<'_>) -> Option<T>,
) -> Result<(), PlannerError> {
    let rows = transaction.open_table(table).map_err(redb::Error::from)?;
    for row in rows.iter().map_err(redb::Error::from)? {
        let (key, row) = row.map_err(redb::Error::from)?;
        let Some(key) = select_key(key.value()) else { continue };
        let parts = row.value().split_last_chunk();
        if parts.is_none_or(|(value, checksum)| compute_checksum(&key, value) != *checksum) {
            return Err(PlannerError::DamagedLedger(format!(
                "row {key:?} of table {table} fails its checksum"
            )));
        }
    }
    Ok(())
}
