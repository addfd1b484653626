//! The migration of a database from format version 1.

use std::sync::Arc;

use flatwire_control::messages::{decode, encode};
use flatwire_model::PlannerId;
use openraft::impls::Membership;
use openraft::{EmptyNode, EntryPayload};
use serde::Deserialize;

use super::tables::{self, SnapshotHeader};
use super::{FORMAT_VERSION, Storage};
use crate::PlannerError;
use crate::ledger::{LedgerImage, version_1};
use crate::raft::{self, LogId};

#[derive(Deserialize)]
enum Payload {
    Blank,
    Normal(version_1::Batch),
    Membership(Membership<PlannerId, EmptyNode>),
}

#[derive(Deserialize)]
struct Entry {
    log_id: LogId,
    payload: Payload,
}

impl From<Entry> for raft::Entry {
    fn from(Entry { log_id, payload }: Entry) -> Self {
        let payload = match payload {
            Payload::Blank => EntryPayload::Blank,
            Payload::Normal(batch) => EntryPayload::Normal(Arc::new(batch.into())),
            Payload::Membership(membership) => EntryPayload::Membership(membership),
        };
        Self { log_id, payload }
    }
}

impl Storage {
    /// Rewrites the log and the snapshot in the current format. It is one transaction, so a crash
    /// leaves either version.
    pub(super) fn migrate_from_version_1(&self) -> Result<(), PlannerError> {
        let entries: Vec<_> = self.read_entries::<Entry>()?.into_iter().map(Into::into).collect();
        let snapshot = self.read_snapshot()?.map(|(generation, snapshot)| {
            let image = decode::<version_1::LedgerImage>(&snapshot.snapshot);
            let image = image.and_then(|image| LedgerImage::try_from(image).ok());
            let header = SnapshotHeader { generation: generation + 1, meta: snapshot.meta };
            image.map(|image| (header, encode(&image))).ok_or(PlannerError::Malformed("snapshot"))
        });
        let snapshot = snapshot.transpose()?;
        self.write_transaction(|transaction| {
            tables::append_entries(transaction, &entries)?;
            if let Some((header, image)) = &snapshot {
                tables::write_snapshot(transaction, header, image)?;
            }
            tables::write_value(transaction, tables::FORMAT_VERSION_KEY, &FORMAT_VERSION)
        })?;
        tracing::info!("migrated the ledger from format version 1 to {FORMAT_VERSION}");
        Ok(())
    }
}
