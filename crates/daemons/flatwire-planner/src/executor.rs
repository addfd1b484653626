//! Where CPU-heavy work runs: on the calling task in the simulator, on threads in the daemon.

use std::sync::Arc;
use std::time::Duration;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Runs work inline, or on threads if it has a pool.
#[derive(Clone, Default)]
pub(crate) struct Executor {
    pool: Option<Arc<ThreadPool>>,
    /// The virtual time that one route search takes. It is zero with a pool.
    pub simulated_search_time: Duration,
}

impl Executor {
    pub(crate) fn with_threads(thread_count: usize) -> Self {
        let builder = ThreadPoolBuilder::new().num_threads(thread_count.max(1));
        let pool = builder.thread_name(|index| format!("planner-search-{index}")).build();
        Self {
            pool: Some(Arc::new(pool.expect("the search threads can be started"))),
            ..Self::default()
        }
    }

    pub(crate) fn without_threads(simulated_search_time: Duration) -> Self {
        Self { pool: None, simulated_search_time }
    }

    pub(crate) fn has_threads(&self) -> bool {
        self.pool.is_some()
    }

    pub(crate) fn count_threads(&self) -> usize {
        self.pool.as_ref().map_or(1, |pool| pool.current_num_threads())
    }

    /// Runs `work` without blocking the runtime's other tasks.
    pub(crate) async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if self.pool.is_none() {
            return work();
        }
        match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
            Ok(output) => output,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // The runtime is shutting down and is about to drop the calling task.
            Err(Err(_)) => std::future::pending().await,
        }
    }

    /// Starts `work` without waiting for it, unless there are no threads.
    pub(crate) fn run_in_background(&self, work: impl FnOnce() + Send + 'static) {
        match self.pool {
            Some(_) => drop(tokio::task::spawn_blocking(work)),
            None => work(),
        }
    }

    /// Runs `work` on a thread of the pool, from which [`Self::map_items`] has the least overhead.
    pub(crate) async fn run_in_pool<T: Send + 'static>(
        self,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let Some(pool) = self.pool.clone() else { return work(&self) };
        let (sender, receiver) = tokio::sync::oneshot::channel();
        pool.spawn(move || drop(sender.send(work(&self))));
        receiver.await.expect("rayon aborts the process if a spawned closure panics")
    }

    /// Applies `map` to every item, in parallel if there are several and a pool.
    pub(crate) fn map_items<T: Sync, U: Send>(
        &self,
        items: &[T],
        map: impl Fn(&T) -> U + Send + Sync,
    ) -> Vec<U> {
        match self.pool.as_ref().filter(|_| items.len() > 1) {
            Some(pool) => pool.install(|| items.par_iter().map(map).collect()),
            None => items.iter().map(map).collect(),
        }
    }
}
