//! Wins back the alarms that a solution has given up for a few trips.
//!
//! Trips outrank any number of alarms. If the schedules that the alarms need cost one trip its bound,
//! the solver keeps schedules that were chosen for the trips alone, on every link. Only some links of
//! that trip have to keep them.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::{DirectedLinkId, FlowClass};

use super::periods::BASE_PERIOD_US;
use super::problem::Problem;
use super::slots::SlotRule;
use super::solution::Solution;
use super::{PlanOptions, ScheduleOrigin};

/// The restrictions of a direction, in increasing order: none, and then the solution's period with this
/// growth of its slot.
const RESTRICTIONS: [Option<f64>; 4] = [None, Some(1.0), Some(0.2), Some(0.0)];
const MAX_TRY_COUNT: usize = 10;

impl Problem<'_> {
    /// Returns `best`, or a solution with more alarms that ranks higher, and so has as many trips.
    pub(crate) fn admit_further_alarms(&self, best: Solution) -> Solution {
        if !best.iter_refused().any(|index| self.forecast[index].spec.class == FlowClass::Alarm) {
            return best;
        }
        let periods_us =
            self.network.iter_directions().map(|id| best.network.get_schedule(id).period_us);
        let min_period_us =
            periods_us.fold(BASE_PERIOD_US, u32::min).max(self.options.min_period_us);
        let options = PlanOptions { min_period_us, ..self.options.clone() };
        Problem { options: &options, ..self.clone() }.find_further_alarms(&best).unwrap_or(best)
    }

    /// Plans around the trips of `best`. Each try that loses one restricts its slowest links further.
    fn find_further_alarms(&self, best: &Solution) -> Option<Solution> {
        let mut flows = self.list_flows();
        self.pin_trips(&mut flows, best);
        for flow in flows.iter_mut().filter(|flow| flow.is_trip()) {
            flow.is_active = best.is_admitted(flow.forecast_index);
        }
        let given_rules = self.list_rules(|_| SlotRule::Free);
        // A schedule in use keeps its period.
        let is_in_use =
            |index| self.options.schedule_origins.get(index) == Some(&ScheduleOrigin::Previous);
        let mut levels =
            Vec::from_iter((0..given_rules.len()).map(|index| usize::from(is_in_use(index))));
        for _ in 0..MAX_TRY_COUNT {
            let to_rule = |id: DirectedLinkId| match (
                given_rules[id.to_index()],
                RESTRICTIONS[levels[id.to_index()]],
            ) {
                (SlotRule::Free, Some(growth)) => {
                    SlotRule::Grow { from: best.network.get_schedule(id), growth }
                }
                (rule, _) => rule,
            };
            let rules = self.network.iter_directions().map(to_rule).collect();
            let next = self.solve_briefly(flows.clone(), rules).ok()?;
            if next.admissions.alarm_count <= best.admissions.alarm_count {
                return None;
            }
            if next.admissions > best.admissions
                && self.is_seamless(&next.network) >= self.is_seamless(&best.network)
                && next.receipt_shortfall_count <= best.receipt_shortfall_count
            {
                return Some(next);
            }
            let mut restricted = BTreeSet::new();
            for mut directions in self.list_lost_trips(best, &next).into_values() {
                directions.retain(|id| levels[id.to_index()] + 1 < RESTRICTIONS.len());
                let get_capacity_bps =
                    |&id: &DirectedLinkId| self.network.get_link(id).capacity_bps;
                let least_bps = directions.iter().map(get_capacity_bps).min();
                restricted.extend(
                    directions.into_iter().filter(|id| Some(get_capacity_bps(id)) == least_bps),
                );
            }
            if restricted.is_empty() {
                return None;
            }
            restricted.into_iter().for_each(|id| levels[id.to_index()] += 1);
        }
        None
    }

    /// Returns the directions of each trip that `best` admits and `next` does not, by forecast index.
    fn list_lost_trips(
        &self,
        best: &Solution,
        next: &Solution,
    ) -> BTreeMap<usize, Vec<DirectedLinkId>> {
        let booked = best
            .bookings
            .iter()
            .filter_map(|booking| Some((booking.forecast_index, booking.legs.as_ref().ok()?)));
        let replayed = best
            .outcomes
            .iter()
            .filter_map(|(&index, outcome)| Some((index, &outcome.as_ref().ok()?.legs)));
        let mut trips = BTreeMap::<_, Vec<_>>::new();
        for (index, legs) in booked.chain(replayed) {
            if self.forecast[index].spec.class == FlowClass::Trip
                && best.is_admitted(index)
                && !next.is_admitted(index)
            {
                let hops =
                    legs.iter().flat_map(|leg| &leg.routes).flat_map(|route| route.iter_hops());
                trips.entry(index).or_default().extend(hops.map(|hop| hop.direction));
            }
        }
        trips
    }
}
