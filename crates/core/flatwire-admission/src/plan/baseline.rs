//! Keeps the flows of a smaller solution admitted while the schedules grow for further flows.
//!
//! A larger slot takes longer on its line, and a longer period coarsens the budgets, so either can
//! break a tight bound. Each loss of a guaranteed flow moves only that flow's links toward the
//! schedules of the baseline. The last step restores them and its routes, which fit together.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::{BudgetIndex, DirectedLinkId, FlowClass, Leg, Network, Route};

use super::PlanError;
use super::candidates::convert_routes;
use super::flows::{FlowState, Role};
use super::optimizer::{Optimizer, keeps_bound};
use super::periods::BASE_PERIOD_US;
use super::problem::Problem;
use super::serialization::compute_serialization_ns;
use super::slots::{SlotRule, compute_guaranteed_rate};
use super::solution::Solution;
use crate::bound::PathDelay;
use crate::demand::{Traffic, find_interval};
use crate::ledger::Ledger;

/// The parts of the added serialization time that the losses of a flow remove, after the first.
const CUT_FRACTIONS: [f64; 5] = [0.1, 0.15, 0.25, 0.4, 1.0];
/// The loss that restores the schedules and the routes of the baseline.
pub(super) const FINAL_LOSS_COUNT: usize = CUT_FRACTIONS.len() + 2;

/// The trips and the kept flows of a solution, and the schedules on which they fit together.
pub(super) struct Baseline {
    pub network: Network,
    /// By forecast index: the routes of each circuit and of each placeholder.
    booked_legs: BTreeMap<usize, Vec<Leg>>,
    /// By forecast index: the routes that each online flow got in the replay.
    replayed_legs: BTreeMap<usize, Vec<Leg>>,
}

impl Baseline {
    pub(crate) fn new(problem: &Problem, solution: &Solution) -> Self {
        let is_guaranteed = |index: usize| {
            let flow = &problem.forecast[index];
            solution.is_admitted(index)
                && (flow.spec.class == FlowClass::Trip
                    || flow.is_standing && problem.kept_indices.contains(&index))
        };
        let booked = (solution.bookings.iter())
            .filter(|booking| booking.role != Role::Margin && is_guaranteed(booking.forecast_index))
            .filter_map(|booking| Some((booking.forecast_index, booking.legs.clone().ok()?)));
        let replayed = (solution.outcomes.iter())
            .filter(|&(&index, _)| !problem.forecast[index].is_standing && is_guaranteed(index))
            .filter_map(|(&index, outcome)| Some((index, outcome.clone().ok()?.legs)));
        Self {
            network: solution.network.clone(),
            booked_legs: booked.collect(),
            replayed_legs: replayed.collect(),
        }
    }

    pub(crate) fn contains(&self, forecast_index: usize) -> bool {
        self.booked_legs.contains_key(&forecast_index)
            || self.replayed_legs.contains_key(&forecast_index)
    }

    /// Lists the online flows that `solution` has lost.
    pub(crate) fn list_lost_setups(&self, solution: &Solution) -> Vec<usize> {
        self.replayed_legs.keys().copied().filter(|&index| !solution.is_admitted(index)).collect()
    }

    fn list_paths(&self, forecast_index: usize) -> Vec<Vec<DirectedLinkId>> {
        let legs = [&self.booked_legs, &self.replayed_legs].map(|legs| legs.get(&forecast_index));
        let routes = legs.into_iter().flatten().flatten().flat_map(|leg| &leg.routes);
        let paths = routes.flat_map(|route: &Route| &route.paths);
        paths.map(|path| path.hops.iter().map(|hop| hop.direction).collect()).collect()
    }
}

impl Optimizer<'_> {
    /// Guarantees the flows of `baseline` from now on. They keep its periods below the base period.
    pub(crate) fn set_baseline(&mut self, baseline: Baseline) {
        for flow in self.flows.iter_mut().filter(|flow| flow.role != Role::Margin) {
            flow.is_guaranteed = baseline.contains(flow.forecast_index);
            let legs = baseline.booked_legs.get(&flow.forecast_index).into_iter().flatten();
            for (state, leg) in flow.legs.iter_mut().zip(legs).filter(|(leg, _)| !leg.is_pinned) {
                state.choice_index = state.insert_choice(convert_routes(&leg.routes));
            }
        }
        for (id, rule) in self.network.iter_directions().zip(&mut self.rules) {
            let schedule = baseline.network.get_schedule(id);
            if *rule == SlotRule::Free && schedule.period_us < BASE_PERIOD_US {
                *rule = SlotRule::Grow(schedule);
            }
        }
        self.baseline = Some(baseline);
    }

    /// Returns to `rules`, so that the next round can try shorter periods for the flows that were lost,
    /// with all the flows that their caps may have refused.
    pub(crate) fn lift_restrictions(&mut self, rules: &[SlotRule]) {
        let losses = std::mem::take(&mut self.loss_counts).into_iter();
        self.binding_indices.extend(losses.filter(|&(_, count)| count > 1).map(|(index, _)| index));
        let is_capped = |id: &DirectedLinkId| self.slot_caps[id.to_index()] < u64::MAX;
        for flow in self.flows.iter_mut().filter(|flow| !flow.is_trip()) {
            let paths = flow.legs.iter().flat_map(|leg| leg.get_choice().iter());
            flow.is_active |= paths.flat_map(|path| &path.directions).any(is_capped);
        }
        self.slot_caps.fill(u64::MAX);
        for (id, &given) in self.network.iter_directions().zip(rules) {
            let rule = &mut self.rules[id.to_index()];
            // A period that the next round may not choose stays.
            *rule = match self.baseline.as_ref().map(|baseline| baseline.network.get_schedule(id)) {
                Some(schedule)
                    if given == SlotRule::Free && schedule.period_us < self.min_period_us =>
                {
                    SlotRule::Grow(schedule)
                }
                _ => given,
            };
        }
        let legs =
            self.flows.iter_mut().filter(|flow| !flow.is_kept).flat_map(|flow| &mut flow.legs);
        legs.for_each(|leg| leg.is_pinned = false);
    }

    /// Returns how often `flow` has been lost, up to the loss that restores it.
    pub(crate) fn count_losses(&self, flow: &FlowState) -> usize {
        let loss_count = self.loss_counts.get(&flow.forecast_index).filter(|_| flow.is_guaranteed);
        loss_count.map_or(0, |&count| count.min(FINAL_LOSS_COUNT))
    }

    /// Returns the baseline's routes of a lost flow, if they keep its bound with shorter budgets on
    /// the links whose supply has grown the most. Its budgets on full links fit beside the others'.
    pub(crate) fn tighten_baseline_legs(
        &self,
        ledger: &Ledger,
        flow: &FlowState,
    ) -> Option<Vec<Leg>> {
        let baseline = self.baseline.as_ref().filter(|_| self.count_losses(flow) > 0)?;
        let mut legs = baseline.booked_legs.get(&flow.forecast_index)?.clone();
        let compute_growth = |id| {
            compute_guaranteed_rate(self.network.get_schedule(id))
                / compute_guaranteed_rate(baseline.network.get_schedule(id))
        };
        let bound_ns = Traffic::new(flow.spec, 1).bound_ns;
        for leg in &mut legs {
            let given = leg.clone();
            for (route, given_route) in leg.routes.iter_mut().zip(&given.routes) {
                for path in &mut route.paths {
                    let traffic = Traffic::new(flow.spec, given_route.paths.len());
                    let mut hops = Vec::from_iter(traffic.iter_demands(path).enumerate());
                    hops.sort_by(|(_, (a, _)), (_, (b, _))| {
                        compute_growth(b.direction).total_cmp(&compute_growth(a.direction))
                    });
                    for (index, (hop, demand)) in hops {
                        let delay =
                            PathDelay::new(&self.network, flow.spec, &given, given_route, path);
                        let Some(excess_ns) = delay.total_ns.checked_sub(bound_ns) else { break };
                        let link = &ledger.links[hop.direction.to_index()];
                        let least_index = link.find_least_budget(&demand, flow.get_share())?;
                        let budget_ns = hop.budget.to_ns().saturating_sub(excess_ns);
                        let budget_index = find_interval(budget_ns).max(least_index);
                        path.hops[index].budget = BudgetIndex(budget_index as u8);
                    }
                }
            }
        }
        legs.iter().all(|leg| keeps_bound(&self.network, flow.spec, &leg.routes)).then_some(legs)
    }

    /// Takes the next step for each of the lost flows at `forecast_indices`. The first only books
    /// the flow earlier, on the baseline's paths. Returns whether any had a step left.
    pub(crate) fn restrict_lost_flows(
        &mut self,
        forecast_indices: &[usize],
    ) -> Result<bool, PlanError> {
        let Some(baseline) = self.baseline.take() else { return Ok(false) };
        let (mut has_step, mut restored_indices) = (false, BTreeSet::new());
        for &index in forecast_indices {
            let loss_count = self.loss_counts.entry(index).or_default();
            // The intermediate steps save capacity for the other classes.
            let skips_steps = self.attempt.has_only_trips && *loss_count > 0;
            *loss_count =
                if skips_steps { FINAL_LOSS_COUNT.max(*loss_count + 1) } else { *loss_count + 1 };
            let loss_count = *loss_count;
            has_step |= loss_count <= FINAL_LOSS_COUNT;
            for path in baseline.list_paths(index) {
                match loss_count {
                    1 => {}
                    FINAL_LOSS_COUNT.. => self.restore_schedules(&baseline, &path),
                    _ => self.restrict_path(&baseline, &path, CUT_FRACTIONS[loss_count - 2]),
                }
            }
            restored_indices.extend((loss_count >= FINAL_LOSS_COUNT).then_some(index));
        }
        for flow_index in 0..self.flows.len() {
            let flow = &mut self.flows[flow_index];
            let legs = baseline.booked_legs.get(&flow.forecast_index);
            if flow.is_guaranteed && restored_indices.contains(&flow.forecast_index) {
                flow.is_active = true;
                for (leg_index, leg) in legs.into_iter().flatten().enumerate() {
                    self.set_routes((flow_index, leg_index), leg.routes.clone());
                    self.flows[flow_index].legs[leg_index].is_pinned = true;
                }
            }
        }
        self.baseline = Some(baseline);
        let has_other_period = self.rules.iter().zip(&self.links).any(|(rule, link)| {
            rule.get_least_schedule()
                .is_some_and(|least| least.period_us != link.schedule.period_us)
        });
        if has_other_period {
            self.choose_periods(true)?;
        } else {
            self.update_slots(true);
        }
        Ok(has_step)
    }

    fn restore_schedules(&mut self, baseline: &Baseline, path: &[DirectedLinkId]) {
        for &id in path {
            self.rules[id.to_index()] = SlotRule::Fixed(baseline.network.get_schedule(id));
        }
    }

    /// Gives the links of `path` the supply of the baseline. If they have that, it removes
    /// `cut_fraction` of the time by which their slots take longer.
    fn restrict_path(&mut self, baseline: &Baseline, path: &[DirectedLinkId], cut_fraction: f64) {
        let (mut added_ns, mut has_supply) = (0, true);
        for &id in path {
            let (least, present) =
                (baseline.network.get_schedule(id), self.network.get_schedule(id));
            let is_smaller = present.period_us > least.period_us
                || present.slot_payload_bytes() * u64::from(least.period_us)
                    < least.slot_payload_bytes() * u64::from(present.period_us);
            if is_smaller && !matches!(self.rules[id.to_index()], SlotRule::Fixed(_)) {
                (self.rules[id.to_index()], has_supply) = (SlotRule::Grow(least), false);
            }
            let [present_ns, least_ns] = [present, least]
                .map(|schedule| compute_serialization_ns(&self.network, id, schedule));
            added_ns += present_ns.saturating_sub(least_ns);
        }
        if has_supply {
            let cut_ns = (added_ns as f64 * cut_fraction).ceil() as u64;
            let get_least_bytes = |id| baseline.network.get_schedule(id).slot_payload_bytes();
            for (index, bytes) in self.cut_slowest_slots(path, cut_ns, get_least_bytes) {
                self.slot_caps[index] = self.slot_caps[index].min(bytes);
            }
        }
    }
}
