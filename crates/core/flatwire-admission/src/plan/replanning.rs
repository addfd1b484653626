//! The solves of a plan that builds on a previous one: on its schedules, and then on larger ones.
//!
//! A switch is *seamless* if the routes of the previous circuits keep their bounds on the new schedules. A larger slot
//! takes longer on its line, so that limits the growth of slots.

use std::collections::BTreeSet;

use flatwire_model::{DirectedLinkId, Network, Route, Schedule};

use super::baseline::Baseline;
use super::flows::{FlowState, Role};
use super::problem::Problem;
use super::rounds::Attempt;
use super::slots::{SlotRule, compute_guaranteed_rate};
use super::solution::Solution;
use super::{LARGE_FLOW_COUNT, PlanError};

/// The most tries for a plan whose slots keep the bounds of the previous circuits' routes.
const MAX_SEAMLESS_TRY_COUNT: usize = 3;
/// The rate factors of such plans, in the order of the tries. The first keeps the periods, since other
/// links may have the room.
const SEAMLESS_RATE_FACTORS: [f64; 3] = [0.0, 1.0, 2.0];

impl<'a> Problem<'a> {
    /// Returns the solution that admits the most, and a seamless one where that admits as much.
    pub(crate) fn replan(
        &'a self,
        flows: Vec<FlowState<'a>>,
        attempt: Attempt,
    ) -> Result<Solution, PlanError> {
        let rules = self.list_rules(SlotRule::Grow);
        let unchanged = self.solve_briefly(&flows, self.list_rules(SlotRule::Fixed), attempt)?;
        if unchanged.is_complete() && self.is_seamless(&unchanged.network) {
            return Ok(unchanged);
        }
        // One circuit that loses its bound is booked twice, and in a large forecast that growth displaces thousands.
        let mut capped = None;
        if flows.len() >= LARGE_FLOW_COUNT && !self.is_trial {
            let grown = self.solve_briefly(
                &flows,
                rules.clone(),
                Attempt { is_seamless: true, ..attempt },
            )?;
            let grown = unchanged.clone().select_better(grown);
            if grown.admits_all()
                && grown.receipt_shortfall_count == 0
                && self.is_seamless(&grown.network)
            {
                return Ok(grown);
            }
            capped = Some(grown);
        }
        let best = self.extend_previous(flows.clone(), &rules, unchanged.clone(), attempt)?;
        if self.is_trial && (best.admits_all() || flows.len() >= LARGE_FLOW_COUNT)
            || self.is_seamless(&best.network)
        {
            return Ok(best);
        }
        let mut min_periods_us =
            vec![self.get_first_min_period_us(attempt), self.options.min_period_us];
        min_periods_us.dedup();
        let (mut fallback, mut tried_rules) = (None, Vec::new());
        for min_period_us in min_periods_us {
            for rate_factor in SEAMLESS_RATE_FACTORS {
                let shorten = |planned: &_, id| {
                    self.shorten_previous_period(planned, id, rate_factor, min_period_us)
                };
                let next = match &capped {
                    None => self.find_seamless_solution(
                        &flows,
                        rules.clone(),
                        [&unchanged, &best],
                        shorten,
                        attempt,
                    ),
                    Some(capped) => {
                        let next_rules =
                            shorten_limiting_periods(rules.clone(), [capped, &best], shorten);
                        if tried_rules.contains(&next_rules) {
                            continue;
                        }
                        tried_rules.push(next_rules.clone());
                        let next = match next_rules == rules {
                            true => Ok(capped.clone()),
                            false => self.solve_briefly(
                                &flows,
                                next_rules,
                                Attempt { is_seamless: true, ..attempt },
                            ),
                        };
                        next.ok().filter(|next| {
                            next.admissions >= best.admissions && self.is_seamless(&next.network)
                        })
                    }
                };
                match next {
                    Some(next) if next.receipt_shortfall_count <= best.receipt_shortfall_count => {
                        return Ok(next);
                    }
                    next => fallback = fallback.or(next),
                }
            }
        }
        Ok(fallback.unwrap_or(best))
    }

    /// A larger slot takes longer on its line. If those of `best` break the bound of a running route, finds
    /// a solution that admits as much with the schedules that `shorten_period` gives those directions.
    fn find_seamless_solution(
        &'a self,
        flows: &[FlowState<'a>],
        mut rules: Vec<SlotRule>,
        [unchanged, best]: [&Solution; 2],
        shorten_period: impl Fn(&Network, DirectedLinkId) -> Schedule,
        attempt: Attempt,
    ) -> Option<Solution> {
        let mut planned = best.network.clone();
        for _ in 0..MAX_SEAMLESS_TRY_COUNT {
            let directions = self.list_delaying_directions(&planned);
            let can_keep = |id: &DirectedLinkId| matches!(rules[id.to_index()], SlotRule::Grow(_));
            if directions.is_empty() || !directions.iter().all(can_keep) {
                break;
            }
            for id in directions {
                let schedule = shorten_period(&planned, id);
                planned.set_schedule(id, schedule);
                rules[id.to_index()] = SlotRule::Fixed(schedule);
            }
            let next = self.extend_previous(flows.to_vec(), &rules, unchanged.clone(), attempt);
            let next = next.ok().filter(|next| next.admissions >= best.admissions)?;
            if self.is_seamless(&next.network) {
                return Some(next);
            }
            planned = next.network;
        }
        None
    }

    /// Solves without further rounds. Previous schedules include room for the online flows, so those are placed only if
    /// a direction has none. A replay shows whether that room suffices.
    fn solve_briefly(
        &'a self,
        flows: &[FlowState<'a>],
        rules: Vec<SlotRule>,
        attempt: Attempt,
    ) -> Result<Solution, PlanError> {
        let has_capacity = !self.list_rules(SlotRule::Fixed).contains(&SlotRule::Free);
        let placed = flows.iter().filter(|flow| !has_capacity || flow.role == Role::Standing);
        self.solve(
            placed.cloned().collect(),
            rules,
            Attempt { is_thorough: false, ..attempt },
            None,
        )
    }

    /// Improves on `best`, which has the previous schedules: under `growing_rules`, and then with new periods and
    /// routes, until no flow is refused.
    fn extend_previous(
        &'a self,
        mut flows: Vec<FlowState<'a>>,
        growing_rules: &[SlotRule],
        mut best: Solution,
        attempt: Attempt,
    ) -> Result<Solution, PlanError> {
        if !best.is_complete() {
            best =
                best.select_better(self.solve_briefly(&flows, growing_rules.to_vec(), attempt)?);
        }
        if !best.admits_all() {
            let baseline = Some(Baseline::new(self, &best));
            let grown = self.solve(flows.clone(), growing_rules.to_vec(), attempt, baseline)?;
            best = best.select_better(grown);
        }
        if !best.admits_all() {
            flows.iter_mut().flat_map(|flow| &mut flow.legs).for_each(|leg| leg.is_pinned = false);
            let free_rules = growing_rules.iter().map(|&rule| match rule {
                SlotRule::Grow(_) => SlotRule::Free,
                rule => rule,
            });
            let fresh = self.solve(flows, free_rules.collect(), attempt, None)?;
            best = if fresh.admissions > best.admissions { fresh } else { best };
        }
        Ok(best)
    }
}

/// Returns `rules` with the schedules of `shorten_period` where `capped` has a lower rate than `best`, on the routes of
/// the flows that only `best` admits.
fn shorten_limiting_periods(
    mut rules: Vec<SlotRule>,
    [capped, best]: [&Solution; 2],
    shorten_period: impl Fn(&Network, DirectedLinkId) -> Schedule,
) -> Vec<SlotRule> {
    let placements =
        capped.iter_refused().filter_map(|index| best.outcomes.get(&index)?.as_ref().ok());
    let hops = placements.flat_map(|placement| placement.iter_routes()).flat_map(Route::iter_hops);
    let mut planned = best.network.clone();
    for id in BTreeSet::from_iter(hops.map(|hop| hop.direction)) {
        let [capped_rate, best_rate] = [capped, best]
            .map(|solution| compute_guaranteed_rate(solution.network.get_schedule(id)));
        if let SlotRule::Grow(previous) = &mut rules[id.to_index()]
            && capped_rate < best_rate
        {
            let schedule = shorten_period(&planned, id);
            if schedule != *previous {
                planned.set_schedule(id, schedule);
                *previous = schedule;
            }
        }
    }
    rules
}
