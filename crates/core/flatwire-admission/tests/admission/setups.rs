//! The capacity for forecast setups while a relay is down.

use flatwire_admission::{
    FailureHeadroom, ForecastFlow, Ledger, Outages, PlanOptions, Purpose, choose_schedules,
    find_placement, find_planned_repair, find_repair,
};
use flatwire_model::*;

use crate::planning::{count_admitted, create_flows};
use crate::repair::fail_relays;
use crate::routes::create_parallel_paths;
use crate::support::{create_ledger, create_network};

/// Admits `flows` in order, and counts those that are refused.
fn count_refusals(mut ledger: Ledger, outages: &Outages, flows: &[ForecastFlow]) -> usize {
    let is_refused = |ForecastFlow { spec, .. }: &&ForecastFlow| {
        find_placement(&ledger, outages, spec)
            .and_then(|found| ledger.book_routes(spec, found.iter_routes(), Purpose::Setup))
            .is_err()
    };
    flows.iter().filter(is_refused).count()
}

/// Counts the setups that are refused after each transit relay's failure and the repairs that follow.
/// `alarm_count` circuits of a class without setups share their links.
fn count_refused_setups(failure_headroom: FailureHeadroom, alarm_count: usize) -> Vec<usize> {
    let mut forecast = create_flows(FlowClass::Control, [0, 1], 1_200);
    for flow in &mut forecast[1_000..] {
        (flow.is_standing, flow.open_ns, flow.close_ns) = (false, NS_PER_S, Some(2 * NS_PER_S));
    }
    let alarms = create_flows(FlowClass::Alarm, [0, 1], alarm_count);
    forecast.extend(alarms);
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
            let planned = find_planned_repair(&ledger, &outages, &grant, circuit, |_| true);
            if let Some(repair) = planned.or_else(|| find_repair(&ledger, &outages, &grant)) {
                ledger.book_routes(&grant.spec, &repair.added, Purpose::Restoration).unwrap();
            }
        }
        count_refusals(ledger, &outages, &forecast[1_000..1_200])
    }))
}

#[test]
fn forecast_setups_are_admitted_after_any_relay_failure_and_its_repairs() {
    assert_eq!(count_refused_setups(FailureHeadroom::default(), 0), [0; 3]);
    assert!(count_refused_setups(FailureHeadroom::None, 0).iter().all(|&count| count > 100));
}

/// Plans `flow_count` setups from relay 1, and later as many from relay 0 of the same site. Counts the
/// former that are refused while a transit relay is down.
fn count_refusals_before_site_peak(flow_count: usize) -> usize {
    let links = [2, 3, 4].map(|transit| [0, 1, 5].map(|relay| (relay, transit, 0)));
    let mut network = create_network(links.as_flattened());
    let site = Site { name: "other".into(), ..network.sites[0].clone() };
    network.relays[5].site = network.add_site(site).unwrap();
    let mut forecast = Vec::new();
    for (source, open_ns) in [(1, NS_PER_S), (0, 10 * NS_PER_S)] {
        let flows = create_flows(FlowClass::Control, [source, 5], flow_count).into_iter();
        let close_ns = Some(open_ns + NS_PER_S);
        forecast.extend(flows.map(|flow| ForecastFlow {
            is_standing: false,
            open_ns,
            close_ns,
            ..flow
        }));
    }
    let plan = choose_schedules(&network, &forecast, &PlanOptions::default()).unwrap();
    assert_eq!(count_admitted(&plan), forecast.len());
    count_refusals(create_ledger(&plan.network), &fail_relays(&[2]), &forecast[..flow_count])
}

#[test]
fn setups_of_one_relay_outside_the_peak_of_its_site_outlast_a_relay_failure() {
    assert_eq!(count_refusals_before_site_peak(60), 0);
}

#[test]
fn setups_of_one_relay_beyond_the_margin_of_its_links_outlast_a_relay_failure() {
    assert_eq!(count_refusals_before_site_peak(100), 0);
}

#[test]
fn full_failure_headroom_admits_forecast_setups_beside_the_repairs_of_another_class() {
    assert_eq!(count_refused_setups(FailureHeadroom::All, 100), [0; 3]);
}

#[test]
#[should_panic(expected = "known issue PL1")]
fn forecast_setups_are_admitted_beside_the_repairs_of_another_class() {
    assert_eq!(count_refused_setups(FailureHeadroom::default(), 100), [0; 3], "known issue PL1");
}
