//! Set-up of a child process that must not outlive its parent.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;

/// Keeps the child of `command` from using real-time scheduling, even as root.
pub fn deny_realtime_priority(command: &mut Command) {
    const CAP_SYS_NICE: libc::c_ulong = 23;
    let limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: both calls are async-signal-safe, and the only pointer refers to `limit`. The first
    // fails only for an unprivileged process, whose child cannot have the capability.
    unsafe {
        command.pre_exec(move || {
            libc::prctl(libc::PR_CAPBSET_DROP, CAP_SYS_NICE);
            libc::setrlimit(libc::RLIMIT_RTPRIO, &limit);
            Ok(())
        })
    };
}

/// Makes the child of `command` enter `network_namespace`, run on `cores`, and receive SIGKILL
/// when the thread that spawns it exits.
pub fn supervise_child(
    command: &mut Command,
    network_namespace: Option<Arc<OwnedFd>>,
    cores: &[usize],
) {
    const WORD_BITS: usize = libc::c_ulong::BITS as usize;
    let parent_pid = std::process::id();
    let mut mask: Vec<libc::c_ulong> = vec![0; cores.iter().max().unwrap_or(&0) / WORD_BITS + 1];
    for core in cores {
        mask[core / WORD_BITS] |= 1 << (core % WORD_BITS);
    }
    let set_up_child = move || {
        // SAFETY: the only pointer refers to `mask` and is passed with its size.
        let has_failed = unsafe {
            libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL as libc::c_ulong) != 0
                || libc::sched_setaffinity(0, size_of_val(&mask[..]), mask.as_ptr().cast()) != 0
                || network_namespace
                    .as_ref()
                    .is_some_and(|fd| libc::setns(fd.as_raw_fd(), libc::CLONE_NEWNET) != 0)
        };
        if has_failed {
            return Err(io::Error::last_os_error());
        }
        // A parent that died before the prctl call sends no signal.
        if std::os::unix::process::parent_id() != parent_pid {
            return Err(io::Error::from_raw_os_error(libc::ESRCH));
        }
        Ok(())
    };
    // SAFETY: the closure only makes async-signal-safe system calls; it neither allocates nor locks.
    unsafe { command.pre_exec(set_up_child) };
}
