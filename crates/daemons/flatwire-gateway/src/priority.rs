//! Real-time priority for the forwarding thread, for as long as it is mostly idle.

use std::sync::LazyLock;
use std::time::Duration;

use flatwire_sys::priority::PriorityPolicy;
use flatwire_sys::thread::set_realtime_priority;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::alarm::log_warning;

/// The priority is below that of a pacer and of threaded interrupt handlers. The utilization limit
/// keeps a LAN flood and a pacer on the same core well below the kernel's real-time limit of 95%,
/// at which the kernel would suspend both for 50 ms.
const POLICY: PriorityPolicy = PriorityPolicy {
    realtime_priority: 49,
    check_interval: Duration::from_millis(10),
    max_utilization: 0.3,
    resume_utilization: 0.15,
};

/// Covers the overlap and the pause of a handover, and stays far below the kernel's limit of 950 ms.
const BOOST_DURATION: Duration = Duration::from_millis(200);
static BOOST_END: LazyLock<watch::Sender<Instant>> =
    LazyLock::new(|| watch::Sender::new(Instant::now()));

/// Keeps real-time priority for [`BOOST_DURATION`] at any utilization, since trips wait for the work of a handover.
pub(crate) fn boost_priority() {
    BOOST_END.send_replace(Instant::now() + BOOST_DURATION);
}

pub(crate) fn end_priority_boost() {
    BOOST_END.send_replace(Instant::now());
}

/// Adjusts the priority of the calling thread. Returns only if that is not permitted.
pub async fn maintain_priority() {
    let apply_policy = async |boost_end| {
        if let Err(error) = set_realtime_priority(POLICY.realtime_priority) {
            return error;
        }
        sleep_until(boost_end).await;
        flatwire_sys::priority::maintain_priority(POLICY, sleep).await
    };
    let mut boost_ends = BOOST_END.subscribe();
    let error = loop {
        let boost_end = *boost_ends.borrow_and_update();
        tokio::select! {
            error = apply_policy(boost_end) => break error,
            _ = boost_ends.changed() => {}
        }
    };
    log_warning(format!(
        "cannot select SCHED_FIFO priority {}, so other processes can delay messages; raise RLIMIT_RTPRIO: {error}",
        POLICY.realtime_priority
    ));
}
