//! Computes a packet's age from its receive timestamp, which a step of the wall clock or a pause of
//! the virtual machine makes too late.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::time::{Duration, Instant};

use flatwire_model::NS_PER_MS;
use flatwire_sys::clock::{read_unslewed_time_ns, read_wall_time_ns};

use crate::handover::TimeRange;

const TICK_INTERVAL: Duration = Duration::from_millis(2);
/// A longer time between two samples is a stall of this thread or of the whole machine. The runtime
/// rounds a tick up by 1 ms.
const MIN_STALL_NS: i64 = 5 * NS_PER_MS as i64;
/// After a pause, the kernel stamps the adapter's backlog at about the time when this thread
/// resumes. That window extends this fraction of the stall to each side.
const RESUME_WINDOW_DIVISOR: i64 = 8;
const MAX_RESUME_WINDOW_NS: i64 = 250 * NS_PER_MS as i64;
/// The stalls that are remembered. The sockets are read between any two.
const MAX_STALL_COUNT: usize = 64;
/// A smaller change of the wall clock's offset is not treated as a step.
const MIN_STEP_NS: i64 = NS_PER_MS as i64;

thread_local! {
    static HISTORY: RefCell<ClockHistory> = RefCell::new(ClockHistory::new(ClockSample::read()));
    /// The earliest arrival of the packets that were read since [`drain_sockets`] reset it.
    static OLDEST_ARRIVAL: Cell<Option<Instant>> = const { Cell::new(None) };
}

#[derive(Clone, Copy, Debug)]
struct ClockSample {
    time_ns: i64,
    wall_time_ns: i64,
}

impl ClockSample {
    fn read() -> Self {
        Self { time_ns: read_unslewed_time_ns() as i64, wall_time_ns: read_wall_time_ns() as i64 }
    }

    /// Converts a timestamp with the wall clock's offset in this sample.
    fn convert_timestamp(self, timestamp_ns: i64) -> i64 {
        timestamp_ns - self.wall_time_ns + self.time_ns
    }
}

/// A packet that was stamped within `window_ns` may have arrived at any time since `start_ns`.
#[derive(Clone, Copy, Debug)]
struct Stall {
    start_ns: i64,
    window_ns: (i64, i64),
}

#[derive(Debug)]
struct ClockHistory {
    latest: ClockSample,
    /// The last two ticks. The runtime has polled the sockets between them.
    ticks: [ClockSample; 2],
    stalls: VecDeque<Stall>,
}

impl ClockHistory {
    fn new(now: ClockSample) -> Self {
        Self { latest: now, ticks: [now; 2], stalls: VecDeque::new() }
    }

    fn record_sample(&mut self, now: ClockSample) {
        let start_ns = std::mem::replace(&mut self.latest, now).time_ns;
        if now.time_ns - start_ns < MIN_STALL_NS {
            return;
        }
        let margin_ns =
            ((now.time_ns - start_ns) / RESUME_WINDOW_DIVISOR).min(MAX_RESUME_WINDOW_NS);
        let window_ns = (now.time_ns - margin_ns, now.time_ns + margin_ns);
        if self.stalls.len() == MAX_STALL_COUNT {
            self.stalls.pop_front();
        }
        self.stalls.push_back(Stall { start_ns, window_ns });
    }

    /// Returns the longest stall for which data that the kernel stamped `age` ago may have waited.
    fn measure_stall(&self, age: Duration) -> Option<Duration> {
        let now_ns = self.latest.time_ns;
        let stamp_ns = now_ns - age.as_nanos() as i64;
        let stalls = self.stalls.iter().filter(|stall| stamp_ns <= stall.window_ns.1);
        let length_ns = stalls.map(|stall| now_ns.min(stall.window_ns.1) - stall.start_ns).max()?;
        Some(Duration::from_nanos(length_ns as u64))
    }

    fn record_tick(&mut self) {
        self.ticks = [self.ticks[1], self.latest];
    }
}

/// Adds the present time to this thread's history, and returns the result of `apply`.
fn update_history<R>(apply: impl FnOnce(&mut ClockHistory) -> R) -> R {
    HISTORY.with_borrow_mut(|history| {
        history.record_sample(ClockSample::read());
        apply(history)
    })
}

/// Samples the clocks on the thread that reads the sockets. Never returns.
pub(crate) async fn monitor_clocks() {
    loop {
        update_history(ClockHistory::record_tick);
        tokio::time::sleep(TICK_INTERVAL).await;
    }
}

/// Returns the longest stall for which data that the kernel stamped `age` ago may have waited.
pub(crate) fn measure_recent_stall(age: Duration) -> Option<Duration> {
    update_history(|history| history.measure_stall(age))
}

/// Makes [`drain_sockets`] wait for the packets behind one that has just left a socket or queue.
pub(crate) fn record_read_packet(arrival: Instant) {
    OLDEST_ARRIVAL.set(Some(OLDEST_ARRIVAL.get().map_or(arrival, |time| time.min(arrival))));
}

/// Returns once this thread's tasks have read every packet that arrived before the call.
pub(crate) async fn drain_sockets() {
    let start = Instant::now();
    loop {
        OLDEST_ARRIVAL.set(None);
        // The runtime polls the sockets before it wakes a task that has yielded, and runs its tasks in the
        // order of their wake-ups. The second task therefore follows the reader of every readable socket.
        for _ in 0..2 {
            let _ = tokio::spawn(tokio::task::yield_now()).await;
        }
        if OLDEST_ARRIVAL.get().is_none_or(|time| time >= start) {
            return;
        }
    }
}

/// The ages of one socket's packets.
#[derive(Default)]
pub(crate) struct ArrivalClock {
    /// A sample from before the arrival of every waiting packet. `None` while none waits.
    backlog_start: Option<ClockSample>,
    /// The previous packet's earliest arrival.
    last_arrival_ns: i64,
    sample_time_ns: i64,
}

impl ArrivalClock {
    pub(crate) fn record_empty_socket(&mut self) {
        self.backlog_start = None;
    }

    /// Returns the unslewed time to which the latest age refers.
    pub(crate) fn get_sample_time_ns(&self) -> u64 {
        self.sample_time_ns as u64
    }

    /// Returns an upper limit of the time since the packet with the wall-clock `timestamp` arrived, and
    /// the limits of that instant.
    pub(crate) fn measure_age(&mut self, timestamp: Duration) -> (Duration, TimeRange) {
        let start = Instant::now();
        let [min_age, max_age] =
            update_history(|history| self.compute_ages(history, timestamp.as_nanos() as i64));
        let [earliest, latest] = [(start, max_age), (Instant::now(), min_age)]
            .map(|(time, age)| time.checked_sub(age).unwrap_or(time));
        record_read_packet(latest);
        (max_age, TimeRange { earliest, latest })
    }

    /// Returns the lower and the upper limit of the age.
    fn compute_ages(&mut self, history: &ClockHistory, timestamp_ns: i64) -> [Duration; 2] {
        let (start, now) = (*self.backlog_start.get_or_insert(history.ticks[0]), history.latest);
        let [earlier_ns, mut arrival_ns] =
            [start, now].map(|sample| sample.convert_timestamp(timestamp_ns));
        let mut latest_ns = arrival_ns;
        if (earlier_ns - arrival_ns).abs() >= MIN_STEP_NS {
            // The packet was stamped either before or after the step.
            let is_possible = |time_ns: &i64| (start.time_ns..=now.time_ns).contains(time_ns);
            let candidates = [earlier_ns, arrival_ns].into_iter().filter(is_possible);
            latest_ns = candidates.clone().max().unwrap_or(now.time_ns);
            arrival_ns = candidates.min().unwrap_or(start.time_ns.min(arrival_ns));
        }
        let is_in_window =
            |stall: &&Stall| (stall.window_ns.0..=stall.window_ns.1).contains(&arrival_ns);
        if let Some(stall) = history.stalls.iter().find(is_in_window) {
            arrival_ns = arrival_ns.min(stall.start_ns.max(self.last_arrival_ns));
        }
        (self.last_arrival_ns, self.sample_time_ns) = (arrival_ns, now.time_ns);
        [latest_ns, arrival_ns]
            .map(|time_ns| Duration::from_nanos((now.time_ns - time_ns).max(0) as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: i64 = NS_PER_MS as i64;
    const WALL_OFFSET_MS: i64 = 1_000_000;

    /// Ticks until 1,000 ms and again at `read_ms`, by when the wall clock was stepped by `step_ms`.
    /// Returns the ages of packets with `timestamps_ms`, which are relative to the offset before the step.
    fn compute_ages_ms(read_ms: i64, step_ms: i64, timestamps_ms: &[i64]) -> Vec<u128> {
        let build_sample = |time_ms, step_ms| ClockSample {
            time_ns: time_ms * MS,
            wall_time_ns: (time_ms + WALL_OFFSET_MS + step_ms) * MS,
        };
        let mut history = ClockHistory::new(build_sample(997, 0));
        for sample in [build_sample(1_000, 0), build_sample(read_ms, step_ms)] {
            history.record_sample(sample);
            history.record_tick();
        }
        let mut clock = ArrivalClock::default();
        let compute_age =
            |time_ms| clock.compute_ages(&history, (time_ms + WALL_OFFSET_MS) * MS)[1];
        timestamps_ms.iter().map(compute_age).map(|age| age.as_millis()).collect()
    }

    #[test]
    fn packets_stamped_at_the_end_of_a_pause_are_as_old_as_the_pause() {
        assert_eq!(compute_ages_ms(4_000, 0, &[3_990, 3_999]), [3_000, 3_000]);
    }

    #[test]
    fn packets_stamped_at_the_end_of_a_short_pause_are_as_old_as_the_pause() {
        assert_eq!(compute_ages_ms(1_008, 0, &[1_008]), [8]);
    }

    #[test]
    fn packets_stamped_during_a_stall_limit_the_age_of_later_ones() {
        assert_eq!(compute_ages_ms(1_080, 0, &[1_020, 1_060, 1_078]), [60, 20, 20]);
    }

    #[test]
    fn short_stalls_are_not_added_up() {
        let build_sample =
            |time_ms| ClockSample { time_ns: time_ms * MS, wall_time_ns: time_ms * MS };
        let mut history = ClockHistory::new(build_sample(1_000));
        for time_ms in (1_000..3_100).step_by(42).flat_map(|start_ms| [start_ms + 2, start_ms + 42])
        {
            history.record_sample(build_sample(time_ms));
            history.record_tick();
        }
        assert_eq!(history.measure_stall(Duration::ZERO), Some(Duration::from_millis(40)));
        let mut clock = ArrivalClock::default();
        assert_eq!(clock.compute_ages(&history, 3_080 * MS), [20, 20].map(Duration::from_millis));
        let mut clock = ArrivalClock::default();
        assert_eq!(clock.compute_ages(&history, 3_099 * MS), [1, 40].map(Duration::from_millis));
    }

    #[test]
    fn a_step_during_a_stall_hides_no_age() {
        assert_eq!(compute_ages_ms(4_000, -10_000, &[1_200, -7_000]), [2_800, 1_000]);
        assert_eq!(compute_ages_ms(4_000, -1_000, &[1_200]), [2_800]);
    }

    #[test]
    fn a_step_without_a_stall_adds_no_age() {
        assert_eq!(compute_ages_ms(1_005, 10_000, &[1_002, 11_004]), [3, 1]);
        assert_eq!(compute_ages_ms(1_005, -10_000, &[1_002, -8_996]), [3, 1]);
    }
}
