//! The work of one tick. In a padded tick, every system call and the end have fixed times, whatever the
//! load, and work that does not fit waits for the next tick (`journal/constant-input.md`).
//!
//! ```text
//! | read, messages, deferred work, seal, log rows, spin | write | deferred work, log rows, spin | sleep
//! ```
//!
//! Messages never wait, so a burst overruns the tick. A feedback loop on the thread's CPU clock shortens
//! the following ticks by as much, which keeps the CPU time constant (`journal/tick-cost.md`).

use flatwire_model::timing::FRAME_WRITE_DELAY_NS;
use flatwire_model::{NS_PER_MS, NS_PER_US};

/// What each attachment adds to the time before the write, and to the write.
const ATTACHMENT_NS: u64 = 20 * NS_PER_US;
/// The same for each 1,000 bytes of an attachment's further frames.
const FURTHER_KB_NS: u64 = 700;
/// No item of deferred work starts this close to the end of its phase.
const ITEM_MARGIN_NS: u64 = 25 * NS_PER_US;
/// No row of the event log is formatted this close to the end of a phase.
const ROW_MARGIN_NS: u64 = 15 * NS_PER_US;
/// A round of deferred work that lasts longer gets the whole core, so the window does not limit a
/// relay's throughput.
const MAX_DEFERRAL_NS: u64 = 10 * NS_PER_MS;
/// The CPU time of a wake-up and of each attachment's write on a small virtual machine, which lie outside
/// the phases. On a faster host the phases get the rest.
const WAKE_UP_NS: u64 = 20 * NS_PER_US;
const WRITE_NS: u64 = 25 * NS_PER_US;
/// The time constant of the feedback loop, in ticks.
const FEEDBACK_TICK_COUNT: u64 = 64;

/// The clock, the sockets and the work of a relay's event loop.
pub(super) trait TickWork {
    fn now_ns(&self) -> u64;
    /// Reads the thread's CPU clock, which omits the stalls that a hypervisor reports.
    fn read_cpu_time_ns(&mut self) -> u64;
    /// Reads each attachment's socket once, and passes the requests to the driver.
    fn read_frames(&mut self);
    /// Polls the other sockets and the timers with one system call, and runs the runnable tasks.
    async fn poll_sockets(&mut self);
    /// Runs the runnable tasks without a system call. Returns whether one gave the core input.
    async fn run_tasks(&mut self) -> bool;
    /// Does a slice of each kind of work. Returns whether work is left.
    fn step_core(&mut self, now_ns: u64) -> bool;
    /// Handles a slice of the messages. Returns whether any are left.
    fn step_messages(&mut self, now_ns: u64) -> bool;
    /// Does the other work until `end_ns`. Returns the start of the round that it has left unfinished.
    fn run_deferred_work(&mut self, now_ns: u64, end_ns: u64) -> Option<u64>;
    /// Prepares the frames, which leave no earlier than `send_ns`.
    fn seal_frames(&mut self, send_ns: u64);
    /// Formats one row of the event log. Returns whether there was one.
    fn format_row(&mut self) -> bool;
    /// Handles the bulk packets that are due, until `end_ns`.
    fn run_bulk_work(&mut self, _end_ns: u64) {}
    fn spin_until(&mut self, time_ns: u64);
    /// Writes to each attachment's socket once.
    fn write_frames(&mut self);
}

/// The parameters of one tick.
#[derive(Clone, Copy, Debug)]
pub(super) struct TickPlan {
    pub attachment_count: u64,
    /// The bytes of the frames beyond the first of each attachment and direction.
    pub further_bytes: u64,
    /// The nominal length of both phases, if the tick is padded. The first has at most [`FRAME_WRITE_DELAY_NS`].
    pub padded_ns: Option<u64>,
    /// Whether the tick calls [`TickWork::poll_sockets`].
    pub polls_sockets: bool,
    /// The start of the next tick.
    pub end_ns: u64,
}

impl TickPlan {
    fn compute_further_ns(self) -> u64 {
        self.further_bytes * FURTHER_KB_NS / 1_000
    }

    /// Returns what the frames add to the time before the write.
    fn compute_frames_ns(self) -> u64 {
        self.attachment_count * ATTACHMENT_NS + self.compute_further_ns()
    }

    /// Returns the times of the write and of the end, if the phases have `padded_ns` from `start_ns`.
    fn compute_times_ns(self, start_ns: u64, padded_ns: u64) -> [u64; 2] {
        let attachments_ns = self.compute_frames_ns();
        let write_ns = start_ns + padded_ns.min(FRAME_WRITE_DELAY_NS) + attachments_ns;
        match padded_ns.saturating_sub(FRAME_WRITE_DELAY_NS) {
            0 => [write_ns; 2],
            second_ns => {
                [write_ns, (write_ns + attachments_ns + second_ns).min(self.end_ns.max(write_ns))]
            }
        }
    }
}

/// The state that outlasts a tick.
#[derive(Default)]
pub(super) struct TickWindow {
    /// The start of the unfinished round of deferred work.
    round_start_ns: Option<u64>,
    /// The thread's CPU time at the start of the previous tick, if that was padded.
    cpu_time_ns: Option<u64>,
    /// The CPU time that the ticks have taken beyond their budgets.
    debt_ns: u64,
}

impl TickWindow {
    /// Returns the length of both phases, so that the ticks take a constant CPU time on average.
    fn adjust_padded_ns(&mut self, cpu_time_ns: u64, plan: TickPlan, nominal_ns: u64) -> u64 {
        let max_ns =
            nominal_ns + WAKE_UP_NS + plan.attachment_count * WRITE_NS + plan.compute_further_ns();
        let budget_ns = max_ns + plan.compute_frames_ns();
        let previous_ns = self.cpu_time_ns.replace(cpu_time_ns);
        let used_ns = previous_ns.map_or(budget_ns, |previous_ns| cpu_time_ns - previous_ns);
        let max_debt_ns = (max_ns - nominal_ns / 2) * FEEDBACK_TICK_COUNT;
        self.debt_ns = (self.debt_ns + used_ns).saturating_sub(budget_ns).min(max_debt_ns);
        max_ns - self.debt_ns / FEEDBACK_TICK_COUNT
    }

    /// Does the work of the tick that started at `start_ns`. Returns whether it, or a stall, overran a phase.
    pub(super) async fn run_tick(
        &mut self,
        work: &mut impl TickWork,
        start_ns: u64,
        plan: TickPlan,
    ) -> bool {
        let padded_ns = plan
            .padded_ns
            .map(|nominal_ns| self.adjust_padded_ns(work.read_cpu_time_ns(), plan, nominal_ns));
        work.read_frames();
        if plan.polls_sockets {
            work.poll_sockets().await;
        }
        let Some(padded_ns) = padded_ns else {
            *self = Self::default();
            repeat_step(work, plan, TickWork::step_core).await;
            let now_ns = work.now_ns();
            work.seal_frames(now_ns);
            work.write_frames();
            return now_ns > plan.compute_times_ns(start_ns, FRAME_WRITE_DELAY_NS)[0];
        };
        let [write_ns, end_ns] = plan.compute_times_ns(start_ns, padded_ns);
        if self.round_start_ns.is_some_and(|round_ns| round_ns + MAX_DEFERRAL_NS <= start_ns) {
            if !repeat_step(work, plan, TickWork::step_core).await {
                self.round_start_ns = None;
            }
        } else {
            self.run_phase(work, plan, write_ns - plan.compute_further_ns()).await;
        }
        work.seal_frames(write_ns);
        let mut has_overrun = work.now_ns() > write_ns;
        pad_phase(work, write_ns);
        work.write_frames();
        if end_ns > write_ns {
            if self.round_start_ns.is_some() && work.now_ns() + ITEM_MARGIN_NS < end_ns {
                self.run_phase(work, plan, end_ns).await;
                has_overrun |= work.now_ns() > end_ns;
            }
            pad_phase(work, end_ns);
        }
        has_overrun
    }

    /// Handles all messages, and as much deferred work as fits before `end_ns`.
    async fn run_phase(&mut self, work: &mut impl TickWork, plan: TickPlan, end_ns: u64) {
        repeat_step(work, plan, TickWork::step_messages).await;
        self.round_start_ns = work.run_deferred_work(work.now_ns(), end_ns - ITEM_MARGIN_NS);
        if work.run_tasks().await {
            repeat_step(work, plan, TickWork::step_messages).await;
        }
    }
}

/// Spends the time until `end_ns` on the event log, then on bulk packets, and then on spinning.
fn pad_phase(work: &mut impl TickWork, end_ns: u64) {
    while work.now_ns() + ROW_MARGIN_NS < end_ns && work.format_row() {}
    work.run_bulk_work(end_ns - ITEM_MARGIN_NS);
    work.spin_until(end_ns);
}

/// Alternates between `run_step` and the tasks until they are idle, or the next tick is due. Returns
/// whether work is left.
async fn repeat_step<W: TickWork>(
    work: &mut W,
    plan: TickPlan,
    run_step: impl Fn(&mut W, u64) -> bool,
) -> bool {
    let mut now_ns = work.now_ns();
    loop {
        let has_backlog = run_step(work, now_ns);
        if has_backlog && plan.polls_sockets {
            // A trip of a client without a proxy overtakes the backlog.
            work.poll_sockets().await;
        } else if !work.run_tasks().await && !has_backlog {
            return false;
        }
        now_ns = work.now_ns();
        if now_ns >= plan.end_ns {
            return true;
        }
    }
}

#[cfg(test)]
mod tests;
