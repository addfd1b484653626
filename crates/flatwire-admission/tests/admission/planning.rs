//! The choice of schedules and upgrades.

use flatwire_admission::{
    ForecastFlow, Plan, PlanError, PlanOptions, choose_schedules, compute_least_cover_bps,
    find_upgrades,
};
use flatwire_model::*;

use crate::repair::apply_repair;
use crate::routes::create_parallel_paths;
use crate::support::*;

fn create_forecast(class: FlowClass, flow_count: usize) -> Vec<ForecastFlow> {
    let spec = FlowSpec { class, ..create_spec(0, 1, Protection::Full) };
    vec![
        ForecastFlow { name: String::new(), spec, is_standing: false, open_ns: 0, close_ns: None };
        flow_count
    ]
}

fn count_admitted(plan: &Plan) -> usize {
    for direction in plan.network.iter_directions() {
        let capacity_bps = plan.network.get_link(direction).capacity_bps;
        assert!(plan.network.get_schedule(direction).wire_bps() <= capacity_bps);
    }
    plan.outcomes.iter().flatten().count()
}

fn sum_cover_bps(plan: &Plan) -> u64 {
    plan.network
        .iter_directions()
        .map(|direction| plan.network.get_schedule(direction).wire_bps())
        .sum()
}

#[test]
fn schedules_admit_the_forecast_and_its_repair_after_any_relay_failure() {
    let forecast = create_forecast(FlowClass::Alarm, 150);
    let plan =
        choose_schedules(&create_parallel_paths(3), &forecast, &PlanOptions::default()).unwrap();
    assert_eq!((count_admitted(&plan), plan.restoration_gaps.len()), (150, 0));
    let mut ledger = create_ledger(&plan.network);
    let grants: Vec<_> =
        forecast.iter().map(|flow| admit_flow(&mut ledger, &flow.spec).unwrap()).collect();
    for relay in 2..5 {
        let mut ledger = ledger.clone();
        for mut grant in grants.clone() {
            apply_repair(&mut ledger, &[relay], &mut grant);
            assert!(!list_paths(&plan.network, grant.iter_routes()).concat().contains(&relay));
        }
    }
}

#[test]
fn failures_without_a_detour_are_reported() {
    let forecast = create_forecast(FlowClass::Trip, 5);
    let plan =
        choose_schedules(&create_parallel_paths(2), &forecast, &PlanOptions::default()).unwrap();
    let gaps =
        Vec::from_iter(plan.restoration_gaps.iter().map(|gap| (gap.relay.0, gap.flow_count)));
    assert_eq!(gaps, [(2, 5), (3, 5)]);
}

#[test]
fn slow_link_keeps_trips_and_is_named_for_upgrade() {
    let mut network = create_parallel_paths(2);
    network.links[1].capacity_bps = 1_544_000;
    let forecast =
        [create_forecast(FlowClass::Alarm, 100), create_forecast(FlowClass::Trip, 8)].concat();
    let plan = choose_schedules(&network, &forecast, &PlanOptions::default()).unwrap();
    assert!(count_admitted(&plan) < 108);
    assert!(plan.outcomes[100..].iter().all(Result::is_ok));

    let upgraded_plan = find_upgrades(&plan, &forecast, &PlanOptions::default()).unwrap().unwrap();
    let mut capacities_bps =
        Vec::from_iter(upgraded_plan.network.links.iter().map(|link| link.capacity_bps));
    let upgraded_bps = capacities_bps.remove(1);
    assert_eq!(capacities_bps, [network.links[0].capacity_bps; 3]);
    assert_eq!(count_admitted(&upgraded_plan), 108);
    for (capacity_bps, is_enough) in [(upgraded_bps, true), (upgraded_bps / 2, false)] {
        network.links[1].capacity_bps = capacity_bps;
        let plan = choose_schedules(&network, &forecast, &PlanOptions::default()).unwrap();
        assert_eq!(count_admitted(&plan) == 108, is_enough, "capacity_bps {capacity_bps}");
    }
}

#[test]
fn relay_cell_rate_is_capped() {
    let (network, forecast) = (create_parallel_paths(3), create_forecast(FlowClass::Trip, 20));
    let plan_with_cap = |cap| {
        let options =
            PlanOptions { max_relay_cells_per_second: Some(cap), ..PlanOptions::default() };
        choose_schedules(&network, &forecast, &options)
    };
    let plan = plan_with_cap(1_000).unwrap();
    assert_eq!(count_admitted(&plan), 20);
    for relay in &network.relays {
        let rates =
            relay.ports.iter().map(|&port| plan.network.get_schedule(port).cells_per_second());
        assert!(rates.sum::<f64>() <= 1_000.0);
    }
    assert!(matches!(plan_with_cap(10), Err(PlanError::CellRateTooLow { .. })));
}

#[test]
fn consecutive_flows_reuse_capacity() {
    let (network, mut forecast) =
        (create_parallel_paths(3), create_forecast(FlowClass::Control, 400));
    let simultaneous = choose_schedules(&network, &forecast, &PlanOptions::default()).unwrap();
    for (flow, index) in forecast.iter_mut().zip(0..) {
        (flow.open_ns, flow.close_ns) = (index * NS_PER_S, Some((index + 1) * NS_PER_S));
    }
    let consecutive = choose_schedules(&network, &forecast, &PlanOptions::default()).unwrap();
    assert_eq!(count_admitted(&consecutive), 400);
    assert!(sum_cover_bps(&consecutive) * 4 < sum_cover_bps(&simultaneous));
}

#[test]
fn no_period_is_below_min_period_us() {
    let (network, forecast) = (create_parallel_paths(3), create_forecast(FlowClass::Trip, 20));
    let options = PlanOptions { min_period_us: 3_500, ..PlanOptions::default() };
    let plan = choose_schedules(&network, &forecast, &options).unwrap();
    assert_eq!(count_admitted(&plan), 20);
    let mut schedules = plan.network.links.iter().flat_map(|link| link.schedules);
    assert!(schedules.all(|schedule| schedule.period_us >= 3_500));
}

#[test]
fn every_unrestorable_flow_is_counted_exactly() {
    let mut network = create_parallel_paths(3);
    network.links[4].capacity_bps = 1_544_000;
    // The slow path takes every small flow and no large one. A sample of the repairs would miscount.
    let mut forecast = create_forecast(FlowClass::Alarm, 60);
    for (index, flow) in forecast.iter_mut().enumerate() {
        if index % 20 != 19 {
            flow.spec.message_interval_ns = NS_PER_MS;
        }
    }
    network.links[..4].iter_mut().for_each(|link| link.capacity_bps = 1_000_000_000);
    let plan = choose_schedules(&network, &forecast, &PlanOptions::default()).unwrap();
    assert_eq!(count_admitted(&plan), 60);
    let gaps = plan.restoration_gaps.iter();
    let gaps =
        Vec::from_iter(gaps.map(|gap| (gap.relay.0, gap.flow_count, gap.capacity_limited_count)));
    assert_eq!(gaps, [(2, 57, 57), (3, 57, 57)]);
}

#[test]
fn cover_of_one_link_is_near_its_lower_bound() {
    let mut network = create_network(&[(0, 1, 1_000)]);
    let site = Site { name: "remote".into(), ..network.sites[0].clone() };
    network.relays[1].site = network.add_site(site).unwrap();
    let mut forecast = create_forecast(FlowClass::Trip, 1_000);
    forecast.iter_mut().for_each(|flow| flow.spec.protection = Protection::None);
    let plan = choose_schedules(&network, &forecast, &PlanOptions::default()).unwrap();
    assert_eq!(count_admitted(&plan), 1_000);
    let least_bps = compute_least_cover_bps(&plan, &forecast);
    let cover_bps = plan.network.get_schedule(DirectedLinkId(0)).wire_bps();
    assert!((least_bps..least_bps * 3 / 2).contains(&cover_bps), "{least_bps} {cover_bps}");

    network.links[0].capacity_bps = least_bps;
    let plan = choose_schedules(&network, &forecast, &PlanOptions::default()).unwrap();
    assert!(count_admitted(&plan) < 1_000);
}

/// Puts each relay into a site of its own, so that every link is leased.
fn lease_all_links(mut network: Network) -> Network {
    for index in 0..network.relays.len() {
        let site = Site { name: format!("site{index}"), ..network.sites[0].clone() };
        network.relays[index].site = network.add_site(site).unwrap();
    }
    network
}

#[test]
fn route_bound_includes_the_replacement_routes() {
    let network = lease_all_links(create_parallel_paths(3));
    let forecast = create_forecast(FlowClass::Alarm, 150);
    let plan = choose_schedules(&network, &forecast, &PlanOptions::default()).unwrap();
    // Two paths suffice without failures. With them, each of the three must carry every flow.
    let ratio =
        plan.least_route_cover_bps as f64 / compute_least_cover_bps(&plan, &forecast) as f64;
    assert!((1.45..=1.5).contains(&ratio), "{ratio}");
    assert!(plan.least_route_cover_bps < sum_cover_bps(&plan));
}

#[test]
fn periods_are_short_only_where_they_save_leased_cover() {
    let mut network = create_parallel_paths(2);
    network.links.iter_mut().for_each(|link| link.capacity_bps = 1_000_000_000);
    let forecast = create_forecast(FlowClass::Alarm, 1_500);
    let [site_us, leased_us] = [network.clone(), lease_all_links(network)].map(|network| {
        let plan = choose_schedules(&network, &forecast, &PlanOptions::default()).unwrap();
        assert_eq!(count_admitted(&plan), forecast.len());
        plan.network
            .links
            .iter()
            .flat_map(|link| link.schedules)
            .map(|schedule| schedule.period_us)
            .min()
    });
    assert_eq!(site_us, Some(2_000));
    assert!(leased_us < site_us, "{leased_us:?}");
}
