//! Relates the hosts' clocks, assuming that the two directions of a link have the same least delay.

use crate::recording::{HostRecording, SLOT_PERIOD_US};

/// The largest rate difference between two clocks that a fit finds.
const MAX_RATE_ERROR: f64 = 1e-3;
const SEARCH_STEP_COUNT: usize = 40;
/// The fit uses only the fastest cell among this many.
const BLOCK_SLOT_COUNT: usize = 100;
const RELAXATION_ROUND_COUNT: usize = 2_000;

/// One clock less another, as a linear function of time.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ClockOffset {
    initial_us: f64,
    rate: f64,
}

impl ClockOffset {
    pub(crate) fn get_offset_us(self, time_us: i64) -> i64 {
        (self.initial_us + self.rate * time_us as f64) as i64
    }

    /// Fits the clock of `receiver` less that of `sender`. It takes the rate that gives the longest
    /// least round trip, since every other one mistakes drift for a fast cell.
    pub(crate) fn fit_link(hosts: &[HostRecording], sender: usize, receiver: usize) -> Self {
        let directions =
            [(sender, receiver, 1.0), (receiver, sender, -1.0)].map(|(from, to, sign)| {
                let samples = Vec::from_iter(iter_raw_delays_us(hosts, from, to));
                let blocks = samples.chunks(BLOCK_SLOT_COUNT);
                let minima = blocks.filter_map(|block| block.iter().min_by_key(|sample| sample.1));
                (sign, Vec::from_iter(minima.copied()))
            });
        let compute_least_us = |rate: f64| {
            directions.each_ref().map(|(sign, minima)| {
                let delays_us = minima.iter().map(|&(slot, delay_us)| {
                    delay_us as f64 - sign * rate * (slot as i64 * SLOT_PERIOD_US) as f64
                });
                delays_us.fold(f64::INFINITY, f64::min)
            })
        };
        let compute_round_trip_us = |rate| compute_least_us(rate).iter().sum::<f64>();
        let (mut low, mut high) = (-MAX_RATE_ERROR, MAX_RATE_ERROR);
        for _ in 0..SEARCH_STEP_COUNT {
            let third = (high - low) / 3.0;
            if compute_round_trip_us(low + third) < compute_round_trip_us(high - third) {
                low += third;
            } else {
                high -= third;
            }
        }
        let [forward_us, backward_us] = compute_least_us(low);
        Self { initial_us: (forward_us - backward_us) / 2.0, rate: low }
    }

    /// Returns each host's clock less that of host 0, as a least-squares fit of `links`, which has
    /// the sender and the offset of each inbound link of each host.
    pub(crate) fn fit_hosts(links: &[Vec<(usize, Self)>]) -> Vec<Self> {
        let mut offsets = vec![Self::default(); links.len()];
        for host in (0..RELAXATION_ROUND_COUNT).flat_map(|_| 1..links.len()) {
            let compute_mean = |get_field: fn(Self) -> f64| {
                let estimates = links[host]
                    .iter()
                    .map(|&(sender, link)| get_field(offsets[sender]) + get_field(link));
                estimates.sum::<f64>() / links[host].len() as f64
            };
            offsets[host] = Self {
                initial_us: compute_mean(|offset| offset.initial_us),
                rate: compute_mean(|offset| offset.rate),
            };
        }
        offsets
    }
}

/// Iterates over each slot of `sender` that arrived, with its delay plus the clock offset.
pub(crate) fn iter_raw_delays_us(
    hosts: &[HostRecording],
    sender: usize,
    receiver: usize,
) -> impl Iterator<Item = (usize, i64)> {
    let (cells, lateness_us) = (hosts[receiver].get_inbound(sender), &hosts[sender].lateness_us);
    (0..lateness_us.len())
        .filter(|&slot| cells.read_slots[slot] >= 0)
        .map(|slot| (slot, i64::from(cells.arrivals_us[slot]) - i64::from(lateness_us[slot])))
}
