//! The tick of the event loop. Nothing else wakes its thread: no client, pacer event or timer. So it
//! wakes as often in a storm as in calm (`journal/constant-input.md`).

use std::future::poll_fn;
use std::task::Poll;

use flatwire_model::NS_PER_US;
use flatwire_model::timing::TICK_NS;
use flatwire_sys::clock::sleep_for;
use flatwire_sys::thread::has_realtime_priority;

use super::SharedDriver;

/// With paced attachments, a tick's work is padded to this length, so its CPU time and the send time of
/// its frames do not follow the load. On a two-core virtual machine, 2% of a heavy storm's ticks overrun it.
const WINDOW_NS: u64 = 200 * NS_PER_US;
/// A tick ends after this many passes over the runnable tasks in which the core had no input. An
/// event reaches its socket in three.
const QUIET_ROUND_COUNT: usize = 6;

/// Steps the core in every tick, and blocks the runtime's thread between two ticks.
pub(crate) async fn run_ticks(driver: SharedDriver) -> anyhow::Result<()> {
    let clock = driver.lock().clock.clone();
    let has_own_cpu = driver.lock().pacer.handle.status().has_own_cpu;
    let mut end_ns = clock.now_ns();
    loop {
        let previous_end_ns = end_ns;
        end_ns = compute_end_ns(previous_end_ns, clock.now_ns());
        driver.lock().paced_attachments.read_frames(&driver);
        let window_end_ns = clock.now_ns() + WINDOW_NS;
        while run_steps(&driver, || clock.now_ns() < end_ns).await {}
        let mut driver = driver.lock();
        driver.tick_counts.total_count += 1;
        driver.tick_counts.overrun_count += u64::from(clock.now_ns() > window_end_ns);
        // The pacer's core has no time for the padding, and a loop that has lost its priority needs
        // a low utilization to regain it.
        if driver.paced_attachments.count_attachments() > 0
            && has_own_cpu
            && has_realtime_priority()
        {
            while clock.now_ns() < window_end_ns {}
        }
        driver.paced_attachments.write_frames((end_ns - previous_end_ns).div_ceil(TICK_NS));
        drop(driver);
        sleep_for(end_ns.saturating_sub(clock.now_ns()));
    }
}

/// Returns the end of the tick that starts at `now_ns`. Missed ticks are skipped, and a sleep that
/// ends before `previous_end_ns` adds none.
fn compute_end_ns(previous_end_ns: u64, now_ns: u64) -> u64 {
    (now_ns.max(previous_end_ns) / TICK_NS + 1) * TICK_NS
}

/// Polls the sockets and timers once, and alternates between the core and the other tasks until
/// they are idle. Returns whether the core has work left and the tick has time for it.
async fn run_steps(driver: &SharedDriver, has_time: impl Fn() -> bool) -> bool {
    tokio::task::yield_now().await;
    loop {
        driver.take_update();
        if driver.lock().step_core() {
            return has_time();
        }
        if !wait_for_update(driver).await || !has_time() {
            return false;
        }
    }
}

/// Runs the other runnable tasks, without polling the sockets. Returns whether one updated the driver.
async fn wait_for_update(driver: &SharedDriver) -> bool {
    let mut round_count = 0;
    poll_fn(|context| {
        let is_updated = driver.take_update();
        if is_updated || round_count == QUIET_ROUND_COUNT {
            return Poll::Ready(is_updated);
        }
        round_count += 1;
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn early_late_and_stalled_wake_ups_keep_the_phase_and_add_no_tick() {
        let end_ns = 10 * TICK_NS;
        for (now_ns, expected_index) in
            [(end_ns - 40_000, 11), (end_ns, 11), (end_ns + 40_000, 11), (25 * TICK_NS + 1, 26)]
        {
            assert_eq!(compute_end_ns(end_ns, now_ns), expected_index * TICK_NS);
        }
    }
}
