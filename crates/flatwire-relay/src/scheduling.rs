//! The core and the priority of the event loop.

use std::time::Duration;

use flatwire_config::PacerConfig;
use flatwire_pacer::PacerHandle;
use flatwire_sys::priority::{PriorityPolicy, maintain_priority};
use flatwire_sys::thread::{get_affinity, set_affinity};
use tokio::time::sleep;

use crate::driver::SharedDriver;

/// On a host with at most this many cores, the event loop runs between the pacer's windows. A relay
/// that loads both cores of such a host in a storm makes its own cells late, which reveals the
/// storm (`journal/fixed-window.md`).
const MAX_SMALL_HOST_CORE_COUNT: usize = 2;
/// A pacer whose windows take more than this fraction of the time keeps its core to itself.
const MAX_SHARED_BUSY_FRACTION: f64 = 0.55;
/// The kernel stops the real-time threads of a core that together use over 95% of it.
const MAX_REALTIME_FRACTION: f64 = 0.9;
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the pacer's core if the event loop should share it, and the fraction that the pacer uses.
fn find_shared_core(pacer: &PacerHandle, is_small_host: bool) -> Option<(usize, f64)> {
    let (status, busy_fraction) = (pacer.status(), pacer.load().get_busy_fraction());
    let is_shared =
        !status.has_own_cpu || (is_small_host && busy_fraction <= MAX_SHARED_BUSY_FRACTION);
    status.cpu.filter(|_| is_shared).map(|core| (core, busy_fraction))
}

/// Keeps the calling thread on its core and at its priority as the schedules change. `host_cores`
/// are those of the process.
///
/// Every trip passes through the event loop, so it preempts the host's ordinary threads. Only a
/// flood makes it drop to normal priority; an alarm burst lasts a fraction of [`CHECK_INTERVAL`].
pub async fn schedule_event_loop(
    driver: SharedDriver,
    config: PacerConfig,
    host_cores: Vec<usize>,
) -> anyhow::Result<()> {
    let is_small_host = config.is_automatic() && host_cores.len() <= MAX_SMALL_HOST_CORE_COUNT;
    let read_shared_core = || find_shared_core(&driver.lock().pacer.handle, is_small_host);
    let (status, other_cores) = (driver.lock().pacer.handle.status(), get_affinity()?);
    let mut may_have_priority = status.has_priority && status.cpu.is_some();
    loop {
        let shared_core = read_shared_core();
        if is_small_host {
            set_affinity(&shared_core.map_or_else(|| other_cores.clone(), |(core, _)| vec![core]))?;
        }
        let max_utilization = MAX_REALTIME_FRACTION - shared_core.map_or(0.0, |(_, busy)| busy);
        let policy = PriorityPolicy {
            realtime_priority: 10,
            check_interval: CHECK_INTERVAL,
            max_utilization,
            resume_utilization: max_utilization * 2.0 / 3.0,
        };
        let wait_for_change = async {
            while read_shared_core() == shared_core {
                sleep(4 * CHECK_INTERVAL).await;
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
