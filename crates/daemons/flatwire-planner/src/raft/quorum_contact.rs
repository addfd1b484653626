//! Counts the periods in which a leader hears from no majority. The others may have elected another
//! leader in such a period, and a follower that was rolled back since does not remember that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flatwire_model::PlannerId;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Raft;
use super::rollback_check::get_max_silence;

#[derive(Default)]
struct ContactState {
    peers: Vec<PlannerId>,
    max_silence: Duration,
    reply_times: BTreeMap<PlannerId, Instant>,
    /// The time at which this planner last led or followed.
    contact_time: Option<Instant>,
    has_quorum: bool,
    outage_count: u32,
}

/// Clones share their state.
#[derive(Clone, Default)]
pub(crate) struct QuorumContact(Arc<Mutex<ContactState>>);

impl QuorumContact {
    /// Reads the voters and the heartbeat interval of `raft`.
    pub(crate) fn update_config(&self, raft: &Raft) {
        let peers = raft.voter_ids().filter(|id| id != raft.node_id()).collect();
        let mut state = self.0.lock();
        (state.peers, state.max_silence) = (peers, get_max_silence(raft));
    }

    pub(super) fn record_contact(&self) {
        self.0.lock().contact_time = Some(Instant::now());
    }

    pub(super) fn get_silence_ms(&self) -> u64 {
        self.0.lock().contact_time.map_or(u64::MAX, |time| time.elapsed().as_millis() as u64)
    }

    pub(super) fn record_reply(&self, peer: PlannerId) {
        self.count_outages();
        self.0.lock().reply_times.insert(peer, Instant::now());
        self.count_outages();
    }

    /// The count includes an outage that is in progress.
    pub(super) fn count_outages(&self) -> u32 {
        let mut state = self.0.lock();
        let reply_times = state.peers.iter().filter_map(|peer| state.reply_times.get(peer));
        let recent_count = reply_times.filter(|time| time.elapsed() <= state.max_silence).count();
        let has_quorum = 2 * recent_count >= state.peers.len();
        state.outage_count += u32::from(state.has_quorum && !has_quorum);
        state.has_quorum = has_quorum;
        state.outage_count
    }
}
