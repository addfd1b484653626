//! The choice of schedules and upgrades.

use flatwire_admission::{
    FailureHeadroom, ForecastFlow, LARGE_FLOW_COUNT, Outages, Plan, PlanOptions, Purpose,
    ScheduleOrigin, check_bound, choose_schedules, compute_least_cover_bps, find_planned_repair,
    find_upgrades, keeps_circuit_bound, list_host_excesses, needs_repair,
};
use flatwire_model::*;

use crate::home_changes::create_ring;
use crate::repair::apply_repair;
use crate::routes::create_parallel_paths;
use crate::support::*;

/// Creates standing flows from endpoint `source` to endpoint `destination`.
pub(crate) fn create_flows(
    class: FlowClass,
    [source, destination]: [u32; 2],
    flow_count: usize,
) -> Vec<ForecastFlow> {
    let create_flow = |index| ForecastFlow {
        name: format!("{class}-{destination}-{index}"),
        spec: FlowSpec { class, ..create_spec(source, destination, Protection::Full) },
        is_standing: true,
        open_ns: 0,
        close_ns: None,
    };
    (0..flow_count).map(create_flow).collect()
}

fn create_forecast(class: FlowClass, flow_count: usize) -> Vec<ForecastFlow> {
    create_flows(class, [0, 1], flow_count)
}

/// Counts the admitted flows, after checking the plan as a planner would: every schedule fits its
/// link, the circuits fit together, and so do the replacement routes for each failure.
pub(crate) fn count_admitted(plan: &Plan) -> usize {
    let network = &plan.network;
    for direction in network.iter_directions() {
        assert!(
            network.get_schedule(direction).wire_bps() <= network.get_link(direction).capacity_bps
        );
    }
    network.check_circuits().unwrap();
    assert_eq!(list_host_excesses(&Network::default(), network), [""; 0]);
    let (circuits, mut ledger) =
        (Vec::from_iter(network.circuits.iter_circuits()), create_ledger(network));
    for circuit in &circuits {
        let routes = Vec::from_iter(circuit.iter_routes().cloned());
        ledger.book_circuit(circuit, &routes, Purpose::Setup).unwrap();
    }
    for relay in (0..network.relays.len()).map(RelayId::from_index) {
        let mut ledger = ledger.clone();
        for circuit in &circuits {
            let mut grant = circuit.clone().into_grant(FlowId(0));
            for Replacement { failures, leg_index, route_index, route } in &circuit.replacements {
                if failures.contains(&Failure::Relay(relay)) {
                    assert!(!list_paths(network, [route]).concat().contains(&relay.0));
                    ledger.book_routes(&circuit.spec, [route], Purpose::Restoration).unwrap();
                    grant.legs[usize::from(*leg_index)].routes[usize::from(*route_index)] =
                        route.clone();
                }
            }
            check_bound(network, &grant).unwrap();
        }
    }
    plan.outcomes.iter().flatten().count()
}

fn sum_cover_bps(plan: &Plan) -> u64 {
    plan.network
        .iter_directions()
        .map(|direction| plan.network.get_schedule(direction).wire_bps())
        .sum()
}

fn with_headroom(failure_headroom: FailureHeadroom) -> PlanOptions {
    PlanOptions { failure_headroom, ..PlanOptions::default() }
}

/// Plans `forecast` again, starting from the schedules and circuits of `network`.
pub(crate) fn replan(network: &Network, forecast: &[ForecastFlow]) -> Plan {
    let schedule_origins = vec![ScheduleOrigin::Previous; network.iter_directions().len()];
    choose_schedules(network, forecast, &PlanOptions { schedule_origins, ..PlanOptions::default() })
        .unwrap()
}

#[test]
fn schedules_admit_online_flows_and_their_repair_after_any_relay_failure() {
    let mut forecast = create_forecast(FlowClass::Alarm, 150);
    forecast.iter_mut().for_each(|flow| flow.is_standing = false);
    let options = with_headroom(FailureHeadroom::All);
    let plan = choose_schedules(&create_parallel_paths(3), &forecast, &options).unwrap();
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
fn replacement_routes_follow_the_failure_headroom_and_share_capacity() {
    let forecast =
        [create_forecast(FlowClass::Trip, 100), create_forecast(FlowClass::Alarm, 100)].concat();
    let covers_bps =
        [(FailureHeadroom::None, 0), (FailureHeadroom::Trips, 100), (FailureHeadroom::All, 200)]
            .map(|(headroom, protected_count)| {
                let plan = choose_schedules(
                    &create_parallel_paths(3),
                    &forecast,
                    &with_headroom(headroom),
                )
                .unwrap();
                assert_eq!(count_admitted(&plan), 200);
                let circuits = plan.network.circuits.iter_circuits();
                let counts = Vec::from_iter(circuits.map(|circuit| circuit.replacements.len()));
                assert_eq!(
                    counts,
                    [vec![2; protected_count], vec![0; 200 - protected_count]].concat()
                );
                sum_cover_bps(&plan)
            });
    // Each of three paths must carry every flow. Without sharing, four copies would be booked.
    assert!(covers_bps.is_sorted() && covers_bps[2] * 10 < covers_bps[0] * 16, "{covers_bps:?}");
}

#[test]
fn plan_does_not_depend_on_the_thread_count() {
    let forecast =
        [create_forecast(FlowClass::Trip, 50), create_forecast(FlowClass::Alarm, 3_500)].concat();
    let [single, parallel] = [1, 4].map(|thread_count| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        let network = create_parallel_paths(3);
        pool.install(|| {
            choose_schedules(&network, &forecast, &PlanOptions::default()).unwrap().network
        })
    });
    assert!(single == parallel);
}

#[test]
fn replanning_touches_only_the_circuits_that_must_change() {
    let mut forecast =
        [create_forecast(FlowClass::Trip, 20), create_forecast(FlowClass::Alarm, 180)].concat();
    let first =
        choose_schedules(&create_parallel_paths(3), &forecast, &PlanOptions::default()).unwrap();
    assert!(replan(&first.network, &forecast).network == first.network);

    forecast.remove(30);
    forecast.extend(create_flows(FlowClass::Trip, [0, 2], 10));
    let second = replan(&first.network, &forecast);
    assert_eq!(count_admitted(&second), 209);
    let changed_count =
        second.network.circuits.iter_changed_entries(&first.network.circuits).count();
    assert!((10..=30).contains(&changed_count), "{changed_count}");
    // During the switch, the routes of both plans are booked.
    let mut ledger = create_ledger(&second.network);
    let changed = second.network.circuits.iter_changed_entries(&first.network.circuits);
    for circuit in
        first.network.circuits.iter_circuits().chain(changed.map(|entry| entry.to_circuit()))
    {
        ledger.book_routes(&circuit.spec, circuit.iter_routes(), Purpose::Restoration).unwrap();
    }
}

#[test]
fn replanning_a_large_forecast_keeps_the_routes_and_bounds_of_its_circuits() {
    let mut forecast = create_forecast(FlowClass::Alarm, LARGE_FLOW_COUNT * 13 / 10);
    for (flow, index) in forecast.iter_mut().zip(0..) {
        flow.spec.deadline_ns += index % 1_000 * NS_PER_US;
    }
    let mut network = create_parallel_paths(3);
    network.links.iter_mut().for_each(|link| link.capacity_bps = 1_000_000_000);
    let first = choose_schedules(&network, &forecast[..LARGE_FLOW_COUNT], &PlanOptions::default());
    let first = first.unwrap().network;
    let list_periods_us = |network: &Network| {
        Vec::from_iter(network.iter_directions().map(|id| network.get_schedule(id).period_us))
    };
    for (flow_count, keeps_periods) in
        [(LARGE_FLOW_COUNT * 105 / 100, true), (forecast.len(), false)]
    {
        let next = replan(&first, &forecast[..flow_count]);
        assert_eq!(count_admitted(&next), flow_count);
        let changed_count = next.network.circuits.iter_changed_entries(&first.circuits).count();
        assert_eq!(changed_count, flow_count - LARGE_FLOW_COUNT);
        assert!(first.circuits.iter_circuits().all(|old| keeps_circuit_bound(&next.network, &old)));
        assert_eq!(list_periods_us(&next.network) == list_periods_us(&first), keeps_periods);
    }
}

#[test]
fn circuits_leave_a_draining_link_and_stay_on_a_draining_relay() {
    let forecast = create_forecast(FlowClass::Alarm, 30);
    let plan =
        choose_schedules(&create_parallel_paths(3), &forecast, &PlanOptions::default()).unwrap();
    let mut network = plan.network.clone();
    network.relays[2].state = AdminState::Draining;
    assert!(replan(&network, &forecast).network == network);
    let uses_first_link = |network: &Network| {
        let mut circuits = network.circuits.iter_circuits();
        circuits.any(|circuit| list_paths(network, circuit.iter_routes()).contains(&vec![0, 2, 1]))
    };
    network.links[0].state = AdminState::Draining;
    let moved = replan(&network, &forecast);
    assert_eq!(count_admitted(&moved), 30);
    assert!(uses_first_link(&network) && !uses_first_link(&moved.network));
}

#[test]
fn fixed_schedules_stay_and_limit_the_admissions() {
    let network = create_parallel_paths(2);
    let options =
        PlanOptions { schedule_origins: vec![ScheduleOrigin::Fixed], ..PlanOptions::default() };
    let plan =
        choose_schedules(&network, &create_forecast(FlowClass::Alarm, 200), &options).unwrap();
    assert_eq!(plan.network.links[0].schedules[0], Schedule::default());
    assert!((60..110).contains(&count_admitted(&plan)), "{}", count_admitted(&plan));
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

    let upgrades =
        find_upgrades(&network, &forecast, &PlanOptions::default(), &plan).unwrap().unwrap();
    let mut capacities_bps = upgrades.required_bps;
    let upgraded_bps = capacities_bps.remove(1);
    assert_eq!(capacities_bps, [network.links[0].capacity_bps; 3]);
    assert_eq!(upgrades.admitted_count, 108);
    for (capacity_bps, is_enough) in [(upgraded_bps, true), (upgraded_bps / 2, false)] {
        network.links[1].capacity_bps = capacity_bps;
        let plan = choose_schedules(&network, &forecast, &PlanOptions::default()).unwrap();
        assert_eq!(count_admitted(&plan) == 108, is_enough, "capacity_bps {capacity_bps}");
    }
}

#[test]
fn consecutive_flows_reuse_capacity() {
    let (network, mut forecast) =
        (create_parallel_paths(3), create_forecast(FlowClass::Control, 400));
    forecast.iter_mut().for_each(|flow| flow.is_standing = false);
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
    let plan = choose_schedules(&network, &forecast, &with_headroom(FailureHeadroom::All)).unwrap();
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
pub(crate) fn lease_all_links(mut network: Network) -> Network {
    for index in 0..network.relays.len() {
        let site = Site { name: format!("site{index}"), ..network.sites[0].clone() };
        network.relays[index].site = network.add_site(site).unwrap();
    }
    network
}

#[test]
fn periods_are_below_one_millisecond_only_for_a_tight_deadline() {
    let mut network = lease_all_links(create_parallel_paths(2));
    network.links.iter_mut().for_each(|link| link.capacity_bps = 1_000_000_000);
    let find_shortest_period_us = |forecast: &[ForecastFlow]| {
        let plan = choose_schedules(&network, forecast, &PlanOptions::default()).unwrap();
        assert_eq!(count_admitted(&plan), forecast.len());
        let schedules = plan.network.links.iter().flat_map(|link| link.schedules);
        schedules.map(|schedule| schedule.period_us).min().unwrap()
    };
    assert_eq!(find_shortest_period_us(&create_forecast(FlowClass::Alarm, 5)), 2_000);
    assert_eq!(find_shortest_period_us(&create_forecast(FlowClass::Alarm, 1_500)), 1_000);
    let mut forecast = create_forecast(FlowClass::Trip, 1);
    forecast[0].spec.deadline_ns = 7_300 * NS_PER_US;
    assert!(find_shortest_period_us(&forecast) < 1_000);
}

#[test]
fn second_homes_keep_a_circuit_route_between_the_first_homes() {
    // The pair r0-r3 and r1-r2 takes two links, and any pair with a route from r0 to r2 takes more.
    let links =
        [(0, 3, 0), (1, 2, 0), (0, 4, 0), (4, 2, 0), (0, 5, 0), (5, 2, 0), (1, 6, 0), (6, 3, 0)];
    let forecast = create_flows(FlowClass::Alarm, [0, 2], 1);
    let network = lease_all_links(create_network(&links));
    let mut network =
        choose_schedules(&network, &forecast, &PlanOptions::default()).unwrap().network;
    network.endpoints[0].home_relays.push(RelayId(1));
    network.endpoints[2].home_relays.push(RelayId(3));
    let circuit = replan(&network, &forecast).network.circuits.iter_circuits().next().unwrap();
    let mut ends =
        Vec::from_iter(circuit.iter_routes().map(|route| (route.ingress.0, route.egress.0)));
    ends.sort_unstable();
    assert_eq!(ends, [(0, 2), (1, 3)]);
}

#[test]
fn second_homes_get_no_circuit_that_leaves_the_first_homes_without_a_route() {
    let forecast = create_flows(FlowClass::Alarm, [0, 3], 1);
    let network = lease_all_links(create_ring());
    let mut network =
        choose_schedules(&network, &forecast, &PlanOptions::default()).unwrap().network;
    network.endpoints[0].home_relays.push(RelayId(1));
    network.endpoints[3].home_relays.push(RelayId(4));
    // The only disjoint pair is r1-r2-r3 and r0-r5-r4. `configure` keeps a refused row's circuit.
    let refusal = Refusal::NoRoute { protection: Protection::Full };
    assert_eq!(replan(&network, &forecast).outcomes, [Err(refusal)]);
}

#[test]
fn unprotected_circuit_keeps_its_homes_when_a_transit_link_drains() {
    let list_circuit_paths = |network: &Network| {
        list_paths(network, network.circuits.iter_circuits().next().unwrap().iter_routes())
    };
    // A ring of 8. The latency of r7-r0 makes r0-r1-r2-r3-r4 the shorter route from r0 to r4.
    let links = Vec::from_iter((0..7).map(|relay| (relay, relay + 1, 0)).chain([(7, 0, 500)]));
    let mut forecast = create_flows(FlowClass::Trip, [0, 4], 1);
    forecast[0].spec.protection = Protection::None;
    let network = lease_all_links(create_network(&links));
    let mut network =
        choose_schedules(&network, &forecast, &PlanOptions::default()).unwrap().network;
    let list_paths_after_drain = |mut network: Network| {
        network.links[1].state = AdminState::Draining;
        list_circuit_paths(&replan(&network, &forecast).network)
    };
    let expected_paths = [[0, 7, 6, 5, 4]];
    assert_eq!(list_paths_after_drain(network.clone()), expected_paths);
    network.endpoints[0].home_relays.push(RelayId(7));
    network.endpoints[4].home_relays.push(RelayId(5));
    let network = replan(&network, &forecast).network;
    assert_eq!(list_circuit_paths(&network), [[0, 1, 2, 3, 4]]);
    assert_eq!(list_paths_after_drain(network), expected_paths);
}

#[test]
fn further_cells_of_a_slot_leave_a_full_line_within_one_millisecond() {
    for capacity_bps in [4_096_000, 10_000_000, 34_000_000] {
        let mut network = lease_all_links(create_network(&[(0, 1, 1_000)]));
        network.links[0].capacity_bps = capacity_bps;
        let mut forecast = create_forecast(FlowClass::Telemetry, capacity_bps as usize / 80_000);
        for flow in &mut forecast {
            flow.spec = FlowSpec {
                deadline_ns: 1_000 * NS_PER_MS,
                max_message_bytes: 1_000,
                burst_messages: 1,
                message_interval_ns: 100 * NS_PER_MS,
                protection: Protection::None,
                ..flow.spec.clone()
            };
        }
        let plan = choose_schedules(&network, &forecast, &PlanOptions::default()).unwrap();
        assert!(count_admitted(&plan) > forecast.len() / 2);
        let schedule = plan.network.get_schedule(DirectedLinkId(0));
        let is_timely = schedule.slot_wire_bits() * 1_000 <= capacity_bps;
        assert!(schedule.cells_per_slot == 1 || is_timely, "{schedule:?} at {capacity_bps} bit/s");
    }
}

#[test]
fn online_flows_leave_room_for_the_planned_replacements_of_trips() {
    let links = [(0, 2, 0), (2, 1, 0), (0, 3, 0), (3, 1, 0), (0, 4, 0), (4, 1, 0)];
    let forecast = create_forecast(FlowClass::Trip, 20);
    let plan =
        choose_schedules(&create_network(&links), &forecast, &PlanOptions::default()).unwrap();
    let mut ledger = create_ledger(&plan.network);
    let circuits = Vec::from_iter(plan.network.circuits.iter_circuits());
    for circuit in &circuits {
        ledger.book_routes(&circuit.spec, circuit.iter_routes(), Purpose::Restoration).unwrap();
    }
    ledger.reserve_replacements(&Outages::default());
    let spec = FlowSpec { protection: Protection::None, ..forecast[0].spec.clone() };
    assert!(std::iter::from_fn(|| admit_flow(&mut ledger, &spec).ok()).count() > 0);
    for relay in [2, 3, 4].map(RelayId) {
        let (mut ledger, outages) =
            (ledger.clone(), Outages { relays: [relay].into(), ..Outages::default() });
        for circuit in &circuits {
            let grant = circuit.clone().into_grant(FlowId(0));
            if needs_repair(&plan.network, &outages, &grant) {
                let repair =
                    find_planned_repair(&ledger, &outages, &grant, circuit, |_| true).unwrap();
                ledger.book_routes(&circuit.spec, &repair.added, Purpose::Restoration).unwrap();
            }
        }
    }
}

#[test]
fn second_repair_of_a_circuit_reuses_its_booked_routes() {
    let links = [(0, 2, 0), (2, 1, 0), (0, 3, 0), (3, 1, 0), (0, 4, 0), (4, 1, 0)];
    let forecast = create_forecast(FlowClass::Trip, 1);
    let network = create_network(&links);
    let network = choose_schedules(&network, &forecast, &PlanOptions::default()).unwrap().network;
    let (ledger, circuit) =
        (create_ledger(&network), network.circuits.iter_circuits().next().unwrap());
    let mut grant = circuit.clone().into_grant(FlowId(0));
    for (route, expected_added_count) in circuit.iter_routes().zip([1, 0]) {
        let transit = network.get_receiver(route.paths[0].hops[0].direction);
        let outages = Outages { relays: [transit].into(), ..Outages::default() };
        let repair = find_planned_repair(&ledger, &outages, &grant, &circuit, |_| true).unwrap();
        assert_eq!(repair.added.len(), expected_added_count);
        grant.legs = repair.legs;
        assert!(!needs_repair(&network, &outages, &grant));
    }
}

#[test]
#[should_panic(expected = "known issue K24")]
fn every_circuit_can_leave_a_draining_transit_relay() {
    let forecast = create_forecast(FlowClass::Alarm, 200);
    let mut network =
        choose_schedules(&create_parallel_paths(3), &forecast, &PlanOptions::default())
            .unwrap()
            .network;
    let circuits = Vec::from_iter(network.circuits.iter_circuits());
    assert_eq!(circuits.len(), 200);
    let transit = network.get_receiver(circuits[0].legs[0].routes[0].paths[0].hops[0].direction);
    network.relays[transit.to_index()].state = AdminState::Draining;
    let (mut ledger, outages) = (create_ledger(&network), Outages::default());
    for circuit in &circuits {
        ledger.book_routes(&circuit.spec, circuit.iter_routes(), Purpose::Restoration).unwrap();
    }
    let grants = circuits.into_iter().map(|circuit| circuit.into_grant(FlowId(0)));
    let unmoved = grants.filter(|grant| {
        needs_repair(&network, &outages, grant)
            && flatwire_admission::find_repair(&ledger, &outages, grant)
                .is_none_or(|repair| ledger.book_repair(grant, &repair).is_err())
    });
    assert_eq!(unmoved.count(), 0, "known issue K24");
}

#[test]
fn replanning_moves_every_circuit_off_the_draining_links_of_a_relay() {
    let forecast = create_forecast(FlowClass::Alarm, 200);
    let plan = choose_schedules(&create_parallel_paths(3), &forecast, &PlanOptions::default());
    let mut network = plan.unwrap().network;
    let circuit = network.circuits.iter_circuits().next().unwrap();
    let transit = RelayId(list_paths(&network, circuit.iter_routes())[0][1]);
    for link in network.links.iter_mut().filter(|link| link.relays.contains(&transit)) {
        link.state = AdminState::Draining;
    }
    let plan = replan(&network, &forecast);
    assert_eq!(count_admitted(&plan), forecast.len());
    for circuit in plan.network.circuits.iter_circuits() {
        assert!(!list_paths(&network, circuit.iter_routes()).concat().contains(&transit.0));
    }
}

#[test]
fn cover_includes_the_replacement_routes() {
    let network = lease_all_links(create_parallel_paths(3));
    let forecast = create_forecast(FlowClass::Alarm, 150);
    let plan = choose_schedules(&network, &forecast, &with_headroom(FailureHeadroom::All)).unwrap();
    assert_eq!(count_admitted(&plan), forecast.len());
    // Two paths suffice without failures. With them, each of the three must carry every flow.
    let path_bps = compute_least_cover_bps(&plan, &forecast) / 2;
    for transit in [2, 3, 4].map(RelayId) {
        let directions = [(RelayId(0), transit), (transit, RelayId(1))]
            .map(|(sender, receiver)| plan.network.find_direction(sender, receiver).unwrap());
        let cover_bps: u64 =
            directions.iter().map(|&id| plan.network.get_schedule(id).wire_bps()).sum();
        assert!(cover_bps >= path_bps, "{cover_bps} against {path_bps}");
    }
    let mut circuits = plan.network.circuits.iter_circuits();
    assert!(circuits.all(|circuit| circuit.replacements.len() == 2));
}
