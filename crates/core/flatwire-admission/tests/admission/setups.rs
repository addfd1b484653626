//! The capacity for forecast setups while a relay is down.

use flatwire_admission::{
    FailureHeadroom, ForecastFlow, PlanOptions, Purpose, choose_schedules, find_placement,
    find_planned_repair, find_repair,
};
use flatwire_model::*;

use crate::planning::{count_admitted, create_flows};
use crate::repair::fail_relays;
use crate::routes::create_parallel_paths;
use crate::support::create_ledger;

/// Counts the setups that are refused after each transit relay's failure and the repairs that follow.
fn count_refused_setups(failure_headroom: FailureHeadroom) -> Vec<usize> {
    let mut forecast = create_flows(FlowClass::Control, [0, 1], 1_200);
    for flow in &mut forecast[1_000..] {
        (flow.is_standing, flow.open_ns, flow.close_ns) = (false, NS_PER_S, Some(2 * NS_PER_S));
    }
    let options = PlanOptions { failure_headroom, ..PlanOptions::default() };
    let plan = choose_schedules(&create_parallel_paths(3), &forecast, &options).unwrap();
    assert_eq!(count_admitted(&plan), forecast.len());
    let circuits = Vec::from_iter(plan.network.circuits.iter_circuits());
    Vec::from_iter((2..5).map(|relay| {
        let (mut ledger, outages) = (create_ledger(&plan.network), fail_relays(&[relay]));
        for circuit in &circuits {
            ledger.book_routes(&circuit.spec, circuit.iter_routes(), Purpose::Restoration).unwrap();
        }
        for circuit in &circuits {
            let grant = circuit.clone().into_grant(FlowId(0));
            let planned = find_planned_repair(&ledger, &outages, &grant, circuit);
            if let Some(repair) = planned.or_else(|| find_repair(&ledger, &outages, &grant)) {
                ledger.book_routes(&grant.spec, &repair.added, Purpose::Restoration).unwrap();
            }
        }
        let is_refused = |ForecastFlow { spec, .. }: &&ForecastFlow| {
            find_placement(&ledger, &outages, spec)
                .and_then(|found| ledger.book_routes(spec, found.iter_routes(), Purpose::Setup))
                .is_err()
        };
        forecast[1_000..].iter().filter(is_refused).count()
    }))
}

#[test]
fn forecast_setups_are_admitted_after_any_relay_failure_and_its_repairs() {
    assert_eq!(count_refused_setups(FailureHeadroom::default()), [0; 3]);
    assert!(count_refused_setups(FailureHeadroom::None).iter().all(|&count| count > 100));
}
