//! What the kernel's scheduler has counted for a pinned thread and its core.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use flatwire_model::NS_PER_US;
use flatwire_sys::clock::read_unslewed_time_ns;
use nix::time::ClockId;
use nix::unistd::Pid;

use super::WakeUp;
use crate::clock::read_clock_ns;

/// Two clock readings that are further apart than this are not compared.
const MAX_READ_NS: u64 = 80 * NS_PER_US;

/// Returns the CPU time and the run-queue wait in a thread's `schedstat` file, unless it has exited.
pub(crate) fn read_schedstat_ns(file: &File) -> Option<[u64; 2]> {
    let mut buffer = [0; 64];
    let length = file.read_at(&mut buffer, 0).ok()?;
    let mut fields = str::from_utf8(&buffer[..length]).ok()?.split(' ');
    Some([fields.next()?.parse().ok()?, fields.next()?.parse().ok()?])
}

fn read_task_clock_ns(file: &File) -> Option<u64> {
    let mut buffer = [0; 256];
    let length = file.read_at(&mut buffer, 0).ok()?;
    parse_task_clock_ns(&buffer[..length])
}

/// Returns the value of `se.exec_start` in a thread's `sched` file, which has six decimals of 1 ms.
fn parse_task_clock_ns(text: &[u8]) -> Option<u64> {
    let mut lines = text.split(|&byte| byte == b'\n');
    let line = lines.find(|line| line.starts_with(b"se.exec_start"))?;
    let (whole, fraction) = str::from_utf8(line).ok()?.rsplit(' ').next()?.split_once('.')?;
    Some(whole.parse::<u64>().ok()? * 1_000_000 + fraction.parse::<u64>().ok()?)
}

/// Returns how much `total` has grown, and stores it. The result is 0 unless both values are known.
fn take_increase_ns(previous: &mut Option<i64>, total: Option<i64>) -> u64 {
    let increase_ns = std::mem::replace(previous, total).zip(total).map(|(old, new)| new - old);
    increase_ns.unwrap_or(0).max(0) as u64
}

/// Returns the clock of the CPU time of process `pid`, unless it has exited.
pub(crate) fn find_process_clock(pid: u32) -> Option<ClockId> {
    ClockId::pid_cpu_clock_id(Pid::from_raw(pid.cast_signed())).ok()
}

/// Returns the time of a CPU clock, unless its process has exited.
pub(crate) fn read_cpu_time_ns(clock: ClockId) -> Option<u64> {
    Some(Duration::from(clock.now().ok()?).as_nanos() as u64)
}

/// The counters of the thread that opened them. A counter that the kernel lacks stays 0.
pub(super) struct SchedulerCounters {
    sched_file: Option<File>,
    schedstat_file: Option<File>,
    relay_clock: Option<ClockId>,
    stolen_ns: Option<i64>,
    cpu_ns: Option<i64>,
    wait_ns: Option<i64>,
    relay_cpu_ns: Option<i64>,
}

impl SchedulerCounters {
    /// A thread that `has_priority` waits only for the kernel, so its waits are not read.
    pub(super) fn open(has_priority: bool, relay_pid: Option<u32>) -> Self {
        let schedstat_file = File::open("/proc/thread-self/schedstat").ok();
        Self {
            sched_file: File::open("/proc/thread-self/sched").ok(),
            schedstat_file: schedstat_file.filter(|_| !has_priority),
            relay_clock: relay_pid.and_then(find_process_clock).filter(|_| !has_priority),
            stolen_ns: None,
            cpu_ns: None,
            wait_ns: None,
            relay_cpu_ns: None,
        }
    }

    /// Returns the time, and what the counters have gained since the previous call.
    ///
    /// `/proc/stat` has steal time only in steps of 10 ms. But each core's task clock stops during
    /// it, so that clock falls behind by the exact amount.
    pub(super) fn measure_wake_up(&mut self) -> WakeUp {
        let start_ns = read_unslewed_time_ns();
        // This also sets the thread's `exec_start` to the task clock.
        let cpu_ns = read_cpu_time_ns(ClockId::CLOCK_THREAD_CPUTIME_ID);
        let task_clock_ns = self.sched_file.as_ref().and_then(read_task_clock_ns);
        let task_clock_ns =
            task_clock_ns.filter(|_| read_unslewed_time_ns() - start_ns <= MAX_READ_NS);
        let stolen_ns = task_clock_ns.map(|time_ns| start_ns as i64 - time_ns as i64);
        WakeUp {
            stolen_ns: take_increase_ns(&mut self.stolen_ns, stolen_ns),
            cpu_ns: take_increase_ns(&mut self.cpu_ns, cpu_ns.map(u64::cast_signed)),
            // In this order, a wait between the two reads lengthens no stall.
            time_ns: read_clock_ns(),
            wait_ns: self.take_wait_ns(),
        }
    }

    /// Returns the thread's wait for other threads, but at most the CPU time of a known relay.
    fn take_wait_ns(&mut self) -> u64 {
        let totals_ns = self.schedstat_file.as_ref().and_then(read_schedstat_ns);
        let total_ns = totals_ns.map(|[_, wait_ns]| wait_ns.cast_signed());
        let wait_ns = take_increase_ns(&mut self.wait_ns, total_ns);
        let Some(relay_cpu_ns) = self.relay_clock.and_then(read_cpu_time_ns) else {
            return wait_ns;
        };
        wait_ns.min(take_increase_ns(&mut self.relay_cpu_ns, Some(relay_cpu_ns.cast_signed())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn task_clock_is_parsed_to_the_nanosecond() {
        let text =
            b"probe (7, #threads: 1)\n---\nse.exec_start      :   379574.056682\nse.vruntime";
        assert_eq!(parse_task_clock_ns(text), Some(379_574_056_682));
        assert_eq!(parse_task_clock_ns(b"probe (7, #threads: 1)\n"), None);
    }

    #[test]
    fn missing_reading_counts_nothing_before_or_after_it() {
        let mut previous = None;
        let totals = [Some(5), Some(8), None, Some(900), Some(899), Some(901)];
        assert_eq!(totals.map(|total| take_increase_ns(&mut previous, total)), [0, 3, 0, 0, 0, 2]);
    }
}
