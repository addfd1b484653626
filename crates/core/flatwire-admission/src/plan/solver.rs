//! The solves of a new plan: the trips alone, and then all flows.

use rayon::prelude::*;

use super::baseline::Baseline;
use super::flows::FlowState;
use super::periods::{BASE_PERIOD_US, MAX_WAIT_SHARE};
use super::problem::Problem;
use super::rounds::{Attempt, SMALL_FLOW_COUNT};
use super::slots::SlotRule;
use super::solution::Solution;
use super::{FailureHeadroom, Plan, PlanError, PlanOptions, ScheduleOrigin};

/// The parts of their slack that the slot waits of trips may take, in the order of the tries.
const TRIP_WAIT_SHARES: [f64; 3] = [MAX_WAIT_SHARE, 0.4, 0.15];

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
            let attempt = Attempt {
                trip_wait_share,
                has_short_periods,
                has_only_trips: true,
                ..Attempt::new(is_thorough)
            };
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
}
