//! The limit on the records that start or end at one relay.

use flatwire_admission::Purpose;
use flatwire_model::*;

use crate::support::*;

/// Creates a flow that takes almost a quarter of an event loop: 1,750 records of 4.5 µs within 32 ms.
fn create_heavy_spec(source: EndpointId, destination: EndpointId) -> FlowSpec {
    let spec = create_spec(source.0, destination.0, Protection::None);
    FlowSpec { class: FlowClass::Alarm, burst_messages: 1_750, ..spec }
}

#[test]
fn full_relay_refuses_alarms_until_a_release_but_no_trip_or_stored_grant() {
    let mut network = create_network(&[(0, 1, 0)]);
    let local = network.add_endpoint("local", &[RelayId(0)]).unwrap();
    let (mut ledger, spec) = (create_ledger(&network), create_heavy_spec(EndpointId(0), local));
    let grants = Vec::from_iter((0..4).map(|_| admit_flow(&mut ledger, &spec).unwrap()));
    network.add_relay("added", SiteId(0)).unwrap();
    ledger = ledger.with_network(network.into()).unwrap();

    let refusal = Refusal::Capacity { link: "(endpoints)>r0".into() };
    assert_eq!(admit_flow(&mut ledger, &spec), Err(refusal.clone()));
    let book_again = |purpose| ledger.clone().book_routes(&spec, grants[0].iter_routes(), purpose);
    assert_eq!([Purpose::Setup, Purpose::Restoration].map(book_again), [Err(refusal), Ok(())]);
    admit_flow(&mut ledger.clone(), &FlowSpec { class: FlowClass::Trip, ..spec.clone() }).unwrap();

    ledger.release_routes(&spec, grants[0].iter_routes());
    admit_flow(&mut ledger, &spec).unwrap();
}

#[test]
fn each_endpoint_of_a_relay_takes_the_time_of_one_connection() {
    for (endpoint_count, expected_count) in [(3, 70), (400, 67)] {
        let mut network = create_network(&[(0, 1, 0)]);
        let endpoints =
            Vec::from_iter((1..endpoint_count).map(|index| {
                network.add_endpoint(&format!("device-{index}"), &[RelayId(0)]).unwrap()
            }));
        let spec =
            FlowSpec { burst_messages: 100, ..create_heavy_spec(EndpointId(0), endpoints[0]) };
        let mut ledger = create_ledger(&network);
        let grants = std::iter::from_fn(|| admit_flow(&mut ledger, &spec).ok());
        assert_eq!(grants.take(100).count(), expected_count);
    }
}

#[test]
fn unprotected_flow_avoids_a_full_home_relay() {
    let mut network = create_network(&[(0, 1, 0)]);
    let [source, destination] =
        ["a", "b"].map(|name| network.add_endpoint(name, &[RelayId(0), RelayId(1)]).unwrap());
    let (mut ledger, spec) = (create_ledger(&network), create_heavy_spec(source, destination));
    let grants = std::iter::from_fn(|| admit_flow(&mut ledger, &spec).ok()).take(9);
    let ingresses = Vec::from_iter(grants.map(|grant| grant.legs[0].routes[0].ingress.0));
    assert_eq!(ingresses, [0, 0, 0, 0, 1, 1, 1, 1]);
}
