//! The tick of the event loop. Nothing else wakes its thread: no client, pacer event or timer. So it
//! wakes as often in a storm as in calm (`journal/constant-input.md`).
//!
//! A relay without real-time priority cannot hide its load, and often shares its cores with many others.
//! So it waits for input in place of the next tick, unless it has a paced attachment.

use std::future::poll_fn;
use std::io::Write;
use std::task::Poll;
use std::time::Duration;

use flatwire_model::timing::TICK_NS;
use flatwire_model::{NS_PER_S, NS_PER_US};
use flatwire_pacer::{PacerStatus, RelayClock};
use flatwire_sys::clock::sleep_for;
use flatwire_sys::thread::has_realtime_priority;
use flatwire_sys::vm_generation::VmGeneration;
use tokio::time::timeout;

use super::SharedDriver;

/// With paced attachments, a tick's work is padded to this length, so its CPU time and the send time of
/// its frames do not follow the load. On a two-core virtual machine, 2% of a heavy storm's ticks overrun it.
const WINDOW_NS: u64 = 200 * NS_PER_US;
/// A tick ends after this many passes over the runnable tasks in which the core had no input. An
/// event reaches its socket in three.
const QUIET_ROUND_COUNT: usize = 6;
/// The exit status of a daemon after any error.
const EXIT_ERROR: i32 = 2;

/// Steps the core in every tick, and blocks the runtime's thread between two ticks.
pub(crate) async fn run_ticks(
    driver: SharedDriver,
    vm_generation: VmGeneration,
) -> anyhow::Result<()> {
    let clock = driver.lock().clock.clone();
    let scheduler = driver.lock().read_scheduler.clone();
    let PacerStatus { has_priority, has_own_cpu, .. } = driver.lock().pacer.handle.status();
    if !has_priority {
        let scheduler = scheduler.clone();
        driver.lock().pacer.handle.set_event_callback(move || scheduler.step_needed.notify_one());
    }
    let mut end_ns = clock.now_ns();
    loop {
        exit_if_restored(vm_generation);
        let previous_end_ns = end_ns;
        end_ns = compute_end_ns(previous_end_ns, clock.now_ns());
        driver.lock().paced_attachments.read_frames(&driver);
        let window_end_ns = clock.now_ns() + WINDOW_NS;
        run_steps(&driver, &clock, end_ns).await;
        let is_attached = driver.lock().paced_attachments.count_attachments() > 0;
        driver.lock().tick_counts.total_count += 1;
        driver.lock().tick_counts.overrun_count += u64::from(clock.now_ns() > window_end_ns);
        // The pacer's core has no time for the padding, and a loop that has lost its priority needs
        // a low utilization to regain it.
        if is_attached && has_own_cpu && has_realtime_priority() {
            while clock.now_ns() < window_end_ns {}
        }
        driver.lock().paced_attachments.write_frames((end_ns - previous_end_ns).div_ceil(TICK_NS));
        if is_attached || has_priority {
            sleep_for(end_ns.saturating_sub(clock.now_ns()));
        } else {
            step_until_attached(&driver, &clock, vm_generation).await;
        }
    }
}

/// Exits as in a crash, so that the next start records a gap in the event log. An orderly stop would
/// store the outdated events in memory, and mark the log as complete.
fn exit_if_restored(vm_generation: VmGeneration) {
    if let Err(error) = vm_generation.check_unchanged() {
        let _ = writeln!(std::io::stderr(), "error: {error}");
        std::process::exit(EXIT_ERROR);
    }
}

/// Steps the core at each input and timeout, until there is a paced attachment.
async fn step_until_attached(
    driver: &SharedDriver,
    clock: &RelayClock,
    vm_generation: VmGeneration,
) {
    let scheduler = driver.lock().read_scheduler.clone();
    while driver.lock().paced_attachments.count_attachments() == 0 {
        exit_if_restored(vm_generation);
        let timeout_ns = driver.lock().step_core();
        match timeout_ns.saturating_sub(clock.now_ns()).min(NS_PER_S) {
            0 => tokio::task::yield_now().await,
            delay_ns => {
                _ = timeout(Duration::from_nanos(delay_ns), scheduler.step_needed.notified()).await
            }
        }
    }
}

/// Returns the end of the tick that starts at `now_ns`. Missed ticks are skipped, and a sleep that
/// ends before `previous_end_ns` adds none.
fn compute_end_ns(previous_end_ns: u64, now_ns: u64) -> u64 {
    (now_ns.max(previous_end_ns) / TICK_NS + 1) * TICK_NS
}

/// Alternates between the core and the other tasks until they are idle, or until `end_ns`. The sockets
/// and timers are polled at the start, and again only while the core has a backlog.
async fn run_steps(driver: &SharedDriver, clock: &RelayClock, end_ns: u64) {
    tokio::task::yield_now().await;
    loop {
        driver.take_update();
        let has_backlog = driver.lock().step_core() <= clock.now_ns();
        if !has_backlog && !wait_for_update(driver).await || clock.now_ns() >= end_ns {
            return;
        } else if has_backlog {
            tokio::task::yield_now().await;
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
