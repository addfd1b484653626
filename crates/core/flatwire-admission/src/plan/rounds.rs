//! One solve: a full round of the optimizer, and shorter ones while flows are refused.

use flatwire_model::FlowClass;

use super::baseline::{Baseline, FINAL_LOSS_COUNT};
use super::booking::Booking;
use super::flows::{FlowState, Role, sort_by_priority};
use super::hop_cost::Norm;
use super::online::select_peak_flows;
use super::optimizer::{DEFAULT_SLOT_MARGIN, Optimizer, Sweep};
use super::periods::{BASE_PERIOD_US, MAX_WAIT_SHARE};
use super::problem::Problem;
use super::slots::SlotRule;
use super::solution::{Admissions, Solution};
use super::{LARGE_FLOW_COUNT, PlanError};

/// The slot margins of the later rounds, in turn. The large ones leave room for refused flows.
const LATER_SLOT_MARGINS: [f64; 4] = [DEFAULT_SLOT_MARGIN, 1.25, DEFAULT_SLOT_MARGIN, 1e3];
/// With fewer flows than this, each refusal is worth many rounds and tries with other periods.
pub(super) const SMALL_FLOW_COUNT: usize = 100;
/// The most later rounds of a solve, each with the flow count below which that applies.
const ROUND_COUNTS: [(usize, usize); 4] =
    [(SMALL_FLOW_COUNT, 16), (600, 4), (LARGE_FLOW_COUNT, 2), (usize::MAX, 1)];

/// The settings of one solve.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    /// The part of its slack that the slot waits of a trip may take.
    pub trip_wait_share: f64,
    /// Whether refusals for lack of capacity lead to further rounds.
    pub is_thorough: bool,
    /// Such a solve only finds a baseline, so it lengthens no period to save slots.
    pub has_only_trips: bool,
    /// Whether periods may be below the base period from the first round on.
    pub has_short_periods: bool,
    /// Whether slots grow only as far as the routes of the previous circuits keep their bounds.
    pub is_seamless: bool,
}

impl Attempt {
    pub(crate) fn new(is_thorough: bool) -> Self {
        Self {
            trip_wait_share: MAX_WAIT_SHARE,
            is_thorough,
            has_only_trips: false,
            has_short_periods: false,
            is_seamless: false,
        }
    }
}

/// Creates sweeps from the p of their norms, and from a bit mask for each field of [`Sweep`] in which the
/// first sweep is the highest bit. A low p lets loads move far, and a high one is exact.
fn create_sweeps(norms: &[u32], [routes, periods, replacements, detours]: [u32; 4]) -> Vec<Sweep> {
    let to_sweep = |(index, &norm)| {
        let is_set = |bits: u32| bits >> (norms.len() - 1 - index) & 1 == 1;
        Sweep {
            norm: Norm::new(norm),
            chooses_routes: is_set(routes),
            chooses_periods: is_set(periods),
            fits_replacements: is_set(replacements),
            chooses_detours: is_set(detours),
        }
    };
    norms.iter().enumerate().map(to_sweep).collect()
}

/// Lets the next round make room for a tenth more flows than the last has admitted. A trip that
/// does not fit by itself would only restrict the slots of the others.
fn activate_refused_flows(flows: &mut [FlowState], round: usize, skips_trips: bool) {
    let retry_count = flows.iter().filter(|flow| flow.is_active).count() / 10 + 1;
    let is_skipped = |flow: &FlowState| skips_trips && flow.is_trip() && !flow.is_guaranteed;
    let mut refused =
        Vec::from_iter(flows.iter_mut().filter(|flow| !flow.is_active && !is_skipped(flow)));
    // The first refused flows may never fit, so each pair of rounds starts further on.
    let offset = (round / 2 * retry_count).checked_rem(refused.len()).unwrap_or_default();
    refused.rotate_left(offset);
    refused.into_iter().take(retry_count).for_each(|flow| flow.is_active = true);
}

impl<'a> Problem<'a> {
    /// Lists the online flows in the order of their requests.
    fn list_requests(&self, has_only_trips: bool) -> Vec<usize> {
        let is_trip = |index: &usize| self.forecast[*index].spec.class == FlowClass::Trip;
        let mut indices = Vec::from_iter(self.iter_routable(false));
        indices.retain(|index| is_trip(index) || !has_only_trips);
        indices.sort_by_key(|index| {
            (self.forecast[*index].open_ns, !self.kept_indices.contains(index), !is_trip(index))
        });
        indices
    }

    /// Optimizes for all `flows`, and loses none of `baseline`. While some are refused, later rounds
    /// optimize for those that were admitted and a few more.
    pub(crate) fn solve(
        &'a self,
        flows: Vec<FlowState<'a>>,
        rules: Vec<SlotRule>,
        attempt: Attempt,
        baseline: Option<Baseline>,
    ) -> Result<Solution, PlanError> {
        let round_limit = ROUND_COUNTS.iter().find(|limit| flows.len() < limit.0);
        let mut round_count = round_limit.map_or(0, |limit| limit.1);
        let requests = self.list_requests(attempt.has_only_trips);
        // Such requests count only in the last field of the admissions, so most comparisons need no replay.
        let defers_replay = requests.iter().all(|index| {
            self.forecast[*index].spec.class > FlowClass::Alarm
                && !self.kept_indices.contains(index)
        });
        let has_placeholders = flows.iter().any(|flow| flow.role == Role::Online);
        let flows = sort_by_priority(self.network, flows);
        let mut optimizer = Optimizer::new(self, flows, rules.clone(), attempt, baseline)?;
        let skips_trips = !attempt.has_only_trips && optimizer.has_refused_trips;
        let mut sweeps = if attempt.has_only_trips {
            create_sweeps(&[8, 8, 16, 16, 32, 64, 128], [0b110_0000, 0b011_1000, 0, 0])
        } else if optimizer.has_host_prices() {
            // The prices of the hosts follow from the loads, so the routes are chosen once more under them.
            create_sweeps(
                &[4, 8, 8, 8, 16, 32, 64, 128],
                [0b1111_0000, 0b0101_1000, 0b0111_1111, 0b0011_1110],
            )
        } else {
            create_sweeps(
                &[4, 8, 8, 16, 32, 64, 128],
                [0b111_0000, 0b011_0100, 0b011_1111, 0b011_1110],
            )
        };
        let mut best: Option<Solution> = None;
        for round in 0.. {
            optimizer.run_sweeps(&sweeps)?;
            let mut solution =
                optimizer.find_solution(if defers_replay { &[] } else { &requests })?;
            let is_short =
                |booking: &Booking| booking.role != Role::Margin && booking.lacks_capacity();
            let lacks_capacity =
                solution.bookings.iter().zip(&optimizer.flows).any(|(booking, flow)| {
                    is_short(booking) && !(skips_trips && flow.is_trip() && !flow.is_guaranteed)
                });
            if !lacks_capacity || solution.admits_all() {
                solution.replay_requests(self, &requests);
            }
            let admits_all = solution.admits_all();
            let refused = solution.iter_refused().filter(|&i| !self.forecast[i].is_standing);
            let refused = select_peak_flows(self.network, self.forecast, refused);
            let trip_count = solution.admissions.trip_count;
            let gains_trips =
                best.as_ref().is_some_and(|best| best.admissions.trip_count < trip_count);
            if attempt.has_only_trips && !admits_all {
                // The rounds then add up their gains at different lines.
                optimizer.raise_baseline(self, &solution);
            } else if optimizer.baseline.is_some() && (gains_trips || round == 0 && skips_trips) {
                // The next round keeps these trips, and wins back the flows that this one has lost.
                round_count = round_count.max(round + usize::from(gains_trips));
                optimizer.raise_baseline(self, &solution);
            }
            let get_rank =
                |solution: &Solution| Admissions { flow_count: 0, ..solution.admissions };
            if let Some(best) = best.as_mut().filter(|best| get_rank(best) == get_rank(&solution)) {
                best.replay_requests(self, &requests);
                solution.replay_requests(self, &requests);
            }
            best = best.into_iter().chain([solution]).reduce(Solution::select_better);
            if admits_all
                || round >= round_count
                || (lacks_capacity || !has_placeholders) && !attempt.is_thorough
                || !lacks_capacity && refused.is_empty()
            {
                break;
            }
            if lacks_capacity {
                optimizer.slot_margin = LATER_SLOT_MARGINS[round % LATER_SLOT_MARGINS.len()];
                if !attempt.has_only_trips && 2 * (round + 1) > round_count {
                    // The second half of the rounds halves the shortest period, and then does so again.
                    let exponent = 1 + u32::from(4 * round >= 3 * round_count);
                    optimizer.min_period_us =
                        self.options.min_period_us.max(BASE_PERIOD_US >> exponent);
                }
                optimizer.lift_restrictions(&rules);
                optimizer.add_detours();
                optimizer.drop_trip_margins();
                activate_refused_flows(&mut optimizer.flows, round, skips_trips);
                // Room for replacement routes must not cost an admission.
                optimizer.spares_full_links = round % 2 == 0;
                sweeps = create_sweeps(&[16, 32, 64, 128], [0b1000, 0b1100, 0b1001, 0]);
            } else {
                let margins = refused.into_iter().flatten();
                optimizer.flows.extend(margins.map(|index| self.create_flow(index, Role::Margin)));
                sweeps = create_sweeps(&[64, 128], [0, 0, 0b11, 0]);
            }
        }
        let mut best = best.expect("there is at least one round");
        best.replay_requests(self, &requests);
        Ok(best)
    }

    /// Returns the shortest period of the first round of `attempt`.
    pub(crate) fn get_first_min_period_us(&self, attempt: Attempt) -> u32 {
        let least_us = if attempt.has_short_periods { 0 } else { BASE_PERIOD_US };
        self.options.min_period_us.max(least_us)
    }
}

impl Optimizer<'_> {
    /// Books the flows and replays `requests`, again after each step for a lost online trip.
    fn find_solution(&mut self, requests: &[usize]) -> Result<Solution, PlanError> {
        loop {
            let mut solution = Solution::new(self)?;
            solution.replay_requests(self.problem, requests);
            let lost_indices = self.baseline.as_ref().map(|base| base.list_lost_setups(&solution));
            let lost_indices = lost_indices.unwrap_or_default();
            // A replay is slow, so a large forecast skips the intermediate steps.
            for index in lost_indices.iter().filter(|_| self.flows.len() >= SMALL_FLOW_COUNT) {
                let loss_count = self.loss_counts.entry(*index).or_default();
                *loss_count = (*loss_count).max(FINAL_LOSS_COUNT - 1);
            }
            if lost_indices.is_empty() || !self.restrict_lost_flows(&lost_indices)? {
                return Ok(solution);
            }
        }
    }

    /// Makes `solution` the baseline if it has further trips.
    fn raise_baseline(&mut self, problem: &Problem, solution: &Solution) {
        let is_new = |flow: &FlowState| {
            flow.is_trip()
                && flow.role != Role::Margin
                && !flow.is_guaranteed
                && solution.is_admitted(flow.forecast_index)
        };
        if self.flows.iter().any(is_new) {
            self.set_baseline(Baseline::new(problem, solution));
        }
    }

    /// Online trips that have shown their margin in the baseline leave it to the other flows.
    fn drop_trip_margins(&mut self) {
        self.flows.iter_mut().filter(|flow| flow.is_guaranteed).for_each(FlowState::drop_margin);
    }
}
