//! Runs the optimizer until every flow is admitted, or keeps the best of a limited number of tries.

use flatwire_model::{DirectedLinkId, FlowClass, Network};

use super::booking::Booking;
use super::flows::{FlowState, Role, sort_by_priority};
use super::hop_cost::Norm;
use super::online::select_peak_flows;
use super::optimizer::{DEFAULT_SLOT_MARGIN, Optimizer, Sweep};
use super::periods::{BASE_PERIOD_US, MAX_WAIT_SHARE};
use super::problem::Problem;
use super::slots::SlotRule;
use super::solution::Solution;
use super::{FailureHeadroom, Plan, PlanError, PlanOptions, ScheduleOrigin};

/// The norm of each sweep of the first round. A low one lets loads move far, a high one is exact.
const FIRST_NORMS: [u32; 7] = [8, 8, 16, 16, 32, 64, 128];
const LATER_NORMS: [u32; 4] = [16, 32, 64, 128];
/// The slot margins of the later rounds, in turn. The large ones leave room for refused flows.
const LATER_SLOT_MARGINS: [f64; 4] = [DEFAULT_SLOT_MARGIN, 1.25, DEFAULT_SLOT_MARGIN, 1e3];
/// The most later rounds of one try, for small and for other forecasts.
const ROUND_COUNTS: [usize; 2] = [16, 3];
/// With fewer flows than this, each refusal is worth further tries with other periods.
const SMALL_FLOW_COUNT: usize = 100;
/// The parts of their slack that the slot waits of trips may take, in the order of the tries.
const TRIP_WAIT_SHARES: [f64; 3] = [MAX_WAIT_SHARE, 0.4, 0.15];
/// How far slots may grow toward their limits around kept circuits, in the order of the tries.
const GROWTHS: [f64; 3] = [1.0, 0.5, 0.2];
/// The most tries for a plan whose slots keep the bounds of the previous circuits' routes.
const MAX_SEAMLESS_TRY_COUNT: usize = 3;
/// The rate factors of such plans, in the order of the tries. The first keeps the periods, since other
/// links may have the room.
const SEAMLESS_RATE_FACTORS: [f64; 3] = [0.0, 1.0, 2.0];

/// The settings of one run of the optimizer.
#[derive(Clone, Copy)]
struct Attempt {
    trip_wait_share: f64,
    /// Whether refusals for lack of capacity lead to further rounds.
    is_thorough: bool,
    has_only_trips: bool,
}

fn create_sweeps(
    norms: &[u32],
    route_sweep_count: usize,
    replaced_flows: FailureHeadroom,
) -> Vec<Sweep> {
    let to_sweep = |(index, &norm)| Sweep {
        norm: Norm::new(norm),
        chooses_routes: index < route_sweep_count,
        chooses_periods: index + 2 > route_sweep_count && index < 2 * route_sweep_count,
        replaced_flows: if index + 1 >= route_sweep_count {
            replaced_flows
        } else {
            FailureHeadroom::None
        },
        // The last two sweeps fit the working routes to the age uncertainty of the final paths.
        chooses_detours: index >= route_sweep_count && index + 2 < norms.len(),
    };
    norms.iter().enumerate().map(to_sweep).collect()
}

/// Lets the next round make room for a tenth more flows than the last has admitted.
fn activate_refused_flows(flows: &mut [FlowState], round: usize) {
    let retry_count = flows.iter().filter(|flow| flow.is_active).count() / 10 + 1;
    let mut refused = Vec::from_iter(flows.iter_mut().filter(|flow| !flow.is_active));
    // The first refused flows may never fit, so each pair of rounds starts further on.
    let offset = (round / 2 * retry_count).checked_rem(refused.len()).unwrap_or_default();
    refused.rotate_left(offset);
    refused.into_iter().take(retry_count).for_each(|flow| flow.is_active = true);
}

impl<'a> Problem<'a> {
    /// Returns the best plan. Unless `is_thorough`, it stops after the first booking, and what it
    /// admits is a lower limit of what the thorough search does.
    pub(crate) fn find_plan(&'a self, is_thorough: bool) -> Result<Plan, PlanError> {
        let best = self.select_periods(is_thorough)?;
        Ok(if is_thorough { self.admit_further_alarms(best) } else { best }.into_plan(self))
    }

    /// Returns the better of the solutions with and without periods below the base period.
    fn select_periods(&'a self, is_thorough: bool) -> Result<Solution, PlanError> {
        let is_short = |network: &Network, id| network.get_schedule(id).period_us < BASE_PERIOD_US;
        let rules = self.list_rules(SlotRule::Fixed);
        let is_kept_short = |id: DirectedLinkId| {
            rules[id.to_index()] != SlotRule::Free && is_short(self.network, id)
        };
        if self.options.min_period_us >= BASE_PERIOD_US
            || self.network.iter_directions().any(is_kept_short)
        {
            return self.find_solution(is_thorough);
        }
        // A period below the base period can double a small host's load, so it must admit more, or keep
        // the bounds of running routes.
        let options = PlanOptions { min_period_us: BASE_PERIOD_US, ..self.options.clone() };
        let slower_problem = Problem { options: &options, ..self.clone() };
        let mut slower = slower_problem.find_solution(false)?;
        if slower.admits_all() && self.is_seamless(&slower.network) {
            return Ok(slower);
        }
        let solution = self.find_solution(is_thorough)?;
        if !self.network.iter_directions().any(|id| is_short(&solution.network, id)) {
            return Ok(solution);
        }
        if is_thorough {
            slower = slower_problem.find_solution(true)?;
        }
        let get_rank =
            |solution: &Solution| (solution.admissions, self.is_seamless(&solution.network));
        Ok(if get_rank(&slower) >= get_rank(&solution) { slower } else { solution })
    }

    fn find_solution(&'a self, is_thorough: bool) -> Result<Solution, PlanError> {
        let flows = self.list_flows();
        let attempt =
            Attempt { trip_wait_share: MAX_WAIT_SHARE, is_thorough, has_only_trips: false };
        if !self.options.schedule_origins.contains(&ScheduleOrigin::Previous)
            && self.kept_indices.is_empty()
        {
            return self.solve_trips_first(flows, attempt);
        }
        let rules = self.list_rules(|from| SlotRule::Grow { from, growth: 1.0 });
        let best = self.extend_previous(flows.clone(), &rules, attempt)?;
        let mut fallback = None;
        for rate_factor in SEAMLESS_RATE_FACTORS {
            match self.find_seamless_solution(&flows, rules.clone(), &best, rate_factor, attempt) {
                Some(next) if next.receipt_shortfall_count <= best.receipt_shortfall_count => {
                    return Ok(next);
                }
                next => fallback = fallback.or(next),
            }
        }
        Ok(fallback.unwrap_or(best))
    }

    /// A larger slot takes longer on its line. If those of `best` break the bound of a running route, finds
    /// a solution that admits as much with their previous size, at `rate_factor` times their planned rate.
    fn find_seamless_solution(
        &'a self,
        flows: &[FlowState<'a>],
        mut rules: Vec<SlotRule>,
        best: &Solution,
        rate_factor: f64,
        attempt: Attempt,
    ) -> Option<Solution> {
        let mut planned = best.network.clone();
        for _ in 0..MAX_SEAMLESS_TRY_COUNT {
            let directions = self.list_delaying_directions(&planned);
            let can_keep =
                |id: &DirectedLinkId| matches!(rules[id.to_index()], SlotRule::Grow { .. });
            if directions.is_empty() || !directions.iter().all(can_keep) {
                break;
            }
            for id in directions {
                let schedule = self.shorten_previous_period(&planned, id, rate_factor);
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

    /// Plans on the previous schedules, and under `growing_rules` if those do not suffice.
    fn extend_previous(
        &'a self,
        flows: Vec<FlowState<'a>>,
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
        let mut best = self.solve(placed.clone(), fixed_rules, brief)?;
        if !best.is_complete() {
            best = best.select_better(self.solve(placed, growing_rules.to_vec(), brief)?);
        }
        if best.admits_all() {
            return Ok(best);
        }
        self.solve_around_kept(flows, growing_rules, best, attempt)
    }

    /// If a trip is refused, plans the trips alone, and then the other flows around them.
    fn solve_trips_first(
        &'a self,
        mut flows: Vec<FlowState<'a>>,
        attempt: Attempt,
    ) -> Result<Solution, PlanError> {
        let rules = self.list_rules(|_| SlotRule::Free);
        let mut best = self.solve(flows.clone(), rules.clone(), attempt)?;
        for trip_wait_share in TRIP_WAIT_SHARES.into_iter().skip(1) {
            if attempt.is_thorough && flows.len() < SMALL_FLOW_COUNT && !best.admits_all() {
                let next = self.solve(
                    flows.clone(),
                    rules.clone(),
                    Attempt { trip_wait_share, ..attempt },
                )?;
                best = if next.admissions > best.admissions { next } else { best };
            }
        }
        let trips = Vec::from_iter(flows.iter().filter(|flow| flow.is_trip()).cloned());
        let indices = self.iter_routable(true).chain(self.iter_routable(false));
        let trip_count =
            indices.filter(|&i| self.forecast[i].spec.class == FlowClass::Trip).count();
        // Trips that have shown their margin alone may leave it to the other flows.
        let shares_margins =
            flows.len() < SMALL_FLOW_COUNT && trips.iter().any(FlowState::has_margin);
        let least_count = best.admissions.trip_count + usize::from(!shares_margins);
        if least_count > trip_count || best.admits_all() || !attempt.is_thorough {
            return Ok(best);
        }
        let mut improved: Option<(Solution, f64)> = None;
        for trip_wait_share in TRIP_WAIT_SHARES {
            let goal = improved
                .as_ref()
                .map_or(least_count.max(1), |improved| improved.0.admissions.trip_count + 1);
            if goal <= trip_count {
                let next = self.solve(
                    trips.clone(),
                    rules.clone(),
                    Attempt { trip_wait_share, has_only_trips: true, ..attempt },
                )?;
                if next.admissions.trip_count >= goal {
                    improved = Some((next, trip_wait_share));
                }
            }
        }
        let Some((alone, trip_wait_share)) = improved else { return Ok(best) };
        let is_used = self.pin_trips(&mut flows, &alone);
        let to_rule = |id: DirectedLinkId| match rules[id.to_index()] {
            SlotRule::Free if is_used[id.to_index()] => {
                SlotRule::Grow { from: alone.network.get_schedule(id), growth: 1.0 }
            }
            rule => rule,
        };
        let rules = Vec::from_iter(self.network.iter_directions().map(to_rule));
        let attempt = Attempt { trip_wait_share, ..attempt };
        let unchanged = Vec::from_iter(
            rules
                .iter()
                .map(|rule| rule.get_least_schedule().map_or(SlotRule::Free, SlotRule::Fixed)),
        );
        let best = best.select_better(self.solve(flows.clone(), unchanged, attempt)?);
        self.solve_around_kept(flows, &rules, best, attempt)
    }

    /// Gives the trips of `flows` the routes that they have in `solution`. Returns whether each direction
    /// carries one.
    pub(crate) fn pin_trips(&self, flows: &mut [FlowState], solution: &Solution) -> Vec<bool> {
        let mut is_used = vec![false; self.network.iter_directions().len()];
        let mut trips = Vec::from_iter(flows.iter_mut().filter(|flow| flow.is_trip()));
        for Booking { forecast_index, role, legs, replacements } in &solution.bookings {
            let is_trip = self.forecast[*forecast_index].spec.class == FlowClass::Trip;
            let (Ok(legs), true) = (legs, is_trip && *role != Role::Margin) else { continue };
            for flow in &mut trips {
                if (flow.forecast_index, flow.role) == (*forecast_index, *role) {
                    flow.pin_routes(legs, replacements);
                }
            }
            let hops = legs.iter().flat_map(|leg| &leg.routes).flat_map(|route| route.iter_hops());
            hops.for_each(|hop| is_used[hop.direction.to_index()] = true);
        }
        is_used
    }

    /// Improves on `best` by growing slots, as far as that loses no kept flow. If flows are still
    /// refused, tries new periods and routes for all.
    fn solve_around_kept(
        &'a self,
        mut flows: Vec<FlowState<'a>>,
        rules: &[SlotRule],
        mut best: Solution,
        attempt: Attempt,
    ) -> Result<Solution, PlanError> {
        let map_rules = |get_rule: &dyn Fn(_) -> SlotRule| {
            Vec::from_iter(rules.iter().map(|&rule| match rule {
                SlotRule::Grow { from, .. } => get_rule(from),
                rule => rule,
            }))
        };
        for growth in GROWTHS {
            let rules = map_rules(&|from| SlotRule::Grow { from, growth });
            let next = self.solve(flows.clone(), rules, attempt)?;
            let keeps_all = (next.admissions.kept_counts, next.admissions.trip_count)
                >= (best.admissions.kept_counts, best.admissions.trip_count);
            best = best.select_better(next);
            if keeps_all {
                break;
            }
        }
        if best.admits_all() {
            return Ok(best);
        }
        flows.iter_mut().flat_map(|flow| &mut flow.legs).for_each(|leg| leg.is_pinned = false);
        let mut wait_shares = vec![attempt.trip_wait_share, MAX_WAIT_SHARE];
        wait_shares.dedup();
        for trip_wait_share in wait_shares {
            let attempt = Attempt { trip_wait_share, ..attempt };
            let fresh_plan = self.solve(flows.clone(), map_rules(&|_| SlotRule::Free), attempt)?;
            best = if fresh_plan.admissions > best.admissions { fresh_plan } else { best };
        }
        Ok(best)
    }

    /// Optimizes for `flows` under `rules`, with the settings of the first try.
    pub(crate) fn solve_thoroughly(
        &'a self,
        flows: Vec<FlowState<'a>>,
        rules: Vec<SlotRule>,
    ) -> Result<Solution, PlanError> {
        let attempt =
            Attempt { trip_wait_share: MAX_WAIT_SHARE, is_thorough: true, has_only_trips: false };
        self.solve(flows, rules, attempt)
    }

    /// Like [`Self::solve_thoroughly`], without further rounds for flows that lack capacity.
    pub(crate) fn solve_briefly(
        &'a self,
        flows: Vec<FlowState<'a>>,
        rules: Vec<SlotRule>,
    ) -> Result<Solution, PlanError> {
        let attempt =
            Attempt { trip_wait_share: MAX_WAIT_SHARE, is_thorough: false, has_only_trips: false };
        self.solve(flows, rules, attempt)
    }

    /// Optimizes for all `flows`. While some are refused, later rounds optimize for those that
    /// were admitted and a few more.
    fn solve(
        &'a self,
        flows: Vec<FlowState<'a>>,
        rules: Vec<SlotRule>,
        attempt: Attempt,
    ) -> Result<Solution, PlanError> {
        let round_count = ROUND_COUNTS[usize::from(flows.len() >= SMALL_FLOW_COUNT)];
        let is_trip = |index: &usize| self.forecast[*index].spec.class == FlowClass::Trip;
        let mut online_indices = Vec::from_iter(self.iter_routable(false));
        online_indices.retain(|index| is_trip(index) || !attempt.has_only_trips);
        online_indices.sort_by_key(|index| {
            (self.forecast[*index].open_ns, !self.kept_indices.contains(index), !is_trip(index))
        });
        let has_placeholders = flows.iter().any(|flow| flow.role == Role::Online);
        let flows = sort_by_priority(self.network, flows);
        let mut optimizer = Optimizer::new(self, flows, rules, attempt.trip_wait_share)?;
        let mut sweeps = create_sweeps(&FIRST_NORMS, 2, FailureHeadroom::All);
        let mut best: Option<Solution> = None;
        for round in 0..=round_count {
            optimizer.run_sweeps(&sweeps)?;
            let solution = Solution::new(&mut optimizer, &online_indices);
            let is_short =
                |booking: &Booking| booking.role != Role::Margin && booking.lacks_capacity();
            let (admits_all, lacks_capacity) =
                (solution.admits_all(), solution.bookings.iter().any(is_short));
            let refused = select_peak_flows(self.network, self.forecast, solution.iter_refused());
            best = best.into_iter().chain([solution]).reduce(Solution::select_better);
            if admits_all || ((lacks_capacity || !has_placeholders) && !attempt.is_thorough) {
                break;
            }
            if lacks_capacity {
                optimizer.slot_margin = LATER_SLOT_MARGINS[round % LATER_SLOT_MARGINS.len()];
                optimizer.add_detours();
                activate_refused_flows(&mut optimizer.flows, round);
                // Room for replacement routes must not cost an admission.
                let replaced_flows =
                    [FailureHeadroom::None, self.options.failure_headroom][round % 2];
                sweeps = create_sweeps(&LATER_NORMS, 1, replaced_flows);
            } else {
                optimizer.flows.extend(
                    refused
                        .into_iter()
                        .flatten()
                        .map(|index| self.create_flow(index, Role::Margin)),
                );
                sweeps = create_sweeps(&LATER_NORMS[2..], 0, FailureHeadroom::All);
            }
        }
        Ok(best.expect("there is at least one round"))
    }
}
