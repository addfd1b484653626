//! The solves of one plan: the trips alone and then all flows, or the previous schedules and then
//! larger ones.

use flatwire_model::{DirectedLinkId, Network, Schedule};
use rayon::prelude::*;

use super::baseline::Baseline;
use super::flows::{FlowState, Role};
use super::periods::{BASE_PERIOD_US, MAX_WAIT_SHARE};
use super::problem::Problem;
use super::rounds::{Attempt, SMALL_FLOW_COUNT};
use super::slots::SlotRule;
use super::solution::Solution;
use super::{FailureHeadroom, Plan, PlanError, PlanOptions, ScheduleOrigin};

/// The parts of their slack that the slot waits of trips may take, in the order of the tries.
const TRIP_WAIT_SHARES: [f64; 3] = [MAX_WAIT_SHARE, 0.4, 0.15];
/// The most tries for a plan whose slots keep the bounds of the previous circuits' routes.
const MAX_SEAMLESS_TRY_COUNT: usize = 3;
/// The rate factors of such plans, in the order of the tries. The first keeps the periods, since other
/// links may have the room.
const SEAMLESS_RATE_FACTORS: [f64; 3] = [0.0, 1.0, 2.0];

impl<'a> Problem<'a> {
    /// Returns the best plan. Unless `is_thorough`, it stops after the first booking of all flows,
    /// and what it admits is a lower limit of what the thorough search does.
    pub(crate) fn find_plan(&'a self, is_thorough: bool) -> Result<Plan, PlanError> {
        let (flows, attempt) = (self.list_flows(), Attempt::new(is_thorough));
        let is_new = !self.options.schedule_origins.contains(&ScheduleOrigin::Previous)
            && self.kept_indices.is_empty();
        let solution = if is_new {
            self.solve_trips_first(flows, attempt)
        } else {
            self.replan(flows, attempt)
        };
        Ok(solution?.into_plan(self))
    }

    /// Returns the solution with the most of `trips`. Periods below the base period can double a
    /// small host's load, so they must admit more.
    fn solve_trips(&self, trips: Vec<FlowState>) -> Result<Solution, PlanError> {
        let options =
            PlanOptions { failure_headroom: FailureHeadroom::None, ..self.options.clone() };
        let problem = Problem { options: &options, is_planning_trips: true, ..self.clone() };
        let solve = |(has_short_periods, trip_wait_share), is_thorough| {
            let attempt =
                Attempt { trip_wait_share, has_short_periods, has_only_trips: true, is_thorough };
            problem.solve(trips.clone(), problem.list_rules(|_| SlotRule::Free), attempt, None)
        };
        let first = solve((false, MAX_WAIT_SHARE), false)?;
        if first.admits_all() {
            return Ok(first);
        }
        let settings =
            [false, true].map(|is_short| TRIP_WAIT_SHARES.map(|share| (is_short, share)));
        let try_count = if options.min_period_us < BASE_PERIOD_US { 2 } else { 1 };
        let others: Vec<_> = settings[..try_count]
            .concat()
            .into_par_iter()
            .map(|setting| solve(setting, true))
            .collect();
        others.into_iter().try_fold(first, |best, next| {
            next.map(|next| if next.admissions > best.admissions { next } else { best })
        })
    }

    /// Plans the trips alone, and then all flows without the loss of one of those trips.
    fn solve_trips_first(
        &'a self,
        mut flows: Vec<FlowState<'a>>,
        attempt: Attempt,
    ) -> Result<Solution, PlanError> {
        let trips = Vec::from_iter(flows.iter().filter(|flow| flow.is_trip()).cloned());
        let alone = self.solve_trips(trips)?;
        for flow in flows.iter_mut().filter(|flow| flow.is_trip()) {
            flow.is_active = alone.is_admitted(flow.forecast_index);
        }
        let rules = self.list_rules(|_| SlotRule::Free);
        let solve = |trip_wait_share| {
            let (attempt, baseline) =
                (Attempt { trip_wait_share, ..attempt }, Baseline::new(self, &alone));
            self.solve(flows.clone(), rules.clone(), attempt, Some(baseline))
        };
        let mut best = solve(MAX_WAIT_SHARE)?;
        for trip_wait_share in TRIP_WAIT_SHARES.into_iter().skip(1) {
            if attempt.is_thorough && flows.len() < SMALL_FLOW_COUNT && !best.admits_all() {
                let next = solve(trip_wait_share)?;
                best = if next.admissions > best.admissions { next } else { best };
            }
        }
        Ok(best)
    }

    fn replan(
        &'a self,
        flows: Vec<FlowState<'a>>,
        attempt: Attempt,
    ) -> Result<Solution, PlanError> {
        let rules = self.list_rules(SlotRule::Grow);
        let best = self.extend_previous(flows.clone(), &rules, attempt)?;
        if self.is_trial && best.admits_all() {
            return Ok(best);
        }
        let mut min_periods_us =
            vec![self.get_first_min_period_us(attempt), self.options.min_period_us];
        min_periods_us.dedup();
        let mut fallback = None;
        for min_period_us in min_periods_us {
            for rate_factor in SEAMLESS_RATE_FACTORS {
                let shorten = |planned: &_, id| {
                    self.shorten_previous_period(planned, id, rate_factor, min_period_us)
                };
                match self.find_seamless_solution(&flows, rules.clone(), &best, shorten, attempt) {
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
        best: &Solution,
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
            let next = self.extend_previous(flows.to_vec(), &rules, attempt).ok();
            let next = next.filter(|next| next.admissions >= best.admissions)?;
            if self.is_seamless(&next.network) {
                return Some(next);
            }
            planned = next.network;
        }
        None
    }

    /// Plans on the previous schedules, then under `growing_rules`, and then with new periods and
    /// routes, until no flow is refused.
    fn extend_previous(
        &'a self,
        mut flows: Vec<FlowState<'a>>,
        growing_rules: &[SlotRule],
        attempt: Attempt,
    ) -> Result<Solution, PlanError> {
        let fixed_rules = self.list_rules(SlotRule::Fixed);
        // Previous schedules include room for the online flows. A replay shows whether it suffices.
        let has_capacity = !fixed_rules.contains(&SlotRule::Free);
        let placed = Vec::from_iter(
            flows.iter().filter(|flow| !has_capacity || flow.role == Role::Standing).cloned(),
        );
        let brief = Attempt { is_thorough: false, ..attempt };
        let mut best = self.solve(placed.clone(), fixed_rules, brief, None)?;
        if !best.is_complete() {
            best = best.select_better(self.solve(placed, growing_rules.to_vec(), brief, None)?);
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
