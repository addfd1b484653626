//! Headroom for requests that arrive in another order than the forecast's.
//!
//! A limit on utilization cannot provide it: the planner gives out short budgets wherever there is
//! room, so a link that has grown fills up again.

use flatwire_model::{FlowClass, NS_PER_MS, Route};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::ForecastFlow;
use super::rounds::{Rounds, Solution};

/// The part of the flows that each replay requests twice.
const FLOW_EXCESS: f64 = 0.1;
/// The same for trips with little slack, which other flows displace most easily.
const TIGHT_TRIP_EXCESS: f64 = 0.5;
/// A route has little slack if its mean budget is below this.
const TIGHT_BUDGET_NS: u64 = 3 * NS_PER_MS;
/// The replays end once this many requests in a row, in whole replays, have needed no growth.
const SETTLED_REQUEST_COUNT: usize = 5_000;
const MAX_ORDER_COUNT: usize = 8;
/// No further replay starts after this many requests.
const MAX_REQUEST_COUNT: usize = 50_000;

/// Returns slot sizes that also admit the flows of `solution` in random orders, with some excess.
pub(super) fn grow_for_other_orders(rounds: &Rounds, solution: &Solution) -> Vec<u64> {
    let mut slot_bytes = solution.slot_bytes.clone();
    let mut random = ChaCha8Rng::seed_from_u64(rounds.forecast.len() as u64);
    let (mut request_count, mut settled_count) = (0, 0);
    for _ in 0..MAX_ORDER_COUNT {
        let forecast = draw_forecast(rounds.forecast, solution, &mut random);
        let (order, formats) = ((0..forecast.len()).collect(), rounds.formats.clone());
        let shuffled = Rounds { forecast: &forecast, order, formats, ..*rounds };
        let fresh = Solution { slot_bytes: slot_bytes.clone(), ..Solution::default() };
        let grown_bytes = shuffled.replay_forecast(fresh, Some(rounds.growth), &[]).slot_bytes;
        request_count += forecast.len();
        settled_count = if grown_bytes == slot_bytes { settled_count + forecast.len() } else { 0 };
        slot_bytes = grown_bytes;
        if settled_count >= SETTLED_REQUEST_COUNT || request_count >= MAX_REQUEST_COUNT {
            break;
        }
    }
    slot_bytes
}

/// Returns the admitted flows and the excess, by open time and otherwise in random order.
fn draw_forecast(
    forecast: &[ForecastFlow],
    solution: &Solution,
    random: &mut ChaCha8Rng,
) -> Vec<ForecastFlow> {
    let mut flows = Vec::new();
    for (flow, outcome) in forecast.iter().zip(&solution.outcomes) {
        let Ok(placement) = outcome else { continue };
        let is_tight_trip =
            flow.spec.class == FlowClass::Trip && placement.iter_routes().any(has_little_slack);
        let excess = if is_tight_trip { TIGHT_TRIP_EXCESS } else { FLOW_EXCESS };
        flows
            .extend(std::iter::repeat_n(flow.clone(), 1 + usize::from(random.random_bool(excess))));
    }
    flows.shuffle(random);
    flows.sort_by_key(|flow| flow.open_ns);
    flows
}

fn has_little_slack(route: &Route) -> bool {
    let budgets_ns: u64 = route.iter_hops().map(|hop| hop.budget.to_ns()).sum();
    budgets_ns < TIGHT_BUDGET_NS * route.iter_hops().count() as u64
}
