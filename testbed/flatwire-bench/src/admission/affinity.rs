//! Keeps the benchmark's own threads off the cores of the relays.

use std::io;

use flatwire_lab::CorePlan;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

/// Restores the threads' affinity on drop, so that etcd and its clients get all cores.
pub(crate) struct AffinityGuard {
    original: CpuSet,
    restricted: CpuSet,
}

impl AffinityGuard {
    /// Restricts the unpinned threads of this process to the cores without a real-time thread. The
    /// clients stand for other machines, which share no core with a pacer.
    pub(crate) fn new(plan: &CorePlan) -> io::Result<Self> {
        let (original, mut restricted) = (sched_getaffinity(Pid::this())?, CpuSet::new());
        for core in plan.list_client_cores() {
            restricted.set(core)?;
        }
        replace_affinity(&original, &restricted)?;
        Ok(Self { original, restricted })
    }
}

impl Drop for AffinityGuard {
    fn drop(&mut self) {
        replace_affinity(&self.restricted, &self.original).ok();
    }
}

fn replace_affinity(current: &CpuSet, replacement: &CpuSet) -> io::Result<()> {
    for entry in std::fs::read_dir("/proc/self/task")? {
        let thread_id = entry?.file_name().to_string_lossy().parse().map_err(io::Error::other)?;
        if sched_getaffinity(Pid::from_raw(thread_id)).as_ref() == Ok(current) {
            // The thread may have exited.
            sched_setaffinity(Pid::from_raw(thread_id), replacement).ok();
        }
    }
    Ok(())
}
