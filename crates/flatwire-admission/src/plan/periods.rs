//! Chooses each direction's period and the largest slot that it may grow to.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_model::{AdminState, DirectedLinkId, NS_PER_US, Network, Relay};

use super::estimate::estimate_flow_rates;
use super::period_costs::lengthen_periods;
use super::reference::ReferencePath;
use super::slots::{MAX_CELL_PAYLOAD_BYTES, MAX_SLOT_BYTES, PERIODS_US, compute_slot_limit_bytes};
use super::{PlanError, PlanOptions};

/// A longer period than this slows control traffic noticeably.
const PREFERRED_PERIOD_US: u64 = 2_000;

/// Under a cell rate cap, a trip's path counts as this many other paths.
const TRIP_WEIGHT: f64 = 100.0;
/// The weight of a replacement path, relative to that of a working path.
const REPLACEMENT_WEIGHT: f64 = 0.01;

/// The choices for one direction that sizing does not revise.
#[derive(Clone, Copy, Debug)]
pub(super) struct SlotFormat {
    pub period_us: u32,
    /// The largest slot payload within the link's capacity and the relay's cell rate.
    pub limit_bytes: u64,
    /// The largest slot payload within the relay's cell rate alone.
    pub upgraded_limit_bytes: u64,
}

impl SlotFormat {
    pub fn slots_per_second(&self) -> f64 {
        1e6 / f64::from(self.period_us)
    }
}

/// What the forecast asks of one direction.
struct Need {
    /// The summed weight of the paths with each slack per hop, in microseconds.
    slack_weights: BTreeMap<u64, f64>,
    bytes_per_second: f64,
}

/// Returns the shortest period from `min_period_us` on at which the link of `direction` carries a cell.
pub(super) fn find_shortest_period_us(
    network: &Network,
    direction: DirectedLinkId,
    min_period_us: u32,
) -> Result<u32, PlanError> {
    let capacity_bps = network.get_link(direction).capacity_bps;
    (PERIODS_US.into_iter())
        .filter(|&period_us| period_us >= min_period_us)
        .find(|&period_us| compute_slot_limit_bytes(period_us, capacity_bps).is_some())
        .ok_or_else(|| PlanError::LinkTooSlow {
            link: network.format_direction(direction),
            capacity_bps,
        })
}

/// The needs of all directions, from which formats for several scales are chosen.
pub(super) struct PeriodChooser<'a> {
    network: &'a Network,
    paths: Arc<[ReferencePath]>,
    options: &'a PlanOptions,
    needs: Vec<Need>,
}

impl<'a> PeriodChooser<'a> {
    pub fn new(
        network: &'a Network,
        paths: Arc<[ReferencePath]>,
        options: &'a PlanOptions,
    ) -> Self {
        Self { network, options, needs: collect_needs(network, &paths), paths }
    }

    /// Chooses the cheapest periods of which each path's slack holds `2 * scale` a hop, then
    /// lengthens some where a relay would exceed its cell rate.
    pub fn choose_formats(&self, scale: u64) -> Result<Vec<SlotFormat>, PlanError> {
        let Self { network, paths, options, needs } = self;
        let find_period_us = |id| find_shortest_period_us(network, id, options.min_period_us);
        let mut periods_us =
            network.iter_directions().map(find_period_us).collect::<Result<Vec<_>, _>>()?;
        let rates = Vec::from_iter(needs.iter().map(|need| need.bytes_per_second));
        lengthen_periods(network, paths, &rates, scale, &mut periods_us);
        let mut formats = Vec::from_iter(periods_us.into_iter().map(|period_us| SlotFormat {
            period_us,
            limit_bytes: 0,
            upgraded_limit_bytes: MAX_SLOT_BYTES,
        }));
        if let Some(max_cell_rate) = options.max_relay_cells_per_second {
            for relay in &network.relays {
                limit_cell_rate(network, relay, needs, max_cell_rate, &mut formats)?;
            }
        }
        for (direction, format) in network.iter_directions().zip(&mut formats) {
            let capacity_bps = network.get_link(direction).capacity_bps;
            format.limit_bytes = compute_slot_limit_bytes(format.period_us, capacity_bps)
                .expect("the period is no shorter than the link's shortest")
                .min(format.upgraded_limit_bytes);
        }
        Ok(formats)
    }
}

fn collect_needs(network: &Network, paths: &[ReferencePath]) -> Vec<Need> {
    let direction_count = network.iter_directions().len();
    let periods_ns = vec![u64::from(PERIODS_US[0]) * NS_PER_US; direction_count];
    let rates =
        estimate_flow_rates(network, paths, &vec![f64::INFINITY; direction_count], &periods_ns);
    let create_need = |bytes_per_second| Need { slack_weights: BTreeMap::new(), bytes_per_second };
    let mut needs: Vec<Need> = rates.into_iter().map(create_need).collect();
    for path in paths {
        let class_weight = if path.is_trip { TRIP_WEIGHT } else { 1.0 };
        // A replacement path is rarely in use, so half as many slots a hop suffice for it.
        let (slack_factor, weight) =
            if path.failed_relay.is_some() { (2, REPLACEMENT_WEIGHT) } else { (1, 1.0) };
        for direction in &path.directions {
            let hop_slack_us =
                slack_factor * (path.slack_ns / NS_PER_US / path.directions.len() as u64);
            let weights = &mut needs[direction.to_index()].slack_weights;
            *weights.entry(hop_slack_us).or_default() +=
                class_weight * weight * path.leg_count as f64;
        }
    }
    needs
}

/// Gives each link of `relay` one cell a slot, lengthening the periods that matter least until
/// that fits. The remaining cell rate goes to the links with the most load per cell.
fn limit_cell_rate(
    network: &Network,
    relay: &Relay,
    needs: &[Need],
    max_cell_rate: u64,
    formats: &mut [SlotFormat],
) -> Result<(), PlanError> {
    let indices = (relay.ports.iter())
        .filter(|&&port| network.get_link(port).state != AdminState::Removed)
        .map(|port| port.to_index());
    let compute_cell_rate = |format: &SlotFormat| {
        (format.upgraded_limit_bytes / MAX_CELL_PAYLOAD_BYTES) as f64 * format.slots_per_second()
    };
    let compute_spare_rate = |formats: &[SlotFormat]| {
        max_cell_rate as f64 - indices.clone().map(|i| compute_cell_rate(&formats[i])).sum::<f64>()
    };
    indices.clone().for_each(|index| formats[index].upgraded_limit_bytes = MAX_CELL_PAYLOAD_BYTES);
    while compute_spare_rate(formats) < 0.0 {
        let rank_change = |index: usize| {
            let period_us = PERIODS_US.into_iter().find(|&next| next > formats[index].period_us)?;
            let [old_us, new_us] = [formats[index].period_us, period_us].map(f64::from);
            let added_cost = needs[index].compute_cost(new_us) - needs[index].compute_cost(old_us);
            Some((added_cost / (1.0 / old_us - 1.0 / new_us), period_us, index))
        };
        let (_, period_us, index) = indices
            .clone()
            .filter_map(rank_change)
            .min_by(|left, right| left.0.total_cmp(&right.0))
            .ok_or_else(|| PlanError::CellRateTooLow {
                relay: relay.name.clone(),
                max_cell_rate,
            })?;
        formats[index].period_us = period_us;
    }
    loop {
        let spare_rate = compute_spare_rate(formats);
        let compute_load = |i: usize| needs[i].bytes_per_second / compute_cell_rate(&formats[i]);
        let busiest = (indices.clone())
            .filter(|&index| formats[index].slots_per_second() <= spare_rate)
            .filter(|&index| formats[index].upgraded_limit_bytes < MAX_SLOT_BYTES)
            .max_by(|&left, &right| compute_load(left).total_cmp(&compute_load(right)));
        let Some(index) = busiest else { return Ok(()) };
        formats[index].upgraded_limit_bytes += MAX_CELL_PAYLOAD_BYTES;
    }
}

impl Need {
    /// Returns the harm of `period_us` to control traffic and to the paths. A path's part rises
    /// steeply as the period nears its slack per hop.
    fn compute_cost(&self, period_us: f64) -> f64 {
        let path_costs = self.slack_weights.iter().map(|(&slack_us, weight)| {
            let ratio = period_us / slack_us as f64;
            weight * ratio.min(ratio * ratio * ratio)
        });
        period_us / PREFERRED_PERIOD_US as f64 + path_costs.sum::<f64>()
    }
}
