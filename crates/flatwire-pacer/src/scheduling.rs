//! Priority and CPU affinity of the pacer thread.

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, thread};

use flatwire_sys::interrupts::sort_quietest_last;
use flatwire_sys::memory::retain_freed_memory;
use flatwire_sys::thread::{
    avoid_cpu, disable_timer_slack, get_affinity, set_affinity, set_idle_priority,
    set_low_priority, set_realtime_priority,
};

use crate::threads::SharedWorker;
use crate::{PacerOptions, WaitStrategy};

const REALTIME_PRIORITY: i32 = 50;

/// The settings that the pacer thread obtained.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PacerStatus {
    /// Never [`WaitStrategy::Auto`].
    pub wait_strategy: WaitStrategy,
    /// The CPU to which the thread is pinned. Other threads should avoid it.
    pub cpu: Option<usize>,
    /// Whether the relay's other threads can run on other CPUs than `cpu`.
    pub has_own_cpu: bool,
    /// Whether a standby thread covers stalls of `cpu`.
    pub has_standby: bool,
    /// Whether the thread has a higher priority than the relay's other threads. Without it, their
    /// load can delay cells.
    pub has_priority: bool,
}

impl PacerStatus {
    /// Returns whether the owner should use [`set_timer`](crate::PacerHandle::set_timer), because
    /// the interrupts of its kernel timers would delay cells.
    pub fn replaces_kernel_timers(&self) -> bool {
        self.wait_strategy == WaitStrategy::KeepAwake && !self.has_own_cpu
    }
}

/// Applies `options` to the calling thread. Missing privileges are not an error. The returned file
/// holds the claim on an automatically chosen CPU.
pub fn configure_thread(
    options: PacerOptions,
    is_stopped: &Arc<AtomicBool>,
) -> io::Result<(PacerStatus, Option<File>)> {
    use WaitStrategy::{Auto, KeepAwake, Sleep, Spin};
    let needs_cpu =
        options.cpu.is_none() && matches!(options.wait_strategy, Auto | Spin | KeepAwake);
    let (claimed_cpu, lock_file) = if needs_cpu { claim_cpu()?.unzip() } else { (None, None) };
    let cpu = options.cpu.or(claimed_cpu);
    let has_own_cpu = cpu.is_some() && get_affinity()? != cpu.as_slice();
    let wait_strategy = match options.wait_strategy {
        Auto if cpu.is_some() || get_affinity()?.len() == 1 => KeepAwake,
        Auto => Sleep,
        wait_strategy => wait_strategy,
    };
    if let Some(cpu) = cpu {
        set_affinity(&[cpu]).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot pin the pacer to cpu {cpu}: {error}"))
        })?;
    }
    if wait_strategy != WaitStrategy::InsecureCoalesce {
        retain_freed_memory();
    }
    disable_timer_slack()?;
    // The kernel takes 50 ms of each second from a real-time thread that never sleeps. A low nice
    // value is no substitute: it takes the control group's CPU share from the other threads.
    let has_priority = wait_strategy != Spin && set_realtime_priority(REALTIME_PRIORITY).is_ok();
    if wait_strategy == KeepAwake {
        start_idle_spinner(Arc::clone(is_stopped), has_own_cpu && has_priority)?;
    }
    let has_standby = has_own_cpu && has_priority && !options.disable_standby;
    Ok((PacerStatus { wait_strategy, cpu, has_own_cpu, has_standby, has_priority }, lock_file))
}

/// Runs `worker` on the calling thread, with a standby thread on the other `allowed_cpus` if
/// `status` has one.
pub fn run_threads(worker: &SharedWorker, status: PacerStatus, allowed_cpus: &[usize]) {
    thread::scope(|scope| {
        if let Some(cpu) = status.cpu.filter(|_| status.has_standby) {
            // The thread inherits the priority and the affinity. The pacer also works without it.
            let _ = set_affinity(allowed_cpus).and_then(|()| avoid_cpu(cpu)).and_then(|()| {
                let builder = thread::Builder::new().name("pacer-standby".to_owned());
                builder.spawn_scoped(scope, || worker.run_standby())
            });
            let _ = set_affinity(&[cpu]);
        }
        worker.run_primary();
    });
}

/// Returns the quietest spare CPU that no other pacer on this host has claimed, with its locked
/// directory.
fn claim_cpu() -> io::Result<Option<(usize, File)>> {
    // A virtual machine whose CPUs all spin stalls for tens of milliseconds.
    let spare_count = thread::available_parallelism()?.get() / 2;
    let mut cpus = get_affinity()?;
    sort_quietest_last(&mut cpus);
    Ok(cpus.into_iter().rev().take(spare_count).find_map(|cpu| {
        let file = File::open(format!("/sys/devices/system/cpu/cpu{cpu}")).ok()?;
        file.try_lock().ok().map(|()| (cpu, file))
    }))
}

/// Starts a thread that inherits the caller's affinity and uses all idle time of that CPU.
///
/// The scheduler moves kernel threads, which can block the pacer for milliseconds, to a CPU that
/// runs only `SCHED_IDLE` threads. If `reserves_cpu` is set, the thread makes the CPU count as busy.
fn start_idle_spinner(is_stopped: Arc<AtomicBool>, reserves_cpu: bool) -> io::Result<()> {
    let set_priority = if reserves_cpu { set_low_priority } else { set_idle_priority };
    let spin = move || {
        if set_priority().is_ok() {
            while !std::hint::black_box(is_stopped.load(Ordering::Relaxed)) {}
        }
    };
    thread::Builder::new().name("pacer-awake".to_owned()).spawn(spin).map(drop)
}
