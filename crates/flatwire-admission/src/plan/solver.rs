//! Starts from estimated slot sizes and replays the forecast until no link has to grow.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};

use flatwire_model::{FlowClass, Network, Refusal, RelayId, Schedule};
use rayon::prelude::*;

use super::estimate::{
    ReferencePath, estimate_control_rates, estimate_flow_rates, find_reference_paths,
};
use super::periods::{SlotFormat, choose_slot_formats, find_shortest_period_us};
use super::replay::{replay_failures, replay_setups};
use super::sizer::{Growth, Sizer, apply_schedules};
use super::slots::{
    MAX_CAPACITY_PERCENT, MAX_SLOT_BYTES, MIN_SLOT_BYTES, PERIODS_US, compute_slot_limit_bytes,
    create_schedule,
};
use super::{ForecastFlow, Plan, PlanError, PlanOptions, Progress};

use crate::ledger::Ledger;
use crate::search::search_placement;
use crate::topology::Outages;

/// Replays end once the links grow by less than this part of their summed size.
const SETTLED_GROWTH_PERCENT: u64 = 5;
/// A replay with more refusals than this is not repeated.
const SATURATED_REFUSAL_COUNT: usize = 100;
/// Receipts and acknowledgments take up to this fraction of the opposite direction's rate.
const REVERSE_RATE_FRACTION: f64 = 1.0 / 16.0;
/// Upgraded capacities are multiples of this.
const CAPACITY_STEP_BPS: u64 = 500_000;

pub(super) struct Solver<'a> {
    network: &'a Network,
    forecast: &'a [ForecastFlow],
    options: &'a PlanOptions,
    paths: Vec<ReferencePath>,
    /// The indices of `forecast` in the order of admission.
    order: Vec<usize>,
}

/// The relay failures that a replay includes.
#[derive(Clone, Copy)]
enum Failures<'a> {
    None,
    All,
    /// None if a refusal is avoidable, because other schedules are then tried first.
    AllUnlessRefused,
    Only(&'a [RelayId]),
}

/// Slot sizes, with the plan that results from them.
#[derive(Clone)]
struct Solution {
    formats: Vec<SlotFormat>,
    slot_bytes: Vec<u64>,
    plan: Plan,
    includes_failures: bool,
}

impl<'a> Solver<'a> {
    pub fn new(
        network: &'a Network,
        forecast: &'a [ForecastFlow],
        options: &'a PlanOptions,
    ) -> Result<Self, PlanError> {
        let mut fastest = network.clone();
        for direction in network.iter_directions() {
            let period_us = find_shortest_period_us(network, direction, options.min_period_us)?;
            // Smaller slots would need several periods for one record, and rule out long paths.
            let limit_bytes =
                compute_slot_limit_bytes(period_us, network.get_link(direction).capacity_bps);
            let slot_bytes = limit_bytes.expect("a cell fits this period").min(MIN_SLOT_BYTES);
            fastest.set_schedule(direction, create_schedule(period_us, slot_bytes));
        }
        let paths = find_reference_paths(&Ledger::new(Arc::new(fastest)), forecast);
        let mut order: Vec<usize> = (0..forecast.len()).collect();
        order.sort_by_key(|&index| forecast[index].open_ns);
        Ok(Self { network, forecast, options, paths, order })
    }

    /// Tries shorter periods and larger slots for as long as that admits more flows, or may admit
    /// a refused trip.
    pub fn find_plan(mut self) -> Result<Plan, PlanError> {
        let has_headroom = self.options.has_failure_headroom;
        let failures = if has_headroom { Failures::AllUnlessRefused } else { Failures::None };
        let mut best = self.solve(1, Growth::WithinCapacity, failures)?;
        if count_avoidable_refusals(&best.plan, self.forecast).0 > 0 {
            let forecast = self.forecast;
            self.order.sort_by_key(|&index| {
                (forecast[index].open_ns, forecast[index].spec.class != FlowClass::Trip)
            });
        }
        let mut refusal_counts = count_avoidable_refusals(&best.plan, self.forecast);
        let mut has_improved = true;
        for scale in [2, 4] {
            if refusal_counts == (0, 0) {
                break;
            }
            if !(has_improved || self.can_admit_refused_trip(&best.plan, scale)?) {
                continue;
            }
            let next = self.solve(scale, Growth::WithinCapacity, Failures::None)?;
            let next_counts = count_avoidable_refusals(&next.plan, self.forecast);
            // On a saturated network the count of refusals varies by a few without a cause.
            has_improved =
                next_counts < (refusal_counts.0, refusal_counts.1 - refusal_counts.1 / 100);
            if next_counts < refusal_counts {
                (best, refusal_counts) = (next, next_counts);
            }
        }
        Ok(if best.includes_failures == has_headroom {
            best.plan
        } else {
            self.add_failure_headroom(best)
        })
    }

    /// Returns whether the periods of `scale` meet the deadline of a trip that `plan` refuses for its
    /// deadline, even with the largest slots, which take the longest to serialize.
    fn can_admit_refused_trip(&self, plan: &Plan, scale: u64) -> Result<bool, PlanError> {
        let formats = self.choose_formats(scale)?;
        let slot_bytes: Vec<u64> = formats.iter().map(|format| format.limit_bytes).collect();
        let ledger = Ledger::new(Arc::new(self.create_network(&formats, &slot_bytes)));
        Ok(self.forecast.par_iter().zip(&plan.outcomes).any(|(flow, outcome)| {
            flow.spec.class == FlowClass::Trip
                && matches!(outcome, Err(Refusal::Deadline { .. }))
                && search_placement(&ledger, &Outages::default(), &flow.spec).is_some()
        }))
    }

    /// Grows the network's present schedules, which admit all flows, for restoration after a failure
    /// of one of `relays`.
    pub fn upgrade_for_failures(self, relays: &[RelayId]) -> Result<Plan, PlanError> {
        let schedules = self.network.links.iter().flat_map(|link| link.schedules);
        for scale in [1, 2, 4] {
            let formats = self.choose_formats(scale)?;
            if schedules
                .clone()
                .map(|old| old.period_us)
                .eq(formats.iter().map(|new| new.period_us))
            {
                let slot_bytes = schedules.map(|schedule| schedule.slot_payload_bytes()).collect();
                return Ok(self
                    .grow_slots(formats, slot_bytes, Growth::WithUpgrades, Failures::Only(relays))
                    .plan);
            }
        }
        self.find_upgraded_plan()
    }

    /// Returns whether the capacity of any link limits it more than the relay cell rate does.
    pub fn has_upgradable_link(&self) -> Result<bool, PlanError> {
        Ok(self
            .choose_formats(1)?
            .iter()
            .any(|format| format.limit_bytes < format.upgraded_limit_bytes))
    }

    fn choose_formats(&self, scale: u64) -> Result<Vec<SlotFormat>, PlanError> {
        choose_slot_formats(self.network, &self.paths, 2 * scale, self.options)
    }

    pub fn find_upgraded_plan(self) -> Result<Plan, PlanError> {
        let failures =
            if self.options.has_failure_headroom { Failures::All } else { Failures::None };
        Ok(self.solve(2, Growth::WithUpgrades, failures)?.plan)
    }

    /// Sizes the links for the forecast, with periods divided and estimates multiplied by `scale`.
    fn solve(&self, scale: u64, growth: Growth, failures: Failures) -> Result<Solution, PlanError> {
        let formats = self.choose_formats(scale)?;
        let slot_bytes = self.estimate_slot_bytes(&formats, scale as f64);
        Ok(self.grow_slots(formats, slot_bytes, growth, failures))
    }

    fn add_failure_headroom(&self, solution: Solution) -> Plan {
        let Solution { formats, slot_bytes, plan, .. } = solution;
        let grown = self.grow_slots(
            formats.clone(),
            slot_bytes.clone(),
            Growth::WithinCapacity,
            Failures::All,
        );
        // Larger slots take longer to serialize. Headroom must not cost an admission that way.
        if count_avoidable_refusals(&grown.plan, self.forecast)
            <= count_avoidable_refusals(&plan, self.forecast)
        {
            return grown.plan;
        }
        self.replay_forecast(&formats, slot_bytes, None, Failures::All).plan
    }

    fn estimate_slot_bytes(&self, formats: &[SlotFormat], scale: f64) -> Vec<u64> {
        let compute_limit =
            |format: &SlotFormat| format.limit_bytes as f64 * format.slots_per_second();
        let rate_limits: Vec<f64> = formats.iter().map(compute_limit).collect();
        let flow_rates = estimate_flow_rates(&self.paths, &rate_limits);
        let control_rates = estimate_control_rates(self.network);
        (self.network.iter_directions().zip(formats))
            .map(|(direction, format)| {
                let rate = (scale * flow_rates[direction.to_index()])
                    .max(REVERSE_RATE_FRACTION * flow_rates[direction.to_reverse().to_index()])
                    .max(control_rates[direction.to_index()]);
                let bytes = (rate / format.slots_per_second()) as u64;
                bytes.max(MIN_SLOT_BYTES).min(format.limit_bytes)
            })
            .collect()
    }

    fn grow_slots(
        &self,
        formats: Vec<SlotFormat>,
        mut slot_bytes: Vec<u64>,
        growth: Growth,
        failures: Failures,
    ) -> Solution {
        let mut rounds = std::iter::repeat_n(growth, self.options.max_round_count);
        loop {
            let Solution { mut plan, slot_bytes: grown_bytes, includes_failures, .. } =
                self.replay_forecast(&formats, slot_bytes.clone(), rounds.next(), failures);
            let [old_sum, new_sum] =
                [&slot_bytes, &grown_bytes].map(|sizes| sizes.iter().sum::<u64>());
            // Further rounds on a saturated network are slow, and its full links cannot grow.
            let is_saturated = plan.outcomes.iter().filter(|outcome| outcome.is_err()).count()
                > SATURATED_REFUSAL_COUNT;
            let is_settled = is_saturated
                || rounds.len() == 0
                || (new_sum - old_sum) * 100 <= old_sum * SETTLED_GROWTH_PERCENT;
            slot_bytes = grown_bytes;
            if new_sum == old_sum
                || (is_settled && self.confirm_outcomes(&formats, &slot_bytes, &mut plan))
                || is_saturated
            {
                return Solution { formats, slot_bytes, plan, includes_failures };
            }
        }
    }

    /// A link that grew after an admission takes longer to serialize a slot than was assumed then.
    /// Places the flows again whose bounds that breaks, and returns whether none was lost.
    fn confirm_outcomes(
        &self,
        formats: &[SlotFormat],
        slot_bytes: &[u64],
        plan: &mut Plan,
    ) -> bool {
        let mut sizer = Sizer::new(plan.network.clone(), formats, slot_bytes.to_vec(), None);
        let progress = self.start_stage("checking bounds", self.forecast.len());
        let outcomes =
            replay_setups(&mut sizer, self.forecast, &self.order, &plan.outcomes, progress);
        let previous = std::mem::replace(&mut plan.outcomes, outcomes);
        previous.iter().zip(&plan.outcomes).all(|(old, new)| old.is_err() || new.is_ok())
    }

    fn create_network(&self, formats: &[SlotFormat], slot_bytes: &[u64]) -> Network {
        let mut network = apply_schedules(self.network, formats, slot_bytes);
        raise_capacities(&mut network);
        network
    }

    /// Returns the plan and the slot sizes after any growth.
    fn replay_forecast(
        &self,
        formats: &[SlotFormat],
        slot_bytes: Vec<u64>,
        growth: Option<Growth>,
        failures: Failures,
    ) -> Solution {
        let network = self.create_network(formats, &slot_bytes);
        let mut sizer = Sizer::new(network.clone(), formats, slot_bytes, growth);
        let progress = self.start_stage("admitting flows", self.forecast.len());
        let outcomes = replay_setups(&mut sizer, self.forecast, &self.order, &[], progress);
        let spare_bytes = sizer.compute_sizes_with_spare();
        let mut plan = Plan { network, outcomes, restoration_gaps: Vec::new() };
        let relays = match failures {
            Failures::None => Vec::new(),
            Failures::AllUnlessRefused
                if count_avoidable_refusals(&plan, self.forecast) != (0, 0) =>
            {
                Vec::new()
            }
            Failures::All | Failures::AllUnlessRefused => {
                (0..plan.network.relays.len()).map(RelayId::from_index).collect()
            }
            Failures::Only(relays) => relays.to_vec(),
        };
        let includes_failures = !relays.is_empty();
        if includes_failures {
            let progress = self.start_stage("failing relays", relays.len());
            plan.restoration_gaps =
                replay_failures(&mut sizer, self.forecast, &plan.outcomes, &relays, progress);
        }
        sizer.raise_sizes(&spare_bytes);
        plan.network = self.create_network(formats, &sizer.slot_bytes);
        Solution {
            formats: formats.to_vec(),
            slot_bytes: sizer.slot_bytes,
            plan,
            includes_failures,
        }
    }

    /// Returns a function that reports a further count of completed steps.
    fn start_stage(&self, stage: &'static str, total_count: usize) -> impl Fn(usize) + Sync {
        let counter = AtomicUsize::new(0);
        move |step_count| {
            let completed_count = counter.fetch_add(step_count, Ordering::Relaxed) + step_count;
            if let Some(on_progress) = &self.options.on_progress {
                on_progress(Progress { stage, completed_count, total_count });
            }
        }
    }
}

/// Counts the refused trips, and all refused flows, that an idle network of fast links would admit.
pub(super) fn count_avoidable_refusals(plan: &Plan, forecast: &[ForecastFlow]) -> (usize, usize) {
    let fast_ledger = LazyLock::new(|| {
        let mut network = plan.network.clone();
        for link in &mut network.links {
            link.schedules = [create_schedule(PERIODS_US[0], MAX_SLOT_BYTES); 2];
            link.capacity_bps = u64::MAX;
        }
        Ledger::new(Arc::new(network))
    });
    let classes: Vec<FlowClass> = (forecast.par_iter().zip(&plan.outcomes))
        .filter(|(flow, outcome)| {
            outcome.is_err()
                && search_placement(&fast_ledger, &Outages::default(), &flow.spec).is_some()
        })
        .map(|(flow, _)| flow.spec.class)
        .collect();
    (classes.iter().filter(|&&class| class == FlowClass::Trip).count(), classes.len())
}

/// Raises the capacity of each link whose schedules have outgrown it.
fn raise_capacities(network: &mut Network) {
    for link in &mut network.links {
        let wire_bps = link.schedules.iter().map(Schedule::wire_bps).fold(0, u64::max);
        let needed_bps = wire_bps * 100 / MAX_CAPACITY_PERCENT;
        if needed_bps > link.capacity_bps {
            link.capacity_bps = needed_bps.next_multiple_of(CAPACITY_STEP_BPS);
        }
    }
}
