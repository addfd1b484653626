//! Records when pacers without real-time priority wait for a core.
//!
//! The timer probe does not see these waits: it uses so little CPU time that the fair scheduler
//! runs it ahead of the pacers.

use std::fs::File;
use std::io;
use std::time::Duration;

use flatwire_report::{RelayTiming, RunQueueWait};
use nix::time::ClockId;

use crate::clock::read_clock_ns;
use crate::probe::scheduler::{find_process_clock, read_cpu_time_ns, read_schedstat_ns};
use crate::threads::{StopFlag, ThreadGroup};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(1);

/// The `schedstat` file of one pacer thread, and the waits that it has shown.
pub(super) struct WaitLog {
    /// The index of the relay in the run's [`RelayTiming`] list.
    timing_index: usize,
    file: File,
    /// The relay's CPU time, if its other threads may run on the pacer's cores.
    process_clock: Option<ClockId>,
    /// The time just before the latest sample, and the thread's total wait in that sample.
    latest_sample: Option<(u64, u64)>,
    /// The time just after each sample, and the CPU time of the relay's other threads in it.
    own_samples: Vec<(u64, u64)>,
    waits: Vec<RunQueueWait>,
}

impl WaitLog {
    /// Returns `None` if the thread has exited or has real-time priority. Only the relays
    /// themselves and the lab's probes could preempt such a thread, which is no excuse.
    pub(super) fn open(
        timing_index: usize,
        thread_id: u32,
        sharing_pid: Option<u32>,
    ) -> Option<Self> {
        /// The index of `rt_priority` among the fields of `stat` that follow the thread's name.
        const PRIORITY_FIELD_INDEX: usize = 37;
        let directory = format!("/proc/{thread_id}/task/{thread_id}");
        let stat = std::fs::read_to_string(format!("{directory}/stat")).ok()?;
        let priority = stat.rsplit_once(") ")?.1.split(' ').nth(PRIORITY_FIELD_INDEX)?;
        let file = File::open(format!("{directory}/schedstat")).ok().filter(|_| priority == "0")?;
        Some(Self {
            timing_index,
            file,
            process_clock: sharing_pid.and_then(find_process_clock),
            latest_sample: None,
            own_samples: Vec::new(),
            waits: Vec::new(),
        })
    }

    /// The kernel adds a wait to the total when it ends, so it may have begun before the last sample.
    fn take_sample(&mut self) {
        let time_ns = read_clock_ns();
        let Some([pacer_ns, total_ns]) = read_schedstat_ns(&self.file) else { return };
        let process_ns = self.process_clock.and_then(read_cpu_time_ns).unwrap_or(0);
        let own_ns = process_ns.saturating_sub(pacer_ns);
        let end_ns = read_clock_ns();
        if let Some((previous_ns, previous_total_ns)) =
            self.latest_sample.replace((time_ns, total_ns))
            && total_ns > previous_total_ns
        {
            let duration_ns = total_ns - previous_total_ns;
            let interval_ns = previous_ns.saturating_sub(duration_ns)..end_ns;
            let count = self.own_samples.partition_point(|sample| sample.0 <= interval_ns.start);
            let own_cpu_ns = own_ns.saturating_sub(self.own_samples[count.saturating_sub(1)].1);
            self.waits.push(RunQueueWait { interval_ns, duration_ns, own_cpu_ns });
        }
        self.own_samples.push((end_ns, own_ns));
    }
}

pub(super) struct RunQueueProbe {
    threads: ThreadGroup<Vec<WaitLog>>,
}

impl RunQueueProbe {
    pub(super) fn start(logs: Vec<WaitLog>) -> io::Result<Self> {
        let mut threads = ThreadGroup::new();
        if !logs.is_empty() {
            threads
                .spawn_thread("run-queue-probe", move |stop_flag| sample_logs(logs, &stop_flag))?;
        }
        Ok(Self { threads })
    }

    /// Stops sampling, and stores each pacer's waits in its element of `timings`.
    pub(super) fn finish(mut self, timings: &mut [RelayTiming]) {
        for log in self.threads.stop_threads().into_iter().flatten() {
            timings[log.timing_index].run_queue_waits = log.waits;
        }
    }
}

fn sample_logs(mut logs: Vec<WaitLog>, stop_flag: &StopFlag) -> Vec<WaitLog> {
    while !stop_flag.is_set() {
        logs.iter_mut().for_each(WaitLog::take_sample);
        std::thread::sleep(SAMPLE_INTERVAL);
    }
    logs
}
