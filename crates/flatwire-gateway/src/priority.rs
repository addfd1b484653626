//! Real-time priority for the forwarding thread, for as long as it is mostly idle.

use std::time::Duration;

use flatwire_sys::priority::PriorityPolicy;

/// The priority is below that of a pacer and of threaded interrupt handlers. The utilization limit
/// keeps a flood from the LAN from starving a relay on the same core.
const POLICY: PriorityPolicy = PriorityPolicy {
    realtime_priority: 49,
    check_interval: Duration::from_millis(10),
    max_utilization: 0.75,
    resume_utilization: 0.25,
};

/// Adjusts the priority of the calling thread. Returns only if that is not permitted.
pub(crate) async fn maintain_priority() {
    let error = flatwire_sys::priority::maintain_priority(POLICY, tokio::time::sleep).await;
    eprintln!(
        "cannot select SCHED_FIFO priority {}, so other processes can delay messages; raise RLIMIT_RTPRIO: {error}",
        POLICY.realtime_priority
    );
}
