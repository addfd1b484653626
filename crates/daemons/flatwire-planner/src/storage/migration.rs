//! The migration of a database from format versions 1 to 7.

use std::sync::Arc;

use flatwire_control::messages::decode;
use flatwire_model::{ClusterVersion, PlannerId};
use openraft::impls::Membership;
use openraft::{EmptyNode, EntryPayload};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::format::{FIRST_GATED_FORMAT, encode_image};
use super::tables::{self, SnapshotHeader};
use super::{LedgerId, Storage};
use crate::PlannerError;
use crate::ledger::previous_version::{iter_batches, resolve_publications};
use crate::ledger::{Batch, Command, LedgerImage, version_1, version_2, version_6, version_7};
use crate::raft::{self, LogId, Vote};

#[derive(Deserialize)]
enum Payload<B> {
    Blank,
    Normal(B),
    Membership(Membership<PlannerId, EmptyNode>),
}

#[derive(Deserialize)]
struct Entry<B> {
    log_id: LogId,
    payload: Payload<B>,
}

impl<B: Into<Batch>> From<Entry<B>> for raft::Entry {
    fn from(Entry { log_id, payload }: Entry<B>) -> Self {
        let payload = match payload {
            Payload::Blank => EntryPayload::Blank,
            Payload::Normal(batch) => EntryPayload::Normal(Arc::new(batch.into())),
            Payload::Membership(membership) => EntryPayload::Membership(membership),
        };
        Self { log_id, payload }
    }
}

impl Storage {
    pub(super) fn migrate_from_version_1(&self) -> Result<(), PlannerError> {
        self.migrate_rows::<version_1::Batch>(1, |bytes| {
            decode::<version_1::LedgerImage>(bytes)?.try_into().ok()
        })
    }

    /// Migrates from a `format_version` of 2 to 7.
    pub(super) fn migrate_from_version(&self, format_version: u32) -> Result<(), PlannerError> {
        let decode_image = |bytes: &[u8]| {
            version_6::decode_with_image::<version_6::LedgerImage>(format_version, bytes)
                .map(Into::into)
        };
        match format_version {
            2 => self.migrate_rows::<version_2::Batch>(format_version, decode_image),
            7 => self.migrate_rows::<Batch>(format_version, |bytes| {
                decode::<version_7::LedgerImage>(bytes).map(Into::into)
            }),
            _ => self.migrate_rows::<Batch>(format_version, decode_image),
        }
    }

    /// Rewrites every row of `format_version`, whose batches have type `B`, in [`FIRST_GATED_FORMAT`].
    /// It is one transaction, so a crash leaves either version.
    fn migrate_rows<B: DeserializeOwned + Into<Batch>>(
        &self,
        format_version: u32,
        decode_image: impl Fn(&[u8]) -> Option<LedgerImage>,
    ) -> Result<(), PlannerError> {
        let mut entries: Vec<_> =
            self.read_entries::<Entry<B>>()?.into_iter().map(Into::into).collect();
        if format_version < 3 {
            fix_network_outcomes(&mut entries, format_version);
        } else {
            fix_publication_outcomes(&mut entries);
        }
        let ledger_id: Option<LedgerId> = self.read_value(tables::LEDGER_ID_KEY)?;
        let vote: Option<Vote> = self.read_value(tables::VOTE_KEY)?;
        let purged_log_id: Option<LogId> = self.read_value(tables::PURGED_KEY)?;
        let snapshot = self.read_snapshot()?.map(|(snapshot_number, snapshot)| {
            let image = ClusterVersion::V1.with_encoding(|| decode_image(&snapshot.snapshot));
            let header =
                SnapshotHeader { snapshot_number: snapshot_number + 1, meta: snapshot.meta };
            image
                .map(|image| (header, encode_image(&image)))
                .ok_or(PlannerError::Malformed("snapshot"))
        });
        let snapshot = snapshot.transpose()?;
        self.write_transaction(|transaction| {
            // A crash may have left the chunks of an incomplete snapshot.
            transaction.open_table(tables::SNAPSHOT_CHUNKS)?.retain(|_, _| false)?;
            ledger_id
                .iter()
                .try_for_each(|id| tables::write_value(transaction, tables::LEDGER_ID_KEY, id))?;
            vote.iter()
                .try_for_each(|vote| tables::write_value(transaction, tables::VOTE_KEY, vote))?;
            purged_log_id
                .iter()
                .try_for_each(|id| tables::write_value(transaction, tables::PURGED_KEY, id))?;
            tables::append_entries(transaction, &entries)?;
            if let Some((header, image)) = &snapshot {
                tables::write_snapshot(transaction, header, image)?;
            }
            tables::raise_format_version(transaction, ClusterVersion::V1)
        })?;
        tracing::info!(
            "migrated the ledger from format version {format_version} to {FIRST_GATED_FORMAT}"
        );
        Ok(())
    }
}

/// Replaces each `StageNetwork` by its outcome, which this release's admission test could change. The
/// outcome shows in the network version of later batches. Without one, the command has no effect:
/// if a node has received the version, it has a commit proof, and the leader adopts it. Format
/// version 1 had no such proofs, so there the command stays. If another replica's log continues
/// and shows another outcome, [`SummaryHistory`](crate::ledger::divergence::SummaryHistory) detects that.
fn fix_network_outcomes(entries: &mut [raft::Entry], format_version: u32) {
    // The version in effect at the next `StageNetwork`, or else at the end of the log.
    let mut later_version = None;
    for entry in entries.iter_mut().rev() {
        let EntryPayload::Normal(batch) = &mut entry.payload else { continue };
        let batch = Arc::get_mut(batch).expect("a decoded batch is not shared");
        for command in &mut batch.commands {
            if let Command::AdoptNetwork { .. } = command {
                later_version = None;
            }
            let Command::StageNetwork { version, .. } = *command else { continue };
            match later_version.take() {
                Some(later) if later >= version => {
                    *command = Command::StageAcceptedNetwork { version }
                }
                None if format_version == 1 => {}
                _ => *command = Command::UploadNetwork { offset: 0, bytes: Vec::new() },
            }
        }
        // The first batch of a tenure has no version.
        later_version =
            later_version.or((batch.network_version > 0).then_some(batch.network_version));
    }
}

/// Resolves the publications of formats 3 to 7, and removes the summaries. If this release derived another
/// ledger in some other way, every replica would take its own for damaged. The first entry of this release
/// still compares the replicas.
fn fix_publication_outcomes(entries: &mut [raft::Entry]) {
    resolve_publications(entries);
    iter_batches(entries).for_each(|(_, batch)| batch.leader_state = None);
}

#[cfg(test)]
mod tests {
    use flatwire_config::{KeyKind, SecretKey, SignedNetwork};
    use flatwire_control::operator::{compress_network, decompress_network as decompress};
    use flatwire_model::{NS_PER_S, Network};

    use super::*;
    use crate::storage::format::decode_image;
    use crate::{Backup, LedgerState};

    /// The log of 0.4.0 has a refused version 2 that later releases would accept, and that of 0.5.0
    /// has a version 3 that 0.4.0 would refuse. That of 0.9.0 has a version 2 that closes a flow past its
    /// `max_flows`, and ends in the transition to version 3. That of 0.10.0 has two versions, services and
    /// circuits, and needs no migration, like those of 0.11.0 to 0.14.0 in formats 9 to 12. Each backup is that release's state after its log.
    #[test]
    fn migrated_logs_give_the_state_that_their_release_derived() {
        for (release, network_version, flow_count, format) in [
            ("0.4.0", 1, 77, FIRST_GATED_FORMAT),
            ("0.5.0", 3, 80, FIRST_GATED_FORMAT),
            ("0.9.0", 3, 3, FIRST_GATED_FORMAT),
            ("0.10.0", 3, 5, FIRST_GATED_FORMAT),
            ("0.11.0", 3, 4, 9),
            ("0.12.0", 3, 6, 10),
            ("0.13.0", 3, 5, 11),
            ("0.14.0", 3, 5, 12),
        ] {
            let read_fixture = |extension| {
                let directory = env!("CARGO_MANIFEST_DIR");
                std::fs::read(format!("{directory}/tests/fixtures/release-{release}.{extension}"))
                    .unwrap()
            };
            let directory = tempfile::tempdir().unwrap();
            let database = decompress(&read_fixture("redb.deflate")).unwrap();
            std::fs::write(directory.path().join("ledger.redb"), database).unwrap();
            drop(Storage::open_directory(&directory).unwrap());

            let storage = Storage::open_directory(&directory).unwrap();
            // The row of the format version has no checksum.
            let unchecked = Storage { checksum_bytes: 0, ..storage.clone() };
            assert_eq!(unchecked.read_value(tables::FORMAT_VERSION_KEY).unwrap(), Some(format));
            let (_, snapshot) = storage.read_snapshot().unwrap().unwrap();
            let mut state =
                LedgerState::from_image(decode_image(&snapshot.snapshot).unwrap()).unwrap();
            let mut entries = storage.read_entries::<raft::Entry>().unwrap();
            resolve_publications(&mut entries);
            for entry in entries {
                if let EntryPayload::Normal(batch) = entry.payload {
                    state.apply_batch(batch, 0);
                }
            }
            assert_eq!(
                (state.get_network().version, state.count_open_flows()),
                (network_version, flow_count)
            );
            let expected =
                Backup::from_bytes(&read_fixture("backup")).unwrap().into_state().unwrap();
            assert_eq!(state.get_network(), expected.get_network());
            let list_grants = |state: &LedgerState| {
                Vec::from_iter(state.iter_flows().map(|record| record.grant.clone()))
            };
            assert_eq!(list_grants(&state), list_grants(&expected));
        }
    }

    /// The version has a signer and latencies that the admission test refuses, as another release's test might not.
    #[test]
    fn publication_keeps_the_outcome_that_the_leader_derived() {
        let backup = include_bytes!("../../tests/fixtures/release-0.9.0.backup");
        let key = SecretKey::generate(KeyKind::Authority);
        let create_state = || Backup::from_bytes(backup).unwrap().into_state().unwrap();
        let mut next = Network::clone(create_state().get_committed_network());
        next.version += 1;
        next.links.iter_mut().for_each(|link| link.latency_ns = NS_PER_S);
        let archive = compress_network(&SignedNetwork::sign(&next, &key).unwrap().to_bytes());
        for leader_version in [next.version - 1, next.version] {
            let mut summary = create_state().to_summary();
            summary.network_version = leader_version;
            let commands = vec![
                Command::UploadNetwork { offset: 0, bytes: archive.clone() },
                Command::PublishNetwork {
                    version: next.version,
                    operator: String::new(),
                    is_forced: false,
                },
            ];
            // The second batch was proposed before its leader had applied the first.
            let mut entries = [
                (1, Batch { commands, ..Batch::default() }),
                (
                    2,
                    Batch {
                        leader_state: Some((0, create_state().to_summary())),
                        ..Batch::default()
                    },
                ),
                (3, Batch { leader_state: Some((2, summary)), ..Batch::default() }),
            ]
            .map(|(index, batch)| create_entry(index, batch));
            fix_publication_outcomes(&mut entries);
            let mut state = create_state();
            for entry in entries {
                let EntryPayload::Normal(batch) = entry.payload else { unreachable!() };
                state.apply_batch(batch, 0);
            }
            assert_eq!(
                (state.get_network().version, state.count_open_flows()),
                (leader_version, 3)
            );
        }
    }

    fn create_entry(index: u64, batch: Batch) -> raft::Entry {
        raft::Entry {
            log_id: LogId::new(raft::LeaderId { term: 1, node_id: PlannerId(0) }, index),
            payload: EntryPayload::Normal(Arc::new(batch)),
        }
    }

    #[test]
    fn staged_versions_keep_the_outcome_that_later_batches_show() {
        let create_stage =
            |version| Command::StageNetwork { version, operator: String::new(), is_forced: false };
        let batches = [
            (1, vec![create_stage(2)]),
            (1, vec![create_stage(2)]),
            (1, vec![]),
            (0, vec![]),
            (2, vec![create_stage(3)]),
        ];
        let mut entries = batches.map(|(network_version, commands)| {
            create_entry(1, Batch { network_version, commands, ..Batch::default() })
        });
        let no_effect = Command::UploadNetwork { offset: 0, bytes: Vec::new() };
        for (format_version, last_command) in [(1, create_stage(3)), (2, no_effect.clone())] {
            fix_network_outcomes(&mut entries, format_version);
            let commands = entries.iter().flat_map(|entry| match &entry.payload {
                EntryPayload::Normal(batch) => batch.commands.clone(),
                _ => Vec::new(),
            });
            let expected =
                [no_effect.clone(), Command::StageAcceptedNetwork { version: 2 }, last_command];
            assert_eq!(Vec::from_iter(commands), expected);
        }
    }
}
