//! A mutex with priority inheritance, for data that a real-time thread shares with others.

use std::cell::UnsafeCell;
use std::fmt;
use std::marker::PhantomData;
use std::mem::MaybeUninit;
use std::ops::{Deref, DerefMut};

/// Its owner runs with the priority of the most urgent thread that waits for it.
pub struct PriorityMutex<T> {
    /// The box keeps its address constant.
    raw: Box<UnsafeCell<libc::pthread_mutex_t>>,
    value: UnsafeCell<T>,
}

// SAFETY: only the thread that holds `raw` reaches `value`.
unsafe impl<T: Send> Sync for PriorityMutex<T> {}

/// Unlocks its mutex when it is dropped.
pub struct PriorityMutexGuard<'a, T> {
    mutex: &'a PriorityMutex<T>,
    /// Only the thread that has locked the mutex may unlock it.
    thread_marker: PhantomData<*mut T>,
}

fn check_result(function_name: &str, result: libc::c_int) {
    assert!(result == 0, "{function_name} failed: {}", std::io::Error::from_raw_os_error(result));
}

impl<T> PriorityMutex<T> {
    /// Creates an unlocked mutex.
    pub fn new(value: T) -> Self {
        let raw = Box::new(UnsafeCell::new(libc::PTHREAD_MUTEX_INITIALIZER));
        let mut attributes = MaybeUninit::uninit();
        let attributes = attributes.as_mut_ptr();
        // SAFETY: the first call initializes `attributes`, and no other thread knows `raw`.
        unsafe {
            check_result("pthread_mutexattr_init", libc::pthread_mutexattr_init(attributes));
            let result =
                libc::pthread_mutexattr_settype(attributes, libc::PTHREAD_MUTEX_ERRORCHECK);
            check_result("pthread_mutexattr_settype", result);
            let result =
                libc::pthread_mutexattr_setprotocol(attributes, libc::PTHREAD_PRIO_INHERIT);
            check_result("pthread_mutexattr_setprotocol", result);
            check_result("pthread_mutex_init", libc::pthread_mutex_init(raw.get(), attributes));
            libc::pthread_mutexattr_destroy(attributes);
        }
        Self { raw, value: UnsafeCell::new(value) }
    }

    /// Waits for the mutex.
    ///
    /// # Panics
    /// If this thread holds it.
    pub fn lock(&self) -> PriorityMutexGuard<'_, T> {
        // SAFETY: `raw` is initialized, and has not moved.
        check_result("pthread_mutex_lock", unsafe { libc::pthread_mutex_lock(self.raw.get()) });
        PriorityMutexGuard { mutex: self, thread_marker: PhantomData }
    }
}

impl<T> fmt::Debug for PriorityMutex<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PriorityMutex").finish_non_exhaustive()
    }
}

impl<T> Deref for PriorityMutexGuard<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        // SAFETY: this thread holds the mutex.
        unsafe { &*self.mutex.value.get() }
    }
}

impl<T> DerefMut for PriorityMutexGuard<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        // SAFETY: this thread holds the mutex, and has no other guard of it.
        unsafe { &mut *self.mutex.value.get() }
    }
}

impl<T> Drop for PriorityMutexGuard<'_, T> {
    fn drop(&mut self) {
        // SAFETY: this thread holds the mutex.
        unsafe { libc::pthread_mutex_unlock(self.mutex.raw.get()) };
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;
    use crate::thread::set_realtime_priority;

    /// Returns the kernel's effective priority of this thread, which is negative in the real-time range.
    fn read_effective_priority() -> i32 {
        let status = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        let (_, fields) = status.rsplit_once(") ").unwrap();
        fields.split(' ').nth(15).unwrap().parse().unwrap()
    }

    #[test]
    fn owner_inherits_the_priority_of_a_waiting_thread() {
        let (mutex, (sender, receiver)) = (PriorityMutex::new(0), std::sync::mpsc::channel());
        std::thread::scope(|scope| {
            let mut guard = mutex.lock();
            scope.spawn(|| {
                // An unprivileged test checks only the exclusion.
                sender.send(set_realtime_priority(7).is_ok()).unwrap();
                *mutex.lock() *= 2;
            });
            let (is_realtime, start) = (receiver.recv().unwrap(), Instant::now());
            while is_realtime && read_effective_priority() != -8 {
                assert!(start.elapsed() < Duration::from_secs(60), "the owner keeps its priority");
                std::thread::sleep(Duration::from_millis(1));
            }
            *guard += 1;
        });
        assert_eq!(*mutex.lock(), 2);
    }
}
