//! Publications of cluster version 1.
//!
//! There every replica runs the admission test on a publication when it applies the entry. Another
//! release's test can give another result, so a stored log is replayed with the outcomes that it shows.

use std::collections::BTreeMap;
use std::sync::Arc;

use openraft::EntryPayload;

use super::{Batch, Command};
use crate::raft::Entry;

/// Iterates over the log index and batch of each of the newly decoded `entries`.
pub(crate) fn iter_batches(entries: &mut [Entry]) -> impl Iterator<Item = (u64, &mut Batch)> {
    entries.iter_mut().filter_map(|entry| {
        let EntryPayload::Normal(batch) = &mut entry.payload else { return None };
        Some((entry.log_id.index, Arc::get_mut(batch).expect("a decoded batch is not shared")))
    })
}

/// Replaces each publication by its outcome, which the first summary of the leader's ledger at or after
/// its index shows. Without one the command stays, and is tested again: its leader had tested it before
/// it entered the log.
pub(crate) fn resolve_publications(entries: &mut [Entry]) {
    let summaries = iter_batches(entries).filter_map(|(_, batch)| batch.leader_state);
    let versions =
        BTreeMap::from_iter(summaries.map(|(index, summary)| (index, summary.network_version)));
    for (log_index, batch) in iter_batches(entries) {
        let Some((_, &later_version)) = versions.range(log_index..).next() else { break };
        for command in &mut batch.commands {
            if let Command::StageNetwork { version, .. }
            | Command::StageNetworkWithQuotas { version, .. }
            | Command::PublishNetwork { version, .. } = *command
            {
                *command = match later_version == version {
                    true => Command::ReplayPublication { quota_scope: command.to_quota_scope() },
                    false => Command::UploadNetwork { offset: 0, bytes: Vec::new() },
                };
            }
        }
    }
}
