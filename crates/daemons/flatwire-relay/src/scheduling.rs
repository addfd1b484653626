//! The priority of the event loop, and its share of a core.

use std::time::Duration;

use flatwire_pacer::PacerHandle;
use flatwire_sys::priority::{PriorityPolicy, maintain_priority};
use tokio::time::sleep;

use crate::driver::SharedDriver;

/// The kernel stops the real-time threads of a core that together use over 95% of it.
const REALTIME_RESERVE: f64 = 0.1;
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the fraction of a core that `pacer` leaves to the event loop.
pub fn compute_core_share(pacer: &PacerHandle) -> f64 {
    let status = pacer.status();
    let is_shared = status.cpu.is_some() && !status.has_own_cpu;
    if is_shared { 1.0 - pacer.load().get_busy_fraction() } else { 1.0 }
}

/// Keeps the calling thread at its priority as the schedules change, and all threads on their cores.
///
/// Every trip passes through the event loop, so it preempts the host's ordinary threads. Only a
/// flood makes it drop to normal priority; an alarm burst lasts a fraction of [`CHECK_INTERVAL`].
pub(crate) async fn schedule_event_loop(driver: SharedDriver) -> anyhow::Result<()> {
    let read_core_share = || compute_core_share(&driver.lock().pacer.handle);
    let status = driver.lock().pacer.handle.status();
    let mut may_have_priority = status.has_priority && status.cpu.is_some();
    loop {
        let core_share = read_core_share();
        let max_utilization = core_share - REALTIME_RESERVE;
        let policy = PriorityPolicy {
            realtime_priority: 10,
            check_interval: CHECK_INTERVAL,
            max_utilization,
            resume_utilization: max_utilization * 2.0 / 3.0,
        };
        let wait_for_change = async {
            while read_core_share() == core_share {
                sleep(4 * CHECK_INTERVAL).await;
                driver.lock().pacer.placement.restore_threads();
            }
        };
        tokio::select! {
            error = maintain_priority(policy, sleep), if may_have_priority => {
                tracing::warn!(%error, "the event loop has normal priority");
                may_have_priority = false;
            }
            () = wait_for_change => {}
        }
    }
}
