//! A helper thread that keeps a hypervisor from stalling a pacer (`journal/busy-relay.md`).
//!
//! A virtual CPU that halts must be scheduled again by the host. So the helper spins while the pacer
//! sleeps, which the pacer cannot do itself: the kernel throttles real-time threads.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, Thread};

use flatwire_sys::cpu_claim::{CpuClaim, WHOLE_CORE_INDEX};
use flatwire_sys::thread::set_idle_priority;

use crate::PacerStatus;

/// The spinner cut the late windows of a busy relay to a third on 32 CPUs. On four, it delayed the cells
/// behind the interface, and on two it provoked stalls (`journal/short-window.md`).
const MIN_CPU_COUNT: usize = 16;

/// When a pacer takes a whole core.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WholeCorePolicy {
    /// For a small host.
    #[default]
    Never,
    /// While its schedules are too dense for whole windows.
    WhenBusy,
}

impl WholeCorePolicy {
    /// Returns the policy of a relay on a host with `cpu_count` CPUs.
    pub fn new(cpu_count: usize) -> Self {
        if cpu_count >= MIN_CPU_COUNT { Self::WhenBusy } else { Self::Never }
    }
}

#[derive(Debug, Default)]
struct Flags {
    is_active: AtomicBool,
    is_stopped: AtomicBool,
}

/// The spinning thread of one pacer. It is parked unless this is active, and ends when this is dropped.
#[derive(Debug)]
pub(crate) struct WholeCore {
    flags: Arc<Flags>,
    spinner: Thread,
    /// The host's one right to a whole core, while the spinner is active.
    claim: Option<CpuClaim>,
    /// The index of that right.
    claim_index: usize,
}

/// Starts the spinner if the calling pacer thread may take a whole core.
pub(crate) fn start_whole_core(
    status: PacerStatus,
    policy: WholeCorePolicy,
) -> io::Result<Option<WholeCore>> {
    let is_allowed = policy != WholeCorePolicy::Never && status.has_own_cpu && status.has_priority;
    is_allowed.then(|| WholeCore::start(WHOLE_CORE_INDEX)).transpose()
}

impl WholeCore {
    /// The spinner inherits the calling thread's CPU.
    fn start(claim_index: usize) -> io::Result<Self> {
        let flags = Arc::<Flags>::default();
        let spinner_flags = Arc::clone(&flags);
        let (result_sender, result_receiver) = std::sync::mpsc::channel();
        let spinner = thread::Builder::new().name("pacer-spinner".to_owned()).spawn(move || {
            let _ = result_sender.send(set_idle_priority());
            drop(result_sender);
            // No `spin_loop` hint: a hypervisor answers a run of PAUSE instructions by descheduling.
            while !spinner_flags.is_stopped.load(Ordering::Relaxed) {
                if !spinner_flags.is_active.load(Ordering::Relaxed) {
                    thread::park();
                }
            }
        })?;
        let spinner = spinner.thread().clone();
        let whole_core = Self { flags, spinner, claim: None, claim_index };
        result_receiver.recv().map_err(io::Error::other)?.map(|()| whole_core)
    }

    /// Starts or parks the spinner. Only one pacer of a host starts it: with several
    /// cores that never halt, a hypervisor stalls all of them.
    pub(crate) fn set_busy(&mut self, is_busy: bool) {
        if !is_busy {
            self.claim = None;
        } else if self.claim.is_none() {
            self.claim = CpuClaim::acquire(self.claim_index).ok().flatten();
        }
        self.flags.is_active.store(self.is_active(), Ordering::Relaxed);
        self.spinner.unpark();
    }

    pub(crate) fn is_active(&self) -> bool {
        self.claim.is_some()
    }
}

impl Drop for WholeCore {
    fn drop(&mut self) {
        // The spinner is not joined: on a loaded CPU, it may not run for seconds.
        self.flags.is_stopped.store(true, Ordering::Relaxed);
        self.set_busy(false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_host_never_gives_a_whole_core() {
        use WholeCorePolicy::{Never, WhenBusy};
        assert_eq!([2, 4, 15, 16].map(WholeCorePolicy::new), [Never, Never, Never, WhenBusy]);
    }

    #[test]
    fn only_a_busy_pacer_holds_the_claim() {
        // No pacer, other test or concurrent run has this claim.
        let claim_index = (1 << 30) + std::process::id() as usize;
        let [mut first, mut second] = [(); 2].map(|()| WholeCore::start(claim_index).unwrap());
        for (busy_states, expected) in [
            ([false, true], [false, true]),
            ([true, true], [false, true]),
            ([false, false], [false, false]),
            ([true, false], [true, false]),
        ] {
            first.set_busy(busy_states[0]);
            second.set_busy(busy_states[1]);
            assert_eq!([first.is_active(), second.is_active()], expected);
        }
    }
}
