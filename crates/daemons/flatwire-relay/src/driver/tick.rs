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
use flatwire_model::{NS_PER_MS, NS_PER_S, NS_PER_US, TimeGrid};
use flatwire_node::UnpaddedCause;
use flatwire_pacer::{PacerStatus, RelayClock};
use flatwire_sys::clock::sleep_for;
use flatwire_sys::priority::read_cpu_time;
use flatwire_sys::thread::has_realtime_priority;
use flatwire_sys::vm_generation::VmGeneration;
use tokio::time::timeout;

use super::SharedDriver;
use super::padded_time::MIN_PADDED_NS;
use super::window::{TickPlan, TickWindow, TickWork};
use crate::api::stream_tasks::StreamTasks;

/// A tick ends after this many passes over the runnable tasks in which the core had no input. An
/// event reaches its socket in three.
const QUIET_ROUND_COUNT: usize = 6;
/// While every client and planner has a proxy, the runtime's sockets, timers and tasks get a turn this
/// often. They then serve only new connections, management and periodic work.
const POLL_INTERVAL_NS: u64 = 4 * NS_PER_MS;
/// How often the thread's priority is read, which takes a system call.
const PRIORITY_CHECK_INTERVAL_NS: u64 = 100 * NS_PER_MS;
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
    let pacer_status = driver.lock().pacer.handle.status();
    let has_priority = pacer_status.has_priority;
    driver.lock().unpadded_cause = find_unpadded_cause(pacer_status, padding);
    if !has_priority {
        let scheduler = scheduler.clone();
        driver.lock().pacer.handle.set_event_callback(move || scheduler.step_needed.notify_one());
    }
    let configured_ns = padding.work_us.map(|work_us| u64::from(work_us) * NS_PER_US);
    let (mut end_ns, mut window) = (clock.now_ns(), TickWindow::default());
    let (mut tasks, mut can_pad) = (StreamTasks::new(), false);
    loop {
        exit_if_restored(vm_generation);
        let (start_ns, previous_end_ns) = (clock.now_ns(), end_ns);
        let (plan, tick_ns) = {
            let driver = &mut *driver.lock();
            let attachment_count = driver.paced_attachments.count_attachments() as u64;
            // A long tick would only delay the clients of a relay that has no paced attachment.
            let ticks =
                driver.slot_times.to_ticks(attachment_count > 0 || driver.attachments.is_empty());
            let attachments = &mut driver.paced_attachments;
            attachments.plan_frames(&mut driver.core, &driver.access, padding, ticks.step_ns);
            let further_bytes = attachments.count_further_bytes();
            end_ns = compute_end_ns(ticks, previous_end_ns, start_ns);
            let is_due = |interval_ns| end_ns / interval_ns != previous_end_ns / interval_ns;
            if is_due(PRIORITY_CHECK_INTERVAL_NS) {
                // A loop that has lost its priority needs a low utilization to regain it.
                can_pad = driver.unpadded_cause.is_none() && has_realtime_priority();
                let is_padded = can_pad && attachment_count > 0;
                driver
                    .recorder
                    .set_padded_bytes(u32::from(is_padded) * padding.log_bytes_per_second);
            }
            let padded_ns = (can_pad && attachment_count > 0).then(|| {
                let padded_ns = configured_ns.unwrap_or(driver.padded_ns);
                (padded_ns * ticks.step_ns / MAX_TICK_NS).max(MIN_PADDED_NS)
            });
            let polls_sockets = is_due(POLL_INTERVAL_NS) || driver.has_unpaced_input();
            (
                TickPlan { attachment_count, further_bytes, padded_ns, polls_sockets, end_ns },
                ticks.step_ns,
            )
        };
        let mut work = RelayWork {
            driver: &driver,
            clock: &clock,
            tasks: &mut tasks,
            polls_sockets: plan.polls_sockets,
            tick_count: (end_ns - previous_end_ns).div_ceil(tick_ns),
            tick_ns,
            spin_ns: 0,
        };
        let has_overrun = window.run_tick(&mut work, start_ns, plan).await;
        let has_attachment = {
            let mut driver = driver.lock();
            driver.tick_counts.total_count += 1;
            driver.tick_counts.overrun_count += u64::from(has_overrun);
            driver.tick_counts.spin_ns += work.spin_ns;
            driver.paced_attachments.count_attachments() > 0
        };
        if has_priority || has_attachment || !tasks.is_empty() {
            sleep_for(end_ns.saturating_sub(clock.now_ns()));
        } else {
            step_until_attached(&driver, &clock, vm_generation).await;
        }
    }
}

fn find_unpadded_cause(pacer: PacerStatus, padding: PaddingConfig) -> Option<UnpaddedCause> {
    if !pacer.has_priority {
        Some(UnpaddedCause::NormalPriority)
    } else if !pacer.has_own_cpu {
        // The pacer's core has no time for the padding.
        Some(UnpaddedCause::SharedCore)
    } else {
        (padding.work_us == Some(0)).then_some(UnpaddedCause::Disabled)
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
fn compute_end_ns(ticks: TimeGrid, previous_end_ns: u64, now_ns: u64) -> u64 {
    ticks.find_next_ns(now_ns.max(previous_end_ns))
}

/// The work of one tick of a real relay.
struct RelayWork<'a> {
    driver: &'a SharedDriver,
    clock: &'a RelayClock,
    tasks: &'a mut StreamTasks,
    /// Whether the runtime's tasks run in this tick.
    polls_sockets: bool,
    /// This tick and the skipped ones before it.
    tick_count: u64,
    tick_ns: u64,
    spin_ns: u64,
}

impl TickWork for RelayWork<'_> {
    fn now_ns(&self) -> u64 {
        self.clock.now_ns()
    }

    fn read_cpu_time_ns(&mut self) -> u64 {
        read_cpu_time().as_nanos() as u64
    }

    fn read_frames(&mut self) {
        self.driver.lock().paced_attachments.read_frames(self.driver, self.clock, self.tasks);
        self.tasks.poll_tasks();
    }

    async fn poll_sockets(&mut self) {
        self.tasks.poll_tasks();
        tokio::task::yield_now().await;
        // A connection may wait for its turn to be read.
        self.driver.lock().due_ns = 0;
    }

    fn step_core(&mut self, now_ns: u64) -> bool {
        self.driver.take_update();
        let mut driver = self.driver.lock();
        driver.is_step_due(now_ns) && driver.step_core() <= self.now_ns()
    }

    fn step_messages(&mut self, now_ns: u64) -> bool {
        self.driver.take_update();
        self.driver.lock().step_messages(now_ns)
    }

    fn run_deferred_work(&mut self, now_ns: u64, end_ns: u64) -> Option<u64> {
        let mut driver = self.driver.lock();
        let round_start_ns = driver.run_deferred_work(now_ns, end_ns);
        driver.run_bulk_work(end_ns);
        round_start_ns
    }

    async fn run_tasks(&mut self) -> bool {
        for _ in 0..QUIET_ROUND_COUNT {
            self.tasks.poll_tasks();
        }
        if !self.polls_sockets {
            return self.driver.take_update();
        }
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

    fn seal_frames(&mut self, send_ns: u64) {
        let tick = FrameTick { count: self.tick_count, length_ns: self.tick_ns, send_ns };
        let mut driver = self.driver.lock();
        driver.tick_counts.burst_frame_count += driver.paced_attachments.seal_frames(tick);
    }

    fn format_row(&mut self) -> bool {
        self.driver.lock().recorder.format_row()
    }

    fn run_bulk_work(&mut self, end_ns: u64) {
        self.driver.lock().run_bulk_work(end_ns);
    }

    fn spin_until(&mut self, time_ns: u64) {
        self.spin_ns += time_ns.saturating_sub(self.now_ns());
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
    fn only_a_real_time_pacer_with_its_own_core_permits_padding() {
        for (has_priority, has_own_cpu, work_us, expected) in [
            (true, true, None, None),
            (true, true, Some(400), None),
            (true, true, Some(0), Some(UnpaddedCause::Disabled)),
            (true, false, None, Some(UnpaddedCause::SharedCore)),
            (false, true, None, Some(UnpaddedCause::NormalPriority)),
        ] {
            let pacer = PacerStatus { cpu: Some(0), has_own_cpu, has_priority };
            let padding = PaddingConfig { work_us, ..PaddingConfig::default() };
            assert_eq!(find_unpadded_cause(pacer, padding), expected);
        }
    }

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
