//! Two helper threads that keep a hypervisor from stalling a pacer (`journal/busy-relay.md`).
//!
//! A virtual CPU that halts must be scheduled again by the host, and one that wakes another may lose
//! its physical core to it. So one helper spins while the pacer sleeps, which the pacer cannot do
//! itself: the kernel throttles real-time threads. The other wakes the event loop from another CPU.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};

use flatwire_model::NS_PER_US;
use flatwire_sys::clock::sleep_for;
use flatwire_sys::cpu_claim::{CpuClaim, WHOLE_CORE_INDEX};
use flatwire_sys::notifier::Notifier;
use flatwire_sys::thread::{set_affinity, set_idle_priority};

use crate::PacerStatus;

/// A hypervisor stalls a smaller virtual machine more often if one of its CPUs never halts.
const MIN_CPU_COUNT: usize = 4;
/// The longest time for which an event waits for the waker.
const POLL_INTERVAL_NS: u64 = 250 * NS_PER_US;

/// When a pacer takes a whole core.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WholeCorePolicy {
    /// For a small host.
    #[default]
    Never,
    /// While its schedules are too dense for whole windows.
    WhenBusy,
    /// For a control center, where a storm loads the rest of the host.
    Always,
}

impl WholeCorePolicy {
    /// Returns the policy of a relay on a host with `cpu_count` CPUs.
    pub fn new(cpu_count: usize, is_control_center: bool) -> Self {
        match (cpu_count >= MIN_CPU_COUNT, is_control_center) {
            (false, _) => Self::Never,
            (true, false) => Self::WhenBusy,
            (true, true) => Self::Always,
        }
    }
}

#[derive(Debug, Default)]
struct Flags {
    is_active: AtomicBool,
    is_stopped: AtomicBool,
    has_events: AtomicBool,
}

/// The helper threads of one pacer. They are parked unless it is active, and end when it is dropped.
#[derive(Debug)]
pub(crate) struct WholeCore {
    policy: WholeCorePolicy,
    flags: Arc<Flags>,
    threads: Vec<JoinHandle<()>>,
    /// The host's one right to a whole core, while the helpers are active.
    claim: Option<CpuClaim>,
    /// The index of that right.
    claim_index: usize,
}

/// Starts the helpers if the calling pacer thread, in a process on `cpus`, may take a whole core.
pub(crate) fn start_whole_core(
    status: PacerStatus,
    policy: WholeCorePolicy,
    mut cpus: Vec<usize>,
    notifier: &Arc<Notifier>,
) -> io::Result<Option<WholeCore>> {
    cpus.retain(|&cpu| Some(cpu) != status.cpu);
    let is_allowed = policy != WholeCorePolicy::Never && status.has_own_cpu && status.has_priority;
    let start_helpers = || WholeCore::start(policy, cpus, Arc::clone(notifier), WHOLE_CORE_INDEX);
    is_allowed.then(start_helpers).transpose()
}

impl WholeCore {
    /// The spinner inherits the calling thread's CPU, and the waker its priority.
    fn start(
        policy: WholeCorePolicy,
        other_cpus: Vec<usize>,
        notifier: Arc<Notifier>,
        claim_index: usize,
    ) -> io::Result<Self> {
        let mut helpers =
            Self { policy, flags: Arc::default(), threads: Vec::new(), claim: None, claim_index };
        // No `spin_loop` hint: a hypervisor answers a run of PAUSE instructions by descheduling.
        helpers.spawn_helper("pacer-spinner", set_idle_priority, |_| {})?;
        let poll_events = move |flags: &Flags| {
            sleep_for(POLL_INTERVAL_NS);
            if flags.has_events.swap(false, Ordering::Acquire) {
                notifier.notify();
            }
        };
        helpers.spawn_helper("pacer-waker", move || set_affinity(&other_cpus), poll_events)?;
        Ok(helpers)
    }

    /// Starts a thread that repeats `run_step` while active, and returns the result of `configure`.
    fn spawn_helper(
        &mut self,
        name: &str,
        configure: impl FnOnce() -> io::Result<()> + Send + 'static,
        run_step: impl Fn(&Flags) + Send + 'static,
    ) -> io::Result<()> {
        let flags = Arc::clone(&self.flags);
        let (result_sender, result_receiver) = std::sync::mpsc::channel();
        self.threads.push(thread::Builder::new().name(name.to_owned()).spawn(move || {
            let _ = result_sender.send(configure());
            drop(result_sender);
            while !flags.is_stopped.load(Ordering::Relaxed) {
                if flags.is_active.load(Ordering::Relaxed) {
                    run_step(&flags);
                } else {
                    thread::park();
                }
            }
        })?);
        result_receiver.recv().map_err(io::Error::other)?
    }

    /// Starts or parks the helpers by the policy. Returns whether a requested notification is left
    /// to the caller. Only one pacer of a host starts them: with several cores that never halt, a
    /// hypervisor stalls all of them.
    pub(crate) fn set_busy(&mut self, is_busy: bool) -> bool {
        if !is_busy && self.policy != WholeCorePolicy::Always {
            self.claim = None;
        } else if self.claim.is_none() {
            self.claim = CpuClaim::acquire(self.claim_index).ok().flatten();
        }
        self.flags.is_active.store(self.is_active(), Ordering::Relaxed);
        self.threads.iter().for_each(|helper| helper.thread().unpark());
        self.flags.has_events.swap(false, Ordering::Relaxed)
    }

    pub(crate) fn is_active(&self) -> bool {
        self.claim.is_some()
    }

    /// Makes the waker notify the event loop. Returns `false` if it is parked.
    pub(crate) fn request_notification(&self) -> bool {
        let is_active = self.flags.is_active.load(Ordering::Relaxed);
        if is_active {
            self.flags.has_events.store(true, Ordering::Release);
        }
        is_active
    }
}

impl Drop for WholeCore {
    fn drop(&mut self) {
        // The threads are not joined: on a loaded CPU, the spinner may not run for seconds.
        self.flags.is_stopped.store(true, Ordering::Relaxed);
        self.set_busy(false);
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;
    use std::time::{Duration, Instant};

    use flatwire_sys::thread::get_affinity;

    use super::*;

    #[test]
    fn a_small_host_never_gives_a_whole_core() {
        use WholeCorePolicy::{Always, Never, WhenBusy};
        let hosts = [(2, true), (3, false), (4, false), (4, true)];
        let policies = hosts.map(|(count, is_center)| WholeCorePolicy::new(count, is_center));
        assert_eq!(policies, [Never, Never, WhenBusy, Always]);
    }

    /// Uses a claim that no pacer, other test or concurrent run has.
    fn start_helpers(notifier: Arc<Notifier>, test_index: usize) -> WholeCore {
        let claim_index = (1 << 30) + 2 * std::process::id() as usize + test_index;
        WholeCore::start(WholeCorePolicy::WhenBusy, get_affinity().unwrap(), notifier, claim_index)
            .unwrap()
    }

    #[test]
    fn only_a_busy_pacer_holds_the_claim() {
        let [mut first, mut second] =
            [(); 2].map(|()| start_helpers(Arc::new(Notifier::new().unwrap()), 1));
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

    #[test]
    fn only_an_active_waker_accepts_requests_and_it_notifies() {
        let notifier = Arc::new(Notifier::new().unwrap());
        let mut file = std::fs::File::from(notifier.as_fd().try_clone_to_owned().unwrap());
        let mut helpers = start_helpers(notifier, 0);
        assert!(!helpers.request_notification());
        assert!(!helpers.set_busy(true));
        assert!(helpers.request_notification());
        let start = Instant::now();
        while io::Read::read(&mut file, &mut [0; 8]).is_err() {
            assert!(start.elapsed() < Duration::from_secs(30), "no notification");
            thread::sleep(Duration::from_millis(1));
        }
        assert!(!helpers.set_busy(false));
        assert!(!helpers.request_notification());
    }
}
