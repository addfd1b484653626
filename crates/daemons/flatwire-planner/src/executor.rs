//! Where CPU-heavy work runs: on the calling task in the simulator, on threads in the daemon.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

const SLOW_TURN_DURATION: Duration = Duration::from_millis(20);
/// This many turns after a slow one run outside the runtime's workers.
const DETACHED_TURN_COUNT: u32 = 1_024;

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

/// Keeps a task's slow turns from delaying Raft's heartbeats. A busy tokio worker holds back the task that
/// it has woken last, and can hold back all timers and sockets, however idle the other workers are.
pub(crate) struct TurnRunner {
    has_threads: bool,
    remaining_detached_count: u32,
}

impl TurnRunner {
    pub(crate) fn new(executor: &Executor) -> Self {
        Self { has_threads: executor.has_threads(), remaining_detached_count: 0 }
    }

    /// Runs `turn`. After a slow turn it first hands the worker to another thread, which costs a wake-up.
    pub(crate) async fn run_turn<T>(&mut self, turn: impl FnOnce() -> T) -> T {
        if !self.has_threads {
            return turn();
        }
        let (start, is_detached) = (Instant::now(), self.remaining_detached_count > 0);
        let output = if is_detached { tokio::task::block_in_place(turn) } else { turn() };
        self.remaining_detached_count = match start.elapsed() >= SLOW_TURN_DURATION {
            true => DETACHED_TURN_COUNT,
            false => self.remaining_detached_count.saturating_sub(1),
        };
        if is_detached || self.remaining_detached_count > 0 {
            // Without a worker the task must not poll a timer, since the runtime may have shut down.
            tokio::task::yield_now().await;
        }
        output
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn other_tasks_run_during_the_turn_after_a_slow_one() {
        let mut runner = TurnRunner::new(&Executor::with_threads(1));
        let task = tokio::spawn(async move {
            runner.run_turn(|| std::thread::sleep(SLOW_TURN_DURATION)).await;
            let (sender, receiver) = std::sync::mpsc::channel();
            let turn = move || {
                tokio::spawn(async move { sender.send(()) });
                receiver.recv_timeout(Duration::from_secs(60))
            };
            runner.run_turn(turn).await
        });
        assert_eq!(task.await.unwrap(), Ok(()));
    }
}
