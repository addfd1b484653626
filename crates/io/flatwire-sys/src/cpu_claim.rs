//! The CPUs that pacers have claimed, as the processes of a host share them.
//!
//! A claim is a read lock on byte `cpu` of the root directory. It needs no permission, ends with its
//! process, and is visible from the private mounts and network of another service.

use std::fs::File;
use std::time::Duration;
use std::{io, thread};

use nix::fcntl::{FcntlArg, fcntl};

use crate::thread::{get_affinity, get_thread_affinity, list_thread_ids, move_threads};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The byte that stands for the right to take a whole core. No CPU has this number.
pub const WHOLE_CORE_INDEX: usize = 1 << 19;

/// Keeps other pacers, and the processes that called [`avoid_claimed_cpus`], off a CPU until dropped.
#[derive(Debug)]
pub struct CpuClaim {
    _lock_file: File,
}

impl CpuClaim {
    /// Claims `cpu`, or returns `None` if it has a claim already.
    pub fn acquire(cpu: usize) -> io::Result<Option<Self>> {
        let file = File::open("/")?;
        fcntl(&file, FcntlArg::F_OFD_SETLK(&describe_lock(libc::F_RDLCK, cpu)))?;
        Ok((!has_other_claim(&file, cpu)?).then_some(Self { _lock_file: file }))
    }
}

fn describe_lock(kind: libc::c_int, cpu: usize) -> libc::flock {
    libc::flock {
        l_type: kind as libc::c_short,
        l_whence: libc::SEEK_SET as libc::c_short,
        l_start: cpu as libc::off_t,
        l_len: 1,
        l_pid: 0,
    }
}

fn has_other_claim(file: &File, cpu: usize) -> io::Result<bool> {
    let mut lock = describe_lock(libc::F_WRLCK, cpu);
    fcntl(file, FcntlArg::F_OFD_GETLK(&mut lock))?;
    Ok(libc::c_int::from(lock.l_type) != libc::F_UNLCK)
}

/// Returns those of `cpus` that have no claim, or all if each has one.
fn select_unclaimed_cpus(file: &File, cpus: &[usize]) -> Vec<usize> {
    let is_unclaimed = |cpu: &usize| !has_other_claim(file, *cpu).unwrap_or(false);
    let unclaimed_cpus = Vec::from_iter(cpus.iter().copied().filter(is_unclaimed));
    if unclaimed_cpus.is_empty() { cpus.to_vec() } else { unclaimed_cpus }
}

/// Starts a thread that keeps all threads of this process off the claimed CPUs, as claims change.
/// Work on a pacer's CPU changes how late that CPU wakes, which shows the load on the links.
pub fn avoid_claimed_cpus() -> io::Result<()> {
    let (file, allowed_cpus) = (File::open("/")?, get_affinity()?);
    let mut previous_cpus = allowed_cpus.clone();
    thread::Builder::new().name("cpu-claims".to_owned()).spawn(move || {
        loop {
            let cpus = select_unclaimed_cpus(&file, &allowed_cpus);
            let mut thread_ids = list_thread_ids();
            if cpus == previous_cpus {
                // A thread may have been created during the last move, or reset by another program.
                let is_claimed = |cpu: &usize| allowed_cpus.contains(cpu) && !cpus.contains(cpu);
                thread_ids.retain(|&thread_id| {
                    get_thread_affinity(thread_id).is_ok_and(|cpus| cpus.iter().any(is_claimed))
                });
            }
            move_threads(&thread_ids, &cpus);
            previous_cpus = cpus;
            thread::sleep(CHECK_INTERVAL);
        }
    })?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claim_excludes_others_until_it_is_dropped() {
        // No host has these CPUs, so no pacer or concurrent test run claims them.
        let cpu = 2 * std::process::id() as usize + 1_000_000;
        let (file, cpus) = (File::open("/").unwrap(), [cpu, cpu + 1]);
        let claim = CpuClaim::acquire(cpu).unwrap().unwrap();
        assert!(CpuClaim::acquire(cpu).unwrap().is_none());
        assert_eq!(select_unclaimed_cpus(&file, &cpus), [cpu + 1]);
        assert_eq!(select_unclaimed_cpus(&file, &[cpu]), [cpu]);
        drop(claim);
        assert_eq!(select_unclaimed_cpus(&file, &cpus), cpus);
    }
}
