//! The loop of a pacer thread. A primary and a standby on another core share one [`Worker`].
//!
//! The *leader* does each of the worker's steps when it is due, and the other thread takes over once
//! a step is overdue. No thread holds the lock while it sleeps, spins or sends. Invariants:
//!
//! - A slot is sealed once, under the lock, and one [`SendCall`] takes its cells out of the worker.
//!   That claim is never revoked, so each cell index releases at most one ciphertext.
//! - A link fills no slot while its call is outstanding, so its cells leave in order.
//! - No call starts before the release time that its cells state, so lateness understates no age.

#[cfg(test)]
mod tests;

use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};

use flatwire_model::NS_PER_US;
use flatwire_sys::udp::ReceiveBatch;

use crate::masking::MaskingDelay;
use crate::port::SendCall;
use crate::worker::{Wait, Worker};
use crate::{Activity, PacerLoad, RelayClock};

/// A step is overdue this long after it was due. That exceeds the usual oversleep.
const TAKEOVER_DELAY_NS: u64 = 100 * NS_PER_US;
/// The standby checks this long after each slot time, plus a secret delay. An earlier check would
/// precede the primary's wake-up, and a later one leaves less time for the standby's own oversleep.
const CHECK_OFFSET_NS: u64 = 200 * NS_PER_US;
/// The range of that delay, which hides the standby's wake-up latency in the slots that it sends.
const CHECK_RANGE_NS: u64 = 100 * NS_PER_US;
/// Limits the wake-ups of a standby whose primary keeps time.
const MIN_CHECK_INTERVAL_NS: u64 = 500 * NS_PER_US;
/// The stream of the secret seed for the standby's delay. The worker has the lower ones.
const CHECK_STREAM: u64 = 3;

/// The state of both threads. The atomics mirror the worker, so that a check takes no lock.
pub(crate) struct SharedWorker {
    worker: Mutex<Worker>,
    is_standby_leading: AtomicBool,
    due_ns: AtomicU64,
    next_window_ns: AtomicU64,
    /// Set after each push to the command ring.
    has_commands: Arc<AtomicBool>,
    load: Arc<PacerLoad>,
}

impl SharedWorker {
    pub(crate) fn new(worker: Worker, has_commands: Arc<AtomicBool>) -> Arc<Self> {
        Arc::new(Self {
            is_standby_leading: false.into(),
            due_ns: worker.get_due_ns().into(),
            next_window_ns: worker.get_next_window_ns().into(),
            load: Arc::clone(worker.get_load()),
            worker: worker.into(),
            has_commands,
        })
    }

    pub(crate) fn lock_worker(&self) -> MutexGuard<'_, Worker> {
        self.worker.lock().expect("a panic aborts the process")
    }
}

/// One of the two threads.
pub(crate) struct Runner {
    shared: Arc<SharedWorker>,
    clock: RelayClock,
    /// The delay of the standby's checks. The primary has none.
    check_delay: Option<MaskingDelay>,
    /// The end of the sleep that this thread began as the leader. A slewed clock can end it early.
    wake_ns: u64,
    /// The call that this thread has claimed and not yet made.
    call: Option<SendCall>,
    batch: ReceiveBatch,
}

impl Runner {
    /// Creates the primary, or with a secret `standby_seed` the standby.
    pub(crate) fn new(shared: Arc<SharedWorker>, standby_seed: Option<[u8; 32]>) -> Self {
        Self {
            shared,
            clock: RelayClock::new(),
            check_delay: standby_seed.map(|seed| MaskingDelay::new(seed, CHECK_STREAM)),
            wake_ns: 0,
            call: None,
            batch: ReceiveBatch::default(),
        }
    }

    /// Does one step, and waits for the next.
    pub(crate) fn run_step(&mut self) {
        match self.advance_worker() {
            Wait::Sleep(time_ns) => self.clock.sleep_until(time_ns),
            Wait::Spin(time_ns) => self.shared.load.spin_until(&self.clock, time_ns),
            Wait::SpinOrRead(time_ns) => {
                let start_ns = self.clock.now_ns();
                while self.clock.now_ns() < time_ns && !self.shared.has_commands.load(Relaxed) {}
                self.shared.load.add_time(Activity::Spin, self.clock.now_ns() - start_ns);
            }
        }
    }

    /// Makes the claimed call, or does the worker's step if it is this thread's. Returns what to do then.
    pub(crate) fn advance_worker(&mut self) -> Wait {
        let result = self.call.take().map(|call| call.send_cells(&self.clock, &mut self.batch));
        if result.is_none() && !self.is_leading() && !self.is_step_overdue() {
            return self.plan_check(MIN_CHECK_INTERVAL_NS);
        }
        let shared = Arc::clone(&self.shared);
        let mut worker = shared.lock_worker();
        if let Some(result) = result {
            worker.finish_call(result, self.is_leading());
        } else if self.is_leading() || self.is_step_overdue() {
            shared.is_standby_leading.store(self.is_standby(), Relaxed);
            shared.has_commands.swap(false, Acquire);
            let has_slept = worker.get_due_ns() == self.wake_ns;
            shared.due_ns.store(worker.estimate_step_end_ns(self.clock.now_ns()), Relaxed);
            self.call = worker.advance_stage(has_slept);
        }
        shared.due_ns.store(worker.get_due_ns(), Relaxed);
        shared.next_window_ns.store(worker.get_next_window_ns(), Relaxed);
        if !self.is_leading() {
            return self.plan_check(0);
        }
        let wait = worker.get_wait();
        if let Wait::Sleep(wake_ns) = wait {
            // The standby serves one window at a time, since its core has other work.
            shared.is_standby_leading.store(false, Relaxed);
            if self.is_standby() {
                return self.plan_check(0);
            }
            self.wake_ns = wake_ns;
        }
        wait
    }

    fn is_standby(&self) -> bool {
        self.check_delay.is_some()
    }

    /// The result is final only under the lock.
    fn is_leading(&self) -> bool {
        self.shared.is_standby_leading.load(Relaxed) == self.is_standby()
    }

    fn is_step_overdue(&self) -> bool {
        self.clock.now_ns() >= self.shared.due_ns.load(Relaxed) + TAKEOVER_DELAY_NS
    }

    /// Returns the sleep of a thread that does not lead. The standby's lasts at least `min_sleep_ns`.
    fn plan_check(&mut self, min_sleep_ns: u64) -> Wait {
        let now_ns = self.clock.now_ns();
        let Some(check_delay) = &mut self.check_delay else {
            return Wait::Sleep(now_ns + TAKEOVER_DELAY_NS);
        };
        let check_ns = self.shared.next_window_ns.load(Relaxed)
            + CHECK_OFFSET_NS
            + check_delay.sample_delay_ns(now_ns, CHECK_RANGE_NS);
        let overdue_ns = self.shared.due_ns.load(Relaxed) + TAKEOVER_DELAY_NS;
        Wait::Sleep(check_ns.max(overdue_ns).max(now_ns + min_sleep_ns))
    }
}
