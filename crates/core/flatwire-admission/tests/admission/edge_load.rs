//! The limit on the records that start or end at one relay.

use flatwire_admission::{Ledger, Outages, Purpose, Repair, compute_required_speeds, find_repair};
use flatwire_model::*;

use crate::support::*;

/// Creates a network whose relay 0 has `endpoint_count` endpoints, and a flow between two of them.
fn create_local_flow(endpoint_count: usize, speed_percent: u16) -> (Network, FlowSpec) {
    let mut network = create_network(&[(0, 1, 0)]);
    network.relays[0].speed_percent = speed_percent;
    let mut add_endpoint = |index| network.add_endpoint(&format!("e{index}-local"), &[RelayId(0)]);
    let endpoints = Vec::from_iter((1..endpoint_count).map(|index| add_endpoint(index).unwrap()));
    (network, create_alarm_spec(EndpointId(0), endpoints[0]))
}

fn create_alarm_spec(source: EndpointId, destination: EndpointId) -> FlowSpec {
    FlowSpec {
        class: FlowClass::Alarm,
        burst_messages: 10,
        message_interval_ns: NS_PER_S,
        ..create_spec(source.0, destination.0, Protection::None)
    }
}

/// Admits flows of `spec` until relay 0 has no time left.
fn fill_relay(ledger: &mut Ledger, spec: &FlowSpec) -> Vec<Grant> {
    let grants = std::iter::from_fn(|| admit_flow(ledger, spec).ok()).take(100_000).collect();
    assert_eq!(admit_flow(ledger, spec), Err(Refusal::RelayCapacity { relay: "r0".into() }));
    grants
}

fn count_flows(network: &Network, spec: &FlowSpec) -> usize {
    fill_relay(&mut create_ledger(network), spec).len()
}

#[test]
fn full_relay_refuses_every_class_until_a_release_but_keeps_stored_grants() {
    let (mut network, alarm) = create_local_flow(2, 100);
    let (mut ledger, trip) =
        (create_ledger(&network), FlowSpec { class: FlowClass::Trip, ..alarm.clone() });
    let alarms = fill_relay(&mut ledger, &alarm);
    assert!(fill_relay(&mut ledger, &trip).len() >= 10, "alarms leave a reserve for trips");
    network.add_relay("added", SiteId(0)).unwrap();
    ledger = ledger.with_network(network.into()).unwrap();

    let book_again = |purpose| ledger.clone().book_routes(&alarm, alarms[0].iter_routes(), purpose);
    let results = [Purpose::Setup, Purpose::Restoration].map(book_again);
    assert_eq!(results, [Err(Refusal::RelayCapacity { relay: "r0".into() }), Ok(())]);
    ledger.release_routes(&alarm, alarms[0].iter_routes());
    admit_flow(&mut ledger, &alarm).unwrap();
}

#[test]
fn trips_with_a_long_bound_count_in_the_window_of_an_alarm_but_telemetry_does_not() {
    let (network, alarm) = create_local_flow(2, 100);
    let count_beside_alarm = |class| {
        let mut ledger = create_ledger(&network);
        let grant = admit_flow(&mut ledger, &alarm).unwrap();
        let spec = FlowSpec { class, deadline_ns: NS_PER_S, ..alarm.clone() };
        let first_count = fill_relay(&mut ledger, &spec).len();
        ledger.release_routes(&alarm, grant.iter_routes());
        (first_count, fill_relay(&mut ledger, &spec).len())
    };
    let (trip_count, further_count) = count_beside_alarm(FlowClass::Trip);
    assert!(further_count > 10 * trip_count, "{trip_count} and {further_count} trips");
    let (telemetry_count, further_count) = count_beside_alarm(FlowClass::Telemetry);
    assert!(further_count <= 2 && telemetry_count > 10 * trip_count);
}

#[test]
fn supply_follows_the_speed_and_a_version_cannot_take_booked_time_away() {
    let (mut network, spec) = create_local_flow(2, 100);
    let mut ledger = create_ledger(&network);
    let flow_count = fill_relay(&mut ledger, &spec).len();
    assert_eq!(compute_required_speeds(&network, vec![&spec; flow_count])[0], 100);
    network.relays[0].speed_percent = 50;
    assert!(count_flows(&network, &spec).abs_diff(flow_count / 2) <= 1);
    let refusal = ledger.with_network(network.into()).unwrap_err();
    assert_eq!(refusal, Refusal::RelayCapacity { relay: "r0".into() });
}

#[test]
fn each_endpoint_of_a_relay_takes_the_time_of_one_connection() {
    let [few_count, many_count] = [30, 2_711].map(|endpoint_count| {
        let (network, spec) = create_local_flow(endpoint_count, 100);
        count_flows(&network, &FlowSpec { burst_messages: 1, deadline_ns: 100 * NS_PER_MS, ..spec })
    });
    // 2,711 connections took more than 100 ms.
    assert!(few_count > 2_711 && 2 * many_count < 2_711 / 2, "{few_count} and {many_count} flows");
}

#[test]
fn unprotected_flow_avoids_a_full_home_relay() {
    let (mut network, local) = create_local_flow(2, 100);
    let [source, destination] =
        ["a", "b"].map(|name| network.add_endpoint(name, &[RelayId(0), RelayId(1)]).unwrap());
    let (mut ledger, spec) = (create_ledger(&network), create_alarm_spec(source, destination));
    let admit_route =
        |ledger: &mut Ledger| admit_flow(ledger, &spec).unwrap().legs[0].routes[0].ingress;
    assert_eq!(admit_route(&mut ledger), RelayId(0));
    fill_relay(&mut ledger, &FlowSpec { burst_messages: 1, ..local });
    assert_eq!(admit_route(&mut ledger), RelayId(1));
}

#[test]
fn replacement_routes_take_the_reserve_of_a_relay_and_no_more() {
    let (network, alarm) = create_local_flow(2, 100);
    let (mut ledger, trip) =
        (create_ledger(&network), FlowSpec { class: FlowClass::Trip, ..alarm });
    let grants = fill_relay(&mut ledger, &trip);
    let mut repair = Repair { added: grants[0].legs[0].routes.clone(), ..Repair::default() };
    let results = std::iter::from_fn(|| ledger.book_repair(&grants[0], &repair).ok());
    let repair_count = results.take(3 * grants.len()).count();
    assert!((grants.len()..grants.len() * 11 / 10).contains(&repair_count), "{repair_count}");
    repair.removed = repair.added.clone();
    assert_eq!(ledger.book_repair(&grants[0], &repair), Ok(()));
}

/// Books trips inside relay 0 until it has no time for one more end of a route, the reserve included.
fn exhaust_reserve(ledger: &mut Ledger, spec: &FlowSpec) {
    let local =
        FlowSpec { source: EndpointId(0), destinations: vec![EndpointId(0)], ..spec.clone() };
    ledger.overbook_routes(&local, &vec![create_chain_route(0, &[], 0); 10_000]).unwrap();
}

/// Relay 2 has links to relays 0 and 1, and a slower path to each through relay 3. Only relay 0 is slow.
fn create_detour_network() -> Network {
    let mut network =
        create_network(&[(2, 1, 0), (2, 0, 100), (2, 3, 100), (3, 1, 100), (3, 0, 100)]);
    network.relays[0].speed_percent = 100;
    network.relays[0].transit = false;
    network
}

/// Admits `spec`, exhausts relay 0, fails `failed_links`, and returns the repaired paths.
fn list_repaired_paths(
    network: &Network,
    spec: &FlowSpec,
    failed_links: &[LinkId],
) -> Vec<Vec<u16>> {
    let mut ledger = create_ledger(network);
    let grant = admit_flow(&mut ledger, spec).unwrap();
    exhaust_reserve(&mut ledger, spec);
    let directions = failed_links.iter().flat_map(|link| link.to_directions()).collect();
    let repair =
        find_repair(&ledger, &Outages { directions, ..Outages::default() }, &grant).unwrap();
    assert_eq!(ledger.book_repair(&grant, &repair), Ok(()));
    list_paths(network, repair.legs.iter().flat_map(|leg| &leg.routes))
}

#[test]
fn repair_avoids_a_nearer_home_relay_that_has_no_time() {
    let mut network = create_detour_network();
    let destination = network.add_endpoint("dual", &[RelayId(0), RelayId(1)]).unwrap();
    let spec = create_spec(2, destination.0, Protection::None);
    assert_eq!(list_repaired_paths(&network, &spec, &[LinkId(0)]), [[2, 3, 1]]);
}

#[test]
fn destination_whose_home_has_no_time_prevents_no_repair_of_another() {
    let mut network = create_detour_network();
    let stub = network.add_relay("stub", SiteId(0)).unwrap();
    let link = network.add_link(Link::new([RelayId(2), stub], 0, 100_000_000)).unwrap();
    let destinations =
        vec![network.add_endpoint("dual", &[stub, RelayId(0)]).unwrap(), EndpointId(1)];
    let spec = FlowSpec { destinations, ..create_spec(2, 1, Protection::None) };
    let paths = list_repaired_paths(&network, &spec, &[LinkId(0), link]);
    assert_eq!(paths, [vec![2, 3, 1], vec![2, stub.0]]);
}
