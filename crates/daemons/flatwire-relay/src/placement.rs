//! Restores the cores and priorities of the relay's threads after another program has changed them.

use std::io;

use flatwire_pacer::PacerStatus;
use flatwire_sys::thread::{
    ThreadPolicy, get_affinity, get_thread_affinity, get_thread_policy, list_thread_ids,
    set_thread_affinity, set_thread_policy,
};

use crate::faults::set_fault;

const RESOURCE: &str = "pacer scheduling";

/// The scheduling that the relay's threads had when the pacer started.
pub(crate) struct ThreadPlacement {
    status: PacerStatus,
    /// The pacer and its helpers.
    pacer_threads: Vec<(i32, ThreadPolicy)>,
    /// The one of those that runs on `other_cpus`.
    standby_id: Option<i32>,
    other_cpus: Vec<usize>,
}

impl ThreadPlacement {
    /// Records the calling thread's cores, and the policy of each thread that is not among
    /// `earlier_thread_ids`.
    pub(crate) fn record(
        status: PacerStatus,
        standby_id: Option<i32>,
        earlier_thread_ids: &[i32],
    ) -> io::Result<Self> {
        let thread_ids = list_thread_ids().into_iter();
        let pacer_threads = thread_ids
            .filter(|thread_id| !earlier_thread_ids.contains(thread_id))
            .map(|thread_id| Ok((thread_id, get_thread_policy(thread_id)?)));
        let pacer_threads = pacer_threads.collect::<io::Result<_>>()?;
        Ok(Self { status, pacer_threads, standby_id, other_cpus: get_affinity()? })
    }

    /// Undoes each change that lets other work delay cells, and keeps a fault while that fails.
    pub(crate) fn restore_threads(&self) {
        let mut cause = None;
        for thread_id in list_thread_ids() {
            for result in [self.restore_cpus(thread_id), self.restore_policy(thread_id)] {
                match result {
                    Ok(false) => {}
                    Ok(true) => {
                        tracing::warn!(thread_id, "restored a thread's cores or priority")
                    }
                    Err(_) if !list_thread_ids().contains(&thread_id) => {}
                    Err(error) => cause = cause.or(Some(error)),
                }
            }
        }
        let describe = |error| format!("{error}, so other load can delay cells; restart the relay");
        set_fault(RESOURCE, cause.map(describe));
    }

    fn find_pacer_policy(&self, thread_id: i32) -> Option<ThreadPolicy> {
        self.pacer_threads.iter().find(|(id, _)| *id == thread_id).map(|(_, policy)| *policy)
    }

    /// Keeps the pacer on its core, and other threads off it. Returns whether the thread was moved.
    fn restore_cpus(&self, thread_id: i32) -> io::Result<bool> {
        let Some(cpu) = self.status.cpu else { return Ok(false) };
        let cpus = get_thread_affinity(thread_id)?;
        let expected = match self
            .find_pacer_policy(thread_id)
            .filter(|_| self.standby_id != Some(thread_id))
        {
            Some(_) if cpus != [cpu] => &[cpu][..],
            None if cpus.contains(&cpu) && !self.other_cpus.contains(&cpu) => &self.other_cpus,
            _ => return Ok(false),
        };
        set_thread_affinity(thread_id, expected).map(|()| true).map_err(|error| {
            io::Error::other(format!("cannot return a thread to the cores {expected:?}: {error}"))
        })
    }

    /// Keeps the pacer's priority, and above that of other threads. Returns whether it was changed.
    fn restore_policy(&self, thread_id: i32) -> io::Result<bool> {
        if !self.status.has_priority {
            return Ok(false);
        }
        let policy = get_thread_policy(thread_id)?;
        let priorities = self.pacer_threads.iter().map(|(_, policy)| policy.priority);
        let expected = match self.find_pacer_policy(thread_id) {
            Some(expected) if policy != expected => expected,
            None if Some(policy.priority) >= priorities.max() => ThreadPolicy::NORMAL,
            _ => return Ok(false),
        };
        set_thread_policy(thread_id, expected).map(|()| true).map_err(|error| {
            let priority = expected.priority;
            io::Error::other(format!("cannot return a thread to priority {priority}: {error}"))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::faults::list_faults;

    #[test]
    fn core_that_is_no_longer_available_is_a_fault() {
        let mut placement = ThreadPlacement {
            status: PacerStatus { cpu: Some(1_023), has_own_cpu: true, has_priority: false },
            pacer_threads: vec![(std::process::id().cast_signed(), ThreadPolicy::NORMAL)],
            standby_id: None,
            other_cpus: get_affinity().unwrap(),
        };
        let find_fault = || list_faults().into_iter().find(|fault| fault.resource == RESOURCE);
        placement.restore_threads();
        assert!(find_fault().unwrap().cause.contains("cores [1023]"));
        placement.pacer_threads.clear();
        placement.restore_threads();
        assert!(find_fault().is_none());
    }
}
