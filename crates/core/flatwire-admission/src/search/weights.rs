//! What each link costs the traffic of one leg. All A* runs of a search share these weights.

use std::cell::{Cell, OnceCell};

use flatwire_model::budget::BUDGET_GRID_NS;
use flatwire_model::{DirectedLinkId, MAX_HOP_COUNT, RelayId};

use super::view::View;
use crate::bound::compute_delay_limit_ns;
use crate::demand::{HopDemand, Traffic, find_interval};
use crate::link::LinkLedger;
use crate::topology::Distance;

/// What the search minimizes.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Metric {
    /// The least worst-case delay that the links can still offer.
    Delay,
    /// The delay plus the price, with each link at the budget that minimizes this sum.
    Price { ns_per_byte_price: f32 },
}

/// A link that has capacity for the traffic.
#[derive(Clone, Copy)]
pub(super) struct LinkWeight {
    pub cost: u32,
    /// A lower limit of the part of the bound that the hop takes.
    pub delay_ns: u32,
    /// What the hop's budget and the spacing delay add to that, so that the later records fit too.
    /// A path incurs the spacing delay once, so the values of its hops do not add up.
    pub burst_delay_ns: u32,
}

/// The least that the traffic needs from a link, whatever its spacing and budgets.
struct LeastDemand {
    unspaced: HopDemand,
    burst_bytes: u64,
    /// The first grid interval in which more than the burst can be due.
    refill_index: usize,
    tail_bytes: u64,
    bytes_per_second: u64,
}

/// Link weights, each computed on first use. The closer they are to the admission test, the fewer
/// paths are found only to be rejected, and each rejection costs several more A* runs.
pub(super) struct LinkWeights<'a> {
    view: &'a View<'a>,
    traffic: Traffic,
    pub metric: Metric,
    pub delay_limit_ns: u64,
    /// A lower limit of the margin for clock drift that each hop adds.
    hop_drift_ns: u64,
    target_distances: Vec<&'a [Distance]>,
    /// By the number of later hops, which a record carries in its header.
    demands: [OnceCell<LeastDemand>; MAX_HOP_COUNT],
    weights: Vec<OnceCell<Option<LinkWeight>>>,
    pub has_met_full_link: Cell<bool>,
}

impl<'a> LinkWeights<'a> {
    pub(crate) fn new(
        view: &'a View,
        targets: &[RelayId],
        traffic: Traffic,
        metric: Metric,
    ) -> Self {
        let [delay_limit_ns, longest_path_limit_ns] =
            [0, MAX_HOP_COUNT].map(|hop_count| compute_delay_limit_ns(traffic.bound_ns, hop_count));
        Self {
            view,
            traffic,
            metric,
            delay_limit_ns,
            hop_drift_ns: (delay_limit_ns - longest_path_limit_ns) / MAX_HOP_COUNT as u64,
            target_distances: targets.iter().map(|&id| view.topology.get_distances(id)).collect(),
            demands: Default::default(),
            weights: vec![OnceCell::new(); view.topology.edges.len()],
            has_met_full_link: Cell::new(false),
        }
    }

    /// Returns the distance from `relay` to the nearest target.
    #[inline]
    fn get_distance(&self, relay: RelayId) -> Distance {
        let distances = self.target_distances.iter().map(|table| table[relay.to_index()]);
        distances.fold(Distance::UNREACHABLE, |least, next| Distance {
            delay_ns: least.delay_ns.min(next.delay_ns),
            hop_count: least.hop_count.min(next.hop_count),
        })
    }

    /// Estimates the cost from `relay` to a target, if one is within the limit after `delay_ns`.
    #[inline]
    pub(crate) fn estimate_cost(&self, relay: RelayId, delay_ns: u64) -> Option<u64> {
        let remaining_ns = self.get_distance(relay).delay_ns;
        let factor = if matches!(self.metric, Metric::Delay) { 1 } else { 2 };
        (delay_ns + remaining_ns <= self.delay_limit_ns).then_some(remaining_ns * factor)
    }

    /// Returns the weight of `direction`, unless it cannot carry the traffic.
    #[inline]
    pub(crate) fn get_weight(&self, direction: DirectedLinkId) -> Option<LinkWeight> {
        *self.weights[direction.to_index()].get_or_init(|| self.compute_link_weight(direction))
    }

    fn compute_link_weight(&self, direction: DirectedLinkId) -> Option<LinkWeight> {
        let edge = &self.view.topology.edges[direction.to_index()];
        if !edge.is_active || self.view.outages.directions.contains(&direction) {
            return None;
        }
        let link = self.view.get_link(direction);
        let demand = self.get_demand(self.get_distance(edge.receiver).hop_count)?;
        let Some((least_index, burst_delay_ns)) = self.find_least_budget(link, demand) else {
            self.has_met_full_link.set(true);
            return None;
        };
        let fixed_ns = link.fixed_delay_ns + edge.uncertainty_ns;
        let least_ns = fixed_ns + BUDGET_GRID_NS[least_index];
        let delay_ns = u32::try_from(least_ns + self.hop_drift_ns).ok()?;
        let Metric::Price { ns_per_byte_price } = self.metric else {
            return Some(LinkWeight { cost: least_ns as u32, delay_ns, burst_delay_ns });
        };
        let budgets = BUDGET_GRID_NS.iter().zip(&link.profile().prices);
        let mut budget_cost = f32::MAX;
        let max_budget_ns = (self.delay_limit_ns / 2).max(BUDGET_GRID_NS[least_index]);
        for (&budget_ns, price) in budgets.skip(least_index).step_by(4) {
            if budget_ns > max_budget_ns || budget_ns as f32 > budget_cost {
                break;
            }
            budget_cost = budget_cost.min(budget_ns as f32 + price * ns_per_byte_price);
        }
        Some(LinkWeight {
            cost: (fixed_ns as u32).saturating_add(budget_cost as u32),
            delay_ns,
            burst_delay_ns,
        })
    }

    /// Returns `None` if a path with `later_hop_count` hops after a link is too long.
    fn get_demand(&self, later_hop_count: usize) -> Option<&LeastDemand> {
        Some(self.demands.get(later_hop_count)?.get_or_init(|| {
            let demand = HopDemand::new(self.traffic, 0, 0, later_hop_count + 1);
            LeastDemand {
                unspaced: demand,
                refill_index: find_interval(demand.compute_span_ns(self.traffic.count_records(0))),
                burst_bytes: demand.record_bytes * self.traffic.count_records(0),
                tail_bytes: demand.record_bytes * demand.count_tail_records(),
                bytes_per_second: demand.compute_bytes_per_second(),
            }
        }))
    }

    /// Returns the least budget index for one record and [`LinkWeight::burst_delay_ns`], unless
    /// `link` lacks capacity. No spacing makes records due later than adding its delay to the budget.
    fn find_least_budget(&self, link: &LinkLedger, demand: &LeastDemand) -> Option<(usize, u32)> {
        let share = self.view.share;
        if !link.can_carry_records(demand.unspaced.record_bytes, demand.bytes_per_second, share) {
            return None;
        }
        let least_index = link.find_free_interval(demand.unspaced.record_bytes, share)?;
        let unspaced_ns = if !link.has_free_bytes(demand.tail_bytes, demand.refill_index, share) {
            link.find_least_budget_ns(&demand.unspaced, share)?
        } else if demand.burst_bytes > demand.unspaced.record_bytes {
            BUDGET_GRID_NS[link.find_free_interval(demand.burst_bytes, share)?]
        } else {
            0
        };
        let burst_delay_ns = unspaced_ns.saturating_sub(BUDGET_GRID_NS[least_index]) as u32;
        (unspaced_ns <= self.delay_limit_ns).then_some((least_index, burst_delay_ns))
    }
}
