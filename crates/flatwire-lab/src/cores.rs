//! The division of the host's cores, and the scheduling of the lab's own threads.

use std::io;

use flatwire_config::{PacerConfig, WaitStrategy};
use flatwire_sys::thread;

use crate::threads::ThreadGroup;

/// What one of the lab's threads does.
#[derive(Clone, Copy)]
pub(crate) enum ThreadRole {
    /// Preempts everything, so that it sees only the host's stalls.
    Probe,
    /// Stands for hardware, so it preempts the pacers.
    Emulator,
    Ordinary,
    KeepAwake,
}

/// Applies what the process is permitted to; an unprivileged lab runs at normal priority.
pub(crate) fn configure_thread(role: ThreadRole, cores: &[usize]) {
    thread::set_affinity(cores).ok();
    nix::sys::prctl::set_timerslack(1).ok();
    match role {
        ThreadRole::Probe => thread::set_realtime_priority(99),
        ThreadRole::Emulator => thread::set_realtime_priority(98),
        ThreadRole::Ordinary => Ok(()),
        ThreadRole::KeepAwake => thread::set_idle_priority(),
    }
    .ok();
}

/// The cores on which the parts of a cluster run, out of those that the lab's own affinity allows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CorePlan {
    pub all_cores: Vec<usize>,
    /// One for each relay of this host, or none if there are too few.
    pub pacer_cores: Vec<usize>,
    /// The cores of everything else.
    pub shared_cores: Vec<usize>,
}

impl CorePlan {
    /// Gives each of `relay_count` pacers a core, if a quarter of the cores and at least 3 remain.
    pub fn new(relay_count: usize) -> io::Result<Self> {
        let all_cores = thread::get_affinity()?;
        let has_spare_cores = relay_count + (all_cores.len() / 4).max(3) <= all_cores.len();
        let pacer_count = if has_spare_cores { relay_count } else { 0 };
        let (shared_cores, pacer_cores) = all_cores.split_at(all_cores.len() - pacer_count);
        Ok(Self {
            pacer_cores: pacer_cores.to_vec(),
            shared_cores: shared_cores.to_vec(),
            all_cores,
        })
    }

    /// Returns the settings of this host's relay at `position`.
    pub(crate) fn create_pacer_config(
        &self,
        position: usize,
        wait_strategy: Option<WaitStrategy>,
    ) -> PacerConfig {
        let core = self.pacer_cores.get(position).copied();
        let default_strategy =
            if core.is_some() { WaitStrategy::Auto } else { WaitStrategy::InsecureCoalesce };
        PacerConfig {
            wait_strategy: wait_strategy.unwrap_or(default_strategy),
            core,
            other_cores: self.shared_cores.clone(),
            ..PacerConfig::default()
        }
    }
}

/// Starts an idle-priority spinner on each of `cores`, which keeps a virtual core from halting.
pub(crate) fn keep_cores_awake(cores: &[usize]) -> io::Result<ThreadGroup<()>> {
    let mut threads = ThreadGroup::new();
    for &core in cores {
        threads.spawn_thread("keep-awake", move |stop_flag| {
            configure_thread(ThreadRole::KeepAwake, &[core]);
            // No PAUSE instruction: a hypervisor deschedules a core that executes it in a loop.
            while !stop_flag.is_set() {}
        })?;
    }
    Ok(threads)
}
