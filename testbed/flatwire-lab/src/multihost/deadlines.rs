//! Longer deadlines for the trips that the latency between hosts leaves without slack.

use std::cmp::Reverse;

use flatwire_admission::{PlanError, PlanOptions, choose_schedules};
use flatwire_model::{FlowClass, NS_PER_MS, Refusal};
use flatwire_scenario::{Scenario, create_forecast};

/// One trip flow in this many counts as long.
const LONG_TRIP_DIVISOR: usize = 10;

/// Raises to `deadline_ns` the deadline of the tenth of the trip flows whose least feasible
/// deadline is longest. Among equal ones it selects the largest bursts, since a trip without slack
/// needs its whole burst in one slot of each link.
pub(super) fn extend_long_trips(
    scenario: &mut Scenario,
    options: &PlanOptions,
    deadline_ns: u64,
) -> Result<(), PlanError> {
    let mut forecast = create_forecast(&scenario.flows);
    forecast.retain(|flow| flow.spec.class == FlowClass::Trip);
    // No route keeps this deadline, so each refusal states the least feasible one.
    forecast.iter_mut().for_each(|flow| flow.spec.deadline_ns = NS_PER_MS);
    let outcomes = choose_schedules(&scenario.network, &forecast, options)?.outcomes;
    let specs = scenario.flows.iter_mut().map(|flow| &mut flow.spec);
    let mut trips =
        Vec::from_iter(specs.filter(|spec| spec.class == FlowClass::Trip).zip(outcomes));
    trips.sort_by_key(|(spec, outcome)| {
        let least_ms = match outcome {
            Err(Refusal::Deadline { least_feasible_ns }) => least_feasible_ns.div_ceil(NS_PER_MS),
            _ => 0,
        };
        Reverse((least_ms, u64::from(spec.max_message_bytes) * u64::from(spec.burst_messages)))
    });
    let long_count = trips.len() / LONG_TRIP_DIVISOR;
    for (spec, _) in &mut trips[..long_count] {
        spec.deadline_ns = spec.deadline_ns.max(deadline_ns);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use flatwire_scenario::generate::{GenerateOptions, generate_scenario};

    use super::*;

    #[test]
    fn only_the_tenth_with_the_longest_routes_is_extended() {
        let options = GenerateOptions { setups_per_second: Some(0), ..GenerateOptions::default() };
        let mut scenario = generate_scenario(&options).unwrap();
        extend_long_trips(&mut scenario, &PlanOptions::default(), 50 * NS_PER_MS).unwrap();
        let forecast = create_forecast(&scenario.flows);
        let plan = choose_schedules(&scenario.network, &forecast, &PlanOptions::default()).unwrap();
        let flows = scenario.flows.iter().zip(&plan.outcomes);
        let extended = flows.filter(|(flow, _)| flow.spec.deadline_ns == 50 * NS_PER_MS);
        let hop_counts = Vec::from_iter(extended.map(|(flow, outcome)| {
            assert_eq!(flow.spec.class, FlowClass::Trip);
            let routes = outcome.as_ref().unwrap().iter_routes();
            routes.map(|route| route.iter_hops().count()).max().unwrap()
        }));
        assert_eq!(hop_counts.len(), 6);
        assert!(hop_counts.iter().all(|&count| count >= 8), "{hop_counts:?}");
    }
}
