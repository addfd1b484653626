//! The loops of the primary and the standby thread, which drive one [`Worker`].

use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use flatwire_model::NS_PER_US;

use crate::RelayClock;
use crate::waiting::Wait;
use crate::wakeup::OwnerWakeup;
use crate::worker::Worker;

/// How late the primary thread must be for the standby thread to take over. A covered stall is then
/// no longer than a decoy stall.
const TAKEOVER_DELAY_NS: u64 = 150 * NS_PER_US;

/// No thread ever blocks on the lock, and waits happen outside it. So a stall of the primary's CPU
/// stops the cells only if it hits in the middle of a step.
pub struct SharedWorker<'a> {
    worker: Mutex<Worker>,
    /// When the primary thread intends to run its next step.
    primary_due_ns: AtomicU64,
    clock: RelayClock,
    wakeup: &'a OwnerWakeup,
    is_stopped: &'a AtomicBool,
}

impl<'a> SharedWorker<'a> {
    pub fn new(
        worker: Worker,
        clock: RelayClock,
        wakeup: &'a OwnerWakeup,
        is_stopped: &'a AtomicBool,
    ) -> Self {
        Self {
            worker: Mutex::new(worker),
            primary_due_ns: clock.now_ns().into(),
            clock,
            wakeup,
            is_stopped,
        }
    }

    pub fn run_primary(&self) {
        while self.is_running() {
            // This also tells a standby thread that holds the lock to stop after its step.
            self.primary_due_ns.store(self.clock.now_ns(), Relaxed);
            if let Some(wait) = self.try_step() {
                self.primary_due_ns.store(wait.end_ns().max(self.clock.now_ns()), Relaxed);
                wait.block_thread(&self.clock);
            }
        }
    }

    pub fn run_standby(&self) {
        self.wakeup.delegate_wakeups();
        while self.is_running() {
            let takeover_ns = self.primary_due_ns.load(Relaxed) + TAKEOVER_DELAY_NS;
            self.wakeup.deliver_wakeup();
            let now_ns = self.clock.now_ns();
            let wait = if now_ns < takeover_ns {
                Wait::SleepUntil(takeover_ns)
            } else {
                self.try_step().unwrap_or(Wait::SleepUntil(now_ns + TAKEOVER_DELAY_NS))
            };
            wait.block_thread(&self.clock);
        }
    }

    fn is_running(&self) -> bool {
        !self.is_stopped.load(Relaxed) && !self.worker.is_poisoned()
    }

    fn try_step(&self) -> Option<Wait> {
        self.worker.try_lock().ok().map(|mut worker| worker.run_step())
    }
}
