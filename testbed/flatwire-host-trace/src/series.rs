//! The stalls of one host and the delays of one link direction. Both repeat endlessly.

use std::ops::Range;
use std::sync::Arc;

use flatwire_model::NS_PER_US;

use crate::recording::SLOT_PERIOD_US;

const SLOT_PERIOD_NS: u64 = SLOT_PERIOD_US as u64 * NS_PER_US;

/// The times in which a host runs nothing.
#[derive(Clone, Debug)]
pub struct Stalls {
    /// Disjoint, sorted and within `cycle_ns`.
    intervals_ns: Arc<[Range<u64>]>,
    cycle_ns: u64,
    shift_ns: u64,
}

impl Stalls {
    /// Merges `intervals_us`, whose starts are sorted, and omits the parts outside `0..cycle_us`.
    pub fn new(intervals_us: impl Iterator<Item = Range<i64>>, cycle_us: i64) -> Self {
        let to_ns = |time_us: i64| time_us.clamp(0, cycle_us) as u64 * NS_PER_US;
        let mut intervals_ns: Vec<Range<u64>> = Vec::new();
        for interval in intervals_us.map(|interval| to_ns(interval.start)..to_ns(interval.end)) {
            match intervals_ns.last_mut() {
                _ if interval.is_empty() => {}
                Some(last) if interval.start <= last.end => last.end = last.end.max(interval.end),
                _ => intervals_ns.push(interval),
            }
        }
        Self { intervals_ns: intervals_ns.into(), cycle_ns: to_ns(cycle_us), shift_ns: 0 }
    }

    /// Returns the same series, `shift_ns` earlier.
    pub(crate) fn shift_by(&self, shift_ns: u64) -> Self {
        Self { shift_ns: self.shift_ns + shift_ns, ..self.clone() }
    }

    /// Returns the first stall that ends after `time_ns`, or `None` if the host never stalls.
    pub fn find_next_stall(&self, time_ns: u64) -> Option<Range<u64>> {
        let phase_ns = (time_ns + self.shift_ns) % self.cycle_ns;
        let index = self.intervals_ns.partition_point(|interval| interval.end <= phase_ns);
        let (interval, base_ns) = match self.intervals_ns.get(index) {
            Some(interval) => (interval, time_ns),
            None => (self.intervals_ns.first()?, time_ns + self.cycle_ns),
        };
        Some((base_ns + interval.start).saturating_sub(phase_ns)..base_ns + interval.end - phase_ns)
    }

    /// Returns the time at which work that is due at `time_ns` runs. `u64::MAX` stands for never.
    pub fn get_resume_ns(&self, time_ns: u64) -> u64 {
        let stall = if time_ns == u64::MAX { None } else { self.find_next_stall(time_ns) };
        stall.filter(|stall| stall.start <= time_ns).map_or(time_ns, |stall| stall.end)
    }
}

/// The one-way delays of a link direction, by send time.
#[derive(Clone, Debug)]
pub struct Delays {
    /// One for each slot period.
    delays_us: Arc<[u32]>,
    shift_ns: u64,
    /// Is subtracted from each delay.
    reduction_ns: u64,
}

impl Delays {
    pub(crate) fn new(delays_us: Arc<[u32]>) -> Self {
        Self { delays_us, shift_ns: 0, reduction_ns: 0 }
    }

    /// Returns the same series, `shift_ns` earlier.
    pub(crate) fn shift_by(&self, shift_ns: u64) -> Self {
        Self { shift_ns: self.shift_ns + shift_ns, ..self.clone() }
    }

    /// Returns the series of the excess over `least_ns`.
    pub(crate) fn reduce_by(self, least_ns: u64) -> Self {
        Self { reduction_ns: least_ns, ..self }
    }

    pub(crate) fn compute_least_ns(&self) -> u64 {
        self.delays_us.iter().min().map_or(0, |&delay_us| u64::from(delay_us) * NS_PER_US)
    }

    /// Returns the delay of a packet that is sent at `time_ns`.
    pub fn get_delay_ns(&self, time_ns: u64) -> u64 {
        let index = (time_ns + self.shift_ns) / SLOT_PERIOD_NS % self.delays_us.len() as u64;
        (u64::from(self.delays_us[index as usize]) * NS_PER_US).saturating_sub(self.reduction_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlapping_stalls_merge_and_repeat_with_the_cycle() {
        let stalls = Stalls::new([-5..-1, 2..4, 3..6, 8..15].into_iter(), 10);
        let get_resume_us = |time_us| stalls.get_resume_ns(time_us * NS_PER_US) / NS_PER_US;
        assert_eq!([0, 2, 5, 6, 9, 12].map(get_resume_us), [0, 6, 6, 6, 10, 16]);
        assert_eq!(stalls.shift_by(3_000).find_next_stall(0), Some(0..3_000));
        assert_eq!(
            Stalls::new(std::iter::once(1..2), 10).find_next_stall(5_000),
            Some(11_000..12_000)
        );
    }
}
