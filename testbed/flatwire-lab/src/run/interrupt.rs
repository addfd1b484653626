//! Clean-up on Ctrl-C.

use tokio::signal::unix::{SignalKind, signal};

/// Runs `future` on a new runtime. On SIGINT, SIGTERM or SIGHUP it drops the future, and with it
/// any cluster that the future owns, and returns `None`.
pub fn run_until_interrupted<T>(
    future: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<Option<T>> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(3).enable_all().build()?;
    let result = runtime.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut hangup = signal(SignalKind::hangup())?;
        tokio::select! {
            // The terminal's SIGINT also ends a child such as `ip`, which fails the future.
            biased;
            _ = interrupt.recv() => Ok(None),
            _ = terminate.recv() => Ok(None),
            _ = hangup.recv() => Ok(None),
            result = future => result.map(Some),
        }
    });
    // A cancelled blocking task owns nothing that outlives the process.
    runtime.shutdown_background();
    result
}
