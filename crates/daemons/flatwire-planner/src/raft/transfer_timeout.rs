//! The part of a request's timeout that covers its transfer, adapted to the rate of each peer's links.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flatwire_control::RequestError;
use flatwire_model::{ControlPriority, PlannerId};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::rpc::RpcResult;

/// Corresponds to 10 kB/s.
const MIN_TIMEOUT_PER_BYTE: Duration = Duration::from_micros(100);
/// Corresponds to about 150 B/s.
const MAX_DOUBLING_COUNT: u32 = 6;

/// How often [`MIN_TIMEOUT_PER_BYTE`] is doubled for each peer and priority. Clones share the counts.
#[derive(Clone, Default)]
pub(crate) struct TransferTimeouts(Arc<Mutex<BTreeMap<(PlannerId, ControlPriority), u32>>>);

/// A request in flight.
pub(super) struct Transfer<'a> {
    pub timeout: Duration,
    timeouts: &'a TransferTimeouts,
    key: (PlannerId, ControlPriority),
    doubling_count: u32,
    start: Instant,
}

impl TransferTimeouts {
    pub(super) fn start_transfer(
        &self,
        peer: PlannerId,
        priority: ControlPriority,
        byte_count: usize,
    ) -> Transfer<'_> {
        let key = (peer, priority);
        let doubling_count = self.0.lock().get(&key).copied().unwrap_or(0);
        let timeout = MIN_TIMEOUT_PER_BYTE * byte_count as u32 * (1 << doubling_count);
        Transfer { timeout, timeouts: self, key, doubling_count, start: Instant::now() }
    }
}

impl Transfer<'_> {
    /// Doubles the timeout of later transfers if this one has timed out, since its retry has the same
    /// size. Halves it if a quarter would have sufficed. Heartbeats and votes keep the least timeout.
    pub(super) fn record_result(self, result: &RpcResult) {
        let doubling_count = match result {
            _ if self.key.1 == ControlPriority::Consensus => return,
            Err(RequestError::Timeout) => MAX_DOUBLING_COUNT.min(self.doubling_count + 1),
            Ok(_) if 4 * self.start.elapsed() < self.timeout => {
                self.doubling_count.saturating_sub(1)
            }
            _ => return,
        };
        self.timeouts.0.lock().insert(self.key, doubling_count);
    }
}
