//! Starts from estimated slot sizes and replays the forecast until no link has to grow.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use flatwire_model::{FlowClass, MIN_CELL_BYTES, Network, Refusal, Schedule};

use super::estimate::{
    ReferencePath, estimate_control_rates, estimate_flow_rates, find_reference_paths,
};
use super::periods::{SlotFormat, choose_slot_formats, find_shortest_period_us};
use super::replay::{Outcome, replay_failures, replay_setups};
use super::sizer::{Growth, Sizer, apply_schedules};
use super::slots::{MAX_CAPACITY_PERCENT, MIN_SLOT_BYTES};
use super::{ForecastFlow, Plan, PlanError, PlanOptions, Progress};
use crate::ledger::Ledger;

/// The most replays with growth before the schedules are taken as they are.
const MAX_ROUND_COUNT: usize = 3;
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

/// Slot sizes, with the plan that results from them.
#[derive(Clone)]
struct Solution {
    formats: Vec<SlotFormat>,
    slot_bytes: Vec<u64>,
    plan: Plan,
}

impl<'a> Solver<'a> {
    pub fn new(
        network: &'a Network,
        forecast: &'a [ForecastFlow],
        options: &'a PlanOptions,
    ) -> Result<Self, PlanError> {
        let mut fastest = network.clone();
        for direction in network.iter_directions() {
            let period_us = find_shortest_period_us(network, direction)?;
            let schedule = Schedule { cell_bytes: MIN_CELL_BYTES, period_us, cells_per_slot: 1 };
            fastest.set_schedule(direction, schedule);
        }
        let paths = find_reference_paths(&Ledger::new(Arc::new(fastest)), forecast);
        let mut order: Vec<usize> = (0..forecast.len()).collect();
        order.sort_by_key(|&index| forecast[index].open_ns);
        Ok(Self { network, forecast, options, paths, order })
    }

    /// Tries shorter periods and larger slots for as long as that admits more flows.
    pub fn find_plan(mut self) -> Result<Plan, PlanError> {
        let mut best = self.solve(1, Growth::WithinCapacity)?;
        if self.count_refusals(&best.plan.outcomes).0 > 0 {
            let forecast = self.forecast;
            self.order.sort_by_key(|&index| {
                (forecast[index].open_ns, forecast[index].spec.class != FlowClass::Trip)
            });
        }
        for scale in [2, 4] {
            let refusal_counts = self.count_refusals(&best.plan.outcomes);
            if refusal_counts == (0, 0) {
                break;
            }
            let next = self.solve(scale, Growth::WithinCapacity)?;
            if self.count_refusals(&next.plan.outcomes) >= refusal_counts {
                break;
            }
            best = next;
        }
        Ok(self.add_failure_headroom(best, Growth::WithinCapacity))
    }

    pub fn find_upgraded_plan(self) -> Result<Plan, PlanError> {
        Ok(self.add_failure_headroom(self.solve(2, Growth::WithUpgrades)?, Growth::WithUpgrades))
    }

    /// Counts the trips, and all flows, whose refusal other schedules might avoid.
    fn count_refusals(&self, outcomes: &[Outcome]) -> (usize, usize) {
        let refused = self.forecast.iter().zip(outcomes).filter(|(_, outcome)| {
            matches!(outcome, Err(Refusal::Capacity { .. } | Refusal::Deadline { .. }))
        });
        let trips = refused.clone().filter(|(flow, _)| flow.spec.class == FlowClass::Trip);
        (trips.count(), refused.count())
    }

    /// Sizes the links for the forecast, with periods divided and estimates multiplied by `scale`.
    fn solve(&self, scale: u64, growth: Growth) -> Result<Solution, PlanError> {
        let max_cell_rate = self.options.max_relay_cells_per_second;
        let formats = choose_slot_formats(self.network, &self.paths, 2 * scale, max_cell_rate)?;
        let slot_bytes = self.estimate_slot_bytes(&formats, scale as f64);
        Ok(self.grow_slots(formats, slot_bytes, growth, false))
    }

    fn add_failure_headroom(&self, solution: Solution, growth: Growth) -> Plan {
        if !self.options.has_failure_headroom {
            return solution.plan;
        }
        let Solution { formats, slot_bytes, plan } = solution;
        let grown = self.grow_slots(formats.clone(), slot_bytes.clone(), growth, true);
        // Larger slots take longer to serialize. Headroom must not cost an admission that way.
        if self.count_refusals(&grown.plan.outcomes) <= self.count_refusals(&plan.outcomes) {
            return grown.plan;
        }
        self.replay_forecast(&formats, slot_bytes, None, true).0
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
        includes_failures: bool,
    ) -> Solution {
        let mut rounds = std::iter::repeat_n(growth, MAX_ROUND_COUNT);
        loop {
            let (plan, grown_bytes) = self.replay_forecast(
                &formats,
                slot_bytes.clone(),
                rounds.next(),
                includes_failures,
            );
            if grown_bytes == slot_bytes {
                return Solution { formats, slot_bytes, plan };
            }
            slot_bytes = grown_bytes;
        }
    }

    /// Returns the plan, which is valid only if no link grew, and the slot sizes afterwards.
    fn replay_forecast(
        &self,
        formats: &[SlotFormat],
        slot_bytes: Vec<u64>,
        growth: Option<Growth>,
        includes_failures: bool,
    ) -> (Plan, Vec<u64>) {
        let mut network = apply_schedules(self.network, formats, &slot_bytes);
        raise_capacities(&mut network);
        let mut sizer = Sizer::new(network.clone(), formats, slot_bytes, growth);
        let progress = self.start_stage("admitting flows", self.forecast.len());
        let outcomes = replay_setups(&mut sizer, self.forecast, &self.order, progress);
        let mut restoration_gaps = Vec::new();
        if includes_failures {
            let progress = self.start_stage("failing relays", network.relays.len());
            restoration_gaps = replay_failures(&mut sizer, self.forecast, &outcomes, progress);
        }
        (Plan { network, outcomes, restoration_gaps }, sizer.slot_bytes)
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
