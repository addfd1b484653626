//! Runs the client library's futures on the calling Python thread.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use pyo3::exceptions::{PyTimeoutError, PyValueError};
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};

/// Longest delay between Ctrl-C and the `KeyboardInterrupt`.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Drives the connections of every client in the process.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("flatwire").enable_all();
    builder.build().expect("the process can start a thread")
});

struct ThreadWaker {
    thread: Thread,
    has_yielded: AtomicBool,
}

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        // Only the future itself can wake its own thread, which is how it yields.
        self.has_yielded.fetch_or(thread::current().id() == self.thread.id(), Ordering::Relaxed);
        self.thread.unpark();
    }
}

pub(crate) fn convert_duration(parameter: &str, seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds)
        .map_err(|error| PyValueError::new_err(format!("{parameter}: {error}")))
}

/// Waits for `future` without the interpreter lock, but polls it with the lock held. A message's
/// age is thus checked after the wait for the lock, however long another thread keeps it.
pub(crate) fn run_future<T>(
    python: Python<'_>,
    timeout_s: Option<f64>,
    future: impl Future<Output = T>,
) -> PyResult<T> {
    let timeout =
        timeout_s.map_or(Ok(Duration::MAX), |seconds| convert_duration("timeout_s", seconds))?;
    let start = Instant::now();
    let _runtime_context = RUNTIME.enter();
    let thread_waker =
        Arc::new(ThreadWaker { thread: thread::current(), has_yielded: false.into() });
    let waker = Waker::from(thread_waker.clone());
    let mut future = std::pin::pin!(future);
    loop {
        if let Poll::Ready(value) = future.as_mut().poll(&mut Context::from_waker(&waker)) {
            return Ok(value);
        }
        // A future that yields has not begun to wait, so `timeout_s` does not apply yet.
        if thread_waker.has_yielded.swap(false, Ordering::Relaxed) {
            continue;
        }
        let Some(remaining) = timeout.checked_sub(start.elapsed()) else {
            return Err(PyTimeoutError::new_err(format!("no result within {timeout:?}")));
        };
        python.detach(|| thread::park_timeout(remaining.min(SIGNAL_CHECK_INTERVAL)));
        python.check_signals()?;
    }
}
