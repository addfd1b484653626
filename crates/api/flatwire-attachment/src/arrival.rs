//! Converts the kernel's receive timestamps from the wall clock to the relay's clock.
//!
//! The phase lock makes the fastest frames wait longest for the tick. So the time of a read would show
//! about the median latency, and every delivered age would include its excess over the least.
//! No result precedes the true arrival, whatever sets or slews the wall clock (`journal/client-hops.md`).

use std::io;

use flatwire_flow::discount_wait_ns;
use flatwire_sys::clock::read_wall_time_ns;
use flatwire_sys::wall_clock_steps::StepMonitor;

/// What an end observes after a read, in this order. A stall in between makes the arrival later.
#[derive(Clone, Copy, Debug)]
struct ClockReading {
    wall_time_ns: u64,
    /// Whether the kernel reports a step since the previous reading.
    has_stepped: bool,
    local_ns: u64,
}

impl ClockReading {
    /// Returns a local time by which the packet with `timestamp_ns` had arrived.
    fn compute_arrival_ns(self, previous: Self, timestamp_ns: u64) -> u64 {
        let interval_ns = self.local_ns.saturating_sub(previous.local_ns);
        // The kernel reports a step only after it has taken effect, but one step shows in the readings.
        let gain_ns =
            self.wall_time_ns.saturating_sub(previous.wall_time_ns).saturating_sub(interval_ns);
        let wait_ns = self.wall_time_ns.saturating_sub(timestamp_ns).saturating_sub(gain_ns);
        // Nothing is known of the steps before the previous reading.
        let wait_ns = if self.has_stepped { 0 } else { wait_ns.min(interval_ns) };
        self.local_ns - discount_wait_ns(wait_ns)
    }
}

#[derive(Debug)]
pub(crate) struct ArrivalClock {
    steps: StepMonitor,
    previous: Option<ClockReading>,
}

impl ArrivalClock {
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self { steps: StepMonitor::new()?, previous: None })
    }

    /// Returns a time of `read_clock_ns` by which the bytes that were just read had arrived.
    pub(crate) fn measure_arrival_ns(
        &mut self,
        timestamp_ns: Option<u64>,
        read_clock_ns: impl FnOnce() -> u64,
    ) -> u64 {
        let reading = ClockReading {
            wall_time_ns: read_wall_time_ns(),
            has_stepped: self.steps.take_step(),
            local_ns: read_clock_ns(),
        };
        match (self.previous.replace(reading), timestamp_ns) {
            (Some(previous), Some(time_ns)) => reading.compute_arrival_ns(previous, time_ns),
            _ => reading.local_ns,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WALL_OFFSET_NS: u64 = 1 << 40;
    const READS_NS: [u64; 2] = [1_000, 2_000];

    /// Returns the result of the second read if the wall clock is ahead by `get_error_ns`.
    fn compute_result_ns(
        arrival_ns: u64,
        has_stepped: bool,
        get_error_ns: impl Fn(i64) -> i64,
    ) -> u64 {
        let to_wall_time_ns = |local_ns: u64| {
            (local_ns + WALL_OFFSET_NS).strict_add_signed(get_error_ns(local_ns as i64))
        };
        let [previous, reading] = READS_NS.map(|local_ns| ClockReading {
            wall_time_ns: to_wall_time_ns(local_ns),
            has_stepped,
            local_ns,
        });
        reading.compute_arrival_ns(previous, to_wall_time_ns(arrival_ns))
    }

    #[test]
    fn result_is_within_an_eighth_of_the_wait_with_a_steady_wall_clock() {
        assert_eq!(compute_result_ns(1_200, false, |_| 0), 1_300);
    }

    #[test]
    fn no_step_and_no_change_of_the_slew_makes_a_result_early() {
        let times_ns = || (0..=2_000).step_by(125);
        let pairs_ns = times_ns().flat_map(|first| times_ns().map(move |second| (first, second)));
        for (first_ns, second_ns) in pairs_ns {
            for arrival_ns in times_ns().map(|time_ns| time_ns as u64) {
                let check_result = |has_stepped, get_error_ns: &dyn Fn(i64) -> i64| {
                    let result_ns = compute_result_ns(arrival_ns, has_stepped, get_error_ns);
                    assert!(
                        (arrival_ns..=READS_NS[1]).contains(&result_ns),
                        "result_ns = {result_ns} for {arrival_ns}, {first_ns}, {second_ns}"
                    );
                };
                for step_ns in [-50_000, -200, 200, 50_000] {
                    let get_step_ns = |time_ns, start_ns| step_ns * i64::from(time_ns >= start_ns);
                    // One step that the kernel has not reported yet, and two opposite ones.
                    check_result(false, &|time_ns| get_step_ns(time_ns, first_ns));
                    check_result(first_ns.max(second_ns) > READS_NS[0] as i64, &|time_ns| {
                        get_step_ns(time_ns, first_ns) - get_step_ns(time_ns, second_ns)
                    });
                }
                for divisor in [-10, 10] {
                    check_result(false, &|time_ns| (time_ns - first_ns).abs() / divisor);
                }
            }
        }
    }

    #[test]
    fn wait_since_a_timestamp_is_taken_off_the_read_time() {
        let mut clock = ArrivalClock::new().unwrap();
        let (timestamp_ns, second_ns) = (read_wall_time_ns() - 8_000_000, 1 << 50);
        assert_eq!(clock.measure_arrival_ns(Some(timestamp_ns), || 0), 0);
        let arrival_ns = clock.measure_arrival_ns(Some(timestamp_ns), || second_ns);
        let max_wait_ns = read_wall_time_ns() - timestamp_ns;
        assert!((7_000_000..max_wait_ns).contains(&(second_ns - arrival_ns)), "{arrival_ns}");
    }
}
