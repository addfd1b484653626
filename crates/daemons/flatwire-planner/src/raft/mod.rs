//! The adapters between openraft and this crate's storage, ledger and transport.

mod client;
mod election_delay;
mod failover;
mod handover;
mod heartbeat;
mod link_view;
mod log_store;
pub(crate) mod membership;
mod quorum_contact;
mod read_barrier;
#[cfg(test)]
mod recorded_formats;
mod rollback_check;
mod runtime;
mod server;
mod snapshot;
mod state_machine;
#[cfg(test)]
mod storage_suite;
mod timing;
pub(crate) mod transfer_timeout;
mod version_keys;
mod watch;

use std::collections::BTreeSet;
use std::sync::Arc;

use flatwire_model::{AdminState, Network, PlannerId};
use openraft::type_config::alias;
use openraft::{Config, SnapshotPolicy};
use openraft_rt::deterministic_rng::DeterministicRng;

pub(crate) use client::{PeerClient, PeerRequest};
pub(crate) use election_delay::ElectionDelay;
pub(crate) use failover::{Failover, FailureHint, HintKind};
pub(crate) use handover::Reachability;
pub(crate) use heartbeat::{LatestHeartbeats, confirm_leadership};
pub(crate) use link_view::{LinkReport, LinkView};
pub(crate) use log_store::LogStore;
pub(crate) use quorum_contact::QuorumContact;
pub(crate) use read_barrier::wait_for_read_barrier;
pub(crate) use rollback_check::RollbackCheck;
pub(crate) use server::PeerServer;
pub(crate) use state_machine::{Replica, SharedReplica, StateMachine};
pub(crate) use timing::{compute_heartbeat_interval_ms, wait_for_slower_network};
pub(crate) use version_keys::VersionKeys;

use crate::ledger::Batch;

/// Spawns tasks whose election timeouts derive from the planner's seed.
pub(crate) type Runtime = DeterministicRng<runtime::OrderedRuntime>;

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Arc<Batch>,
        R = (),
        NodeId = PlannerId,
        Node = openraft::EmptyNode,
        AsyncRuntime = Runtime,
);

pub(crate) type Raft = openraft::Raft<Types, StateMachine>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LeaderId = alias::LeaderIdOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
/// An encoded ledger image.
pub(crate) type SnapshotData = Arc<Vec<u8>>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, SnapshotData>;

/// Returns the Raft settings for an interval in milliseconds. A follower campaigns after the leader's lease
/// (`election_timeout_max`) plus one election timeout: 6 to 8 intervals after the last heartbeat.
pub(crate) fn create_config(heartbeat_interval: u64) -> Arc<Config> {
    let config = Config {
        cluster_name: "flatwire".into(),
        heartbeat_interval,
        election_timeout_min: 2 * heartbeat_interval,
        election_timeout_max: 4 * heartbeat_interval,
        enable_pre_vote: Some(true),
        // The wait after a failed call doubles up to the second value.
        backoff: Some("50ms ...200ms".into()),
        snapshot_policy: SnapshotPolicy::Never,
        // The boot rule enables elections, and makes it safe for a follower's log to shrink.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        ..Config::default()
    };
    Arc::new(config.validate().expect("the Raft settings are valid"))
}

/// Returns the planners that `network` does not mark as removed.
pub(crate) fn list_members(network: &Network) -> BTreeSet<PlannerId> {
    let planners = network.planners.iter().enumerate();
    planners
        .filter(|(_, planner)| planner.state != AdminState::Removed)
        .map(|(index, _)| PlannerId::from_index(index))
        .collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn replication_backoff_stays_within_200_ms() {
        let delays = super::create_config(50).build_backoff().take(5);
        assert_eq!(Vec::from_iter(delays.map(|delay| delay.as_millis())), [50, 100, 200, 200, 200]);
    }
}
