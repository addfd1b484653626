//! Compares a plan that builds on schedules or circuits with the plan of a new network. The search
//! is a heuristic, so the former can refuse flows that the latter, which `flatwire plan` shows, admits.

use flatwire_model::Network;

use super::flows::Role;
use super::problem::Problem;
use super::rounds::Attempt;
use super::slots::SlotRule;
use super::solution::Admissions;
use super::{Plan, PlanError, PlanOptions, ScheduleOrigin};

impl<'a> Problem<'a> {
    /// Returns `plan`, unless the plan of a new network leads to one that admits more.
    pub(crate) fn improve_plan(&'a self, plan: Plan) -> Result<Plan, PlanError> {
        let origins = &self.options.schedule_origins;
        let is_new = origins.iter().all(|&origin| origin == ScheduleOrigin::New)
            && self.previous.is_empty()
            && self.kept_indices.is_empty();
        if is_new || !self.has_link_refusal(&plan) {
            return Ok(plan);
        }
        let mut network = self.network.clone();
        network.circuits.set_circuits([]);
        let options = PlanOptions {
            schedule_origins: Vec::new(),
            kept_indices: Default::default(),
            ..self.options.clone()
        };
        // Fixed schedules may exceed the limits under which others are chosen.
        let Ok(fresh) = Problem::new(&network, self.forecast, &options).find_plan(true) else {
            return Ok(plan);
        };
        let admissions = self.count_plan_admissions(&plan);
        let fresh_admissions = self.count_plan_admissions(&fresh);
        // The adapted plan may pass the checks that the fresh one fails.
        if (Admissions { transition_checks: admissions.transition_checks, ..fresh_admissions })
            <= admissions
        {
            return Ok(plan);
        }
        if self.keeps_fixed_schedules(&fresh.network)
            && fresh_admissions.transition_checks == [true; 2]
        {
            return Ok(fresh);
        }
        let adapted = self.adapt_plan(&fresh)?;
        Ok(if self.count_plan_admissions(&adapted) > admissions { adapted } else { plan })
    }

    fn count_plan_admissions(&self, plan: &Plan) -> Admissions {
        self.count_admissions(&plan.network, &plan.outcomes.iter().cloned().enumerate().collect())
    }

    fn keeps_fixed_schedules(&self, planned: &Network) -> bool {
        let mut origins = self.network.iter_directions().zip(&self.options.schedule_origins);
        origins.all(|(id, &origin)| {
            origin != ScheduleOrigin::Fixed
                || planned.get_schedule(id) == self.network.get_schedule(id)
        })
    }

    /// Plans with the routes of `fresh`, on its schedules as far as they are not fixed. Those may
    /// grow for the previous circuits.
    fn adapt_plan(&'a self, fresh: &Plan) -> Result<Plan, PlanError> {
        let mut flows = self.list_flows();
        for flow in flows.iter_mut().filter(|flow| flow.role == Role::Standing) {
            if let Ok(placement) = &fresh.outcomes[flow.forecast_index] {
                flow.pin_routes(&placement.legs, &[]);
            }
        }
        let rules = self.network.iter_directions().zip(self.list_rules(|_| SlotRule::Free));
        let rules = rules.map(|(id, rule)| match rule {
            SlotRule::Free => SlotRule::Grow(fresh.network.get_schedule(id)),
            rule => rule,
        });
        Ok(self.solve(flows, rules.collect(), Attempt::new(true), None)?.into_plan(self))
    }
}
