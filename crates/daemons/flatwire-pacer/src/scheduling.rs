//! Priority and CPU affinity of the pacer thread.

use std::{io, thread};

use flatwire_model::timing::SEND_JITTER_NS;
use flatwire_sys::cpu_claim::CpuClaim;
use flatwire_sys::interrupts::sort_quietest_last;
use flatwire_sys::memory::retain_freed_memory;
use flatwire_sys::thread::{
    avoid_cpu, disable_timer_slack, get_affinity, set_affinity, set_realtime_priority,
    set_time_slice,
};

use crate::WholeCorePolicy;

const REALTIME_PRIORITY: i32 = 50;
/// Without real-time priority: long enough for a window, and shorter than the default on two CPUs.
const TIME_SLICE_NS: u64 = SEND_JITTER_NS;

/// Settings for [`start_pacer`](crate::start_pacer).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PacerOptions {
    /// The CPU to which the thread is pinned. Without it, a real-time pacer on a host with two or
    /// more CPUs takes the one with the fewest interrupts that no other pacer uses.
    pub cpu: Option<usize>,
    /// When the thread's CPU, if it is its own, is kept from halting.
    pub whole_core: WholeCorePolicy,
}

/// The settings that the pacer thread obtained.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PacerStatus {
    /// The CPU to which the thread is pinned. Other threads should avoid it.
    pub cpu: Option<usize>,
    /// Whether the relay's other threads can run on other CPUs than `cpu`.
    pub has_own_cpu: bool,
    /// Whether the thread has a higher priority than the relay's other threads. Without it, their
    /// load can delay cells.
    pub has_priority: bool,
}

/// Applies `options` to the calling thread. Missing privileges are not an error.
pub(crate) fn configure_thread(
    options: PacerOptions,
) -> io::Result<(PacerStatus, Option<CpuClaim>)> {
    let has_priority = set_realtime_priority(REALTIME_PRIORITY).is_ok();
    if !has_priority {
        let _ = set_time_slice(TIME_SLICE_NS);
    }
    let (claimed_cpu, claim) = match options.cpu {
        Some(cpu) => (Some(cpu), CpuClaim::acquire(cpu)?),
        // At normal priority, a pinned thread could not escape a busy neighbor.
        None if has_priority => claim_cpu()?.unzip(),
        None => (None, None),
    };
    let only_cpu = <[usize; 1]>::try_from(get_affinity()?).ok().map(|[cpu]| cpu);
    let cpu = claimed_cpu.or(only_cpu);
    let has_own_cpu = cpu.is_some() && get_affinity()? != cpu.as_slice();
    if let Some(cpu) = cpu {
        set_affinity(&[cpu]).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot pin the pacer to cpu {cpu}: {error}"))
        })?;
    }
    retain_freed_memory();
    disable_timer_slack()?;
    Ok((PacerStatus { cpu, has_own_cpu, has_priority }, claim))
}

/// Makes the calling thread the standby of a pacer on `pacer_cpu`. It preempts no other pacer.
pub(crate) fn configure_standby(pacer_cpu: usize) -> io::Result<()> {
    avoid_cpu(pacer_cpu)?;
    set_realtime_priority(REALTIME_PRIORITY - 1)
}

/// Returns the quietest CPU that no other pacer on this host has claimed. Half of the CPUs stay
/// unclaimed, for the other threads.
fn claim_cpu() -> io::Result<Option<(usize, CpuClaim)>> {
    let spare_count = thread::available_parallelism()?.get() / 2;
    let mut cpus = get_affinity()?;
    sort_quietest_last(&mut cpus);
    let mut candidates = cpus.into_iter().rev().take(spare_count);
    Ok(candidates.find_map(|cpu| Some((cpu, CpuClaim::acquire(cpu).ok()??))))
}
