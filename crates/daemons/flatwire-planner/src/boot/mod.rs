//! The boot rule. A planner cannot detect that its disk is old, so after every boot it stays out of
//! Raft until its peers or its relay have bounded what it may have lost. See `protocol.md`.

mod gate;
#[cfg(test)]
mod model;
mod poll;
mod rule;
mod voter_reset;
mod watermark;

use std::collections::BTreeSet;
use std::time::Duration;

use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use openraft::{RaftLogReader, StorageHelper};
use tokio::time::sleep;

pub(crate) use gate::{BootGate, MemberReport};
use gate::{Stage, create_report};
pub(crate) use poll::Poller;
use poll::Round;
pub(crate) use watermark::Watermark;

use crate::PlannerError;
use crate::raft::{
    LogStore, Raft, StateMachine, Vote, compute_heartbeat_interval_ms, create_config, list_members,
};
use crate::storage::{Storage, tables};

const FLOOR_CHECK_INTERVAL: Duration = Duration::from_millis(10);
const REPOLL_INTERVAL: Duration = Duration::from_secs(1);

/// Obtains a clearance, stores its vote, and starts Raft with elections disabled.
pub(crate) async fn start_raft(
    poller: &Poller,
    gate: &BootGate,
    storage: &Storage,
    mut log_store: LogStore,
    mut state_machine: StateMachine,
) -> Result<Raft, PlannerError> {
    let vote = log_store.read_vote().await?.map(|vote| vote.leader_id);
    let last_purged_or_stored = log_store.get_log_state().await?.last_log_id;
    // A crash between installing a snapshot and purging the log leaves the snapshot ahead.
    let last_log_id = last_purged_or_stored.max(state_machine.get_last_applied());
    let membership = StorageHelper::new(&mut log_store, &mut state_machine).get_membership().await;
    let membership = membership.map_err(PlannerError::from_consensus)?;
    let report = create_report(vote, last_log_id, &membership);
    // A sole voter with an old disk may have committed entries that the group never had.
    let mut unknown_planners = list_members(&poller.network);
    unknown_planners.retain(|id| {
        report.voters.iter().eq([&poller.id]) && membership.effective().get_node(id).is_none()
    });
    let local = MemberReport { ledger_id: storage.read_value(tables::LEDGER_ID_KEY)?, report };
    gate.set_stage(Stage::Suspect(local.clone()));

    let mut round = poller.obtain_clearance(local, &unknown_planners).await?;
    let voter_reset = voter_reset::plan_voter_reset(poller, membership.effective(), &mut round);
    let Round { ledger_id, clearance, .. } = round;
    poller.rpc.watermark.set_clearance(ledger_id, clearance);
    // A barrier can end before the local log, whose entries Raft acknowledges without another write.
    poller.rpc.watermark.raise_floor(last_log_id);
    vote.into_iter().for_each(|vote| poller.rpc.watermark.raise_vote(vote));
    storage.write_transaction(|transaction| {
        tables::write_value(transaction, tables::LEDGER_ID_KEY, &ledger_id)
    })?;
    if Some(clearance.vote) > vote {
        log_store.save_vote(&Vote { leader_id: clearance.vote, committed: false }).await?;
    }
    if let Some(entry) = voter_reset {
        if last_purged_or_stored < last_log_id {
            log_store.purge(clearance.floor).await?;
        }
        log_store.blocking_append([entry]).await.map_err(PlannerError::from_consensus)?;
    }
    state_machine.set_boot_vote(clearance.vote);
    let config = create_config(compute_heartbeat_interval_ms(&poller.network));
    let raft = Raft::new(poller.id, config, poller.rpc.clone(), log_store, state_machine);
    let raft = raft.await.map_err(PlannerError::from_consensus)?;
    gate.set_stage(Stage::Cleared { raft: raft.clone(), ledger_id, floor: clearance.floor });
    Ok(raft)
}

/// Replaces a stopped Raft node by one with other timers; openraft cannot change them.
pub(crate) async fn restart_raft(
    poller: &Poller,
    gate: &BootGate,
    heartbeat_interval_ms: u64,
    log_store: LogStore,
    state_machine: StateMachine,
) -> Result<Raft, PlannerError> {
    // A new node takes its whole log for durable.
    log_store.flush_writes().await?;
    let raft = Raft::new(
        poller.id,
        create_config(heartbeat_interval_ms),
        poller.rpc.clone(),
        log_store,
        state_machine,
    );
    let raft = raft.await.map_err(PlannerError::from_consensus)?;
    gate.replace_raft(raft.clone());
    Ok(raft)
}

/// Waits until the local log reaches the floor, and then enables elections.
pub(crate) async fn wait_until_trusted(
    poller: &Poller,
    gate: &BootGate,
    raft: &Raft,
) -> Result<(), PlannerError> {
    let reach_floor = async {
        while !gate.reaches_floor(read_local_report(gate).await?.report.last_log_id) {
            sleep(FLOOR_CHECK_INTERVAL).await;
        }
        raft.runtime_config().elect(true);
        Ok(())
    };
    tokio::select! {
        biased;
        result = reach_floor => result,
        result = lower_floor(poller, gate, raft) => result,
    }
}

/// The floor can be an uncommitted entry that its only holder loses afterwards. Any clearance
/// obtained after the boot is valid, so a later and lower floor replaces it.
async fn lower_floor(poller: &Poller, gate: &BootGate, raft: &Raft) -> Result<(), PlannerError> {
    loop {
        sleep(REPOLL_INTERVAL).await;
        let Round { ledger_id, clearance, .. } =
            poller.obtain_clearance(read_local_report(gate).await?, &BTreeSet::new()).await?;
        if !gate.reaches_floor(Some(clearance.floor)) {
            gate.set_stage(Stage::Cleared {
                raft: raft.clone(),
                ledger_id,
                floor: clearance.floor,
            });
        }
    }
}

async fn read_local_report(gate: &BootGate) -> Result<MemberReport, PlannerError> {
    gate.read_report()
        .await
        .ok_or_else(|| PlannerError::from_consensus("Raft stopped during the boot"))
}
