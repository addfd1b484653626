//! Real-time priority for the forwarding thread, for as long as it is mostly idle.

use std::time::{Duration, Instant};

use flatwire_sys::thread::{set_normal_priority, set_realtime_priority};
use nix::time::{ClockId, clock_gettime};
use tokio::time::sleep;

/// Below the priority of a pacer and of threaded interrupt handlers.
const REALTIME_PRIORITY: i32 = 49;
const REALTIME_CHECK_INTERVAL: Duration = Duration::from_millis(10);
const NORMAL_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The CPU utilization above which the thread drops to normal priority, so that a flood from the
/// LAN cannot starve a relay on the same core.
const MAX_REALTIME_UTILIZATION: f64 = 0.75;
/// The CPU utilization below which the thread returns to real-time priority.
const RESUME_UTILIZATION: f64 = 0.25;

/// Adjusts the priority of the calling thread. Returns only if that is not permitted.
pub(crate) async fn maintain_priority() {
    loop {
        if let Err(error) = set_realtime_priority(REALTIME_PRIORITY) {
            return eprintln!(
                "cannot select SCHED_FIFO priority {REALTIME_PRIORITY}, so other processes can delay messages; raise RLIMIT_RTPRIO: {error}"
            );
        }
        while measure_utilization(REALTIME_CHECK_INTERVAL).await < MAX_REALTIME_UTILIZATION {}
        set_normal_priority().expect("a thread may lower its own priority");
        while measure_utilization(NORMAL_CHECK_INTERVAL).await > RESUME_UTILIZATION {}
    }
}

/// Returns the fraction of the next `interval` for which the calling thread runs.
async fn measure_utilization(interval: Duration) -> f64 {
    let (start, start_cpu_time) = (Instant::now(), read_cpu_time());
    sleep(interval).await;
    read_cpu_time().saturating_sub(start_cpu_time).div_duration_f64(start.elapsed())
}

fn read_cpu_time() -> Duration {
    let time = clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID);
    time.expect("Linux provides CLOCK_THREAD_CPUTIME_ID").into()
}
