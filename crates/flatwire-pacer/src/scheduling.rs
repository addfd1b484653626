//! Priority and CPU affinity of the pacer thread.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, thread};

use flatwire_sys::thread::{
    disable_timer_slack, get_affinity, set_affinity, set_idle_priority, set_nice_value,
    set_realtime_priority,
};

use crate::{PacerOptions, WaitStrategy};

const REALTIME_PRIORITY: i32 = 50;
/// A host whose cores all spin stalls for tens of milliseconds, so spinning needs spare cores.
const MIN_SPIN_CPU_COUNT: usize = 4;

/// The settings that the pacer thread obtained.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PacerStatus {
    /// Never [`WaitStrategy::Auto`].
    pub wait_strategy: WaitStrategy,
    /// Whether the thread has a higher priority than the relay's other threads. Without it, their
    /// load can delay cells.
    pub has_priority: bool,
}

/// Applies `options` to the calling thread. Missing privileges are not an error.
pub fn configure_thread(
    options: PacerOptions,
    is_stopped: &Arc<AtomicBool>,
) -> io::Result<PacerStatus> {
    let wait_strategy = match options.wait_strategy {
        WaitStrategy::Auto if thread::available_parallelism()?.get() >= MIN_SPIN_CPU_COUNT => {
            WaitStrategy::Spin
        }
        WaitStrategy::Auto => WaitStrategy::Sleep,
        wait_strategy => wait_strategy,
    };
    let is_kept_awake = wait_strategy == WaitStrategy::KeepAwake;
    if let Some(cpu) = options.cpu.or(get_affinity()?.pop().filter(|_| is_kept_awake)) {
        set_affinity(&[cpu]).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot pin the pacer to cpu {cpu}: {error}"))
        })?;
    }
    if is_kept_awake {
        start_idle_spinner(Arc::clone(is_stopped))?;
    }
    disable_timer_slack()?;
    let priority_result = match wait_strategy {
        // The kernel throttles a real-time thread that never sleeps for 50 ms of each second.
        WaitStrategy::Spin => set_nice_value(-20),
        _ => set_realtime_priority(REALTIME_PRIORITY),
    };
    Ok(PacerStatus { wait_strategy, has_priority: priority_result.is_ok() })
}

/// Starts a thread that inherits the caller's affinity and uses all idle time of that CPU.
fn start_idle_spinner(is_stopped: Arc<AtomicBool>) -> io::Result<()> {
    let spin = move || {
        if set_idle_priority().is_ok() {
            while !std::hint::black_box(is_stopped.load(Ordering::Relaxed)) {}
        }
    };
    thread::Builder::new().name("pacer-awake".to_owned()).spawn(spin).map(drop)
}
