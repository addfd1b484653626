//! Background threads that stop with their owner.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;

/// Locks `mutex`, also after a panic of its last holder, so that clean-up can proceed.
pub(crate) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Signals to the threads of a [`ThreadGroup`] when to return.
#[derive(Clone, Default)]
pub struct StopFlag(Arc<AtomicBool>);

impl StopFlag {
    /// Returns whether the thread should return.
    pub fn is_set(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// Threads that are stopped and joined on drop.
pub struct ThreadGroup<T> {
    stop_flag: StopFlag,
    handles: Vec<JoinHandle<T>>,
}

impl<T> Default for ThreadGroup<T> {
    fn default() -> Self {
        Self::new()
    }
}

impl<T> ThreadGroup<T> {
    /// Creates an empty group.
    pub fn new() -> Self {
        Self { stop_flag: StopFlag::default(), handles: Vec::new() }
    }

    /// Starts a thread that runs `body`.
    pub fn spawn_thread(
        &mut self,
        name: &str,
        body: impl FnOnce(StopFlag) -> T + Send + 'static,
    ) -> io::Result<()>
    where
        T: Send + 'static,
    {
        let stop_flag = self.stop_flag.clone();
        self.handles
            .push(std::thread::Builder::new().name(name.to_owned()).spawn(|| body(stop_flag))?);
        Ok(())
    }

    /// Stops the threads and returns their results in the order of their start.
    pub fn stop_threads(&mut self) -> Vec<T> {
        self.stop_flag.0.store(true, Ordering::Relaxed);
        let results = self.handles.drain(..).map(JoinHandle::join);
        results
            .map(|result| result.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    }
}

impl<T> Drop for ThreadGroup<T> {
    fn drop(&mut self) {
        self.stop_flag.0.store(true, Ordering::Relaxed);
        for handle in self.handles.drain(..) {
            // The panic hook has already reported a panic of the thread.
            drop(handle.join());
        }
    }
}
