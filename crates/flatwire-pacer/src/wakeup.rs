//! Waking the thread that owns the pacer.
//!
//! When a virtual CPU wakes a halted one, the hypervisor can run the latter in its place for
//! milliseconds. Wake-ups follow the load, so such stalls of the pacer reveal a storm. If there is a
//! standby thread, it therefore does the waking, from the owner's CPUs.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use flatwire_sys::notifier::Notifier;

#[derive(Debug)]
pub struct OwnerWakeup {
    notifier: Arc<Notifier>,
    is_delegated: AtomicBool,
    is_pending: AtomicBool,
}

impl OwnerWakeup {
    pub fn new(notifier: Arc<Notifier>) -> Self {
        Self { notifier, is_delegated: false.into(), is_pending: false.into() }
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
