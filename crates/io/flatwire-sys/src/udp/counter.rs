//! What this process has passed to the kernel on each link, for comparison with an interface's counters.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

/// The kernel segments a batch that exceeds 64 KiB with its headers before any device counts it.
const MAX_UNSEGMENTED_BYTES: usize = 65_000;

/// By local and peer address. Like the counters of an interface, these outlive a socket.
static COUNTERS: Mutex<BTreeMap<[SocketAddr; 2], Arc<SendCounter>>> = Mutex::new(BTreeMap::new());

/// Totals of the attempted sends. Each is raised before its system call, so that no device is ahead of it.
#[derive(Debug, Default)]
pub struct SendCounter {
    cell_count: AtomicU64,
    batch_count: AtomicU64,
}

impl SendCounter {
    /// Returns the counter of all sockets that send from `local` to `peer`.
    pub fn from_addresses(local: SocketAddr, peer: SocketAddr) -> Arc<Self> {
        COUNTERS.lock().expect("no holder panics").entry([local, peer]).or_default().clone()
    }

    /// Returns the number of cells.
    pub fn get_cell_count(&self) -> u64 {
        self.cell_count.load(Ordering::SeqCst)
    }

    /// Returns the number of packets, if each GSO batch counts as one.
    pub fn get_batch_count(&self) -> u64 {
        self.batch_count.load(Ordering::SeqCst)
    }

    pub(super) fn record_batch(&self, batch: &[u8], cell_bytes: usize, uses_gso: bool) {
        let cell_count = (batch.len() / cell_bytes) as u64;
        let is_one_packet = uses_gso && batch.len() <= MAX_UNSEGMENTED_BYTES;
        self.cell_count.fetch_add(cell_count, Ordering::SeqCst);
        self.batch_count.fetch_add(if is_one_packet { 1 } else { cell_count }, Ordering::SeqCst);
    }
}
