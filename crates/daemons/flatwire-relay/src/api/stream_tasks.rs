//! The tasks of the paced attachments' streams. The tick polls them itself, so a message needs no pass
//! through the runtime's scheduler, and a tick without a woken task costs one load.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use tokio::task::unconstrained;

#[derive(Default)]
struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Release);
    }
}

pub(crate) struct StreamTasks {
    tasks: FuturesUnordered<BoxFuture<'static, ()>>,
    flag: Arc<WakeFlag>,
    /// Sets `flag`.
    waker: Waker,
}

impl StreamTasks {
    pub(crate) fn new() -> Self {
        let flag = Arc::<WakeFlag>::default();
        Self { tasks: FuturesUnordered::new(), waker: flag.clone().into(), flag }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.tasks.is_empty()
    }

    pub(crate) fn spawn_task(&mut self, task: impl Future<Output = ()> + Send + 'static) {
        // The runtime renews a task's budget only when the tick yields to it.
        self.tasks.push(Box::pin(unconstrained(task)));
        self.waker.wake_by_ref();
    }

    /// Polls the woken tasks. One that wakes itself waits for the next call.
    pub(crate) fn poll_tasks(&mut self) {
        if self.flag.0.load(Ordering::Relaxed) && self.flag.0.swap(false, Ordering::Acquire) {
            let mut context = Context::from_waker(&self.waker);
            while self.tasks.poll_next_unpin(&mut context) == Poll::Ready(Some(())) {}
        }
    }
}
