//! Divides a flow's bound among the spacing delay and the hops of a given path.

use flatwire_model::budget::{BUDGET_COUNT, BUDGET_GRID_NS};
use flatwire_model::{BudgetIndex, DirectedLinkId, Hop, Path};

use super::view::View;
use crate::bound::{compute_bound_ns, compute_delay_limit_ns};
use crate::demand::{HopDemand, Traffic, find_interval};
use crate::link::Share;
use crate::price::Pricing;

/// This fraction of the bound stays unallocated where the links allow it, so that the path can
/// later be paired with a replacement route that has more hops, and thus more age uncertainty.
const REPLACEMENT_MARGIN_DIVISOR: u64 = 32;

/// A path with budgets that pass the admission test.
#[derive(Clone, Debug)]
pub(crate) struct FittedPath {
    pub path: Path,
    pub price: f32,
    /// The part of [`View::frame_slack_ns`] that the path takes.
    missing_slack_ns: u64,
}

/// The links of a candidate path, and the traffic that they must carry.
pub(crate) struct BudgetProblem<'a> {
    pub view: &'a View<'a>,
    pub traffic: Traffic,
    pub directions: &'a [DirectedLinkId],
    /// The largest age uncertainty among the paths of the leg.
    pub uncertainty_ns: u64,
}

impl BudgetProblem<'_> {
    /// Finds the spacing and budgets that keep the bound, leave the most for the frames, and have the lowest price.
    pub(crate) fn fit_path(&self) -> Option<FittedPath> {
        let hop_count = self.directions.len();
        if compute_bound_ns(self.sum_fixed_ns(), hop_count) > self.traffic.bound_ns {
            return None;
        }
        let available_ns =
            compute_delay_limit_ns(self.traffic.bound_ns, hop_count) - self.sum_fixed_ns();
        let mut best: Option<FittedPath> = None;
        for spacing_ns in self.list_spacings_ns(available_ns).into_iter().rev() {
            let budgets_ns = available_ns - self.traffic.compute_spacing_delay_ns(spacing_ns);
            match (self.fit_budgets(spacing_ns, budgets_ns), &best) {
                (Some(fitted), Some(best))
                    if (fitted.missing_slack_ns, fitted.price)
                        >= (best.missing_slack_ns, best.price) =>
                {
                    break;
                }
                (Some(fitted), _) => best = Some(fitted),
                (None, _) => {}
            }
        }
        best
    }

    /// Returns the least bound that the path can keep, unless a link lacks the long-term rate.
    pub(crate) fn compute_least_bound_ns(&self) -> Option<u64> {
        let compute_delay_ns = |spacing_ns| {
            let budgets_ns = sum_budgets_ns(&self.find_least_budgets(spacing_ns)?);
            Some(budgets_ns + self.traffic.compute_spacing_delay_ns(spacing_ns))
        };
        let spacings_ns = self.list_spacings_ns(u64::MAX);
        let delay_ns = spacings_ns.into_iter().filter_map(compute_delay_ns).min()?;
        Some(compute_bound_ns(delay_ns + self.sum_fixed_ns(), self.directions.len()))
    }

    /// Returns the link whose demand lengthens the least budget the most, after that increase.
    pub(crate) fn find_bottleneck(&self) -> Option<(u64, DirectedLinkId)> {
        let idle_view = self.view.to_idle();
        let compute_increase_ns = |(direction, demand)| {
            let find_budget_ns = |view: &View| {
                let index = view.get_link(direction).find_least_budget(&demand, view.share)?;
                Some(BUDGET_GRID_NS[index])
            };
            let budgets_ns = find_budget_ns(self.view).zip(find_budget_ns(&idle_view));
            (budgets_ns.map_or(u64::MAX, |(loaded, idle)| loaded.saturating_sub(idle)), direction)
        };
        self.iter_demands(0).map(compute_increase_ns).max()
    }

    fn sum_fixed_ns(&self) -> u64 {
        let links = self.directions.iter().map(|&direction| self.view.get_link(direction));
        self.uncertainty_ns + links.map(|link| link.fixed_delay_ns).sum::<u64>()
    }

    fn iter_demands(&self, spacing_ns: u64) -> impl Iterator<Item = (DirectedLinkId, HopDemand)> {
        self.directions.iter().enumerate().map(move |(index, &direction)| {
            (direction, HopDemand::new(self.traffic, spacing_ns, index, self.directions.len()))
        })
    }

    /// Lists, in increasing order, the useful spacings whose delay is at most `limit_ns`. Each is
    /// a grid point plus what the path can take from it, so that it still spans that at the end,
    /// or a fraction of the first grid point, which spreads a long burst over a few slots.
    fn list_spacings_ns(&self, limit_ns: u64) -> Vec<u64> {
        const GRID_INDICES: [usize; 17] =
            [0, 1, 3, 5, 7, 11, 15, 23, 31, 39, 47, 63, 79, 85, 91, 97, 103];
        let variation_ns = self.traffic.compute_variation_ns(self.directions.len());
        let max_spacing_ns = self.traffic.compute_max_spacing_ns();
        let mut spacings_ns = vec![0];
        let fractions_ns = [1, 2, 3].map(|quarter_count| quarter_count * BUDGET_GRID_NS[0] / 4);
        let points_ns = GRID_INDICES.map(|index| BUDGET_GRID_NS[index] * 101 / 100 + variation_ns);
        for spacing_ns in fractions_ns.into_iter().chain(points_ns) {
            let spacing_ns = spacing_ns.min(max_spacing_ns);
            match self.traffic.compute_spacing_delay_ns(spacing_ns) {
                0 => spacings_ns[0] = spacing_ns,
                delay_ns if delay_ns <= limit_ns => spacings_ns.push(spacing_ns),
                _ => break,
            }
            if spacing_ns >= max_spacing_ns.min(self.traffic.bound_ns) {
                break;
            }
        }
        spacings_ns
    }

    fn find_least_budgets(&self, spacing_ns: u64) -> Option<Vec<usize>> {
        self.iter_demands(spacing_ns)
            .map(|(direction, demand)| {
                self.view.get_link(direction).find_least_budget(&demand, self.view.share)
            })
            .collect()
    }

    fn fit_budgets(&self, spacing_ns: u64, budgets_ns: u64) -> Option<FittedPath> {
        let mut budgets = self.find_least_budgets(spacing_ns)?;
        let mut slack_ns = budgets_ns.checked_sub(sum_budgets_ns(&budgets))?;
        if self.view.share.may_fill_link() {
            slack_ns = self.keep_links_extensible(spacing_ns, &mut budgets, slack_ns);
        }
        let missing_slack_ns = self.view.frame_slack_ns.saturating_sub(slack_ns);
        slack_ns = slack_ns.saturating_sub(self.view.frame_slack_ns);
        self.distribute_slack(&mut budgets, slack_ns - self.compute_margin_ns(slack_ns));
        let path = Path { hops: Vec::new(), spacing_ns };
        let mut fitted = FittedPath { path, price: 0.0, missing_slack_ns };
        fitted.path.hops.reserve_exact(budgets.len());
        for ((direction, demand), index) in self.iter_demands(spacing_ns).zip(budgets) {
            fitted.price += self.view.get_link(direction).compute_price(&demand, index);
            fitted.path.hops.push(Hop { direction, budget: BudgetIndex(index as u8) });
        }
        Some(fitted)
    }

    /// Raises budgets until a later flow's record can block them, and returns the remaining slack.
    fn keep_links_extensible(
        &self,
        spacing_ns: u64,
        budgets: &mut [usize],
        mut slack_ns: u64,
    ) -> u64 {
        for ((direction, demand), budget_index) in self.iter_demands(spacing_ns).zip(budgets) {
            let link = self.view.get_link(direction);
            let Some(index) = link.find_least_budget(&demand, Share::Extensible) else { continue };
            // The link's room for replacements may already have raised the budget further.
            let index = index.max(*budget_index);
            let added_ns = BUDGET_GRID_NS[index] - BUDGET_GRID_NS[*budget_index];
            if added_ns <= slack_ns {
                (*budget_index, slack_ns) = (index, slack_ns - added_ns);
            }
        }
        slack_ns
    }

    /// Returns the part of `slack_ns` to leave unallocated. Where cover is scarce, a new flow other
    /// than a trip leaves none: its budgets take precedence over a repair for which there is rarely
    /// capacity. Elsewhere a trip with ample slack leaves up to twice as much, to be repaired in one step.
    fn compute_margin_ns(&self, slack_ns: u64) -> u64 {
        let margin_ns = self.traffic.bound_ns / REPLACEMENT_MARGIN_DIVISOR;
        let pricing = self.directions.first().map(|&id| self.view.get_link(id).pricing);
        let margin_ns = match (pricing, self.view.share) {
            (Some(Pricing::Scarce | Pricing::Planned), Share::Unreserved) => 0,
            (Some(Pricing::Growable), Share::Whole | Share::NewTrip) => {
                (slack_ns / 8).clamp(margin_ns, 2 * margin_ns)
            }
            _ => margin_ns,
        };
        margin_ns.min(slack_ns)
    }

    /// Repeatedly raises the budget whose price falls the most per nanosecond.
    fn distribute_slack(&self, budgets: &mut [usize], mut slack_ns: u64) {
        let find_step = |hop_index: usize, budget_index, slack_ns| {
            let prices = &self.view.get_link(self.directions[hop_index]).profile().prices;
            BudgetStep::find_steepest(prices, budget_index, slack_ns)
        };
        let mut steps: Vec<_> =
            (0..budgets.len()).map(|index| find_step(index, budgets[index], slack_ns)).collect();
        while let Some((hop_index, step)) = (steps.iter().enumerate())
            .filter_map(|(index, step)| Some((index, (*step)?)))
            .max_by(|(_, left), (_, right)| left.gain_per_ns.total_cmp(&right.gain_per_ns))
        {
            if step.added_ns <= slack_ns {
                slack_ns -= step.added_ns;
                budgets[hop_index] = step.budget_index;
            }
            steps[hop_index] = find_step(hop_index, budgets[hop_index], slack_ns);
        }
    }
}

fn sum_budgets_ns(budgets: &[usize]) -> u64 {
    budgets.iter().map(|&index| BUDGET_GRID_NS[index]).sum()
}

/// An increase of one hop's budget.
#[derive(Clone, Copy)]
struct BudgetStep {
    budget_index: usize,
    added_ns: u64,
    gain_per_ns: f32,
}

impl BudgetStep {
    /// Prices are not convex in the budget, so steps of several lengths are compared.
    fn find_steepest(prices: &[f32; BUDGET_COUNT], start: usize, slack_ns: u64) -> Option<Self> {
        let shortest = find_interval(BUDGET_GRID_NS[start] + slack_ns / 8).max(start + 1) - start;
        (0..4)
            .map(|exponent| start + (shortest << exponent))
            .filter_map(|budget_index| {
                let added_ns = BUDGET_GRID_NS.get(budget_index)? - BUDGET_GRID_NS[start];
                let gain_per_ns = (prices[start] - prices[budget_index]) / added_ns as f32;
                (added_ns <= slack_ns).then_some(Self { budget_index, added_ns, gain_per_ns })
            })
            .max_by(|left, right| left.gain_per_ns.total_cmp(&right.gain_per_ns))
    }
}
