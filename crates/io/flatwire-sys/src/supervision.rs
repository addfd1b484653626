//! Limits on a child process.

use std::os::unix::process::CommandExt;
use std::process::Command;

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
