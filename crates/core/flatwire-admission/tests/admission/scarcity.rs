//! Plans on lines that are too slow for the forecast, and the advice on which rates to buy.

use flatwire_admission::{ForecastFlow, Plan, PlanOptions, choose_schedules, find_upgrades};
use flatwire_model::*;

use crate::ladder::{create_ladder, create_trip};
use crate::planning::{count_admitted, create_flows, lease_all_links, replan};
use crate::support::*;

fn plan_flows(network: &Network, forecast: &[ForecastFlow]) -> Plan {
    choose_schedules(network, forecast, &PlanOptions::default()).unwrap()
}

fn with_rates(network: &Network, rates_bps: &[u64]) -> Network {
    let mut network = network.clone();
    let links = network.links.iter_mut().zip(rates_bps.iter().cycle());
    links.for_each(|(link, &rate_bps)| link.capacity_bps = rate_bps);
    network
}

/// Creates a ring of two control centers (0, 1) and three substations, with four GOOSE flows
/// between neighbors and then six control flows to and from the first control center.
fn create_ring(is_standing: bool) -> (Network, Vec<ForecastFlow>) {
    let ends = [(0, 1), (0, 2), (2, 3), (3, 4), (4, 1)];
    let mut network = lease_all_links(create_network(&ends.map(|(a, b)| (a, b, 1_500))));
    network.links.iter_mut().for_each(|link| link.min_latency_ns = NS_PER_MS);
    let mut forecast = Vec::new();
    for (class, [a, b], deadline_ms, max_message_bytes, burst_messages, interval_ms) in [
        (FlowClass::Trip, [2, 3], 40, 512, 8, 10),
        (FlowClass::Trip, [3, 4], 40, 512, 8, 10),
        (FlowClass::Control, [2, 0], 100, 256, 12, 5),
        (FlowClass::Control, [3, 0], 100, 256, 12, 5),
        (FlowClass::Control, [4, 0], 100, 304, 8, 10),
    ] {
        for mut flow in [[a, b], [b, a]].map(|ends| create_flows(class, ends, 1)).concat() {
            let (deadline_ns, message_interval_ns) =
                (deadline_ms * NS_PER_MS, interval_ms * NS_PER_MS);
            flow.spec = FlowSpec {
                deadline_ns,
                max_message_bytes,
                burst_messages,
                message_interval_ns,
                ..flow.spec
            };
            forecast.push(ForecastFlow { is_standing, ..flow });
        }
    }
    (network, forecast)
}

/// Checks that the advice for `network` admits what it says, and that nothing is advised after it.
fn check_advice(network: &Network, forecast: &[ForecastFlow]) -> Vec<u64> {
    let advise = |network: &Network| {
        let plan = plan_flows(network, forecast);
        (
            count_admitted(&plan),
            find_upgrades(network, forecast, &PlanOptions::default(), &plan).unwrap(),
        )
    };
    let upgrades = advise(network).1.unwrap();
    assert_eq!(upgrades.admitted_count, forecast.len());
    let (admitted_count, further) = advise(&with_rates(network, &upgrades.required_bps));
    assert_eq!(admitted_count, forecast.len());
    assert!(further.is_none_or(|further| further.required_bps == upgrades.required_bps));
    assert_eq!(advise(&with_rates(network, &upgrades.headroom_bps)), (forecast.len(), None));
    upgrades.required_bps
}

#[test]
fn faster_ring_never_admits_less_and_other_classes_cost_no_trip() {
    for is_standing in [true, false] {
        let (network, forecast) = create_ring(is_standing);
        let counts = [2, 5, 6, 9, 14, 16, 100].map(|rate_mbps| {
            let network = with_rates(&network, &[rate_mbps * 1_000_000]);
            let plan = plan_flows(&network, &forecast);
            let trip_count = plan.outcomes[..4].iter().flatten().count();
            assert!(
                trip_count >= count_admitted(&plan_flows(&network, &forecast[..4])),
                "{rate_mbps} Mbit/s"
            );
            [trip_count, count_admitted(&plan)]
        });
        let is_monotone = (0..2).all(|column| counts.is_sorted_by_key(|counts| counts[column]));
        assert!(is_monotone && counts[4] == [4, 10], "{counts:?}");
    }
}

#[test]
fn advice_for_a_ring_is_sufficient_and_modest() {
    for is_standing in [true, false] {
        let (network, forecast) = create_ring(is_standing);
        let rates_bps = [34_000_000, 10_000_000, 2_048_000, 2_048_000, 10_000_000];
        let required_bps = check_advice(&with_rates(&network, &rates_bps), &forecast);
        assert!(required_bps[1..].iter().sum::<u64>() <= 4 * 12_000_000, "{required_bps:?}");
    }
}

#[test]
fn headroom_is_advised_apart_from_what_admission_requires() {
    let mut network = crate::routes::create_parallel_paths(3);
    network.links[4].capacity_bps = 2_048_000;
    let forecast = create_flows(FlowClass::Trip, [0, 1], 80);
    let plan = plan_flows(&network, &forecast);
    let upgrades =
        find_upgrades(&network, &forecast, &PlanOptions::default(), &plan).unwrap().unwrap();
    assert_eq!((count_admitted(&plan), upgrades.required_bps[4]), (80, 2_048_000));
    assert!(upgrades.headroom_bps[4] > 2_048_000 && !plan.restoration_gaps.is_empty());
    assert!(
        plan_flows(&with_rates(&network, &upgrades.headroom_bps), &forecast)
            .restoration_gaps
            .is_empty()
    );
}

fn create_ladder_trips(flow_count: usize) -> Vec<ForecastFlow> {
    let flows =
        [[0, 1], [1, 0]].map(|ends| create_flows(FlowClass::Trip, ends, flow_count)).concat();
    let to_trip = |flow: ForecastFlow| {
        let FlowSpec { source, destinations, .. } = flow.spec;
        let spec = FlowSpec { source, destinations, ..create_trip(40) };
        ForecastFlow { spec, is_standing: false, ..flow }
    };
    flows.into_iter().map(to_trip).collect()
}

#[test]
fn trips_cross_eight_lines_of_3_mbps_and_get_advice_for_slower_ones() {
    let create_network =
        |rate_bps| create_ladder(&Link::new([RelayId(0); 2], 500 * NS_PER_US, rate_bps));
    let forecast = create_ladder_trips(1);
    assert_eq!(count_admitted(&plan_flows(&create_network(3_000_000), &forecast)), 2);
    let mut e1_forecast = forecast.clone();
    e1_forecast.iter_mut().for_each(|flow| flow.spec.deadline_ns = 48 * NS_PER_MS);
    assert_eq!(count_admitted(&plan_flows(&create_network(2_048_000), &e1_forecast)), 2);
    let slower = create_network(1_000_000);
    assert_eq!(count_admitted(&plan_flows(&slower, &forecast)), 0);
    check_advice(&slower, &forecast);
}

#[test]
fn trips_without_slack_get_small_slots_before_short_periods() {
    let mut line = Link::new([RelayId(0); 2], 2 * NS_PER_MS, 100_000_000);
    (line.min_latency_ns, line.floor_latency_ns) = (300 * NS_PER_US, Some(500 * NS_PER_US));
    let plan = plan_flows(&create_ladder(&line), &create_ladder_trips(4));
    assert_eq!(count_admitted(&plan), 8);
    let mut schedules = plan.network.links.iter().flat_map(|link| link.schedules);
    assert!(schedules.all(|schedule| schedule.period_us >= 1_000));
}

/// Creates four substations whose single routes to relay 0 share a slow line. The first has most
/// of the alarms, and the last has the trips.
fn create_star() -> (Network, Vec<ForecastFlow>) {
    let mut network = lease_all_links(create_network(&[0, 2, 3, 4, 5].map(|end| (1, end, 100))));
    network.links[0].capacity_bps = 4_000_000;
    let alarms = [(2, 200), (3, 30), (4, 30), (5, 5)]
        .map(|(source, count)| create_flows(FlowClass::Alarm, [source, 0], count));
    let mut forecast = [alarms.concat(), create_flows(FlowClass::Trip, [5, 0], 20)].concat();
    forecast.iter_mut().for_each(|flow| flow.spec.protection = Protection::None);
    (network, forecast)
}

#[test]
fn trips_go_first_and_sites_share_the_rest_equally() {
    let (network, forecast) = create_star();
    let plan = plan_flows(&network, &forecast);
    let counts = [0..200, 200..230, 230..260, 260..265, 265..285]
        .map(|range| plan.outcomes[range].iter().flatten().count());
    assert_eq!((count_admitted(&plan), counts[3], counts[4]), (counts.iter().sum(), 5, 20));
    assert!(
        (10..30).contains(&counts[0])
            && counts[..3].iter().all(|count| count.abs_diff(counts[0]) <= 1),
        "{counts:?}"
    );
}

#[test]
fn replanning_with_a_faster_line_keeps_every_flow() {
    let (network, forecast) = create_star();
    let mut plan = plan_flows(&network, &forecast);
    for rate_bps in [4_100_000, 6_000_000, 20_000_000] {
        plan.network.links[0].capacity_bps = rate_bps;
        let next = replan(&plan.network, &forecast);
        assert!(
            plan.outcomes.iter().zip(&next.outcomes).all(|(old, new)| old.is_err() || new.is_ok())
        );
        plan = next;
    }
    assert_eq!(count_admitted(&plan), forecast.len());
}

/// Three tight trips cross a slow line and two fast ones. A fourth line has only a trip with ample slack.
#[test]
fn tight_trips_cost_no_alarm_that_fits_beside_them() {
    let chain = create_network(&[(0, 1, 1_000), (1, 2, 1_000), (2, 3, 1_000), (3, 4, 1_000)]);
    let rates_bps = [2_048_000, 100_000_000, 100_000_000, 100_000_000];
    let network = with_rates(&lease_all_links(chain), &rates_bps);
    let create_sized_flows = |class, ends, flow_count, burst_messages, deadline_us: u64| {
        create_flows(class, ends, flow_count).into_iter().map(move |mut flow| {
            (flow.spec.max_message_bytes, flow.spec.burst_messages) = (250, burst_messages);
            (flow.spec.deadline_ns, flow.spec.protection) =
                (deadline_us * NS_PER_US, Protection::None);
            flow
        })
    };
    let counts = [19_750, 20_500, 21_250, 22_000, 22_750, 24_250, 25_750].map(|deadline_us| {
        let mut forecast =
            Vec::from_iter(create_sized_flows(FlowClass::Trip, [0, 3], 3, 1, deadline_us));
        forecast.extend(create_flows(FlowClass::Trip, [3, 4], 1));
        forecast[3].spec.protection = Protection::None;
        for link in 0..4 {
            forecast.extend(create_sized_flows(FlowClass::Alarm, [link, link + 1], 40, 24, 40_000));
        }
        let plan = plan_flows(&network, &forecast);
        count_admitted(&plan);
        let (trips, alarms) = plan.outcomes.split_at(4);
        assert!(trips.iter().all(Result::is_ok), "{deadline_us}");
        Vec::from_iter(alarms.chunks(40).map(|link| link.iter().flatten().count()))
    });
    assert!(counts.iter().all(|counts| counts[1..] == [40; 3]), "{counts:?}");
}
