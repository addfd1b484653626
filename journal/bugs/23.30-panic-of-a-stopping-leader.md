# 23.30: a leader that stops under load can panic

**Found** by a developer, in three of about 20 runs of the planners' benchmark under flapping links. It aborted at its exit with "a task of the leader panicked: JoinError::Cancelled".

**Cause.** A runtime that shuts down cancels each task that is spawned meanwhile. The service's last turn then joined such a task, and took every `JoinError` for a panic. The daemon drops its runtime in the same way at SIGTERM.

**Fix.** `Tenure::join_finished_tasks` passes on only panics, as `Executor::run_blocking` does.

**Test.** None: the shutdown must fall within one turn of a service on another thread. No later run of the benchmark aborted.

**Cost.** None.
