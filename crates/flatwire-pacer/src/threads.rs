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
/// Exceeds a step's CPU time. A standby thread that holds the lock for longer is stalled or blocked.
const MAX_LOCK_SPIN_NS: u64 = 500 * NS_PER_US;
const LOCK_RETRY_INTERVAL_NS: u64 = 50 * NS_PER_US;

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
        let mut contention_start_ns = None;
        while self.is_running() {
            let now_ns = self.clock.now_ns();
            // This also tells a standby thread that holds the lock to stop after its step.
            self.primary_due_ns.store(now_ns, Relaxed);
            if let Some(wait) = self.try_step() {
                contention_start_ns = None;
                self.primary_due_ns.store(wait.end_ns().max(self.clock.now_ns()), Relaxed);
                wait.block_thread(&self.clock);
            } else if now_ns >= *contention_start_ns.get_or_insert(now_ns) + MAX_LOCK_SPIN_NS {
                // In a page fault, the standby thread can wait for a thread that needs this CPU.
                // Spinning at real-time priority would then deadlock the process.
                self.clock.sleep_until(now_ns + LOCK_RETRY_INTERVAL_NS);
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

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::{Arc, mpsc};
    use std::thread;
    use std::time::{Duration, Instant};

    use flatwire_sys::notifier::Notifier;

    use super::*;
    use crate::worker::tests::create_worker;

    fn read_sleep_count(task_directory: &Path) -> u64 {
        let status = std::fs::read_to_string(task_directory.join("status")).unwrap();
        let count = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"));
        count.unwrap().trim().parse().unwrap()
    }

    #[test]
    fn the_primary_thread_sleeps_while_a_blocked_thread_holds_the_lock() {
        const MIN_SLEEP_COUNT: u64 = 100;
        let (clock, is_stopped) = (RelayClock::new(), AtomicBool::new(false));
        let wakeup = Arc::new(OwnerWakeup::new(Arc::new(Notifier::new().unwrap())));
        let shared = SharedWorker::new(create_worker(&[]), clock, &wakeup, &is_stopped);
        let _guard = shared.worker.lock().unwrap();
        let (sender, receiver) = mpsc::channel();
        let sleep_count = thread::scope(|scope| {
            scope.spawn(|| {
                sender.send(std::fs::canonicalize("/proc/thread-self").unwrap()).unwrap();
                shared.run_primary();
            });
            let task_directory = receiver.recv().unwrap();
            let deadline = Instant::now() + Duration::from_secs(30);
            let mut sleep_count = 0;
            while sleep_count < MIN_SLEEP_COUNT && Instant::now() < deadline {
                thread::sleep(Duration::from_millis(1));
                sleep_count = read_sleep_count(&task_directory);
            }
            is_stopped.store(true, Relaxed);
            sleep_count
        });
        assert!(sleep_count >= MIN_SLEEP_COUNT, "sleep_count = {sleep_count}");
    }
}
