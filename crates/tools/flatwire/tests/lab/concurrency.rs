//! Limits the number of tests that run a cluster at the same time.

use std::sync::LazyLock;
use std::thread::available_parallelism;

use tokio::sync::{Semaphore, SemaphorePermit};

/// The harness runs one test per core, but the cells of one cluster take about 1.4 cores.
const CORES_PER_CLUSTER: usize = 4;

static PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new(available_parallelism().unwrap().get().div_ceil(CORES_PER_CLUSTER))
});

/// Waits until the host has cores for another cluster.
pub(crate) async fn acquire_cluster_permit() -> SemaphorePermit<'static> {
    PERMITS.acquire().await.unwrap()
}
