//! The work of one tick. In a padded tick, every system call and the end have fixed times, whatever the
//! load, and work that does not fit waits for the next tick (`journal/constant-input.md`).
//!
//! ```text
//! | read, poll | steps, seal, log rows, spin | write | steps, log rows, spin | sleep
//! ```

use flatwire_model::timing::FRAME_WRITE_DELAY_NS;
use flatwire_model::{NS_PER_MS, NS_PER_US};

use super::step::StepResult;

/// What each attachment adds to the time before the write, and to the write.
const ATTACHMENT_NS: u64 = 20 * NS_PER_US;
/// No step of deferrable work starts this close to the end of its phase.
const STEP_MARGIN_NS: u64 = 60 * NS_PER_US;
/// No row of the event log is formatted this close to the end of a phase.
const ROW_MARGIN_NS: u64 = 20 * NS_PER_US;
/// A backlog that lasts longer gets the whole core, so the window does not limit a relay's throughput.
const MAX_DEFERRAL_NS: u64 = 30 * NS_PER_MS;

/// The clock, the sockets and the work of a relay's event loop.
pub(super) trait TickWork {
    fn now_ns(&self) -> u64;
    /// Reads each attachment's socket once.
    fn read_frames(&mut self);
    /// Polls the other sockets and the timers with one system call, and runs the runnable tasks.
    async fn poll_sockets(&mut self);
    fn step_core(&mut self, defers_work: bool) -> StepResult;
    /// Runs the runnable tasks without a system call. Returns whether one gave the core input.
    async fn run_tasks(&mut self) -> bool;
    /// Returns whether a task has queued a message since the last step.
    fn has_queued_message(&self) -> bool;
    /// Prepares the frames, which leave no earlier than `send_ns`.
    fn seal_frames(&mut self, send_ns: u64);
    /// Formats one row of the event log. Returns whether there was one.
    fn format_row(&mut self) -> bool;
    fn spin_until(&mut self, time_ns: u64);
    /// Writes to each attachment's socket once.
    fn write_frames(&mut self);
}

/// The parameters of one tick.
#[derive(Clone, Copy, Debug)]
pub(super) struct TickPlan {
    pub attachment_count: u64,
    pub is_padded: bool,
    /// The length of both phases. The first has at most [`FRAME_WRITE_DELAY_NS`].
    pub work_ns: u64,
    /// The start of the next tick.
    pub end_ns: u64,
}

/// The state that outlasts a tick.
#[derive(Default)]
pub(super) struct TickWindow {
    /// The start of the first of the consecutive ticks that have left work.
    backlog_start_ns: Option<u64>,
}

impl TickWindow {
    /// Does the work of the tick that started at `start_ns`. Returns whether it, or a stall, overran a phase.
    pub(super) async fn run_tick(
        &mut self,
        work: &mut impl TickWork,
        start_ns: u64,
        plan: TickPlan,
    ) -> bool {
        let defers_work = plan.is_padded
            && self
                .backlog_start_ns
                .is_none_or(|backlog_ns| start_ns < backlog_ns + MAX_DEFERRAL_NS);
        let first_ns = if plan.is_padded {
            plan.work_ns.min(FRAME_WRITE_DELAY_NS)
        } else {
            FRAME_WRITE_DELAY_NS
        };
        let second_ns = plan.work_ns.saturating_sub(first_ns);
        let write_ns = start_ns + first_ns + plan.attachment_count * ATTACHMENT_NS;
        // An overrun of the first phase shortens the second, so that the tick still ends on time.
        let end_ns = (write_ns + plan.attachment_count * ATTACHMENT_NS + second_ns)
            .min(plan.end_ns.max(write_ns));
        let get_deferral_ns = |end_ns: u64| defers_work.then(|| end_ns - STEP_MARGIN_NS);
        work.read_frames();
        work.poll_sockets().await;
        let mut has_backlog = run_steps(work, get_deferral_ns(write_ns), plan.end_ns).await;
        work.seal_frames(if plan.is_padded { write_ns } else { 0 });
        let mut has_overrun = work.now_ns() > write_ns;
        if plan.is_padded {
            pad_phase(work, write_ns);
        }
        work.write_frames();
        if plan.is_padded && second_ns > 0 {
            if has_backlog && work.now_ns() + STEP_MARGIN_NS < end_ns {
                has_backlog = run_steps(work, get_deferral_ns(end_ns), plan.end_ns).await;
                has_overrun |= work.now_ns() > end_ns;
            }
            pad_phase(work, end_ns);
        }
        self.backlog_start_ns = has_backlog.then(|| self.backlog_start_ns.unwrap_or(start_ns));
        has_overrun
    }
}

/// Spends the time until `end_ns` on the event log, and then on spinning.
fn pad_phase(work: &mut impl TickWork, end_ns: u64) {
    while work.now_ns() + ROW_MARGIN_NS < end_ns && work.format_row() {}
    work.spin_until(end_ns);
}

/// Alternates between the core and the other tasks until they are idle, or until `end_ns`. From
/// `deferral_ns` on, only messages continue that, since they have a bound. Returns whether work is left.
async fn run_steps(work: &mut impl TickWork, deferral_ns: Option<u64>, end_ns: u64) -> bool {
    loop {
        let step = work.step_core(deferral_ns.is_some());
        let has_backlog = step.due_ns <= work.now_ns();
        let deferral_ns = deferral_ns.filter(|_| !step.has_messages);
        if has_backlog && deferral_ns.is_none() {
            // A trip of a client without a proxy overtakes the backlog.
            work.poll_sockets().await;
        } else if !work.run_tasks().await && !has_backlog {
            return false;
        }
        let limit_ns = deferral_ns.filter(|_| !work.has_queued_message()).unwrap_or(end_ns);
        if work.now_ns() >= limit_ns.min(end_ns) {
            return true;
        }
    }
}

#[cfg(test)]
mod tests;
