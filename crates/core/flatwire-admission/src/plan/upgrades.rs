//! The carrier rates and the hosts to buy. Every advice has been tried: it is a set of rates on which planning,
//! which is deterministic, admits as much as on unlimited lines.

use std::collections::BTreeSet;

use flatwire_model::{Failure, FlowClass, HostLimits, Network, Route};

use super::hosts::{Bottleneck, apply_default_limits, count_bottlenecks};
use super::problem::Problem;
use super::slots::MAX_CAPACITY_PERCENT;
use super::{
    ForecastFlow, LARGE_FLOW_COUNT, Plan, PlanError, PlanOptions, ScheduleOrigin, is_link_limit,
};
use crate::host_load::HostResource;

/// A rate at which no line limits a plan.
const UNLIMITED_BPS: u64 = 100_000_000_000;
const TOLERATED_LOSS_PERCENT: usize = 5;
const RATE_STEP_BPS: u64 = 100_000;
/// The multiples of its cover on unlimited lines that a line is given, in the order of the tries.
/// The large ones serve trips that lack the time to serialize a slot.
const COVER_FACTORS: [f64; 10] = [0.8, 1.0, 1.15, 1.35, 1.6, 2.0, 3.0, 5.0, 10.0, 30.0];
/// The same for a large forecast, where each try takes seconds.
const LARGE_COVER_FACTORS: [f64; 3] = [1.6, 3.0, 30.0];
/// An advised limit of a host is this part above the load that its flows need.
const HOST_MARGIN_PERCENT: u64 = 25;
const HOST_LIMIT_STEP: u64 = 1_000;
/// The parts of its upgrade that a line tries to do without, in the order of the tries.
const REDUCTIONS: [f64; 4] = [1.0, 0.3, 0.15, 0.07];
/// The tries that lower the rates may together plan about this many flows.
const REDUCTION_FLOW_COUNT: usize = 30_000;
const MAX_REDUCTION_COUNT: usize = 60;

/// The rate of each link, none below its present capacity.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Upgrades {
    /// These rates admit every flow that any rates admit.
    pub required_bps: Vec<u64>,
    /// The number of flows that `required_bps` admits.
    pub admitted_count: usize,
    /// These rates, none below `required_bps`, also hold the replacement routes.
    pub headroom_bps: Vec<u64>,
    /// The limits of each relay that both sets of rates assume, none below its present ones.
    pub host_limits: Vec<HostLimits>,
}

struct Search<'a> {
    problem: Problem<'a>,
    /// The same problem for a network that runs the plan on the present rates, if that has circuits.
    running_problem: Option<Problem<'a>>,
    /// The plan on unlimited lines.
    ideal: Plan,
    /// The numbers of trips and of all flows that advice must admit.
    target_counts: [usize; 2],
}

fn count_missing_replacements(plan: &Plan) -> usize {
    plan.restoration_gaps.iter().map(|gap| gap.capacity_limited_count).sum()
}

fn round_rate_bps(rate_bps: f64) -> u64 {
    (rate_bps as u64).next_multiple_of(RATE_STEP_BPS)
}

impl Problem<'_> {
    fn plan_with_rates(&self, rates_bps: &[u64], is_thorough: bool) -> Result<Plan, PlanError> {
        let mut network = self.network.clone();
        network.links.iter_mut().zip(rates_bps).for_each(|(link, &bps)| link.capacity_bps = bps);
        Problem { network: &network, ..self.clone() }.find_plan(is_thorough)
    }

    /// Returns the numbers of admitted trips and of all admitted flows.
    fn count_admitted(&self, plan: &Plan) -> [usize; 2] {
        let admitted = self.forecast.iter().zip(&plan.outcomes).filter(|entry| entry.1.is_ok());
        let trips = admitted.clone().filter(|(flow, _)| flow.spec.class == FlowClass::Trip);
        [trips.count(), admitted.count()]
    }

    pub(crate) fn has_link_refusal(&self, plan: &Plan) -> bool {
        plan.outcomes.iter().zip(self.choices.iter()).any(|(outcome, choices)| {
            !choices.is_empty() && outcome.as_ref().is_err_and(is_link_limit)
        })
    }
}

impl Search<'_> {
    fn is_enough(&self, plan: &Plan, has_headroom: bool) -> bool {
        let mut counts = self.problem.count_admitted(plan).into_iter().zip(self.target_counts);
        // A plan that refuses flows even on unlimited lines has no headroom to aim for.
        let needs_headroom = has_headroom && !self.problem.has_link_refusal(&self.ideal);
        counts.all(|(count, target_count)| count >= target_count)
            && (!needs_headroom
                || count_missing_replacements(plan) <= count_missing_replacements(&self.ideal))
    }

    fn is_better(&self, plan: &Plan, other: &Plan, has_headroom: bool) -> bool {
        let [rank, other_rank] = [plan, other].map(|plan| {
            let missing_count = if has_headroom { count_missing_replacements(plan) } else { 0 };
            (self.problem.count_admitted(plan), std::cmp::Reverse(missing_count))
        });
        rank > other_rank
    }

    /// Returns a plan for `rates_bps`. If it is enough, it is the one that the user would get, and
    /// the rates also admit as much in a running network.
    fn try_rates(&self, rates_bps: &[u64], has_headroom: bool) -> Result<Plan, PlanError> {
        let plan_new = || {
            let plan = self.problem.plan_with_rates(rates_bps, false)?;
            match self.is_enough(&plan, has_headroom) && self.problem.has_link_refusal(&plan) {
                true => self.problem.plan_with_rates(rates_bps, true),
                false => Ok(plan),
            }
        };
        let plan_running = || Some(self.running_problem.as_ref()?.plan_with_rates(rates_bps, true));
        // One plan leaves half of the cores idle, and most tries of a large forecast are enough.
        let is_large = self.problem.forecast.len() >= LARGE_FLOW_COUNT;
        let (plan, running) = rayon::join(plan_new, || is_large.then(plan_running));
        let plan = plan?;
        if self.is_enough(&plan, has_headroom)
            && let Some(running) = running.unwrap_or_else(plan_running).transpose()?
            && !self.is_enough(&running, false)
        {
            return Ok(running);
        }
        Ok(plan)
    }

    /// Lists the links that the ideal plan uses for the flows and the failures that `plan` lacks.
    fn list_suspects(&self, plan: &Plan, has_headroom: bool) -> BTreeSet<usize> {
        let circuits = Vec::from_iter(self.ideal.network.circuits.iter_circuits());
        let refused =
            self.ideal.outcomes.iter().zip(&plan.outcomes).filter(|entry| entry.1.is_err());
        let working =
            refused.flat_map(|entry| entry.0).flat_map(|placement| placement.iter_routes());
        let gaps = plan
            .restoration_gaps
            .iter()
            .filter(|gap| has_headroom && gap.capacity_limited_count > 0);
        let failures = Vec::from_iter(gaps.map(|gap| Failure::Relay(gap.relay)));
        let replacements = (circuits.iter().flat_map(|circuit| &circuit.replacements))
            .filter(|replacement| replacement.failures.iter().any(|id| failures.contains(id)));
        let routes = working.chain(replacements.map(|replacement| &replacement.route));
        let is_full = |index: &usize| {
            let link = &plan.network.links[*index];
            link.schedules.iter().any(|schedule| schedule.wire_bps() * 10 > link.capacity_bps * 9)
        };
        (routes.flat_map(Route::iter_hops).map(|hop| hop.direction.to_link().to_index()))
            .chain((0..plan.network.links.len()).filter(is_full))
            .collect()
    }

    /// Raises the rates of `plan` until they are enough, and then lowers them line by line. If no
    /// rates are enough, returns the plan that admits the most.
    fn upgrade_plan(&self, mut best: Plan, has_headroom: bool) -> Result<Plan, PlanError> {
        let least_bps = list_rates_bps(&best.network);
        let (mut rates_bps, mut suspects) =
            (least_bps.clone(), self.list_suspects(&best, has_headroom));
        let is_large = self.problem.forecast.len() >= LARGE_FLOW_COUNT;
        let factors =
            if is_large { &LARGE_COVER_FACTORS[..] } else { &COVER_FACTORS }.iter().copied();
        // A large forecast has no tries to spare for the bottlenecks behind the present ones.
        suspects.extend((0..least_bps.len()).filter(|_| is_large));
        // If upgrading the suspects is not enough, a second pass upgrades every line.
        let passes =
            [false, true].map(|has_all| factors.clone().map(move |factor| (factor, has_all)));
        for (factor, has_all_links) in passes.into_iter().flatten() {
            if self.is_enough(&best, has_headroom) {
                break;
            }
            let old_bps = rates_bps.clone();
            if has_all_links {
                (rates_bps, suspects) = (least_bps.clone(), (0..least_bps.len()).collect());
            }
            for &index in &suspects {
                let cover_bps = self.ideal.network.links[index].schedules.map(|s| s.wire_bps());
                let needed_bps = cover_bps[0].max(cover_bps[1]) * 100 / MAX_CAPACITY_PERCENT;
                rates_bps[index] = rates_bps[index].max(round_rate_bps(factor * needed_bps as f64));
            }
            if rates_bps != old_bps {
                let plan = self.try_rates(&rates_bps, has_headroom)?;
                suspects = self.list_suspects(&plan, has_headroom);
                if self.is_enough(&plan, has_headroom) || self.is_better(&plan, &best, has_headroom)
                {
                    best = plan;
                }
            }
        }
        if self.is_enough(&best, has_headroom) {
            return self.lower_rates(best, &least_bps, has_headroom);
        }
        self.problem.plan_with_rates(&list_rates_bps(&best.network), true)
    }

    fn lower_rates(
        &self,
        mut plan: Plan,
        least_bps: &[u64],
        has_headroom: bool,
    ) -> Result<Plan, PlanError> {
        let flow_count = self.problem.forecast.len().max(1);
        let try_count = (REDUCTION_FLOW_COUNT / flow_count).min(MAX_REDUCTION_COUNT);
        let try_count = if flow_count < LARGE_FLOW_COUNT { try_count } else { 0 };
        let mut tries = 0..try_count;
        for reduction in REDUCTIONS {
            for (index, &least_bps) in least_bps.iter().enumerate() {
                loop {
                    let mut rates_bps = list_rates_bps(&plan.network);
                    let kept_bps = (rates_bps[index].saturating_sub(least_bps) as f64
                        * (1.0 - reduction)) as u64;
                    let lowered_bps =
                        ((least_bps + kept_bps) / RATE_STEP_BPS * RATE_STEP_BPS).max(least_bps);
                    if lowered_bps >= rates_bps[index] || tries.next().is_none() {
                        break;
                    }
                    rates_bps[index] = lowered_bps;
                    let next = self.try_rates(&rates_bps, has_headroom)?;
                    if !self.is_enough(&next, has_headroom) {
                        break;
                    }
                    plan = next;
                }
            }
        }
        Ok(plan)
    }
}

fn list_rates_bps(network: &Network) -> Vec<u64> {
    network.links.iter().map(|link| link.capacity_bps).collect()
}

/// Returns the network with larger hosts: those that refuse flows in `plan`, or all that are too small
/// if its `ideal` on unlimited lines refuses flows too.
fn enlarge_hosts(
    problem: &Problem,
    plan: &Plan,
    ideal: &Plan,
) -> Result<Option<Network>, PlanError> {
    let (bottlenecks, takes_all) = (count_bottlenecks(plan), problem.has_link_refusal(ideal));
    let mut indices = Vec::from_iter(0..problem.network.relays.len());
    indices.retain(|&index| {
        let is_named = |(bottleneck, _): &_| {
            matches!(*bottleneck, Bottleneck::Host(relay, _) if relay.to_index() == index)
        };
        problem.network.relays[index].limits != HostLimits::default()
            && (takes_all || bottlenecks.iter().any(is_named))
    });
    if indices.is_empty() || problem.options.may_raise_host_limits {
        return Ok(None);
    }
    let options = PlanOptions { may_raise_host_limits: true, ..problem.options.clone() };
    let sized = Problem::new(problem.network, problem.forecast, &options)
        .plan_with_rates(&list_rates_bps(&ideal.network), true)?;
    let mut network = problem.network.clone();
    for index in indices {
        let (relay, sized) = (&mut network.relays[index], &sized.network.relays[index]);
        for (resource, load) in HostResource::DECLARED.into_iter().zip(sized.limits.to_array()) {
            if let Some((limit, load)) = resource.get_field(&mut relay.limits).zip(load)
                && *limit < Some(load)
            {
                *limit = Some(
                    (load + load * HOST_MARGIN_PERCENT / 100).next_multiple_of(HOST_LIMIT_STEP),
                );
            }
        }
    }
    let rival = if takes_all { ideal } else { plan };
    let admits_more = problem.count_admitted(&sized) > problem.count_admitted(rival);
    Ok((admits_more && network.relays != problem.network.relays).then_some(network))
}

/// Returns the rates and the hosts to buy, if those would give more than `plan`, which is the result of
/// [`choose_schedules`](super::choose_schedules) for the other arguments.
pub fn find_upgrades(
    network: &Network,
    forecast: &[ForecastFlow],
    options: &PlanOptions,
    plan: &Plan,
) -> Result<Option<Upgrades>, PlanError> {
    if plan.outcomes.iter().all(Result::is_ok) && count_missing_replacements(plan) == 0 {
        return Ok(None);
    }
    let present = apply_default_limits(network, options);
    let mut problem = Problem::new(&present, forecast, options);
    if !problem.has_link_refusal(plan) && count_missing_replacements(plan) == 0 {
        return Ok(None);
    }
    let present_bps = list_rates_bps(network);
    let unlimited_bps = Vec::from_iter(present_bps.iter().map(|&bps| bps.max(UNLIMITED_BPS)));
    let mut ideal = problem.plan_with_rates(&unlimited_bps, true)?;
    let (mut running, mut start) = (plan.network.clone(), plan.clone());
    let enlarged = enlarge_hosts(&problem, plan, &ideal)?;
    if let Some(enlarged) = &enlarged {
        problem = Problem::new(enlarged, forecast, options);
        ideal = problem.plan_with_rates(&unlimited_bps, true)?;
        start = problem.plan_with_rates(&present_bps, true)?;
        running.relays.clone_from(&enlarged.relays);
    }
    let mut target_counts = problem.count_admitted(&ideal);
    // Where the cell rate or a fixed schedule refuses flows, their number varies from plan to plan.
    if problem.has_link_refusal(&ideal) {
        target_counts[1] -= target_counts[1] * TOLERATED_LOSS_PERCENT / 100;
    }
    let schedule_origins = vec![ScheduleOrigin::Previous; network.iter_directions().len()];
    let running_options = PlanOptions { schedule_origins, ..options.clone() };
    // With a previous plan, `problem` is the running network.
    let running_problem = (problem.previous.is_empty()
        && plan.network.circuits.iter_circuits().next().is_some())
    .then(|| Problem { is_trial: true, ..Problem::new(&running, forecast, &running_options) });
    let search = Search { problem, running_problem, ideal, target_counts };
    let required = search.upgrade_plan(start, false)?;
    let upgrades = Upgrades {
        required_bps: list_rates_bps(&required.network),
        admitted_count: required.outcomes.iter().flatten().count(),
        host_limits: search.problem.network.relays.iter().map(|relay| relay.limits).collect(),
        headroom_bps: list_rates_bps(&search.upgrade_plan(required, true)?.network),
    };
    Ok((upgrades.headroom_bps != present_bps || enlarged.is_some()).then_some(upgrades))
}
