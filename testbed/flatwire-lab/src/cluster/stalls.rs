//! Stops and continues the relays' processes as their recorded hosts stalled.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::sync::{Arc, Mutex};

use flatwire_host_trace::Stalls;
use flatwire_model::{NS_PER_MS, NodeId};
use nix::sys::signal::Signal;

use super::Cluster;
use super::process::Process;
use crate::clock::{get_time_until, read_clock_ns};
use crate::cores::{ThreadRole, configure_thread};
use crate::threads::{StopFlag, lock_mutex};

/// Two signals cannot stop a process for a much shorter time.
const MIN_STALL_NS: u64 = NS_PER_MS / 2;
/// Limits how long the thread takes to notice its stop flag.
const MAX_SLEEP_NS: u64 = 50 * NS_PER_MS;

/// Applies the stall of `process` at `now_ns`, if there is one, and returns the time of the next call.
fn update_process(now_ns: u64, process: &mut Process, stalls: &Stalls) -> u64 {
    let stall = stalls.find_next_stall(now_ns).unwrap_or(u64::MAX..u64::MAX);
    if stall.start <= now_ns && stall.end >= now_ns + MIN_STALL_NS {
        process.resume_ns = process.resume_ns.max(stall.end);
        process.send_signal(Signal::SIGSTOP);
        return stall.end;
    }
    if (1..=now_ns).contains(&process.resume_ns) {
        process.resume_if_due();
        process.resume_ns = 0;
    }
    if stall.end - stall.start < MIN_STALL_NS { stall.end } else { stall.start }
}

fn replay_stalls(relays: &[(Arc<Mutex<Process>>, Stalls)], stop_flag: &StopFlag) {
    let mut timers = BinaryHeap::from_iter((0..relays.len()).map(|index| Reverse((0, index))));
    while !stop_flag.is_set()
        && let Some(mut timer) = timers.peek_mut()
    {
        let (Reverse((due_ns, index)), now_ns) = (&mut *timer, read_clock_ns());
        if *due_ns > now_ns {
            std::thread::sleep(get_time_until((*due_ns).min(now_ns + MAX_SLEEP_NS)));
        } else {
            let (process, stalls) = &relays[*index];
            *due_ns = update_process(now_ns, &mut lock_mutex(process), stalls);
        }
    }
}

impl Cluster {
    /// Starts the replay of the options' `host_traces`, if there are any.
    pub(super) fn start_stalls(&mut self) -> io::Result<()> {
        let Some(traces) = &self.options.host_traces else { return Ok(()) };
        let relays = Vec::from_iter(self.get_local_relays().iter().map(|&relay| {
            (
                self.processes[&NodeId::Relay(relay)].clone(),
                traces.relay_stalls[relay.to_index()].clone(),
            )
        }));
        let role =
            if self.options.allows_realtime { ThreadRole::Emulator } else { ThreadRole::Ordinary };
        let cores = self.core_plan.shared_cores.clone();
        self.stall_thread.spawn_thread("host-stalls", move |stop_flag| {
            configure_thread(role, &cores);
            replay_stalls(&relays, &stop_flag);
        })
    }
}
