//! Scheduling settings of threads. A function without a `thread_id` applies to the calling thread.

use std::io;

use nix::errno::Errno;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

const CALLING_THREAD: Pid = Pid::from_raw(0);

/// A scheduling policy with its priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ThreadPolicy {
    policy: libc::c_int,
    /// From 1 to 99 under a real-time policy, and otherwise 0.
    pub priority: i32,
}

impl ThreadPolicy {
    /// `SCHED_OTHER`, the default policy.
    pub const NORMAL: Self = Self { policy: libc::SCHED_OTHER, priority: 0 };
}

/// Returns the CPUs on which the thread may run, in increasing order.
pub fn get_affinity() -> io::Result<Vec<usize>> {
    get_thread_affinity(CALLING_THREAD.as_raw())
}

/// Returns the CPUs on which `thread_id` may run, in increasing order.
pub fn get_thread_affinity(thread_id: i32) -> io::Result<Vec<usize>> {
    let cpu_set = sched_getaffinity(Pid::from_raw(thread_id))?;
    Ok((0..CpuSet::count()).filter(|cpu| cpu_set.is_set(*cpu) == Ok(true)).collect())
}

/// Restricts the thread, and threads that it creates later, to `cpus`.
pub fn set_affinity(cpus: &[usize]) -> io::Result<()> {
    set_thread_affinity(CALLING_THREAD.as_raw(), cpus)
}

/// Returns the kernel's identifier of the thread.
pub fn get_thread_id() -> i32 {
    nix::unistd::gettid().as_raw()
}

/// Lists the present threads of this process.
pub fn list_thread_ids() -> Vec<i32> {
    let entries = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_string_lossy().parse().ok()).collect()
}

/// Restricts each of `thread_ids` that still exists to `cpus`.
pub fn move_threads(thread_ids: &[i32], cpus: &[usize]) {
    for &thread_id in thread_ids {
        let _ = set_thread_affinity(thread_id, cpus);
    }
}

/// Restricts `thread_id` to `cpus`.
pub fn set_thread_affinity(thread_id: i32, cpus: &[usize]) -> io::Result<()> {
    let mut cpu_set = CpuSet::new();
    cpus.iter().try_for_each(|cpu| cpu_set.set(*cpu))?;
    Ok(sched_setaffinity(Pid::from_raw(thread_id), &cpu_set)?)
}

/// Removes `cpu` from the thread's affinity, unless it is the only one.
pub fn avoid_cpu(cpu: usize) -> io::Result<()> {
    let mut cpus = get_affinity()?;
    cpus.retain(|other| *other != cpu);
    if cpus.is_empty() { Ok(()) } else { set_affinity(&cpus) }
}

/// Selects `SCHED_FIFO` with `priority` (1 to 99). Needs `CAP_SYS_NICE` or `RLIMIT_RTPRIO`.
pub fn set_realtime_priority(priority: i32) -> io::Result<()> {
    set_policy(libc::SCHED_FIFO, priority)
}

/// Returns whether the thread's policy is `SCHED_FIFO`.
pub fn has_realtime_priority() -> bool {
    // SAFETY: the call has no pointer argument.
    unsafe { libc::sched_getscheduler(0) == libc::SCHED_FIFO }
}

/// Selects `SCHED_OTHER`, the default policy.
pub fn set_normal_priority() -> io::Result<()> {
    set_policy(libc::SCHED_OTHER, 0)
}

/// Gives a thread of normal priority a time slice of `slice_ns`, so that its wake-ups preempt
/// threads with longer slices. It needs no privilege. Linux before 6.12 ignores the slice.
pub fn set_time_slice(slice_ns: u64) -> io::Result<()> {
    let attributes = libc::sched_attr { sched_runtime: slice_ns, ..read_attributes(0)? };
    // SAFETY: the kernel has set `attributes.size`, and only reads `attributes`.
    Errno::result(unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &attributes, 0) })?;
    Ok(())
}

/// Selects `SCHED_IDLE`, so that every other thread preempts this one.
pub fn set_idle_priority() -> io::Result<()> {
    set_policy(libc::SCHED_IDLE, 0)
}

/// Stops the kernel from delaying this thread's timers to merge them with others.
pub fn disable_timer_slack() -> io::Result<()> {
    Ok(nix::sys::prctl::set_timerslack(1)?)
}

fn set_policy(policy: libc::c_int, priority: i32) -> io::Result<()> {
    set_thread_policy(CALLING_THREAD.as_raw(), ThreadPolicy { policy, priority })
}

/// Sets the policy of `thread_id`.
pub fn set_thread_policy(thread_id: i32, policy: ThreadPolicy) -> io::Result<()> {
    let parameters = libc::sched_param { sched_priority: policy.priority };
    // SAFETY: `parameters` is valid for the duration of the call.
    Errno::result(unsafe { libc::sched_setscheduler(thread_id, policy.policy, &parameters) })?;
    Ok(())
}

/// Returns the policy of `thread_id`.
pub fn get_thread_policy(thread_id: i32) -> io::Result<ThreadPolicy> {
    let attributes = read_attributes(thread_id)?;
    let [policy, priority] =
        [attributes.sched_policy, attributes.sched_priority].map(u32::cast_signed);
    Ok(ThreadPolicy { policy, priority })
}

fn read_attributes(thread_id: i32) -> io::Result<libc::sched_attr> {
    // SAFETY: `sched_attr` holds only integers, for which zero is valid.
    let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
    let size = size_of_val(&attributes);
    // SAFETY: `attributes` has `size` bytes, and outlives the call.
    Errno::result(unsafe {
        libc::syscall(libc::SYS_sched_getattr, thread_id, &mut attributes, size, 0)
    })?;
    Ok(attributes)
}
