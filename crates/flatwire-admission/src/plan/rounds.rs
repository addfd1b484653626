//! Replays the forecast on fixed periods until no link has to grow.

use std::sync::atomic::{AtomicUsize, Ordering};

use flatwire_model::{Network, RelayId};
use rayon::prelude::*;

use super::failures::{RepairLog, replay_failures};
use super::periods::SlotFormat;
use super::replay::{Outcome, replay_setups};
use super::route_bound::compute_least_route_cover_bps;
use super::sizer::{Growth, Sizer, create_network};
use super::{ForecastFlow, Plan, PlanOptions, Progress};
use crate::ledger::Ledger;

/// Fresh replays end once the links grow by less than this part of their summed size.
const SETTLED_GROWTH_PERCENT: u64 = 2;
/// A replay with more refusals than this is not repeated.
const SATURATED_REFUSAL_COUNT: usize = 100;
/// The most confirming replays in which links may grow.
const MAX_CONFIRMATION_COUNT: usize = 6;

/// The inputs that all replays share.
pub(super) struct Rounds<'a> {
    pub network: &'a Network,
    pub forecast: &'a [ForecastFlow],
    pub options: &'a PlanOptions,
    /// The indices of `forecast` in the order of admission.
    pub order: Vec<usize>,
    pub formats: Vec<SlotFormat>,
    pub growth: Growth,
}

/// Slot sizes, with the result of the replay that led to them.
#[derive(Clone, Default)]
pub(super) struct Solution {
    pub slot_bytes: Vec<u64>,
    pub outcomes: Vec<Outcome>,
    /// The demand of `outcomes` after the last setup.
    pub ledger: Option<Ledger>,
    pub repairs: RepairLog,
}

impl Solution {
    /// Further replays of a saturated network are slow, and its full links cannot grow.
    pub fn is_saturated(&self) -> bool {
        self.outcomes.iter().filter(|outcome| outcome.is_err()).count() > SATURATED_REFUSAL_COUNT
    }
}

impl Rounds<'_> {
    /// Grows `slot_bytes` for the forecast alone.
    pub fn admit_forecast(&self, slot_bytes: Vec<u64>) -> Solution {
        let fresh = Solution { slot_bytes, ..Solution::default() };
        self.confirm_solution(fresh, &[])
    }

    /// Grows `slot_bytes` for the forecast and for the failure of each of `relays`. Larger links
    /// attract other routes, so this searches all of them again until the sizes have settled.
    pub fn grow_slots(&self, mut slot_bytes: Vec<u64>, relays: &[RelayId]) -> Solution {
        let mut round_count = 0;
        loop {
            let old_sum: u64 = slot_bytes.iter().sum();
            let fresh = Solution { slot_bytes, ..Solution::default() };
            let solution = self.replay_forecast(fresh, Some(self.growth), relays);
            let added_sum = solution.slot_bytes.iter().sum::<u64>() - old_sum;
            round_count += 1;
            if added_sum == 0 {
                return solution;
            }
            if solution.is_saturated()
                || round_count >= self.options.max_round_count
                || added_sum * 100 <= old_sum * SETTLED_GROWTH_PERCENT
            {
                return self.confirm_solution(solution, relays);
            }
            slot_bytes = solution.slot_bytes;
        }
    }

    /// A link that has grown takes longer to serialize a slot than its routes assume. Replaces the
    /// routes whose bounds that breaks, until one replay has run on the final sizes.
    pub fn confirm_solution(&self, mut solution: Solution, relays: &[RelayId]) -> Solution {
        let mut growths = std::iter::repeat_n(self.growth, MAX_CONFIRMATION_COUNT);
        loop {
            let slot_bytes = solution.slot_bytes.clone();
            solution = self.replay_forecast(solution, growths.next(), relays);
            if solution.slot_bytes == slot_bytes {
                return solution;
            }
        }
    }

    /// Replays the setups, then the failures of `relays`. Valid routes of `previous` are kept.
    pub fn replay_forecast(
        &self,
        previous: Solution,
        growth: Option<Growth>,
        relays: &[RelayId],
    ) -> Solution {
        let Solution { slot_bytes, outcomes: old_outcomes, ledger, mut repairs } = previous;
        let network = create_network(self.network, &self.formats, &slot_bytes);
        let mut sizer = Sizer::new(network, &self.formats, slot_bytes, growth);
        let keeps_bound = |(flow, outcome): (&ForecastFlow, &Outcome)| {
            outcome
                .iter()
                .all(|placement| placement.keeps_bound(sizer.ledger.network(), &flow.spec))
        };
        let is_valid = self.forecast.par_iter().zip(&old_outcomes).all(keeps_bound);
        let outcomes = if is_valid && ledger.is_some_and(|ledger| sizer.adopt_demand(&ledger)) {
            old_outcomes.clone()
        } else {
            let progress = self.start_stage("admitting flows", self.forecast.len());
            replay_setups(&mut sizer, self.forecast, &self.order, &old_outcomes, progress)
        };
        let ledger = Some(sizer.ledger.clone());
        if !relays.is_empty() {
            repairs.retain_unchanged(&old_outcomes, &outcomes);
            let progress = self.start_stage("failing relays", relays.len());
            repairs =
                replay_failures(&mut sizer, self.forecast, &outcomes, relays, repairs, progress);
        }
        Solution { slot_bytes: sizer.slot_bytes, outcomes, ledger, repairs }
    }

    pub fn create_plan(&self, solution: Solution) -> Plan {
        Plan {
            least_route_cover_bps: compute_least_route_cover_bps(
                self.network,
                self.forecast,
                &solution,
            ),
            network: create_network(self.network, &self.formats, &solution.slot_bytes),
            outcomes: solution.outcomes,
            restoration_gaps: solution.repairs.list_gaps(),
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
