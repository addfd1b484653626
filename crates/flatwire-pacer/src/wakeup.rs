//! Waking the thread that owns the pacer.
//!
//! When a virtual CPU wakes a halted one, the hypervisor can run the latter in its place for
//! milliseconds. Wake-ups follow the load, so such stalls of the pacer reveal a storm. If there is a
//! standby thread, it therefore does the waking, from the owner's CPUs.
//!
//! On a shared CPU the pacer also serves as the owner's timer. A kernel timer's interrupt would delay
//! send calls, and does so more often in a storm.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use flatwire_sys::notifier::Notifier;

#[derive(Debug)]
pub struct OwnerWakeup {
    notifier: Arc<Notifier>,
    is_delegated: AtomicBool,
    is_pending: AtomicBool,
    /// When the owner's timer expires, or `u64::MAX`.
    timer_ns: AtomicU64,
}

impl OwnerWakeup {
    pub fn new(notifier: Arc<Notifier>) -> Self {
        Self {
            notifier,
            is_delegated: false.into(),
            is_pending: false.into(),
            timer_ns: u64::MAX.into(),
        }
    }

    pub fn set_timer(&self, expiry_ns: u64) {
        self.timer_ns.store(expiry_ns, Ordering::Relaxed);
    }

    /// Returns whether the timer expired by `time_ns`, and if so clears it.
    pub fn take_expired_timer(&self, time_ns: u64) -> bool {
        let clear_timer = |expiry_ns| (expiry_ns <= time_ns).then_some(u64::MAX);
        self.timer_ns.fetch_update(Ordering::Relaxed, Ordering::Relaxed, clear_timer).is_ok()
    }

    /// Returns whether [`Self::request_wakeup`] makes no system call.
    pub fn is_delegated(&self) -> bool {
        self.is_delegated.load(Ordering::Relaxed)
    }

    pub fn request_wakeup(&self) {
        if self.is_delegated() {
            self.is_pending.store(true, Ordering::Release);
        } else {
            self.notifier.notify();
        }
    }

    /// From now on, requests wait for the caller's [`Self::deliver_wakeup`].
    pub fn delegate_wakeups(&self) {
        self.is_delegated.store(true, Ordering::Relaxed);
    }

    pub fn deliver_wakeup(&self) {
        if self.is_pending.swap(false, Ordering::Acquire) {
            self.notifier.notify();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::io::Read;
    use std::os::fd::AsFd;

    use super::*;

    #[test]
    fn a_delegated_request_reaches_the_notifier_once_and_only_on_delivery() {
        let notifier = Arc::new(Notifier::new().unwrap());
        let mut file = File::from(notifier.as_fd().try_clone_to_owned().unwrap());
        let mut take_notification = || file.read(&mut [0; 8]).is_ok();
        let wakeup = OwnerWakeup::new(notifier);
        wakeup.request_wakeup();
        assert!(take_notification());
        wakeup.delegate_wakeups();
        wakeup.request_wakeup();
        for is_expected in [false, true, false] {
            assert_eq!(take_notification(), is_expected);
            wakeup.deliver_wakeup();
        }
    }
}
