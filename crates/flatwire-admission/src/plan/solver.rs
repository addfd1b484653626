//! Tries sets of periods with estimated slot sizes, and keeps the one that admits the most.

use std::sync::Arc;

use flatwire_model::{FlowClass, Network, Refusal, RelayId};
use rayon::prelude::*;

use super::estimate::estimate_slot_bytes;
use super::orders::grow_for_other_orders;
use super::periods::{PeriodChooser, SlotFormat};
use super::reference::{ReferencePath, find_reference_paths};
use super::refusals::{count_avoidable_refusals, has_avoidable_refusal};
use super::replay::Outcome;
use super::rounds::{Rounds, Solution};
use super::sizer::{Growth, create_network};
use super::{ForecastFlow, Plan, PlanError, PlanOptions};
use crate::ledger::Ledger;
use crate::search::search_placement;
use crate::topology::Outages;

/// The factors by which periods are shortened and estimates raised while flows are refused.
const SCALES: [u64; 3] = [1, 2, 4];
/// Another saturated replay is worth its time only with periods that are this much shorter.
const MIN_SHORTENING_PERCENT: u64 = 25;

pub(super) struct Solver<'a> {
    network: &'a Network,
    forecast: &'a [ForecastFlow],
    options: &'a PlanOptions,
    paths: Arc<[ReferencePath]>,
    periods: PeriodChooser<'a>,
    /// The relays whose failure needs headroom.
    relays: Vec<RelayId>,
}

/// The result of one scale, before any relay failure.
struct Attempt<'a> {
    rounds: Rounds<'a>,
    solution: Solution,
    refusal_counts: (usize, usize),
}

impl<'a> Solver<'a> {
    pub fn new(
        network: &'a Network,
        forecast: &'a [ForecastFlow],
        options: &'a PlanOptions,
    ) -> Result<Self, PlanError> {
        let paths = Arc::from(find_reference_paths(network, forecast, options)?);
        let periods = PeriodChooser::new(network, Arc::clone(&paths), options);
        let relays = (0..network.relays.len()).map(RelayId::from_index);
        let relays = relays.filter(|_| options.has_failure_headroom).collect();
        Ok(Self { network, forecast, options, paths, periods, relays })
    }

    /// Tries shorter periods and larger slots for as long as that admits more flows, or may admit
    /// a refused trip.
    pub fn find_plan(self) -> Result<Plan, PlanError> {
        let mut best = self.try_scale(SCALES[0], false)?;
        let has_trips_first = best.refusal_counts.0 > 0;
        // Much of a saturated replay is sequential, so the other scales run side by side.
        let chunk_size = if best.solution.is_saturated() { SCALES.len() } else { 1 };
        let is_reordered = has_trips_first && best.rounds.order != self.sort_forecast(true);
        if best.solution.is_saturated() && !is_reordered && !self.can_shorten_periods(&best)? {
            return Ok(self.add_headroom(best));
        }
        let mut has_improved = true;
        for scales in SCALES[1..].chunks(chunk_size) {
            if best.refusal_counts == (0, 0)
                || !(has_improved
                    || self.can_admit_refused_trip(&best.solution.outcomes, scales[0])?)
            {
                break;
            }
            let attempts = scales.par_iter().map(|&scale| self.try_scale(scale, has_trips_first));
            for next in attempts.collect::<Result<Vec<_>, _>>()? {
                has_improved = next.refusal_counts < best.refusal_counts;
                if has_improved {
                    best = next;
                }
            }
        }
        Ok(self.add_headroom(best))
    }

    /// Returns false if the cell rate cap or the least period leaves the periods as they are.
    fn can_shorten_periods(&self, attempt: &Attempt) -> Result<bool, PlanError> {
        let shortest = self.periods.choose_formats(SCALES[SCALES.len() - 1])?;
        let [old_sum_us, new_sum_us] = [&attempt.rounds.formats, &shortest].map(|formats| {
            let working = self.paths.iter().filter(|path| path.failed_relay.is_none());
            let directions = working.flat_map(|path| &path.directions);
            directions.map(|id| u64::from(formats[id.to_index()].period_us)).sum::<u64>()
        });
        Ok(new_sum_us * 100 <= old_sum_us * (100 - MIN_SHORTENING_PERCENT))
    }

    fn try_scale(&self, scale: u64, has_trips_first: bool) -> Result<Attempt<'a>, PlanError> {
        let formats = self.periods.choose_formats(scale)?;
        let slot_bytes =
            estimate_slot_bytes(self.network, self.forecast, &self.paths, &formats, scale as f64);
        let rounds = self.create_rounds(formats, Growth::WithinCapacity, has_trips_first);
        let solution = rounds.admit_forecast(slot_bytes);
        let refusal_counts =
            count_avoidable_refusals(self.network, self.forecast, &solution.outcomes);
        Ok(Attempt { rounds, solution, refusal_counts })
    }

    fn create_rounds(
        &self,
        formats: Vec<SlotFormat>,
        growth: Growth,
        has_trips_first: bool,
    ) -> Rounds<'a> {
        let Self { network, forecast, options, .. } = *self;
        let order = self.sort_forecast(has_trips_first);
        Rounds { network, forecast, options, order, formats, growth }
    }

    /// Returns the indices of the forecast in the order of admission.
    fn sort_forecast(&self, has_trips_first: bool) -> Vec<usize> {
        let mut order: Vec<usize> = (0..self.forecast.len()).collect();
        order.sort_by_key(|&index| {
            let flow = &self.forecast[index];
            (flow.open_ns, has_trips_first && flow.spec.class != FlowClass::Trip)
        });
        order
    }

    /// Returns whether the periods of `scale` meet the deadline of a trip that `outcomes` refuse for
    /// its deadline, even with the largest slots, which take the longest to serialize.
    fn can_admit_refused_trip(&self, outcomes: &[Outcome], scale: u64) -> Result<bool, PlanError> {
        let formats = self.periods.choose_formats(scale)?;
        let slot_bytes: Vec<u64> = formats.iter().map(|format| format.limit_bytes).collect();
        let ledger = Ledger::new(Arc::new(create_network(self.network, &formats, &slot_bytes)));
        Ok(self.forecast.par_iter().zip(outcomes).any(|(flow, outcome)| {
            flow.spec.class == FlowClass::Trip
                && matches!(outcome, Err(Refusal::Deadline { .. }))
                && search_placement(&ledger, &Outages::default(), &flow.spec).is_some()
        }))
    }

    /// Grows the links for other orders of the requests and for relay failures.
    fn add_headroom(&self, attempt: Attempt) -> Plan {
        let Attempt { rounds, solution, refusal_counts } = attempt;
        let grown = if solution.is_saturated() {
            rounds.confirm_solution(solution.clone(), &self.relays)
        } else {
            rounds.grow_slots(grow_for_other_orders(&rounds, &solution), &self.relays)
        };
        // Larger slots take longer to serialize. Headroom must not cost an admission that way.
        if grown.outcomes == solution.outcomes
            || count_avoidable_refusals(self.network, self.forecast, &grown.outcomes)
                <= refusal_counts
        {
            return rounds.create_plan(grown);
        }
        rounds.create_plan(rounds.replay_forecast(solution, None, &self.relays))
    }

    /// Grows the network's present schedules, which admit all flows, for restoration after a failure
    /// of one of `relays`.
    pub fn upgrade_for_failures(self, relays: &[RelayId]) -> Result<Plan, PlanError> {
        let schedules = self.network.links.iter().flat_map(|link| link.schedules);
        for scale in SCALES {
            let formats = self.periods.choose_formats(scale)?;
            let periods_us = formats.iter().map(|format| format.period_us);
            if periods_us.eq(schedules.clone().map(|schedule| schedule.period_us)) {
                let slot_bytes = schedules.map(|schedule| schedule.slot_payload_bytes()).collect();
                let rounds = self.create_rounds(formats, Growth::WithUpgrades, false);
                return Ok(rounds.create_plan(rounds.grow_slots(slot_bytes, relays)));
            }
        }
        self.find_upgraded_plan()
    }

    /// Returns whether the capacity of any link limits it more than the relay cell rate does.
    pub fn has_upgradable_link(&self) -> Result<bool, PlanError> {
        let formats = self.periods.choose_formats(SCALES[0])?;
        Ok(formats.iter().any(|format| format.limit_bytes < format.upgraded_limit_bytes))
    }

    pub fn find_upgraded_plan(self) -> Result<Plan, PlanError> {
        let formats = self.periods.choose_formats(SCALES[1])?;
        let slot_bytes = estimate_slot_bytes(
            self.network,
            self.forecast,
            &self.paths,
            &formats,
            SCALES[1] as f64,
        );
        let rounds = self.create_rounds(formats, Growth::WithUpgrades, false);
        let mut solution = rounds.admit_forecast(slot_bytes);
        // Where even upgraded links are saturated, no upgrade provides headroom.
        if !solution.is_saturated()
            || !has_avoidable_refusal(self.network, self.forecast, &solution.outcomes)
        {
            solution = rounds.grow_slots(grow_for_other_orders(&rounds, &solution), &self.relays);
        }
        Ok(rounds.create_plan(solution))
    }
}
