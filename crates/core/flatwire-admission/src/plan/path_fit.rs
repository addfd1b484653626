//! Divides a path's slack among its spacing and its hops at the least cost, by dynamic programming.

use arrayvec::ArrayVec;
use flatwire_model::budget::BUDGET_GRID_NS;
use flatwire_model::{BudgetIndex, DirectedLinkId, Hop, MAX_HOP_COUNT, NS_PER_MS, Path, Route};

use super::hop_cost::{Background, HopCost, MAX_LEVEL_COUNT, Norm, list_levels};
use super::link_model::LinkModel;
use crate::bound::compute_delay_limit_ns;
use crate::demand::{HopDemand, Traffic};
use crate::ledger::Ledger;
use crate::link::Share;
use crate::search::paths::Candidate;

const MAX_UNIT_COUNT: usize = 64;
const MAX_SPACING_COUNT: usize = 12;

/// A value for each hop of a path.
type Hops<T> = ArrayVec<T, MAX_HOP_COUNT>;
type BudgetOptions = ArrayVec<BudgetOption, { MAX_UNIT_COUNT + 1 }>;

/// How finely paths are priced.
#[derive(Clone, Copy)]
pub(super) struct Precision {
    level_count: u64,
    spacing_count: u64,
    /// The most units into which the slack is divided.
    unit_count: u64,
}

impl Precision {
    /// Small forecasts get more, and so do the flows whose bound is short.
    pub(crate) fn new(flow_count: usize, bound_ns: u64) -> Self {
        match (flow_count, bound_ns / NS_PER_MS) {
            (0..100, _) => Self {
                level_count: MAX_LEVEL_COUNT as u64,
                spacing_count: MAX_SPACING_COUNT as u64,
                unit_count: MAX_UNIT_COUNT as u64,
            },
            (_, 0..=250) => Self { level_count: 5, spacing_count: 4, unit_count: 40 },
            _ => Self { level_count: 3, spacing_count: 1, unit_count: 16 },
        }
    }
}

/// Fits the paths of one flow.
pub(super) struct PathFitter<'a> {
    pub links: &'a [LinkModel],
    pub traffic: Traffic,
    pub norm: Norm,
    pub precision: Precision,
    /// A larger budget is chosen only if `ledger` requires it.
    pub get_max_budget_ns: &'a dyn Fn(&LinkModel) -> u64,
    pub get_background: &'a dyn Fn(DirectedLinkId) -> Background,
    /// If present, only budgets that pass this ledger's test are chosen.
    pub ledger: Option<(&'a Ledger, Share)>,
}

pub(super) fn sum_uncertainty_ns(links: &[LinkModel], directions: &[DirectedLinkId]) -> u64 {
    directions.iter().map(|direction| links[direction.to_index()].uncertainty_ns).sum()
}

/// Returns what `bound_ns` leaves for spacing and budgets on `directions`, or 0.
pub(super) fn compute_slack_ns(
    links: &[LinkModel],
    directions: &[DirectedLinkId],
    bound_ns: u64,
    uncertainty_ns: u64,
) -> u64 {
    let fixed_ns: u64 = directions.iter().map(|id| links[id.to_index()].fixed_delay_ns).sum();
    compute_delay_limit_ns(bound_ns, directions.len()).saturating_sub(fixed_ns + uncertainty_ns)
}

/// A budget that one hop can take.
#[derive(Clone, Copy)]
struct BudgetOption {
    index: u8,
    unit_count: u8,
    cost: f64,
}

impl PathFitter<'_> {
    /// Fits the disjoint `paths` of a leg, which must also allow for `partner_uncertainty_ns`.
    /// Returns their cost and routes, unless the cost reaches `cost_limit`.
    pub(crate) fn fit_routes(
        &self,
        paths: &[Candidate],
        partner_uncertainty_ns: u64,
        cost_limit: f64,
    ) -> Option<(f64, Vec<Route>)> {
        let uncertainties_ns =
            paths.iter().map(|path| sum_uncertainty_ns(self.links, &path.directions));
        let uncertainty_ns = uncertainties_ns.fold(partner_uncertainty_ns, u64::max);
        let (mut total_cost, mut routes) = (0.0, Vec::with_capacity(paths.len()));
        for &Candidate { ingress, egress, ref directions, .. } in paths {
            let (cost, path) = self.fit_path(directions, uncertainty_ns)?;
            total_cost += cost;
            if total_cost >= cost_limit {
                return None;
            }
            routes.push(Route { ingress, egress, paths: vec![path] });
        }
        Some((total_cost, routes))
    }

    fn fit_path(&self, directions: &[DirectedLinkId], uncertainty_ns: u64) -> Option<(f64, Path)> {
        let slack_ns =
            compute_slack_ns(self.links, directions, self.traffic.bound_ns, uncertainty_ns);
        let links = Hops::from_iter(directions.iter().map(|id| &self.links[id.to_index()]));
        let least_ns = links.iter().map(|link| BUDGET_GRID_NS[link.budget_indices[0]]).sum();
        let free_ns = slack_ns.checked_sub(least_ns)?;
        if directions.is_empty() {
            return Some((0.0, Path { hops: Vec::new(), spacing_ns: 0 }));
        }
        let step_ns = self.find_step_ns(&links);
        let unit_ns = step_ns * free_ns.div_ceil(step_ns * self.precision.unit_count).max(1);
        let create_demand = |spacing_ns, hop_index| {
            HopDemand::new(self.traffic, spacing_ns, hop_index, links.len())
        };
        let levels = list_levels(&create_demand(0, 0), self.precision.level_count);
        let mut hop_costs = Hops::new();
        let mut best: Option<(f64, u64, Hops<u8>)> = None;
        let mut options = vec![BudgetOptions::new(); links.len()];
        for spacing_ns in self.list_spacings_ns(&links, free_ns) {
            let budgets_ns = slack_ns - self.traffic.compute_spacing_delay_ns(spacing_ns);
            let demands = (0..links.len()).map(|hop_index| create_demand(spacing_ns, hop_index));
            let Some((least_indices, spare_ns)) =
                self.find_least_budgets(directions, demands.clone(), budgets_ns)
            else {
                continue;
            };
            for (hop_index, demand) in demands.enumerate() {
                let link = links[hop_index];
                if hop_costs.len() == hop_index {
                    let background = (self.get_background)(directions[hop_index]);
                    hop_costs.push(HopCost::new(link, &background, &demand, &levels, self.norm));
                }
                let spans_ns: ArrayVec<_, MAX_LEVEL_COUNT> =
                    levels.iter().map(|level| demand.compute_span_ns(level.record_index)).collect();
                let least_index = least_indices[hop_index];
                let larger = link.budget_indices.iter().filter(|&&index| index > least_index);
                let options = &mut options[hop_index];
                options.clear();
                let (mut unit_count, mut units_ns) = (0, 0);
                let max_budget_ns = (self.get_max_budget_ns)(link);
                let mut option = BudgetOption { index: least_index as u8, unit_count, cost: 0.0 };
                for &index in larger {
                    let added_ns = BUDGET_GRID_NS[index] - BUDGET_GRID_NS[least_index];
                    while units_ns < added_ns && units_ns <= spare_ns {
                        (unit_count, units_ns) = (unit_count + 1, units_ns + unit_ns);
                    }
                    if units_ns > spare_ns || BUDGET_GRID_NS[index] > max_budget_ns {
                        break;
                    }
                    // Of the budgets that take the same units, the last is the cheapest.
                    if unit_count > option.unit_count {
                        options.push(option);
                    }
                    (option.index, option.unit_count) = (index as u8, unit_count);
                }
                options.push(option);
                for option in options {
                    option.cost = hop_costs[hop_index].compute_cost(option.index.into(), &spans_ns);
                }
            }
            let (cost, indices) = choose_budgets(&options, (spare_ns / unit_ns) as usize);
            if best.as_ref().is_none_or(|best| cost < best.0) {
                best = Some((cost, spacing_ns, indices));
            }
        }
        let (cost, spacing_ns, indices) = best?;
        let to_hop = |(&direction, index)| Hop { direction, budget: BudgetIndex(index) };
        Some((
            cost,
            Path { hops: directions.iter().zip(indices).map(to_hop).collect(), spacing_ns },
        ))
    }

    /// Returns the step of which the useful budgets on all `links` are multiples.
    fn find_step_ns(&self, links: &[&LinkModel]) -> u64 {
        let periods_ns = links.iter().map(|link| link.schedule.period_ns());
        let shortest_ns = periods_ns.clone().min().unwrap_or_default();
        let is_aligned = shortest_ns.is_multiple_of(BUDGET_GRID_NS[0])
            && periods_ns.into_iter().all(|period_ns| period_ns.is_multiple_of(shortest_ns));
        if is_aligned { shortest_ns } else { BUDGET_GRID_NS[0] }
    }

    /// Returns the index of each hop's least budget, and what these leave of `budgets_ns`.
    fn find_least_budgets(
        &self,
        directions: &[DirectedLinkId],
        demands: impl Iterator<Item = HopDemand>,
        mut budgets_ns: u64,
    ) -> Option<(Hops<usize>, u64)> {
        let mut indices = Hops::new();
        for (direction, demand) in directions.iter().zip(demands) {
            let index = match self.ledger {
                Some((ledger, share)) => {
                    ledger.links[direction.to_index()].find_least_budget(&demand, share)?
                }
                None => 0,
            }
            .max(self.links[direction.to_index()].budget_indices[0]);
            budgets_ns = budgets_ns.checked_sub(*BUDGET_GRID_NS.get(index)?)?;
            indices.push(index);
        }
        Some((indices, budgets_ns))
    }

    /// Lists spacings whose delays divide `free_ns` evenly. One above the shortest period is
    /// rounded down to whole slots, since a fraction moves no record into a later slot.
    fn list_spacings_ns(&self, links: &[&LinkModel], free_ns: u64) -> Vec<u64> {
        let max_spacing_ns = self.traffic.compute_max_spacing_ns();
        let bisect_spacing_ns = |delay_ns: u64| {
            let (mut low_ns, mut high_ns) = (0, max_spacing_ns.min(self.traffic.bound_ns) + 1);
            while high_ns - low_ns > 1_000 {
                let middle_ns = low_ns.midpoint(high_ns);
                let is_within = self.traffic.compute_spacing_delay_ns(middle_ns) <= delay_ns;
                *(if is_within { &mut low_ns } else { &mut high_ns }) = middle_ns;
            }
            low_ns
        };
        let gap_count = self.traffic.count_records(0) - 1;
        if gap_count == 0 {
            return vec![0];
        }
        let step_ns = self.find_step_ns(links);
        let variation_ns = self.traffic.compute_variation_ns(links.len());
        let largest_ns = bisect_spacing_ns(free_ns);
        let count = self.precision.spacing_count;
        let mut spacings_ns = Vec::from_iter((0..=count).map(|index| {
            let spacing_ns = largest_ns * index / count;
            // Later hops shrink a spacing by the variation and by less than 1%.
            let slot_count = spacing_ns.saturating_sub(variation_ns) * 100 / 101 / step_ns;
            match slot_count {
                0 if gap_count * spacing_ns < step_ns => 0,
                _ if slot_count == 0 || gap_count > count => spacing_ns,
                _ => slot_count * step_ns * 101 / 100 + variation_ns,
            }
        }));
        spacings_ns.dedup();
        spacings_ns
    }
}

/// Returns the least summed cost of one option for each hop within `unit_count` units, and the
/// budget indices. The first option of each hop takes no unit.
fn choose_budgets(options: &[BudgetOptions], unit_count: usize) -> (f64, Hops<u8>) {
    let width = unit_count + 1;
    // Row `i` holds the least cost of the first `i` hops within each number of units.
    let mut table = vec![0.0; width * options.len()];
    for (hop_index, options) in options[..options.len() - 1].iter().enumerate() {
        let (previous, next) = table[hop_index * width..][..2 * width].split_at_mut(width);
        next.fill(f64::INFINITY);
        if hop_index == 0 {
            options.iter().for_each(|option| next[usize::from(option.unit_count)] = option.cost);
            (1..width).for_each(|index| next[index] = next[index].min(next[index - 1]));
            continue;
        }
        for option in options {
            let next = &mut next[option.unit_count.into()..];
            let previous = &previous[..next.len()];
            for index in 0..next.len() {
                let cost = previous[index] + option.cost;
                next[index] = if cost < next[index] { cost } else { next[index] };
            }
        }
    }
    let (mut total_cost, mut indices, mut remaining_count) = (0.0, Hops::new(), unit_count);
    for (hop_index, options) in options.iter().enumerate().rev() {
        let mut best = (f64::INFINITY, options[0]);
        for &option in options {
            let Some(count) = remaining_count.checked_sub(option.unit_count.into()) else { break };
            let cost = table[hop_index * width + count] + option.cost;
            best = if cost < best.0 { (cost, option) } else { best };
        }
        indices.push(best.1.index);
        total_cost += best.1.cost;
        remaining_count -= usize::from(best.1.unit_count);
    }
    indices.reverse();
    (total_cost, indices)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn chosen_budgets_match_an_exhaustive_search() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for unit_count in 0..12_usize {
            let mut create_option = |index| BudgetOption {
                index: index as u8,
                unit_count: index as u8,
                cost: random.random(),
            };
            let options: [BudgetOptions; 3] =
                std::array::from_fn(|_| (0..=unit_count).map(&mut create_option).collect());
            let sum_cost = |indices: [usize; 3]| -> f64 {
                options.iter().zip(indices).map(|(options, index)| options[index].cost).sum()
            };
            let width = unit_count + 1;
            let least_cost = (0..width.pow(3))
                .map(|code| [code % width, code / width % width, code / width / width])
                .filter(|indices| indices.iter().sum::<usize>() <= unit_count)
                .map(sum_cost)
                .fold(f64::MAX, f64::min);
            let (cost, indices) = choose_budgets(&options, unit_count);
            assert!(indices.iter().map(|&index| usize::from(index)).sum::<usize>() <= unit_count);
            assert!((cost - least_cost).abs() < 1e-12, "{cost} {least_cost}");
        }
    }
}
