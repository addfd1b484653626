//! The mapping of one host's clock to another's, with an error bound that assumes only that a
//! packet arrives after it was sent and that drift is steady over a few seconds.

use flatwire_model::NS_PER_S;
use flatwire_model::timing::CLOCK_DRIFT_PPM;
use serde::{Deserialize, Serialize};

/// Of the samples in each interval of this length, the one with the least round trip is used.
const WINDOW_NS: u64 = 5 * NS_PER_S;

/// One echo exchange. At `local_ns`, the middle of the round trip, the remote clock read
/// `remote_ns`, give or take half of `round_trip_ns`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ClockSample {
    pub local_ns: u64,
    pub remote_ns: u64,
    pub round_trip_ns: u64,
}

impl ClockSample {
    /// Returns the local time at which the remote clock reads `remote_ns`, if neither clock drifts.
    pub(crate) fn to_local_ns(self, remote_ns: u64) -> u64 {
        remote_ns + self.local_ns - self.remote_ns
    }

    /// Returns the largest error of the sample's offset at `local_ns`.
    pub(crate) fn get_error_ns(self, local_ns: u64) -> u64 {
        self.round_trip_ns.div_ceil(2)
            + local_ns.abs_diff(self.local_ns) * 2 * CLOCK_DRIFT_PPM / 1_000_000
    }

    /// Returns the one of `self` and the later `sample` that has the smaller error now.
    pub(crate) fn select_better(self, sample: Self) -> Self {
        std::cmp::min_by_key(sample, self, |candidate| candidate.get_error_ns(sample.local_ns))
    }
}

/// Interpolates linearly between samples. Without samples it is the identity.
#[derive(Debug, Default)]
pub(super) struct Timebase {
    samples: Vec<ClockSample>,
}

impl Timebase {
    /// Selects the best of `samples`, which are in time order.
    pub(crate) fn new(samples: &[ClockSample]) -> Self {
        let least_ns = samples.iter().map(|sample| sample.round_trip_ns).min().unwrap_or(0);
        let windows = samples
            .chunk_by(|first, second| first.local_ns / WINDOW_NS == second.local_ns / WINDOW_NS);
        let best = windows
            .filter_map(|window| window.iter().copied().min_by_key(|sample| sample.round_trip_ns));
        Self {
            samples: best.filter(|sample| sample.round_trip_ns <= 2 * least_ns + 500_000).collect(),
        }
    }

    /// Converts a local time to the remote clock. The conversion preserves order.
    pub(crate) fn convert_time(&self, local_ns: u64) -> u64 {
        let Some([before, after]) = self.find_neighbors(local_ns) else { return local_ns };
        let mut elapsed_ns = i128::from(local_ns) - i128::from(before.local_ns);
        if before != after {
            let remote_span_ns = i128::from(after.remote_ns.saturating_sub(before.remote_ns));
            elapsed_ns = elapsed_ns * remote_span_ns / i128::from(after.local_ns - before.local_ns);
        }
        (i128::from(before.remote_ns) + elapsed_ns) as u64
    }

    /// Returns the largest error of [`Self::convert_time`] at `local_ns`.
    pub(crate) fn get_error_ns(&self, local_ns: u64) -> u64 {
        let Some([before, after]) = self.find_neighbors(local_ns) else { return 0 };
        match before == after {
            true => before.get_error_ns(local_ns),
            false => before.round_trip_ns.max(after.round_trip_ns).div_ceil(2),
        }
    }

    /// Returns the samples around `local_ns`, or the nearest one twice.
    fn find_neighbors(&self, local_ns: u64) -> Option<[ClockSample; 2]> {
        let last_index = self.samples.len().checked_sub(1)?;
        let index = self.samples.partition_point(|sample| sample.local_ns <= local_ns);
        Some([self.samples[index.saturating_sub(1)], self.samples[index.min(last_index)]])
    }
}

#[cfg(test)]
mod tests {
    use flatwire_model::NS_PER_MS;
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn selected_sample_follows_a_drifting_clock_and_ignores_stalls() {
        let read_remote = |local_ns: u64| local_ns + local_ns / 20_000 + 73 * NS_PER_MS;
        let mut rng = SmallRng::seed_from_u64(1);
        let mut selected: Option<ClockSample> = None;
        for index in 0..1_000 {
            let sent_ns = index * 320 * NS_PER_MS;
            let stall_ns = if index % 10 < 5 { 0 } else { 20 * NS_PER_MS };
            let [outward_ns, return_ns] = [(); 2].map(|()| rng.random_range(400_000..NS_PER_MS));
            let round_trip_ns = outward_ns + stall_ns + return_ns;
            let (local_ns, remote_ns) =
                (sent_ns + round_trip_ns / 2, read_remote(sent_ns + outward_ns));
            let sample = ClockSample { local_ns, remote_ns, round_trip_ns };
            let best = *selected.insert(selected.map_or(sample, |best| best.select_better(sample)));
            assert!(best.to_local_ns(read_remote(local_ns)).abs_diff(local_ns) < 500_000);
        }
    }

    #[test]
    fn stated_error_covers_offset_drift_and_asymmetric_delay() {
        let read_remote = |local_ns: u64| local_ns + local_ns / 5_000 + 73 * NS_PER_MS;
        let mut rng = SmallRng::seed_from_u64(1);
        let samples = Vec::from_iter((40..400).map(|index| {
            let sent_ns = index * 250 * NS_PER_MS;
            let (outward_ns, return_ns) =
                (rng.random_range(10_000..NS_PER_MS), rng.random_range(NS_PER_MS..4 * NS_PER_MS));
            let round_trip_ns = outward_ns + return_ns;
            ClockSample {
                local_ns: sent_ns + round_trip_ns / 2,
                remote_ns: read_remote(sent_ns + outward_ns),
                round_trip_ns,
            }
        }));
        let timebase = Timebase::new(&samples);
        for local_ns in (90..1_010).map(|index| index * 100 * NS_PER_MS) {
            let error_ns = timebase.get_error_ns(local_ns);
            assert!(timebase.convert_time(local_ns).abs_diff(read_remote(local_ns)) <= error_ns);
            assert!(error_ns < 3 * NS_PER_MS);
        }
    }
}
