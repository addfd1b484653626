//! Real-time priority for an event loop, for as long as it leaves CPU time to other threads.

use std::io;
use std::time::{Duration, Instant};

use nix::time::{ClockId, clock_gettime};

use crate::thread::{set_normal_priority, set_realtime_priority};

/// The parameters of [`maintain_priority`].
#[derive(Clone, Copy, Debug)]
pub struct PriorityPolicy {
    /// The `SCHED_FIFO` priority.
    pub realtime_priority: i32,
    /// The interval over which `max_utilization` applies.
    pub check_interval: Duration,
    /// The CPU utilization above which the thread drops to normal priority.
    pub max_utilization: f64,
    /// The CPU utilization below which the thread returns to real-time priority.
    pub resume_utilization: f64,
}

/// Adjusts the priority of the calling thread, whose runtime supplies `sleep`. Returns only if
/// real-time priority is not permitted.
pub async fn maintain_priority<F: Future>(
    policy: PriorityPolicy,
    sleep: fn(Duration) -> F,
) -> io::Error {
    const RESUME_CHECK_INTERVAL: Duration = Duration::from_millis(250);
    loop {
        // Each interval sets the priority again, because another program can reset it.
        if let Err(error) = set_realtime_priority(policy.realtime_priority) {
            return error;
        }
        if measure_utilization(sleep(policy.check_interval)).await < policy.max_utilization {
            continue;
        }
        set_normal_priority().expect("a thread may lower its own priority");
        while measure_utilization(sleep(RESUME_CHECK_INTERVAL)).await > policy.resume_utilization {}
    }
}

/// Returns the fraction of the time until `timer` completes for which the calling thread runs.
async fn measure_utilization(timer: impl Future) -> f64 {
    let (start, start_cpu_time) = (Instant::now(), read_cpu_time());
    timer.await;
    read_cpu_time().saturating_sub(start_cpu_time).div_duration_f64(start.elapsed())
}

/// Returns the CPU time of the calling thread.
pub fn read_cpu_time() -> Duration {
    let time = clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID);
    time.expect("Linux provides CLOCK_THREAD_CPUTIME_ID").into()
}
