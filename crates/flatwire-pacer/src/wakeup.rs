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
