//! The tick of the event loop. Nothing else wakes its thread: no client, pacer event or timer. So it
//! wakes as often in a storm as in calm (`journal/constant-input.md`).
//!
//! A relay without real-time priority cannot hide its load, and often shares its cores with many others.
//! So it waits for input in place of the next tick, unless it has a paced attachment.

use std::future::poll_fn;
use std::io::Write;
use std::task::Poll;
use std::time::Duration;

use flatwire_attachment::FrameTick;
use flatwire_config::PaddingConfig;
use flatwire_model::timing::MAX_TICK_NS;
use flatwire_model::{NS_PER_S, NS_PER_US, TimeGrid};
use flatwire_pacer::{PacerStatus, RelayClock};
use flatwire_sys::clock::sleep_for;
use flatwire_sys::thread::has_realtime_priority;
use flatwire_sys::vm_generation::VmGeneration;
use tokio::time::timeout;

use super::SharedDriver;
use super::padded_time::MIN_PADDED_NS;
use super::step::StepResult;
use super::window::{TickPlan, TickWindow, TickWork};

/// A tick ends after this many passes over the runnable tasks in which the core had no input. An
/// event reaches its socket in three.
const QUIET_ROUND_COUNT: usize = 6;
/// The exit status of a daemon after any error.
const EXIT_ERROR: i32 = 2;

/// Steps the core in every tick, and blocks the runtime's thread between two ticks.
pub(crate) async fn run_ticks(
    driver: SharedDriver,
    padding: PaddingConfig,
    vm_generation: VmGeneration,
) -> anyhow::Result<()> {
    let clock = driver.lock().clock.clone();
    let scheduler = driver.lock().read_scheduler.clone();
    let PacerStatus { has_priority, has_own_cpu, .. } = driver.lock().pacer.handle.status();
    if !has_priority {
        let scheduler = scheduler.clone();
        driver.lock().pacer.handle.set_event_callback(move || scheduler.step_needed.notify_one());
    }
    let (mut end_ns, mut window) = (clock.now_ns(), TickWindow::default());
    loop {
        exit_if_restored(vm_generation);
        let (start_ns, previous_end_ns) = (clock.now_ns(), end_ns);
        let (attachment_count, ticks) = {
            let driver = driver.lock();
            let count = driver.paced_attachments.count_attachments() as u64;
            // A long tick would only delay the clients of a relay that has no paced attachment.
            (count, driver.slot_times.to_ticks(count > 0 || driver.attachments.is_empty()))
        };
        end_ns = compute_end_ns(ticks, previous_end_ns, start_ns);
        // The pacer's core has no time for the padding, and a loop that has lost its priority needs
        // a low utilization to regain it.
        let is_padded = attachment_count > 0
            && padding.work_us != Some(0)
            && has_own_cpu
            && has_realtime_priority();
        let configured_ns = padding.work_us.map(|work_us| u64::from(work_us) * NS_PER_US);
        let padded_ns = configured_ns.unwrap_or_else(|| driver.lock().padded_ns);
        let work_ns = (padded_ns * ticks.step_ns / MAX_TICK_NS).max(MIN_PADDED_NS);
        driver
            .lock()
            .recorder
            .set_padded_bytes(u32::from(is_padded) * padding.log_bytes_per_second);
        let plan = TickPlan { attachment_count, is_padded, work_ns, end_ns };
        let tick_count = (end_ns - previous_end_ns).div_ceil(ticks.step_ns);
        let mut work =
            RelayWork { driver: &driver, clock: &clock, tick_count, tick_ns: ticks.step_ns };
        let has_overrun = window.run_tick(&mut work, start_ns, plan).await;
        driver.lock().tick_counts.total_count += 1;
        driver.lock().tick_counts.overrun_count += u64::from(has_overrun);
        if has_priority || driver.lock().paced_attachments.count_attachments() > 0 {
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
        let timeout_ns = driver.lock().step_core(false).due_ns;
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
fn compute_end_ns(ticks: TimeGrid, previous_end_ns: u64, now_ns: u64) -> u64 {
    ticks.find_next_ns(now_ns.max(previous_end_ns))
}

/// The work of one tick of a real relay.
struct RelayWork<'a> {
    driver: &'a SharedDriver,
    clock: &'a RelayClock,
    /// This tick and the skipped ones before it.
    tick_count: u64,
    tick_ns: u64,
}

impl TickWork for RelayWork<'_> {
    fn now_ns(&self) -> u64 {
        self.clock.now_ns()
    }

    fn read_frames(&mut self) {
        self.driver.lock().paced_attachments.read_frames(self.driver, self.clock);
    }

    async fn poll_sockets(&mut self) {
        tokio::task::yield_now().await;
    }

    fn step_core(&mut self, defers_work: bool) -> StepResult {
        self.driver.take_update();
        self.driver.lock().step_core(defers_work)
    }

    async fn run_tasks(&mut self) -> bool {
        let mut round_count = 0;
        poll_fn(|context| {
            let is_updated = self.driver.take_update();
            if is_updated || round_count == QUIET_ROUND_COUNT {
                return Poll::Ready(is_updated);
            }
            round_count += 1;
            context.waker().wake_by_ref();
            Poll::Pending
        })
        .await
    }

    fn has_queued_message(&self) -> bool {
        self.driver.lock().has_queued_message()
    }

    fn seal_frames(&mut self, send_ns: u64) {
        let tick = FrameTick {
            count: self.tick_count,
            length_ns: self.tick_ns,
            send_ns: send_ns.max(self.now_ns()),
        };
        self.driver.lock().paced_attachments.seal_frames(tick);
    }

    fn format_row(&mut self) -> bool {
        self.driver.lock().recorder.format_row()
    }

    fn spin_until(&mut self, time_ns: u64) {
        while self.now_ns() < time_ns {}
    }

    fn write_frames(&mut self) {
        self.driver.lock().paced_attachments.write_frames();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn early_late_and_stalled_wake_ups_keep_the_phase_and_add_no_tick() {
        let ticks = TimeGrid { phase_ns: 7, step_ns: 1_000 };
        for (now_ns, expected_ns) in
            [(9_960, 11_007), (10_007, 11_007), (10_040, 11_007), (25_008, 26_007)]
        {
            assert_eq!(compute_end_ns(ticks, 10_007, now_ns), expected_ns);
        }
    }
}
