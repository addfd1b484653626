//! The limits of the relays' hosts, in a plan and in a published version.

use flatwire_admission::{
    Bottleneck, ForecastFlow, HostPool, HostResource, Plan, PlanError, PlanOptions,
    choose_schedules, compute_host_capacity, count_bottlenecks, estimate_host_loads, find_upgrades,
    list_host_excesses,
};
use flatwire_model::*;

use crate::ladder::{create_ladder, create_trip};
use crate::planning::{count_admitted, create_flows, lease_all_links, replan};
use crate::routes::create_parallel_paths;
use crate::support::create_network;

fn plan_flows(network: &Network, forecast: &[ForecastFlow]) -> Plan {
    choose_schedules(network, forecast, &PlanOptions::default()).unwrap()
}

fn set_limit(network: &mut Network, relay_index: usize, resource: HostResource, limit: u64) {
    *resource.get_field(&mut network.relays[relay_index].limits).unwrap() = Some(limit);
}

/// Sums `measure` over the schedules that relay `relay_index` sends, or receives if `is_incoming`.
fn sum_schedules(
    network: &Network,
    relay_index: usize,
    is_incoming: bool,
    measure: impl Fn(Schedule) -> f64,
) -> f64 {
    let ports = network.relays[relay_index].ports.iter();
    let directions = ports.map(|&port| if is_incoming { port.to_reverse() } else { port });
    directions.map(|id| measure(network.get_schedule(id))).sum()
}

fn compute_slot_rate(schedule: Schedule) -> f64 {
    1e6 / f64::from(schedule.period_us)
}

#[test]
fn default_slot_limit_holds_in_both_directions() {
    let (network, forecast) = (create_parallel_paths(3), create_flows(FlowClass::Trip, [0, 1], 20));
    let plan_with_limit = |limit| {
        let options = PlanOptions { default_slots_per_second: Some(limit), ..Default::default() };
        choose_schedules(&network, &forecast, &options)
    };
    let plan = plan_with_limit(1_000).unwrap();
    assert_eq!(count_admitted(&plan), 20);
    for (index, is_incoming) in (0..5).flat_map(|index| [(index, false), (index, true)]) {
        assert!(sum_schedules(&plan.network, index, is_incoming, compute_slot_rate) <= 1_000.0);
    }
    assert!(matches!(plan_with_limit(10), Err(PlanError::HostLimitTooLow { .. })));
}

#[test]
fn each_declared_limit_is_kept_named_and_advised() {
    let forecast =
        [create_flows(FlowClass::Trip, [0, 1], 5), create_flows(FlowClass::Alarm, [0, 1], 400)]
            .concat();
    for (relay_index, resource, limit) in [
        (1, HostResource::SlotsIn, 150),
        (0, HostResource::SlotsOut, 150),
        (1, HostResource::BytesIn, 2_000_000),
        (0, HostResource::BytesOut, 2_000_000),
    ] {
        let mut network = create_parallel_paths(3);
        set_limit(&mut network, relay_index, resource, limit);
        let plan = plan_flows(&network, &forecast);
        let load = sum_schedules(&plan.network, relay_index, relay_index == 1, |schedule| {
            let amount = if limit > 150 { schedule.slot_bytes() } else { 1 };
            amount as f64 * compute_slot_rate(schedule)
        });
        assert!(load <= limit as f64, "{resource:?} {load}");
        assert!(count_admitted(&plan) < 405 && plan.outcomes[..5].iter().all(Result::is_ok));
        let expected = Bottleneck::Host(RelayId::from_index(relay_index), resource);
        assert_eq!(count_bottlenecks(&plan)[0].0, expected);

        let upgrades =
            find_upgrades(&network, &forecast, &PlanOptions::default(), &plan).unwrap().unwrap();
        let rates_bps = network.links.iter().map(|link| &link.capacity_bps);
        assert!(rates_bps.eq(&upgrades.required_bps), "{resource:?} {upgrades:?}");
        network.relays[relay_index].limits = upgrades.host_limits[relay_index];
        assert!(network.relays.iter().map(|relay| relay.limits).eq(upgrades.host_limits));
        assert_eq!(count_admitted(&plan_flows(&network, &forecast)), 405);
    }
}

#[test]
fn only_a_host_that_is_too_small_is_enlarged() {
    let mut forecast = create_flows(FlowClass::Trip, [0, 1], 20);
    forecast.iter_mut().for_each(|flow| flow.spec.deadline_ns = 15 * NS_PER_MS);
    let options = PlanOptions {
        default_slots_per_second: Some(2_000),
        may_raise_host_limits: true,
        ..Default::default()
    };
    let plan = choose_schedules(&create_parallel_paths(12), &forecast, &options).unwrap();
    assert_eq!(count_admitted(&plan), 20);
    let relays = plan.network.relays.iter();
    let is_enlarged = relays.map(|relay| relay.limits.slots_in_per_second > Some(2_000));
    assert!(is_enlarged.eq((0..14).map(|index| index < 2)));
}

/// Relays 0 and 1 have twelve links each, whose periods the trips' 15 ms would keep short.
fn plan_for_pool(options: PlanOptions) -> Plan {
    let mut forecast = create_flows(FlowClass::Trip, [0, 1], 20);
    forecast.iter_mut().for_each(|flow| flow.spec.deadline_ns = 15 * NS_PER_MS);
    let plan = choose_schedules(&create_parallel_paths(12), &forecast, &options).unwrap();
    assert_eq!(count_admitted(&plan), 20);
    plan
}

#[test]
fn periods_keep_the_hosts_of_a_pool_within_their_capacity() {
    let estimate_max_load = |host_pool| {
        let plan = plan_for_pool(PlanOptions { host_pool, ..Default::default() });
        estimate_host_loads(&plan.network).iter().map(|load| load.busy_cores).fold(0.0, f64::max)
    };
    let [small_load, large_load, free_load] =
        [HostPool::Given(vec![2; 14]), HostPool::Reference, HostPool::Unknown]
            .map(estimate_max_load);
    let capacity = compute_host_capacity(2);
    assert!(small_load < capacity && capacity < free_load, "{small_load} {free_load}");
    // A larger host spends its further time on shorter periods for the trips.
    assert!(small_load < large_load && large_load < compute_host_capacity(4), "{large_load}");
}

/// Plans `alarm_count` unprotected alarms and one trip from each of relays 0 to 3 to relay 4, on small hosts.
fn plan_alarms_to_hub(alarm_count: usize) -> Plan {
    let mut network = create_network(&Vec::from_iter((0..4).map(|source| (source, 4, 0))));
    for link in &mut network.links {
        (link.capacity_bps, link.mtu) = (1_000_000_000, Some(9_000));
    }
    let classes = [(FlowClass::Trip, 1), (FlowClass::Alarm, alarm_count)];
    let mut forecast = Vec::from_iter((0..4).flat_map(|source| {
        classes.into_iter().flat_map(move |(class, count)| create_flows(class, [source, 4], count))
    }));
    for flow in &mut forecast {
        (flow.spec.max_message_bytes, flow.spec.protection) = (200, Protection::None);
    }
    let options = PlanOptions { host_pool: HostPool::Reference, ..Default::default() };
    let plan = choose_schedules(&network, &forecast, &options).unwrap();
    assert_eq!(count_admitted(&plan), forecast.len());
    plan
}

#[test]
fn only_alarms_at_an_overloaded_interface_exceed_the_usual_budget() {
    let find_max_budget_ms = |plan: &Plan, class| {
        let circuits = plan.network.circuits.iter_circuits().filter(|c| c.spec.class == class);
        let budgets_ns = circuits.map(|c| c.legs[0].routes[0].paths[0].hops[0].budget.to_ns());
        budgets_ns.max().unwrap() / NS_PER_MS
    };
    assert!(find_max_budget_ms(&plan_alarms_to_hub(100), FlowClass::Alarm) <= 12);

    // With budgets of 12 ms, this burst needs over 60 MB/s.
    let plan = plan_alarms_to_hub(800);
    let rate = sum_schedules(&plan.network, 4, true, |schedule| {
        schedule.slot_bytes() as f64 * compute_slot_rate(schedule)
    });
    assert!(rate < 50e6, "rate = {rate}");
    assert!(find_max_budget_ms(&plan, FlowClass::Alarm) <= 18);
    assert!(find_max_budget_ms(&plan, FlowClass::Trip) <= 12);
}

#[test]
fn link_across_planes_keeps_one_cell_if_a_longer_period_needs_two() {
    let network = create_ladder(&Link::new([RelayId(0); 2], 500 * NS_PER_US, 100_000_000));
    let mut forecast = create_flows(FlowClass::Trip, [0, 1], 4);
    forecast.iter_mut().for_each(|flow| flow.spec = create_trip(40));
    let options = PlanOptions { host_pool: HostPool::Given(vec![2; 27]), ..Default::default() };
    let plan = choose_schedules(&network, &forecast, &options).unwrap();
    assert_eq!(count_admitted(&plan), 4);
    for link in &plan.network.links {
        let [a, b] = link.relays.map(|relay| network.get_relay(relay).site);
        let is_short = |schedule: &Schedule| schedule.period_us <= 2_000;
        assert!(a != b || link.schedules.iter().all(is_short), "{:?}", link.schedules);
    }
}

#[test]
fn relay_on_the_route_of_many_long_trips_sends_fewer_slots_on_its_other_links() {
    // Relays 0 to 8 are a line, and relay 9 is a further neighbor of relay 4.
    let links = (0..8).map(|relay| (relay, relay + 1, 1_000)).chain([(4, 9, 1_000)]);
    let network = lease_all_links(create_network(&Vec::from_iter(links)));
    let find_branch_period_us = |long_trip_count| {
        let mut forecast = create_flows(FlowClass::Trip, [0, 8], long_trip_count);
        forecast.extend(create_flows(FlowClass::Trip, [4, 9], 20));
        forecast.iter_mut().for_each(|flow| flow.spec.protection = Protection::None);
        let options = PlanOptions { host_pool: HostPool::Given(vec![4; 10]), ..Default::default() };
        let plan = choose_schedules(&network, &forecast, &options).unwrap();
        assert_eq!(count_admitted(&plan), forecast.len());
        plan.network.links[8].schedules[0].period_us
    };
    let periods_us = [1, 40].map(find_branch_period_us);
    assert!(periods_us[0] < periods_us[1], "{periods_us:?}");
}

#[test]
fn periods_below_one_millisecond_avoid_the_busiest_host() {
    // Relay 3 is on the trip's path, and has twelve further links.
    let links = (0..4).map(|relay| (relay, relay + 1, 0)).chain((5..17).map(|relay| (3, relay, 0)));
    let network = create_network(&Vec::from_iter(links));
    let mut forecast = create_flows(FlowClass::Trip, [0, 4], 1);
    (forecast[0].spec.deadline_ns, forecast[0].spec.protection) =
        (12_400 * NS_PER_US, Protection::None);
    let list_short_senders = |host_pool| {
        let options = PlanOptions { host_pool, ..Default::default() };
        let plan = choose_schedules(&network, &forecast, &options).unwrap();
        assert_eq!(count_admitted(&plan), 1);
        let short =
            network.iter_directions().filter(|&id| plan.network.get_schedule(id).period_us < 1_000);
        Vec::from_iter(short.map(|id| network.get_sender(id).0))
    };
    assert!(list_short_senders(HostPool::Unknown).contains(&3));
    let senders = list_short_senders(HostPool::Reference);
    assert!(!senders.is_empty() && !senders.contains(&3), "{senders:?}");
}

#[test]
fn only_the_large_hosts_of_a_pool_exceed_the_default_limit() {
    let plan = plan_for_pool(PlanOptions {
        default_slots_per_second: Some(1_500),
        may_raise_host_limits: true,
        host_pool: HostPool::Reference,
        ..Default::default()
    });
    let slot_rates = (0..14).map(|i| sum_schedules(&plan.network, i, false, compute_slot_rate));
    assert!(slot_rates.clone().skip(2).all(|rate| rate <= 1_500.0));
    assert!(slot_rates.take(2).any(|rate| rate > 1_500.0));
}

#[test]
fn replanning_follows_a_lowered_limit() {
    let forecast = create_flows(FlowClass::Alarm, [0, 1], 20);
    let mut network = plan_flows(&create_parallel_paths(3), &forecast).network;
    assert!(sum_schedules(&network, 1, true, compute_slot_rate) > 1_000.0);
    set_limit(&mut network, 1, HostResource::SlotsIn, 1_000);
    assert_eq!(count_admitted(&replan(&network, &forecast)), 20);
}

#[test]
fn cell_rate_follows_the_speed() {
    let mut network = create_parallel_paths(8);
    network.links.iter_mut().for_each(|link| link.capacity_bps = 10_000_000_000);
    let mut forecast = create_flows(FlowClass::Telemetry, [0, 1], 60);
    for flow in &mut forecast {
        (flow.spec.max_message_bytes, flow.spec.message_interval_ns) = (256, 140 * NS_PER_US);
    }
    // Relay 2 only forwards, so its speed limits nothing but its cells.
    let [slow_rate, fast_rate] = [1, 100].map(|speed_percent| {
        network.relays[2].speed_percent = speed_percent;
        let plan = plan_flows(&network, &forecast);
        sum_schedules(&plan.network, 2, false, |schedule| schedule.cells_per_second())
    });
    assert!(slow_rate <= 2_000.0 && fast_rate > 2_000.0, "{slow_rate} {fast_rate}");
}

#[test]
fn slots_are_as_few_cells_as_the_mtu_allows() {
    let forecast = create_flows(FlowClass::Alarm, [0, 1], 500);
    for (mtu, max_cell_bytes) in [(None, 1_400), (Some(1_500), 1_472), (Some(9_000), 8_972)] {
        let mut network = create_parallel_paths(2);
        network.links.iter_mut().for_each(|link| link.mtu = mtu);
        let plan = plan_flows(&network, &forecast);
        assert_eq!(count_admitted(&plan), 500);
        let schedule = plan.network.links[0].schedules[0];
        let cell_count = schedule.slot_payload_bytes().div_ceil(max_cell_bytes - 28);
        assert!(schedule.slot_bytes() > 2_000 && u64::from(schedule.cell_bytes) <= max_cell_bytes);
        assert_eq!(u64::from(schedule.cells_per_slot), cell_count, "{schedule:?}");
    }
}

#[test]
fn version_may_not_add_load_beyond_a_limit() {
    let mut current = create_parallel_paths(1);
    current.relays[0].speed_percent = 10;
    let mut next = current.clone();
    next.links[0].schedules[0] = Schedule { cell_bytes: 200, period_us: 500, cells_per_slot: 10 };
    for (relay_index, resource, limit) in [
        (0, HostResource::SlotsOut, 2_000),
        (0, HostResource::BytesOut, 4_000_000),
        (2, HostResource::SlotsIn, 3_000),
        (2, HostResource::BytesIn, 4_512_000),
    ] {
        set_limit(&mut next, relay_index, resource, limit);
    }
    assert!(list_host_excesses(&current, &next).is_empty());
    next.links[0].schedules[0].period_us = 400;
    assert_eq!(
        list_host_excesses(&current, &next),
        [
            "relay \"r0\" would send 2500 slots a second, but its slots_out_per_second allows 2000",
            "relay \"r0\" would send 5000000 bytes a second, but its bytes_out_per_second allows 4000000",
            "relay \"r0\" would send 25000 cells a second, but its speed_percent allows 20000",
            "relay \"r2\" would receive 3500 slots a second, but its slots_in_per_second allows 3000",
            "relay \"r2\" would receive 5512000 bytes a second, but its bytes_in_per_second allows 4512000",
        ]
    );
    assert!(list_host_excesses(&next, &next).is_empty());
    let mut lowered = next.clone();
    set_limit(&mut lowered, 2, HostResource::SlotsIn, 2_999);
    assert_eq!(list_host_excesses(&next, &lowered).len(), 1);
}

#[test]
fn slots_of_64_links_are_spread_over_windows_or_refused() {
    let mut network =
        lease_all_links(create_network(&Vec::from_iter((1..=64).map(|end| (0, end, 100)))));
    network.relays[0].speed_percent = 100;
    let mut forecast =
        Vec::from_iter((1..=64).flat_map(|end| create_flows(FlowClass::Trip, [0, end], 1)));
    forecast.iter_mut().for_each(|flow| flow.spec.protection = Protection::None);
    let plan = plan_flows(&network, &forecast);
    assert_eq!(count_admitted(&plan), 64);
    // A slot of one cell takes 16 µs, and windows are 2 ms apart.
    let work_us = sum_schedules(&plan.network, 0, false, |schedule| {
        16.0 / f64::from((schedule.period_us / 2_000).max(1))
    });
    assert!(work_us <= 700.0, "{work_us}");

    let schedule = Schedule { period_us: 2_000, ..Schedule::default() };
    network.links.iter_mut().for_each(|link| link.schedules = [schedule; 2]);
    let excesses = list_host_excesses(&Network::default(), &network);
    assert!(excesses.len() == 1 && excesses[0].contains("1024 µs"), "{excesses:?}");
    network.relays[0].speed_percent = 150;
    assert!(list_host_excesses(&Network::default(), &network).is_empty());
}
