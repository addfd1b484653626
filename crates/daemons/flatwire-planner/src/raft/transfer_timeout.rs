//! The timeout of a request between planners: a base for the distance, and a part for its transfer,
//! which is adapted to the rate of each peer's links.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flatwire_control::RequestError;
use flatwire_model::{ControlPriority, PlannerId};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::rpc::RpcResult;

const MIN_BASE_TIMEOUT: Duration = Duration::from_millis(500);
/// A heartbeat interval is 1.5 round trips. A request can need a handshake, and its reply a commit.
const BASE_TIMEOUT_INTERVAL_COUNT: u32 = 4;
/// Corresponds to 10 kB/s.
const MIN_TIMEOUT_PER_BYTE: Duration = Duration::from_micros(100);
/// Corresponds to about 150 B/s.
const MAX_DOUBLING_COUNT: u32 = 6;
/// Between a leader and a follower, a gap of so many base timeouts means an outage.
const OUTAGE_TIMEOUT_COUNT: u32 = 6;

#[derive(Default)]
struct PeerState {
    /// How often [`MIN_TIMEOUT_PER_BYTE`] is doubled.
    doubling_counts: BTreeMap<ControlPriority, u32>,
    last_datagram_time: Option<Instant>,
    outage_end: Arc<Notify>,
}

/// Clones share their state.
#[derive(Clone, Default)]
pub(crate) struct TransferTimeouts {
    peers: Arc<Mutex<BTreeMap<PlannerId, PeerState>>>,
    heartbeat_interval: Arc<Mutex<Duration>>,
}

impl TransferTimeouts {
    pub(crate) fn set_heartbeat_interval(&self, interval_ms: u64) {
        *self.heartbeat_interval.lock() = Duration::from_millis(interval_ms);
    }

    /// Returns the timeout of a short request.
    pub(super) fn get_base_timeout(&self) -> Duration {
        MIN_BASE_TIMEOUT.max(BASE_TIMEOUT_INTERVAL_COUNT * *self.heartbeat_interval.lock())
    }

    fn get_min_outage_duration(&self) -> Duration {
        OUTAGE_TIMEOUT_COUNT * self.get_base_timeout()
    }

    /// Notes a datagram from `peer`. The timeouts during an outage show nothing about the rate, and
    /// its replies may be lost, so its end cancels the transfers from before it, and those with a doubled timeout.
    pub(crate) fn record_datagram(&self, peer: PlannerId) {
        let mut peers = self.peers.lock();
        let state = peers.entry(peer).or_default();
        let previous = state.last_datagram_time.replace(Instant::now());
        if previous.is_some_and(|time| time.elapsed() >= self.get_min_outage_duration()) {
            state.doubling_counts.clear();
            state.outage_end.notify_waiters();
        }
    }

    /// Awaits `send_request`, which takes the time allowed for the transfer of `byte_count` bytes.
    ///
    /// A timeout doubles that time for later transfers, since the retry has the same size. It is halved
    /// if a quarter would have sufficed. Heartbeats and votes keep the least time.
    pub(super) async fn run_transfer<F: Future<Output = RpcResult>>(
        &self,
        (peer, priority): (PlannerId, ControlPriority),
        byte_count: usize,
        send_request: impl FnOnce(Duration) -> F,
    ) -> RpcResult {
        let (doubling_count, outage_end) = {
            let mut peers = self.peers.lock();
            let state = peers.entry(peer).or_default();
            (state.doubling_counts.get(&priority).copied().unwrap_or(0), state.outage_end.clone())
        };
        let timeout = MIN_TIMEOUT_PER_BYTE * byte_count as u32 * (1 << doubling_count);
        let start = Instant::now();
        let wait_for_outage_end = async {
            if doubling_count == 0 {
                tokio::time::sleep(self.get_min_outage_duration()).await;
            }
            outage_end.notified().await
        };
        let result = tokio::select! {
            biased;
            result = send_request(timeout) => result,
            () = wait_for_outage_end, if priority != ControlPriority::Consensus => return Err(RequestError::Timeout),
        };
        let doubling_count = match result {
            _ if priority == ControlPriority::Consensus => return result,
            Err(RequestError::Timeout) => MAX_DOUBLING_COUNT.min(doubling_count + 1),
            Ok(_) if 4 * start.elapsed() < timeout => doubling_count.saturating_sub(1),
            _ => return result,
        };
        self.peers.lock().entry(peer).or_default().doubling_counts.insert(priority, doubling_count);
        result
    }
}
