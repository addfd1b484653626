//! Converts the kernel's receive timestamps from the wall clock to an end's own clock.
//!
//! The phase lock makes the fastest frames wait longest for the relay's tick. So the time of a read
//! would show only the median latency, and every delivered age would include its excess over the least.

/// Both clocks after a read. The wall clock is read first, so a stall between them makes arrivals later.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReadTime {
    pub wall_time_ns: u64,
    pub local_ns: u64,
}

impl ReadTime {
    /// Returns a local time by which the packet with `timestamp_ns` had arrived. A step or slew of the
    /// wall clock since the `previous` read makes it later, and never earlier.
    pub(crate) fn compute_arrival_ns(self, previous: Self, timestamp_ns: u64) -> u64 {
        let [first_ns, second_ns] = [previous, self]
            .map(|read| (timestamp_ns + read.local_ns).saturating_sub(read.wall_time_ns));
        first_ns.max(second_ns).max(previous.local_ns).min(self.local_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WALL_OFFSET_NS: u64 = 1 << 40;

    #[test]
    fn arrival_is_exact_without_a_step_of_the_wall_clock_and_never_early_with_one() {
        for (arrival_ns, step_time_ns) in [(1_300, 1_100), (1_300, 1_700), (500, 700), (500, 1_500)]
        {
            for step_ns in [-50_000, -200, 0, 200, 50_000] {
                let to_wall_time_ns = |local_ns: u64| {
                    let step_ns = if local_ns >= step_time_ns { step_ns } else { 0 };
                    (local_ns + WALL_OFFSET_NS).strict_add_signed(step_ns)
                };
                let [previous, read] = [1_000, 2_000]
                    .map(|local_ns| ReadTime { wall_time_ns: to_wall_time_ns(local_ns), local_ns });
                let result_ns = read.compute_arrival_ns(previous, to_wall_time_ns(arrival_ns));
                assert!((arrival_ns..=read.local_ns).contains(&result_ns));
                assert!(step_ns != 0 || result_ns == arrival_ns.max(previous.local_ns));
            }
        }
    }
}
